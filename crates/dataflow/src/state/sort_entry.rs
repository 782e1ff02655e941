//! Sort entries: byte strings that order rows by an `ORDER BY` list and then by their bytes.
//!
//! An entry is the sort key, the row and the length of the sort key. Sort keys are prefix-free, and
//! so are rows of one arity, so the trailing length never decides a comparison.

use tidemark_columnar::Column;
use tidemark_expr::ColumnOrder;
use tidemark_repr::{KeyPacker, RowRef};

/// The last byte of an entry whose sort key length takes the four preceding bytes.
const LONG_KEY_MARKER: u8 = u8::MAX;

/// Encodes sort entries for one order.
pub(crate) struct SortEntryPacker {
    order: Vec<ColumnOrder>,
    packer: KeyPacker,
}

impl SortEntryPacker {
    pub fn new(order: &[ColumnOrder]) -> Self {
        // A repeated column decides nothing, and would be copied into the key again.
        let mut columns = std::collections::BTreeSet::new();
        Self {
            order: order.iter().filter(|item| columns.insert(item.column)).cloned().collect(),
            packer: KeyPacker::new(),
        }
    }

    /// Returns the entry of `row`, which has the values at `index` in `columns`.
    #[inline]
    pub fn pack_entry(&mut self, row: &RowRef, columns: &[&Column], index: usize) -> &[u8] {
        self.packer.clear();
        for order in &self.order {
            let datum = columns[order.column].get_datum(index);
            (self.packer).push_ordered(datum, order.descending, order.nulls_first);
        }
        let key_length = self.packer.as_bytes().len();
        self.packer.push_bytes(row.as_bytes());
        if key_length < usize::from(LONG_KEY_MARKER) {
            self.packer.push_bytes(&[key_length as u8]);
        } else {
            self.packer.push_bytes(&(key_length as u32).to_le_bytes());
            self.packer.push_bytes(&[LONG_KEY_MARKER]);
        }
        self.packer.as_bytes()
    }
}

/// Returns the sort key and the row of an `entry` from [`SortEntryPacker::pack_entry`].
#[inline]
pub(crate) fn split_sort_entry(entry: &[u8]) -> (&[u8], &RowRef) {
    let (body, key_length) = match entry {
        [body @ .., a, b, c, d, LONG_KEY_MARKER] => (body, u32::from_le_bytes([*a, *b, *c, *d]) as usize),
        [body @ .., key_length] => (body, usize::from(*key_length)),
        [] => (entry, 0),
    };
    let (key, row) = body.split_at(key_length);
    (key, RowRef::from_bytes(row))
}

#[cfg(test)]
mod tests {
    use tidemark_repr::{Datum, Row};

    use super::*;

    #[test]
    fn entries_split_at_every_key_length() {
        let mut packer = SortEntryPacker::new(&[ColumnOrder { column: 0, descending: true, nulls_first: false }]);
        for text_length in 0..600 {
            let row = Row::pack([Datum::Text(&"x".repeat(text_length)), Datum::Int(-1)]);
            assert_eq!(
                split_sort_entry(packer.pack_entry(&row, &[&Column::from_iter(row.iter().take(1))], 0)).1,
                &*row
            );
        }
    }
}
