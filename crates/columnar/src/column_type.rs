//! The physical types of columns, and the bits of fixed-width values.

use tidemark_repr::{Datum, Interval, Numeric};

/// How a [`Column`](crate::Column) stores its values. Plans carry no types, so the values determine it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ColumnType {
    /// Every value is NULL, and nothing is stored.
    #[default]
    Null,
    /// 64 bits: 0 or 1.
    Bool,
    /// 64 bits, for every integer width.
    Int,
    /// The 64 bits of an `f64`. NaN has one bit pattern, and the zeros have two.
    Float,
    /// 64 bits: the days of [`Datum::Date`].
    Date,
    /// 64 bits: the microseconds of [`Datum::Time`].
    Time,
    /// 64 bits: the microseconds of [`Datum::Timestamp`].
    Timestamp,
    /// 64 bits: the microseconds of [`Datum::TimestampTz`].
    TimestampTz,
    /// 64 bits: the coefficients of numerics that all have this scale.
    Numeric64(u8),
    /// 128 bits: the coefficients of numerics that all have this scale.
    Numeric128(u8),
    /// 128 bits: from the most significant, the months (32), days (32) and microseconds (64).
    Interval,
    /// 128 bits, with the first byte as the most significant.
    Uuid,
    /// Any values, each in the encoding of rows.
    Encoded,
}

impl ColumnType {
    /// Returns the narrowest type for `datum`, and its bits if that type has a fixed width.
    #[inline(always)]
    pub fn split_datum(datum: Datum<'_>) -> (Self, i128) {
        match datum {
            Datum::Null => (Self::Null, 0),
            Datum::Bool(value) => (Self::Bool, value.into()),
            Datum::Int(value) => (Self::Int, value.into()),
            Datum::Float(value) => {
                (Self::Float, (if value.is_nan() { f64::NAN } else { value }.to_bits() as i64).into())
            }
            Datum::Date(value) => (Self::Date, value.into()),
            Datum::Time(value) => (Self::Time, value.into()),
            Datum::Timestamp(value) => (Self::Timestamp, value.into()),
            Datum::TimestampTz(value) => (Self::TimestampTz, value.into()),
            Datum::Numeric(value) => match value.to_finite_parts() {
                Some((bits, scale)) if i64::try_from(bits).is_ok() => (Self::Numeric64(scale), bits),
                Some((bits, scale)) => (Self::Numeric128(scale), bits),
                None => (Self::Encoded, 0),
            },
            Datum::Interval(Interval { months, days, microseconds }) => {
                (Self::Interval, join_words([microseconds, i64::from(months) << 32 | i64::from(days as u32)]))
            }
            Datum::Uuid(bytes) => (Self::Uuid, i128::from_be_bytes(bytes)),
            _ => (Self::Encoded, 0),
        }
    }

    /// Inverts [`split_datum`](Self::split_datum) for a fixed-width type. Any other type gives NULL.
    #[inline(always)]
    pub fn build_datum(self, bits: i128) -> Datum<'static> {
        let word = bits as i64;
        match self {
            Self::Null | Self::Encoded => Datum::Null,
            Self::Bool => Datum::Bool(word != 0),
            Self::Int => Datum::Int(word),
            Self::Float => Datum::Float(f64::from_bits(word as u64)),
            Self::Date => Datum::Date(word as i32),
            Self::Time => Datum::Time(word),
            Self::Timestamp => Datum::Timestamp(word),
            Self::TimestampTz => Datum::TimestampTz(word),
            Self::Numeric64(scale) | Self::Numeric128(scale) => Numeric::from_parts(bits, scale).into(),
            Self::Interval => {
                Interval { months: (bits >> 96) as i32, days: (bits >> 64) as i32, microseconds: word }.into()
            }
            Self::Uuid => Datum::Uuid(bits.to_be_bytes()),
        }
    }

    /// Returns whether values have 64 bits, and SQL compares two of this type as those bits compare as `i64`.
    #[inline]
    pub fn has_integer_order(self) -> bool {
        self.get_layout() == Layout::Fixed64 && self != Self::Float
    }

    #[inline(always)]
    pub(crate) fn get_layout(self) -> Layout {
        match self {
            Self::Null => Layout::Null,
            Self::Numeric128(_) | Self::Interval | Self::Uuid => Layout::Fixed128,
            Self::Encoded => Layout::Encoded,
            _ => Layout::Fixed64,
        }
    }

    /// Returns the narrowest type that holds the values of both types.
    #[inline]
    pub(crate) fn find_common_type(self, other: Self) -> Self {
        match (self, other) {
            (Self::Null, common) | (common, Self::Null) => common,
            _ if self == other => self,
            (Self::Numeric64(left), Self::Numeric128(right)) | (Self::Numeric128(left), Self::Numeric64(right))
                if left == right =>
            {
                Self::Numeric128(left)
            }
            _ => Self::Encoded,
        }
    }
}

/// What the buffers of a column hold.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Layout {
    Null,
    Fixed64,
    Fixed128,
    Encoded,
}

#[inline(always)]
pub(crate) fn join_words([low, high]: [i64; 2]) -> i128 {
    i128::from(high) << 64 | i128::from(low as u64)
}
