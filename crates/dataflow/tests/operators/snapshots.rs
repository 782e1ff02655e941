//! Snapshots that are large enough to fill the queues between shards, and to be streamed.

use std::sync::mpsc::channel;

use tidemark_dataflow::{Dataflow, Limits};
use tidemark_expr::ScalarExpr::Column;
use tidemark_expr::{JoinKind, MfpEvaluator, RelationExpr};
use tidemark_repr::{Datum, Diff, Row, RowBatch, RowBatchBuilder, SqlResult, SqlState, Timestamp, UpdateBatch};

use crate::harness::{ARITY, KEY, ThreadExecutor, VALUE};
use crate::plans::*;

const ROW_COUNT: i64 = 30_000;
const SHARD_COUNT: usize = 2;

/// Steps with `diff` copies of every row in every source. Returns the consolidated output, streamed or
/// not, and the number of chunks.
fn step_all_rows(dataflow: &mut Dataflow, timestamp: Timestamp, diff: Diff) -> SqlResult<(RowBatch, usize)> {
    let (sender, chunks) = channel();
    dataflow.stream_next_step(move |rows| sender.send(rows).unwrap());
    let text = "text ".repeat(10);
    let create_row = |value| Row::pack([Datum::Int(value / 3), Datum::Int(value), Datum::Null, Datum::Text(&text)]);
    let input = UpdateBatch::new(timestamp, (0..ROW_COUNT).map(|value| (create_row(value), diff)).collect());
    for (source_index, source) in dataflow.get_sources().to_vec().into_iter().enumerate() {
        dataflow.push(source_index, &MfpEvaluator::new(source.mfp).evaluate_batch(&input))?;
    }
    let mut rows = RowBatchBuilder::new();
    rows.push_batch(&dataflow.step(timestamp)?.rows);
    let chunk_count = chunks.try_iter().inspect(|chunk| rows.push_batch(chunk)).count();
    Ok((rows.finish_consolidated(), chunk_count))
}

fn create_self_join() -> RelationExpr {
    create_join(JoinKind::Left, [get_table(0), get_table(0)], vec![create_key(KEY, false)], vec![])
}

#[test]
fn shards_compute_the_same_snapshot_and_hand_over_their_state() {
    let sum = create_aggregate(SUM, Some(Column(VALUE)));
    for (plan, expected_count) in [
        (create_self_join(), 3 * ROW_COUNT),
        (create_reduce(create_self_join(), &[ARITY + VALUE], vec![sum]), ROW_COUNT),
        (create_top_k(get_table(0), &[KEY], create_order(VALUE, true, false), None, Some(1)), ROW_COUNT / 3),
    ] {
        let (expected, _) = step_all_rows(&mut Dataflow::new(&plan).unwrap(), 1, 1).unwrap();
        let mut dataflow = Dataflow::new_sharded(&plan, SHARD_COUNT, &ThreadExecutor).unwrap();
        let (snapshot, chunk_count) = step_all_rows(&mut dataflow, 1, 1).unwrap();
        assert!(snapshot == expected && chunk_count > 1, "{chunk_count} chunks for {plan:?}");
        assert_eq!(snapshot.len() as i64, expected_count);
        let (retractions, _) = step_all_rows(&mut dataflow, 2, -1).unwrap();
        assert!(retractions.iter().eq(expected.iter().map(|(row, diff)| (row, -diff))), "{plan:?}");
        assert_eq!(dataflow.count_entries(), 0);
    }
}

#[test]
fn the_memory_limit_bounds_the_state_of_shards_and_the_streamed_output() {
    for plan in [create_reduce(create_self_join(), &[], vec![]), get_table(0)] {
        let limits = Limits::new(1 << 20);
        let mut dataflow = Dataflow::new_sharded(&plan, SHARD_COUNT, &ThreadExecutor).unwrap().with_limits(limits);
        assert_eq!(step_all_rows(&mut dataflow, 1, 1).unwrap_err().state, SqlState::OUT_OF_MEMORY);
    }
}
