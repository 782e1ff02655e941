//! The placement of the hash ranges of views: pure functions from the metadata to the changes that it needs.
//!
//! A replica that answers reads is removed only after the remaining ones have caught up and have every held time, so
//! draining and rebalancing interrupt no read and no transaction. One that has stopped at the total memory limit of its
//! worker answers none, so it leaves as soon as it is surplus or another worker has more memory for it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use tidemark_catalog::metadata::{Generation, Layout, LayoutChange, Metadata, MetadataChange, NodeDescriptor, Role};
use tidemark_catalog::{Cluster, Item};
use tidemark_repr::{ClusterId, CollectionId, NodeId, PartitionId};
use tidemark_timeline::Lane;

use crate::loads::{Cost, Period, ViewLoads};
use crate::placement::{WorkerHealth, choose_worker, is_eligible, is_up, shares_lane};
use crate::worker_memory::{RangeId, WorkerMemory};

/// The unit of weights and loads. Machines have about 4 GiB per core.
const UNIT_COST: Cost = Cost { millicores: 1, state_bytes: 4 << 20 };
/// What every range weighs beyond its measured cost: its streams, and the advance of its upper at each cut.
const BASE_WEIGHT: usize = 4;
/// Two loads are uneven if they differ by this fraction of the higher one, which exceeds the noise of the measurements.
const UNEVEN_DIVISOR: usize = 5;
/// A move costs a snapshot of the inputs, so a smaller difference is left alone unless the numbers of ranges explain it.
const MIN_UNEVEN_LOAD: usize = 60;
/// At least this many ranges move at once to even out one cluster, and up to one for each pair of workers.
const MIN_CONCURRENT_MOVES: usize = 4;
/// A running range moves only to a worker with this many times its size free, so that no move fills a worker.
const MOVE_HEADROOM_FACTOR: u64 = 2;

/// One hash range of one generation of a view. Its partitions, one per stage, have the same workers.
struct Range<'a> {
    item: &'a Item,
    generation: &'a Generation,
    index: usize,
    /// The load of one replica. It is 0 if the generation is about to be replaced.
    weight: usize,
}

impl Range<'_> {
    fn get_id(&self) -> RangeId {
        (self.item.id, self.generation.id, self.index)
    }

    fn get_replicas(&self) -> &[NodeId] {
        &self.generation.replicas[self.index]
    }

    fn list_partitions(&self) -> impl Iterator<Item = PartitionId> {
        let partitions = self.generation.list_partitions(self.item.id).map(|(partition, _)| partition);
        partitions.filter(|id| id.index as usize == self.index)
    }

    fn has_caught_up(&self, node: NodeId, health: &impl WorkerHealth) -> bool {
        self.list_partitions().all(|id| health.has_caught_up(id, node))
    }

    fn is_stopped(&self, node: NodeId, health: &impl WorkerHealth) -> bool {
        self.list_partitions().any(|id| health.is_stopped(id, node))
    }

    fn is_hydrating(&self, node: NodeId, health: &impl WorkerHealth) -> bool {
        !self.is_stopped(node, health) && self.list_partitions().any(|id| health.find_upper(id, node).is_none())
    }

    fn build_change(&self, nodes: Vec<NodeId>) -> MetadataChange {
        let change = LayoutChange::SetReplicas { generation: self.generation.id, index: self.index as u32, nodes };
        MetadataChange::ChangeLayout(self.item.id, change)
    }
}

/// The eligible workers of one cluster.
pub(crate) struct ClusterWorkers {
    nodes: Vec<NodeId>,
    replica_count: usize,
    /// Whether each range needs a replica in both lanes.
    has_lanes: bool,
}

impl ClusterWorkers {
    /// A cluster without workers of its own, or with only draining ones, shares all compute workers.
    pub(crate) fn new(metadata: &Metadata, cluster: &Cluster) -> Self {
        let is_member = |node: &NodeDescriptor| node.cluster.as_ref() == Some(&cluster.name) && !node.is_draining;
        let workers = metadata.list_nodes(Role::Compute);
        let is_shared = !workers.clone().any(is_member);
        let nodes: Vec<_> =
            workers.filter(|node| is_shared || is_member(node)).filter(is_eligible).map(|node| node.id).collect();
        let replica_count = (cluster.replication_factor as usize).min(nodes.len().max(1));
        Self { has_lanes: replica_count > 1 && spans_lanes(metadata, &nodes), nodes, replica_count }
    }

    /// Returns the most ranges of one view that have all their replicas on different workers.
    pub(crate) fn count_workers_per_replica(&self) -> u32 {
        (self.nodes.len() / self.replica_count.max(1)) as u32
    }

