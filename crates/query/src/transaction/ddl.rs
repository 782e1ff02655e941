//! Reads and writes after a transaction's own DDL.
//!
//! No worker has a collection that the transaction has created, and no other transaction can write one. Its stored
//! rows are therefore none, and reads of it need no validation.
//!
//! DDL that changes an existing relation counts as a write, so a table that was seen empty is not dropped with a later
//! row. DDL that only adds objects does not: otherwise no transaction could create a view of a busy table and read it.

use std::sync::Arc;

use tidemark_catalog::{Catalog, Item};
use tidemark_protocol::peek::Peek;
use tidemark_repr::{CollectionId, RowBatch, SqlResult};

use super::Transaction;
use crate::{ReadSource, StatementContext};

impl Transaction {
    /// Records that a statement changes the catalog of `context` to `next_catalog`.
    pub async fn record_ddl(
        &mut self,
        committed_catalog: &Arc<Catalog>,
        next_catalog: &Catalog,
        context: &StatementContext<'_>,
        source: &impl ReadSource,
    ) -> SqlResult<()> {
        self.committed_catalog = Some(committed_catalog.clone());
        let is_unchanged =
            |item: &Arc<Item>| next_catalog.get_item(item.id).is_some_and(|next| Arc::ptr_eq(item, next));
        let changed_items = Vec::from_iter(context.catalog.list_items().filter(|item| !is_unchanged(item)));
        if !changed_items.is_empty() {
            self.has_changed_relations |= changed_items.iter().any(|item| !self.has_created(item.id));
            // The pending reads need the definitions that they used.
            self.resolve_clock_reads(context, source).await?;
        }
        Ok(())
    }

    /// Returns whether some view can differ from what the workers store.
    pub(crate) fn has_uncommitted_changes(&self) -> bool {
        self.has_writes() || self.committed_catalog.is_some()
    }

    /// Returns whether the transaction's own DDL has created the item `id`.
    pub(crate) fn has_created(&self, id: CollectionId) -> bool {
        self.committed_catalog.as_ref().is_some_and(|catalog| catalog.get_item(id).is_none())
    }

    /// Returns whether no worker has the collection `id` as the transaction's `catalog` defines it: the transaction has created
    /// it, or has replaced it or a view below it.
    pub(crate) fn has_defined(&self, catalog: &Catalog, id: CollectionId) -> bool {
        let get_revision = |catalog: &Catalog| {
            catalog.get_item(id).map(|item| item.as_materialized_view().map(|_| item.revision.number))
        };
        self.committed_catalog.as_ref().is_some_and(|committed| get_revision(committed) != get_revision(catalog))
    }

    /// Returns the committed rows for `peeks`, which look up keys of one table.
    pub(crate) async fn fetch_committed_rows(
        &self,
        peeks: Vec<Peek>,
        context: &StatementContext<'_>,
        source: &impl ReadSource,
    ) -> SqlResult<Vec<RowBatch>> {
        if peeks.first().is_none_or(|peek| self.has_created(peek.partition.collection)) {
            return Ok(Vec::new());
        }
        source.peek_all(context, peeks, &|| None).await
    }
}
