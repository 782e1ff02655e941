//! The placement of views and logs: pure functions from the metadata to the changes that it needs.
//!
//! A replica on a live worker is removed only after its replacement has caught up, so draining and
//! rebalancing interrupt no read.

use std::collections::BTreeMap;

use tidemark_catalog::metadata::{LogDescriptor, Metadata, MetadataChange, NodeDescriptor, NodeStatus, Role};
use tidemark_repr::{ClusterId, CollectionId, LogId, NodeId};
use tidemark_timeline::Lane;

/// A view joins one of its inputs on a worker that has up to this many more views, which saves a hop per cut.
const MAX_CHAIN_IMBALANCE: usize = 1;
/// The number of views that move at once to even out one cluster.
const MAX_CONCURRENT_MOVES: usize = 4;

/// What the leader has heard from the workers.
pub(crate) trait WorkerHealth {
    /// Returns whether `node` has hydrated `view` and is not behind its other replicas.
    fn has_caught_up(&self, view: CollectionId, node: NodeId) -> bool;
    /// Returns whether `node` has been silent long enough to lose its log replicas.
    fn is_lost(&self, node: NodeId) -> bool;
    /// Returns whether the leader of `log` reports exactly `replicas` as its voters.
    fn has_voters(&self, log: LogId, replicas: &[NodeId]) -> bool;
}

fn is_eligible(node: &&NodeDescriptor) -> bool {
    node.status == NodeStatus::Up && !node.is_draining
}

fn is_up(metadata: &Metadata, node: NodeId) -> bool {
    metadata.get_node(node).is_some_and(|node| node.status == NodeStatus::Up)
}

/// Returns whether another of `replicas` is in the lane of `node`.
fn shares_lane(metadata: &Metadata, replicas: &[NodeId], node: NodeId) -> bool {
    replicas.iter().any(|replica| *replica != node && metadata.get_lane(*replica) == metadata.get_lane(node))
}

/// Returns whether `nodes` include both lanes.
fn spans_lanes(metadata: &Metadata, nodes: &[NodeId]) -> bool {
    Lane::ALL.iter().all(|lane| nodes.iter().any(|node| metadata.get_lane(*node) == Some(*lane)))
}

/// The number of replicas on each worker.
struct Loads<'a> {
    metadata: &'a Metadata,
    counts: BTreeMap<NodeId, usize>,
}

impl<'a> Loads<'a> {
    fn new(metadata: &'a Metadata, replicas: impl Iterator<Item = &'a NodeId>) -> Self {
        let mut counts = BTreeMap::new();
        replicas.for_each(|node| *counts.entry(*node).or_default() += 1);
        Self { metadata, counts }
    }

    fn get_load(&self, node: NodeId) -> usize {
        self.counts.get(&node).copied().unwrap_or(0)
    }

    /// Returns the load of all workers on the host of `node`.
    fn get_host_load(&self, node: NodeId) -> usize {
        let get_host = |node: NodeId| self.metadata.get_node(node).map(NodeDescriptor::get_host);
        self.counts.iter().filter(|(other, _)| get_host(**other) == get_host(node)).map(|(_, count)| count).sum()
    }

    /// Chooses the least loaded of `candidates` outside `replicas`, in another lane and on another host if possible.
    fn add_replica(&mut self, candidates: &[NodeId], replicas: &[NodeId]) -> Option<NodeId> {
        self.add_replica_near(candidates, replicas, &[])
    }

    /// Like [`Self::add_replica`], but prefers `input_nodes` among similarly loaded ones.
    fn add_replica_near(
        &mut self,
        candidates: &[NodeId],
        replicas: &[NodeId],
        input_nodes: &[NodeId],
    ) -> Option<NodeId> {
        let get_host = |node: NodeId| Some(self.metadata.get_node(node)?.get_host());
        let rank_node = |node: &NodeId| {
            let shares_host = replicas.iter().any(|replica| get_host(*replica) == get_host(*node));
            let is_remote = !input_nodes.contains(node);
            let load = self.get_load(*node) + usize::from(is_remote) * MAX_CHAIN_IMBALANCE;
            (shares_lane(self.metadata, replicas, *node), shares_host, load, is_remote)
        };
        let node = candidates.iter().copied().filter(|node| !replicas.contains(node)).min_by_key(rank_node)?;
        *self.counts.entry(node).or_default() += 1;
        Some(node)
    }
}

