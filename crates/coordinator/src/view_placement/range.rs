//! The hash ranges of views, with the state of their replicas and the cost of another one.

use tidemark_catalog::metadata::{Generation, Layout, LayoutChange, Metadata, MetadataChange};
use tidemark_catalog::{Item, MaterializedView};
use tidemark_protocol::operation::{Cause, Subject};
use tidemark_repr::{NodeId, PartitionId};
use tidemark_timeline::Compaction;

use super::ClusterWorkers;
use crate::loads::{Cost, Period, ViewLoads};
use crate::placement::{WorkerHealth, is_up};
use crate::reconciler::{CostModel, Demand, Operation};
use crate::worker_memory::RangeId;

/// The unit of weights and loads. Machines have about 4 GiB per core.
const UNIT_COST: Cost = Cost { millicores: 1, state_bytes: 4 << 20 };
/// What every range weighs beyond its measured cost: its streams, and the advance of its upper at each cut.
const BASE_WEIGHT: usize = 4;

/// One hash range of one generation of a view. Its partitions, one per stage, have the same workers.
pub(super) struct Range<'a> {
    pub item: &'a Item,
    pub view: &'a MaterializedView,
    pub generation: &'a Generation,
    pub index: usize,
    /// The load of one replica. It is 0 if the generation is about to be replaced.
    pub weight: usize,
    /// What a new replica needs now.
    pub required: Cost,
}

impl Range<'_> {
    pub fn get_id(&self) -> RangeId {
        (self.item.id, self.generation.id, self.index)
    }

    pub fn get_replicas(&self) -> &[NodeId] {
        &self.generation.replicas[self.index]
    }

    pub fn list_partitions(&self) -> impl Iterator<Item = PartitionId> {
        let partitions = self.generation.list_partitions(self.item.id).map(|(partition, _)| partition);
        partitions.filter(|id| id.index as usize == self.index)
    }

    pub fn has_caught_up(&self, node: NodeId, health: &impl WorkerHealth) -> bool {
        self.list_partitions().all(|id| health.has_caught_up(id, node))
    }

    pub fn is_stopped(&self, node: NodeId, health: &impl WorkerHealth) -> bool {
        self.list_partitions().any(|id| health.is_stopped(id, node))
    }

    pub fn is_hydrating(&self, node: NodeId, health: &impl WorkerHealth) -> bool {
        !self.is_stopped(node, health) && self.list_partitions().any(|id| health.find_upper(id, node).is_none())
    }

    /// Returns whether its replica on `node` may have a time that a hold of `compaction` needs.
    pub fn is_readable(&self, node: NodeId, health: &impl WorkerHealth, compaction: &Compaction) -> bool {
        let first_held_time = compaction.get_since(self.item.id).min(compaction.find_oldest_global_hold());
        let has_held_time = |id| {
            !health.is_loading_snapshot(id, node)
                && health.find_upper(id, node).is_none_or(|upper| upper >= first_held_time)
        };
        (self.generation.valid_from.is_some() || self.item.get_retain_history_ms() > 0)
            && self.list_partitions().any(has_held_time)
    }

    pub fn build_change(&self, nodes: Vec<NodeId>) -> MetadataChange {
        let change = LayoutChange::SetReplicas { generation: self.generation.id, index: self.index as u32, nodes };
        MetadataChange::ChangeLayout(self.item.id, change)
    }

    pub fn get_subject(&self) -> Subject {
        Subject::View(self.item.id, self.generation.id)
    }

    /// Lists the workers on which it has stopped because it does not fit beside their other views.
    pub fn list_full_workers(&self, loads: &ViewLoads, health: &impl WorkerHealth) -> Vec<NodeId> {
        let has_shortage = loads.memory.has_shortage(self.get_id());
        let exceeds_limit =
            |node| self.list_partitions().any(|id| loads.exceeds_total_limit(id, node) && health.is_stopped(id, node));
        self.get_replicas().iter().copied().filter(|node| has_shortage && exceeds_limit(*node)).collect()
    }

    /// Returns why it needs another replica, given that it does.
    pub fn find_cause(
        &self,
        metadata: &Metadata,
        workers: &ClusterWorkers,
        loads: &ViewLoads,
        health: &impl WorkerHealth,
    ) -> Cause {
        let (replicas, full_workers) = (self.get_replicas(), self.list_full_workers(loads, health));
        let running = replicas.iter().filter(|node| is_up(metadata, **node) && !full_workers.contains(node));
        let running_count = running.clone().count();
        let awaits_second_lane = self.generation.valid_from.is_none() && workers.has_lanes;
        if replicas.is_empty() {
            Cause::Hydration
        } else if running_count == 0 {
            Cause::LostLastReplica
        } else if running_count < workers.replica_count && !awaits_second_lane {
            Cause::LostRedundancy
        } else if running.clone().all(|node| workers.nodes.contains(node)) {
            let shares_zone = running_count > 1 && workers.lacks_zone(metadata, replicas);
            if shares_zone { Cause::SharedZone } else { Cause::MissingLane }
        } else {
            Cause::Drain
        }
    }

    /// Returns what one replica needs of its worker once it is built.
    pub fn get_steady_demand(&self) -> Demand {
        Demand {
            memory_bytes: self.required.state_bytes,
            steady_millicores: self.required.millicores,
            ..Demand::default()
        }
    }

    /// Returns the operation that builds a replica on each of `nodes`.
    pub fn build_operation(
        &self,
        costs: CostModel,
        workers: &ClusterWorkers,
        cause: Cause,
        nodes: &[NodeId],
    ) -> Operation {
        let mut demands = costs.estimate_snapshots(self.view, self.generation.get_range_count(), nodes);
        nodes.iter().for_each(|node| *demands.entry(*node).or_default() += self.get_steady_demand());
        // New views are built in both lanes, and a series of them must not keep a drain waiting.
        let is_replacement = self.generation.valid_from.is_none() || self.get_replicas().len() > workers.replica_count;
        let lanes =
            workers.list_lanes(costs.metadata, if cause == Cause::Hydration && !is_replacement { &[] } else { nodes });
        let targets = nodes.iter().map(|node| (self.index, *node)).collect();
        Operation {
            subject: self.get_subject(),
            cause,
            bottleneck_percent: None,
            targets,
            replaced: None,
            lanes,
            demands,
        }
    }
}

