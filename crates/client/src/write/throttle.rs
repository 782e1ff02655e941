//! Delays the writes that would add to retained history above a worker's budget.
//!
//! A throttled write waits in its frontend and not in its log, so it takes no room in the queue that
//! the log's other tables share.

use std::time::Duration;

use tidemark_catalog::metadata::Metadata;
use tidemark_protocol::write::CommitRequest;
use tidemark_repr::{SqlError, SqlResult, SqlState};

use crate::ControlClient;

/// A write that is throttled for this long fails.
const THROTTLE_TIMEOUT: Duration = Duration::from_secs(10);

/// Waits until no table that `request` writes is throttled.
pub(super) async fn wait_until_admitted(control: &ControlClient, request: &CommitRequest) -> SqlResult<()> {
    if check_throttles(&control.get_metadata(), request).is_ok() {
        return Ok(());
    }
    metrics::counter!("tidemark_sql_throttled_commits_total").increment(1);
    let mut updates = control.watch_metadata();
    let release = updates.wait_for(|metadata| check_throttles(metadata, request).is_ok());
    if tokio::time::timeout(THROTTLE_TIMEOUT, release).await.is_ok() {
        return Ok(());
    }
    check_throttles(&control.get_metadata(), request)
}

fn check_throttles(metadata: &Metadata, request: &CommitRequest) -> SqlResult<()> {
    let catalog = &metadata.catalog;
    for (worker, collections) in metadata.throttles.iter() {
        for item in collections.iter().filter_map(|collection| catalog.get_item(*collection)) {
            let base_tables = catalog.list_base_tables(item.id);
            let mut tables = request.writes.iter().map(|writes| writes.partition.collection);
            if let Some(table) = tables.find(|table| base_tables.contains(table)).and_then(|id| catalog.get_item(id)) {
                let worker = metadata.get_node(*worker).map_or("a worker", |node| &node.name);
                let message = format!(
                    "writes to \"{}\" are throttled because RETAIN HISTORY exceeds the history budget",
                    table.name.item
                );
                return Err(SqlError::new(SqlState::OUT_OF_MEMORY, message)
                    .with_detail(format!("{worker} keeps too much history of {} {}.", item.kind.get_type(), item.name))
                    .with_hint("Shorten RETAIN HISTORY, or raise --history-budget-bytes on that worker."));
            }
        }
    }
    Ok(())
}
