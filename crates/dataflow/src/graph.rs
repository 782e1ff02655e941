//! The operator graph, and how batches move through it.
//!
//! Nodes are stored in topological order. An operator passes each output batch to its consumers by a direct call, so
//! at most one batch exists per node. A step ends by flushing the nodes in order; each is flushed after all its
//! producers, so its input is complete by then.
//!
//! A batch on an edge has rows, and no zero diff or missing value. A column that no consumer needs has arbitrary values.
//! Batches are allocated for each call: the [block cache](tidemark_repr::memory::BlockCacheScope) returns what the previous
//! view has just freed, whereas a buffer of each operator would have left the cache since the last cut.
//!
//! Each batch that crosses an edge is [charged](tidemark_repr::work), so a step can be suspended or cancelled between
//! any two. An operator charges only for loops that may emit nothing.

use std::ops::Range;
use std::sync::Arc;

use smallvec::SmallVec;
use tidemark_columnar::{Column, ColumnBatch};
use tidemark_repr::hash::HashMap;
use tidemark_repr::limits::RowCount;
use tidemark_repr::memory::{MemoryAccount, MemoryClass, MemoryPool, SMALL_RESERVATION_BYTES, run_within_memory};
use tidemark_repr::work::{charge_rows, charge_work, estimate_row_work};
use tidemark_repr::{
    Datum, Datums, Diff, Row, RowBatch, RowBatchBuilder, RowRef, SqlError, SqlResult, SqlState, Timestamp, WorkingSet,
};

use crate::result::ResultRows;

/// The rows after which an operator emits its batch. The cache misses of that many rows overlap, and a few of their
/// columns fit the first-level cache.
pub(crate) const BATCH_ROWS: usize = 500;

/// The size of encoded rows after which an operator emits its batch.
pub(crate) const BATCH_BYTES: usize = 32 << 10;

/// What ends an evaluation early. The dataflow is unusable afterwards.
#[derive(Clone, Debug)]
pub struct Limits {
    /// Bounds the memory of all operators with the output of one step. Exceeding it gives 53200.
    pub memory_limit_bytes: usize,
    /// Up to this size, the evaluation continues whatever the node's pool has left.
    pub exempt_bytes: usize,
    /// Beyond `exempt_bytes`, the evaluation gives 53200 once the pool has no memory for this class.
    pub memory_class: MemoryClass,
}

impl Default for Limits {
    fn default() -> Self {
        Self { exempt_bytes: usize::MAX, ..Self::new(usize::MAX) }
    }
}

impl Limits {
    /// Returns the limits of a query or of the build of a view.
    pub fn new(memory_limit_bytes: usize) -> Self {
        Self { memory_limit_bytes, exempt_bytes: SMALL_RESERVATION_BYTES, memory_class: MemoryClass::Query }
    }

    /// Runs `evaluate`, which also fails with 53200 if its intermediate values do not fit the node. Limits that exempt
    /// every size leave that to the guard of the caller.
    #[inline]
    pub(crate) fn guard_evaluation<T>(&self, evaluate: impl FnOnce() -> SqlResult<T>) -> SqlResult<T> {
        if self.exempt_bytes == usize::MAX {
            return evaluate();
        }
        run_within_memory(self.memory_class.max(MemoryClass::Serving), evaluate)?
    }

    /// Fails if `used_bytes` exceeds the limit.
    pub(crate) fn check_usage(&self, used_bytes: usize) -> SqlResult<()> {
        if used_bytes > self.memory_limit_bytes {
            let limit = self.memory_limit_bytes;
            let message = format!("the evaluation exceeds the memory limit of {limit} bytes");
            return Err(SqlError::new(SqlState::OUT_OF_MEMORY, message));
        }
        if used_bytes > self.exempt_bytes {
            return MemoryPool::get_current().check_allocation(self.memory_class, 0);
        }
        Ok(())
    }
}

