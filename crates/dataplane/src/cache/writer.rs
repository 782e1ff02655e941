//! Keeps one copy current, within its limit on memory.

use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_client::{StreamAdvance, UpdateStream};
use tidemark_repr::{Timestamp, WorkingSet};
use tidemark_store::{Partition, Retention};
use tidemark_timeline::{OracleValue, Pace};
use tokio::sync::watch;

/// A copy with its history, and so one message to it, may have this multiple of the limit on its rows.
pub(super) const HISTORY_LIMIT_FACTOR: usize = 2;
/// A copy that has history is compacted whenever its upper has advanced by this much.
const COMPACTION_INTERVAL_MS: Timestamp = 100;
/// A larger advance, or a compaction of more history, is left to the copy's task, because it would delay
/// the other copies of its connection.
const MAX_INLINE_ADVANCE_BYTES: usize = 64 << 10;
const MAX_INLINE_HISTORY_BYTES: usize = 1 << 20;

pub(super) struct CopyWriter {
    store: Arc<Partition>,
    /// The limit on the rows, without their history.
    limit_bytes: usize,
    published: watch::Receiver<OracleValue>,
    pace: watch::Receiver<Pace>,
    compacted_upper: Timestamp,
    compacted_since: Timestamp,
    working_set: WorkingSet,
}

fn measure_advance(advance: &StreamAdvance) -> usize {
    advance.updates.iter().map(|update| update.batch.get_byte_size()).sum()
}

impl CopyWriter {
    pub fn new(
        store: Arc<Partition>,
        limit_bytes: usize,
        published: watch::Receiver<OracleValue>,
        pace: watch::Receiver<Pace>,
    ) -> Self {
        let working_set = WorkingSet::default();
        Self { store, limit_bytes, published, pace, compacted_upper: 0, compacted_since: 0, working_set }
    }

    /// Fills the copy until `stream` fails or an advance does not fit.
    pub async fn follow_stream(self, mut stream: UpdateStream) {
        let (store, writer) = (self.store.clone(), Arc::new(Mutex::new(self)));
        let inline_writer = writer.clone();
        stream.set_inline_handler(move |advance| inline_writer.lock().apply_if_cheap(advance));
        while let Ok(mut advance) = stream.recv_unhandled(Timestamp::MAX).await {
            if !writer.lock().has_room(&advance) {
                return;
            }
            // A snapshot has many chunks, and this thread also delivers the replies to reads.
            for update in advance.updates.drain(..) {
                store.append(update.batch);
                tokio::task::yield_now().await;
            }
            writer.lock().apply_advance(advance);
        }
    }

    /// Returns `advance` if it does not fit or may take long.
    fn apply_if_cheap(&mut self, advance: StreamAdvance) -> Option<StreamAdvance> {
        if !advance.updates.is_empty() {
            self.working_set.prefetch_memory(|working_set| self.store.list_write_working_set(working_set));
        }
        let has_long_compaction = self.is_compaction_due(advance.upper)
            && self.store.get_stats().get_history_bytes() > MAX_INLINE_HISTORY_BYTES;
        if has_long_compaction || measure_advance(&advance) > MAX_INLINE_ADVANCE_BYTES || !self.has_room(&advance) {
            return Some(advance);
        }
        self.apply_advance(advance);
        None
    }

    fn is_compaction_due(&self, upper: Timestamp) -> bool {
        upper - self.compacted_upper >= COMPACTION_INTERVAL_MS
            && self.store.get_written_timestamp() >= self.compacted_since
    }

    fn has_room(&self, advance: &StreamAdvance) -> bool {
        let advance_bytes = measure_advance(advance);
        advance_bytes == 0 || {
            let stats = self.store.get_stats();
            (stats.live_bytes + stats.get_history_bytes() + advance_bytes) / HISTORY_LIMIT_FACTOR <= self.limit_bytes
        }
    }

