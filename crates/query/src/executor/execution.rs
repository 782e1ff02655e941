//! The local steps of one execution of a program.

use std::borrow::Cow;
use std::collections::HashSet;

use smallvec::SmallVec;
use tidemark_dataflow::evaluate_operator_with_limits;
use tidemark_expr::{AggregateExpr, ContextValue, RelationExpr, ScalarExpr};
use tidemark_protocol::peek::Reduction;
use tidemark_repr::limits::RowCount;
use tidemark_repr::memory::MemoryReservation;
use tidemark_repr::work::charge_rows;
use tidemark_repr::work::{charge_work, estimate_row_work};
use tidemark_repr::{
    Arena, Datum, Key, Row, RowBatch, RowBatchBuilder, RowPacker, RowRef, SqlError, SqlResult, SqlState,
};
use tidemark_sql::optimizer::scalar::is_unbound;

use super::budget::MemoryAccount;
use super::chunks::ChunkState;
use super::finishing::{RowWindow, finish_rows};
use super::pipeline::Pipeline;
use super::program::{Operation, Program, Recursion, Slot, Step};
use super::scratch::use_scratch;
use crate::StatementContext;

/// A row costs a dataflow operator about this many times what it costs a pipeline stage.
const OPERATOR_COST_FACTOR: usize = 4;
/// The memory limit of a program with hidden rows is raised by a random amount, up to the limit divided by this. With an
/// exact limit, a role could fill the memory until one hidden row that passes its predicate gives 53200.
const LIMIT_JITTER_DIVISOR: usize = 8;

/// The state of one execution. It borrows nothing, so that it can move to the pool.
#[derive(Default)]
pub(super) struct Execution {
    /// The statement parameters followed by the context values.
    pub(super) parameters: Row,
    pub(super) slots: SmallVec<[RowBatch; 2]>,
    used_bytes: usize,
    pub(super) limit_bytes: usize,
    reservation: MemoryReservation,
    round_index: usize,
    /// The first step of the current round that has not completed.
    step_index: usize,
    pub(super) result: Vec<Row>,
    /// Present in the execution for one chunk of a stream.
    chunk: Option<Box<ChunkState>>,
}

/// The context values of the latest program. The programs of a batch mostly read the same ones.
#[derive(Default)]
pub(super) struct ContextCache(SmallVec<[(ContextValue, Row); 1]>);

impl ContextCache {
    fn load_values(&mut self, values: &[ContextValue], context: &StatementContext<'_>) -> SqlResult<()> {
        if !self.0.iter().map(|(value, _)| value).eq(values) {
            let rows = values.iter().map(|value| Ok((value.clone(), context.values.get_value(value)?)));
            self.0 = rows.collect::<SqlResult<_>>()?;
        }
        Ok(())
    }
}

pub(super) fn unpack_parameters(parameters: &Row) -> SmallVec<[Datum<'_>; 4]> {
    parameters.iter().collect()
}

