//! Text input of intervals.

use smallvec::SmallVec;

use super::parse::is_keyword;
use super::tokens::{Clock, Failure, Token, TokenKind, parse_fraction, split_tokens, take_digits, take_integer};
use super::{DAY_US, HOUR_US, Interval, IntervalQualifier, MINUTE_US, SECOND_US, Unit};
use crate::{SqlError, SqlResult, SqlState};

const DATE_UNITS: [Unit; 3] = [Unit::Months(12), Unit::Months(1), Unit::Days(1)];
const TIME_UNITS: [Unit; 3] =
    [Unit::Microseconds(HOUR_US), Unit::Microseconds(MINUTE_US), Unit::Microseconds(SECOND_US)];
const SUBSECOND_UNITS: [Unit; 2] = [Unit::Microseconds(1000), Unit::Microseconds(1)];

impl Interval {
    /// Parses PostgreSQL's syntax, such as `60s` or `1 day 02:00`, or ISO 8601's, such as `P1DT2H`.
    pub fn parse(text: &str) -> SqlResult<Self> {
        Self::parse_qualified(text, IntervalQualifier::UNRESTRICTED)
    }

    /// Parses `text` as a value of the interval type with the `qualifier`.
    pub fn parse_qualified(text: &str, qualifier: IntervalQualifier) -> SqlResult<Self> {
        let mut sums = FieldSums::default();
        let outcome = match text.strip_prefix('P') {
            Some(designators) => sums.scan_iso(designators),
            None => sums.scan_fields(text, qualifier),
        };
        match outcome.and_then(|()| sums.check_range()) {
            Ok(()) => {
                let interval = Self::from_fields(sums.years * 12 + sums.months, sums.days, sums.microseconds)?;
                qualifier.restrict_interval(interval)
            }
            Err(Failure::FieldRange) => Err(SqlError::new(
                SqlState::INTERVAL_FIELD_OVERFLOW,
                format!("interval field value out of range: \"{text}\""),
            )),
            Err(failure) => Err(failure.into_error("interval", text)),
        }
    }
}

#[derive(Default)]
struct FieldSums {
    years: i128,
    months: i128,
    days: i128,
    microseconds: i128,
    /// Outside ISO 8601's syntax, no unit can occur twice.
    used_units: SmallVec<[Unit; 8]>,
}

/// Consumes a number of ISO 8601's syntax, such as `-1.5`.
fn take_iso_number(input: &mut &str) -> Result<f64, Failure> {
    let start = *input;
    *input = start.strip_prefix('-').unwrap_or(start);
    take_digits(input);
    *input = input.strip_prefix('.').unwrap_or(input);
    take_digits(input);
    let value: f64 = start[..start.len() - input.len()].parse().map_err(|_| Failure::Syntax)?;
    // A float holds every integer of 15 digits exactly.
    if value.abs() <= 1e15 { Ok(value) } else { Err(Failure::FieldRange) }
}

impl FieldSums {
    /// Reads from right to left, because a unit follows its number.
    fn scan_fields(&mut self, text: &str, qualifier: IntervalQualifier) -> Result<(), Failure> {
        let (mut unit, mut is_negated) = (Some(qualifier.get_last_unit()), false);
        for Token { kind, text } in split_tokens(text, is_keyword)?.into_iter().rev() {
            let sign = if text.starts_with('-') { -1 } else { 1 };
            let magnitude = text.trim_start_matches(['+', '-']).trim_ascii_start();
            unit = match kind {
                TokenKind::Word if text.eq_ignore_ascii_case("ago") => {
                    is_negated = true;
                    None
                }
                TokenKind::Word => Some(Unit::from_name(text).ok_or(Failure::Syntax)?),
                TokenKind::Clock | TokenKind::Signed if text.contains(':') => {
                    let clock = Clock::parse(magnitude, qualifier.is_minute_to_second())
                        .map_err(|failure| if kind == TokenKind::Signed { Failure::Syntax } else { failure })?;
                    // As in PostgreSQL, a clock replaces the fraction of a day that a later field has left.
                    self.microseconds = i128::from(sign) * clock.to_microseconds();
                    self.mark_units(&TIME_UNITS)?;
                    self.mark_units(&SUBSECOND_UNITS)?;
                    Some(Unit::Days(1))
                }
                _ => Some(self.scan_number(sign, magnitude, unit)?),
            };
        }
        if is_negated {
            for field in [&mut self.years, &mut self.months, &mut self.days, &mut self.microseconds] {
                *field = -*field;
            }
        }
        if self.used_units.is_empty() { Err(Failure::Syntax) } else { Ok(()) }
    }

