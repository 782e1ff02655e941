//! Decides whether an error of a subscription's query ends the subscription. A pure state machine.
//!
//! The query has no result at a time at which it has an error. The subscription ends if that is its `AS OF` time
//! or a live time, one that was not yet past when it started. An earlier failed interval is skipped: its changes
//! are summed and delivered at the time of recovery. So a subscriber learns of every failure that it can still
//! act on, and can resume once that is corrected.

use tidemark_repr::{Row, SqlError, SqlResult, Timestamp, UpdateBatch};

use super::multiset::Multiset;
use super::sequencer::ChangeSpan;

/// The error that ends a subscription.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Failure {
    /// A time at which a `SELECT` of the query gives `error`.
    pub timestamp: Timestamp,
    pub error: SqlError,
}

/// Consecutive times at which the query fails, through the latest complete one.
struct FailedInterval {
    lower: Timestamp,
    /// The sum of the changes from `lower` on.
    changes: Multiset<Row>,
}

/// Follows the errors in the output of a subscription's dataflow.
pub struct FailureTracker {
    as_of: Timestamp,
    first_live_time: Timestamp,
    errors: Multiset<SqlError>,
    /// It exists exactly while there are `errors`.
    interval: Option<FailedInterval>,
    failure: Option<Failure>,
}

impl FailureTracker {
    /// The batch at `as_of` must have all errors at that time.
    pub fn new(as_of: Timestamp, first_live_time: Timestamp) -> Self {
        Self { as_of, first_live_time, errors: Multiset::default(), interval: None, failure: None }
    }

    /// Adds the changes of the next timestamp. Returns those that now lead from one result to another.
    pub fn push_batch(&mut self, batch: UpdateBatch) -> SqlResult<Option<ChangeSpan>> {
        let UpdateBatch { timestamp, rows, errors } = batch;
        self.advance_upper(timestamp);
        if self.failure.is_some() {
            return Ok(None);
        }
        for (error, diff) in errors {
            let count = self.errors.update_count(error, diff);
            if count < 0 {
                return Err(SqlError::internal(format!("an error has the multiplicity {count} at {timestamp}")));
            }
        }
        if self.errors.is_empty() && self.interval.is_none() {
            return Ok(Some(ChangeSpan { lower: timestamp, timestamp, rows }));
        }
        let interval = self.interval.get_or_insert(FailedInterval { lower: timestamp, changes: Multiset::default() });
        let ends_subscription = timestamp == self.as_of || timestamp >= self.first_live_time;
        if ends_subscription && !self.errors.is_empty() {
            return Ok(None);
        }
        for (row, diff) in &rows {
            interval.changes.update_count(row.to_row(), diff);
        }
        let finished_interval = self.interval.take_if(|_| self.errors.is_empty());
        Ok(finished_interval.map(|FailedInterval { lower, changes }| {
            let rows = changes.get_counts().iter().map(|(row, diff)| (&**row, *diff)).collect();
            ChangeSpan { lower, timestamp, rows }
        }))
    }

    /// Records that all batches below `upper` have been pushed. Returns the upper of the spans so far.
    pub fn advance_upper(&mut self, upper: Timestamp) -> Timestamp {
        let Some(FailedInterval { lower, .. }) = self.interval else { return upper };
        if let Some(timestamp) = self.find_failure_time().filter(|time| *time < upper && self.failure.is_none()) {
            // A peek reports the least error too.
            let error = self.errors.get_counts().keys().next().cloned();
            self.failure = error.map(|error| Failure { timestamp, error });
        }
        lower
    }

    /// Returns the time at which the present errors end the subscription, unless they are retracted by then.
    pub fn find_failure_time(&self) -> Option<Timestamp> {
        let lower = self.interval.as_ref()?.lower;
        Some(if lower == self.as_of { lower } else { lower.max(self.first_live_time) })
    }

    /// Returns the error that follows the spans so far, once it is certain.
    pub fn get_failure(&self) -> Option<&Failure> {
        self.failure.as_ref()
    }

