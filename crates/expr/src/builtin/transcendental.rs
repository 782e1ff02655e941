//! Roots, logarithms and powers of `numeric` values, with the result scales of PostgreSQL 15.
//!
//! Intermediate values are binary fixed-point integers, so results are the same on every platform.

use std::f64::consts::LOG10_E;
use std::sync::LazyLock;

use num_bigint::BigInt;
use num_traits::ToPrimitive;
use tidemark_repr::{Numeric, SqlError, SqlResult, SqlState, compute_power_of_ten};

/// 154 decimal digits, of which results keep at most 38.
const FRACTION_BITS: i64 = 512;
/// The exponential of a greater magnitude overflows or rounds to zero.
const MAX_EXPONENT: i64 = 1_000;
/// Integer powers up to this one are computed exactly.
const MAX_EXACT_POWER: u64 = 256;

static ONE: LazyLock<BigInt> = LazyLock::new(|| BigInt::from(1) << FRACTION_BITS);
static LN_2: LazyLock<BigInt> = LazyLock::new(|| sum_logarithm_series(&(&*ONE * 2)));

fn multiply_fixed_point(left: &BigInt, right: &BigInt) -> BigInt {
    left * right / &*ONE
}

fn convert_to_float(fixed: &BigInt) -> f64 {
    fixed.to_f64().unwrap_or(0.0) / 2f64.powi(FRACTION_BITS as i32)
}

/// Returns `ln(value)` for a `value` from 1/2 to 2, as `2 * atanh((value - 1) / (value + 1))`.
fn sum_logarithm_series(value: &BigInt) -> BigInt {
    let mut power = ((value - &*ONE) << FRACTION_BITS) / (value + &*ONE);
    let square = multiply_fixed_point(&power, &power);
    let mut sum = BigInt::ZERO;
    for divisor in (1..FRACTION_BITS).step_by(2) {
        sum += &power / divisor;
        power = multiply_fixed_point(&power, &square);
    }
    sum * 2
}

fn compute_fixed_logarithm(value: Numeric) -> SqlResult<BigInt> {
    check_logarithm_argument(value.get_sign() as f64)?;
    let (numerator, denominator) = value.to_ratio();
    let exponent = numerator.bits() as i64 - denominator.bits() as i64;
    let mantissa = (numerator << (FRACTION_BITS - exponent)) / denominator;
    Ok(sum_logarithm_series(&mantissa) + &*LN_2 * exponent)
}

/// Returns `e^exponent`, with a scale that is at least that of each of the `operands`.
fn finish_exponential(exponent: BigInt, operands: [Numeric; 2], fixed_scale: Option<u32>) -> SqlResult<Numeric> {
    let exponent = exponent.clamp(&*ONE * -MAX_EXPONENT, &*ONE * MAX_EXPONENT);
    let integer_digits = (convert_to_float(&exponent) * LOG10_E) as i32;
    let scale = operands[0].select_inexact_scale(integer_digits).max(operands[1].get_scale());
    let (doublings, remainder) = ((&exponent / &*LN_2).to_i64().unwrap_or(0), exponent % &*LN_2);
    let (mut sum, mut term) = (BigInt::ZERO, ONE.clone());
    for divisor in 1..FRACTION_BITS / 4 {
        sum += &term;
        term = multiply_fixed_point(&term, &remainder) / divisor;
    }
    Numeric::from_ratio(&(sum << doublings.max(0)), &(&*ONE << (-doublings).max(0)), fixed_scale.unwrap_or(scale))
}

/// Returns the position of the first digit of a `logarithm` of `value`, as PostgreSQL estimates it.
fn estimate_logarithm_weight(value: Numeric, logarithm: &BigInt) -> SqlResult<i32> {
    let distance = value.checked_sub(1.into())?.abs();
    if distance.checked_mul(10.into())? <= 1.into() {
        let (coefficient, scale) = distance.to_parts();
        return Ok(coefficient.checked_ilog10().map_or(0, |digits| digits as i32 - i32::from(scale)));
    }
    Ok(convert_to_float(logarithm).abs().log10() as i32)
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
pub(crate) fn compute_square_root(value: Numeric, scale: u32) -> SqlResult<Numeric> {
    if value.is_nan() {
        return Ok(value);
    }
    check_root_argument(value.get_sign() as f64)?;
    let (numerator, denominator) = value.to_ratio();
    let unit = compute_power_of_ten(scale + 1);
    Numeric::from_ratio(&(numerator * &unit * &unit / denominator).sqrt(), &unit, scale)
}

pub(super) fn compute_natural_logarithm(value: Numeric) -> SqlResult<Numeric> {
    if value.is_nan() {
        return Ok(value);
    }
    let logarithm = compute_fixed_logarithm(value)?;
    Numeric::from_ratio(&logarithm, &ONE, value.select_inexact_scale(estimate_logarithm_weight(value, &logarithm)?))
}

pub(super) fn compute_logarithm(base: Numeric, value: Numeric) -> SqlResult<Numeric> {
    if base.is_nan() || value.is_nan() {
        return Ok(Numeric::NAN);
    }
    let (divisor, dividend) = (compute_fixed_logarithm(base)?, compute_fixed_logarithm(value)?);
    let weight = estimate_logarithm_weight(value, &dividend)? - estimate_logarithm_weight(base, &divisor)?;
    Numeric::from_ratio(&dividend, &divisor, value.select_inexact_scale(weight).max(base.get_scale()))
}

pub(super) fn compute_exponential(value: Numeric) -> SqlResult<Numeric> {
    if value.is_nan() {
        return Ok(value);
    }
    let (numerator, denominator) = value.to_ratio();
    finish_exponential((numerator << FRACTION_BITS) / denominator, [value, value], None)
}

pub(super) fn compute_power(base: Numeric, exponent: Numeric) -> SqlResult<Numeric> {
    if base.is_nan() || exponent.is_nan() {
        let is_one = base == 1.into() || exponent == Numeric::ZERO;
        return Ok(if is_one { 1.into() } else { Numeric::NAN });
    }
    let (whole_exponent, fraction_digits) = exponent.trim_scale().to_parts();
    check_power_arguments(base.get_sign() as f64, exponent.get_sign() as f64, fraction_digits == 0)?;
    let integer_exponent = i32::try_from(whole_exponent).ok().filter(|_| fraction_digits == 0);
    let integer_scale = base.select_inexact_scale(0);
    if let Some(power) = integer_exponent.filter(|power| u64::from(power.unsigned_abs()) <= MAX_EXACT_POWER) {
        let (numerator, denominator) = base.to_ratio();
        let (numerator, denominator) = if power < 0 { (denominator, numerator) } else { (numerator, denominator) };
        let power = power.unsigned_abs();
        return Numeric::from_ratio(&numerator.pow(power), &denominator.pow(power), integer_scale);
    }
    if base == Numeric::ZERO {
        return Numeric::ZERO.round(16);
    }
    let (numerator, denominator) = exponent.to_ratio();
    let logarithm = compute_fixed_logarithm(base.abs())? * numerator / denominator;
    let magnitude = finish_exponential(logarithm, [base, exponent], integer_exponent.map(|_| integer_scale))?;
    Ok(if base.get_sign() < 0 && whole_exponent % 2 != 0 { magnitude.negate() } else { magnitude })
}
