//! Random writing statements. Each can violate at most one kind of constraint, so its error is determined.

use super::Generator;
use super::expression::Scope;
use super::schema::{TABLE_ROW_COUNT, TABLES, Table, Type};

impl Generator {
    /// Returns the statement that fills the empty `table`.
    pub(super) fn generate_load(&mut self, table: &Table) -> String {
        let rows = self.generate_rows(table, TABLE_ROW_COUNT);
        format!("INSERT INTO {} VALUES {rows} ON CONFLICT DO NOTHING", table.name)
    }

    pub(super) fn generate_change(&mut self) -> String {
        self.alias_count = 0;
        let table = &TABLES[self.draw_below(TABLES.len() as u32) as usize];
        let statement = match self.draw_below(10) {
            0..=3 => self.generate_insert(table),
            4..=7 => self.generate_update(table),
            8 if table.name != "lanes" && self.draw_chance(40) => {
                let (name, id) = (table.name, self.draw_below(5));
                return format!(
                    "DELETE FROM {name} USING lanes WHERE {name}.a = lanes.b AND lanes.id = {id} RETURNING {name}.*"
                );
            }
            _ => format!("DELETE FROM {} WHERE {}", table.name, self.generate_selection(table, 80)),
        };
        statement + self.choose_item(&["", "", " RETURNING *"])
    }

    fn generate_field(&mut self, table: &Table, index: usize) -> String {
        let (_, column_type, declaration) = table.columns[index];
        match self.draw_below(100) {
            _ if index < table.key_arity && column_type == Type::Integer => {
                self.draw_below(table.key_bound).to_string()
            }
            0..15 if index >= table.key_arity && !declaration.contains("NOT NULL") => "NULL".to_owned(),
            15..20 if index >= table.key_arity => "DEFAULT".to_owned(),
            _ => self.generate_value(column_type),
        }
    }

    fn generate_rows(&mut self, table: &Table, row_count: u32) -> String {
        let generate_row = |_| {
            let fields: Vec<String> = (0..table.columns.len()).map(|index| self.generate_field(table, index)).collect();
            format!("({})", fields.join(", "))
        };
        (0..row_count).map(generate_row).collect::<Vec<_>>().join(", ")
    }

    fn generate_insert(&mut self, table: &Table) -> String {
        let row_count = 1 + self.draw_below(3);
        let insert = format!("INSERT INTO {} VALUES {}", table.name, self.generate_rows(table, row_count));
        let conflict = format!("{insert} ON CONFLICT ({})", table.format_key());
        match self.draw_below(5) {
            0 if table.key_arity == 0 => {
                format!(
                    "INSERT INTO events SELECT a, s, d FROM loads WHERE {}",
                    self.generate_selection(&TABLES[0], 100)
                )
            }
            _ if table.key_arity == 0 => insert,
            0 if table.name == "lanes" => {
                let order = self.generate_order(["n", "id"].into_iter().map(str::to_owned));
                format!(
                    "INSERT INTO lanes SELECT 'a', id % 5 AS lane, a, n FROM loads ORDER BY {order} ON CONFLICT DO NOTHING"
                )
            }
            0 => insert,
            1 => format!("{conflict} DO NOTHING"),
            2 => {
                let assignments =
                    table.columns[table.key_arity..].iter().map(|(name, ..)| format!("{name} = excluded.{name}"));
                format!("{conflict} DO UPDATE SET {}", assignments.collect::<Vec<_>>().join(", "))
            }
            _ => {
                let relation = table.to_relation();
                let columns = [relation.qualify_columns(table.name), relation.qualify_columns("excluded")].concat();
                let scope = Scope { columns: &columns, query_depth: 0 };
                let filter = if self.draw_chance(50) { self.generate_predicate(scope, 1) } else { "true".to_owned() };
                format!("{conflict} DO UPDATE SET {} WHERE {filter}", self.generate_assignment(table, scope))
            }
        }
    }

    fn generate_update(&mut self, table: &Table) -> String {
        // PostgreSQL checks uniqueness after each row, so a key changes for one row only.
        if table.key_arity > 0 && self.draw_chance(15) {
            let key = self.generate_key_predicate(table);
            return format!("UPDATE {} SET id = {} WHERE {key}", table.name, self.draw_below(table.key_bound));
        }
        let columns = table.to_relation().qualify_columns(table.name);
        let scope = Scope { columns: &columns, query_depth: self.choose_item(&[0, 0, 1]) };
        let assignment = self.generate_assignment(table, scope);
        format!("UPDATE {} SET {assignment} WHERE {}", table.name, self.generate_selection(table, 40))
    }

    /// Assigns a column outside the key. The value stays small, however often the statement repeats.
    fn generate_assignment(&mut self, table: &Table, scope: Scope<'_>) -> String {
        let (name, column_type, _) = self.choose_item(&table.columns[table.key_arity..]);
        let value = self.generate_expression(scope, column_type, 2);
        match column_type {
            Type::Integer | Type::Numeric => format!("{name} = {value} % 10"),
            Type::Float => format!("{name} = greatest(least({value}, 64), -64)"),
            Type::Text => format!("{name} = left({value}, 3)"),
            Type::Boolean | Type::Date => format!("{name} = {value}"),
        }
    }

    fn generate_key_predicate(&mut self, table: &Table) -> String {
        let compare = |index: usize| format!("{} = {}", table.columns[index].0, self.generate_field(table, index));
        (0..table.key_arity).map(compare).collect::<Vec<_>>().join(" AND ")
    }

    /// Returns a `WHERE` predicate, which in `narrow_percent` of the cases selects only a few rows.
    fn generate_selection(&mut self, table: &Table, narrow_percent: u32) -> String {
        if table.key_arity > 0 && self.draw_chance(narrow_percent) {
            return self.generate_key_predicate(table);
        }
        let columns = table.to_relation().qualify_columns(table.name);
        let scope = Scope { columns: &columns, query_depth: self.choose_item(&[0, 1]) };
        let predicate = self.generate_predicate(scope, 2);
        match self.choose_column(&columns, Type::Integer).filter(|_| self.draw_chance(narrow_percent)) {
            Some(column) => format!("{predicate} AND {column} = {}", self.generate_value(Type::Integer)),
            None => predicate,
        }
    }
}
