//! Text input of dates, times and timestamps, as PostgreSQL reads them with `DateStyle` MDY.
//!
//! The meaning of a number depends on the fields that precede it. No field can be given twice.

use super::tokens::{
    Clock, Failure, Token, TokenKind, parse_fraction, split_tokens, starts_with_digit, take_digits, take_while,
};
use super::{
    CivilDate, DAY_US, MIN_DATE, MONTH_NAMES, TimeZone, WEEKDAY_NAMES, check_date, check_timestamp,
    convert_timestamp_to_date, report_out_of_range,
};
use crate::{SqlError, SqlResult};

#[derive(Clone, Copy, PartialEq)]
enum Keyword {
    Month(i64),
    Weekday,
    Meridiem {
        is_pm: bool,
    },
    Era {
        is_bc: bool,
    },
    /// `epoch` or an infinity.
    Constant(i64),
    /// `allballs`, which is midnight in UTC.
    Midnight,
    /// `T`, which precedes a time.
    TimeLabel,
    /// `J`, which precedes a Julian day.
    JulianLabel,
    Ignored,
    /// A word that reads the clock, which would make input depend on when it is parsed.
    Relative,
    /// A label as in `y2024m03d09`, or `dst`.
    Unsupported,
}

#[rustfmt::skip]
const KEYWORDS: &[(&[&str], Keyword)] = &[
    (&["t"], Keyword::TimeLabel),
    (&["am"], Keyword::Meridiem { is_pm: false }),
    (&["pm"], Keyword::Meridiem { is_pm: true }),
    (&["ad"], Keyword::Era { is_bc: false }),
    (&["bc"], Keyword::Era { is_bc: true }),
    (&["epoch"], Keyword::Constant(0)),
    (&["infinity"], Keyword::Constant(i64::MAX)),
    (&["-infinity"], Keyword::Constant(i64::MIN)),
    (&["allballs"], Keyword::Midnight),
    (&["j", "jd", "julian"], Keyword::JulianLabel),
    (&["at", "on"], Keyword::Ignored),
    (&["sept"], Keyword::Month(9)),
    (&["tues", "weds", "thur", "thurs"], Keyword::Weekday),
    (&["now", "today", "tomorrow", "yesterday"], Keyword::Relative),
    (&["y", "m", "d", "h", "mm", "s", "dst"], Keyword::Unsupported),
];

fn find_keyword(word: &str) -> Option<Keyword> {
    let is_word = |name: &&str| name.eq_ignore_ascii_case(word);
    let is_name = |name: &&str| is_word(name) || is_word(&&name[..3]);
    (KEYWORDS.iter().find(|entry| entry.0.iter().any(is_word)).map(|entry| entry.1))
        .or_else(|| MONTH_NAMES.iter().position(is_name).map(|index| Keyword::Month(index as i64 + 1)))
        .or_else(|| WEEKDAY_NAMES.iter().any(is_name).then_some(Keyword::Weekday))
}

pub(super) fn is_keyword(word: &str) -> bool {
    find_keyword(word).is_some()
}

fn parse_field(digits: &str) -> Result<i64, Failure> {
    match digits.parse::<i32>() {
        Ok(value) => Ok(value.into()),
        Err(_) if !digits.is_empty() && digits.bytes().all(|byte| byte.is_ascii_digit()) => Err(Failure::FieldRange),
        Err(_) => Err(Failure::Syntax),
    }
}

fn split_fraction(number: &str) -> (&str, &str) {
    number.split_at(number.find('.').unwrap_or(number.len()))
}

fn set_once<T>(field: &mut Option<T>, value: T) -> Result<(), Failure> {
    field.replace(value).map_or(Ok(()), |_| Err(Failure::Syntax))
}

#[derive(Default)]
struct Fields {
    year: Option<i64>,
    month: Option<i64>,
    day: Option<i64>,
    /// Whether `year` has at most two digits, and so omits its century.
    is_short_year: bool,
    /// Whether `year` is astronomical, because it comes from a Julian day.
    is_julian: bool,
    is_named_month: bool,
    /// Whether `day` counts from the start of the year.
    is_day_of_year: bool,
    weekday: Option<()>,
    clock: Option<Clock>,
    is_pm: Option<bool>,
    is_bc: Option<bool>,
    zone: Option<TimeZone>,
    constant: Option<i64>,
    /// The label that applies to the next number.
    label: Option<Keyword>,
}

