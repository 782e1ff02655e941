//! Superseded versions, in the order in which they were superseded.
//!
//! The record with a change's sequence number is the version that the change ended, so the `begin` of each version leads
//! to the one before. Records expire from the front. A reference to an expired record is recognized by its number, so expiry
//! touches only the records that are marked for cleanup.

use std::collections::VecDeque;
use std::ops::Range;

use tidemark_repr::Timestamp;
use tidemark_repr::memory::{MemoryAccount, MemoryKind};

use crate::chain_shortcuts::{ChainShortcuts, ForwardLinks};
use crate::version::{MAX_SEQUENCE, Sequence, Version};
use crate::version_page::{PAGE_RECORD_COUNT, VersionPage};

/// A page starts with the size of its predecessor, up to this one.
const MAX_INITIAL_PAGE_BYTES: usize = 64 << 10;

struct Page {
    records: VersionPage,
    /// The records whose expiry may free a slot or an item of an ordered index.
    cleanup_mask: u128,
    forward_links: ForwardLinks,
}

pub(crate) struct UndoLog {
    pub memory: MemoryAccount,
    pub shortcuts: ChainShortcuts,
    /// All but the last are full.
    pages: VecDeque<Page>,
    /// The number of the first page's first record.
    first_page_start: Sequence,
    live: Range<Sequence>,
    /// The timestamps of the recent writes, each with its first change.
    write_times: VecDeque<(Timestamp, Sequence)>,
}

impl UndoLog {
    pub fn new() -> Self {
        Self {
            memory: MemoryAccount::new(MemoryKind::History),
            shortcuts: ChainShortcuts::default(),
            pages: VecDeque::new(),
            first_page_start: 1,
            live: 1..1,
            write_times: VecDeque::new(),
        }
    }

    #[inline]
    pub fn get_live_range(&self) -> Range<Sequence> {
        self.live.clone()
    }

    /// Gives the following changes `timestamp`.
    #[inline]
    pub fn begin_write(&mut self, timestamp: Timestamp) {
        if let Some(page) = self.pages.back() {
            page.records.prefetch_end();
        }
        if self.write_times.back().is_none_or(|(latest, _)| *latest < timestamp) {
            let _scope = self.memory.enter();
            self.write_times.push_back((timestamp, self.live.end));
        }
    }

    /// Returns the number of the first change after `timestamp`, which is not below the last [`Self::forget_times`].
    #[inline]
    pub fn find_horizon(&self, timestamp: Timestamp) -> Sequence {
        // Most reads are at most a few writes old.
        let index = match self.write_times.iter().rev().take(4).position(|(time, _)| *time <= timestamp) {
            Some(later_count) => self.write_times.len() - later_count,
            None => self.write_times.partition_point(|(time, _)| *time <= timestamp),
        };
        self.write_times.get(index).map_or(self.live.end, |(_, sequence)| *sequence)
    }

    /// Returns the timestamp of the change `sequence`, unless it is forgotten.
    pub fn find_time(&self, sequence: Sequence) -> Option<Timestamp> {
        let write_count = self.write_times.partition_point(|(_, first)| *first <= sequence);
        Some(self.write_times[write_count.checked_sub(1)?].0)
    }

    /// Forgets the timestamps of the writes through `timestamp`.
    pub fn forget_times(&mut self, timestamp: Timestamp) {
        let write_count = self.write_times.iter().take_while(|(time, _)| *time <= timestamp).count();
        self.write_times.drain(..write_count);
        release_capacity(&mut self.write_times);
    }

    #[inline]
    fn locate_record(&self, sequence: Sequence) -> (usize, usize) {
        let offset = (sequence - self.first_page_start) as usize;
        (offset / PAGE_RECORD_COUNT, offset % PAGE_RECORD_COUNT)
    }

    /// Returns the encoding of the live record `sequence`.
    #[inline]
    pub fn get_record(&self, sequence: Sequence) -> &[u8] {
        let (page_index, index) = self.locate_record(sequence);
        self.pages[page_index].records.get_record(index)
    }

    /// Returns the version that the change `sequence` ended, unless it has expired.
    #[inline]
    pub fn find_version(&self, sequence: Sequence) -> Option<Version<'_>> {
        self.live.contains(&sequence).then(|| Version::decode(self.get_record(sequence)))
    }

    /// Returns the links of the page of the live record `sequence`, and the record's index among them.
    pub fn get_forward_links(&self, sequence: Sequence) -> (&ForwardLinks, usize) {
        let (page_index, index) = self.locate_record(sequence);
        (&self.pages[page_index].forward_links, index)
    }

    /// Saves the encoded version `record`, and returns the number of the change that ends it.
    #[inline]
    pub fn push_record(&mut self, record: &[u8]) -> Sequence {
        if self.pages.back().is_none_or(|page| page.records.is_full()) {
            self.push_page();
        }
        self.pages.back_mut().expect("a page has room").records.push_record(record);
        self.live.end += 1;
        self.live.end - 1
    }

    #[cold]
    fn push_page(&mut self) {
        let page_end = self.live.end + PAGE_RECORD_COUNT as Sequence;
        assert!(page_end < MAX_SEQUENCE, "a partition has had {MAX_SEQUENCE} changes; a restart resets their numbers");
        let _scope = self.memory.enter();
        let byte_count = self.pages.back().map_or(0, |page| page.records.get_used_bytes() * 9 / 8);
        let records = VersionPage::with_capacity(byte_count.min(MAX_INITIAL_PAGE_BYTES));
        self.pages.push_back(Page { records, cleanup_mask: 0, forward_links: ForwardLinks::default() });
    }

    pub fn mark_for_cleanup(&mut self, sequence: Sequence) {
        let (page_index, index) = self.locate_record(sequence);
        self.pages[page_index].cleanup_mask |= 1 << index;
    }

    /// Returns the live records of the first page that are below `end`.
    pub fn get_first_records(&self, end: Sequence) -> Range<Sequence> {
        self.live.start..end.min(self.first_page_start + PAGE_RECORD_COUNT as Sequence)
    }

    /// Iterates over the marked versions among `records`, which are not empty and come from [`Self::get_first_records`].
    pub fn iter_marked_versions(&self, records: &Range<Sequence>) -> impl Iterator<Item = Version<'_>> + use<'_> {
        let page = &self.pages[0];
        let [start_bit, end_bit] = [records.start, records.end].map(|sequence| 1 << (sequence - self.first_page_start));
        let mut mask: u128 = page.cleanup_mask & (end_bit - start_bit);
        std::iter::from_fn(move || {
            let index = (mask != 0).then(|| mask.trailing_zeros() as usize)?;
            mask &= mask - 1;
            Some(Version::decode(page.records.get_record(index)))
        })
    }

    /// Expires `records`, which come from [`Self::get_first_records`].
    pub fn expire_records(&mut self, records: Range<Sequence>) {
        self.live.start = records.end;
        if self.live.is_empty() || records.end == self.first_page_start + PAGE_RECORD_COUNT as Sequence {
            self.first_page_start = records.end;
            self.pages.pop_front();
            release_capacity(&mut self.pages);
        } else {
            let _scope = self.memory.enter();
            self.pages[0].records.discard_records_before((records.end - self.first_page_start) as usize);
        }
        if self.live.is_empty() {
            self.shortcuts = ChainShortcuts::default();
        }
    }
}

/// Shrinks a queue that is less than a quarter full. Half stays free, so that a varying length causes few copies.
pub(crate) fn release_capacity<T>(queue: &mut VecDeque<T>) {
    if queue.len() * 4 < queue.capacity() {
        queue.shrink_to(2 * queue.len());
    }
}
