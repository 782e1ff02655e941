//! Superseded versions, in the order in which they were superseded.
//!
//! Records are addressed by sequence number and expire from the front. A reference to an expired record
//! is recognized by its number, so expiry reads the log sequentially and touches no entry.

use std::collections::VecDeque;
use std::ops::Range;

use tidemark_repr::{Diff, RowRef, Timestamp, prefetch_end};

use crate::entry::{Entry, Slot};

const PAGE_RECORD_COUNT: u64 = 128;

/// The number of a record. Zero is never used, so it means "none".
pub(crate) type Sequence = u64;

/// The row of `slot` had multiplicity `count`, possibly zero, during `[begin, end)`.
#[derive(Clone)]
pub(crate) struct UndoRecord {
    pub begin: Timestamp,
    pub end: Timestamp,
    pub count: Diff,
    pub previous: Sequence,
    pub slot: Slot,
    /// Whether the next version has multiplicity zero, so that the slot may be freed after this record.
    pub is_deletion: bool,
    row_bytes: Range<usize>,
}

#[derive(Default)]
struct Page {
    records: Vec<UndoRecord>,
    bytes: Vec<u8>,
}

pub(crate) struct UndoLog {
    /// The first page starts at a multiple of the page size, at or before `live.start`.
    pages: VecDeque<Page>,
    /// An expired page, whose allocations the next page uses.
    spare_page: Option<Page>,
    live: Range<Sequence>,
    byte_count: usize,
}

impl Default for UndoLog {
    fn default() -> Self {
        Self { pages: VecDeque::new(), spare_page: None, live: PAGE_RECORD_COUNT..PAGE_RECORD_COUNT, byte_count: 0 }
    }
}

impl UndoLog {
    /// A larger buffer is freed instead of reused.
    const MAX_SPARE_BYTES: usize = 64 << 10;

    pub fn get_live_range(&self) -> Range<Sequence> {
        self.live.clone()
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    #[inline]
    fn locate_record(&self, sequence: Sequence) -> (usize, usize) {
        let page_index = sequence / PAGE_RECORD_COUNT - self.live.start / PAGE_RECORD_COUNT;
        (page_index as usize, (sequence % PAGE_RECORD_COUNT) as usize)
    }

    /// Returns the record `sequence` and its row, unless it has expired.
    #[inline]
    pub fn get_record(&self, sequence: Sequence) -> Option<(&UndoRecord, &RowRef)> {
        if !self.live.contains(&sequence) {
            return None;
        }
        let (page_index, position) = self.locate_record(sequence);
        let page = &self.pages[page_index];
        let record = &page.records[position];
        Some((record, RowRef::from_bytes(&page.bytes[record.row_bytes.clone()])))
    }

    /// Iterates from the record `sequence` back through the earlier versions of its entry.
    pub fn iter_chain(&self, sequence: Sequence) -> impl Iterator<Item = (&UndoRecord, &RowRef)> {
        std::iter::successors(self.get_record(sequence), |(record, _)| self.get_record(record.previous))
    }

    /// Starts loading the memory that the next record is written to.
    pub fn prefetch_end(&self) {
        if let Some(page) = self.pages.back() {
            prefetch_end(&page.records);
            prefetch_end(&page.bytes);
        }
    }

    /// Saves the current version of `entry`, which ends at `end`.
    pub fn push_version(&mut self, slot: Slot, entry: &Entry, end: Timestamp) -> Sequence {
        let (page_index, _) = self.locate_record(self.live.end);
        if page_index == self.pages.len() {
            let page = self.spare_page.take().unwrap_or_else(|| Page {
                records: Vec::with_capacity(PAGE_RECORD_COUNT as usize),
                bytes: Vec::with_capacity(
                    self.pages.back().map_or(0, |page| page.bytes.len() * 9 / 8).min(Self::MAX_SPARE_BYTES),
                ),
            });
            self.pages.push_back(page);
        }
        let Page { records, bytes } = &mut self.pages[page_index];
        let start = bytes.len();
        if entry.count != 0 {
            bytes.extend_from_slice(entry.get_row().as_bytes());
        }
        let Entry { begin, count, previous, .. } = *entry;
        records.push(UndoRecord {
            begin,
            end,
            count,
            previous,
            slot,
            is_deletion: false,
            row_bytes: start..bytes.len(),
        });
        self.byte_count += size_of::<UndoRecord>() + bytes.len() - start;
        self.live.end += 1;
        self.live.end - 1
    }

    pub fn mark_deletion(&mut self, sequence: Sequence) {
        let (page_index, position) = self.locate_record(sequence);
        self.pages[page_index].records[position].is_deletion = true;
    }

    /// Expires the first record, which must exist.
    pub fn expire_first(&mut self) {
        let page = &mut self.pages[0];
        self.byte_count -=
            size_of::<UndoRecord>() + page.records[(self.live.start % PAGE_RECORD_COUNT) as usize].row_bytes.len();
        self.live.start += 1;
        let is_page_expired = self.live.start.is_multiple_of(PAGE_RECORD_COUNT);
        if is_page_expired || self.live.is_empty() {
            page.bytes.clear();
            page.bytes.shrink_to(Self::MAX_SPARE_BYTES);
        }
        if is_page_expired {
            page.records.clear();
            self.spare_page = self.pages.pop_front();
        }
    }
}
