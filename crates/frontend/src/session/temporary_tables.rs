//! The life cycle of a session's temporary relations.

use tidemark_catalog::{Item, format_name};
use tidemark_repr::SqlResult;

use super::Session;

impl Session {
    /// Gives the session the name of its temporary schema. Until then it shares its plans with other sessions.
    pub(super) fn enable_temporary_schema(&mut self) {
        if self.temporary_schema.is_none() {
            let lease = self.frontend.temporary_schemas.acquire_lease();
            self.settings.set_temporary_schema(lease.schema.to_string());
            self.temporary_schema = Some(Box::new(lease));
        }
    }

    /// Drops the tables with `ON COMMIT DROP`, as the last DDL of their transaction.
    pub(super) async fn drop_transaction_tables(&mut self) -> SqlResult<()> {
        let tables = self.transaction.pending_ddl.as_mut().map(|ddl| std::mem::take(&mut ddl.transaction_tables));
        self.drop_temporary_relations(|item| tables.as_ref().is_some_and(|tables| tables.contains(&item.id))).await
    }

    /// Runs `DISCARD TEMPORARY`.
    pub(super) async fn discard_temporary_relations(&mut self) -> SqlResult<()> {
        Box::pin(self.drop_temporary_relations(|_| true)).await
    }

    async fn drop_temporary_relations(&mut self, is_selected: impl Fn(&Item) -> bool) -> SqlResult<()> {
        let Some(schema) = self.temporary_schema.as_ref().map(|lease| lease.schema.to_string()) else { return Ok(()) };
        // Each iteration drops at least one relation.
        loop {
            let catalog = self.resolve_catalog().await?;
            let ids = catalog.get_schema(&schema).into_iter().flat_map(|schema| schema.items.values());
            let item =
                ids.filter_map(|id| catalog.get_item(*id)).find(|item| item.as_index().is_none() && is_selected(item));
            let Some(item) = item else { return Ok(()) };
            let text = format!("DROP {} {} CASCADE", item.kind.get_type(), format_name(&item.name));
            self.append_ddl_text(&text).await?;
        }
    }
}
