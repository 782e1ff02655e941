//! Writes a sorted file from entries in any order, in bounded memory.

use std::io;
use std::sync::Arc;

use super::block::BlockBuilder;
use super::{Entry, FileFactory, FileWriter, SortedFile};

/// This many temporary files of one level are merged into one of the next.
const MERGED_FILE_COUNT: usize = 64;
const MAX_BUFFER_BYTES: usize = 1 << 30;

/// The first bytes of a key, which decide most comparisons, and the index of its entry.
type SortItem = (u64, u32, u32);

pub(crate) struct Sorter<'a> {
    factory: &'a dyn FileFactory,
    has_filters: bool,
    buffer: BlockBuilder,
    buffer_limit_bytes: usize,
    /// The temporary files of each level.
    levels: Vec<Vec<Arc<SortedFile>>>,
}

impl<'a> Sorter<'a> {
    pub fn new(factory: &'a dyn FileFactory, has_filters: bool) -> Self {
        let buffer_limit_bytes = factory.get_sort_buffer_bytes().min(MAX_BUFFER_BYTES);
        Self { factory, has_filters, buffer: BlockBuilder::default(), buffer_limit_bytes, levels: Vec::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.buffer.get_entry_count() == 0
    }

    /// Adds `entry`, unless an earlier one has the same key.
    pub fn push_entry(&mut self, entry: Entry<'_>) -> io::Result<()> {
        if self.buffer.get_byte_size() + self.buffer.get_entry_count() * size_of::<SortItem>() > self.buffer_limit_bytes
        {
            let file = self.write_buffer(false)?;
            self.add_temporary_file(0, file)?;
        }
        self.buffer.push_entry(entry);
        Ok(())
    }

    fn add_temporary_file(&mut self, level: usize, file: Arc<SortedFile>) -> io::Result<()> {
        self.levels.resize(self.levels.len().max(level + 1), Vec::new());
        self.levels[level].push(file);
        if self.levels[level].len() < MERGED_FILE_COUNT {
            return Ok(());
        }
        let files = std::mem::take(&mut self.levels[level]);
        let merged = self.merge_files(files, false)?;
        self.add_temporary_file(level + 1, merged)
    }

    fn merge_files(&self, files: Vec<Arc<SortedFile>>, has_filters: bool) -> io::Result<Arc<SortedFile>> {
        let mut writer = FileWriter::create(self.factory, has_filters)?;
        writer.push_merged_files(files, true)?;
        writer.finish_file()
    }

    fn write_buffer(&mut self, has_filters: bool) -> io::Result<Arc<SortedFile>> {
        let buffer = std::mem::take(&mut self.buffer);
        let get_key = |item: &SortItem| buffer.get_entry(item.2 as usize).0;
        let create_item = |index: usize| {
            let (key, mut bytes) = (buffer.get_entry(index).0, [0; size_of::<u128>()]);
            bytes.iter_mut().zip(key).for_each(|(target, byte)| *target = *byte);
            let prefix = u128::from_be_bytes(bytes);
            ((prefix >> 64) as u64, (prefix >> 32) as u32, index as u32)
        };
        let compare_keys = |left: &SortItem, right: &SortItem| {
            (left.0, left.1).cmp(&(right.0, right.1)).then_with(|| get_key(left).cmp(get_key(right)))
        };
        let mut items = Vec::from_iter((0..buffer.get_entry_count()).map(create_item));
        items.sort_unstable_by(|left, right| compare_keys(left, right).then(left.2.cmp(&right.2)));
        items.dedup_by(|later, earlier| compare_keys(later, earlier).is_eq());
        let mut writer = FileWriter::create(self.factory, has_filters)?;
        items.iter().try_for_each(|item| writer.push_entry(buffer.get_entry(item.2 as usize)))?;
        writer.finish_file()
    }

    pub fn finish_file(mut self) -> io::Result<Arc<SortedFile>> {
        if self.levels.is_empty() {
            return self.write_buffer(self.has_filters);
        }
        let last_file = self.write_buffer(false)?;
        let files = self.levels.drain(..).rev().flatten().chain([last_file]).collect();
        self.merge_files(files, self.has_filters)
    }
}