impl Fields {
    fn scan_timestamp(text: &str) -> Result<Self, Failure> {
        if let Some(fields) = Self::scan_iso_timestamp(text) {
            return Ok(fields);
        }
        let mut fields = Self::default();
        for token in split_tokens(text, is_keyword)? {
            fields.scan_token(token)?;
            if fields.label == Some(Keyword::TimeLabel) && !fields.has_date() {
                return Err(Failure::Syntax);
            }
        }
        if fields.label.is_some() { Err(Failure::Syntax) } else { Ok(fields) }
    }

    /// Reads `YYYY-MM-DD[ HH:MM:SS[.fraction][offset]]`, the form of nearly all loaded data, by position.
    fn scan_iso_timestamp(text: &str) -> Option<Self> {
        let read_pair = |index: usize| match text.as_bytes().get(index..index + 2)? {
            [tens @ b'0'..=b'9', ones @ b'0'..=b'9'] => Some(i64::from((tens - b'0') * 10 + (ones - b'0'))),
            _ => None,
        };
        let (year, month, day) = (read_pair(0)? * 100 + read_pair(2)?, read_pair(5)?, read_pair(8)?);
        let date = Self { year: Some(year), month: Some(month), day: Some(day), ..Self::default() };
        let mut rest = match &text.as_bytes()[4..] {
            [b'-', _, _, b'-', _, _] => return Some(date),
            [b'-', _, _, b'-', _, _, b' ' | b'T', _, _, b':', _, _, b':', ..] => text.get(19..)?,
            _ => return None,
        };
        let fraction = take_while(&mut rest, |byte| matches!(byte, b'.' | b'0'..=b'9'));
        let clock = Clock::from_fields([read_pair(11)?, read_pair(14)?, read_pair(17)?], fraction).ok()?;
        let zone = match rest {
            "" => None,
            "Z" => Some(TimeZone::UTC),
            _ if starts_with_digit(rest.get(1..)?) => Some(TimeZone::parse_iso_offset(rest).ok()?),
            _ => return None,
        };
        Some(Self { clock: Some(clock.check_time_of_day().ok()?), zone, ..date })
    }

    /// Reads a time, in which a date can only come first and a bare number is never part of a date.
    fn scan_time(text: &str) -> Result<Self, Failure> {
        use TokenKind::{Compound, Number, Word};
        let (mut fields, tokens) = (Self::default(), split_tokens(text, is_keyword)?);
        let allows_date =
            tokens.len() > 1 && (tokens[1].kind == TokenKind::Clock || tokens[tokens.len() - 1].kind == Compound);
        for (index, token) in tokens.into_iter().enumerate() {
            let keyword = if token.kind == Word { find_keyword(token.text) } else { None };
            match (token.kind, keyword) {
                (Compound, _) if index == 0 && allows_date => fields.scan_delimited_date(token.text)?,
                (Compound, _) => fields.scan_zone_after_date(token.text)?,
                (Number, _) if fields.label.is_none() => fields.scan_compact_time(token.text)?,
                (Word, Some(Keyword::Month(_) | Keyword::Weekday | Keyword::Constant(_))) => {
                    return Err(Failure::Syntax);
                }
                _ => fields.scan_token(token)?,
            }
        }
        Ok(fields)
    }

    fn has_date(&self) -> bool {
        self.year.is_some() && self.month.is_some() && self.day.is_some()
    }

    fn scan_token(&mut self, Token { kind, text }: Token<'_>) -> Result<(), Failure> {
        let label = self.label.take();
        match (kind, label) {
            (TokenKind::Number | TokenKind::Compound, Some(Keyword::JulianLabel)) => self.scan_julian_day(text),
            (_, Some(Keyword::JulianLabel)) | (TokenKind::Signed | TokenKind::Word, Some(_)) => Err(Failure::Syntax),
            (TokenKind::Number, Some(_)) => self.scan_compact_time(text),
            (TokenKind::Number, None) => self.scan_number(text),
            (TokenKind::Compound, _) if self.month.is_some() && self.day.is_some() => self.scan_zone_after_date(text),
            (TokenKind::Compound, _) => self.scan_delimited_date(text),
            (TokenKind::Clock, _) => set_once(&mut self.clock, Clock::parse(text, false)?.check_time_of_day()?),
            (TokenKind::Signed, None) => set_once(&mut self.zone, TimeZone::parse_iso_offset(text)?),
            (TokenKind::Word, None) => self.scan_word(text),
        }
    }

