//! Dates, times, intervals and time zones in the proleptic Gregorian calendar.
//!
//! Dates count days and timestamps count microseconds from 1970-01-01. Years are astronomical:
//! year 0 is 1 BC.

mod abbreviations;
mod format;
mod interval;
mod interval_input;
mod interval_qualifier;
mod parse;
mod tokens;
mod zone;
mod zone_database;

pub(crate) use format::{write_date, write_interval, write_time, write_timestamp};
pub use interval::{Interval, Unit};
pub use interval_qualifier::{IntervalField, IntervalQualifier};
pub use parse::find_day_and_month;
pub(crate) use parse::{parse_date, parse_time, parse_timestamp};
pub use zone::TimeZone;
pub use zone_database::get_zone_database_version;

use crate::{SqlError, SqlResult, SqlState};

/// Microseconds per second.
pub const SECOND_US: i64 = 1_000_000;
/// Microseconds per minute.
pub const MINUTE_US: i64 = 60 * SECOND_US;
/// Microseconds per hour.
pub const HOUR_US: i64 = 60 * MINUTE_US;
/// Microseconds per day.
pub const DAY_US: i64 = 24 * HOUR_US;

/// 2000-01-01, from which PostgreSQL counts timestamps.
pub const POSTGRES_EPOCH_US: i64 = 10_957 * DAY_US;

/// The English month names.
pub const MONTH_NAMES: [&str; 12] = [
    "January",
    "February",
    "March",
    "April",
    "May",
    "June",
    "July",
    "August",
    "September",
    "October",
    "November",
    "December",
];
/// The English weekday names, from Sunday.
pub const WEEKDAY_NAMES: [&str; 7] = ["Sunday", "Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday"];

/// 4714-11-24 BC, Julian day 0.
pub const MIN_DATE: i64 = -2_440_588;
/// 5874897-12-31.
const MAX_DATE: i64 = 2_145_042_905;
/// Leaves room to add any zone offset without overflow.
const MAX_TIMESTAMP: i64 = i64::MAX - 30 * DAY_US;

/// The number of days in 400 years.
const ERA_DAYS: i64 = 146_097;
/// The number of days from 0000-03-01 to 1970-01-01.
const EPOCH_SHIFT_DAYS: i64 = 719_468;

/// A calendar date.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CivilDate {
    /// The astronomical year.
    pub year: i64,
    /// 1 to 12.
    pub month: i64,
    /// 1 to 31.
    pub day: i64,
}

impl CivilDate {
    /// Converts a day count.
    pub fn from_days(days: i64) -> Self {
        // Years start in March here, so that a leap day is the last day of its year.
        let era = (days + EPOCH_SHIFT_DAYS).div_euclid(ERA_DAYS);
        let day_of_era = (days + EPOCH_SHIFT_DAYS).rem_euclid(ERA_DAYS);
        let year_of_era = (day_of_era - day_of_era / 1460 + day_of_era / 36_524 - day_of_era / 146_096) / 365;
        let day_of_year = day_of_era - (365 * year_of_era + year_of_era / 4 - year_of_era / 100);
        let month_index = (5 * day_of_year + 2) / 153;
        Self {
            year: era * 400 + year_of_era + i64::from(month_index >= 10),
            month: (month_index + 2) % 12 + 1,
            day: day_of_year - (153 * month_index + 2) / 5 + 1,
        }
    }

    /// Converts to a day count. A `day` beyond the month continues into the next one.
    pub fn to_days(self) -> i64 {
        let year = self.year - i64::from(self.month <= 2);
        let year_of_era = year.rem_euclid(400);
        let day_of_year = (153 * ((self.month + 9) % 12) + 2) / 5 + self.day - 1;
        let day_of_era = 365 * year_of_era + year_of_era / 4 - year_of_era / 100 + day_of_year;
        year.div_euclid(400) * ERA_DAYS + day_of_era - EPOCH_SHIFT_DAYS
    }

    /// Returns the number of days in this date's month.
    pub fn get_month_length(self) -> i64 {
        match self.month {
            2 => 28 + i64::from(self.year % 4 == 0 && (self.year % 100 != 0 || self.year % 400 == 0)),
            4 | 6 | 9 | 11 => 30,
            _ => 31,
        }
    }

