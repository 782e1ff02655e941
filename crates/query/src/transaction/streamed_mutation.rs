//! `INSERT ... SELECT` and `DELETE` of more rows than fit in memory.
//!
//! The query first runs whole, with a small memory limit. If it exceeds that, it runs again as a stream at the same timestamp. The
//! stream does not see the transaction, so it does not read what the statement writes.

use tidemark_protocol::write::get_write_buffer_bytes;
use tidemark_repr::{Row, SqlResult, SqlState};

use super::{PreparedMutation, Streamability, Transaction};
use crate::executor::QueryStream;
use crate::{ReadSource, StatementContext};

/// The memory limit of the first attempt, in write buffers.
const BUFFER_COUNT: usize = 4;
const MAX_PAGE_BYTES: usize = 4 << 20;

/// The rows that the query of a mutation selects.
pub(super) enum SelectedRows {
    Whole(Vec<Row>),
    Streamed(Box<QueryStream>),
}

impl Transaction {
    /// Runs or starts the query of `mutation`.
    pub(super) async fn select_rows(
        &self,
        mutation: &PreparedMutation,
        context: &StatementContext<'_>,
        source: &impl ReadSource,
    ) -> SqlResult<SelectedRows> {
        let (query, streamability) = (mutation.get_query(), self.get_streamability(mutation.get_query()));
        let cluster =
            source.as_cluster().filter(|_| streamability != Streamability::None && mutation.accepts_batches());
        let memory_limit_bytes = match cluster.is_some() && streamability == Streamability::Cheap {
            true => context.memory_limit_bytes.min(get_write_buffer_bytes().saturating_mul(BUFFER_COUNT)),
            false => context.memory_limit_bytes,
        };
        match (self.execute_query(query, &StatementContext { memory_limit_bytes, ..*context }, source).await, cluster) {
            (Err(error), Some(cluster)) if error.state == SqlState::OUT_OF_MEMORY => {
                let (catalog, page_bytes) =
                    (context.catalog.clone().into(), MAX_PAGE_BYTES.min(memory_limit_bytes / 16));
                Ok(SelectedRows::Streamed(
                    Box::pin(self.stream_query(query, context, (cluster, &catalog), page_bytes.max(1))).await?.into(),
                ))
            }
            (rows, _) => rows.map(SelectedRows::Whole),
        }
    }
}
