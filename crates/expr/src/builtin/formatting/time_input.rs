//! `to_date` and `to_timestamp` with a template.

use tidemark_repr::datetime::{
    CivilDate, HOUR_US, MIN_DATE, MINUTE_US, MONTH_NAMES, POSTGRES_EPOCH_US, SECOND_US, WEEKDAY_NAMES, check_date,
    check_timestamp, get_weekday, join_timestamp, report_out_of_range, round_microseconds,
};
use tidemark_repr::{Datum, SqlError, SqlResult, SqlState, TimeZone};

use super::template::{Field, ROMAN_MONTHS, Token, report_unsupported_pattern, split_time_template, strip_keyword};
use super::time_output::count_fraction_digits;
use crate::builtin::Call;

fn report_invalid_format(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::INVALID_DATETIME_FORMAT, message)
}

fn is_separator(character: char) -> bool {
    character.is_ascii_whitespace() || character.is_ascii_punctuation()
}

/// Returns whether a number that directly precedes `token` has a fixed width, because digits follow it.
fn expects_digit(token: &Token<'_>) -> bool {
    match token {
        Token::Literal { character, .. } => character.is_ascii_digit(),
        Token::Field(Field { pattern, .. }) => {
            pattern.starts_with(['C', 'H', 'I', 'J', 'Q', 'S', 'U', 'W', 'Y'])
                || pattern.starts_with("FF")
                || matches!(*pattern, "D" | "DD" | "DDD" | "MI" | "MM" | "MS" | "TZM")
        }
    }
}

/// Returns the length of the integer, with an optional sign, that starts `bytes`.
fn measure_integer(bytes: &[u8]) -> usize {
    let sign_length = usize::from(matches!(bytes.first(), Some(b'+' | b'-')));
    match bytes[sign_length..].iter().take_while(|byte| byte.is_ascii_digit()).count() {
        0 => 0,
        digit_count => sign_length + digit_count,
    }
}

/// The position in the input.
#[derive(Default)]
struct Scanner<'a> {
    text: &'a str,
    rest: &'a str,
    /// Whether `FX` has occurred, after which each literal consumes one character and no space is skipped.
    is_exact: bool,
    /// The number of characters that were skipped since the last field, less the number of literals.
    surplus_count: isize,
    /// The pattern of the current field.
    pattern: &'static str,
    /// Whether a number in the current field ends at its last digit rather than at a fixed width.
    is_delimited: bool,
}

