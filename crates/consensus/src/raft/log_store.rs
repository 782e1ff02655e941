//! `openraft`'s log storage on top of the write-ahead log.

use std::fmt::Debug;
use std::io;
use std::ops::{Bound, Range, RangeBounds};
use std::sync::Arc;

use futures::Stream;
use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::type_config::alias::{EntryOf, LogIdOf, VoteOf};
use openraft::{LogIdOptionExt, LogState, RaftLogReader};

use super::cancelled_read::cancel_read;
use super::{Types, to_log_id, to_position, to_raft_entry, to_raft_vote, to_stored_entry, to_stored_vote};
use crate::replica::Replica;
use crate::wal::READ_BATCH_BYTES;

#[derive(Clone)]
pub struct LogStore(pub Arc<Replica>);

impl LogStore {
    async fn read_range(&self, range: Range<u64>, limit_bytes: u64) -> io::Result<Vec<EntryOf<Types>>> {
        let entries = self.0.wal.read_entries(range, limit_bytes).await?;
        Ok(entries.into_iter().map(to_raft_entry).collect())
    }
}

fn to_range(bounds: impl RangeBounds<u64>) -> Range<u64> {
    let start = match bounds.start_bound() {
        Bound::Included(index) => *index,
        Bound::Excluded(index) => index + 1,
        Bound::Unbounded => 0,
    };
    match bounds.end_bound() {
        Bound::Included(index) => start..index + 1,
        Bound::Excluded(index) => start..*index,
        Bound::Unbounded => start..u64::MAX,
    }
}

impl RaftLogReader<Types> for LogStore {
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<EntryOf<Types>>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        self.read_range(to_range(range), u64::MAX).await
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<EntryOf<Types>>> {
        match self.read_range(start..end, READ_BATCH_BYTES).await {
            Ok(entries) if entries.first().map(|entry| entry.log_id.index()) == (start..end).next() => {
                return Ok(entries);
            }
            // On a full disk, a deposed leader purges before its replication has stopped, which must not skip entries.
            Ok(_) => {}
            Err(error) => self.0.record_failed_read(start, error)?,
        }
        Err(io::Error::other(cancel_read().await))
    }

    /// `openraft` passes this stream only to the commit tracker, which ignores payloads. Leaving
    /// them out keeps commits independent of disk reads.
    async fn entries_stream<R>(&mut self, range: R) -> impl Stream<Item = io::Result<EntryOf<Types>>> + Send
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        let wal = self.0.wal.clone();
        futures::stream::iter(to_range(range).map(move |index| {
            let entry = wal.lock_index().get_entry_without_payload(index);
            entry.map(to_raft_entry).ok_or_else(|| io::Error::other(format!("committed entry {index} is missing")))
        }))
    }

    async fn read_vote(&mut self) -> io::Result<Option<VoteOf<Types>>> {
        Ok(self.0.wal.lock_index().vote.map(to_raft_vote))
    }
}

impl RaftLogStorage<Types> for LogStore {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let index = self.0.wal.lock_index();
        Ok(LogState { last_purged_log_id: index.purged.map(to_log_id), last_log_id: index.get_last().map(to_log_id) })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &VoteOf<Types>) -> io::Result<()> {
        self.0.wal.save_vote(to_stored_vote(vote)).await
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = EntryOf<Types>> + Send,
    {
        let entries = entries.into_iter().map(to_stored_entry).collect();
        self.0.wal.append_entries(entries, || callback.io_completed(Ok(()))).await
    }

    async fn truncate_after(&mut self, last_log_id: Option<LogIdOf<Types>>) -> io::Result<()> {
        let first_index = last_log_id.next_index();
        // `Replica::handle_request` refuses the requests that would lead here.
        if let Some(committed) = self.0.committed.borrow().filter(|committed| committed.index >= first_index) {
            return Err(io::Error::other(format!(
                "a truncation from index {first_index} would remove the committed entry {committed:?}"
            )));
        }
        self.0.wal.truncate_entries(first_index);
        Ok(())
    }

    async fn purge(&mut self, log_id: LogIdOf<Types>) -> io::Result<()> {
        // A snapshot from the leader is installed by another task, and must be durable first.
        let through = to_position(log_id);
        let mut current = self.0.snapshots.watch_current();
        let installation = async {
            let is_covered = |position| position >= Some(through);
            current.wait_for(|current| is_covered(current.as_ref().map(|s| s.descriptor.position))).await.ok();
        };
        self.0.run_until_closed(installation).await.map_err(io::Error::other)?;
        self.0.wal.purge_entries(through);
        Ok(())
    }
}
