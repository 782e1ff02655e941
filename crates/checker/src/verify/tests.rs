//! The checker accepts a correct history, and rejects each kind of anomaly.

use std::collections::BTreeSet;
use std::time::Duration;

use super::verify_history;
use crate::history::*;
use crate::model::*;

const FIRST: Key = Key { table: Table::Partitioned, bucket: 0, id: 0 };
const SECOND: Key = Key { table: Table::Unpartitioned, bucket: 1, id: 0 };
const FIRST_ROW: Row = [0, 0, 1, 5];
const TOTALS: Query = Query::for_bucket(Relation::Totals, 0);

fn build_span(session: usize, start_ms: u64) -> Span {
    Span { session, started_at: Duration::from_millis(start_ms), finished_at: Duration::from_millis(start_ms + 1) }
}

fn build_snapshot(span: Span, mode: ReadMode, timestamp: Timestamp, results: &[(Query, &[Row])]) -> Snapshot {
    Snapshot { span, mode, timestamp, results: results.iter().map(|(query, rows)| (*query, rows.to_vec())).collect() }
}

/// Commits a write of `keys` at `timestamp`, which is also its real time, after `reads` at 10.
fn commit_write(history: &mut History, timestamp: Timestamp, reads: &[(Query, &[Row])], keys: &[Key]) {
    let id = history.transactions.len() as i64 + 1;
    history.transactions.push(Transaction {
        id,
        span: build_span(0, timestamp as u64),
        snapshot: (!reads.is_empty()).then(|| build_snapshot(build_span(0, 12), ReadMode::Strict, 10, reads)),
        writes: keys.iter().map(|key| (*key, Some(5))).collect(),
        outcome: Outcome::Committed(Some(timestamp)),
    });
    let receipts = keys.iter().map(|key| Receipt { transaction_id: id, target: (key.table, key.bucket), timestamp });
    history.receipts.extend(receipts);
}

/// Transaction 1 writes both keys at 10. Then `change` extends or corrupts the history.
#[track_caller]
fn assert_violations(expected: &[Promise], change: impl FnOnce(&mut History)) {
    let mut history = History::default();
    commit_write(&mut history, 10, &[], &[FIRST, SECOND]);
    change(&mut history);
    let violations = verify_history(&history);
    let promises: BTreeSet<Promise> = violations.iter().map(|violation| violation.promise).collect();
    assert_eq!(promises, expected.iter().copied().collect(), "{violations:#?}");
}

fn add_read(history: &mut History, span: Span, mode: ReadMode, timestamp: Timestamp, rows: &[Row]) {
    history.snapshots.push(build_snapshot(span, mode, timestamp, &[(TOTALS, rows)]));
}

fn add_subscription(history: &mut History, resumed_at: Option<Timestamp>, events: &[(Timestamp, i64)]) {
    let events = events.iter().map(|&(timestamp, diff)| Event {
        received_at: Duration::from_millis(30),
        timestamp,
        change: (diff != 0).then_some((FIRST_ROW, diff)),
    });
    let query = Query::for_relation(Relation::Table(Table::Partitioned));
    history.subscriptions.push(Subscription {
        session: 9,
        query,
        uses_copy: false,
        resumed_at,
        events: events.collect(),
    });
}

#[test]
fn receipts_must_agree_with_outcomes() {
    assert_violations(&[], |_| {});
    assert_violations(&[Promise::Durability], |history| history.receipts.clear());
    assert_violations(&[Promise::Durability], |history| history.transactions[0].outcome = Outcome::Committed(Some(9)));
    assert_violations(&[Promise::Atomicity], |history| history.transactions[0].outcome = Outcome::Aborted);
    assert_violations(&[Promise::Atomicity], |history| history.receipts.truncate(1));
    assert_violations(&[Promise::Atomicity], |history| history.receipts[1].timestamp = 12);
    assert_violations(&[Promise::Atomicity], |history| history.transactions.clear());
}

#[test]
fn an_unknown_outcome_may_be_either_but_reads_must_agree() {
    for (has_receipts, is_visible) in [(true, true), (false, false), (true, false), (false, true)] {
        let expected: &[Promise] = if has_receipts == is_visible { &[] } else { &[Promise::Recomputation] };
        assert_violations(expected, |history| {
            history.transactions[0].outcome = Outcome::Unknown;
            history.receipts.retain(|_| has_receipts);
            add_read(history, build_span(1, 20), ReadMode::Strict, 20, if is_visible { &[[0, 1, 1, 5]] } else { &[] });
        });
    }
}

#[test]
fn a_limited_read_must_return_the_first_rows_in_order() {
    let (second_row, third_row) = ([1, 0, 2, 5], [2, 0, 2, 9]);
    let (range, top_k) = (Limit::KeyRange { first_bucket: 1, row_count: 1 }, Limit::TopK(2));
    let cases: [(Limit, &[Row], &[Promise]); 6] = [
        (range, &[second_row], &[]),
        (range, &[FIRST_ROW], &[Promise::Recomputation]),
        (range, &[second_row, third_row], &[Promise::Recomputation]),
        (top_k, &[third_row, FIRST_ROW], &[]),
        (top_k, &[FIRST_ROW, third_row], &[Promise::Recomputation]),
        (top_k, &[third_row, second_row], &[Promise::Recomputation]),
    ];
    for (limit, rows, expected) in cases {
        assert_violations(expected, |history| {
            commit_write(history, 15, &[], &[1, 2].map(|bucket| Key { bucket, ..FIRST }));
            history.transactions[1].writes[1].1 = Some(9);
            let query = Query { limit: Some(limit), ..Query::for_relation(Relation::Table(Table::Partitioned)) };
            history.snapshots.push(build_snapshot(build_span(1, 20), ReadMode::Strict, 20, &[(query, rows)]));
        });
    }
}