    /// Lists the sets of workers among which a replica can move.
    fn list_groups(&self, metadata: &Metadata) -> Vec<Vec<NodeId>> {
        let list_members =
            |lane| self.nodes.iter().copied().filter(|node| metadata.get_lane(*node) == Some(lane)).collect();
        if self.has_lanes { Lane::ALL.map(list_members).into() } else { vec![self.nodes.clone()] }
    }

    fn is_satisfied_by(&self, metadata: &Metadata, replicas: &[NodeId]) -> bool {
        replicas.len() >= self.replica_count && (!self.has_lanes || spans_lanes(metadata, replicas))
    }
}

/// Returns whether `nodes` include both lanes.
fn spans_lanes(metadata: &Metadata, nodes: &[NodeId]) -> bool {
    Lane::ALL.iter().all(|lane| nodes.iter().any(|node| metadata.get_lane(*node) == Some(*lane)))
}

/// What each worker holds, with the changes so far.
struct Placer<'a> {
    metadata: &'a Metadata,
    /// The sum of the weights of each worker's replicas.
    loads: BTreeMap<NodeId, usize>,
    /// The same for generations that are being replaced. A new replica would hydrate slowly beside an overloaded one.
    outgoing_loads: BTreeMap<NodeId, usize>,
    range_counts: BTreeMap<NodeId, usize>,
    /// The number of ranges that a worker has of each generation with several.
    sibling_counts: BTreeMap<(u32, NodeId), usize>,
    /// The workers of the ranges that have been placed, by view, generation and index.
    new_replicas: BTreeMap<RangeId, Vec<NodeId>>,
    memory: &'a WorkerMemory,
    /// The memory that each worker has left for views, if that is known.
    free_bytes: BTreeMap<NodeId, u64>,
}

/// Returns the weight of each range of `generation`. Until it is measured, its ranges share the cost of a predecessor.
fn list_weights(item: &Item, layout: &Layout, generation: &Generation, loads: &ViewLoads) -> Vec<usize> {
    let range_count = generation.replicas.len();
    let count_units = |cost: Cost| cost.divide_by(UNIT_COST) as usize;
    if let Some(costs) = loads.find_range_costs(item.id, generation, Period::Sustained, |_| true) {
        return costs.into_iter().map(|cost| BASE_WEIGHT + count_units(cost)).collect();
    }
    let find_costs = |generation| loads.find_range_costs(item.id, generation, Period::Recent, |_| true);
    let total = layout.list_generations().iter().rev().find_map(find_costs).into_iter().flatten().sum();
    vec![BASE_WEIGHT + count_units(total) / range_count; range_count]
}

