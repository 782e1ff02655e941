//! Text input of dates, times and timestamps.
//!
//! The accepted dates are `2024-03-09`, `20240309`, `2024/03/09`, `3/9/2024` (month first, as with
//! `DateStyle` MDY), `March 9, 2024` and `9-Mar-2024`. A time, `AM` or `PM`, a zone and an era can
//! follow.

use smallvec::SmallVec;

use super::{
    CivilDate, DAY_US, HOUR_US, MINUTE_US, MONTH_NAMES, SECOND_US, TimeZone, WEEKDAY_NAMES, check_date,
    check_timestamp, join_timestamp,
};
use crate::{SqlError, SqlResult, SqlState};

/// Why input was refused.
pub(super) enum Failure {
    Syntax,
    FieldRange,
    Other(SqlError),
}

impl Failure {
    pub fn into_error(self, type_name: &str, text: &str) -> SqlError {
        match self {
            Self::Syntax => SqlError::new(
                SqlState::INVALID_DATETIME_FORMAT,
                format!("invalid input syntax for type {type_name}: \"{text}\""),
            ),
            Self::FieldRange => SqlError::new(
                SqlState::DATETIME_FIELD_OVERFLOW,
                format!("date/time field value out of range: \"{text}\""),
            ),
            Self::Other(error) => error,
        }
    }
}

/// Consumes the longest prefix of `input` whose bytes are ASCII and satisfy `predicate`.
pub(super) fn take_while<'a>(input: &mut &'a str, predicate: impl Fn(u8) -> bool) -> &'a str {
    let length = input.bytes().take_while(|byte| byte.is_ascii() && predicate(*byte)).count();
    let (prefix, rest) = input.split_at(length);
    *input = rest;
    prefix
}

fn parse_field(digits: &str) -> Result<i64, Failure> {
    match digits.parse::<u32>() {
        Ok(value) => Ok(value.into()),
        Err(_) if !digits.is_empty() && digits.bytes().all(|byte| byte.is_ascii_digit()) => Err(Failure::FieldRange),
        Err(_) => Err(Failure::Syntax),
    }
}

/// Parses `H:M[:S][.fraction]` into microseconds. With a fraction, two fields are `M:S`.
pub(super) fn parse_clock(text: &str) -> Result<i64, Failure> {
    let (fields, fraction) = text.split_at(text.find('.').unwrap_or(text.len()));
    let mut values = SmallVec::<[i64; 3]>::new();
    for field in fields.splitn(3, ':') {
        values.push(parse_field(field)?);
    }
    let (hours, minutes, seconds) = match values[..] {
        [hours, minutes, seconds] => (hours, minutes, seconds),
        [hours, minutes] if fraction.is_empty() => (hours, minutes, 0),
        [minutes, seconds] => (0, minutes, seconds),
        [compact] if fields.len() == 6 => (compact / 10_000, compact / 100 % 100, compact % 100),
        [compact] if fields.len() == 4 => (compact / 100, compact % 100, 0),
        _ => return Err(Failure::Syntax),
    };
    let fraction_us = match fraction {
        "" | "." => 0,
        _ => (fraction.parse::<f64>().map_err(|_| Failure::Syntax)? * 1e6).round_ties_even() as i64,
    };
    (hours.checked_mul(HOUR_US))
        .and_then(|hours_us| hours_us.checked_add(minutes * MINUTE_US + seconds * SECOND_US + fraction_us))
        .filter(|_| minutes < 60 && seconds <= 60)
        .ok_or(Failure::FieldRange)
}

fn find_name(names: &[&str], word: &str) -> Option<usize> {
    let is_match = |name: &&str| name.eq_ignore_ascii_case(word) || name[..3].eq_ignore_ascii_case(word);
    names.iter().position(is_match)
}

#[derive(Default)]
struct Fields<'a> {
    date_numbers: SmallVec<[&'a str; 3]>,
    named_month: Option<i64>,
    time_us: Option<i64>,
    zone: Option<TimeZone>,
    is_bc: bool,
}

impl<'a> Fields<'a> {
    fn scan_fields(mut input: &'a str) -> Result<Self, Failure> {
        let mut fields = Self::default();
        while let Some(first) = input.bytes().next() {
            let is_after_date = fields.time_us.is_some() || fields.has_date();
            match first {
                b'0'..=b'9' => fields.scan_number(&mut input)?,
                b'+' | b'-' if is_after_date => {
                    let offset = take_while(&mut input, |byte| matches!(byte, b'+' | b'-' | b':' | b'0'..=b'9'));
                    fields.set_zone(TimeZone::parse_iso_offset(offset).ok_or(Failure::FieldRange)?)?;
                }
                b'-' | b'/' | b'.' if !fields.date_numbers.is_empty() || fields.named_month.is_some() => {
                    input = &input[1..];
                }
                b',' | b' ' | b'\t' | b'\r' | b'\n' => input = &input[1..],
                _ if first.is_ascii_alphabetic() => fields.scan_word(&mut input)?,
                _ => return Err(Failure::Syntax),
            }
        }
        Ok(fields)
    }

    fn has_date(&self) -> bool {
        self.date_numbers.len() + usize::from(self.named_month.is_some()) == 3
    }

    fn set_zone(&mut self, zone: TimeZone) -> Result<(), Failure> {
        self.zone.replace(zone).map_or(Ok(()), |_| Err(Failure::Syntax))
    }

