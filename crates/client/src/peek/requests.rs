//! The choice of replicas for peeks, and the sending of their requests.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use arc_swap::ArcSwapOption;
use smallvec::SmallVec;
use tidemark_protocol::peek::{Peek, PeekList, PeekRequest, ReadMode};
use tidemark_repr::hash::HashMap;
use tidemark_repr::{NodeId, PartitionId, Timestamp};
use tidemark_runtime::Service;

use super::copies::{CopyTargets, find_copies};
use super::gateway::choose_gateways;
use super::mailbox::{PeekRoute, Recipient};
use super::prefetch::RecentCalls;
use super::splitting::is_complete_part;
use crate::OracleClient;
use crate::cluster::{ClusterView, Routing};
use crate::link::{Link, LinkPool, Route};

/// One request of a call.
pub(super) struct Request {
    pub id: u64,
    pub link: Arc<Link<PeekRoute>>,
    /// The peeks that this request has neither refused nor lost.
    pub indexes: SmallVec<[u32; 8]>,
    pub is_primary: bool,
    /// Whether some of them were also sent to another replica later.
    pub is_hedged: bool,
}

impl Request {
    /// Returns whether the worker answers the peek `index` once it can.
    pub fn is_waiting_for(&self, index: u32) -> bool {
        self.is_primary && self.indexes.contains(&index)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Target {
    pub node: NodeId,
    pub is_scan: bool,
    pub is_primary: bool,
}

/// The peeks of one request.
pub(super) struct Assignment {
    pub target: Target,
    pub indexes: SmallVec<[u32; 8]>,
    /// The partitions that the first peeks read instead of their own: copies, or those of a later generation.
    copies: Vec<PartitionId>,
}

impl Assignment {
    /// Makes the last peek read `partition`. `get_partition` returns the own partition of an earlier peek.
    pub fn redirect_last(&mut self, partition: PartitionId, get_partition: impl Fn(u32) -> PartitionId) {
        let earlier_indexes = &self.indexes[self.copies.len()..self.indexes.len() - 1];
        self.copies.extend(earlier_indexes.iter().copied().map(get_partition).chain([partition]));
    }
}

pub(super) fn assign_peek(assignments: &mut Vec<Assignment>, target: Target, index: u32) -> &mut Assignment {
    let position = assignments.iter().position(|assignment| assignment.target == target).unwrap_or_else(|| {
        assignments.push(Assignment { target, indexes: SmallVec::new(), copies: Vec::new() });
        assignments.len() - 1
    });
    assignments[position].indexes.push(index);
    &mut assignments[position]
}

/// Assigns the lookup `index` to each of `copies`.
pub(super) fn assign_copies(assignments: &mut Vec<Assignment>, copies: &CopyTargets, index: u32) {
    for (node, partition) in copies {
        let target = Target { node: *node, is_scan: false, is_primary: false };
        assign_peek(assignments, target, index).copies.push(*partition);
    }
}

/// The connections of a [`PeekClient`](super::PeekClient).
pub(super) struct ClientState {
    pub cluster: ClusterView,
    lookup_links: LinkPool<PeekRoute>,
    scan_links: LinkPool<PeekRoute>,
    pub page_links: LinkPool<super::paging::PageRoute>,
    next_request_id: AtomicU64,
    /// The client whose rounds take the lookups along.
    rounds: Option<OracleClient>,
    peers: ArcSwapOption<Peers>,
    pub recent_calls: RecentCalls,
}

/// What is derived from one version of the routing.
struct Peers {
    routing: Routing,
    /// The gateway of each worker.
    gateways: HashMap<NodeId, NodeId>,
}

impl ClientState {
    pub fn new(cluster: ClusterView, rounds: Option<OracleClient>) -> Self {
        Self {
            lookup_links: LinkPool::new(&cluster, Service::Peek),
            scan_links: LinkPool::new(&cluster, Service::Scan),
            page_links: LinkPool::new(&cluster, Service::PagedPeek),
            next_request_id: AtomicU64::new(0),
            peers: ArcSwapOption::empty(),
            recent_calls: RecentCalls::default(),
            cluster,
            rounds,
        }
    }

    pub fn allocate_request_id(&self) -> u64 {
        self.next_request_id.fetch_add(1, Ordering::Relaxed)
    }

    fn load_peers(&self, routing: &Routing) -> Arc<Peers> {
        let is_current = |known: &Routing| {
            Arc::ptr_eq(&known.metadata, &routing.metadata) && Arc::ptr_eq(&known.summary, &routing.summary)
        };
        self.peers.load_full().filter(|peers| is_current(&peers.routing)).unwrap_or_else(|| {
            let gateways = choose_gateways(routing, self.cluster.node_id);
            let peers = Arc::new(Peers { routing: routing.clone(), gateways });
            self.peers.store(Some(peers.clone()));
            peers
        })
    }

    pub fn get_pool(&self, is_scan: bool) -> &LinkPool<PeekRoute> {
        if is_scan { &self.scan_links } else { &self.lookup_links }
    }

    /// Returns the serving copies that can answer `peek` for its whole collection, and whose workers respond.
    pub fn find_reachable_copies(&self, routing: &Routing, peek: &Peek) -> CopyTargets {
        let mut copies = find_copies(routing, peek);
        copies.retain(|(node, _)| {
            self.lookup_links.get_link(&routing.metadata, *node).is_some_and(|link| !link.is_suspect())
        });
        copies
    }

    /// Assigns each of `peeks` at `timestamp` to its best replica. A lookup also goes to its serving copies, or else to
    /// the other lane.
    pub fn assign_peeks(&self, routing: &Routing, peeks: &[Peek], timestamp: Timestamp) -> Vec<Assignment> {
        let mut assignments = Vec::new();
        for (index, peek) in (0..).zip(peeks) {
            let mut copies = self.find_reachable_copies(routing, peek);
            // Each peek takes its first answer, so a copy must not answer with the rows of further partitions.
            copies.retain(|_| is_complete_part(&routing.metadata, peek));
            assign_copies(&mut assignments, &copies, index);
            for target in self
                .choose_replicas(routing, (peek, peek.partition), timestamp)
                .filter(|target| target.is_primary || copies.is_empty())
            {
                assign_peek(&mut assignments, target, index);
            }
        }
        assignments
    }

    /// Returns the best replica of `partition` for `peek` at `timestamp`, and for a lookup also one in the other lane.
    pub fn choose_replicas(
        &self,
        routing: &Routing,
        (peek, partition): (&Peek, PartitionId),
        timestamp: Timestamp,
    ) -> impl Iterator<Item = Target> + use<> {
        let is_scan = peek.is_scan();
        let replicas = self.get_pool(is_scan).rank_replicas(routing, partition, peek.get_earliest_time(timestamp));
        let mut replicas: SmallVec<[_; 3]> = replicas.collect();
        replicas.sort_unstable();
        let alternative = replicas.iter().skip(1).find(|(rank, _)| !is_scan && rank.is_alternative_to(&replicas[0].0));
        let choices = [(replicas.first(), true), (alternative, false)];
        choices
            .map(|(replica, is_primary)| replica.map(|(_, node)| Target { node: *node, is_scan, is_primary }))
            .into_iter()
            .flatten()
    }

    /// Sends `assignments` of `peeks`. Primary requests have `mode`, and no other request waits.
    pub fn send_requests(
        &self,
        routing: &Routing,
        (peeks, timestamp, mode): (&Arc<Vec<Peek>>, Timestamp, ReadMode),
        assignments: Vec<Assignment>,
        recipient: Arc<dyn Recipient>,
    ) -> Vec<Request> {
        let first_id = self.next_request_id.fetch_add(assignments.len() as u64, Ordering::Relaxed);
        let mut requests = Vec::with_capacity(assignments.len());
        let (has_assignments, peers) = (!assignments.is_empty(), self.load_peers(routing));
        let send_messages = || {
            for (id, Assignment { target: Target { node, is_scan, is_primary }, indexes, copies }) in
                (first_id..).zip(assignments)
            {
                let mode = if mode == ReadMode::Wait && !is_primary { ReadMode::Try } else { mode };
                let get_link = |node: NodeId| self.get_pool(is_scan).get_link(&routing.metadata, node);
                let gateway = peers.gateways.get(&node).copied().filter(|_| mode != ReadMode::Wait).and_then(get_link);
                let Some(link) = gateway.filter(|link| !link.is_suspect()).or_else(|| get_link(node)) else { continue };
                let route = PeekRoute { recipient: recipient.clone(), is_primary, open_count: indexes.len() };
                let peeks = PeekList::Selected { peeks: peeks.clone(), indexes: indexes.clone(), copies };
                if let Err(route) = link.open_route(id, route, &PeekRequest::Read { id, node, timestamp, mode, peeks })
                {
                    route.report_disconnect(id);
                }
                requests.push(Request { id, link, indexes, is_primary, is_hedged: false });
            }
        };
        match self.rounds.as_ref().filter(|_| has_assignments) {
            // The request for a prefetch's timestamp follows, and starts the round.
            Some(rounds) if mode == ReadMode::Prefetch => rounds.queue_for_next_round(send_messages),
            Some(rounds) => {
                rounds.queue_for_next_round(send_messages);
                rounds.start_due_round();
            }
            None => send_messages(),
        }
        requests
    }
}
