//! The replacement of a view that has stopped, or does not finish its query.
//!
//! # Invariant
//!
//! A replacement does not wait for such a view: the new definition serves from the commit on, and a replay computes the
//! earlier times that holds need. Those are abandoned only if nothing is promised for them, or the view has never had a result.
//! A view whose workers are down is not stalled.

use tidemark_catalog::StagedView;
use tidemark_catalog::metadata::{Generation, Layout};
use tidemark_repr::{CollectionId, NodeId, PartitionId, Stage, Timestamp};
use tidemark_timeline::{CollectionGraph, FrontierException, HoldKind, sort_by_dependencies};

use crate::generations::{OVERLOAD_LAG_MS, Review};
use crate::placement::{WorkerHealth, is_up};

/// A view whose changes an archive, a subscriber or a transaction needs is stalled at this lag.
const HELD_STALL_LAG_MS: u64 = 15_000;

impl<Health: WorkerHealth> Review<'_, Health> {
    /// Returns whether the `staged` definition is hydrated, and lacks only the rows of a stalled predecessor.
    pub(crate) fn waits_for_stalled_view(&self, staged: &StagedView, layout: &Layout) -> bool {
        let (view, Some(pending)) = (staged.item.id, layout.get_pending()) else { return false };
        let is_hydrated = |output: PartitionId| {
            let mut nodes = self.metadata.get_replicas(output).iter();
            staged.waiting_outputs.contains(&output.index)
                || nodes.any(|node| self.health.find_upper(output, *node).is_some())
        };
        pending.list_stage(view, Stage::Output).all(is_hydrated) && self.is_stalled(view, layout.get_current())
    }

    /// Returns the end of the definition of the oldest generation, if the times that it lacks are to be abandoned.
    pub(crate) fn find_abandoned_definition(&self, view: CollectionId, layout: &Layout) -> Option<Timestamp> {
        let [oldest, successor, ..] = layout.list_generations() else { return None };
        let end = successor.valid_from.filter(|start| *start < self.published)?;
        let is_replaced = self.metadata.catalog.find_generation_definition(view, oldest)?.0 == Some(end);
        (is_replaced
            && self.is_stalled(view, oldest)
            && !self.is_awaited(view, oldest, end)
            && (!self.is_held(view, oldest) || self.is_in_first_hydration(view, oldest)))
        .then_some(end)
    }

    /// Returns whether a partition of `generation` has stopped, or lags although its workers and its inputs are up.
    pub(crate) fn is_stalled(&self, view: CollectionId, generation: &Generation) -> bool {
        let lags_by = |lag_ms: u64| {
            self.has_partition(view, generation, |replica, node| {
                replica.upper.saturating_add(lag_ms) < self.published
                    && !self.health.is_stopped(replica.partition, node)
            })
        };
        self.has_stopped(view, generation)
            || lags_by(OVERLOAD_LAG_MS) && (lags_by(HELD_STALL_LAG_MS) || !self.is_held(view, generation))
    }

    /// Returns whether `generation` stays for a transaction at a time before `end` that it has yet to compute. A read that
    /// waits for a stuck query is such a transaction too, so this ends at [`HELD_STALL_LAG_MS`].
    pub(crate) fn is_awaited(&self, view: CollectionId, generation: &Generation, end: Timestamp) -> bool {
        let upper = self.find_upper(view, generation);
        self.published <= upper.saturating_add(HELD_STALL_LAG_MS)
            && !self.has_stopped(view, generation)
            && self.compaction.list_transaction_times().any(|timestamp| (upper..end).contains(&timestamp))
    }

    /// Returns whether a partition of `generation` has failed on all its replicas.
    pub(crate) fn has_stopped(&self, view: CollectionId, generation: &Generation) -> bool {
        self.has_partition(view, generation, |replica, _| replica.is_stopped)
    }

    /// Returns whether `generation` still computes the snapshot at the creation of its view, with a plan that the view no
    /// longer has. A restored view has had results before, and so may one whose rebuild starts at its creation.
    pub(crate) fn is_in_first_hydration(&self, view: CollectionId, generation: &Generation) -> bool {
        let catalog = &self.metadata.catalog;
        let Some((item, (_, definition))) =
            catalog.get_item(view).zip(catalog.find_generation_definition(view, generation))
        else {
            return false;
        };
        let [plan, generation_plan] = [item, definition].map(|item| item.as_materialized_view().map(|view| &view.plan));
        generation.created_at == item.created_at
            && !catalog.is_restored_item(item)
            && plan != generation_plan
            && self.has_partition(view, generation, |replica, _| {
                replica.is_first_hydration && !replica.is_stopped && replica.upper == item.created_at + 1
            })
    }

    /// Returns whether `generation` has a partition whose replicas are all up, and report an exception that `is_selected`.
    fn has_partition(
        &self,
        view: CollectionId,
        generation: &Generation,
        is_selected: impl Fn(&FrontierException, NodeId) -> bool,
    ) -> bool {
        generation.list_partitions(view).any(|(partition, nodes)| {
            let is_selected_node = |node: &NodeId| {
                let replica = self.frontiers.find_exception(partition, *node);
                is_up(self.metadata, *node) && replica.is_some_and(|replica| is_selected(replica, *node))
            };
            !nodes.is_empty() && nodes.iter().all(is_selected_node)
        })
    }

    /// Returns whether an archive, a subscriber or a transaction can need the definition of `generation`.
    fn is_held(&self, view: CollectionId, generation: &Generation) -> bool {
        let (catalog, compaction) = (&self.metadata.catalog, self.compaction);
        let roots = self.metadata.layouts.keys().copied().filter(|id| {
            catalog.get_item(*id).is_some_and(|item| item.get_retain_history_ms() > 0)
                || compaction.find_hold(HoldKind::Subscription, *id).is_some()
        });
        let upper = self.find_upper(view, generation);
        compaction.get_index_since() == 0
            || compaction.list_transaction_times().any(|timestamp| timestamp < upper)
            || sort_by_dependencies(roots, |id| self.metadata.list_inputs(id)).contains(&view)
    }
}
