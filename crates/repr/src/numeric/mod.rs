//! Decimal numbers with PostgreSQL's range and scale rules.
//!
//! A value of at most 38 digits and a scale of at most 200 is *narrow*: an `i128` coefficient and a scale,
//! on which arithmetic does not allocate. Every other value is *wide*: its decimal text, borrowed from a row
//! or an [`Arena`]. Each value has exactly one form, so identical values have identical bytes in a row.

mod arithmetic;
mod text;

use std::cmp::Ordering;

use num_bigint::BigInt;
use num_traits::{Signed, ToPrimitive};

pub use arithmetic::{Rounding, report_division_by_zero};
pub(crate) use text::{DecimalLiteral, MAX_LITERAL_DIGITS, write_decimal_text};

use crate::work::{Work, charge_work};
use crate::{Arena, SqlError, SqlResult, SqlState};

const MAX_NARROW_DIGITS: usize = 38;
const MAX_NARROW_SCALE: u8 = 200;
const NAN_SCALE: u8 = u8::MAX;

const POWERS_OF_TEN: [i128; MAX_NARROW_DIGITS + 1] = {
    let mut powers = [1; MAX_NARROW_DIGITS + 1];
    let mut exponent = 1;
    while exponent < powers.len() {
        powers[exponent] = powers[exponent - 1] * 10;
        exponent += 1;
    }
    powers
};

/// A decimal number or NaN. Comparisons ignore the scale, and NaN is the greatest value.
#[derive(Clone, Copy)]
pub struct Numeric<'a>(Form<'a>);

// Both forms are packed, so that a `Datum` has 24 bytes and a tag that needs no decoding.
#[derive(Clone, Copy)]
enum Form<'a> {
    Narrow(Narrow),
    Wide(Wide<'a>),
}

#[derive(Clone, Copy)]
#[repr(C, packed)]
struct Narrow {
    coefficient: i128,
    scale: u8,
}

#[derive(Clone, Copy)]
#[repr(C, packed)]
struct Wide<'a> {
    text: &'a str,
}

const _: () = assert!(size_of::<crate::Datum<'_>>() == 24);

/// Creates the error for a value beyond the range of `numeric`.
#[cold]
pub fn report_numeric_overflow() -> SqlError {
    SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, "value overflows numeric format").with_detail(format!(
        "A numeric value has at most {} digits before the decimal point and {} after it.",
        Numeric::MAX_INTEGER_DIGITS,
        Numeric::MAX_SCALE
    ))
}

/// Accounts for building a number of `digit_count` digits, which takes 2 ms for the 131,072 digits of the largest.
fn charge_digits(digit_count: Work) {
    charge_work(digit_count + digit_count * digit_count / 4096);
}

/// Returns `10^exponent`, and charges for it.
pub fn compute_power_of_ten(exponent: u32) -> BigInt {
    charge_digits(exponent.into());
    BigInt::from(10).pow(exponent)
}

#[inline]
fn shift_left(coefficient: i128, digit_count: u32) -> Option<i128> {
    coefficient.checked_mul(*POWERS_OF_TEN.get(digit_count as usize)?)
}

impl<'a> Numeric<'a> {
    /// Zero with scale 0.
    pub const ZERO: Self = Self::new_narrow(0, 0);
    /// Not a number.
    pub const NAN: Self = Self::new_narrow(0, NAN_SCALE);
    /// PostgreSQL's limit on the digits before the decimal point.
    pub const MAX_INTEGER_DIGITS: u32 = 131_072;
    /// PostgreSQL's limit on the digits after the decimal point.
    pub const MAX_SCALE: u32 = 16_383;

    #[inline]
    const fn new_narrow(coefficient: i128, scale: u8) -> Self {
        Self(Form::Narrow(Narrow { coefficient, scale }))
    }

    /// Creates `coefficient / 10^scale` if that is narrow. This inverts `to_parts`.
    #[inline]
    pub fn from_parts(coefficient: i128, scale: u8) -> Option<Self> {
        Self::fit_narrow(coefficient, scale.into()).or(((coefficient, scale) == (0, NAN_SCALE)).then_some(Self::NAN))
    }

    #[inline]
    fn fit_narrow(coefficient: i128, scale: u32) -> Option<Self> {
        let is_narrow =
            scale <= MAX_NARROW_SCALE.into() && coefficient.unsigned_abs() < POWERS_OF_TEN[MAX_NARROW_DIGITS] as u128;
        is_narrow.then_some(Self::new_narrow(coefficient, scale as u8))
    }

    /// Returns the coefficient and the scale of a narrow value. Those of NaN are 0 and 255.
    #[inline]
    pub fn to_parts(self) -> Option<(i128, u8)> {
        match self.0 {
            Form::Narrow(Narrow { coefficient, scale }) => Some((coefficient, scale)),
            Form::Wide(_) => None,
        }
    }

    /// Returns the coefficient and the scale of a narrow value that is not NaN.
    #[inline]
    pub fn to_finite_parts(self) -> Option<(i128, u8)> {
        self.to_parts().filter(|(_, scale)| *scale != NAN_SCALE)
    }

    /// Creates exactly `coefficient / 10^scale`.
    pub fn from_big(coefficient: &BigInt, scale: u32, arena: &'a Arena) -> SqlResult<Self> {
        if let Some(narrow) = coefficient.to_i128().and_then(|small| Self::fit_narrow(small, scale)) {
            return Ok(narrow);
        }
        // A digit has over 3 bits.
        charge_digits(coefficient.bits() / 3);
        Self::from_digits(coefficient.is_negative(), &coefficient.magnitude().to_string(), scale.into(), arena)
    }

