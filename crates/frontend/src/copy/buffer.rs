//! The received input of `COPY FROM`. It is kept until the commit, because a conflict repeats the statement.

use std::borrow::Cow;

use tidemark_protocol::write::{Extent, SpillFile, get_write_buffer_bytes};
use tidemark_repr::SqlResult;
use tidemark_repr::memory::MemoryReservation;

/// Input in blocks of about `--write-buffer-bytes`, of which only the last is in memory.
#[derive(Default)]
pub struct InputBuffer {
    file: SpillFile,
    spilled_blocks: Vec<Extent>,
    last_block: Vec<u8>,
    byte_count: usize,
    memory: MemoryReservation,
}

impl InputBuffer {
    /// Returns the size of the input.
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// Appends `bytes`.
    pub fn append_bytes(&mut self, bytes: &[u8]) -> SqlResult<()> {
        let block_bytes = get_write_buffer_bytes();
        for bytes in bytes.chunks(block_bytes) {
            if self.last_block.len() >= block_bytes {
                self.spilled_blocks.push(self.file.append_bytes(&self.last_block)?);
                self.last_block.clear();
            }
            // The decoded rows will take about as much again.
            self.memory.grow_to(2 * (self.last_block.len() + bytes.len()))?;
            self.last_block.extend_from_slice(bytes);
            self.byte_count += bytes.len();
        }
        Ok(())
    }

    /// Reads the blocks, of which there is at least one. Each comes with whether it is the last.
    pub fn read_blocks(&self) -> impl ExactSizeIterator<Item = SqlResult<(Cow<'_, [u8]>, bool)>> {
        (0..self.spilled_blocks.len() + 1).map(|index| match self.spilled_blocks.get(index) {
            Some(extent) => Ok((extent.read_bytes()?.into(), false)),
            None => Ok((self.last_block.as_slice().into(), true)),
        })
    }
}
