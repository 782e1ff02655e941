//! The entry points: incremental and one-shot evaluation.

use std::sync::Arc;

use tidemark_columnar::{ColumnBatch, Selection};
use tidemark_expr::{Mfp, RelationExpr};
use tidemark_repr::memory::{BlockCacheScope, MemoryAccount, MemoryKind};
use tidemark_repr::{
    CollectionId, Diff, RowBatch, RowBatchBuilder, SqlError, SqlResult, Timestamp, UpdateBatch, WorkingSet,
};

use crate::builder::GraphBuilder;
use crate::graph::{BATCH_BYTES, Consumers, Edge, Limits, Node, Output, Step};
use crate::operator::{ShardExecutor, Sharding};

/// An input of a [`Dataflow`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Source {
    /// The collection. The source is the union of its partitions.
    pub collection: CollectionId,
    /// What the caller applies to each stored row before it pushes the row.
    pub mfp: Mfp,
}

/// The updates of one source at one timestamp, as rows or as columns.
pub trait SourceBatch {
    /// Returns the timestamp of the updates.
    fn get_timestamp(&self) -> Timestamp;

    /// Calls [`Dataflow::push`] or [`Dataflow::push_columns`].
    fn push_into(&self, dataflow: &mut Dataflow, source_index: usize) -> SqlResult<()>;

    /// Returns the updates if they are encoded as rows, which a dataflow without operators can then pass on.
    fn as_rows(&self) -> Option<&UpdateBatch> {
        None
    }
}

impl SourceBatch for UpdateBatch {
    fn get_timestamp(&self) -> Timestamp {
        self.timestamp
    }

    fn push_into(&self, dataflow: &mut Dataflow, source_index: usize) -> SqlResult<()> {
        dataflow.push(source_index, self)
    }

    fn as_rows(&self) -> Option<&UpdateBatch> {
        Some(self)
    }
}

impl SourceBatch for (Timestamp, ColumnBatch) {
    fn get_timestamp(&self) -> Timestamp {
        self.0
    }

    fn push_into(&self, dataflow: &mut Dataflow, source_index: usize) -> SqlResult<()> {
        dataflow.push_columns(source_index, self.0, &self.1)
    }
}

/// The state of one incrementally maintained plan.
///
/// For each timestamp in increasing order, [`push`](Self::push) its input batches and then
/// [`step`](Self::step). The first step emits the snapshot. If either method fails or is cancelled, the
/// state is inconsistent and the dataflow must be dropped.
pub struct Dataflow {
    sources: Vec<Source>,
    /// The consumers of each source.
    inputs: Vec<Consumers>,
    nodes: Vec<Node>,
    step: Step,
    /// The index of the last source with input, and its rows that wait for more. Each partition sends its own batch.
    pending_input: (usize, RowBatchBuilder),
    /// Whether the only input batch of a timestamp is also its output.
    passes_batches: bool,
    working_set: WorkingSet,
    memory: Arc<MemoryAccount>,
}

impl Dataflow {
    /// Builds the operators of `plan`, whose parameters must be bound.
    ///
    /// Fails with 0A000 if the plan cannot be maintained: it is recursive, reads a system relation,
    /// is not deterministic, or uses `mz_now()` outside a temporal filter.
    pub fn new(plan: &RelationExpr) -> SqlResult<Self> {
        Self::build(MemoryKind::ViewState, || GraphBuilder::build_plan(plan, None))
    }

    /// Like [`Dataflow::new`], but each join, aggregation and other operator with a key computes the
    /// first step in up to `shard_count` jobs of `executor`. Zero uses none. The sources and the results are the same.
    pub fn new_sharded(
        plan: &RelationExpr,
        shard_count: usize,
        executor: &'static dyn ShardExecutor,
    ) -> SqlResult<Self> {
        let sharding = (shard_count > 0).then_some(Sharding { shard_count, executor });
        Self::build(MemoryKind::ViewState, || GraphBuilder::build_plan(plan, sharding))
    }

    fn build(kind: MemoryKind, build_graph: impl FnOnce() -> SqlResult<GraphBuilder>) -> SqlResult<Self> {
        let memory = Arc::new(MemoryAccount::new(kind));
        let builder = memory.charge_allocations(build_graph)?;
        let mut step = Step::new(memory.clone());
        step.rows.repetition = builder.result_repetition;
        step.rows.fused_columns = builder.fused_result_columns;
        Ok(Self {
            sources: builder.sources,
            inputs: builder.inputs,
            nodes: builder.nodes,
            step,
            pending_input: Default::default(),
            passes_batches: false,
            working_set: WorkingSet::default(),
            memory,
        })
    }

    /// Replaces the limits. By default there are none.
    #[must_use]
    pub fn with_limits(mut self, limits: Limits) -> Self {
        self.set_limits(limits);
        self
    }

    /// Replaces the limits between two steps.
    pub fn set_limits(&mut self, limits: Limits) {
        self.step.limits = limits;
    }

