//! Copies the state of a running dataflow to another one, a chunk at a time between its steps.
//!
//! Each operator has a cursor over the hashes of its keys. A chunk has the entries that the cursor passes, and the input
//! that the operator has received since the previous chunk for the keys behind the cursor. The importer applies that input
//! to the one operator, and discards the output.
//!
//! **Invariant:** after each chunk, the importer has the exporter's current state for the keys behind the cursors, and none
//! for the others. It holds because the state of a key is a function of the sum of its input. The copy therefore ends at the
//! time of the last chunk, and the exporter neither stops nor keeps an old version of any entry.

mod ranges;

pub(crate) use ranges::{RangeColumns, project_range_columns, select_range_columns};
pub use ranges::{RangeSelection, RowFilter};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidemark_repr::memory::{MemoryAccount, MemoryKind};
use tidemark_repr::work::{charge_work, estimate_row_work};
use tidemark_repr::{Diff, RowBatch, RowBatchBuilder, RowRef, SqlError, SqlResult, SqlState};

use crate::graph::{Consumers, Limits, Node, Output, Step};

/// Identifies the layout of exported state. Only builds with the same value may exchange it.
pub const STATE_FORMAT: &str = env!("STATE_FORMAT");

/// Bounds a chunk, and so the pause for the largest key, and the input that an operator keeps between two chunks.
const MAX_CHUNK_BYTES: usize = 32 << 20;

/// What an operator keeps between steps.
pub(crate) enum OperatorState<'a> {
    Empty,
    Transferable(&'a mut dyn TransferableState),
    /// The dataflow cannot be exported.
    Opaque,
}

/// The state of an operator that can be copied. Each method is called between two steps.
pub(crate) trait TransferableState {
    /// Starts to export the keys that pass `filter`.
    fn start_export(&mut self, filter: Option<RowFilter>);

    fn end_export(&mut self);

    /// Writes the input for the exported keys, and then further entries until `writer` is full. Returns whether all
    /// entries are exported.
    fn export_part(&mut self, writer: &mut StateWriter) -> SqlResult<bool>;

    /// Reads exactly what [`Self::export_part`] has written. `output` has no consumers.
    fn import_part(&mut self, reader: &mut StateReader, output: &mut Output) -> SqlResult<()>;

    /// Returns the columns for a [`RowFilter`] of the keys, if the range columns of all `inputs` are the same part of the key.
    fn find_filter_columns(&self, inputs: &[RangeColumns], is_needed: &[bool]) -> Option<Vec<usize>>;
}

fn report_large_chunk() -> SqlError {
    let message = format!("the state of one key, or the input since the last chunk, exceeds {MAX_CHUNK_BYTES} bytes");
    SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
}

/// The encoder of one chunk.
pub(crate) struct StateWriter {
    bytes: Vec<u8>,
    target_bytes: usize,
}

impl StateWriter {
    #[inline]
    pub fn write_value(&mut self, value: &(impl Serialize + ?Sized)) -> SqlResult<()> {
        postcard::serialize_with_flavor(value, self).map_err(|_| report_large_chunk())
    }

    /// Counts work that has written nothing, such as skipped entries, as `byte_count` bytes.
    pub fn record_skipped_bytes(&mut self, byte_count: usize) {
        self.target_bytes = self.target_bytes.saturating_sub(byte_count);
    }

    pub fn get_free_bytes(&self) -> usize {
        self.target_bytes.saturating_sub(self.bytes.len())
    }

    /// Writes `value` without counting it, so that the cursors advance however much input there is.
    pub fn write_uncounted_value(&mut self, value: &impl Serialize) -> SqlResult<()> {
        let free_bytes = self.get_free_bytes();
        self.write_value(value).map(|()| self.target_bytes = self.bytes.len() + free_bytes)
    }
}

impl postcard::ser_flavors::Flavor for &mut StateWriter {
    type Output = ();

    #[inline(always)]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.try_extend(&[byte])
    }

    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        if self.bytes.len() + bytes.len() > MAX_CHUNK_BYTES {
            return Err(postcard::Error::SerializeBufferFull);
        }
        self.bytes.extend_from_slice(bytes);
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// The unread part of a chunk.
pub(crate) struct StateReader<'a>(&'a [u8]);

impl StateReader<'_> {
    #[inline]
    pub fn read_value<T: DeserializeOwned>(&mut self) -> SqlResult<T> {
        let report_error = |error| SqlError::internal(format!("cannot decode the exported operator state: {error}"));
        let (value, rest) = postcard::take_from_bytes(self.0).map_err(report_error)?;
        self.0 = rest;
        Ok(value)
    }
}

/// The input for exported keys since the last chunk. It has its own account, so an export never stops its dataflow.
pub(crate) struct PendingInput {
    rows: SqlResult<RowBatchBuilder>,
    memory: MemoryAccount,
}

impl Default for PendingInput {
    fn default() -> Self {
        Self { rows: Ok(RowBatchBuilder::new()), memory: MemoryAccount::new(MemoryKind::Buffer) }
    }
}

