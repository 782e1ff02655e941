//! The pings and connections of a node's [`Route`](crate::control::route::Route), and a coordinator's side of a detour.

use std::sync::Arc;

use tidemark_protocol::control::FeedRequest;
use tidemark_repr::{NodeId, planted};
use tidemark_runtime::Service;
use tidemark_runtime::task::JoinSet;

use super::{FeedLink, LinkState, Source};
use crate::control::route::PING_INTERVAL;

impl LinkState {
    pub(super) fn send_pings(&self) {
        let detour = self.route.get_attempted_detour().and_then(|node| self.senders.get(&Source::Detour(node)));
        for sender in self.find_direct_sender().into_iter().chain(detour) {
            sender.send(&FeedRequest::Ping).ok();
        }
    }
}

impl FeedLink {
    /// Pings both routes, and keeps the attempted detour connected.
    pub(super) async fn maintain_route(self: Arc<Self>) {
        // The nodes of a partition spread over the followers.
        let start_index = usize::from(rand::random::<u16>());
        let (mut connected, mut connection) = (None, JoinSet::new());
        loop {
            tokio::time::sleep(PING_INTERVAL).await;
            let addresses = self.addresses.get_current();
            let attempted = {
                let mut state = self.state.lock();
                let leader = state.leader.map(|(_, leader)| leader);
                let followers = (0..addresses.len() as u32).map(NodeId).filter(|node| Some(*node) != leader);
                state.route.record_ping(&Vec::from_iter(followers), start_index);
                state.send_pings();
                self.publish_route(&mut state);
                state.route.get_attempted_detour().filter(|_| !planted::is_active("missing-detour"))
            };
            if attempted == connected {
                continue;
            }
            if let Some(previous) = std::mem::replace(&mut connected, attempted) {
                connection = JoinSet::new();
                self.remove_source(Source::Detour(previous));
            }
            if let Some(coordinator) = attempted {
                let (link, address) = (self.clone(), addresses[coordinator.0 as usize].clone());
                connection.spawn(async move { link.follow_source(Source::Detour(coordinator), &address).await });
            }
        }
    }

    pub(super) fn record_answer(&self, source: Source) {
        let mut state = self.state.lock();
        match source {
            Source::Coordinator(_) => state.route.record_direct_answer(),
            Source::Detour(coordinator) => state.route.record_detour_answer(coordinator),
            Source::Relay => {}
        }
        self.publish_route(&mut state);
    }

    /// After a change of the route, repeats what the previous one may have lost.
    fn publish_route(&self, state: &mut LinkState) {
        let detour = state.route.get_working_detour();
        if self.detour.send_if_modified(|published| std::mem::replace(published, detour) != detour) {
            tracing::info!(?detour, "the route to the coordinator leader has changed");
            metrics::gauge!("tidemark_leader_detour").set(u8::from(detour.is_some()));
            state.send_witness_report();
            state.resend_reports();
        }
    }

    /// Passes this coordinator's feed on to other nodes, and their reports to the leader.
    pub(super) fn serve_feed_detours(self: &Arc<Self>) {
        let link = self.clone();
        tidemark_runtime::spawn(self.feed.hub.serve(&self.network, Service::FeedDetour, move |request| {
            let state = link.state.lock();
            state.route.is_direct() && state.find_direct_sender().is_some_and(|leader| leader.send(&request).is_ok())
        }));
    }
}