impl Scanner<'_> {
    fn report_invalid_value(&self) -> SqlError {
        report_invalid_format(format!("invalid value \"{:.10}\" for \"{}\"", self.rest, self.pattern))
    }

    fn skip_spaces(&mut self) {
        if !self.is_exact {
            let trimmed = self.rest.trim_ascii_start();
            self.surplus_count += (self.rest.len() - trimmed.len()) as isize;
            self.rest = trimmed;
        }
    }

    fn skip_character(&mut self) {
        self.rest = self.rest.strip_prefix(|_| true).unwrap_or("");
    }

    fn skip_literal(&mut self, is_separator_literal: bool) {
        if self.is_exact {
            return self.skip_character();
        }
        // A separator matches any separator. Other text matches anything, also a space that was already skipped.
        let is_consumed =
            if is_separator_literal { self.rest.starts_with(is_separator) } else { self.surplus_count <= 0 };
        if is_consumed {
            self.skip_character();
        } else {
            self.surplus_count -= 1;
        }
    }

    /// Returns an integer and the number of characters that it took.
    fn take_integer(&mut self, width: usize) -> SqlResult<(i64, usize)> {
        let trimmed = self.rest.trim_ascii_start();
        let limit = if self.is_delimited { trimmed.len() } else { width };
        let length = measure_integer(trimmed.as_bytes().get(..limit).ok_or_else(|| self.report_invalid_value())?);
        let consumed_length = self.rest.len() - trimmed.len() + length;
        // Spaces without digits are a fixed-width field of zero.
        let is_valid =
            if self.is_delimited { length > 0 } else { length == width || length == 0 && consumed_length > 0 };
        if !is_valid {
            return Err(self.report_invalid_value());
        }
        let value = if length == 0 { Ok(0) } else { trimmed[..length].parse::<i32>() };
        let value = value.map_err(|_| report_out_of_range(&format!("value for \"{}\"", self.pattern)))?;
        self.rest = &trimmed[length..];
        Ok((value.into(), consumed_length))
    }

    /// Returns the index of the longest of `names` that comes next.
    fn take_name(&mut self, names: &[&str]) -> SqlResult<i64> {
        let matches = (0..).zip(names).filter_map(|(index, name)| Some((index, strip_keyword(self.rest, name)?.1)));
        let (index, rest) = matches.min_by_key(|(_, rest)| rest.len()).ok_or_else(|| self.report_invalid_value())?;
        self.rest = rest;
        Ok(index)
    }

    /// Reads a year. One with fewer than four digits for a shorter pattern is the nearest to 2020.
    fn take_year(&mut self) -> SqlResult<i64> {
        if self.pattern == "Y,YYY" {
            self.is_delimited = true;
            let thousands = self.take_integer(1)?.0;
            let rest = self.rest.strip_prefix(',').ok_or_else(|| self.report_invalid_value())?;
            let (digits, rest) = rest.split_at(measure_integer(rest.as_bytes()).min(3));
            self.rest = rest;
            return Ok(thousands * 1000 + digits.parse::<i64>().map_err(|_| self.report_invalid_value())?);
        }
        let (year, length) = self.take_integer(self.pattern.len())?;
        Ok(match year {
            _ if length >= 4 || self.pattern.len() == 4 => year,
            70..100 => year + 1900,
            ..520 => year + 2000,
            _ => year + 1000,
        })
    }

    /// Returns whether an offset is negative. A separator of the template may have consumed its sign.
    fn take_offset_sign(&mut self) -> bool {
        if self.rest.starts_with(['+', '-', ' ']) {
            let is_negative = self.rest.starts_with('-');
            self.skip_character();
            return is_negative;
        }
        self.surplus_count > 0 && self.text[..self.text.len() - self.rest.len()].ends_with('-')
    }
}

/// The fields that have been read. As in PostgreSQL, a field of zero counts as absent.
#[derive(Default)]
struct Fields {
    /// Whether the date is an ISO week date rather than a Gregorian one, once a pattern has decided it.
    is_iso: Option<bool>,
    century: i64,
    year: i64,
    /// Whether the pattern of `year` has at most two digits, so that `century` applies.
    is_short_year: bool,
    /// 1 for BC.
    era: i64,
    month: i64,
    day: i64,
    day_of_year: i64,
    /// From 1 for Sunday.
    weekday: i64,
    week_of_year: i64,
    week_of_month: i64,
    julian_day: i64,
    hours: i64,
    is_twelve_hour_clock: bool,
    /// 1 for PM.
    meridiem: i64,
    minutes: i64,
    seconds: i64,
    seconds_of_day: i64,
    milliseconds: i64,
    microseconds: i64,
    /// The number of fractional digits to which the result is rounded.
    precision: Option<u8>,
    is_offset_negative: Option<bool>,
    offset_hours: i64,
    offset_minutes: i64,
}

