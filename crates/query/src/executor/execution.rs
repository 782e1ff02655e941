//! The execution of a program: local steps alternate with rounds of peeks.

use std::borrow::Cow;
use std::collections::HashSet;
use std::sync::Arc;

use smallvec::SmallVec;
use tidemark_dataflow::evaluate_operator_with_limits;
use tidemark_dataplane::Reduction;
use tidemark_expr::{AggregateExpr, ContextValue, RelationExpr, ScalarExpr};
use tidemark_repr::{Arena, Datum, Key, Row, RowBatch, RowBatchBuilder, RowPacker, SqlError, SqlResult, SqlState};

use super::budget::{Budget, MemoryAccount, run_inline, run_on_pool};
use super::fetch::concatenate_batches;
use super::finishing::{RowWindow, finish_rows};
use super::pipeline::Pipeline;
use super::program::{Operation, Program, Recursion, Slot, Step};
use crate::scalar::is_unbound;
use crate::transaction::Transaction;
use crate::{ReadSource, StatementContext};

/// A row costs a dataflow operator about this many times what it costs a pipeline stage.
const OPERATOR_COST_FACTOR: usize = 4;

/// The state of one execution. It owns everything, so that it can move to the pool.
struct Execution {
    program: Arc<Program>,
    /// The statement parameters followed by the context values.
    parameters: Row,
    slots: Vec<RowBatch>,
    memory: MemoryAccount,
    round_index: usize,
    /// The first step of the current round that has not completed.
    step_index: usize,
    result: Vec<Row>,
}

/// Executes `program`, which sees the writes of `transaction` and adds to its read set.
pub(crate) async fn execute_program(
    program: &Arc<Program>,
    transaction: &Transaction,
    context: &StatementContext<'_>,
    source: &impl ReadSource,
) -> SqlResult<Vec<Row>> {
    let mut execution = Execution::new(program, context)?;
    for (round_index, round) in program.rounds.iter().enumerate() {
        (execution.round_index, execution.step_index) = (round_index, 0);
        match run_inline(|budget| execution.run_round(budget)) {
            Some(result) => result?,
            None => execution = Box::pin(run_on_pool(|budget| execution.run_round(budget).map(|()| execution))).await?,
        }
        if round.fetches.is_empty() {
            continue;
        }
        let mut peeks = Vec::with_capacity(round.fetches.len());
        let mut pending = SmallVec::<[_; 2]>::with_capacity(round.fetches.len());
        let parameters = unpack_parameters(&execution.parameters);
        let max_bytes = execution.memory.limit_bytes;
        for fetch in &round.fetches {
            let start = peeks.len();
            fetch.build_peeks(&parameters, &execution.slots, max_bytes, &mut peeks)?;
            transaction.record_fetch(fetch, &parameters, &peeks[start..], context.timestamp);
            pending.push((peeks.len() - start, transaction.get_writes().list_own_rows(&fetch.item, &peeks[start..])));
        }
        let rebuild_peeks = || {
            let mut peeks = Vec::new();
            for fetch in &round.fetches {
                fetch.build_keyed_peeks(&parameters, &execution.slots, max_bytes, &mut peeks).ok()?;
            }
            Some(peeks)
        };
        let batches =
            if peeks.is_empty() { Vec::new() } else { source.peek_all(context, peeks, &rebuild_peeks).await? };
        let mut batches = batches.into_iter();
        for (fetch, (peek_count, own_rows)) in round.fetches.iter().zip(pending) {
            let mut rows = concatenate_batches(batches.by_ref().take(peek_count));
            if let Some(own_rows) = own_rows {
                rows = transaction.get_writes().overlay_rows(&fetch.item, &rows, own_rows);
            }
            execution.memory.charge_bytes(rows.get_byte_size())?;
            execution.slots[fetch.output] = rows;
        }
    }
    Ok(execution.result)
}

fn unpack_parameters(parameters: &Row) -> SmallVec<[Datum<'_>; 4]> {
    parameters.iter().collect()
}

