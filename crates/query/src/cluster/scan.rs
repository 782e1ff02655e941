//! The scan of a streamed query. Like any read of a lagging view, it takes step 1 and reports what it waits for.

use std::sync::Arc;

use tidemark_catalog::Catalog;
use tidemark_client::PagedScan;
use tidemark_expr::ColumnOrder;
use tidemark_protocol::peek::Peek;
use tidemark_repr::{RowBatch, SqlResult, Timestamp};

use super::ClusterSource;
use crate::WaitReport;

/// The peeks of one collection, and what is needed to start them again.
struct ScanRequest {
    source: ClusterSource,
    catalog: Arc<Catalog>,
    timestamp: Timestamp,
    peeks: Vec<Peek>,
    order: Vec<ColumnOrder>,
}

impl ScanRequest {
    fn find_unchanged_since(&self) -> Option<Timestamp> {
        let partition = self.peeks.first()?.partition;
        self.catalog.get_item(partition.collection)?.as_materialized_view()?;
        self.source.state.find_unchanged_since(&self.catalog, self.timestamp, partition)
    }

    fn start_scan(&self, unchanged_since: Option<Timestamp>) -> PagedScan {
        let peeks = self.peeks.iter().map(|peek| Peek { unchanged_since, ..peek.clone() }).collect();
        self.source.peeks.start_paged_scan(self.timestamp, peeks, self.order.clone())
    }

    /// Keeps `wait_report` current. With `may_restart`, it returns the argument of step 1 once that is known.
    async fn monitor_wait(&self, may_restart: bool, wait_report: &WaitReport) -> Timestamp {
        let (state, mut attempt) = (&self.source.state, 0);
        loop {
            tokio::time::sleep(state.advance_check_interval(&mut attempt)).await;
            let pending = self.peeks.iter().map(|peek| (peek.partition, None)).collect();
            state.report_wait(&self.catalog, self.timestamp, wait_report, pending);
            if let Some(since) = self.find_unchanged_since().filter(|_| may_restart) {
                return since;
            }
        }
    }
}

/// Reads the rows of one collection, a page at a time.
pub(crate) struct ClusterScan {
    request: ScanRequest,
    scan: PagedScan,
    /// Whether the scan has neither taken step 1 nor returned rows.
    may_restart: bool,
}

impl ClusterScan {
    /// The arguments are those of [`tidemark_client::PeekClient::start_paged_scan`].
    pub(crate) fn new(
        source: &ClusterSource,
        catalog: &Arc<Catalog>,
        timestamp: Timestamp,
        peeks: Vec<Peek>,
        order: Vec<ColumnOrder>,
    ) -> Self {
        let request = ScanRequest { source: source.clone(), catalog: catalog.clone(), timestamp, peeks, order };
        let unchanged_since = request.find_unchanged_since();
        Self { scan: request.start_scan(unchanged_since), request, may_restart: unchanged_since.is_none() }
    }

    /// Like [`PagedScan::receive_rows`]. During a long wait, `wait_report` has its cause.
    pub(crate) async fn receive_rows(
        &mut self,
        page_bytes: usize,
        wait_report: &WaitReport,
    ) -> SqlResult<Option<RowBatch>> {
        loop {
            let may_restart = std::mem::take(&mut self.may_restart);
            let since = tokio::select! {
                biased;
                rows = self.scan.receive_rows(page_bytes) => {
                    wait_report.take_description();
                    return rows;
                }
                since = self.request.monitor_wait(may_restart, wait_report) => since,
            };
            self.scan = self.request.start_scan(Some(since));
        }
    }
}
