//! One call with constant arguments, which both Tidemark and PostgreSQL can evaluate.

use tidemark_expr::{
    Accumulator, CastContext, ScalarExpr, SortDirection, resolve_aggregate, resolve_function, resolve_operator,
    resolve_table_function,
};
use tidemark_repr::{Arena, Datum, Row, ScalarType, SqlError, SqlResult, TimeZone, to_text};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Kind {
    Function,
    Operator,
    /// The name is the target type.
    Cast,
    /// The arguments are those of all input rows, in order.
    Aggregate,
    /// The answer is a text with the types and values of all rows.
    Table,
}

#[derive(Clone, Debug)]
pub struct Case {
    pub kind: Kind,
    pub name: String,
    /// The `TimeZone` of the session.
    pub zone_name: String,
    /// The type name and the text of each argument. The text `NULL` is NULL.
    pub arguments: Vec<(String, String)>,
}

pub struct Answer {
    /// `type value` or `error SQLSTATE`.
    pub text: String,
    pub error_message: String,
}

pub fn count_aggregate_parameters(name: &str) -> usize {
    if name == "string_agg" || name.ends_with("object_agg") || name.starts_with("percentile") { 2 } else { 1 }
}

fn parse_type(name: &str) -> ScalarType {
    match name {
        "numeric(5,2)" => ScalarType::Numeric(Some((5, 2))),
        "numeric(60,30)" => ScalarType::Numeric(Some((60, 30))),
        "numeric(2,4)" => ScalarType::Numeric(Some((2, 4))),
        "interval year" => ScalarType::Interval.with_modifier(0x0004_ffff),
        "interval year to month" => ScalarType::Interval.with_modifier(0x0006_ffff),
        "interval day" => ScalarType::Interval.with_modifier(0x0008_ffff),
        "interval day to hour" => ScalarType::Interval.with_modifier(0x0408_ffff),
        "interval minute" => ScalarType::Interval.with_modifier(0x0800_ffff),
        "interval minute to second(2)" => ScalarType::Interval.with_modifier(0x1800_0002),
        "interval(0)" => ScalarType::Interval.with_modifier(0x7fff_0000),
        "varchar(3)" => ScalarType::Varchar(Some(3)),
        "char(5)" => ScalarType::Char(Some(5)),
        _ => ScalarType::from_name(name).unwrap_or_else(|| panic!("unknown type {name}")),
    }
}

fn evaluate_to_row(expression: &ScalarExpr) -> SqlResult<Row> {
    Ok(Row::pack([expression.evaluate(&[], &Arena::new())?]))
}

fn format_value(datum: Datum<'_>, scalar_type: ScalarType, zone: TimeZone) -> String {
    let text = if datum.is_null() { "NULL".to_owned() } else { to_text(datum, scalar_type, zone) };
    format!("{} {text}", scalar_type.without_modifier())
}

impl Case {
    pub fn new(kind: Kind, name: &str, zone_name: &str, types: &[&str], values: &[impl ToString]) -> Self {
        let arguments = types.iter().zip(values).map(|(type_name, text)| (type_name.to_string(), text.to_string()));
        Self { kind, name: name.to_owned(), zone_name: zone_name.to_owned(), arguments: arguments.collect() }
    }

    pub fn to_line(&self) -> String {
        let arguments = self.arguments.iter().map(|(type_name, text)| format!("\t{type_name}\t{text}"));
        format!("{:?}\t{}\t{}{}", self.kind, self.name, self.zone_name, arguments.collect::<String>())
    }

    pub fn parse(line: &str) -> Self {
        let fields: Vec<&str> = line.split('\t').collect();
        let kinds = [Kind::Function, Kind::Operator, Kind::Cast, Kind::Aggregate, Kind::Table];
        Self {
            kind: kinds.into_iter().find(|kind| format!("{kind:?}") == fields[0]).unwrap(),
            name: fields[1].to_owned(),
            zone_name: fields[2].to_owned(),
            arguments: fields[3..].chunks(2).map(|pair| (pair[0].to_owned(), pair[1].to_owned())).collect(),
        }
    }

    pub fn to_sql(&self) -> String {
        let format_argument = |(type_name, text): &(String, String)| {
            let literal = if text == "NULL" { text.clone() } else { format!("'{}'", text.replace('\'', "''")) };
            if type_name == "unknown" { literal } else { format!("{literal}::{type_name}") }
        };
        let (name, arguments): (_, Vec<String>) = (&self.name, self.arguments.iter().map(format_argument).collect());
        let list = arguments.join(", ");
        match (self.kind, &arguments[..]) {
            (_, [array, index]) if name == "[]" || name == "int2vector_get" => format!("SELECT ({array})[{index}]"),
            (_, [array, low, high]) if name == "array_slice" => format!("SELECT ({array})[{low}:{high}]"),
            (Kind::Operator, [left, right]) => format!("SELECT {left} {name} {right}"),
            (Kind::Operator, _) => format!("SELECT {name} {list}"),
            (Kind::Cast, _) => format!("SELECT {list}::{name}"),
            (Kind::Aggregate, _) => self.format_aggregate_query(&arguments),
            (Kind::Table, _) => {
                let columns: &[&str] = if name.contains("_each") { &["x", "y"] } else { &["x"] };
                let format_column = |column| {
                    format!("pg_typeof({column}), ' ', CASE WHEN {column} IS NULL THEN 'NULL' END, {column}, ';'")
                };
                let fields: Vec<_> = columns.iter().map(format_column).collect();
                let (fields, columns) = (fields.join(", "), columns.join(", "));
                format!("SELECT concat(string_agg(concat({fields}), '')) FROM {name}({list}) AS t ({columns})")
            }
            (Kind::Function, _) if ["nullif", "greatest", "least"].contains(&name.as_str()) => {
                format!("SELECT {name}({list})")
            }
            (Kind::Function, _) => format!("SELECT \"{name}\"({list})"),
        }
    }

