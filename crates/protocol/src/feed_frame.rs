//! What a connection of the feed carries. The metadata can exceed a frame, so a snapshot's items travel before it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_catalog::{Item, count_message_bytes};

use crate::control::{FeedEvent, FeedMessage};

/// A chunk ends with the item that takes it to this size.
pub const SNAPSHOT_CHUNK_BYTES: usize = 1 << 20;

/// One frame from a coordinator or a relay.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FeedFrame {
    /// A message. The catalog of a snapshot lacks its items.
    Message(FeedMessage),
    /// Some items of the next snapshot on this connection.
    SnapshotItems(Vec<Arc<Item>>),
    /// The answer to a ping, if reports on this connection reach the leader.
    Pong,
}

impl FeedFrame {
    /// Returns the frames of `message`, each built on demand.
    pub fn split_message(message: &FeedMessage) -> impl Iterator<Item = Self> + use<> {
        let (mut last, mut items) = (message.clone(), Vec::new());
        if let FeedEvent::Snapshot(metadata) = &mut last.event {
            items.extend(metadata.catalog.list_items().cloned());
            Arc::make_mut(&mut Arc::make_mut(metadata).catalog).remove_items();
        }
        let chunks = std::iter::from_fn(move || {
            let (mut chunk, mut byte_count) = (Vec::new(), 0);
            while byte_count < SNAPSHOT_CHUNK_BYTES
                && let Some(item) = items.pop()
            {
                byte_count += count_message_bytes(&item);
                chunk.push(item);
            }
            (!chunk.is_empty()).then_some(Self::SnapshotItems(chunk))
        });
        chunks.chain([Self::Message(last)])
    }
}

/// Joins the frames of one connection.
#[derive(Default)]
pub struct FeedAssembler(Vec<Arc<Item>>);

impl FeedAssembler {
    /// Returns the message that `frame` completes.
    pub fn push_frame(&mut self, frame: FeedFrame) -> Option<FeedMessage> {
        match frame {
            FeedFrame::SnapshotItems(items) => {
                self.0.extend(items);
                None
            }
            FeedFrame::Pong => None,
            FeedFrame::Message(mut message) => {
                if let FeedEvent::Snapshot(metadata) = &mut message.event {
                    Arc::make_mut(&mut Arc::make_mut(metadata).catalog).insert_items(std::mem::take(&mut self.0));
                }
                Some(message)
            }
        }
    }
}
