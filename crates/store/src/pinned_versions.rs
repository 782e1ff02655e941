//! Versions that have expired from the undo log and that a held snapshot still sees.

use std::collections::BTreeMap;

use hashbrown::HashMap;
use tidemark_repr::{Diff, Row, Timestamp};

use crate::entry::Slot;

/// A row that has the non-zero multiplicity `count` during `[begin, end)`.
pub(crate) struct PinnedVersion {
    pub row: Row,
    pub begin: Timestamp,
    pub end: Timestamp,
    pub count: Diff,
}

impl PinnedVersion {
    fn get_byte_count(&self) -> usize {
        size_of::<Self>() + size_of::<Slot>() + self.row.get_heap_size()
    }
}

/// Returns the latest of the sorted `snapshots` in `[begin, end)`.
#[inline]
pub(crate) fn find_pinning_snapshot(snapshots: &[Timestamp], begin: Timestamp, end: Timestamp) -> Option<Timestamp> {
    snapshots[..snapshots.partition_point(|time| *time < end)].last().copied().filter(|snapshot| *snapshot >= begin)
}

#[derive(Default)]
pub(crate) struct PinnedVersions {
    /// The versions of each slot, oldest first. Their intervals are disjoint.
    by_slot: HashMap<Slot, Vec<PinnedVersion>>,
    /// Each version once, under the latest snapshot that sees it.
    by_snapshot: BTreeMap<Timestamp, Vec<Slot>>,
    byte_count: usize,
}

impl PinnedVersions {
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn list_versions(&self, slot: Slot) -> &[PinnedVersion] {
        self.by_slot.get(&slot).map_or(&[], Vec::as_slice)
    }

    pub fn find_version(&self, slot: Slot, timestamp: Timestamp) -> Option<&PinnedVersion> {
        let versions = self.list_versions(slot);
        versions
            .get(versions.partition_point(|version| version.end <= timestamp))
            .filter(|version| version.begin <= timestamp)
    }

    /// Keeps `version`, which must be the newest of `slot`, for `snapshot`.
    pub fn add_version(&mut self, slot: Slot, version: PinnedVersion, snapshot: Timestamp) {
        self.byte_count += version.get_byte_count();
        self.by_slot.entry(slot).or_insert_with(|| Vec::with_capacity(1)).push(version);
        self.by_snapshot.entry(snapshot).or_default().push(slot);
    }

    /// Returns the snapshots that pin versions and are not among the sorted `snapshots`.
    pub fn find_released_snapshots(&self, snapshots: &[Timestamp]) -> Vec<Timestamp> {
        self.by_snapshot.keys().copied().filter(|snapshot| snapshots.binary_search(snapshot).is_err()).collect()
    }

    /// Returns a slot with a version that the `released` snapshot pins, for [`Self::release_version`].
    pub fn pop_slot(&mut self, released: Timestamp) -> Option<Slot> {
        let slot = self.by_snapshot.get_mut(&released)?.pop();
        if slot.is_none() {
            self.by_snapshot.remove(&released);
        }
        slot
    }

    /// Moves the version of `slot` at `released` to another of `snapshots`, or else removes it.
    pub fn release_version(
        &mut self,
        slot: Slot,
        released: Timestamp,
        snapshots: &[Timestamp],
    ) -> Option<PinnedVersion> {
        let versions = self.by_slot.get_mut(&slot)?;
        let position = versions.partition_point(|version| version.end <= released);
        if let Some(snapshot) = find_pinning_snapshot(snapshots, versions[position].begin, versions[position].end) {
            self.by_snapshot.entry(snapshot).or_default().push(slot);
            return None;
        }
        let version = versions.remove(position);
        self.byte_count -= version.get_byte_count();
        if versions.is_empty() {
            self.by_slot.remove(&slot);
        } else if versions.len() * 4 < versions.capacity() {
            versions.shrink_to(2 * versions.len());
        }
        if self.by_slot.is_empty() {
            self.by_slot = HashMap::new();
        }
        Some(version)
    }
}