/// Accounts for one operator's work on `row`.
#[inline]
pub(crate) fn charge_row(row: &RowRef) {
    charge_work(estimate_row_work(1, row.as_bytes().len()));
}

/// One node's transformation.
///
/// An `Err` from these methods ends the evaluation. An error that a row causes goes to
/// [`Output::emit_error`] instead. Within a step, updates arrive in any order and unconsolidated,
/// so a retraction may precede its insertion.
pub(crate) trait Operator: Send {
    /// Receives updates of the input `port`. The errors of `batch` are emitted already.
    fn push_batch(&mut self, port: usize, batch: &ColumnBatch, output: &mut Output) -> SqlResult<()>;

    /// Declares which output columns the consumers read. It is called once, before any other method that needs them.
    fn set_needed_columns(&mut self, _is_needed: &[bool]) {}

    /// Lists the columns of the input `port` that the operator reads, given the needed output columns.
    fn list_input_columns(&self, port: usize, is_needed: &[bool]) -> Vec<usize>;

    /// Returns the port and the input column of which the output `column` is the only copy, if the operator does not
    /// read that column otherwise. It is called before the needed columns are set.
    fn find_copied_column(&self, _column: usize) -> Option<(usize, usize)> {
        None
    }

    /// Emits the rest of the step's output.
    fn flush_step(&mut self, _output: &mut Output) -> SqlResult<()> {
        Ok(())
    }

    /// Returns whether the output can have many more updates than net changes, given whether an
    /// input can.
    fn has_redundant_output(&self, has_redundant_input: bool) -> bool {
        has_redundant_input
    }

    /// Returns the next timestamp at which the output changes without any input.
    fn get_next_wakeup(&self) -> Option<Timestamp> {
        None
    }

    /// Adds the heap memory that every step with input uses, whatever its keys.
    fn list_working_set(&self, _working_set: &mut WorkingSet) {}

    /// Returns the number of keys and scheduled updates that have state.
    fn count_entries(&self) -> usize {
        0
    }
}

/// A consumer of rows.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Edge {
    /// The input `port` of a node.
    Node { node_index: usize, port: usize },
    /// The output of the dataflow.
    Result,
}

/// The readers of one node or source.
pub(crate) struct Consumers {
    /// Only later nodes.
    pub edges: SmallVec<[Edge; 1]>,
    /// For each column, whether any of them reads it.
    pub is_needed: SmallVec<[bool; 16]>,
    /// The runs of a source's columns that are passed as one value each. `builder::fusion` chooses them.
    pub fused_columns: Vec<Range<usize>>,
    /// The size of the collection that they have received.
    row_count: RowCount,
}

impl Consumers {
    pub fn new(arity: usize) -> Self {
        Self {
            edges: SmallVec::new(),
            is_needed: SmallVec::from_elem(false, arity),
            fused_columns: Vec::new(),
            row_count: RowCount::default(),
        }
    }
}

/// Lists the indexes at which `is_needed` is set.
pub(crate) fn list_needed_columns(is_needed: &[bool]) -> impl Iterator<Item = usize> {
    (0..is_needed.len()).filter(|column| is_needed[*column])
}

pub(crate) type ColumnList<'a> = SmallVec<[&'a Column; 8]>;

#[inline]
pub(crate) fn list_columns(batch: &ColumnBatch) -> ColumnList<'_> {
    batch.get_columns().iter().collect()
}

pub(crate) struct Node {
    pub operator: Box<dyn Operator>,
    pub consumers: Consumers,
}

/// What all operators of a step share.
pub(crate) struct Step {
    pub timestamp: Timestamp,
    pub rows: ResultRows,
    pub errors: HashMap<SqlError, Diff>,
    /// The total multiplicity of all errors since the first step.
    pub error_count: RowCount,
    pub limits: Limits,
    /// The account of the whole dataflow, which its shards share.
    pub memory: Arc<MemoryAccount>,
}

