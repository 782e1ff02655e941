//! The queries of a batch that precede its first read of a lagging view.
//!
//! A batch ends only when all its peeks are answered. In serial execution a query does not wait for a later one, so while
//! the batch waits for a lagging view, the queries before that read run a second time by themselves.

use std::time::Duration;

use tidemark_client::ControlClient;
use tidemark_query::{PreparedQuery, StatementContext, Transaction};
use tidemark_repr::memory::MemoryReservation;
use tidemark_repr::{Row, RowRef, SqlResult};

use super::snapshot::StatementSnapshot;
use crate::introspection::estimate_frontier;
use crate::server::Frontend;
use crate::threads::move_task;

/// This is far above the time of a batch that does not wait.
const LAG_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// The results of the first queries of a batch that has not ended.
#[derive(Default)]
pub(super) struct LeadingResults {
    pub results: Vec<SqlResult<Vec<Row>>>,
    _memory: Option<MemoryReservation>,
}

/// Returns whether an input of `query` is known not to have reached `snapshot`.
pub(super) fn has_lagging_input(control: &ControlClient, query: &PreparedQuery, snapshot: &StatementSnapshot) -> bool {
    let mut inputs = query.get_collections().iter().filter_map(|id| snapshot.catalog.get_item(*id));
    inputs.any(|item| estimate_frontier(control, item, snapshot.timestamp).upper <= snapshot.timestamp)
}

impl LeadingResults {
    /// Runs beside the batch of `queries`. It returns only if a leading query fails, with the results up to that error.
    pub async fn wait_for_failure(
        &mut self,
        frontend: &Frontend,
        work: &Transaction,
        queries: &[SqlResult<(&PreparedQuery, &RowRef)>],
        snapshot: &StatementSnapshot,
        context: &StatementContext<'_>,
    ) -> Vec<SqlResult<Vec<Row>>> {
        loop {
            tokio::time::sleep(LAG_CHECK_INTERVAL).await;
            let lagging_index = queries.iter().position(|query| {
                query.as_ref().is_ok_and(|(query, _)| has_lagging_input(&frontend.node.control, query, snapshot))
            });
            let Some(leading_count) = lagging_index.filter(|index| *index > self.results.len()) else { continue };
            move_task(&frontend.foreground).await;
            let results = Box::pin(work.execute_queries(&queries[..leading_count], context, &frontend.source)).await;
            if results.last().is_some_and(Result::is_err) {
                return results;
            }
            match MemoryReservation::reserve_rows(results.iter().flatten().flatten()) {
                Ok(memory) => *self = Self { results, _memory: Some(memory) },
                Err(error) => return vec![Err(error)],
            }
        }
    }
}
