//! Merges the sources of a stream into complete timestamps: a pure state machine.

use std::collections::VecDeque;

use tidemark_repr::{Timestamp, UpdateBatch, prefetch_value};

use super::{SourceUpdate, StreamAdvance, StreamStart};

#[derive(Default)]
struct Source {
    /// `batches` has every undelivered update below this time, and no other.
    frontier: Timestamp,
    batches: VecDeque<UpdateBatch>,
    /// The size of the batches after the start.
    buffered_bytes: usize,
    /// The chunks of a snapshot that is not complete yet.
    partial_snapshot: Vec<UpdateBatch>,
    /// The size of the rows of the snapshot, complete or not.
    snapshot_bytes: usize,
}

pub(super) struct Merger {
    start: StreamStart,
    sources: Vec<Source>,
    /// The upper of the latest advance that was taken.
    delivered_upper: Timestamp,
    /// The number of sources whose frontier is not beyond `delivered_upper`.
    blocking_count: usize,
}

impl Merger {
    pub fn new(source_count: usize, start: StreamStart) -> Self {
        let frontier = match start {
            StreamStart::Snapshot { as_of } => as_of,
            StreamStart::After { time } => time.saturating_add(1),
        };
        let sources = (0..source_count).map(|_| Source { frontier, ..Source::default() }).collect();
        Self { start, sources, delivered_upper: frontier, blocking_count: source_count }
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

    /// Returns where `source` continues if it is reopened.
    pub fn get_resume_point(&self, source: usize) -> StreamStart {
        match (self.start, self.sources[source].frontier) {
            (StreamStart::Snapshot { as_of }, frontier) if frontier == as_of => self.start,
            (_, frontier) => StreamStart::After { time: frontier - 1 },
        }
    }

    pub fn has_partial_snapshot(&self, source: usize) -> bool {
        !self.sources[source].partial_snapshot.is_empty()
    }

    pub fn get_snapshot_bytes(&self) -> usize {
        self.sources.iter().map(|source| source.snapshot_bytes).sum()
    }

    pub fn discard_partial_snapshot(&mut self, source: usize) {
        let source = &mut self.sources[source];
        let chunks = std::mem::take(&mut source.partial_snapshot);
        source.snapshot_bytes -= chunks.iter().map(|chunk| chunk.rows.get_byte_size()).sum::<usize>();
    }

    pub fn push_snapshot_chunk(&mut self, source: usize, batch: UpdateBatch) {
        self.sources[source].snapshot_bytes += batch.rows.get_byte_size();
        let chunks = &mut self.sources[source].partial_snapshot;
        // The first chunk is kept even if it is empty, as the sign that the snapshot has begun.
        if chunks.is_empty() || !batch.is_empty() {
            chunks.push(batch);
        }
    }

    /// Records that `batches` are all updates of `source` from its frontier, or earlier, to `upper`.
    pub fn push_advance(&mut self, source: usize, batches: &[UpdateBatch], upper: Timestamp) {
        let source = &mut self.sources[source];
        if upper <= source.frontier {
            return;
        }
        if !source.partial_snapshot.is_empty() {
            let chunks = std::mem::take(&mut source.partial_snapshot);
            source.batches.extend(chunks.into_iter().filter(|batch| !batch.is_empty()));
        }
        for batch in batches.iter().filter(|batch| batch.timestamp >= source.frontier) {
            source.buffered_bytes += batch.get_byte_size();
            source.batches.push_back(batch.clone());
        }
        self.blocking_count -= usize::from(source.frontier == self.delivered_upper);
        source.frontier = upper;
    }

    pub fn has_advance(&self) -> bool {
        self.blocking_count == 0 && self.delivered_upper < Timestamp::MAX
    }

    pub fn take_advance(&mut self) -> Option<StreamAdvance> {
        if !self.has_advance() {
            return None;
        }
        let upper = self.sources.iter().map(|source| source.frontier).min().unwrap_or(Timestamp::MAX);
        let mut updates = Vec::new();
        for (index, source) in self.sources.iter_mut().enumerate() {
            while let Some(batch) = source.batches.pop_front_if(|batch| batch.timestamp < upper) {
                if batch.timestamp > self.start.get_since() {
                    source.buffered_bytes -= batch.get_byte_size();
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

    /// Every source has one update at every time. Replicas restart snapshots and repeat updates.
    #[test]
    fn updates_are_delivered_once_and_in_order_across_switches() {
        for seed in 0..200 {
            let mut random = StdRng::seed_from_u64(seed);
            let mut merger = Merger::new(SOURCE_COUNT, StreamStart::Snapshot { as_of: AS_OF });
            let (mut delivered, mut upper) = (Vec::new(), AS_OF);
            while upper < END {
                let source = random.random_range(0..SOURCE_COUNT);
                match merger.get_resume_point(source) {
                    StreamStart::Snapshot { .. } => {
                        merger.discard_partial_snapshot(source);
                        merger.push_snapshot_chunk(source, build_batch(source, AS_OF));
                        if random.random_bool(0.5) {
                            merger.push_advance(source, &[], AS_OF + 1);
                        }
                    }
                    StreamStart::After { time } => {
                        let lower = time + 1 - random.random_range(0..3);
                        let upper = END.min(lower + random.random_range(0..6));
                        let batches: Vec<_> = (lower..upper).map(|time| build_batch(source, time)).collect();
                        merger.push_advance(source, &batches, upper);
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
        }
    }

    #[test]
    fn a_stream_without_sources_is_complete_once() {
        let mut merger = Merger::new(0, StreamStart::After { time: 5 });
        assert_eq!(merger.take_advance(), Some(StreamAdvance { updates: Vec::new(), upper: Timestamp::MAX }));
        assert_eq!(merger.take_advance(), None);
    }
}
