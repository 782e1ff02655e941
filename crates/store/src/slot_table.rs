//! The cell of each slot.
//!
//! Cells move and slots do not, so a slot is the position of a scan and the reference of an ordered index. A new row takes
//! the lowest free slot, and a page without slots is freed.
//!
//! A deleted row keeps its slot while an older version is readable. Scans skip it without reading its cell, unless their
//! horizon precedes the last deletion in its page.

use std::collections::BTreeSet;

use tidemark_repr::memory::ALLOCATION_TAG_BYTES;
use tidemark_repr::prefetch_value;

use crate::cell_heap::CellAddress;
use crate::version::{Sequence, Slot};

const WORD_BITS: usize = u64::BITS as usize;
/// A page fills an allocation of 1 KiB.
const PAGE_SLOT_COUNT: usize = (1024 - ALLOCATION_TAG_BYTES - 2 * size_of::<SlotSet>()) / size_of::<u64>() * 2;
/// Skipping this many pages costs a scan about as much as one row.
const SKIPPED_PAGES_PER_ENTRY: usize = 64;

/// One bit per slot of a page.
#[derive(Clone, Copy, Default)]
struct SlotSet([u64; 4]);

impl SlotSet {
    fn contains(&self, index: usize) -> bool {
        self.0[index / WORD_BITS] >> (index % WORD_BITS) & 1 != 0
    }

    fn toggle(&mut self, index: usize) {
        self.0[index / WORD_BITS] ^= 1 << (index % WORD_BITS);
    }

    /// Returns the first member from `start` on.
    #[inline]
    fn find_next(&self, start: usize) -> Option<usize> {
        let mut mask = u64::MAX << (start % WORD_BITS);
        for word_index in start / WORD_BITS..self.0.len() {
            let word = self.0[word_index] & mask;
            if word != 0 {
                return Some(word_index * WORD_BITS + word.trailing_zeros() as usize);
            }
            mask = u64::MAX;
        }
        None
    }
}

struct Page {
    used: SlotSet,
    /// The used slots whose current version is not a deletion.
    live: SlotSet,
    addresses: [CellAddress; PAGE_SLOT_COUNT],
}

/// What a scan needs to skip a page.
#[derive(Default)]
struct PageSummary {
    /// `None` if no slot is used.
    page: Option<Box<Page>>,
    last_deletion: Sequence,
    used_count: u32,
    live_count: u32,
}

#[derive(Default)]
pub(crate) struct SlotTable {
    summaries: Vec<PageSummary>,
    /// The indexes of the summaries with a free slot.
    open_pages: BTreeSet<u32>,
    live_count: usize,
}

#[inline]
fn split_slot(slot: Slot) -> (usize, usize) {
    (slot as usize / PAGE_SLOT_COUNT, slot as usize % PAGE_SLOT_COUNT)
}

/// There are fewer slots than cell addresses, so the result fits.
fn join_slot(page_index: usize, index: usize) -> Slot {
    (page_index * PAGE_SLOT_COUNT + index) as Slot
}

impl PageSummary {
    fn get_page_mut(&mut self) -> &mut Page {
        self.page.as_mut().expect("a used slot has a page")
    }
}

impl SlotTable {
    pub fn get_live_count(&self) -> usize {
        self.live_count
    }

    #[inline]
    fn find_page(&self, slot: Slot) -> Option<(&Page, usize)> {
        let (page_index, index) = split_slot(slot);
        Some((self.summaries.get(page_index)?.page.as_ref()?, index))
    }

    /// Returns the cell of `slot`, unless the slot is free.
    #[inline]
    pub fn find_address(&self, slot: Slot) -> Option<CellAddress> {
        let (page, index) = self.find_page(slot)?;
        page.used.contains(index).then(|| page.addresses[index])
    }

    /// Returns the cell of `slot` if its current version is a deletion.
    #[inline]
    pub fn find_deleted_address(&self, slot: Slot) -> Option<CellAddress> {
        let (page, index) = self.find_page(slot)?;
        (page.used.contains(index) && !page.live.contains(index)).then(|| page.addresses[index])
    }

    pub fn prefetch_address(&self, slot: Slot) {
        if let Some((page, index)) = self.find_page(slot) {
            prefetch_value(&page.used);
            prefetch_value(&page.addresses[index]);
        }
    }

