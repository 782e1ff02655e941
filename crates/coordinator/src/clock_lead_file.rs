//! The file in which each coordinator stores how far the timeline is ahead of its own wall clock.
//!
//! No failure of this file stops the node: without it, a restarted leader uses the replicated leads.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use tidemark_runtime::fs::{self, File};
use tidemark_runtime::task::spawn_blocking;
use tidemark_runtime::timing::WARNING_INTERVAL;
use tokio::time::Instant;

use crate::Coordinator;
use crate::timeline_estimate::find_stored_lead_change;

/// The content is the lead in milliseconds and, as a checksum, its bitwise complement. Both are little-endian `u64`.
const FILE_NAME: &str = "clock-lead";
const TEMPORARY_FILE_NAME: &str = "clock-lead.new";
/// A crash within this time after a step of the timeline or of the wall clock leaves the earlier lead in the file.
const MEASUREMENT_INTERVAL: Duration = Duration::from_millis(100);

/// Returns the lead that is stored in `data_directory`, unless the file is absent, unreadable or corrupt.
pub(crate) fn read_lead_ms(data_directory: &Path) -> Option<u64> {
    let content = fs::read(data_directory.join(FILE_NAME)).ok()?;
    let (lead_bytes, checksum) = content.split_first_chunk()?;
    let lead_ms = u64::from_le_bytes(*lead_bytes);
    (checksum == (!lead_ms).to_le_bytes()).then_some(lead_ms)
}

fn write_lead_ms(data_directory: &Path, lead_ms: u64) -> io::Result<()> {
    let (path, temporary_path) = (data_directory.join(FILE_NAME), data_directory.join(TEMPORARY_FILE_NAME));
    let result = File::create(&temporary_path).and_then(|mut file| {
        file.write_all([lead_ms, !lead_ms].map(u64::to_le_bytes).as_flattened())?;
        file.sync_all()?;
        fs::rename(&temporary_path, &path)
    });
    if result.is_err() {
        // The stored lead is stale, and a full disk still permits its removal.
        fs::remove_file(&path).ok();
    }
    result.and(fs::sync_directory(data_directory))
}

/// Keeps the file in `data_directory` current. `stored_lead_ms` is its content at the start.
pub(crate) async fn store_lead_changes(
    coordinator: Arc<Coordinator>,
    data_directory: PathBuf,
    mut stored_lead_ms: Option<u64>,
) -> anyhow::Result<()> {
    loop {
        tokio::time::sleep(MEASUREMENT_INTERVAL).await;
        let last_cut = coordinator.state.read().last_cut;
        let Some(timestamp) = coordinator.timeline.lock().measure_timestamp(last_cut, Instant::now()) else { continue };
        // The wall clock is read last, so a pause of the process cannot increase the lead.
        let measured_lead_ms = timestamp.saturating_sub(coordinator.read_wall_clock_ms());
        let Some(lead_ms) = find_stored_lead_change(stored_lead_ms, measured_lead_ms) else { continue };
        let directory = data_directory.clone();
        let result = spawn_blocking(move || write_lead_ms(&directory, lead_ms)).await?;
        stored_lead_ms = result.is_ok().then_some(lead_ms);
        if let Err(error) = result {
            tracing::warn!(%error, lead_ms, "cannot write {}", data_directory.join(FILE_NAME).display());
            tokio::time::sleep(WARNING_INTERVAL).await;
        }
    }
}
