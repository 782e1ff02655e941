//! Time zones. The IANA database is compiled in, so every node of one version agrees on it.

use std::collections::HashMap;
use std::fmt;
use std::sync::LazyLock;

use chrono::{DateTime, Offset, TimeZone as _};
use chrono_tz::{OffsetName, TZ_VARIANTS, Tz, TzOffset};
use serde::{Deserialize, Serialize};

use super::{DAY_US, SECOND_US, is_infinite_timestamp};
use crate::{SqlError, SqlResult, SqlState};

/// A time zone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TimeZone(Rule);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
enum Rule {
    /// Seconds east of UTC.
    Fixed(i32),
    Named(Tz),
}

/// Abbreviations and their offsets in minutes, as in PostgreSQL's default set.
#[rustfmt::skip]
const ABBREVIATIONS: &[(&str, i32)] = &[
    ("z", 0), ("zulu", 0), ("ut", 0), ("utc", 0), ("gmt", 0), ("wet", 0), ("bst", 60), ("cet", 60),
    ("cest", 120), ("eet", 120), ("eest", 180), ("msk", 180), ("sgt", 480), ("hkt", 480),
    ("awst", 480), ("jst", 540), ("kst", 540), ("acst", 570), ("aest", 600), ("aedt", 660),
    ("nzst", 720), ("nzdt", 780), ("hst", -600), ("akst", -540), ("akdt", -480), ("pst", -480),
    ("pdt", -420), ("mst", -420), ("mdt", -360), ("cst", -360), ("cdt", -300), ("est", -300),
    ("edt", -240), ("ast", -240), ("adt", -180), ("brt", -180),
];

const MAX_OFFSET_S: i32 = 16 * 3600 - 1;
/// The start of 2096. The compiled transitions end in 2099.
const LAST_LISTED_S: i64 = 3_976_214_400;

static ZONES_BY_NAME: LazyLock<HashMap<String, Tz>> =
    LazyLock::new(|| TZ_VARIANTS.iter().map(|zone| (zone.name().to_ascii_lowercase(), *zone)).collect());

/// Parses `+H`, `+HH:MM[:SS]` or `+HHMM` into signed seconds.
fn parse_offset(text: &str) -> Option<i32> {
    let digits = text.strip_prefix(['+', '-']).unwrap_or(text);
    let mut fields = [0; 3];
    for (index, field) in digits.split(':').enumerate() {
        *fields.get_mut(index)? = i32::from(field.parse::<u16>().ok()?);
    }
    if digits.len() > 2 && !digits.contains(':') {
        fields = [fields[0] / 100, fields[0] % 100, 0];
    }
    let seconds = fields[0] * 3600 + fields[1] * 60 + fields[2];
    let is_valid = fields[1] < 60 && fields[2] < 60 && seconds <= MAX_OFFSET_S;
    is_valid.then_some(if text.starts_with('-') { -seconds } else { seconds })
}

impl TimeZone {
    /// UTC.
    pub const UTC: Self = Self(Rule::Fixed(0));

    /// Creates the zone that is `offset_s` seconds east of UTC, if that is less than 16 hours.
    pub fn from_offset(offset_s: i64) -> Option<Self> {
        (offset_s.unsigned_abs() <= MAX_OFFSET_S as u64).then_some(Self(Rule::Fixed(offset_s as i32)))
    }

    /// Parses the value of the `TimeZone` setting: an IANA name, hours east of UTC, or a POSIX
    /// offset such as `GMT-03:00`, which counts west.
    pub fn parse(name: &str) -> SqlResult<Self> {
        let hours = name.parse::<f64>().ok().filter(|hours| hours.is_finite());
        match hours {
            Some(hours) => Self::from_offset((hours * 3600.0) as i64),
            None => Self::find_name(&name.to_ascii_lowercase()),
        }
        .ok_or_else(|| report_unknown_zone(name))
    }

    /// Parses the operand of `AT TIME ZONE`: an abbreviation, an IANA name or a POSIX offset.
    pub fn parse_specification(name: &str) -> SqlResult<Self> {
        let lowercase = name.to_ascii_lowercase();
        (ABBREVIATIONS.iter().find(|entry| entry.0 == lowercase))
            .map(|(_, minutes)| Self(Rule::Fixed(minutes * 60)))
            .or_else(|| Self::find_name(&lowercase))
            .ok_or_else(|| report_unknown_zone(name))
    }

