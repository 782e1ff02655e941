//! The `TTL` option of a table.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use tidemark_repr::CollectionId;
use tidemark_repr::datetime::{CivilDate, DAY_US, split_timestamp};

use crate::Catalog;

/// A row expires at the value of `column` plus an interval, computed in UTC.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ttl {
    /// A stored column of the type `timestamptz`, `timestamp` or `date`.
    pub column: usize,
    /// The months of the interval.
    pub months: i32,
    /// Its days.
    pub days: i32,
    /// Its microseconds.
    pub microseconds: i64,
}

impl Ttl {
    /// No field of the interval exceeds this, so no computation with it overflows.
    pub const MAX_YEAR_COUNT: i64 = 1000;

    /// Returns the values of the column, in microseconds, that have expired at `time_us`. There can be up to four ranges, because adding
    /// months maps the last days of a long month to the same day of a short one.
    pub fn list_expired_ranges(&self, time_us: i64) -> Vec<RangeInclusive<i64>> {
        let (day, time_of_day_us) = split_timestamp(time_us - self.microseconds - i64::from(self.days) * DAY_US);
        let add_months = |day, months: i32| CivilDate::from_days(day).add_months(months.into()).to_days();
        let first_day = add_months(day, -self.months);
        let candidates = (first_day..first_day + 4).filter(|candidate| add_months(*candidate, self.months) <= day);
        let ranges = candidates.map(|candidate| {
            let start_us = if candidate == first_day { i64::MIN } else { candidate * DAY_US };
            let last_time_us = if add_months(candidate, self.months) == day { time_of_day_us } else { DAY_US - 1 };
            start_us..=candidate * DAY_US + last_time_us
        });
        ranges.collect()
    }
}

impl Catalog {
    /// Lists the columns of the secondary indexes that the replicas of `collection` keep: the declared ones, and one for its `TTL`
    /// unless another index starts with that column.
    pub fn list_maintained_indexes(&self, collection: CollectionId) -> impl Iterator<Item = Vec<usize>> {
        let ttl_columns = self.get_item(collection).and_then(|item| item.get_ttl()).map(|ttl| vec![ttl.column]);
        let ttl_columns =
            ttl_columns.filter(|columns| !self.list_index_columns(collection).any(|index| index.starts_with(columns)));
        self.list_indexes(collection).map(|(_, index)| index.columns.clone()).chain(ttl_columns)
    }
}

#[cfg(test)]
mod tests {
    use tidemark_repr::datetime::{HOUR_US, add_interval};
    use tidemark_repr::{Interval, TimeZone};

    use super::*;

    #[test]
    fn the_ranges_agree_with_the_addition_of_the_interval() {
        for (months, days, microseconds) in [(0, 0, 0), (0, 30, 1), (1, 0, 0), (12, 0, 0), (3, -2, HOUR_US), (-1, 0, 0)]
        {
            let (ttl, interval) =
                (Ttl { column: 0, months, days, microseconds }, Interval { months, days, microseconds });
            for time_us in (19_700 * 24..20_200 * 24).step_by(13).map(|hour| hour * HOUR_US) {
                let (ranges, center_us) =
                    (ttl.list_expired_ranges(time_us), time_us - interval.to_total_microseconds() as i64);
                for value_us in (-200..200).map(|hour| center_us + hour * HOUR_US).chain([i64::MIN, i64::MAX]) {
                    let expected = add_interval(value_us, interval, TimeZone::UTC).unwrap() <= time_us;
                    assert_eq!(
                        ranges.iter().any(|range| range.contains(&value_us)),
                        expected,
                        "{ttl:?} {value_us} {time_us}"
                    );
                }
            }
        }
    }
}