impl Fields {
    fn scan_text(text: &str, template: &str) -> SqlResult<Self> {
        let (mut fields, mut scanner) = (Self::default(), Scanner { text, rest: text, ..Scanner::default() });
        let tokens = split_time_template(template);
        for (index, token) in tokens.iter().enumerate() {
            match *token {
                _ if scanner.rest.is_empty() => break,
                Token::Field(Field { pattern: "FX", .. }) => scanner.is_exact = true,
                Token::Literal { character, is_quoted } => {
                    if index == 0 {
                        scanner.skip_spaces();
                    }
                    scanner.skip_literal(!is_quoted && is_separator(character));
                }
                Token::Field(field) => {
                    let is_ordinal = field.ordinal_spelling.is_some();
                    scanner.pattern = field.pattern;
                    scanner.is_delimited =
                        field.is_fill_mode || is_ordinal || !tokens.get(index + 1).is_some_and(expects_digit);
                    scanner.skip_spaces();
                    fields.select_calendar(field.pattern)?;
                    fields.scan_field(&mut scanner)?;
                    if is_ordinal && expects_digit(token) {
                        (0.."th".len()).for_each(|_| scanner.skip_character());
                    }
                    scanner.surplus_count = 0;
                    scanner.skip_spaces();
                }
            }
        }
        Ok(fields)
    }

    fn select_calendar(&mut self, pattern: &str) -> SqlResult<()> {
        let is_iso = match pattern {
            "D" | "DD" | "DDD" | "MM" | "MON" | "MONTH" | "RM" | "W" | "WW" => false,
            _ if pattern.starts_with(['I', 'Y']) => pattern.starts_with('I'),
            _ => return Ok(()),
        };
        if self.is_iso == Some(!is_iso) {
            return Err(report_invalid_format("a template cannot have both Gregorian and ISO week date patterns"));
        }
        self.is_iso = Some(is_iso);
        Ok(())
    }

    fn scan_field(&mut self, scanner: &mut Scanner<'_>) -> SqlResult<()> {
        let pattern = scanner.pattern;
        self.is_twelve_hour_clock |= matches!(pattern, "HH" | "HH12" | "AM" | "PM" | "A.M." | "P.M.");
        let (field, value) = match pattern {
            "TZ" | "OF" => return Err(report_unsupported_pattern(pattern, "for input")),
            "AM" | "PM" => (&mut self.meridiem, scanner.take_name(&["AM", "PM"])?),
            "A.M." | "P.M." => (&mut self.meridiem, scanner.take_name(&["A.M.", "P.M."])?),
            "AD" | "BC" => (&mut self.era, scanner.take_name(&["AD", "BC"])?),
            "A.D." | "B.C." => (&mut self.era, scanner.take_name(&["A.D.", "B.C."])?),
            "MONTH" => (&mut self.month, scanner.take_name(&MONTH_NAMES)? + 1),
            "MON" => (&mut self.month, scanner.take_name(&MONTH_NAMES.map(|name| &name[..3]))? + 1),
            "RM" => (&mut self.month, scanner.take_name(&ROMAN_MONTHS)? + 1),
            "DAY" => (&mut self.weekday, scanner.take_name(&WEEKDAY_NAMES)? + 1),
            "DY" => (&mut self.weekday, scanner.take_name(&WEEKDAY_NAMES.map(|name| &name[..3]))? + 1),
            "D" => (&mut self.weekday, scanner.take_integer(1)?.0),
            "ID" => (&mut self.weekday, scanner.take_integer(1)?.0.min(7) % 7 + 1),
            "HH" | "HH12" | "HH24" => (&mut self.hours, scanner.take_integer(2)?.0),
            "MI" => (&mut self.minutes, scanner.take_integer(2)?.0),
            "SS" => (&mut self.seconds, scanner.take_integer(2)?.0),
            "SSSS" | "SSSSS" => (&mut self.seconds_of_day, scanner.take_integer(pattern.len())?.0),
            "MM" => (&mut self.month, scanner.take_integer(2)?.0),
            "DD" => (&mut self.day, scanner.take_integer(2)?.0),
            "DDD" | "IDDD" => (&mut self.day_of_year, scanner.take_integer(3)?.0),
            "WW" | "IW" => (&mut self.week_of_year, scanner.take_integer(2)?.0),
            "W" => (&mut self.week_of_month, scanner.take_integer(1)?.0),
            "CC" => (&mut self.century, scanner.take_integer(2)?.0),
            "J" => (&mut self.julian_day, scanner.take_integer(1)?.0),
            // A quarter does not determine a date.
            "Q" => return scanner.take_integer(1).map(drop),
            "TZH" => {
                self.is_offset_negative = Some(scanner.take_offset_sign());
                (&mut self.offset_hours, scanner.take_integer(2)?.0)
            }
            "TZM" => {
                self.is_offset_negative.get_or_insert(false);
                (&mut self.offset_minutes, scanner.take_integer(2)?.0)
            }
            _ => match count_fraction_digits(pattern) {
                Some(width) => {
                    self.precision = pattern.starts_with("FF").then_some(width as u8).or(self.precision);
                    let (value, length) = scanner.take_integer(width)?;
                    let (field, digit_count) =
                        if pattern == "MS" { (&mut self.milliseconds, 3usize) } else { (&mut self.microseconds, 6) };
                    (field, value * 10i64.pow(digit_count.saturating_sub(length) as u32))
                }
                None => {
                    self.is_short_year = pattern.len() <= 2;
                    (&mut self.year, scanner.take_year()?)
                }
            },
        };
        if *field != 0 && *field != value {
            return Err(report_invalid_format(format!("conflicting values for \"{pattern}\": {field} and {value}")));
        }
        *field = value;
        Ok(())
    }

