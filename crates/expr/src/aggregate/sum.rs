//! Exact sums, so that a retraction restores the previous result bit for bit.
//!
//! Each input is an integer in one bin. A decimal's bin is its scale, which keeps the scale of the
//! result right after the input with the greatest scale is retracted. A float's bin is its
//! exponent divided by 32, and its sum is rounded once, when the result is computed.

use num_bigint::BigInt;
use num_traits::{Signed, ToPrimitive};
use serde::{Deserialize, Serialize};
use tidemark_repr::{
    Arena, Datum, Diff, Interval, Numeric, ScalarType, SqlResult, check_integer, compute_power_of_ten,
};

use crate::builtin::arithmetic::{narrow_float, report_float_overflow};
use crate::builtin::transcendental::compute_square_root;

/// The bins of special values, above every scale.
const NAN_BIN: u16 = u16::MAX;
const POSITIVE_INFINITY_BIN: u16 = NAN_BIN - 1;
const NEGATIVE_INFINITY_BIN: u16 = NAN_BIN - 2;
const NEGATIVE_ZERO_BIN: u16 = NAN_BIN - 3;
const BITS_PER_BIN: usize = 32;
/// The least positive float is `2^-1074`.
const FLOAT_SHIFT: usize = 1074;

/// Returns the bin of a number and its integer in that bin's unit, unless it is a wide `numeric`.
#[inline]
fn split_number(value: &Datum<'_>) -> Option<(u16, i128)> {
    match *value {
        Datum::Int(value) => Some((0, value.into())),
        Datum::Numeric(value) if value.is_nan() => Some((NAN_BIN, 0)),
        Datum::Numeric(value) => value.to_parts().map(|(coefficient, scale)| (scale.into(), coefficient)),
        Datum::Float(value) => Some(split_float(value)),
        _ => None,
    }
}

fn split_float(value: f64) -> (u16, i128) {
    match value {
        f64::INFINITY => (POSITIVE_INFINITY_BIN, 0),
        f64::NEG_INFINITY => (NEGATIVE_INFINITY_BIN, 0),
        _ if value.is_nan() => (NAN_BIN, 0),
        0.0 if value.is_sign_negative() => (NEGATIVE_ZERO_BIN, 0),
        _ => {
            let biased_exponent = (value.to_bits() >> 52 & 0x7ff) as usize;
            let mantissa = value.to_bits() & ((1 << 52) - 1) | u64::from(biased_exponent > 0) << 52;
            let shift = biased_exponent.saturating_sub(1);
            ((shift / BITS_PER_BIN) as u16, (i128::from(mantissa) << (shift % BITS_PER_BIN)) * value.signum() as i128)
        }
    }
}

