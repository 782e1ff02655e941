//! Type names and durations.

use tidemark_repr::datetime::{IntervalField, IntervalQualifier};
use tidemark_repr::{Interval, ScalarType, SqlError, SqlResult, SqlState};

use super::{Parser, TokenKind};

const MAX_NUMERIC_PRECISION: u32 = 1000;
const MAX_STRING_LENGTH: u32 = 10_485_760;

/// Types that PostgreSQL has and Tidemark does not.
const UNSUPPORTED_TYPES: &[&str] = &[
    "bigserial",
    "bit",
    "box",
    "cidr",
    "circle",
    "daterange",
    "inet",
    "int4range",
    "int8range",
    "line",
    "macaddr",
    "money",
    "numrange",
    "point",
    "polygon",
    "serial",
    "serial2",
    "serial4",
    "serial8",
    "smallserial",
    "timetz",
    "tsquery",
    "tsrange",
    "tstzrange",
    "tsvector",
    "varbit",
    "xml",
];

fn build_modifier_error(message: String) -> SqlError {
    SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message)
}

impl Parser<'_> {
    pub(super) fn parse_type(&mut self) -> SqlResult<ScalarType> {
        let element_type = self.parse_element_type()?;
        let mut is_array = self.accept("array");
        while self.accept("[") {
            if self.peek_kind() == TokenKind::Number {
                self.advance();
            }
            self.expect("]")?;
            is_array = true;
        }
        let is_stored_char = self.is_stored && element_type == ScalarType::Char(Some(1));
        if is_array && element_type != element_type.without_modifier() && !is_stored_char {
            return Err(SqlError::unsupported(format_args!("an array of {element_type}")));
        }
        if is_array { element_type.to_array() } else { Ok(element_type) }
    }

    /// Returns whether a type name and a string come next, as in `DATE '2030-01-01'`.
    pub(super) fn is_at_typed_literal(&self) -> bool {
        self.get_token(1).kind == TokenKind::String
            || self.is_at(&["interval", "("]) && self.get_token(4).kind == TokenKind::String
            || matches!(
                (self.peek(), self.peek_at(1), self.peek_at(2)),
                ("double", "precision", _)
                    | ("character", "varying", _)
                    | ("time" | "timestamp", "with" | "without", "time")
            )
    }

    pub(super) fn parse_element_type(&mut self) -> SqlResult<ScalarType> {
        let is_qualified = self.accept_all(&["pg_catalog", "."]);
        let is_keyword = !is_qualified && self.peek_kind() == TokenKind::Word;
        let name = self.parse_identifier()?;
        let base = match name.as_str() {
            "double" if self.accept("precision") => ScalarType::Float8,
            "character" | "char" if is_keyword && self.accept("varying") => ScalarType::Varchar(None),
            "character" | "char" if is_keyword => ScalarType::Char(Some(1)),
            _ if UNSUPPORTED_TYPES.contains(&name.as_str()) => {
                return Err(SqlError::unsupported(format_args!("type {name}")));
            }
            _ => ScalarType::from_name(&name)
                .ok_or_else(|| SqlError::new(SqlState::UNDEFINED_OBJECT, format!("type \"{name}\" does not exist")))?,
        };
        let scalar_type = match self.peek() {
            "(" => apply_modifiers(base, &name, &self.parse_parenthesized_list(Self::parse_integer)?)?,
            _ if base == ScalarType::Interval && is_keyword => self.parse_interval_qualifier()?,
            _ => base,
        };
        if matches!(base, ScalarType::Time | ScalarType::Timestamp) {
            if self.accept_all(&["with", "time", "zone"]) {
                return match base {
                    ScalarType::Time => Err(SqlError::unsupported("type time with time zone")),
                    _ => Ok(ScalarType::TimestampTz.with_modifier(scalar_type.get_modifier())),
                };
            }
            self.accept_all(&["without", "time", "zone"]);
        }
        Ok(scalar_type)
    }

    /// Parses an optional qualifier such as `DAY TO SECOND(3)`, and returns the interval type that has it.
    pub(super) fn parse_interval_qualifier(&mut self) -> SqlResult<ScalarType> {
        let Some(first) = IntervalField::from_keyword(self.peek()) else { return Ok(ScalarType::Interval) };
        let mut last = Some(first);
        if self.peek_at(1) == "to" {
            self.advance();
            self.advance();
            last = IntervalField::from_keyword(self.peek()).filter(|last| *last != first);
        }
        let range = last.and_then(|last| IntervalQualifier::from_range(first, last));
        let mut qualifier = range.ok_or_else(|| self.build_syntax_error())?;
        self.advance();
        if self.peek() == "(" {
            let error = self.build_syntax_error();
            qualifier = qualifier.with_precision(self.parse_parenthesized(Self::parse_integer)?).ok_or(error)?;
        }
        Ok(ScalarType::QualifiedInterval(qualifier))
    }

    /// Parses a quoted duration such as `'1s'` and returns it in milliseconds. Years and months get their
    /// longest length in the calendar, so that a retention is never shorter than stated.
    pub(super) fn parse_duration_ms(&mut self) -> SqlResult<u64> {
        self.accept("interval");
        let text = self.parse_string()?;
        let interval = Interval::parse(&text)?;
        let (years, months) = (interval.months / 12, interval.months % 12);
        let calendar_days = years.saturating_mul(365).saturating_add((years + 3) / 4 + months * 31);
        let interval = Interval { months: 0, days: interval.days.saturating_add(calendar_days), ..interval };
        u64::try_from(interval.to_total_microseconds().div_euclid(1000))
            .map_err(|_| build_modifier_error(format!("duration \"{text}\" must not be negative")))
    }
}

fn apply_modifiers(base: ScalarType, name: &str, modifiers: &[u32]) -> SqlResult<ScalarType> {
    use ScalarType::*;
    match (base, modifiers) {
        (Numeric(_), &[precision]) => apply_modifiers(base, name, &[precision, 0]),
        (Numeric(_), &[precision @ 1..=MAX_NUMERIC_PRECISION, scale @ 0..=255]) => {
            Ok(Numeric(Some((precision as u16, scale as u8))))
        }
        (Varchar(_), &[length @ 1..=MAX_STRING_LENGTH]) => Ok(Varchar(Some(length))),
        (Char(_), &[length @ 1..=MAX_STRING_LENGTH]) => Ok(Char(Some(length))),
        (Float8, &[1..=24]) if name == "float" => Ok(Float4),
        (Float8, &[25..=53]) if name == "float" => Ok(Float8),
        (Interval, &[precision]) => {
            Ok(IntervalQualifier::UNRESTRICTED.with_precision(precision).map_or(base, QualifiedInterval))
        }
        (Time | Timestamp | TimestampTz, &[6..=u32::MAX]) => Ok(base),
        (Timestamp | TimestampTz, &[precision]) => Ok(base.with_modifier(precision as i32)),
        (Time, &[precision]) => Err(SqlError::unsupported(format_args!("precision {precision} for type {name}"))),
        _ => Err(build_modifier_error(format!("invalid type modifier {modifiers:?} for type {name}"))),
    }
}
