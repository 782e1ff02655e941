//! System relations: `pg_catalog`, `information_schema` and `tidemark`.
//!
//! This module defines the columns of all of them, and the rows of those that derive from the [`Catalog`].
//! The frontend supplies the rows of the relations in [`runtime`].

mod absent_objects;
mod access_list;
mod dependencies;
mod information_schema;
mod key_names;
mod objects;
mod privileges;
mod relations;
mod runtime;
mod static_catalog;
mod types;

use std::collections::HashMap;
use std::sync::LazyLock;

use tidemark_expr::RelationExpr;
use tidemark_repr::{Column, Datum, Row, ScalarType};

pub use key_names::resolve_key_name;
pub(crate) use types::find_procedure_oid;

use tidemark_catalog::Catalog;

/// The schemas that hold system relations, with their object identifiers.
const SCHEMA_OIDS: [(&str, u32); 3] = [("pg_catalog", 11), ("information_schema", 12), ("tidemark", 13)];
/// The object identifier of the first system relation.
const FIRST_SYSTEM_OID: u32 = 1200;
/// PostgreSQL's object identifiers of the relations for which `pg_dump` has them as constants.
const FIXED_OIDS: [(&str, u32); 7] = [
    ("pg_type", 1247),
    ("pg_proc", 1255),
    ("pg_class", 1259),
    ("pg_am", 2601),
    ("pg_namespace", 2615),
    ("pg_extension", 3079),
    ("pg_collation", 3456),
];
/// Item `n` and its primary key have the [`OIDS_PER_ITEM`] object identifiers from this plus `n * OIDS_PER_ITEM`.
pub(crate) const FIRST_ITEM_OID: u32 = 16_384;
const OIDS_PER_ITEM: u32 = 4;
/// Among those, the index of a primary key has the second, and its constraint the third.
const KEY_CONSTRAINT_OID_OFFSET: u32 = 2;
/// The object identifier of the bootstrap superuser, which owns the system relations.
const SUPERUSER_OID: u32 = tidemark_catalog::DEFAULT_ROLE_OID;

type BuildRows = fn(&Catalog, &mut Rows<'_>);

/// The declaration of a system relation.
struct Definition {
    /// `schema.name`.
    name: &'static str,
    /// `name type` pairs, separated by commas. A first column called `oid` is a unique key. Add columns only at the end,
    /// because a view that was stored without an environment knows only how many there were.
    columns: &'static str,
    /// `None` if the frontend supplies the rows.
    build_rows: Option<BuildRows>,
}

const fn define_relation(name: &'static str, columns: &'static str, build_rows: BuildRows) -> Definition {
    Definition { name, columns, build_rows: Some(build_rows) }
}

const fn define_empty(name: &'static str, columns: &'static str) -> Definition {
    define_relation(name, columns, |_, _| {})
}

pub(crate) struct SystemRelation {
    pub oid: u32,
    pub schema: &'static str,
    pub name: &'static str,
    pub columns: Vec<Column>,
    build_rows: Option<BuildRows>,
}

impl SystemRelation {
    fn new(definition: &Definition, oid: u32) -> Self {
        let parse_column = |text: &str| {
            let (name, type_name) = text.trim().split_once(' ')?;
            Some(Column::new(name, ScalarType::from_name(type_name)?))
        };
        let (schema, name) = definition.name.split_once('.').expect("the name of a system relation is qualified");
        let columns =
            definition.columns.split(',').map(|text| parse_column(text).expect("a column has a name and a type"));
        Self { oid, schema, name, columns: columns.collect(), build_rows: definition.build_rows }
    }

    pub fn build_plan(&self) -> RelationExpr {
        RelationExpr::System { name: format!("{}.{}", self.schema, self.name), arity: self.columns.len() }
    }

    /// Returns whether DDL determines the rows. Those of the other relations are constant or describe running nodes.
    pub fn is_derived_from_catalog(&self) -> bool {
        let has_name = |definition: &Definition| definition.name.split_once('.') == Some((self.schema, self.name));
        self.build_rows.is_some()
            && !static_catalog::DEFINITIONS.iter().chain(absent_objects::DEFINITIONS).any(has_name)
            || matches!(self.name, "pg_description" | "pg_depend" | "pg_rewrite")
    }

    pub fn get_key(&self) -> Option<&'static [usize]> {
        (self.columns[0].name == "oid").then_some(&[0])
    }
}

static RELATIONS: LazyLock<Vec<SystemRelation>> = LazyLock::new(|| {
    let groups = [
        relations::DEFINITIONS,
        static_catalog::DEFINITIONS,
        information_schema::DEFINITIONS,
        objects::DEFINITIONS,
        runtime::DEFINITIONS,
        privileges::DEFINITIONS,
        absent_objects::DEFINITIONS,
        access_list::DEFINITIONS,
    ];
    let mut relations: Vec<_> = groups
        .into_iter()
        .flatten()
        .zip(FIRST_SYSTEM_OID..)
        .map(|(definition, oid)| SystemRelation::new(definition, oid))
        .collect();
    for (name, fixed_oid) in FIXED_OIDS {
        let relation = relations.iter_mut().find(|relation| relation.name == name).expect("the relation is defined");
        let unused_oid = std::mem::replace(&mut relation.oid, fixed_oid);
        relations
            .iter_mut()
            .filter(|other| other.oid == fixed_oid && other.name != name)
            .for_each(|other| other.oid = unused_oid);
    }
    relations
});

