//! The placement of logs, and the rules that views share: pure functions from the metadata to the changes that it needs.
//!
//! A replica on a live worker is removed only after its replacement has caught up, so draining and
//! rebalancing interrupt no read.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_catalog::metadata::{
    LogDescriptor, Metadata, MetadataChange, NodeDescriptor, NodeStatus, Role, has_majority,
};
use tidemark_protocol::operation::{Cause, Subject, WaitReason};
use tidemark_repr::{LogId, NodeId, PartitionId, Timestamp, planted};

use crate::generations::Review;
use crate::log_balance::{LogMove, find_log_move};
use crate::reconciler::{Action, Operation, Proposals, Replica};

/// A replica that is at most this far behind another one has caught up. Their reports arrive at different times.
pub(crate) const CATCH_UP_MARGIN_MS: u64 = 100;

/// What the leader has heard from the workers.
pub(crate) trait WorkerHealth {
    /// Returns the upper of a replica that is known to be hydrated, capped at the published timestamp.
    fn find_upper(&self, partition: PartitionId, node: NodeId) -> Option<Timestamp>;
    /// Returns the upper of a replica that is known to hydrate or to lag.
    fn find_lagging_upper(&self, partition: PartitionId, node: NodeId) -> Option<Timestamp>;
    /// Returns whether `node` has hydrated `partition`, is not behind its other replicas, and lacks no held time.
    fn has_caught_up(&self, partition: PartitionId, node: NodeId) -> bool;
    /// Returns whether `node` has reported that it has not hydrated `partition`.
    fn is_loading_snapshot(&self, partition: PartitionId, node: NodeId) -> bool;
    /// Returns whether `partition` has failed on `node` or lacks an input for its hydration, so that it answers no read.
    fn is_stopped(&self, partition: PartitionId, node: NodeId) -> bool;
    /// Returns whether `node` has been silent for so long that the holds of a frontend expire.
    fn has_lease_expired(&self, node: NodeId) -> bool;
    /// Returns whether an error of its disk keeps the replica of `log` on `node` out of its group.
    fn has_failed(&self, node: NodeId, log: LogId) -> bool;
    /// Returns whether `node` reports an error of its disk, so that a new replica may fail there.
    fn has_disk_error(&self, node: NodeId) -> bool;
    /// Returns whether `node` has `disk_bytes` for another replica, and has not recently lost one to an error.
    fn can_take_optional_replica(&self, node: NodeId, disk_bytes: u64) -> bool;
    /// Returns whether `node` has been silent, or its replica of `log` has failed, for long enough to lose that replica.
    fn is_lost(&self, node: NodeId, log: LogId) -> bool;
    /// Returns whether the replicas of `log` have copied its archives and held changes from the former ones.
    fn are_archives_complete(&self, log: LogId) -> bool;
    /// Returns whether `log.replicas` can recover the log `id` without the checkpoint of a former member.
    fn are_replicas_recoverable(&self, id: LogId, log: &LogDescriptor) -> bool;
    /// Returns whether the replica of `log` on `node` runs, can recover from its disk, and has copied the history.
    fn is_replica_complete(&self, node: NodeId, log: LogId) -> bool;
    /// Returns whether a leader of the log `id` has confirmed that the present `log.replicas` are its committed voters.
    fn has_voters(&self, id: LogId, log: &LogDescriptor) -> bool;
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
        self.count_replica(node);
        Some(node)
    }

    fn count_replica(&mut self, node: NodeId) {
        *self.counts.entry(node).or_default() += 1;
    }
}

/// Chooses the one of `candidates` outside `replicas` with the least rank. If possible it is in another zone, then in
/// another lane, and then on another host.
pub(crate) fn choose_worker<Rank: Ord>(
    metadata: &Metadata,
    candidates: &[NodeId],
    replicas: &[NodeId],
    rank_node: impl Fn(NodeId) -> Rank,
) -> Option<NodeId> {
    let get_host = |node: NodeId| Some(metadata.get_node(node)?.get_host());
    candidates.iter().copied().filter(|node| !replicas.contains(node)).min_by_key(|node| {
        let shares_host = replicas.iter().any(|replica| get_host(*replica) == get_host(*node));
        (
            metadata.count_zone_peers(replicas, *node),
            shares_lane(metadata, replicas, *node),
            shares_host,
            rank_node(*node),
        )
    })
}

