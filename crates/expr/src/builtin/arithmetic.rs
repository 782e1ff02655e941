//! Arithmetic and bitwise operators. Overflow is an error in the result type, as in PostgreSQL.

use tidemark_repr::{
    Arena, Datum, Numeric, ScalarType, SqlError, SqlResult, SqlState, check_integer, report_division_by_zero,
};

use super::{Call, Definition, define};

macro_rules! define_integer_operators {
    ($name:literal, $scalar_type:expr, $width:ty) => {
        &[
            define(concat!("+(", $name, ", ", $name, ") -> ", $name), |call| {
                check_integer(call.get_int(0)?.checked_add(call.get_int(1)?), $scalar_type)
            }),
            define(concat!("-(", $name, ", ", $name, ") -> ", $name), |call| {
                check_integer(call.get_int(0)?.checked_sub(call.get_int(1)?), $scalar_type)
            }),
            define(concat!("*(", $name, ", ", $name, ") -> ", $name), |call| {
                check_integer(call.get_int(0)?.checked_mul(call.get_int(1)?), $scalar_type)
            }),
            define(concat!("/(", $name, ", ", $name, ") -> ", $name), |call| {
                check_integer(call.get_int(0)?.checked_div(get_divisor(call)?), $scalar_type)
            }),
            define(concat!("%(", $name, ", ", $name, ") -> ", $name), compute_remainder),
            define(concat!("mod(", $name, ", ", $name, ") -> ", $name), compute_remainder),
            define(concat!("+(", $name, ") -> ", $name), return_first_argument),
            define(concat!("-(", $name, ") -> ", $name), |call| {
                check_integer(call.get_int(0)?.checked_neg(), $scalar_type)
            }),
            define(concat!("@(", $name, ") -> ", $name), |call| {
                check_integer(call.get_int(0)?.checked_abs(), $scalar_type)
            }),
            define(concat!("abs(", $name, ") -> ", $name), |call| {
                check_integer(call.get_int(0)?.checked_abs(), $scalar_type)
            }),
            define(concat!("&(", $name, ", ", $name, ") -> ", $name), |call| {
                Ok((call.get_int(0)? & call.get_int(1)?).into())
            }),
            define(concat!("|(", $name, ", ", $name, ") -> ", $name), |call| {
                Ok((call.get_int(0)? | call.get_int(1)?).into())
            }),
            define(concat!("#(", $name, ", ", $name, ") -> ", $name), |call| {
                Ok((call.get_int(0)? ^ call.get_int(1)?).into())
            }),
            define(concat!("~(", $name, ") -> ", $name), |call| Ok((!call.get_int(0)?).into())),
            define(concat!("<<(", $name, ", int4) -> ", $name), |call| {
                Ok(((call.get_int(0)? << get_shift(call, <$width>::BITS)?) as $width).into())
            }),
            define(concat!(">>(", $name, ", int4) -> ", $name), |call| {
                Ok((call.get_int(0)? >> get_shift(call, <$width>::BITS)?).into())
            }),
        ]
    };
}

macro_rules! define_float_operators {
    ($operands:literal, $result:literal, $finish:expr) => {
        &[
            define(concat!("+(", $operands, ") -> ", $result), |call| {
                $finish(add_floats(call, 1.0)?).map(Datum::Float)
            }),
            define(concat!("-(", $operands, ") -> ", $result), |call| {
                $finish(add_floats(call, -1.0)?).map(Datum::Float)
            }),
            define(concat!("*(", $operands, ") -> ", $result), |call| {
                $finish(multiply_floats(call)?).map(Datum::Float)
            }),
            define(concat!("/(", $operands, ") -> ", $result), |call| $finish(divide_floats(call)?).map(Datum::Float)),
        ]
    };
}

