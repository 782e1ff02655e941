//! The tables of a round. Their small value domains make joins match and keys collide.

use super::Generator;

/// The families of types that the generator distinguishes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Type {
    Integer,
    Numeric,
    Float,
    Text,
    Boolean,
    Date,
}

impl Type {
    /// Integers are repeated so that they are chosen most often.
    pub(super) const WEIGHTED: [Self; 10] = [
        Self::Integer,
        Self::Integer,
        Self::Integer,
        Self::Integer,
        Self::Text,
        Self::Text,
        Self::Numeric,
        Self::Float,
        Self::Boolean,
        Self::Date,
    ];

    pub(super) fn get_name(self) -> &'static str {
        ["int", "numeric", "float8", "text", "boolean", "date"][self as usize]
    }
}

/// A value that an expression can read.
#[derive(Clone, Debug)]
pub(super) struct Column {
    pub(super) sql: String,
    pub(super) column_type: Type,
}

/// Something that a `FROM` clause can name.
#[derive(Clone, Debug)]
pub(super) struct Relation {
    pub(super) name: String,
    pub(super) columns: Vec<Column>,
    /// An estimate, which keeps joins small.
    pub(super) row_count: u32,
}

impl Relation {
    /// Creates the relation of a query, whose columns are named `c0`, `c1` and so on.
    pub(super) fn new_derived(name: String, types: &[Type], row_count: u32) -> Self {
        let columns =
            types.iter().enumerate().map(|(index, &column_type)| Column { sql: format!("c{index}"), column_type });
        Self { name, columns: columns.collect(), row_count }
    }

    pub(super) fn qualify_columns(&self, alias: &str) -> Vec<Column> {
        self.columns.iter().map(|column| Column { sql: format!("{alias}.{}", column.sql), ..*column }).collect()
    }
}

pub(super) struct Table {
    pub(super) name: &'static str,
    /// The name, family and declaration of each column. The key columns come first.
    pub(super) columns: &'static [(&'static str, Type, &'static str)],
    pub(super) key_arity: usize,
    /// Integer key columns are below this value.
    pub(super) key_bound: u32,
}

pub(super) const TABLE_ROW_COUNT: u32 = 20;

pub(super) const TABLES: [Table; 4] = [
    Table {
        name: "loads",
        columns: &[
            ("id", Type::Integer, "int"),
            ("a", Type::Integer, "int"),
            ("b", Type::Integer, "bigint"),
            ("s", Type::Text, "text"),
            ("n", Type::Numeric, "numeric(12,2)"),
            ("d", Type::Date, "date"),
        ],
        key_arity: 1,
        key_bound: 24,
    },
    Table {
        name: "stops",
        columns: &[
            ("id", Type::Integer, "int"),
            ("position", Type::Integer, "int"),
            ("a", Type::Integer, "int NOT NULL DEFAULT 3"),
            ("f", Type::Float, "float8"),
            ("flag", Type::Boolean, "boolean"),
        ],
        key_arity: 2,
        key_bound: 6,
    },
    Table {
        name: "lanes",
        columns: &[
            ("s", Type::Text, "text"),
            ("id", Type::Integer, "bigint"),
            ("b", Type::Integer, "int"),
            ("n", Type::Numeric, "numeric"),
            ("flag", Type::Boolean, "boolean DEFAULT true"),
        ],
        key_arity: 2,
        key_bound: 5,
    },
    Table {
        name: "events",
        columns: &[("a", Type::Integer, "int"), ("s", Type::Text, "text"), ("d", Type::Date, "date")],
        key_arity: 0,
        key_bound: 0,
    },
];

impl Table {
    pub(super) fn to_relation(&self) -> Relation {
        let columns = self.columns.iter().map(|&(name, column_type, _)| Column { sql: name.to_owned(), column_type });
        Relation { name: self.name.to_owned(), columns: columns.collect(), row_count: TABLE_ROW_COUNT }
    }

    pub(super) fn format_key(&self) -> String {
        self.columns[..self.key_arity].iter().map(|(name, ..)| *name).collect::<Vec<_>>().join(", ")
    }

    pub(super) fn format_definition(&self) -> String {
        let mut elements: Vec<String> =
            self.columns.iter().map(|(name, _, declaration)| format!("{name} {declaration}")).collect();
        if self.key_arity > 0 {
            elements.push(format!("PRIMARY KEY ({})", self.format_key()));
        }
        format!("CREATE TABLE {} ({})", self.name, elements.join(", "))
    }
}

impl Generator {
    /// Returns a `PARTITION BY` clause for Tidemark, or nothing.
    pub(super) fn generate_partitioning(&mut self, table: &Table) -> String {
        if table.key_arity == 0 || self.draw_chance(50) {
            return String::new();
        }
        let columns = if self.draw_chance(50) { table.format_key() } else { "id".to_owned() };
        format!("PARTITION BY HASH ({columns}) PARTITIONS {}", 2 + self.draw_below(2))
    }

    /// Returns up to two `CREATE INDEX` statements.
    pub(super) fn generate_indexes(&mut self, relation: &Relation) -> Vec<String> {
        let generate_index = |index| {
            let mut columns: Vec<String> =
                (0..=self.draw_below(2)).map(|_| self.choose_item(&relation.columns).sql).collect();
            columns.dedup();
            let definition = format!("CREATE INDEX {0}_{index} ON {0} ({1})", relation.name, columns.join(", "));
            self.draw_chance(55).then_some(definition)
        };
        (0..2).filter_map(generate_index).collect()
    }
}