/// Proposes to create the logs of all tables, to replace their lost replicas and to even them out, given the replicas
/// that are `building` and the `free_bytes` of each worker.
pub(crate) fn place_logs(
    review: &Review<impl WorkerHealth>,
    building: &BTreeSet<(Subject, Replica)>,
    mut free_bytes: BTreeMap<NodeId, u64>,
    proposals: &mut Proposals,
) {
    let Review { metadata, health, log_replica_count: replica_count, .. } = *review;
    let workers: Vec<NodeId> = metadata.list_nodes(Role::Ingest).filter(is_eligible).map(|node| node.id).collect();
    let mut loads = Loads::new(metadata, metadata.logs.values().flat_map(|log| &log.replicas));
    let mut leaders = Loads::new(metadata, metadata.logs.values().filter_map(|log| log.replicas.first()));
    let (mut changes, mut replaced_logs) = (Vec::new(), Vec::new());
    for id in (0..=metadata.catalog.get_max_partition_count()).map(LogId) {
        if metadata.logs.contains_key(&id) {
            continue;
        }
        let Some(mut replicas) = choose_first_members(&workers, replica_count, &mut loads, health) else { break };
        let live_replicas: Vec<_> = replicas.iter().copied().filter(|node| is_up(metadata, *node)).collect();
        let leader = leaders.add_replica(&live_replicas, &[]);
        replicas.sort_by_key(|node| Some(*node) != leader);
        let log = LogDescriptor { replicas, created_at: metadata.timestamp, ..LogDescriptor::default() };
        changes.push(MetadataChange::SetLog(id, log));
    }
    for (&id, log) in metadata.logs.iter() {
        let is_committed = log.retiring.is_empty() || health.has_voters(id, log);
        if !log.retiring.is_empty()
            && is_committed
            && health.are_replicas_recoverable(id, log)
            && health.are_archives_complete(id)
        {
            changes.push(MetadataChange::SetLog(id, LogDescriptor { retiring: Vec::new(), ..log.clone() }));
        } else if let Some(Replacement { leaving, cause, candidates }) =
            find_replacement(review, id, is_committed, &workers)
        {
            let estimate = build_log_operation(review, id, cause, &[], leaving).demands[&leaving];
            let lacks_memory =
                |node| free_bytes.get(&node).is_some_and(|free_bytes| *free_bytes < estimate.memory_bytes);
            let Some(joining) = choose_joining_member(id, leaving, &candidates, &loads, lacks_memory, health) else {
                continue;
            };
            if !lacks_memory(joining) {
                loads.count_replica(joining);
                free_bytes.entry(joining).and_modify(|free_bytes| *free_bytes -= estimate.memory_bytes);
            }
            // A member that still loads the log reports only a part of its size.
            let has_size =
                |node| review.loads.nodes.has_sizes(node) && !building.contains(&(Subject::Log(id), (0, node)));
            let change = MetadataChange::SetLog(id, replace_member(log, is_committed, leaving, joining));
            let action = match log.list_members().any(has_size) {
                true => Action::Change(vec![change]),
                false => Action::Wait((WaitReason::Measurement, None)),
            };
            proposals.operations.push((build_log_operation(review, id, cause, &log.replicas, joining), action));
            replaced_logs.push(id);
        }
    }
    if changes.is_empty()
        && replaced_logs.is_empty()
        && let Some(LogMove { log: id, leaving, joining }) = find_log_move(review, &workers, &free_bytes)
    {
        let log = &metadata.logs[&id];
        let action = Action::Change(vec![MetadataChange::SetLog(id, replace_member(log, true, leaving, joining))]);
        proposals.operations.push((build_log_operation(review, id, Cause::UnevenLoad, &log.replicas, joining), action));
        replaced_logs.push(id);
    }
    if changes.is_empty() {
        changes.extend(rebalance_log_leaders(&workers, &leaders, &replaced_logs));
    }
    proposals.changes.extend(changes);
}

