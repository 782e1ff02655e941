//! One pass over a range of the changelog, for all the streams whose positions are in that range. It does no I/O.
//!
//! Each distinct [`Mfp`] is evaluated once for each [part](super::parts), and a stream receives the outputs of the parts from
//! its own position on. The pass ends after the part that fills a message, also inside a timestamp. Its memory therefore does
//! not depend on the size of a timestamp.

use std::sync::Arc;

use smallvec::SmallVec;
use tidemark_expr::Mfp;
use tidemark_protocol::replica::Refusal;
use tidemark_protocol::stream::{StreamGroup, StreamResponse, measure_credit_bytes};
use tidemark_repr::hash::HashMap;
use tidemark_repr::{Timestamp, UpdateBatch};
use tidemark_store::Changes;

use super::cursor::{Progress, StreamCursor};
use super::parts::{Parts, Position};
use super::transformation::{build_expansion_refusal, charge_batch, check_message_size};
use super::transformer::{BatchTransformer, LimitExceeded};

/// A pass also ends once its outputs have the size of this many full messages.
const MAX_OUTPUT_CHUNK_COUNT: usize = 32;
/// The index of the output of streams without an [`Mfp`]. Those of the transformer follow it.
const UNCHANGED_OUTPUT: usize = 0;

type Batches = SmallVec<[UpdateBatch; 1]>;

/// The results of one [`Mfp`], each with the position of its input.
#[derive(Default)]
struct Output {
    results: Vec<(Position, Result<UpdateBatch, LimitExceeded>)>,
    byte_count: usize,
}

/// The messages of a pass for one connection.
pub(super) struct Delivery {
    pub messages: Vec<StreamResponse>,
    /// There is at least one. Their progress includes `messages`, which must be sent before they are dropped.
    pub cursors: Vec<StreamCursor>,
    /// The size of the batches of the last message, if it is an advance.
    advance_bytes: usize,
}

impl Delivery {
    /// Adds `group` to the last message if that has the same times and fewer than `max_bytes`.
    fn push_advance(&mut self, lower: Timestamp, upper: Timestamp, group: StreamGroup, max_bytes: usize) {
        let byte_count = measure_credit_bytes(&group.batches) as usize;
        match self.messages.last_mut() {
            Some(StreamResponse::Advance { lower: last_lower, groups, .. })
                if *last_lower == lower && self.advance_bytes < max_bytes =>
            {
                groups.push(group);
                self.advance_bytes += byte_count;
            }
            _ => {
                self.messages.push(StreamResponse::Advance { lower, upper, groups: [group].into() });
                self.advance_bytes = byte_count;
            }
        }
    }
}

pub(super) struct Pass {
    parts: Parts,
    chunk_bytes: usize,
    /// Each stream with the index of its output.
    members: Vec<(StreamCursor, usize)>,
    transformer: BatchTransformer,
    outputs: Vec<Output>,
    has_unchanged_member: bool,
    output_bytes: usize,
    is_full: bool,
}

impl Pass {
    /// There must be a cursor, and `changes` must begin at the least frontier of `cursors`.
    pub fn new(changes: Changes, cursors: Vec<StreamCursor>, chunk_bytes: usize) -> Self {
        let start = cursors.iter().map(|cursor| cursor.progress.position).min().expect("a pass has a stream");
        let (mut mfps, mut output_indexes) = (Vec::new(), HashMap::<Arc<Mfp>, usize>::default());
        let assign_output = |cursor: StreamCursor| {
            let Some(mfp) = &cursor.stream.mfp else { return (cursor, UNCHANGED_OUTPUT) };
            let output_index = *output_indexes.entry(mfp.clone()).or_insert_with(|| {
                mfps.push(Mfp::clone(mfp));
                UNCHANGED_OUTPUT + mfps.len()
            });
            (cursor, output_index)
        };
        let members: Vec<_> = cursors.into_iter().map(assign_output).collect();
        Self {
            parts: Parts::new(changes, start, chunk_bytes),
            chunk_bytes,
            has_unchanged_member: members.iter().any(|(_, output_index)| *output_index == UNCHANGED_OUTPUT),
            members,
            outputs: (0..=mfps.len()).map(|_| Output::default()).collect(),
            transformer: BatchTransformer::new(mfps),
            output_bytes: 0,
            is_full: false,
        }
    }

    /// Declares that the changes are a part of one timestamp, which has `earlier_bytes` before them and about `later_bytes` after.
    pub fn with_surrounding_bytes(mut self, earlier_bytes: usize, later_bytes: usize) -> Self {
        self.parts.add_surrounding_bytes(earlier_bytes, later_bytes);
        self
    }

    /// Returns whether further steps evaluate expressions.
    pub fn needs_evaluation(&self) -> bool {
        self.outputs.len() > 1 && !self.is_complete()
    }

    fn is_complete(&self) -> bool {
        self.is_full || self.parts.is_empty()
    }

