//! The order in which a node applies the leader's broadcast.
//!
//! Messages arrive twice, late or with gaps when a node changes between the leader and a relay. A node follows only the
//! leader whose [`Lineage`] it has adopted last. It applies each kind of message only if that is newer than its copy, so
//! no copy regresses, and a cut only after the metadata that the cut names. A missing cut is no gap here: each consumer
//! detects it from [`Cut::previous`].

use tidemark_repr::{NodeId, Timestamp};

use crate::{Cut, Lineage, LostCuts};

/// Where a message of the feed comes from.
#[derive(Clone, Copy, Debug)]
pub struct FeedOrigin {
    /// The leader's term.
    pub term: u64,
    /// The leader.
    pub leader: NodeId,
    /// Increases with each message of the term.
    pub sequence: u64,
}

/// The part of a message that determines its order.
#[derive(Clone, Copy, Debug)]
pub enum FeedItem<'a> {
    /// The history that the leader continues.
    Lineage(&'a Lineage),
    /// The whole metadata of this version.
    Snapshot(u64),
    /// The change of the metadata that leads to this version.
    Update(u64),
    /// A committed cut.
    Cut(&'a Cut),
    /// A published value. The node keeps the maximum, so the order is irrelevant.
    Published,
    /// A [`Pace`](crate::Pace).
    Pace,
    /// A [`Compaction`](crate::Compaction).
    Compaction,
    /// A [`FrontierSummary`](crate::FrontierSummary).
    Summary,
}

/// What a node does with a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FeedAction {
    /// Apply the message, and relay it.
    Apply,
    /// Drop the message, which is outdated or comes from another leader.
    Discard,
    /// Drop the message, and subscribe again for the missing metadata.
    Resubscribe,
    /// Stop the node. Every later message has this result too.
    Stop(LostCuts),
}

/// A node's position in the feed.
#[derive(Debug, Default)]
pub struct FeedCursor {
    leader: Option<(u64, NodeId)>,
    lost_cuts: Option<LostCuts>,
    last_cut: Timestamp,
    /// The term and the sequence number of the last applied message of this kind, as are the next two.
    pace: (u64, u64),
    compaction: (u64, u64),
    summary: (u64, u64),
}

impl FeedCursor {
    /// Returns the term that the node follows, with its leader.
    pub fn get_leader(&self) -> Option<(u64, NodeId)> {
        self.leader
    }

    /// Records a message at a node that has `metadata_version` and has seen the cuts of `lineage`.
    pub fn record_message(
        &mut self,
        origin: FeedOrigin,
        item: FeedItem<'_>,
        metadata_version: u64,
        lineage: &mut Lineage,
    ) -> FeedAction {
        match self.follow_lineage(origin, item, lineage) {
            Ok(true) => self.order_item(origin, item, metadata_version),
            Ok(false) => FeedAction::Discard,
            Err(error) => {
                self.lost_cuts = Some(error);
                FeedAction::Stop(error)
            }
        }
    }

    /// Adds `item` to `lineage`, and returns whether it comes from the current leader.
    fn follow_lineage(
        &mut self,
        origin: FeedOrigin,
        item: FeedItem<'_>,
        lineage: &mut Lineage,
    ) -> Result<bool, LostCuts> {
        if let Some(error) = self.lost_cuts {
            return Err(error);
        }
        let sender = Some((origin.term, origin.leader));
        match item {
            FeedItem::Lineage(offered) => {
                let is_adopted = lineage.adopt_lineage(offered)?;
                if is_adopted {
                    self.leader = sender;
                }
                Ok(is_adopted)
            }
            _ if sender != self.leader => Ok(false),
            FeedItem::Cut(cut) => lineage.record_cut(cut.previous, cut.timestamp).map(|()| true),
            _ => Ok(true),
        }
    }