    /// Copies the text of a wide value into `arena`.
    #[inline]
    pub(crate) fn copy_into(self, arena: &Arena) -> Numeric<'_> {
        Numeric(match self.0 {
            Form::Narrow(narrow) => Form::Narrow(narrow),
            Form::Wide(Wide { text }) => Form::Wide(Wide { text: arena.store_text(text) }),
        })
    }

    /// Returns the size of the text of a value that has too many digits for 128 bits, and otherwise zero.
    #[inline]
    pub fn get_wide_length(&self) -> usize {
        match self.0 {
            Form::Narrow(_) => 0,
            Form::Wide(Wide { text }) => text.len(),
        }
    }

    /// Returns the value times `10^scale`. NaN gives 0.
    pub fn to_coefficient(self) -> BigInt {
        match self.0 {
            Form::Narrow(Narrow { coefficient, .. }) => coefficient.into(),
            Form::Wide(Wide { text }) => text.replace('.', "").parse().expect("a wide value is a decimal number"),
        }
    }

    /// Returns the numerator and the denominator of a value that is not NaN.
    pub fn to_ratio(self) -> (BigInt, BigInt) {
        (self.to_coefficient(), compute_power_of_ten(self.get_scale()))
    }

    /// Returns whether this is NaN.
    #[inline]
    pub fn is_nan(self) -> bool {
        matches!(self.0, Form::Narrow(Narrow { scale: NAN_SCALE, .. }))
    }

    /// Returns the number of fractional digits.
    #[inline]
    pub fn get_scale(self) -> u32 {
        match self.0 {
            Form::Narrow(Narrow { scale: NAN_SCALE, .. }) => 0,
            Form::Narrow(Narrow { scale, .. }) => scale.into(),
            Form::Wide(Wide { text }) => text.rsplit_once('.').map_or(0, |(_, fraction)| fraction.len() as u32),
        }
    }

    /// Returns -1, 0 or 1. NaN gives 0.
    pub fn get_sign(self) -> i64 {
        match self.0 {
            Form::Narrow(Narrow { coefficient, .. }) => coefficient.signum() as i64,
            Form::Wide(Wide { text }) => {
                if text.starts_with('-') {
                    -1
                } else {
                    text.bytes().any(|byte| byte > b'0').into()
                }
            }
        }
    }

    /// Returns the power of ten of the first digit, unless the value is zero or NaN.
    pub fn get_exponent(self) -> Option<i32> {
        let logarithm = match self.to_parts() {
            Some((coefficient, _)) => coefficient.unsigned_abs().checked_ilog10()?,
            None => self.inspect_digits(str::len).checked_sub(1)? as u32,
        };
        Some(logarithm as i32 - self.get_scale() as i32)
    }

    /// Returns the nearest float, which is zero or infinite for a value beyond the range of floats.
    pub fn to_float(self) -> f64 {
        match self.to_parts() {
            // Both operands are exact, so the quotient is correctly rounded.
            Some((coefficient, scale @ ..=22)) if coefficient.unsigned_abs() < 1 << 53 => {
                coefficient as i64 as f64 / POWERS_OF_TEN[usize::from(scale)] as f64
            }
            _ => self.to_string().parse().unwrap_or(f64::NAN),
        }
    }

    /// Rounds to an integer. Returns `None` for NaN or if the result is out of range.
    pub fn to_integer(self) -> Option<i64> {
        if let Some((integer, 0)) = self.to_parts() {
            return integer.try_into().ok();
        }
        self.round(0, &Arena::new()).ok()?.to_finite_parts()?.0.try_into().ok()
    }

    /// Returns both coefficients at the greater scale, and that scale, if they fit and neither value is NaN.
    #[inline(always)]
    fn align_narrow(self, other: Self) -> Option<(i128, i128, u8)> {
        let ((left, left_scale), (right, right_scale)) = (self.to_finite_parts()?, other.to_finite_parts()?);
        Some(match left_scale.cmp(&right_scale) {
            Ordering::Equal => (left, right, left_scale),
            Ordering::Less => (shift_left(left, (right_scale - left_scale).into())?, right, right_scale),
            Ordering::Greater => (left, shift_left(right, (left_scale - right_scale).into())?, left_scale),
        })
    }

    /// Returns both coefficients at the greater scale, and that scale, unless a value is NaN.
    #[cold]
    fn align_big(self, other: Self) -> Option<(BigInt, BigInt, u32)> {
        let scale = self.get_scale().max(other.get_scale());
        let widen = |value: Self| value.to_coefficient() * compute_power_of_ten(scale - value.get_scale());
        (!self.is_nan() && !other.is_nan()).then(|| (widen(self), widen(other), scale))
    }

    /// Compares in time that is linear in the number of digits.
    #[cold]
    fn compare_keys(self, other: Self) -> Ordering {
        crate::Key::pack([self.into()]).cmp(&crate::Key::pack([other.into()]))
    }
}

impl From<i64> for Numeric<'_> {
    #[inline]
    fn from(value: i64) -> Self {
        Self::new_narrow(value.into(), 0)
    }
}

impl Ord for Numeric<'_> {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        self.align_narrow(*other).map_or_else(|| self.compare_keys(*other), |(left, right, _)| left.cmp(&right))
    }
}

impl PartialOrd for Numeric<'_> {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Numeric<'_> {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Numeric<'_> {}
