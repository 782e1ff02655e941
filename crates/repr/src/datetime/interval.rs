//! Intervals, their units and their arithmetic.

use std::cmp::Ordering;

use super::{DAY_US, HOUR_US, MINUTE_US, SECOND_US, report_out_of_range};
use crate::SqlResult;

/// An `interval`. Comparisons use [`to_total_microseconds`](Self::to_total_microseconds).
#[derive(Clone, Copy, Debug, Default)]
pub struct Interval {
    /// Calendar months.
    pub months: i32,
    /// Calendar days.
    pub days: i32,
    /// Elapsed microseconds.
    pub microseconds: i64,
}

/// A unit of intervals, `date_trunc` and `extract`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unit {
    /// A unit up to an hour, with its length in microseconds.
    Microseconds(i64),
    /// A day or a week, with its length in days.
    Days(i64),
    /// A unit from a month up, with its length in months.
    Months(i64),
}

impl Unit {
    /// PostgreSQL ignores the rest of a longer unit name.
    pub const SIGNIFICANT_NAME_LENGTH: usize = 10;

    /// Returns the unit with the `name`, in any case and any of PostgreSQL's spellings.
    pub fn from_name(name: &str) -> Option<Self> {
        let mut buffer = [0; Self::SIGNIFICANT_NAME_LENGTH];
        let length = name.len().min(buffer.len());
        let lowercase = &mut buffer[..length];
        lowercase.copy_from_slice(&name.as_bytes()[..length]);
        lowercase.make_ascii_lowercase();
        Some(match std::str::from_utf8(lowercase).ok()? {
            "us" | "usec" | "usecs" | "usecond" | "useconds" | "microsecon" => Self::Microseconds(1),
            "ms" | "msec" | "msecs" | "msecond" | "mseconds" | "millisecon" => Self::Microseconds(1000),
            "s" | "sec" | "secs" | "second" | "seconds" => Self::Microseconds(SECOND_US),
            "m" | "min" | "mins" | "minute" | "minutes" => Self::Microseconds(MINUTE_US),
            "h" | "hr" | "hrs" | "hour" | "hours" => Self::Microseconds(HOUR_US),
            "d" | "day" | "days" => Self::Days(1),
            "w" | "week" | "weeks" => Self::Days(7),
            "mon" | "mons" | "month" | "months" => Self::Months(1),
            "qtr" | "quarter" => Self::Months(3),
            "y" | "yr" | "yrs" | "year" | "years" => Self::Months(12),
            "dec" | "decs" | "decade" | "decades" => Self::Months(120),
            "c" | "cent" | "century" | "centuries" => Self::Months(1200),
            "mil" | "mils" | "millennium" | "millennia" => Self::Months(12_000),
            _ => return None,
        })
    }
}

impl Interval {
    /// Creates an interval, or reports that a field is out of range.
    pub fn from_fields(months: i128, days: i128, microseconds: i128) -> SqlResult<Self> {
        match (months.try_into(), days.try_into(), microseconds.try_into()) {
            (Ok(months), Ok(days), Ok(microseconds)) => Ok(Self { months, days, microseconds }),
            _ => Err(report_out_of_range("interval")),
        }
    }

    /// Returns the months, days and microseconds.
    pub fn to_fields(self) -> [i128; 3] {
        [self.months.into(), self.days.into(), self.microseconds.into()]
    }

    /// Returns the length, with 30 days per month and 24 hours per day.
    pub fn to_total_microseconds(self) -> i128 {
        let [months, days, microseconds] = self.to_fields();
        (months * 30 + days) * i128::from(DAY_US) + microseconds
    }

    /// Adds field by field.
    pub fn checked_add(self, other: Self) -> SqlResult<Self> {
        let (left, right) = (self.to_fields(), other.to_fields());
        Self::from_fields(left[0] + right[0], left[1] + right[1], left[2] + right[2])
    }

    /// Negates every field.
    pub fn checked_neg(self) -> SqlResult<Self> {
        let [months, days, microseconds] = self.to_fields();
        Self::from_fields(-months, -days, -microseconds)
    }

    /// Drops the fields below `unit`, and truncates the field of `unit` to a multiple of it.
    #[must_use]
    pub fn truncate_to_unit(self, unit: Unit) -> Self {
        match unit {
            Unit::Microseconds(length) => Self { microseconds: self.microseconds / length * length, ..self },
            Unit::Days(length) => Self { days: self.days / length as i32 * length as i32, microseconds: 0, ..self },
            Unit::Months(length) => Self { months: self.months / length as i32 * length as i32, ..Self::default() },
        }
    }

    /// Applies `operation`, a multiplication or a division, to every field. Fractions of months
    /// and days carry into the smaller fields.
    pub fn scale_fields(self, operation: impl Fn(f64) -> f64) -> SqlResult<Self> {
        let round_microseconds = |value: f64| (value * 1e6).round_ties_even() / 1e6;
        let (months, days) = (operation(self.months.into()), operation(self.days.into()));
        let carried_days = round_microseconds(months.fract() * 30.0);
        let carried_s = round_microseconds((days.fract() + carried_days.fract()) * 86_400.0);
        let microseconds = operation(self.microseconds as f64) + carried_s % 86_400.0 * 1e6;
        let days = days.trunc() + carried_days.trunc() + (carried_s / 86_400.0).trunc();
        if microseconds.is_nan() {
            return Err(report_out_of_range("interval"));
        }
        Self::from_fields(months as i128, days as i128, microseconds.round_ties_even() as i128)
    }
}

impl Ord for Interval {
    fn cmp(&self, other: &Self) -> Ordering {
        self.to_total_microseconds().cmp(&other.to_total_microseconds())
    }
}

impl PartialOrd for Interval {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Interval {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Interval {}