    /// Returns the astronomical year, if the input has one.
    fn compute_year(&self) -> Option<i64> {
        let sign = if self.era == 1 { -1 } else { 1 };
        let century = self.century * sign;
        Some(match (self.year, self.year % 100) {
            (0, _) if century == 0 => return None,
            (year @ (..0 | 1..), _) if century == 0 || !self.is_short_year => year * sign + i64::from(year * sign < 0),
            (_, 0) if century < 0 => century * 100 + 1,
            (_, year) if century < 0 => (century + 1) * 100 - year + 1,
            // A century starts with year 01 and ends with year 00.
            (0, _) => (century - 1) * 100 + 1,
            (_, 0) => century * 100,
            (_, year) => (century - 1) * 100 + year,
        })
    }

    fn compute_days(&self) -> SqlResult<i64> {
        let (year, is_iso) = (self.compute_year(), self.is_iso == Some(true));
        let find_week_start = |week: i64, default| if week == 0 { default } else { (week - 1) * 7 + 1 };
        let mut date = CivilDate { year: year.unwrap_or(0), month: 1, day: 1 };
        if self.julian_day != 0 {
            date = CivilDate::from_days(check_date(MIN_DATE + self.julian_day)?.into());
        }
        if is_iso && self.week_of_year != 0 {
            let days_since_monday = match self.weekday {
                0 => 0,
                2.. => self.weekday - 2,
                _ => 6,
            };
            date = convert_iso_day(date.year, find_week_start(self.week_of_year, 0) + days_since_monday);
        }
        let day = find_week_start(self.week_of_month, self.day);
        date.day = if day == 0 { date.day } else { day };
        date.month = if self.month == 0 { date.month } else { self.month };
        let day_of_year = if is_iso { self.day_of_year } else { find_week_start(self.week_of_year, self.day_of_year) };
        if day_of_year != 0 && (date.month <= 1 || date.day <= 1) {
            if date.year == 0 && self.era == 0 {
                return Err(report_invalid_format("a day or a week of the year requires a year"));
            }
            date = if is_iso { convert_iso_day(date.year, day_of_year) } else { complete_date(date, day_of_year) };
        }
        // Without a year, a day beyond the end of the month continues into the next.
        let has_year = year.is_some() || self.julian_day != 0;
        let is_valid = if has_year { date.is_valid() } else { matches!((date.month, date.day), (1..=12, 1..=31)) };
        if is_valid { Ok(date.to_days()) } else { Err(report_out_of_range("date field value")) }
    }

