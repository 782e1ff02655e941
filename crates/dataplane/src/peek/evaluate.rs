//! Evaluation of a [`PeekPlan`] over a stream of rows, in bounded memory.

use tidemark_expr::{Accumulator, AggregateExpr, ColumnOrder, MfpEvaluator, ScalarExpr};
use tidemark_protocol::peek::{Peek, PeekPlan, Reduction};
use tidemark_repr::hash::HashMap;
use tidemark_repr::limits::{RowCount, ValueTotal};
use tidemark_repr::memory::{MemoryAccount, MemoryKind};
use tidemark_repr::{
    Arena, Datum, DatumBuffer, Diff, Key, KeyPacker, Row, RowBatch, RowBatchBuilder, RowPacker, RowRef, SqlError,
    SqlResult, SqlState,
};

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

fn check_multiplicity(count: Diff) -> SqlResult<()> {
    if count < 0 {
        return Err(SqlError::internal(format!("a row has the negative multiplicity {count}")));
    }
    Ok(())
}

/// The memory limits of one peek.
#[derive(Clone, Copy)]
pub(super) struct PeekLimits {
    result_bytes: usize,
    state_bytes: usize,
}

impl From<&Peek> for PeekLimits {
    fn from(peek: &Peek) -> Self {
        let state_bytes = match peek.plan.as_ref().map(|plan| &plan.reduction) {
            Some(Reduction::TopK { .. } | Reduction::Aggregate { .. }) => peek.max_state_bytes,
            // The state is the result.
            None | Some(Reduction::None | Reduction::Limit(_)) => None,
        };
        Self { result_bytes: peek.max_bytes, state_bytes: state_bytes.unwrap_or(peek.max_bytes) }
    }
}

pub(super) struct PlanEvaluator {
    mfp: Option<MfpEvaluator>,
    reducer: Reducer,
    /// The input column that a top-k sorts by first, if it is stored in every row.
    sort_column: Option<usize>,
    state_bytes: usize,
    limits: PeekLimits,
}

/// Applies a [`Reduction`] to rows as they arrive.
pub struct Reducer(ReducerState);

enum ReducerState {
    Rows { rows: RowBatchBuilder, remaining_count: Option<usize> },
    TopK(TopK),
    Aggregate(Box<Aggregation>, MemoryAccount),
}

/// A row that this column excludes is not evaluated, so the plan must have no error to raise for it.
fn find_stored_sort_column(PeekPlan { mfp, reduction }: &PeekPlan) -> Option<usize> {
    let Reduction::TopK { order, .. } = reduction else { return None };
    let column = *mfp.projection.get(order.first()?.column)?;
    (column + mfp.padding.count_columns() < mfp.input_arity && !mfp.list_scalars().any(ScalarExpr::can_fail))
        .then_some(column)
}

impl PlanEvaluator {
    pub fn new(plan: Option<PeekPlan>, limits: PeekLimits) -> Self {
        let sort_column = plan.as_ref().and_then(find_stored_sort_column);
        let (mfp, reduction) = plan.map(|plan| (MfpEvaluator::new(plan.mfp), plan.reduction)).unzip();
        Self { mfp, reducer: Reducer::new(reduction.unwrap_or_default()), sort_column, state_bytes: 0, limits }
    }

    /// Declares whether the rows arrive sorted by the first column of a top-k.
    pub fn with_ordered_input(mut self, is_ordered: bool) -> Self {
        if let ReducerState::TopK(top) = &mut self.reducer.0 {
            top.remaining_count = is_ordered.then_some(top.limit);
        }
        self
    }

    /// Returns how many more rows the result can take, if that is limited. For a top-k it omits ties.
    pub fn get_remaining_count(&self) -> Option<usize> {
        self.reducer.get_remaining_count()
    }

    /// Returns the size of the result so far, or of the state that it is computed from.
    pub fn get_state_bytes(&self) -> usize {
        self.state_bytes
    }

    pub fn push_rows(&mut self, input: &RowBatch) -> SqlResult<()> {
        if let (None, ReducerState::Rows { rows, remaining_count: None }) = (&self.mfp, &mut self.reducer.0) {
            input.iter().try_for_each(|(_, count)| check_multiplicity(count))?;
            rows.push_batch(input);
            self.state_bytes = rows.get_byte_size();
            return check_size(self.state_bytes, self.limits.state_bytes);
        }
        for (mut row, count) in input {
            if self.get_remaining_count() == Some(0) {
                break;
            }
            if let (Some(column), ReducerState::TopK(top)) = (self.sort_column, &mut self.reducer.0)
                && top.is_excluded(row.get_datum(column))
            {
                top.skip_excluded_row();
                continue;
            }
            if let Some(mfp) = &mut self.mfp {
                let Some(output) = mfp.evaluate(row)? else { continue };
                row = output;
            }
            self.state_bytes = self.reducer.push_row(row, count)?;
            check_size(self.state_bytes, self.limits.state_bytes)?;
        }
        Ok(())
    }