    /// Returns whether the month and the day exist and the year fits 32 bits.
    pub fn is_valid(self) -> bool {
        i32::try_from(self.year).is_ok()
            && (1..=12).contains(&self.month)
            && (1..=self.get_month_length()).contains(&self.day)
    }

    /// Adds `month_count` months and limits the day to the length of the resulting month.
    #[must_use]
    pub fn add_months(self, month_count: i64) -> Self {
        let months = self.year * 12 + self.month - 1 + month_count;
        let date = Self { year: months.div_euclid(12), month: months.rem_euclid(12) + 1, day: 1 };
        Self { day: self.day.min(date.get_month_length()), ..date }
    }
}

/// Returns the weekday of a day count, with Sunday as 0.
pub fn get_weekday(days: i64) -> i64 {
    (days + 4).rem_euclid(7)
}

/// Returns whether `timestamp` is `infinity` or `-infinity`.
pub fn is_infinite_timestamp(timestamp: i64) -> bool {
    timestamp == i64::MIN || timestamp == i64::MAX
}

/// Returns whether `date` is `infinity` or `-infinity`.
pub fn is_infinite_date(date: i32) -> bool {
    date == i32::MIN || date == i32::MAX
}

/// Creates the 22008 error for a value of the type `type_name`.
pub fn report_out_of_range(type_name: &str) -> SqlError {
    SqlError::new(SqlState::DATETIME_FIELD_OVERFLOW, format!("{type_name} out of range"))
}

/// Checks that `days` is a finite date.
pub fn check_date(days: i64) -> SqlResult<i32> {
    match days {
        MIN_DATE..=MAX_DATE => Ok(days as i32),
        _ => Err(report_out_of_range("date")),
    }
}

/// Checks that `microseconds` is a finite timestamp.
pub fn check_timestamp(microseconds: i128) -> SqlResult<i64> {
    (i64::try_from(microseconds).ok())
        .filter(|value| (MIN_DATE * DAY_US..=MAX_TIMESTAMP).contains(value))
        .ok_or_else(|| report_out_of_range("timestamp"))
}

/// Splits a timestamp into its day count and its time of day.
pub fn split_timestamp(timestamp: i64) -> (i64, i64) {
    (timestamp.div_euclid(DAY_US), timestamp.rem_euclid(DAY_US))
}

/// Joins a day count and a time of day.
pub fn join_timestamp(days: i64, time_us: i64) -> SqlResult<i64> {
    check_timestamp(i128::from(days) * i128::from(DAY_US) + i128::from(time_us))
}

/// Returns the midnight that starts `date`.
pub fn convert_date_to_timestamp(date: i32) -> SqlResult<i64> {
    match date {
        i32::MIN => Ok(i64::MIN),
        i32::MAX => Ok(i64::MAX),
        _ => join_timestamp(date.into(), 0),
    }
}

/// Returns the date of `timestamp`.
pub fn convert_timestamp_to_date(timestamp: i64) -> i32 {
    match timestamp {
        i64::MIN => i32::MIN,
        i64::MAX => i32::MAX,
        _ => split_timestamp(timestamp).0 as i32,
    }
}

/// Adds `interval` to `timestamp`. Months and days are added to the local time in `zone`.
pub fn add_interval(mut timestamp: i64, interval: Interval, zone: TimeZone) -> SqlResult<i64> {
    if is_infinite_timestamp(timestamp) {
        return Ok(timestamp);
    }
    if interval.months != 0 {
        let (days, time_us) = split_timestamp(zone.to_local(timestamp));
        let date = CivilDate::from_days(days).add_months(interval.months.into());
        timestamp = zone.to_utc(join_timestamp(date.to_days(), time_us)?);
    }
    if interval.days != 0 {
        timestamp = zone.to_utc(join_timestamp(interval.days.into(), zone.to_local(timestamp))?);
    }
    check_timestamp(i128::from(timestamp) + i128::from(interval.microseconds))
}

/// Rounds half away from zero to `precision` fractional digits of a second, from 0 to 6.
pub fn round_microseconds(microseconds: i128, precision: u8) -> i128 {
    let unit_us = 10i128.pow(6u32.saturating_sub(precision.into()));
    (microseconds + microseconds.signum() * (unit_us / 2)) / unit_us * unit_us
}
