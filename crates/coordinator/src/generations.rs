//! The life of the generations of views: when one is added, when it takes over, and when its predecessor is removed.
//!
//! The current generation serves until the next one has caught up, and for as long afterwards as reads can need a time
//! before the next one's snapshot. So repartitioning interrupts no read and no subscription.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidemark_catalog::metadata::{Generation, Layout, LayoutChange, Metadata, MetadataChange};
use tidemark_catalog::{
    HotKeys, Item, MAX_PARTITION_COUNT, MaterializedView, PhysicalPlan, StagedView, StagingOp, count_message_bytes,
};
use tidemark_protocol::load::SATURATED_PERCENT;
use tidemark_protocol::operation::Cause;
use tidemark_repr::{CollectionId, PartitionId, Stage, Timestamp};
use tidemark_timeline::{Compaction, FrontierMerger, HoldKind};

use crate::loads::{Period, ViewLoads};
use crate::partition_count::{CountPolicy, choose_first_count, is_skewed};
use crate::placement::{CATCH_UP_MARGIN_MS, WorkerHealth};
use crate::reconciler::CostModel;
use crate::replacements::build_staging_change;
use crate::stage_planning::{PlanQueue, PlanRequest};
use crate::view_placement::ClusterWorkers;

/// The size of the stages of all views, which every node receives with the catalog. Usual stages take a few KB.
pub(crate) const MAX_TOTAL_STAGE_BYTES: usize = 64 << 20;
/// Each generation costs as much as the view, so a further one waits until the oldest is removed. The one that
/// starts an archive is exempt, because the others are not removed before that archive has passed them.
const MAX_GENERATION_COUNT: usize = 3;
/// Generations of this total size may be this many, so that repeated replacements need not wait for the default history.
const MAX_SMALL_LAYOUT_BYTES: u64 = 16 << 20;
const MAX_SMALL_GENERATION_COUNT: usize = 16;
/// A range that needs this much is at the limit of its one thread.
const OVERLOAD_MILLICORES: u64 = 900;
/// Every row of a route is compared with its hot keys. Few keys can each have a large share of a partition.
const MAX_HOT_KEY_COUNT: usize = MAX_PARTITION_COUNT as usize;
/// A generation that is this far behind is overloaded, and answers no read in time.
pub(crate) const OVERLOAD_LAG_MS: u64 = 2_000;

/// What one review decides from.
pub(crate) struct Review<'a, Health> {
    pub metadata: &'a Metadata,
    pub health: &'a Health,
    pub loads: &'a ViewLoads,
    pub compaction: &'a Compaction,
    pub frontiers: &'a FrontierMerger,
    /// The views for which writers wait.
    pub throttling_views: &'a BTreeSet<CollectionId>,
    /// The number of replicas of a new log.
    pub log_replica_count: usize,
    pub last_cut: Timestamp,
    /// No transaction and no read of the default history has an earlier timestamp.
    pub oldest_read: Timestamp,
    pub published: Timestamp,
    pub now_ms: u64,
}

/// How a generation splits its view.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Shape {
    pub range_count: u32,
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

/// A generation that a view should get once the reconciler admits it.
pub(crate) struct Repartition {
    pub item: Arc<Item>,
    pub shape: Shape,
    pub cause: Cause,
}

fn find_max_range_count(metadata: &Metadata, view: &MaterializedView) -> Option<u32> {
    Some(ClusterWorkers::for_view(metadata, view)?.count_workers_per_replica().min(MAX_PARTITION_COUNT))
}

/// Returns the number of ranges with which the new `view` starts: its option, or else what its inputs suggest.
pub(crate) fn choose_first_range_count(costs: CostModel, view: &MaterializedView) -> u32 {
    let estimate_count = |max_count| choose_first_count(costs.estimate_view_cost(view), max_count);
    view.partition_count.unwrap_or_else(|| find_max_range_count(costs.metadata, view).map_or(1, estimate_count))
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
    /// The version of the view that the planner could not split.
    unsplittable_version: Option<PlanningVersion>,
}

