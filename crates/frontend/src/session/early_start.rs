//! Queries that run before their client asks for a row: those of cursors, and of portals that are bound and not executed.
//!
//! PostgreSQL takes their snapshot at the start, but evaluates `current_setting` when it produces the rows. So such a query
//! runs again at its first `Execute` or `FETCH` if a setting that it reads has changed.

use std::sync::Arc;

use tidemark_expr::{Context, ContextValue};
use tidemark_repr::{Row, SqlError};
use tidemark_sql::BindContext;

use super::Session;
use super::context::borrow_context;
use super::portal::{Portal, PortalState};
use super::prepare::Prepared;

/// What a query that reads settings has started with.
pub struct EarlyStart {
    prepared: Arc<Prepared>,
    /// Names and privileges keep their meaning.
    bind_context: Arc<BindContext>,
    settings: Vec<(ContextValue, Option<Row>)>,
    /// The transaction's number of writes and DDL statements.
    change_count: u64,
}

impl Session {
    /// Returns the record of a start of `prepared` that has just happened, if that is a query which reads settings.
    pub(super) fn record_early_start(&self, prepared: &Arc<Prepared>) -> Option<Box<EarlyStart>> {
        let reads = prepared.compiled.get_row_source().as_select().ok()?.query.list_setting_reads();
        let settings = Vec::from_iter(reads.into_iter().map(|read| (read.clone(), self.read_setting(&read))));
        (!settings.is_empty()).then(|| {
            let (bind_context, change_count) = (self.settings.bind_context.clone(), self.transaction.change_count);
            Box::new(EarlyStart { prepared: prepared.clone(), bind_context, settings, change_count })
        })
    }

    fn read_setting(&self, read: &ContextValue) -> Option<Row> {
        borrow_context!(self, 0).get_value(read).ok()
    }

    /// Runs the query of `portal` again if the client has received none of its rows and its settings have changed.
    pub(super) async fn refresh_early_start(&mut self, portal: &mut Portal) {
        let Some(start) = portal.early_start.take() else { return };
        if start.settings.iter().all(|(read, value)| self.read_setting(read) == *value) {
            return;
        }
        if start.change_count != self.transaction.change_count {
            // The transaction no longer has the rows without its later changes.
            let construct = "opening a cursor before both a write and a change of a setting that it reads";
            let error = SqlError::unsupported(construct).with_hint("Change the setting before you open the cursor.");
            portal.state = PortalState::Failed(error);
            return;
        }
        let settings = self.settings.take_snapshot();
        self.settings.set_bind_context(start.bind_context);
        let result = Box::pin(self.open_bound_query(&start.prepared, &portal.parameters)).await;
        self.settings.restore_snapshot(settings);
        portal.state = result.map_or_else(PortalState::Failed, PortalState::Running);
    }
}
