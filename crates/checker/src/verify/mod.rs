//! Checks a [`History`] against the promises.
//!
//! The receipts give every transaction's outcome and timestamp, and must agree with all that clients
//! were told. Replaying the committed transactions gives the tables at every timestamp, against which
//! every read and every subscription is compared. No check relies on the server's own ordering claims
//! alone: a wrong timestamp contradicts either real time or some read.

mod features;
mod order;
mod subscriptions;
#[cfg(test)]
mod tests;
mod transactions;

pub use features::count_features;

use crate::history::{History, Outcome, Promise, Snapshot, Violation};
use crate::model::{Model, QueryResult, Row};

#[derive(Default)]
struct Findings(Vec<Violation>);

impl Findings {
    fn report_violation(&mut self, promise: Promise, description: String) {
        self.0.push(Violation { promise, description });
    }
}

/// Returns every violation in `history`.
pub fn verify_history(history: &History) -> Vec<Violation> {
    let mut findings = Findings(history.violations.clone());
    let commits = transactions::resolve_commits(history, &mut findings);
    let model = transactions::replay_commits(history.constants.clone(), &commits, &mut findings);
    for snapshot in list_snapshots(history).chain(&history.restored_snapshots) {
        check_snapshot(snapshot, &model, &mut findings);
    }
    order::check_timestamp_order(history, &commits, &mut findings);
    order::check_increments(history, &mut findings);
    for subscription in &history.subscriptions {
        if let Err(cause) = subscriptions::check_subscription(subscription, &model) {
            let (sql, resumed_at) = (subscription.query.format_sql(), subscription.resumed_at);
            let description = format!("subscription to {sql}, resumed at {resumed_at:?}: {cause}");
            findings.report_violation(Promise::ExactlyOnce, description);
        }
    }
    findings.0
}

/// Returns the violations that are evident without receipts, for a run whose final state is unreadable.
pub fn verify_incomplete_history(history: &History) -> Vec<Violation> {
    let (mut findings, mut commits) = (Findings(history.violations.clone()), transactions::Commits::new());
    for transaction in &history.transactions {
        if let Outcome::Committed(Some(timestamp)) = transaction.outcome {
            commits.entry(timestamp).or_default().push(transaction);
        }
    }
    order::check_timestamp_order(history, &commits, &mut findings);
    findings.0
}

fn list_snapshots(history: &History) -> impl Iterator<Item = &Snapshot> {
    history.snapshots.iter().chain(history.transactions.iter().flat_map(|transaction| &transaction.snapshots))
}

fn check_snapshot(snapshot: &Snapshot, model: &Model, findings: &mut Findings) {
    let Snapshot { span, mode, timestamp, results, own_writes } = snapshot;
    let state = model.get_state(*timestamp).with_own_writes(own_writes);
    for (query, result) in results {
        let expected = state.evaluate_query(query);
        if *result != expected {
            let (sql, difference) = (query.format_sql(), describe_difference(result, &expected));
            let description =
                format!("{sql} at {timestamp} ({mode:?}, {span:?}, own writes {own_writes:?}): {difference}");
            findings.report_violation(Promise::Recomputation, description);
        }
    }
}

fn describe_difference(actual: &QueryResult, expected: &QueryResult) -> String {
    let (Ok(actual), Ok(expected)) = (actual, expected) else { return format!("{actual:?}, expected {expected:?}") };
    let subtract = |left: &[Row], right: &[Row]| -> Vec<Row> {
        left.iter().filter(|row| !right.contains(row)).take(3).copied().collect()
    };
    let (unexpected, missing) = (subtract(actual, expected), subtract(expected, actual));
    format!("{} rows, expected {}; unexpected {unexpected:?}, missing {missing:?}", actual.len(), expected.len())
}
