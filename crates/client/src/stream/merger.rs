//! Merges the sources of a stream into complete timestamps: a pure state machine.

use std::collections::VecDeque;

use tidemark_protocol::stream::{StreamStart, WINDOW_BYTES};
use tidemark_repr::shared_bytes::MAX_PINNED_RATIO;
use tidemark_repr::{SqlError, SqlResult, Timestamp, UpdateBatch, planted, prefetch_value};

use super::{SourceUpdate, StreamAdvance};

/// A backlog beyond this is copied, so that the receive buffers that a stalled reader pins are about one window.
const MAX_SHARED_BYTES: usize = WINDOW_BYTES as usize / MAX_PINNED_RATIO;

#[derive(Default)]
struct Source {
    /// `batches` has every undelivered update below this time, and no other.
    frontier: Timestamp,
    batches: VecDeque<UpdateBatch>,
    /// The size of the batches after the start.
    buffered_bytes: usize,
    /// The chunks of a snapshot that is not complete yet.
    partial_snapshot: Vec<UpdateBatch>,
    /// The updates at `frontier` so far, after the start, and their size.
    chunks: Vec<UpdateBatch>,
    chunk_bytes: usize,
    /// The size of the snapshot, complete or not.
    snapshot_bytes: usize,
}

impl Source {
    fn keep_batch(&self, batch: &UpdateBatch) -> UpdateBatch {
        let mut batch = batch.clone();
        if self.buffered_bytes + self.chunk_bytes > MAX_SHARED_BYTES {
            batch.rows = batch.rows.copy_unshared();
        }
        batch
    }
}

pub(super) struct Merger {
    start: StreamStart,
    sources: Vec<Source>,
    /// The upper of the latest advance that was taken.
    delivered_upper: Timestamp,
    /// The number of sources whose frontier is not beyond `delivered_upper`.
    blocking_count: usize,
    /// The sum of the sources' `buffered_bytes` and `chunk_bytes`.
    backlog_bytes: usize,
}

#[cold]
fn report_violation(frontier: Timestamp, received: String) -> SqlError {
    let message = format!("an update stream at frontier {frontier} received {received}");
    tracing::error!("{message}");
    SqlError::internal(message)
}

impl Merger {
    pub fn new(source_count: usize, start: StreamStart) -> Self {
        let frontier = match start {
            StreamStart::Snapshot { as_of } | StreamStart::Errors { as_of } => as_of,
            StreamStart::After { time } => time.saturating_add(1),
        };
        let sources = (0..source_count).map(|_| Source { frontier, ..Source::default() }).collect();
        Self { start, sources, delivered_upper: frontier, blocking_count: source_count, backlog_bytes: 0 }
    }

    pub fn get_delivered_upper(&self) -> Timestamp {
        self.delivered_upper
    }

    pub fn prefetch_source(&self, source: usize) {
        prefetch_value(&self.sources[source]);
    }

    pub fn get_frontier(&self, source: usize) -> Timestamp {
        self.sources[source].frontier
    }

    pub fn get_buffered_bytes(&self, source: usize) -> usize {
        self.sources[source].buffered_bytes
    }

    pub fn get_chunk_bytes(&self, source: usize) -> usize {
        self.sources[source].chunk_bytes
    }

    pub fn get_backlog_bytes(&self) -> usize {
        self.backlog_bytes
    }

    /// Returns whether the next advance needs a further message of `source`.
    pub fn is_blocking(&self, source: usize) -> bool {
        self.sources[source].frontier == self.delivered_upper
    }

    /// Returns where `source` continues if it is reopened.
    pub fn get_resume_point(&self, source: usize) -> StreamStart {
        self.get_start_at(self.sources[source].frontier)
    }

    /// Returns where other sources must start to continue after the advances that were taken.
    pub fn get_restart_point(&self) -> StreamStart {
        self.get_start_at(self.delivered_upper)
    }

    fn get_start_at(&self, frontier: Timestamp) -> StreamStart {
        if frontier == self.start.get_since() { self.start } else { StreamStart::After { time: frontier - 1 } }
    }

    pub fn has_partial_snapshot(&self, source: usize) -> bool {
        !self.sources[source].partial_snapshot.is_empty()
    }

    pub fn get_snapshot_bytes(&self) -> usize {
        self.sources.iter().map(|source| source.snapshot_bytes).sum()
    }

    /// Forgets the chunks of an incomplete snapshot or timestamp, which another replica sends again.
    pub fn discard_chunks(&mut self, source: usize) {
        let source = &mut self.sources[source];
        source.chunks = Vec::new();
        self.backlog_bytes -= std::mem::take(&mut source.chunk_bytes);
        let chunks = std::mem::take(&mut source.partial_snapshot);
        source.snapshot_bytes -= chunks.iter().map(UpdateBatch::get_byte_size).sum::<usize>();
    }