    fn scan_number(&mut self, input: &mut &'a str) -> Result<(), Failure> {
        let mut rest = *input;
        let digits = take_while(&mut rest, |byte| byte.is_ascii_digit());
        if rest.starts_with(':') || self.has_date() {
            let clock = take_while(input, |byte| matches!(byte, b':' | b'.' | b'0'..=b'9'));
            let time_us = parse_clock(clock)?;
            if time_us > DAY_US {
                return Err(Failure::FieldRange);
            }
            return self.time_us.replace(time_us).map_or(Ok(()), |_| Err(Failure::Syntax));
        }
        *input = rest;
        let is_first = self.date_numbers.is_empty() && self.named_month.is_none();
        if is_first && matches!(digits.len(), 6 | 8) && !rest.starts_with('-') {
            let (year, month_and_day) = digits.split_at(digits.len() - 4);
            self.date_numbers.extend([&month_and_day[..2], &month_and_day[2..], year]);
        } else {
            self.date_numbers.push(digits);
        }
        Ok(())
    }

    fn scan_word(&mut self, input: &mut &'a str) -> Result<(), Failure> {
        let mut whole = *input;
        let word = take_while(input, |byte| byte.is_ascii_alphabetic());
        let is_word = |keyword: &str| word.eq_ignore_ascii_case(keyword);
        if is_word("t") || is_word("ad") || find_name(&WEEKDAY_NAMES, word).is_some() {
            // These carry no information.
        } else if is_word("bc") {
            self.is_bc = true;
        } else if is_word("am") || is_word("pm") {
            let time_us = self.time_us.filter(|time_us| *time_us < 13 * HOUR_US).ok_or(Failure::FieldRange)?;
            self.time_us = Some(time_us % (12 * HOUR_US) + i64::from(is_word("pm")) * 12 * HOUR_US);
        } else if let Some(index) =
            find_name(&MONTH_NAMES, word).filter(|_| self.named_month.is_none() && !self.has_date())
        {
            self.named_month = Some(index as i64 + 1);
        } else if ["now", "today", "tomorrow", "yesterday"].into_iter().any(is_word) {
            let error = SqlError::unsupported(format!("the date/time input \"{word}\""));
            return Err(Failure::Other(error.with_hint("Use now() or current_date.")));
        } else {
            let name = take_while(&mut whole, |byte| !byte.is_ascii_whitespace());
            *input = whole;
            let report = |error| {
                if name.contains('/') { Failure::Other(error) } else { Failure::Syntax }
            };
            self.set_zone(TimeZone::parse_specification(name).map_err(report)?)?;
        }
        Ok(())
    }

    fn get_days(&self) -> Result<i64, Failure> {
        let (year, month, day) = match (self.named_month, &self.date_numbers[..]) {
            (None, &[year, month, day]) if year.len() > 2 => (year, parse_field(month)?, day),
            (None, &[month, day, year]) => (year, parse_field(month)?, day),
            (Some(month), &[year, day]) if year.len() > 2 => (year, month, day),
            (Some(month), &[day, year]) => (year, month, day),
            _ => return Err(Failure::Syntax),
        };
        let year = match parse_field(year)? {
            short if year.len() <= 2 && !self.is_bc => short + if short < 70 { 2000 } else { 1900 },
            0 => return Err(Failure::FieldRange),
            value if self.is_bc => 1 - value,
            value => value,
        };
        let date = CivilDate { year, month, day: parse_field(day)? };
        if date.is_valid() { Ok(date.to_days()) } else { Err(Failure::FieldRange) }
    }
}

/// Returns the timestamp that `text` names if it is `epoch` or an infinity.
fn parse_keyword(text: &str) -> Option<i64> {
    let keywords = [("epoch", 0), ("infinity", i64::MAX), ("-infinity", i64::MIN)];
    let (_, timestamp) = keywords.into_iter().find(|entry| entry.0.eq_ignore_ascii_case(text.trim_ascii()))?;
    Some(timestamp)
}

pub(crate) fn parse_date(text: &str) -> SqlResult<i32> {
    if let Some(timestamp) = parse_keyword(text) {
        return Ok(super::convert_timestamp_to_date(timestamp));
    }
    let days = Fields::scan_fields(text).and_then(|fields| fields.get_days());
    check_date(days.map_err(|failure| failure.into_error("date", text))?)
}

pub(crate) fn parse_time(text: &str) -> SqlResult<i64> {
    let time_us = Fields::scan_fields(text).and_then(|fields| fields.time_us.ok_or(Failure::Syntax));
    time_us.map_err(|failure| failure.into_error("time", text))
}

/// Parses a `timestamptz` if there is a `default_zone`, and otherwise a `timestamp`, whose zone
/// is ignored.
pub(crate) fn parse_timestamp(text: &str, default_zone: Option<TimeZone>) -> SqlResult<i64> {
    if let Some(timestamp) = parse_keyword(text) {
        return Ok(timestamp);
    }
    let type_name = default_zone.map_or("timestamp", |_| "timestamp with time zone");
    let report = |failure: Failure| failure.into_error(type_name, text);
    let fields = Fields::scan_fields(text).map_err(report)?;
    let local = join_timestamp(fields.get_days().map_err(report)?, fields.time_us.unwrap_or(0))?;
    match default_zone {
        Some(zone) => check_timestamp(fields.zone.unwrap_or(zone).to_utc(local).into()),
        None => Ok(local),
    }
}