/// Replaces the parameters of a lowered expression, which has no context values.
pub(super) fn bind_parameters(expression: &mut ScalarExpr, parameters: &[Datum<'_>]) {
    let context = |value: &ContextValue| Err(SqlError::internal(format!("{value:?} was not lowered")));
    expression.bind(parameters, &context);
}

impl Execution {
    pub(super) fn new<'p>(
        program: &Program,
        parameters: impl Iterator<Item = Datum<'p>>,
        context: &StatementContext<'_>,
        context_values: &mut ContextCache,
    ) -> SqlResult<Self> {
        let mut datums: SmallVec<[Datum<'_>; 4]> = SmallVec::new();
        parameters.take(program.parameter_count).for_each(|datum| datums.push(datum));
        if datums.len() < program.parameter_count {
            let message = format!("there is no parameter ${}", program.parameter_count);
            return Err(SqlError::new(SqlState::UNDEFINED_PARAMETER, message));
        }
        context_values.load_values(&program.context_values, context)?;
        let datums = datums.iter().copied().chain(context_values.0.iter().map(|(_, value)| value.get_datum(0)));
        let parameters = use_scratch(|scratch| scratch.packers.pack_row(datums).map(ToOwned::to_owned))?;
        let mut slots: SmallVec<_> = std::iter::repeat_with(RowBatch::default).take(program.slot_count).collect();
        for (slot, name) in &program.system_slots {
            let (_, rows) = context.system_rows.iter().find(|(supplied, _)| supplied == name).ok_or_else(|| {
                SqlError::internal(format!("the rows of the system relation {name} were not supplied"))
            })?;
            slots[*slot] = rows.iter().map(|row| (&**row, 1)).collect();
        }
        let jitter_bytes = match program.has_hidden_rows {
            true => rand::random_range(0..=context.memory_limit_bytes / LIMIT_JITTER_DIVISOR),
            false => 0,
        };
        Ok(Self {
            parameters,
            slots,
            used_bytes: 0,
            limit_bytes: context.memory_limit_bytes.saturating_add(jitter_bytes),
            reservation: MemoryReservation::default(),
            round_index: 0,
            step_index: 0,
            result: Vec::new(),
            chunk: None,
        })
    }

    /// Returns an execution that has not started, with the same parameters and slots.
    pub(super) fn copy_for_chunk(&self, chunk: ChunkState) -> Self {
        let (parameters, slots, chunk) = (self.parameters.clone(), self.slots.clone(), Some(Box::new(chunk)));
        Self { parameters, slots, chunk, limit_bytes: self.limit_bytes, ..Self::default() }
    }

    /// Returns whether `slot` had its rows at the start, so that its step or fetch is skipped.
    #[inline]
    pub(super) fn is_filled(&self, slot: Slot) -> bool {
        self.chunk.as_ref().is_some_and(|chunk| chunk.is_filled[slot])
    }

    /// Returns the size of the slots.
    pub(super) fn get_used_bytes(&self) -> usize {
        self.used_bytes
    }

    /// Accounts for `byte_size` bytes of fetched rows.
    pub(super) fn charge_bytes(&mut self, byte_size: usize) -> SqlResult<()> {
        let Self { used_bytes, limit_bytes, ref reservation, .. } = *self;
        MemoryAccount { used_bytes, limit_bytes, reservation }.check_room(byte_size)?;
        self.used_bytes += byte_size;
        Ok(())
    }

    pub(super) fn begin_round(&mut self, round_index: usize) {
        (self.round_index, self.step_index) = (round_index, 0);
    }

    /// Runs the remaining steps of the current round, and after the last round the finishing.
    pub(super) fn run_round(&mut self, program: &Program) -> SqlResult<()> {
        let Program { rounds, finishing, output, .. } = program;
        let parameters = unpack_parameters(&self.parameters);
        let memory = MemoryAccount {
            used_bytes: self.used_bytes,
            limit_bytes: self.limit_bytes,
            reservation: &self.reservation,
        };
        let mut runner = StepRunner {
            parameters: &parameters,
            slots: &mut self.slots,
            memory,
            has_hidden_rows: program.has_hidden_rows,
        };
        for step in &rounds[self.round_index].steps[self.step_index..] {
            if self.chunk.as_ref().is_none_or(|chunk| !chunk.is_filled[step.output]) {
                runner.run_step(step)?;
            }
            self.step_index += 1;
            self.used_bytes = runner.memory.used_bytes;
        }
        if self.round_index + 1 == rounds.len() {
            let window = match &self.chunk {
                Some(chunk) => chunk.window,
                None => RowWindow::evaluate(&finishing.limit, &finishing.offset, &parameters)?,
            };
            self.result = finish_rows(
                finishing,
                window,
                &self.slots[*output],
                MemoryAccount { used_bytes: self.used_bytes, ..memory },
            )?;
        }
        Ok(())
    }
}

struct StepRunner<'a> {
    parameters: &'a [Datum<'a>],
    slots: &'a mut [RowBatch],
    memory: MemoryAccount<'a>,
    has_hidden_rows: bool,
}

