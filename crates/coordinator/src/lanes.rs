//! The assignment of workers to lanes.
//!
//! All workers of a machine are in one lane, and each cluster and each other role has about as many workers in each.
//! The workers of a zone fill one lane before they enter the other, so that the loss of most zones disturbs one lane only.
//! A zone with most of the workers is not split, because each range needs a replica outside it.
//! A worker keeps its lane, because a change would move its views. So compute workers get theirs only once a view exists,
//! when most of a new deployment has registered.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_catalog::metadata::{Metadata, MetadataChange, NodeDescriptor, Role};
use tidemark_timeline::Lane;

/// Returns what identifies the machine of `node`. Each compute or serving worker of a local deployment stands for a machine, so that
/// a replicated cluster has two lanes there too.
fn get_machine(node: &NodeDescriptor) -> &str {
    if node.has_loopback_address() && node.role != Role::Ingest { &node.name } else { node.get_host() }
}

/// Returns the changes that give a lane to each worker that needs one.
pub(crate) fn assign_lanes(metadata: &Metadata) -> Vec<MetadataChange> {
    let has_views = metadata.catalog.list_items().any(|item| item.as_materialized_view().is_some());
    let workers = metadata
        .list_nodes(Role::Ingest)
        .chain(metadata.list_nodes(Role::Compute).filter(|_| has_views))
        .chain(metadata.list_nodes(Role::Serving));
    if workers.clone().all(|worker| worker.lane.is_some()) {
        return Vec::new();
    }
    let mut machines = BTreeMap::<(Option<&str>, &str), Vec<&NodeDescriptor>>::new();
    let mut worker_counts = WorkerCounts::new();
    for worker in workers {
        machines.entry((worker.zone.as_deref(), get_machine(worker))).or_default().push(worker);
        *worker_counts.entry(build_key(worker, worker.lane)).or_default() += usize::from(!worker.is_draining);
    }
    let mut changes = Vec::new();
    for ((zone, _), workers) in machines {
        let lane = workers.iter().find_map(|worker| worker.lane);
        let lane = lane.or_else(|| Some(choose_lane(&workers, zone, &worker_counts)));
        for worker in workers.into_iter().filter(|worker| worker.lane.is_none()) {
            worker_counts.entry(build_key(worker, None)).and_modify(|count| *count -= usize::from(!worker.is_draining));
            *worker_counts.entry(build_key(worker, lane)).or_default() += 1;
            changes.push(MetadataChange::SetNode(NodeDescriptor { lane, ..worker.clone() }));
        }
    }
    changes
}

/// Workers with equal keys are interchangeable.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct WorkerKey<'a> {
    /// The role and the cluster.
    group: (Role, Option<&'a str>),
    zone: Option<&'a str>,
    lane: Option<Lane>,
}

type WorkerCounts<'a> = BTreeMap<WorkerKey<'a>, usize>;

fn build_key(worker: &NodeDescriptor, lane: Option<Lane>) -> WorkerKey<'_> {
    WorkerKey { group: (worker.role, worker.cluster.as_deref()), zone: worker.zone.as_deref(), lane }
}

/// Chooses the lane of the `workers` of one machine in `zone`, from the counts of the workers in their groups.
fn choose_lane(workers: &[&NodeDescriptor], zone: Option<&str>, worker_counts: &WorkerCounts) -> Lane {
    let is_peer = |key: &WorkerKey| workers.iter().any(|worker| build_key(worker, None).group == key.group);
    let peers = worker_counts.iter().filter(|(key, count)| **count > 0 && is_peer(key));
    let count_peers = |is_selected: &dyn Fn(&WorkerKey) -> bool| -> usize {
        peers.clone().filter(|(key, _)| is_selected(key)).map(|(_, count)| count).sum()
    };
    let count_in_lane = |lane| count_peers(&|key| key.lane == Some(lane));
    let count_in_zone = |lane| count_peers(&|key| key.lane == Some(lane) && key.zone == zone);
    let has_zones = zone.is_some() && BTreeSet::from_iter(peers.clone().filter_map(|(key, _)| key.zone)).len() > 1;
    let peer_count = count_peers(&|_| true);
    let is_majority_zone = 2 * count_peers(&|key| key.zone == zone) > peer_count;
    for (lane, other) in [(Lane::First, Lane::Second), (Lane::Second, Lane::First)] {
        let has_capacity = is_majority_zone || 2 * count_in_lane(lane) < peer_count;
        if has_zones && has_capacity && count_in_zone(lane) > count_in_zone(other) {
            return lane;
        }
    }
    if count_in_lane(Lane::Second) < count_in_lane(Lane::First) { Lane::Second } else { Lane::First }
}
