//! Compares a subscription with the changes of its query.
//!
//! A timestamp at which the query fails has no rows. A subscription therefore never ends a complete prefix there. It
//! either fails, or skips to the next timestamp with a result and delivers the net change there.

use std::collections::BTreeMap;

use crate::history::{Event, Subscription, SubscriptionError};
use crate::model::{Model, Query, Relation, Row, Timestamp};

/// The expected copy of a subscriber.
struct Replay<'a> {
    model: &'a Model,
    query: Query,
    /// The last result of the query.
    rows: Vec<Row>,
    /// Delivered diffs minus expected diffs.
    balance: BTreeMap<(Timestamp, Row), i64>,
}

impl Replay<'_> {
    fn expect_changes(&mut self, timestamp: Timestamp) {
        let Ok(new_rows) = self.model.get_state(timestamp).evaluate_query(&self.query) else { return };
        for (rows, diff) in [(&self.rows, -1), (&new_rows, 1)] {
            for row in rows {
                *self.balance.entry((timestamp, *row)).or_default() -= diff;
            }
        }
        self.rows = new_rows;
    }

    /// Checks the changes in `lower..upper`, which a progress row at `upper` marks complete.
    fn complete_interval(&mut self, lower: Timestamp, upper: Timestamp) -> Result<(), String> {
        if self.model.get_state(upper - 1).has_error(self.query.relation) {
            return Err(format!("progress {upper} follows a timestamp at which the query fails"));
        }
        for timestamp in self.model.list_change_timestamps(self.query.relation, lower, upper) {
            self.expect_changes(timestamp);
        }
        let incomplete = self.balance.split_off(&(upper, [i64::MIN; 4]));
        let complete = std::mem::replace(&mut self.balance, incomplete);
        match complete.iter().find(|(_, excess)| **excess != 0) {
            Some(((time, row), excess)) => {
                Err(format!("before progress {upper}, {row:?} at {time} is off by {excess}"))
            }
            None => Ok(()),
        }
    }
}

/// Checks that the rows before each progress row are exactly the changes since the previous one.
/// A resume must continue at the progress row that the client names, which makes resumes exactly-once.
pub fn check_subscription(subscription: &Subscription, model: &Model) -> Result<(), String> {
    check_events(subscription, model)?;
    subscription.error.as_ref().map_or(Ok(()), |error| check_error(error, subscription.query.relation, model))
}

fn check_events(subscription: &Subscription, model: &Model) -> Result<(), String> {
    let Some((first, events)) = subscription.events.split_first() else { return Ok(()) };
    if first.change.is_some() || subscription.resumed_at.is_some_and(|progress| first.timestamp != progress) {
        return Err(format!("the first row is {first:?}, expected a progress row at the start time or the position"));
    }
    let (query, start) = (subscription.query, subscription.resumed_at.map_or(first.timestamp, |progress| progress - 1));
    let mut replay = Replay { model, query, rows: Vec::new(), balance: BTreeMap::new() };
    if subscription.resumed_at.is_none() {
        replay.expect_changes(start);
    } else {
        let rows = model.get_state(start).evaluate_query(&query);
        replay.rows = rows.map_err(|_| format!("the query fails at the start time {start}, but delivers {first:?}"))?;
    }
    let (mut progress, mut latest) = (first.timestamp, first.timestamp);
    for &Event { timestamp, change, .. } in events {
        if timestamp < latest {
            return Err(format!("a row at {timestamp} follows one at {latest}"));
        }
        latest = timestamp;
        if let Some((row, diff)) = change {
            *replay.balance.entry((timestamp, row)).or_default() += diff;
        } else if timestamp > progress {
            replay.complete_interval(progress.max(start + 1), timestamp)?;
            progress = timestamp;
        }
    }
    Ok(())
}

fn check_error(error: &SubscriptionError, relation: Relation, model: &Model) -> Result<(), String> {
    // A subscriber receives only the changes below the read timestamp, so it can be one timestamp behind a read.
    let (first, last) = (error.live_timestamps.start() - 1, *error.live_timestamps.end());
    let mut timestamps = model.list_change_timestamps(relation, first, last.saturating_add(1));
    timestamps.push(first);
    timestamps.extend(error.as_of);
    if timestamps.into_iter().any(|timestamp| model.get_state(timestamp).has_error(relation)) {
        return Ok(());
    }
    Err(format!("it failed, but the query has a result at every time of {error:?}"))
}
