//! Evaluation of a [`PeekPlan`] over a stream of rows, in bounded memory.

use hashbrown::HashMap;
use tidemark_expr::{Accumulator, AggregateExpr, ColumnOrder, MfpEvaluator, ScalarExpr};
use tidemark_repr::{
    Arena, Datum, DatumBuffer, Diff, Key, KeyPacker, Row, RowBatch, RowBatchBuilder, RowPacker, RowRef, SqlError,
    SqlResult, SqlState,
};

use super::{PeekPlan, Reduction};

/// No result is larger, whatever the peek allows, so that it fits a frame.
const MAX_RESULT_BYTES: usize = 512 << 20;

pub(super) fn check_size(byte_count: usize, max_bytes: usize) -> SqlResult<()> {
    let limit = max_bytes.min(MAX_RESULT_BYTES);
    if byte_count > limit {
        let message = format!("the read of one partition exceeds the memory limit of {limit} bytes");
        return Err(SqlError::new(SqlState::OUT_OF_MEMORY, message).with_hint("Add a filter or a LIMIT."));
    }
    Ok(())
}

pub(super) struct PlanEvaluator {
    mfp: Option<MfpEvaluator>,
    reducer: Reducer,
    max_bytes: usize,
}

/// Applies a [`Reduction`] to rows as they arrive.
pub struct Reducer(ReducerState);

enum ReducerState {
    Rows { rows: RowBatchBuilder, remaining_count: Option<usize> },
    TopK(TopK),
    Aggregate(Box<Aggregation>),
}

impl PlanEvaluator {
    pub fn new(plan: Option<PeekPlan>, max_bytes: usize) -> Self {
        let (mfp, reduction) = plan.map(|plan| (MfpEvaluator::new(plan.mfp), plan.reduction)).unzip();
        Self { mfp, reducer: Reducer::new(reduction.unwrap_or_default()), max_bytes }
    }

    /// Returns how many more rows the result can take, if that is limited.
    pub fn get_remaining_count(&self) -> Option<usize> {
        self.reducer.get_remaining_count()
    }

    pub fn push_rows(&mut self, input: &RowBatch) -> SqlResult<()> {
        if let (None, ReducerState::Rows { rows, remaining_count: None }) = (&self.mfp, &mut self.reducer.0) {
            rows.push_batch(input);
            return check_size(rows.get_byte_size(), self.max_bytes);
        }
        for (mut row, count) in input {
            if self.get_remaining_count() == Some(0) {
                break;
            }
            if let Some(mfp) = &mut self.mfp {
                let Some(output) = mfp.evaluate(row)? else { continue };
                row = output;
            }
            check_size(self.reducer.push_row(row, count)?, self.max_bytes)?;
        }
        Ok(())
    }

    pub fn finish(&mut self) -> SqlResult<RowBatch> {
        let rows = self.reducer.finish()?;
        check_size(rows.get_byte_size(), self.max_bytes).map(|()| rows)
    }
}

impl Reducer {
    /// Creates a reducer that has seen no row. The expressions of `reduction` must be bound.
    pub fn new(reduction: Reduction) -> Self {
        Self(match reduction {
            Reduction::None => ReducerState::Rows { rows: RowBatchBuilder::new(), remaining_count: None },
            Reduction::Limit(limit) => {
                ReducerState::Rows { rows: RowBatchBuilder::new(), remaining_count: Some(limit) }
            }
            Reduction::TopK { order, limit } => ReducerState::TopK(TopK { order, limit, ..TopK::default() }),
            Reduction::Aggregate { group_key, aggregates } => {
                ReducerState::Aggregate(Box::new(Aggregation { group_key, aggregates, ..Aggregation::default() }))
            }
        })
    }

    /// Returns how many more rows the result can take, if that is limited.
    pub fn get_remaining_count(&self) -> Option<usize> {
        match self.0 {
            ReducerState::Rows { remaining_count, .. } => remaining_count,
            _ => None,
        }
    }

    /// Returns the result for the rows so far.
    pub fn finish(&mut self) -> SqlResult<RowBatch> {
        match &mut self.0 {
            ReducerState::Rows { rows, .. } => Ok(rows.finish()),
            ReducerState::TopK(top) => Ok(top.finish()),
            ReducerState::Aggregate(aggregation) => aggregation.finish(),
        }
    }

    /// Adds `count` copies of `row`, and returns the size of the state in bytes.
    pub fn push_row(&mut self, row: &RowRef, count: Diff) -> SqlResult<usize> {
        if count < 0 {
            return Err(SqlError::internal(format!("the row {row:?} has the negative multiplicity {count}")));
        }
        match &mut self.0 {
            ReducerState::Rows { rows, remaining_count } => {
                rows.push(row, remaining_count.as_mut().map_or(count, |remaining| take_count(remaining, count)));
                Ok(rows.get_byte_size())
            }
            ReducerState::TopK(top) => Ok(top.push_row(row, count)),
            ReducerState::Aggregate(aggregation) => aggregation.push_row(row, count),
        }
    }
}

/// Subtracts as much of `count` from `remaining` as it has, and returns that amount.
fn take_count(remaining: &mut usize, count: Diff) -> Diff {
    let taken = (count as usize).min(*remaining);
    *remaining -= taken;
    taken as Diff
}

