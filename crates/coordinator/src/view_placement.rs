//! The placement of the hash ranges of views: pure functions from the metadata to the changes that it needs.
//!
//! A replica on a live worker is removed only after its replacement has caught up, so draining and
//! rebalancing interrupt no read.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use tidemark_catalog::metadata::{Generation, Layout, LayoutChange, Metadata, MetadataChange, NodeDescriptor, Role};
use tidemark_catalog::{Cluster, Item};
use tidemark_repr::{ClusterId, NodeId};
use tidemark_timeline::Lane;

use crate::loads::{Cost, ViewLoads};
use crate::placement::{WorkerHealth, choose_worker, is_eligible, is_up, shares_lane};

/// The unit of load. Every range counts as at least one, so the noise in the measurements of small views moves nothing.
const SMALL_VIEW_COST: Cost = Cost { millicores: 50, state_bytes: 256 << 20 };
/// A view joins one of its inputs on a worker that has up to this much more load, which saves a hop per cut.
const MAX_CHAIN_IMBALANCE: usize = 1;
/// The number of ranges that move at once to even out one cluster.
const MAX_CONCURRENT_MOVES: usize = 4;

/// One hash range of one generation of a view. Its partitions, one per stage, have the same workers.
struct Range<'a> {
    item: &'a Item,
    generation: &'a Generation,
    index: usize,
    /// The load of one replica, in units of a small view. It is 0 if the generation is about to be replaced.
    weight: usize,
}

