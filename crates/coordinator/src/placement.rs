//! The placement of logs, and the rules that views share: pure functions from the metadata to the changes that it needs.
//!
//! A replica on a live worker is removed only after its replacement has caught up, so draining and
//! rebalancing interrupt no read.

use std::collections::BTreeMap;

use tidemark_catalog::metadata::{LogDescriptor, Metadata, MetadataChange, NodeDescriptor, NodeStatus, Role};
use tidemark_repr::{LogId, NodeId, PartitionId, Timestamp};

/// A replica that is at most this far behind another one has caught up. Their reports arrive at different times.
pub(crate) const CATCH_UP_MARGIN_MS: u64 = 100;

/// What the leader has heard from the workers.
pub(crate) trait WorkerHealth {
    /// Returns the upper of a replica that is known to be hydrated, capped at the published timestamp.
    fn find_upper(&self, partition: PartitionId, node: NodeId) -> Option<Timestamp>;
    /// Returns the upper of a replica that is known to hydrate or to lag.
    fn find_lagging_upper(&self, partition: PartitionId, node: NodeId) -> Option<Timestamp>;
    /// Returns whether `node` has hydrated `partition` and is not behind its other replicas.
    fn has_caught_up(&self, partition: PartitionId, node: NodeId) -> bool;
    /// Returns whether `node` has been silent long enough to lose its log replicas.
    fn is_lost(&self, node: NodeId) -> bool;
    /// Returns whether each replica of `log` has copied its archives from the former ones.
    fn are_archives_complete(&self, log: LogId) -> bool;
    /// Returns whether the leader of `log` reports exactly `replicas` as its voters.
    fn has_voters(&self, log: LogId, replicas: &[NodeId]) -> bool;
}

pub(crate) fn is_eligible(node: &&NodeDescriptor) -> bool {
    node.status == NodeStatus::Up && !node.is_draining
}

pub(crate) fn is_up(metadata: &Metadata, node: NodeId) -> bool {
    metadata.get_node(node).is_some_and(|node| node.status == NodeStatus::Up)
}

/// Returns whether another of `replicas` is in the lane of `node`.
pub(crate) fn shares_lane(metadata: &Metadata, replicas: &[NodeId], node: NodeId) -> bool {
    replicas.iter().any(|replica| *replica != node && metadata.get_lane(*replica) == metadata.get_lane(node))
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

    /// Chooses a worker for another replica with [`choose_worker`], by its load.
    fn add_replica(&mut self, candidates: &[NodeId], replicas: &[NodeId]) -> Option<NodeId> {
        let node = choose_worker(self.metadata, candidates, replicas, |node| self.get_load(node))?;
        *self.counts.entry(node).or_default() += 1;
        Some(node)
    }
}

/// Chooses the one of `candidates` outside `replicas` with the least rank, in another lane and on another host if possible.
pub(crate) fn choose_worker<Rank: Ord>(
    metadata: &Metadata,
    candidates: &[NodeId],
    replicas: &[NodeId],
    rank_node: impl Fn(NodeId) -> Rank,
) -> Option<NodeId> {
    let get_host = |node: NodeId| Some(metadata.get_node(node)?.get_host());
    candidates.iter().copied().filter(|node| !replicas.contains(node)).min_by_key(|node| {
        let shares_host = replicas.iter().any(|replica| get_host(*replica) == get_host(*node));
        (shares_lane(metadata, replicas, *node), shares_host, rank_node(*node))
    })
}

/// Returns the changes that create the logs of all tables and replace their lost replicas.
pub(crate) fn place_logs(metadata: &Metadata, replica_count: usize, health: &impl WorkerHealth) -> Vec<MetadataChange> {
    let workers: Vec<NodeId> = metadata.list_nodes(Role::Ingest).filter(is_eligible).map(|node| node.id).collect();
    let mut loads = Loads::new(metadata, metadata.logs.values().flat_map(|log| &log.replicas));
    let mut leaders = Loads::new(metadata, metadata.logs.values().filter_map(|log| log.replicas.first()));
    let mut changes = Vec::new();
    for id in (0..=metadata.catalog.get_max_partition_count()).map(LogId) {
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
        if !log.retiring.is_empty() && health.has_voters(id, &log.replicas) && health.are_archives_complete(id) {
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
