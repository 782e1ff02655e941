//! The files of one partition, and the times that they make readable. It does no I/O.

use std::ops::Range;
use std::sync::{Arc, Weak};

use tidemark_protocol::history::Extent;
use tidemark_repr::Timestamp;

use super::{HISTORY_FILE_BYTES, HistoryFile};

/// Rewriting a file below this size costs one page, as the smallest file does.
const MIN_UNMERGED_BYTES: u64 = 4096;
/// A snapshot follows this multiple of its predecessor's size in changes. Snapshots then take a third of an archive,
/// and a read covers at most three times the contents.
const SNAPSHOT_SPACING: u64 = 2;

/// The updates of a file at some times.
pub(super) type FilePart = (Arc<HistoryFile>, Range<Timestamp>);

/// Returns the size of the files of `parts`.
pub(super) fn count_part_bytes(parts: &[FilePart]) -> u64 {
    parts.iter().map(|(file, _)| file.byte_count).sum()
}

/// All lists ascend in their uppers. No file of changes or of an error contains another of its list, so their lowers ascend too.
#[derive(Clone, Debug, Default)]
pub(crate) struct FileSet {
    snapshots: Vec<Arc<HistoryFile>>,
    changes: Vec<Arc<HistoryFile>>,
    errors: Vec<Arc<HistoryFile>>,
    /// The holds on the spilled changes through this time were revoked.
    pub(super) revoked_since: Timestamp,
    /// If it is not 0, a damaged file has left a gap below this time, which the view's replica has yet to replay.
    pub(super) damaged_upper: Timestamp,
    /// The number of files that were found damaged.
    pub(super) lost_file_count: u64,
    /// The files that the disk has failed to read. They may be intact, so they stay until another copy can replace them.
    unreadable_files: Vec<Weak<HistoryFile>>,
    /// See [`HistoryReply::ComparedUpper`](tidemark_protocol::history::HistoryReply::ComparedUpper).
    pub(super) compared_upper: Option<Timestamp>,
}

impl FileSet {
    fn list_files(&self) -> impl Iterator<Item = &Arc<HistoryFile>> {
        self.snapshots.iter().chain(&self.changes).chain(&self.errors)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.list_files().next().is_none()
    }

    pub(super) fn count_bytes(&self) -> u64 {
        self.list_files().map(|file| file.byte_count).sum()
    }

    /// Returns the time after the last one of any file, or 0.
    pub(super) fn get_upper(&self) -> Timestamp {
        self.list_files().map(|file| file.extent.upper).max().unwrap_or(0)
    }

    /// Lists the files without keeping them on disk.
    pub(super) fn list_weak_files(&self) -> Vec<Weak<HistoryFile>> {
        self.list_files().map(Arc::downgrade).collect()
    }

    /// Records that the disk has failed to read `file`. The first failure counts as a loss, which starts a comparison.
    pub(super) fn mark_unreadable(&mut self, file: &Arc<HistoryFile>) {
        self.unreadable_files.retain(|other| other.strong_count() > 0);
        if !self.is_unreadable(file) {
            self.unreadable_files.push(Arc::downgrade(file));
            self.record_loss();
        }
    }

    pub(super) fn record_loss(&mut self) {
        self.lost_file_count += 1;
        self.compared_upper = None;
    }

    fn is_unreadable(&self, file: &HistoryFile) -> bool {
        self.unreadable_files.iter().any(|other| std::ptr::eq(other.as_ptr(), file))
    }

    pub(super) fn list_unreadable_files(&self) -> Vec<Arc<HistoryFile>> {
        self.list_files().filter(|file| self.is_unreadable(file)).cloned().collect()
    }

    /// Like [`Self::list_intervals`], without the unreadable files.
    pub(super) fn list_intact_intervals(&self) -> Vec<Range<Timestamp>> {
        let mut intact_files = self.clone();
        intact_files.remove_files(|file| self.is_unreadable(file));
        intact_files.list_intervals()
    }

    /// Adds `file`, and returns the files that are redundant now, which may be `file` itself.
    pub(super) fn insert_file(&mut self, file: Arc<HistoryFile>) -> Vec<Arc<HistoryFile>> {
        let contains = |outer: Extent, inner: Extent| {
            outer == inner || (!outer.is_snapshot() && outer.lower <= inner.lower && inner.upper <= outer.upper)
        };
        let files = match file.extent {
            extent if extent.is_snapshot() => &mut self.snapshots,
            extent if extent.is_error => &mut self.errors,
            _ => &mut self.changes,
        };
        if files.iter().any(|other| other.extent != file.extent && contains(other.extent, file.extent)) {
            return vec![file];
        }
        let redundant = files.extract_if(.., |other| contains(file.extent, other.extent)).collect();
        files.insert(files.partition_point(|other| other.extent.upper < file.extent.upper), file);
        redundant
    }