    pub fn finish(&mut self) -> SqlResult<RowBatch> {
        let rows = self.reducer.finish_within(|byte_count| check_size(byte_count, self.limits.result_bytes))?;
        self.state_bytes = 0;
        check_size(rows.get_byte_size(), self.limits.result_bytes).map(|()| rows)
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
            Reduction::Aggregate { group_key, aggregates } => ReducerState::Aggregate(
                Box::new(Aggregation { group_key, aggregates, ..Aggregation::default() }),
                MemoryAccount::new(MemoryKind::Buffer),
            ),
        })
    }

    /// Returns how many more rows the result can take, if that is limited.
    pub fn get_remaining_count(&self) -> Option<usize> {
        match self.0 {
            ReducerState::Rows { remaining_count, .. } | ReducerState::TopK(TopK { remaining_count, .. }) => {
                remaining_count
            }
            ReducerState::Aggregate(..) => None,
        }
    }

    /// Returns the result for the rows so far.
    pub fn finish(&mut self) -> SqlResult<RowBatch> {
        self.finish_within(|_| Ok(()))
    }

    /// Like [`Self::finish`]. A result that it copies from the state ends as soon as `check_bytes` rejects its size.
    fn finish_within(&mut self, check_bytes: impl Fn(usize) -> SqlResult<()>) -> SqlResult<RowBatch> {
        match &mut self.0 {
            ReducerState::Rows { rows, .. } => Ok(rows.finish()),
            ReducerState::TopK(top) => top.finish(check_bytes),
            ReducerState::Aggregate(aggregation, _) => aggregation.finish(check_bytes),
        }
    }

    /// Adds `count` copies of `row`, and returns the size of the state in bytes.
    pub fn push_row(&mut self, row: &RowRef, count: Diff) -> SqlResult<usize> {
        check_multiplicity(count)?;
        match &mut self.0 {
            ReducerState::Rows { rows, remaining_count } => {
                rows.push(row, remaining_count.as_mut().map_or(count, |remaining| take_count(remaining, count)));
                Ok(rows.get_byte_size())
            }
            ReducerState::TopK(top) => Ok(top.push_row(row, count)),
            ReducerState::Aggregate(aggregation, memory) => {
                memory.charge_allocations(|| aggregation.push_row(row, count))?;
                Ok(memory.get_bytes())
            }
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
    /// Rows with a greater key cannot be in the result. The row has the first sort column alone.
    threshold: Option<(Key, Row)>,
    /// Present if the rows arrive sorted by the first column. It is zero once one of them is excluded.
    remaining_count: Option<usize>,
    byte_count: usize,
    sort_key: KeyPacker,
}

impl TopK {
    /// Returns whether a row whose first sort column is `value` cannot be in the result. That decides
    /// most rows without encoding their key.
    #[inline]
    fn is_excluded(&self, value: Datum<'_>) -> bool {
        let (Some((_, threshold)), Some(order)) = (&self.threshold, self.order.first()) else { return false };
        match (value, threshold.get_datum(0)) {
            (Datum::Null, threshold) => !order.nulls_first && !threshold.is_null(),
            (_, Datum::Null) => order.nulls_first,
            (value, threshold) if order.descending => value < threshold,
            (value, threshold) => value > threshold,
        }
    }

    fn skip_excluded_row(&mut self) {
        self.remaining_count = self.remaining_count.map(|_| 0);
    }

    fn push_row(&mut self, row: &RowRef, count: Diff) -> usize {
        if count == 0 {
            return self.byte_count;
        }
        if self.order.first().is_some_and(|order| self.is_excluded(row.get_datum(order.column))) {
            self.skip_excluded_row();
            return self.byte_count;
        }
        self.sort_key.clear();
        for order in &self.order {
            self.sort_key.push_ordered(row.get_datum(order.column), order.descending, order.nulls_first);
        }
        if self.threshold.as_ref().is_none_or(|(threshold, _)| self.sort_key.as_bytes() <= threshold.as_bytes()) {
            let candidate = (self.sort_key.finish(), row.to_row(), count);
            self.byte_count += measure_candidate(&candidate);
            self.candidates.push(candidate);
            let completes_ordered_result =
                self.remaining_count.is_some() && self.threshold.is_none() && self.candidates.len() == self.limit;
            if completes_ordered_result || self.candidates.len() >= self.limit.saturating_mul(2).max(64) {
                self.prune_candidates();
            }
        }
        self.byte_count
    }

    /// Keeps the first `limit` candidates, which suffice because each counts at least once.
    fn prune_candidates(&mut self) {
        if let Some(last) = self.limit.checked_sub(1) {
            let (_, (key, row, _), _) = self.candidates.select_nth_unstable(last);
            let first_value = self.order.first().map(|order| row.get_datum(order.column));
            self.threshold = Some((key.clone(), Row::pack(first_value)));
        }
        self.candidates.truncate(self.limit);
        self.byte_count = self.candidates.iter().map(measure_candidate).sum();
    }

    fn finish(&mut self, check_bytes: impl Fn(usize) -> SqlResult<()>) -> SqlResult<RowBatch> {
        self.candidates.sort_unstable();
        let (mut remaining, mut rows) = (self.limit, RowBatchBuilder::new());
        let entries = self.candidates.iter().map(|(_, row, count)| (row, take_count(&mut remaining, *count)));
        for (row, count) in entries.take_while(|(_, count)| *count > 0) {
            rows.push(row, count);
            check_bytes(rows.get_byte_size())?;
        }
        Ok(rows.finish())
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
    arena: Arena,
    columns: DatumBuffer,
    arguments: DatumBuffer,
    key: KeyPacker,
    group_row: RowPacker,
    row_count: RowCount,
}

impl Aggregation {
    fn push_row(&mut self, row: &RowRef, count: Diff) -> SqlResult<()> {
        self.row_count.add_diff(count)?;
        self.arena.reset();
        let (mut columns, mut arguments) = (self.columns.take(), self.arguments.take());
        columns.extend(row);
        evaluate_all(&self.group_key, &columns, &self.arena, &mut arguments)?;
        let mut total = ValueTotal::default();
        total.add_values(&arguments)?;
        // An unallocated buffer has a dangling pointer, which makes a vectorized `memcmp` very slow.
        let is_global = arguments.is_empty();
        let key = if is_global { &[0][..0] } else { self.key.pack(arguments.iter().copied()) };
        let group_row = self.group_row.pack(arguments.iter().copied());
        let (representative, accumulators) =
            self.groups.entry_ref(key).or_insert_with(|| (group_row.to_row(), create_accumulators(&self.aggregates)));
        if !is_global && group_row < &**representative {
            *representative = group_row.to_row();
        }
        for (aggregate, accumulator) in self.aggregates.iter().zip(accumulators) {
            if let Some(filter) = &aggregate.filter
                && !filter.evaluate(&columns, &self.arena)?.is_true()
            {
                continue;
            }
            evaluate_all(&aggregate.arguments, &columns, &self.arena, &mut arguments)?;
            total.add_values(&arguments)?;
            accumulator.update(&arguments, count);
        }
        self.columns.restore(columns);
        self.arguments.restore(arguments);
        Ok(())
    }

    fn finish(&mut self, check_bytes: impl Fn(usize) -> SqlResult<()>) -> SqlResult<RowBatch> {
        if self.group_key.is_empty() && self.groups.is_empty() {
            self.groups.insert(Key::EMPTY, (Row::EMPTY, create_accumulators(&self.aggregates)));
        }
        let mut rows = RowBatchBuilder::new();
        for (group_row, accumulators) in self.groups.values() {
            self.group_row.clear();
            self.group_row.push_row(group_row);
            self.arena.reset();
            for (aggregate, accumulator) in self.aggregates.iter().zip(accumulators) {
                self.group_row.try_extend([accumulator.finish(&aggregate.function, &self.arena)?])?;
            }
            rows.push(self.group_row.as_row(), 1);
            check_bytes(rows.get_byte_size())?;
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

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};
    use tidemark_expr::Mfp;

    use super::*;

    #[test]
    fn top_k_equals_a_full_sort() {
        for seed in 0..200 {
            let mut random = StdRng::seed_from_u64(seed);
            let order =
                [1, 0].map(|column| ColumnOrder { column, descending: random.random(), nulls_first: random.random() });
            let (limit, value_limit) = (random.random_range(0..90), random.random_range(2..50));
            let draw_update = |_| {
                let values = [(); 2].map(|()| Some(random.random_range(0..value_limit)).filter(|value| *value > 0));
                (values, random.random_range(1..4))
            };
            let updates: Vec<([Option<i64>; 2], Diff)> = (0..400).map(draw_update).collect();
            let pack_row =
                |values: [Option<i64>; 2]| Row::pack(values.map(|value| value.map_or(Datum::Null, Datum::Int)));

            let plan = PeekPlan {
                mfp: Mfp::new(2).project([1, 0]),
                reduction: Reduction::TopK { order: order.into(), limit },
            };
            let mut evaluator =
                PlanEvaluator::new(Some(plan), PeekLimits { result_bytes: usize::MAX, state_bytes: usize::MAX });
            evaluator.push_rows(&updates.iter().map(|([a, b], count)| (pack_row([*b, *a]), *count)).collect()).unwrap();
            let result = evaluator.finish().unwrap();
            let actual = result.iter().flat_map(|(row, count)| std::iter::repeat_n(row.to_row(), count as usize));

            let mut expected: Vec<_> =
                updates.iter().flat_map(|(values, count)| std::iter::repeat_n(*values, *count as usize)).collect();
            expected.sort_by_key(|values| {
                order.map(|order| match values[order.column] {
                    None => {
                        if order.nulls_first {
                            i64::MIN
                        } else {
                            i64::MAX
                        }
                    }
                    Some(value) => {
                        if order.descending {
                            -value
                        } else {
                            value
                        }
                    }
                })
            });
            assert!(actual.eq(expected.into_iter().take(limit).map(pack_row)), "seed {seed}");
        }
    }
}
