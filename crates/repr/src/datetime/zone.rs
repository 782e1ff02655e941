//! Time zones, and the notations that name them.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::abbreviations::{ABBREVIATIONS, Meaning, find_abbreviation};
use super::tokens::{Failure, take_integer, take_while};
use super::zone_database::NamedZone;
use super::{DAY_US, SECOND_US, is_infinite_timestamp};
use crate::{SqlError, SqlResult, SqlState};

/// A time zone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TimeZone(Rule);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
enum Rule {
    /// Seconds east of UTC.
    Fixed(i32),
    Named(NamedZone),
    /// Seconds east of UTC, and the abbreviation of a POSIX zone such as `GMT-03:00`, padded with zeros.
    Labeled(i32, [u8; MAX_LABEL_LENGTH]),
    /// An abbreviation whose offset has changed, such as `MSK`: its zone and its index in `ABBREVIATIONS`.
    /// It is never the zone of a session, so no plan stores it.
    Abbreviated(NamedZone, u16),
}

/// The longest abbreviation that POSIX requires systems to support.
const MAX_LABEL_LENGTH: usize = 6;
/// The greatest number of hours in the offset of a timestamp's text.
const MAX_ISO_OFFSET_HOURS: i64 = 15;
/// A POSIX offset is less than a week.
const MAX_POSIX_OFFSET_HOURS: i32 = 167;

/// Parses `[+-]H[:M[:S]]`, which counts west, into seconds east of UTC.
fn parse_posix_offset(text: &str) -> Option<i32> {
    let mut fields = [0; 3];
    for (index, field) in text.strip_prefix(['+', '-']).unwrap_or(text).split(':').enumerate() {
        *fields.get_mut(index)? = i32::from(field.parse::<u16>().ok().filter(|_| !field.starts_with('+'))?);
    }
    let seconds = fields[0] * 3600 + fields[1] * 60 + fields[2];
    let is_valid = fields[0] <= MAX_POSIX_OFFSET_HOURS && fields[1] < 60 && fields[2] <= 60;
    is_valid.then_some(if text.starts_with('-') { seconds } else { -seconds })
}

impl TimeZone {
    /// UTC.
    pub const UTC: Self = Self(Rule::Fixed(0));

    /// Returns every zone of the IANA database.
    pub fn list_named() -> impl Iterator<Item = Self> {
        NamedZone::list_all().map(|zone| Self(Rule::Named(zone)))
    }

    /// Creates the zone that is `offset_s` seconds east of UTC.
    pub fn from_offset(offset_s: i32) -> Self {
        Self(Rule::Fixed(offset_s))
    }

    /// Creates the zone of an ISO 8601 offset, which counts east, from its hours, minutes and seconds.
    pub fn from_offset_fields(is_negative: bool, [hours, minutes, seconds]: [i64; 3]) -> SqlResult<Self> {
        if !(0..=MAX_ISO_OFFSET_HOURS).contains(&hours) || !(0..60).contains(&minutes) || !(0..60).contains(&seconds) {
            let message = format!("time zone displacement out of range: {hours:02}:{minutes:02}:{seconds:02}");
            return Err(SqlError::new(SqlState::INVALID_TIME_ZONE_DISPLACEMENT_VALUE, message));
        }
        let offset_s = (hours * 3600 + minutes * 60 + seconds) as i32;
        Ok(Self::from_offset(if is_negative { -offset_s } else { offset_s }))
    }

    /// Parses the value of the `TimeZone` setting: an IANA name, hours east of UTC, or a POSIX
    /// offset such as `GMT-03:00`, which counts west.
    pub fn parse(name: &str) -> SqlResult<Self> {
        let zone = match name.parse::<f64>().ok().filter(|hours| hours.is_finite()) {
            Some(0.0) => Self::parse_name("<+00>0")?,
            Some(hours) => Self::from_offset((hours * 3600.0) as i32),
            None => Self::parse_name(name)?,
        };
        // The session prints this offset in timestamps, which must be valid input.
        let is_printable = i64::from(zone.get_offset_s(0)).abs() / 3600 <= MAX_ISO_OFFSET_HOURS;
        if is_printable { Ok(zone) } else { Err(report_unknown_zone(name)) }
    }

