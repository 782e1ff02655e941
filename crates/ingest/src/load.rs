//! Reports the sizes of the tables and the free memory and disk space, from which the coordinator places logs and paces
//! snapshots.

use std::path::Path;
use std::time::Duration;

use tidemark_protocol::control::Report;
use tidemark_protocol::load::{SAMPLE_INTERVAL, collect_sizes};
use tidemark_runtime::fs::measure_free_bytes;
use tidemark_runtime::process::read_resident_bytes;
use tidemark_runtime::task::spawn_blocking;
use tokio::time::Instant;

use crate::worker::WorkerContext;

/// A replica without a majority or a disk never catches up, so a recovery also ends once it has not grown for this long.
const GROWTH_TIMEOUT: Duration = Duration::from_secs(10);
/// The least increase of the resident memory that counts as growth.
const MIN_GROWTH_BYTES: u64 = 4 << 20;
/// Writes to the other logs can look like growth for ever.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(600);
const RECOVERY_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Waits until the replicas with which the worker has started are loaded. Until then its sizes are too low and its free
/// memory is too high, so the coordinator would place replicas that do not fit.
async fn wait_for_recovery(have_logs_caught_up: impl Fn() -> bool, read_resident_bytes: impl Fn() -> u64) {
    let started_at = Instant::now();
    let (mut peak_bytes, mut grown_at) = (0, started_at);
    while grown_at.elapsed() < GROWTH_TIMEOUT && started_at.elapsed() < RECOVERY_TIMEOUT {
        // The worker lists its logs during the first interval.
        tokio::time::sleep(RECOVERY_POLL_INTERVAL).await;
        if have_logs_caught_up() {
            return;
        }
        let resident_bytes = read_resident_bytes();
        if resident_bytes >= peak_bytes + MIN_GROWTH_BYTES {
            (peak_bytes, grown_at) = (resident_bytes, Instant::now());
        }
    }
}

/// Runs as long as the node does.
pub(crate) async fn report_loads(context: &WorkerContext) {
    wait_for_recovery(|| context.frontiers.have_logs_caught_up(), || read_resident_bytes().unwrap_or(0)).await;
    loop {
        let free_bytes = context.memory_grants.get_free_bytes().upsert_bytes as u64;
        context.control.send_report(Report::Loads { loads: Vec::new(), free_bytes });
        context.control.send_report(Report::Sizes(collect_sizes(&context.host.list_statuses())));
        tokio::time::sleep(SAMPLE_INTERVAL).await;
    }
}

/// Reports the free space for `log_directory`, which can be a mount point or not exist yet. Runs as long as the node does.
pub(crate) async fn report_disk_space(context: &WorkerContext, log_directory: &Path) {
    loop {
        let directory = log_directory.to_owned();
        let measurement = spawn_blocking(move || directory.ancestors().take(2).find_map(measure_free_bytes));
        if let Ok(Some(free_bytes)) = measurement.await {
            context.control.send_report(Report::FreeDiskBytes(free_bytes));
        }
        tokio::time::sleep(SAMPLE_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_recovery_lasts_until_the_logs_catch_up_or_the_memory_stops_growing() {
        for (catch_up_seconds, growth_seconds, expected_seconds) in [(40, 35, 40), (900, 35, 45), (900, 900, 600)] {
            let started_at = Instant::now();
            let get_elapsed_seconds = || started_at.elapsed().as_secs();
            let read_resident_bytes = || get_elapsed_seconds().min(growth_seconds) * MIN_GROWTH_BYTES;
            wait_for_recovery(|| get_elapsed_seconds() >= catch_up_seconds, read_resident_bytes).await;
            assert_eq!(get_elapsed_seconds(), expected_seconds);
        }
    }
}
