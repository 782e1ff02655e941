//! Random scalar expressions. None can fail, because SQL leaves open which rows they are evaluated on.

use super::Generator;
use super::schema::{Column, Type};

const COMPARISONS: [&str; 8] = ["=", "=", "=", "<>", "<", "<=", ">", ">="];
/// Small enough that equalities are often true.
pub(super) const INTEGER_BOUND: u32 = 8;

/// What an expression may use.
#[derive(Clone, Copy)]
pub(super) struct Scope<'a> {
    pub(super) columns: &'a [Column],
    /// The remaining depth of subqueries.
    pub(super) query_depth: u32,
}

impl Scope<'_> {
    pub(super) fn without_subqueries(self) -> Self {
        Self { query_depth: 0, ..self }
    }
}

impl Generator {
    pub(super) fn choose_type(&mut self) -> Type {
        self.choose_item(&Type::WEIGHTED)
    }

    pub(super) fn choose_column(&mut self, columns: &[Column], column_type: Type) -> Option<String> {
        let candidates: Vec<&Column> = columns.iter().filter(|column| column.column_type == column_type).collect();
        (!candidates.is_empty()).then(|| self.choose_item(&candidates).sql.clone())
    }

    /// Returns a constant that is not NULL.
    pub(super) fn generate_value(&mut self, value_type: Type) -> String {
        match value_type {
            Type::Integer => self.draw_below(INTEGER_BOUND).to_string(),
            Type::Numeric => self.choose_item(&["0.0", "1.0", "1.00", "2.5", "(-1.25)", "3.75", "10.5"]).to_owned(),
            Type::Float => format!("({})::float8", (f64::from(self.draw_below(16)) - 4.0) / 4.0),
            Type::Text => format!("'{}'::text", self.choose_item(&["", "a", "ab", "b", "B", "abc", "é"])),
            Type::Boolean => self.choose_item(&["true", "false"]).to_owned(),
            Type::Date => {
                format!("DATE '2024-{}'", self.choose_item(&["01-31", "02-01", "02-28", "02-29", "03-01", "12-31"]))
            }
        }
    }

    /// Returns a constant that may be NULL or a parameter.
    pub(super) fn generate_constant(&mut self, value_type: Type) -> String {
        let value = if self.draw_chance(5) {
            format!("NULL::{}", value_type.get_name())
        } else {
            self.generate_value(value_type)
        };
        let is_parameter = value_type == Type::Integer && self.draw_chance(60);
        match &mut self.parameters {
            Some(parameters) if is_parameter => {
                parameters.push(value);
                format!("${}", parameters.len())
            }
            _ => value,
        }
    }

    pub(super) fn generate_expression(&mut self, scope: Scope<'_>, value_type: Type, depth: u32) -> String {
        if depth == 0 || self.draw_chance(45) {
            let column = self.draw_chance(85).then(|| self.choose_column(scope.columns, value_type)).flatten();
            return column.unwrap_or_else(|| self.generate_constant(value_type));
        }
        let template = match (self.draw_below(10), value_type) {
            (0, _) => "CASE WHEN {p} THEN {x} ELSE {x} END",
            (1, _) => self.choose_item(&["coalesce({x}, {x})", "coalesce({x}, {x})", "CASE WHEN {p} THEN {x} END"]),
            (2, _) => self.choose_item(&["nullif({x}, {x})", "greatest({x}, {x})", "least({x}, {x})"]),
            (3 | 4, _) if scope.query_depth > 0 => return self.generate_scalar_subquery(scope, value_type),
            (_, Type::Integer) => self.choose_item(&[
                "({i} + {i})",
                "({i} - {i})",
                "({i} * {i} % 10)",
                "({i} / nullif({i}, 0))",
                "({i} % 3)",
                "abs({i})",
                "length({t})",
                "({d} - {d})",
                "{n}::int",
                "CASE {i} WHEN {i} THEN {i} WHEN {i} THEN {i} END",
            ]),
            (_, Type::Numeric) => self.choose_item(&[
                "({n} + {n})",
                "({n} - {i})",
                "round({n} * {n} % 100, 2)",
                "{i}::numeric",
                "round({n} / 3, 3)",
                "floor({n})",
            ]),
            (_, Type::Float) => {
                self.choose_item(&["({f} + {f})", "({f} - {i})", "({f} * 2)", "abs({f})", "{i}::float8"])
            }
            (_, Type::Text) => {
                self.choose_item(&["({t} || {t})", "substr({t}, 1, 1)", "{i}::text", "replace({t}, 'a', 'b')"])
            }
            (_, Type::Date) => {
                self.choose_item(&["({d} + ({i} % 40)::int)", "date_trunc('month', {d}::timestamp)::date"])
            }
            (_, Type::Boolean) => "{p}",
        };
        self.fill_template(template, scope, value_type, depth - 1)
    }