    /// Declares that each input batch is consolidated, or that the output need not be. If the plan is nothing but its
    /// source, [`Dataflow::advance_to`] then passes on the only batch of a timestamp without reading its rows.
    pub fn skip_consolidation_of_single_batches(&mut self) {
        self.passes_batches =
            self.nodes.is_empty() && matches!(&self.inputs[..], [input] if matches!(input.edges[..], [Edge::Result]));
    }

    /// Passes the output rows of the next step to `emit` in chunks while they are computed; the step
    /// returns only the rest. A row may occur in several chunks, also with diffs that cancel. The
    /// current memory limit applies to the sum of the chunks.
    pub fn stream_next_step(&mut self, mut emit: impl FnMut(RowBatch) + Send + 'static) {
        let (limits, mut output_bytes) = (self.step.limits.clone(), 0);
        self.step.rows.sink = Some(Box::new(move |rows| {
            output_bytes += rows.get_byte_size();
            limits.check_usage(output_bytes).map(|()| emit(rows))
        }));
    }

    /// Returns the inputs. A collection may occur several times, with different transformations.
    pub fn get_sources(&self) -> &[Source] {
        &self.sources
    }

    /// Adds one `batch` of the source at `source_index` to the step. The batch need not be consolidated.
    pub fn push(&mut self, source_index: usize, batch: &UpdateBatch) -> SqlResult<()> {
        self.push_input(source_index, batch.timestamp, &batch.errors, |pending, output| {
            if batch.rows.get_byte_size() < BATCH_BYTES && !output.is_result() {
                pending.push_batch(&batch.rows);
            } else {
                emit_source_rows(&batch.rows, output)?;
            }
            if pending.get_byte_size() < BATCH_BYTES { Ok(()) } else { emit_pending_rows(pending, output) }
        })
    }

    /// Like [`Dataflow::push`] for columns. A `batch` with rows has the arity of the source, and no missing values.
    pub fn push_columns(&mut self, source_index: usize, timestamp: Timestamp, batch: &ColumnBatch) -> SqlResult<()> {
        self.push_input(source_index, timestamp, batch.get_errors(), |_, output| {
            if !output.consumers.fused_columns.is_empty() {
                return emit_source_rows(&batch.to_rows(), output);
            }
            let diffs = batch.get_diffs();
            let list_changed_rows = || Vec::from_iter((0..diffs.len() as u32).filter(|row| diffs[*row as usize] != 0));
            let changed_rows = diffs.contains(&0).then(list_changed_rows);
            let rows = changed_rows.as_deref().map_or(batch.select_all(), Selection::Indexes);
            batch.split_by_bytes(rows, BATCH_BYTES).try_for_each(|rows| {
                if rows.len() == diffs.len() {
                    return output.emit_batch(batch);
                }
                let mut part = ColumnBatch::default();
                part.extend_from(batch, rows);
                output.emit_batch(&part)
            })
        })
    }

    /// Calls `push_rows` with the pending rows and the consumers of the source at `source_index`.
    fn push_input(
        &mut self,
        source_index: usize,
        timestamp: Timestamp,
        errors: &[(SqlError, Diff)],
        push_rows: impl FnOnce(&mut RowBatchBuilder, &mut Output) -> SqlResult<()>,
    ) -> SqlResult<()> {
        if source_index != self.pending_input.0 {
            self.emit_pending_input()?;
        }
        let _scopes = (self.memory.enter(), BlockCacheScope::enter());
        (self.step.timestamp, self.pending_input.0) = (timestamp, source_index);
        let (consumers, limits) = (&mut self.inputs[source_index], self.step.limits.clone());
        let mut output = Output { consumers, nodes: &mut self.nodes, first_node_index: 0, step: &mut self.step };
        output.emit_errors(errors)?;
        limits.guard_evaluation(|| push_rows(&mut self.pending_input.1, &mut output))
    }

    fn emit_pending_input(&mut self) -> SqlResult<()> {
        if self.pending_input.1.is_empty() {
            return Ok(());
        }
        self.push_input(self.pending_input.0, self.step.timestamp, &[], emit_pending_rows)
    }

    /// Completes `timestamp` and returns the changes of the result, with one entry per row in no
    /// particular order.
    pub fn step(&mut self, timestamp: Timestamp) -> SqlResult<UpdateBatch> {
        let _scope = BlockCacheScope::enter();
        self.emit_pending_input()?;
        self.step.timestamp = timestamp;
        let (node_count, consumers, limits) = (self.nodes.len(), &mut Consumers::new(0), self.step.limits.clone());
        let mut output = Output { consumers, nodes: &mut self.nodes, first_node_index: 0, step: &mut self.step };
        let flush_nodes = || (0..node_count).try_for_each(|node_index| output.flush_node(node_index));
        self.memory.charge_allocations(|| limits.guard_evaluation(flush_nodes))?;
        self.step.limits.check_usage(self.get_state_bytes())?;
        let mut errors = std::mem::take(&mut self.step.errors).into_iter().collect();
        tidemark_repr::consolidate(&mut errors);
        Ok(UpdateBatch { timestamp, rows: self.step.rows.finish_step(), errors })
    }