impl StepRunner<'_> {
    fn run_step(&mut self, step: &Step) -> SqlResult<()> {
        let rows = match &step.operation {
            Operation::Values(rows) => self.evaluate_values(rows)?,
            Operation::Pipeline(pipeline) => self.run_pipeline(pipeline, Reduction::None)?,
            Operation::Limit(pipeline, limit) => {
                self.run_pipeline(pipeline, limit.build_reduction(self.parameters, false)?)?
            }
            Operation::Aggregate { pipeline, group_key, aggregates } => {
                let (mut group_key, mut aggregates) = (group_key.clone(), aggregates.clone());
                let scalars = aggregates.iter_mut().flat_map(AggregateExpr::list_scalars_mut).chain(&mut group_key);
                scalars.for_each(|scalar| bind_parameters(scalar, self.parameters));
                self.run_pipeline(pipeline, Reduction::Aggregate { group_key, aggregates })?
            }
            Operation::Operator { node, input } => self.evaluate_operator(node, *input)?,
            Operation::Negate(input) => {
                charge_rows(self.slots[*input].len());
                self.slots[*input].iter().map(|(row, diff)| (row, -diff)).collect()
            }
            Operation::Union { inputs, has_negation } => {
                let (mut rows, mut row_count) = (RowBatchBuilder::new(), RowCount::default());
                for input in inputs {
                    charge_rows(self.slots[*input].len());
                    if *has_negation {
                        self.slots[*input]
                            .iter()
                            .try_for_each(|(_, diff)| row_count.add_diff(diff.saturating_abs()))?;
                    }
                    rows.push_batch(&self.slots[*input]);
                }
                if *has_negation { rows.finish_consolidated() } else { rows.finish() }
            }
            Operation::Recursive(recursion) => self.evaluate_recursion(recursion)?,
        };
        self.memory.charge_bytes(rows.get_byte_size())?;
        self.slots[step.output] = rows;
        Ok(())
    }

    fn run_pipeline(&mut self, pipeline: &Pipeline, reduction: Reduction) -> SqlResult<RowBatch> {
        // Otherwise a slow constant would take its time only if a hidden row passes the predicates before it.
        let bound = self.has_hidden_rows.then(|| pipeline.bind_filters(self.parameters));
        bound.as_ref().unwrap_or(pipeline).run(self.slots, self.parameters, reduction, self.memory)
    }

    fn evaluate_values(&mut self, values: &[Vec<ScalarExpr>]) -> SqlResult<RowBatch> {
        let (mut rows, mut packer, mut arena) = (RowBatchBuilder::new(), RowPacker::new(), Arena::new());
        for expressions in values {
            arena.reset();
            packer.clear();
            for expression in expressions {
                packer.push(expression.evaluate_with_parameters(&[], self.parameters, &arena)?);
                packer.check_size()?;
            }
            charge_work(estimate_row_work(1, packer.as_row().as_bytes().len()));
            rows.push(packer.as_row(), 1);
            self.memory.check_room(rows.get_byte_size())?;
        }
        Ok(rows.finish())
    }

    fn evaluate_operator(&mut self, node: &RelationExpr, input: Slot) -> SqlResult<RowBatch> {
        let input = &self.slots[input];
        // A window numbers each copy of a row, so its work grows with the diffs.
        let row_count = match node {
            RelationExpr::Window { .. } => {
                input.iter().map(|(_, diff)| diff.unsigned_abs() as usize).fold(0, usize::saturating_add)
            }
            _ => input.len(),
        };
        charge_rows(row_count.saturating_mul(OPERATOR_COST_FACTOR));
        if let RelationExpr::TopK { limit, offset, .. } = node {
            // A worker has usually applied the same limit.
            if RowWindow::evaluate(limit, offset, self.parameters)?.keeps_all_rows(input) {
                return Ok(input.consolidate());
            }
        }
        let mut node = Cow::Borrowed(node);
        if node.list_scalars().into_iter().any(is_unbound) {
            node.to_mut().list_scalars_mut().into_iter().for_each(|scalar| bind_parameters(scalar, self.parameters));
        }
        evaluate_operator_with_limits(&node, &[input], self.memory.build_limits(input.get_byte_size())?)
    }

    /// Appends each copy of `rows` to `result`, followed by its index there.
    fn append_numbered_rows(&mut self, rows: &RowBatch, result: &mut RowBatchBuilder) -> SqlResult<()> {
        let mut packer = RowPacker::new();
        for (row, diff) in rows {
            for _ in 0..diff {
                charge_rows(1);
                packer.clear();
                packer.push_row(row);
                packer.push(Datum::Int(result.len() as i64));
                result.push(packer.as_row(), 1);
                self.memory.check_room(result.get_byte_size())?;
            }
        }
        Ok(())
    }

    fn evaluate_recursion(&mut self, recursion: &Recursion) -> SqlResult<RowBatch> {
        let row_limit =
            match recursion.limit.as_ref().map(|limit| limit.build_reduction(self.parameters, false)).transpose()? {
                Some(Reduction::Limit(row_limit)) => row_limit,
                _ => usize::MAX,
            };
        let memory_before = self.memory;
        let mut result = RowBatchBuilder::new();
        let (mut seen_keys, mut counted_rows) = (HashSet::new(), 0);
        let mut working = self.slots[recursion.initial].clone();
        // The recursive term runs at least once, because a `UNION` in it can have rows without any working row.
        let mut is_first_iteration = true;
        loop {
            charge_rows(working.len() + 1);
            if recursion.is_distinct {
                working = working
                    .iter()
                    .filter(|(row, _)| seen_keys.insert(Key::pack(row.iter())))
                    .map(|(row, _)| (row, 1))
                    .collect();
            }
            self.memory = memory_before;
            if recursion.with_ordinality {
                self.append_numbered_rows(&working, &mut result)?;
            } else {
                result.push_batch(&working);
            }
            if row_limit != usize::MAX {
                // A row on which the filter fails counts too, so that the recursion ends and the query raises the error.
                let is_counted = |row: &RowRef| {
                    let (datums, arena) = (row.unpack(), Arena::new());
                    let result = recursion.limit_filter.evaluate_with_parameters(&datums, self.parameters, &arena);
                    result.ok().is_none_or(|datum| datum.is_true())
                };
                let diffs =
                    working.iter().filter(|(row, _)| is_counted(row)).map(|(_, diff)| diff.unsigned_abs() as usize);
                counted_rows = diffs.fold(counted_rows, usize::saturating_add);
            }
            if (working.is_empty() && !is_first_iteration) || counted_rows >= row_limit {
                return Ok(result.finish());
            }
            is_first_iteration = false;
            self.memory.charge_bytes(result.get_byte_size() + seen_keys.capacity() * size_of::<Key>())?;
            self.slots[recursion.working] = working;
            recursion.body.iter().try_for_each(|step| self.run_step(step))?;
            working = self.slots[recursion.next].clone();
        }
    }
}