    /// Returns the size of the errors and of the changes that wait for a recovery.
    pub fn get_byte_size(&self) -> usize {
        self.errors.get_byte_size() + self.interval.as_ref().map_or(0, |interval| interval.changes.get_byte_size())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use proptest::prelude::*;
    use tidemark_repr::{Datum, RowBatch, SqlState};

    use super::*;
    use crate::subscribe::sequencer::{Event, Sequencer};

    /// The value in the only row of a query, and its number of errors.
    type QueryState = (i64, i64);

    fn build_error() -> SqlError {
        SqlError::new(SqlState::DIVISION_BY_ZERO, "division by zero")
    }

    fn build_replacement(old_value: i64, new_value: i64) -> RowBatch {
        let rows = [(old_value, -1), (new_value, 1)].map(|(value, diff)| (Row::pack([Datum::Int(value)]), diff));
        RowBatch::from_iter(rows).consolidate()
    }

    /// Returns the changes at `time`. Those at 0 are the errors alone.
    fn build_batch(states: &[QueryState], time: usize) -> UpdateBatch {
        let (value, error_count) = states[time];
        let (old_value, old_error_count) = time.checked_sub(1).map_or((value, 0), |previous| states[previous]);
        let errors = (error_count != old_error_count).then(|| (build_error(), error_count - old_error_count));
        UpdateBatch {
            timestamp: time as u64,
            rows: build_replacement(old_value, value),
            errors: Vec::from_iter(errors),
        }
    }

    proptest! {
        #[test]
        fn every_marker_follows_a_time_with_a_result_and_the_changes_that_lead_to_it(
            states in prop::collection::vec((0..3i64, prop::sample::select(&[0i64, 0, 0, 1, 2])), 1..30),
            first_live_time in 0..30u64,
            publication_lag in 0..4u64,
        ) {
            let (mut tracker, mut sequencer) = (FailureTracker::new(0, first_live_time), Sequencer::new(true, 0, None));
            let mut events = VecDeque::new();
            for time in 0..states.len() {
                let (batch, upper) = (build_batch(&states, time), time as u64 + 1);
                if !batch.is_empty() {
                    tracker.push_batch(batch).unwrap().into_iter().for_each(|span| sequencer.push_span(span));
                }
                sequencer.advance_upper(tracker.advance_upper(upper));
                sequencer.deliver_events(upper.saturating_sub(publication_lag), &tidemark_timeline::Lineage::default(), &mut events);
            }
            sequencer.deliver_events(Timestamp::MAX, &tidemark_timeline::Lineage::default(), &mut events);

            let is_failed = |time: u64| states[time as usize].1 > 0;
            let (mut changes, mut last_marker) = (Vec::new(), 0);
            for event in events.into_iter().skip(1) {
                match event {
                    Event::Changes(time, rows) => {
                        prop_assert!(!is_failed(time) && !rows.is_empty() && time >= last_marker);
                        changes.extend(rows.iter().map(|(row, diff)| (row.to_row(), diff)));
                    }
                    Event::Progress(marker, _) => {
                        prop_assert!(!is_failed(marker - 1));
                        let expected = build_replacement(states[0].0, states[marker as usize - 1].0);
                        prop_assert_eq!(RowBatch::from_iter(changes.clone()).consolidate(), expected);
                        last_marker = marker;
                    }
                }
            }
            let times = 0..states.len() as u64;
            let failure_time = times.clone().find(|&time| is_failed(time) && (time == 0 || time >= first_live_time));
            let expected_failure = failure_time.map(|timestamp| Failure { timestamp, error: build_error() });
            prop_assert_eq!(tracker.get_failure(), expected_failure.as_ref());
            let last_result_time = (0..failure_time.unwrap_or(times.end)).rfind(|time| !is_failed(*time));
            prop_assert_eq!(last_marker, last_result_time.map_or(0, |time| time + 1));
        }
    }

    #[test]
    fn the_retraction_of_an_unknown_error_is_an_internal_error() {
        let batch = UpdateBatch { timestamp: 5, errors: vec![(build_error(), -1)], ..UpdateBatch::default() };
        assert_eq!(FailureTracker::new(0, 10).push_batch(batch).unwrap_err().state, SqlState::INTERNAL_ERROR);
    }
}
