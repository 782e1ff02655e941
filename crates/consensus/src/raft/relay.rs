//! Copies the log of a replica that holds the floor and cannot campaign, because it cannot write its vote.
//!
//! A log is a prefix of the log of the leader that appended its last entry. So the holder can build an append that this
//! leader could have sent. The receiver handles it like a delayed message whose response is lost: Raft rejects it after a
//! later term, and it commits nothing.

use anyhow::{Context, bail, ensure};
use openraft::LogIdOptionExt;
use openraft::raft::{AppendEntriesRequest, StreamAppendError, StreamAppendResult};
use tidemark_repr::NodeId;

use super::{Types, to_log_id, to_raft_entry, to_raft_vote};
use crate::Term;
use crate::replica::Replica;
use crate::transport::{Request, Response};
use crate::wal::Vote;

/// Returns the append from `first_index`, or from the nearest index in the log. It is `None` if the log is writable.
pub async fn build_relayed_append(
    replica: &Replica,
    first_index: u64,
) -> anyhow::Result<Option<AppendEntriesRequest<Types>>> {
    if !replica.wal.is_unwritable() {
        return Ok(None);
    }
    let suffix = replica.wal.read_suffix(first_index).await?;
    let last = suffix.last.filter(|last| last.index > 0).context("no leader has appended to the log")?;
    Ok(Some(AppendEntriesRequest {
        vote: to_raft_vote(Vote { term: Term::from_position(last), is_committed: true }),
        prev_log_id: suffix.previous.map(to_log_id),
        entries: suffix.entries.into_iter().map(to_raft_entry).collect(),
        leader_commit: None,
    }))
}

/// Appends the entries of `holder` to the local log, if `holder` cannot write its own.
pub async fn copy_unwritable_log(replica: &Replica, holder: NodeId) -> anyhow::Result<()> {
    let raft = replica.get_raft().await?;
    let mut first_index = replica.wal.lock_index().get_last().map_or(0, |last| last.index + 1);
    let mut backtrack_count = 1u64;
    loop {
        let request = match replica.call_peer(holder, Request::RelayAppend { first_index }).await? {
            Response::RelayedAppend(Some(request)) => request,
            Response::RelayedAppend(None) => return Ok(()),
            other => return Err(other.into_mismatch_error().into()),
        };
        // Its own committed vote would make this replica resume that leadership. The third member copies the log then.
        if request.vote.leader_id.node_id == replica.node_id {
            return Ok(());
        }
        replica.check_append(&request)?;
        let (sent_index, entry_count) = (request.prev_log_id.next_index(), request.entries.len() as u64);
        let result: StreamAppendResult<Types> = raft.append_entries(request).await?.map_err(Into::into);
        match result {
            Ok(_) if entry_count == 0 => {
                tracing::info!(group = %replica.id, %holder, "copied the entries of a peer that cannot write");
                return Ok(());
            }
            Ok(_) => first_index = sent_index + entry_count,
            Err(StreamAppendError::Conflict(_)) => {
                ensure!(sent_index <= first_index, "the entries from index {first_index} are purged");
                first_index = sent_index.saturating_sub(backtrack_count);
                backtrack_count = backtrack_count.saturating_mul(2);
            }
            Err(rejection) => bail!("the append was rejected: {rejection:?}"),
        }
    }
}
