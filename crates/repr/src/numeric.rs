//! Decimal numbers with PostgreSQL's scale rules.
//!
//! A value is a coefficient of at most 38 digits and a scale. A result that fits equals
//! PostgreSQL's digit for digit. Otherwise fractional digits are rounded half away from zero until
//! it fits, and more than 38 integer digits are an error.

use std::cmp::Ordering;
use std::fmt;

use num_bigint::BigInt;
use num_traits::{Signed, ToPrimitive};

use crate::{SqlError, SqlResult, SqlState};

const MAX_DIGITS: u32 = 38;
const MAX_SCALE: u8 = 200;
const NAN_SCALE: u8 = u8::MAX;
/// The least number of significant digits that PostgreSQL gives an inexact result.
const MIN_SIGNIFICANT_DIGITS: i32 = 16;

const POWERS_OF_TEN: [i128; MAX_DIGITS as usize + 1] = {
    let mut powers = [1; MAX_DIGITS as usize + 1];
    let mut exponent = 1;
    while exponent < powers.len() {
        powers[exponent] = powers[exponent - 1] * 10;
        exponent += 1;
    }
    powers
};

/// A decimal number or NaN. Comparisons ignore the scale, and NaN is the greatest value.
#[derive(Clone, Copy)]
// Packing keeps a `Datum` at 24 bytes.
#[repr(C, packed)]
pub struct Numeric {
    coefficient: i128,
    scale: u8,
}

fn report_overflow() -> SqlError {
    SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, "value overflows numeric format")
        .with_detail(format!("A numeric value has at most {MAX_DIGITS} integer digits."))
}

/// Creates the error for a zero divisor.
pub fn report_division_by_zero() -> SqlError {
    SqlError::new(SqlState::DIVISION_BY_ZERO, "division by zero")
}

/// Returns `10^exponent`.
pub fn compute_power_of_ten(exponent: u32) -> BigInt {
    BigInt::from(10).pow(exponent)
}

/// Divides and rounds half away from zero. `divisor` is not zero.
fn divide_rounded<T: Signed + PartialOrd + Clone>(dividend: T, divisor: T) -> T {
    let quotient = dividend.clone() / divisor.clone();
    let remainder = (dividend.clone() - quotient.clone() * divisor.clone()).abs();
    if remainder >= divisor.abs() - remainder.clone() {
        return quotient + dividend.signum() * divisor.signum();
    }
    quotient
}

#[inline]
fn shift_left(coefficient: i128, digit_count: u32) -> Option<i128> {
    coefficient.checked_mul(*POWERS_OF_TEN.get(digit_count as usize)?)
}

/// How [`Numeric::round_with`] treats the discarded digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rounding {
    /// To the nearest value, and half away from zero.
    Nearest,
    /// Toward zero.
    Truncate,
    /// Toward negative infinity.
    Floor,
    /// Toward positive infinity.
    Ceiling,
}

impl Numeric {
    /// Zero with scale 0.
    pub const ZERO: Self = Self { coefficient: 0, scale: 0 };
    /// Not a number.
    pub const NAN: Self = Self { coefficient: 0, scale: NAN_SCALE };

    /// Creates `coefficient / 10^scale` if both are in range. This inverts `to_parts`.
    #[inline]
    pub fn from_parts(coefficient: i128, scale: u8) -> Option<Self> {
        let is_valid = match scale {
            0..=MAX_SCALE => coefficient.unsigned_abs() < POWERS_OF_TEN[MAX_DIGITS as usize] as u128,
            _ => scale == NAN_SCALE && coefficient == 0,
        };
        is_valid.then_some(Self { coefficient, scale })
    }

    /// Returns the coefficient and the scale.
    #[inline]
    pub fn to_parts(self) -> (i128, u8) {
        (self.coefficient, self.scale)
    }

    /// Creates `numerator / denominator`, rounded once to `scale` or to the digits that fit.
    pub fn from_ratio(numerator: &BigInt, denominator: &BigInt, scale: u32) -> SqlResult<Self> {
        if denominator.bits() == 0 {
            return Err(report_division_by_zero());
        }
        let mut scale = scale.min(MAX_SCALE.into());
        loop {
            let coefficient = divide_rounded(numerator * compute_power_of_ten(scale), denominator.clone());
            if let Some(value) = coefficient.to_i128().and_then(|small| Self::from_parts(small, scale as u8)) {
                return Ok(value);
            }
            // 3/10 underestimates the digits per bit, so no digit that fits is dropped.
            let digit_count = u32::try_from(coefficient.bits() * 3 / 10).unwrap_or(u32::MAX);
            let excess = digit_count.saturating_sub(MAX_DIGITS).max(1);
            scale = scale.checked_sub(excess).ok_or_else(report_overflow)?;
        }
    }