    fn apply_advance(&mut self, advance: StreamAdvance) {
        advance.updates.into_iter().for_each(|update| self.store.append(update.batch));
        self.store.advance_upper(advance.upper);
        if self.is_compaction_due(advance.upper) {
            let history_ms = self.pace.borrow().get_copy_history_ms();
            let read_timestamp = self.published.borrow().timestamp.min(advance.upper);
            let since = read_timestamp.saturating_sub(history_ms).max(self.compacted_since);
            (self.compacted_upper, self.compacted_since) = (advance.upper, since);
            self.store.compact(&Retention { since, index_since: since, snapshots: Vec::new() });
        }
    }
}

#[cfg(test)]
mod tests {
    use tidemark_client::SourceUpdate;
    use tidemark_repr::{Datum, Row, UpdateBatch};
    use tidemark_store::Selection;

    use super::*;

    /// It is far above the memory of an empty partition.
    const LIMIT_BYTES: usize = 100_000;

    fn create_writer(as_of: Timestamp, published: Timestamp) -> CopyWriter {
        let (_, published) = watch::channel(OracleValue { timestamp: published, ..OracleValue::default() });
        CopyWriter::new(
            Arc::new(Partition::new(vec![0], as_of)),
            LIMIT_BYTES,
            published,
            watch::channel(Pace::default()).1,
        )
    }

    /// Changes the multiplicity of one row, which has about `byte_count` bytes, by `diff`.
    fn build_advance(timestamp: Timestamp, byte_count: usize, diff: i64) -> StreamAdvance {
        let row = Row::pack([Datum::Int(1), Datum::Text(&"x".repeat(byte_count))]);
        let batch = UpdateBatch::new(timestamp, [(row, diff)].into_iter().collect());
        StreamAdvance { updates: vec![SourceUpdate { source: 0, batch }], upper: timestamp + 1 }
    }

    #[test]
    fn an_advance_that_exceeds_the_limit_is_refused_before_it_is_stored() {
        let mut writer = create_writer(0, 10_000);
        assert!(!writer.has_room(&build_advance(1, 3 * LIMIT_BYTES, 1)));
        assert!(writer.apply_if_cheap(build_advance(1, 3 * LIMIT_BYTES, 1)).is_some());
        assert_eq!(writer.store.get_upper(), 0);
        writer.apply_advance(build_advance(1, LIMIT_BYTES / 3, 1));
        assert!(writer.has_room(&build_advance(2, LIMIT_BYTES / 2, 1)));
        assert!(!writer.has_room(&build_advance(2, LIMIT_BYTES * 3 / 2, 1)));
    }

    #[test]
    fn compaction_makes_room_for_further_changes() {
        let mut writer = create_writer(0, 10_000);
        for (timestamp, diff) in (10..10_000).step_by(10).zip([1, -1].into_iter().cycle()) {
            let advance = build_advance(timestamp, LIMIT_BYTES / 100, diff);
            assert!(writer.has_room(&advance), "at {timestamp}");
            writer.apply_advance(advance);
        }
    }

    #[test]
    fn the_history_follows_the_lag_bound_and_the_cut_interval() {
        let mut writer = create_writer(0, Timestamp::MAX);
        let mut latest = 0;
        let history_ms = [(80, 10), (800, 10), (480, 60), (80, 10)].map(|(lag_bound_ms, interval_ms)| {
            latest += 1000;
            let pace = Pace { latest, overdue: latest - lag_bound_ms, interval_ms, ..Pace::default() };
            writer.pace = watch::channel(pace).1;
            writer.apply_advance(build_advance(latest, 1, 1));
            writer.store.get_upper() - writer.store.get_since()
        });
        assert_eq!(history_ms, [100, 800, 600, 100]);
    }

    #[test]
    fn the_copy_of_a_constant_view_is_readable_at_any_later_time() {
        let mut writer = create_writer(1000, 1000);
        writer.apply_advance(StreamAdvance { upper: Timestamp::MAX, ..build_advance(1000, 1, 1) });
        assert_eq!(writer.store.get_change_bytes_per_second(100), 0);
        for timestamp in [1000, Timestamp::MAX - 1] {
            assert_eq!(writer.store.try_lookup(timestamp, &Selection::All, 1).unwrap().unwrap().len(), 1);
        }
    }
}