    fn format_aggregate_query(&self, arguments: &[String]) -> String {
        let (name, parameter_count) = (&self.name, count_aggregate_parameters(&self.name));
        let columns = ["x", "y"][..parameter_count].join(", ");
        let call = match name.as_str() {
            "mode" => "mode() WITHIN GROUP (ORDER BY x)".to_owned(),
            "percentile_cont" | "percentile_disc" => format!("{name}({}) WITHIN GROUP (ORDER BY x)", arguments[1]),
            _ => format!("{name}({columns} ORDER BY i)"),
        };
        let format_row = |(index, row): (usize, &[String])| format!("({index}, {})", row.join(", "));
        let rows: Vec<_> = arguments.chunks(parameter_count).enumerate().map(format_row).collect();
        format!("SELECT {call} FROM (VALUES {}) AS t (i, {columns})", rows.join(", "))
    }

    /// Returns whether Tidemark accepts the types of the arguments.
    pub fn is_resolved(&self) -> bool {
        !self.evaluate().text.starts_with("error 42")
    }

    /// Returns Tidemark's answer. A panic is an internal error.
    pub fn evaluate(&self) -> Answer {
        let zone = TimeZone::parse(&self.zone_name).unwrap();
        let result = std::panic::catch_unwind(|| self.compute_result(zone));
        match result.unwrap_or_else(|_| Err(SqlError::internal("evaluation panicked"))) {
            Ok(text) => Answer {
                text: text.replace('\n', "\\n").replace('\r', "\\r").replace('\t', "\\t"),
                error_message: String::new(),
            },
            Err(error) => Answer { text: format!("error {}", error.state), error_message: error.message.to_string() },
        }
    }

    fn compute_result(&self, zone: TimeZone) -> SqlResult<String> {
        let types: Vec<ScalarType> = self.arguments.iter().map(|argument| parse_type(&argument.0)).collect();
        let mut literals = Vec::new();
        for ((_, text), scalar_type) in self.arguments.iter().zip(&types) {
            let literal = ScalarExpr::new_literal((text != "NULL").then_some(text.as_str()));
            literals.push(literal.cast(ScalarType::Unknown, *scalar_type, CastContext::Explicit, zone)?);
        }
        let convert = |targets: &[ScalarType], context| -> SqlResult<Vec<ScalarExpr>> {
            (literals.iter().zip(&types).zip(targets.iter().cycle()))
                .map(|((literal, from), to)| literal.clone().cast(*from, *to, context, zone))
                .collect()
        };
        let compute_rows = |targets: &[ScalarType]| -> SqlResult<Vec<Row>> {
            convert(targets, CastContext::Implicit)?.iter().map(evaluate_to_row).collect()
        };
        let arena = Arena::new();
        match self.kind {
            Kind::Function | Kind::Operator => {
                let resolve = if self.kind == Kind::Function { resolve_function } else { resolve_operator };
                let resolution = resolve(&self.name, &types, zone)?;
                let arguments = convert(&resolution.argument_types, CastContext::Implicit)?;
                let call = ScalarExpr::new_call(resolution.function, arguments);
                Ok(format_value(evaluate_to_row(&call)?.get_datum(0), resolution.result_type, zone))
            }
            Kind::Cast => {
                let target = parse_type(&self.name);
                let row = evaluate_to_row(&convert(&[target], CastContext::Explicit)?[0])?;
                Ok(format_value(row.get_datum(0), target, zone))
            }
            Kind::Aggregate => {
                let parameter_count = count_aggregate_parameters(&self.name);
                let mut resolution = resolve_aggregate(&self.name, &types[..parameter_count], zone)?;
                let is_ordered = self.name.ends_with("_agg");
                let ascending = SortDirection { descending: false, nulls_first: false };
                resolution.function.order.extend(is_ordered.then_some(ascending));
                let mut accumulator = Accumulator::new(&resolution.function, false);
                for (index, values) in (0..).zip(compute_rows(&resolution.argument_types)?.chunks(parameter_count)) {
                    let mut arguments: Vec<_> = values.iter().map(|value| value.get_datum(0)).collect();
                    arguments.extend(is_ordered.then_some(Datum::Int(index)));
                    accumulator.update(&arguments, 1);
                }
                Ok(format_value(accumulator.finish(&resolution.function, &arena)?, resolution.result_type, zone))
            }
            Kind::Table => {
                let resolution = resolve_table_function(&self.name, &types, zone)?;
                let (rows, mut text) = (compute_rows(&resolution.argument_types)?, "text ".to_owned());
                let arguments: Vec<Datum<'_>> = rows.iter().map(|row| row.get_datum(0)).collect();
                resolution.function.evaluate(&arguments, &arena, &mut |row| {
                    for (datum, column) in row.iter().zip(&resolution.columns) {
                        text += &(format_value(*datum, column.scalar_type, zone) + ";");
                    }
                    Ok(())
                })?;
                Ok(text)
            }
        }
    }
}
