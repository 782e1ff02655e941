//! What the leader has heard from each node.

use std::collections::BTreeMap;

use tidemark_catalog::metadata::{
    LogDescriptor, Metadata, MetadataChange, NodeDescriptor, NodeStatus, Role, has_majority,
};
use tidemark_protocol::control::LogStatus;
use tidemark_protocol::history::ArchiveStatus;
use tidemark_repr::{CollectionId, LogId, NodeId, PartitionId, Timestamp};
use tidemark_timeline::{CollectionGraph, sort_by_dependencies};

use crate::placement::is_up;
use crate::state::State;

/// Past this many retained cuts of a log, a live replica that has not stored them no longer keeps them. It finds them in
/// the log once it has caught up.
const MAX_RETAINED_CUTS: usize = 10_000;
/// A log can write nothing to a disk with less free space, which is its reserve for a checkpoint.
const MIN_FREE_DISK_BYTES: u64 = 8 << 20;
/// A worker that has lost a replica to an error gets no optional one for this long. Each further loss doubles it.
const MIN_MOVE_BACKOFF_MS: u64 = 60_000;
const MAX_BACKOFF_EXPONENT: u32 = 10;

#[derive(Default)]
pub(crate) struct NodeRecord {
    /// The incarnation and the counter of the latest report.
    sequence: (u64, u64),
    heard_at_ms: u64,
    /// Since when the node reaches this leader only through another coordinator.
    detour_since_ms: Option<u64>,
    pub(crate) memory_bytes: u64,
    pub(crate) logs: BTreeMap<LogId, LogStatus>,
    /// Since when each replica in `logs` that has failed reports that.
    failed_since_ms: BTreeMap<LogId, u64>,
    /// Whether this ingest worker fails to delete the directory of an unassigned log.
    pub(crate) has_removal_failed: bool,
    /// The free space for the logs of this ingest worker, if its file system reports one.
    pub(crate) free_disk_bytes: Option<u64>,
    /// The number of replicas that have left this process after an error, and the end of the resulting backoff.
    lost_replica_count: u32,
    backoff_end_ms: u64,
    pub(crate) archives: BTreeMap<PartitionId, ArchiveStatus>,
    /// Whether this ingest worker has no space for further changes that retained history depends on.
    pub(crate) is_history_full: bool,
    /// The logs whose archives and held changes this ingest worker has copied.
    pub(crate) complete_histories: Vec<LogId>,
    /// The ingest workers that answer this frontend slowly.
    pub(crate) round_trips_ms: BTreeMap<NodeId, u32>,
}

impl NodeRecord {
    pub(crate) fn record_heartbeat(&mut self, memory_bytes: u64, has_detour: bool, now_ms: u64) {
        self.memory_bytes = memory_bytes;
        self.detour_since_ms = has_detour.then(|| self.detour_since_ms.unwrap_or(now_ms));
    }

    pub(crate) fn record_log_status(&mut self, status: LogStatus, now_ms: u64) {
        if status.has_failed {
            self.failed_since_ms.entry(status.log).or_insert(now_ms);
        } else {
            self.failed_since_ms.remove(&status.log);
        }
        self.logs.insert(status.log, status);
    }

    fn has_disk_space(&self, byte_count: u64) -> bool {
        self.free_disk_bytes.is_none_or(|free_bytes| free_bytes >= MIN_FREE_DISK_BYTES.saturating_add(byte_count))
    }

    fn has_reported(&self) -> bool {
        self.sequence.1 > 0
    }
}

#[derive(Default)]
pub(crate) struct NodeMonitor {
    pub(crate) nodes: BTreeMap<NodeId, NodeRecord>,
}

impl NodeMonitor {
    /// Starts the timeout of `node` if its process is new to this leader, and returns whether it is.
    pub(crate) fn track_node(&mut self, node: &NodeDescriptor, now_ms: u64) -> bool {
        let is_new = self.nodes.get(&node.id).is_none_or(|record| record.sequence.0 < node.incarnation);
        if is_new {
            let record = NodeRecord { sequence: (node.incarnation, 0), heard_at_ms: now_ms, ..NodeRecord::default() };
            self.nodes.insert(node.id, record);
        }
        is_new
    }

    /// Returns whether the registered process of `node` has followed this leader, and is still up.
    pub(crate) fn is_following(&self, node: &NodeDescriptor) -> bool {
        node.status == NodeStatus::Up && self.nodes.get(&node.id).is_some_and(NodeRecord::has_reported)
    }

    pub(crate) fn is_current_incarnation(&self, node: NodeId, incarnation: u64) -> bool {
        self.nodes.get(&node).is_some_and(|record| record.sequence.0 == incarnation)
    }

    /// Returns the record of `node` unless it is unknown or a later report has overtaken this one.
    pub(crate) fn accept_report(&mut self, node: NodeId, sequence: (u64, u64), now_ms: u64) -> Option<&mut NodeRecord> {
        let record = self.nodes.get_mut(&node).filter(|record| record.sequence < sequence)?;
        (record.sequence, record.heard_at_ms) = (sequence, now_ms);
        Some(record)
    }