    /// Reads a zone name, or a time with a negative offset such as `101112-05`.
    fn scan_zone_after_date(&mut self, text: &str) -> Result<(), Failure> {
        if !starts_with_digit(text) {
            return set_once(&mut self.zone, TimeZone::parse_name(text).map_err(Failure::Other)?);
        }
        let (time, offset) = text.split_at(text.find('-').ok_or(Failure::Syntax)?);
        set_once(&mut self.zone, TimeZone::parse_iso_offset(offset)?)?;
        self.scan_compact_time(time)
    }

    fn set_date(&mut self, date: CivilDate) -> Result<(), Failure> {
        set_once(&mut self.year, date.year)?;
        set_once(&mut self.month, date.month)?;
        set_once(&mut self.day, date.day)
    }

    fn scan_julian_day(&mut self, mut text: &str) -> Result<(), Failure> {
        self.is_julian = true;
        self.set_date(CivilDate::from_days(MIN_DATE + parse_field(take_digits(&mut text))?))?;
        let fraction = match text {
            "" => return Ok(()),
            _ if text.starts_with('.') => parse_fraction(text)?,
            _ => set_once(&mut self.zone, TimeZone::parse_iso_offset(text)?).map(|()| 0.0)?,
        };
        set_once(&mut self.clock, Clock { microseconds: (fraction * DAY_US as f64) as i64, ..Clock::default() })
    }

    /// Reads a date such as `2024-03-09` or `9-Mar-2024`, which only a zone can precede.
    fn scan_delimited_date(&mut self, mut text: &str) -> Result<(), Failure> {
        let (mut numbers, mut is_named_month) = (smallvec::SmallVec::<[&str; 3]>::new(), false);
        while !text.is_empty() {
            take_while(&mut text, |byte| !byte.is_ascii_alphanumeric());
            if starts_with_digit(text) {
                numbers.push(take_digits(&mut text));
            } else {
                let word = take_while(&mut text, |byte| byte.is_ascii_alphabetic());
                let Some(Keyword::Month(month)) = find_keyword(word) else { return Err(Failure::Syntax) };
                set_once(&mut self.month, month)?;
                is_named_month = true;
            }
            text = text.get(1..).unwrap_or("");
        }
        numbers.into_iter().try_for_each(|number| self.scan_next_field(number, is_named_month))?;
        let has_other_fields =
            self.clock.is_some() || self.weekday.is_some() || self.is_pm.is_some() || self.is_bc.is_some();
        if self.has_date() && !has_other_fields { Ok(()) } else { Err(Failure::Syntax) }
    }

    fn scan_number(&mut self, text: &str) -> Result<(), Failure> {
        let (digits, fraction) = split_fraction(text);
        let has_date_field = self.year.or(self.month).or(self.day).is_some();
        if !fraction.is_empty() && !has_date_field {
            // A year and a day of the year, as in `2024.069`.
            return self.scan_delimited_date(text);
        }
        if !fraction.is_empty() && digits.len() > 2 {
            return self.scan_compact_time(text);
        }
        if digits.len() < "YYMMDD".len() || self.has_date() || has_date_field && self.clock.is_some() {
            return self.scan_next_field(text, self.is_named_month);
        }
        let (year, month_and_day) = digits.split_at(digits.len() - "MMDD".len());
        let (month, day) = month_and_day.split_at(2);
        self.is_short_year = year.len() == 2;
        self.set_date(CivilDate { year: parse_field(year)?, month: parse_field(month)?, day: parse_field(day)? })
    }