/// Returns the changes that bring every view closer to its cluster's replication factor.
pub(crate) fn place_views(metadata: &Metadata, health: &impl WorkerHealth) -> Vec<MetadataChange> {
    let dropped = metadata.placements.keys().filter(|view| metadata.catalog.get_item(**view).is_none());
    let mut changes: Vec<_> = dropped.map(|view| MetadataChange::SetPlacement(*view, Vec::new())).collect();
    let mut views_by_cluster = BTreeMap::<ClusterId, Vec<CollectionId>>::new();
    for item in metadata.catalog.list_items() {
        if let Some(view) = item.as_materialized_view() {
            views_by_cluster.entry(view.cluster).or_default().push(item.id);
        }
    }
    let mut loads = Loads::new(metadata, metadata.placements.values().flatten());
    for (cluster, views) in views_by_cluster {
        let Some(cluster) = metadata.catalog.get_cluster(cluster) else { continue };
        let workers = list_cluster_workers(metadata, &cluster.name);
        let replica_count = (cluster.replication_factor as usize).min(workers.len().max(1));
        let has_lanes = replica_count > 1 && spans_lanes(metadata, &workers);
        let mut is_settled = true;
        for &view in &views {
            let current = metadata.placements.get(&view).map_or(&[][..], Vec::as_slice);
            let lacks_lane = has_lanes && !spans_lanes(metadata, current);
            if current.len() == replica_count && !lacks_lane && current.iter().all(|node| workers.contains(node)) {
                continue;
            }
            is_settled = false;
            let replicas = place_view(view, current, &workers, replica_count, &mut loads, health);
            if replicas != current {
                changes.push(MetadataChange::SetPlacement(view, replicas));
            }
        }
        if is_settled && has_lanes {
            for lane in Lane::ALL {
                let members: Vec<_> =
                    workers.iter().copied().filter(|node| metadata.get_lane(*node) == Some(lane)).collect();
                let moves = rebalance_views(&views, &members, &mut loads);
                // Moves in both lanes could name the same view.
                if !moves.is_empty() {
                    changes.extend(moves);
                    break;
                }
            }
        } else if is_settled {
            changes.extend(rebalance_views(&views, &workers, &mut loads));
        }
    }
    changes
}

/// A cluster without workers of its own shares all compute workers.
fn list_cluster_workers(metadata: &Metadata, cluster: &str) -> Vec<NodeId> {
    let is_member = |node: &NodeDescriptor| node.cluster.as_deref() == Some(cluster);
    let workers = metadata.list_nodes(Role::Compute);
    let is_shared = !workers.clone().any(is_member);
    workers.filter(|node| is_shared || is_member(node)).filter(is_eligible).map(|node| node.id).collect()
}

fn place_view(
    view: CollectionId,
    current: &[NodeId],
    workers: &[NodeId],
    replica_count: usize,
    loads: &mut Loads,
    health: &impl WorkerHealth,
) -> Vec<NodeId> {
    let (mut kept, mut leaving): (Vec<NodeId>, Vec<NodeId>) = current.iter().partition(|node| workers.contains(node));
    let metadata = loads.metadata;
    let inputs = metadata.catalog.get_item(view).into_iter().flat_map(|item| &item.dependencies);
    let input_nodes: Vec<NodeId> =
        inputs.filter_map(|input| metadata.placements.get(input)).flatten().copied().collect();
    let has_lanes = replica_count > 1 && spans_lanes(metadata, workers);
    while kept.len() < replica_count || has_lanes && !spans_lanes(metadata, &kept) {
        let Some(node) = loads.add_replica_near(workers, &kept, &input_nodes) else { return current.to_vec() };
        kept.push(node);
    }
    if kept.iter().all(|node| current.contains(node) && health.has_caught_up(view, *node)) {
        leaving.clear();
        while kept.len() > replica_count {
            // Among equally loaded workers the oldest replica leaves, which completes a move.
            let rank_surplus = |node: NodeId| (shares_lane(metadata, &kept, node), loads.get_load(node));
            let index = (0..kept.len()).rev().max_by_key(|index| rank_surplus(kept[*index])).unwrap_or(0);
            loads.counts.entry(kept.remove(index)).and_modify(|count| *count -= 1);
        }
    }
    leaving.retain(|node| is_up(loads.metadata, *node));
    [leaving, kept].concat()
}

/// Starts moving views from the most to the least loaded worker, by adding a surplus replica.
fn rebalance_views(views: &[CollectionId], workers: &[NodeId], loads: &mut Loads) -> Vec<MetadataChange> {
    let by_load = || workers.iter().map(|node| (loads.get_load(*node), *node));
    let (Some((low, target)), Some((high, source))) = (by_load().min(), by_load().max()) else { return Vec::new() };
    if high - low < 2 + MAX_CHAIN_IMBALANCE.max(high / 8) {
        return Vec::new();
    }
    let placements = views.iter().rev().filter_map(|view| Some((*view, loads.metadata.placements.get(view)?)));
    let movable = placements.filter(|(_, replicas)| replicas.contains(&source) && !replicas.contains(&target));
    let changes: Vec<_> = movable
        .take(((high - low) / 2).min(MAX_CONCURRENT_MOVES))
        .map(|(view, replicas)| MetadataChange::SetPlacement(view, [replicas.as_slice(), &[target]].concat()))
        .collect();
    *loads.counts.entry(target).or_default() += changes.len();
    changes
}

