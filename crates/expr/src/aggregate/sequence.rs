//! Float aggregates of rows whose order the query specifies. They round after each row, exactly as PostgreSQL's do.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidemark_repr::work::charge_rows;
use tidemark_repr::{Datum, ScalarType, SqlResult};

use super::AggregateKind;
use crate::builtin::arithmetic::report_float_overflow;

/// What an [`AggregateKind::Sequential`] computes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub enum FloatStatistic {
    /// `sum` of `real`.
    RealSum,
    /// `sum` of `double precision`.
    Sum,
    /// `avg`.
    Avg,
    /// The variance or the standard deviation.
    Dispersion {
        /// Whether the rows are a sample rather than the population.
        is_sample: bool,
        /// Whether the result is the standard deviation rather than the variance.
        is_root: bool,
    },
}

impl AggregateKind {
    /// Returns the form of this aggregate for rows in a specified order. It differs only for floats.
    pub fn to_sequential(self) -> Self {
        Self::Sequential(match self {
            Self::Sum(ScalarType::Float4) => FloatStatistic::RealSum,
            Self::Sum(ScalarType::Float8) => FloatStatistic::Sum,
            Self::Avg(ScalarType::Float8) => FloatStatistic::Avg,
            Self::Dispersion { is_float: true, is_sample, is_root } => {
                FloatStatistic::Dispersion { is_sample, is_root }
            }
            other => return other,
        })
    }
}

/// The state of a [`FloatStatistic`] after some rows. It accepts no retraction.
#[derive(Clone, Copy, Debug)]
pub struct FloatSequence {
    statistic: FloatStatistic,
    count: f64,
    total: f64,
    /// The sum of the squared deviations from the mean, by the method of Youngs and Cramer.
    squares: f64,
    has_overflowed: bool,
}

impl FloatSequence {
    /// Creates the state of no rows.
    pub fn new(statistic: FloatStatistic) -> Self {
        // Only the negative zero keeps the sign of a first zero, as `sum` does.
        let is_sum = matches!(statistic, FloatStatistic::RealSum | FloatStatistic::Sum);
        Self { statistic, count: 0.0, total: if is_sum { -0.0 } else { 0.0 }, squares: 0.0, has_overflowed: false }
    }

    /// Removes all rows.
    pub fn clear_values(&mut self) {
        *self = Self::new(self.statistic);
    }

    /// Appends `value`, unless it is NULL.
    pub fn push_value(&mut self, value: Datum<'_>) {
        let Datum::Float(value) = value else { return };
        let (old_count, allows_infinity) = (self.count, self.total.is_infinite() || value.is_infinite());
        self.count += 1.0;
        self.total += value;
        match self.statistic {
            FloatStatistic::RealSum => self.total = f64::from(self.total as f32),
            FloatStatistic::Sum => {}
            _ if old_count == 0.0 => {}
            _ => {
                let deviation = value * self.count - self.total;
                self.squares += deviation * deviation / (self.count * old_count);
            }
        }
        let is_infinite = self.total.is_infinite() || self.squares.is_infinite();
        self.has_overflowed |= is_infinite && !allows_infinity;
        if is_infinite || value.is_nan() {
            self.squares = f64::NAN;
        }
    }

    /// Returns the result for the rows so far.
    pub fn compute_result(&self) -> SqlResult<Datum<'static>> {
        Ok(match self.statistic {
            _ if self.has_overflowed => return Err(report_float_overflow()),
            _ if self.count == 0.0 => Datum::Null,
            FloatStatistic::RealSum | FloatStatistic::Sum => Datum::Float(self.total),
            FloatStatistic::Avg => Datum::Float(self.total / self.count),
            FloatStatistic::Dispersion { is_sample: true, .. } if self.count == 1.0 => Datum::Null,
            FloatStatistic::Dispersion { is_sample, is_root } => {
                let variance = self.squares / (self.count - f64::from(is_sample));
                Datum::Float(if is_root { variance.sqrt() } else { variance })
            }
        })
    }
}

/// The inputs of a sequential aggregate in one window partition.
///
/// Rounding makes the sum of a frame independent of all sums with another start, so the work is the total size of the
/// frames. Those sums are computed side by side, which makes one addition cost a fraction of a cycle.
pub struct FloatColumn {
    statistic: FloatStatistic,
    values: Vec<f64>,
    /// Whether only the total matters, because the result needs no squares and nothing can overflow.
    needs_only_total: bool,
}

impl FloatColumn {
    /// The most frames of one call. Their totals fit half of the 16 vector registers of x86-64.
    pub const LANE_COUNT: usize = 16;
    /// The sum of 2^40 such values is a finite `real`, and its square a finite `double precision`.
    const MAX_SAFE_MAGNITUDE: f64 = 1e25;

    /// Creates the column of the `values` that are not NULL.
    pub fn new(statistic: FloatStatistic, values: Vec<f64>) -> Self {
        let needs_only_total = !matches!(statistic, FloatStatistic::Dispersion { .. })
            && values.iter().all(|value| value.abs() <= Self::MAX_SAFE_MAGNITUDE);
        Self { statistic, values, needs_only_total }
    }

    /// Returns the state after the values of each of `frames`, of which there are at most [`Self::LANE_COUNT`].
    pub fn aggregate_frames(&self, frames: &[Range<usize>]) -> Vec<FloatSequence> {
        assert!(frames.len() <= Self::LANE_COUNT, "{} frames exceed LANE_COUNT", frames.len());
        let mut sequences = vec![FloatSequence::new(self.statistic); frames.len()];
        let shared = frames.iter().cloned().reduce(|left, right| left.start.max(right.start)..left.end.min(right.end));
        let Some(shared) = shared.filter(|shared| self.needs_only_total && !shared.is_empty()) else {
            self.push_ranges(&mut sequences, frames.iter().cloned());
            return sequences;
        };
        self.push_ranges(&mut sequences, frames.iter().map(|frame| frame.start..shared.start));
        let totals = std::array::from_fn(|lane| sequences.get(lane).map_or(0.0, |sequence| sequence.total));
        let values = &self.values[shared.clone()];
        charge_rows(values.len());
        let totals = match self.statistic {
            FloatStatistic::RealSum => add_to_lanes(totals, values, |total| f64::from(total as f32)),
            _ => add_to_lanes(totals, values, |total| total),
        };
        for (sequence, total) in sequences.iter_mut().zip(totals) {
            (sequence.count, sequence.total) = (sequence.count + shared.len() as f64, total);
        }
        self.push_ranges(&mut sequences, frames.iter().map(|frame| shared.end..frame.end));
        sequences
    }

    fn push_ranges(&self, sequences: &mut [FloatSequence], ranges: impl Iterator<Item = Range<usize>>) {
        sequences.iter_mut().zip(ranges).for_each(|(sequence, range)| self.push_range(sequence, range));
    }

    /// Appends the values at `indexes` to `sequence`.
    pub fn push_range(&self, sequence: &mut FloatSequence, indexes: Range<usize>) {
        charge_rows(indexes.len());
        self.values[indexes].iter().for_each(|value| sequence.push_value(Datum::Float(*value)));
    }
}

type Lanes = [f64; FloatColumn::LANE_COUNT];

fn add_to_lanes(mut totals: Lanes, values: &[f64], round: impl Fn(f64) -> f64) -> Lanes {
    for value in values {
        for total in &mut totals {
            *total = round(*total + value);
        }
    }
    totals
}
