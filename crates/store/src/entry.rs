//! The current version of each row, and the slab that stores them.

use std::ops::{Index, IndexMut};

use smallvec::SmallVec;
use tidemark_repr::{Diff, Key, RowRef, Timestamp, WorkingSet, prefetch_value};

use crate::undo_log::Sequence;

const PAGE_ENTRY_COUNT: usize = 256;
/// Row buffers grow in steps of this size, which the allocator rounds up to anyway.
const ROW_CAPACITY_STEP: usize = 16;

/// The index of an [`Entry`] in the [`Slab`]. It is stable while any version of the entry is readable.
pub(crate) type Slot = u32;

/// The current version of a row. An update overwrites it, after saving it to the undo log.
#[derive(Default)]
pub(crate) struct Entry {
    pub key: Key,
    /// The time from which this version is valid.
    pub begin: Timestamp,
    /// The multiplicity; zero if the row is deleted or the slot is free.
    pub count: Diff,
    /// The version before this one, unless that record has expired.
    pub previous: Sequence,
    row: SmallVec<[u8; 24]>,
}

impl Entry {
    #[inline]
    pub fn get_row(&self) -> &RowRef {
        RowRef::from_bytes(&self.row)
    }

    /// Replaces the row, in the same allocation unless its size has changed much.
    pub fn set_row(&mut self, row: &RowRef) {
        let length = row.as_bytes().len();
        if length > self.row.capacity() || self.row.spilled() && length < self.row.capacity() / 2 {
            let is_inline = length <= self.row.inline_size();
            self.row =
                SmallVec::with_capacity(if is_inline { length } else { length.next_multiple_of(ROW_CAPACITY_STEP) });
        }
        self.row.clear();
        self.row.extend_from_slice(row.as_bytes());
    }

    /// Returns the memory of the entry, with its key and its row.
    pub fn get_byte_count(&self) -> usize {
        let row_bytes = if self.row.spilled() { self.row.capacity() } else { 0 };
        size_of::<Self>() + self.key.get_heap_size() + row_bytes
    }

    #[inline]
    pub fn prefetch_row(&self) {
        prefetch_value(self.row.as_slice());
    }
}

/// The sizes of a table's entries.
#[derive(Default)]
pub(crate) struct EntrySizes {
    pub live_row_count: usize,
    pub live_bytes: usize,
    /// The entries of deleted rows, which exist only because an older version is readable.
    pub deleted_bytes: usize,
}

impl EntrySizes {
    pub fn add_entry(&mut self, entry: &Entry) {
        self.live_row_count += usize::from(entry.count != 0);
        *self.get_total_mut(entry) += entry.get_byte_count();
    }

    pub fn remove_entry(&mut self, entry: &Entry) {
        self.live_row_count -= usize::from(entry.count != 0);
        *self.get_total_mut(entry) -= entry.get_byte_count();
    }

    fn get_total_mut(&mut self, entry: &Entry) -> &mut usize {
        if entry.count == 0 { &mut self.deleted_bytes } else { &mut self.live_bytes }
    }
}

/// Entries in fixed-size pages, so that growth never copies them while readers wait.
#[derive(Default)]
pub(crate) struct Slab {
    pages: Vec<Vec<Entry>>,
    free_slots: Vec<Slot>,
    slot_count: Slot,
}

impl Slab {
    /// Returns the number of slots, free ones included.
    pub fn get_slot_count(&self) -> Slot {
        self.slot_count
    }

    pub fn list_working_set(&self, working_set: &mut WorkingSet) {
        working_set.add_buffer(&self.pages);
    }

    pub fn allocate(&mut self, key: Key) -> Slot {
        let slot = self.free_slots.pop().unwrap_or_else(|| {
            let page_index = self.slot_count as usize / PAGE_ENTRY_COUNT;
            if page_index == self.pages.len() {
                self.pages.push(Vec::with_capacity(PAGE_ENTRY_COUNT));
            }
            self.pages[page_index].push(Entry::default());
            self.slot_count += 1;
            self.slot_count - 1
        });
        self[slot].key = key;
        slot
    }

    pub fn release(&mut self, slot: Slot) {
        self[slot] = Entry::default();
        self.free_slots.push(slot);
    }
}

impl Index<Slot> for Slab {
    type Output = Entry;

    #[inline]
    fn index(&self, slot: Slot) -> &Entry {
        &self.pages[slot as usize / PAGE_ENTRY_COUNT][slot as usize % PAGE_ENTRY_COUNT]
    }
}

impl IndexMut<Slot> for Slab {
    #[inline]
    fn index_mut(&mut self, slot: Slot) -> &mut Entry {
        &mut self.pages[slot as usize / PAGE_ENTRY_COUNT][slot as usize % PAGE_ENTRY_COUNT]
    }
}