/// Returns the changes that bring every view closer to its cluster's replication factor, and even out the load.
pub(crate) fn place_views(metadata: &Metadata, loads: &ViewLoads, health: &impl WorkerHealth) -> Vec<MetadataChange> {
    let mut placer = Placer {
        metadata,
        loads: BTreeMap::new(),
        outgoing_loads: BTreeMap::new(),
        range_counts: BTreeMap::new(),
        sibling_counts: BTreeMap::new(),
        new_replicas: BTreeMap::new(),
        memory: &loads.memory,
        free_bytes: loads.memory.list_free_bytes(),
    };
    let mut ranges_by_cluster = BTreeMap::<ClusterId, Vec<Range>>::new();
    for item in metadata.catalog.list_items() {
        let (Some(view), Some(layout)) = (item.as_materialized_view(), metadata.layouts.get(&item.id)) else {
            continue;
        };
        let newest = layout.get_pending().unwrap_or(layout.get_current());
        for generation in layout.list_generations() {
            for (index, weight) in list_weights(item, layout, generation, loads).into_iter().enumerate() {
                let range =
                    Range { item, generation, index, weight: if generation.id == newest.id { weight } else { 0 } };
                for node in range.get_replicas() {
                    *placer.outgoing_loads.entry(*node).or_default() += weight - range.weight;
                }
                range.get_replicas().iter().for_each(|node| placer.count_replica(&range, *node));
                ranges_by_cluster.entry(view.cluster).or_default().push(range);
            }
        }
    }
    let mut changes = Vec::new();
    for (cluster, ranges) in ranges_by_cluster {
        let Some(cluster) = metadata.catalog.get_cluster(cluster) else { continue };
        changes.extend(placer.place_cluster(&ranges, &ClusterWorkers::new(metadata, cluster), loads, health));
    }
    changes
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
        let required_bytes = self.get_required_bytes(range);
        self.free_bytes.entry(node).and_modify(|free_bytes| *free_bytes = free_bytes.saturating_sub(required_bytes));
    }

    fn get_required_bytes(&self, range: &Range) -> u64 {
        self.memory.get_required_bytes(range.get_id(), range.get_replicas())
    }

    /// Returns whether `node` is known to have less than `factor` times the size of `range` free.
    fn lacks_memory(&self, range: &Range, node: NodeId, factor: u64) -> bool {
        self.free_bytes.get(&node).is_some_and(|free_bytes| free_bytes / factor < self.get_required_bytes(range))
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
        loads: &ViewLoads,
        health: &impl WorkerHealth,
    ) -> Vec<MetadataChange> {
        let (mut changes, mut is_settled) = (Vec::new(), true);
        for range in ranges {
            let current = range.get_replicas();
            let mut relocated = None;
            if self.memory.has_shortage(range.get_id()) {
                // Rebalancing must not take the memory for which the range has moved.
                is_settled &= !current.iter().any(|node| range.is_hydrating(*node, health));
                let exceeds_limit = |node: &&NodeId| {
                    range
                        .list_partitions()
                        .any(|id| loads.exceeds_total_limit(id, **node) && health.is_stopped(id, **node))
                };
                relocated =
                    current.iter().filter(exceeds_limit).find_map(|node| self.relocate_replica(range, *node, workers));
            }
            if relocated.is_none()
                && current.len() == workers.replica_count
                && workers.is_satisfied_by(self.metadata, current)
                && current.iter().all(|node| workers.nodes.contains(node))
            {
                continue;
            }
            is_settled = false;
            let replicas = relocated.unwrap_or_else(|| self.place_range(range, workers, health));
            if replicas != current {
                self.new_replicas.insert(range.get_id(), replicas.clone());
                changes.push(range.build_change(replicas));
            }
        }
        if !is_settled {
            return changes;
        }
        // A range that moves in one lane leaves this list, so that no two changes name it.
        let mut movable: Vec<_> =
            ranges.iter().rev().filter(|range| range.weight > 0 && range.generation.valid_from.is_some()).collect();
        workers.list_groups(self.metadata).iter().flat_map(|group| self.rebalance_ranges(&mut movable, group)).collect()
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
            self.count_new_replica(range, target);
            replicas.push(target);
        }
        self.uncount_replica(range, source);
        Some(replicas)
    }

    fn place_range(&mut self, range: &Range, workers: &ClusterWorkers, health: &impl WorkerHealth) -> Vec<NodeId> {
        let (metadata, current) = (self.metadata, range.get_replicas());
        let (mut kept, mut leaving): (Vec<NodeId>, Vec<NodeId>) =
            current.iter().partition(|node| workers.nodes.contains(node));
        let input_nodes = self.list_input_nodes(range);
        while !workers.is_satisfied_by(metadata, &kept) {
            let rank_node = |node: NodeId| {
                // A view joins an input on a somewhat busier worker, which saves a hop per cut.
                let is_remote = !input_nodes.contains(&node);
                let load = self.get_load(node) + self.outgoing_loads.get(&node).copied().unwrap_or(0);
                let load = load + usize::from(is_remote) * range.weight.max(load / UNEVEN_DIVISOR);
                (self.lacks_memory(range, node, 1), self.count_siblings(range, node), load, is_remote)
            };
            let Some(node) = choose_worker(metadata, &workers.nodes, &kept, rank_node) else { return current.to_vec() };
            self.count_new_replica(range, node);
            kept.push(node);
        }
        // A view that has stopped everywhere never catches up, and no replica of it has anything to hand over.
        let is_stopped = current.iter().all(|node| range.is_stopped(*node, health));
        if kept.iter().all(|node| current.contains(node) && (is_stopped || range.has_caught_up(*node, health))) {
            leaving.clear();
            while kept.len() > workers.replica_count {
                // Among equally loaded workers the oldest replica leaves, which completes a move.
                let rank_surplus = |node: NodeId| {
                    (shares_lane(metadata, &kept, node), self.count_siblings(range, node), self.get_load(node))
                };
                let index = (0..kept.len()).rev().max_by_key(|index| rank_surplus(kept[*index])).unwrap_or(0);
                self.uncount_replica(range, kept.remove(index));
            }
        }
        leaving.retain(|node| is_up(metadata, *node) && !range.is_stopped(*node, health));
        [leaving, kept].concat()
    }

    /// Removes ranges from `movable` and starts moving them among `workers`, by adding a surplus replica to each.
    fn rebalance_ranges(&mut self, movable: &mut Vec<&Range>, workers: &[NodeId]) -> Vec<MetadataChange> {
        let (mut changes, mut last_pair) = (Vec::new(), None);
        while changes.len() < MIN_CONCURRENT_MOVES.max(workers.len() / 2) {
            // A pair is evened out well below the threshold, so that noise does not start its next move.
            let next_move = last_pair
                .and_then(|(source, target)| Some((self.choose_range(movable, source, target)?, source, target)))
                .or_else(|| self.find_separating_move(movable, workers))
                .or_else(|| self.find_balancing_move(movable, workers));
            let Some((position, source, target)) = next_move else { break };
            last_pair = Some((source, target));
            let range = movable.remove(position);
            self.uncount_replica(range, source);
            self.count_new_replica(range, target);
            changes.push(range.build_change([range.get_replicas(), &[target]].concat()));
        }
        changes
    }

    /// Finds a range whose worker has two more ranges of its generation than another, as after a failure. Returns its
    /// position in `ranges`, that worker and the other one.
    fn find_separating_move(&self, ranges: &[&Range], workers: &[NodeId]) -> Option<(usize, NodeId, NodeId)> {
        ranges.iter().enumerate().find_map(|(position, range)| {
            let count_siblings = |node: &NodeId| self.count_siblings(range, *node);
            let source = range.get_replicas().iter().find(|node| count_siblings(node) > 1 && workers.contains(node))?;
            let others = workers.iter().filter(|node| !range.get_replicas().contains(node));
            let others = others.filter(|node| !self.lacks_memory(range, **node, MOVE_HEADROOM_FACTOR));
            let target = others.min_by_key(|node| (count_siblings(node), self.get_load(**node)))?;
            (count_siblings(source) >= count_siblings(target) + 2).then_some((position, *source, *target))
        })
    }

    /// Like [`Self::find_separating_move`], for a range of the busiest worker that can give one to a less busy worker.
    fn find_balancing_move(&self, ranges: &[&Range], workers: &[NodeId]) -> Option<(usize, NodeId, NodeId)> {
        let mut workers = workers.to_vec();
        workers.sort_by_key(|node| self.get_load(*node));
        // The least loaded worker may have no memory for any range.
        let most_free_index = (0..workers.len()).min_by_key(|index| Reverse(self.free_bytes.get(&workers[*index])))?;
        let lacks_memory = ranges.iter().any(|range| self.lacks_memory(range, workers[0], MOVE_HEADROOM_FACTOR));
        std::iter::once(0).chain(lacks_memory.then_some(most_free_index)).find_map(|index| {
            let (&target, sources) = workers[index..].split_first()?;
            let mut sources = sources.iter().rev().filter(|source| self.is_uneven(**source, target));
            sources.find_map(|&source| Some((self.choose_range(ranges, source, target)?, source, target)))
        })
    }

    fn is_uneven(&self, source: NodeId, target: NodeId) -> bool {
        let count_ranges = |node| self.range_counts.get(&node).copied().unwrap_or(0);
        let gap = self.get_load(source) - self.get_load(target);
        // A chain can leave a worker with two ranges more than another.
        count_ranges(source) >= usize::max(2 * count_ranges(target), count_ranges(target) + 3)
            || gap >= MIN_UNEVEN_LOAD.max(self.get_load(source) / UNEVEN_DIVISOR)
    }

    /// Returns the position of the heaviest of `ranges` whose move narrows the gap between `source` and `target`. One that
    /// is next to an input or a consumer moves only if no other can, and the gap is wide.
    fn choose_range(&self, ranges: &[&Range], source: NodeId, target: NodeId) -> Option<usize> {
        let local = ranges.iter().enumerate().filter(|(_, range)| range.get_replicas().contains(&source));
        let local_inputs: BTreeSet<_> = local.clone().flat_map(|(_, range)| &range.item.dependencies).collect();
        let is_chained =
            |range: &Range| local_inputs.contains(&range.item.id) || self.list_input_nodes(range).contains(&source);
        let gap = self.get_load(source).checked_sub(self.get_load(target))?;
        let candidates = local.filter(|(_, range)| {
            2 * range.weight <= gap
                && !range.get_replicas().contains(&target)
                && !self.lacks_memory(range, target, MOVE_HEADROOM_FACTOR)
                && self.count_siblings(range, target) < self.count_siblings(range, source).max(1)
                && (gap >= self.get_load(target) || !is_chained(range))
        });
        candidates.min_by_key(|(_, range)| (is_chained(range), Reverse(range.weight))).map(|(position, _)| position)
    }
}