    pub fn push_snapshot_chunk(&mut self, source: usize, batch: UpdateBatch) -> SqlResult<()> {
        let Source { frontier, partial_snapshot: chunks, snapshot_bytes, .. } = &mut self.sources[source];
        if *frontier != self.start.get_since() || batch.timestamp != *frontier {
            return Err(report_violation(*frontier, format!("a snapshot at {}", batch.timestamp)));
        }
        // The first chunk is kept even if it is empty, as the sign that the snapshot has begun.
        if chunks.is_empty() || !batch.is_empty() {
            *snapshot_bytes += batch.get_byte_size();
            chunks.push(batch);
        }
        Ok(())
    }

    /// Records `batches` as some of the updates at the frontier of `source`.
    pub fn push_chunk(&mut self, source: usize, batches: &[UpdateBatch]) -> SqlResult<()> {
        let source = &mut self.sources[source];
        for batch in batches {
            if batch.timestamp != source.frontier || source.frontier == self.start.get_since() {
                return Err(report_violation(source.frontier, format!("a chunk at {}", batch.timestamp)));
            }
            source.chunks.push(source.keep_batch(batch));
            source.chunk_bytes += batch.get_byte_size();
            self.backlog_bytes += batch.get_byte_size();
        }
        Ok(())
    }

    /// Records that `batches` are all further updates of `source` from `lower` to `upper`. It fails unless they
    /// continue at the frontier, because an update would be lost, repeated or reordered.
    pub fn push_advance(
        &mut self,
        source: usize,
        batches: &[UpdateBatch],
        lower: Timestamp,
        upper: Timestamp,
    ) -> SqlResult<()> {
        let source = &mut self.sources[source];
        let timestamps = batches.iter().map(|batch| batch.timestamp);
        let is_ordered = lower < upper && [lower].into_iter().chain(timestamps.clone()).chain([upper - 1]).is_sorted();
        if lower != source.frontier || !is_ordered {
            let message =
                format!("the times from {lower} to {upper}, with updates at {:?}", Vec::from_iter(timestamps));
            return Err(report_violation(source.frontier, message));
        }
        if !source.partial_snapshot.is_empty() {
            let chunks = std::mem::take(&mut source.partial_snapshot);
            source.batches.extend(chunks.into_iter().filter(|batch| !batch.is_empty()));
        }
        if source.chunk_bytes > 0 {
            let skipped_count = usize::from(planted::is_active("lost-first-chunk"));
            source.batches.extend(std::mem::take(&mut source.chunks).into_iter().skip(skipped_count));
            source.buffered_bytes += std::mem::take(&mut source.chunk_bytes);
        }
        for batch in batches {
            let batch = source.keep_batch(batch);
            source.buffered_bytes += batch.get_byte_size();
            self.backlog_bytes += batch.get_byte_size();
            source.batches.push_back(batch);
        }
        self.blocking_count -= usize::from(source.frontier == self.delivered_upper);
        source.frontier = upper;
        Ok(())
    }

    /// Fails unless `source` is at `lower`, and has nothing of that time.
    pub fn check_frontier(&self, source: usize, lower: Timestamp) -> SqlResult<()> {
        let source = &self.sources[source];
        if lower != source.frontier || lower == self.start.get_since() || source.chunk_bytes > 0 {
            return Err(report_violation(source.frontier, format!("an idle set from {lower}")));
        }
        Ok(())
    }

    /// Records that `source` has no further update below `upper`.
    pub fn raise_frontier(&mut self, source: usize, upper: Timestamp) {
        let frontier = &mut self.sources[source].frontier;
        if *frontier < upper {
            self.blocking_count -= usize::from(std::mem::replace(frontier, upper) == self.delivered_upper);
        }
    }

    /// Counts the times below `upper` as delivered. No source may have an update below it.
    pub fn skip_to(&mut self, upper: Timestamp) {
        let received_upper = self.find_received_upper().unwrap_or(upper);
        assert!(self.backlog_bytes == 0 && (self.delivered_upper..=received_upper).contains(&upper));
        self.delivered_upper = upper;
        self.blocking_count = self.sources.iter().filter(|source| source.frontier == upper).count();
    }

    /// Returns the least frontier, or `None` without sources.
    pub fn find_received_upper(&self) -> Option<Timestamp> {
        self.sources.iter().map(|source| source.frontier).min()
    }

    pub fn has_advance(&self) -> bool {
        self.blocking_count == 0 && self.delivered_upper < Timestamp::MAX
    }