    fn order_item(&mut self, origin: FeedOrigin, item: FeedItem<'_>, metadata_version: u64) -> FeedAction {
        let position = (origin.term, origin.sequence);
        match item {
            FeedItem::Snapshot(version) | FeedItem::Update(version) if version <= metadata_version => {
                FeedAction::Discard
            }
            FeedItem::Update(version) if version > metadata_version + 1 => FeedAction::Resubscribe,
            FeedItem::Cut(cut) if cut.metadata_version > metadata_version => FeedAction::Resubscribe,
            FeedItem::Cut(cut) => advance_position(&mut self.last_cut, cut.timestamp),
            FeedItem::Pace => advance_position(&mut self.pace, position),
            FeedItem::Compaction => advance_position(&mut self.compaction, position),
            FeedItem::Summary => advance_position(&mut self.summary, position),
            FeedItem::Lineage(_) | FeedItem::Snapshot(_) | FeedItem::Update(_) | FeedItem::Published => {
                FeedAction::Apply
            }
        }
    }
}

fn advance_position<Position: Ord>(current: &mut Position, next: Position) -> FeedAction {
    if next <= *current {
        return FeedAction::Discard;
    }
    *current = next;
    FeedAction::Apply
}

#[cfg(test)]
mod tests {
    use super::FeedAction::{Apply, Discard, Resubscribe, Stop};
    use super::*;

    fn build_lineage(epochs: &[u64]) -> Lineage {
        let mut lineage = Lineage::default();
        epochs.iter().for_each(|id| lineage.enter_epoch(*id));
        lineage
    }

    /// Returns a node with metadata version 5 that follows term 1, as a function of term, sequence number and item.
    fn create_node() -> impl FnMut(u64, u64, FeedItem<'_>) -> FeedAction {
        let (mut cursor, mut lineage) = (FeedCursor::default(), Lineage::default());
        let mut receive_item = move |term, sequence, item: FeedItem<'_>| {
            cursor.record_message(FeedOrigin { term, leader: NodeId(0), sequence }, item, 5, &mut lineage)
        };
        assert_eq!(receive_item(1, 0, FeedItem::Lineage(&build_lineage(&[1]))), Apply);
        receive_item
    }

    #[test]
    fn metadata_has_no_gaps_and_precedes_its_cut() {
        let mut receive_item = create_node();
        assert_eq!(
            [5, 6, 7].map(|version| receive_item(1, 1, FeedItem::Update(version))),
            [Discard, Apply, Resubscribe]
        );
        assert_eq!([5, 7].map(|version| receive_item(1, 1, FeedItem::Snapshot(version))), [Discard, Apply]);
        let cuts = [(10, 20, 5), (10, 20, 5), (30, 40, 5), (20, 30, 5), (40, 50, 6)];
        let actions = cuts.map(|(previous, timestamp, metadata_version)| {
            receive_item(1, 1, FeedItem::Cut(&Cut { previous, timestamp, metadata_version, logs: Vec::new() }))
        });
        assert_eq!(actions, [Apply, Discard, Apply, Discard, Resubscribe]);
    }

    #[test]
    fn each_kind_of_state_is_replaced_only_by_a_later_one() {
        let mut receive_item = create_node();
        for item in [FeedItem::Pace, FeedItem::Compaction, FeedItem::Summary] {
            assert_eq!([7, 7, 6, 8].map(|sequence| receive_item(1, sequence, item)), [Apply, Discard, Discard, Apply]);
        }
    }

    #[test]
    fn a_node_follows_only_the_latest_lineage_and_stops_at_a_divergent_one() {
        let mut receive_item = create_node();
        assert_eq!(receive_item(2, 1, FeedItem::Pace), Discard);
        assert_eq!(receive_item(2, 0, FeedItem::Lineage(&build_lineage(&[1, 2]))), Apply);
        assert_eq!(receive_item(1, 0, FeedItem::Lineage(&build_lineage(&[1]))), Discard);
        assert_eq!([1, 2].map(|term| receive_item(term, 1, FeedItem::Pace)), [Discard, Apply]);
        assert!(matches!(receive_item(2, 0, FeedItem::Lineage(&build_lineage(&[1, 3]))), Stop(_)));
        assert!(matches!(receive_item(2, 2, FeedItem::Published), Stop(_)));
    }
}