/// Lists the ranges of `generation` of the view `item`. Until it is measured, they share the cost of a predecessor in `layout`.
pub(super) fn list_ranges<'a>(
    item: &'a Item,
    layout: &Layout,
    generation: &'a Generation,
    loads: &ViewLoads,
) -> Vec<Range<'a>> {
    let Some(view) = item.as_materialized_view() else { return Vec::new() };
    let find_costs = |generation, period| loads.find_range_costs(item.id, generation, period, |_| true);
    let recent_costs = find_costs(generation, Period::Recent).unwrap_or_else(|| {
        let costs =
            layout.list_generations().iter().rev().find_map(|generation| find_costs(generation, Period::Recent));
        let (total, count) = (costs.into_iter().flatten().sum::<Cost>(), u64::from(generation.get_range_count()));
        vec![Cost { millicores: total.millicores / count, state_bytes: total.state_bytes / count }; count as usize]
    });
    let sustained_costs = find_costs(generation, Period::Sustained);
    let build_range = |(index, cost): (usize, &Cost)| {
        let weight =
            BASE_WEIGHT + sustained_costs.as_ref().map_or(*cost, |costs| costs[index]).divide_by(UNIT_COST) as usize;
        let replicas = &generation.replicas[index];
        let state_bytes = loads.memory.get_required_bytes((item.id, generation.id, index), replicas);
        // A replica that has just hydrated has not reported its size.
        let state_bytes = if state_bytes == 0 { cost.state_bytes } else { state_bytes };
        Range { item, view, generation, index, weight, required: Cost { state_bytes, ..*cost } }
    };
    recent_costs.iter().enumerate().map(build_range).collect()
}
