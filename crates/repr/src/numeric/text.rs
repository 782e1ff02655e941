//! Conversions between `numeric` values and decimal digits.

use std::fmt;

use super::{Form, MAX_NARROW_DIGITS, MAX_NARROW_SCALE, Narrow, Numeric, Wide, report_numeric_overflow, shift_left};
use crate::work::{Work, charge_work};
use crate::{Arena, SqlError, SqlResult};

impl<'a> Numeric<'a> {
    /// Parses a decimal number with an optional exponent, or `NaN`.
    pub fn parse(text: &str, arena: &'a Arena) -> SqlResult<Self> {
        let trimmed = text.trim_ascii();
        let Some(literal) = DecimalLiteral::split(trimmed) else {
            return match trimmed.to_ascii_lowercase().as_str() {
                "nan" => Ok(Self::NAN),
                "inf" | "+inf" | "-inf" | "infinity" | "+infinity" | "-infinity" => {
                    Err(SqlError::unsupported("an infinite numeric value"))
                }
                _ => Err(crate::text::report_invalid_syntax("numeric", text)),
            };
        };
        let scale = literal.fraction.len() as i64 - i64::from(literal.exponent);
        // 18 digits always fit an `i64`.
        if literal.integer.len() + literal.fraction.len() <= 18 && (0..=i64::from(MAX_NARROW_SCALE)).contains(&scale) {
            let digits = literal.integer.bytes().chain(literal.fraction.bytes());
            let magnitude = digits.fold(0, |sum, digit| sum * 10 + i64::from(digit - b'0'));
            return Ok(Self::new_narrow(if literal.is_negative { -magnitude } else { magnitude }.into(), scale as u8));
        }
        Self::from_digits(literal.is_negative, &[literal.integer, literal.fraction].concat(), scale, arena)
    }

    /// Creates the number whose ASCII `digits` are divided by `10^scale`. `scale` can be negative.
    pub(crate) fn from_digits(is_negative: bool, digits: &str, scale: i64, arena: &'a Arena) -> SqlResult<Self> {
        let digits = digits.trim_start_matches('0');
        let scale = if digits.is_empty() { scale.max(0) } else { scale };
        if scale > Self::MAX_SCALE.into() || digits.len() as i64 - scale > Self::MAX_INTEGER_DIGITS.into() {
            return Err(report_numeric_overflow());
        }
        let (zero_count, scale) = ((-scale).max(0) as u32, scale.max(0) as u32);
        let magnitude = if digits.is_empty() { Some(0) } else { digits.parse().ok() };
        let narrow = (magnitude.and_then(|magnitude| shift_left(magnitude, zero_count)))
            .and_then(|magnitude| Self::fit_narrow(if is_negative { -magnitude } else { magnitude }, scale));
        Ok(narrow.unwrap_or_else(|| {
            charge_work(Work::from(zero_count + scale));
            let mut text = Vec::new();
            write_decimal_text(is_negative && !digits.is_empty(), digits.as_bytes(), scale as usize, &mut text);
            text.resize(text.len() + zero_count as usize, b'0');
            Self(Form::Wide(Wide { text: arena.store_text(&String::from_utf8_lossy(&text)) }))
        }))
    }

    /// Borrows `text` from a row, if it is the exact output of a wide value.
    pub(crate) fn from_wide_text(text: &'a str) -> Option<Self> {
        let DecimalLiteral { is_negative, integer, fraction, .. } = DecimalLiteral::split(text)?;
        let digit_count = integer.bytes().chain(fraction.bytes()).skip_while(|digit| *digit == b'0').count();
        let punctuation_count = usize::from(is_negative && digit_count > 0) + usize::from(!fraction.is_empty());
        let is_canonical = text.len() == integer.len() + fraction.len() + punctuation_count
            && matches!(integer.as_bytes(), [b'0'] | [b'1'..=b'9', ..]);
        let is_wide = digit_count > MAX_NARROW_DIGITS || fraction.len() > MAX_NARROW_SCALE.into();
        let is_in_range =
            integer.len() <= Self::MAX_INTEGER_DIGITS as usize && fraction.len() <= Self::MAX_SCALE as usize;
        (is_canonical && is_wide && is_in_range).then_some(Self(Form::Wide(Wide { text })))
    }

