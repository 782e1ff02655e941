//! Measures what this process can use of its host, from which the coordinator derives the spare capacity.

use std::time::Duration;

use tidemark_protocol::load::{NodeCapacity, SAMPLE_INTERVAL};
use tidemark_runtime::memory_limit::read_available_bytes;
use tidemark_runtime::process::{read_core_mask, read_cpu_time};
use tidemark_runtime::task::spawn_blocking;
use tidemark_runtime::thread::get_core_count;
use tokio::time::Instant;

/// Calls `report_capacity` at once and then after each [`SAMPLE_INTERVAL`], as long as the node runs.
pub(super) async fn sample_capacity(report_capacity: impl Fn(NodeCapacity)) {
    let mut previous_sample = (Instant::now(), read_cpu_time());
    loop {
        let (now, cpu_time) = (Instant::now(), read_cpu_time());
        let (previous_time, previous_cpu_time) = std::mem::replace(&mut previous_sample, (now, cpu_time));
        let elapsed = Duration::max(now - previous_time, SAMPLE_INTERVAL);
        let used_millicores = (1e3 * cpu_time.saturating_sub(previous_cpu_time).div_duration_f64(elapsed)) as u32;
        // The kernel can take milliseconds for the statistics of a cgroup.
        let capacity = spawn_blocking(move || NodeCapacity {
            core_mask: read_core_mask(),
            max_millicores: 1000 * get_core_count() as u32,
            used_millicores,
            available_bytes: read_available_bytes().map_or(u64::MAX, |byte_count| byte_count as u64),
        });
        if let Ok(capacity) = capacity.await {
            report_capacity(capacity);
        }
        tokio::time::sleep(SAMPLE_INTERVAL).await;
    }
}
