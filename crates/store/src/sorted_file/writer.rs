//! Writes a sorted file in one pass.

use std::io::{self, BufWriter, Write};
use std::sync::Arc;

use sbbf_rs_safe::Filter;
use xxhash_rust::xxh3::xxh3_64;

use super::block::BlockBuilder;
use super::{Entry, FileFactory, MergeCursor, NewFile, SortedFile, VERSION, compute_checksum, encode_integers};

const BLOCK_BYTES: usize = 4 << 10;
/// With rows of 80 bytes, a filter then has 2 KiB and the root 0.02 bytes per row.
const SEGMENT_BLOCK_COUNT: usize = 32;
/// Very long keys end a segment earlier.
const MAX_INDEX_BLOCK_BYTES: usize = 4 << 20;
/// About one absent key in 200 passes.
const FILTER_BITS_PER_KEY: usize = 12;
const OUTPUT_BUFFER_BYTES: usize = 128 << 10;

struct FrameWriter {
    output: BufWriter<Box<dyn NewFile>>,
    offset: u64,
}

impl FrameWriter {
    fn write_frame(&mut self, bytes: &[u8], may_compress: bool) -> io::Result<()> {
        let compressed = may_compress.then(|| lz4_flex::block::compress_prepend_size(bytes));
        let compressed = compressed.filter(|compressed| compressed.len() < bytes.len() / 8 * 7);
        let is_compressed = compressed.is_some();
        let mut frame = compressed.unwrap_or_else(|| bytes.to_vec());
        frame.push(is_compressed.into());
        frame.extend(compute_checksum(self.offset, &frame));
        self.offset += frame.len() as u64;
        self.output.write_all(&frame)
    }
}

pub(crate) struct FileWriter {
    frames: FrameWriter,
    data_block: BlockBuilder,
    index_block: BlockBuilder,
    root: BlockBuilder,
    /// The hashes of the segment's keys, if the file has filters.
    key_hashes: Option<Vec<u64>>,
    entry_count: u64,
    value_bytes: u64,
}

impl FileWriter {
    pub fn create(factory: &dyn FileFactory, has_filters: bool) -> io::Result<Self> {
        let output = BufWriter::with_capacity(OUTPUT_BUFFER_BYTES, factory.create_file()?);
        let (data_block, index_block, root) = Default::default();
        let (frames, key_hashes) = (FrameWriter { output, offset: 0 }, has_filters.then(Vec::new));
        Ok(Self { frames, data_block, index_block, root, key_hashes, entry_count: 0, value_bytes: 0 })
    }

    /// Appends `entry`, whose key must be above all earlier ones.
    pub fn push_entry(&mut self, entry @ (key, value): Entry<'_>) -> io::Result<()> {
        assert!(self.data_block.get_last_key() < Some(key), "the keys of a sorted file must ascend");
        if self.data_block.get_byte_size() >= BLOCK_BYTES {
            self.finish_data_block()?;
        }
        self.data_block.push_entry(entry);
        self.key_hashes.iter_mut().for_each(|hashes| hashes.push(xxh3_64(key)));
        self.entry_count += 1;
        self.value_bytes += value.map_or(0, <[u8]>::len) as u64;
        Ok(())
    }

    /// Appends the entry of each key from the first of `files` that has one.
    pub fn push_merged_files(&mut self, files: Vec<Arc<SortedFile>>, keeps_tombstones: bool) -> io::Result<()> {
        let mut cursor = MergeCursor::new(files, false);
        cursor.seek_bound(&[])?;
        while let Some((_, entry)) = cursor.get_entry() {
            if keeps_tombstones || entry.1.is_some() {
                self.push_entry(entry)?;
            }
            cursor.skip_entry()?;
        }
        Ok(())
    }

    fn finish_data_block(&mut self) -> io::Result<()> {
        let Some(last_key) = self.data_block.get_last_key().map(<[u8]>::to_vec) else { return Ok(()) };
        let start = self.frames.offset;
        self.data_block.finish_block(|bytes| self.frames.write_frame(bytes, true))?;
        self.index_block.push_entry((&last_key, Some(&encode_integers([start, self.frames.offset]))));
        if self.index_block.get_entry_count() == SEGMENT_BLOCK_COUNT
            || self.index_block.get_byte_size() >= MAX_INDEX_BLOCK_BYTES
        {
            self.finish_segment()?;
        }
        Ok(())
    }

    fn finish_segment(&mut self) -> io::Result<()> {
        let Some(last_key) = self.index_block.get_last_key().map(<[u8]>::to_vec) else { return Ok(()) };
        let filter_offset = self.frames.offset;
        if let Some(hashes) = &mut self.key_hashes {
            let mut filter = Filter::new(FILTER_BITS_PER_KEY, hashes.len());
            hashes.drain(..).for_each(|hash| _ = filter.insert_hash(hash));
            self.frames.write_frame(filter.as_bytes(), false)?;
        }
        let index_offset = self.frames.offset;
        self.index_block.finish_block(|bytes| self.frames.write_frame(bytes, false))?;
        self.root.push_entry((&last_key, Some(&encode_integers([filter_offset, index_offset, self.frames.offset]))));
        Ok(())
    }

    /// Makes the file durable, and opens it.
    pub fn finish_file(mut self) -> io::Result<Arc<SortedFile>> {
        self.finish_data_block()?;
        self.finish_segment()?;
        let root_offset = self.frames.offset;
        self.root.finish_block(|bytes| self.frames.write_frame(bytes, false))?;
        self.frames.write_frame(&encode_integers([VERSION, root_offset, self.entry_count, self.value_bytes]), false)?;
        SortedFile::open(self.frames.output.into_inner()?.finish_file()?)
    }
}
