//! Versions that have expired from the undo log and that a held snapshot still sees.
//!
//! A version is stored once, in the *segment* of the latest snapshot that sees it. Pinning appends to a segment. Releasing a
//! snapshot copies what its predecessor sees, and frees the segment's pages together.
//!
//! Invariant: if a slot existed at a held snapshot, its first change after that snapshot has expired, and no later snapshot
//! precedes that change, then the snapshot's segment has the slot's version, even if that is a deletion.
//!
//! A slot's versions form a chain from later segments to earlier ones. An ordered set names a sample of them, from which a read
//! joins the chain near its snapshot. Its cost therefore does not grow with the number of snapshots.

use std::collections::BTreeSet;

use tidemark_repr::Timestamp;
use tidemark_repr::memory::{MemoryAccount, MemoryKind};

use crate::hash_index::{HashIndex, spread_bits};
use crate::version::{Sequence, Slot, Version};
use crate::version_page::{PAGE_RECORD_COUNT, VersionPage};

/// One in this many records is sampled, which is also the mean number of segments that a read probes.
const SAMPLE_INTERVAL: u64 = 8;

/// The memory that a partition keeps for one held snapshot or running scan.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SnapshotBytes {
    /// The snapshot.
    pub timestamp: Timestamp,
    /// The versions that no other snapshot sees. Releasing this one alone frees them.
    pub exclusive_bytes: usize,
    /// The versions that no later snapshot sees. Releasing this one and all earlier ones frees them.
    pub latest_bytes: usize,
}

struct Segment {
    horizon: Sequence,
    /// All but the last are full.
    pages: Vec<VersionPage>,
    /// The position of each slot's record.
    positions: HashIndex,
    record_bytes: usize,
    /// The size of the records that begin at or after `exclusive_start`, among the first `measured_count`.
    exclusive_bytes: usize,
    exclusive_start: Sequence,
    measured_count: u32,
}

/// Clients do not choose slots, so a fixed multiplier suffices.
fn hash_slot(slot: Slot) -> u64 {
    spread_bits(slot.into())
}

fn is_sampled(slot: Slot, horizon: Sequence) -> bool {
    spread_bits(hash_slot(slot) ^ horizon).is_multiple_of(SAMPLE_INTERVAL)
}

fn get_record(pages: &[VersionPage], position: u32) -> &[u8] {
    pages[position as usize / PAGE_RECORD_COUNT].get_record(position as usize % PAGE_RECORD_COUNT)
}

impl Segment {
    fn get_record_count(&self) -> u32 {
        self.positions.get_value_count() as u32
    }

    fn find_version(&self, slot: Slot) -> Option<Version<'_>> {
        self.positions.find_value(hash_slot(slot), |position| {
            Some(Version::decode(get_record(&self.pages, position))).filter(|version| version.slot == slot)
        })
    }

    fn push_record(&mut self, slot: Slot, record: &[u8], samples: Option<&mut BTreeSet<(Slot, Sequence)>>) {
        if let Some(samples) = samples.filter(|_| is_sampled(slot, self.horizon)) {
            samples.insert((slot, self.horizon));
        }
        if self.pages.last().is_none_or(VersionPage::is_full) {
            self.pages.last_mut().into_iter().for_each(VersionPage::shrink_to_fit);
            self.pages.push(VersionPage::default());
        }
        self.pages.last_mut().expect("a page has room").push_record(record);
        self.record_bytes += record.len();
        let position = self.get_record_count();
        self.positions.insert_value(hash_slot(slot), position);
        if self.positions.needs_resize() {
            let hash_record = |position| (position, hash_slot(Version::decode(get_record(&self.pages, position)).slot));
            self.positions.advance_resize(|start| (start..=position).map(hash_record));
        }
    }

    /// Adds one page's worth of records to `exclusive_bytes`, for the preceding snapshot `start`. Returns false if none is left.
    fn measure_exclusive_bytes(&mut self, start: Sequence) -> bool {
        if start == 0 {
            (self.exclusive_bytes, self.measured_count) = (self.record_bytes, self.get_record_count());
        } else if start != self.exclusive_start {
            (self.exclusive_bytes, self.measured_count) = (0, 0);
        }
        self.exclusive_start = start;
        let positions =
            self.measured_count..self.get_record_count().min(self.measured_count + PAGE_RECORD_COUNT as u32);
        let records = positions.clone().map(|position| get_record(&self.pages, position));
        let exclusive_records = records.filter(|record| Version::decode(record).begin >= start);
        self.exclusive_bytes += exclusive_records.map(<[u8]>::len).sum::<usize>();
        self.measured_count = positions.end;
        !positions.is_empty()
    }
}

