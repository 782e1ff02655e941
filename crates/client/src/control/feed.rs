//! A node's copy of what the coordinator broadcasts.
//!
//! Messages may arrive twice or with gaps when the node changes its source. Each kind is applied only
//! if it is newer than the local copy, and a cut only after the metadata that it refers to.

use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_catalog::metadata::Metadata;
use tidemark_protocol::control::{FeedEvent, FeedMessage};
use tidemark_repr::{NodeId, Timestamp};
use tidemark_timeline::{Compaction, Cut, FrontierSummary, Lineage, LostCuts, OracleValue, Pace};
use tokio::sync::{SetOnce, broadcast, watch};

use super::FeedHub;

/// A consumer that is this many cuts behind misses the oldest.
const CUT_QUEUE_LENGTH: usize = 1024;

#[derive(Default)]
struct FeedCursor {
    last_cut: Timestamp,
    compaction: (u64, u64),
    summary: (u64, u64),
    pace: (u64, u64),
}

/// The metadata is older than a received message requires.
pub(super) struct MetadataGap;

pub(super) struct Feed {
    cursor: Mutex<FeedCursor>,
    /// The cuts seen. Watchers are notified only of new epochs and of cuts that change something.
    pub(super) lineage: watch::Sender<Lineage>,
    /// Once it is set, no message is applied.
    pub(super) lost_cuts: SetOnce<LostCuts>,
    /// The term of the last epoch of `lineage`, with its leader.
    pub(super) leader: watch::Sender<Option<(u64, NodeId)>>,
    pub(super) metadata: watch::Sender<Arc<Metadata>>,
    pub(super) published: watch::Sender<OracleValue>,
    pub(super) compaction: watch::Sender<Arc<Compaction>>,
    pub(super) summary: watch::Sender<Arc<FrontierSummary>>,
    pub(super) pace: watch::Sender<Pace>,
    pub(super) cuts: broadcast::Sender<Arc<Cut>>,
    /// Forwards the applied messages to the nodes that use this one as their relay.
    pub(super) hub: FeedHub,
}

impl Feed {
    pub(super) fn new(lineage: Lineage) -> Self {
        Self {
            cursor: Mutex::default(),
            lineage: watch::Sender::new(lineage),
            lost_cuts: SetOnce::new(),
            leader: watch::Sender::default(),
            metadata: watch::Sender::default(),
            published: watch::Sender::default(),
            compaction: watch::Sender::default(),
            summary: watch::Sender::default(),
            pace: watch::Sender::default(),
            cuts: broadcast::Sender::new(CUT_QUEUE_LENGTH),
            hub: FeedHub::default(),
        }
    }

    pub(super) fn apply_message(&self, message: &FeedMessage) -> Result<(), MetadataGap> {
        let mut cursor = self.cursor.lock();
        match self.follow_lineage(message) {
            Ok(true) => {}
            Ok(false) => return Ok(()),
            Err(error) => {
                self.lost_cuts.set(error).ok();
                return Ok(());
            }
        }
        let version = self.metadata.borrow().version;
        let order = (message.term, message.sequence);
        match &message.event {
            FeedEvent::Lineage(_) => {}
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
            FeedEvent::Pace(pace) if order > cursor.pace => {
                cursor.pace = order;
                self.pace.send_replace(*pace);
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

    /// Adds `message` to the lineage, and returns whether it comes from the current leader.
    fn follow_lineage(&self, message: &FeedMessage) -> Result<bool, LostCuts> {
        if let Some(error) = self.lost_cuts.get() {
            return Err(*error);
        }
        let origin = Some((message.term, message.leader));
        let is_current = origin == *self.leader.borrow();
        let mut result = Ok(is_current);
        match &message.event {
            FeedEvent::Lineage(offered) => self.lineage.send_modify(|lineage| result = lineage.adopt_lineage(offered)),
            FeedEvent::Cut(cut) if is_current => {
                let has_changes = !cut.logs.is_empty() || cut.timestamp == self.metadata.borrow().timestamp;
                self.lineage.send_if_modified(|lineage| {
                    result = lineage.record_cut(cut.previous, cut.timestamp).map(|()| true);
                    has_changes
                });
            }
            _ => {}
        }
        if result == Ok(true) && !is_current {
            self.leader.send_replace(origin);
        }
        result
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