    /// Returns the next timestamp at which a temporal filter changes the result. The caller must
    /// step at exactly that timestamp, with or without input, before any later one.
    ///
    /// After a first step that has failed, the same inputs fail in the same way at every time before the result.
    pub fn get_next_wakeup(&self) -> Option<Timestamp> {
        let nodes = self.nodes.iter();
        nodes.filter_map(|node| node.operator.get_next_wakeup()).min()
    }

    /// Processes all timestamps below `upper`, wakeups included, and calls `emit` with each
    /// non-empty output in order.
    ///
    /// `updates` are `(source_index, batch)` pairs, sorted by timestamp and all below `upper`. The
    /// snapshot must have been stepped already.
    pub fn advance_to<'a, B: SourceBatch + 'a>(
        &mut self,
        upper: Timestamp,
        updates: impl IntoIterator<Item = (usize, &'a B)>,
        mut emit: impl FnMut(UpdateBatch),
    ) -> SqlResult<()> {
        let mut updates = updates.into_iter().peekable();
        if updates.peek().is_some() {
            self.prefetch_operators();
        }
        loop {
            let next_input = updates.peek().map(|(_, batch)| batch.get_timestamp());
            let next_wakeup = self.get_next_wakeup().filter(|wakeup| *wakeup < upper);
            let Some(timestamp) = next_input.into_iter().chain(next_wakeup).min() else {
                return Ok(());
            };
            let mut inputs = std::iter::from_fn(|| updates.next_if(|(_, batch)| batch.get_timestamp() == timestamp));
            let output = match [inputs.next(), inputs.next()] {
                [Some((_, batch)), None]
                    if self.passes_batches
                        && let Some(rows) = batch.as_rows()
                        && rows.errors.is_empty() =>
                {
                    rows.clone()
                }
                first_inputs => {
                    for (source_index, batch) in first_inputs.into_iter().flatten().chain(inputs) {
                        batch.push_into(self, source_index)?;
                    }
                    self.step(timestamp)?
                }
            };
            if !output.is_empty() {
                emit(output);
            }
        }
    }

    fn prefetch_operators(&mut self) {
        self.working_set.prefetch_memory(|working_set| {
            working_set.add_value(&self.inputs[..]);
            working_set.add_value(&self.nodes[..]);
            for node in &self.nodes {
                working_set.add_value(&*node.operator);
                node.operator.list_working_set(working_set);
            }
        });
    }

    /// Returns the memory of the operators.
    pub fn get_state_bytes(&self) -> usize {
        self.memory.get_bytes()
    }

    /// Returns the number of keys and scheduled updates for which the operators have state.
    pub fn count_entries(&self) -> usize {
        self.nodes.iter().map(|node| node.operator.count_entries()).sum()
    }

    /// Lists the dataflow's memory under the view `collection`.
    pub fn set_collection(&self, collection: CollectionId) {
        self.memory.set_collection(collection);
    }
}

fn emit_pending_rows(pending: &mut RowBatchBuilder, output: &mut Output) -> SqlResult<()> {
    let rows = std::mem::take(pending);
    output.decode_and_emit(rows.iter().filter(|(_, diff)| *diff != 0), rows.len())
}

fn emit_source_rows(rows: &RowBatch, output: &mut Output) -> SqlResult<()> {
    if output.is_result() && rows.iter().all(|(_, diff)| diff != 0) {
        return output.emit_rows(rows);
    }
    output.decode_and_emit(rows.iter().filter(|(_, diff)| *diff != 0), rows.len())
}

/// Evaluates only the root operator of `node` once, with `inputs` in place of its direct inputs.
/// Parameters and context values must be bound. The result is consolidated and in byte order.
pub fn evaluate_operator(node: &RelationExpr, inputs: &[&RowBatch]) -> SqlResult<RowBatch> {
    evaluate_operator_with_limits(node, inputs, Limits::default())
}

/// Like [`evaluate_operator`], with a memory limit.
pub fn evaluate_operator_with_limits(node: &RelationExpr, inputs: &[&RowBatch], limits: Limits) -> SqlResult<RowBatch> {
    let is_monotonic = (inputs.iter()).all(|batch| batch.iter().all(|(_, diff)| diff >= 0));
    let build_graph = || GraphBuilder::build_root_operator(node, inputs.len(), is_monotonic);
    let mut dataflow = Dataflow::build(MemoryKind::Buffer, build_graph)?.with_limits(limits);
    // With the right input of an outer join first, no left row is padded and then retracted.
    for (input_index, rows) in inputs.iter().enumerate().rev() {
        dataflow.push(input_index, &UpdateBatch::new(0, (*rows).clone()))?;
    }
    let output = dataflow.step(0)?;
    match output.errors.into_iter().next() {
        Some((error, _)) => Err(error),
        None => Ok(output.rows.consolidate()),
    }
}
