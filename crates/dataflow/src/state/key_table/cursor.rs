//! Visits a table in the order of its hashes, which no insertion, removal, resize or compaction changes.

use tidemark_columnar::Column;

use super::{EntryId, KeyTable, shorten_hash};

/// Divides all possible keys into classes by the low bits of their hashes, and has passed the lowest classes.
pub(crate) struct HashCursor {
    /// A power of two.
    class_count: usize,
    passed_count: usize,
}

impl HashCursor {
    pub fn is_exhausted(&self) -> bool {
        self.passed_count == self.class_count
    }

    fn get_class(&self, hash: u32) -> usize {
        hash as usize & (self.class_count - 1)
    }
}

impl<V: Default, C: Clone> KeyTable<V, C> {
    /// Returns a cursor with less than one entry per class at present.
    pub fn create_cursor(&self) -> HashCursor {
        HashCursor { class_count: self.buckets.len(), passed_count: 0 }
    }

    /// Returns whether `cursor` has passed each of the `row_count` keys in `columns`, which need not have entries.
    pub fn test_passed_keys(&mut self, cursor: &HashCursor, columns: &[&Column], row_count: usize) -> Vec<bool> {
        let hashes = self.hasher.hash_columns(columns, row_count).into_iter();
        hashes.map(|hash| cursor.get_class(shorten_hash(hash)) < cursor.passed_count).collect()
    }

    /// Moves `cursor` over up to `class_count` classes, and returns their entries, which it prefetches.
    pub fn advance_cursor(&self, cursor: &mut HashCursor, class_count: usize) -> Vec<EntryId> {
        let classes = cursor.passed_count..cursor.class_count.min(cursor.passed_count + class_count);
        let (period, mut entries) = (self.buckets.len().max(cursor.class_count), Vec::with_capacity(classes.len()));
        // In a table that has grown, a class has several home positions.
        for start in (classes.start..period).step_by(cursor.class_count) {
            for offset in 0..self.buckets.len() {
                let bucket = self.buckets[self.wrap_position(start + offset)];
                if bucket.is_empty() && offset >= classes.len() {
                    break;
                } else if !bucket.is_empty()
                    && (bucket.hash as usize & (period - 1)).wrapping_sub(start) < classes.len()
                {
                    self.prefetch_entry(bucket);
                    entries.push(bucket);
                }
            }
        }
        cursor.passed_count = classes.end;
        entries
    }

    /// Makes room for `entry_count` entries in all.
    pub fn reserve_entries(&mut self, entry_count: usize) {
        if entry_count * 2 > self.buckets.len() {
            self.resize_buckets(entry_count);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use tidemark_repr::Datum;

    use super::*;

    #[test]
    fn a_cursor_returns_exactly_the_keys_that_it_passes_while_the_table_grows_and_shrinks() {
        let column = Column::from_iter((0..20_000).map(Datum::Int));
        let mut table = KeyTable::<bool>::new(Vec::new());
        let keep_keys = |table: &mut KeyTable<bool>, key_count: usize| {
            let entries = table.find_or_insert_keys(&[&column], column.len()).entries;
            entries.iter().enumerate().for_each(|(key, entry)| table.get_slot_mut(*entry).value = key < key_count);
            table.remove_unused(&entries, |is_kept| !is_kept);
            table.compact_if_sparse();
        };
        keep_keys(&mut table, 1000);
        let mut cursor = table.create_cursor();
        for key_count in [1000, 20_000, 3, 0, 4000, 100].repeat(2) {
            keep_keys(&mut table, key_count);
            let was_passed = table.test_passed_keys(&cursor, &[&column], column.len());
            let entries = table.advance_cursor(&mut cursor, 171);
            let is_passed = table.test_passed_keys(&cursor, &[&column], column.len());
            let expected = BTreeSet::from_iter((0..key_count).filter(|key| is_passed[*key] && !was_passed[*key]));
            let keys = entries.iter().map(|entry| table.get_slot(*entry).key.get_datum(0).as_int().unwrap() as usize);
            assert_eq!((entries.len(), keys.collect()), (expected.len(), expected));
        }
        assert!(cursor.is_exhausted());
    }
}
