//! Computes the snapshot of a keyed operator on several threads.
//!
//! A keyed operator's output is the sum of its outputs for each key. During the first step, each key
//! therefore belongs to one *shard*: another instance of the operator, in a job of a [`ShardExecutor`]. The
//! dataflow's thread routes the updates and passes the shards' output on. When the step ends, it merges
//! their state into one instance, so later steps use no thread.
//!
//! A shard has at most [`MAX_PENDING_CHUNK_COUNT`] chunks of input, and waits while the queue of events
//! is full. The dataflow's thread waits only for events, so the threads cannot deadlock.

use std::hash::BuildHasher;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::Pin;

use async_channel::{Receiver, Sender, bounded};
use tidemark_repr::hash::HashMap;
use tidemark_repr::hash::RandomState;
use tidemark_repr::{Diff, KeyPacker, RowBatch, RowBatchBuilder, RowRef, SqlError, SqlResult, WorkingSet};

use super::keyed::{Keyed, KeyedOperator, Update};
use crate::graph::{CHUNK_BYTES, Edge, Operator, Output, Step};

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
type Chunk = [RowBatch; 2];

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
    updates: [RowBatchBuilder; 2],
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
    hasher: RandomState,
    key: KeyPacker,
}

/// A [`Keyed`] operator whose first step runs in shards.
pub(crate) struct Sharded<O: KeyedOperator> {
    merged: Keyed<O>,
    /// `None` after the first step.
    shard_set: Option<Box<ShardSet<O>>>,
}

impl<O: KeyedOperator> Sharded<O> {
    /// `operator` and `shard_operators`, of which there is at least one, are equal and have no state.
    pub fn new(operator: O, shard_operators: Vec<O>, executor: &'static dyn ShardExecutor) -> Self {
        let merged = Keyed::new(operator);
        let create_shard = |operator| {
            let (chunks, input) = bounded(MAX_PENDING_CHUNK_COUNT);
            let unstarted = Some((merged.create_shard(operator), input));
            Shard { unstarted, chunks, updates: Default::default(), pending_chunk_count: 0 }
        };
        let shards = shard_operators.into_iter().map(create_shard).collect();
        let (event_sender, events) = bounded(MAX_QUEUED_EVENT_COUNT);
        let shard_set = ShardSet {
            shards,
            executor,
            jobs: Vec::new(),
            event_sender,
            events,
            hasher: RandomState::default(),
            key: KeyPacker::new(),
        };
        Self { merged, shard_set: Some(Box::new(shard_set)) }
    }
}

impl<O: KeyedOperator> ShardSet<O> {
    /// Buffers `update`, whose key is in `self.key`, for its shard.
    fn route_update(&mut self, update: Update, output: &mut Output) -> SqlResult<()> {
        let hash = self.hasher.hash_one(self.key.as_bytes());
        let shard_index = (((hash >> 32) * self.shards.len() as u64) >> 32) as usize;
        let updates = &mut self.shards[shard_index].updates[update.port];
        updates.push(update.row, update.diff);
        if updates.get_byte_size() >= CHUNK_BYTES {
            self.send_chunk(shard_index, output)?;
        }
        Ok(())
    }

    /// Sends the buffered updates of a shard, if it has any.
    fn send_chunk(&mut self, shard_index: usize, output: &mut Output) -> SqlResult<()> {
        if self.shards[shard_index].updates.iter().all(RowBatchBuilder::is_empty) {
            return Ok(());
        }
        self.start_shard(shard_index, output);
        while self.shards[shard_index].pending_chunk_count == MAX_PENDING_CHUNK_COUNT {
            self.receive_event(output)?;
        }
        let shard = &mut self.shards[shard_index];
        shard.pending_chunk_count += 1;
        // A shard that has stopped reports why in an event.
        wait_for(self.executor, shard.chunks.send(shard.updates.each_mut().map(RowBatchBuilder::finish))).ok();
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
        let run_job = move || {
            let run = || run_shard(keyed, shard_index, &chunks, step, &events, executor);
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
            Event::Rows(rows) => rows.iter().try_for_each(|(row, diff)| output.emit_row(row, diff))?,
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
    events: &Sender<Event<O>>,
    executor: &'static dyn ShardExecutor,
) -> SqlResult<()> {
    let (events, memory) = (events.clone(), step.memory.clone());
    let _scope = memory.enter();
    let send_event =
        move |event| wait_for(executor, events.send(event)).map_err(|_| SqlError::internal("the dataflow is dropped"));
    let send_rows = send_event.clone();
    step.sink = Some(Box::new(move |rows| send_rows(Event::Rows(rows))));
    let mut output = Output { consumers: &[Edge::Result], nodes: &mut [], first_node_index: 0, step: &mut step };
    while let Ok(chunk) = wait_for(executor, chunks.recv()) {
        // With the right input of an outer join first, fewer left rows are deferred.
        for (port, updates) in chunk.iter().enumerate().rev() {
            updates.iter().try_for_each(|(row, diff)| keyed.push_row(port, row, diff, &mut output))?;
        }
        output.check_limits(0)?;
        send_event(Event::Applied { shard_index })?;
    }
    keyed.flush_step(&mut output)?;
    send_event(Event::Rows(step.rows.finish()))?;
    send_event(Event::Finished { keyed: Box::new(keyed), errors: step.errors })
}

impl<O: KeyedOperator> Operator for Sharded<O> {
    fn push_row(&mut self, port: usize, row: &RowRef, diff: Diff, output: &mut Output) -> SqlResult<()> {
        let Some(shard_set) = &mut self.shard_set else { return self.merged.push_row(port, row, diff, output) };
        let update = Update { port, row, diff };
        match self.merged.operator.encode_key(update, &mut shard_set.key, output)? {
            true => shard_set.route_update(update, output),
            false => Ok(()),
        }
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