impl Step {
    pub fn new(memory: Arc<MemoryAccount>) -> Self {
        Self {
            timestamp: 0,
            rows: ResultRows::default(),
            errors: HashMap::default(),
            error_count: RowCount::default(),
            limits: Limits::default(),
            memory,
        }
    }
}

/// The consumers of one node or source, during a step.
pub(crate) struct Output<'a> {
    pub consumers: &'a mut Consumers,
    /// The nodes from `first_node_index` on.
    pub nodes: &'a mut [Node],
    pub first_node_index: usize,
    pub step: &'a mut Step,
}

impl Output<'_> {
    /// Passes the rows of `batch` to every consumer, without its errors.
    pub fn emit_batch(&mut self, batch: &ColumnBatch) -> SqlResult<()> {
        if batch.get_row_count() == 0 {
            return Ok(());
        }
        self.consumers.row_count.add_diff(batch.get_diffs().iter().copied().fold(0, Diff::saturating_add))?;
        let byte_count = batch.count_encoded_bytes() + batch.get_columns().len() * size_of_val(batch.get_diffs());
        for edge_index in 0..self.consumers.edges.len() {
            charge_work(estimate_row_work(batch.get_row_count(), byte_count));
            match self.consumers.edges[edge_index] {
                Edge::Node { node_index, port } => {
                    let (operator, mut output) = self.split_at_node(node_index);
                    operator.push_batch(port, batch, &mut output)?;
                    output.check_limits(0)?;
                }
                Edge::Result => self.step.rows.push_batch(batch, &self.step.limits)?,
            }
        }
        Ok(())
    }

    /// Returns whether the only consumer is the result, which needs encoded rows and no columns.
    pub fn is_result(&self) -> bool {
        matches!(self.consumers.edges[..], [Edge::Result]) && self.step.rows.fused_columns.is_empty()
    }

    /// Passes any number of encoded `rows`, which have no zero diff, to every consumer.
    pub fn emit_rows(&mut self, rows: &RowBatch) -> SqlResult<()> {
        if self.is_result() {
            let mut rows = rows.clone();
            while !rows.is_empty() {
                let chunk = rows.split_prefix(BATCH_BYTES);
                charge_work(estimate_row_work(chunk.len(), chunk.get_byte_size()));
                chunk.iter().try_for_each(|(_, diff)| self.consumers.row_count.add_diff(diff))?;
                self.step.rows.push_rows(&chunk, &self.step.limits)?;
            }
            return Ok(());
        }
        self.decode_and_emit(rows.iter(), rows.len())
    }

    /// Passes at most `max_count` `updates` to every consumer as columns.
    pub fn decode_and_emit<'r>(
        &mut self,
        mut updates: impl Iterator<Item = (&'r RowRef, Diff)>,
        max_count: usize,
    ) -> SqlResult<()> {
        while let Some(batch) =
            decode_batch(&mut updates, max_count, &self.consumers.is_needed, &self.consumers.fused_columns)
        {
            self.emit_batch(&batch)?;
        }
        Ok(())
    }

    /// Flushes the node at `node_index`.
    pub fn flush_node(&mut self, node_index: usize) -> SqlResult<()> {
        let (operator, mut output) = self.split_at_node(node_index);
        operator.flush_step(&mut output)
    }

    #[inline]
    fn split_at_node(&mut self, node_index: usize) -> (&mut dyn Operator, Output<'_>) {
        let offset = node_index - self.first_node_index;
        let (earlier_nodes, nodes) = self.nodes.split_at_mut(offset + 1);
        let Node { operator, consumers } = &mut earlier_nodes[offset];
        (&mut **operator, Output { consumers, nodes, first_node_index: node_index + 1, step: self.step })
    }

    #[inline]
    pub fn emit_errors(&mut self, errors: &[(SqlError, Diff)]) -> SqlResult<()> {
        errors.iter().try_for_each(|(error, diff)| self.emit_error(error.clone(), *diff))
    }

    /// Changes the multiplicity of `error` in the result of the dataflow.
    #[cold]
    pub fn emit_error(&mut self, error: SqlError, diff: Diff) -> SqlResult<()> {
        charge_rows(1);
        self.step.error_count.add_diff(diff)?;
        *self.step.errors.entry(error).or_default() += diff;
        self.check_limits(0)
    }

    /// Fails if the dataflow's memory exceeds its limit, or if an operator is going to need `required_bytes` that do.
    #[inline]
    pub fn check_limits(&self, required_bytes: usize) -> SqlResult<()> {
        self.step.limits.check_usage(required_bytes.max(self.step.memory.get_bytes()))
    }

    /// Returns the timestamp of the step.
    #[inline]
    pub fn get_timestamp(&self) -> Timestamp {
        self.step.timestamp
    }
}

