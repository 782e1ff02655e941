//! Delivery of a partition's new updates to the streams that are up to date.
//!
//! It runs on the writer's thread. Each distinct [`Mfp`] is evaluated once, and each connection gets one
//! message per advance, in which streams with equal output share the bytes. The writer is protected from
//! costly streams: one that exceeds a limit is evicted, and served by its own task for a while.
//!
//! An advance visits only the streams that have had recent updates. The others wait in [idle sets](super::idle_sets).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use smallvec::SmallVec;
use tidemark_expr::Mfp;
use tidemark_protocol::stream::{StreamGroup, StreamResponse, measure_credit_bytes};
use tidemark_repr::hash::HashMap;
use tidemark_repr::work::{QUOTA, Work, run_without_waiting};
use tidemark_repr::{Timestamp, UpdateBatch, WorkingSet, planted};
use tidemark_store::{Changes, Partition};
use tokio::time::Instant;

use super::catch_up::{WINDOW_CHUNK_COUNT, get_copy_budget_bytes};
use super::cursor::StreamCursor;
use super::idle_sets::IdleSets;
use super::transformer::{BatchTransformer, LimitExceeded};

/// A stream is evicted if its functions need more work than this for one batch.
const EVALUATION_QUOTA: Work = 2 * QUOTA;
/// Recompiling for new streams takes at most this fraction of the writer's time, so that creating many
/// views does not cost time quadratic in their number.
const COMPILATION_DUTY_DIVISOR: u32 = 200;
const MAX_COMPILATION_PAUSE: Duration = Duration::from_secs(1);
/// An advance of more chunks is left to [passes](super::pass), which send it under the credit of each stream.
const MAX_ADVANCE_CHUNK_COUNT: usize = 64;
/// The reads of further streams overlap by themselves.
const PREFETCHED_STREAM_COUNT: usize = 8;

/// A stream becomes idle after this many advances without an update. Those cost about as much as a sleep and a wake-up of a view.
const IDLE_ADVANCE_COUNT: u32 = 8;

/// The batches of one advance for the streams with the same [`Mfp`].
type Output = SmallVec<[UpdateBatch; 1]>;

/// The index of the output of streams without an [`Mfp`]. Those of the transformer follow it.
const UNCHANGED_OUTPUT: usize = 0;

#[derive(Default)]
pub(crate) struct Fanout {
    /// Each stream that is not idle with the index of its output, ordered by connection and then by that index.
    streams: Vec<(StreamCursor, usize)>,
    /// The other streams, by the index of their output.
    idle_streams: BTreeMap<usize, Vec<StreamCursor>>,
    idle_sets: IdleSets,
    /// The indexes of the `outputs` that are not empty.
    changed_outputs: Vec<usize>,
    /// The output of each transformation of `transformer`.
    output_indexes: HashMap<Arc<Mfp>, usize>,
    transformer: BatchTransformer,
    outputs: Vec<Output>,
    /// Whether streams have left since `transformer` was compiled.
    may_have_unused_outputs: bool,
    next_compilation_at: Option<Instant>,
}

impl Fanout {
    /// A stream with a new [`Mfp`] is dropped while no compilation is due, and its task tries again.
    pub fn add_streams(&mut self, streams: Vec<StreamCursor>) {
        if streams.is_empty() && !self.may_have_unused_outputs {
            return;
        }
        let may_compile = self.is_compilation_due();
        let mut needs_compilation = self.may_have_unused_outputs;
        for live in streams {
            let output_index =
                live.stream.mfp.as_ref().map_or(Some(UNCHANGED_OUTPUT), |mfp| self.output_indexes.get(mfp).copied());
            needs_compilation |= output_index.is_none();
            if output_index.is_some() || may_compile {
                self.streams.push((live, output_index.unwrap_or(UNCHANGED_OUTPUT)));
            }
        }
        if needs_compilation && may_compile {
            self.compile_transformer();
        }
        self.outputs.resize(self.output_indexes.len() + 1, Output::new());
        self.sort_streams();
    }