/// The `RETAIN HISTORY` duration of a view, and the revision numbers of it and of its inputs.
type PlanningVersion = (u64, Vec<u32>);

fn build_planning_version(metadata: &Metadata, item: &Item) -> PlanningVersion {
    let inputs = item.list_plan_inputs().into_iter().filter_map(|id| metadata.catalog.get_item(id));
    (item.get_retain_history_ms(), inputs.map(|input| input.revision.number).chain([item.revision.number]).collect())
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
    /// Returns the next change of each view's layout that needs one now, and the generations that can wait.
    pub(crate) fn review_layouts(
        &mut self,
        review: &Review<impl WorkerHealth>,
    ) -> (Vec<MetadataChange>, Vec<Repartition>) {
        let metadata = review.metadata;
        self.plans.start_review(review.now_ms);
        self.stage_bytes = None;
        self.views.retain(|view, _| metadata.catalog.get_item(*view).is_some());
        let dropped = metadata.layouts.keys().filter(|view| metadata.catalog.get_stored_item(**view).is_none());
        let mut changes: Vec<_> = dropped.map(|view| MetadataChange::ChangeLayout(*view, LayoutChange::Drop)).collect();
        let (mut repartitions, mut last_generation) = (Vec::new(), metadata.last_generation);
        for item in metadata.catalog.list_items() {
            let Some(view) = item.as_materialized_view() else { continue };
            let layout = metadata.layouts.get(&item.id);
            if let Some((layout, staged)) = layout.zip(metadata.catalog.get_staged_view(item.id))
                && !needs_one_output(item, layout.get_current())
            {
                changes.extend(self.advance_staging(staged, layout, review, &mut last_generation).unwrap_or_default());
                continue;
            }
            let shape = match layout.map(|layout| (layout, self.find_next_shape(item, layout, review))) {
                None => {
                    Shape { range_count: choose_first_range_count(review.get_costs(), view), hot_keys: HotKeys::new() }
                }
                // Retained history starts with the first generation that has one output, so that cannot wait for a later cut.
                Some((layout, Some(shape))) if needs_one_output(item, get_newest(layout)) => shape,
                Some((layout, shape)) => {
                    if let Some(change) = review.find_transition(item, layout) {
                        changes.push(MetadataChange::ChangeLayout(item.id, change));
                    } else if let Some(shape) = shape {
                        let cause = review.find_cause(item, get_newest(layout), &shape);
                        repartitions.push(Repartition { item: item.clone(), shape, cause });
                    }
                    continue;
                }
            };
            let plan = self.take_stages(metadata, item, &shape);
            // The only partition of a view that has never been split has the identifier of the view itself.
            let needs_id = layout.is_some() || plan.is_some();
            last_generation += u32::from(needs_id);
            changes.push(build_addition(item, if needs_id { last_generation } else { 0 }, &shape, plan));
        }
        (changes, repartitions)
    }

    /// Returns the next changes towards a generation that has caught up with the `staged` definition. As for a new view, a
    /// session waits for it, so it starts without waiting for spare capacity.
    fn advance_staging(
        &mut self,
        staged: &StagedView,
        layout: &Layout,
        review: &Review<impl WorkerHealth>,
        last_generation: &mut u32,
    ) -> Option<Vec<MetadataChange>> {
        let (item, token, current) = (&staged.item, staged.token, layout.get_current());
        let change_layout = |change| MetadataChange::ChangeLayout(item.id, change);
        if let Some(pending) = layout.get_pending().filter(|pending| pending.is_staged()) {
            let is_ready = staged.outcome.is_none()
                && (review.has_caught_up(item, pending, current) || review.waits_for_stalled_view(staged, layout));
            let outcome =
                is_ready.then(|| build_staging_change(StagingOp::SetOutcome { token, id: item.id, outcome: Ok(()) }));
            return Some(
                outcome.into_iter().chain(review.find_retirement(item.id, layout).map(change_layout)).collect(),
            );
        }
        if !review.has_room_for_replacement(item.id, layout) {
            return review.may_retire_early(item.id, layout).then(|| vec![change_layout(LayoutChange::Retire)]);
        }
        let range_count = review.choose_replacement_range_count(item, current)?;
        let shape = Shape { range_count, hot_keys: HotKeys::new() };
        let mut plan = None;
        if range_count > 1 {
            let request = PlanRequest {
                catalog: staged.build_input_catalog().into(),
                item: item.clone(),
                hot_keys: HotKeys::new(),
            };
            plan = self
                .plans
                .take_or_request(request)?
                .plan
                .filter(|plan| self.reserve_stage_bytes(review.metadata, plan));
        }
        *last_generation += 1;
        Some(vec![build_addition(item, *last_generation, &shape, plan), change_layout(LayoutChange::Stage(token))])
    }

    /// Returns the change that adds `generation` for the definition `item`, which this cut commits without a staged one.
    pub(crate) fn add_unstaged_generation(
        &mut self,
        review: &Review<impl WorkerHealth>,
        item: &Arc<Item>,
        generation: u32,
    ) -> MetadataChange {
        let metadata = review.metadata;
        let range_count = review.choose_replacement_range_count(item, metadata.layouts[&item.id].get_current());
        let shape = Shape { range_count: range_count.unwrap_or(1), hot_keys: HotKeys::new() };
        let request = PlanRequest { catalog: metadata.catalog.clone(), item: item.clone(), hot_keys: HotKeys::new() };
        let result = (shape.range_count > 1).then(|| self.plans.take_or_request(request)).flatten();
        let plan = result.and_then(|result| result.plan).filter(|plan| self.reserve_stage_bytes(metadata, plan));
        build_addition(item, generation, &shape, plan)
    }

    /// Returns the change that adds the generation of `repartition` to `metadata`, or else requests its stages.
    pub(crate) fn take_generation(&mut self, metadata: &Metadata, repartition: &Repartition) -> Option<MetadataChange> {
        let Repartition { item, shape, .. } = repartition;
        let plan = self.take_stages(metadata, item, shape);
        (plan.is_some() || shape.range_count == 1)
            .then(|| build_addition(item, metadata.last_generation + 1, shape, plan))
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
        self.views.entry(item.id).or_default().unsplittable_version =
            plan.is_none().then(|| build_planning_version(metadata, item));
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
            let max_count = find_max_range_count(review.metadata, view)?;
            shape.range_count = state.count_policy.choose_count(&costs, max_count, review.now_ms);
            if is_skewed(&costs) {
                review.add_hot_keys(item.id, newest, &mut shape.hot_keys);
            }
        }
        shape.range_count = view.partition_count.unwrap_or(shape.range_count);
        let has_idle_ranges = newest.plan.is_none() && newest.get_range_count() > 1;
        let must_replace = has_idle_ranges || needs_one_output(item, newest);
        let is_current = |version: &PlanningVersion| *version == build_planning_version(review.metadata, item);
        if shape.range_count > 1 && state.unsplittable_version.as_ref().is_some_and(is_current) {
            return must_replace.then(|| Shape { range_count: 1, hot_keys: HotKeys::new() });
        }
        (must_replace || shape != Shape::from_generation(newest)).then_some(shape)
    }
}

