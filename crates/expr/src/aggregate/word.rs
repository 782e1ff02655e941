//! Values that are one `i64` with the same order. They compare without decoding and take half the
//! memory of a row, which is what `min` and `max` over large groups cost.

use serde::{Deserialize, Serialize};
use tidemark_repr::{Datum, Numeric};

/// What a word stands for. Words of different types are not comparable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum WordType {
    Int,
    Date,
    Time,
    Timestamp,
    TimestampTz,
    /// The coefficient of a numeric with this scale.
    Numeric(u8),
}

impl WordType {
    /// Returns the type and the word of `datum`, if it has one.
    #[inline]
    pub fn split_datum(datum: Datum<'_>) -> Option<(Self, i64)> {
        Some(match datum {
            Datum::Int(value) => (Self::Int, value),
            Datum::Date(value) => (Self::Date, value.into()),
            Datum::Time(value) => (Self::Time, value),
            Datum::Timestamp(value) => (Self::Timestamp, value),
            Datum::TimestampTz(value) => (Self::TimestampTz, value),
            Datum::Numeric(value) => {
                let (coefficient, scale) = value.to_finite_parts()?;
                (Self::Numeric(scale), coefficient.try_into().ok()?)
            }
            _ => return None,
        })
    }

    /// The inverse of [`split_datum`](Self::split_datum).
    #[inline]
    pub fn build_datum(self, word: i64) -> Datum<'static> {
        match self {
            Self::Int => Datum::Int(word),
            Self::Date => Datum::Date(word as i32),
            Self::Time => Datum::Time(word),
            Self::Timestamp => Datum::Timestamp(word),
            Self::TimestampTz => Datum::TimestampTz(word),
            Self::Numeric(scale) => Numeric::from_parts(word.into(), scale).into(),
        }
    }
}

#[cfg(test)]
mod tests {
    use tidemark_repr::{Arena, Row};

    use super::*;
    use crate::{Accumulator, AggregateKind};

    #[test]
    fn extremes_survive_the_change_from_words_to_rows() {
        let create_numeric = |coefficient, scale| Datum::from(Numeric::from_parts(coefficient, scale));
        for other in [create_numeric(5001, 3), create_numeric(1 << 70, 2), Numeric::NAN.into()] {
            let mut accumulator = Accumulator::new(&AggregateKind::Min.into(), false);
            let find_extremes = |accumulator: &Accumulator| {
                let arena = Arena::new();
                Row::pack(
                    [AggregateKind::Min, AggregateKind::Max]
                        .map(|kind| accumulator.finish(&kind.into(), &arena).unwrap()),
                )
            };
            (-100..=100).for_each(|coefficient| accumulator.update(&[create_numeric(coefficient, 2)], 1));
            let original = Row::pack([create_numeric(-100, 2), create_numeric(100, 2)]);
            assert_eq!(find_extremes(&accumulator), original);
            accumulator.update(&[other], 1);
            assert_eq!(find_extremes(&accumulator), Row::pack([create_numeric(-100, 2), other]));
            accumulator.update(&[other], -1);
            assert_eq!(find_extremes(&accumulator), original);
        }
    }
}
