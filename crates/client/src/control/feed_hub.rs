//! The serving side of the feed, in the coordinator leader and in relays.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_catalog::count_message_bytes;
use tidemark_catalog::metadata::{Metadata, MetadataUpdate};
use tidemark_protocol::control::{FeedEvent, FeedMessage, FeedRequest};
use tidemark_protocol::feed_frame::{FeedFrame, SNAPSHOT_CHUNK_BYTES};
use tidemark_repr::memory::MemoryPart;
use tidemark_runtime::task::JoinSet;
use tidemark_runtime::{Connection, Frame, Network, Sender, Service};

/// A subscriber with more unsent bytes than this and its largest message is disconnected. It resynchronizes when it returns.
const MAX_BACKLOG_BYTES: usize = 128 << 20;
/// A subscriber that misses more metadata updates gets a snapshot.
const MAX_RETAINED_UPDATES: usize = 256;
/// The same for the size of the missed updates, which are queued at once and can far exceed that of a snapshot.
const MAX_RETAINED_UPDATE_BYTES: usize = 32 << 20;

struct Subscriber {
    sender: Sender<FeedFrame>,
    max_message_bytes: usize,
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
        let max_bytes = MemoryPart::SendQueue.bound_bytes(MAX_RETAINED_UPDATE_BYTES);
        while self.updates.len() > MAX_RETAINED_UPDATES || retained_bytes > max_bytes {
            retained_bytes -= self.updates.pop_front().map_or(0, |(_, byte_count)| byte_count);
        }
    }

    /// Subscribes `sender`, whose metadata has `version`, if all later updates are retained. Otherwise it returns the
    /// snapshot to send first.
    fn add_subscriber(&mut self, id: u64, sender: &Sender<FeedFrame>, version: u64) -> Option<FeedMessage> {
        let send_message = |message| drop(sender.send(&FeedFrame::Message(message)));
        self.lineage.iter().cloned().for_each(send_message);
        if let Some(snapshot @ FeedMessage { event: FeedEvent::Snapshot(metadata), .. }) = &self.snapshot {
            let missing = self.updates.iter().map(|(update, _)| update).filter(|update| update.version > version);
            if (missing.clone().count() as u64) < metadata.version.saturating_sub(version) {
                self.subscribers.remove(&id);
                return Some(snapshot.clone());
            }
            missing
                .for_each(|update| send_message(FeedMessage { event: FeedEvent::Update(update.clone()), ..*snapshot }));
        }
        self.compaction.iter().chain(&self.summary).cloned().for_each(send_message);
        self.subscribers.insert(id, Subscriber { sender: sender.clone(), max_message_bytes: 0 });
        None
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
            // A relay's subscribers notice the gap at the next cut, and then request the snapshot.
            FeedEvent::Snapshot(_) => return,
            FeedEvent::Update(update) => state.retain_update(update),
            FeedEvent::Lineage(_) => state.lineage = Some(message.clone()),
            FeedEvent::Compaction(_) => state.compaction = Some(message.clone()),
            FeedEvent::Summary(_) => state.summary = Some(message.clone()),
            _ => {}
        }
        if state.subscribers.is_empty() {
            return;
        }
        let frame = Frame::encode(&FeedFrame::Message(message.clone())).expect("every feed message has an encoding");
        let subscriber_count = state.subscribers.len() as u64;
        metrics::counter!("tidemark_feed_messages_sent_total").increment(subscriber_count);
        metrics::counter!("tidemark_feed_bytes_sent_total").increment(subscriber_count * frame.get_byte_count() as u64);
        for Subscriber { sender, max_message_bytes } in state.subscribers.values_mut() {
            *max_message_bytes = frame.get_byte_count().max(*max_message_bytes);
            if sender.send_frame(&frame).is_ok() && sender.get_queued_bytes() > MAX_BACKLOG_BYTES + *max_message_bytes {
                sender.close();
            }
        }
    }

    /// Registers `service` at once and returns the future that serves it. `handle_reports` gets reports and pings, and
    /// returns whether they reach the leader.
    pub fn serve<Handler>(
        &self,
        network: &Network,
        service: Service,
        handle_reports: Handler,
    ) -> impl Future<Output = ()> + use<Handler>
    where
        Handler: Fn(FeedRequest) -> bool + Clone + Send + 'static,
    {
        let (hub, mut listener) = (self.clone(), network.listen(service));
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
        (sender, mut receiver): Connection<FeedFrame, FeedRequest>,
        handle_reports: impl Fn(FeedRequest) -> bool,
    ) {
        let received_count = metrics::counter!("tidemark_feed_messages_received_total");
        while let Ok(request) = receiver.receive().await {
            received_count.increment(1);
            match request {
                FeedRequest::Subscribe { metadata_version } => {
                    self.synchronize_subscriber(id, &sender, metadata_version).await
                }
                FeedRequest::Unsubscribe => drop(self.0.lock().subscribers.remove(&id)),
                FeedRequest::Reports(_) | FeedRequest::Witness(_) => _ = handle_reports(request),
                FeedRequest::Ping => drop(handle_reports(request).then(|| sender.send(&FeedFrame::Pong))),
            }
        }
        self.0.lock().subscribers.remove(&id);
    }

    /// Sends snapshots at the pace of the connection and without the lock, until the retained updates continue one.
    async fn synchronize_subscriber(&self, id: u64, sender: &Sender<FeedFrame>, mut version: u64) {
        loop {
            let Some(snapshot) = self.0.lock().add_subscriber(id, sender, version) else { return };
            for frame in FeedFrame::split_message(&snapshot) {
                sender.wait_for_capacity(SNAPSHOT_CHUNK_BYTES).await;
                if sender.send(&frame).is_err() {
                    return;
                }
            }
            let FeedEvent::Snapshot(metadata) = snapshot.event else { unreachable!("the message is a snapshot") };
            version = metadata.version;
        }
    }
}

