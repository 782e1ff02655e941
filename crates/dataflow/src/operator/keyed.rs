//! The common part of operators that keep state per key.

use smallvec::SmallVec;
use tidemark_columnar::ColumnBatch;
use tidemark_expr::Mfp;
use tidemark_repr::{SqlResult, WorkingSet};

use super::operands::{OperandEvaluator, Updates};
use super::stateless::find_only_copy;
use crate::graph::{Operator, Output};
use crate::state::KeyTable;

/// The table of the operator `O`.
pub(crate) type Table<O> = KeyTable<<O as KeyedOperator>::State, <O as KeyedOperator>::Cell>;

/// An operator whose state is a table from keys to a [`State`](Self::State) and some [`Cell`](Self::Cell)s.
pub(crate) trait KeyedOperator: Send + Sized + 'static {
    type State: Default + Send;
    type Cell: Clone + Send;

    /// See [`Operator::has_redundant_output`]. Most keyed operators emit net changes.
    const HAS_REDUNDANT_OUTPUT: bool = false;

    /// Returns the number of leading operands that form the key.
    fn get_key_arity(&self) -> usize;

    /// Returns the cells of a new key.
    fn create_cells(&self) -> Vec<Self::Cell> {
        Vec::new()
    }

    /// See [`Operator::set_needed_columns`].
    fn set_needed_columns(&mut self, _is_needed: &[bool]) {}

    /// See [`Operator::find_copied_column`].
    fn find_copied_column(&self, _column: usize) -> Option<(usize, usize)> {
        None
    }

    /// Extends `input`, which gives the columns of `port`, so that it gives the operands.
    fn project_operands(&self, port: usize, input: Mfp) -> Mfp;

    /// See [`Operator::list_working_set`].
    fn list_working_set(&self, _working_set: &mut WorkingSet) {}

    /// Applies `updates` of `port`.
    fn apply_updates(
        &mut self,
        port: usize,
        updates: Updates,
        table: &mut Table<Self>,
        output: &mut Output,
    ) -> SqlResult<()>;

    /// Emits the rest of the step's output. It keeps no entry identifier afterwards.
    fn flush_step(&mut self, table: &mut Table<Self>, output: &mut Output) -> SqlResult<()>;

    /// Takes over the state beyond the table's entries from `shard`, which has just completed a step
    /// for other keys.
    fn merge_shard(&mut self, _shard: Self) {}
}

/// Runs a [`KeyedOperator`] as an [`Operator`].
pub(crate) struct Keyed<O: KeyedOperator> {
    operator: O,
    table: Table<O>,
    /// For each port, the projection from the columns of its producer to those of the operator's input.
    inputs: Vec<Mfp>,
    /// One for each port, once the needed columns are set.
    operands: SmallVec<[OperandEvaluator; 2]>,
}

impl<O: KeyedOperator> Keyed<O> {
    pub fn new(operator: O, inputs: Vec<Mfp>) -> Self {
        Self { table: KeyTable::new(operator.create_cells()), operator, inputs, operands: SmallVec::new() }
    }

    pub fn get_key_arity(&self) -> usize {
        self.operator.get_key_arity()
    }

    /// Returns an evaluator of only the key for each port.
    pub(super) fn create_key_evaluators(&self) -> Vec<OperandEvaluator> {
        let keys = self.operands.iter().map(|operands| operands.get_mfp().clone().project(0..self.get_key_arity()));
        keys.map(OperandEvaluator::new).collect()
    }

    /// Returns an instance that runs `operator`, and that [`Self::merge_shards`] accepts.
    pub fn create_shard(&self, operator: O) -> Self {
        Self { table: self.table.create_shard(), ..Self::new(operator, self.inputs.clone()) }
    }

    /// Takes over the state of `shards`, which have just completed a step for disjoint keys.
    pub fn merge_shards(&mut self, shards: Vec<Self>) {
        let (operators, tables): (Vec<_>, _) = shards.into_iter().map(|shard| (shard.operator, shard.table)).unzip();
        operators.into_iter().for_each(|operator| self.operator.merge_shard(operator));
        self.table.merge_shards(tables);
    }
}

impl<O: KeyedOperator> Operator for Keyed<O> {
    fn push_batch(&mut self, port: usize, batch: &ColumnBatch, output: &mut Output) -> SqlResult<()> {
        self.operands[port].visit_operands(batch, output, |updates, _, output| {
            self.operator.apply_updates(port, updates, &mut self.table, output)
        })
    }

    fn set_needed_columns(&mut self, is_needed: &[bool]) {
        self.operator.set_needed_columns(is_needed);
        let operands =
            self.inputs.iter().enumerate().map(|(port, input)| self.operator.project_operands(port, input.clone()));
        self.operands = operands.map(OperandEvaluator::new).collect();
    }

    fn find_copied_column(&self, column: usize) -> Option<(usize, usize)> {
        let (port, column) = self.operator.find_copied_column(column)?;
        Some((port, find_only_copy(&self.inputs[port], column)?))
    }

    fn list_input_columns(&self, port: usize, _: &[bool]) -> Vec<usize> {
        Vec::from_iter(self.operands[port].get_mfp().list_input_columns())
    }

    fn flush_step(&mut self, output: &mut Output) -> SqlResult<()> {
        self.operator.flush_step(&mut self.table, output)?;
        self.table.compact_if_sparse();
        Ok(())
    }

    fn list_working_set(&self, working_set: &mut WorkingSet) {
        self.operands.iter().for_each(|operands| operands.list_working_set(working_set));
        self.table.list_working_set(working_set);
        self.operator.list_working_set(working_set);
    }

    fn has_redundant_output(&self, _: bool) -> bool {
        O::HAS_REDUNDANT_OUTPUT
    }

    fn count_entries(&self) -> usize {
        self.table.get_entry_count()
    }
}