    /// Transforms one part, and returns whether the pass continues.
    pub fn run_step(&mut self) -> bool {
        let position = self.parts.get_position();
        let Some(input) = (!self.is_full).then(|| self.parts.take_part()).flatten() else { return false };
        charge_batch(&input);
        let mut push_result = |output_index: usize, result: Result<UpdateBatch, LimitExceeded>| {
            let output = &mut self.outputs[output_index];
            if let Ok(batch) = &result {
                charge_batch(batch);
                output.byte_count += batch.get_byte_size();
                self.output_bytes += batch.get_byte_size();
            }
            self.is_full |= result.is_err()
                || output.byte_count >= self.chunk_bytes
                || self.output_bytes >= MAX_OUTPUT_CHUNK_COUNT * self.chunk_bytes;
            output.results.push((position, result));
        };
        self.transformer
            .transform_batch(&input, None, |index, result| push_result(UNCHANGED_OUTPUT + 1 + index, result));
        if self.has_unchanged_member {
            push_result(UNCHANGED_OUTPUT, Ok(input));
        }
        !self.is_complete()
    }

    /// Runs the remaining steps. Returns the messages for each connection, and the cursors that the pass has not reached.
    pub fn build_deliveries(mut self) -> (Vec<Delivery>, Vec<StreamCursor>) {
        while self.run_step() {}
        let (end, remaining_ratio) = (self.parts.get_position(), self.parts.compute_remaining_ratio());
        let mut members = std::mem::take(&mut self.members);
        let unreached = members.extract_if(.., |(cursor, _)| cursor.progress.position >= end);
        let unreached = unreached.map(|(cursor, _)| cursor).collect();
        // Streams with equal keys receive the same batches, and have received the same chunks.
        let get_key = |(cursor, output_index): &(StreamCursor, usize)| {
            (cursor.connection_key, cursor.progress.position, *output_index, cursor.stream.max_message_bytes)
        };
        members.sort_by_key(get_key);
        let (mut deliveries, mut members) = (Vec::<Delivery>::new(), members.into_iter().peekable());
        while let Some(key @ (connection_key, _, output_index, _)) = members.peek().map(get_key) {
            let group = std::iter::from_fn(|| members.next_if(|member| get_key(member) == key));
            let cursors: Vec<_> = group.map(|(cursor, _)| cursor).collect();
            match self.list_batches(&cursors[0], output_index) {
                Ok(batches) => {
                    let delivery = deliveries.pop_if(|delivery| delivery.cursors[0].connection_key == connection_key);
                    let mut delivery =
                        delivery.unwrap_or(Delivery { messages: Vec::new(), cursors: Vec::new(), advance_bytes: 0 });
                    self.add_group(&mut delivery, cursors, batches, remaining_ratio);
                    deliveries.push(delivery);
                }
                Err(refusal) => cursors.into_iter().for_each(|cursor| cursor.refuse_stream(refusal.clone())),
            }
        }
        (deliveries, unreached)
    }

    /// Returns the batches for `cursor` of the timestamps that this pass completes, and those of the one that it ends in.
    fn list_batches(&self, cursor: &StreamCursor, output_index: usize) -> Result<(Batches, Batches), Refusal> {
        let Progress { position: start, chunk_bytes: mut timestamp_bytes } = cursor.progress;
        let (mut complete, mut partial, mut timestamp) = (Batches::new(), Batches::new(), start.timestamp);
        for (_, result) in self.outputs[output_index].results.iter().filter(|(position, _)| *position >= start) {
            let batch = result.as_ref().map_err(build_expansion_refusal)?;
            if std::mem::replace(&mut timestamp, batch.timestamp) != batch.timestamp {
                timestamp_bytes = 0;
            }
            timestamp_bytes += batch.get_byte_size();
            check_message_size(timestamp_bytes, cursor.stream.max_message_bytes)?;
            let batches = if timestamp < self.parts.get_position().timestamp { &mut complete } else { &mut partial };
            batches.push(batch.clone());
        }
        Ok((complete, partial))
    }

    fn add_group(
        &self,
        delivery: &mut Delivery,
        mut cursors: Vec<StreamCursor>,
        (complete, partial): (Batches, Batches),
        remaining_ratio: f64,
    ) {
        let (lower, end) = (cursors[0].get_frontier(), self.parts.get_position());
        let earlier_bytes = if lower == end.timestamp { cursors[0].progress.chunk_bytes } else { 0 };
        let chunk_bytes = earlier_bytes + measure_credit_bytes(&partial) as usize;
        let credit_bytes = measure_credit_bytes(&complete) + measure_credit_bytes(&partial);
        let build_group = |batches| StreamGroup { ids: cursors.iter().map(|cursor| cursor.id).collect(), batches };
        if lower < end.timestamp {
            delivery.push_advance(lower, end.timestamp, build_group(complete), self.chunk_bytes);
        }
        if !partial.is_empty() {
            let remaining_bytes = (chunk_bytes as f64 * remaining_ratio) as usize;
            delivery.messages.push(StreamResponse::Chunk { group: build_group(partial), remaining_bytes });
            metrics::counter!("tidemark_stream_chunks_total").increment(1);
        }
        for cursor in &mut cursors {
            cursor.progress = Progress { position: end, chunk_bytes };
            cursor.is_out_of_credit = !cursor.stream.consume_credit(credit_bytes);
        }
        delivery.cursors.append(&mut cursors);
    }
}
