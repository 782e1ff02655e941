//! A position in a sorted file. It keeps its last blocks, so nearby keys share their reads.

use std::io;
use std::sync::Arc;

use sbbf_rs_safe::Filter;
use xxhash_rust::xxh3::xxh3_64;

use super::block::Block;
use super::{Entry, SortedFile, decode_integers, read_frame};

/// A decoded frame, and its offset.
type Cached<T> = Option<(u64, T)>;

pub(crate) struct FileCursor {
    file: Arc<SortedFile>,
    /// The indexes in the root, the index block and the data block; `None` beyond either end.
    position: Option<[usize; 3]>,
    /// The index block and the data block.
    blocks: [Cached<Block>; 2],
    filter: Cached<Filter>,
}

const DATA_LEVEL: usize = 2;

impl FileCursor {
    pub fn new(file: Arc<SortedFile>) -> Self {
        Self { file, position: None, blocks: [None, None], filter: None }
    }

    #[inline]
    fn get_block(&self, level: usize) -> &Block {
        match level {
            0 => &self.file.root,
            _ => &self.blocks[level - 1].as_ref().expect("the block of the level is loaded").1,
        }
    }

    /// Loads the block that the entry `index` of `level` refers to.
    fn load_child(&mut self, level: usize, index: usize) -> io::Result<()> {
        let offsets = self.get_block(level).get_entry(index).1.and_then(|value| value.last_chunk::<16>());
        let [start, end] = offsets.and_then(|bytes| decode_integers(bytes)).expect("an index entry has offsets");
        if self.blocks[level].as_ref().is_none_or(|(offset, _)| *offset != start) {
            self.blocks[level] = Some((start, read_frame(&*self.file.file, start..end, Block::from_bytes)?));
        }
        Ok(())
    }

    /// Moves to the entry below `position[level]` that `choose_index` selects in each block.
    fn descend_from(
        &mut self,
        mut position: [usize; 3],
        level: usize,
        choose_index: impl Fn(&Block) -> usize,
    ) -> io::Result<()> {
        self.position = None;
        for level in level..DATA_LEVEL {
            self.load_child(level, position[level])?;
            position[level + 1] = choose_index(self.get_block(level + 1));
        }
        self.position = Some(position);
        Ok(())
    }

    /// Moves to the first entry at or above `bound`, or if `is_descending` to the last one below it.
    pub fn seek_bound(&mut self, bound: &[u8], is_descending: bool) -> io::Result<()> {
        self.position = None;
        let segment = self.file.root.count_entries_below(bound);
        if segment < self.file.root.entry_count {
            self.descend_from([segment, 0, 0], 0, |block| block.count_entries_below(bound))?;
            if is_descending {
                self.skip_entry(true)?;
            }
        } else if is_descending && segment > 0 {
            self.descend_from([segment - 1, 0, 0], 0, |block| block.entry_count - 1)?;
        }
        Ok(())
    }

    #[inline]
    pub fn get_entry(&self) -> Option<Entry<'_>> {
        self.position.map(|position| self.get_block(DATA_LEVEL).get_entry(position[DATA_LEVEL]))
    }

    /// Moves to the next entry, or if `is_descending` to the previous one.
    #[inline]
    pub fn skip_entry(&mut self, is_descending: bool) -> io::Result<()> {
        let Some(mut position) = self.position.take() else { return Ok(()) };
        for level in (0..=DATA_LEVEL).rev() {
            position[level] = position[level].wrapping_add_signed(if is_descending { -1 } else { 1 });
            if position[level] < self.get_block(level).entry_count {
                return self.descend_from(
                    position,
                    level,
                    |block| if is_descending { block.entry_count - 1 } else { 0 },
                );
            }
        }
        Ok(())
    }

    /// Returns whether the file, which must have filters, has an entry for `key`. If so, the cursor is at it.
    pub fn seek_key(&mut self, key: &[u8]) -> io::Result<bool> {
        let (root, segment) = (&self.file.root, self.file.root.count_entries_below(key));
        if segment == root.entry_count {
            return Ok(false);
        }
        let [start, end, _] = root.get_entry(segment).1.and_then(decode_integers).expect("a segment has offsets");
        if self.filter.as_ref().is_none_or(|(offset, _)| *offset != start) {
            self.filter = Some((start, read_frame(&*self.file.file, start..end, |bytes| Filter::from_bytes(&bytes))?));
        }
        if !self.filter.as_ref().is_some_and(|(_, filter)| filter.contains_hash(xxh3_64(key))) {
            return Ok(false);
        }
        self.descend_from([segment, 0, 0], 0, |block| block.count_entries_below(key))?;
        Ok(self.get_entry().is_some_and(|(found_key, _)| found_key == key))
    }
}
