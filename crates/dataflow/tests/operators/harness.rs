//! Runs a plan under seeded random changes and compares every step with the oracle.

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use tidemark_dataflow::{Dataflow, evaluate_operator};
use tidemark_expr::{ContextValue, MfpEvaluator, RelationExpr, ScalarExpr};
use tidemark_repr::{Datum, Diff, Numeric, Row, RowBatch, SqlError, Timestamp, UpdateBatch, consolidate};

use crate::oracle::{Oracle, Rows};

/// An integer with a Zipf-like distribution, sometimes NULL.
pub const KEY: usize = 0;
/// An integer in `0..40`, sometimes NULL.
pub const VALUE: usize = 1;
/// A numeric with several representations of each value.
pub const NUMERIC: usize = 2;
/// Text on both sides of the inline size of a row.
pub const TEXT: usize = 3;
pub const ARITY: usize = 4;

const TABLE_COUNT: usize = 3;
const STEP_COUNT: u64 = 24;

fn generate_row(random: &mut SmallRng) -> Row {
    let key = 12.0_f64.powf(random.random::<f64>().powi(2)) as i64;
    let scale = random.random_range(0..3);
    let numeric = Numeric::from_parts(random.random_range(1..4) * 10_i128.pow(scale.into()), scale).unwrap();
    Row::pack([
        random.random_bool(0.9).then_some(key).into(),
        random.random_bool(0.9).then(|| random.random_range(0..40_i64)).into(),
        Datum::Numeric(numeric),
        Datum::Text(["", "a", "a text that does not fit inline"][random.random_range(0..3)]),
    ])
}

/// Changes `table` toward `target_length` rows. Returns the updates shuffled and unconsolidated.
fn change_table(table: &mut Vec<Row>, target_length: usize, is_snapshot: bool, random: &mut SmallRng) -> Rows {
    let mut updates = Vec::new();
    let change_count =
        if random.random_bool(if is_snapshot { 0.8 } else { 0.3 }) { target_length } else { random.random_range(0..4) };
    for _ in 0..change_count {
        if random.random_range(0..2 * target_length) < table.len() {
            updates.push((table.swap_remove(random.random_range(0..table.len())), -1));
        } else {
            let (row, count) = (generate_row(random), if random.random_bool(0.15) { 3 } else { 1 });
            table.extend(vec![row.clone(); count]);
            updates.push((row, count as Diff));
        }
    }
    updates.shuffle(random);
    updates
}

struct Run<'a> {
    plan: &'a RelationExpr,
    dataflow: Dataflow,
    tables: Vec<Vec<Row>>,
    rows: Rows,
    errors: Vec<(SqlError, Diff)>,
    random: SmallRng,
    seed: u64,
}

impl Run<'_> {
    /// Applies `changes` (one list per table) at `timestamp`, and checks every earlier wakeup too.
    fn apply_changes(&mut self, timestamp: Timestamp, changes: &[Rows]) {
        let mut updates = Vec::new();
        for (source_index, source) in self.dataflow.get_sources().iter().enumerate() {
            let mut evaluator = MfpEvaluator::new(source.mfp.clone());
            for chunk in changes[source.collection.0 as usize].chunks(5) {
                let batch = UpdateBatch::new(timestamp, chunk.iter().cloned().collect());
                updates.push((source_index, evaluator.evaluate_batch(&batch)));
            }
        }
        updates.shuffle(&mut self.random);
        for (source_index, batch) in &updates {
            self.dataflow.push(*source_index, batch).unwrap();
        }
        let output = self.dataflow.step(timestamp).unwrap();
        self.record_output(output, timestamp);
    }

    /// Passes `timestamp` without any input.
    fn pass_time(&mut self, timestamp: Timestamp) {
        let mut outputs = Vec::new();
        self.dataflow.advance_to::<UpdateBatch>(timestamp + 1, [], |output| outputs.push(output)).unwrap();
        outputs.into_iter().for_each(|output| self.record_output(output, timestamp));
    }

    fn record_output(&mut self, output: UpdateBatch, timestamp: Timestamp) {
        assert_eq!(output.timestamp, timestamp);
        assert_eq!(output.rows.len(), output.rows.consolidate().len(), "the output is not consolidated");
        self.rows.extend(output.rows.iter().map(|(row, diff)| (row.to_row(), diff)));
        self.errors.extend(output.errors);
        consolidate(&mut self.rows);
        consolidate(&mut self.errors);
    }

    /// Returns the number of distinct expected rows, or `None` if an error is expected.
    fn check_result(&self, timestamp: Timestamp) -> Option<usize> {
        let context = format!("seed {}, timestamp {timestamp}, plan {:?}", self.seed, self.plan);
        let mut oracle = Oracle { tables: &self.tables, timestamp, bindings: Vec::new() };
        match oracle.evaluate_plan(self.plan) {
            Ok(mut expected) => {
                consolidate(&mut expected);
                assert_eq!((&self.rows, &self.errors), (&expected, &Vec::new()), "{context}");
                check_one_shot(self.plan, &mut oracle, &expected);
                Some(expected.len())
            }
            Err(error) => {
                assert!(self.errors.iter().any(|(actual, diff)| *actual == error && *diff > 0), "{context}");
                None
            }
        }
    }
}

