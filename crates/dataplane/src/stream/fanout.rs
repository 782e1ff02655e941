//! Delivery of a partition's new updates to the streams that are up to date.
//!
//! It runs on the writer's thread. Each distinct [`Mfp`] is evaluated once, and each connection gets one
//! message per advance, in which streams with equal output share the bytes.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering};

use smallvec::SmallVec;
use tidemark_expr::{Mfp, MfpEvaluator};
use tidemark_repr::{Timestamp, UpdateBatch};
use tidemark_rpc::Sender;
use tidemark_store::Partition;
use tokio::sync::{Notify, oneshot};

use super::{StreamGroup, StreamResponse, measure_credit_bytes};

/// The state of a stream that its connection, its task and the fan-out share.
pub(super) struct OpenStream {
    pub id: u64,
    pub mfp: Option<Arc<Mfp>>,
    /// The same allocation for all streams of a connection.
    pub sender: Arc<Sender<StreamResponse>>,
    pub credit_bytes: AtomicI64,
    pub has_credit: Notify,
    pub is_closed: AtomicBool,
}

impl OpenStream {
    /// Consumes credit, and returns whether some is left.
    pub fn consume_credit(&self, byte_count: i64) -> bool {
        byte_count == 0 || self.credit_bytes.fetch_sub(byte_count, Ordering::AcqRel) > byte_count
    }
}

/// A stream in the care of the fan-out. Dropping it returns it to its task.
pub(crate) struct LiveStream {
    stream: Arc<OpenStream>,
    frontier: Timestamp,
    is_out_of_credit: bool,
    return_frontier: Option<oneshot::Sender<Timestamp>>,
}

impl LiveStream {
    /// Also returns the receiver of the stream's frontier at the time it is dropped.
    pub(super) fn new(stream: Arc<OpenStream>, frontier: Timestamp) -> (Self, oneshot::Receiver<Timestamp>) {
        let (sender, receiver) = oneshot::channel();
        (Self { stream, frontier, is_out_of_credit: false, return_frontier: Some(sender) }, receiver)
    }

    pub fn is_closed(&self) -> bool {
        self.stream.is_closed.load(Ordering::Relaxed)
    }
}

impl Drop for LiveStream {
    fn drop(&mut self) {
        if let Some(sender) = self.return_frontier.take() {
            sender.send(self.frontier).ok();
        }
    }
}

/// One distinct transformation, and its output for the current advance.
struct Output {
    evaluator: Option<MfpEvaluator>,
    batches: SmallVec<[UpdateBatch; 1]>,
}

#[derive(Default)]
pub(crate) struct Fanout {
    outputs: Vec<Output>,
    /// Each stream with the index of its output, ordered by connection and then by that index.
    streams: Vec<(LiveStream, usize)>,
}

impl Fanout {
    pub fn add_streams(&mut self, streams: Vec<LiveStream>) {
        if streams.is_empty() {
            return;
        }
        for live in streams {
            let mfp = live.stream.mfp.as_deref();
            let position =
                self.outputs.iter().position(|output| output.evaluator.as_ref().map(MfpEvaluator::get_mfp) == mfp);
            let output_index = position.unwrap_or_else(|| {
                self.outputs.push(Output { evaluator: mfp.cloned().map(MfpEvaluator::new), batches: SmallVec::new() });
                self.outputs.len() - 1
            });
            self.streams.push((live, output_index));
        }
        self.streams.sort_by_key(|(live, output_index)| (Arc::as_ptr(&live.stream.sender), *output_index));
    }

    /// Sends the changes from `lower`, the frontier of every stream, to the upper of `store`.
    pub fn send_changes(&mut self, store: &Partition, lower: Timestamp) {
        if self.streams.is_empty() {
            return;
        }
        let Ok(changes) = store.get_changes(lower - 1, usize::MAX) else {
            return *self = Self::default();
        };
        for batch in &changes.batches {
            self.evaluate_outputs(batch);
        }
        let is_same_connection = |left: &(LiveStream, _), right: &(LiveStream, _)| {
            Arc::ptr_eq(&left.0.stream.sender, &right.0.stream.sender)
        };
        for streams in self.streams.chunk_by_mut(is_same_connection) {
            send_advance(streams, &self.outputs, changes.upper);
        }
        self.outputs.iter_mut().for_each(|output| output.batches.clear());
        self.remove_finished_streams();
    }

    fn evaluate_outputs(&mut self, input: &UpdateBatch) {
        for output in &mut self.outputs {
            output.batches.extend(transform_batch(output.evaluator.as_mut(), input));
        }
    }

    fn remove_finished_streams(&mut self) {
        let stream_count = self.streams.len();
        self.streams.retain(|(live, _)| !live.is_out_of_credit && !live.is_closed());
        if self.streams.len() == stream_count {
            return;
        }
        let mut is_used = vec![false; self.outputs.len()];
        self.streams.iter().for_each(|(_, output_index)| is_used[*output_index] = true);
        for (_, output_index) in &mut self.streams {
            *output_index = is_used[..*output_index].iter().filter(|is_used| **is_used).count();
        }
        let mut is_used = is_used.into_iter();
        self.outputs.retain(|_| is_used.next() == Some(true));
    }
}

/// Applies `evaluator`, if there is one. Returns `None` if nothing is left.
pub(super) fn transform_batch(evaluator: Option<&mut MfpEvaluator>, input: &UpdateBatch) -> Option<UpdateBatch> {
    let output = evaluator.map_or_else(|| input.clone(), |evaluator| evaluator.evaluate_batch(input));
    (!output.is_empty()).then_some(output)
}

/// Sends one message to the connection of `streams`.
fn send_advance(streams: &mut [(LiveStream, usize)], outputs: &[Output], upper: Timestamp) {
    let mut groups = vec![StreamGroup { ids: SmallVec::new(), batches: SmallVec::new() }];
    for streams in streams.chunk_by_mut(|left, right| left.1 == right.1) {
        let batches = &outputs[streams[0].1].batches;
        let ids = streams.iter().map(|(live, _)| live.stream.id);
        if batches.is_empty() {
            groups[0].ids.extend(ids);
        } else {
            groups.push(StreamGroup { ids: ids.collect(), batches: batches.clone() });
        }
        let byte_count = measure_credit_bytes(batches);
        for (live, _) in streams {
            live.frontier = upper;
            live.is_out_of_credit = !live.stream.consume_credit(byte_count);
        }
    }
    streams[0].0.stream.sender.send(&StreamResponse::Advance { upper, groups }).ok();
}
