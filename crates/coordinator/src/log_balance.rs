//! Evens out the numbers of log replicas, so that an added or returned ingest worker takes its share.
//!
//! # Invariant
//!
//! A move goes to a worker with at least two replicas fewer, so it lowers the sum of their squares and the moves end. It
//! leaves its log in as many zones, lanes and hosts, so no other rule of placement undoes it. The failure of its target
//! does, so that worker's next move waits twice as long each time.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use tidemark_catalog::metadata::{LogDescriptor, Metadata, NodeDescriptor};
use tidemark_repr::{LogId, NodeId};

use crate::generations::Review;
use crate::placement::WorkerHealth;

/// A worker takes part in a move only after it has reported for this long, so that one in a crash loop causes none.
const MIN_UPTIME_MS: u64 = 20_000;

/// The replacement of one healthy member of a log.
pub(crate) struct LogMove {
    pub log: LogId,
    pub leaving: NodeId,
    pub joining: NodeId,
}

/// Returns the next move among the eligible `workers`, given their `free_bytes`. There is none while a log changes members.
pub(crate) fn find_log_move(
    review: &Review<impl WorkerHealth>,
    workers: &[NodeId],
    free_bytes: &BTreeMap<NodeId, u64>,
) -> Option<LogMove> {
    let Review { metadata, health, loads, now_ms, .. } = *review;
    if metadata.logs.values().any(|log| !log.retiring.is_empty()) {
        return None;
    }
    let is_stable = |node: &NodeId| {
        loads.nodes.get_uptime_ms(*node, now_ms) >= MIN_UPTIME_MS
            && loads.nodes.has_sizes(*node)
            && !health.has_disk_error(*node)
    };
    let count_replicas = |node| metadata.logs.values().filter(|log| log.replicas.contains(&node)).count();
    let counts: BTreeMap<NodeId, usize> =
        workers.iter().copied().filter(is_stable).map(|node| (node, count_replicas(node))).collect();
    let mut moves = Vec::new();
    for (&id, log) in metadata.logs.iter().filter(|(_, log)| log.is_initialized) {
        if !log.replicas.iter().all(|node| counts.contains_key(node) && health.is_replica_complete(*node, id)) {
            continue;
        }
        for &leaving in &log.replicas {
            let targets = counts.keys().copied().filter(|node| counts[node] + 2 <= counts[&leaving]);
            let targets =
                targets.filter(|node| !log.replicas.contains(node) && keeps_spread(metadata, log, leaving, *node));
            moves.extend(targets.map(|joining| LogMove { log: id, leaving, joining }));
        }
    }
    // The move of a follower needs no election.
    moves.sort_by_key(|LogMove { log, leaving, joining }| {
        (counts[joining], Reverse(counts[leaving]), metadata.logs[log].replicas[0] == *leaving)
    });
    moves.into_iter().find(|&LogMove { log, joining, .. }| {
        let required_bytes = review.get_costs().estimate_log_replica(log, &[], joining)[&joining].memory_bytes;
        // The fullest replica admits the writes, so the target must keep as much free as the log needs.
        // Its disk must hold a checkpoint beside the next one.
        free_bytes.get(&joining).is_some_and(|free_bytes| *free_bytes > 2 * required_bytes)
            && health.can_take_optional_replica(joining, 2 * required_bytes)
    })
}

/// Returns whether `log` survives as many failures with `joining` as with `leaving`.
fn keeps_spread(metadata: &Metadata, log: &LogDescriptor, leaving: NodeId, joining: NodeId) -> bool {
    let staying: Vec<NodeId> = log.replicas.iter().copied().filter(|node| *node != leaving).collect();
    let list_members = |node| staying.iter().copied().chain([node]);
    let count_lanes = |node| BTreeSet::from_iter(list_members(node).map(|node| metadata.get_lane(node))).len();
    let get_host = |node| metadata.get_node(node).map(NodeDescriptor::get_host);
    let count_hosts = |node| BTreeSet::from_iter(list_members(node).map(get_host)).len();
    metadata.count_zone_peers(&staying, joining) <= metadata.count_zone_peers(&staying, leaving)
        && count_lanes(joining) >= count_lanes(leaving)
        && count_hosts(joining) >= count_hosts(leaving)
}
