//! The current version of every slot, found by its hash or by its slot.
//!
//! Invariant: each used cell is in the slot table under the slot that it names, and in the primary index under
//! [`PrimaryKey::hash_version`]. A lookup therefore has two cache misses: the group of the index, and the cell.

use tidemark_repr::{Diff, RowRef, WorkingSet};

use crate::cell_heap::{CellAddress, CellHeap, Trimming, fits_cell};
use crate::hash_index::HashIndex;
use crate::row_key::PrimaryKey;
use crate::slot_table::SlotTable;
use crate::version::Version;

/// The most that a slot takes in the slot table and in a primary index that has grown.
const SLOT_OVERHEAD_BYTES: usize = 14;
/// One step of shrinking copies about this much.
const SHRINK_STEP_BYTES: usize = 8 << 10;
/// The free cells that are removed at once. Each counts as one byte of a step.
const TRIMMED_CELL_COUNT: usize = 128;

/// A cell, and its hash in the primary index.
#[derive(Clone, Copy)]
pub(crate) struct Location {
    pub address: CellAddress,
    pub hash: u64,
}

pub(crate) struct CurrentRows {
    pub key: PrimaryKey,
    heap: CellHeap,
    slots: SlotTable,
    primary_index: HashIndex,
    /// The size of the cells whose version is a deletion.
    deleted_cell_bytes: usize,
    hashed_by_row_count: usize,
}

impl CurrentRows {
    pub fn new(key_columns: &[usize]) -> Self {
        Self {
            key: PrimaryKey::new(key_columns),
            heap: CellHeap::default(),
            slots: SlotTable::default(),
            primary_index: HashIndex::default(),
            deleted_cell_bytes: 0,
            hashed_by_row_count: 0,
        }
    }

    pub fn get_slots(&self) -> &SlotTable {
        &self.slots
    }

    /// Returns the number of used slots, deleted ones included.
    pub fn get_slot_count(&self) -> usize {
        self.primary_index.get_value_count()
    }

    pub fn estimate_resize_bytes(&self, added_count: usize) -> usize {
        self.primary_index.estimate_resize_bytes(added_count)
    }

    #[inline]
    pub fn has_slots_hashed_by_row(&self) -> bool {
        self.hashed_by_row_count > 0
    }

    /// Returns the part of the memory that belongs to deleted slots.
    pub fn get_deleted_bytes(&self) -> usize {
        self.deleted_cell_bytes + (self.get_slot_count() - self.slots.get_live_count()) * SLOT_OVERHEAD_BYTES
    }

    pub fn list_working_set(&self, working_set: &mut WorkingSet) {
        self.heap.list_working_set(working_set);
    }

    #[inline(always)]
    pub fn get_cell(&self, address: CellAddress) -> &[u8] {
        self.heap.get_cell(address)
    }