    /// Removes and returns the files that satisfy `is_removed`.
    pub(super) fn remove_files(&mut self, is_removed: impl Fn(&HistoryFile) -> bool) -> Vec<Arc<HistoryFile>> {
        let lists = [&mut self.snapshots, &mut self.changes, &mut self.errors];
        lists.into_iter().flat_map(|files| files.extract_if(.., |file| is_removed(file))).collect()
    }

    /// Returns the files of the error intervals that overlap `times`.
    pub(super) fn find_error_files(&self, times: &Range<Timestamp>) -> &[Arc<HistoryFile>] {
        let later_files = &self.errors[self.errors.partition_point(|file| file.extent.upper <= times.start)..];
        &later_files[..later_files.partition_point(|file| file.extent.lower < times.end)]
    }

    /// Returns whether each of `times` is in an error interval.
    pub(super) fn has_errors_throughout(&self, times: &Range<Timestamp>) -> bool {
        let mut extents = self.find_error_files(times).iter().map(|file| file.extent);
        extents.try_fold(times.start, |upper, extent| (extent.lower <= upper).then_some(extent.upper))
            >= Some(times.end)
    }

    /// Lists consecutive changes from `lower` up to the first missing time.
    pub(super) fn list_changes_from(&self, mut lower: Timestamp) -> impl Iterator<Item = FilePart> {
        let first_index = self.changes.partition_point(|file| file.extent.upper <= lower);
        self.changes[first_index..].iter().map_while(move |file| {
            let times = lower..file.extent.upper;
            lower = times.end;
            (file.extent.lower <= times.start).then(|| (file.clone(), times))
        })
    }

    /// Returns the first time at or after `from` that changes follow.
    pub(super) fn find_changes_since(&self, from: Timestamp) -> Option<Timestamp> {
        let file = self.changes.get(self.changes.partition_point(|file| file.extent.upper <= from + 1))?;
        Some(from.max(file.extent.lower - 1))
    }

    /// Returns the changes at `times`, unless some are missing.
    pub(super) fn find_changes(&self, times: Range<Timestamp>) -> Option<Vec<FilePart>> {
        let parts = self.list_changes_from(times.start).take_while(|(_, part)| part.start < times.end);
        let parts: Vec<_> = parts.map(|(file, part)| (file, part.start..part.end.min(times.end))).collect();
        (parts.last().map_or(times.start, |(_, part)| part.end) >= times.end).then_some(parts)
    }

    /// Returns the earliest time after which the files have every change through `since`.
    pub fn extend_since(&self, mut since: Timestamp) -> Timestamp {
        let earlier_count = self.changes.partition_point(|file| file.extent.lower <= since);
        for file in self.changes[..earlier_count].iter().rev() {
            if file.extent.upper <= since {
                break;
            }
            since = file.extent.lower - 1;
        }
        since
    }

    /// Returns the latest time through which the files have every change after `since`.
    pub fn extend_through(&self, since: Timestamp) -> Timestamp {
        self.list_changes_from(since + 1).last().map_or(since, |(_, times)| times.end - 1)
    }

    fn count_snapshots_through(&self, timestamp: Timestamp) -> usize {
        self.snapshots.partition_point(|file| file.extent.get_last_timestamp() <= timestamp)
    }

    /// Returns the time of the first snapshot after `timestamp`.
    pub(super) fn find_next_snapshot(&self, timestamp: Timestamp) -> Option<Timestamp> {
        self.snapshots.get(self.count_snapshots_through(timestamp)).map(|file| file.extent.get_last_timestamp())
    }

    /// Returns the latest snapshot through `timestamp`, followed by the changes that lead from it to that time.
    pub(super) fn find_contents(&self, timestamp: Timestamp) -> Option<Vec<FilePart>> {
        self.find_contents_from(timestamp, timestamp)
    }