    pub fn take_advance(&mut self) -> Option<StreamAdvance> {
        if !self.has_advance() {
            return None;
        }
        let upper = self.find_received_upper().unwrap_or(Timestamp::MAX);
        let mut updates = Vec::new();
        for (index, source) in self.sources.iter_mut().enumerate() {
            while let Some(batch) = source.batches.pop_front_if(|batch| batch.timestamp < upper) {
                if batch.timestamp > self.start.get_since() {
                    source.buffered_bytes -= batch.get_byte_size();
                    self.backlog_bytes -= batch.get_byte_size();
                }
                updates.push(SourceUpdate { source: index, batch });
            }
            self.blocking_count += usize::from(source.frontier == upper);
        }
        updates.sort_by_key(|update| update.batch.timestamp);
        self.delivered_upper = upper;
        Some(StreamAdvance { updates, upper })
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};
    use tidemark_repr::{Datum, Row};

    use super::*;

    const AS_OF: Timestamp = 10;
    const END: Timestamp = 60;
    const SOURCE_COUNT: usize = 3;

    fn build_batch(source: usize, timestamp: Timestamp) -> UpdateBatch {
        UpdateBatch::new(timestamp, [(Row::pack([Datum::Int(source as i64)]), 1)].into_iter().collect())
    }

    /// Every source has one update at every time. Replicas restart snapshots and chunked timestamps.
    #[test]
    fn updates_are_delivered_once_and_in_order_across_switches() {
        for seed in 0..200 {
            let mut random = StdRng::seed_from_u64(seed);
            let mut merger = Merger::new(SOURCE_COUNT, StreamStart::Snapshot { as_of: AS_OF });
            let (mut delivered, mut upper) = (Vec::new(), AS_OF);
            while upper < END {
                let source = random.random_range(0..SOURCE_COUNT);
                match merger.get_resume_point(source) {
                    StreamStart::Snapshot { .. } | StreamStart::Errors { .. } => {
                        merger.discard_chunks(source);
                        merger.push_snapshot_chunk(source, build_batch(source, AS_OF)).unwrap();
                        if random.random_bool(0.5) {
                            merger.push_advance(source, &[], AS_OF, AS_OF + 1).unwrap();
                        }
                    }
                    StreamStart::After { time } if time + 1 == END => {}
                    StreamStart::After { time } if random.random_bool(0.3) => {
                        merger.discard_chunks(source);
                        merger.push_chunk(source, &[build_batch(source, time + 1)]).unwrap();
                        if random.random_bool(0.5) {
                            merger.push_advance(source, &[], time + 1, time + 2).unwrap();
                        }
                    }
                    StreamStart::After { time } => {
                        merger.discard_chunks(source);
                        let lower = time + 1;
                        let upper = END.min(lower + random.random_range(1..6));
                        let batches: Vec<_> = (lower..upper).map(|time| build_batch(source, time)).collect();
                        merger.push_advance(source, &batches, lower, upper).unwrap();
                    }
                }
                if let Some(advance) = random.random_bool(0.5).then(|| merger.take_advance()).flatten() {
                    assert!(advance.upper > upper);
                    upper = advance.upper;
                    delivered.extend(advance.updates);
                    assert_eq!(delivered.len(), (upper - AS_OF) as usize * SOURCE_COUNT);
                }
            }
            let list_updates =
                |time| (0..SOURCE_COUNT).map(move |source| SourceUpdate { source, batch: build_batch(source, time) });
            assert_eq!(delivered, Vec::from_iter((AS_OF..END).flat_map(list_updates)), "seed {seed}");
            assert!((0..SOURCE_COUNT).all(|source| merger.get_buffered_bytes(source) == 0));
            assert_eq!(merger.get_backlog_bytes(), 0);
        }
    }

    #[test]
    fn a_message_that_does_not_continue_at_the_frontier_is_refused() {
        let mut merger = Merger::new(1, StreamStart::After { time: 9 });
        let cases: [(Timestamp, Timestamp, &[Timestamp]); 6] =
            [(11, 20, &[]), (9, 20, &[]), (10, 10, &[]), (10, 20, &[9]), (10, 20, &[20]), (10, 20, &[12, 11])];
        for (lower, upper, timestamps) in cases {
            let batches: Vec<_> = timestamps.iter().map(|timestamp| build_batch(0, *timestamp)).collect();
            assert!(merger.push_advance(0, &batches, lower, upper).is_err(), "{lower}, {upper}, {timestamps:?}");
        }
        assert!(merger.push_chunk(0, &[build_batch(0, 11)]).is_err());
        assert!(merger.push_snapshot_chunk(0, build_batch(0, 10)).is_err());
        assert_eq!(merger.take_advance(), None);
    }

    #[test]
    fn a_stream_without_sources_is_complete_once() {
        let mut merger = Merger::new(0, StreamStart::After { time: 5 });
        assert_eq!(merger.take_advance(), Some(StreamAdvance { updates: Vec::new(), upper: Timestamp::MAX }));
        assert_eq!(merger.take_advance(), None);
    }
}
