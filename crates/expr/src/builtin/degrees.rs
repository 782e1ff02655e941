//! Trigonometric functions of degrees. As in PostgreSQL, each is scaled to be exact at the multiples of 30 or 45 degrees.

use super::math::map_float;
use super::{Definition, define};

pub(super) const TABLE: &[Definition] = &[
    define("sind(float8) -> float8", |call| map_float(call, |angle| compute_sine_and_cosine(angle).0)),
    define("cosd(float8) -> float8", |call| map_float(call, |angle| compute_sine_and_cosine(angle).1)),
    define("tand(float8) -> float8", |call| {
        map_float(call, |angle| compute_ratio(angle, |(sine, cosine)| sine / cosine))
    }),
    define("cotd(float8) -> float8", |call| {
        map_float(call, |angle| compute_ratio(angle, |(sine, cosine)| cosine / sine))
    }),
    define("asind(float8) -> float8", |call| {
        map_float(call, |value| compute_inverse_angles(value.abs()).0.copysign(value))
    }),
    define("acosd(float8) -> float8", |call| {
        map_float(call, |value| {
            if value < 0.0 { 90.0 + compute_inverse_angles(-value).0 } else { compute_inverse_angles(value).1 }
        })
    }),
    define("atand(float8) -> float8", |call| map_float(call, |value| convert_arc_tangent(pxfm::f_atan(value)))),
    define("atan2d(float8, float8) -> float8", |call| {
        Ok(convert_arc_tangent(pxfm::f_atan2(call.get_float(0)?, call.get_float(1)?)).into())
    }),
];

/// Returns the sine of an `angle` from 0 to 30 degrees.
fn compute_small_sine(angle: f64) -> f64 {
    pxfm::f_sin(angle.to_radians()) / pxfm::f_sin(30f64.to_radians()) / 2.0
}

/// Returns the cosine of an `angle` from 0 to 60 degrees.
fn compute_large_cosine(angle: f64) -> f64 {
    1.0 - (1.0 - pxfm::f_cos(angle.to_radians())) / (1.0 - pxfm::f_cos(60f64.to_radians())) / 2.0
}

fn compute_sine_and_cosine(angle: f64) -> (f64, f64) {
    let (mut angle, mut sine_sign, mut cosine_sign) = (angle % 360.0, 1.0, 1.0);
    if angle < 0.0 {
        (angle, sine_sign) = (-angle, -sine_sign);
    }
    if angle > 180.0 {
        (angle, sine_sign) = (360.0 - angle, -sine_sign);
    }
    if angle > 90.0 {
        (angle, cosine_sign) = (180.0 - angle, -cosine_sign);
    }
    let sine = if angle <= 30.0 { compute_small_sine(angle) } else { compute_large_cosine(90.0 - angle) };
    let cosine = if angle <= 60.0 { compute_large_cosine(angle) } else { compute_small_sine(90.0 - angle) };
    (sine_sign * sine, cosine_sign * cosine)
}

/// Returns the tangent or the cotangent, which is never a negative zero.
fn compute_ratio(angle: f64, divide: fn((f64, f64)) -> f64) -> f64 {
    divide(compute_sine_and_cosine(angle)) / divide(compute_sine_and_cosine(45.0)) + 0.0
}

/// Returns the arc sine and the arc cosine of a `value` that is not negative.
fn compute_inverse_angles(value: f64) -> (f64, f64) {
    if value <= 0.5 {
        let arc_sine = pxfm::f_asin(value) / pxfm::f_asin(0.5) * 30.0;
        return (arc_sine, 90.0 - arc_sine);
    }
    let arc_cosine = pxfm::f_acos(value) / pxfm::f_acos(0.5) * 60.0;
    (90.0 - arc_cosine, arc_cosine)
}

fn convert_arc_tangent(radians: f64) -> f64 {
    radians / std::f64::consts::FRAC_PI_4 * 45.0
}