    /// Creates `coefficient / 10^scale`, rounded to the digits that fit.
    pub fn from_big(coefficient: &BigInt, scale: u32) -> SqlResult<Self> {
        Self::from_ratio(coefficient, &compute_power_of_ten(scale), scale)
    }

    /// Returns the numerator and the denominator of a value that is not NaN.
    pub fn to_ratio(self) -> (BigInt, BigInt) {
        (BigInt::from(self.coefficient), compute_power_of_ten(self.get_scale()))
    }

    /// Returns whether this is NaN.
    #[inline]
    pub fn is_nan(self) -> bool {
        self.scale == NAN_SCALE
    }

    /// Returns the number of fractional digits.
    #[inline]
    pub fn get_scale(self) -> u32 {
        if self.is_nan() { 0 } else { self.scale.into() }
    }

    /// Returns -1, 0 or 1. NaN gives 0.
    pub fn get_sign(self) -> i64 {
        self.to_parts().0.signum() as i64
    }

    /// Parses a decimal number with an optional exponent, or `NaN`.
    pub fn parse(text: &str) -> SqlResult<Self> {
        let trimmed = text.trim_ascii();
        let Some(literal) = DecimalLiteral::split(trimmed) else {
            return match trimmed.to_ascii_lowercase().trim_start_matches(['+', '-']) {
                "nan" => Ok(Self::NAN),
                "inf" | "infinity" => Err(SqlError::unsupported("an infinite numeric value")),
                _ => Err(crate::text::report_invalid_syntax("numeric", text)),
            };
        };
        let sign = if literal.is_negative { -1 } else { 1 };
        let digits = || literal.integer.bytes().chain(literal.fraction.bytes()).map(|digit| digit - b'0');
        let digit_count = literal.integer.len() + literal.fraction.len();
        let scale = literal.fraction.len() as i64 - i64::from(literal.exponent);
        if digit_count <= 18 && (0..=i64::from(MAX_SCALE)).contains(&scale) {
            let coefficient = digits().fold(0, |sum, digit| sum * 10 + i64::from(digit));
            return Ok(Self { coefficient: (sign * coefficient).into(), scale: scale as u8 });
        }
        if digit_count > MAX_LITERAL_DIGITS || scale.unsigned_abs() > MAX_LITERAL_DIGITS as u64 {
            return Err(report_overflow());
        }
        let coefficient = digits().fold(BigInt::ZERO, |sum, digit| sum * 10 + digit) * sign;
        match u32::try_from(scale) {
            Ok(scale) => Self::from_big(&coefficient, scale),
            Err(_) => Self::from_big(&(coefficient * compute_power_of_ten(-scale as u32)), 0),
        }
    }

    /// Converts `value` through `digit_count` significant digits, as PostgreSQL's casts do.
    pub fn from_float(value: f64, digit_count: usize) -> SqlResult<Self> {
        let precision = digit_count.saturating_sub(1);
        Ok(Self::parse(&format!("{value:.precision$e}"))?.trim_scale())
    }

    /// Returns the nearest float.
    pub fn to_float(self) -> f64 {
        let (coefficient, scale) = self.to_parts();
        if coefficient.unsigned_abs() < 1 << 53 && scale <= 22 {
            // Both operands are exact, so the quotient is correctly rounded.
            return coefficient as i64 as f64 / POWERS_OF_TEN[usize::from(scale)] as f64;
        }
        self.to_string().parse().unwrap_or(f64::NAN)
    }

    /// Rounds to an integer. Returns `None` for NaN or if the result is out of range.
    pub fn to_integer(self) -> Option<i64> {
        let rounded = self.round(0).ok().filter(|value| !value.is_nan())?;
        i64::try_from(rounded.coefficient).ok()
    }

    /// Returns the value with the opposite sign.
    #[must_use]
    pub fn negate(self) -> Self {
        Self { coefficient: -self.coefficient, ..self }
    }

    /// Returns the absolute value.
    #[must_use]
    pub fn abs(self) -> Self {
        if self.get_sign() < 0 { self.negate() } else { self }
    }

    /// Removes trailing fractional zeros.
    #[must_use]
    pub fn trim_scale(mut self) -> Self {
        while self.get_scale() > 0 && self.coefficient % 10 == 0 {
            self = Self { coefficient: self.coefficient / 10, scale: self.scale - 1 };
        }
        self
    }

    /// Returns both coefficients at the greater scale, if they fit. Neither value is NaN.
    #[inline]
    fn align_scales(self, other: Self) -> Option<(i128, i128)> {
        let (left, right) = (self.coefficient, other.coefficient);
        match self.scale.cmp(&other.scale) {
            Ordering::Equal => Some((left, right)),
            Ordering::Less => Some((shift_left(left, (other.scale - self.scale).into())?, right)),
            Ordering::Greater => Some((left, shift_left(right, (self.scale - other.scale).into())?)),
        }
    }

