//! The operator graph, and how rows move through it.
//!
//! Nodes are stored in topological order. An operator passes each output row to its consumers by a
//! direct call, so no row is buffered between operators. A step ends by flushing the nodes in
//! order; each is flushed after all its producers, so its input is complete by then.
//!
//! Each row that crosses an edge is [charged](tidemark_repr::work), so a step can be suspended or cancelled between any
//! two. An operator charges only for loops that may emit nothing.

use std::sync::Arc;

use tidemark_repr::hash::HashMap;
use tidemark_repr::limits::RowCount;
use tidemark_repr::memory::MemoryAccount;
use tidemark_repr::work::{charge_rows, charge_work, estimate_row_work};
use tidemark_repr::{
    Diff, Row, RowBatch, RowBatchBuilder, RowRef, SqlError, SqlResult, SqlState, Timestamp, WorkingSet,
};

/// The number of rows that a node receives between two checks of the [`Limits`].
const LIMIT_CHECK_INTERVAL: u32 = 1024;

/// The size from which the rows of a [`Step`] are passed to its [`ChunkSink`].
pub(crate) const CHUNK_BYTES: usize = 64 << 10;

/// Receives the output of a step in unconsolidated parts. An `Err` ends the evaluation.
pub(crate) type ChunkSink = Box<dyn FnMut(RowBatch) -> SqlResult<()> + Send>;

/// What ends an evaluation early. The dataflow is unusable afterwards.
#[derive(Clone, Debug)]
pub struct Limits {
    /// Bounds the memory of all operators with the output of one step. Exceeding it gives 53200.
    pub memory_limit_bytes: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self { memory_limit_bytes: usize::MAX }
    }
}

impl Limits {
    /// Fails if `used_bytes` exceeds the limit.
    pub(crate) fn check_usage(&self, used_bytes: usize) -> SqlResult<()> {
        if used_bytes > self.memory_limit_bytes {
            let limit = self.memory_limit_bytes;
            let message = format!("the evaluation exceeds the memory limit of {limit} bytes");
            return Err(SqlError::new(SqlState::OUT_OF_MEMORY, message));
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
    /// Receives one update of the input `port`.
    fn push_row(&mut self, port: usize, row: &RowRef, diff: Diff, output: &mut Output) -> SqlResult<()>;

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

pub(crate) struct Node {
    pub operator: Box<dyn Operator>,
    /// Only later nodes.
    pub consumers: Vec<Edge>,
    received_count: u32,
    /// The size of all inputs together.
    row_count: RowCount,
}

impl Node {
    pub fn new(operator: impl Operator + 'static) -> Self {
        Self { operator: Box::new(operator), consumers: Vec::new(), received_count: 0, row_count: RowCount::default() }
    }
}

/// What all operators of a step share.
pub(crate) struct Step {
    pub timestamp: Timestamp,
    /// The output that `sink` has not received.
    pub rows: RowBatchBuilder,
    pub sink: Option<ChunkSink>,
    pub errors: HashMap<SqlError, Diff>,
    /// The size of the result, and of all errors, since the first step.
    pub row_count: RowCount,
    pub limits: Limits,
    /// The account of the whole dataflow, which its shards share.
    pub memory: Arc<MemoryAccount>,
}

impl Step {
    pub fn new(memory: Arc<MemoryAccount>) -> Self {
        Self {
            timestamp: 0,
            rows: RowBatchBuilder::new(),
            sink: None,
            errors: HashMap::default(),
            row_count: RowCount::default(),
            limits: Limits::default(),
            memory,
        }
    }

    #[inline]
    fn push_result(&mut self, row: &RowRef, diff: Diff) -> SqlResult<()> {
        self.row_count.add_diff(diff)?;
        self.rows.push(row, diff);
        self.limits.check_usage(self.rows.get_byte_size())?;
        match &mut self.sink {
            Some(sink) if self.rows.get_byte_size() >= CHUNK_BYTES => sink(self.rows.finish()),
            _ => Ok(()),
        }
    }
}

/// The consumers of one node or source.
pub(crate) struct Output<'a> {
    pub consumers: &'a [Edge],
    /// The nodes from `first_node_index` on.
    pub nodes: &'a mut [Node],
    pub first_node_index: usize,
    pub step: &'a mut Step,
}

impl Output<'_> {
    /// Passes one update to every consumer.
    #[inline]
    pub fn emit_row(&mut self, row: &RowRef, diff: Diff) -> SqlResult<()> {
        for edge in self.consumers {
            charge_row(row);
            match *edge {
                Edge::Node { node_index, port } => self.push_to_node(node_index, port, row, diff)?,
                Edge::Result => self.step.push_result(row, diff)?,
            }
        }
        Ok(())
    }

    #[inline]
    fn push_to_node(&mut self, node_index: usize, port: usize, row: &RowRef, diff: Diff) -> SqlResult<()> {
        let (node, mut output) = self.split_at_node(node_index);
        node.row_count.add_diff(diff)?;
        node.operator.push_row(port, row, diff, &mut output)?;
        *node.received_count = node.received_count.wrapping_add(1);
        if node.received_count.is_multiple_of(LIMIT_CHECK_INTERVAL) {
            output.check_limits(0)?;
        }
        Ok(())
    }

    /// Flushes the node at `node_index`.
    pub fn flush_node(&mut self, node_index: usize) -> SqlResult<()> {
        let (node, mut output) = self.split_at_node(node_index);
        node.operator.flush_step(&mut output)
    }

    #[inline]
    fn split_at_node(&mut self, node_index: usize) -> (ActiveNode<'_>, Output<'_>) {
        let offset = node_index - self.first_node_index;
        let (earlier_nodes, later_nodes) = self.nodes.split_at_mut(offset + 1);
        let node = &mut earlier_nodes[offset];
        let output = Output {
            consumers: &node.consumers,
            nodes: later_nodes,
            first_node_index: node_index + 1,
            step: self.step,
        };
        let node = ActiveNode {
            operator: &mut *node.operator,
            received_count: &mut node.received_count,
            row_count: &mut node.row_count,
        };
        (node, output)
    }

    /// Emits a row or an error.
    #[inline]
    pub fn emit_result(&mut self, result: &SqlResult<Row>, diff: Diff) -> SqlResult<()> {
        match result {
            Ok(row) => self.emit_row(row, diff),
            Err(error) => self.emit_error(error.clone(), diff),
        }
    }

    /// Changes the multiplicity of `error` in the result of the dataflow.
    #[cold]
    pub fn emit_error(&mut self, error: SqlError, diff: Diff) -> SqlResult<()> {
        charge_rows(1);
        self.step.row_count.add_diff(diff)?;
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

/// The mutable parts of a node whose consumers an [`Output`] borrows.
struct ActiveNode<'a> {
    operator: &'a mut dyn Operator,
    received_count: &'a mut u32,
    row_count: &'a mut RowCount,
}
