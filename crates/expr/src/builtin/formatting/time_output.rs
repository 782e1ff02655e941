//! `to_char` of timestamps and intervals.

use tidemark_repr::datetime::{
    CivilDate, HOUR_US, MIN_DATE, MINUTE_US, MONTH_NAMES, SECOND_US, WEEKDAY_NAMES, get_weekday, is_infinite_timestamp,
    split_timestamp,
};
use tidemark_repr::{Datum, SqlError, SqlResult, SqlState, TimeZone};

use super::template::{
    Field, ROMAN_MONTHS, Token, format_ordinal_suffix, report_unsupported_pattern, split_time_template,
};
use crate::builtin::Call;
use crate::builtin::extract::{get_day_of_year, get_iso_week};

/// The fields of a timestamp or an interval.
struct Fields {
    date: CivilDate,
    time_us: i64,
    /// Absent for an interval.
    days: Option<i64>,
    /// The zone and the instant of a `timestamptz`.
    instant: Option<(TimeZone, i64)>,
}

pub(super) fn count_fraction_digits(pattern: &str) -> Option<usize> {
    match pattern {
        "MS" => Some(3),
        "US" => Some(6),
        _ => pattern.strip_prefix("FF")?.parse().ok(),
    }
}

impl Fields {
    /// Converts an astronomical year of a timestamp to the year of its era.
    fn convert_year(&self, year: i64) -> i64 {
        if year <= 0 && self.days.is_some() { 1 - year } else { year }
    }

    /// Returns the value of a numeric `pattern` and its width, which includes any minus sign.
    fn get_number(&self, pattern: &str) -> Option<(i64, usize)> {
        let (date, time_us) = (self.date, self.time_us);
        let pad_two_digits = |value: i64| (value, 2 + usize::from(value < 0));
        let shorten_year = |year: i64| {
            let (year, digit_count) = (self.convert_year(year), pattern.len());
            let value = if digit_count == 4 { year } else { year % 10i64.pow(digit_count as u32) };
            (value, digit_count + usize::from(year < 0 && digit_count > 1))
        };
        let count_days_in_year = || self.days.map_or((date.year * 12 + date.month) * 30 + date.day, get_day_of_year);
        let hours = time_us / HOUR_US;
        Some(match pattern {
            "HH24" => pad_two_digits(hours),
            "HH12" | "HH" => (if hours % 12 == 0 { 12 } else { hours % 12 }, pad_two_digits(hours).1),
            "MI" => pad_two_digits(time_us / MINUTE_US % 60),
            "SS" => pad_two_digits(time_us / SECOND_US % 60),
            "SSSS" | "SSSSS" => (time_us / SECOND_US, 1),
            "YYYY" | "YYY" | "YY" | "Y" => shorten_year(date.year),
            "IYYY" | "IYY" | "IY" | "I" => shorten_year(get_iso_week(self.days?).0),
            "MM" => pad_two_digits(date.month),
            "DD" => (date.day, 2),
            "DDD" => (count_days_in_year(), 3),
            "IDDD" => ((get_iso_week(self.days?).1 - 1) * 7 + get_weekday(self.days? - 1) + 1, 3),
            "D" => (get_weekday(self.days?) + 1, 1),
            "ID" => (get_weekday(self.days? - 1) + 1, 1),
            "IW" => (get_iso_week(self.days?).1, 2),
            "WW" => ((count_days_in_year() - 1) / 7 + 1, 2),
            "W" => ((date.day - 1) / 7 + 1, 1),
            "Q" if date.month != 0 => ((date.month - 1) / 3 + 1, 1),
            "CC" if self.days.is_none() => pad_two_digits(date.year / 100),
            "CC" => pad_two_digits(if date.year > 0 { (date.year + 99) / 100 } else { date.year / 100 - 1 }),
            "J" => (self.days? - MIN_DATE, 1),
            _ => return None,
        })
    }

    fn format_number(&self, field: Field<'_>) -> Option<String> {
        if field.pattern == "Y,YYY" {
            let year = self.convert_year(self.date.year);
            return Some(format!("{},{:03}", year / 1000, year % 1000));
        }
        if let Some(width) = count_fraction_digits(field.pattern) {
            return Some(format!("{:0width$}", self.time_us % SECOND_US / 10i64.pow(6 - width as u32)));
        }
        let (value, width) = self.get_number(field.pattern)?;
        Some(if field.is_fill_mode { value.to_string() } else { format!("{value:0width$}") })
    }