/// The result of [`PinnedVersions::advance_release`].
pub(crate) enum Release {
    Complete,
    Progressed,
    /// These versions have left a released snapshot's segment. Their slots and index items may be unused now.
    Removed(VersionPage),
}

pub(crate) struct PinnedVersions {
    pub memory: MemoryAccount,
    /// The held snapshots in ascending order, each with its horizon.
    snapshots: Vec<(Timestamp, Sequence)>,
    /// In the order of their horizons. None is empty.
    segments: Vec<Segment>,
    /// The segments before this index belong to held snapshots, and their exclusive bytes are measured.
    checked_segment_count: usize,
    /// The records of the segment at that index that were offered to its predecessor.
    copied_record_count: u32,
    /// The pages of a segment that no read finds any more.
    removed_pages: Vec<VersionPage>,
    removed_horizon: Sequence,
    /// The slot and the segment of some records. A record whose version no earlier segment can precede is not needed.
    samples: BTreeSet<(Slot, Sequence)>,
}

impl PinnedVersions {
    pub fn new() -> Self {
        Self {
            memory: MemoryAccount::new(MemoryKind::Hold),
            snapshots: Vec::new(),
            segments: Vec::new(),
            checked_segment_count: 0,
            copied_record_count: 0,
            removed_pages: Vec::new(),
            removed_horizon: 0,
            samples: BTreeSet::new(),
        }
    }

    /// Returns the horizon of `timestamp`, if that is a held snapshot.
    pub fn find_horizon(&self, timestamp: Timestamp) -> Option<Sequence> {
        let index = self.snapshots.binary_search_by_key(&timestamp, |(time, _)| *time).ok()?;
        Some(self.snapshots[index].1)
    }

    /// Returns the number of held snapshots before `reviewed_from`, and how many of the next are the first of `timestamps`.
    pub fn count_unchanged_snapshots(&self, reviewed_from: Timestamp, timestamps: &[Timestamp]) -> (usize, usize) {
        let kept_count = self.snapshots.partition_point(|(time, _)| *time < reviewed_from);
        let pairs = self.snapshots[kept_count..].iter().zip(timestamps);
        (kept_count, pairs.take_while(|((held, _), timestamp)| held == *timestamp).count())
    }

    /// Replaces the held snapshots after the first `unchanged_count`. Only their segments are examined again, so leaked
    /// snapshots cost a compaction little. [`Self::advance_release`] must complete before the next version is pinned.
    pub fn replace_snapshots(&mut self, unchanged_count: usize, later_snapshots: &[(Timestamp, Sequence)]) {
        self.snapshots.truncate(unchanged_count);
        let unchanged_horizon = self.snapshots.last().map_or(0, |(_, horizon)| *horizon);
        self.checked_segment_count = self.checked_segment_count.min(self.get_segments_before(unchanged_horizon).len());
        self.copied_record_count = 0;
        self.memory.charge_allocations(|| self.snapshots.extend_from_slice(later_snapshots));
        if self.snapshots.len() * 4 < self.snapshots.capacity() {
            self.snapshots.shrink_to_fit();
        }
    }

    /// Returns the horizon of the latest held snapshot before the change `end`.
    #[inline]
    pub fn find_latest_horizon(&self, end: Sequence) -> Option<Sequence> {
        let snapshot_count = self.snapshots.partition_point(|(_, horizon)| *horizon <= end);
        Some(self.snapshots[snapshot_count.checked_sub(1)?].1)
    }

