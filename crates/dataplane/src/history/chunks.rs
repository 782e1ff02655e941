//! Moves changes in chunks of bounded size, because the changes of one timestamp have no size limit.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use tidemark_client::{HistoryClient, HistorySource};
use tidemark_protocol::history::Extent;
use tidemark_repr::memory::{MemoryClass, MemoryPool};
use tidemark_repr::{PartitionId, Timestamp, UpdateBatch};
use tidemark_store::Changes;

use super::directory::{PartReader, count_batch_bytes};
use super::{FilePurpose, HISTORY_FILE_BYTES, HistoryDirectory};

/// A reply or a block of a file ends at the first row that reaches this size, also within a timestamp.
pub(crate) const CHUNK_BYTES: usize = 4 << 20;

/// Removes and returns the first updates of `batches` that reach [`CHUNK_BYTES`]. It copies no row.
pub(super) fn split_chunk(batches: &mut VecDeque<UpdateBatch>) -> Vec<UpdateBatch> {
    let (mut chunk, mut byte_count) = (Vec::new(), 0);
    while byte_count < CHUNK_BYTES
        && let Some(mut batch) = batches.pop_front()
    {
        if byte_count + batch.rows.get_byte_size() > CHUNK_BYTES {
            let prefix = batch.rows.split_prefix(CHUNK_BYTES - byte_count);
            let suffix = std::mem::replace(&mut batch.rows, prefix);
            if !suffix.is_empty() {
                batches.push_front(UpdateBatch::new(batch.timestamp, suffix));
            }
        }
        byte_count += batch.get_byte_size();
        chunk.push(batch);
    }
    chunk
}

/// Fails with [`io::ErrorKind::OutOfMemory`] if a block of `byte_count` is far larger than a chunk, as earlier releases wrote them,
/// and the node has no memory for its bytes and its batches.
pub(super) fn check_block_memory(byte_count: usize) -> io::Result<()> {
    if byte_count <= 2 * CHUNK_BYTES {
        return Ok(());
    }
    let result = MemoryPool::get_current().check_allocation(MemoryClass::Query, 2 * byte_count);
    result.map_err(|error| io::Error::new(io::ErrorKind::OutOfMemory, error))
}

/// Returns whether further updates of the last timestamp in `chunk` follow it.
pub(super) fn ends_within_timestamp(chunk: &Changes) -> bool {
    chunk.batches.last().is_some_and(|batch| batch.timestamp >= chunk.upper)
}

/// The changes of at least one whole timestamp.
pub(super) enum ChangeReader {
    /// The remaining batches of a changelog, and the upper of all.
    Memory(VecDeque<UpdateBatch>, Timestamp),
    File(Box<PartReader>),
}

impl ChangeReader {
    /// Returns the next updates, and whether they are the last. Their `upper` is the first time that may be incomplete.
    pub async fn read_chunk(&mut self) -> io::Result<(Changes, bool)> {
        match self {
            Self::Memory(batches, upper) => {
                let chunk = split_chunk(batches);
                let upper = batches.front().map_or(*upper, |next| next.timestamp);
                Ok((Changes { batches: chunk, upper }, batches.is_empty()))
            }
            Self::File(reader) => {
                let chunk = reader.read_block().await?.ok_or(io::ErrorKind::UnexpectedEof)?;
                let is_last = !ends_within_timestamp(&chunk);
                Ok((chunk, is_last))
            }
        }
    }
}

/// The first changes after some time, for a stream.
pub(crate) enum ChangePrefix {
    /// At least one whole timestamp.
    Whole(Changes),
    /// The next timestamp is on disk and exceeds a chunk.
    Large(LargeTimestamp),
}

/// Reads the changes of one timestamp from a file, a chunk at a time.
pub(crate) struct LargeTimestamp {
    reader: Box<PartReader>,
    timestamp: Timestamp,
    /// An upper bound on the size of the unread changes.
    pub remaining_bytes: usize,
}

impl LargeTimestamp {
    /// Returns further changes, of which there are some unless they are the last. Their upper passes the timestamp if they are.
    pub async fn read_chunk(&mut self) -> io::Result<Changes> {
        loop {
            let Changes { mut batches, upper } = self.reader.read_block().await?.ok_or(io::ErrorKind::UnexpectedEof)?;
            batches.retain(|batch| batch.timestamp == self.timestamp);
            self.remaining_bytes = self.remaining_bytes.saturating_sub(count_batch_bytes(&batches) as usize);
            if upper > self.timestamp {
                self.remaining_bytes = 0;
                return Ok(Changes { batches, upper: self.timestamp + 1 });
            } else if !batches.is_empty() {
                return Ok(Changes { batches, upper });
            }
        }
    }
}

impl ChangeReader {
    /// Returns the first of these changes, which follow `after`. It reads at most one chunk from a file.
    pub async fn read_prefix(self, after: Timestamp) -> io::Result<ChangePrefix> {
        let mut reader = match self {
            Self::Memory(batches, upper) => return Ok(ChangePrefix::Whole(Changes { batches: batches.into(), upper })),
            Self::File(reader) => reader,
        };
        let (unread, remaining_bytes) = (Box::new(reader.duplicate_unread()), reader.count_file_bytes() as usize);
        let Changes { mut batches, upper } = reader.read_block().await?.ok_or(io::ErrorKind::UnexpectedEof)?;
        if upper <= after + 1 {
            return Ok(ChangePrefix::Large(LargeTimestamp { reader: unread, timestamp: after + 1, remaining_bytes }));
        }
        batches.retain(|batch| batch.timestamp < upper);
        Ok(ChangePrefix::Whole(Changes { batches, upper }))
    }
}

impl HistoryDirectory {
    /// Copies the changes of `source` after `since` and below `upper` to `partition`, as far as they fit one file, which
    /// has whole timestamps. Returns their last time.
    pub(super) async fn copy_changes(
        self: &Arc<Self>,
        client: &HistoryClient,
        source: HistorySource,
        partition: PartitionId,
        (since, upper): (Timestamp, Timestamp),
        purpose: FilePurpose,
    ) -> anyhow::Result<Timestamp> {
        let mut changes = Changes { batches: Vec::new(), upper: since + 1 };
        let (mut byte_count, mut cursor, mut writer) = (0, None, None);
        while changes.upper < upper && (cursor.is_some() || byte_count < HISTORY_FILE_BYTES as u64) {
            if byte_count >= HISTORY_FILE_BYTES as u64 {
                writer = Some(self.write_batches(writer, std::mem::take(&mut changes.batches), purpose).await?);
            }
            let (chunk, next_cursor) = client.fetch_change_chunk(source, changes.upper - 1, cursor).await?;
            byte_count += count_batch_bytes(&chunk.batches);
            changes.batches.extend(chunk.batches.into_iter().filter(|batch| batch.timestamp < upper));
            (changes.upper, cursor) = (chunk.upper.min(upper), next_cursor);
        }
        let times = since + 1..changes.upper;
        if writer.is_some() {
            let writer = self.write_batches(writer, changes.batches, purpose).await?;
            self.finish_file(writer, partition, Extent::new_changes(times.clone())).await?;
        } else if !times.is_empty() {
            self.write_changes(partition, since, changes, purpose).await?;
        }
        Ok(times.end - 1)
    }
}