    /// Adds a number of `unit`, or `years-months`. Returns the unit of a preceding number that names none.
    fn scan_number(&mut self, sign: i8, mut text: &str, unit: Option<Unit>) -> Result<Unit, Failure> {
        let whole = match take_digits(&mut text) {
            "" => 0,
            digits => i128::from(digits.parse::<u64>().map_err(|_| Failure::FieldRange)?),
        };
        let (whole, fraction, unit) = match text.strip_prefix('-') {
            Some(mut rest) => match take_integer(&mut rest)?.unwrap_or(0) {
                months @ 0..12 if rest.is_empty() => (whole * 12 + i128::from(months), 0.0, Unit::Months(1)),
                0..12 => return Err(Failure::Syntax),
                _ => return Err(Failure::FieldRange),
            },
            // A quarter is a unit of `extract` and `date_trunc` only.
            None => {
                (whole, parse_fraction(text)?, unit.filter(|unit| *unit != Unit::Months(3)).ok_or(Failure::Syntax)?)
            }
        };
        self.add_amount(whole * i128::from(sign), fraction * f64::from(sign), unit)?;
        self.mark_units(&[unit])?;
        if unit == Unit::Microseconds(SECOND_US) && fraction != 0.0 {
            self.mark_units(&SUBSECOND_UNITS)?;
        }
        Ok(if unit == Unit::Microseconds(HOUR_US) { Unit::Days(1) } else { unit })
    }

    fn mark_units(&mut self, units: &[Unit]) -> Result<(), Failure> {
        if units.iter().any(|unit| self.used_units.contains(unit)) {
            return Err(Failure::Syntax);
        }
        self.used_units.extend_from_slice(units);
        Ok(())
    }

    fn scan_iso(&mut self, text: &str) -> Result<(), Failure> {
        if text.is_empty() {
            return Err(Failure::Syntax);
        }
        for (index, part) in text.split('T').enumerate().filter(|(_, part)| !part.is_empty()) {
            if part.contains(|character: char| character.is_ascii_uppercase()) {
                self.scan_iso_designators(part, index > 0)?;
            } else {
                self.scan_iso_positions(part, index > 0)?;
            }
        }
        Ok(())
    }

    /// Reads the date or the time of `P1Y2M3DT4H5M6S`.
    fn scan_iso_designators(&mut self, mut input: &str, is_time: bool) -> Result<(), Failure> {
        while !input.is_empty() {
            let value = take_iso_number(&mut input)?;
            let (designator, rest) = input.split_at_checked(1).ok_or(Failure::Syntax)?;
            let unit = match (designator, is_time) {
                ("M", false) => Some(Unit::Months(1)),
                ("Y" | "W" | "D", false) | ("H" | "M" | "S", true) => Unit::from_name(designator),
                _ => None,
            };
            self.add_amount(value as i128, value.fract(), unit.ok_or(Failure::Syntax)?)?;
            input = rest;
        }
        Ok(())
    }

    /// Reads the date or the time of `P0001-02-03T04:05:06` or `P00010203T040506`.
    fn scan_iso_positions(&mut self, mut input: &str, is_time: bool) -> Result<(), Failure> {
        let (units, separator, compact_length) = if is_time { (TIME_UNITS, ':', 6) } else { (DATE_UNITS, '-', 8) };
        let digit_count = input.trim_start_matches('-').bytes().take_while(u8::is_ascii_digit).count();
        if let Some(value) = input.parse::<f64>().ok().filter(|_| digit_count == compact_length) {
            let whole = value as i128;
            for (amount, unit) in [whole / 10_000, whole / 100 % 100, whole % 100].into_iter().zip(units) {
                self.add_amount(amount, 0.0, unit)?;
            }
            // PostgreSQL reads the fraction after a compact time as one of a microsecond.
            return self.add_amount(0, value.fract(), Unit::Microseconds(if is_time { 1 } else { DAY_US }));
        }
        for unit in units {
            let value = take_iso_number(&mut input)?;
            self.add_amount(value as i128, value.fract(), unit)?;
            if input.is_empty() {
                return Ok(());
            }
            input = input.strip_prefix(separator).ok_or(Failure::Syntax)?;
        }
        Err(Failure::Syntax)
    }

    /// Adds `whole + fraction` of `unit`. The fraction carries into the smaller fields.
    fn add_amount(&mut self, whole: i128, fraction: f64, unit: Unit) -> Result<(), Failure> {
        match unit {
            Unit::Microseconds(length) => {
                self.microseconds += whole * i128::from(length);
                self.add_fractional_microseconds(fraction * length as f64);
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
                self.years += whole * i128::from(length / 12);
                self.months += (fraction * (length / 12) as f64 * 12.0).round_ties_even() as i128;
            }
        }
        self.check_range()
    }

    fn add_fractional_days(&mut self, days: f64) {
        self.days += days as i128;
        self.add_fractional_microseconds(days.fract() * DAY_US as f64);
    }

    /// Rounds half toward zero.
    fn add_fractional_microseconds(&mut self, microseconds: f64) {
        let rounded = if microseconds.fract().abs() > 0.5 { microseconds.round() } else { microseconds.trunc() };
        self.microseconds += rounded as i128;
    }

    fn check_range(&self) -> Result<(), Failure> {
        let is_in_range = [self.years, self.months, self.days].into_iter().all(|field| i32::try_from(field).is_ok())
            && i64::try_from(self.microseconds).is_ok();
        if is_in_range { Ok(()) } else { Err(Failure::FieldRange) }
    }
}
