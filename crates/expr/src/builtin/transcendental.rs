//! Roots, logarithms and powers of `numeric` values, with the result scales of PostgreSQL 15.
//!
//! Intermediate values are big integers, so results are the same on every platform. An estimate of
//! the result's magnitude determines its scale and the working precision.

use std::f64::consts::{LOG10_2, LOG10_E};

use num_bigint::BigInt;
use num_traits::{Signed, ToPrimitive};
use tidemark_repr::work::{ROW_WORK, charge_work};
use tidemark_repr::{
    Arena, Numeric, Rounding, SqlError, SqlResult, SqlState, compute_power_of_ten, report_numeric_overflow,
};

/// Digits beyond those of the result. They absorb the truncation errors of a series, and of the 2^31 factors
/// of an integer power, and leave about 20 for correct rounding.
const GUARD_DIGITS: i64 = 32;
/// The cost of a series grows with the cube of its precision. This covers the longest exponential, which has
/// 2,606 integer and 1,000 fractional digits.
const MAX_PRECISION_DIGITS: i64 = 5_000;
/// PostgreSQL's exponential overflows from this argument on, and is zero from its negation on.
const MAX_EXPONENT: f64 = 6_000.0;
/// PostgreSQL's constant, which is rounded up to 15 digits.
#[expect(clippy::approx_constant, reason = "the exact constant gives other scales")]
const ROUNDED_LOG10_E: f64 = 0.434_294_481_903_252;

/// A binary fixed-point format.
#[derive(Clone, Copy)]
struct FixedPoint {
    fraction_bits: u64,
}

impl FixedPoint {
    /// Creates the format for results with `digit_count` correct fractional digits.
    fn with_digits(digit_count: i64) -> SqlResult<Self> {
        if digit_count > MAX_PRECISION_DIGITS {
            let feature = format!("a logarithm or power that needs more than {MAX_PRECISION_DIGITS} digits");
            return Err(SqlError::unsupported(feature));
        }
        // 10/3 overestimates the bits per digit.
        Ok(Self { fraction_bits: (digit_count.max(0) + GUARD_DIGITS) as u64 * 10 / 3 })
    }

    fn get_one(self) -> BigInt {
        BigInt::from(1) << self.fraction_bits
    }

    /// Truncates toward zero, so that the terms of a series reach zero.
    fn multiply_values(self, left: &BigInt, right: &BigInt) -> BigInt {
        // A product allocates, and multiplies each pair of words.
        charge_work(2 * ROW_WORK + (left.bits() / 64) * (right.bits() / 64));
        let (sign, magnitude) = (left * right).into_parts();
        BigInt::from_biguint(sign, magnitude >> self.fraction_bits)
    }

    /// Returns `ln(2)`, which is `2 * atanh(1/3)`.
    fn compute_ln_2(self) -> BigInt {
        sum_atanh_series(self.get_one() / 3, |power| power / 9) * 2
    }

    /// Returns the logarithm of the magnitude of `value`, which is not zero.
    fn compute_logarithm(self, value: Numeric<'_>) -> BigInt {
        let (numerator, denominator) = value.to_ratio();
        let exponent = numerator.bits() as i64 - denominator.bits() as i64;
        // The ratio `m` of these is from 1/2 to 2, and `ln(m) = 2 * atanh((m - 1) / (m + 1))`.
        let (numerator, denominator) = (numerator.abs() << (-exponent).max(0), denominator << exponent.max(0));
        let argument = ((&numerator - &denominator) << self.fraction_bits) / (numerator + denominator);
        let square = self.multiply_values(&argument, &argument);
        sum_atanh_series(argument, |power| self.multiply_values(&power, &square)) * 2 + self.compute_ln_2() * exponent
    }

    /// Returns the numerator and the denominator of `e^exponent`, whose magnitude is below `MAX_EXPONENT`.
    fn compute_exponential(self, exponent: &BigInt) -> (BigInt, BigInt) {
        let ln_2 = self.compute_ln_2();
        let doubling_count = (exponent / &ln_2).to_i64().expect("the exponent is bounded");
        let remainder = exponent % ln_2;
        let (mut sum, mut term, mut index) = (BigInt::ZERO, self.get_one(), 1u32);
        while term.bits() > 0 {
            sum += &term;
            term = self.multiply_values(&term, &remainder) / index;
            index += 1;
        }
        (sum << doubling_count.max(0), self.get_one() << (-doubling_count).max(0))
    }
}

/// Returns `x + x^3/3 + x^5/5 + ...` for `power = x`.
fn sum_atanh_series(mut power: BigInt, multiply_by_square: impl Fn(BigInt) -> BigInt) -> BigInt {
    let (mut sum, mut divisor) = (BigInt::ZERO, 1u32);
    while power.bits() > 0 {
        sum += &power / divisor;
        power = multiply_by_square(power);
        divisor += 2;
    }
    sum
}

