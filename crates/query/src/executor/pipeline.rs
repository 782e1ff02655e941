//! Fused execution of maps, filters, table functions and a left-deep chain of joins.
//!
//! All stages share one array of registers. Each source row is decoded once and flows through the
//! stages depth first, so a join of 30 inputs builds no intermediate row.

use tidemark_dataplane::Reducer;
use tidemark_expr::{JoinKey, JoinKind, ScalarExpr, TableFunction};
use tidemark_protocol::peek::Reduction;
use tidemark_repr::work::charge_rows;
use tidemark_repr::{Arena, Datum, DatumBuffer, Diff, RowBatch, RowRef, SqlError, SqlResult, SqlState, WorkingSet};

use super::budget::MemoryAccount;
use super::execution::bind_parameters;
use super::join_table::JoinTable;
use super::program::Slot;
use super::scratch::{Scratch, use_scratch};

/// Up to this many right rows, a nested loop is cheaper than building a hash table.
const MAX_NESTED_LOOP_ROW_COUNT: usize = 4;

/// A source, the stages that its rows pass, and the registers that are output.
#[derive(Clone, Debug)]
pub(super) struct Pipeline {
    pub(super) source: Input,
    pub(super) stages: Vec<Stage>,
    pub(super) register_count: usize,
    pub(super) output: Vec<usize>,
}

/// Columns of a slot, decoded into consecutive registers.
#[derive(Clone, Debug)]
pub(super) struct Input {
    pub(super) slot: Slot,
    /// The decoded columns in ascending order.
    pub(super) columns: Vec<usize>,
    pub(super) first_register: usize,
}

/// One stage. All its expressions read registers.
#[derive(Clone, Debug)]
pub(super) enum Stage {
    Filter(Vec<ScalarExpr>),
    Map { first_register: usize, expressions: Vec<ScalarExpr> },
    FlatMap { first_register: usize, function: TableFunction, arguments: Vec<ScalarExpr>, with_ordinality: bool },
    Join(JoinStage),
    SplitCopies,
}

/// A join of the rows so far with `right`. The kind is not `Full`.
#[derive(Clone, Debug)]
pub(super) struct JoinStage {
    pub(super) kind: JoinKind,
    pub(super) right: Input,
    pub(super) keys: Vec<JoinKey>,
    pub(super) residual: Vec<ScalarExpr>,
}

impl Input {
    #[inline]
    fn decode_row<'a>(&self, row: &'a RowRef, registers: &mut [Datum<'a>]) {
        let mut datums = row.iter();
        let mut next_column = 0;
        for (register, &column) in registers[self.first_register..].iter_mut().zip(&self.columns) {
            *register = datums.nth(column - next_column).unwrap_or_default();
            next_column = column + 1;
        }
    }
}

/// What stays constant while a pipeline runs.
#[derive(Clone, Copy)]
struct Scope<'a> {
    pipeline: &'a Pipeline,
    slots: &'a [RowBatch],
    parameters: &'a [Datum<'a>],
    /// The hash table of each stage that has one. Empty if none has.
    tables: &'a [Option<JoinTable<'a>>],
    arena: &'a Arena,
}

/// The output of a running pipeline.
struct Sink<'a> {
    scratch: &'a mut Scratch,
    /// Takes the rows instead of the batch in `scratch`, so that they are never all in memory.
    reducer: Option<Reducer>,
    memory: MemoryAccount<'a>,
    /// Holds the intermediate values of the predicates of one row.
    predicate_arena: Arena,
}

impl Sink<'_> {
    fn is_full(&self) -> bool {
        self.reducer.as_ref().is_some_and(|reducer| reducer.get_remaining_count() == Some(0))
    }

    /// Outputs a row and returns the size of the output so far.
    #[inline]
    fn push_row<'d>(&mut self, datums: impl Iterator<Item = Datum<'d>>, diff: Diff) -> SqlResult<usize> {
        let Scratch { rows, packers, .. } = self.scratch;
        let row = packers.pack_row(datums)?;
        let Some(reducer) = &mut self.reducer else {
            rows.push(row, diff);
            return Ok(rows.get_byte_size());
        };
        let byte_size = reducer.push_row(row, diff)?;
        // Only an error ends a table function early. `Pipeline::run` discards this one.
        if self.is_full() { Err(SqlError::internal("the limit is reached")) } else { Ok(byte_size) }
    }
}

impl Pipeline {
    /// Adds the memory that the pipeline owns to `working_set`, without nested expressions.
    pub(super) fn list_working_set(&self, working_set: &mut WorkingSet) {
        working_set.add_value(&*self.source.columns);
        working_set.add_value(&*self.output);
        working_set.add_value(&*self.stages);
        for stage in &self.stages {
            match stage {
                Stage::Filter(expressions) | Stage::Map { expressions, .. } => working_set.add_value(&**expressions),
                Stage::Join(join) => {
                    working_set.add_value(&*join.right.columns);
                    working_set.add_value(&*join.keys);
                }
                Stage::FlatMap { .. } | Stage::SplitCopies => {}
            }
        }
    }