pub(super) const TABLES: &[&[Definition]] = &[
    define_integer_operators!("int2", ScalarType::Int2, i16),
    define_integer_operators!("int4", ScalarType::Int4, i32),
    define_integer_operators!("int8", ScalarType::Int8, i64),
    define_float_operators!("float4, float4", "float4", narrow_float),
    define_float_operators!("float4, float8", "float8", Ok),
    define_float_operators!("float8, float4", "float8", Ok),
    define_float_operators!("float8, float8", "float8", Ok),
    &[
        define("+(float4) -> float4", return_first_argument),
        define("+(float8) -> float8", return_first_argument),
        define("-(float4) -> float4", |call| Ok((-call.get_float(0)?).into())),
        define("-(float8) -> float8", |call| Ok((-call.get_float(0)?).into())),
        define("@(float4) -> float4", |call| Ok(call.get_float(0)?.abs().into())),
        define("@(float8) -> float8", |call| Ok(call.get_float(0)?.abs().into())),
        define("abs(float4) -> float4", |call| Ok(call.get_float(0)?.abs().into())),
        define("abs(float8) -> float8", |call| Ok(call.get_float(0)?.abs().into())),
        define("+(numeric) -> numeric", return_first_argument),
        define("-(numeric) -> numeric", |call| map_numeric(call, Numeric::negate)),
        define("@(numeric) -> numeric", |call| map_numeric(call, Numeric::abs)),
        define("abs(numeric) -> numeric", |call| map_numeric(call, Numeric::abs)),
        define("+(numeric, numeric) -> numeric", |call| combine_numerics(call, Numeric::checked_add)),
        define("-(numeric, numeric) -> numeric", |call| combine_numerics(call, Numeric::checked_sub)),
        define("*(numeric, numeric) -> numeric", |call| combine_numerics(call, Numeric::checked_mul)),
        define("/(numeric, numeric) -> numeric", |call| combine_numerics(call, Numeric::checked_div)),
        define("%(numeric, numeric) -> numeric", |call| combine_numerics(call, Numeric::checked_rem)),
        define("mod(numeric, numeric) -> numeric", |call| combine_numerics(call, Numeric::checked_rem)),
        define("div(numeric, numeric) -> numeric", |call| combine_numerics(call, Numeric::checked_integer_div)),
    ],
];

#[inline]
pub(super) fn map_numeric<'a>(
    call: &Call<'a, '_>,
    operation: impl FnOnce(Numeric<'a>, &'a Arena) -> SqlResult<Numeric<'a>>,
) -> SqlResult<Datum<'a>> {
    operation(call.get_numeric(0)?, call.arena).map(Datum::Numeric)
}

#[inline]
pub(super) fn combine_numerics<'a>(
    call: &Call<'a, '_>,
    operation: impl FnOnce(Numeric<'a>, Numeric<'a>, &'a Arena) -> SqlResult<Numeric<'a>>,
) -> SqlResult<Datum<'a>> {
    operation(call.get_numeric(0)?, call.get_numeric(1)?, call.arena).map(Datum::Numeric)
}

fn return_first_argument<'a>(call: &Call<'a, '_>) -> SqlResult<Datum<'a>> {
    Ok(call.get_datum(0))
}

fn get_divisor(call: &Call<'_, '_>) -> SqlResult<i64> {
    Some(call.get_int(1)?).filter(|divisor| *divisor != 0).ok_or_else(report_division_by_zero)
}

/// Reduces the shift count as C does, where `smallint` is widened to 32 bits first.
fn get_shift(call: &Call<'_, '_>, bit_count: u32) -> SqlResult<u32> {
    Ok(call.get_int(1)? as u32 % bit_count.max(32))
}

fn compute_remainder<'a>(call: &Call<'a, '_>) -> SqlResult<Datum<'a>> {
    Ok(call.get_int(0)?.wrapping_rem(get_divisor(call)?).into())
}

pub(crate) fn report_float_overflow() -> SqlError {
    SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, "value out of range: overflow")
}

/// Refuses an infinite or zero `result` that the operands do not explain.
pub(super) fn check_float(result: f64, allows_infinity: bool, allows_zero: bool) -> SqlResult<f64> {
    if result.is_infinite() && !allows_infinity {
        return Err(report_float_overflow());
    }
    if result == 0.0 && !allows_zero {
        return Err(SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, "value out of range: underflow"));
    }
    Ok(result)
}

/// Rounds to single precision.
pub(crate) fn narrow_float(value: f64) -> SqlResult<f64> {
    check_float(f64::from(value as f32), value.is_infinite(), value == 0.0)
}

fn add_floats(call: &Call<'_, '_>, sign: f64) -> SqlResult<f64> {
    let (left, right) = (call.get_float(0)?, call.get_float(1)?);
    check_float(left + sign * right, left.is_infinite() || right.is_infinite(), true)
}

fn multiply_floats(call: &Call<'_, '_>) -> SqlResult<f64> {
    let (left, right) = (call.get_float(0)?, call.get_float(1)?);
    check_float(left * right, left.is_infinite() || right.is_infinite(), left == 0.0 || right == 0.0)
}

fn divide_floats(call: &Call<'_, '_>) -> SqlResult<f64> {
    let (left, right) = (call.get_float(0)?, call.get_float(1)?);
    if right == 0.0 && !left.is_nan() {
        return Err(report_division_by_zero());
    }
    check_float(left / right, left.is_infinite(), left == 0.0 || right.is_infinite())
}