#[cfg(test)]
mod tests {
    use tidemark_catalog::metadata::MetadataChange;
    use tidemark_catalog::{CatalogOp, Index, Item, ItemKind, QualifiedName};
    use tidemark_repr::{CollectionId, NodeId};
    use tidemark_runtime::NetworkConfig;

    use super::*;

    #[tokio::test]
    async fn a_catalog_above_the_limit_of_a_frame_arrives_in_chunks() {
        const ITEM_COUNT: usize = 33;
        let mut metadata = Metadata { version: 1, ..Metadata::default() };
        let build_item = |index: usize| Item {
            id: CollectionId(index as u32),
            id_offset: 0,
            inherited_ordinal: None,
            renamed_at: 0,
            comments: Default::default(),
            revision: Default::default(),
            definition_summary: None,
            name: QualifiedName { schema: "public".into(), item: index.to_string() },
            created_at: 0,
            retention_start: 0,
            owner: String::new(),
            grants: Default::default(),
            // Zeroed pages take no memory while they are only read.
            create_sql: String::from_utf8(vec![0; 32 << 20]).unwrap(),
            dependencies: Default::default(),
            kind: ItemKind::Index(Index { on: CollectionId(0), columns: Vec::new() }),
        };
        Arc::make_mut(&mut metadata.catalog).insert_items((0..ITEM_COUNT).map(build_item).map(Arc::new).collect());
        let (hub, event) = (FeedHub::default(), FeedEvent::Published(Default::default()));
        hub.broadcast(&FeedMessage { term: 1, leader: NodeId(0), sequence: 1, event }, &Arc::new(metadata));
        let network = Network::bind(NetworkConfig::for_loopback("node", "test")).await.unwrap();
        tokio::spawn(hub.serve(&network, Service::Feed, |_| true));
        let connection = network.connect::<FeedRequest, FeedFrame>(network.get_address(), Service::Feed);
        let (sender, mut receiver) = connection.await.unwrap();
        assert_eq!(sender.get_protocol_version(), tidemark_runtime::PROTOCOL_VERSION);
        sender.send(&FeedRequest::Subscribe { metadata_version: 0 }).unwrap();
        let mut item_count = 0;
        while let FeedFrame::SnapshotItems(items) = receiver.receive().await.unwrap() {
            item_count += items.len();
        }
        assert_eq!(item_count, ITEM_COUNT);
    }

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