    fn sort_streams(&mut self) {
        self.streams.sort_by_key(|(live, output_index)| (live.connection_key, *output_index));
    }

    /// Returns all streams, for the caller to move them into or out of the sets of a shared upper.
    pub fn take_over_streams(&mut self) -> impl Iterator<Item = &mut StreamCursor> {
        self.collect_idle_streams();
        self.sort_streams();
        self.streams.iter_mut().map(|(live, _)| {
            live.empty_advance_count = 0;
            live
        })
    }

    /// Moves `idle_streams` to `streams`, and leaves them in their sets.
    fn collect_idle_streams(&mut self) {
        for (output_index, streams) in std::mem::take(&mut self.idle_streams) {
            self.streams.extend(streams.into_iter().map(|live| (live, output_index)));
        }
    }

    pub fn remove_closed_streams(&mut self) {
        self.streams.retain(|(live, _)| !live.is_closed());
        self.idle_streams.retain(|_, streams| {
            streams.retain(|live| !live.is_closed());
            !streams.is_empty()
        });
        self.may_have_unused_outputs = true;
    }

    pub(super) fn is_compilation_due(&self) -> bool {
        self.next_compilation_at.is_none_or(|time| Instant::now() >= time)
    }

    /// Gives streams with equal transformations the same output, and drops the unused ones.
    fn compile_transformer(&mut self) {
        let started_at = Instant::now();
        let mut filters = Vec::new();
        self.output_indexes.clear();
        let active_count = self.streams.len();
        self.collect_idle_streams();
        for (live, output_index) in &mut self.streams {
            let Some(mfp) = &live.stream.mfp else { continue };
            *output_index = *self.output_indexes.entry(mfp.clone()).or_insert_with(|| {
                filters.push(Mfp::clone(mfp));
                UNCHANGED_OUTPUT + filters.len()
            });
        }
        for (live, output_index) in self.streams.drain(active_count..) {
            self.idle_streams.entry(output_index).or_default().push(live);
        }
        self.transformer = BatchTransformer::new(filters);
        self.may_have_unused_outputs = false;
        self.next_compilation_at =
            Some(started_at + MAX_COMPILATION_PAUSE.min(started_at.elapsed() * COMPILATION_DUTY_DIVISOR));
    }

    pub fn list_working_set(&self, working_set: &mut WorkingSet) {
        working_set.add_buffer(&self.streams);
        working_set.add_buffer(&self.outputs);
        self.streams.iter().take(PREFETCHED_STREAM_COUNT).for_each(|(live, _)| working_set.add_value(&*live.stream));
    }

    /// Sends the changes from `lower`, the frontier of every stream, to `upper`, the upper of `store`.
    pub fn send_changes(&mut self, store: &Partition, lower: Timestamp, upper: Timestamp, chunk_bytes: usize) {
        if self.streams.is_empty() && self.idle_streams.is_empty() {
            return;
        }
        let has_changes = store.get_written_timestamp() >= lower;
        if has_changes {
            let share_bytes = (get_copy_budget_bytes() / self.outputs.len()).max(WINDOW_CHUNK_COUNT * chunk_bytes);
            let max_bytes = share_bytes.min(MAX_ADVANCE_CHUNK_COUNT * chunk_bytes) as i64;
            let is_small = |changes: &Changes| measure_credit_bytes(&changes.batches) <= max_bytes;
            let Some(changes) = store.get_changes(lower - 1, usize::MAX).ok().filter(is_small) else {
                return *self = Self::default();
            };
            // The caller holds the replica's lock.
            run_without_waiting(|| changes.batches.iter().for_each(|input| self.transform_batch(input)));
            // The task of a stream splits or refuses a message that exceeds the stream's limit.
            self.streams.retain(|(live, output_index)| {
                let byte_count = measure_credit_bytes(&self.outputs[*output_index]) as usize;
                let fits = byte_count == 0 || byte_count <= live.stream.max_message_bytes;
                self.may_have_unused_outputs |= !fits;
                fits
            });
        }
        for streams in self.streams.chunk_by_mut(|left, right| left.0.connection_key == right.0.connection_key) {
            send_advance(streams, has_changes.then_some(&self.outputs), lower, upper);
        }
        self.changed_outputs.drain(..).for_each(|output_index| self.outputs[output_index].clear());
        self.idle_sets.advance_upper(upper);
        let has_ended = |live: &StreamCursor| live.is_out_of_credit || live.is_closed();
        let is_removed =
            |(live, _): &mut (StreamCursor, _)| has_ended(live) || live.empty_advance_count >= IDLE_ADVANCE_COUNT;
        for (mut live, output_index) in self.streams.extract_if(.., is_removed) {
            if has_ended(&live) {
                self.may_have_unused_outputs = true;
            } else {
                self.idle_sets.add_stream(&mut live, upper);
                self.idle_streams.entry(output_index).or_default().push(live);
            }
        }
    }