    fn compute_time_us(&self) -> SqlResult<i64> {
        let select_field = |field: i64, default: i64| if field == 0 { default } else { field };
        let mut hours = select_field(self.hours, self.seconds_of_day / 3600);
        let minutes = select_field(self.minutes, self.seconds_of_day / 60 % 60);
        let seconds = select_field(self.seconds, self.seconds_of_day % 60);
        if self.is_twelve_hour_clock {
            if !(1..=12).contains(&hours) {
                let error = report_invalid_format(format!("hour \"{hours}\" is invalid for the 12-hour clock"));
                return Err(error.with_hint("Use HH24 without AM or PM."));
            }
            hours = hours % 12 + 12 * self.meridiem;
        }
        match (hours, minutes, seconds, self.milliseconds * 1000 + self.microseconds) {
            (0..24, 0..60, 0..60, fraction_us @ 0..SECOND_US) => {
                Ok(hours * HOUR_US + minutes * MINUTE_US + seconds * SECOND_US + fraction_us)
            }
            _ => Err(report_out_of_range("time field value")),
        }
    }

    /// Returns the day count, the time of day, and the zone if the input has an offset.
    fn compute_parts(&self) -> SqlResult<(i64, i64, Option<TimeZone>)> {
        let (days, time_us) = match (self.compute_days(), self.compute_time_us()) {
            // An invalid format is reported before a field that is out of range.
            (_, Err(error)) if error.state == SqlState::INVALID_DATETIME_FORMAT => return Err(error),
            (days, time_us) => (days?, time_us?),
        };
        let offset_fields = [self.offset_hours, self.offset_minutes, 0];
        let zone = self.is_offset_negative.map(|is_negative| TimeZone::from_offset_fields(is_negative, offset_fields));
        Ok((days, time_us, zone.transpose()?))
    }
}

/// Returns the date of the one-based `day` of the ISO `year`, which starts in the week of January 4.
fn convert_iso_day(year: i64, day: i64) -> CivilDate {
    let january_fourth = CivilDate { year, month: 1, day: 4 }.to_days();
    CivilDate::from_days(january_fourth - get_weekday(january_fourth - 1) + day - 1)
}

/// Takes the month and the day from `day_of_year`, unless `date` has a later one than the default of 1.
/// A field that is taken from a day outside the year is out of range.
fn complete_date(date: CivilDate, day_of_year: i64) -> CivilDate {
    let mut derived = CivilDate { month: 1, day: day_of_year, ..date };
    while derived.month <= 12 && derived.day > derived.get_month_length() {
        derived = CivilDate { month: derived.month + 1, day: derived.day - derived.get_month_length(), ..date };
    }
    let select_field = |field: i64, default: i64| if field > 1 { field } else { default };
    CivilDate { month: select_field(date.month, derived.month), day: select_field(date.day, derived.day), ..date }
}

pub(super) fn parse_date<'a>(call: &Call<'a, '_>) -> SqlResult<Datum<'a>> {
    let (days, ..) = Fields::scan_text(call.get_text(0)?, call.get_text(1)?)?.compute_parts()?;
    check_date(days).map(Datum::Date)
}

pub(super) fn parse_timestamp<'a>(call: &Call<'a, '_>) -> SqlResult<Datum<'a>> {
    let fields = Fields::scan_text(call.get_text(0)?, call.get_text(1)?)?;
    let (days, time_us, zone) = fields.compute_parts()?;
    let instant = i128::from(zone.unwrap_or(call.zone).to_utc(join_timestamp(days, time_us)?));
    // A tie rounds away from PostgreSQL's epoch.
    let epoch = i128::from(POSTGRES_EPOCH_US);
    check_timestamp(epoch + round_microseconds(instant - epoch, fields.precision.unwrap_or(6))).map(Datum::TimestampTz)
}