    /// Returns what `SHOW TimeZone` prints for this zone, which [`TimeZone::parse`] returned for `name`.
    pub fn format_setting(self, name: &str) -> String {
        match NamedZone::find_by_name(name) {
            Some(zone) => zone.get_name().to_owned(),
            None if name.parse::<f64>().is_ok() => self.to_string().replace("<+00>+00", "<+00>-00"),
            None => name.to_ascii_uppercase(),
        }
    }

    /// Parses the operand of `AT TIME ZONE`: an abbreviation, an IANA name or a POSIX offset.
    pub fn parse_specification(name: &str) -> SqlResult<Self> {
        Self::from_abbreviation(name).map_or_else(|| Self::parse_name(name), Ok)
    }

    /// Parses the zone of `make_timestamptz`, in which a bare offset needs a sign and counts east.
    pub fn parse_offset_or_specification(name: &str) -> SqlResult<Self> {
        match Self::parse_iso_offset(name) {
            Ok(zone) => Ok(zone),
            Err(Failure::Syntax) if !name.starts_with(|first: char| first.is_ascii_digit()) => {
                Self::parse_specification(name)
            }
            Err(_) => Err(report_unknown_zone(name).with_hint("An offset has a sign and is less than 16 hours.")),
        }
    }

    /// Parses `+H`, `+HH:MM[:SS]` or `+HHMM`, which count east.
    pub(super) fn parse_iso_offset(text: &str) -> Result<Self, Failure> {
        let digits = text.strip_prefix(['+', '-']).ok_or(Failure::Syntax)?.trim_ascii_start();
        let mut input = digits;
        let mut fields = [take_integer(&mut input)?.unwrap_or(0), 0, 0];
        if input.is_empty() && digits.len() > 2 {
            fields = [fields[0] / 100, fields[0] % 100, 0];
        }
        for field in &mut fields[1..] {
            let Some(rest) = input.strip_prefix(':') else { break };
            input = rest;
            *field = take_integer(&mut input)?.unwrap_or(0);
        }
        let zone = Self::from_offset_fields(text.starts_with('-'), fields).map_err(Failure::Other)?;
        if input.is_empty() { Ok(zone) } else { Err(Failure::Syntax) }
    }

    pub(super) fn from_abbreviation(name: &str) -> Option<Self> {
        let index = find_abbreviation(name)?;
        Some(match ABBREVIATIONS[index].1 {
            Meaning::Minutes(minutes) => Self::from_offset(minutes * 60),
            Meaning::Varying(zone_name) => Self(Rule::Abbreviated(NamedZone::find_by_name(zone_name)?, index as u16)),
        })
    }

    /// Parses an IANA name or a POSIX offset.
    pub(super) fn parse_name(name: &str) -> SqlResult<Self> {
        if name.eq_ignore_ascii_case("utc") || name.eq_ignore_ascii_case("etc/utc") {
            return Ok(Self::UTC);
        }
        if let Some(zone) = NamedZone::find_by_name(name) {
            return Ok(Self(Rule::Named(zone)));
        }
        let (text, mut input) = match name.strip_prefix('<').and_then(|quoted| quoted.split_once('>')) {
            Some(parts) => parts,
            None => name.split_at(name.bytes().take_while(u8::is_ascii_alphabetic).count()),
        };
        let offset = take_while(&mut input, |byte| matches!(byte, b'+' | b'-' | b':' | b'0'..=b'9'));
        let offset_s = parse_posix_offset(offset).ok_or_else(|| report_unknown_zone(name))?;
        if input.is_empty() && text.eq_ignore_ascii_case(&Self::from_offset(offset_s).get_abbreviation(0)) {
            return Ok(Self::from_offset(offset_s));
        }
        let is_valid_label = text.len() <= MAX_LABEL_LENGTH && text.bytes().all(|byte| byte.is_ascii_graphic());
        if !input.is_empty() || !is_valid_label {
            let error = SqlError::unsupported(format!("the POSIX time zone rule \"{name}\""));
            return Err(error.with_hint("Use an IANA name such as Europe/Berlin."));
        }
        let mut label = [0; MAX_LABEL_LENGTH];
        label[..text.len()].copy_from_slice(text.as_bytes());
        label.make_ascii_uppercase();
        Ok(Self(Rule::Labeled(offset_s, label)))
    }

