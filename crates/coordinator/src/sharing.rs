//! Decides which views read a [shared stage](tidemark_catalog::SharedStage), and when a stage is added and removed.
//!
//! A view starts or stops to share through a new generation, so neither interrupts it. The state here is volatile, and
//! follows from the catalog and the layouts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidemark_catalog::metadata::{Layout, Metadata, MetadataChange};
use tidemark_catalog::{Catalog, Item, ItemKind, SharedStage, Subplan, list_subplans};
use tidemark_repr::CollectionId;

use crate::generations::Review;
use crate::loads::Period;
use crate::placement::WorkerHealth;

/// A stage with its rows takes the memory of two to three private joins, and adds a hop to each cut.
const MIN_READER_COUNT: usize = 4;
/// An existing stage stays until fewer views than this can read it.
const MIN_KEPT_READER_COUNT: usize = 2;
/// A stage is replaced by one with more columns once its readers have needed the same ones for this long.
const WIDENING_DELAY_MS: u64 = 2_000;
/// After its stage has stopped, a subplan stays private for this long.
const RETRY_DELAY_MS: u64 = 600_000;
/// Every node holds the definitions of all stages.
const MAX_STAGE_COUNT: usize = 256;

/// The views that have chosen one subplan.
#[derive(Default)]
struct Group {
    readers: BTreeMap<CollectionId, Subplan>,
    /// The columns that they need, and since when.
    columns: (BTreeSet<usize>, u64),
    /// The stages of the subplan, oldest first.
    stages: Vec<CollectionId>,
}

/// The leader's decisions about shared stages.
#[derive(Default)]
pub(crate) struct SharingPolicy {
    /// The catalog version and the stages from which `groups` and `targets` are derived.
    inputs: (u64, Vec<CollectionId>),
    /// The subplans of each view, with the item that has them.
    subplans: BTreeMap<CollectionId, (Arc<Item>, Vec<Subplan>)>,
    /// By signature.
    groups: BTreeMap<u64, Group>,
    /// For each view, the signature of its group and the stages that it can read, oldest first.
    targets: BTreeMap<CollectionId, (u64, Vec<CollectionId>)>,
    /// When the stage of each signature last stopped.
    stopped_at_ms: BTreeMap<u64, u64>,
}

/// Returns whether some partition of `stage` has failed on all its workers.
pub(crate) fn is_stopped(stage: CollectionId, review: &Review<impl WorkerHealth>) -> bool {
    let mut partitions =
        review.metadata.layouts.get(&stage).into_iter().flat_map(|layout| layout.get_current().list_partitions(stage));
    partitions.any(|(id, nodes)| !nodes.is_empty() && nodes.iter().all(|node| review.health.is_stopped(id, *node)))
}

fn has_caught_up(stage: CollectionId, layout: &Layout, health: &impl WorkerHealth) -> bool {
    layout
        .get_current()
        .list_partitions(stage)
        .all(|(id, nodes)| nodes.iter().any(|node| health.has_caught_up(id, *node)))
}

impl SharingPolicy {
    /// Returns the additions and removals of stages that are due.
    pub(crate) fn review_stages(&mut self, review: &Review<impl WorkerHealth>) -> Vec<MetadataChange> {
        let (catalog, now_ms, stopped_count) = (&review.metadata.catalog, review.now_ms, self.stopped_at_ms.len());
        self.stopped_at_ms.retain(|_, stopped_at_ms| now_ms < *stopped_at_ms + RETRY_DELAY_MS);
        let mut has_changed = stopped_count != self.stopped_at_ms.len();
        for (signature, group) in &self.groups {
            if group.stages.iter().any(|stage| is_stopped(*stage, review)) {
                tracing::warn!(stages = ?group.stages, "a shared stage has stopped; its readers compute it themselves");
                has_changed |= self.stopped_at_ms.insert(*signature, now_ms).is_none();
            }
        }
        let inputs = (catalog.get_version(), catalog.list_shared_stages().map(|stage| stage.item.id).collect());
        if has_changed || inputs != self.inputs {
            self.inputs = inputs;
            self.update_groups(catalog, now_ms);
        }
        let mut used = BTreeSet::from_iter(self.groups.values().filter_map(|group| group.stages.last().copied()));
        if used.len() < self.inputs.1.len() {
            used.extend(review.metadata.layouts.values().flat_map(Layout::list_shared_stages));
        }
        let unused = self.inputs.1.iter().filter(|stage| !used.contains(stage));
        let addition = self.groups.values().find_map(|group| group.build_next_stage(review));
        let addition =
            addition.filter(|stage| self.inputs.1.len() < MAX_STAGE_COUNT && !self.inputs.1.contains(&stage.item.id));
        let addition = addition.map(|stage| {
            tracing::info!(stage = %stage.item.name, inputs = ?stage.item.dependencies, "adding a shared stage");
            metrics::counter!("tidemark_shared_stages_total").increment(1);
            MetadataChange::SetSharedStage(stage.item.id, Some(stage))
        });
        unused.map(|stage| MetadataChange::SetSharedStage(*stage, None)).chain(addition).collect()
    }

