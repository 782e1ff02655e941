//! Keeps one copy current, within its limit on memory.

use std::sync::Arc;

use tidemark_repr::{Timestamp, WorkingSet};
use tidemark_store::{Partition, Retention};

use crate::{ClusterView, StreamAdvance, UpdateStream};

/// A copy stays readable this far behind the published timestamp. Older transactions read from the workers.
pub(super) const HISTORY_MS: Timestamp = 100;
/// A copy with its history, and so one message to it, may have this multiple of the limit on its rows.
pub(super) const HISTORY_LIMIT_FACTOR: usize = 2;
/// A copy that has history is compacted whenever its upper has advanced by this much.
const COMPACTION_INTERVAL_MS: Timestamp = 100;

pub(super) struct CopyWriter {
    store: Arc<Partition>,
    /// The limit on the rows, without their history.
    limit_bytes: usize,
    compacted_upper: Timestamp,
    compacted_since: Timestamp,
}

impl CopyWriter {
    pub fn new(store: Arc<Partition>, limit_bytes: usize) -> Self {
        Self { store, limit_bytes, compacted_upper: 0, compacted_since: 0 }
    }

    /// Fills the copy until `stream` fails or an advance does not fit.
    pub async fn follow_stream(mut self, mut stream: UpdateStream, cluster: ClusterView) {
        let store = self.store.clone();
        stream.set_progress_handler(move |upper| store.advance_upper(upper));
        let mut working_set = WorkingSet::default();
        while let Ok(advance) = stream.recv_changes(self.get_max_progress_upper()).await {
            working_set.prefetch_memory(|working_set| self.store.list_write_working_set(working_set));
            if !self.has_room(&advance) {
                return;
            }
            self.apply_advance(advance, cluster.get_published_timestamp());
        }
    }

    /// Returns the upper through which the copy can advance without a compaction.
    fn get_max_progress_upper(&self) -> Timestamp {
        let has_history = self.store.get_written_timestamp() >= self.compacted_since;
        if has_history { self.compacted_upper.saturating_add(COMPACTION_INTERVAL_MS) } else { Timestamp::MAX }
    }

    fn has_room(&self, advance: &StreamAdvance) -> bool {
        let advance_bytes: usize = advance.updates.iter().map(|update| update.batch.get_byte_size()).sum();
        advance_bytes == 0 || {
            let stats = self.store.get_stats();
            (stats.live_bytes + stats.get_history_bytes() + advance_bytes) / HISTORY_LIMIT_FACTOR <= self.limit_bytes
        }
    }

    fn apply_advance(&mut self, advance: StreamAdvance, published: Timestamp) {
        advance.updates.into_iter().for_each(|update| self.store.append(update.batch));
        self.store.advance_upper(advance.upper);
        if advance.upper - self.compacted_upper >= COMPACTION_INTERVAL_MS {
            self.compacted_upper = advance.upper;
            let since = published.min(advance.upper).saturating_sub(HISTORY_MS);
            self.compacted_since = since;
            self.store.compact(&Retention { since, index_since: since, snapshots: Vec::new() });
        }
    }
}

#[cfg(test)]
mod tests {
    use tidemark_repr::{Datum, Row, UpdateBatch};
    use tidemark_store::Selection;

    use super::*;
    use crate::SourceUpdate;

    const LIMIT_BYTES: usize = 10_000;

    /// Changes the multiplicity of one row, which has about `byte_count` bytes, by `diff`.
    fn build_advance(timestamp: Timestamp, byte_count: usize, diff: i64) -> StreamAdvance {
        let row = Row::pack([Datum::Int(1), Datum::Text(&"x".repeat(byte_count))]);
        let batch = UpdateBatch::new(timestamp, [(row, diff)].into_iter().collect());
        StreamAdvance { updates: vec![SourceUpdate { source: 0, batch }], upper: timestamp + 1 }
    }

    #[test]
    fn an_advance_that_exceeds_the_limit_is_refused_before_it_is_stored() {
        let mut writer = CopyWriter::new(Arc::new(Partition::new(vec![0], 0)), LIMIT_BYTES);
        assert!(!writer.has_room(&build_advance(1, 3 * LIMIT_BYTES, 1)));
        writer.apply_advance(build_advance(1, LIMIT_BYTES / 2, 1), 1);
        assert!(writer.has_room(&build_advance(2, LIMIT_BYTES / 2, 1)));
        assert!(!writer.has_room(&build_advance(2, LIMIT_BYTES * 3 / 2, 1)));
    }

    #[test]
    fn compaction_makes_room_for_further_changes() {
        let mut writer = CopyWriter::new(Arc::new(Partition::new(vec![0], 0)), LIMIT_BYTES);
        for (timestamp, diff) in (10..10_000).step_by(10).zip([1, -1].into_iter().cycle()) {
            let advance = build_advance(timestamp, 200, diff);
            assert!(writer.has_room(&advance), "at {timestamp}");
            writer.apply_advance(advance, timestamp);
        }
    }

    #[test]
    fn the_copy_of_a_constant_view_is_readable_at_any_later_time() {
        let mut writer = CopyWriter::new(Arc::new(Partition::new(vec![0], 1000)), LIMIT_BYTES);
        writer.apply_advance(StreamAdvance { upper: Timestamp::MAX, ..build_advance(1000, 1, 1) }, 1000);
        assert_eq!(writer.store.get_change_bytes_per_second(HISTORY_MS), 0);
        for timestamp in [1000, Timestamp::MAX - 1] {
            assert_eq!(writer.store.try_lookup(timestamp, &Selection::All, 1).unwrap().unwrap().len(), 1);
        }
    }
}