#[test]
fn timestamps_must_follow_real_time() {
    assert_violations(&[], |history| add_read(history, build_span(1, 10), ReadMode::Strict, 9, &[]));
    assert_violations(&[], |history| add_read(history, build_span(1, 20), ReadMode::Stale, 9, &[]));
    assert_violations(&[], |history| add_read(history, build_span(0, 20), ReadMode::Historical, 9, &[]));
    assert_violations(&[Promise::RealTimeOrder], |history| {
        add_read(history, build_span(1, 20), ReadMode::Strict, 9, &[]);
    });
    assert_violations(&[Promise::SessionOrder], |history| {
        add_read(history, build_span(0, 20), ReadMode::Stale, 9, &[]);
    });
    assert_violations(&[Promise::RealTimeOrder], |history| {
        add_read(history, build_span(1, 1), ReadMode::Strict, 10, &[[0, 1, 1, 5]]);
    });
    assert_violations(&[Promise::RealTimeOrder], |history| {
        add_subscription(history, None, &[(25, 0)]);
        add_read(history, build_span(1, 40), ReadMode::Strict, 24, &[[0, 1, 1, 5]]);
    });
}

#[test]
fn lost_updates_write_skew_and_phantoms_are_rejected_within_and_across_timestamps() {
    let read_first: &[(Query, &[Row])] = &[(Query::for_key(FIRST), &[FIRST_ROW])];
    let read_second: &[(Query, &[Row])] = &[(Query::for_key(SECOND), &[[1, 0, 1, 5]])];
    let read_totals: &[(Query, &[Row])] = &[(TOTALS, &[[0, 1, 1, 5]])];
    let (phantom, other_phantom) = (Key { id: 1, ..FIRST }, Key { id: 2, ..FIRST });
    let anomalies = [
        [(read_first, FIRST), (read_first, FIRST)],
        [(read_first, SECOND), (read_second, FIRST)],
        [(read_totals, phantom), (read_totals, other_phantom)],
    ];
    for [(first_reads, first_key), (second_reads, second_key)] in anomalies {
        for second_timestamp in [20, 22] {
            assert_violations(&[Promise::Serializability], |history| {
                commit_write(history, 20, first_reads, &[first_key]);
                commit_write(history, second_timestamp, second_reads, &[second_key]);
            });
        }
    }
    // The reader precedes the blind write of the same timestamp, so the blind write's version remains.
    assert_violations(&[], |history| {
        commit_write(history, 20, &[], &[FIRST]);
        commit_write(history, 20, read_first, &[FIRST]);
        add_read(history, build_span(1, 30), ReadMode::Strict, 30, &[[0, 1, 2, 5]]);
    });
}

#[test]
fn subscriptions_must_deliver_each_change_once_and_in_order() {
    type Case = (bool, Option<Timestamp>, &'static [(Timestamp, i64)]);
    let cases: [Case; 10] = [
        (true, None, &[(5, 0), (10, 0), (10, 1), (11, 0)]),
        (true, None, &[(12, 0), (12, 1), (13, 0)]),
        (true, Some(10), &[(9, 0), (10, 1), (11, 0)]),
        (false, None, &[(12, 0), (13, 0)]),
        (false, None, &[(5, 0), (10, 1), (10, 1), (11, 0)]),
        (false, None, &[(5, 0), (8, 1), (11, 0)]),
        (false, None, &[(5, 0), (10, 1), (11, 0), (9, 0)]),
        (false, Some(10), &[(9, 0), (11, 0)]),
        (false, Some(10), &[(10, 0), (11, 0)]),
        (false, Some(11), &[(10, 0), (10, 1), (11, 0)]),
    ];
    for (is_correct, resumed_at, events) in cases {
        let expected: &[Promise] = if is_correct { &[] } else { &[Promise::ExactlyOnce] };
        assert_violations(expected, |history| add_subscription(history, resumed_at, events));
    }
}

#[test]
fn a_filtered_subscription_must_deliver_only_its_bucket() {
    for (bucket, has_change) in [(0, true), (1, false), (0, false), (1, true)] {
        let expected: &[Promise] = if (bucket == FIRST.bucket) == has_change { &[] } else { &[Promise::ExactlyOnce] };
        assert_violations(expected, |history| {
            add_subscription(history, None, &[(5, 0), (10, i64::from(has_change)), (11, 0)]);
            history.subscriptions[0].query.bucket = Some(bucket);
        });
    }
}

#[test]
fn increments_must_take_effect_once() {
    type Case = (&'static [Promise], [Option<i64>; 2], i64);
    let cases: [Case; 6] = [
        (&[], [Some(1), None], 1),
        (&[], [None, Some(2)], 2),
        (&[Promise::Serializability], [Some(1), Some(1)], 2),
        (&[Promise::RealTimeOrder], [Some(2), Some(1)], 2),
        (&[Promise::Durability], [Some(1), Some(2)], 1),
        (&[Promise::Atomicity], [Some(1), None], 3),
    ];
    for (expected, [first, second], final_counter) in cases {
        assert_violations(expected, |history| {
            let increments = [(0, first), (5, second)];
            history.increments = increments.map(|(time, value)| Increment { span: build_span(0, time), value }).into();
            history.final_counter = final_counter;
        });
    }
}
