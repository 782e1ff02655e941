//! Starts queries whose rows are computed after their statement has returned.
//!
//! Such a query cannot see its transaction any more. So it starts only while that has no changes. It shares only the read
//! set, to which each chunk adds its lookups before the client gets its rows.

use std::sync::Arc;

use tidemark_catalog::Catalog;
use tidemark_repr::{SqlError, SqlResult};

use super::Transaction;
use crate::executor::QueryStream;
use crate::{ClusterSource, PreparedQuery, StatementContext};

/// Whether the rows of a query can be computed a chunk at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Streamability {
    /// They cannot.
    None,
    /// They can, but that may repeat much work for each chunk.
    Costly,
    /// They can, at about the usual cost.
    Cheap,
    /// They can, and a `LIMIT` may then end the scan long before a whole execution would.
    EndsEarly,
}

impl Transaction {
    /// Returns whether [`Self::stream_query`] accepts `query` now.
    pub fn get_streamability(&self, query: &PreparedQuery) -> Streamability {
        match &query.stream_plan {
            None => Streamability::None,
            Some(_) if self.has_uncommitted_changes() && !self.reads_committed_tables(query) => Streamability::None,
            Some(plan) if plan.is_cheap && query.gated_plan.is_none() => {
                if plan.can_end_early() {
                    Streamability::EndsEarly
                } else {
                    Streamability::Cheap
                }
            }
            // A stream has no second attempt, so it can raise an error that the gated plan would avoid.
            Some(_) => Streamability::Costly,
        }
    }

    /// Returns whether `query` follows DDL, but reads only tables that the transaction has neither created nor written, as
    /// the copy of `ADD PRIMARY KEY` does.
    fn reads_committed_tables(&self, query: &PreparedQuery) -> bool {
        self.committed_catalog.as_ref().is_some_and(|catalog| {
            query.get_collections().iter().all(|id| {
                catalog.get_item(*id).is_some_and(|item| item.as_table().is_some()) && !self.writes.has_table(*id)
            })
        })
    }

    /// Starts `query`, whose scan is read in pages of at most `max_page_bytes`. `catalog` is that of `context`. The caller
    /// must hold the timestamp for as long as the result exists.
    pub async fn stream_query(
        &self,
        query: &PreparedQuery,
        context: &StatementContext<'_>,
        (source, catalog): (&ClusterSource, &Arc<Catalog>),
        max_page_bytes: usize,
    ) -> SqlResult<QueryStream> {
        let plan = query.stream_plan.as_ref().filter(|_| self.get_streamability(query) != Streamability::None);
        let plan = plan.ok_or_else(|| SqlError::internal("the query cannot be streamed"))?;
        self.start_query(query, catalog)?;
        if let Some(clock_plan) = query.clock_plan.as_ref().filter(|_| self.is_recording()) {
            // The result is not known yet. One without rows or errors leaves out no bound.
            let (parameters, result) = (context.parameters.iter().copied().collect(), Ok(Vec::new()));
            Box::pin(self.record_clock_read(clock_plan, parameters, &result, context, source)).await?;
        }
        let reader = Self { reads: self.reads.clone(), ..Self::new(!self.begin_reads()) };
        QueryStream::new(plan, context, (source, catalog), max_page_bytes, reader)
    }
}
