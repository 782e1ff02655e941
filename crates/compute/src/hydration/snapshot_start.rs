//! Chooses the time of a snapshot as late as possible.
//!
//! A snapshot that waits with a fixed time has more changes to catch up with afterwards. While another replica or the
//! previous generation serves the earlier times, a build therefore waits without a time, and starts at the present once its
//! sources have admitted it. Holds keep the other one until this replica covers them.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use tidemark_client::{SnapshotAdmission, StreamClient};
use tidemark_protocol::stream::StreamSource;
use tidemark_repr::Timestamp;
use tidemark_runtime::timing::BACKGROUND_INTERVAL;

use crate::view::View;

pub(crate) struct SnapshotStart {
    /// It never decreases.
    pub as_of: Timestamp,
    /// The view, if its snapshot may be later than `as_of`.
    pub movable_view: Option<Arc<View>>,
}

impl SnapshotStart {
    pub fn new_fixed(as_of: Timestamp) -> Self {
        Self { as_of, movable_view: None }
    }

    /// Chooses `as_of` for an attempt to read `sources`. The caller keeps the result until the snapshot has arrived.
    pub async fn prepare_attempt(
        &mut self,
        client: &StreamClient,
        sources: &[StreamSource],
    ) -> Option<SnapshotAdmission> {
        let view = self.movable_view.as_ref()?;
        view.is_awaiting_admission.store(true, Ordering::Relaxed);
        // The inputs keep only the lookback, with which the build starts at once if the other replica fails.
        let follow_present = async {
            while view.is_served_elsewhere() {
                tokio::time::sleep(BACKGROUND_INTERVAL).await;
                self.as_of = view.select_as_of(self.as_of);
                view.report_hydrating(self.as_of);
            }
        };
        let admission = tokio::select! {
            biased;
            () = follow_present => None,
            admission = client.wait_for_admission(sources) => admission,
        };
        if let Some(admission) = &admission {
            let (earliest, present) = (self.as_of.max(admission.min_as_of), admission.published);
            // The inputs have pinned the time of a transaction too, and a replica from then on need not wait for its end.
            let held_time = view.worker.control.get_compaction().find_first_snapshot(earliest..present);
            let recent = present.saturating_sub(view.worker.config.rebuild_lookback.as_millis() as u64);
            // A transaction before the lookback would leave the default history while this replica waits for that hold, and
            // the next replica of a rolling restart could not start at it.
            let start = held_time.unwrap_or(present);
            self.as_of = if start < recent { earliest } else { start.max(earliest) };
            view.report_hydrating(self.as_of);
        }
        view.is_awaiting_admission.store(false, Ordering::Relaxed);
        admission
    }
}
