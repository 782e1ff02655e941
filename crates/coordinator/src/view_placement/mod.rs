//! The placement of the hash ranges of views: pure functions from the metadata to the changes that it needs.
//!
//! A replica that answers reads is removed only after the remaining ones have caught up and have every held time, so
//! draining and rebalancing interrupt no read and no transaction. One that has stopped at the total memory limit of its
//! worker answers none, so it leaves as soon as it is surplus or another worker has more memory for it.

mod range;
mod rebalancing;
mod workers;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use tidemark_catalog::metadata::{Generation, Metadata};
use tidemark_protocol::operation::{Cause, Subject, WaitReason};
use tidemark_repr::{ClusterId, CollectionId, NodeId};
use tidemark_timeline::{Compaction, Lane};

pub(crate) use workers::ClusterWorkers;
pub use workers::count_awaited_replicas;

use crate::generations::{Repartition, Review, get_newest};
use crate::loads::{Period, ViewLoads};
use crate::node_loads::CoreUsage;
use crate::placement::{WorkerHealth, choose_worker, is_up, shares_lane};
use crate::reconciler::{Action, CostModel, Operation, Proposals, Replica};
use crate::worker_memory::RangeId;
use range::{Range, list_ranges};

/// Two loads are uneven if they differ by this fraction of the higher one, which exceeds the noise of the measurements.
const UNEVEN_DIVISOR: usize = 5;

/// What each worker holds, with the changes so far.
#[derive(Clone)]
struct Placer<'a> {
    metadata: &'a Metadata,
    compaction: &'a Compaction,
    /// The sum of the weights of each worker's replicas.
    loads: BTreeMap<NodeId, usize>,
    /// The same for generations that are being replaced. A new replica would hydrate slowly beside an overloaded one.
    outgoing_loads: BTreeMap<NodeId, usize>,
    range_counts: BTreeMap<NodeId, usize>,
    /// The number of ranges that a worker has of each generation with several.
    sibling_counts: BTreeMap<(u32, NodeId), usize>,
    /// The workers of the ranges that have been placed, by view, generation and index.
    new_replicas: BTreeMap<RangeId, Vec<NodeId>>,
    reports: &'a ViewLoads,
    /// The sustained usage of each worker's cores.
    cores: BTreeMap<NodeId, CoreUsage>,
    /// The replicas that running moves replace.
    replaced: &'a BTreeSet<(Subject, Replica)>,
    /// The memory that each worker has left for views, if that is known.
    free_bytes: BTreeMap<NodeId, u64>,
}

/// Proposes what brings every view closer to its cluster's replication factor, evens out the load, and places the
/// generations of `repartitions`. Running moves replace the replicas in `replaced`, and leave the workers `free_bytes`.
pub(crate) fn place_views(
    review: &Review<impl WorkerHealth>,
    mut repartitions: Vec<Repartition>,
    replaced: &BTreeSet<(Subject, Replica)>,
    free_bytes: BTreeMap<NodeId, u64>,
    proposals: &mut Proposals,
) {
    let Review { metadata, loads: reports, health, .. } = *review;
    let mut placer = Placer {
        metadata,
        compaction: review.compaction,
        loads: BTreeMap::new(),
        outgoing_loads: BTreeMap::new(),
        range_counts: BTreeMap::new(),
        sibling_counts: BTreeMap::new(),
        new_replicas: BTreeMap::new(),
        reports,
        cores: reports.nodes.compute_core_usage(metadata, Period::Sustained),
        replaced,
        free_bytes,
    };
    let mut ranges_by_cluster = BTreeMap::<ClusterId, Vec<Range>>::new();
    for item in metadata.catalog.list_stored_items() {
        let Some(layout) = metadata.layouts.get(&item.id) else { continue };
        for generation in layout.list_generations() {
            let item = metadata.catalog.find_generation_definition(item.id, generation).map_or(item, |(_, item)| item);
            for mut range in list_ranges(item, layout, generation, reports) {
                let is_outgoing = generation.id != get_newest(layout).id;
                let outgoing_weight = if is_outgoing { std::mem::take(&mut range.weight) } else { 0 };
                for node in range.get_replicas() {
                    *placer.outgoing_loads.entry(*node).or_default() += outgoing_weight;
                    placer.count_replica(&range, *node);
                }
                ranges_by_cluster.entry(range.view.cluster).or_default().push(range);
            }
        }
    }
    for (cluster, ranges) in ranges_by_cluster {
        placer.place_cluster(&ranges, &ClusterWorkers::for_cluster_id(metadata, cluster), health, proposals);
    }
    // Writers wait for the most expensive range, so its view is split first.
    repartitions.sort_by_cached_key(|Repartition { item, cause, .. }| {
        let costs =
            reports.find_range_costs(item.id, metadata.layouts[&item.id].get_current(), Period::Recent, |_| true);
        (*cause, Reverse(costs.into_iter().flatten().map(|cost| cost.millicores).max()))
    });
    proposals.operations.extend(repartitions.into_iter().filter_map(|repartition| {
        let is_throttling = review.throttling_views.contains(&repartition.item.id);
        Some((placer.place_generation(&repartition, is_throttling)?, Action::AddGeneration(repartition)))
    }));
}

