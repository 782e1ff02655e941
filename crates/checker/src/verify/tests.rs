//! The checker accepts a correct history, and rejects each kind of anomaly.

use std::collections::BTreeSet;
use std::time::Duration;

use super::{count_features, verify_history};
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
    Snapshot::new(span, mode, timestamp, results.iter().map(|(query, rows)| (*query, Ok(rows.to_vec()))).collect())
}

/// Commits a write of `keys` at `timestamp`, which is also its real time, after `reads` at 10.
fn commit_write(history: &mut History, timestamp: Timestamp, reads: &[(Query, &[Row])], keys: &[Key]) {
    let id = history.transactions.len() as i64 + 1;
    history.transactions.push(Transaction {
        id,
        span: build_span(0, timestamp as u64),
        snapshots: Vec::from_iter(
            (!reads.is_empty()).then(|| build_snapshot(build_span(0, 12), ReadMode::Strict, 10, reads)),
        ),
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
        error: None,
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
fn a_write_must_not_appear_after_it_was_found_absent() {
    assert_violations(&[Promise::Atomicity], |history| history.transactions[0].outcome = Outcome::FoundAbsent);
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
    let cases: [Case; 11] = [
        (true, None, &[(5, 0), (10, 0), (10, 1), (11, 0)]),
        (true, None, &[(12, 0), (12, 1), (13, 0)]),
        (true, Some(10), &[(10, 0), (10, 1), (11, 0)]),
        (false, None, &[(12, 0), (13, 0)]),
        (false, None, &[(5, 0), (10, 1), (10, 1), (11, 0)]),
        (false, None, &[(5, 0), (8, 1), (11, 0)]),
        (false, None, &[(5, 0), (10, 1), (11, 0), (9, 0)]),
        (false, Some(10), &[(9, 0), (10, 1), (11, 0)]),
        (false, Some(10), &[(11, 0)]),
        (false, Some(10), &[(10, 0), (11, 0)]),
        (false, Some(11), &[(11, 0), (10, 1), (12, 0)]),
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

/// The row of bucket 0 in the fallible views before and after the failed interval.
const QUOTIENT_ROWS: [Row; 2] = [[0, 1, 2, 20_000], [0, 1, 4, 20_000]];

/// Writes bucket 0 of the divisors at 12 and 16. Bucket 1 has a zero in `14..18`.
fn add_failed_interval(history: &mut History) {
    for (timestamp, bucket, amount) in [(12, 0, Some(5)), (14, 1, Some(0)), (16, 0, Some(5)), (18, 1, None)] {
        commit_write(history, timestamp, &[], &[Key { table: Table::Divisors, bucket, id: 0 }]);
        history.transactions.last_mut().unwrap().writes[0].1 = amount;
    }
}

#[test]
fn a_read_must_fail_exactly_while_any_row_of_its_view_fails() {
    let [old_rows, new_rows] = QUOTIENT_ROWS.map(|row| Ok(vec![row]));
    let cases = [
        (true, 13, &old_rows),
        (true, 14, &Err(DivisionByZero)),
        (true, 18, &new_rows),
        (false, 13, &Err(DivisionByZero)),
        (false, 14, &old_rows),
        (false, 17, &new_rows),
        (false, 18, &Err(DivisionByZero)),
    ];
    for relation in Relation::FALLIBLE {
        for (is_correct, timestamp, result) in cases {
            assert_violations(if is_correct { &[] } else { &[Promise::Recomputation] }, |history| {
                add_failed_interval(history);
                let results = vec![(Query::for_bucket(relation, 0), result.clone())];
                history.snapshots.push(Snapshot::new(build_span(1, 30), ReadMode::Historical, timestamp, results));
            });
        }
    }
}

/// A diff of -1 has the first of [`QUOTIENT_ROWS`], and a diff of 1 the second.
fn add_fallible_subscription(history: &mut History, resumed_at: Option<Timestamp>, events: &[(Timestamp, i64)]) {
    add_failed_interval(history);
    add_subscription(history, resumed_at, events);
    history.subscriptions[0].query.relation = Relation::Quotients;
    for (row, diff) in history.subscriptions[0].events.iter_mut().filter_map(|event| event.change.as_mut()) {
        *row = QUOTIENT_ROWS[usize::from(*diff > 0)];
    }
}

#[test]
fn a_subscription_must_deliver_the_net_change_of_a_failed_interval_at_its_end() {
    type Case = (bool, Option<Timestamp>, &'static [(Timestamp, i64)]);
    let cases: [Case; 9] = [
        (true, Some(13), &[(13, 0), (14, 0), (18, -1), (18, 1), (19, 0)]),
        (true, Some(14), &[(14, 0)]),
        (false, Some(15), &[(15, 0)]),
        (false, Some(13), &[(13, 0), (19, 0)]),
        (false, Some(13), &[(13, 0), (16, -1), (16, 1), (19, 0)]),
        (false, Some(13), &[(13, 0), (15, 0)]),
        (false, Some(13), &[(13, 0), (18, 0), (18, -1), (18, 1), (19, 0)]),
        (false, Some(17), &[(17, 0), (19, 0)]),
        (false, None, &[(16, 0), (16, 1), (17, 0)]),
    ];
    for (is_correct, resumed_at, events) in cases {
        let expected: &[Promise] = if is_correct { &[] } else { &[Promise::ExactlyOnce] };
        assert_violations(expected, |history| add_fallible_subscription(history, resumed_at, events));
    }
}

#[test]
fn a_subscription_may_fail_only_for_its_start_time_or_a_live_timestamp() {
    let cases =
        [(true, 12, 13..=20), (true, 12, 17..=17), (true, 15, 20..=25), (false, 12, 20..=25), (false, 12, 12..=13)];
    for (is_correct, as_of, live_timestamps) in cases {
        assert_violations(if is_correct { &[] } else { &[Promise::ExactlyOnce] }, |history| {
            add_fallible_subscription(history, Some(as_of + 1), &[]);
            history.subscriptions[0].error = Some(SubscriptionError { as_of: Some(as_of), live_timestamps });
        });
    }
}

#[test]
fn a_bounded_read_must_reflect_the_writes_that_precede_its_bound() {
    let mode = ReadMode::Bounded(Duration::from_millis(100));
    assert_violations(&[], |history| add_read(history, build_span(1, 111), mode, 9, &[]));
    assert_violations(&[], |history| add_read(history, build_span(1, 500), mode, 10, &[[0, 1, 1, 5]]));
    assert_violations(&[Promise::BoundedStaleness], |history| add_read(history, build_span(1, 112), mode, 9, &[]));
    assert_violations(&[Promise::SessionOrder], |history| add_read(history, build_span(0, 20), mode, 9, &[]));
}

#[test]
fn tables_and_views_must_reflect_own_writes() {
    let (table, new_key) = (Query::for_bucket(Relation::Table(Table::Partitioned), 0), Key { id: 1, ..FIRST });
    type Case = (Key, Option<i64>, Query, &'static [Row], &'static [Row]);
    let cases: [Case; 4] = [
        (new_key, Some(7), table, &[FIRST_ROW, [0, 1, 2, 7]], &[FIRST_ROW]),
        (new_key, Some(7), TOTALS, &[[0, 2, 3, 12]], &[[0, 1, 1, 5]]),
        (FIRST, Some(7), TOTALS, &[[0, 1, 2, 7]], &[[0, 2, 3, 12]]),
        (FIRST, None, TOTALS, &[], &[[0, 1, 1, 5]]),
    ];
    for (key, amount, query, correct_rows, wrong_rows) in cases {
        for (rows, expected) in [(correct_rows, [].as_slice()), (wrong_rows, &[Promise::Recomputation])] {
            assert_violations(expected, |history| {
                let mut snapshot = build_snapshot(build_span(1, 20), ReadMode::Strict, 20, &[(query, rows)]);
                snapshot.own_writes.insert(key, key.build_row(2, amount));
                history.snapshots.push(snapshot);
            });
        }
    }
}

#[test]
fn a_commit_must_not_follow_a_change_of_a_temporal_filter_that_it_read() {
    for relation in Relation::TEMPORAL {
        for (delay_ms, expected) in [(0, [].as_slice()), (1, &[Promise::Serializability])] {
            assert_violations(expected, |history| {
                history.constants.alarm_ids = 2..3;
                let reads: &[(Query, &[Row])] = &[(Query::for_relation(relation), &[])];
                commit_write(history, 2 * ALARM_INTERVAL_MS + delay_ms, reads, &[FIRST]);
            });
        }
    }
}

#[test]
fn a_resume_counts_as_past_an_error_only_if_it_spans_a_failed_read() {
    for (resumed_at, progress, expected_count) in [(13, 19, 1), (13, 14, 0), (19, 25, 0)] {
        let mut history = History::default();
        add_fallible_subscription(&mut history, Some(resumed_at), &[(resumed_at, 0), (progress, 0)]);
        let results = vec![(Query::for_relation(Relation::Quotients), Err(DivisionByZero))];
        history.snapshots.push(Snapshot::new(build_span(1, 15), ReadMode::Strict, 15, results));
        assert!(count_features(&history).contains(&("resumes past an error", expected_count)), "{resumed_at}");
    }
}
