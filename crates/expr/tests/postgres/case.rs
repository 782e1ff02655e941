//! One call with constant arguments, which both Tidemark and PostgreSQL can evaluate.

use tidemark_expr::{
    Accumulator, CastContext, ScalarExpr, resolve_aggregate, resolve_function, resolve_operator, resolve_table_function,
};
use tidemark_repr::{Arena, Datum, Numeric, Row, ScalarType, SqlResult, TimeZone, to_text};

pub const ZONE_NAME: &str = "America/New_York";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Kind {
    Function,
    Operator,
    /// The name is the target type.
    Cast,
    /// Each argument is one input row.
    Aggregate,
    /// The first column is collected into an array.
    Table,
}

#[derive(Clone, Debug)]
pub struct Case {
    pub kind: Kind,
    pub name: String,
    /// The type name and the text of each argument. The text `NULL` is NULL.
    pub arguments: Vec<(String, String)>,
}

fn parse_type(name: &str) -> ScalarType {
    match name {
        "numeric(5,2)" => ScalarType::Numeric(Some((5, 2))),
        "varchar(3)" => ScalarType::Varchar(Some(3)),
        "char(5)" => ScalarType::Char(Some(5)),
        _ => ScalarType::from_name(name).unwrap_or_else(|| panic!("unknown type {name}")),
    }
}

fn evaluate_to_row(expression: &ScalarExpr) -> SqlResult<Row> {
    Ok(Row::pack([expression.evaluate(&[], &Arena::new())?]))
}

impl Case {
    pub fn to_line(&self) -> String {
        let arguments = self.arguments.iter().map(|(type_name, text)| format!("\t{type_name}\t{text}"));
        format!("{:?}\t{}{}", self.kind, self.name, arguments.collect::<String>())
    }

    pub fn parse(line: &str) -> Self {
        let fields: Vec<&str> = line.split('\t').collect();
        let kinds = [Kind::Function, Kind::Operator, Kind::Cast, Kind::Aggregate, Kind::Table];
        Self {
            kind: kinds.into_iter().find(|kind| format!("{kind:?}") == fields[0]).unwrap(),
            name: fields[1].to_owned(),
            arguments: fields[2..].chunks(2).map(|pair| (pair[0].to_owned(), pair[1].to_owned())).collect(),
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
            (Kind::Operator, [array, index]) if name == "[]" => format!("SELECT ({array})[{index}]"),
            (Kind::Operator, [left, right]) => format!("SELECT {left} {name} {right}"),
            (Kind::Operator, _) => format!("SELECT {name} {list}"),
            (Kind::Cast, _) => format!("SELECT {list}::{name}"),
            (Kind::Aggregate, _) => {
                format!("SELECT {name}(x ORDER BY x) FROM (VALUES ({})) AS t (x)", arguments.join("), ("))
            }
            (Kind::Table, _) => format!("SELECT ARRAY(SELECT x FROM {name}({list}) AS t (x))"),
            (Kind::Function, _) if ["nullif", "greatest", "least"].contains(&name.as_str()) => {
                format!("SELECT {name}({list})")
            }
            (Kind::Function, _) => format!("SELECT \"{name}\"({list})"),
        }
    }

    /// Returns `type value` or `error SQLSTATE`.
    pub fn evaluate(&self) -> String {
        let zone = TimeZone::parse(ZONE_NAME).unwrap();
        match self.compute_result(zone) {
            Ok((result_type, row)) => {
                let datum = row.get_datum(0);
                let text = if datum.is_null() { "NULL".to_owned() } else { to_text(datum, result_type, zone) };
                format!("{} {}", result_type.without_modifier(), text.replace('\n', "\\n"))
            }
            Err(error) => format!("error {}", error.state),
        }
    }

    fn compute_result(&self, zone: TimeZone) -> SqlResult<(ScalarType, Row)> {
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
        match self.kind {
            Kind::Function | Kind::Operator => {
                let resolve = if self.kind == Kind::Function { resolve_function } else { resolve_operator };
                let resolution = resolve(&self.name, &types, zone)?;
                let call = ScalarExpr::new_call(
                    resolution.function,
                    convert(&resolution.argument_types, CastContext::Implicit)?,
                );
                Ok((resolution.result_type, evaluate_to_row(&call)?))
            }
            Kind::Cast => {
                let target = parse_type(&self.name);
                Ok((target, evaluate_to_row(&convert(&[target], CastContext::Explicit)?[0])?))
            }
            Kind::Aggregate => {
                let resolution = resolve_aggregate(&self.name, &types[..1], zone)?;
                let mut accumulator = Accumulator::new(&resolution.function, false);
                compute_rows(&resolution.argument_types)?.iter().for_each(|row| accumulator.update(&row.unpack(), 1));
                Ok((resolution.result_type, Row::pack([accumulator.finish(&resolution.function, &Arena::new())?])))
            }
            Kind::Table => {
                let resolution = resolve_table_function(&self.name, &types, zone)?;
                let (rows, arena, mut elements) = (compute_rows(&resolution.argument_types)?, Arena::new(), Vec::new());
                let arguments: Vec<Datum<'_>> = rows.iter().map(|row| row.get_datum(0)).collect();
                resolution.function.evaluate(&arguments, &arena, &mut |row| {
                    elements.push(row[0]);
                    Ok(())
                })?;
                Ok((resolution.columns[0].scalar_type.to_array()?, Row::pack([arena.store_array(elements)])))
            }
        }
    }

    /// Returns whether `actual` equals `expected` or differs as `docs/functions.md` describes.
    pub fn is_acceptable(&self, actual: &str, expected: &str) -> bool {
        let (Some((actual_type, actual_value)), Some((expected_type, expected_value))) =
            (actual.rsplit_once(' '), expected.rsplit_once(' '))
        else {
            return false;
        };
        let is_near = |tolerance: f64| match (actual_value.parse::<f64>(), expected_value.parse::<f64>()) {
            (Ok(left), Ok(right)) => (left - right).abs() <= tolerance * right.abs(),
            _ => false,
        };
        let is_cube_root = matches!(self.name.as_str(), "cbrt" | "||/");
        match (actual_type, expected_type) {
            _ if actual == expected || actual == "error 0A000" => true,
            // Of several invalid date/time arguments, another one is reported first.
            ("error", "error") => actual_value == "22023" && matches!(expected_value, "22008" | "0A000"),
            // A numeric has 38 digits.
            ("numeric", "numeric") => {
                Numeric::parse(expected_value).is_ok_and(|value| value.to_string() == actual_value)
            }
            ("error", "numeric") => actual_value == "22003" && Numeric::parse(expected_value).is_err(),
            // Float aggregates round once instead of after each row. Cube roots differ between C libraries.
            ("double precision", "double precision") => {
                self.kind == Kind::Aggregate && is_near(1e-12) || is_cube_root && is_near(1e-15)
            }
            ("real", "real") => self.kind == Kind::Aggregate && is_near(1e-6),
            _ => false,
        }
    }
}