/// Returns the float nearest to `numerator / denominator * 2^exponent`.
fn round_to_float(numerator: &BigInt, denominator: &BigInt, exponent: i64) -> SqlResult<f64> {
    // The quotient gets at least 64 bits, the last of which records a nonzero remainder.
    let shift = 65 + denominator.bits() as i64 - numerator.bits() as i64;
    let (dividend, divisor) = (numerator.abs() << shift.max(0), denominator << (-shift).max(0));
    let quotient = (&dividend / &divisor).to_u128().unwrap_or(0) | u128::from((dividend % divisor).bits() > 0);
    let exponent = (exponent - shift).clamp(-2000, 2000) as i32;
    let magnitude = quotient as f64 * 2f64.powi(exponent / 2) * 2f64.powi(exponent - exponent / 2);
    if magnitude.is_infinite() {
        return Err(report_float_overflow());
    }
    Ok(if numerator.is_negative() { -magnitude } else { magnitude })
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Bin {
    index: u16,
    count: Diff,
    total: i128,
    /// The part of the sum that did not fit `total`. Zero owns no memory.
    overflow: BigInt,
}

impl Bin {
    fn get_total(&self) -> BigInt {
        &self.overflow + self.total
    }
}

/// A sum over any number of bins.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Bins(Vec<Bin>);

impl Bins {
    fn get_bin(&mut self, index: u16) -> &mut Bin {
        let position = self.0.iter().position(|bin| bin.index == index).unwrap_or_else(|| {
            self.0.reserve_exact(1);
            self.0.push(Bin { index, ..Bin::default() });
            self.0.len() - 1
        });
        &mut self.0[position]
    }

    /// Adds `value * factor` to a bin, and `count` to its number of inputs.
    fn add(&mut self, index: u16, value: i128, factor: i128, count: Diff) {
        let bin = self.get_bin(index);
        bin.count = bin.count.wrapping_add(count);
        match value.checked_mul(factor).and_then(|product| product.checked_add(bin.total)) {
            Some(total) => bin.total = total,
            None => bin.overflow += BigInt::from(value) * factor,
        }
    }

    fn add_big(&mut self, index: u16, total: &BigInt, count: Diff) {
        let bin = self.get_bin(index);
        bin.count = bin.count.wrapping_add(count);
        bin.overflow += total;
    }

    fn merge(&mut self, other: &Self) {
        for bin in &other.0 {
            self.add(bin.index, bin.total, 1, bin.count);
            self.get_bin(bin.index).overflow += &bin.overflow;
        }
    }

    fn list_occupied(&self) -> impl Iterator<Item = &Bin> {
        self.0.iter().filter(|bin| bin.count != 0)
    }

    fn count_inputs(&self) -> Diff {
        self.0.iter().fold(0, |count, bin| count.wrapping_add(bin.count))
    }

    /// Returns the sum of the inputs that are not finite, if there are any.
    fn sum_non_finite(&self) -> Option<f64> {
        let values = self.list_occupied().filter_map(|bin| match bin.index {
            NAN_BIN => Some(f64::NAN),
            POSITIVE_INFINITY_BIN => Some(f64::INFINITY),
            NEGATIVE_INFINITY_BIN => Some(f64::NEG_INFINITY),
            _ => None,
        });
        values.reduce(|sum, value| sum + value)
    }

    /// Returns the coefficient and the scale of a sum of decimals raised to `power`.
    fn combine_decimals(&self, power: u32) -> (BigInt, u32) {
        let scale = self.list_occupied().map(|bin| bin.index).max().unwrap_or(0);
        let widen = |bin: &Bin| bin.get_total() * compute_power_of_ten(u32::from(scale - bin.index) * power);
        (self.list_occupied().map(widen).sum(), u32::from(scale) * power)
    }

    /// Returns a sum of decimals, unless it needs large numbers.
    fn combine_narrow_decimals(&self) -> Option<Numeric<'static>> {
        let scale = self.list_occupied().map(|bin| bin.index).max()?;
        let total = self.list_occupied().try_fold(0i128, |total, bin| {
            let widened = bin.total.checked_mul(10i128.checked_pow((scale - bin.index).into())?)?;
            total.checked_add(widened).filter(|_| bin.overflow == BigInt::ZERO)
        })?;
        Numeric::from_parts(total, scale.try_into().ok()?).filter(|total| !total.is_nan())
    }

    /// Returns the integer and the binary exponent of a sum of floats raised to `power`.
    fn combine_floats(&self, power: usize) -> (BigInt, i64) {
        let lowest = self.list_occupied().map(|bin| bin.index).min().unwrap_or(0);
        let widen = |bin: &Bin| bin.get_total() << (usize::from(bin.index - lowest) * BITS_PER_BIN * power);
        let exponent = (usize::from(lowest) * BITS_PER_BIN) as i64 - FLOAT_SHIFT as i64;
        (self.list_occupied().map(widen).sum(), exponent * power as i64)
    }

    fn compute_total<'a>(&self, result_type: ScalarType, arena: &'a Arena) -> SqlResult<Datum<'a>> {
        Ok(match (result_type, self.sum_non_finite()) {
            (ScalarType::Float4 | ScalarType::Float8, Some(value)) => Datum::Float(value),
            (ScalarType::Float4 | ScalarType::Float8, None)
                if self.list_occupied().all(|bin| bin.index == NEGATIVE_ZERO_BIN) =>
            {
                Datum::Float(-0.0)
            }
            (ScalarType::Float4 | ScalarType::Float8, None) => {
                let (integer, exponent) = self.combine_floats(1);
                let total = round_to_float(&integer, &1.into(), exponent)?;
                Datum::Float(if result_type == ScalarType::Float4 { narrow_float(total)? } else { total })
            }
            (ScalarType::Interval, _) => {
                let get_field = |index| {
                    let bin = self.0.iter().find(|bin| bin.index == index);
                    bin.map_or(0, |bin| bin.get_total().to_i128().unwrap_or(i128::MAX))
                };
                Interval::from_fields(get_field(0), get_field(1), get_field(2))?.into()
            }
            (ScalarType::Int8, _) => check_integer(self.combine_decimals(1).0.to_i64(), result_type)?,
            (_, Some(_)) => Numeric::NAN.into(),
            (_, None) if let Some(total) = self.combine_narrow_decimals() => total.into(),
            (_, None) => {
                let (coefficient, scale) = self.combine_decimals(1);
                Numeric::from_big(&coefficient, scale, arena)?.into()
            }
        })
    }
}

