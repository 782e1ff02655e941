//! A node's copy of what the coordinator broadcasts.
//!
//! Messages may arrive twice or with gaps when the node changes its source. Each kind is applied only
//! if it is newer than the local copy, and a cut only after the metadata that it refers to.

use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_repr::{NodeId, Timestamp};
use tidemark_timeline::{Compaction, FrontierSummary, OracleValue};
use tokio::sync::{broadcast, watch};

use super::{Cut, FeedEvent, FeedHub, FeedMessage, Metadata};

/// A consumer that is this many cuts behind misses the oldest.
const CUT_QUEUE_LENGTH: usize = 1024;

#[derive(Default)]
struct FeedCursor {
    last_cut: Timestamp,
    compaction: (u64, u64),
    summary: (u64, u64),
}

/// The metadata is older than a received message requires.
pub(super) struct MetadataGap;

pub(super) struct Feed {
    cursor: Mutex<FeedCursor>,
    /// The highest term seen, with its leader.
    pub(super) leader: watch::Sender<Option<(u64, NodeId)>>,
    pub(super) metadata: watch::Sender<Arc<Metadata>>,
    pub(super) published: watch::Sender<OracleValue>,
    pub(super) compaction: watch::Sender<Arc<Compaction>>,
    pub(super) summary: watch::Sender<Arc<FrontierSummary>>,
    pub(super) cuts: broadcast::Sender<Arc<Cut>>,
    /// Forwards the applied messages to the nodes that use this one as their relay.
    pub(super) hub: FeedHub,
}

impl Feed {
    pub(super) fn new() -> Self {
        Self {
            cursor: Mutex::default(),
            leader: watch::Sender::default(),
            metadata: watch::Sender::default(),
            published: watch::Sender::default(),
            compaction: watch::Sender::default(),
            summary: watch::Sender::default(),
            cuts: broadcast::Sender::new(CUT_QUEUE_LENGTH),
            hub: FeedHub::default(),
        }
    }

    pub(super) fn apply_message(&self, message: &FeedMessage) -> Result<(), MetadataGap> {
        let mut cursor = self.cursor.lock();
        let origin = Some((message.term, message.leader));
        if origin < *self.leader.borrow() {
            return Ok(());
        }
        self.leader.send_if_modified(|leader| std::mem::replace(leader, origin) != origin);
        let version = self.metadata.borrow().version;
        let order = (message.term, message.sequence);
        match &message.event {
            FeedEvent::Snapshot(metadata) if metadata.version > version => {
                self.metadata.send_replace(metadata.clone());
            }
            FeedEvent::Update(update) if update.version > version + 1 => return Err(MetadataGap),
            FeedEvent::Update(update) if update.version > version => {
                let next = self.metadata.borrow().apply_update(update).map_err(|_| MetadataGap)?;
                self.metadata.send_replace(Arc::new(next));
            }
            FeedEvent::Cut(cut) if cut.metadata_version > version => return Err(MetadataGap),
            FeedEvent::Cut(cut) if cut.timestamp > cursor.last_cut => {
                cursor.last_cut = cut.timestamp;
                self.cuts.send(cut.clone()).ok();
            }
            FeedEvent::Published(value) => self.record_published(*value),
            FeedEvent::Compaction(compaction) if order > cursor.compaction => {
                cursor.compaction = order;
                self.compaction.send_replace(compaction.clone());
            }
            FeedEvent::Summary(summary) if order > cursor.summary => {
                cursor.summary = order;
                self.summary.send_replace(summary.clone());
            }
            _ => return Ok(()),
        }
        self.hub.broadcast(message, &self.metadata.borrow());
        Ok(())
    }

    /// Sends the published value to this relay's group again.
    pub(super) fn repeat_published(&self, term: u64, leader: NodeId) {
        let _cursor = self.cursor.lock();
        let event = FeedEvent::Published(*self.published.borrow());
        self.hub.broadcast(&FeedMessage { term, leader, sequence: 0, event }, &self.metadata.borrow());
    }

    /// Records that a majority of the registers hold `value`.
    pub(super) fn record_published(&self, value: OracleValue) {
        if value > *self.published.borrow() {
            self.published.send_if_modified(|published| std::mem::replace(published, value.max(*published)) < value);
        }
    }
}