    /// Returns the capitalized value and the width of a `pattern` that is a name.
    fn get_name(&self, pattern: &str) -> Option<(&'static str, usize)> {
        let (date, is_pm) = (self.date, self.time_us / HOUR_US % 24 >= 12);
        Some(match (pattern, self.days) {
            ("AM" | "PM", _) => (if is_pm { "PM" } else { "AM" }, 0),
            ("A.M." | "P.M.", _) => (if is_pm { "P.M." } else { "A.M." }, 0),
            // An interval without months has no quarter.
            ("FX" | "Q", _) => ("", 0),
            ("RM", _) => match date.year * 12 + date.month {
                0 if self.days.is_none() => ("", 0),
                ..0 if self.days.is_none() => (ROMAN_MONTHS[date.month.rem_euclid(12) as usize], 4),
                _ => (ROMAN_MONTHS[(date.month - 1).rem_euclid(12) as usize], 4),
            },
            ("AD" | "BC", Some(_)) => (if date.year > 0 { "AD" } else { "BC" }, 0),
            ("A.D." | "B.C.", Some(_)) => (if date.year > 0 { "A.D." } else { "B.C." }, 0),
            ("MONTH", Some(_)) => (MONTH_NAMES[date.month as usize - 1], 9),
            ("MON", Some(_)) => (&MONTH_NAMES[date.month as usize - 1][..3], 0),
            ("DAY", Some(days)) => (WEEKDAY_NAMES[get_weekday(days) as usize], 9),
            ("DY", Some(days)) => (&WEEKDAY_NAMES[get_weekday(days) as usize][..3], 0),
            _ => return None,
        })
    }

    fn format_name(&self, field: Field<'_>) -> Option<String> {
        let (name, width) = self.get_name(field.pattern)?;
        let is_padded = !field.is_fill_mode && (!field.is_translated || field.pattern == "RM");
        Some(if is_padded { format!("{name:width$}") } else { name.to_owned() })
    }

    fn format_zone(&self, field: Field<'_>) -> Option<String> {
        self.days?;
        let offset_s = self.instant.map_or(0, |(zone, timestamp)| zone.get_offset_s(timestamp));
        let (sign, hours, minutes) =
            (if offset_s < 0 { '-' } else { '+' }, offset_s.abs() / 3600, offset_s.abs() / 60 % 60);
        let width = if field.is_fill_mode { 0 } else { 2 };
        Some(match field.pattern {
            "TZ" => self.instant.map(|(zone, timestamp)| zone.get_abbreviation(timestamp)).unwrap_or_default(),
            "TZH" => format!("{sign}{hours:02}"),
            "TZM" => format!("{minutes:02}"),
            "OF" if offset_s % 3600 == 0 => format!("{sign}{hours:0width$}"),
            "OF" => format!("{sign}{hours:0width$}:{minutes:02}"),
            _ => return None,
        })
    }

    fn format_field(&self, field: Field<'_>) -> SqlResult<String> {
        if let Some(number) = self.format_number(field) {
            let suffix = field.ordinal_spelling.map(|spelling| format_ordinal_suffix(&number, spelling));
            return Ok(number + &suffix.unwrap_or_default());
        }
        let text = self.format_name(field).or_else(|| self.format_zone(field));
        let text = text.ok_or_else(|| report_calendar_pattern(field.pattern))?;
        Ok(match field.spelling {
            spelling if spelling == field.pattern => text.to_ascii_uppercase(),
            spelling if spelling.starts_with(char::is_lowercase) => text.to_ascii_lowercase(),
            _ => text,
        })
    }
}

/// Creates the error for a `pattern` that needs a date, which an interval does not have.
fn report_calendar_pattern(pattern: &str) -> SqlError {
    if pattern == "J" || pattern.starts_with('I') && pattern != "ID" {
        // PostgreSQL formats the interval's fields as if they were a date.
        return report_unsupported_pattern(pattern, "for an interval");
    }
    let message = format!("invalid format specification \"{pattern}\" for an interval value");
    SqlError::new(SqlState::INVALID_DATETIME_FORMAT, message)
}

pub(super) fn format_timestamp<'a>(call: &Call<'a, '_>) -> SqlResult<Datum<'a>> {
    let template = call.get_text(1)?;
    let fields = match call.get_datum(0) {
        _ if template.is_empty() => return Ok(Datum::Null),
        Datum::Interval(interval) => {
            let months = i64::from(interval.months);
            let date = CivilDate { year: months / 12, month: months % 12, day: interval.days.into() };
            Fields { date, time_us: interval.microseconds, days: None, instant: None }
        }
        _ if is_infinite_timestamp(call.get_microseconds(0)?) => return Ok(Datum::Null),
        datum => {
            let timestamp = call.get_microseconds(0)?;
            let (days, time_us) = split_timestamp(call.get_zone_of(0).to_local(timestamp));
            let instant = matches!(datum, Datum::TimestampTz(_)).then_some((call.zone, timestamp));
            Fields { date: CivilDate::from_days(days), time_us, days: Some(days), instant }
        }
    };
    let mut result = String::new();
    for token in split_time_template(template) {
        match token {
            Token::Literal { character, .. } => result.push(character),
            Token::Field(field) => result += &fields.format_field(field)?,
        }
    }
    call.store_text(&result)
}
