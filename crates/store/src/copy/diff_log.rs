//! The recent diffs of a table in one buffer, each linked to the previous diff of its bucket.

use std::collections::VecDeque;

use tidemark_repr::{Timestamp, prefetch_end, prefetch_value};

use super::bucket::Entry;

/// An offset in all bytes that a log has ever had. 0 precedes every record.
pub(super) type LogPosition = u64;

pub(super) struct DiffLog {
    /// Each record is the position of the previous one of its bucket, the hash of its key, and an [`Entry`].
    bytes: Vec<u8>,
    /// The position of `bytes`.
    start: LogPosition,
    /// The position of the first record of each retained timestamp.
    timestamps: VecDeque<(Timestamp, LogPosition)>,
}

impl DiffLog {
    /// Creates an empty log. Its buffers stay charged to the caller's memory account.
    pub fn new() -> Self {
        Self { bytes: Vec::with_capacity(1), start: 1, timestamps: VecDeque::with_capacity(1) }
    }

    pub fn get_byte_size(&self) -> usize {
        self.bytes.len()
    }

    #[inline(always)]
    fn get_end(&self) -> LogPosition {
        self.start + self.bytes.len() as LogPosition
    }

    /// Returns whether the record at `position` has been removed.
    pub fn is_expired(&self, position: LogPosition) -> bool {
        position < self.start
    }

    /// Gives the following records `timestamp`.
    pub fn begin_timestamp(&mut self, timestamp: Timestamp) {
        prefetch_end(&self.bytes);
        if self.timestamps.back().is_none_or(|(last, _)| *last < timestamp) {
            self.timestamps.push_back((timestamp, self.get_end()));
        }
    }

    /// Appends a record to the chain that ends at `last_change`.
    #[inline(always)]
    pub fn push_record(&mut self, last_change: &mut LogPosition, hash: u32, entry: Entry<'_>) {
        let previous = std::mem::replace(last_change, self.get_end());
        self.bytes.extend_from_slice(&previous.to_le_bytes());
        self.bytes.extend_from_slice(&hash.to_le_bytes());
        entry.encode(&mut self.bytes);
    }

    /// Starts loading what [`Self::find_horizon`] reads first.
    #[inline]
    pub fn prefetch_timestamps(&self) {
        self.timestamps.back().into_iter().for_each(prefetch_value);
    }

    /// Returns the position from which the records are after `timestamp`. Most reads are within a few of the latest.
    #[inline]
    pub fn find_horizon(&self, timestamp: Timestamp) -> LogPosition {
        let later = self.timestamps.iter().rev().take_while(|(time, _)| *time > timestamp);
        later.last().map_or(self.get_end(), |(_, position)| *position)
    }

    #[inline]
    pub fn prefetch_record(&self, position: LogPosition) {
        prefetch_end(&self.bytes[..(position - self.start) as usize]);
    }

    /// Iterates over the hashes and entries of a chain, from the record at `position` back to `horizon`.
    pub fn iter_chain(
        &self,
        mut position: LogPosition,
        horizon: LogPosition,
    ) -> impl Iterator<Item = (u32, Entry<'_>)> {
        std::iter::from_fn(move || {
            let record = (position >= horizon).then(|| &self.bytes[(position - self.start) as usize..])?;
            let (previous, rest) = record.split_first_chunk().expect("a record has a position");
            let (hash, rest) = rest.split_first_chunk().expect("a record has a hash");
            position = LogPosition::from_le_bytes(*previous);
            Some((u32::from_le_bytes(*hash), Entry::decode(rest).expect("a record has an entry")))
        })
    }

    /// Forgets the timestamps through `since`. Their records are removed once they are half of the buffer.
    pub fn truncate_through(&mut self, since: Timestamp) {
        let (horizon, byte_size) = (self.find_horizon(since), self.bytes.len());
        while self.timestamps.pop_front_if(|(time, _)| *time <= since).is_some() {}
        let expired_bytes = (horizon - self.start) as usize;
        if expired_bytes >= byte_size / 2 {
            self.bytes.drain(..expired_bytes);
            self.start = horizon;
            // A steady load refills the buffer to two or three times this length.
            if self.bytes.len() < self.bytes.capacity() / 8 {
                self.bytes.shrink_to(4 * self.bytes.len() + 1);
            }
        }
    }
}
