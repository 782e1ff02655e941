//! Turns the coordinator's cuts, the local log and checkpoints into the input of a replica.
//!
//! # Invariant
//!
//! Each cut step follows the previous input without omitting a cut that names this log, and the local
//! metadata covers it. When cuts or entries are no longer available, the next input is a checkpoint
//! with a later timestamp.

use std::collections::VecDeque;
use std::sync::Arc;

use anyhow::Context;
use futures::Stream;
use tidemark_consensus::{Error as ConsensusError, Group, Snapshot};
use tidemark_repr::{LogPosition, Timestamp};
use tidemark_runtime::task::spawn_blocking;
use tidemark_runtime::timing::MAINTENANCE_INTERVAL;
use tidemark_timeline::{Cut, CutHistory, LogAdvance, LostCuts, TransactionId};
use tokio::sync::broadcast;

use super::ReplicaContext;
use crate::checkpoint::{CheckpointHeader, CheckpointReader};
use crate::protocol::{BatchDecoder, Record};
use crate::tables::Tables;

/// One cut, as far as it concerns one log.
pub(super) struct CutStep {
    pub timestamp: Timestamp,
    /// The last entry of the cut, if the cut names the log.
    pub head: Option<LogPosition>,
    /// The records of the newly covered entries.
    pub records: Vec<Record>,
    /// The cross-log transactions that commit, in order.
    pub commits: Vec<TransactionId>,
    /// See [`LogAdvance::min_catalog_version`].
    pub min_catalog_version: u64,
    /// The size of the newly covered entries.
    pub byte_size: u64,
    /// False while cuts are replayed from the coordinator's history.
    pub is_latest: bool,
}

/// A checkpoint in memory.
pub(super) struct LoadedCheckpoint {
    pub header: CheckpointHeader,
    pub tables: Tables,
    pub file_bytes: u64,
    /// Whether the file is this replica's snapshot, and not a temporary copy of a peer's.
    pub is_local: bool,
}

pub(super) enum ReplicaInput {
    Cut(CutStep),
    Checkpoint(LoadedCheckpoint),
}

/// The records of a range of entries, with the size of their payloads.
pub(super) type DecodedEntries = (Vec<Record>, u64);

/// Reads the entries from `first_index` through the committed position `through`. Returns `None` if
/// some have been replaced by a snapshot.
pub(super) async fn read_records(
    group: &Group,
    mut first_index: u64,
    through: LogPosition,
) -> anyhow::Result<Option<DecodedEntries>> {
    let (mut records, mut byte_size) = (Vec::new(), 0);
    let mut decoder = BatchDecoder::default();
    while first_index <= through.index {
        let entries = match group.read_entries(first_index, through).await {
            Err(ConsensusError::Compacted { .. }) => return Ok(None),
            result => result.with_context(|| format!("cannot read the entries from index {first_index}"))?,
        };
        for entry in entries {
            if let Some(payload) = entry.payload {
                let index = entry.position.index;
                records.extend(decoder.decode_entry(&payload).with_context(|| format!("entry {index} is malformed"))?);
                byte_size += payload.len() as u64;
            }
            first_index = entry.position.index + 1;
        }
    }
    Ok(Some((records, byte_size)))
}

pub(super) struct CutReader {
    context: Arc<ReplicaContext>,
    cuts: broadcast::Receiver<Arc<Cut>>,
    /// The timestamp of the last input.
    timestamp: Timestamp,
    /// The first entry that the inputs have not covered.
    next_index: u64,
    /// The cuts to deliver next. The last one is the latest known cut.
    backlog: VecDeque<(Timestamp, Option<LogAdvance>)>,
    /// Whether cuts may be missing between `timestamp` and those in `cuts`.
    has_gap: bool,
}

impl CutReader {
    /// Creates a reader for a log that is empty at the cut `created_at`.
    pub fn new(context: Arc<ReplicaContext>, created_at: Timestamp) -> Self {
        let cuts = context.worker.control.subscribe_cuts();
        Self { context, cuts, timestamp: created_at, next_index: 0, backlog: VecDeque::new(), has_gap: true }
    }

    /// Returns the endless stream of inputs. An error in it is permanent.
    pub fn into_stream(self) -> impl Stream<Item = anyhow::Result<ReplicaInput>> {
        futures::stream::unfold((self, true), |(mut reader, is_first)| async move {
            let checkpoint = if is_first { reader.load_local_checkpoint().await.transpose() } else { None };
            let input = match checkpoint {
                Some(input) => input,
                None => reader.read_input().await,
            };
            Some((input, (reader, false)))
        })
    }

    async fn read_input(&mut self) -> anyhow::Result<ReplicaInput> {
        loop {
            let input = if let Some((timestamp, advance)) = self.backlog.pop_front() {
                self.read_cut(timestamp, advance).await?
            } else if self.has_gap {
                self.fetch_missed_cuts().await?
            } else {
                self.receive_cut().await?;
                None
            };
            if let Some(input) = input {
                return Ok(input);
            }
        }
    }

