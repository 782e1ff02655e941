//! The generations of views whose definitions are staged or replaced.
//!
//! # Invariant
//!
//! After every cut, the current generation of a view has its current definition. So the cut that commits a replacement also
//! switches: to the staged generation of that transaction, or else to a new one, for which reads then wait.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidemark_catalog::metadata::{Layout, LayoutChange, Metadata, MetadataChange};
use tidemark_catalog::{CatalogOp, Item, StagingOp};
use tidemark_repr::{CollectionId, PartitionId};

use crate::generations::{GenerationPolicy, Review, needs_one_output};
use crate::placement::WorkerHealth;

pub(crate) fn build_staging_change(operation: StagingOp) -> MetadataChange {
    MetadataChange::Ddl(vec![CatalogOp::Staging(operation)])
}

/// Returns the switches that this cut's DDL requires, and removes the staged and former definitions that nobody needs.
pub(crate) fn settle_replacements(
    review: &Review<impl WorkerHealth>,
    policy: &mut GenerationPolicy,
) -> Vec<MetadataChange> {
    let (metadata, catalog) = (review.metadata, &review.metadata.catalog);
    let (mut changes, mut last_generation) = (Vec::new(), metadata.last_generation);
    let ended = catalog.list_staged_views().filter(|staged| {
        let number = catalog.get_item(staged.item.id).map(|item| item.revision.definition_number);
        staged.expires_at < metadata.timestamp || number >= Some(staged.item.revision.definition_number)
    });
    let ended_tokens = BTreeSet::from_iter(ended.map(|staged| staged.token));
    for (&view, layout) in metadata.layouts.iter() {
        let add_generation = |item: &Arc<Item>| {
            last_generation += 1;
            changes.push(policy.add_unstaged_generation(review, item, last_generation));
        };
        let change = find_layout_change(metadata, view, layout, &ended_tokens, add_generation);
        changes.extend(change.map(|change| MetadataChange::ChangeLayout(view, change)));
        if let Some(since) = review.find_abandoned_definition(view, layout) {
            tracing::warn!(%view, since, "abandoning the times that the replaced definition has not computed");
            changes.push(MetadataChange::ChangeLayout(view, LayoutChange::Retire));
            changes.push(build_staging_change(StagingOp::CompactDefinitions { id: view, since }));
        }
    }
    changes.extend(ended_tokens.into_iter().map(|token| build_staging_change(StagingOp::End { token })));
    for (id, end) in catalog.list_definition_ends() {
        let oldest_start = metadata.layouts.get(&id).and_then(|layout| layout.list_generations()[0].valid_from);
        let since = review.compaction.get_partition_since(PartitionId::new(id, 0));
        if oldest_start >= Some(end) && since.min(review.compaction.find_oldest_global_hold()) >= end {
            changes.push(build_staging_change(StagingOp::CompactDefinitions { id, since: end }));
        }
    }
    changes
}

/// Calls `add_generation` before it returns the switch to a definition that has no staged generation.
fn find_layout_change(
    metadata: &Metadata,
    view: CollectionId,
    layout: &Layout,
    ended_tokens: &BTreeSet<u64>,
    add_generation: impl FnOnce(&Arc<Item>),
) -> Option<LayoutChange> {
    let catalog = &metadata.catalog;
    let Some(item) = catalog.get_item(view) else {
        // A dropped input keeps only the generations that have its rows.
        return layout.get_pending().map(|_| LayoutChange::Cancel);
    };
    let token = layout.get_pending().and_then(|pending| pending.staging_token);
    let staged = catalog.get_staged_view(view).filter(|staged| Some(staged.token) == token);
    if layout.get_current().valid_from >= Some(item.revision.defined_at) {
        // A generation must end with its staged definition, or the rest of this review would switch to it as to a repartition.
        let staged = staged.filter(|staged| !ended_tokens.contains(&staged.token));
        // The generation that starts an archive goes first.
        let is_cancelled = token.is_some() && (staged.is_none() || needs_one_output(item, layout.get_current()));
        return is_cancelled.then_some(LayoutChange::Cancel);
    }
    metrics::counter!("tidemark_view_replacements_total").increment(1);
    let definitions = staged.filter(|staged| staged.is_committed).and_then(|staged| staged.item.as_materialized_view());
    if definitions.zip(item.as_materialized_view()).is_some_and(|(staged, current)| staged.has_same_dataflow(current))
        && layout.get_pending().is_some_and(|pending| !needs_one_output(item, pending))
    {
        return Some(LayoutChange::Switch);
    }
    add_generation(item);
    Some(LayoutChange::Switch)
}
