//! Frees the versions, slots, index items and pages that no readable time needs, a page's worth at a time.

use tidemark_repr::Timestamp;

use super::Table;
use crate::current_rows::CurrentRows;
use crate::ordered_index::OrderedIndex;
use crate::pinned_versions::{PinnedVersions, Release};
use crate::version::{Sequence, Version};

/// What refers to versions that are being removed.
struct Cleanup<'a> {
    rows: &'a mut CurrentRows,
    duplicates: &'a mut OrderedIndex,
    indexes: &'a mut [OrderedIndex],
    pinned: &'a PinnedVersions,
    /// The first record that stays in the undo log.
    first_live: Sequence,
}

impl Cleanup<'_> {
    /// Frees the slots and the index items that only the versions from `list_versions` have used.
    fn remove_references<'a, Versions: Iterator<Item = Version<'a>>>(self, list_versions: impl Fn() -> Versions) {
        let Self { rows, duplicates, indexes, pinned, first_live } = self;
        // These have left the cache since their deletion, so each level is loaded for all versions at once.
        let slots = rows.get_slots();
        let list_deletions = || list_versions().filter_map(|version| slots.find_deleted_address(version.slot));
        list_versions().for_each(|version| slots.prefetch_address(version.slot));
        list_deletions().for_each(|address| rows.prefetch_cell(address));
        list_deletions().for_each(|address| rows.prefetch_group(rows.key.hash_version(&rows.get_version(address))));
        indexes.iter_mut().for_each(|index| index.remove_unused_items(list_versions(), first_live, pinned));
        duplicates.remove_unused_items(list_versions().filter(|version| version.is_hashed_by_row), first_live, pinned);
        for version in list_versions() {
            let Some(address) = rows.get_slots().find_deleted_address(version.slot) else { continue };
            let deletion = rows.get_version(address).begin;
            if deletion >= first_live {
                continue;
            }
            match pinned.iter_chain(version.slot, deletion).next() {
                Some(_) => rows.shrink_deletion(address),
                None => rows.remove_deletion(address),
            }
        }
    }
}

impl Table {
    /// Prepares to remove the versions that no time from `expiry_time` onwards and none of the ascending `snapshots` can see.
    /// All those times must be readable. The snapshots before `reviewed_from` stay, and are not in `snapshots`.
    pub fn start_collection(&mut self, expiry_time: Timestamp, reviewed_from: Timestamp, snapshots: &[Timestamp]) {
        let (kept_count, unchanged_count) = self.pinned.count_unchanged_snapshots(reviewed_from, snapshots);
        let later_snapshots: Vec<_> =
            snapshots[unchanged_count..].iter().map(|time| (*time, self.find_horizon(*time))).collect();
        self.pinned.replace_snapshots(kept_count + unchanged_count, &later_snapshots);
        self.expiry_time = self.expiry_time.max(expiry_time);
        self.expiry_horizon = self.undo_log.find_horizon(self.expiry_time);
        self.undo_log.forget_times(self.expiry_time);
    }

    /// Does one bounded step of garbage collection, and returns whether there may be more.
    pub fn collect_garbage(&mut self) -> bool {
        let Self { rows, duplicates, indexes, undo_log, pinned, .. } = self;
        match pinned.advance_release() {
            Release::Complete => {}
            Release::Progressed => return true,
            Release::Removed(page) => {
                let cleanup =
                    Cleanup { rows, duplicates, indexes, pinned, first_live: undo_log.get_live_range().start };
                cleanup.remove_references(|| {
                    (0..page.get_record_count()).map(|index| Version::decode(page.get_record(index)))
                });
                return true;
            }
        }
        let records = undo_log.get_first_records(self.expiry_horizon.min(self.first_unsealed));
        if records.is_empty() {
            return rows.shrink_memory();
        }
        if pinned.find_latest_horizon(records.end - 1).is_some() {
            records.clone().for_each(|sequence| pinned.pin_if_visible(undo_log.get_record(sequence), sequence));
        }
        let cleanup = Cleanup { rows, duplicates, indexes, pinned, first_live: records.end };
        cleanup.remove_references(|| undo_log.iter_marked_versions(&records));
        undo_log.expire_records(records);
        true
    }
}
