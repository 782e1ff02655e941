//! Arithmetic and rounding. Each operation first tries 128 bits, and repeats on big integers if those overflow.

use num_bigint::BigInt;
use num_traits::Signed;

use super::{Numeric, POWERS_OF_TEN, compute_power_of_ten, shift_left};
use crate::{Arena, SqlError, SqlResult, SqlState};

/// The least number of significant digits that PostgreSQL gives an inexact result.
const MIN_SIGNIFICANT_DIGITS: i32 = 16;
/// The greatest scale that PostgreSQL gives an inexact result.
const MAX_INEXACT_SCALE: u32 = 1_000;

/// Creates the error for a zero divisor.
pub fn report_division_by_zero() -> SqlError {
    SqlError::new(SqlState::DIVISION_BY_ZERO, "division by zero")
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

/// Divides by a `divisor` that is not zero.
fn divide_rounded<T: Signed + PartialOrd + Clone>(dividend: T, divisor: T, rounding: Rounding) -> T {
    let quotient = dividend.clone() / divisor.clone();
    let direction = dividend.signum() * divisor.signum();
    let remainder = (dividend - quotient.clone() * divisor.clone()).abs();
    let is_rounded_outward = match rounding {
        Rounding::Nearest => remainder >= divisor.abs() - remainder.clone(),
        Rounding::Truncate => false,
        Rounding::Floor => !remainder.is_zero() && direction.is_negative(),
        Rounding::Ceiling => !remainder.is_zero() && direction.is_positive(),
    };
    if is_rounded_outward { quotient + direction } else { quotient }
}

impl<'a> Numeric<'a> {
    /// Creates `numerator / denominator`, rounded half away from zero to `scale`.
    pub fn from_ratio(numerator: &BigInt, denominator: &BigInt, scale: u32, arena: &'a Arena) -> SqlResult<Self> {
        if denominator.bits() == 0 {
            return Err(report_division_by_zero());
        }
        let dividend = numerator * compute_power_of_ten(scale);
        Self::from_big(&divide_rounded(dividend, denominator.clone(), Rounding::Nearest), scale, arena)
    }

    /// Returns the value with the opposite sign.
    pub fn negate(self, arena: &'a Arena) -> SqlResult<Self> {
        match self.to_parts() {
            Some((coefficient, scale)) => Ok(Self::new_narrow(-coefficient, scale)),
            None => Self::from_big(&-self.to_coefficient(), self.get_scale(), arena),
        }
    }

    /// Returns the absolute value.
    pub fn abs(self, arena: &'a Arena) -> SqlResult<Self> {
        if self.get_sign() < 0 { self.negate(arena) } else { Ok(self) }
    }

    /// Removes trailing fractional zeros.
    pub fn trim_scale(self, arena: &'a Arena) -> SqlResult<Self> {
        let zero_count = self.inspect_digits(|digits| digits.bytes().rev().position(|digit| digit != b'0'));
        self.round(zero_count.map_or(0, |count| self.get_scale().saturating_sub(count as u32)).into(), arena)
    }

    /// Adds. The scale is the greater of the two.
    #[inline]
    pub fn checked_add(self, other: Self, arena: &'a Arena) -> SqlResult<Self> {
        let sum = (self.align_narrow(other))
            .and_then(|(left, right, scale)| Self::fit_narrow(left.checked_add(right)?, scale.into()));
        sum.map_or_else(|| self.add_big(other, arena), Ok)
    }

    #[cold]
    fn add_big(self, other: Self, arena: &'a Arena) -> SqlResult<Self> {
        self.align_big(other)
            .map_or(Ok(Self::NAN), |(left, right, scale)| Self::from_big(&(left + right), scale, arena))
    }

    /// Subtracts. The scale is the greater of the two.
    #[inline]
    pub fn checked_sub(self, other: Self, arena: &'a Arena) -> SqlResult<Self> {
        self.checked_add(other.negate(arena)?, arena)
    }

    /// Multiplies. The scale is the sum of the two, up to [`MAX_SCALE`](Self::MAX_SCALE).
    #[inline]
    pub fn checked_mul(self, other: Self, arena: &'a Arena) -> SqlResult<Self> {
        let product = self.to_finite_parts().zip(other.to_finite_parts()).and_then(|(left, right)| {
            Self::fit_narrow(left.0.checked_mul(right.0)?, u32::from(left.1) + u32::from(right.1))
        });
        product.map_or_else(|| self.multiply_big(other, arena), Ok)
    }

    #[cold]
    fn multiply_big(self, other: Self, arena: &'a Arena) -> SqlResult<Self> {
        if self.is_nan() || other.is_nan() {
            return Ok(Self::NAN);
        }
        let (product, scale) = (self.to_coefficient() * other.to_coefficient(), self.get_scale() + other.get_scale());
        if scale > Self::MAX_SCALE {
            return Self::from_ratio(&product, &compute_power_of_ten(scale), Self::MAX_SCALE, arena);
        }
        Self::from_big(&product, scale, arena)
    }

    /// Returns the position and the value of the first digit in base 10,000, on which
    /// PostgreSQL's result scales depend.
    pub fn get_leading_group(self) -> (i32, i128) {
        let Some(exponent) = self.get_exponent() else {
            return (0, 0);
        };
        let weight = exponent.div_euclid(4);
        let Some((coefficient, scale)) = self.to_parts() else {
            let read_group = |digits: &str| {
                let group = digits.bytes().chain([b'0'; 3]).take(exponent.rem_euclid(4) as usize + 1);
                group.fold(0, |sum, digit| sum * 10 + i128::from(digit - b'0'))
            };
            return (weight, self.inspect_digits(read_group));
        };
        let shift = weight * 4 + i32::from(scale);
        let power = POWERS_OF_TEN[shift.unsigned_abs() as usize];
        (weight, if shift < 0 { coefficient.abs() * power } else { coefficient.abs() / power })
    }

    /// Returns the scale that gives 16 significant digits to a result with `integer_digits` digits
    /// before the decimal point, and is at least the scale of each of the `operands`.
    pub fn select_inexact_scale(operands: &[Self], integer_digits: i32) -> u32 {
        let scale = MIN_SIGNIFICANT_DIGITS.saturating_sub(integer_digits).max(0) as u32;
        operands.iter().map(|operand| operand.get_scale()).fold(scale, u32::max).min(MAX_INEXACT_SCALE)
    }

    /// Returns the scale of `self / divisor`.
    pub fn select_division_scale(self, divisor: Self) -> u32 {
        let ((weight, digit), (divisor_weight, divisor_digit)) =
            (self.get_leading_group(), divisor.get_leading_group());
        let quotient_weight = weight - divisor_weight - i32::from(digit <= divisor_digit);
        Self::select_inexact_scale(&[self, divisor], quotient_weight * 4)
    }

    /// Divides, with at least 16 significant digits and at least the scale of either operand.
    pub fn checked_div(self, divisor: Self, arena: &'a Arena) -> SqlResult<Self> {
        let scale = self.select_division_scale(divisor);
        if let Some(quotient) = self.divide_narrow(divisor, scale) {
            return Ok(quotient);
        }
        let Some((dividend, divisor, _)) = self.align_big(divisor) else { return Ok(Self::NAN) };
        Self::from_ratio(&dividend, &divisor, scale, arena)
    }

    fn divide_narrow(self, divisor: Self, scale: u32) -> Option<Self> {
        let (dividend, dividend_scale) = self.to_finite_parts()?;
        let (divisor, divisor_scale) = divisor.to_finite_parts().filter(|parts| parts.0 != 0)?;
        let dividend = shift_left(dividend, scale + u32::from(divisor_scale) - u32::from(dividend_scale))?;
        Self::fit_narrow(divide_rounded(dividend, divisor, Rounding::Nearest), scale)
    }

    /// Returns the quotient truncated to an integer.
    pub fn checked_integer_div(self, divisor: Self, arena: &'a Arena) -> SqlResult<Self> {
        let Some((dividend, divisor, _)) = self.align_big(divisor) else { return Ok(Self::NAN) };
        Self::from_big(&dividend.checked_div(&divisor).ok_or_else(report_division_by_zero)?, 0, arena)
    }

    /// Returns the remainder, which has the sign of the dividend.
    pub fn checked_rem(self, divisor: Self, arena: &'a Arena) -> SqlResult<Self> {
        match self.align_big(divisor) {
            None => Ok(Self::NAN),
            Some(_) if divisor.get_sign() == 0 => Err(report_division_by_zero()),
            Some((dividend, divisor, scale)) => Self::from_big(&(dividend % divisor), scale, arena),
        }
    }

    /// Rounds half away from zero to `scale` fractional digits. `scale` can be negative.
    pub fn round(self, scale: i64, arena: &'a Arena) -> SqlResult<Self> {
        self.round_with(scale, Rounding::Nearest, arena)
    }

    /// Rounds to `scale` fractional digits. `scale` can be negative.
    pub fn round_with(self, scale: i64, rounding: Rounding, arena: &'a Arena) -> SqlResult<Self> {
        if self.is_nan() {
            return Ok(self);
        }
        let scale = scale.clamp(-i64::from(Self::MAX_INTEGER_DIGITS + 1), Self::MAX_SCALE.into());
        let dropped_count = (i64::from(self.get_scale()) - scale).max(0) as u32;
        let result_scale = scale.max(0) as u32;
        let appended_count = result_scale + dropped_count - self.get_scale();
        let narrow = self.to_parts().and_then(|(coefficient, _)| {
            let kept = match dropped_count {
                0 => coefficient,
                _ => divide_rounded(coefficient, *POWERS_OF_TEN.get(dropped_count as usize)?, rounding),
            };
            Self::fit_narrow(shift_left(kept, appended_count)?, result_scale)
        });
        narrow.map(Ok).unwrap_or_else(|| {
            let kept = divide_rounded(self.to_coefficient(), compute_power_of_ten(dropped_count), rounding);
            Self::from_big(&(kept * compute_power_of_ten(appended_count)), result_scale, arena)
        })
    }

    /// Rounds to the scale of `numeric(precision, scale)` and checks the precision.
    #[inline]
    pub fn apply_modifier(self, precision: u16, scale: u8, arena: &'a Arena) -> SqlResult<Self> {
        let rounded = if self.get_scale() == u32::from(scale) { self } else { self.round(scale.into(), arena)? };
        let is_in_range = match (rounded.to_parts(), POWERS_OF_TEN.get(usize::from(precision))) {
            (Some((coefficient, _)), Some(limit)) => coefficient.abs() < *limit,
            _ => rounded.inspect_digits(str::len) <= precision.into(),
        };
        if is_in_range {
            return Ok(rounded);
        }
        let integer_digits = i32::from(precision) - i32::from(scale);
        Err(SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, "numeric field overflow").with_detail(format!(
            "A field with precision {precision}, scale {scale} must round to an absolute value less than 10^{integer_digits}."
        )))
    }
}