    pub(crate) fn get_silence_ms(&self, node: NodeId, now_ms: u64) -> u64 {
        self.nodes.get(&node).map_or(0, |record| now_ms.saturating_sub(record.heard_at_ms))
    }

    /// Marks silent nodes as down, and reporting ones as up.
    pub(crate) fn update_statuses(&self, metadata: &Metadata, timeout_ms: u64, now_ms: u64) -> Vec<MetadataChange> {
        let changed = metadata.nodes.values().filter_map(|node| {
            let record = self.nodes.get(&node.id).filter(|record| record.sequence.0 >= node.incarnation)?;
            let status = match node.status {
                _ if self.get_silence_ms(node.id, now_ms) >= timeout_ms => NodeStatus::Down,
                NodeStatus::Down if !record.has_reported() => NodeStatus::Down,
                _ => NodeStatus::Up,
            };
            (status != node.status).then(|| NodeDescriptor { status, ..NodeDescriptor::clone(node) })
        });
        changed
            .inspect(|node| tracing::warn!(node = node.name, status = node.get_status_name(), "node status changed"))
            .map(MetadataChange::SetNode)
            .collect()
    }

    /// Lists the last reports of the replicas of `archive`. A copy that is not reported counts as empty.
    pub(crate) fn list_archive_statuses(&self, metadata: &Metadata, archive: PartitionId) -> Vec<ArchiveStatus> {
        let find_status = |node| self.nodes.get(node)?.archives.get(&archive).copied();
        metadata.get_archive_replicas(archive).iter().map(|node| find_status(node).unwrap_or_default()).collect()
    }

    /// Returns whether a log of the base tables of `collection` needs a replica for its majority that has no space for further
    /// retained changes. That replica could soon take no checkpoint, which would stop all tables of the log.
    pub(crate) fn has_full_input_log(&self, metadata: &Metadata, collection: CollectionId) -> bool {
        if !self.nodes.values().any(|record| record.is_history_full) {
            return false;
        }
        let is_full =
            |node| is_up(metadata, node) && self.nodes.get(&node).is_some_and(|record| record.is_history_full);
        let inputs = sort_by_dependencies([collection], |id| metadata.list_inputs(id)).into_iter();
        let partitions = inputs.flat_map(|input| metadata.list_partitions(input));
        partitions.filter(|partition| metadata.get_log(*partition).is_some()).any(|partition| {
            let replicas = metadata.get_replicas(partition);
            replicas.iter().copied().any(is_full)
                && !has_majority(replicas, |node| is_up(metadata, node) && !is_full(node))
        })
    }

    /// Returns whether a majority of the replicas of the log `id`, and the successor if it is up, has copied its history. Each
    /// of those has every time of the former member, so another member can copy from them once its disk has space.
    pub(crate) fn is_history_complete(&self, metadata: &Metadata, id: LogId) -> bool {
        let Some(log) = metadata.logs.get(&id) else { return false };
        let is_complete = |node| self.has_complete_history(node, id);
        log.replicas.last().is_some_and(|node| is_complete(*node) || !is_up(metadata, *node))
            && has_majority(&log.replicas, |node| is_complete(node) && is_up(metadata, node))
    }

    fn has_complete_history(&self, node: NodeId, log: LogId) -> bool {
        self.nodes.get(&node).is_some_and(|record| record.complete_histories.contains(&log))
    }

    /// Returns whether a majority of `log.replicas`, and the successor if it runs, has stored the cuts that `state` has
    /// discarded. Another member may have a full disk, and then never stores them.
    pub(crate) fn are_replicas_recoverable(&self, state: &State, id: LogId, log: &LogDescriptor) -> bool {
        let is_recoverable = |node| self.is_replica_recoverable(state, node, id);
        log.replicas.last().is_some_and(|node| is_recoverable(*node) || !self.is_replica_running(state, *node, id))
            && has_majority(&log.replicas, is_recoverable)
    }

    /// Returns whether the replica of `log` on `node` is recoverable and has copied the history of `log`.
    pub(crate) fn is_replica_complete(&self, state: &State, node: NodeId, log: LogId) -> bool {
        self.is_replica_recoverable(state, node, log) && self.has_complete_history(node, log)
    }

    /// Returns whether the replica of `log` on `node` runs and has stored the cuts that `state` has discarded.
    fn is_replica_recoverable(&self, state: &State, node: NodeId, log: LogId) -> bool {
        let discarded = state.logs.get(&log).map_or(0, |cuts| cuts.compacted_through);
        self.is_replica_running(state, node, log) && self.get_recoverable_timestamp(node, log) >= discarded
    }

    fn is_replica_running(&self, state: &State, node: NodeId, log: LogId) -> bool {
        is_up(&state.metadata, node) && self.get_log_status(node, log).is_none_or(|status| !status.has_failed)
    }

    fn get_recoverable_timestamp(&self, node: NodeId, log: LogId) -> Timestamp {
        self.get_log_status(node, log).map_or(0, |status| status.recoverable_timestamp)
    }