    /// Replaces `{p}` with a predicate, `{x}` with an expression of `own_type`, `{c}` with a constant of it,
    /// `{o}` with a comparison operator, and the initial of a type with an expression of that type.
    pub(super) fn fill_template(&mut self, template: &str, scope: Scope<'_>, own_type: Type, depth: u32) -> String {
        let mut pieces = template.split('{');
        let mut text = pieces.next().unwrap_or_default().to_owned();
        for piece in pieces {
            text += &match &piece[..1] {
                "p" => self.generate_predicate(scope, depth),
                "c" => self.generate_constant(own_type),
                "o" => self.choose_item(&COMPARISONS).to_owned(),
                "i" => self.generate_expression(scope, Type::Integer, depth),
                "n" => self.generate_expression(scope, Type::Numeric, depth),
                "f" => self.generate_expression(scope, Type::Float, depth),
                "t" => self.generate_expression(scope, Type::Text, depth),
                "d" => self.generate_expression(scope, Type::Date, depth),
                _ => self.generate_expression(scope, own_type, depth),
            };
            text += &piece[2..];
        }
        text
    }

    /// Returns a parenthesized predicate.
    pub(super) fn generate_predicate(&mut self, scope: Scope<'_>, depth: u32) -> String {
        let operand_type =
            if scope.columns.is_empty() { self.choose_type() } else { self.choose_item(scope.columns).column_type };
        let template = match self.draw_below(20) {
            0..=2 if depth > 0 => "({p} AND {p})",
            3..=4 if depth > 0 => self.choose_item(&["({p} OR {p})", "({p} OR {p})", "(NOT {p})", "({p} IS NOT TRUE)"]),
            5..=8 if scope.query_depth > 0 => return self.generate_subquery_predicate(scope, operand_type),
            9 => self.choose_item(&["({x} IS NULL)", "({x} IS NOT NULL)"]),
            10 => self.choose_item(&[
                "({x} IN ({c}, {c}, {c}))",
                "({x} NOT IN ({c}, {c}))",
                "({x} = ANY (ARRAY[{c}, {c}]))",
            ]),
            11 => self.choose_item(&[
                "({x} BETWEEN {c} AND {c})",
                "({x} IS DISTINCT FROM {x})",
                "({x} IS NOT DISTINCT FROM {x})",
            ]),
            12 => self.choose_item(&["({t} LIKE 'a%')", "({t} NOT LIKE '%b')", "({i} {o} {n})"]),
            13..=15 => "({x} {o} {x})",
            _ => "({x} {o} {c})",
        };
        self.fill_template(template, scope, operand_type, depth.saturating_sub(1))
    }

    /// Returns a comparison of a column of `left` with one of `right`, if they share a type.
    pub(super) fn generate_equality(&mut self, left: &[Column], right: &[Column]) -> Option<String> {
        let column_type = if self.draw_chance(70) { Type::Integer } else { self.choose_type() };
        let candidates = [column_type, Type::Integer, Type::Text];
        let (left, right) = candidates.into_iter().find_map(|column_type| {
            self.choose_column(left, column_type).zip(self.choose_column(right, column_type))
        })?;
        Some(format!("{left} = {right}"))
    }

    /// Returns an aggregate call. `suffix` is its `OVER` clause, or empty.
    pub(super) fn generate_aggregate(&mut self, scope: Scope<'_>, value_type: Type, suffix: &str) -> String {
        let is_window = !suffix.is_empty();
        let scope = scope.without_subqueries();
        let template = match value_type {
            Type::Integer => self.choose_item(&[
                "count(*){s}",
                "count({t}){s}",
                "(sum({i}){s})::bigint",
                "min({i}){s}",
                "max({i}){s}",
            ]),
            Type::Numeric => {
                self.choose_item(&["sum({n}){s}", "round(avg({n}){s}, 4)", "round(avg({i}){s}, 4)", "max({n}){s}"])
            }
            Type::Float => self.choose_item(&["sum({f}){s}", "min({f}){s}"]),
            Type::Text if !is_window && self.draw_chance(30) => {
                let value = self.generate_expression(scope, Type::Text, 1);
                return format!("string_agg({value}, ',' ORDER BY {value}{})", self.choose_item(&["", " DESC"]));
            }
            Type::Text | Type::Date => self.choose_item(&["min({x}){s}", "max({x}){s}"]),
            Type::Boolean => self.choose_item(&["bool_and({x}){s}", "bool_or({x}){s}"]),
        };
        let is_distinct = !is_window && self.draw_chance(20);
        let template = if is_distinct { template.replacen("({", "(DISTINCT {", 1) } else { template.to_owned() };
        let filter = if self.draw_chance(15) { " FILTER (WHERE {p})" } else { "" };
        let call = self.fill_template(&template.replace("{s}", &format!("{filter}\0")), scope, value_type, 1);
        call.replace('\0', suffix)
    }
}