/// Returns `e^(factor * exponent)`. The `estimate` of that product and the `operands` determine the scale.
fn raise_e<'a>(
    compute_factor: impl Fn(FixedPoint) -> BigInt,
    exponent: Numeric<'a>,
    estimate: f64,
    operands: &[Numeric<'a>],
    arena: &'a Arena,
) -> SqlResult<Numeric<'a>> {
    let integer_digits = (estimate * ROUNDED_LOG10_E) as i32;
    let scale = Numeric::select_inexact_scale(operands, integer_digits);
    if estimate.abs() >= MAX_EXPONENT {
        return if estimate > 0.0 { Err(report_numeric_overflow()) } else { Numeric::ZERO.round(scale.into(), arena) };
    }
    let exponent_digits = i64::from(exponent.get_exponent().unwrap_or(0).max(0));
    let format = FixedPoint::with_digits(i64::from(scale.saturating_add_signed(integer_digits)) + exponent_digits)?;
    let product = compute_factor(format) * exponent.to_coefficient() / compute_power_of_ten(exponent.get_scale());
    let (numerator, denominator) = format.compute_exponential(&product);
    Numeric::from_ratio(&numerator, &denominator, scale, arena)
}

/// Returns the decimal logarithm of the magnitude of `value`, which is not zero, from its first two digits
/// in base 10,000, as PostgreSQL estimates it.
fn estimate_decimal_logarithm<'a>(value: Numeric<'a>, arena: &'a Arena) -> SqlResult<f64> {
    let scale = i64::from(1 - value.get_leading_group().0) * 4;
    Ok(approximate_decimal_logarithm(value.round_with(scale, Rounding::Truncate, arena)?))
}

/// Returns the decimal logarithm of the magnitude of `value`, to about ten fractional digits.
fn approximate_decimal_logarithm(value: Numeric<'_>) -> f64 {
    let magnitude = value.to_coefficient().abs();
    let shift = magnitude.bits().saturating_sub(64);
    pxfm::f_log10((magnitude >> shift).to_f64().unwrap_or(f64::NAN)) + shift as f64 * LOG10_2
        - f64::from(value.get_scale())
}

/// Returns the position of the first digit of `ln(value)`, as PostgreSQL estimates it.
fn estimate_logarithm_weight<'a>(value: Numeric<'a>, arena: &'a Arena) -> SqlResult<i32> {
    check_logarithm_argument(value.get_sign() as f64)?;
    let distance = value.checked_sub(1.into(), arena)?.abs(arena)?;
    if Some(distance) <= Numeric::from_parts(1, 1) {
        return Ok(distance.get_exponent().unwrap_or(0));
    }
    Ok(pxfm::f_log10((estimate_decimal_logarithm(value, arena)? / LOG10_E).abs()) as i32)
}

pub(super) fn check_logarithm_argument(value: f64) -> SqlResult<f64> {
    if value > 0.0 || value.is_nan() {
        return Ok(value);
    }
    let message = format!("cannot take logarithm of {}", if value == 0.0 { "zero" } else { "a negative number" });
    Err(SqlError::new(SqlState::INVALID_ARGUMENT_FOR_LOGARITHM, message))
}

pub(super) fn check_root_argument(value: f64) -> SqlResult<f64> {
    if value < 0.0 {
        let message = "cannot take square root of a negative number";
        return Err(SqlError::new(SqlState::INVALID_ARGUMENT_FOR_POWER_FUNCTION, message));
    }
    Ok(value)
}

pub(super) fn check_power_arguments(base: f64, exponent: f64, is_integer_exponent: bool) -> SqlResult<()> {
    let message = match base {
        0.0 if exponent < 0.0 => "zero raised to a negative power is undefined",
        ..0.0 if !is_integer_exponent => "a negative number raised to a non-integer power yields a complex result",
        _ => return Ok(()),
    };
    Err(SqlError::new(SqlState::INVALID_ARGUMENT_FOR_POWER_FUNCTION, message))
}

/// Returns the square root, rounded to `scale`.
pub(crate) fn compute_square_root<'a>(value: Numeric<'a>, scale: u32, arena: &'a Arena) -> SqlResult<Numeric<'a>> {
    if value.is_nan() {
        return Ok(value);
    }
    check_root_argument(value.get_sign() as f64)?;
    let (numerator, denominator) = value.to_ratio();
    let unit = compute_power_of_ten(scale + 1);
    Numeric::from_ratio(&(numerator * &unit * &unit / denominator).sqrt(), &unit, scale, arena)
}

pub(super) fn compute_natural_logarithm<'a>(value: Numeric<'a>, arena: &'a Arena) -> SqlResult<Numeric<'a>> {
    if value.is_nan() {
        return Ok(value);
    }
    let scale = Numeric::select_inexact_scale(&[value], estimate_logarithm_weight(value, arena)?);
    let format = FixedPoint::with_digits(scale.into())?;
    Numeric::from_ratio(&format.compute_logarithm(value), &format.get_one(), scale, arena)
}

