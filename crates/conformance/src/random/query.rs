//! Random queries: joins, grouping, windows, set operations, limits and correlated subqueries.

use super::Generator;
use super::expression::Scope;
use super::schema::{Column, Relation, Type};

/// A join that is estimated to be larger is not extended.
const MAX_JOIN_ROW_COUNT: u32 = 400;

pub(super) struct Query {
    pub(super) sql: String,
    pub(super) types: Vec<Type>,
    pub(super) row_count: u32,
    /// Whether the query sorts by all its columns.
    pub(super) is_ordered: bool,
}

/// A `FROM` clause or one of its items.
struct Source {
    sql: String,
    columns: Vec<Column>,
    row_count: u32,
}

fn format_select_list(expressions: &[String]) -> String {
    let items = expressions.iter().enumerate().map(|(index, expression)| format!("{expression} AS c{index}"));
    items.collect::<Vec<_>>().join(", ")
}

impl Generator {
    /// Returns a query without outer references.
    pub(super) fn generate_statement(&mut self, has_parameters: bool) -> Query {
        self.alias_count = 0;
        self.parameters = has_parameters.then(Vec::new);
        let scope = Scope { columns: &[], query_depth: self.choose_item(&[0, 0, 1, 1, 1, 2]) };
        match self.draw_below(10) {
            0 | 1 => return self.generate_lookup(),
            2 => return self.generate_sequence_query(),
            3 => return self.generate_edge_value_query(),
            4 => return self.generate_guarded_query(),
            _ => {}
        }
        let types = self.choose_types();
        if !self.draw_chance(10) {
            return self.generate_query(scope, types);
        }
        let shared_types = self.choose_types();
        let shared = self.generate_query(scope.without_subqueries(), shared_types);
        let relation_count = self.relations.len();
        self.relations
            .extend(vec![Relation::new_derived("shared".to_owned(), &shared.types, shared.row_count); relation_count]);
        let query = self.generate_query(scope, types);
        self.relations.truncate(relation_count);
        Query { sql: format!("WITH shared AS ({}) {}", shared.sql, query.sql), ..query }
    }

    /// Returns a query of plain columns and constants, which reaches index lookups, ranges and pushed limits.
    fn generate_lookup(&mut self) -> Query {
        let scope = Scope { columns: &[], query_depth: 0 };
        let mut source = self.generate_item(scope);
        let mut selected: Vec<Column> =
            (0..self.choose_item(&[1, 1, 2])).map(|_| self.choose_item(&source.columns)).collect();
        let mut conjuncts = vec!["true".to_owned()];
        conjuncts.extend((0..self.choose_item(&[0, 0, 1, 1, 2])).map(|_| self.generate_constraint(&source.columns)));
        let mut joined_columns = source.columns.clone();
        for _ in 0..self.choose_item(&[0, 0, 1, 1, 2, 2]) {
            let right = self.generate_item(scope);
            let mut condition =
                self.generate_equality(&joined_columns, &right.columns).unwrap_or_else(|| "false".to_owned());
            if self.draw_chance(30) {
                condition = condition.replace('=', "IS NOT DISTINCT FROM");
            }
            if self.draw_chance(40) {
                condition = format!("{condition} AND {}", self.generate_constraint(&right.columns));
            }
            source.sql +=
                &format!(" {} {} ON {condition}", self.choose_item(&["JOIN", "LEFT JOIN", "LEFT JOIN"]), right.sql);
            selected.extend(self.draw_chance(50).then(|| self.choose_item(&right.columns)));
            joined_columns = right.columns;
        }
        let list = format_select_list(&selected.iter().map(|column| column.sql.clone()).collect::<Vec<_>>());
        let order = self.generate_order((1..=selected.len()).map(|position| position.to_string()));
        let row_count = self.choose_item(&[1, 2, 3, 5, 100]);
        let sql = format!(
            "SELECT {list} FROM {} WHERE {} ORDER BY {order} LIMIT {row_count}",
            source.sql,
            conjuncts.join(" AND ")
        );
        Query { sql, types: selected.iter().map(|column| column.column_type).collect(), row_count, is_ordered: true }
    }