    /// Reads a number as the next missing field of year-month-day or of month-day-year.
    fn scan_next_field(&mut self, text: &str, is_named_month: bool) -> Result<(), Failure> {
        if self.has_date() {
            return self.scan_compact_time(text);
        }
        let (value, is_short) = (parse_field(text)?, text.len() <= 2);
        match (self.year, self.month, self.day) {
            (Some(_), None, _) if text.len() == 3 && (1..=366).contains(&value) => {
                (self.month, self.day, self.is_day_of_year) = (Some(1), Some(value), true);
            }
            (year, None, _) if year.is_some() || is_short => self.month = Some(value),
            (year, Some(_), None) if year.is_some() || is_short || !is_named_month => self.day = Some(value),
            _ => (self.year, self.is_short_year) = (Some(value), is_short),
        }
        Ok(())
    }

    /// Reads `HHMM` or `HHMMSS`, with an optional fraction of a second.
    fn scan_compact_time(&mut self, text: &str) -> Result<(), Failure> {
        let (digits, fraction) = split_fraction(text);
        let value = match digits.len() {
            4 => parse_field(digits)? * 100,
            6 => parse_field(digits)?,
            _ => return Err(Failure::Syntax),
        };
        set_once(&mut self.clock, Clock::from_fields([value / 10_000, value / 100 % 100, value % 100], fraction)?)
    }

    fn scan_word(&mut self, word: &str) -> Result<(), Failure> {
        if let Some(zone) = TimeZone::from_abbreviation(word) {
            return set_once(&mut self.zone, zone);
        }
        let report_unsupported = || SqlError::unsupported(format!("the date/time input \"{word}\""));
        match find_keyword(word) {
            Some(Keyword::Month(month)) => {
                // In `9 March`, the number was read as the month.
                if !self.is_named_month && self.day.is_none() {
                    self.day = self.month.take_if(|number| (1..=31).contains(number));
                }
                self.is_named_month = true;
                set_once(&mut self.month, month)
            }
            Some(Keyword::Weekday) => set_once(&mut self.weekday, ()),
            Some(Keyword::Meridiem { is_pm }) => set_once(&mut self.is_pm, is_pm),
            Some(Keyword::Era { is_bc }) => set_once(&mut self.is_bc, is_bc),
            Some(Keyword::Constant(timestamp)) => set_once(&mut self.constant, timestamp),
            Some(Keyword::Midnight) => {
                set_once(&mut self.clock, Clock::default())?;
                set_once(&mut self.zone, TimeZone::UTC)
            }
            Some(label @ (Keyword::TimeLabel | Keyword::JulianLabel)) => set_once(&mut self.label, label),
            Some(Keyword::Ignored) => Ok(()),
            Some(Keyword::Relative) => {
                Err(Failure::Other(report_unsupported().with_hint("Use now() or current_date.")))
            }
            Some(Keyword::Unsupported) => Err(Failure::Other(report_unsupported())),
            None => set_once(&mut self.zone, TimeZone::parse_name(word).map_err(|_| Failure::Syntax)?),
        }
    }

    /// Checks the date fields that are present, and returns the day count if all are.
    fn compute_days(&self) -> Result<Option<i64>, Failure> {
        let is_bc = self.is_bc == Some(true);
        let year = match self.year {
            year if self.is_julian => year,
            Some(short) if self.is_short_year && !is_bc => Some(short + if short < 70 { 2000 } else { 1900 }),
            Some(0) => return Err(Failure::FieldRange),
            Some(year) if is_bc => Some(1 - year),
            year => year,
        };
        let is_valid = match (year, self.month, self.day) {
            (Some(year), Some(month), Some(day)) => {
                let date = CivilDate { year, month, day };
                let is_valid = self.is_day_of_year || date.is_valid();
                return if is_valid { Ok(Some(date.to_days())) } else { Err(Failure::FieldRange) };
            }
            (_, month, day) => matches!((month, day), (None | Some(1..=12), None | Some(1..=31))),
        };
        if is_valid { Ok(None) } else { Err(Failure::FieldRange) }
    }

    /// Returns the time on the 24-hour clock, which is midnight by default.
    fn compute_clock(&self) -> Result<Clock, Failure> {
        let clock = self.clock.unwrap_or_default();
        match self.is_pm {
            None => Ok(clock),
            Some(_) if clock.hours > 12 => Err(Failure::FieldRange),
            Some(is_pm) => Ok(Clock { hours: clock.hours % 12 + 12 * i64::from(is_pm), ..clock }),
        }
    }
}