pub(super) fn compute_logarithm<'a>(base: Numeric<'a>, value: Numeric<'a>, arena: &'a Arena) -> SqlResult<Numeric<'a>> {
    if base.is_nan() || value.is_nan() {
        return Ok(Numeric::NAN);
    }
    let base_weight = estimate_logarithm_weight(base, arena)?;
    let weight = estimate_logarithm_weight(value, arena)? - base_weight;
    let scale = Numeric::select_inexact_scale(&[base, value], weight);
    // A small divisor and a large quotient each magnify the errors of the two logarithms.
    let format = FixedPoint::with_digits(i64::from(scale) + i64::from(weight.max(0) - base_weight.min(0)))?;
    Numeric::from_ratio(&format.compute_logarithm(value), &format.compute_logarithm(base), scale, arena)
}

pub(super) fn compute_exponential<'a>(value: Numeric<'a>, arena: &'a Arena) -> SqlResult<Numeric<'a>> {
    if value.is_nan() { Ok(value) } else { raise_e(FixedPoint::get_one, value, value.to_float(), &[value], arena) }
}

pub(super) fn compute_power<'a>(base: Numeric<'a>, exponent: Numeric<'a>, arena: &'a Arena) -> SqlResult<Numeric<'a>> {
    if base.is_nan() || exponent.is_nan() {
        let is_one = base == 1.into() || exponent == Numeric::ZERO;
        return Ok(if is_one { 1.into() } else { Numeric::NAN });
    }
    let trimmed_exponent = exponent.trim_scale(arena)?;
    let whole_exponent = (trimmed_exponent.get_scale() == 0).then(|| trimmed_exponent.to_coefficient());
    check_power_arguments(base.get_sign() as f64, exponent.get_sign() as f64, whole_exponent.is_some())?;
    let magnitude = match whole_exponent.as_ref().and_then(BigInt::to_i32) {
        Some(power) => compute_integer_power(base.abs(arena)?, power, arena)?,
        None if base == Numeric::ZERO => Numeric::ZERO.round(Numeric::select_inexact_scale(&[], 0).into(), arena)?,
        None => {
            let estimate = estimate_power_logarithm(base.abs(arena)?, exponent, arena)?;
            raise_e(|format| format.compute_logarithm(base), exponent, estimate, &[base, exponent], arena)?
        }
    };
    let is_negative = base.get_sign() < 0 && whole_exponent.is_some_and(|power| power.bit(0));
    if is_negative { magnitude.negate(arena) } else { Ok(magnitude) }
}

/// Returns `ln(base) * exponent` from 8 digits of the logarithm, as PostgreSQL does. Their rounding decides the
/// scale of a result that is a power of ten, such as `100 ^ 0.5`.
fn estimate_power_logarithm<'a>(base: Numeric<'a>, exponent: Numeric<'a>, arena: &'a Arena) -> SqlResult<f64> {
    let scale = (8 - estimate_logarithm_weight(base, arena)?).max(0) as u32;
    let format = FixedPoint::with_digits(scale.into())?;
    let logarithm = Numeric::from_ratio(&format.compute_logarithm(base), &format.get_one(), scale, arena)?;
    Ok(logarithm.checked_mul(exponent, arena)?.round(scale.into(), arena)?.to_float())
}

/// Raises a `base` that is not negative by repeated squaring. The products are decimal, so that a result that
/// lies exactly between two values of its scale is computed without error and rounds away from zero.
fn compute_integer_power<'a>(base: Numeric<'a>, power: i32, arena: &'a Arena) -> SqlResult<Numeric<'a>> {
    let scale = Numeric::select_inexact_scale(&[base], 0);
    if power == 0 {
        return Numeric::from(1).round(scale.into(), arena);
    }
    // The logarithm of zero is negative infinity. The estimate is off by less than two digits.
    let integer_digits = (approximate_decimal_logarithm(base) * f64::from(power)) as i64;
    if integer_digits > i64::from(Numeric::MAX_INTEGER_DIGITS) + 2 {
        return Err(report_numeric_overflow());
    }
    if integer_digits < -i64::from(scale) - 2 {
        return Numeric::ZERO.round(scale.into(), arena);
    }
    let kept_digits = integer_digits + i64::from(scale) + GUARD_DIGITS;
    // Each value is a coefficient and a power of ten.
    let multiply = |left: &(BigInt, i64), right: &(BigInt, i64)| {
        let product = &left.0 * &right.0;
        let dropped_count = ((product.bits() as f64 * LOG10_2) as i64 - kept_digits).max(0);
        (product / compute_power_of_ten(dropped_count as u32), left.1 + right.1 + dropped_count)
    };
    let factor = (base.to_coefficient(), -i64::from(base.get_scale()));
    let mut result = factor.clone();
    for bit in (0..power.unsigned_abs().ilog2()).rev() {
        result = multiply(&result, &result);
        if power.unsigned_abs() >> bit & 1 == 1 {
            result = multiply(&result, &factor);
        }
    }
    let numerator = result.0 * compute_power_of_ten(result.1.max(0) as u32);
    let denominator = compute_power_of_ten((-result.1).max(0) as u32);
    let (numerator, denominator) = if power < 0 { (denominator, numerator) } else { (numerator, denominator) };
    Numeric::from_ratio(&numerator, &denominator, scale, arena)
}
