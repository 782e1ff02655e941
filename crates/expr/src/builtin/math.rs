//! Mathematical functions.
//!
//! The transcendental methods of `f64` call the machine's C library, so the replicas of a view could differ. `pxfm` rounds
//! correctly, which glibc nearly always does too. Its hyperbolic functions do not, and are closer to those of `libm`.

use std::f64::consts::PI;

use tidemark_repr::{Datum, Numeric, Rounding, ScalarType, SqlError, SqlResult, SqlState, check_integer};

use super::arithmetic::{check_float, combine_numerics, map_numeric};
use super::transcendental::{
    check_logarithm_argument, check_power_arguments, check_root_argument, compute_exponential, compute_logarithm,
    compute_natural_logarithm, compute_power, compute_square_root,
};
use super::{Call, Definition, define, define_volatile};

pub(super) const TABLE: &[Definition] = &[
    define("round(numeric) -> numeric", |call| round_numeric(call, Rounding::Nearest)),
    define("round(numeric, int4) -> numeric", |call| round_numeric(call, Rounding::Nearest)),
    define("trunc(numeric) -> numeric", |call| round_numeric(call, Rounding::Truncate)),
    define("trunc(numeric, int4) -> numeric", |call| round_numeric(call, Rounding::Truncate)),
    define("floor(numeric) -> numeric", |call| round_numeric(call, Rounding::Floor)),
    define("ceil(numeric) -> numeric", |call| round_numeric(call, Rounding::Ceiling)),
    define("ceiling(numeric) -> numeric", |call| round_numeric(call, Rounding::Ceiling)),
    define("round(float8) -> float8", |call| map_float(call, f64::round_ties_even)),
    define("trunc(float8) -> float8", |call| map_float(call, f64::trunc)),
    define("floor(float8) -> float8", |call| map_float(call, f64::floor)),
    define("ceil(float8) -> float8", |call| map_float(call, f64::ceil)),
    define("ceiling(float8) -> float8", |call| map_float(call, f64::ceil)),
    define("sign(float8) -> float8", |call| {
        map_float(call, |value| f64::from(i8::from(value > 0.0) - i8::from(value < 0.0)))
    }),
    define("sign(numeric) -> numeric", |call| {
        let value = call.get_numeric(0)?;
        Ok(if value.is_nan() { value } else { value.get_sign().into() }.into())
    }),
    define("scale(numeric) -> int4", |call| {
        Ok(Some(call.get_numeric(0)?).filter(|value| !value.is_nan()).map(Numeric::get_scale).into())
    }),
    define("trim_scale(numeric) -> numeric", |call| map_numeric(call, Numeric::trim_scale)),
    define("sqrt(float8) -> float8", |call| Ok(check_root_argument(call.get_float(0)?)?.sqrt().into())),
    define("|/(float8) -> float8", |call| Ok(check_root_argument(call.get_float(0)?)?.sqrt().into())),
    define("sqrt(numeric) -> numeric", |call| {
        let value = call.get_numeric(0)?;
        let scale = Numeric::select_inexact_scale(&[value], value.get_leading_group().0 * 2 + 1);
        Ok(compute_square_root(value, scale, call.arena)?.into())
    }),
    define("cbrt(float8) -> float8", |call| map_float(call, pxfm::f_cbrt)),
    define("||/(float8) -> float8", |call| map_float(call, pxfm::f_cbrt)),
    define("exp(float8) -> float8", |call| {
        let value = call.get_float(0)?;
        Ok(check_float(pxfm::f_exp(value), value.is_infinite(), value.is_infinite())?.into())
    }),
    define("exp(numeric) -> numeric", |call| map_numeric(call, compute_exponential)),
    define("ln(float8) -> float8", |call| Ok(pxfm::f_log(check_logarithm_argument(call.get_float(0)?)?).into())),
    define("ln(numeric) -> numeric", |call| map_numeric(call, compute_natural_logarithm)),
    define("log(float8) -> float8", |call| Ok(pxfm::f_log10(check_logarithm_argument(call.get_float(0)?)?).into())),
    define("log10(float8) -> float8", |call| Ok(pxfm::f_log10(check_logarithm_argument(call.get_float(0)?)?).into())),
    define("log(numeric) -> numeric", compute_decimal_logarithm),
    define("log10(numeric) -> numeric", compute_decimal_logarithm),
    define("log(numeric, numeric) -> numeric", |call| combine_numerics(call, compute_logarithm)),
    define("^(float8, float8) -> float8", raise_float),
    define("pow(float8, float8) -> float8", raise_float),
    define("power(float8, float8) -> float8", raise_float),
    define("^(numeric, numeric) -> numeric", raise_numeric),
    define("pow(numeric, numeric) -> numeric", raise_numeric),
    define("power(numeric, numeric) -> numeric", raise_numeric),
    define("pi() -> float8", |_| Ok(PI.into())),
    define("degrees(float8) -> float8", |call| convert_angle(call, |value| value / (PI / 180.0))),
    define("radians(float8) -> float8", |call| convert_angle(call, f64::to_radians)),
    define("sin(float8) -> float8", |call| map_float(call, pxfm::f_sin)),
    define("cos(float8) -> float8", |call| map_float(call, pxfm::f_cos)),
    define("tan(float8) -> float8", |call| map_float(call, pxfm::f_tan)),
    define("cot(float8) -> float8", |call| map_float(call, |value| pxfm::f_tan(value).recip())),
    define("asin(float8) -> float8", |call| map_float(call, pxfm::f_asin)),
    define("acos(float8) -> float8", |call| map_float(call, pxfm::f_acos)),
    define("atan(float8) -> float8", |call| map_float(call, pxfm::f_atan)),
    define("atan2(float8, float8) -> float8", |call| Ok(pxfm::f_atan2(call.get_float(0)?, call.get_float(1)?).into())),
    define("sinh(float8) -> float8", |call| map_float(call, libm::sinh)),
    define("cosh(float8) -> float8", |call| map_float(call, libm::cosh)),
    define("tanh(float8) -> float8", |call| map_float(call, libm::tanh)),
    define("gcd(int4, int4) -> int4", |call| check_integer(compute_gcd(call)?.try_into().ok(), ScalarType::Int4)),
    define("gcd(int8, int8) -> int8", |call| check_integer(compute_gcd(call)?.try_into().ok(), ScalarType::Int8)),
    define("lcm(int4, int4) -> int4", |call| check_integer(compute_lcm(call)?, ScalarType::Int4)),
    define("lcm(int8, int8) -> int8", |call| check_integer(compute_lcm(call)?, ScalarType::Int8)),
    define("width_bucket(float8, float8, float8, int4) -> int4", |call| {
        let [value, low, high] = [call.get_float(0)?, call.get_float(1)?, call.get_float(2)?];
        select_bucket(call, value.is_nan() || !high.is_finite() || !low.is_finite(), |count| {
            let bucket = count as f64 * (value - low) / (high - low) + 1.0;
            Ok(bucket.is_finite().then_some(bucket as i64))
        })
    }),
    define("width_bucket(numeric, numeric, numeric, int4) -> int4", |call| {
        let [value, low, high] = [call.get_numeric(0)?, call.get_numeric(1)?, call.get_numeric(2)?];
        select_bucket(call, value.is_nan() || low.is_nan() || high.is_nan(), |count| {
            let arena = call.arena;
            let scaled = value.checked_sub(low, arena)?.checked_mul(count.into(), arena)?;
            // As in PostgreSQL, the quotient is rounded to its scale before it is truncated.
            let quotient = scaled.checked_div(high.checked_sub(low, arena)?, arena)?;
            Ok(quotient.round_with(0, Rounding::Floor, arena)?.to_integer().map(|index| index + 1))
        })
    }),
    define_volatile("random() -> float8", |_| Ok(rand::random::<f64>().into())),
];