/// Buffers candidates, and prunes them to `limit` whenever they have doubled.
#[derive(Default)]
struct TopK {
    order: Vec<ColumnOrder>,
    limit: usize,
    candidates: Vec<(Key, Row, Diff)>,
    /// Rows with a greater key cannot be in the result.
    threshold: Option<Key>,
    byte_count: usize,
    sort_key: KeyPacker,
}

impl TopK {
    fn push_row(&mut self, row: &RowRef, count: Diff) -> usize {
        self.sort_key.clear();
        for order in &self.order {
            self.sort_key.push_ordered(row.get_datum(order.column), order.descending, order.nulls_first);
        }
        if self.threshold.as_ref().is_none_or(|threshold| self.sort_key.as_bytes() <= threshold.as_bytes()) {
            let candidate = (self.sort_key.finish(), row.to_row(), count);
            self.byte_count += measure_candidate(&candidate);
            self.candidates.push(candidate);
            if self.candidates.len() >= self.limit.saturating_mul(2).max(64) {
                self.prune_candidates();
            }
        }
        self.byte_count
    }

    fn prune_candidates(&mut self) {
        self.candidates.sort_unstable();
        let mut remaining = self.limit;
        self.candidates.retain_mut(|(_, _, count)| {
            *count = take_count(&mut remaining, *count);
            *count > 0
        });
        self.threshold = self.candidates.last().filter(|_| remaining == 0).map(|(key, ..)| key.clone());
        self.byte_count = self.candidates.iter().map(measure_candidate).sum();
    }

    fn finish(&mut self) -> RowBatch {
        self.prune_candidates();
        self.candidates.iter().map(|(_, row, count)| (&**row, *count)).collect()
    }
}

fn measure_candidate(candidate: &(Key, Row, Diff)) -> usize {
    size_of_val(candidate) + candidate.0.get_heap_size() + candidate.1.get_heap_size()
}

#[derive(Default)]
struct Aggregation {
    group_key: Vec<ScalarExpr>,
    aggregates: Vec<AggregateExpr>,
    groups: HashMap<Key, (Row, Vec<Accumulator>)>,
    byte_count: usize,
    arena: Arena,
    columns: DatumBuffer,
    arguments: DatumBuffer,
    key: KeyPacker,
    group_row: RowPacker,
}

impl Aggregation {
    fn push_row(&mut self, row: &RowRef, count: Diff) -> SqlResult<usize> {
        self.arena.reset();
        let (mut columns, mut arguments) = (self.columns.take(), self.arguments.take());
        columns.extend(row);
        evaluate_all(&self.group_key, &columns, &self.arena, &mut arguments)?;
        let key = self.key.pack(arguments.iter().copied());
        let group_row = self.group_row.pack(arguments.iter().copied());
        let (representative, accumulators) = self.groups.entry_ref(key).or_insert_with(|| {
            let accumulators = create_accumulators(&self.aggregates);
            self.byte_count +=
                size_of::<(Key, Row, Vec<Accumulator>)>() + 2 * key.len() + size_of_val(&accumulators[..]);
            self.byte_count += accumulators.iter().map(Accumulator::get_heap_size).sum::<usize>();
            (group_row.to_row(), accumulators)
        });
        if group_row < &**representative {
            *representative = group_row.to_row();
        }
        for (aggregate, accumulator) in self.aggregates.iter().zip(accumulators) {
            if let Some(filter) = &aggregate.filter
                && !filter.evaluate(&columns, &self.arena)?.is_true()
            {
                continue;
            }
            evaluate_all(&aggregate.arguments, &columns, &self.arena, &mut arguments)?;
            self.byte_count -= accumulator.get_heap_size();
            accumulator.update(&arguments, count);
            self.byte_count += accumulator.get_heap_size();
        }
        self.columns.restore(columns);
        self.arguments.restore(arguments);
        Ok(self.byte_count)
    }

    fn finish(&mut self) -> SqlResult<RowBatch> {
        if self.group_key.is_empty() && self.groups.is_empty() {
            self.groups.insert(Key::EMPTY, (Row::EMPTY, create_accumulators(&self.aggregates)));
        }
        let mut rows = RowBatchBuilder::new();
        for (group_row, accumulators) in self.groups.values() {
            self.group_row.clear();
            self.group_row.push_row(group_row);
            self.arena.reset();
            for (aggregate, accumulator) in self.aggregates.iter().zip(accumulators) {
                self.group_row.push(accumulator.finish(&aggregate.function, &self.arena)?);
            }
            rows.push(self.group_row.as_row(), 1);
        }
        Ok(rows.finish())
    }
}

fn create_accumulators(aggregates: &[AggregateExpr]) -> Vec<Accumulator> {
    aggregates.iter().map(|aggregate| Accumulator::new_monotonic(&aggregate.function, aggregate.is_distinct)).collect()
}

fn evaluate_all<'a>(
    expressions: &'a [ScalarExpr],
    columns: &[Datum<'a>],
    arena: &'a Arena,
    output: &mut Vec<Datum<'a>>,
) -> SqlResult<()> {
    output.clear();
    for expression in expressions {
        output.push(expression.evaluate(columns, arena)?);
    }
    Ok(())
}