fn check_one_shot(plan: &RelationExpr, oracle: &mut Oracle, expected: &Rows) {
    if matches!(plan, RelationExpr::Let { .. } | RelationExpr::Get { .. }) {
        return;
    }
    let mut bound_plan = plan.clone();
    let get_value = |_: &ContextValue| Ok(Row::pack([Datum::Int(oracle.timestamp as i64)]));
    bound_plan.list_scalars_mut().into_iter().for_each(|scalar: &mut ScalarExpr| scalar.bind(&[], &get_value));
    let inputs: Vec<RowBatch> = plan
        .list_inputs()
        .into_iter()
        .map(|input| oracle.evaluate_plan(input).unwrap().into_iter().collect())
        .collect();
    let actual = evaluate_operator(&bound_plan, &inputs.iter().collect::<Vec<_>>()).unwrap();
    assert_eq!(actual.consolidate(), expected.iter().cloned().collect(), "one-shot evaluation of {plan:?}");
}

/// How many checks expected rows, and how many expected an error.
#[derive(Default)]
pub struct Coverage {
    pub non_empty_count: usize,
    pub error_count: usize,
}

/// Gives each shard a thread.
pub struct ThreadExecutor;

impl tidemark_dataflow::ShardExecutor for ThreadExecutor {
    fn spawn_shard(&self, run_shard: Box<dyn FnOnce() + Send>) -> Box<dyn Send> {
        Box::new(std::thread::spawn(run_shard))
    }

    fn block_on(&self, future: futures::future::LocalBoxFuture<'_, ()>) {
        futures::executor::block_on(future);
    }
}

/// Checks `plan` over tables of about `table_length` rows, which end empty. Even seeds use shards.
pub fn run_plan(plan: &RelationExpr, table_length: usize, seed: u64, coverage: &mut Coverage) {
    let mut run = Run {
        plan,
        dataflow: Dataflow::new_sharded(plan, if seed.is_multiple_of(2) { 3 } else { 0 }, &ThreadExecutor).unwrap(),
        tables: vec![Vec::new(); TABLE_COUNT],
        rows: Vec::new(),
        errors: Vec::new(),
        random: SmallRng::seed_from_u64(seed),
        seed,
    };
    for timestamp in 1..2 * STEP_COUNT {
        if timestamp % 2 == 0 {
            run.pass_time(timestamp);
        } else {
            let tables = run.tables.iter_mut();
            let changes: Vec<Rows> =
                tables.map(|table| change_table(table, table_length, timestamp == 1, &mut run.random)).collect();
            run.apply_changes(timestamp, &changes);
        }
        match run.check_result(timestamp) {
            Some(row_count) => coverage.non_empty_count += usize::from(row_count > 0),
            None => coverage.error_count += 1,
        }
    }
    let tables = run.tables.iter_mut();
    let deletions: Vec<Rows> = tables.map(|table| table.drain(..).map(|row| (row, -1)).collect()).collect();
    run.apply_changes(2 * STEP_COUNT, &deletions);
    run.check_result(2 * STEP_COUNT);
    // The one group of a global aggregate stays.
    if !matches!(plan, RelationExpr::Reduce { group_key, .. } if group_key.is_empty()) {
        assert_eq!(run.dataflow.count_entries(), 0, "state leaks in {plan:?}");
    }
}

/// Checks `plan` with several seeds and table sizes up to `max_table_length`.
pub fn check_plan(plan: &RelationExpr, max_table_length: usize) -> Coverage {
    let mut coverage = Coverage::default();
    for (seed, table_length) in [2, 3, 6, max_table_length / 2, max_table_length].into_iter().enumerate() {
        run_plan(plan, table_length, seed as u64, &mut coverage);
    }
    assert!(coverage.non_empty_count > 0, "the result of {plan:?} is always empty");
    coverage
}