/// Returns the changes that create the logs of all tables and replace their lost replicas.
pub(crate) fn place_logs(metadata: &Metadata, replica_count: usize, health: &impl WorkerHealth) -> Vec<MetadataChange> {
    let workers: Vec<NodeId> = metadata.list_nodes(Role::Ingest).filter(is_eligible).map(|node| node.id).collect();
    let mut loads = Loads::new(metadata, metadata.logs.values().flat_map(|log| &log.replicas));
    let mut leaders = Loads::new(metadata, metadata.logs.values().filter_map(|log| log.replicas.first()));
    let partition_counts = metadata.catalog.list_items().filter_map(|item| item.as_table()?.partition_count);
    let mut changes = Vec::new();
    for id in (0..=partition_counts.max().unwrap_or(0)).map(LogId) {
        if metadata.logs.contains_key(&id) || workers.len() < replica_count {
            continue;
        }
        let mut replicas = Vec::new();
        for _ in 0..replica_count {
            replicas.extend(loads.add_replica(&workers, &replicas));
        }
        let leader = leaders.add_replica(&replicas, &[]);
        replicas.sort_by_key(|node| Some(*node) != leader);
        let log = LogDescriptor { replicas, created_at: metadata.timestamp, ..LogDescriptor::default() };
        changes.push(MetadataChange::SetLog(id, log));
    }
    for (&id, log) in metadata.logs.iter() {
        if !log.retiring.is_empty() && health.has_voters(id, &log.replicas) {
            changes.push(MetadataChange::SetLog(id, LogDescriptor { retiring: Vec::new(), ..log.clone() }));
        } else if let Some(log) = replace_log_replica(log, &workers, &mut loads, health) {
            changes.push(MetadataChange::SetLog(id, log));
        }
    }
    if changes.is_empty() {
        changes.extend(rebalance_log_leaders(&workers, &leaders));
    }
    changes
}

/// Makes another member the preferred leader of one log, if its host leads at least two logs fewer, or it does so
/// itself on the same host. A leader sends each change twice, so the leaders of one host share its network.
fn rebalance_log_leaders(workers: &[NodeId], leaders: &Loads) -> Option<MetadataChange> {
    let mut settled = leaders.metadata.logs.iter().filter(|(_, log)| log.is_initialized && log.retiring.is_empty());
    settled.find_map(|(&id, log)| {
        let members = log.replicas.iter().copied().filter(|node| workers.contains(node));
        let (current, leader) = (
            *log.replicas.first()?,
            members.min_by_key(|node| (leaders.get_host_load(*node), leaders.get_load(*node)))?,
        );
        let is_same_host =
            leaders.metadata.get_node(leader)?.get_host() == leaders.metadata.get_node(current)?.get_host();
        let get_load = |node| if is_same_host { leaders.get_load(node) } else { leaders.get_host_load(node) };
        (get_load(leader) + 2 <= get_load(current)).then(|| {
            let mut log = log.clone();
            log.replicas.sort_by_key(|node| *node != leader);
            MetadataChange::SetLog(id, log)
        })
    })
}

fn replace_log_replica(
    log: &LogDescriptor,
    workers: &[NodeId],
    loads: &mut Loads,
    health: &impl WorkerHealth,
) -> Option<LogDescriptor> {
    let metadata = loads.metadata;
    // Without a majority the group cannot change its membership.
    if log.replicas.iter().filter(|node| is_up(metadata, **node)).count() <= log.replicas.len() / 2 {
        return None;
    }
    let is_draining = |node| log.retiring.is_empty() && metadata.get_node(node).is_some_and(|node| node.is_draining);
    let replicas = log.replicas.iter().copied();
    let leaving = replicas.clone().find(|node| health.is_lost(*node)).or(replicas.clone().find(|n| is_draining(*n)))?;
    let staying: Vec<NodeId> = replicas.filter(|node| *node != leaving).collect();
    let candidates: Vec<NodeId> = workers.iter().copied().filter(|node| *node != leaving).collect();
    let joining = loads.add_replica(&candidates, &staying)?;
    let retiring = log.retiring.iter().copied().filter(|node| *node != joining).chain([leaving]).collect();
    Some(LogDescriptor { replicas: [staying, vec![joining]].concat(), retiring, ..log.clone() })
}

/// Returns the removal of each drained node that holds nothing and has stopped.
pub(crate) fn remove_drained_nodes(metadata: &Metadata) -> Vec<MetadataChange> {
    let stopped = metadata.nodes.values().filter(|node| node.is_draining && node.status == NodeStatus::Down);
    stopped
        .filter(|node| metadata.count_replicas(node.id) == 0)
        .map(|node| MetadataChange::RemoveNode(node.id))
        .collect()
}
