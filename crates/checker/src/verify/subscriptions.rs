//! Compares a subscription with the changes of its query.

use std::collections::BTreeMap;

use crate::history::{Event, Subscription};
use crate::model::{Model, Row, Timestamp};

/// Delivered diffs minus expected diffs.
type Balance = BTreeMap<(Timestamp, Row), i64>;

/// Checks that the rows before each progress row are exactly the changes since the previous one.
/// A resume must continue at the progress row that the client names, which makes resumes exactly-once.
pub fn check_subscription(subscription: &Subscription, model: &Model) -> Result<(), String> {
    let Some((first, events)) = subscription.events.split_first() else { return Ok(()) };
    let start = first.timestamp;
    if first.change.is_some() || subscription.resumed_at.is_some_and(|progress| start != progress - 1) {
        return Err(format!("the first row is {first:?}, expected a progress row at the start time"));
    }
    let query = subscription.query;
    let mut balance = Balance::new();
    let expect_rows = |balance: &mut Balance, timestamp, contents_timestamp, diff: i64| {
        for row in model.evaluate_query(&query, contents_timestamp) {
            *balance.entry((timestamp, row)).or_default() -= diff;
        }
    };
    if subscription.resumed_at.is_none() {
        expect_rows(&mut balance, start, start, 1);
    }
    let (mut progress, mut latest) = (start, start);
    for &Event { timestamp, change, .. } in events {
        if timestamp < latest {
            return Err(format!("a row at {timestamp} follows one at {latest}"));
        }
        latest = timestamp;
        if let Some((row, diff)) = change {
            *balance.entry((timestamp, row)).or_default() += diff;
            continue;
        }
        for change_timestamp in model.list_change_timestamps(query.relation, progress.max(start + 1), timestamp) {
            expect_rows(&mut balance, change_timestamp, change_timestamp, 1);
            expect_rows(&mut balance, change_timestamp, change_timestamp - 1, -1);
        }
        let incomplete = balance.split_off(&(timestamp, [i64::MIN; 4]));
        if let Some(((time, row), excess)) = balance.iter().find(|(_, excess)| **excess != 0) {
            return Err(format!("between progress {progress} and {timestamp}, {row:?} at {time} is off by {excess}"));
        }
        (balance, progress) = (incomplete, timestamp);
    }
    Ok(())
}
