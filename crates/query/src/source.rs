//! What a statement executes against: its context and the source of stored rows.

use std::borrow::Cow;

use parking_lot::Mutex;
use tidemark_catalog::Catalog;
use tidemark_expr::{Context, ScalarExpr};
use tidemark_protocol::peek::Peek;
use tidemark_repr::{Datum, Row, RowBatch, SqlError, SqlResult, Timestamp};
use tidemark_sql::optimizer::scalar::is_unbound;
use tidemark_store::Columns;

/// The inputs of one execution of a statement.
#[derive(Clone, Copy)]
pub struct StatementContext<'a> {
    /// The catalog that the statement was prepared with.
    pub catalog: &'a Catalog,
    /// The time of all reads.
    pub timestamp: Timestamp,
    /// The values of `$1`, `$2` and so on.
    pub parameters: &'a [Datum<'a>],
    /// The source of `mz_now()`, `now()`, `current_user` and settings.
    pub values: &'a (dyn Context + Sync),
    /// The rows of each of [`PreparedQuery::get_system_relations`](crate::PreparedQuery::get_system_relations).
    pub system_rows: &'a [(String, Vec<Row>)],
    /// The limit on the intermediate and final results of a query. Exceeding it is error 53200.
    pub memory_limit_bytes: usize,
    /// Receives what the statement was waiting for if its future is dropped.
    pub wait_report: &'a WaitReport,
}

impl StatementContext<'_> {
    /// Returns `expression` with its parameters and context values replaced.
    pub(crate) fn bind_expression<'e>(&self, expression: &'e ScalarExpr) -> Cow<'e, ScalarExpr> {
        let mut expression = Cow::Borrowed(expression);
        if is_unbound(&expression) {
            expression.to_mut().bind(self.parameters, self.values);
        }
        expression
    }
}

/// What an abandoned read was waiting for, for the message of error 57014.
#[derive(Debug, Default)]
pub struct WaitReport(Mutex<Option<String>>);

impl WaitReport {
    /// Returns and clears a description such as `materialized view public.load, which lags by 5012 ms on
    /// compute-0-1`. Call it after dropping the statement's future.
    pub fn take_description(&self) -> Option<String> {
        self.0.lock().take()
    }

    pub(crate) fn set_description(&self, description: String) {
        *self.0.lock() = Some(description);
    }
}

/// A peek with the values that it looks up, which its encoded keys do not reveal.
#[derive(Clone, Debug)]
pub struct KeyedPeek {
    /// The peek.
    pub peek: Peek,
    /// Columns and rows of values, such that every row of the answer derives from a stored row that
    /// has one of those values. `None` if the peek is no lookup.
    pub lookup: Option<(Columns, Vec<Row>)>,
}

/// Rebuilds the peeks of a round for a source that must answer some of them in another way.
/// It may return `None` if none of them is a lookup in a materialized view.
pub type RebuildPeeks<'a> = &'a (dyn Fn() -> Option<Vec<KeyedPeek>> + Sync);

/// The stored rows of tables and materialized views.
pub trait ReadSource: Sync {
    /// Returns this source if it can scan in pages.
    fn as_cluster(&self) -> Option<&crate::ClusterSource> {
        None
    }

    /// Answers all `peeks` at the timestamp of `context`, in order. Dropping the future cancels them.
    ///
    /// An answer may ignore the limit of its peek.
    fn peek_all(
        &self,
        context: &StatementContext<'_>,
        peeks: Vec<Peek>,
        rebuild_peeks: RebuildPeeks<'_>,
    ) -> impl Future<Output = SqlResult<Vec<RowBatch>>> + Send;
}

/// Every peek of a finished call has a result. A missing one must not be read as zero rows.
pub(crate) fn require_result(batch: Option<RowBatch>) -> SqlResult<RowBatch> {
    batch.ok_or_else(|| SqlError::internal("a read source returned fewer results than it received peeks"))
}