    /// Returns a comparison of one of `columns` with constants.
    fn generate_constraint(&mut self, columns: &[Column]) -> String {
        let column = self.choose_item(columns);
        let value = self.generate_constant(column.column_type);
        match self.choose_item(&["=", "=", "<", "<=", ">", ">=", "IN"]) {
            "IN" => format!("{} IN ({value}, {})", column.sql, self.generate_constant(column.column_type)),
            operator => format!("{} {operator} {value}", column.sql),
        }
    }

    fn choose_types(&mut self) -> Vec<Type> {
        std::iter::once(Type::Integer).chain((0..self.draw_below(4)).map(|_| self.choose_type())).collect()
    }

    /// Returns a query with the given column `types` that may read the columns of `outer`.
    pub(super) fn generate_query(&mut self, outer: Scope<'_>, types: Vec<Type>) -> Query {
        let (mut sql, mut row_count) = self.generate_select(outer, &types);
        if self.draw_chance(12) {
            let operator = self.choose_item(&[
                "UNION",
                "UNION ALL",
                "UNION ALL",
                "INTERSECT",
                "INTERSECT ALL",
                "EXCEPT",
                "EXCEPT ALL",
            ]);
            let (right, right_row_count) = self.generate_select(outer.without_subqueries(), &types);
            sql = format!("{sql} {operator} {right}");
            row_count += right_row_count;
        }
        let is_ordered = row_count > MAX_JOIN_ROW_COUNT || self.draw_chance(25);
        if is_ordered {
            let first = self.draw_below(types.len() as u32) as usize;
            let columns = (0..types.len()).map(|index| ((first + index) % types.len() + 1).to_string());
            sql = format!("{sql} ORDER BY {}", self.generate_order(columns));
            if row_count > MAX_JOIN_ROW_COUNT || self.draw_chance(80) {
                row_count = 1 + self.draw_below(8);
                sql = format!("{sql} LIMIT {row_count}{}", self.choose_item(&["", "", "", " OFFSET 1", " OFFSET 3"]));
            }
        }
        Query { sql, types, row_count, is_ordered }
    }

    pub(super) fn generate_order(&mut self, columns: impl Iterator<Item = String>) -> String {
        let directions = ["", "", "", " DESC", " DESC", " NULLS FIRST", " DESC NULLS LAST"];
        columns.map(|column| column + self.choose_item(&directions)).collect::<Vec<_>>().join(", ")
    }

    /// Returns a `SELECT` and its estimated number of rows.
    fn generate_select(&mut self, outer: Scope<'_>, types: &[Type]) -> (String, u32) {
        let (source, visible) = self.generate_filtered_source(outer);
        let scope = Scope { columns: &visible, query_depth: outer.query_depth };
        match self.draw_below(20) {
            0..=4 => (self.generate_grouping(&source, outer, types), source.row_count.div_ceil(3)),
            5..=6 => (self.generate_window_select(&source, types), source.row_count),
            kind => {
                let items: Vec<String> =
                    types.iter().map(|item_type| self.generate_expression(scope, *item_type, 2)).collect();
                let list = format_select_list(&items);
                let sql = match kind {
                    7..=8 => format!("SELECT DISTINCT {list} FROM {}", source.sql),
                    9 => {
                        let order = self.generate_order((0..types.len()).map(|index| format!("c{index}")));
                        format!(
                            "(SELECT DISTINCT ON (c0) * FROM (SELECT {list} FROM {}) AS input ORDER BY {order})",
                            source.sql
                        )
                    }
                    _ => format!("SELECT {list} FROM {}", source.sql),
                };
                // A parenthesized query cannot have a second `ORDER BY`.
                (if kind == 9 { format!("SELECT * FROM {sql} AS first_rows") } else { sql }, source.row_count)
            }
        }
    }

