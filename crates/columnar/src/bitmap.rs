//! Sets of row indexes.

use crate::Selection;

/// A set of row indexes, with one bit for each up to the greatest. An empty set needs no memory.
#[derive(Clone, Debug, Default)]
pub struct Bitmap {
    /// The last word is not zero.
    words: Vec<u64>,
}

impl Bitmap {
    /// Returns whether the set is empty, in constant time.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.words.is_empty()
    }

    /// Returns whether `row` is in the set.
    #[inline]
    pub fn contains(&self, row: usize) -> bool {
        self.words.get(row / 64).is_some_and(|word| word >> (row % 64) & 1 == 1)
    }

    /// Calls `visitor` with each position in `selection` whose row is in the set. An empty set takes constant time.
    #[inline]
    pub fn visit_selected(&self, selection: Selection<'_>, mut visitor: impl FnMut(usize)) {
        if !self.is_empty() {
            let members = selection.iter().enumerate().filter(|(_, row)| self.contains(*row));
            members.for_each(|(position, _)| visitor(position));
        }
    }

    #[inline]
    pub(crate) fn insert(&mut self, row: usize) {
        if self.words.len() <= row / 64 {
            self.words.resize(row / 64 + 1, 0);
        }
        self.words[row / 64] |= 1 << (row % 64);
    }

    #[inline]
    pub(crate) fn clear(&mut self) {
        self.words.clear();
    }

    pub(crate) fn get_heap_size(&self) -> usize {
        self.words.capacity() * size_of::<u64>()
    }
}