    fn align_big(self, other: Self) -> (BigInt, BigInt) {
        let scale = self.get_scale().max(other.get_scale());
        let widen = |value: Self| compute_power_of_ten(scale - value.get_scale()) * value.coefficient;
        (widen(self), widen(other))
    }

    /// Adds. The scale is the greater of the two.
    #[inline]
    pub fn checked_add(self, other: Self) -> SqlResult<Self> {
        if self.is_nan() || other.is_nan() {
            return Ok(Self::NAN);
        }
        let scale = self.scale.max(other.scale);
        let sum = self.align_scales(other).and_then(|(left, right)| Self::from_parts(left.checked_add(right)?, scale));
        sum.map(Ok).unwrap_or_else(|| {
            let (left, right) = self.align_big(other);
            Self::from_big(&(left + right), scale.into())
        })
    }

    /// Subtracts. The scale is the greater of the two.
    #[inline]
    pub fn checked_sub(self, other: Self) -> SqlResult<Self> {
        self.checked_add(other.negate())
    }

    /// Multiplies. The scale is the sum of the two.
    #[inline]
    pub fn checked_mul(self, other: Self) -> SqlResult<Self> {
        if self.is_nan() || other.is_nan() {
            return Ok(Self::NAN);
        }
        let (left, right) = (self.coefficient, other.coefficient);
        let scale = self.get_scale() + other.get_scale();
        let product = left.checked_mul(right).filter(|_| scale <= MAX_SCALE.into());
        match product.and_then(|product| Self::from_parts(product, scale as u8)) {
            Some(product) => Ok(product),
            None => Self::from_big(&(BigInt::from(left) * right), scale),
        }
    }

    /// Returns the position and the value of the first digit in base 10,000, on which
    /// PostgreSQL's result scales depend.
    pub fn get_leading_group(self) -> (i32, i128) {
        let magnitude = self.abs().coefficient;
        let Some(logarithm) = magnitude.checked_ilog10() else {
            return (0, 0);
        };
        let weight = (logarithm as i32 - i32::from(self.scale)).div_euclid(4);
        let shift = weight * 4 + i32::from(self.scale);
        let power = POWERS_OF_TEN[shift.unsigned_abs() as usize];
        (weight, if shift < 0 { magnitude * power } else { magnitude / power })
    }

    /// Returns the scale that gives 16 significant digits to a result with `integer_digits` digits
    /// before the decimal point, and at least the scale of this operand.
    pub fn select_inexact_scale(self, integer_digits: i32) -> u32 {
        let scale = MIN_SIGNIFICANT_DIGITS.saturating_sub(integer_digits);
        self.get_scale().max(scale.max(0) as u32)
    }

    /// Returns the scale of `self / divisor`.
    pub fn select_division_scale(self, divisor: Self) -> u32 {
        let ((weight, digit), (divisor_weight, divisor_digit)) =
            (self.get_leading_group(), divisor.get_leading_group());
        let quotient_weight = weight - divisor_weight - i32::from(digit <= divisor_digit);
        self.select_inexact_scale(quotient_weight * 4).max(divisor.get_scale())
    }

    /// Divides, with at least 16 significant digits and at least the scale of either operand.
    pub fn checked_div(self, divisor: Self) -> SqlResult<Self> {
        if self.is_nan() || divisor.is_nan() {
            return Ok(Self::NAN);
        }
        let scale = self.select_division_scale(divisor).min(MAX_SCALE.into());
        let dividend = shift_left(self.coefficient, scale + divisor.get_scale() - self.get_scale());
        let quotient = (dividend.filter(|_| divisor.get_sign() != 0))
            .and_then(|dividend| Self::from_parts(divide_rounded(dividend, divisor.coefficient), scale as u8));
        quotient.map(Ok).unwrap_or_else(|| {
            let (dividend, divisor) = self.align_big(divisor);
            Self::from_ratio(&dividend, &divisor, scale)
        })
    }

    /// Returns the quotient truncated to an integer, and the remainder.
    fn divide_truncated(self, divisor: Self) -> SqlResult<Option<(BigInt, BigInt)>> {
        if self.is_nan() || divisor.is_nan() {
            return Ok(None);
        }
        if divisor.get_sign() == 0 {
            return Err(report_division_by_zero());
        }
        let (dividend, divisor) = self.align_big(divisor);
        Ok(Some((&dividend / &divisor, dividend % divisor)))
    }

    /// Returns the quotient truncated to an integer.
    pub fn checked_integer_div(self, divisor: Self) -> SqlResult<Self> {
        self.divide_truncated(divisor)?.map_or(Ok(Self::NAN), |(quotient, _)| Self::from_big(&quotient, 0))
    }