    /// Like [`Self::find_contents`], from the latest snapshot through `last_snapshot_time`.
    pub(super) fn find_contents_from(
        &self,
        last_snapshot_time: Timestamp,
        timestamp: Timestamp,
    ) -> Option<Vec<FilePart>> {
        let snapshot = self.snapshots[..self.count_snapshots_through(last_snapshot_time)].last()?;
        let mut parts = self.find_changes(snapshot.extent.upper..timestamp.checked_add(1)?)?;
        parts.insert(0, (snapshot.clone(), 0..snapshot.extent.upper));
        Some(parts)
    }

    /// Lists the intervals of times that [`Self::find_contents`] finds, within which no change is missing.
    pub(super) fn list_intervals(&self) -> Vec<Range<Timestamp>> {
        let mut intervals = Vec::new();
        let mut next_since = self.snapshots.first().map(|file| file.extent.get_last_timestamp());
        while let Some(since) = next_since {
            let upper = self.list_changes_from(since + 1).last().map_or(since + 1, |(_, times)| times.end);
            intervals.push(since..upper);
            next_since = self.find_next_snapshot(upper - 1);
        }
        intervals
    }

    /// Returns whether an archive that must be readable from `since` needs a snapshot at `timestamp`.
    pub(super) fn is_snapshot_due(&self, timestamp: Timestamp, since: Timestamp) -> bool {
        let Some(parts) = self.find_contents(timestamp) else { return true };
        let (snapshot, change_bytes) = (&parts[0].0, count_part_bytes(&parts[1..]));
        // Only a new snapshot lets the expired changes of a quiet collection leave the disk.
        let min_bytes = if snapshot.extent.upper < since { MIN_UNMERGED_BYTES } else { HISTORY_FILE_BYTES as u64 };
        change_bytes >= min_bytes.max(SNAPSHOT_SPACING * snapshot.byte_count)
    }

    /// Returns the files that new changes of `byte_count` bytes from `lower` onwards should be written with, oldest
    /// first. Each merge adds at least half to a file, so a change is rewritten a logarithmic number of times.
    pub(super) fn choose_merged_files(&self, mut lower: Timestamp, mut byte_count: u64) -> Vec<Arc<HistoryFile>> {
        let mut merged = Vec::new();
        for file in self.changes[..self.changes.partition_point(|file| file.extent.upper <= lower)].iter().rev() {
            let follows_snapshot = self.snapshots.binary_search_by_key(&lower, |file| file.extent.upper).is_ok();
            let is_small = file.byte_count <= MIN_UNMERGED_BYTES.max(2 * byte_count);
            byte_count += file.byte_count;
            if file.extent.upper != lower || follows_snapshot || !is_small || byte_count > HISTORY_FILE_BYTES as u64 {
                break;
            }
            lower = file.extent.lower;
            merged.insert(0, file.clone());
        }
        merged
    }

    /// Removes and returns the files that reads from `since` onwards do not need. Only an archive needs snapshots.
    ///
    /// The files of a copy or a restore arrive in any order, while `since` advances. An archive therefore keeps the
    /// latest snapshot through `since` even if its changes are missing, and all changes if that snapshot is missing.
    pub(super) fn expire_files(&mut self, since: Timestamp, is_archive: bool) -> Vec<Arc<HistoryFile>> {
        let base = self.snapshots[..self.count_snapshots_through(since)].last();
        let since = if is_archive { base.map_or(0, |file| file.extent.get_last_timestamp()) } else { since };
        self.remove_files_before(since, is_archive)
    }

    /// Removes and returns the snapshots before `since`, or all unless `is_archive`, and the changes through `since`.
    pub(super) fn remove_files_before(&mut self, since: Timestamp, is_archive: bool) -> Vec<Arc<HistoryFile>> {
        self.remove_files(|file| match file.extent.is_snapshot() {
            true => !is_archive || file.extent.get_last_timestamp() < since,
            false => file.extent.get_last_timestamp() <= since,
        })
    }

    /// Returns the least since at which a spill expires, or else all files do.
    pub(super) fn find_next_expiry(&self) -> Timestamp {
        self.changes.first().map_or_else(|| self.get_upper(), |file| file.extent.get_last_timestamp())
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};
    use tidemark_repr::{CollectionId, PartitionId};

    use super::*;

    const END: Timestamp = 60;

    fn add_file(files: &mut FileSet, extent: Extent, byte_count: u64) {
        let partition = PartitionId::new(CollectionId(1), 0);
        files.insert_file(Arc::new(HistoryFile { partition, extent, byte_count, path: "".into() }));
    }