    fn get_segments_before(&self, end: Sequence) -> &[Segment] {
        &self.segments[..self.segments.partition_point(|segment| segment.horizon <= end)]
    }

    /// Returns the version of `slot` in the segment of the held `horizon`. A key that changes often has it there.
    fn find_own_version(&self, slot: Slot, horizon: Sequence) -> Option<Version<'_>> {
        self.get_segments_before(horizon).last().filter(|segment| segment.horizon == horizon)?.find_version(slot)
    }

    /// Returns the version of `slot` at the held `horizon`, if it is in that segment or precedes a sampled record.
    pub fn find_sampled_version(&self, slot: Slot, horizon: Sequence) -> Option<Version<'_>> {
        self.find_own_version(slot, horizon).or_else(|| {
            let (_, later_horizon) = self.samples.range((slot, horizon)..=(slot, Sequence::MAX)).next()?;
            let later = self.find_own_version(slot, *later_horizon)?;
            if later.begin < horizon { Some(later) } else { self.find_version(slot, horizon, later.begin) }
        })
    }

    /// Returns the version of `slot` at the held `horizon`. `end` is the slot's last expired change, and not below `horizon`.
    ///
    /// It searches the segments forwards and the slot's chain backwards in turns. The former is short if the slot changes
    /// often, and the latter if it does not.
    pub fn find_version(&self, slot: Slot, horizon: Sequence, end: Sequence) -> Option<Version<'_>> {
        let later_segments = &self.segments[self.get_segments_before(horizon - 1).len()..];
        let mut steps = self.iter_chain(slot, end).zip(later_segments);
        let first_version = steps.find_map(|((_, version), segment)| match version.begin < horizon {
            true => Some(version),
            false => segment.find_version(slot),
        });
        first_version.filter(|version| version.begin < horizon)
    }

    /// Iterates backwards over the pinned versions of `slot` before its expired change `end`. Each comes with a change that is
    /// at or after its end, and before the next held snapshot.
    pub fn iter_chain(&self, slot: Slot, mut end: Sequence) -> impl Iterator<Item = (Sequence, Version<'_>)> {
        std::iter::from_fn(move || {
            let version = self.get_segments_before(end).last()?.find_version(slot)?;
            Some((std::mem::replace(&mut end, version.begin), version))
        })
    }

    /// Returns the index of the segment of `horizon`, which is created if there is none.
    fn ensure_segment(segments: &mut Vec<Segment>, horizon: Sequence) -> usize {
        if segments.last().is_some_and(|segment| segment.horizon == horizon) {
            return segments.len() - 1;
        }
        segments.binary_search_by_key(&horizon, |segment| segment.horizon).unwrap_or_else(|index| {
            let segment = Segment {
                horizon,
                pages: Vec::with_capacity(1),
                positions: HashIndex::default(),
                record_bytes: 0,
                exclusive_bytes: 0,
                exclusive_start: 0,
                measured_count: 0,
            };
            segments.insert(index, segment);
            index
        })
    }

    /// Keeps the undo `record` of the change `end` if a held snapshot sees it.
    pub fn pin_if_visible(&mut self, record: &[u8], end: Sequence) {
        let version = Version::decode(record);
        let precedes_slot = version.begin == 0 && version.count == 0;
        if !precedes_slot
            && let Some(horizon) = self.find_latest_horizon(end).filter(|horizon| version.begin < *horizon)
        {
            let _scope = self.memory.enter();
            let index = Self::ensure_segment(&mut self.segments, horizon);
            let has_long_chain = index > SAMPLE_INTERVAL as usize && version.begin >= self.segments[0].horizon;
            self.segments[index].push_record(version.slot, record, has_long_chain.then_some(&mut self.samples));
            self.checked_segment_count = self.checked_segment_count.min(index);
        }
    }

    /// Does one page's worth of removing the segments of released snapshots, and of measuring the others.
    pub fn advance_release(&mut self) -> Release {
        if let Some(page) = self.removed_pages.pop() {
            let slots = (0..page.get_record_count()).map(|index| Version::decode(page.get_record(index)).slot);
            for slot in slots.filter(|slot| is_sampled(*slot, self.removed_horizon)) {
                self.samples.remove(&(slot, self.removed_horizon));
            }
            return Release::Removed(page);
        }
        while let Some(segment) = self.segments.get(self.checked_segment_count) {
            let earlier_horizon = self.find_latest_horizon(segment.horizon - 1);
            if self.find_latest_horizon(segment.horizon) != Some(segment.horizon) {
                self.advance_segment_removal(earlier_horizon);
                return Release::Progressed;
            }
            let has_measured =
                self.segments[self.checked_segment_count].measure_exclusive_bytes(earlier_horizon.unwrap_or(0));
            if has_measured {
                return Release::Progressed;
            }
            self.checked_segment_count += 1;
        }
        self.removed_pages = Vec::new();
        if self.samples.is_empty() {
            self.samples = BTreeSet::new();
        }
        if self.segments.len() * 4 < self.segments.capacity() {
            self.segments.shrink_to_fit();
        }
        Release::Complete
    }

    /// The segment stays readable until the snapshot at `earlier_horizon` has a copy of all that it sees.
    fn advance_segment_removal(&mut self, earlier_horizon: Option<Sequence>) {
        let _scope = self.memory.enter();
        let released = &self.segments[self.checked_segment_count];
        let (released_horizon, record_count) = (released.horizon, released.get_record_count());
        let Some(earlier_horizon) = earlier_horizon.filter(|_| self.copied_record_count < record_count) else {
            self.removed_pages = self.segments.remove(self.checked_segment_count).pages;
            (self.removed_horizon, self.copied_record_count) = (released_horizon, 0);
            self.checked_segment_count = self.checked_segment_count.saturating_sub(1);
            return;
        };
        let positions = self.copied_record_count..record_count.min(self.copied_record_count + PAGE_RECORD_COUNT as u32);
        self.copied_record_count = positions.end;
        let is_visible = |record: &&[u8]| Version::decode(record).begin < earlier_horizon;
        if !positions.clone().any(|position| is_visible(&get_record(&released.pages, position))) {
            return;
        }
        let earlier_index = Self::ensure_segment(&mut self.segments, earlier_horizon);
        self.checked_segment_count = earlier_index + 1;
        let [earlier, released, ..] = &mut self.segments[earlier_index..] else { unreachable!("both segments exist") };
        assert_eq!(released.horizon, released_horizon, "segments are released in ascending order");
        for record in positions.map(|position| get_record(&released.pages, position)).filter(is_visible) {
            let slot = Version::decode(record).slot;
            // It is there already if an earlier compaction stopped halfway.
            if earlier.find_version(slot).is_none() {
                earlier.push_record(
                    slot,
                    record,
                    (earlier_index > SAMPLE_INTERVAL as usize).then_some(&mut self.samples),
                );
            }
        }
    }

    /// Divides `total_bytes` among the held snapshots, in proportion to the size of their records.
    pub fn list_snapshot_bytes(&self, total_bytes: usize) -> Vec<SnapshotBytes> {
        let record_bytes: usize = self.segments.iter().map(|segment| segment.record_bytes).sum();
        let scale_bytes =
            |byte_count: usize| (byte_count as u128 * total_bytes as u128 / record_bytes as u128) as usize;
        let mut sizes = Vec::with_capacity(self.snapshots.len());
        // Snapshots without a change between them see the same versions.
        for group in self.snapshots.chunk_by(|left, right| left.1 == right.1) {
            sizes.extend(group.iter().map(|&(timestamp, _)| SnapshotBytes {
                timestamp,
                exclusive_bytes: 0,
                latest_bytes: 0,
            }));
            let segment = self.get_segments_before(group[0].1).last().filter(|segment| segment.horizon == group[0].1);
            if let (Some(segment), Some(size)) = (segment, sizes.last_mut()) {
                size.latest_bytes = scale_bytes(segment.record_bytes);
                size.exclusive_bytes = if group.len() == 1 { scale_bytes(segment.exclusive_bytes) } else { 0 };
            }
        }
        sizes
    }
}