    /// Returns the remainder, which has the sign of the dividend.
    pub fn checked_rem(self, divisor: Self) -> SqlResult<Self> {
        let scale = self.get_scale().max(divisor.get_scale());
        self.divide_truncated(divisor)?.map_or(Ok(Self::NAN), |(_, remainder)| Self::from_big(&remainder, scale))
    }

    /// Rounds half away from zero to `scale` fractional digits. `scale` can be negative.
    pub fn round(self, scale: i64) -> SqlResult<Self> {
        self.round_with(scale, Rounding::Nearest)
    }

    /// Rounds to `scale` fractional digits. `scale` can be negative.
    pub fn round_with(self, scale: i64, rounding: Rounding) -> SqlResult<Self> {
        if self.is_nan() {
            return Ok(self);
        }
        let scale = scale.clamp(-i64::from(MAX_SCALE), MAX_SCALE.into());
        let coefficient = self.coefficient;
        let Ok(dropped_digits) = usize::try_from(i64::from(self.scale) - scale) else {
            let padded = shift_left(coefficient, scale as u32 - self.get_scale());
            return match padded.and_then(|padded| Self::from_parts(padded, scale as u8)) {
                Some(padded) => Ok(padded),
                None => Self::from_ratio(&coefficient.into(), &self.to_ratio().1, scale as u32),
            };
        };
        let divisor = POWERS_OF_TEN.get(dropped_digits).copied();
        let rounded = match (rounding, divisor) {
            (Rounding::Nearest, Some(divisor)) => divide_rounded(coefficient, divisor),
            (Rounding::Truncate, Some(divisor)) => coefficient / divisor,
            (Rounding::Nearest | Rounding::Truncate, None) => {
                return Ok(Self { coefficient: 0, scale: scale.max(0) as u8 });
            }
            (Rounding::Floor, _) => coefficient.div_euclid(divisor.unwrap_or(i128::MAX)),
            (Rounding::Ceiling, _) => -(-coefficient).div_euclid(divisor.unwrap_or(i128::MAX)),
        };
        shift_left(rounded, (-scale).max(0) as u32)
            .or((rounded == 0).then_some(0))
            .and_then(|coefficient| Self::from_parts(coefficient, scale.max(0) as u8))
            .ok_or_else(report_overflow)
    }

    /// Rounds to the scale of `numeric(precision, scale)` and checks the precision.
    pub fn apply_modifier(self, precision: u16, scale: u8) -> SqlResult<Self> {
        let rounded = if self.scale == scale { self } else { self.round(scale.into())? };
        let integer_digits = i32::from(precision) - i32::from(scale);
        let allowed_digits = (integer_digits + rounded.get_scale() as i32).max(0) as usize;
        if POWERS_OF_TEN.get(allowed_digits).is_none_or(|limit| rounded.abs().to_parts().0 < *limit) {
            return Ok(rounded);
        }
        Err(SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, "numeric field overflow").with_detail(format!(
            "A field with precision {precision}, scale {scale} must round to an absolute value less than 10^{integer_digits}."
        )))
    }

    /// Appends the decimal text.
    pub(crate) fn write_text(self, output: &mut Vec<u8>) {
        if self.is_nan() {
            return output.extend_from_slice(b"NaN");
        }
        let (coefficient, scale) = self.to_parts();
        let mut buffer = itoa::Buffer::new();
        let digits = match u64::try_from(coefficient.unsigned_abs()) {
            Ok(magnitude) => buffer.format(magnitude),
            Err(_) => buffer.format(coefficient.unsigned_abs()),
        };
        write_decimal_text(coefficient < 0, digits.as_bytes(), scale.into(), output);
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

/// Bounds the digits and the exponent of a literal, and so the cost of parsing it.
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
            _ => rest.strip_prefix(['e', 'E'])?.parse().ok()?,
        };
        let is_negative = text.starts_with('-');
        (integer.len() + fraction.len() > 0).then_some(Self { is_negative, integer, fraction, exponent })
    }
}

impl From<i64> for Numeric {
    #[inline]
    fn from(value: i64) -> Self {
        Self { coefficient: value.into(), scale: 0 }
    }
}

impl Ord for Numeric {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        if self.is_nan() || other.is_nan() {
            return self.is_nan().cmp(&other.is_nan());
        }
        match self.align_scales(*other) {
            Some((left, right)) => left.cmp(&right),
            None => {
                let (left, right) = self.align_big(*other);
                left.cmp(&right)
            }
        }
    }
}

impl PartialOrd for Numeric {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Numeric {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Numeric {}

impl fmt::Display for Numeric {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut text = Vec::new();
        self.write_text(&mut text);
        text.escape_ascii().fmt(formatter)
    }
}

impl fmt::Debug for Numeric {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}