    /// Assigns each view to its outermost subplan that enough views have.
    fn update_groups(&mut self, catalog: &Catalog, now_ms: u64) {
        let (mut known, mut groups) = (std::mem::take(&mut self.subplans), BTreeMap::<u64, Group>::new());
        for item in catalog.list_items() {
            let Some(view) = item.as_materialized_view() else { continue };
            let entry = known.remove(&item.id).filter(|(known_item, _)| Arc::ptr_eq(known_item, item));
            let entry = entry.unwrap_or_else(|| (item.clone(), list_subplans(view, catalog)));
            for subplan in entry.1.iter().filter(|subplan| !self.stopped_at_ms.contains_key(&subplan.signature)) {
                groups.entry(subplan.signature).or_default().readers.entry(item.id).or_insert_with(|| subplan.clone());
            }
            self.subplans.insert(item.id, entry);
        }
        for stage in catalog.list_shared_stages() {
            groups.entry(stage.signature).and_modify(|group| group.stages.push(stage.item.id));
        }
        groups.retain(|_, group| group.has_enough_readers());
        for (view, (_, subplans)) in &self.subplans {
            let chosen =
                subplans.iter().map(|subplan| subplan.signature).find(|signature| groups.contains_key(signature));
            for subplan in subplans.iter().filter(|subplan| Some(subplan.signature) != chosen) {
                groups.entry(subplan.signature).and_modify(|group| drop(group.readers.remove(view)));
            }
        }
        groups.retain(|_, group| group.has_enough_readers());
        self.targets.clear();
        for (signature, group) in &mut groups {
            let columns = group.readers.values().flat_map(|subplan| &subplan.columns).copied().collect();
            let unchanged = self.groups.remove(signature).map(|old| old.columns).filter(|old| old.0 == columns);
            group.columns = unchanged.unwrap_or((columns, now_ms));
            for (view, subplan) in &group.readers {
                let can_read = |id: &CollectionId| {
                    catalog.get_shared_stage(*id).is_some_and(|stage| stage.build_reader(subplan).is_some())
                };
                self.targets.insert(*view, (*signature, group.stages.iter().copied().filter(can_read).collect()));
            }
        }
        self.groups = groups;
    }

    /// Returns the stage that `view` should read. A view that has a `layout` moves only to a stage that has caught up.
    pub(crate) fn choose_stage(
        &self,
        view: CollectionId,
        layout: Option<&Layout>,
        review: &Review<impl WorkerHealth>,
    ) -> Option<CollectionId> {
        let is_usable = |stage: &CollectionId| {
            review.metadata.layouts.get(stage).is_some_and(|stage_layout| {
                layout.is_none_or(|layout| {
                    layout.list_shared_stages().contains(stage) || has_caught_up(*stage, stage_layout, review.health)
                })
            })
        };
        self.targets.get(&view)?.1.iter().copied().rfind(is_usable)
    }

    /// Returns the view `item` with an optimized plan that reads `stage`.
    pub(crate) fn rewrite_view(&self, metadata: &Metadata, item: &Item, stage: CollectionId) -> Option<Arc<Item>> {
        let subplan = self.groups.get(&self.targets.get(&item.id)?.0)?.readers.get(&item.id)?;
        let reader = metadata.catalog.get_shared_stage(stage)?.build_reader(subplan)?;
        let mut view = item.as_materialized_view()?.clone();
        view.dataflow_plan.optimized_plan = Some(Arc::new(subplan.substitute_plan(&view, reader)?));
        Some(Arc::new(Item { kind: ItemKind::MaterializedView(view), ..item.clone() }))
    }
}

impl Group {
    fn has_enough_readers(&self) -> bool {
        self.readers.len() >= if self.stages.is_empty() { MIN_READER_COUNT } else { MIN_KEPT_READER_COUNT }
    }

    /// Returns the first stage of a subplan that is large enough, or the successor of the only stage if that lacks a column.
    fn build_next_stage(&self, review: &Review<impl WorkerHealth>) -> Option<SharedStage> {
        let (metadata, catalog, (columns, changed_at_ms)) = (review.metadata, &review.metadata.catalog, &self.columns);
        let (first_reader, subplan) = self.readers.first_key_value()?;
        let view = catalog.get_item(*first_reader)?.as_materialized_view()?;
        let is_due = match self.stages[..] {
            [] => {
                self.readers
                    .keys()
                    .filter(|id| estimate_state_bytes(**id, review) >= Some(review.min_shared_bytes))
                    .count()
                    >= MIN_READER_COUNT
            }
            [stage] => {
                let present = &catalog.get_shared_stage(stage)?.columns;
                changed_at_ms + WIDENING_DELAY_MS <= review.now_ms
                    && columns.iter().any(|column| !present.contains(column))
            }
            _ => false,
        };
        is_due.then(|| {
            SharedStage::new(
                catalog,
                metadata.last_generation + 1,
                view.cluster,
                subplan,
                columns.iter().copied().collect(),
            )
        })
    }
}

/// Returns the measured size of `view`, or else what its inputs suggest.
fn estimate_state_bytes(view: CollectionId, review: &Review<impl WorkerHealth>) -> Option<u64> {
    let layout = review.metadata.layouts.get(&view);
    match layout.and_then(|layout| review.loads.find_range_costs(view, layout.get_current(), Period::Recent, |_| true))
    {
        Some(costs) => Some(costs.iter().map(|cost| cost.state_bytes).sum()),
        None => Some(
            review
                .get_costs()
                .estimate_view_cost(review.metadata.catalog.get_item(view)?.as_materialized_view()?)
                .state_bytes,
        ),
    }
}