    /// Returns a copy in whose filters the functions of `parameters` are evaluated.
    pub(super) fn bind_filters(&self, parameters: &[Datum<'_>]) -> Self {
        let mut pipeline = self.clone();
        for stage in &mut pipeline.stages {
            if let Stage::Filter(predicates) | Stage::Join(JoinStage { residual: predicates, .. }) = stage {
                predicates.iter_mut().for_each(|predicate| bind_parameters(predicate, parameters));
            }
            if let Stage::Join(join) = stage {
                let operands = join.keys.iter_mut().flat_map(|key| [&mut key.left, &mut key.right]);
                operands.for_each(|operand| bind_parameters(operand, parameters));
            }
        }
        pipeline
    }

    /// Runs the pipeline and applies `reduction` to its rows.
    pub(super) fn run(
        &self,
        slots: &[RowBatch],
        parameters: &[Datum<'_>],
        reduction: Reduction,
        memory: MemoryAccount<'_>,
    ) -> SqlResult<RowBatch> {
        let reducer = (!matches!(reduction, Reduction::None)).then(|| Reducer::new(reduction));
        use_scratch(|scratch| {
            let mut sink = Sink { scratch, reducer, memory, predicate_arena: Arena::new() };
            if !slots[self.source.slot].is_empty() && !sink.is_full() {
                self.push_rows(slots, parameters, &mut sink)
                    .or_else(|error| if sink.is_full() { Ok(()) } else { Err(error) })?;
            }
            sink.reducer.map_or_else(|| Ok(sink.scratch.rows.finish()), |mut reducer| reducer.finish())
        })
    }

    fn push_rows(&self, slots: &[RowBatch], parameters: &[Datum<'_>], sink: &mut Sink<'_>) -> SqlResult<()> {
        let tables = self.build_tables(slots, parameters, sink)?;
        let mut arena = Arena::new();
        for (row, diff) in &slots[self.source.slot] {
            charge_rows(1);
            let mut registers = sink.scratch.registers.take();
            registers.resize(self.register_count, Datum::Null);
            self.source.decode_row(row, &mut registers);
            let scope = Scope { pipeline: self, slots, parameters, tables: &tables, arena: &arena };
            scope.run_stages(0, &mut registers, diff, sink)?;
            sink.scratch.registers.restore(registers);
            arena.reset();
        }
        Ok(())
    }

    fn build_tables<'a>(
        &self,
        slots: &'a [RowBatch],
        parameters: &[Datum<'_>],
        sink: &mut Sink<'_>,
    ) -> SqlResult<Vec<Option<JoinTable<'a>>>> {
        let mut tables = Vec::new();
        for (index, stage) in self.stages.iter().enumerate() {
            let Stage::Join(join) = stage else { continue };
            let rows = &slots[join.right.slot];
            if join.keys.is_empty() || rows.len() <= MAX_NESTED_LOOP_ROW_COUNT {
                continue;
            }
            charge_rows(rows.len());
            sink.memory.charge_bytes(JoinTable::estimate_bytes(rows.len()))?;
            let mut table = JoinTable::with_capacity(rows.len());
            let mut registers = vec![Datum::Null; self.register_count];
            for (row, diff) in rows {
                let arena = Arena::new();
                join.right.decode_row(row, &mut registers);
                let mut can_match = true;
                let hash = table.hash_key(join.keys.iter().map(|key| {
                    let value = key.right.evaluate_with_parameters(&registers, parameters, &arena)?;
                    can_match &= key.nulls_equal || !value.is_null();
                    Ok(value)
                }))?;
                // Rows with a NULL key would form one chain, which every left row with a NULL key visits in vain.
                if can_match {
                    table.insert_row(hash, row, diff);
                }
            }
            tables.resize_with(index, || None);
            tables.push(Some(table));
        }
        Ok(tables)
    }
}

impl<'a> Scope<'a> {
    #[inline]
    fn evaluate(&self, expression: &'a ScalarExpr, registers: &[Datum<'a>]) -> SqlResult<Datum<'a>> {
        expression.evaluate_with_parameters(registers, self.parameters, self.arena)
    }

