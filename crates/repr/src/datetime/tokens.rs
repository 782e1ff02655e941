//! The tokens of date, time and interval input, split where PostgreSQL splits them.

use smallvec::SmallVec;

use super::{HOUR_US, MINUTE_US, SECOND_US};
use crate::{SqlError, SqlState};

/// PostgreSQL's limit.
const MAX_TOKEN_COUNT: usize = 25;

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

pub(super) fn take_digits<'a>(input: &mut &'a str) -> &'a str {
    take_while(input, |byte| byte.is_ascii_digit())
}

pub(super) fn starts_with_digit(text: &str) -> bool {
    text.as_bytes().first().is_some_and(u8::is_ascii_digit)
}

/// Consumes an integer with an optional sign, if `input` starts with one.
pub(super) fn take_integer(input: &mut &str) -> Result<Option<i64>, Failure> {
    let mut rest = input.strip_prefix(['+', '-']).unwrap_or(input);
    let digits = take_digits(&mut rest);
    if digits.is_empty() {
        return Ok(None);
    }
    let value = input[..input.len() - rest.len()].parse().map_err(|_| Failure::FieldRange)?;
    *input = rest;
    Ok(Some(value))
}

/// Parses the rest of a number after its integer part: nothing, or a point and any digits.
pub(super) fn parse_fraction(text: &str) -> Result<f64, Failure> {
    match text {
        "" | "." => Ok(0.0),
        _ if text.starts_with('.') => text.parse().map_err(|_| Failure::Syntax),
        _ => Err(Failure::Syntax),
    }
}

/// The fields of a time of day or a duration.
#[derive(Clone, Copy, Default)]
pub(super) struct Clock {
    pub hours: i64,
    pub minutes: i64,
    pub seconds: i64,
    pub microseconds: i64,
}

impl Clock {
    /// Parses `H:M[:S][.fraction]`. Two fields are `M:S` if they have a fraction or `prefers_seconds` is set.
    pub fn parse(mut text: &str, prefers_seconds: bool) -> Result<Self, Failure> {
        let mut values = SmallVec::<[i64; 3]>::new();
        loop {
            values.push(take_integer(&mut text)?.unwrap_or(0));
            let Some(rest) = text.strip_prefix(':') else { break };
            text = rest;
        }
        let fields = match values[..] {
            [hours, minutes, seconds] => [hours, minutes, seconds],
            [hours, minutes] if text.is_empty() && !prefers_seconds => [hours, minutes, 0],
            [minutes, seconds] => [0, minutes, seconds],
            _ => return Err(Failure::Syntax),
        };
        Self::from_fields(fields, text)?.check_fields()
    }

    /// Creates a clock from whole fields and the `fraction` of a second, as in `.25`.
    pub fn from_fields([hours, minutes, seconds]: [i64; 3], fraction: &str) -> Result<Self, Failure> {
        let microseconds = (parse_fraction(fraction)? * 1e6).round_ties_even() as i64;
        Ok(Self { hours, minutes, seconds, microseconds })
    }

    fn check_fields(self) -> Result<Self, Failure> {
        // Second 60 is a leap second.
        let is_valid = (0..60).contains(&self.minutes) && (0..=60).contains(&self.seconds);
        if is_valid { Ok(self) } else { Err(Failure::FieldRange) }
    }

    pub fn check_time_of_day(self) -> Result<Self, Failure> {
        if self.to_microseconds() > super::DAY_US.into() { Err(Failure::FieldRange) } else { self.check_fields() }
    }

    pub fn to_microseconds(self) -> i128 {
        let fields = [(self.hours, HOUR_US), (self.minutes, MINUTE_US), (self.seconds, SECOND_US)];
        let whole: i128 = fields.into_iter().map(|(count, unit_us)| i128::from(count) * i128::from(unit_us)).sum();
        whole + i128::from(self.microseconds)
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum TokenKind {
    /// Digits with an optional fraction.
    Number,
    /// Digits with colons.
    Clock,
    /// Parts that are joined by punctuation, such as `2024-03-09`, `Mar-9-24` or `Europe/Berlin`.
    Compound,
    /// A sign, optional spaces, and a number or a clock.
    Signed,
    /// Letters with an optional sign.
    Word,
}

#[derive(Clone, Copy)]
pub(super) struct Token<'a> {
    pub kind: TokenKind,
    pub text: &'a str,
}

pub(super) type Tokens<'a> = SmallVec<[Token<'a>; 6]>;

/// Splits `input`. A digit or `+` continues a word, as in `UTC+3`, unless `is_keyword` accepts the word.
pub(super) fn split_tokens(mut input: &str, is_keyword: fn(&str) -> bool) -> Result<Tokens<'_>, Failure> {
    let mut tokens = Tokens::new();
    while let Some(first) = input.bytes().next() {
        let start = input;
        let kind = match first {
            b'0'..=b'9' => take_numeric_token(&mut input),
            b'a'..=b'z' | b'A'..=b'Z' => take_alphabetic_token(&mut input, is_keyword),
            b'+' | b'-' => take_signed_token(&mut input)?,
            b'.' => {
                input = &input[1..];
                take_digits(&mut input);
                TokenKind::Number
            }
            _ if first.is_ascii_whitespace() || first.is_ascii_punctuation() => {
                input = &input[1..];
                continue;
            }
            _ => return Err(Failure::Syntax),
        };
        if tokens.len() == MAX_TOKEN_COUNT {
            return Err(Failure::Syntax);
        }
        tokens.push(Token { kind, text: &start[..start.len() - input.len()] });
    }
    Ok(tokens)
}

fn take_numeric_token(input: &mut &str) -> TokenKind {
    take_digits(input);
    let delimiter = match input.bytes().next() {
        Some(delimiter @ (b'-' | b'/' | b'.')) => delimiter,
        Some(b':') => {
            take_while(input, |byte| matches!(byte, b':' | b'.' | b'0'..=b'9'));
            return TokenKind::Clock;
        }
        _ => return TokenKind::Number,
    };
    *input = &input[1..];
    let second_part = take_digits(input);
    if second_part.is_empty() {
        take_while(input, |byte| byte == delimiter || byte.is_ascii_alphanumeric());
    } else if input.as_bytes().first() == Some(&delimiter) {
        take_while(input, |byte| byte == delimiter || byte.is_ascii_digit());
    } else if delimiter == b'.' {
        return TokenKind::Number;
    }
    TokenKind::Compound
}

fn take_alphabetic_token(input: &mut &str, is_keyword: fn(&str) -> bool) -> TokenKind {
    let word = take_while(input, |byte| byte.is_ascii_alphabetic());
    match input.bytes().next() {
        Some(b'-' | b'/' | b'.') => {}
        Some(b'+' | b'0'..=b'9') if !is_keyword(word) => {}
        _ => return TokenKind::Word,
    }
    take_while(input, |byte| byte.is_ascii_alphanumeric() || b"+-/_.:".contains(&byte));
    TokenKind::Compound
}

fn take_signed_token(input: &mut &str) -> Result<TokenKind, Failure> {
    *input = input[1..].trim_ascii_start();
    if starts_with_digit(input) {
        take_while(input, |byte| matches!(byte, b':' | b'.' | b'-' | b'0'..=b'9'));
        return Ok(TokenKind::Signed);
    }
    let word = take_while(input, |byte| byte.is_ascii_alphabetic());
    if word.is_empty() { Err(Failure::Syntax) } else { Ok(TokenKind::Word) }
}
