//! Casts: which ones exist in which context, and how they convert values.

use serde::{Deserialize, Serialize};
use tidemark_repr::datetime::{
    DAY_US, check_timestamp, convert_date_to_timestamp, convert_timestamp_to_date, is_infinite_timestamp,
};
use tidemark_repr::{
    Arena, Datum, Interval, Numeric, ScalarType, SqlError, SqlResult, SqlState, TimeZone, apply_modifier,
    check_integer, jsonb, parse_text, try_to_text,
};

use crate::builtin::arithmetic::narrow_float;
use crate::builtin::datetime::convert_to_instant;
use crate::builtin::{check_value_size, report_invalid_parameter, try_build_array};
use crate::cost::charge_call;
use crate::{Function, ScalarExpr};

/// Where a cast occurs. Each context allows the casts of the earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum CastContext {
    /// An argument of a function or an operator.
    Implicit,
    /// A value that is stored in a column.
    Assignment,
    /// `CAST` or `::`.
    Explicit,
}

/// A conversion between two types, including the modifier of the target.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Cast {
    /// The source type.
    pub from: ScalarType,
    /// The target type.
    pub to: ScalarType,
    /// Whether a string that is too long is truncated instead of refused.
    pub truncates: bool,
    /// The zone in which `timestamptz` values are converted.
    pub zone: TimeZone,
}

/// Returns the function that converts `from` to `to`, or `None` if every datum stays unchanged.
///
/// Object names are not resolved: only `regtype` converts to and from its name.
pub fn resolve_cast(
    from: ScalarType,
    to: ScalarType,
    context: CastContext,
    zone: TimeZone,
) -> SqlResult<Option<Function>> {
    if find_cast_context(from, to).is_none_or(|required| required > context) {
        let message = format!("cannot cast type {} to {}", from.without_modifier(), to.without_modifier());
        return Err(SqlError::new(SqlState::CANNOT_COERCE, message));
    }
    let truncates = context == CastContext::Explicit && to.is_string();
    Ok((!is_relabeling(from, to)).then_some(Function::Cast(Cast { from, to, truncates, zone })))
}

impl ScalarExpr {
    /// Converts this expression of type `from` to `to`. A constant is converted at once, and a
    /// malformed string literal is reported at once.
    pub fn cast(self, from: ScalarType, to: ScalarType, context: CastContext, zone: TimeZone) -> SqlResult<Self> {
        let Some(function) = resolve_cast(from, to, context, zone)? else {
            return Ok(self);
        };
        let mut call = Self::new_call(function, vec![self]);
        call.fold_root();
        match call {
            Self::Error(error) if from == ScalarType::Unknown => Err(error),
            other => Ok(other),
        }
    }
}

/// Returns whether a cast from `from` to `to` exists in the implicit context.
pub fn can_cast_implicitly(from: ScalarType, to: ScalarType) -> bool {
    find_cast_context(from, to) == Some(CastContext::Implicit)
}

/// Orders the number types by the direction of their implicit casts.
fn rank_number(scalar_type: ScalarType) -> Option<u8> {
    use ScalarType::*;
    Some(match scalar_type {
        Int2 => 0,
        Int4 => 1,
        Int8 | MzTimestamp => 2,
        Numeric(_) => 3,
        Float4 => 4,
        Float8 => 5,
        _ => return None,
    })
}

/// Returns the first context that allows the cast.
fn find_cast_context(from: ScalarType, to: ScalarType) -> Option<CastContext> {
    use CastContext::*;
    use ScalarType::*;
    if let (Some(from), Some(to)) = (rank_number(from), rank_number(to)) {
        return Some(if from <= to { Implicit } else { Assignment });
    }
    if let (Some(from), Some(to)) = (from.get_element_type(), to.get_element_type()) {
        return find_cast_context(from, to);
    }
    Some(match (from.without_modifier(), to.without_modifier()) {
        (from, to) if from == to => Implicit,
        (Unknown, _) | (InternalChar, Text) | (Text | Varchar(_), RegClass) => Implicit,
        (Date, Timestamp | TimestampTz) | (Timestamp, TimestampTz) | (Time, Interval) => Implicit,
        (Date | Timestamp | TimestampTz, MzTimestamp) => Implicit,
        (Name, Varchar(_) | Char(_)) => Assignment,
        _ if from.is_string() && to.is_string() => Implicit,
        _ if (from.is_integer() || from.is_oid()) && to.is_oid() => Implicit,
        (Timestamp | TimestampTz, Date | Time | Timestamp) | (Interval, Time) => Assignment,
        (Json, Jsonb) | (Jsonb, Json) => Assignment,
        (_, Int4 | Int8) if from.is_oid() => Assignment,
        (_, InternalChar) if from.is_string() => Assignment,
        _ if to.is_string() => Assignment,
        (Bool, Int4) | (Int4, Bool) | (Jsonb, Bool) | (MzTimestamp, Timestamp | TimestampTz) => Explicit,
        (Jsonb, _) if rank_number(to).is_some() => Explicit,
        _ if from.is_string() => Explicit,
        _ => return None,
    })
}

