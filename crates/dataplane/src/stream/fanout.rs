//! Delivery of a partition's new updates to the streams that are up to date.
//!
//! It runs on the writer's thread. Each distinct [`Mfp`] is evaluated once, and each connection gets one
//! message per advance, in which streams with equal output share the bytes. The writer is protected from
//! costly streams: one that exceeds a limit is evicted, and served by its own task for a while.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use smallvec::SmallVec;
use tidemark_expr::Mfp;
use tidemark_protocol::stream::{StreamGroup, StreamResponse, measure_credit_bytes};
use tidemark_repr::hash::HashMap;
use tidemark_repr::work::{QUOTA, Work, run_without_waiting};
use tidemark_repr::{Timestamp, UpdateBatch, WorkingSet};
use tidemark_store::{Changes, Partition};
use tokio::time::Instant;

use super::catch_up::{COPY_BUDGET_BYTES, WINDOW_CHUNK_COUNT};
use super::cursor::StreamCursor;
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

/// The batches of one advance for the streams with the same [`Mfp`].
type Output = SmallVec<[UpdateBatch; 1]>;

/// The index of the output of streams without an [`Mfp`]. Those of the transformer follow it.
const UNCHANGED_OUTPUT: usize = 0;

#[derive(Default)]
pub(crate) struct Fanout {
    /// Each stream with the index of its output, ordered by connection and then by that index.
    streams: Vec<(StreamCursor, usize)>,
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
        self.streams.sort_by_key(|(live, output_index)| (live.connection_key, *output_index));
    }

    pub(super) fn is_compilation_due(&self) -> bool {
        self.next_compilation_at.is_none_or(|time| Instant::now() >= time)
    }

    /// Gives streams with equal transformations the same output, and drops the unused ones.
    fn compile_transformer(&mut self) {
        let started_at = Instant::now();
        let mut filters = Vec::new();
        self.output_indexes.clear();
        for (live, output_index) in &mut self.streams {
            let Some(mfp) = &live.stream.mfp else { continue };
            *output_index = *self.output_indexes.entry(mfp.clone()).or_insert_with(|| {
                filters.push(Mfp::clone(mfp));
                UNCHANGED_OUTPUT + filters.len()
            });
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
        if self.streams.is_empty() {
            return;
        }
        let stream_count = self.streams.len();
        let has_changes = store.get_written_timestamp() >= lower;
        if has_changes {
            let share_bytes = (COPY_BUDGET_BYTES / self.outputs.len()).max(WINDOW_CHUNK_COUNT * chunk_bytes);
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
                byte_count == 0 || byte_count <= live.stream.max_message_bytes
            });
        }
        for streams in self.streams.chunk_by_mut(|left, right| left.0.connection_key == right.0.connection_key) {
            send_advance(streams, has_changes.then_some(&self.outputs), lower, upper);
        }
        if has_changes {
            self.outputs.iter_mut().for_each(Output::clear);
        }
        self.streams.retain(|(live, _)| !live.is_out_of_credit && !live.is_closed());
        self.may_have_unused_outputs |= self.streams.len() < stream_count;
    }

    fn transform_batch(&mut self, input: &UpdateBatch) {
        self.outputs[UNCHANGED_OUTPUT].push(input.clone());
        self.transformer.transform_batch(input, Some(EVALUATION_QUOTA), |position, result| {
            let output_index = UNCHANGED_OUTPUT + 1 + position;
            match result {
                Ok(batch) => self.outputs[output_index].push(batch),
                Err(LimitExceeded) => {
                    for (live, _) in self.streams.extract_if(.., |(_, index)| *index == output_index) {
                        live.stream.is_evicted.store(true, Ordering::Relaxed);
                    }
                }
            }
        });
    }
}

/// Sends one message to the connection of `streams`. `outputs` is `None` if the partition has no changes.
fn send_advance(streams: &mut [(StreamCursor, usize)], outputs: Option<&[Output]>, lower: Timestamp, upper: Timestamp) {
    let (mut groups, mut unchanged_ids) = (SmallVec::new(), SmallVec::new());
    for streams in streams.chunk_by_mut(|left, right| left.1 == right.1) {
        let ids = streams.iter().map(|(live, _)| live.id);
        let Some(batches) = outputs.map(|outputs| &outputs[streams[0].1]).filter(|batches| !batches.is_empty()) else {
            unchanged_ids.extend(ids);
            continue;
        };
        groups.push(StreamGroup { ids: ids.collect(), batches: batches.clone() });
        let byte_count = measure_credit_bytes(batches);
        streams.iter_mut().for_each(|(live, _)| live.is_out_of_credit = !live.stream.consume_credit(byte_count));
    }
    // The consumers with changes come first, because they have work to start.
    groups.extend((!unchanged_ids.is_empty()).then(|| StreamGroup { ids: unchanged_ids, batches: SmallVec::new() }));
    streams.iter_mut().for_each(|(live, _)| live.progress.position.timestamp = upper);
    streams[0].0.stream.sender.send(&StreamResponse::Advance { lower, upper, groups }).ok();
}
