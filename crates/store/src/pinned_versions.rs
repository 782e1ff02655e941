//! Versions that have expired from the undo log and that a held snapshot still sees.
//!
//! With hundreds of open transactions nearly every change of the last minute is here, so the versions
//! of a slot are packed into one buffer, at about ten bytes beyond their rows.

use std::collections::BTreeMap;
use std::ops::Range;

use tidemark_repr::hash::HashMap;
use tidemark_repr::{Diff, RowRef, Timestamp};

use crate::entry::Slot;

/// The longest encoding of a version's header: four varints.
const MAX_HEADER_BYTES: usize = 40;

/// `(begin, end - begin, count, row length)`.
type Header = (Timestamp, u64, Diff, usize);

/// A row that has the non-zero multiplicity `count` during `[begin, end)`.
#[derive(Clone, Copy)]
pub(crate) struct PinnedVersion<'a> {
    pub row: &'a RowRef,
    pub begin: Timestamp,
    pub end: Timestamp,
    pub count: Diff,
}

/// Decodes the versions in `bytes`, each with its position.
fn decode_versions(bytes: &[u8]) -> impl Iterator<Item = (Range<usize>, PinnedVersion<'_>)> {
    let mut end_offset = 0;
    std::iter::from_fn(move || {
        let start_offset = end_offset;
        let ((begin, duration, count, length), rest) =
            postcard::take_from_bytes::<Header>(&bytes[start_offset..]).ok()?;
        end_offset = bytes.len() - rest.len() + length;
        Some((
            start_offset..end_offset,
            PinnedVersion { row: RowRef::from_bytes(&rest[..length]), begin, end: begin + duration, count },
        ))
    })
}

/// Returns the latest of the sorted `snapshots` in `[begin, end)`.
#[inline]
pub(crate) fn find_pinning_snapshot(snapshots: &[Timestamp], begin: Timestamp, end: Timestamp) -> Option<Timestamp> {
    snapshots[..snapshots.partition_point(|time| *time < end)].last().copied().filter(|snapshot| *snapshot >= begin)
}

#[derive(Default)]
pub(crate) struct PinnedVersions {
    /// The encoded versions of each slot, oldest first. Their intervals are disjoint.
    by_slot: HashMap<Slot, Vec<u8>>,
    /// Each version once, under the latest snapshot that sees it.
    by_snapshot: BTreeMap<Timestamp, Vec<Slot>>,
    version_bytes: usize,
}

impl PinnedVersions {
    pub fn get_byte_count(&self) -> usize {
        self.version_bytes + self.by_slot.len() * size_of::<(Slot, Vec<u8>)>()
    }

    pub fn has_versions(&self, slot: Slot) -> bool {
        self.by_slot.contains_key(&slot)
    }

    pub fn iter_versions(&self, slot: Slot) -> impl Iterator<Item = PinnedVersion<'_>> {
        decode_versions(self.by_slot.get(&slot).map_or(&[], Vec::as_slice)).map(|(_, version)| version)
    }

    pub fn find_version(&self, slot: Slot, timestamp: Timestamp) -> Option<PinnedVersion<'_>> {
        self.iter_versions(slot).find(|version| version.end > timestamp).filter(|version| version.begin <= timestamp)
    }

    /// Keeps `version`, which must be the newest of `slot`, for `snapshot`.
    pub fn add_version(&mut self, slot: Slot, version: PinnedVersion<'_>, snapshot: Timestamp) {
        let (row, mut buffer) = (version.row.as_bytes(), [0; MAX_HEADER_BYTES]);
        let header: Header = (version.begin, version.end - version.begin, version.count, row.len());
        let header = postcard::to_slice(&header, &mut buffer).expect("the buffer fits every header");
        let (bytes, byte_count) = (self.by_slot.entry(slot).or_default(), header.len() + row.len());
        if bytes.len() + byte_count > bytes.capacity() {
            bytes.reserve_exact(byte_count.max(bytes.len() / 4));
        }
        bytes.extend_from_slice(header);
        bytes.extend_from_slice(row);
        self.version_bytes += byte_count + size_of::<Slot>();
        self.by_snapshot.entry(snapshot).or_default().push(slot);
    }

    /// Returns the snapshots that pin versions and are not among the sorted `snapshots`, newest first.
    pub fn find_released_snapshots(&self, snapshots: &[Timestamp]) -> Vec<Timestamp> {
        self.by_snapshot.keys().rev().copied().filter(|snapshot| snapshots.binary_search(snapshot).is_err()).collect()
    }

    /// Returns a slot with a version that the `released` snapshot pins, for [`Self::release_version`].
    pub fn pop_slot(&mut self, released: Timestamp) -> Option<Slot> {
        let slot = self.by_snapshot.get_mut(&released)?.pop();
        if slot.is_none() {
            self.by_snapshot.remove(&released);
        }
        slot
    }

    /// Moves the version of `slot` at `released` to another of `snapshots`. If none sees it, removes it
    /// and returns the result of `inspect_row` for its row.
    pub fn release_version<T>(
        &mut self,
        slot: Slot,
        released: Timestamp,
        snapshots: &[Timestamp],
        inspect_row: impl FnOnce(&RowRef) -> T,
    ) -> Option<T> {
        let bytes = self.by_slot.get_mut(&slot)?;
        let (position, version) = decode_versions(bytes).find(|(_, version)| version.end > released)?;
        if let Some(snapshot) = find_pinning_snapshot(snapshots, version.begin, version.end) {
            self.by_snapshot.entry(snapshot).or_default().push(slot);
            return None;
        }
        let result = inspect_row(version.row);
        self.version_bytes -= position.len() + size_of::<Slot>();
        bytes.drain(position);
        if bytes.is_empty() {
            self.by_slot.remove(&slot);
        } else if bytes.len() * 2 < bytes.capacity() {
            // A fresh allocation, because an allocator may keep the whole block when it shrinks one.
            *bytes = bytes.clone();
        }
        if self.by_slot.is_empty() {
            self.by_slot = HashMap::default();
        }
        Some(result)
    }
}