/// The state of `sum` and `avg`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Sum {
    /// All inputs are in one bin, as for integers and `numeric(p, s)`. The halves of the total are
    /// separate so that the state is aligned to 8 bytes.
    Single {
        index: u16,
        count: Diff,
        high: i64,
        low: u64,
    },
    Multiple(Bins),
}

impl Default for Sum {
    fn default() -> Self {
        Self::Single { index: 0, count: 0, high: 0, low: 0 }
    }
}

#[inline]
fn join_halves(high: i64, low: u64) -> i128 {
    i128::from(high) << 64 | i128::from(low)
}

impl Sum {
    #[inline]
    pub fn update(&mut self, value: &Datum<'_>, diff: Diff) {
        if let Some((bin_index, integer)) = split_number(value) {
            self.add(bin_index, integer, diff, diff);
        } else if let Datum::Numeric(wide) = value {
            self.modify_bins(|bins| bins.add_big(wide.get_scale() as u16, &(wide.to_coefficient() * diff), diff));
        } else if let Datum::Interval(interval) = value {
            for (index, field) in (0..).zip(interval.to_fields()) {
                self.add(index, field, diff, if index == 0 { diff } else { 0 });
            }
        }
    }

    #[inline(always)]
    pub fn add(&mut self, bin_index: u16, value: i128, factor: Diff, added_count: Diff) {
        if let Self::Single { index, count, high, low } = self
            && (*index == bin_index || (*count, *high, *low) == (0, 0, 0))
            && let Some(product) = match i64::try_from(value) {
                Ok(narrow) => Some(i128::from(narrow) * i128::from(factor)),
                Err(_) => value.checked_mul(factor.into()),
            }
            && let Some(total) = join_halves(*high, *low).checked_add(product)
        {
            (*index, *count) = (bin_index, count.wrapping_add(added_count));
            (*high, *low) = ((total >> 64) as i64, total as u64);
        } else {
            self.modify_bins(|bins| bins.add(bin_index, value, factor.into(), added_count));
        }
    }

    #[inline(never)]
    fn modify_bins(&mut self, modification: impl FnOnce(&mut Bins)) {
        let mut bins = std::mem::take(self).into_bins();
        modification(&mut bins);
        *self = Self::Multiple(bins);
    }

    fn into_bins(self) -> Bins {
        match self {
            Self::Single { index, count, high, low } => {
                Bins(vec![Bin { index, count, total: join_halves(high, low), overflow: BigInt::ZERO }])
            }
            Self::Multiple(bins) => bins,
        }
    }

    pub fn merge(&mut self, other: &Self) {
        match other {
            Self::Single { index, count, high, low } => self.add(*index, join_halves(*high, *low), 1, *count),
            Self::Multiple(added) => self.modify_bins(|bins| bins.merge(added)),
        }
    }

    fn count_inputs(&self) -> Diff {
        match self {
            Self::Single { count, .. } => *count,
            Self::Multiple(bins) => bins.count_inputs(),
        }
    }

    /// Returns the coefficient and the scale of a sum of integers or numerics, if it has inputs of one scale and fits 64 bits.
    #[inline(always)]
    pub fn get_decimal_total(&self) -> Option<(i64, u8)> {
        let Self::Single { index, count, high, low } = *self else { return None };
        i64::try_from(join_halves(high, low)).ok().zip(u8::try_from(index).ok()).filter(|_| count != 0)
    }

