//! Counts the operations without which a check would pass vacuously.

use std::collections::BTreeSet;

use super::list_snapshots;
use crate::history::{History, Outcome, ReadMode, Snapshot, Subscription};
use crate::model::{Query, Relation, Timestamp};

/// Returns the name and the count of each kind of operation that a long run must have.
pub fn count_features(history: &History) -> [(&'static str, usize); 9] {
    let count_reads = |is_counted: fn(&Snapshot, &Query, bool) -> bool| {
        let count_results = |snapshot: &Snapshot| {
            snapshot.results.iter().filter(|(query, result)| is_counted(snapshot, query, result.is_err())).count()
        };
        list_snapshots(history).map(count_results).sum()
    };
    let count_clock_writes = |is_counted: fn(Outcome) -> bool| {
        let reads_clock = |snapshot: &Snapshot| {
            snapshot.results.iter().any(|(query, _)| Relation::TEMPORAL.contains(&query.relation))
        };
        let transactions = history.transactions.iter().filter(|transaction| is_counted(transaction.outcome));
        transactions.filter(|transaction| transaction.snapshots.iter().any(reads_clock)).count()
    };
    let has_failed = |snapshot: &&Snapshot| snapshot.results.iter().any(|(_, result)| result.is_err());
    let failed_timestamps = history.snapshots.iter().filter(has_failed).map(|snapshot| snapshot.timestamp).collect();
    let subscriptions = history.subscriptions.iter();
    [
        ("failed reads by key", count_reads(|_, query, has_failed| has_failed && query.bucket.is_some())),
        ("failed scans", count_reads(|_, query, has_failed| has_failed && query.bucket.is_none())),
        ("failed subscriptions", subscriptions.clone().filter(|item| item.error.is_some()).count()),
        ("resumes past an error", subscriptions.filter(|item| resumes_past_error(item, &failed_timestamps)).count()),
        ("bounded reads", count_reads(|snapshot, _, _| matches!(snapshot.mode, ReadMode::Bounded(_)))),
        ("table reads after own writes", count_reads(|snapshot, query, _| has_written(snapshot) && is_table(query))),
        ("view reads after own writes", count_reads(|snapshot, query, _| has_written(snapshot) && !is_table(query))),
        ("commits after a clock read", count_clock_writes(|outcome| matches!(outcome, Outcome::Committed(_)))),
        ("aborts after a clock read", count_clock_writes(|outcome| outcome == Outcome::Aborted)),
    ]
}

fn has_written(snapshot: &Snapshot) -> bool {
    !snapshot.own_writes.is_empty()
}

fn is_table(query: &Query) -> bool {
    matches!(query.relation, Relation::Table(_))
}

fn resumes_past_error(subscription: &Subscription, failed_timestamps: &BTreeSet<Timestamp>) -> bool {
    let (Some(resumed_at), Some(last)) = (subscription.resumed_at, subscription.events.last()) else { return false };
    let next_failure = failed_timestamps.range(resumed_at..).next();
    Relation::FALLIBLE.contains(&subscription.query.relation) && next_failure.is_some_and(|time| *time < last.timestamp)
}
