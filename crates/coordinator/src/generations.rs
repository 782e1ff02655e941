//! The life of the generations of views: when one is added, when it takes over, and when its predecessor is removed.
//!
//! The current generation serves until the next one has caught up, and for as long afterwards as reads can need a time
//! before the next one's snapshot. So repartitioning interrupts no read and no subscription.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_catalog::metadata::{Generation, Layout, LayoutChange, Metadata, MetadataChange, Role};
use tidemark_catalog::{HotKeys, Item, MAX_PARTITION_COUNT, PhysicalPlan, count_message_bytes};
use tidemark_repr::{CollectionId, Stage, Timestamp};
use tidemark_timeline::{Compaction, HoldKind};

use crate::loads::{Period, ViewLoads};
use crate::partition_count::{CountPolicy, is_skewed};
use crate::placement::{CATCH_UP_MARGIN_MS, WorkerHealth};
use crate::stage_planning::{PlanQueue, PlanRequest};
use crate::view_placement::ClusterWorkers;

/// The size of the stages of all views, which every node receives with the catalog. Usual stages take a few KB.
const MAX_TOTAL_STAGE_BYTES: usize = 64 << 20;
/// Each generation costs as much as the view, so a further one waits until the oldest is removed. The one that
/// starts an archive is exempt, because the others are not removed before that archive has passed them.
const MAX_GENERATION_COUNT: usize = 3;
/// The policy repartitions one view at a time for this many compute workers, because each reads snapshots of its inputs.
const WORKERS_PER_REPARTITIONING: usize = 4;
/// Every row of a route is compared with its hot keys. Few keys can each have a large share of a partition.
const MAX_HOT_KEY_COUNT: usize = MAX_PARTITION_COUNT as usize;
/// A replaced generation that is this far behind is overloaded, and answers no read in time.
const MAX_RETIRING_LAG_MS: u64 = 2_000;

/// What one review decides from.
pub(crate) struct Review<'a, Health> {
    pub metadata: &'a Metadata,
    pub health: &'a Health,
    pub loads: &'a ViewLoads,
    pub compaction: &'a Compaction,
    /// No transaction and no read of the default history has an earlier timestamp.
    pub oldest_read: Timestamp,
    pub published: Timestamp,
    pub now_ms: u64,
}

/// How a generation splits its view.
#[derive(Clone, Debug, PartialEq)]
struct Shape {
    range_count: u32,
    hot_keys: HotKeys,
}

impl Shape {
    fn from_generation(generation: &Generation) -> Self {
        let hot_keys = generation.plan.as_ref().map(|plan| plan.hot_keys.clone()).unwrap_or_default();
        // A generation whose stored stages were unusable keeps its ranges, but runs only the first one.
        let range_count = if generation.plan.is_some() { generation.get_range_count() } else { 1 };
        Self { range_count, hot_keys }
    }
}

pub(crate) fn get_newest(layout: &Layout) -> &Generation {
    layout.get_pending().unwrap_or(layout.get_current())
}

/// Returns whether the view `item` retains history, which the split output of `generation` cannot archive.
pub(crate) fn needs_one_output(item: &Item, generation: &Generation) -> bool {
    item.get_retain_history_ms() > 0 && generation.count_partitions(Stage::Output) > 1
}

#[derive(Default)]
struct ViewState {
    count_policy: CountPolicy,
    /// The `RETAIN HISTORY` duration with which the planner could not split the view.
    unsplittable_retention_ms: Option<u64>,
}

/// The leader's decisions about generations. Its state is volatile.
#[derive(Default)]
pub(crate) struct GenerationPolicy {
    pub plans: PlanQueue,
    /// The size of all stages, once the current review has needed it.
    stage_bytes: Option<usize>,
    views: BTreeMap<CollectionId, ViewState>,
}