    #[inline(always)]
    pub fn compute_total<'a>(&self, result_type: ScalarType, arena: &'a Arena) -> SqlResult<Datum<'a>> {
        if let Self::Single { index, count, high, low } = *self
            && count != 0
        {
            let total = join_halves(high, low);
            let narrow_total = u8::try_from(index).ok().and_then(|scale| Numeric::from_parts(total, scale));
            match (result_type, narrow_total.filter(|total| !total.is_nan())) {
                (ScalarType::Int8, _) => return check_integer(total.try_into().ok(), ScalarType::Int8),
                (ScalarType::Numeric(_), Some(total)) => return Ok(total.into()),
                _ => {}
            }
        }
        self.compute_total_of_bins(result_type, arena)
    }

    fn compute_total_of_bins<'a>(&self, result_type: ScalarType, arena: &'a Arena) -> SqlResult<Datum<'a>> {
        match self {
            _ if self.count_inputs() == 0 => Ok(Datum::Null),
            Self::Single { .. } => self.clone().into_bins().compute_total(result_type, arena),
            Self::Multiple(bins) => bins.compute_total(result_type, arena),
        }
    }

    pub fn compute_average<'a>(&self, result_type: ScalarType, arena: &'a Arena) -> SqlResult<Datum<'a>> {
        let count = self.count_inputs();
        Ok(match self.compute_total(result_type, arena)? {
            Datum::Numeric(total) => total.checked_div(count.into(), arena)?.into(),
            // PostgreSQL starts this sum from positive zero.
            Datum::Float(total) => Datum::Float((0.0 + total) / count as f64),
            Datum::Interval(total) => total.scale_fields(|field| field / count as f64)?.into(),
            other => other,
        })
    }
}

/// The state of the variance and the standard deviation.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Moments {
    values: Bins,
    squares: Bins,
}

impl Moments {
    pub fn update(&mut self, value: &Datum<'_>, diff: Diff) {
        let (index, integer) = match (split_number(value), value) {
            (Some((index, integer)), _) => (index, BigInt::from(integer)),
            (None, Datum::Numeric(wide)) => (wide.get_scale() as u16, wide.to_coefficient()),
            (None, _) => return,
        };
        let total = &integer * diff;
        self.values.add_big(index, &total, diff);
        self.squares.add_big(index, &(total * integer), diff);
    }

    pub fn merge(&mut self, other: &Self) {
        self.values.merge(&other.values);
        self.squares.merge(&other.squares);
    }

    pub fn compute_dispersion<'a>(
        &self,
        is_float: bool,
        is_sample: bool,
        is_root: bool,
        arena: &'a Arena,
    ) -> SqlResult<Datum<'a>> {
        let count = self.values.count_inputs();
        if count <= i64::from(is_sample) {
            return Ok(Datum::Null);
        }
        if self.values.sum_non_finite().is_some() {
            return Ok(if is_float { f64::NAN.into() } else { Numeric::NAN.into() });
        }
        let denominator = BigInt::from(count) * (count - i64::from(is_sample));
        if is_float {
            let (squares, exponent) = self.squares.combine_floats(2);
            let numerator = squares * count - self.values.combine_floats(1).0.pow(2);
            let variance = round_to_float(&numerator, &denominator, exponent)?;
            return Ok(Datum::Float(if is_root { variance.sqrt() } else { variance }));
        }
        let (squares, scale) = self.squares.combine_decimals(2);
        let numerator = squares * count - self.values.combine_decimals(1).0.pow(2);
        if !numerator.is_positive() {
            return Ok(Numeric::ZERO.into());
        }
        let dividend =
            Numeric::from_ratio(&numerator, &compute_power_of_ten(scale), scale.min(Numeric::MAX_SCALE), arena)?;
        let variance = dividend.checked_div(Numeric::from_big(&denominator, 0, arena)?, arena)?;
        Ok(if is_root { compute_square_root(variance, variance.get_scale(), arena)? } else { variance }.into())
    }
}
