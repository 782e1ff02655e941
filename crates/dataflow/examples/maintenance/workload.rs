//! The input of the benchmark: a fact table with Zipf keys under updates, and a static dimension.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tidemark_expr::ScalarExpr::{self, Column};
use tidemark_expr::{Comparison, Mfp, MfpEvaluator, resolve_operator};
use tidemark_repr::{Datum, Row, RowBatch, ScalarType, TimeZone, UpdateBatch};

use crate::read_processor_time;

/// The size of a workload.
#[derive(Clone, Copy)]
pub struct Shape {
    pub row_count: usize,
    pub key_count: usize,
    pub tick_count: usize,
    /// An update counts as two changes.
    pub changes_per_tick: usize,
}

pub struct Workload {
    /// `(key, region)`.
    pub dimension: RowBatch,
    /// `(key, amount)` after the filter. The first batch is the snapshot.
    pub batches: Vec<RowBatch>,
    /// The processor time of the filter per change, which all engines share.
    pub filter_ns_per_change: f64,
}

struct Generator {
    random: SmallRng,
    cumulative_weights: Vec<f64>,
}

impl Generator {
    /// Returns `(id, key, amount, category, note)`.
    fn generate_row(&mut self, id: usize) -> Row {
        let key_count = self.cumulative_weights.len();
        let weight = self.random.random::<f64>() * self.cumulative_weights[key_count - 1];
        let rank = self.cumulative_weights.partition_point(|cumulative| *cumulative < weight);
        let (amount, category) = (self.random.random_range(0..1_000_000), self.random.random_range(0..10));
        let integers = [id as i64, (rank * 48_271 % key_count) as i64, amount, category];
        integers.map(Datum::Int).into_iter().chain([Datum::Text("shipment-note-01")]).collect()
    }
}

/// `SELECT key, amount + 1 WHERE category <> 0 AND amount > 0`, which keeps 90 % of the rows.
fn build_filter() -> Mfp {
    let zero = ScalarExpr::new_literal(0);
    let addition = resolve_operator("+", &[ScalarType::Int4; 2], TimeZone::UTC).expect("int + int exists").function;
    Mfp::new(5)
        .filter([ScalarExpr::new_comparison(Comparison::NotEq, Column(3), zero.clone())])
        .filter([ScalarExpr::new_comparison(Comparison::Gt, Column(2), zero)])
        .map([ScalarExpr::new_call(addition, vec![Column(2), ScalarExpr::new_literal(1)])])
        .project([1, 5])
}

pub fn generate_workload(shape: Shape, seed: u64) -> Workload {
    let weights = (1..=shape.key_count).scan(0.0, |sum, rank| {
        *sum += 1.0 / rank as f64;
        Some(*sum)
    });
    let mut generator = Generator { random: SmallRng::seed_from_u64(seed), cumulative_weights: weights.collect() };
    let mut table: Vec<Row> = (0..shape.row_count).map(|id| generator.generate_row(id)).collect();
    let mut filter = MfpEvaluator::new(build_filter());
    let snapshot = UpdateBatch::new(0, table.iter().map(|row| (&**row, 1)).collect());
    let mut batches = vec![filter.evaluate_batch(&snapshot).rows];
    let mut filter_seconds = 0.0;
    for _ in 0..shape.tick_count {
        let updates = (0..shape.changes_per_tick / 2).flat_map(|_| {
            let id = generator.random.random_range(0..table.len());
            let row = generator.generate_row(id);
            [(std::mem::replace(&mut table[id], row.clone()), -1), (row, 1)]
        });
        let batch = UpdateBatch::new(0, updates.collect());
        let start = read_processor_time();
        batches.push(filter.evaluate_batch(&batch).rows);
        filter_seconds += (read_processor_time() - start).as_secs_f64();
    }
    Workload {
        dimension: (0..shape.key_count as i64).map(|key| (Row::pack([key.into(), (key % 1000).into()]), 1)).collect(),
        batches,
        filter_ns_per_change: filter_seconds * 1e9 / (shape.tick_count * shape.changes_per_tick) as f64,
    }
}