/// Decodes the needed columns of the next batch of `updates`, unless they have ended. They are at most `max_count`.
pub(crate) fn decode_batch<'a>(
    updates: &mut impl Iterator<Item = (&'a RowRef, Diff)>,
    max_count: usize,
    is_needed: &[bool],
    fused_columns: &[Range<usize>],
) -> Option<ColumnBatch> {
    let (mut update, mut byte_count, capacity) = (Some(updates.next()?), 0, max_count.min(BATCH_ROWS));
    let (mut cursors, mut diffs) = (Vec::with_capacity(capacity), Vec::with_capacity(capacity));
    while let Some((row, diff)) = update {
        cursors.push(row.iter());
        diffs.push(diff);
        byte_count += row.as_bytes().len();
        update = if diffs.len() < BATCH_ROWS && byte_count < BATCH_BYTES { updates.next() } else { None };
    }
    let decode_column = |(index, is_needed): (usize, &bool)| {
        if let Some(run) = fused_columns.iter().find(|run| run.contains(&index)) {
            return if index == run.start {
                fuse_values(&mut cursors, run.len())
            } else {
                Column::new_null(cursors.len())
            };
        }
        if *is_needed {
            return Column::decode_values(&mut cursors);
        }
        cursors.iter_mut().for_each(|cursor| cursor.skip_columns(1));
        Column::new_null(cursors.len())
    };
    Some(ColumnBatch::from_columns(is_needed.iter().enumerate().map(decode_column).collect(), diffs))
}

/// Consumes `value_count` values of each of `cursors`, and returns their encodings as one value.
fn fuse_values(cursors: &mut [Datums<'_>], value_count: usize) -> Column {
    Column::from_iter(cursors.iter_mut().map(|cursor| {
        let (values, rest) = cursor.as_row().split_at(value_count);
        *cursor = rest.iter();
        Datum::Bytes(values.as_bytes())
    }))
}

/// Forms batches from the single results of an operator whose state is encoded rows.
#[derive(Default)]
pub(crate) struct RowEmitter(RowBatchBuilder);

impl RowEmitter {
    #[inline]
    pub fn emit_row(&mut self, row: &RowRef, diff: Diff, output: &mut Output) -> SqlResult<()> {
        self.0.push(row, diff);
        if self.0.get_byte_size() >= BATCH_BYTES { output.emit_rows(&self.0.finish()) } else { Ok(()) }
    }

    /// Emits a row or an error.
    #[inline]
    pub fn emit_result(&mut self, result: &SqlResult<Row>, diff: Diff, output: &mut Output) -> SqlResult<()> {
        match result {
            Ok(row) => self.emit_row(row, diff, output),
            Err(error) => output.emit_error(error.clone(), diff),
        }
    }

    /// Emits the remaining rows.
    pub fn flush_rows(mut self, output: &mut Output) -> SqlResult<()> {
        if self.0.is_empty() { Ok(()) } else { output.emit_rows(&self.0.finish()) }
    }
}
