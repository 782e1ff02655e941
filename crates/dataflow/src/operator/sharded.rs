//! Computes the snapshot of a keyed operator on several threads.
//!
//! A keyed operator's output is the sum of its outputs for each key. During the first step, each key
//! therefore belongs to one *shard*: another instance of the operator, in a job of a [`ShardExecutor`]. The
//! dataflow's thread routes the updates and passes the shards' output on. When the step ends, it merges
//! their state into one instance, so later steps use no thread.
//!
//! A shard has at most [`MAX_PENDING_CHUNK_COUNT`] chunks of input, and waits while the queue of events
//! is full. The dataflow's thread waits only for events, so the threads cannot deadlock.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::Pin;

use async_channel::{Receiver, Sender, bounded};
use tidemark_columnar::{ColumnBatch, KeyHasher, Selection};
use tidemark_repr::hash::HashMap;
use tidemark_repr::memory::BlockCacheScope;
use tidemark_repr::work::charge_rows;
use tidemark_repr::{Diff, RowBatch, SqlError, SqlResult, WorkingSet};

use super::keyed::{Keyed, KeyedOperator};
use super::operands::{OperandEvaluator, Updates};
use crate::graph::{BATCH_BYTES, Consumers, Edge, Operator, Output, Step};
use crate::result::Repetition;
use crate::state::shorten_hash;

/// The size in memory from which the updates of a shard are sent.
const INPUT_CHUNK_BYTES: usize = 128 << 10;
const MAX_PENDING_CHUNK_COUNT: usize = 8;
const MAX_QUEUED_EVENT_COUNT: usize = 64;

/// Runs the shards of a snapshot at the same time as their dataflow.
pub trait ShardExecutor: Sync {
    /// Starts `run_shard` on another thread. Dropping the result may cancel it.
    fn spawn_shard(&self, run_shard: Box<dyn FnOnce() + Send>) -> Box<dyn Send>;

    /// Blocks a dataflow or a shard until `future` is ready.
    fn block_on(&self, future: Pin<Box<dyn Future<Output = ()> + '_>>);
}

/// How the keyed operators of a dataflow compute its first step.
#[derive(Clone, Copy)]
pub(crate) struct Sharding {
    /// At least one.
    pub shard_count: usize,
    pub executor: &'static dyn ShardExecutor,
}

fn wait_for<T>(executor: &dyn ShardExecutor, future: impl Future<Output = T>) -> T {
    let mut result = None;
    executor.block_on(Box::pin(async { result = Some(future.await) }));
    result.expect("the future is ready")
}

/// The updates of each port.
type Chunk = [ColumnBatch; 2];

/// A message from a shard's thread.
enum Event<O: KeyedOperator> {
    Rows(RowBatch),
    /// The shard has applied one chunk.
    Applied {
        shard_index: usize,
    },
    /// The shard has completed the step, and all its rows precede this.
    Finished {
        keyed: Box<Keyed<O>>,
        errors: HashMap<SqlError, Diff>,
    },
    Failed(SqlError),
}

struct Shard<O: KeyedOperator> {
    /// The operator and its input, until the first chunk starts the thread.
    unstarted: Option<(Keyed<O>, Receiver<Chunk>)>,
    /// Dropping it ends the shard's step.
    chunks: Sender<Chunk>,
    /// The updates of each port that are not sent yet.
    updates: Chunk,
    pending_chunk_count: usize,
}

/// The threads of the first step.
struct ShardSet<O: KeyedOperator> {
    shards: Vec<Shard<O>>,
    executor: &'static dyn ShardExecutor,
    /// The job of each shard that has started.
    jobs: Vec<Box<dyn Send>>,
    event_sender: Sender<Event<O>>,
    events: Receiver<Event<O>>,
    hasher: KeyHasher,
}

/// A [`Keyed`] operator whose first step runs in shards.
pub(crate) struct Sharded<O: KeyedOperator> {
    merged: Keyed<O>,
    /// One for each port.
    key_evaluators: Vec<OperandEvaluator>,
    /// `None` after the first step.
    shard_set: Option<Box<ShardSet<O>>>,
}

impl<O: KeyedOperator> Sharded<O> {
    /// The operator of `merged` and `shard_operators`, of which there is at least one, are equal and have no state.
    pub fn new(merged: Keyed<O>, shard_operators: Vec<O>, executor: &'static dyn ShardExecutor) -> Self {
        let create_shard = |operator| {
            let (chunks, input) = bounded(MAX_PENDING_CHUNK_COUNT);
            let unstarted = Some((merged.create_shard(operator), input));
            Shard { unstarted, chunks, updates: Default::default(), pending_chunk_count: 0 }
        };
        let shards = shard_operators.into_iter().map(create_shard).collect();
        let (event_sender, events) = bounded(MAX_QUEUED_EVENT_COUNT);
        let shard_set =
            ShardSet { shards, executor, jobs: Vec::new(), event_sender, events, hasher: KeyHasher::default() };
        Self { merged, key_evaluators: Vec::new(), shard_set: Some(Box::new(shard_set)) }
    }
}

impl<O: KeyedOperator> ShardSet<O> {
    /// Buffers the `rows` of `batch`, which have `keys`, for their shards.
    fn route_rows(
        &mut self,
        port: usize,
        batch: &ColumnBatch,
        rows: Selection,
        keys: Updates,
        output: &mut Output,
    ) -> SqlResult<()> {
        let mut shard_rows = vec![Vec::new(); self.shards.len()];
        for (row, hash) in rows.iter().zip(self.hasher.hash_columns(keys.columns, rows.len())) {
            shard_rows[(shorten_hash(hash) as usize * self.shards.len()) >> u32::BITS].push(row as u32);
        }
        for (shard_index, rows) in shard_rows.iter().enumerate().filter(|(_, rows)| !rows.is_empty()) {
            let updates = &mut self.shards[shard_index].updates[port];
            updates.extend_from(batch, Selection::Indexes(rows));
            if updates.get_heap_size() >= INPUT_CHUNK_BYTES {
                self.send_chunk(shard_index, output)?;
            }
        }
        Ok(())
    }