fn round_numeric<'a>(call: &Call<'a, '_>, rounding: Rounding) -> SqlResult<Datum<'a>> {
    Ok(call.get_numeric(0)?.round_with(call.get_int_or(1, 0), rounding, call.arena)?.into())
}

/// Applies `operation`, and refuses an argument outside its domain.
fn map_float<'a>(call: &Call<'a, '_>, operation: fn(f64) -> f64) -> SqlResult<Datum<'a>> {
    let value = call.get_float(0)?;
    match operation(value) {
        result if result.is_nan() && !value.is_nan() => {
            Err(SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, "input is out of range"))
        }
        result => Ok(result.into()),
    }
}

fn raise_float<'a>(call: &Call<'a, '_>) -> SqlResult<Datum<'a>> {
    let (base, exponent) = (call.get_float(0)?, call.get_float(1)?);
    check_power_arguments(base, exponent, exponent.is_nan() || exponent.floor() == exponent)?;
    let has_infinity = base.is_infinite() || exponent.is_infinite();
    Ok(check_float(pxfm::f_pow(base, exponent), has_infinity, has_infinity || base == 0.0)?.into())
}

fn raise_numeric<'a>(call: &Call<'a, '_>) -> SqlResult<Datum<'a>> {
    combine_numerics(call, compute_power)
}

fn compute_decimal_logarithm<'a>(call: &Call<'a, '_>) -> SqlResult<Datum<'a>> {
    map_numeric(call, |value, arena| compute_logarithm(10.into(), value, arena))
}

/// Applies a `conversion` that multiplies by a constant, and refuses overflow and underflow.
fn convert_angle<'a>(call: &Call<'a, '_>, conversion: fn(f64) -> f64) -> SqlResult<Datum<'a>> {
    let angle = call.get_float(0)?;
    check_float(conversion(angle), angle.is_infinite(), angle == 0.0).map(Datum::Float)
}

fn compute_gcd(call: &Call<'_, '_>) -> SqlResult<u64> {
    let (mut left, mut right) = (call.get_int(0)?.unsigned_abs(), call.get_int(1)?.unsigned_abs());
    while right != 0 {
        (left, right) = (right, left % right);
    }
    Ok(left)
}

fn compute_lcm(call: &Call<'_, '_>) -> SqlResult<Option<i64>> {
    let product = i128::from(call.get_int(0)?) * i128::from(call.get_int(1)?);
    Ok((product.abs() / i128::from(compute_gcd(call)?.max(1))).try_into().ok())
}

/// Implements `width_bucket`. `find_bucket` returns the bucket of a value within the bounds, unless it overflows.
fn select_bucket<'a>(
    call: &Call<'a, '_>,
    is_invalid: bool,
    find_bucket: impl Fn(i64) -> SqlResult<Option<i64>>,
) -> SqlResult<Datum<'a>> {
    let (value, low, high, count) = (call.get_datum(0), call.get_datum(1), call.get_datum(2), call.get_int(3)?);
    if is_invalid || count <= 0 || low == high {
        let message = "width_bucket requires a positive count, different finite bounds and an operand that is not NaN";
        return Err(SqlError::new(SqlState::INVALID_ARGUMENT_FOR_WIDTH_BUCKET_FUNCTION, message));
    }
    let direction = low.cmp(&high);
    let bucket = match () {
        () if value.cmp(&low) == direction => Some(0),
        () if value.cmp(&high) != direction => Some(count + 1),
        () => find_bucket(count)?,
    };
    check_integer(bucket, ScalarType::Int4)
}
