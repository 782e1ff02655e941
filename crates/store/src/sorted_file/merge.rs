//! Reads several sorted files as one, in which each key has the entry of the first file that has it.

use std::io;
use std::sync::Arc;

use super::{Entry, FileCursor, SortedFile};

pub(crate) struct MergeCursor {
    cursors: Vec<FileCursor>,
    /// The indexes of the cursors that have an entry. The last one comes first.
    order: Vec<usize>,
    is_descending: bool,
}

impl MergeCursor {
    /// Creates a cursor without a position.
    pub fn new(files: Vec<Arc<SortedFile>>, is_descending: bool) -> Self {
        Self { cursors: files.into_iter().map(FileCursor::new).collect(), order: Vec::new(), is_descending }
    }

    /// See [`FileCursor::seek_bound`].
    pub fn seek_bound(&mut self, bound: &[u8]) -> io::Result<()> {
        self.seek_bounds(|_| bound)
    }

    /// Like [`Self::seek_bound`], with a bound for each index of a file.
    pub fn seek_bounds<'a>(&mut self, get_bound: impl Fn(usize) -> &'a [u8]) -> io::Result<()> {
        self.order.clear();
        for index in 0..self.cursors.len() {
            self.cursors[index].seek_bound(get_bound(index), self.is_descending)?;
            self.insert_cursor(index);
        }
        Ok(())
    }

    #[inline]
    fn get_key(&self, index: usize) -> Option<&[u8]> {
        self.cursors[index].get_entry().map(|(key, _)| key)
    }

    #[inline]
    fn insert_cursor(&mut self, index: usize) {
        let key @ Some(_) = self.get_key(index) else { return };
        let comes_later = |other: &usize| {
            let ordering = self.get_key(*other).cmp(&key);
            if self.is_descending { ordering.reverse() } else { ordering }.then(other.cmp(&index)).is_gt()
        };
        // The files of ascending insertions do not overlap.
        let stays_first = self.order.last().is_none_or(comes_later);
        let position = if stays_first { self.order.len() } else { self.order.partition_point(comes_later) };
        self.order.insert(position, index);
    }

    /// Returns the current entry, and the index of its file.
    #[inline]
    pub fn get_entry(&self) -> Option<(usize, Entry<'_>)> {
        let index = *self.order.last()?;
        Some((index, self.cursors[index].get_entry()?))
    }

    /// Moves to the next key.
    pub fn skip_entry(&mut self) -> io::Result<()> {
        let Some(current) = self.order.pop() else { return Ok(()) };
        while let Some(&index) = self.order.last().filter(|index| self.get_key(**index) == self.get_key(current)) {
            self.order.pop();
            self.advance_cursor(index)?;
        }
        self.advance_cursor(current)
    }

    #[inline]
    fn advance_cursor(&mut self, index: usize) -> io::Result<()> {
        self.cursors[index].skip_entry(self.is_descending).map(|()| self.insert_cursor(index))
    }
}
