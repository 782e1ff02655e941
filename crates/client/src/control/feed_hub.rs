//! The serving side of the feed, in the coordinator leader and in relays.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_catalog::count_message_bytes;
use tidemark_catalog::metadata::{Metadata, MetadataUpdate};
use tidemark_protocol::control::{FeedEvent, FeedMessage, FeedRequest};
use tidemark_runtime::task::JoinSet;
use tidemark_runtime::{Connection, Frame, Network, Sender, Service};

/// A subscriber with more unsent bytes than this and one copy of the metadata is disconnected. It resynchronizes when it returns.
const MAX_BACKLOG_BYTES: usize = 128 << 20;
/// A subscriber that misses more metadata updates gets a snapshot.
const MAX_RETAINED_UPDATES: usize = 256;
/// The same for the size of the missed updates, which are queued at once and can far exceed that of a snapshot.
const MAX_RETAINED_UPDATE_BYTES: usize = 32 << 20;

struct Subscriber {
    sender: Sender<FeedMessage>,
    /// The most bytes that were queued at once to synchronize it. It would need them again after a disconnection.
    synchronization_bytes: usize,
}

#[derive(Default)]
struct HubState {
    subscribers: BTreeMap<u64, Subscriber>,
    /// The latest message as a snapshot, which a new subscriber may need.
    snapshot: Option<FeedMessage>,
    /// The latest metadata updates, ascending, each with its size. Versions may be missing.
    updates: VecDeque<(Arc<MetadataUpdate>, usize)>,
    lineage: Option<FeedMessage>,
    compaction: Option<FeedMessage>,
    summary: Option<FeedMessage>,
}

impl HubState {
    fn retain_update(&mut self, update: &Arc<MetadataUpdate>) {
        self.updates.push_back((update.clone(), count_message_bytes(update)));
        let mut retained_bytes: usize = self.updates.iter().map(|(_, byte_count)| byte_count).sum();
        while self.updates.len() > MAX_RETAINED_UPDATES || retained_bytes > MAX_RETAINED_UPDATE_BYTES {
            retained_bytes -= self.updates.pop_front().map_or(0, |(_, byte_count)| byte_count);
        }
    }

    /// Sends the updates after `version` if they are all retained, and else a snapshot.
    fn send_missing_metadata(&self, sender: &Sender<FeedMessage>, version: u64) {
        let Some(snapshot @ FeedMessage { event: FeedEvent::Snapshot(metadata), .. }) = &self.snapshot else { return };
        let missing = self.updates.iter().map(|(update, _)| update).filter(|update| update.version > version);
        if missing.clone().count() as u64 >= metadata.version.saturating_sub(version) {
            for update in missing {
                sender.send(&FeedMessage { event: FeedEvent::Update(update.clone()), ..*snapshot }).ok();
            }
        } else {
            sender.send(snapshot).ok();
        }
    }
}

/// Sends each feed message to all subscribers, encoded once.
#[derive(Clone, Default)]
pub struct FeedHub(Arc<Mutex<HubState>>);

impl FeedHub {
    /// Sends `message`. `metadata` is the version that results from it.
    pub fn broadcast(&self, message: &FeedMessage, metadata: &Arc<Metadata>) {
        let mut state = self.0.lock();
        state.snapshot = Some(FeedMessage { event: FeedEvent::Snapshot(metadata.clone()), ..*message });
        match &message.event {
            FeedEvent::Update(update) => state.retain_update(update),
            FeedEvent::Lineage(_) => state.lineage = Some(message.clone()),
            FeedEvent::Compaction(_) => state.compaction = Some(message.clone()),
            FeedEvent::Summary(_) => state.summary = Some(message.clone()),
            _ => {}
        }
        if state.subscribers.is_empty() {
            return;
        }
        let frame = Frame::encode(message).expect("every feed message has an encoding");
        let subscriber_count = state.subscribers.len() as u64;
        metrics::counter!("tidemark_feed_messages_sent_total").increment(subscriber_count);
        metrics::counter!("tidemark_feed_bytes_sent_total").increment(subscriber_count * frame.get_byte_count() as u64);
        for Subscriber { sender, synchronization_bytes } in state.subscribers.values_mut() {
            // A relay forwards the snapshots that it receives.
            *synchronization_bytes = frame.get_byte_count().max(*synchronization_bytes);
            if sender.send_frame(&frame).is_ok()
                && sender.get_queued_bytes() > MAX_BACKLOG_BYTES + *synchronization_bytes
            {
                sender.close();
            }
        }
    }

    /// Registers the feed service at once and returns the future that serves it.
    pub fn serve<Handler>(&self, network: &Network, handle_reports: Handler) -> impl Future<Output = ()> + use<Handler>
    where
        Handler: Fn(FeedRequest) + Clone + Send + 'static,
    {
        let (hub, mut listener) = (self.clone(), network.listen(Service::Feed));
        async move {
            let mut connections = JoinSet::new();
            for id in 0.. {
                let Some(connection) = listener.accept().await else { break };
                while connections.try_join_next().is_some() {}
                connections.spawn(hub.clone().serve_connection(id, connection, handle_reports.clone()));
            }
        }
    }

    async fn serve_connection(
        self,
        id: u64,
        (sender, mut receiver): Connection<FeedMessage, FeedRequest>,
        handle_reports: impl Fn(FeedRequest),
    ) {
        let received_count = metrics::counter!("tidemark_feed_messages_received_total");
        while let Ok(request) = receiver.receive().await {
            received_count.increment(1);
            match request {
                FeedRequest::Subscribe { metadata_version } => self.add_subscriber(id, &sender, metadata_version),
                FeedRequest::Unsubscribe => drop(self.0.lock().subscribers.remove(&id)),
                FeedRequest::Reports(_) | FeedRequest::Witness(_) => handle_reports(request),
            }
        }
        self.0.lock().subscribers.remove(&id);
    }

    fn add_subscriber(&self, id: u64, sender: &Sender<FeedMessage>, metadata_version: u64) {
        let mut state = self.0.lock();
        if let Some(lineage) = &state.lineage {
            sender.send(lineage).ok();
        }
        state.send_missing_metadata(sender, metadata_version);
        for message in state.compaction.iter().chain(&state.summary) {
            sender.send(message).ok();
        }
        state
            .subscribers
            .insert(id, Subscriber { sender: sender.clone(), synchronization_bytes: sender.get_queued_bytes() });
    }
}

#[cfg(test)]
mod tests {
    use tidemark_catalog::CatalogOp;
    use tidemark_catalog::metadata::MetadataChange;
    use tidemark_repr::NodeId;

    use super::*;

    #[test]
    fn a_subscriber_gets_a_snapshot_instead_of_many_large_updates() {
        let hub = FeedHub::default();
        for version in 1..=10 {
            let changes = vec![MetadataChange::Catalog(vec![CatalogOp::DropRole { name: "r".repeat(10 << 20) }])];
            let event = FeedEvent::Update(Arc::new(MetadataUpdate { version, timestamp: version, changes }));
            hub.broadcast(&FeedMessage { term: 1, leader: NodeId(0), sequence: version, event }, &Arc::default());
        }
        assert_eq!(Vec::from_iter(hub.0.lock().updates.iter().map(|(update, _)| update.version)), [8, 9, 10]);
    }
}