/// Returns whether every datum of type `from` is also its own conversion to `to`.
fn is_relabeling(from: ScalarType, to: ScalarType) -> bool {
    use ScalarType::*;
    if let (Some(from), Some(to)) = (from.get_element_type(), to.get_element_type()) {
        return is_relabeling(from, to);
    }
    match (from, to) {
        _ if from == to => true,
        // Only a `bpchar` without a length stores its padding.
        (Char(None), _) | (_, Char(None)) => false,
        _ if from.without_modifier() == to => true,
        (Int2, Int4) | (Float4, Float8) => true,
        (_, Int8 | MzTimestamp) => from.is_integer() || from.is_oid(),
        (_, Text | Varchar(None)) => from.is_string() || matches!(from, Unknown | InternalChar),
        _ => from.is_oid() && to.is_oid() && to != RegType,
    }
}

impl Cast {
    /// Returns whether some value raises an error.
    pub fn can_fail(&self) -> bool {
        use ScalarType::*;
        let is_widening = self.from.is_integer() && matches!(self.to, Numeric(None) | Float4 | Float8);
        // The text of these can exceed the size of a value.
        let has_long_text = matches!(self.from, Record | Bytea) || self.from.get_element_type().is_some();
        let is_printing = matches!(self.to, Text | Char(None)) && !has_long_text;
        !is_widening && !is_printing && (self.from, self.to) != (Jsonb, Json)
    }

    /// Converts `datum`.
    #[inline]
    pub fn apply<'a>(&self, datum: Datum<'a>, arena: &'a Arena) -> SqlResult<Datum<'a>> {
        // Arithmetic on mixed operands and sums of integers need these for every row.
        match (&datum, &self.to) {
            (Datum::Int(value), ScalarType::Numeric(None)) => Ok(Datum::Numeric((*value).into())),
            (Datum::Numeric(_), ScalarType::Int4 | ScalarType::Int8) => self.convert_number(datum, arena),
            _ => self.convert_any_datum(datum, arena),
        }
    }

    fn convert_any_datum<'a>(&self, datum: Datum<'a>, arena: &'a Arena) -> SqlResult<Datum<'a>> {
        charge_call(std::slice::from_ref(&datum));
        let Self { from, to, zone, .. } = *self;
        let converted = match (datum, from.get_element_type(), to.get_element_type()) {
            (Datum::Null, ..) => return Ok(datum),
            _ if let Err(error) = arena.check_row_bytes() => return Err(error),
            // Only a literal takes the unit of a bare number from the qualifier.
            _ if from.is_string() && matches!(to, ScalarType::QualifiedInterval(_)) => {
                Self { to: ScalarType::Interval, ..*self }.apply(datum, arena)?
            }
            _ if matches!(from, ScalarType::Char(_)) && (to == ScalarType::Char(None) || !to.is_string()) => {
                return parse_text(pad_text(datum, from, arena)?, to, zone, arena);
            }
            (Datum::Bool(value), ..) if to == ScalarType::Name => Datum::Text(if value { "t" } else { "f" }),
            _ if to.is_string() || to == ScalarType::InternalChar => cast_to_text(datum, from, zone, arena)?,
            // An exponent can make a parsed document 300 times as long as its text.
            (Datum::Text(text), ..) => {
                return parse_text(text, to, zone, arena).inspect(|parsed| charge_call(std::slice::from_ref(parsed)));
            }
            (Datum::Array(elements), Some(from), Some(to)) => {
                let cast = Self { from, to, ..*self };
                try_build_array(elements.iter().map(|element| cast.apply(element, arena)), arena)?
            }
            (Datum::Jsonb(document), ..) => return self.convert_json(document, arena),
            (Datum::Json(text), ..) => return self.convert_json(arena.store_text(&jsonb::normalize(text)?), arena),
            _ if to.get_category() == 'N' && from.get_category() != 'D' || to == ScalarType::Bool => {
                self.convert_number(datum, arena)?
            }
            _ => Self { to: to.without_modifier(), ..*self }.convert_time(datum)?,
        };
        apply_modifier(converted, to, self.truncates, arena)
    }

    fn convert_json<'a>(&self, document: &'a str, arena: &'a Arena) -> SqlResult<Datum<'a>> {
        let (from, datum) = match jsonb::get_kind(document) {
            _ if matches!(self.to, ScalarType::Json | ScalarType::Jsonb) => return Ok(Datum::Jsonb(document)),
            jsonb::Kind::Boolean if self.to == ScalarType::Bool => return Ok((document == "true").into()),
            jsonb::Kind::Number if self.to != ScalarType::Bool => {
                (ScalarType::NUMERIC, Numeric::parse(document, arena)?.into())
            }
            kind => {
                return Err(report_invalid_parameter(format!(
                    "cannot cast jsonb {} to type {}",
                    kind.get_name(),
                    self.to
                )));
            }
        };
        Self { from, ..*self }.apply(datum, arena)
    }

