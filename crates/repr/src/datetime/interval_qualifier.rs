//! The modifier of a type such as `interval day to second(3)`.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::{HOUR_US, Interval, MINUTE_US, SECOND_US, Unit, round_microseconds};
use crate::SqlResult;

/// A field that a qualifier can name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum IntervalField {
    /// `YEAR`.
    Year,
    /// `MONTH`.
    Month,
    /// `DAY`.
    Day,
    /// `HOUR`.
    Hour,
    /// `MINUTE`.
    Minute,
    /// `SECOND`.
    Second,
}

/// Each field in order, with its keyword, its unit and its bit in `pg_attribute.atttypmod`.
const FIELDS: [(IntervalField, &str, Unit, i32); 6] = [
    (IntervalField::Year, "year", Unit::Months(12), 1 << 18),
    (IntervalField::Month, "month", Unit::Months(1), 1 << 17),
    (IntervalField::Day, "day", Unit::Days(1), 1 << 19),
    (IntervalField::Hour, "hour", Unit::Microseconds(HOUR_US), 1 << 26),
    (IntervalField::Minute, "minute", Unit::Microseconds(MINUTE_US), 1 << 27),
    (IntervalField::Second, "second", Unit::Microseconds(SECOND_US), 1 << 28),
];
/// The bits of `atttypmod` that hold the fields, and those that hold the precision. All are set if it is absent.
const FIELD_MASK: i32 = 0x7fff_0000;
const PRECISION_MASK: i32 = 0xffff;

impl IntervalField {
    /// Returns the field with the lowercase `keyword`.
    pub fn from_keyword(keyword: &str) -> Option<Self> {
        FIELDS.iter().find(|entry| entry.1 == keyword).map(|entry| entry.0)
    }

    fn get_keyword(self) -> &'static str {
        FIELDS[self as usize].1
    }
}

/// The range of fields and the precision of an interval type. Values lose what is below the last field.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct IntervalQualifier {
    first: IntervalField,
    last: IntervalField,
    /// The number of fractional digits of a second.
    precision: Option<u8>,
}

impl IntervalQualifier {
    /// The qualifier of a plain `interval`.
    pub const UNRESTRICTED: Self = Self { first: IntervalField::Year, last: IntervalField::Second, precision: None };

    /// Creates `first TO last`, unless the range is empty or has both months and days.
    pub fn from_range(first: IntervalField, last: IntervalField) -> Option<Self> {
        let is_valid = first <= last && (first >= IntervalField::Day || last < IntervalField::Day);
        is_valid.then_some(Self { first, last, precision: None })
    }

    /// Sets the precision, which is at most 6, if the last field is `SECOND`.
    pub fn with_precision(self, precision: u32) -> Option<Self> {
        (self.last == IntervalField::Second).then_some(Self { precision: Some(precision.min(6) as u8), ..self })
    }

    /// Returns `pg_attribute.atttypmod`.
    pub(crate) fn to_modifier(self) -> i32 {
        let field_bits = match (self.first, self.last) {
            (IntervalField::Year, IntervalField::Second) => FIELD_MASK,
            (first, last) => FIELDS[first as usize..=last as usize].iter().map(|entry| entry.3).sum(),
        };
        field_bits | self.precision.map_or(PRECISION_MASK, i32::from)
    }

    /// The inverse of [`to_modifier`](Self::to_modifier).
    pub(crate) fn from_modifier(modifier: i32) -> Option<Self> {
        if modifier < 0 {
            return None;
        }
        let ranges = FIELDS.iter().flat_map(|first| FIELDS.iter().filter_map(|last| Self::from_range(first.0, last.0)));
        let range =
            ranges.chain([Self::UNRESTRICTED]).find(|range| range.to_modifier() == modifier | PRECISION_MASK)?;
        match modifier & PRECISION_MASK {
            PRECISION_MASK => Some(range),
            precision => range.with_precision(precision as u32),
        }
    }

    /// Returns the unit of a number without one at the end of the input.
    pub(super) fn get_last_unit(self) -> Unit {
        FIELDS[self.last as usize].2
    }

    /// Returns whether `1:30` is minutes and seconds.
    pub(super) fn is_minute_to_second(self) -> bool {
        (self.first, self.last) == (IntervalField::Minute, IntervalField::Second)
    }

    /// Truncates `interval` to the last field, or rounds it to the precision.
    pub fn restrict_interval(self, interval: Interval) -> SqlResult<Interval> {
        if self.last != IntervalField::Second {
            return Ok(interval.truncate_to_unit(self.get_last_unit()));
        }
        let [months, days, microseconds] = interval.to_fields();
        Interval::from_fields(months, days, round_microseconds(microseconds, self.precision.unwrap_or(6)))
    }
}

/// Formats what follows the word `interval` in the name of the type.
impl fmt::Display for IntervalQualifier {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.first, self.last) {
            (IntervalField::Year, IntervalField::Second) => {}
            (first, last) if first == last => write!(formatter, " {}", first.get_keyword())?,
            (first, last) => write!(formatter, " {} to {}", first.get_keyword(), last.get_keyword())?,
        }
        self.precision.map_or(Ok(()), |precision| write!(formatter, "({precision})"))
    }
}