    /// Converts `value` through `digit_count` significant digits, as PostgreSQL's casts do.
    pub fn from_float(value: f64, digit_count: usize, arena: &'a Arena) -> SqlResult<Self> {
        let precision = digit_count.saturating_sub(1);
        Self::parse(&format!("{value:.precision$e}"), arena)?.trim_scale(arena)
    }

    /// Calls `inspect` with the digits of the coefficient, without leading zeros. Zero and NaN have none.
    #[inline]
    pub(crate) fn inspect_digits<T>(self, inspect: impl FnOnce(&str) -> T) -> T {
        let mut buffer = itoa::Buffer::new();
        match self.0 {
            Form::Narrow(Narrow { coefficient, .. }) => inspect(match u64::try_from(coefficient.unsigned_abs()) {
                Ok(0) => "",
                Ok(magnitude) => buffer.format(magnitude),
                Err(_) => buffer.format(coefficient.unsigned_abs()),
            }),
            Form::Wide(Wide { text }) => inspect(&text.trim_start_matches(['-', '0', '.']).replace('.', "")),
        }
    }

    /// Appends the decimal text.
    pub(crate) fn write_text(self, output: &mut Vec<u8>) {
        match self.0 {
            _ if self.is_nan() => output.extend_from_slice(b"NaN"),
            Form::Narrow(Narrow { coefficient, scale }) => self
                .inspect_digits(|digits| write_decimal_text(coefficient < 0, digits.as_bytes(), scale.into(), output)),
            Form::Wide(Wide { text }) => output.extend_from_slice(text.as_bytes()),
        }
    }
}

/// Appends `digits / 10^scale` in positional notation. `digits` has no leading zeros.
pub(crate) fn write_decimal_text(is_negative: bool, digits: &[u8], scale: usize, output: &mut Vec<u8>) {
    if is_negative {
        output.push(b'-');
    }
    let (integer, fraction) = digits.split_at(digits.len().saturating_sub(scale));
    output.extend_from_slice(if integer.is_empty() { b"0" } else { integer });
    if scale > 0 {
        output.push(b'.');
        output.resize(output.len() + scale - fraction.len(), b'0');
        output.extend_from_slice(fraction);
    }
}

/// Bounds the exponent of a JSON number, and so the length of its normalized text.
pub(crate) const MAX_LITERAL_DIGITS: usize = 2_000;

/// The parts of a number such as `-12.50e3`.
pub(crate) struct DecimalLiteral<'a> {
    pub is_negative: bool,
    pub integer: &'a str,
    pub fraction: &'a str,
    pub exponent: i32,
}

impl<'a> DecimalLiteral<'a> {
    pub fn split(text: &'a str) -> Option<Self> {
        let split_digits = |text: &'a str| text.split_at(text.bytes().take_while(u8::is_ascii_digit).count());
        let (integer, rest) = split_digits(text.strip_prefix(['-', '+']).unwrap_or(text));
        let (fraction, rest) = rest.strip_prefix('.').map_or(("", rest), split_digits);
        let exponent = match rest {
            "" => 0,
            // An exponent beyond 32 bits is well-formed, and out of range for every caller.
            _ => rest.strip_prefix(['e', 'E'])?.parse::<i128>().ok()?.clamp(i32::MIN.into(), i32::MAX.into()) as i32,
        };
        let is_negative = text.starts_with('-');
        (integer.len() + fraction.len() > 0).then_some(Self { is_negative, integer, fraction, exponent })
    }
}

impl fmt::Display for Numeric<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut text = Vec::new();
        self.write_text(&mut text);
        text.escape_ascii().fmt(formatter)
    }
}

impl fmt::Debug for Numeric<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}
