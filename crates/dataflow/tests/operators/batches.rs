//! Steps that span many batches, and keys whose rows outgrow the compact forms of their state.

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use tidemark_columnar::ColumnBatch;
use tidemark_dataflow::Dataflow;
use tidemark_expr::ScalarExpr::Column;
use tidemark_expr::{AggregateExpr, AggregateKind, JoinKind, MfpEvaluator, RelationExpr};
use tidemark_repr::{Datum, Diff, Numeric, Row, ScalarType, SqlError, UpdateBatch, consolidate};

use crate::harness::{ARITY, KEY, NUMERIC, TEXT, ThreadExecutor, VALUE};
use crate::oracle::{Oracle, Rows};
use crate::plans::*;

/// The length of both tables after each step.
const TABLE_LENGTHS: [usize; 4] = [520, 700, 40, 0];

/// Rows of even `timestamp`s have numerics of one scale, so that the type of that column changes between steps.
fn generate_row(timestamp: u64, random: &mut SmallRng) -> Row {
    let key = if random.random_bool(0.05) { 0 } else { random.random_range(0..700_i64) };
    let scale = if timestamp.is_multiple_of(2) { 2 } else { random.random_range(0..3) };
    let numeric = Numeric::from_parts(random.random_range(0..700) * 10_i128.pow(scale.into()), scale).unwrap();
    let text = "x".repeat(if random.random_bool(0.02) { 3000 } else { random.random_range(0..30) });
    let value = random.random_bool(0.9).then(|| random.random_range(0..40_i64));
    Row::pack([key.into(), value.into(), Datum::Numeric(numeric), Datum::Text(&text)])
}

/// The sum of the outputs of a dataflow.
#[derive(Debug, Default, PartialEq)]
struct Contents(Rows, Vec<(SqlError, Diff)>);

impl Contents {
    fn apply_changes(&mut self, dataflow: &mut Dataflow, timestamp: u64, changes: &[Rows], as_columns: bool) {
        for (index, source) in dataflow.get_sources().to_vec().into_iter().enumerate() {
            let batch = UpdateBatch::new(timestamp, changes[source.collection.0 as usize].iter().cloned().collect());
            let batch = MfpEvaluator::new(source.mfp).evaluate_batch(&batch);
            match as_columns {
                true => dataflow.push_columns(index, timestamp, &ColumnBatch::from_rows(&batch.rows)).unwrap(),
                false => dataflow.push(index, &batch).unwrap(),
            }
        }
        let output = dataflow.step(timestamp).unwrap();
        assert_eq!(output.rows.len(), output.rows.consolidate().len(), "the output is not consolidated");
        self.0.extend(output.rows.iter().map(|(row, diff)| (row.to_row(), diff)));
        self.1.extend(output.errors);
        consolidate(&mut self.0);
        consolidate(&mut self.1);
    }
}

/// Compares each step with the oracle, or with a new dataflow if `has_errors`.
fn check_large_steps(plan: &RelationExpr, has_errors: bool) {
    let mut dataflow = Dataflow::new_sharded(plan, 2, &ThreadExecutor).unwrap();
    let (mut random, mut tables, mut actual) =
        (SmallRng::seed_from_u64(0), vec![Vec::<Row>::new(); 2], Contents::default());
    for (timestamp, table_length) in (0..).zip(TABLE_LENGTHS) {
        let changes = Vec::from_iter(tables.iter_mut().map(|table| {
            let kept_count = table.len().min(table_length) / 2;
            let mut updates = Rows::from_iter(table.drain(kept_count..).map(|row| (row, -1)));
            table.resize_with(table_length, || generate_row(timestamp, &mut random));
            updates.extend(table[kept_count..].iter().map(|row| (row.clone(), 1)));
            updates.push((generate_row(timestamp, &mut random), 0));
            updates.shuffle(&mut random);
            updates
        }));
        actual.apply_changes(&mut dataflow, timestamp, &changes, timestamp % 3 == 1);
        let mut expected = Contents::default();
        if has_errors {
            let rows = Vec::from_iter(tables.iter().map(|table| table.iter().map(|row| (row.clone(), 1)).collect()));
            expected.apply_changes(&mut Dataflow::new(plan).unwrap(), timestamp, &rows, false);
            assert!(table_length < 100 || !expected.0.is_empty() && !expected.1.is_empty());
        } else {
            expected.0 = Oracle { tables: &tables, timestamp, bindings: Vec::new() }.evaluate_plan(plan).unwrap();
            consolidate(&mut expected.0);
        }
        assert!(actual == expected, "timestamp {timestamp}, plan {plan:?}");
    }
    assert_eq!(dataflow.count_entries(), 0, "state leaks in {plan:?}");
}

#[test]
fn large_steps_of_aggregates_and_ordered_operators_match_recomputation() {
    let kinds = [SUM, AggregateKind::Min, AggregateKind::Max];
    let mut aggregates = Vec::from(kinds.map(|kind| create_aggregate(kind, Some(Column(VALUE)))));
    let quotient = create_aggregate(SUM, Some(apply_operator("/", Column(KEY), Column(VALUE))));
    aggregates.push(AggregateExpr { filter: Some(apply_operator(">", Column(VALUE), create_integer(0))), ..quotient });
    aggregates.push(create_aggregate(AggregateKind::Count, None));
    for key in [&[KEY][..], &[NUMERIC], &[TEXT, KEY]] {
        check_large_steps(&create_reduce(get_table(0), key, aggregates.clone()), false);
        check_large_steps(
            &create_reduce(get_table(0), key, aggregates.clone()).project((0..key.len()).collect()),
            false,
        );
        check_large_steps(&get_table(0).project(key.to_vec()).distinct(), false);
        check_large_steps(&create_top_k(get_table(0), key, create_order(VALUE, true, false), Some(1), Some(2)), false);
    }
}

#[test]
fn groups_whose_sum_overflows_retract_their_errors_in_any_batch() {
    let large_value = apply_operator("*", Column(VALUE), create_integer(i64::MAX / 40));
    let kinds =
        [AggregateKind::Sum(ScalarType::NUMERIC), AggregateKind::Avg(ScalarType::NUMERIC), AggregateKind::ArrayAgg];
    let mut aggregates = Vec::from(kinds.map(|kind| create_aggregate(kind, Some(Column(NUMERIC)))));
    aggregates.push(create_aggregate(SUM, Some(large_value)));
    check_large_steps(&create_reduce(get_table(0), &[KEY], aggregates), true);
}

#[test]
fn large_steps_of_joins_match_recomputation_whichever_columns_are_read() {
    let residual = apply_operator("<", Column(VALUE), Column(ARITY + VALUE));
    for (key, residual) in [(KEY, vec![]), (NUMERIC, vec![]), (NUMERIC, vec![residual])] {
        let join = create_join(JoinKind::Full, [get_table(0), get_table(1)], vec![create_key(key, false)], residual);
        for columns in [vec![ARITY + key, TEXT, key], vec![VALUE], Vec::from_iter(1..2 * ARITY)] {
            check_large_steps(&join.clone().project(columns), false);
        }
    }
}