    /// Sends the buffered updates of a shard, if it has any.
    fn send_chunk(&mut self, shard_index: usize, output: &mut Output) -> SqlResult<()> {
        if self.shards[shard_index].updates.iter().all(ColumnBatch::is_empty) {
            return Ok(());
        }
        self.start_shard(shard_index, output);
        while self.shards[shard_index].pending_chunk_count == MAX_PENDING_CHUNK_COUNT {
            self.receive_event(output)?;
        }
        let shard = &mut self.shards[shard_index];
        shard.pending_chunk_count += 1;
        // A shard that has stopped reports why in an event.
        wait_for(self.executor, shard.chunks.send(std::mem::take(&mut shard.updates))).ok();
        Ok(())
    }

    /// Starts the job of a shard unless it runs.
    fn start_shard(&mut self, shard_index: usize, output: &Output) {
        let Some((keyed, chunks)) = self.shards[shard_index].unstarted.take() else { return };
        let step = Step {
            timestamp: output.get_timestamp(),
            limits: output.step.limits.clone(),
            ..Step::new(output.step.memory.clone())
        };
        let (events, executor) = (self.event_sender.clone(), self.executor);
        let mut consumers = Consumers::new(0);
        consumers.is_needed.clone_from(&output.consumers.is_needed);
        consumers.edges.push(Edge::Result);
        let run_job = move || {
            let limits = step.limits.clone();
            let run = || {
                limits.guard_evaluation(|| run_shard(keyed, shard_index, &chunks, step, consumers, &events, executor))
            };
            let result = catch_unwind(AssertUnwindSafe(run));
            if let Err(error) = result.unwrap_or_else(|_| Err(SqlError::internal("the job of a shard has unwound"))) {
                wait_for(executor, events.send(Event::Failed(error))).ok();
            }
        };
        self.jobs.push(executor.spawn_shard(Box::new(run_job)));
    }

    /// Waits for one event and handles it. Returns the operator of a shard that has finished.
    fn receive_event(&mut self, output: &mut Output) -> SqlResult<Option<Box<Keyed<O>>>> {
        match wait_for(self.executor, self.events.recv()).expect("the set holds a sender") {
            Event::Rows(rows) => output.emit_rows(&rows)?,
            Event::Applied { shard_index } => {
                if let Some(shard) = self.shards.get_mut(shard_index) {
                    shard.pending_chunk_count -= 1;
                }
            }
            Event::Finished { keyed, errors } => {
                errors.into_iter().try_for_each(|(error, diff)| output.emit_error(error, diff))?;
                return Ok(Some(keyed));
            }
            Event::Failed(error) => return Err(error),
        }
        Ok(None)
    }

