//! Moves changes in chunks of bounded size, because the changes of one timestamp have no size limit.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use tidemark_client::{HistoryClient, HistorySource};
use tidemark_protocol::history::Extent;
use tidemark_repr::{PartitionId, Timestamp, UpdateBatch};
use tidemark_store::Changes;

use super::directory::{PartReader, count_batch_bytes};
use super::{FilePurpose, HISTORY_FILE_BYTES, HistoryDirectory};

/// A reply or a block of a file ends at the first row that reaches this size, also within a timestamp.
pub(super) const CHUNK_BYTES: usize = 4 << 20;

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

    /// Returns all chunks together.
    pub async fn read_to_end(mut self) -> io::Result<Changes> {
        if let Self::Memory(batches, upper) = self {
            return Ok(Changes { batches: batches.into(), upper });
        }
        let mut batches = Vec::new();
        loop {
            let (chunk, is_last) = self.read_chunk().await?;
            batches.extend(chunk.batches);
            if is_last {
                return Ok(Changes { batches, upper: chunk.upper });
            }
        }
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