/// Returns the operation that builds a replica of `log` on `target` from one of `sources`.
pub(crate) fn build_log_operation(
    review: &Review<impl WorkerHealth>,
    log: LogId,
    cause: Cause,
    sources: &[NodeId],
    target: NodeId,
) -> Operation {
    let (subject, demands) = (Subject::Log(log), review.get_costs().estimate_log_replica(log, sources, target));
    Operation {
        subject,
        cause,
        bottleneck_percent: None,
        targets: vec![(0, target)],
        replaced: None,
        lanes: BTreeSet::new(),
        demands,
    }
}

fn list_healthy_workers(workers: &[NodeId], health: &impl WorkerHealth) -> Vec<NodeId> {
    workers.iter().copied().filter(|node| !health.has_disk_error(*node)).collect()
}

/// Chooses the `replica_count` members of a new log, of which a majority is up. If too few eligible `workers` are healthy, it adds
/// those with disk errors, then workers that are down, and then draining ones that are still members of other logs.
fn choose_first_members(
    workers: &[NodeId],
    replica_count: usize,
    loads: &mut Loads,
    health: &impl WorkerHealth,
) -> Option<Vec<NodeId>> {
    let healthy = list_healthy_workers(workers, health);
    let metadata = loads.metadata;
    let list_workers = |is_selected: &dyn Fn(&NodeDescriptor) -> bool| -> Vec<NodeId> {
        metadata.list_nodes(Role::Ingest).filter(|node| is_selected(node)).map(|node| node.id).collect()
    };
    let down = list_workers(&|node| node.status == NodeStatus::Down && !node.is_draining);
    let draining = list_workers(&|node| node.is_draining && loads.get_load(node.id) > 0);
    let mut replicas = Vec::new();
    for _ in 0..replica_count {
        let choose_from = |candidates| choose_worker(metadata, candidates, &replicas, |node| loads.get_load(node));
        replicas.push([&healthy, workers, &down, &draining].into_iter().find_map(choose_from)?);
    }
    has_majority(&replicas, |node| is_up(metadata, node)).then(|| {
        replicas.iter().for_each(|node| loads.count_replica(*node));
        replicas
    })
}