impl PendingInput {
    pub fn record_updates<'a>(&mut self, updates: impl IntoIterator<Item = (&'a RowRef, Diff)>) {
        let Ok(rows) = &mut self.rows else { return };
        self.memory.charge_allocations(|| rows.extend(updates));
        if rows.get_byte_size() > MAX_CHUNK_BYTES {
            self.rows = Err(report_large_chunk());
        } else if let Err(error) = Limits::new(usize::MAX).check_usage(rows.get_byte_size()) {
            self.rows = Err(error);
        }
    }

    /// Fails if updates were discarded for their size.
    pub fn check_size(&self) -> SqlResult<()> {
        self.rows.as_ref().map(drop).map_err(SqlError::clone)
    }

    /// Fails as [`Self::check_size`] does.
    pub fn take_updates(&mut self) -> SqlResult<RowBatch> {
        self.rows.as_mut().map(|rows| std::mem::take(rows).finish()).map_err(|error| error.clone())
    }
}

/// A part of the state of a dataflow.
#[derive(Debug)]
pub struct StateChunk {
    /// The argument of [`Dataflow::import_chunk`](crate::Dataflow::import_chunk).
    pub bytes: Vec<u8>,
    /// Whether the importer then has the exporter's whole current state.
    pub is_last: bool,
}

/// The operators of a dataflow between two steps.
pub(crate) struct Graph<'a> {
    pub inputs: &'a mut [Consumers],
    pub nodes: &'a mut [Node],
    pub step: &'a mut Step,
}

impl Graph<'_> {
    fn list_states(&mut self) -> impl Iterator<Item = &mut dyn TransferableState> {
        self.nodes.iter_mut().filter_map(|node| match node.operator.get_state() {
            OperatorState::Transferable(state) => Some(state),
            OperatorState::Empty | OperatorState::Opaque => None,
        })
    }

    fn list_row_counts(&mut self) -> impl Iterator<Item = &mut tidemark_repr::limits::RowCount> {
        let consumers = self.inputs.iter_mut().chain(self.nodes.iter_mut().map(|node| &mut node.consumers));
        consumers.map(|consumers| &mut consumers.row_count).chain([&mut self.step.error_count])
    }

    pub fn start_export(&mut self, selection: Option<&RangeSelection>) -> SqlResult<()> {
        if self.nodes.iter_mut().any(|node| matches!(node.operator.get_state(), OperatorState::Opaque)) {
            return Err(SqlError::unsupported("exporting the state of this plan"));
        } else if selection.is_some_and(|selection| selection.key_filters.len() != self.list_states().count()) {
            return Err(SqlError::internal("the selection belongs to another plan"));
        }
        let mut filters = selection.into_iter().flat_map(|selection| &selection.key_filters).cloned();
        self.list_states().for_each(|state| state.start_export(filters.next()));
        Ok(())
    }

    pub fn end_export(&mut self) {
        self.list_states().for_each(|state| state.end_export());
    }

    pub fn export_chunk(&mut self, target_bytes: usize) -> SqlResult<StateChunk> {
        let mut writer = StateWriter { bytes: Vec::new(), target_bytes: target_bytes.clamp(1, MAX_CHUNK_BYTES) };
        self.list_row_counts().try_for_each(|row_count| writer.write_uncounted_value(row_count))?;
        let mut is_last = true;
        for state in self.list_states() {
            is_last &= state.export_part(&mut writer)?;
        }
        charge_work(estimate_row_work(1, writer.bytes.len()));
        Ok(StateChunk { bytes: writer.bytes, is_last })
    }

    /// Calls `visit` with each node's operator, and with an output that discards rows and errors.
    fn visit_detached_nodes(
        &mut self,
        mut visit: impl FnMut(&mut dyn crate::graph::Operator, &mut Output) -> SqlResult<()>,
    ) -> SqlResult<()> {
        let step = &mut Step { limits: self.step.limits.clone(), ..Step::new(self.step.memory.clone()) };
        for node in self.nodes.iter_mut() {
            let consumers = &mut Consumers::new(0);
            consumers.is_needed.clone_from(&node.consumers.is_needed);
            let mut output = Output { consumers, nodes: &mut [], first_node_index: 0, step };
            let start = output.step.meter.start_call();
            visit(&mut *node.operator, &mut output)?;
            node.cost.add_cost(output.step.meter.finish_call(start));
            output.check_limits(0)?;
        }
        Ok(())
    }

    /// Lets each operator emit what it emits only once, such as constant rows.
    pub fn skip_first_step(&mut self) -> SqlResult<()> {
        self.visit_detached_nodes(|operator, output| operator.flush_step(output))
    }

    pub fn import_chunk(&mut self, bytes: &[u8]) -> SqlResult<()> {
        let mut reader = StateReader(bytes);
        self.list_row_counts().try_for_each(|row_count| reader.read_value().map(|count| *row_count = count))?;
        self.visit_detached_nodes(|operator, output| match operator.get_state() {
            OperatorState::Transferable(state) => state.import_part(&mut reader, output),
            OperatorState::Empty | OperatorState::Opaque => Ok(()),
        })?;
        match reader.0.len() {
            0 => Ok(()),
            byte_count => Err(SqlError::internal(format!("a chunk of operator state has {byte_count} unread bytes"))),
        }
    }
}