    /// Returns `FROM` and `WHERE` clauses, and the columns that they and `outer` make visible.
    fn generate_filtered_source(&mut self, outer: Scope<'_>) -> (Source, Vec<Column>) {
        let mut source = self.generate_join(outer);
        let mut conjuncts = Vec::new();
        let mut visible = source.columns.clone();
        if !outer.columns.is_empty() && self.draw_chance(80) {
            if self.draw_chance(80) {
                conjuncts.extend(self.generate_equality(&source.columns, outer.columns));
            }
            visible.extend((0..2).map(|_| self.choose_item(outer.columns)));
        }
        if self.draw_chance(20) {
            let column =
                if self.draw_chance(60) { source.columns[0].clone() } else { self.choose_item(&source.columns) };
            conjuncts.push(format!("{} = {}", column.sql, self.generate_constant(column.column_type)));
        }
        if self.draw_chance(50) {
            conjuncts.push(self.generate_predicate(Scope { columns: &visible, query_depth: outer.query_depth }, 2));
        }
        if !conjuncts.is_empty() {
            source.sql = format!("{} WHERE {}", source.sql, conjuncts.join(" AND "));
        }
        (source, visible)
    }

    fn generate_join(&mut self, outer: Scope<'_>) -> Source {
        let mut left = self.generate_item(outer);
        let join_count = if outer.columns.is_empty() {
            self.choose_item(&[0, 0, 1, 1, 1, 2, 3])
        } else {
            self.choose_item(&[0, 0, 0, 1])
        };
        for _ in 0..join_count {
            if left.row_count <= MAX_JOIN_ROW_COUNT {
                left = self.extend_join(left, outer);
            }
        }
        left
    }

    fn extend_join(&mut self, mut left: Source, outer: Scope<'_>) -> Source {
        let is_lateral = outer.query_depth > 0 && self.draw_chance(15);
        let right = match is_lateral {
            true => self.generate_lateral_item(Scope { columns: &left.columns, query_depth: outer.query_depth }),
            false => self.generate_item(outer),
        };
        let kinds = ["JOIN", "JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"];
        let kind = self.choose_item(if is_lateral { &kinds[..6] } else { &kinds });
        let product = left.row_count * right.row_count;
        let needs_key = kind == "FULL JOIN" || product > MAX_JOIN_ROW_COUNT;
        let key_count =
            if needs_key || (!is_lateral && self.draw_chance(90)) { self.choose_item(&[1, 1, 1, 1, 2]) } else { 0 };
        let mut conjuncts: Vec<String> =
            (0..key_count).filter_map(|_| self.generate_equality(&left.columns, &right.columns)).collect();
        let row_count = if conjuncts.is_empty() { product } else { (product / 8).max(left.row_count) };
        left.columns.extend(right.columns);
        // PostgreSQL refuses a full join whose condition has no equality.
        if self.draw_chance(30) && (kind != "FULL JOIN" || !conjuncts.is_empty()) {
            let query_depth = if kind == "FULL JOIN" { 0 } else { outer.query_depth.saturating_sub(1) };
            conjuncts.push(self.generate_predicate(Scope { columns: &left.columns, query_depth }, 1));
        }
        let condition = if conjuncts.is_empty() { "true".to_owned() } else { conjuncts.join(" AND ") };
        Source { sql: format!("{} {kind} {} ON {condition}", left.sql, right.sql), columns: left.columns, row_count }
    }