/// Returns the operation for a `replica` of a `generation` of `view` that its worker builds already.
pub(crate) fn build_hydration(
    review: &Review<impl WorkerHealth>,
    view: CollectionId,
    generation: u32,
    (index, node): Replica,
) -> Option<Operation> {
    let (item, layout) = (review.metadata.catalog.get_stored_item(view)?, review.metadata.layouts.get(&view)?);
    let range = list_ranges(item, layout, layout.get_generation(generation)?, review.loads).into_iter().nth(index)?;
    let workers = ClusterWorkers::for_view(review.metadata, range.view)?;
    Some(range.build_operation(review.get_costs(), &workers, Cause::Hydration, &[node]))
}

impl Placer<'_> {
    fn get_load(&self, node: NodeId) -> usize {
        self.loads.get(&node).copied().unwrap_or(0)
    }

    fn count_siblings(&self, range: &Range, node: NodeId) -> usize {
        self.sibling_counts.get(&(range.generation.id, node)).copied().unwrap_or(0)
    }

    /// Lists the workers of the same range of the views that `range` reads.
    fn list_input_nodes(&self, range: &Range) -> Vec<NodeId> {
        let find_nodes = |view: &CollectionId| {
            let input = self.metadata.layouts.get(view)?.get_current();
            let is_aligned = input.get_range_count() == range.generation.get_range_count();
            is_aligned
                .then(|| self.new_replicas.get(&(*view, input.id, range.index)).unwrap_or(&input.replicas[range.index]))
        };
        range.item.dependencies.iter().filter_map(find_nodes).flatten().copied().collect()
    }

    fn count_replica(&mut self, range: &Range, node: NodeId) {
        *self.loads.entry(node).or_default() += range.weight;
        *self.range_counts.entry(node).or_default() += usize::from(range.weight > 0);
        if range.generation.get_range_count() > 1 {
            *self.sibling_counts.entry((range.generation.id, node)).or_default() += 1;
        }
    }

    /// Like [`Self::count_replica`], for a replica that `node` has not reported.
    fn count_new_replica(&mut self, range: &Range, node: NodeId) {
        self.count_replica(range, node);
        let required_bytes = range.required.state_bytes;
        self.free_bytes.entry(node).and_modify(|free_bytes| *free_bytes = free_bytes.saturating_sub(required_bytes));
    }

    fn get_costs(&self) -> CostModel<'_> {
        CostModel { metadata: self.metadata, loads: &self.reports.nodes }
    }

    /// Returns whether `node` is known to have less than `factor` times the size of `range` free.
    fn lacks_memory(&self, range: &Range, node: NodeId, factor: u64) -> bool {
        self.free_bytes.get(&node).is_some_and(|free_bytes| free_bytes / factor < range.required.state_bytes)
    }

    fn uncount_replica(&mut self, range: &Range, node: NodeId) {
        self.loads.entry(node).and_modify(|load| *load -= range.weight);
        self.range_counts.entry(node).and_modify(|count| *count -= usize::from(range.weight > 0));
        self.sibling_counts.entry((range.generation.id, node)).and_modify(|count| *count -= 1);
    }

    fn place_cluster(
        &mut self,
        ranges: &[Range],
        workers: &ClusterWorkers,
        health: &impl WorkerHealth,
        proposals: &mut Proposals,
    ) {
        let (mut movable, mut stopped, mut is_settled) = (Vec::new(), Vec::new(), true);
        for range in ranges {
            let current = range.get_replicas();
            let full_workers = range.list_full_workers(self.reports, health);
            if self.reports.memory.has_shortage(range.get_id()) {
                // Rebalancing must not take the memory for which the range has moved.
                is_settled &= !current.iter().any(|node| range.is_hydrating(*node, health));
            }
            let relocated = full_workers.iter().find_map(|node| self.relocate_replica(range, *node, workers));
            if relocated.is_none()
                && current.len() == workers.replica_count
                && workers.is_satisfied_by(self.metadata, current)
                && current.iter().all(|node| workers.nodes.contains(node))
            {
                let is_movable = full_workers.is_empty() && range.weight > 0 && range.generation.valid_from.is_some();
                movable.extend(is_movable.then_some(range));
                stopped.extend(full_workers.into_iter().map(|node| (range, node)));
                continue;
            }
            let cause = range.find_cause(self.metadata, workers, self.reports, health);
            let replicas = relocated.unwrap_or_else(|| self.place_range(range, cause, workers, health));
            // A replica that fits nowhere can wait for good, and must not keep the other ranges where they are.
            is_settled &= !self.propose_replicas(range, replicas, cause, workers, proposals);
        }
        for &(range, node) in &stopped {
            let cause = range.find_cause(self.metadata, workers, self.reports, health);
            let operation = range.build_operation(self.get_costs(), workers, cause, &[node]);
            proposals.operations.push((operation, Action::Wait((WaitReason::Memory, Some(node)))));
        }
        if is_settled {
            // These moves may not start, so later placements do not count on them.
            self.clone().rebalance_cluster(movable, &stopped, workers, proposals);
        }
    }

    /// Proposes to give `range` these `replicas`. Returns false if a new one has to wait for memory.
    fn propose_replicas(
        &mut self,
        range: &Range,
        replicas: Vec<NodeId>,
        cause: Cause,
        workers: &ClusterWorkers,
        proposals: &mut Proposals,
    ) -> bool {
        let current = range.get_replicas();
        let (staying, added): (Vec<NodeId>, Vec<NodeId>) = replicas.iter().partition(|node| current.contains(node));
        // The size of a range without a replica cannot be measured again, so it is placed and its worker's limit decides.
        let full_worker =
            added.iter().copied().find(|node| cause > Cause::LostLastReplica && self.lacks_memory(range, *node, 1));
        // A lost replica stays while its rebuild waits for cores, because its worker may return with the state.
        let removes_replicas = (added.is_empty() || full_worker.is_some()) && staying != current;
        proposals.changes.extend(removes_replicas.then(|| range.build_change(staying)));
        if !added.is_empty() {
            let operation = range.build_operation(self.get_costs(), workers, cause, &added);
            let change = range.build_change(replicas.clone());
            // A pending generation needs all its ranges, whereas one that serves gains from each.
            match range.generation.valid_from {
                None => proposals.merge_operation(operation, change),
                Some(_) => proposals.operations.push((operation, Action::Change(vec![change]))),
            }
        }
        if full_worker.is_none() {
            added.iter().for_each(|node| self.count_new_replica(range, *node));
            self.new_replicas.insert(range.get_id(), replicas);
        }
        full_worker.is_none()
    }

    /// Returns the replicas of `range` without the one on `source`, if that is surplus or another worker may fit it.
    fn relocate_replica(&mut self, range: &Range, source: NodeId, workers: &ClusterWorkers) -> Option<Vec<NodeId>> {
        let mut replicas: Vec<_> = range.get_replicas().iter().copied().filter(|node| *node != source).collect();
        let kept: Vec<_> = replicas.iter().copied().filter(|node| workers.nodes.contains(node)).collect();
        if !workers.is_satisfied_by(self.metadata, &kept) {
            let candidates = workers.nodes.iter().filter(|node| {
                !range.get_replicas().contains(node)
                    && !self.lacks_memory(range, **node, 1)
                    && workers.is_satisfied_by(self.metadata, &[&kept[..], &[**node]].concat())
            });
            let (_, target) = candidates.filter_map(|node| Some((*self.free_bytes.get(node)?, *node))).max()?;
            replicas.push(target);
        }
        self.uncount_replica(range, source);
        Some(replicas)
    }

    /// Chooses the worker for a replica of `range` beside those on `kept`. It lacks memory only if all that would help do.
    fn choose_replica(&self, range: &Range, kept: &[NodeId], workers: &ClusterWorkers) -> Option<NodeId> {
        let input_nodes = self.list_input_nodes(range);
        let rank_node = |node: NodeId| {
            // A view joins an input on a somewhat busier worker, which saves a hop per cut.
            let is_remote = !input_nodes.contains(&node);
            let load = self.get_load(node) + self.outgoing_loads.get(&node).copied().unwrap_or(0);
            let load = load + usize::from(is_remote) * range.weight.max(load / UNEVEN_DIVISOR);
            (self.count_siblings(range, node), load, is_remote)
        };
        let is_useful = |node| {
            kept.len() + 1 < workers.replica_count || workers.is_satisfied_by(self.metadata, &[kept, &[node]].concat())
        };
        let fitting =
            workers.nodes.iter().copied().filter(|node| !self.lacks_memory(range, *node, 1) && is_useful(*node));
        [&fitting.collect(), &workers.nodes]
            .into_iter()
            .find_map(|nodes: &Vec<NodeId>| choose_worker(self.metadata, nodes, kept, rank_node))
    }

    /// Adds workers to `kept` until they suffice for `range`, or there is none left.
    fn complete_replicas(&self, range: &Range, kept: &mut Vec<NodeId>, workers: &ClusterWorkers) {
        while !workers.is_satisfied_by(self.metadata, kept)
            && let Some(node) = self.choose_replica(range, kept, workers)
        {
            kept.push(node);
        }
    }

    /// Returns the next replicas of `range`. While one of them runs, at most one is new.
    fn place_range(
        &mut self,
        range: &Range,
        cause: Cause,
        workers: &ClusterWorkers,
        health: &impl WorkerHealth,
    ) -> Vec<NodeId> {
        let (metadata, current) = (self.metadata, range.get_replicas());
        let (mut kept, mut leaving): (Vec<NodeId>, Vec<NodeId>) =
            current.iter().partition(|node| workers.nodes.contains(node));
        let max_count = if cause > Cause::LostLastReplica { kept.len() + 1 } else { usize::MAX };
        self.complete_replicas(range, &mut kept, workers);
        if !workers.is_satisfied_by(metadata, &kept) {
            return current.to_vec();
        }
        kept.truncate(max_count);
        // A view that has stopped everywhere never catches up, and no replica of it has anything to hand over.
        let is_stopped = current.iter().all(|node| range.is_stopped(*node, health));
        if kept.iter().all(|node| current.contains(node) && (is_stopped || range.has_caught_up(*node, health))) {
            leaving.clear();
            while kept.len() > workers.replica_count {
                // Among equally loaded workers the oldest replica leaves, which completes the move of an earlier leader.
                let rank_surplus = |node: NodeId| {
                    let is_replaced = self.replaced.contains(&(range.get_subject(), (range.index, node)));
                    let others = Vec::from_iter(kept.iter().copied().filter(|other| *other != node));
                    (
                        workers.is_satisfied_by(metadata, &others),
                        shares_lane(metadata, &kept, node),
                        is_replaced,
                        self.count_siblings(range, node),
                        self.get_load(node),
                    )
                };
                let index = (0..kept.len()).rev().max_by_key(|index| rank_surplus(kept[*index])).unwrap_or(0);
                self.uncount_replica(range, kept.remove(index));
            }
        }
        // A replica that answers no read has nothing to hand over, however long its successors take.
        let has_successors = kept.iter().all(|node| current.contains(node));
        leaving.retain(|node| is_up(metadata, *node) && !range.is_stopped(*node, health));
        leaving.retain(|node| !has_successors || range.is_readable(*node, health, self.compaction));
        [leaving, kept].concat()
    }

    /// Returns the operation that starts the generation of `repartition`. Unless the view is overloaded, it builds only
    /// the first lane, but needs the memory and the steady CPU time of both, so that it can be completed.
    fn place_generation(
        &mut self,
        Repartition { item, shape, cause }: &Repartition,
        is_throttling: bool,
    ) -> Option<Operation> {
        let (metadata, view) = (self.metadata, item.as_materialized_view()?);
        let (layout, workers) = (metadata.layouts.get(&item.id)?, ClusterWorkers::for_view(metadata, view)?);
        let replicas = vec![Vec::new(); shape.range_count as usize];
        let id = metadata.last_generation + 1;
        let generation = Generation { id, valid_from: None, plan: None, replicas, ..layout.get_current().clone() };
        self.sibling_counts.retain(|(generation, _), _| *generation != id);
        let (ranges, mut replicas) = (list_ranges(item, layout, &generation, self.reports), Vec::new());
        for range in &ranges {
            let mut nodes = Vec::new();
            self.complete_replicas(range, &mut nodes, &workers);
            nodes.iter().for_each(|node| self.count_new_replica(range, *node));
            replicas.extend(nodes.into_iter().map(|node| (range.index, node)));
        }
        let is_first =
            |node| !workers.has_lanes || *cause == Cause::Overload || metadata.get_lane(node) == Some(Lane::First);
        let targets: Vec<Replica> = replicas.iter().copied().filter(|(_, node)| is_first(*node)).collect();
        let nodes: Vec<NodeId> = targets.iter().map(|(_, node)| *node).collect();
        let mut demands = self.get_costs().estimate_snapshots(view, shape.range_count, &nodes);
        for (index, node) in replicas {
            *demands.entry(node).or_default() += ranges[index].get_steady_demand();
        }
        for range in list_ranges(item, layout, layout.get_current(), self.reports) {
            for node in range.get_replicas() {
                // However much an overloaded range needs, it has had one thread.
                demands.entry(*node).or_default().replaced_millicores += range.required.millicores.min(1000);
            }
        }
        let lanes = workers.list_lanes(metadata, &nodes);
        let applies_option = view.partition_count.is_some_and(|count| count != get_newest(layout).get_range_count());
        // The overload may never end without a user's `PARTITIONS`.
        let is_bottleneck = !applies_option && (is_throttling || *cause == Cause::Overload);
        let costs = self.reports.find_range_costs(item.id, layout.get_current(), Period::Recent, |_| true);
        let percents = costs.into_iter().flatten().map(|cost| cost.millicores / 10);
        Some(Operation {
            subject: Subject::View(item.id, id),
            cause: *cause,
            bottleneck_percent: percents.max().filter(|_| is_bottleneck),
            targets,
            replaced: None,
            lanes,
            demands,
        })
    }
}
