//! A node's copy of what the coordinator broadcasts. [`FeedCursor`] decides which messages it applies.

use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_catalog::metadata::Metadata;
use tidemark_protocol::control::{FeedEvent, FeedMessage};
use tidemark_repr::NodeId;
use tidemark_timeline::{
    Compaction, Cut, FeedAction, FeedCursor, FrontierSummary, Lineage, LostCuts, OracleValue, Pace,
};
use tokio::sync::{SetOnce, broadcast, watch};

use super::FeedHub;

/// A consumer that is this many cuts behind misses the oldest.
const CUT_QUEUE_LENGTH: usize = 1024;

/// The metadata is older than a received message requires.
pub(super) struct MetadataGap;

pub(super) struct Feed {
    cursor: Mutex<FeedCursor>,
    /// The cuts seen. Watchers are notified only of new epochs and of cuts that may change something.
    pub(super) lineage: watch::Sender<Lineage>,
    /// Once it is set, no message is applied.
    pub(super) lost_cuts: SetOnce<LostCuts>,
    /// The term of the last epoch of `lineage`, with its leader.
    pub(super) leader: watch::Sender<Option<(u64, NodeId)>>,
    pub(super) metadata: watch::Sender<Arc<Metadata>>,
    /// This node once it has registered, with its latest incarnation. Watchers of `metadata` can skip the last version that
    /// has the node.
    pub(super) own_incarnation: Mutex<Option<(NodeId, u64)>>,
    pub(super) published: watch::Sender<OracleValue>,
    /// The latest time through which `metadata` is known to have every change.
    pub(super) closed: watch::Sender<OracleValue>,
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
            own_incarnation: Mutex::default(),
            published: watch::Sender::default(),
            closed: watch::Sender::default(),
            compaction: watch::Sender::default(),
            summary: watch::Sender::default(),
            pace: watch::Sender::default(),
            cuts: broadcast::Sender::new(CUT_QUEUE_LENGTH),
            hub: FeedHub::default(),
        }
    }

    pub(super) fn apply_message(&self, message: &FeedMessage) -> Result<(), MetadataGap> {
        let mut cursor = self.cursor.lock();
        match self.advance_cursor(&mut cursor, message) {
            FeedAction::Apply => {
                self.apply_event(&message.event)?;
                self.hub.broadcast(message, &self.metadata.borrow());
            }
            FeedAction::Discard => {}
            FeedAction::Resubscribe => return Err(MetadataGap),
            FeedAction::Stop(error) => drop(self.lost_cuts.set(error)),
        }
        Ok(())
    }

    /// Records `message` in `cursor`, and notifies the watchers of the lineage and of the leader.
    fn advance_cursor(&self, cursor: &mut FeedCursor, message: &FeedMessage) -> FeedAction {
        let Metadata { version, timestamp: changed_at, .. } = **self.metadata.borrow();
        let mut action = FeedAction::Discard;
        self.lineage.send_if_modified(|lineage| {
            let last_seen = lineage.get_last_cut();
            action = cursor.record_message(message.get_origin(), message.event.as_item(), version, lineage);
            match &message.event {
                FeedEvent::Lineage(_) => true,
                FeedEvent::Cut(cut) => {
                    let has_gap = cut.previous > last_seen || action == FeedAction::Resubscribe;
                    action != FeedAction::Discard && (has_gap || !cut.logs.is_empty() || cut.timestamp <= changed_at)
                }
                _ => false,
            }
        });
        if cursor.get_leader() != *self.leader.borrow() {
            self.leader.send_replace(cursor.get_leader());
        }
        action
    }

    fn apply_event(&self, event: &FeedEvent) -> Result<(), MetadataGap> {
        match event {
            FeedEvent::Lineage(_) => {}
            FeedEvent::Snapshot(metadata) => self.set_metadata(metadata.clone()),
            FeedEvent::Update(update) => {
                let next = self.metadata.borrow().apply_update(update).map_err(|_| MetadataGap)?;
                self.set_metadata(Arc::new(next));
            }
            FeedEvent::Cut(cut) => {
                if cut.metadata_version <= self.metadata.borrow().version {
                    self.closed.send_modify(|closed| *closed = cut.get_oracle_value().max(*closed));
                }
                self.cuts.send(cut.clone()).ok();
            }
            FeedEvent::Published(value) => self.record_published(*value),
            FeedEvent::Compaction(compaction) => drop(self.compaction.send_replace(compaction.clone())),
            FeedEvent::Pace(pace) => {
                self.pace.send_replace(*pace);
            }
            FeedEvent::Summary(summary) => drop(self.summary.send_replace(summary.clone())),
        }
        Ok(())
    }

    fn set_metadata(&self, metadata: Arc<Metadata>) {
        tidemark_runtime::record_cluster_version(metadata.cluster_version);
        if let Some((id, incarnation)) = &mut *self.own_incarnation.lock()
            && let Some(node) = metadata.get_node(*id)
        {
            *incarnation = node.incarnation;
        }
        self.metadata.send_replace(metadata);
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
