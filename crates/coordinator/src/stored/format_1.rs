//! The migration of a snapshot from disk format 1. These types never change.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::Deserialize;
use tidemark_catalog::metadata::MetadataChange;
use tidemark_consensus::disk::{Stored, StoredPosition};
use tidemark_repr::{CollectionId, NodeId};

use super::{StoredAdvance, StoredLogCuts, StoredSnapshot};

/// The part of the state that later formats have in another form.
#[derive(Deserialize)]
struct State {
    metadata: Metadata,
}

#[derive(Deserialize)]
struct Metadata {
    placements: BTreeMap<CollectionId, Vec<NodeId>>,
}

/// Returns the changes that give the views of the encoded `state` their layouts.
pub(super) fn list_placements(state: &[u8]) -> anyhow::Result<Vec<MetadataChange>> {
    let mut deserializer = rmp_serde::Deserializer::from_read_ref(state);
    // It skips plans, which are deeper than the default limit.
    deserializer.set_max_depth(u16::MAX.into());
    let placements = State::deserialize(&mut deserializer)?.metadata.placements;
    Ok(placements.into_iter().map(|(view, nodes)| MetadataChange::SetPlacement(view, nodes)).collect())
}

impl Stored for StoredSnapshot {
    type Format1 = (Bytes, Vec<<StoredLogCuts as Stored>::Format1>);

    fn from_format_1((state, logs): Self::Format1) -> Self {
        Self { state, logs: Stored::from_format_1(logs) }
    }
}

impl Stored for StoredLogCuts {
    type Format1 = (u32, Option<StoredPosition>, Vec<<StoredAdvance as Stored>::Format1>, u64);

    fn from_format_1((log, position, advances, compacted_through): Self::Format1) -> Self {
        Self { log, position, advances: Stored::from_format_1(advances), compacted_through }
    }
}

impl Stored for StoredAdvance {
    type Format1 = (u64, u32, StoredPosition, Vec<u32>, Vec<(u64, u128)>);

    fn from_format_1((timestamp, _log, position, tables, commits): Self::Format1) -> Self {
        Self { timestamp, position, tables, commits, min_catalog_version: 0 }
    }
}