impl GenerationPolicy {
    /// Returns the next change of each view's layout that needs one.
    pub(crate) fn review_layouts(&mut self, review: &Review<impl WorkerHealth>) -> Vec<MetadataChange> {
        let metadata = review.metadata;
        self.plans.start_review(review.now_ms);
        self.stage_bytes = None;
        self.views.retain(|view, _| metadata.catalog.get_item(*view).is_some());
        let dropped = metadata.layouts.keys().filter(|view| metadata.catalog.get_item(**view).is_none());
        let mut changes: Vec<_> = dropped.map(|view| MetadataChange::ChangeLayout(*view, LayoutChange::Drop)).collect();
        let max_pending_count = metadata.list_nodes(Role::Compute).count().div_ceil(WORKERS_PER_REPARTITIONING);
        let mut pending_count = metadata.layouts.values().filter_map(Layout::get_pending).count();
        let mut last_generation = metadata.last_generation;
        for item in metadata.catalog.list_items() {
            let Some(view) = item.as_materialized_view() else { continue };
            let layout = metadata.layouts.get(&item.id);
            // Retained history starts with the first generation that has one output, so that cannot wait for a later cut.
            let is_urgent = layout.is_some_and(|layout| needs_one_output(item, get_newest(layout)));
            let may_repartition = is_urgent || view.partition_count.is_some() || pending_count < max_pending_count;
            let shape = match layout {
                None => Some(Shape { range_count: view.partition_count.unwrap_or(1), hot_keys: HotKeys::new() }),
                Some(layout) => self.find_next_shape(item, layout, review).filter(|_| may_repartition),
            };
            let planned = shape.map(|shape| (self.take_stages(metadata, item, &shape), shape.range_count));
            let change = match (planned, layout) {
                (Some((None, _)), None) => Some(LayoutChange::Add { generation: 0, range_count: 1, plan: None }),
                (Some((plan, range_count)), _) if plan.is_some() || range_count == 1 || is_urgent => {
                    let range_count = if plan.is_some() { range_count } else { 1 };
                    tracing::info!(view = %item.name, range_count, "adding a generation of the view");
                    last_generation += 1;
                    pending_count += usize::from(layout.is_some());
                    Some(LayoutChange::Add { generation: last_generation, range_count, plan })
                }
                _ => layout.and_then(|layout| review.find_transition(item.id, layout)),
            };
            changes.extend(change.map(|change| MetadataChange::ChangeLayout(item.id, change)));
        }
        changes
    }

    /// Returns the stages for `shape`, or `None` if the view is to run as one partition or they are not planned yet.
    fn take_stages(&mut self, metadata: &Metadata, item: &Arc<Item>, shape: &Shape) -> Option<Arc<PhysicalPlan>> {
        if shape.range_count == 1 {
            return None;
        }
        let request =
            PlanRequest { catalog: metadata.catalog.clone(), item: item.clone(), hot_keys: shape.hot_keys.clone() };
        let plan = match self.plans.take_or_request(request) {
            Some(result) => result.plan,
            // Retained history cannot wait for the planner, and the view may not fit into one partition.
            None => {
                let newest = get_newest(metadata.layouts.get(&item.id)?);
                let split_plan = newest.plan.as_ref().filter(|_| needs_one_output(item, newest))?;
                Some(split_plan.gather_output()).filter(PhysicalPlan::is_storable).map(Arc::new)
            }
        };
        let plan = plan.filter(|plan| self.reserve_stage_bytes(metadata, plan));
        if plan.is_none() {
            tracing::info!(view = %item.name, "the view cannot be split, or its stages exceed a size limit");
        }
        self.views.entry(item.id).or_default().unsplittable_retention_ms =
            plan.is_none().then(|| item.get_retain_history_ms());
        plan
    }

    /// Counts `plan` among the stages of `metadata`, unless that exceeds [`MAX_TOTAL_STAGE_BYTES`].
    fn reserve_stage_bytes(&mut self, metadata: &Metadata, plan: &PhysicalPlan) -> bool {
        let stage_bytes = self.stage_bytes.get_or_insert_with(|| count_message_bytes(&metadata.layouts));
        let total_bytes =
            Some(*stage_bytes + count_message_bytes(plan)).filter(|total| *total <= MAX_TOTAL_STAGE_BYTES);
        total_bytes.map(|total_bytes| *stage_bytes = total_bytes).is_some()
    }