    /// Adds the outputs for `input`, and takes their streams out of the idle sets.
    fn transform_batch(&mut self, input: &UpdateBatch) {
        let mut is_sorted = true;
        let mut push_output = |output_index: usize, result| {
            let is_missed = planted::is_active("idle-stream-never-wakes");
            for mut live in (!is_missed).then(|| self.idle_streams.remove(&output_index)).flatten().unwrap_or_default()
            {
                live.leave_idle_set();
                self.streams.push((live, output_index));
                is_sorted = false;
            }
            match result {
                Ok(batch) => {
                    self.changed_outputs.extend(self.outputs[output_index].is_empty().then_some(output_index));
                    self.outputs[output_index].push(batch);
                }
                Err(LimitExceeded::Expansion | LimitExceeded::Memory(_)) => {
                    for (live, _) in self.streams.extract_if(.., |(_, index)| *index == output_index) {
                        live.stream.is_evicted.store(true, Ordering::Relaxed);
                        self.may_have_unused_outputs = true;
                    }
                }
            }
        };
        push_output(UNCHANGED_OUTPUT, Ok(input.clone()));
        self.transformer.transform_batch(input, Some(EVALUATION_QUOTA), |position, result| {
            push_output(UNCHANGED_OUTPUT + 1 + position, result);
        });
        if !is_sorted {
            self.sort_streams();
        }
    }
}

/// Sends one message to the connection of `streams`. `outputs` is `None` if the partition has no changes.
fn send_advance(streams: &mut [(StreamCursor, usize)], outputs: Option<&[Output]>, lower: Timestamp, upper: Timestamp) {
    let (mut groups, mut unchanged_ids) = (SmallVec::new(), SmallVec::new());
    for streams in streams.chunk_by_mut(|left, right| left.1 == right.1) {
        let ids = streams.iter().map(|(live, _)| live.id);
        let Some(batches) = outputs.map(|outputs| &outputs[streams[0].1]).filter(|batches| !batches.is_empty()) else {
            unchanged_ids.extend(ids);
            streams.iter_mut().for_each(|(live, _)| live.empty_advance_count += 1);
            continue;
        };
        groups.push(StreamGroup { ids: ids.collect(), batches: batches.clone() });
        let byte_count = measure_credit_bytes(batches);
        for (live, _) in streams {
            (live.is_out_of_credit, live.empty_advance_count) = (!live.stream.consume_credit(byte_count), 0);
        }
    }
    // The consumers with changes come first, because they have work to start.
    groups.extend((!unchanged_ids.is_empty()).then(|| StreamGroup { ids: unchanged_ids, batches: SmallVec::new() }));
    streams.iter_mut().for_each(|(live, _)| live.progress.position.timestamp = upper);
    streams[0].0.stream.sender.send(&StreamResponse::Advance { lower, upper, groups }).ok();
}