/// Replaces the parameters of a lowered expression, which has no context values.
pub(super) fn bind_parameters(expression: &mut ScalarExpr, parameters: &[Datum<'_>]) {
    let context = |value: &ContextValue| Err(SqlError::internal(format!("{value:?} was not lowered")));
    expression.bind(parameters, &context);
}

impl Execution {
    fn new(program: &Arc<Program>, context: &StatementContext<'_>) -> SqlResult<Self> {
        let parameters = context.parameters.get(..program.parameter_count).ok_or_else(|| {
            SqlError::new(SqlState::UNDEFINED_PARAMETER, format!("there is no parameter ${}", program.parameter_count))
        })?;
        let mut packer = RowPacker::new();
        packer.extend(parameters.iter().copied());
        for value in &program.context_values {
            packer.push_row(&context.values.get_value(value)?);
        }
        let mut slots = vec![RowBatch::default(); program.slot_count];
        for (slot, name) in &program.system_slots {
            let (_, rows) = context.system_rows.iter().find(|(supplied, _)| supplied == name).ok_or_else(|| {
                SqlError::internal(format!("the rows of the system relation {name} were not supplied"))
            })?;
            slots[*slot] = rows.iter().map(|row| (&**row, 1)).collect();
        }
        Ok(Self {
            program: program.clone(),
            parameters: packer.finish(),
            slots,
            memory: MemoryAccount { used_bytes: 0, limit_bytes: context.memory_limit_bytes },
            round_index: 0,
            step_index: 0,
            result: Vec::new(),
        })
    }

    /// Runs the remaining steps of the current round, and after the last round the finishing.
    fn run_round(&mut self, budget: &mut Budget) -> SqlResult<()> {
        let Program { rounds, finishing, output, .. } = &*self.program;
        let parameters = unpack_parameters(&self.parameters);
        let mut runner = StepRunner { parameters: &parameters, slots: &mut self.slots, budget, memory: self.memory };
        for step in &rounds[self.round_index].steps[self.step_index..] {
            runner.run_step(step)?;
            self.step_index += 1;
            self.memory = runner.memory;
        }
        if self.round_index + 1 == rounds.len() {
            let window = RowWindow::evaluate(&finishing.limit, &finishing.offset, &parameters)?;
            self.result = finish_rows(finishing, window, &self.slots[*output], budget, self.memory)?;
        }
        Ok(())
    }
}

struct StepRunner<'a> {
    parameters: &'a [Datum<'a>],
    slots: &'a mut [RowBatch],
    budget: &'a mut Budget,
    memory: MemoryAccount,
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
                self.budget.charge_rows(self.slots[*input].len())?;
                self.slots[*input].iter().map(|(row, diff)| (row, -diff)).collect()
            }
            Operation::Union { inputs, has_negation } => {
                let mut rows = RowBatchBuilder::new();
                for input in inputs {
                    self.budget.charge_rows(self.slots[*input].len())?;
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
        pipeline.run(self.slots, self.parameters, reduction, self.budget, self.memory)
    }

    fn evaluate_values(&mut self, values: &[Vec<ScalarExpr>]) -> SqlResult<RowBatch> {
        let (mut rows, mut packer, arena) = (RowBatchBuilder::new(), RowPacker::new(), Arena::new());
        for expressions in values {
            packer.clear();
            for expression in expressions {
                packer.push(expression.evaluate_with_parameters(&[], self.parameters, &arena)?);
            }
            rows.push(packer.as_row(), 1);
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
        self.budget.charge_rows(row_count.saturating_mul(OPERATOR_COST_FACTOR))?;
        if let RelationExpr::TopK { limit, offset, .. } = node {
            RowWindow::evaluate(limit, offset, self.parameters)?;
        }
        let mut node = Cow::Borrowed(node);
        if node.list_scalars().into_iter().any(is_unbound) {
            node.to_mut().list_scalars_mut().into_iter().for_each(|scalar| bind_parameters(scalar, self.parameters));
        }
        evaluate_operator_with_limits(&node, &[input], self.budget.build_limits(self.memory))
    }

    fn evaluate_recursion(&mut self, recursion: &Recursion) -> SqlResult<RowBatch> {
        let row_limit =
            match recursion.limit.as_ref().map(|limit| limit.build_reduction(self.parameters, false)).transpose()? {
                Some(Reduction::Limit(row_limit)) => row_limit,
                _ => usize::MAX,
            };
        let memory_before = self.memory;
        let mut result = RowBatchBuilder::new();
        let mut seen_keys = HashSet::new();
        let mut working = self.slots[recursion.initial].clone();
        loop {
            self.budget.charge_rows(working.len() + 1)?;
            if recursion.is_distinct {
                working = working
                    .iter()
                    .filter(|(row, _)| seen_keys.insert(Key::pack(row.iter())))
                    .map(|(row, _)| (row, 1))
                    .collect();
            }
            result.push_batch(&working);
            self.memory = memory_before;
            if working.is_empty() || result.len() >= row_limit {
                return Ok(result.finish());
            }
            self.memory.charge_bytes(result.get_byte_size() + seen_keys.capacity() * size_of::<Key>())?;
            self.slots[recursion.working] = working;
            recursion.body.iter().try_for_each(|step| self.run_step(step))?;
            working = self.slots[recursion.next].clone();
        }
    }
}
