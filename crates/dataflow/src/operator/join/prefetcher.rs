//! Loads the stored rows of a join some updates ahead.
//!
//! A prefetch waits while the processor's page walkers are busy. Between the updates, that time overlaps with their work.

use tidemark_columnar::PackedRows;

use super::Join;
use crate::operator::keyed::Table;
use crate::state::EntryId;

/// The number of updates between the load of a bucket and that of its entries, and between that and their use.
const DISTANCE: usize = 8;

pub(super) struct RowPrefetcher<'a> {
    entries: &'a [EntryId],
    payloads: &'a PackedRows,
    side: usize,
    next_index: usize,
    /// The bucket of each of the last updates.
    bucket_indexes: [usize; DISTANCE],
}

impl<'a> RowPrefetcher<'a> {
    /// Starts the loads for the first updates of `side`, which have `payloads` and the keys of `entries`.
    pub fn new(entries: &'a [EntryId], payloads: &'a PackedRows, side: usize, table: &Table<Join>) -> Self {
        let mut prefetcher = Self { entries, payloads, side, next_index: 0, bucket_indexes: [0; DISTANCE] };
        (0..2 * DISTANCE).for_each(|_| prefetcher.advance(table));
        prefetcher
    }

    /// Must be called once before each update.
    #[inline(always)]
    pub fn advance(&mut self, table: &Table<Join>) {
        let bucket_index = &mut self.bucket_indexes[self.next_index % DISTANCE];
        if let Some(entry) = self.entries.get(self.next_index.wrapping_sub(DISTANCE)) {
            table.get_slot(*entry).value[self.side].prefetch_bucket_entries(*bucket_index);
        }
        if let Some(entry) = self.entries.get(self.next_index) {
            let sides = &table.get_slot(*entry).value;
            *bucket_index = sides[self.side].prefetch_row(self.payloads.get_row(self.next_index));
            sides[1 - self.side].prefetch_all_rows();
        }
        self.next_index += 1;
    }
}
