//! Reports the sizes of the tables and the free memory, from which the coordinator places logs and paces snapshots.

use tidemark_protocol::control::Report;
use tidemark_protocol::load::{SAMPLE_INTERVAL, collect_sizes};
use tidemark_runtime::process::read_resident_bytes;

use crate::worker::WorkerContext;

/// Runs as long as the node does.
pub(crate) async fn report_loads(context: &WorkerContext) {
    loop {
        let free_bytes = context.config.write_memory_limit_bytes.saturating_sub(read_resident_bytes().unwrap_or(0));
        context.control.send_report(Report::Loads { loads: Vec::new(), free_bytes });
        context.control.send_report(Report::Sizes(collect_sizes(&context.host.list_statuses())));
        tokio::time::sleep(SAMPLE_INTERVAL).await;
    }
}