    #[inline(always)]
    pub fn get_version(&self, address: CellAddress) -> Version<'_> {
        Version::decode(self.heap.get_cell(address))
    }

    #[inline]
    pub fn prefetch_group(&self, hash: u64) {
        self.primary_index.prefetch_group(hash);
    }

    #[inline(always)]
    pub fn prefetch_cell(&self, address: CellAddress) {
        self.heap.prefetch_cell(address);
    }

    /// Starts loading the cell that most likely has `hash`.
    #[inline]
    pub fn prefetch_candidate(&self, hash: u64) {
        if let Some(address) = self.primary_index.find_value(hash, Some) {
            self.heap.prefetch_cell(address);
        }
    }

    #[inline(always)]
    fn find_version(&self, hash: u64, is_match: impl Fn(&Version<'_>) -> bool) -> Option<(Location, Version<'_>)> {
        self.primary_index.find_value(
            hash,
            #[inline(always)]
            |address| {
                let version = self.get_version(address);
                is_match(&version).then_some((Location { address, hash }, version))
            },
        )
    }

    /// Finds the slot that is hashed by `key`.
    #[inline]
    pub fn find_by_key(&self, hash: u64, key: &[u8]) -> Option<(Location, Version<'_>)> {
        self.find_version(hash, |version| !version.is_hashed_by_row && self.key.has_key(version.row, key))
    }

    /// Finds the slot that is hashed by the key of `row`.
    #[inline]
    pub fn find_by_row_key(&self, hash: u64, row: &RowRef) -> Option<(Location, Version<'_>)> {
        self.find_version(hash, |version| !version.is_hashed_by_row && self.key.have_equal_keys(row, version.row))
    }

    /// Finds the slot that has `count` copies of `row`, if it is hashed by its key.
    #[inline]
    pub fn find_copies(&self, hash: u64, row: &RowRef, count: Diff) -> Option<Location> {
        let is_match =
            |version: &Version<'_>| !version.is_hashed_by_row && version.count == count && version.row == row;
        Some(self.find_version(hash, is_match)?.0)
    }

    /// Finds the slot that is hashed by all of `row`.
    #[inline]
    pub fn find_by_row(&self, hash: u64, row: &RowRef) -> Option<(Location, Version<'_>)> {
        self.find_version(hash, |version| version.is_hashed_by_row && version.row == row)
    }

    /// Stores `version`, which is not a deletion, in a new slot, and sets its slot.
    #[inline]
    pub fn insert_version(&mut self, hash: u64, version: &mut Version<'_>) {
        let address = self.heap.allocate_cell(version.get_encoded_bytes());
        self.hashed_by_row_count += usize::from(version.is_hashed_by_row);
        version.slot = self.slots.allocate_slot(address);
        version.encode(self.heap.get_cell_mut(address));
        self.primary_index.insert_value(hash, address);
        self.resize_index_if_needed();
    }

    #[inline]
    fn resize_index_if_needed(&mut self) {
        if self.primary_index.needs_resize() {
            self.advance_index_resize();
        }
    }

    #[inline(never)]
    fn advance_index_resize(&mut self) {
        let hash_cell = |(address, cell)| (address, self.key.hash_version(&Version::decode(cell)));
        self.primary_index.advance_resize(|start| self.heap.iter_cells(start).map(hash_cell));
    }

    /// Replaces the version at `location` by `version`, which has the same slot and the same hash.
    #[inline]
    pub fn replace_version(&mut self, location: Location, version: &Version<'_>) {
        let cell = self.heap.get_cell_mut(location.address);
        let (was_deleted, old_cell_bytes) = (Version::decode(cell).count == 0, cell.len());
        let mut cell_bytes = old_cell_bytes;
        // A deletion keeps its cell, because a new row of its key often follows.
        if version.count == 0 || fits_cell(version.get_encoded_bytes(), cell_bytes) {
            version.encode(cell);
        } else {
            cell_bytes = self.move_version(location, version, version.get_encoded_bytes());
        }
        match (was_deleted, version.count == 0) {
            (false, false) => return,
            (false, true) => self.slots.mark_deleted(version.slot, version.begin),
            (true, false) => self.slots.mark_live(version.slot),
            (true, true) => {}
        }
        self.deleted_cell_bytes += if version.count == 0 { cell_bytes } else { 0 };
        self.deleted_cell_bytes -= if was_deleted { old_cell_bytes } else { 0 };
    }

    /// Frees the cell at `location`, and stores `version` in one of at least `byte_count` bytes. Returns that cell's size.
    fn move_version(&mut self, location: Location, version: &Version<'_>, byte_count: usize) -> usize {
        let address = self.heap.allocate_cell(byte_count);
        let cell = self.heap.get_cell_mut(address);
        let cell_bytes = cell.len();
        version.encode(cell);
        self.slots.set_address(version.slot, address);
        self.heap.free_cell(location.address);
        self.primary_index.replace_value(location.hash, location.address, address);
        self.resize_index_if_needed();
        cell_bytes
    }

    /// Moves the deletion at `address` to a cell of its own size.
    pub fn shrink_deletion(&mut self, address: CellAddress) {
        let (cell_bytes, byte_count) = (self.get_cell(address).len(), self.get_version(address).get_encoded_bytes());
        if !fits_cell(byte_count, cell_bytes) {
            self.deleted_cell_bytes -= cell_bytes - self.move_cell(address, byte_count);
        }
    }

    /// Like [`Self::move_version`], for the version that is at `address`.
    fn move_cell(&mut self, address: CellAddress, byte_count: usize) -> usize {
        let cell = self.heap.get_cell(address).to_vec();
        let version = Version::decode(&cell);
        self.move_version(Location { address, hash: self.key.hash_version(&version) }, &version, byte_count)
    }

    /// Frees the slot of the deletion at `address`.
    pub fn remove_deletion(&mut self, address: CellAddress) {
        let cell = self.heap.get_cell(address);
        let version = Version::decode(cell);
        self.deleted_cell_bytes -= cell.len();
        self.hashed_by_row_count -= usize::from(version.is_hashed_by_row);
        self.primary_index.remove_value(self.key.hash_version(&version), address);
        self.slots.free_slot(version.slot);
        self.heap.free_cell(address);
    }

    /// Does one step of freeing the pages and the groups that deletions have left sparse. Returns false if there are none.
    pub fn shrink_memory(&mut self) -> bool {
        let mut work_bytes = 0;
        while work_bytes < SHRINK_STEP_BYTES {
            match self.heap.trim_sparse_class(TRIMMED_CELL_COUNT) {
                Trimming::Progressed => work_bytes += TRIMMED_CELL_COUNT,
                Trimming::BlockedBy(address) => work_bytes += self.move_cell(address, self.get_cell(address).len()),
                Trimming::Complete if self.primary_index.needs_resize() || self.primary_index.is_sparse() => {
                    self.advance_index_resize();
                    break;
                }
                Trimming::Complete => return false,
            }
        }
        true
    }
}