    /// Returns whether all `predicates` are TRUE. A row that one of them rejects raises no error.
    #[inline]
    fn passes_predicates(
        &self,
        predicates: &'a [ScalarExpr],
        registers: &[Datum<'a>],
        arena: &mut Arena,
    ) -> SqlResult<bool> {
        let mut outcome = Ok(true);
        for predicate in predicates {
            arena.reset();
            match predicate.evaluate_with_parameters(registers, self.parameters, arena) {
                Ok(value) if value.is_true() => {}
                Ok(_) => return Ok(false),
                Err(error) => outcome = outcome.and(Err(error)),
            }
        }
        outcome
    }

    /// Passes the row in `registers` through the stages from `first_stage` on.
    fn run_stages(
        &self,
        first_stage: usize,
        registers: &mut [Datum<'a>],
        diff: Diff,
        sink: &mut Sink<'_>,
    ) -> SqlResult<()> {
        for (index, stage) in self.pipeline.stages.iter().enumerate().skip(first_stage) {
            match stage {
                Stage::Filter(predicates) => {
                    if !self.passes_predicates(predicates, registers, &mut sink.predicate_arena)? {
                        return sink.memory.check_room(self.arena.get_allocated_bytes());
                    }
                }
                Stage::Map { first_register, expressions } => {
                    for (register, expression) in (*first_register..).zip(expressions) {
                        registers[register] = self.evaluate(expression, registers)?;
                    }
                    sink.memory.check_room(self.arena.get_allocated_bytes())?;
                }
                Stage::FlatMap { first_register, function, arguments, with_ordinality } => {
                    let arguments = arguments.iter().map(|argument| self.evaluate(argument, registers));
                    let arguments = arguments.collect::<SqlResult<Vec<_>>>()?;
                    // Each output row has its own arena, because a function can have any number of them.
                    let (mut ordinal, mut arena, mut buffer) = (0, Arena::new(), DatumBuffer::default());
                    return function.evaluate(&arguments, self.arena, &mut |datums| {
                        charge_rows(1);
                        arena.reset();
                        let mut row_registers = buffer.take();
                        row_registers.extend_from_slice(registers);
                        row_registers[*first_register..][..datums.len()].copy_from_slice(datums);
                        ordinal += 1;
                        if *with_ordinality {
                            row_registers[first_register + datums.len()] = Datum::Int(ordinal);
                        }
                        Scope { arena: &arena, ..*self }.run_stages(index + 1, &mut row_registers, diff, sink)?;
                        buffer.restore(row_registers);
                        Ok(())
                    });
                }
                Stage::SplitCopies => {
                    return (0..diff.abs()).try_for_each(|_| {
                        charge_rows(1);
                        self.arena.start_row();
                        self.run_stages(index + 1, registers, diff.signum(), sink)
                    });
                }
                Stage::Join(join) => {
                    return match self.tables.get(index) {
                        Some(Some(table)) => {
                            let hash =
                                table.hash_key(join.keys.iter().map(|key| self.evaluate(&key.left, registers)))?;
                            self.join_candidates(index, join, table.list_candidates(hash), registers, diff, sink)
                        }
                        _ => {
                            self.join_candidates(index, join, self.slots[join.right.slot].iter(), registers, diff, sink)
                        }
                    };
                }
            }
        }
        let byte_size = sink.push_row(self.pipeline.output.iter().map(|register| registers[*register]), diff)?;
        sink.memory.check_room(byte_size + self.arena.get_allocated_bytes())
    }

    fn join_candidates(
        &self,
        stage_index: usize,
        join: &'a JoinStage,
        candidates: impl Iterator<Item = (&'a RowRef, Diff)>,
        registers: &mut [Datum<'a>],
        diff: Diff,
        sink: &mut Sink<'_>,
    ) -> SqlResult<()> {
        // As in a dataflow, a match of a semi or anti join suppresses the errors of the other candidates.
        let (mut has_match, mut deferred_error) = (false, None);
        for (row, right_diff) in candidates {
            charge_rows(1);
            self.arena.start_row();
            join.right.decode_row(row, registers);
            let is_match = self.matches_keys(&join.keys, registers)?
                && match self.passes_predicates(&join.residual, registers, &mut sink.predicate_arena) {
                    Err(error) if !join.kind.has_right_columns() => {
                        deferred_error.get_or_insert(error);
                        false
                    }
                    outcome => outcome?,
                };
            if !is_match {
                sink.memory.check_room(self.arena.get_allocated_bytes())?;
                continue;
            }
            has_match = true;
            if !join.kind.has_right_columns() {
                break;
            }
            let product = diff.checked_mul(right_diff).ok_or_else(report_multiplicity_overflow)?;
            self.run_stages(stage_index + 1, registers, product, sink)?;
        }
        if let Some(error) = deferred_error.filter(|_| !has_match) {
            return Err(error);
        }
        match (join.kind, has_match) {
            (JoinKind::Semi, true) | (JoinKind::Anti, false) => {}
            (JoinKind::Left, false) => {
                registers[join.right.first_register..][..join.right.columns.len()].fill(Datum::Null);
            }
            _ => return Ok(()),
        }
        self.run_stages(stage_index + 1, registers, diff, sink)
    }

    #[inline]
    fn matches_keys(&self, keys: &'a [JoinKey], registers: &[Datum<'a>]) -> SqlResult<bool> {
        for key in keys {
            let left = self.evaluate(&key.left, registers)?;
            if (left.is_null() && !key.nulls_equal) || left != self.evaluate(&key.right, registers)? {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

#[cold]
fn report_multiplicity_overflow() -> SqlError {
    SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, format!("a join produces more than {} rows", Diff::MAX))
}