    pub fn set_address(&mut self, slot: Slot, address: CellAddress) {
        let (page_index, index) = split_slot(slot);
        self.summaries[page_index].get_page_mut().addresses[index] = address;
    }

    /// Returns a live slot for the cell at `address`.
    pub fn allocate_slot(&mut self, address: CellAddress) -> Slot {
        let page_index = self.open_pages.first().map_or(self.summaries.len(), |page_index| *page_index as usize);
        if page_index == self.summaries.len() {
            self.open_pages.insert(page_index as u32);
            self.summaries.push(PageSummary::default());
        }
        let summary = &mut self.summaries[page_index];
        let page = summary.page.get_or_insert_with(|| {
            Box::new(Page { used: SlotSet::default(), live: SlotSet::default(), addresses: [0; PAGE_SLOT_COUNT] })
        });
        let index = SlotSet(page.used.0.map(|word| !word)).find_next(0).expect("an open page has a free slot");
        page.used.toggle(index);
        page.live.toggle(index);
        page.addresses[index] = address;
        summary.used_count += 1;
        summary.live_count += 1;
        self.live_count += 1;
        if summary.used_count as usize == PAGE_SLOT_COUNT {
            self.open_pages.pop_first();
        }
        join_slot(page_index, index)
    }

    /// Records that the change `sequence` deletes the row of the live `slot`.
    pub fn mark_deleted(&mut self, slot: Slot, sequence: Sequence) {
        let (page_index, index) = split_slot(slot);
        let summary = &mut self.summaries[page_index];
        summary.get_page_mut().live.toggle(index);
        summary.last_deletion = summary.last_deletion.max(sequence);
        summary.live_count -= 1;
        self.live_count -= 1;
    }

    /// Records that the deleted `slot` has a row again.
    pub fn mark_live(&mut self, slot: Slot) {
        let (page_index, index) = split_slot(slot);
        let summary = &mut self.summaries[page_index];
        summary.get_page_mut().live.toggle(index);
        summary.live_count += 1;
        self.live_count += 1;
    }

    /// Frees the deleted `slot`.
    pub fn free_slot(&mut self, slot: Slot) {
        let (page_index, index) = split_slot(slot);
        let summary = &mut self.summaries[page_index];
        summary.get_page_mut().used.toggle(index);
        if summary.used_count as usize == PAGE_SLOT_COUNT {
            self.open_pages.insert(page_index as u32);
        }
        summary.used_count -= 1;
        if summary.used_count > 0 {
            return;
        }
        *summary = PageSummary::default();
        while self.summaries.last().is_some_and(|summary| summary.used_count == 0) {
            self.summaries.pop();
            self.open_pages.pop_last();
        }
        if self.summaries.len() < self.summaries.capacity() / 4 {
            self.summaries.shrink_to_fit();
        }
    }

    /// Calls `visit` with the cell of each slot from `start` on that can have a row at `horizon`, and subtracts their
    /// number from `entry_budget`. If that ends first, returns the slot at which to continue.
    #[inline]
    pub fn visit_slots(
        &self,
        start: Slot,
        horizon: Sequence,
        entry_budget: &mut usize,
        mut visit: impl FnMut(CellAddress),
    ) -> Option<Slot> {
        let (first_page_index, first_index) = split_slot(start);
        for (page_index, summary) in self.summaries.iter().enumerate().skip(first_page_index) {
            if (page_index - first_page_index) % SKIPPED_PAGES_PER_ENTRY == SKIPPED_PAGES_PER_ENTRY - 1 {
                let Some(remaining_budget) = entry_budget.checked_sub(1) else { return Some(join_slot(page_index, 0)) };
                *entry_budget = remaining_budget;
            }
            let sees_deleted_rows = summary.last_deletion >= horizon;
            let Some(page) = summary.page.as_ref().filter(|_| sees_deleted_rows || summary.live_count > 0) else {
                continue;
            };
            let slots = if sees_deleted_rows { &page.used } else { &page.live };
            let mut next_index = if page_index == first_page_index { first_index } else { 0 };
            while let Some(index) = slots.find_next(next_index) {
                if *entry_budget == 0 {
                    return Some(join_slot(page_index, index));
                }
                *entry_budget -= 1;
                visit(page.addresses[index]);
                next_index = index + 1;
            }
        }
        None
    }
}