    fn generate_item(&mut self, outer: Scope<'_>) -> Source {
        let relation = if outer.query_depth > 0 && self.draw_chance(25) {
            self.generate_derived_table(outer)
        } else if self.draw_chance(6) {
            self.generate_using_join()
        } else if self.draw_chance(4) {
            let row_count = 1 + self.draw_below(2);
            let rows: Vec<String> =
                (0..row_count).map(|_| format!("({})", self.generate_constant(Type::Integer))).collect();
            let name = format!("(SELECT column1 AS c0 FROM (VALUES {}) AS list)", rows.join(", "));
            Relation::new_derived(name, &[Type::Integer], row_count)
        } else {
            let index = self.draw_below(self.relations.len() as u32);
            self.relations[index as usize].clone()
        };
        self.alias_relation("", &relation)
    }

    /// Returns a join whose first column merges the `id` of both inputs.
    fn generate_using_join(&mut self) -> Relation {
        let kind = self.choose_item(&["JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN", "FULL JOIN"]);
        let (left, right) = (self.choose_item(&["loads", "stops"]), self.choose_item(&["loads", "lanes"]));
        let name = format!("(SELECT id AS c0, x.a AS c1, y.s AS c2 FROM {left} AS x {kind} {right} AS y USING (id))");
        Relation::new_derived(name, &[Type::Integer, Type::Integer, Type::Text], 60)
    }

    fn generate_lateral_item(&mut self, outer: Scope<'_>) -> Source {
        let relation = if self.draw_chance(20) {
            let bound = self.generate_expression(outer.without_subqueries(), Type::Integer, 0);
            Relation::new_derived(
                format!("(SELECT c0 FROM generate_series(1, {bound} % 4) AS c0)"),
                &[Type::Integer],
                2,
            )
        } else {
            self.generate_derived_table(outer)
        };
        self.alias_relation("LATERAL ", &relation)
    }

    fn generate_derived_table(&mut self, outer: Scope<'_>) -> Relation {
        let types = self.choose_types();
        let query = self.generate_query(Scope { query_depth: outer.query_depth - 1, ..outer }, types);
        Relation::new_derived(format!("({})", query.sql), &query.types, query.row_count)
    }

    fn alias_relation(&mut self, prefix: &str, relation: &Relation) -> Source {
        let alias = self.allocate_alias();
        Source {
            sql: format!("{prefix}{} AS {alias}", relation.name),
            columns: relation.qualify_columns(&alias),
            row_count: relation.row_count,
        }
    }

    fn generate_grouping(&mut self, source: &Source, outer: Scope<'_>, types: &[Type]) -> String {
        // An aggregate of outer columns alone would belong to the outer query.
        let input = Scope { columns: &source.columns, query_depth: 0 };
        let keys: Vec<Column> =
            (0..self.choose_item(&[0, 1, 1, 1, 2])).map(|_| self.choose_item(&source.columns)).collect();
        let generate_item = |item_type: &Type| {
            let key = self.draw_chance(60).then(|| self.choose_column(&keys, *item_type)).flatten();
            key.unwrap_or_else(|| self.generate_aggregate(input, *item_type, ""))
        };
        let items: Vec<String> = types.iter().map(generate_item).collect();
        let mut sql = format!("SELECT {} FROM {}", format_select_list(&items), source.sql);
        if !keys.is_empty() {
            sql += &format!(" GROUP BY {}", keys.iter().map(|key| key.sql.as_str()).collect::<Vec<_>>().join(", "));
        }
        if self.draw_chance(25) {
            let aggregate =
                Column { sql: self.generate_aggregate(input, Type::Integer, ""), column_type: Type::Integer };
            let is_alone = outer.query_depth == 0 || self.draw_chance(60);
            let columns: Vec<Column> = keys.into_iter().chain(is_alone.then_some(aggregate)).collect();
            let query_depth = if is_alone { 0 } else { outer.query_depth };
            sql += &format!(" HAVING {}", self.generate_predicate(Scope { columns: &columns, query_depth }, 1));
        }
        sql
    }