    /// Returns whether this leader, and not the nodes, has probably lost its links: for `timeout_ms`, most ingest workers
    /// have needed a detour, or most nodes have needed one or fallen silent.
    pub(crate) fn is_isolated(&self, metadata: &Metadata, timeout_ms: u64, now_ms: u64) -> bool {
        let nodes =
            metadata.nodes.values().filter(|node| node.role != Role::Coordinator && node.status == NodeStatus::Up);
        let has_detour = |node: NodeId| {
            let since_ms = self.nodes.get(&node).and_then(|record| record.detour_since_ms);
            since_ms.is_some_and(|since_ms| now_ms >= since_ms + timeout_ms)
        };
        let is_silent = |node: NodeId| {
            self.nodes.get(&node).is_some_and(NodeRecord::has_reported)
                && self.get_silence_ms(node, now_ms) >= timeout_ms
        };
        let ingest_workers = nodes.clone().filter(|node| node.role == Role::Ingest);
        has_majority(&Vec::from_iter(ingest_workers.map(|node| node.id)), has_detour)
            || has_majority(&Vec::from_iter(nodes.map(|node| node.id)), |node| has_detour(node) || is_silent(node))
    }

    pub(crate) fn get_log_status(&self, node: NodeId, log: LogId) -> Option<&LogStatus> {
        self.nodes.get(&node)?.logs.get(&log)
    }

    /// Returns for how long the replica of `log` on `node` has failed, if it has.
    pub(crate) fn find_failure_duration_ms(&self, node: NodeId, log: LogId, now_ms: u64) -> Option<u64> {
        Some(now_ms.saturating_sub(*self.nodes.get(&node)?.failed_since_ms.get(&log)?))
    }

    /// Returns whether `node` reports a full disk, or an error of its disk for any log, assigned or not.
    pub(crate) fn has_disk_error(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|record| {
            record.has_removal_failed || !record.failed_since_ms.is_empty() || !record.has_disk_space(0)
        })
    }

    /// Returns whether `node` has `disk_bytes` free beyond its reserve, and has not recently lost a replica to an error.
    pub(crate) fn can_take_optional_replica(&self, node: NodeId, disk_bytes: u64, now_ms: u64) -> bool {
        self.nodes.get(&node).is_some_and(|record| record.has_disk_space(disk_bytes) && now_ms >= record.backoff_end_ms)
    }

    /// Forgets the reports of log replicas that no longer exist. A later replica on the same node starts empty.
    pub(crate) fn remove_former_replicas(&mut self, metadata: &Metadata) {
        for (node, record) in &mut self.nodes {
            let is_member = |log: &LogDescriptor| log.list_members().any(|member| member == *node);
            record.logs.retain(|id, _| metadata.logs.get(id).is_some_and(is_member));
            for (_, failed_at_ms) in record.failed_since_ms.extract_if(.., |id, _| !record.logs.contains_key(id)) {
                let backoff_ms = MIN_MOVE_BACKOFF_MS << record.lost_replica_count.min(MAX_BACKOFF_EXPONENT);
                (record.lost_replica_count, record.backoff_end_ms) =
                    (record.lost_replica_count + 1, failed_at_ms + backoff_ms);
            }
        }
    }

    /// Returns whether a leader of the log `id` has confirmed that the present `log.replicas` are its committed voters.
    pub(crate) fn is_membership_confirmed(&self, id: LogId, log: &LogDescriptor) -> bool {
        let mut statuses = log.replicas.iter().filter_map(|node| self.get_log_status(*node, id));
        statuses.any(|status| status.confirmed_version == Some(log.membership_version))
    }

    /// Returns, for each log, the cuts that a majority and all live replicas have stored, before and after a pending
    /// replacement.
    pub(crate) fn find_truncations(&self, state: &State) -> Vec<(LogId, Timestamp)> {
        let truncations = state.logs.iter().filter_map(|(&id, cuts)| {
            let log = state.metadata.logs.get(&id)?;
            let is_up = |node: &&NodeId| is_up(&state.metadata, **node);
            let get_timestamp = |node: &NodeId| self.get_recoverable_timestamp(*node, id);
            let find_stored_timestamp = |voters: &[NodeId]| {
                let mut timestamps: Vec<Timestamp> = voters.iter().filter(is_up).map(get_timestamp).collect();
                timestamps.sort_unstable_by(|left, right| right.cmp(left));
                let of_majority = *timestamps.get(voters.len() / 2)?;
                if cuts.advances.len() > MAX_RETAINED_CUTS { Some(of_majority) } else { timestamps.last().copied() }
            };
            let mut through = find_stored_timestamp(&log.replicas)?;
            if !log.retiring.is_empty() && !self.is_membership_confirmed(id, log) {
                through = through.min(find_stored_timestamp(&log.list_previous_voters())?);
            }
            (cuts.advances.front()?.0 <= through).then_some((id, through))
        });
        truncations.collect()
    }
}
