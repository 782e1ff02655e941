//! Durability, atomicity and serializability.

use std::collections::{BTreeMap, BTreeSet};

use super::{Findings, describe_difference};
use crate::history::{History, Outcome, Promise, Receipt, Snapshot, Transaction};
use crate::model::{Constants, Model, Timestamp};

/// The committed transactions of each timestamp.
pub type Commits<'a> = BTreeMap<Timestamp, Vec<&'a Transaction>>;

/// Matches the receipts with the outcomes that clients saw.
pub fn resolve_commits<'a>(history: &'a History, findings: &mut Findings) -> Commits<'a> {
    let mut receipts: BTreeMap<i64, Vec<Receipt>> = BTreeMap::new();
    for receipt in &history.receipts {
        receipts.entry(receipt.transaction_id).or_default().push(*receipt);
    }
    let mut commits = Commits::new();
    for transaction in &history.transactions {
        let receipts = receipts.remove(&transaction.id).unwrap_or_default();
        if let Some((promise, cause)) = find_receipt_mismatch(transaction, &receipts) {
            findings.report_violation(promise, format!("{cause}: {transaction:?} has receipts {receipts:?}"));
        }
        if let Some(receipt) = receipts.first() {
            commits.entry(receipt.timestamp).or_default().push(transaction);
        }
    }
    for receipts in receipts.values() {
        findings.report_violation(Promise::Atomicity, format!("no client sent a commit for {receipts:?}"));
    }
    commits
}

fn find_receipt_mismatch(transaction: &Transaction, receipts: &[Receipt]) -> Option<(Promise, &'static str)> {
    let Some(&Receipt { timestamp, .. }) = receipts.first() else {
        let is_acknowledged = matches!(transaction.outcome, Outcome::Committed(_));
        return is_acknowledged.then_some((Promise::Durability, "an acknowledged write is lost"));
    };
    let targets: BTreeSet<_> = transaction.writes.iter().map(|(key, _)| (key.table, key.bucket)).collect();
    let is_atomic = receipts.len() == targets.len() && receipts.iter().all(|receipt| receipt.timestamp == timestamp);
    match transaction.outcome {
        Outcome::Aborted => Some((Promise::Atomicity, "an aborted transaction took effect")),
        Outcome::FoundAbsent => Some((Promise::Atomicity, "a write appeared after the check of its unknown outcome")),
        _ if !is_atomic => Some((Promise::Atomicity, "a transaction did not take effect once at one timestamp")),
        Outcome::Committed(Some(acknowledged)) if acknowledged != timestamp => {
            Some((Promise::Durability, "a write took effect at another timestamp than the acknowledged one"))
        }
        _ => None,
    }
}

/// Executes the commits serially, and checks that each would read there what it read in its snapshot.
pub fn replay_commits(constants: Constants, commits: &Commits, findings: &mut Findings) -> Model {
    let mut model = Model::new(constants);
    for (&timestamp, transactions) in commits {
        for transaction in transactions {
            for snapshot in &transaction.snapshots {
                check_reads_are_current(transaction.id, snapshot, timestamp, &model, findings);
            }
        }
        let mut pending = transactions.clone();
        while !pending.is_empty() {
            let index = find_next_transaction(&pending, timestamp, &model).unwrap_or_else(|| {
                let description = format!("the transactions at {timestamp} have a dependency cycle: {pending:?}");
                findings.report_violation(Promise::Serializability, description);
                0
            });
            let transaction = pending.remove(index);
            for &(key, amount) in &transaction.writes {
                model.write_row(timestamp, key, key.build_row(transaction.id, amount));
            }
        }
    }
    model
}

fn check_reads_are_current(id: i64, snapshot: &Snapshot, timestamp: Timestamp, model: &Model, findings: &mut Findings) {
    let read_timestamp = snapshot.timestamp;
    if read_timestamp >= timestamp {
        let description = format!("transaction {id} read at {read_timestamp} and committed at {timestamp}");
        findings.report_violation(Promise::Serializability, description);
    }
    let state = model.get_state(timestamp - 1).with_own_writes(&snapshot.own_writes);
    for (query, result) in &snapshot.results {
        let current = state.evaluate_query(query);
        if *result != current {
            let (sql, difference) = (query.format_sql(), describe_difference(result, &current));
            let description = format!(
                "transaction {id} ran {sql} at {read_timestamp}, which changed before its commit at {timestamp}: \
                 {difference}"
            );
            findings.report_violation(Promise::Serializability, description);
        }
    }
}

/// No transaction saw another of the same timestamp, so each reader precedes all writers of what it read.
fn find_next_transaction(pending: &[&Transaction], timestamp: Timestamp, model: &Model) -> Option<usize> {
    pending.iter().position(|writer| {
        let others = pending.iter().filter(|reader| reader.id != writer.id);
        let mut queries = others.flat_map(|reader| &reader.snapshots).flat_map(|snapshot| &snapshot.results);
        !queries.any(|(query, _)| {
            let mut writes = writer.writes.iter().filter(|(key, _)| query.depends_on(*key));
            writes.any(|(key, amount)| amount.is_some() || model.get_state(timestamp).get_row(*key).is_some())
        })
    })
}