    fn convert_number<'a>(&self, datum: Datum<'a>, arena: &'a Arena) -> SqlResult<Datum<'a>> {
        use ScalarType as Type;
        Ok(match (datum, self.to) {
            (Datum::Bool(value), Type::Int4) => Datum::Int(value.into()),
            (Datum::Int(value), Type::Bool) => Datum::Bool(value != 0),
            (Datum::Int(value), Type::Numeric(_)) => Datum::Numeric(value.into()),
            (Datum::Int(value), Type::Float4) => Datum::Float((value as f32).into()),
            (Datum::Int(value), Type::Float8) => Datum::Float(value as f64),
            (Datum::Int(value), Type::Int4) if self.from.is_oid() => (value as i32).into(),
            (Datum::Int(value), Type::RegType) if let Ok(oid) = u32::try_from(value) => {
                Type::resolve_oid(oid).map(|_| datum)?
            }
            (Datum::Int(value), to) if to.is_oid() && self.from != Type::Int8 => (value as u32).into(),
            (Datum::Int(value), to) => check_integer(Some(value), to)?,
            (Datum::Float(value), Type::Float4) => Datum::Float(narrow_float(value)?),
            (Datum::Float(value), Type::Numeric(_)) => {
                let digit_count = if self.from == Type::Float4 { f32::DIGITS } else { f64::DIGITS };
                Numeric::from_float(value, digit_count as usize, arena)?.into()
            }
            (Datum::Float(value), to) if to.is_integer() => {
                let rounded = i64::try_from(value.round_ties_even() as i128).ok();
                check_integer(rounded.filter(|_| !value.is_nan()), to)?
            }
            // No narrow value overflows or underflows a `double precision`.
            (Datum::Numeric(value), Type::Float8) if value.to_parts().is_some() => Datum::Float(value.to_float()),
            (Datum::Numeric(value), Type::Float4 | Type::Float8) => {
                parse_text(arena.store_text(&value.to_string()), self.to, self.zone, arena)?
            }
            (Datum::Numeric(value), to) if to.is_integer() && value.is_nan() => {
                return Err(SqlError::unsupported(format!("converting NaN to {to}")));
            }
            (Datum::Numeric(value), to) if to.is_integer() => check_integer(value.to_integer(), to)?,
            _ => datum,
        })
    }

    fn convert_time<'a>(&self, datum: Datum<'a>) -> SqlResult<Datum<'a>> {
        use ScalarType as Type;
        let local = match (datum, self.to) {
            (Datum::TimestampTz(instant), Type::MzTimestamp) => return Ok(instant.div_euclid(1000).into()),
            (Datum::Time(microseconds), Type::Interval | Type::QualifiedInterval(_)) => {
                return Ok(Interval { microseconds, months: 0, days: 0 }.into());
            }
            (Datum::Interval(interval), Type::Time) => {
                return Ok(Datum::Time(interval.microseconds.rem_euclid(DAY_US)));
            }
            (Datum::Int(milliseconds), _) => {
                return self.convert_time(Datum::TimestampTz(check_timestamp(i128::from(milliseconds) * 1000)?));
            }
            (Datum::TimestampTz(_), Type::TimestampTz) => return Ok(datum),
            (Datum::TimestampTz(instant), _) => self.zone.to_local(instant),
            (Datum::Timestamp(local), _) => local,
            (Datum::Date(date), _) => convert_date_to_timestamp(date)?,
            _ => return Ok(datum),
        };
        Ok(match self.to {
            Type::Date => Datum::Date(convert_timestamp_to_date(local)),
            Type::Time => (!is_infinite_timestamp(local)).then(|| Datum::Time(local.rem_euclid(DAY_US))).into(),
            Type::TimestampTz => convert_to_instant(local, self.zone)?,
            Type::MzTimestamp => Datum::Int(self.zone.to_utc(local).div_euclid(1000)),
            _ => Datum::Timestamp(local),
        })
    }
}

/// Returns a `character` value with its padding.
fn pad_text<'a>(datum: Datum<'a>, from: ScalarType, arena: &'a Arena) -> SqlResult<&'a str> {
    Ok(match (datum, from) {
        (Datum::Text(text), ScalarType::Char(Some(length))) if text.chars().count() == length as usize => text,
        _ => arena.store_text(&try_to_text(datum, from, TimeZone::UTC)?),
    })
}

/// Converts to `text`. This differs from text output for `boolean` and for `character(n)`.
pub(crate) fn cast_to_text<'a>(
    datum: Datum<'a>,
    from: ScalarType,
    zone: TimeZone,
    arena: &'a Arena,
) -> SqlResult<Datum<'a>> {
    Ok(match datum {
        Datum::Null | Datum::Text(_) => datum,
        Datum::PaddedText(_) => datum.as_text().into(),
        Datum::Jsonb(document) => Datum::Text(document),
        Datum::Json(text) if from != ScalarType::Jsonb => Datum::Text(text),
        Datum::Bool(value) => Datum::Text(if value { "true" } else { "false" }),
        _ => {
            let text = try_to_text(datum, from, zone)?;
            check_value_size(text.len())?;
            Datum::Text(arena.store_text(&text))
        }
    })
}
