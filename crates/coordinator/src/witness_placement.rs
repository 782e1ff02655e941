//! Chooses the witnesses: a pure function of the metadata and of the nodes' health.
//!
//! The set has 1, 3 or 5 members, and keeps a majority after the loss of any one failure domain wherever the nodes allow
//! that. Members are ingest workers, whose disks are durable. Only if those form two halves does another node break the tie.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use tidemark_catalog::metadata::{Metadata, NodeDescriptor, Role};

/// The failure domains of a deployment.
#[derive(Clone, Copy)]
struct Domains {
    /// Whether the widest domains are zones. Otherwise they are hosts.
    has_zones: bool,
}

impl Domains {
    fn get_widest(self, node: &NodeDescriptor) -> &str {
        node.zone.as_deref().filter(|_| self.has_zones).unwrap_or(node.get_host())
    }

    /// Returns how many of `nodes` are in the widest domain of `node`, and how many on its host.
    fn count_neighbors(self, nodes: &[&NodeDescriptor], node: &NodeDescriptor) -> (usize, usize) {
        let domain_count = nodes.iter().filter(|other| self.get_widest(other) == self.get_widest(node)).count();
        (domain_count, nodes.iter().filter(|other| other.get_host() == node.get_host()).count())
    }

    fn count_widest(self, nodes: &[&NodeDescriptor]) -> usize {
        BTreeSet::from_iter(nodes.iter().map(|node| self.get_widest(node))).len()
    }
}

/// Returns the sorted names of the best set. One of `members` that is not healthy stays unless a node can replace it.
pub(crate) fn choose_witnesses(
    metadata: &Metadata,
    members: &[String],
    is_healthy: impl Fn(&NodeDescriptor) -> bool,
) -> Vec<String> {
    let is_eligible = |node: &NodeDescriptor| !node.is_draining && is_healthy(node);
    let is_staying = |node: &&NodeDescriptor| !node.is_draining || metadata.count_replicas(node.id) > 0;
    let is_candidate = |node: &&NodeDescriptor| is_eligible(node) || (members.contains(&node.name) && is_staying(node));
    let coordinators = Vec::from_iter(metadata.list_nodes(Role::Coordinator));
    let workers = Vec::from_iter(metadata.list_nodes(Role::Ingest).filter(is_staying));
    let eligible = Vec::from_iter(workers.iter().copied().filter(|node| is_eligible(node)));
    let domains = Domains { has_zones: metadata.spans_zones(&Vec::from_iter(workers.iter().map(|node| node.id))) };
    // A third worker that is down does not displace the tiebreaker.
    let has_tiebreaker =
        members.iter().filter_map(|name| metadata.find_node(name)).any(|node| node.role != Role::Ingest);
    let needs_tiebreaker = workers.len() == 2
        || domains.count_widest(&workers) == 2
        || (has_tiebreaker && workers.len() > 2 && eligible.len() < 3);
    let log_workers = BTreeSet::from_iter(metadata.logs.values().flat_map(|log| &log.replicas));
    let log_domains = BTreeSet::from_iter(
        workers.iter().filter(|node| log_workers.contains(&node.id)).map(|node| domains.get_widest(node)),
    );

    let mut chosen: Vec<&NodeDescriptor> = Vec::new();
    while chosen.len() < if eligible.len() >= 5 && !needs_tiebreaker { 5 } else { 3 } {
        // The directory of a coordinator is what the witnesses check.
        let roles: &[Role] = match chosen.len() {
            2 if needs_tiebreaker => &[Role::Ingest, Role::Compute, Role::Serving, Role::Frontend],
            _ => &[Role::Ingest],
        };
        let candidates = roles.iter().flat_map(|role| metadata.list_nodes(*role)).filter(is_candidate);
        let best = candidates.filter(|node| chosen.iter().all(|other| other.id != node.id)).min_by_key(|node| {
            let role_index = roles.iter().position(|role| *role == node.role);
            // The snapshot of a coordinator's machine would roll the witness back too.
            let coordinator_count = coordinators.iter().filter(|other| other.get_host() == node.get_host()).count();
            let has_coordinator = coordinator_count > 0;
            // A domain with two of three members is indispensable, so choose one that writes need anyway.
            let makes_majority = chosen.len() == 2 && domains.count_neighbors(&chosen, node).0 > 0;
            let dependence =
                makes_majority.then(|| Reverse((coordinator_count, log_domains.contains(domains.get_widest(node)))));
            let is_new = !members.contains(&node.name);
            (
                !is_eligible(node),
                domains.count_neighbors(&chosen, node),
                role_index,
                has_coordinator,
                dependence,
                is_new,
            )
        });
        let Some(best) = best else { break };
        chosen.push(best);
    }
    // Of five members in three domains, three can share one. The first three share none.
    if domains.count_widest(&chosen) >= 3 && chosen.iter().any(|node| domains.count_neighbors(&chosen, node).0 >= 3) {
        chosen.truncate(3);
    }
    // The last member of an even number would raise the majority and tolerate no further failure.
    if chosen.len().is_multiple_of(2) {
        chosen.pop();
    }
    BTreeSet::from_iter(chosen.iter().map(|node| node.name.clone())).into_iter().collect()
}
