//! The versions of one primary key, and the slab that stores them.

use std::ops::{Index, IndexMut};

use smallvec::SmallVec;
use tidemark_repr::{Diff, Key, Row, Timestamp};

use crate::prefetch::prefetch_value;

/// The `end` of a version that has not been superseded.
pub(crate) const LIVE: Timestamp = Timestamp::MAX;
const PAGE_ENTRY_COUNT: usize = 256;

/// The index of an [`Entry`] in the [`Slab`]. It is stable while the entry has a version.
pub(crate) type Slot = u32;

/// A row that has multiplicity `count` during `[begin, end)`.
pub(crate) struct Version {
    pub row: Row,
    pub begin: Timestamp,
    pub end: Timestamp,
    pub count: Diff,
}

impl Version {
    pub fn prefetch_row(&self) {
        prefetch_value(self.row.as_bytes());
    }

    pub fn get_byte_count(&self) -> usize {
        size_of::<Self>() + self.row.get_heap_size()
    }
}

/// All versions with one primary key, ordered by `end`, so that recent reads stop after a few.
#[derive(Default)]
pub(crate) struct Entry {
    pub key: Key,
    pub versions: SmallVec<[Version; 1]>,
}

impl Entry {
    /// Starts loading whatever the latest version keeps outside the entry.
    pub fn prefetch_latest(&self) {
        match self.versions.last() {
            Some(latest) if self.versions.spilled() => prefetch_value(latest),
            Some(latest) => latest.prefetch_row(),
            None => {}
        }
    }

    pub fn iter_visible(&self, timestamp: Timestamp) -> impl Iterator<Item = &Version> {
        self.versions
            .iter()
            .rev()
            .take_while(move |version| version.end > timestamp)
            .filter(move |version| version.begin <= timestamp)
    }

    /// Returns the index of the first live version, or the version count.
    pub fn find_live_start(&self) -> usize {
        self.versions.iter().rposition(|version| version.end != LIVE).map_or(0, |last| last + 1)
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
    /// Returns the number of slots, free ones included. A free slot has no versions.
    pub fn get_slot_count(&self) -> Slot {
        self.slot_count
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

    fn index(&self, slot: Slot) -> &Entry {
        &self.pages[slot as usize / PAGE_ENTRY_COUNT][slot as usize % PAGE_ENTRY_COUNT]
    }
}

impl IndexMut<Slot> for Slab {
    fn index_mut(&mut self, slot: Slot) -> &mut Entry {
        &mut self.pages[slot as usize / PAGE_ENTRY_COUNT][slot as usize % PAGE_ENTRY_COUNT]
    }
}