fn build_addition(item: &Item, generation: u32, shape: &Shape, plan: Option<Arc<PhysicalPlan>>) -> MetadataChange {
    let range_count = if plan.is_some() { shape.range_count } else { 1 };
    if generation > 0 {
        tracing::info!(view = %item.name, range_count, "adding a generation of the view");
    }
    MetadataChange::ChangeLayout(item.id, LayoutChange::Add { generation, range_count, plan })
}

impl<Health: WorkerHealth> Review<'_, Health> {
    pub(crate) fn get_costs(&self) -> CostModel<'_> {
        CostModel { metadata: self.metadata, loads: &self.loads.nodes }
    }

    /// Returns the number of ranges for the definition `item`, which replaces that of the `current` generation.
    fn choose_replacement_range_count(&self, item: &Item, current: &Generation) -> Option<u32> {
        let view = item.as_materialized_view()?;
        let current_count = current.get_range_count().min(find_max_range_count(self.metadata, view)?);
        Some(view.partition_count.unwrap_or(choose_first_range_count(self.get_costs(), view).max(current_count)))
    }

    /// Returns whether a staged generation may join those of `layout`.
    fn has_room_for_replacement(&self, view: CollectionId, layout: &Layout) -> bool {
        let valid = layout.list_generations().iter().filter(|generation| generation.valid_from.is_some());
        let find_bytes = |generation| self.loads.find_state_bytes(view, generation);
        match valid.clone().count() {
            ..MAX_GENERATION_COUNT => true,
            MAX_SMALL_GENERATION_COUNT.. => false,
            _ => valid.map(find_bytes).sum::<Option<u64>>().is_some_and(|bytes| bytes <= MAX_SMALL_LAYOUT_BYTES),
        }
    }

    /// Returns whether the oldest generation may go before the transactions and holds of its times. Its successor computes
    /// those, but not the default history.
    fn may_retire_early(&self, view: CollectionId, layout: &Layout) -> bool {
        let [oldest, Generation { valid_from: Some(switch_time), .. }, ..] = layout.list_generations() else {
            return false;
        };
        let mut holds = self.compaction.list_interval_holds(PartitionId::new(view, 0));
        let has_expired = holds.any(|hold| hold.kind == HoldKind::Default && hold.timestamp >= *switch_time);
        self.find_retirement(view, layout).is_some()
            || has_expired && (self.is_archived(view, *switch_time) || self.may_leave_replay(view, oldest))
    }

    /// Returns whether a successor may compute the unarchived times of `generation`. It runs a former definition as one
    /// partition, which a split view can be too large for.
    fn may_leave_replay(&self, view: CollectionId, generation: &Generation) -> bool {
        generation.plan.is_none() || self.has_stopped(view, generation)
    }

    /// Returns why the view `item` should have `shape` in place of its `newest` generation.
    fn find_cause(&self, item: &Item, newest: &Generation, shape: &Shape) -> Cause {
        let is_fixed = item.as_materialized_view().is_some_and(|view| view.partition_count.is_some());
        let range_count = Shape::from_generation(newest).range_count;
        let costs = self.loads.find_range_costs(item.id, newest, Period::Recent, |_| true).unwrap_or_default();
        // A cheaper view is behind because its inputs or its worker are, and snapshots would add to their load.
        let is_behind = self.is_behind(item.id, newest)
            || self.throttling_views.contains(&item.id)
            || self.loads.get_utilization_percent(item.id, newest, |_, _| true) >= SATURATED_PERCENT;
        let min_millicores = if is_behind { OVERLOAD_MILLICORES / 2 } else { OVERLOAD_MILLICORES };
        let is_overloaded = costs.iter().any(|cost| cost.millicores >= min_millicores);
        if is_overloaded && shape.range_count >= range_count {
            Cause::Overload
        } else if is_fixed && shape.range_count != range_count {
            Cause::PartitionsOption
        } else if shape.range_count < range_count {
            Cause::LowCost
        } else {
            Cause::HighCost
        }
    }

    fn is_behind(&self, view: CollectionId, generation: &Generation) -> bool {
        self.find_upper(view, generation) + OVERLOAD_LAG_MS < self.published
    }

    fn add_hot_keys(&self, view: CollectionId, generation: &Generation, hot_keys: &mut HotKeys) {
        for (route, hash) in self.loads.list_hot_keys(view, generation) {
            let hashes = hot_keys.entry(*route).or_default();
            if hashes.len() < MAX_HOT_KEY_COUNT {
                hashes.insert(*hash);
            }
        }
    }

    /// Returns the switch to the pending generation or the removal of the oldest one, if either is due.
    fn find_transition(&self, item: &Item, layout: &Layout) -> Option<LayoutChange> {
        let view = item.id;
        if layout.get_pending().is_some_and(|pending| self.has_caught_up(item, pending, layout.get_current())) {
            metrics::counter!("tidemark_view_repartitionings_total").increment(1);
            return Some(LayoutChange::Switch);
        }
        self.find_retirement(view, layout)
    }

    /// Returns whether `generation` has a former definition that reads a collection that is not stored.
    fn has_missing_input(&self, view: CollectionId, generation: &Generation) -> bool {
        let catalog = &self.metadata.catalog;
        let definition = catalog.find_generation_definition(view, generation);
        definition.is_some_and(|(end, item)| end.is_some() && catalog.has_missing_input(item))
    }

    fn find_retirement(&self, view: CollectionId, layout: &Layout) -> Option<LayoutChange> {
        let [oldest, successor, ..] = layout.list_generations() else { return None };
        // The partitions of a generation start at any time up to the switch.
        let is_unread = successor.valid_from.is_some_and(|switch_time| self.oldest_read >= switch_time);
        // A former definition need never reach the switch.
        let end = self.metadata.catalog.find_generation_definition(view, oldest).and_then(|(end, _)| end);
        let is_replaced = end.is_some();
        // A generation without its input never hydrates, and blocks its readers. Only the oldest one can be removed.
        let has_missing_input = |generation| self.has_missing_input(view, generation);
        if successor.valid_from.is_some_and(|switch_time| switch_time < self.published)
            && (has_missing_input(oldest)
                || self.may_leave_replay(view, oldest) && layout.list_generations().iter().any(has_missing_input))
        {
            return Some(LayoutChange::Retire);
        }
        let is_overloaded = self.is_behind(view, oldest) || is_replaced && self.has_stopped(view, oldest);
        // Only this generation can show that its definition is to be abandoned.
        if is_replaced && self.is_in_first_hydration(view, oldest) && !self.is_stalled(view, oldest)
            || end.is_some_and(|end| self.is_awaited(view, oldest, end))
        {
            return None;
        }
        let is_skipped = is_replaced && is_overloaded && self.may_leave_replay(view, oldest);
        let has_ended = successor.valid_from.is_some_and(|switch_time| {
            switch_time < self.published && (self.is_archived(view, switch_time) || is_skipped)
        });
        (has_ended && (is_unread || is_overloaded)).then_some(LayoutChange::Retire)
    }

    /// Returns whether the archives of `view` and of its dependents are known to need no change before `timestamp`.
    fn is_archived(&self, view: CollectionId, timestamp: Timestamp) -> bool {
        let are_holds_known = self.compaction.get_index_since() > 0;
        are_holds_known && self.compaction.find_hold(HoldKind::Archive, view).is_none_or(|hold| hold >= timestamp)
    }

    /// Returns whether `pending` has all its replicas and each is about as far as `current`, so that the switch loses no redundancy.
    fn has_caught_up(&self, item: &Item, pending: &Generation, current: &Generation) -> bool {
        let workers = item.as_materialized_view().and_then(|view| ClusterWorkers::for_view(self.metadata, view));
        let view = item.id;
        let required_upper = self.find_upper(view, current).saturating_sub(CATCH_UP_MARGIN_MS);
        pending.list_partitions(view).all(|(partition, nodes)| {
            !nodes.is_empty()
                && workers.as_ref().is_none_or(|workers| nodes.len() >= workers.replica_count)
                && nodes.iter().all(|node| self.health.find_upper(partition, *node) >= Some(required_upper))
        })
    }

    /// Returns the upper of the slowest partition of `generation` on its best replica, as far as it is known to lag.
    pub(crate) fn find_upper(&self, view: CollectionId, generation: &Generation) -> Timestamp {
        let uppers = generation.list_partitions(view).map(|(partition, nodes)| {
            let uppers = nodes.iter().map(|node| self.health.find_lagging_upper(partition, *node));
            uppers.map(|upper| upper.unwrap_or(self.published)).max().unwrap_or(0)
        });
        uppers.fold(self.published, Ord::min)
    }
}