    /// Replaces an abbreviation whose offset has changed with the zone that uses it.
    #[must_use]
    pub fn expand_abbreviation(self) -> Self {
        match self.0 {
            Rule::Abbreviated(zone, _) => Self(Rule::Named(zone)),
            _ => self,
        }
    }

    /// Returns whether this is an IANA zone whose offset depends on the date.
    pub(super) fn has_transitions(self) -> bool {
        matches!(self.0, Rule::Named(zone) if zone.has_transitions())
    }

    /// Returns the offset east of UTC, in seconds, at the instant `timestamp`.
    #[inline]
    pub fn get_offset_s(self, timestamp: i64) -> i32 {
        match self.0 {
            Rule::Fixed(seconds) | Rule::Labeled(seconds, _) => seconds,
            Rule::Named(zone) | Rule::Abbreviated(zone, _) => {
                self.find_abbreviation_offset_s(timestamp).unwrap_or_else(|| zone.get_offset_s(timestamp))
            }
        }
    }

    fn find_abbreviation_offset_s(self, timestamp: i64) -> Option<i32> {
        let Rule::Abbreviated(zone, index) = self.0 else { return None };
        zone.find_abbreviation_offset_s(ABBREVIATIONS[usize::from(index)].0, timestamp)
    }

    /// Returns the abbreviation that is in use at the instant `timestamp`, or else the offset.
    pub fn get_abbreviation(self, timestamp: i64) -> String {
        match self.0 {
            Rule::Fixed(0) => "UTC".to_owned(),
            Rule::Fixed(seconds) => Self::format_offset(seconds),
            Rule::Labeled(_, label) => label.into_iter().take_while(|byte| *byte != 0).map(char::from).collect(),
            Rule::Named(zone) => zone.get_abbreviation(timestamp),
            Rule::Abbreviated(_, index) => ABBREVIATIONS[usize::from(index)].0.to_ascii_uppercase(),
        }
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
        if let Rule::Abbreviated(zone, _) = self.0 {
            let instant = Self(Rule::Named(zone)).to_utc(local);
            return self.find_abbreviation_offset_s(instant).map_or(instant, subtract);
        }
        let later_offset_s = self.get_offset_s(local.saturating_add(DAY_US));
        if self.get_offset_s(subtract(later_offset_s)) == later_offset_s {
            return subtract(later_offset_s);
        }
        subtract(self.get_offset_s(local.saturating_sub(DAY_US)))
    }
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
            Rule::Labeled(seconds, _) => {
                let (label, offset) = (self.get_abbreviation(0), Self::format_offset(-seconds));
                if !label.bytes().all(|byte| byte.is_ascii_alphabetic()) {
                    return write!(formatter, "<{label}>{offset}");
                }
                // A bare number of hours would count east.
                let minutes = if label.is_empty() && seconds % 3600 == 0 { ":00" } else { "" };
                write!(formatter, "{label}{offset}{minutes}")
            }
            Rule::Named(zone) => formatter.write_str(zone.get_name()),
            Rule::Abbreviated(..) => formatter.write_str(&self.get_abbreviation(0)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_text_of_a_zone_names_the_same_zone() {
        for name in ["utc", "utc0", "0", "-3.5", "+02:00", "-05:30", "GMT-03:00", "<a1>4", "<+01>-01", "us/eastern"] {
            let zone = TimeZone::parse(name).unwrap();
            assert_eq!(TimeZone::parse(&zone.to_string()), Ok(zone), "{name}");
        }
    }
}