enum ParsedTimestamp {
    Constant(i64),
    Local { days: i64, clock: Clock, zone: Option<TimeZone> },
}

fn scan_timestamp(text: &str) -> Result<ParsedTimestamp, Failure> {
    let fields = Fields::scan_timestamp(text)?;
    let (days, clock) = (fields.compute_days()?, fields.compute_clock()?);
    Ok(match fields.constant {
        Some(timestamp) => ParsedTimestamp::Constant(timestamp),
        None => ParsedTimestamp::Local { days: days.ok_or(Failure::Syntax)?, clock, zone: fields.zone },
    })
}

pub(crate) fn parse_date(text: &str) -> SqlResult<i32> {
    match scan_timestamp(text).map_err(|failure| failure.into_error("date", text))? {
        ParsedTimestamp::Constant(timestamp) => Ok(convert_timestamp_to_date(timestamp)),
        ParsedTimestamp::Local { days, .. } => check_date(days),
    }
}

pub(crate) fn parse_time(text: &str) -> SqlResult<i64> {
    let time_us = Fields::scan_time(text).and_then(|fields| {
        let (days, clock) = (fields.compute_days()?, fields.compute_clock()?.check_time_of_day()?);
        let lacks_date = days.is_none() && fields.zone.is_some_and(TimeZone::has_transitions);
        if fields.clock.is_none() || lacks_date { Err(Failure::Syntax) } else { Ok(clock.to_microseconds() as i64) }
    });
    time_us.map_err(|failure| failure.into_error("time", text))
}

/// Parses a `timestamptz` if there is a `default_zone`, and otherwise a `timestamp`, whose zone
/// is ignored.
pub(crate) fn parse_timestamp(text: &str, default_zone: Option<TimeZone>) -> SqlResult<i64> {
    let type_name = default_zone.map_or("timestamp", |_| "timestamp with time zone");
    match scan_timestamp(text).map_err(|failure| failure.into_error(type_name, text))? {
        ParsedTimestamp::Constant(timestamp) => Ok(timestamp),
        ParsedTimestamp::Local { days, clock, zone } => {
            // Only the instant must be in range: the local time of the first timestamp can precede it.
            let local = i64::try_from(i128::from(days) * i128::from(DAY_US) + clock.to_microseconds());
            let local = local.map_err(|_| report_out_of_range("timestamp"))?;
            check_timestamp(default_zone.map_or(local, |default| zone.unwrap_or(default).to_utc(local)).into())
        }
    }
}

/// Returns the byte ranges of the numbers in a date such as `01/02/2024` that are the day and the month in some order.
pub fn find_day_and_month(text: &str) -> Option<[std::ops::Range<usize>; 2]> {
    // Nearly all loaded dates start with a year, and need no tokens.
    if take_digits(&mut { text }).len() > 2 {
        return None;
    }
    // A token with any other word is the name of a zone, such as `Atlantic/Jan_Mayen`.
    let names_month = |token: &Token<'_>| {
        let words = token.text.split(|character: char| !character.is_ascii_alphabetic());
        let mut words = words.filter(|word| !word.is_empty()).peekable();
        words.peek().is_some() && words.all(|word| matches!(find_keyword(word), Some(Keyword::Month(_))))
    };
    let tokens = split_tokens(text, is_keyword).ok()?;
    if tokens.iter().any(names_month) {
        return None;
    }
    let mut numbers = (tokens.into_iter())
        .filter(|token| matches!(token.kind, TokenKind::Number | TokenKind::Compound) && starts_with_digit(token.text))
        .flat_map(|token| token.text.split(|character: char| !character.is_ascii_digit()))
        .filter(|digits| !digits.is_empty());
    let leading_numbers = [numbers.next().filter(|digits| digits.len() <= 2)?, numbers.next()?];
    Some(leading_numbers.map(|digits| {
        let start = digits.as_ptr().addr() - text.as_ptr().addr();
        start..start + digits.len()
    }))
}