/// Makes another member the preferred leader of one log, if its host leads at least two logs fewer, or it does so
/// itself on the same host. A leader sends each change twice, so the leaders of one host share its network.
fn rebalance_log_leaders(workers: &[NodeId], leaders: &Loads, replaced_logs: &[LogId]) -> Option<MetadataChange> {
    let mut settled = leaders
        .metadata
        .logs
        .iter()
        .filter(|(id, log)| log.is_initialized && log.retiring.is_empty() && !replaced_logs.contains(id));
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

/// A member that should leave a log, and the workers that may replace it.
struct Replacement {
    leaving: NodeId,
    cause: Cause,
    candidates: Vec<NodeId>,
}

/// Returns the most urgent replacement of a member of the log `id` by one of the eligible `workers`.
fn find_replacement(
    review: &Review<impl WorkerHealth>,
    id: LogId,
    is_committed: bool,
    workers: &[NodeId],
) -> Option<Replacement> {
    let Review { metadata, health, .. } = *review;
    let log = &metadata.logs[&id];
    if let Some(leaving) = find_leaving_member(metadata, id, log, is_committed, health) {
        let cause = if health.is_lost(leaving, id) { Cause::LostRedundancy } else { Cause::Drain };
        return Some(Replacement { leaving, cause, candidates: workers.to_vec() });
    }
    let is_settled = log.is_initialized
        && log.retiring.is_empty()
        && log.replicas.iter().all(|node| workers.contains(node) && health.is_replica_complete(*node, id));
    if !is_settled || !metadata.spans_zones(workers) || planted::is_active("log-stays-in-shared-zone") {
        return None;
    }
    // The first member is the preferred leader, so a later one leaves.
    let leaving = *log.replicas.iter().rfind(|node| metadata.count_zone_peers(&log.replicas, **node) > 0)?;
    let mut candidates = list_healthy_workers(workers, health);
    candidates.retain(|node| !log.replicas.contains(node) && metadata.count_zone_peers(&log.replicas, *node) == 0);
    Some(Replacement { leaving, cause: Cause::SharedZone, candidates })
}

/// Returns a lost or draining member to replace. Until `log.replicas` are the committed voters (`is_committed`), the data
/// and the quorum are with the previous voters, and only the joining member can be replaced.
fn find_leaving_member(
    metadata: &Metadata,
    id: LogId,
    log: &LogDescriptor,
    is_committed: bool,
    health: &impl WorkerHealth,
) -> Option<NodeId> {
    let voters = if is_committed { log.replicas.clone() } else { log.list_previous_voters() };
    // The first members may have formed the group before a cut shows it, and other members could form a second one.
    // Without a majority the group cannot change its membership.
    if !log.is_initialized || !has_majority(&voters, |node| is_up(metadata, node) && !health.has_failed(node, id)) {
        return None;
    }
    // A retirement can wait for the draining member itself. That member may leave if a majority is complete without it.
    let may_drain = |leaving: NodeId| {
        log.retiring.is_empty()
            || !is_committed
            || has_majority(&log.replicas, |node| node != leaving && health.is_replica_complete(node, id))
    };
    let is_draining = |node: &NodeId| metadata.get_node(*node).is_some_and(|node| node.is_draining) && may_drain(*node);
    let replaceable = log.replicas.iter().copied().skip(if is_committed { 0 } else { log.replicas.len() - 1 });
    replaceable.clone().find(|node| health.is_lost(*node, id)).or(replaceable.clone().find(is_draining))
}

/// Chooses the one of `workers` that replaces `leaving` in the log `id`. It `lacks_memory` only if all do.
fn choose_joining_member(
    id: LogId,
    leaving: NodeId,
    workers: &[NodeId],
    loads: &Loads,
    lacks_memory: impl Fn(NodeId) -> bool,
    health: &impl WorkerHealth,
) -> Option<NodeId> {
    let staying = list_staying_members(&loads.metadata.logs[&id], leaving);
    let candidates: Vec<NodeId> =
        workers.iter().copied().filter(|node| *node != leaving && !health.has_failed(*node, id)).collect();
    let fitting: Vec<NodeId> = candidates.iter().copied().filter(|node| !lacks_memory(*node)).collect();
    let choose_from = |nodes: &Vec<NodeId>| choose_worker(loads.metadata, nodes, &staying, |node| loads.get_load(node));
    [list_healthy_workers(&fitting, health), fitting, candidates].iter().find_map(choose_from)
}

fn list_staying_members(log: &LogDescriptor, leaving: NodeId) -> Vec<NodeId> {
    log.replicas.iter().copied().filter(|node| *node != leaving).collect()
}

fn replace_member(log: &LogDescriptor, is_committed: bool, leaving: NodeId, joining: NodeId) -> LogDescriptor {
    let staying = list_staying_members(log, leaving);
    let mut retiring: Vec<NodeId> = log.retiring.iter().copied().filter(|node| *node != joining).collect();
    retiring.insert(if is_committed { 0 } else { retiring.len() }, leaving);
    let (replicas, membership_version) = ([staying, vec![joining]].concat(), log.membership_version + 1);
    LogDescriptor { replicas, retiring, membership_version, ..log.clone() }
}

/// Returns the removal of each drained node that holds nothing and has stopped.
pub(crate) fn remove_drained_nodes(metadata: &Metadata, health: &impl WorkerHealth) -> Vec<MetadataChange> {
    let stopped = metadata.nodes.values().filter(|node| node.is_draining && node.status == NodeStatus::Down);
    stopped
        .filter(|node| metadata.count_replicas(node.id) == 0)
        .filter(|node| node.role != Role::Frontend || health.has_lease_expired(node.id))
        .map(|node| MetadataChange::RemoveNode(node.id))
        .collect()
}