    /// Returns the shape that the view `item` should have, if its newest generation has another one.
    fn find_next_shape(&mut self, item: &Item, layout: &Layout, review: &Review<impl WorkerHealth>) -> Option<Shape> {
        let (view, state) = (item.as_materialized_view()?, self.views.entry(item.id).or_default());
        let valid_count = layout.list_generations().len() - usize::from(layout.get_pending().is_some());
        let awaits_archive = needs_one_output(item, layout.get_current());
        if valid_count >= MAX_GENERATION_COUNT && !awaits_archive {
            return None;
        }
        let newest = get_newest(layout);
        // A generation in place of this pending one would lack the retained history since its creation.
        if awaits_archive && !needs_one_output(item, newest) {
            return None;
        }
        let mut shape = Shape::from_generation(newest);
        // More ranges do not relieve a stage that has one partition.
        let costs = review.loads.find_range_costs(item.id, newest, Period::Recent, |partition| {
            newest.count_partitions(partition.stage) == newest.get_range_count()
        });
        if let Some(costs) = costs.filter(|_| newest.valid_from.is_some()) {
            let workers = ClusterWorkers::new(review.metadata, review.metadata.catalog.get_cluster(view.cluster)?);
            let max_count = workers.count_workers_per_replica().min(MAX_PARTITION_COUNT);
            shape.range_count = state.count_policy.choose_count(&costs, max_count, review.now_ms);
            if is_skewed(&costs) {
                review.add_hot_keys(item.id, newest, &mut shape.hot_keys);
            }
        }
        shape.range_count = view.partition_count.unwrap_or(shape.range_count);
        let has_idle_ranges = newest.plan.is_none() && newest.get_range_count() > 1;
        let must_replace = has_idle_ranges || needs_one_output(item, newest);
        if state.unsplittable_retention_ms == Some(item.get_retain_history_ms()) && shape.range_count > 1 {
            return must_replace.then(|| Shape { range_count: 1, hot_keys: HotKeys::new() });
        }
        (must_replace || shape != Shape::from_generation(newest)).then_some(shape)
    }
}

impl<Health: WorkerHealth> Review<'_, Health> {
    fn add_hot_keys(&self, view: CollectionId, generation: &Generation, hot_keys: &mut HotKeys) {
        for (route, hash) in self.loads.list_hot_keys(view, generation) {
            let hashes = hot_keys.entry(*route).or_default();
            if hashes.len() < MAX_HOT_KEY_COUNT {
                hashes.insert(*hash);
            }
        }
    }

    /// Returns the switch to the pending generation or the removal of the oldest one, if either is due.
    fn find_transition(&self, view: CollectionId, layout: &Layout) -> Option<LayoutChange> {
        if layout.get_pending().is_some_and(|pending| self.has_caught_up(view, pending, layout.get_current())) {
            metrics::counter!("tidemark_view_repartitionings_total").increment(1);
            return Some(LayoutChange::Switch);
        }
        let [oldest, successor, ..] = layout.list_generations() else { return None };
        let is_unread = self.oldest_read >= successor.created_at;
        let is_overloaded = self.find_upper(view, oldest) + MAX_RETIRING_LAG_MS < self.published;
        let has_ended = successor
            .valid_from
            .is_some_and(|switch_time| switch_time < self.published && self.is_archived(view, switch_time));
        (has_ended && (is_unread || is_overloaded)).then_some(LayoutChange::Retire)
    }

    /// Returns whether the archives of `view` and of its dependents are known to need no change before `timestamp`.
    fn is_archived(&self, view: CollectionId, timestamp: Timestamp) -> bool {
        let are_holds_known = self.compaction.get_index_since() > 0;
        are_holds_known && self.compaction.find_hold(HoldKind::Archive, view).is_none_or(|hold| hold >= timestamp)
    }

    /// Returns whether every replica of `pending` is about as far as `current`, so that the switch loses no redundancy.
    fn has_caught_up(&self, view: CollectionId, pending: &Generation, current: &Generation) -> bool {
        let required_upper = self.find_upper(view, current).saturating_sub(CATCH_UP_MARGIN_MS);
        pending.list_partitions(view).all(|(partition, nodes)| {
            !nodes.is_empty()
                && nodes.iter().all(|node| self.health.find_upper(partition, *node) >= Some(required_upper))
        })
    }

    /// Returns the upper of the slowest partition of `generation` on its best replica, as far as it is known to lag.
    fn find_upper(&self, view: CollectionId, generation: &Generation) -> Timestamp {
        let uppers = generation.list_partitions(view).map(|(partition, nodes)| {
            let uppers = nodes.iter().map(|node| self.health.find_lagging_upper(partition, *node));
            uppers.map(|upper| upper.unwrap_or(self.published)).max().unwrap_or(0)
        });
        uppers.fold(self.published, Ord::min)
    }
}