    #[test]
    fn random_overlapping_files_make_exactly_the_covered_times_readable() {
        for seed in 0..2000 {
            let (mut random, mut files, mut extents) = (StdRng::seed_from_u64(seed), FileSet::default(), Vec::new());
            for _ in 0..random.random_range(1..30) {
                let lower = random.random_range(1..END - 10);
                let extent = match random.random_bool(0.2) {
                    true => Extent::new_snapshot(lower),
                    false => Extent::new_changes(lower..lower + random.random_range(1..10)),
                };
                extents.push(extent);
                add_file(&mut files, extent, 1);
            }
            let has_change = |time| {
                extents.iter().any(|extent| !extent.is_snapshot() && (extent.lower..extent.upper).contains(&time))
            };
            let has_snapshot = |time| extents.contains(&Extent::new_snapshot(time));
            let is_readable = |time| (0..=time).any(|base| has_snapshot(base) && (base + 1..=time).all(has_change));
            let intervals = files.list_intervals();
            for time in 0..END {
                assert_eq!(intervals.iter().any(|interval| interval.contains(&time)), is_readable(time), "seed {seed}");
                assert_eq!(Some(files.extend_since(time)), (0..=time).rfind(|time| !has_change(*time)), "seed {seed}");
                let times = files.find_contents(time).into_iter().flatten().flat_map(|(_, times)| times);
                assert!(times.eq((0..=time).filter(|_| is_readable(time))), "seed {seed}: each time counts once");
            }
            let since = random.random_range(0..END);
            files.expire_files(since, true);
            assert!((since..END).all(|time| files.find_contents(time).is_some() == is_readable(time)), "seed {seed}");
            while !files.is_empty() {
                let since = files.find_next_expiry();
                assert!(!files.remove_files_before(since, false).is_empty(), "seed {seed}");
            }
        }
    }

    #[test]
    fn expiry_during_an_upload_in_any_order_keeps_every_retained_time() {
        for seed in 0..500 {
            let (mut random, mut files) = (StdRng::seed_from_u64(seed), FileSet::default());
            let changes = (2..END - 2).step_by(4).map(|lower| Extent::new_changes(lower..lower + 4));
            let mut extents = Vec::from_iter([1, 21, 41].map(Extent::new_snapshot).into_iter().chain(changes));
            rand::seq::SliceRandom::shuffle(&mut extents[..], &mut random);
            let mut since = random.random_range(1..30);
            for extent in extents {
                add_file(&mut files, extent, 1);
                since += random.random_range(0..2);
                files.expire_files(since, true);
            }
            let base = (since - 1) / 20 * 20 + 1;
            assert_eq!(files.list_intervals().as_slice(), std::slice::from_ref(&(base..END - 2)), "seed {seed}");
            assert_eq!(files.changes[0].extent.lower, base + 1, "seed {seed}: expired changes remain");
        }
    }

    #[test]
    fn error_intervals_cover_only_their_own_times_and_state_no_changes() {
        let mut files = FileSet::default();
        add_file(&mut files, Extent::new_snapshot(9), 1);
        for times in [10..12, 10..20, 20..25, 26..30] {
            add_file(&mut files, Extent { is_error: true, ..Extent::new_changes(times) }, 1);
        }
        assert_eq!(files.count_bytes(), 4);
        assert!(files.find_contents(10).is_none());
        for (times, expected) in
            [(10..25, true), (26..27, true), (5..5, true), (9..12, false), (10..26, false), (24..28, false)]
        {
            assert_eq!(files.has_errors_throughout(&times), expected, "{times:?}");
        }
    }

    #[test]
    fn small_appends_leave_few_files_and_rewrite_little() {
        let (mut files, mut written_bytes) = (FileSet::default(), 0);
        for lower in 1..=100_000 {
            let merged = files.choose_merged_files(lower, 1000);
            let byte_count = 1000 + merged.iter().map(|file| file.byte_count).sum::<u64>();
            let extent = Extent::new_changes(merged.first().map_or(lower, |file| file.extent.lower)..lower + 1);
            add_file(&mut files, extent, byte_count);
            written_bytes += byte_count;
        }
        assert_eq!(files.count_bytes(), 100_000_000);
        assert!(
            files.changes.len() < 60 && written_bytes < 12 * 100_000_000,
            "{} {written_bytes}",
            files.changes.len()
        );
    }
}