    /// Parses the ISO 8601 offset of a timestamp, which counts east.
    pub(super) fn parse_iso_offset(text: &str) -> Option<Self> {
        parse_offset(text).map(|seconds| Self(Rule::Fixed(seconds)))
    }

    fn find_name(lowercase: &str) -> Option<Self> {
        if matches!(lowercase, "utc" | "etc/utc") {
            return Some(Self::UTC);
        }
        if let Some(zone) = ZONES_BY_NAME.get(lowercase) {
            return Some(Self(Rule::Named(*zone)));
        }
        let offset = match lowercase.strip_prefix('<') {
            Some(quoted) => quoted.split_once('>')?.1,
            None => lowercase.trim_start_matches(|character: char| character.is_ascii_alphabetic()),
        };
        parse_offset(offset).map(|seconds| Self(Rule::Fixed(-seconds)))
    }

    /// Returns the offset east of UTC, in seconds, at the instant `timestamp`.
    #[inline]
    pub fn get_offset_s(self, timestamp: i64) -> i32 {
        match self.0 {
            Rule::Fixed(seconds) => seconds,
            Rule::Named(zone) => find_offset(zone, timestamp).fix().local_minus_utc(),
        }
    }

    /// Returns the abbreviation that is in use at the instant `timestamp`, or else the offset.
    pub fn get_abbreviation(self, timestamp: i64) -> String {
        match self.0 {
            Rule::Fixed(0) => Some("UTC".to_owned()),
            Rule::Fixed(_) => None,
            Rule::Named(zone) => find_offset(zone, timestamp).abbreviation().map(str::to_owned),
        }
        .unwrap_or_else(|| Self::format_offset(self.get_offset_s(timestamp)))
    }

    /// Formats `offset_s` as `+HH[:MM[:SS]]`.
    pub fn format_offset(offset_s: i32) -> String {
        let mut text = Vec::new();
        super::format::write_offset(offset_s, &mut text);
        text.escape_ascii().to_string()
    }

    /// Converts an instant to local time. The infinities stay unchanged.
    #[inline]
    pub fn to_local(self, timestamp: i64) -> i64 {
        if is_infinite_timestamp(timestamp) {
            return timestamp;
        }
        timestamp.saturating_add(i64::from(self.get_offset_s(timestamp)) * SECOND_US)
    }

    /// Converts local time to an instant. As in PostgreSQL, a time that occurs twice uses the
    /// offset after the transition, and a skipped time uses the offset before it.
    pub fn to_utc(self, local: i64) -> i64 {
        if is_infinite_timestamp(local) {
            return local;
        }
        let subtract = |offset_s: i32| local.saturating_sub(i64::from(offset_s) * SECOND_US);
        let later_offset_s = self.get_offset_s(local.saturating_add(DAY_US));
        if self.get_offset_s(subtract(later_offset_s)) == later_offset_s {
            return subtract(later_offset_s);
        }
        subtract(self.get_offset_s(local.saturating_sub(DAY_US)))
    }
}

fn find_offset(zone: Tz, timestamp: i64) -> TzOffset {
    let mut seconds = timestamp.div_euclid(SECOND_US);
    if seconds > LAST_LISTED_S {
        // Use a listed year whose March starts on the same weekday.
        let date = super::CivilDate::from_days(seconds / 86_400);
        let march = |year| super::CivilDate { year, month: 3, day: 1 }.to_days();
        let shift_days = (2080..2096).map(|year| march(date.year) - march(year)).find(|days| days % 7 == 0);
        seconds -= shift_days.unwrap_or(0) * 86_400;
    }
    zone.offset_from_utc_datetime(&DateTime::from_timestamp(seconds, 0).unwrap_or_default().naive_utc())
}

fn report_unknown_zone(name: &str) -> SqlError {
    SqlError::new(SqlState::INVALID_PARAMETER_VALUE, format!("time zone \"{name}\" not recognized"))
}

impl Default for TimeZone {
    fn default() -> Self {
        Self::UTC
    }
}

/// Formats the zone as the value of the `TimeZone` setting.
impl fmt::Display for TimeZone {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            Rule::Fixed(0) => formatter.write_str("UTC"),
            Rule::Fixed(seconds) => {
                write!(formatter, "<{}>{}", Self::format_offset(seconds), Self::format_offset(-seconds))
            }
            Rule::Named(zone) => formatter.write_str(zone.name()),
        }
    }
}