    /// Returns a `SELECT` with a window function. Where the order of peers matters, the window sorts by all
    /// columns that the function and the result read, so peers are indistinguishable.
    fn generate_window_select(&mut self, source: &Source, types: &[Type]) -> String {
        let input = Scope { columns: &source.columns, query_depth: 0 };
        let items: Vec<String> = types.iter().map(|item_type| self.generate_expression(input, *item_type, 1)).collect();
        let columns = Relation::new_derived(String::new(), types, 0).columns;
        let scope = Scope { columns: &columns, query_depth: 0 };
        let partition = if self.draw_chance(70) {
            format!("PARTITION BY {} ", self.choose_item(&columns).sql)
        } else {
            String::new()
        };
        let total_order = self.generate_order(columns.iter().rev().map(|column| column.sql.clone()));
        let peer = self.choose_item(&columns).sql;
        let peer_order = self.generate_order(std::iter::once(peer));
        let call = match self.draw_below(8) {
            0..=2 => format!("row_number() OVER ({partition}ORDER BY {total_order})"),
            3 => format!("{}() OVER ({partition}ORDER BY {peer_order})", self.choose_item(&["rank", "dense_rank"])),
            4 => {
                let value = self.choose_column(&columns, Type::Integer).unwrap_or_else(|| "1".to_owned());
                let function =
                    self.choose_item(&["lag(?)", "lead(?)", "lag(?, 2, 0)", "first_value(?)"]).replace('?', &value);
                format!("{function} OVER ({partition}ORDER BY {total_order})")
            }
            kind => {
                let window = match kind {
                    5 => format!("ORDER BY {total_order} ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING"),
                    6 => format!("ORDER BY {peer_order}"),
                    _ => String::new(),
                };
                self.generate_aggregate(scope, Type::Integer, &format!(" OVER ({partition}{window})"))
            }
        };
        let mut outputs: Vec<String> = columns.iter().map(|column| column.sql.clone()).collect();
        if let Some(index) =
            types.iter().rposition(|item_type| *item_type == Type::Integer).filter(|_| self.draw_chance(70))
        {
            outputs[index] = "w".to_owned();
        }
        let filter = self.choose_item(&[
            "",
            "",
            " WHERE w = 1",
            " WHERE w <= 2",
            " WHERE w < 4",
            " WHERE w = 2",
            " WHERE w > 1",
        ]);
        let inner = format!("SELECT {} FROM {}", format_select_list(&items), source.sql);
        format!(
            "SELECT {} FROM (SELECT *, {call} AS w FROM ({inner}) AS input) AS numbered{filter}",
            format_select_list(&outputs)
        )
    }

    /// Returns a subquery with at most one row.
    pub(super) fn generate_scalar_subquery(&mut self, scope: Scope<'_>, value_type: Type) -> String {
        let outer = Scope { query_depth: scope.query_depth - 1, ..scope };
        if self.draw_chance(30) {
            let (select, _) = self.generate_select(outer, &[value_type]);
            return format!("({select} ORDER BY 1{} LIMIT 1)", self.choose_item(&["", " DESC"]));
        }
        let (source, _) = self.generate_filtered_source(outer);
        let aggregate = self.generate_aggregate(Scope { columns: &source.columns, query_depth: 0 }, value_type, "");
        format!("(SELECT {aggregate} FROM {})", source.sql)
    }

    pub(super) fn generate_subquery_predicate(&mut self, scope: Scope<'_>, operand_type: Type) -> String {
        let query = self.generate_query(Scope { query_depth: scope.query_depth - 1, ..scope }, vec![operand_type]).sql;
        if self.draw_chance(45) {
            return format!("({}EXISTS ({query}))", self.choose_item(&["", "NOT "]));
        }
        let operand = self.generate_expression(scope.without_subqueries(), operand_type, 1);
        format!(
            "({operand} {} ({query}))",
            self.choose_item(&["IN", "IN", "IN", "NOT IN", "NOT IN", "> ANY", "<= ALL"])
        )
    }
}
