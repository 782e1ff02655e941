//! Serving copies: collections that are held again by the serving workers, split by the key that dashboards look up.
//!
//! All copies have the same ranges, so a dashboard whose views share a key waits for one worker of each lane.

use serde::{Deserialize, Serialize};
use tidemark_repr::{CollectionId, HashRange, NodeId, Timestamp};
use tidemark_timeline::Lane;

use crate::metadata::{Metadata, NodeStatus, Role};

/// The serving copy of one collection.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CopyDescriptor {
    /// Tells apart the copies that a collection has had.
    pub generation: u32,
    /// The first time at which the copy may be read.
    pub created_at: Timestamp,
    /// The columns whose key determines a row's range.
    pub columns: Vec<usize>,
    /// The number of columns that the copy has of each row.
    pub column_count: usize,
}

impl Metadata {
    /// Returns the copy of `collection`, unless a column has been added since.
    pub fn find_copy(&self, collection: CollectionId) -> Option<&CopyDescriptor> {
        let copy = self.copies.get(&collection)?;
        (self.catalog.get_item(collection)?.get_columns().len() == copy.column_count).then_some(copy)
    }

    /// Lists the live serving workers of `lane` in the order of their ranges, each with its range.
    pub fn list_shards(&self, lane: Lane) -> Vec<(NodeId, HashRange)> {
        let workers = self.list_nodes(Role::Serving).filter(|node| node.lane == Some(lane));
        let workers = workers.filter(|node| node.status == NodeStatus::Up && !node.is_draining);
        let count = workers.clone().count() as u32;
        (0..).zip(workers).map(|(index, node)| (node.id, HashRange::split_evenly(index, count))).collect()
    }
}