impl Range<'_> {
    fn get_replicas(&self) -> &[NodeId] {
        &self.generation.replicas[self.index]
    }

    fn has_caught_up(&self, node: NodeId, health: &impl WorkerHealth) -> bool {
        let partitions = self.generation.list_partitions(self.item.id).map(|(partition, _)| partition);
        partitions.filter(|id| id.index as usize == self.index).all(|id| health.has_caught_up(id, node))
    }

    /// Lists the workers of the same range of the views that this one reads.
    fn list_input_nodes(&self, metadata: &Metadata) -> Vec<NodeId> {
        let inputs = self.item.dependencies.iter().filter_map(|input| metadata.layouts.get(input));
        let inputs = inputs.map(Layout::get_current);
        let aligned = inputs.filter(|input| input.get_range_count() == self.generation.get_range_count());
        aligned.flat_map(|input| &input.replicas[self.index]).copied().collect()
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
    /// A cluster without workers of its own shares all compute workers.
    pub(crate) fn new(metadata: &Metadata, cluster: &Cluster) -> Self {
        let is_member = |node: &NodeDescriptor| node.cluster.as_ref() == Some(&cluster.name);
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
    /// The number of ranges that a worker has of each generation with several.
    sibling_counts: BTreeMap<(u32, NodeId), usize>,
}

/// Returns the weight of each range of `generation`. Until it is measured, its ranges share the cost of a predecessor.
fn list_weights(item: &Item, layout: &Layout, generation: &Generation, loads: &ViewLoads) -> Vec<usize> {
    let range_count = generation.replicas.len();
    if generation.id != layout.get_pending().unwrap_or(layout.get_current()).id {
        return vec![0; range_count];
    }
    let find_costs = |generation| loads.find_range_costs(item.id, generation, |_| true);
    let count_units = |cost: Cost| cost.divide_by(SMALL_VIEW_COST) as usize;
    if let Some(costs) = find_costs(generation) {
        return costs.into_iter().map(|cost| count_units(cost).max(1)).collect();
    }
    let total = layout.list_generations().iter().rev().find_map(find_costs).into_iter().flatten().sum();
    vec![(count_units(total) / range_count).max(1); range_count]
}

/// Returns the changes that bring every view closer to its cluster's replication factor, and even out the load.
pub(crate) fn place_views(metadata: &Metadata, loads: &ViewLoads, health: &impl WorkerHealth) -> Vec<MetadataChange> {
    let mut placer = Placer { metadata, loads: BTreeMap::new(), sibling_counts: BTreeMap::new() };
    let mut ranges_by_cluster = BTreeMap::<ClusterId, Vec<Range>>::new();
    for item in metadata.catalog.list_items() {
        let (Some(view), Some(layout)) = (item.as_materialized_view(), metadata.layouts.get(&item.id)) else {
            continue;
        };
        for generation in layout.list_generations() {
            for (index, weight) in list_weights(item, layout, generation, loads).into_iter().enumerate() {
                let range = Range { item, generation, index, weight };
                range.get_replicas().iter().for_each(|node| placer.count_replica(&range, *node));
                ranges_by_cluster.entry(view.cluster).or_default().push(range);
            }
        }
    }
    let mut changes = Vec::new();
    for (cluster, ranges) in ranges_by_cluster {
        let Some(cluster) = metadata.catalog.get_cluster(cluster) else { continue };
        changes.extend(placer.place_cluster(&ranges, &ClusterWorkers::new(metadata, cluster), health));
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

    fn count_replica(&mut self, range: &Range, node: NodeId) {
        *self.loads.entry(node).or_default() += range.weight;
        if range.generation.get_range_count() > 1 {
            *self.sibling_counts.entry((range.generation.id, node)).or_default() += 1;
        }
    }

    fn uncount_replica(&mut self, range: &Range, node: NodeId) {
        self.loads.entry(node).and_modify(|load| *load -= range.weight);
        self.sibling_counts.entry((range.generation.id, node)).and_modify(|count| *count -= 1);
    }

    fn place_cluster(
        &mut self,
        ranges: &[Range],
        workers: &ClusterWorkers,
        health: &impl WorkerHealth,
    ) -> Vec<MetadataChange> {
        let (mut changes, mut is_settled) = (Vec::new(), true);
        for range in ranges {
            let current = range.get_replicas();
            if current.len() == workers.replica_count
                && workers.is_satisfied_by(self.metadata, current)
                && current.iter().all(|node| workers.nodes.contains(node))
            {
                continue;
            }
            is_settled = false;
            let replicas = self.place_range(range, workers, health);
            if replicas != current {
                changes.push(range.build_change(replicas));
            }
        }
        for group in workers.list_groups(self.metadata) {
            // Moves in both lanes could name the same range.
            if is_settled && changes.is_empty() {
                changes = self.rebalance_ranges(ranges, &group);
            }
        }
        changes
    }

    fn place_range(&mut self, range: &Range, workers: &ClusterWorkers, health: &impl WorkerHealth) -> Vec<NodeId> {
        let (metadata, current) = (self.metadata, range.get_replicas());
        let (mut kept, mut leaving): (Vec<NodeId>, Vec<NodeId>) =
            current.iter().partition(|node| workers.nodes.contains(node));
        let input_nodes = range.list_input_nodes(metadata);
        while !workers.is_satisfied_by(metadata, &kept) {
            let rank_node = |node: NodeId| {
                let is_remote = !input_nodes.contains(&node);
                let load = self.get_load(node) + usize::from(is_remote) * MAX_CHAIN_IMBALANCE;
                (self.count_siblings(range, node), load, is_remote)
            };
            let Some(node) = choose_worker(metadata, &workers.nodes, &kept, rank_node) else { return current.to_vec() };
            self.count_replica(range, node);
            kept.push(node);
        }
        if kept.iter().all(|node| current.contains(node) && range.has_caught_up(*node, health)) {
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
        leaving.retain(|node| is_up(metadata, *node));
        [leaving, kept].concat()
    }

    /// Starts moving ranges among `workers`, by adding a surplus replica to each.
    fn rebalance_ranges(&mut self, ranges: &[Range], workers: &[NodeId]) -> Vec<MetadataChange> {
        let mut movable: Vec<_> =
            ranges.iter().rev().filter(|range| range.weight > 0 && range.generation.valid_from.is_some()).collect();
        let is_uneven = self.find_extremes(workers).is_some_and(|(target, source)| {
            self.get_load(source) - self.get_load(target) >= 2 + MAX_CHAIN_IMBALANCE.max(self.get_load(source) / 8)
        });
        let mut changes = Vec::new();
        while changes.len() < MAX_CONCURRENT_MOVES {
            let next_move = self.find_separating_move(&movable, workers);
            let next_move = next_move.or_else(|| is_uneven.then(|| self.find_balancing_move(&movable, workers))?);
            let Some((position, source, target)) = next_move else { break };
            let range = movable.remove(position);
            self.uncount_replica(range, source);
            self.count_replica(range, target);
            changes.push(range.build_change([range.get_replicas(), &[target]].concat()));
        }
        changes
    }

    /// Returns the least and the most loaded of `workers`.
    fn find_extremes(&self, workers: &[NodeId]) -> Option<(NodeId, NodeId)> {
        let by_load = workers.iter().map(|node| (self.get_load(*node), *node));
        Some((by_load.clone().min()?.1, by_load.max()?.1))
    }

    /// Finds a range whose worker has two more ranges of its generation than another, as after a failure. Returns its
    /// position in `ranges`, that worker and the other one.
    fn find_separating_move(&self, ranges: &[&Range], workers: &[NodeId]) -> Option<(usize, NodeId, NodeId)> {
        ranges.iter().enumerate().find_map(|(position, range)| {
            let count_siblings = |node: &NodeId| self.count_siblings(range, *node);
            let source = range.get_replicas().iter().find(|node| count_siblings(node) > 1 && workers.contains(node))?;
            let others = workers.iter().filter(|node| !range.get_replicas().contains(node));
            let target = others.min_by_key(|node| (count_siblings(node), self.get_load(**node)))?;
            (count_siblings(source) >= count_siblings(target) + 2).then_some((position, *source, *target))
        })
    }

    /// Like [`Self::find_separating_move`], for the heaviest range that narrows the gap between the most and the least
    /// loaded worker. One that is next to an input or a consumer moves only if no other can.
    fn find_balancing_move(&self, ranges: &[&Range], workers: &[NodeId]) -> Option<(usize, NodeId, NodeId)> {
        let (target, source) = self.find_extremes(workers)?;
        let local = ranges.iter().enumerate().filter(|(_, range)| range.get_replicas().contains(&source));
        let local_inputs: BTreeSet<_> = local.clone().flat_map(|(_, range)| &range.item.dependencies).collect();
        let candidates = local.filter(|(_, range)| {
            2 * range.weight <= self.get_load(source) - self.get_load(target)
                && !range.get_replicas().contains(&target)
                && self.count_siblings(range, target) < self.count_siblings(range, source).max(1)
        });
        let (position, _) = candidates.min_by_key(|(_, range)| {
            let is_chained =
                local_inputs.contains(&range.item.id) || range.list_input_nodes(self.metadata).contains(&source);
            (is_chained, Reverse(range.weight))
        })?;
        Some((position, source, target))
    }
}
