//! The part of an export that runs in the view's own task, between its steps.

use std::sync::Arc;
use std::time::Duration;

use tidemark_dataflow::RangeSelection;
use tidemark_protocol::view_state::{StatePart, StateResponse};
use tidemark_store::Partition;
use tokio::sync::{Mutex, mpsc};
use tokio::time::Instant;

use crate::pipeline::Pipeline;
use crate::view::View;

/// A chunk delays the other views of its thread by a few tenths of a millisecond.
const MAX_CHUNK_BYTES: usize = 64 << 10;
/// A view that always has input exports for this fraction of the duration of its steps.
const STEP_DURATION_DIVISOR: u32 = 4;

/// An export that a connection has asked the view's task for.
pub(crate) struct ExportJob {
    pub fingerprint: u64,
    pub selection: Option<RangeSelection>,
    /// Receives the `Operators`, and then the `End` or an error.
    pub parts: mpsc::Sender<StateResponse>,
}

/// One hydrated build of a partition, as connections see it.
pub(super) struct ExportableBuild {
    pub store: Arc<Partition>,
    pub recomputation_ms: u64,
    /// A connection holds the lock for its whole export.
    pub jobs: Mutex<mpsc::Sender<ExportJob>>,
    pub view: Arc<View>,
}

/// Serves the exports of one build, one at a time, until it is dropped.
pub(crate) struct Exporter {
    build: Arc<ExportableBuild>,
    jobs: mpsc::Receiver<ExportJob>,
    /// The current job, and whether the dataflow has started it.
    job: Option<(ExportJob, bool)>,
}

impl Exporter {
    pub fn register(view: &Arc<View>, store: &Arc<Partition>, recomputation_ms: u64) -> Self {
        let (sender, jobs) = mpsc::channel(1);
        let build = Arc::new(ExportableBuild {
            store: store.clone(),
            recomputation_ms,
            jobs: sender.into(),
            view: view.clone(),
        });
        view.worker.export_server.register_build(view.get_partition_id(), &build);
        Self { build, jobs, job: None }
    }

    /// Waits until [`Self::export_chunks`] has work to do. Cancel safe.
    pub async fn wait_for_demand(&mut self) {
        match &self.job {
            Some((job, _)) => drop(job.parts.reserve_many(2).await),
            None => self.job = Some((self.jobs.recv().await.expect("the build holds a sender"), false)),
        }
    }

    /// Exports a chunk if the connection has room, and further ones for a share of `step_duration`.
    #[inline]
    pub fn export_chunks(&mut self, pipeline: &mut Pipeline, step_duration: Duration) {
        let Some((job, is_started)) = &mut self.job else { return };
        let deadline = Instant::now() + step_duration / STEP_DURATION_DIVISOR;
        let chunk_bytes = self.build.view.worker.config.host.stream_chunk_bytes.min(MAX_CHUNK_BYTES);
        let mut has_ended = job.parts.is_closed();
        while !has_ended && job.parts.capacity() >= 2 {
            let start_result = match std::mem::replace(is_started, true) {
                true => Ok(()),
                false => pipeline.start_export(job.fingerprint, job.selection.as_ref()),
            };
            let chunk = start_result.and_then(|()| pipeline.get_dataflow().export_chunk(chunk_bytes));
            let is_last = chunk.as_ref().is_ok_and(|chunk| chunk.is_last);
            has_ended = is_last || chunk.is_err();
            has_ended |= job.parts.try_send(chunk.map(|chunk| StatePart::Operators(chunk.bytes.into()))).is_err();
            if is_last {
                // The network thread advances the upper only over times that leave the operators as they are.
                let (upper, error_counts) = (self.build.store.get_upper(), pipeline.list_error_counts());
                job.parts.try_send(Ok(StatePart::End { upper, error_counts })).ok();
            }
            if Instant::now() >= deadline {
                break;
            }
        }
        if has_ended {
            pipeline.get_dataflow().end_export();
            self.job = None;
        }
    }

    /// Returns whether there is an export. A view that always has input never waits for demand, and accepts its jobs here.
    pub fn poll_job(&mut self) -> bool {
        if self.job.is_none() {
            self.job = self.jobs.try_recv().ok().map(|job| (job, false));
        }
        self.job.is_some()
    }
}