    async fn receive_cut(&mut self) -> anyhow::Result<()> {
        match self.cuts.recv().await {
            Ok(cut) if cut.timestamp <= self.timestamp => {}
            Ok(cut) if cut.previous == self.timestamp => {
                self.backlog.push_back((cut.timestamp, cut.find_advance(self.context.log).cloned()));
            }
            Ok(_) | Err(broadcast::error::RecvError::Lagged(_)) => self.has_gap = true,
            Err(error) => return Err(error).context("the coordinator's feed has ended"),
        }
        Ok(())
    }

    async fn fetch_missed_cuts(&mut self) -> anyhow::Result<Option<ReplicaInput>> {
        let log = self.context.log;
        match self.context.worker.control.fetch_cuts(log, self.timestamp).await {
            Ok(CutHistory::Cuts { advances, through, position, .. }) => {
                let covered_count = position.map_or(0, |position| position.index + 1);
                if through >= self.timestamp && covered_count < self.next_index {
                    return Err(LostCuts { seen: self.timestamp }.into());
                }
                self.backlog.extend(advances.into_iter().map(|(timestamp, advance)| (timestamp, Some(advance))));
                // A step that repeats the current timestamp changes nothing, but starts the service.
                if self.backlog.back().is_none_or(|(timestamp, _)| *timestamp < through) {
                    self.backlog.push_back((through.max(self.timestamp), None));
                }
                self.has_gap = false;
            }
            Ok(CutHistory::Compacted { through }) => return self.find_checkpoint(through).await,
            Err(error) => {
                tracing::warn!(%log, %error, "cannot fetch missed cuts");
                tokio::time::sleep(MAINTENANCE_INTERVAL).await;
            }
        }
        Ok(None)
    }

    async fn read_cut(
        &mut self,
        timestamp: Timestamp,
        advance: Option<LogAdvance>,
    ) -> anyhow::Result<Option<ReplicaInput>> {
        let min_catalog_version = advance.as_ref().map_or(0, |advance| advance.min_catalog_version);
        let (head, commits) = advance.map(|advance| (advance.position, advance.commits)).unzip();
        let entries = match head {
            Some(head) => read_records(&self.context.group, self.next_index, head).await?,
            None => Some(DecodedEntries::default()),
        };
        let Some((records, byte_size)) = entries else {
            self.backlog.clear();
            self.has_gap = true;
            return self.find_checkpoint(timestamp).await;
        };
        self.timestamp = timestamp;
        self.next_index = head.map_or(self.next_index, |head| head.index + 1);
        let (commits, is_latest) = (commits.unwrap_or_default(), self.backlog.is_empty());
        Ok(Some(ReplicaInput::Cut(CutStep {
            timestamp,
            head,
            records,
            commits,
            min_catalog_version,
            byte_size,
            is_latest,
        })))
    }

    async fn load_local_checkpoint(&mut self) -> anyhow::Result<Option<ReplicaInput>> {
        let snapshot = self.context.group.open_snapshot().await.context("cannot open the checkpoint")?;
        self.load_checkpoint(snapshot, self.timestamp + 1, true).await
    }

    /// Loads a checkpoint at or after the cut `required`, from the local disk or else from a peer.
    async fn find_checkpoint(&mut self, required: Timestamp) -> anyhow::Result<Option<ReplicaInput>> {
        let context = self.context.clone();
        let (log, control) = (context.log, &context.worker.control);
        let snapshot = context.group.open_snapshot().await.context("cannot open the checkpoint")?;
        if let Some(input) = self.load_checkpoint(snapshot, required, true).await? {
            return Ok(Some(input));
        }
        let metadata = control.get_metadata();
        let members = metadata.logs.get(&log).into_iter().flat_map(|log| log.replicas.iter().chain(&log.retiring));
        let peers: Vec<_> = members.copied().filter(|&member| member != control.get_node_id()).collect();
        for peer in peers {
            match context.group.download_snapshot(peer).await {
                Ok(snapshot) => {
                    if let Some(input) = self.load_checkpoint(snapshot, required, false).await? {
                        return Ok(Some(input));
                    }
                }
                Err(error) => tracing::warn!(%log, %peer, %error, "cannot download a checkpoint"),
            }
        }
        tracing::warn!(%log, required, "no reachable replica has a checkpoint at or after the required cut");
        tokio::time::sleep(MAINTENANCE_INTERVAL).await;
        Ok(None)
    }

    async fn load_checkpoint(
        &mut self,
        snapshot: Option<Snapshot>,
        required: Timestamp,
        is_local: bool,
    ) -> anyhow::Result<Option<ReplicaInput>> {
        let Some(Snapshot { file, .. }) = snapshot else {
            return Ok(None);
        };
        let file_bytes = file.get_length()?;
        let reader = spawn_blocking(|| CheckpointReader::open(file)).await??;
        let timestamp = reader.header.state.get_timestamp();
        if timestamp < required || timestamp <= self.timestamp {
            return Ok(None);
        }
        let (header, tables) = spawn_blocking(|| reader.load_tables()).await??;
        self.context.worker.control.wait_for_metadata(header.metadata_version).await;
        tracing::info!(log = %self.context.log, timestamp, file_bytes, is_local, "loaded a checkpoint");
        (self.timestamp, self.next_index) = (timestamp, header.state.get_next_index());
        Ok(Some(ReplicaInput::Checkpoint(LoadedCheckpoint { header, tables, file_bytes, is_local })))
    }
}
