//! Reports of the views' uppers to the coordinator.
//!
//! Whichever thread completes the slowest healthy view sends the report, so no timer and no thread
//! switch lies between a step and the publication that waits for it.

use parking_lot::Mutex;
use tidemark_client::ControlClient;
use tidemark_dataplane::PartitionHost;
use tidemark_runtime::batch_writes;
use tidemark_timeline::WorkerFrontiers;

/// The frontiers of one worker, shared by its views.
pub(crate) struct FrontierReporter {
    control: ControlClient,
    host: PartitionHost,
    frontiers: Mutex<WorkerFrontiers>,
}

impl FrontierReporter {
    pub fn new(control: ControlClient, host: PartitionHost) -> Self {
        Self { control, host, frontiers: Mutex::default() }
    }

    /// Applies `update` and sends the report that it makes due. The lock orders the reports.
    pub fn update_frontiers(&self, update: impl FnOnce(&mut WorkerFrontiers)) {
        // The system calls follow the release of the lock.
        batch_writes(|| {
            let mut frontiers = self.frontiers.lock();
            update(&mut frontiers);
            if let Some(report) = frontiers.take_report() {
                self.host.flush_streams();
                self.control.report_frontiers(report);
            }
        });
    }
}