    /// Completes the step in every shard, and moves their state to `merged`.
    fn merge_into(mut self, merged: &mut Keyed<O>, output: &mut Output) -> SqlResult<()> {
        (0..self.shards.len()).try_for_each(|shard_index| self.send_chunk(shard_index, output))?;
        self.shards.clear();
        let mut finished = Vec::new();
        while finished.len() < self.jobs.len() {
            finished.extend(self.receive_event(output)?.map(|keyed| *keyed));
        }
        merged.merge_shards(finished);
        Ok(())
    }
}

/// Applies `chunks` until their sender is dropped, and then completes the step. It stops at its next
/// event once the dataflow is dropped.
fn run_shard<O: KeyedOperator>(
    mut keyed: Keyed<O>,
    shard_index: usize,
    chunks: &Receiver<Chunk>,
    mut step: Step,
    mut consumers: Consumers,
    events: &Sender<Event<O>>,
    executor: &'static dyn ShardExecutor,
) -> SqlResult<()> {
    let (events, memory) = (events.clone(), step.memory.clone());
    let _scopes = (memory.enter(), BlockCacheScope::enter());
    let send_event =
        move |event| wait_for(executor, events.send(event)).map_err(|_| SqlError::internal("the dataflow is dropped"));
    let send_rows = send_event.clone();
    // The dataflow consolidates the rows if it has to.
    step.rows.repetition = Repetition::Adjacent;
    step.rows.sink = Some(Box::new(move |rows| send_rows(Event::Rows(rows))));
    let mut output = Output { consumers: &mut consumers, nodes: &mut [], first_node_index: 0, step: &mut step };
    while let Ok(chunk) = wait_for(executor, chunks.recv()) {
        // With the right input of an outer join first, fewer left rows are deferred.
        for (port, updates) in chunk.iter().enumerate().rev() {
            for rows in updates.split_by_bytes(updates.select_all(), BATCH_BYTES) {
                let mut batch = ColumnBatch::default();
                batch.extend_from(updates, rows);
                charge_rows(rows.len());
                keyed.push_batch(port, &batch, &mut output)?;
            }
        }
        output.check_limits(0)?;
        send_event(Event::Applied { shard_index })?;
    }
    keyed.flush_step(&mut output)?;
    send_event(Event::Rows(step.rows.finish_step()))?;
    send_event(Event::Finished { keyed: Box::new(keyed), errors: step.errors })
}

impl<O: KeyedOperator> Operator for Sharded<O> {
    fn push_batch(&mut self, port: usize, batch: &ColumnBatch, output: &mut Output) -> SqlResult<()> {
        let Some(shard_set) = &mut self.shard_set else { return self.merged.push_batch(port, batch, output) };
        self.key_evaluators[port]
            .visit_operands(batch, output, |keys, rows, output| shard_set.route_rows(port, batch, rows, keys, output))
    }

    fn set_needed_columns(&mut self, is_needed: &[bool]) {
        let shards = self.shard_set.iter_mut().flat_map(|shard_set| &mut shard_set.shards);
        shards.filter_map(|shard| shard.unstarted.as_mut()).for_each(|(keyed, _)| keyed.set_needed_columns(is_needed));
        self.merged.set_needed_columns(is_needed);
        self.key_evaluators = self.merged.create_key_evaluators();
    }

    fn find_copied_column(&self, column: usize) -> Option<(usize, usize)> {
        self.merged.find_copied_column(column)
    }

    fn list_input_columns(&self, port: usize, is_needed: &[bool]) -> Vec<usize> {
        self.merged.list_input_columns(port, is_needed)
    }

    fn flush_step(&mut self, output: &mut Output) -> SqlResult<()> {
        if let Some(shard_set) = self.shard_set.take() {
            shard_set.merge_into(&mut self.merged, output)?;
        }
        self.merged.flush_step(output)
    }

    fn list_working_set(&self, working_set: &mut WorkingSet) {
        self.merged.list_working_set(working_set);
    }

    fn has_redundant_output(&self, has_redundant_input: bool) -> bool {
        self.merged.has_redundant_output(has_redundant_input)
    }

    fn count_entries(&self) -> usize {
        self.merged.count_entries()
    }
}
