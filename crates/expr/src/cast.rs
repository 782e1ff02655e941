//! Casts: which ones exist in which context, and how they convert values.

use serde::{Deserialize, Serialize};
use tidemark_repr::{Arena, Datum, ScalarType, SqlError, SqlResult, SqlState, TimeZone};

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
        let message = format!(
            "cannot cast type {} to {}",
            from.without_modifier(),
            to.without_modifier()
        );
        return Err(SqlError::new(SqlState::CANNOT_COERCE, message));
    }
    let truncates = context == CastContext::Explicit && to.is_string();
    Ok((!is_relabeling(from, to)).then_some(Function::Cast(Cast {
        from,
        to,
        truncates,
        zone,
    })))
}

impl ScalarExpr {
    /// Converts this expression of type `from` to `to`. A constant is converted at once, and a
    /// malformed string literal is reported at once.
    pub fn cast(
        self,
        from: ScalarType,
        to: ScalarType,
        context: CastContext,
        zone: TimeZone,
    ) -> SqlResult<Self> {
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
        (Bool, Int4) | (Int4, Bool) | (Jsonb, Bool) | (MzTimestamp, Timestamp | TimestampTz) => {
            Explicit
        }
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
        _ if from == to || from.without_modifier() == to => true,
        (Int2, Int4) | (Float4, Float8) | (Json, Jsonb) | (Jsonb, Json) => true,
        (_, Int8 | MzTimestamp) => from.is_integer() || from.is_oid(),
        (_, Text | Varchar(None)) => from.is_string() || matches!(from, Unknown | InternalChar),
        _ => from.is_oid() && to.is_oid(),
    }
}

impl Cast {
    /// Returns whether some value raises an error.
    pub fn can_fail(&self) -> bool {
        use ScalarType::*;
        let is_widening =
            self.from.is_integer() && matches!(self.to, Numeric(None) | Float4 | Float8);
        !is_widening && self.to != Text
    }

    /// Converts `datum`.
    pub fn apply<'a>(&self, _datum: Datum<'a>, _arena: &'a Arena) -> SqlResult<Datum<'a>> {
        todo!()
    }
}
