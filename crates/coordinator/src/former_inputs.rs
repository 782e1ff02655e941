//! Keeps the former inputs of replaced views until retained history no longer depends on them.
//!
//! A rebuilt view computes the times that its archive lacks from the definitions of those times. So DDL that drops an input
//! of such a definition waits until a majority of the archive's copies have passed the definition's end.

use std::collections::BTreeSet;

use tidemark_catalog::metadata::Metadata;
use tidemark_catalog::{Catalog, CatalogOp, Item};
use tidemark_repr::{CollectionId, PartitionId, SqlError, SqlResult, SqlState, Timestamp};

use crate::node_monitor::NodeMonitor;

/// A request that still has to wait this close to its deadline fails instead.
pub(crate) const DEADLINE_MARGIN_MS: u64 = 1000;

/// Fails with 55006 if `operations` drop a collection from which a remaining view may still have to compute retained times.
pub(crate) fn check_former_inputs(
    metadata: &Metadata,
    monitor: &NodeMonitor,
    operations: &[CatalogOp],
) -> SqlResult<()> {
    let catalog = &metadata.catalog;
    if operations.is_empty() || catalog.list_definition_ends().next().is_none() {
        return Ok(());
    }
    let mut next = Catalog::clone(catalog);
    if next.apply_all(operations, 0).is_err() || catalog.list_collections().all(|item| next.get_item(item.id).is_some())
    {
        return Ok(());
    }
    for view in next.list_collections().filter(|item| item.as_table().is_none() && item.get_retain_history_ms() > 0) {
        let statuses = monitor.list_archive_statuses(metadata, PartitionId::new(view.id, 0));
        let mut uppers = Vec::from_iter(statuses.iter().map(|status| status.upper));
        uppers.sort_unstable_by(|left, right| right.cmp(left));
        let upper = uppers.get(uppers.len() / 2).copied().unwrap_or(0).max(view.created_at).max(view.retention_start);
        let inputs = list_inputs_since(catalog, view.id, upper).into_iter().filter_map(|id| catalog.get_item(id));
        if let Some(input) = inputs.filter(|item| item.is_collection()).find(|item| next.get_item(item.id).is_none()) {
            return Err(build_refusal(view, input));
        }
    }
    Ok(())
}

/// Lists `view` and what it reads, transitively, at `since` or later.
fn list_inputs_since(catalog: &Catalog, view: CollectionId, since: Timestamp) -> BTreeSet<CollectionId> {
    let (mut visited, mut pending) = (BTreeSet::from([view]), vec![view]);
    while let Some(id) = pending.pop() {
        let former = catalog.list_former_definitions(id).filter(|(end, _)| *end > since).map(|(_, item)| item);
        let inputs = former.chain(catalog.get_item(id)).flat_map(|item| &item.dependencies);
        pending.extend(inputs.filter(|input| visited.insert(**input)));
    }
    visited
}

fn build_refusal(view: &Item, input: &Item) -> SqlError {
    let message = format!("cannot drop {} {} yet", input.kind.get_type(), input.name);
    SqlError::new(SqlState(*b"55006"), message)
        .with_detail(format!(
            "The retained history of {} is not stored up to the replacement of a view that read it.",
            view.name
        ))
        .with_hint("Retry when that view is current. See tidemark.archives.")
}
