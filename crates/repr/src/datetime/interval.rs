//! Intervals, their arithmetic and their text input.

use std::cmp::Ordering;

use super::parse::{Failure, parse_clock, take_while};
use super::{DAY_US, HOUR_US, MINUTE_US, SECOND_US, report_out_of_range};
use crate::{SqlError, SqlResult, SqlState};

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
    /// Returns the unit with the `name`, in any case and any of PostgreSQL's spellings.
    pub fn from_name(name: &str) -> Option<Self> {
        let mut buffer = [0; 12];
        let lowercase = buffer.get_mut(..name.len())?;
        lowercase.copy_from_slice(name.as_bytes());
        lowercase.make_ascii_lowercase();
        Some(match std::str::from_utf8(lowercase).ok()? {
            "us" | "usec" | "usecs" | "microsecond" | "microseconds" => Self::Microseconds(1),
            "ms" | "msec" | "msecs" | "millisecond" | "milliseconds" => Self::Microseconds(1000),
            "s" | "sec" | "secs" | "second" | "seconds" => Self::Microseconds(SECOND_US),
            "m" | "min" | "mins" | "minute" | "minutes" => Self::Microseconds(MINUTE_US),
            "h" | "hr" | "hrs" | "hour" | "hours" => Self::Microseconds(HOUR_US),
            "d" | "day" | "days" => Self::Days(1),
            "w" | "week" | "weeks" => Self::Days(7),
            "mon" | "mons" | "month" | "months" => Self::Months(1),
            "qtr" | "quarter" => Self::Months(3),
            "y" | "yr" | "yrs" | "year" | "years" => Self::Months(12),
            "dec" | "decade" | "decades" => Self::Months(120),
            "c" | "cent" | "century" | "centuries" => Self::Months(1200),
            "mil" | "millennium" | "millennia" => Self::Months(12_000),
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

    /// Parses PostgreSQL's syntax, such as `60s` or `1 day 02:00`, or ISO 8601's, such as `P1DT2H`.
    pub fn parse(text: &str) -> SqlResult<Self> {
        Self::parse_with_unit(text, Unit::Microseconds(SECOND_US))
    }

    /// Parses `text`, in which a final number without a unit has `default_unit`.
    pub fn parse_with_unit(text: &str, default_unit: Unit) -> SqlResult<Self> {
        let mut sum = FieldSums::default();
        let outcome = match text.strip_prefix('P') {
            Some(designators) => sum.scan_iso(designators),
            None => sum.scan_fields(text, default_unit),
        };
        match outcome.map(|()| Self::from_fields(sum.months, sum.days, sum.microseconds)) {
            Ok(Ok(interval)) => Ok(interval),
            Ok(Err(_)) | Err(Failure::FieldRange) => Err(SqlError::new(
                SqlState::INTERVAL_FIELD_OVERFLOW,
                format!("interval field value out of range: \"{text}\""),
            )),
            Err(failure) => Err(failure.into_error("interval", text)),
        }
    }
}

#[derive(Default)]
struct FieldSums {
    months: i128,
    days: i128,
    microseconds: i128,
    /// No unit can occur twice.
    units: Vec<Unit>,
}

fn take_number<'a>(input: &mut &'a str) -> &'a str {
    take_while(input, |byte| matches!(byte, b'+' | b'-' | b'.' | b':' | b'0'..=b'9'))
}

impl FieldSums {
    fn scan_fields(&mut self, text: &str, default_unit: Unit) -> Result<(), Failure> {
        let mut input = text.trim_ascii().trim_start_matches('@').trim_ascii();
        if input.is_empty() {
            return Err(Failure::Syntax);
        }
        while !input.is_empty() {
            if input.eq_ignore_ascii_case("ago") {
                (self.months, self.days, self.microseconds) = (-self.months, -self.days, -self.microseconds);
                break;
            }
            let sign = take_while(&mut input, |byte| matches!(byte, b'+' | b'-'));
            input = input.trim_ascii_start();
            let number = &[sign, take_number(&mut input)].concat();
            input = input.trim_ascii_start();
            let magnitude = number.strip_prefix(['+', '-']).unwrap_or(number);
            let sign = if number.starts_with('-') { -1 } else { 1 };
            if number.contains(':') {
                self.microseconds += sign * i128::from(parse_clock(magnitude)?);
            } else if let Some((years, months)) = magnitude.split_once('-') {
                let parse = |digits: &str| digits.parse::<u32>().map(i128::from).map_err(|_| Failure::Syntax);
                self.months += sign * (parse(years)? * 12 + parse(months)?);
            } else {
                let unit = match take_while(&mut input, |byte| byte.is_ascii_alphabetic()) {
                    "" if input.is_empty() => Some(default_unit),
                    "" => take_number(&mut { input }).contains(':').then_some(Unit::Days(1)),
                    name => Unit::from_name(name),
                };
                self.add(number, unit.ok_or(Failure::Syntax)?)?;
            }
            take_while(&mut input, |byte| byte == b',' || byte.is_ascii_whitespace());
        }
        Ok(())
    }

    fn scan_iso(&mut self, text: &str) -> Result<(), Failure> {
        if text.is_empty() {
            return Err(Failure::Syntax);
        }
        let (date, time) = text.split_once('T').unwrap_or((text, ""));
        for (mut input, is_time) in [(date, false), (time, true)] {
            while !input.is_empty() {
                let number = take_number(&mut input);
                let unit = match (take_while(&mut input, |byte| byte.is_ascii_uppercase()), is_time) {
                    ("M", false) => Some(Unit::Months(1)),
                    (name @ ("Y" | "W" | "D"), false) | (name @ ("H" | "M" | "S"), true) => Unit::from_name(name),
                    _ => None,
                };
                self.add(number, unit.ok_or(Failure::Syntax)?)?;
            }
        }
        Ok(())
    }

    /// Adds `number` units. A fraction carries into the smaller fields.
    fn add(&mut self, number: &str, unit: Unit) -> Result<(), Failure> {
        if self.units.contains(&unit) {
            return Err(Failure::Syntax);
        }
        self.units.push(unit);
        let literal = crate::numeric::DecimalLiteral::split(number).ok_or(Failure::Syntax)?;
        let sign = if literal.is_negative { -1 } else { 1 };
        let whole: u64 = format!("0{}", literal.integer).parse().map_err(|_| Failure::FieldRange)?;
        let fraction: f64 = format!("0.{}", literal.fraction).parse().map_err(|_| Failure::Syntax)?;
        let (whole, fraction) = (i128::from(whole) * i128::from(sign), fraction * f64::from(sign));
        match unit {
            Unit::Microseconds(length) => {
                self.microseconds += whole * i128::from(length) + (fraction * length as f64).round_ties_even() as i128;
            }
            Unit::Days(length) => {
                self.days += whole * i128::from(length);
                self.add_fractional_days(fraction * length as f64);
            }
            Unit::Months(1) => {
                self.months += whole;
                self.add_fractional_days(fraction * 30.0);
            }
            Unit::Months(length) => {
                self.months += whole * i128::from(length) + (fraction * length as f64).round_ties_even() as i128;
            }
        }
        Ok(())
    }

    fn add_fractional_days(&mut self, days: f64) {
        self.days += days as i128;
        self.microseconds += (days.fract() * DAY_US as f64).round_ties_even() as i128;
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