pub(crate) fn find_system_relation(schema: &str, name: &str) -> Option<&'static SystemRelation> {
    static BY_NAME: LazyLock<HashMap<&str, Vec<&SystemRelation>>> = LazyLock::new(|| {
        let mut by_name = HashMap::<_, Vec<_>>::new();
        RELATIONS.iter().for_each(|relation| by_name.entry(relation.name).or_default().push(relation));
        by_name
    });
    BY_NAME.get(name)?.iter().copied().find(|relation| relation.schema == schema)
}

fn find_qualified_relation(name: &str) -> Option<&'static SystemRelation> {
    let (schema, name) = name.split_once('.')?;
    find_system_relation(schema, name)
}

/// In the plan of `CREATE TABLE AS`, follows the name of a system relation that a function such as `to_regclass` reads. As in
/// PostgreSQL, those functions find the new table, whereas the query's own reads of system relations do not list it.
pub const LOOKUP_SUFFIX: &str = " (lookup)";

/// Returns the columns of the system relation with the qualified `name`.
pub fn get_system_columns(name: &str) -> Option<Vec<Column>> {
    Some(find_qualified_relation(name)?.columns.clone())
}

/// Returns the rows of the system relation with the qualified `name` that the role `user` may see, or `None` if the
/// frontend supplies them.
pub fn build_system_rows(catalog: &Catalog, name: &str, user: &str) -> Option<Vec<Row>> {
    let relation = find_qualified_relation(name)?;
    let mut rows = Rows { user, columns: &relation.columns, rows: Vec::new() };
    relation.build_rows?(catalog, &mut rows);
    Some(rows.rows)
}

/// The rows of one system relation.
struct Rows<'a> {
    /// The role that reads the relation.
    user: &'a str,
    columns: &'a [Column],
    rows: Vec<Row>,
}

impl Rows<'_> {
    /// Appends a row. A column that `values` does not name is false, zero or NULL, depending on its type.
    fn push(&mut self, values: &[(&str, Datum<'_>)]) {
        debug_assert!(values.iter().all(|(name, _)| self.columns.iter().any(|column| column.name == *name)));
        self.rows.push(Row::pack(self.columns.iter().map(|column| {
            match (values.iter().find(|(name, _)| *name == column.name), column.scalar_type) {
                (Some((_, datum)), _) => *datum,
                (None, ScalarType::Bool) => Datum::Bool(false),
                (None, other) if other.is_integer() || other.is_oid() => Datum::Int(0),
                (None, _) => Datum::Null,
            }
        })));
    }
}

/// Appends a row of `column: value` pairs to a [`Rows`].
macro_rules! push_row {
    ($rows:expr, { $($column:ident: $value:expr),* $(,)? }) => {
        $rows.push(&[$((stringify!($column).trim_start_matches("r#"), $crate::system::IntoDatum::into_datum($value))),*])
    };
}
use push_row;

/// A value of a column of a system relation.
trait IntoDatum<'a> {
    fn into_datum(self) -> Datum<'a>;
}

macro_rules! implement_into_datum {
    ($($source:ty: |$value:ident| $conversion:expr;)*) => {
        $(impl<'a> IntoDatum<'a> for $source {
            fn into_datum(self) -> Datum<'a> {
                let $value = self;
                $conversion
            }
        })*
    };
}

implement_into_datum! {
    Datum<'a>: |datum| datum;
    bool: |value| Datum::Bool(value);
    i32: |value| Datum::Int(value.into());
    u32: |value| Datum::Int(value.into());
    u64: |value| Datum::Int(i64::try_from(value).unwrap_or(i64::MAX));
    usize: |value| (value as u64).into_datum();
    &'a str: |text| Datum::Text(text);
    &'a String: |text| Datum::Text(text);
    &'a Row: |elements| Datum::Array(elements);
}

impl<'a, T: IntoDatum<'a>> IntoDatum<'a> for Option<T> {
    fn into_datum(self) -> Datum<'a> {
        self.map_or(Datum::Null, T::into_datum)
    }
}

pub(crate) fn get_item_oid(item: &tidemark_catalog::Item) -> u32 {
    FIRST_ITEM_OID.wrapping_add(item.get_ordinal().wrapping_mul(OIDS_PER_ITEM))
}

pub(crate) fn find_schema_oid(catalog: &Catalog, name: &str) -> Option<u32> {
    let system = SCHEMA_OIDS.iter().find(|(schema, _)| *schema == name).map(|(_, oid)| *oid);
    system.or_else(|| Some(catalog.get_schema(name)?.oid))
}

fn find_role_oid(catalog: &Catalog, name: &str) -> Option<u32> {
    Some(catalog.get_role(name)?.oid)
}
