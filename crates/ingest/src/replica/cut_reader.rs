//! Turns the coordinator's cuts, the local log and checkpoints into the input of a replica.
//!
//! # Invariant
//!
//! Each cut step follows the previous input without omitting a cut that names this log, and the local
//! metadata covers it. Cuts that the coordinators have discarded come from the log. When cuts or entries
//! are no longer available, the next input is a checkpoint with a later timestamp.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use anyhow::Context;
use futures::Stream;
use tidemark_consensus::{Entry, Error as ConsensusError, Group, Snapshot};
use tidemark_repr::{LogPosition, Timestamp};
use tidemark_runtime::task::spawn_blocking;
use tidemark_runtime::timing::{LONG_CALL_TIMEOUT, MAINTENANCE_INTERVAL};
use tidemark_timeline::{Cut, CutHistory, LostCuts};
use tokio::sync::broadcast;
use tokio::time::Instant;

use super::ReplicaContext;
use super::disk_replay::DiskReplay;
use super::memory_bounds::{BoundedLoader, compute_election_reserve};
use crate::checkpoint::{CheckpointHeader, CheckpointReader};
use crate::protocol::{BatchDecoder, CutEntry, LogCut, Record};
use crate::tables::Tables;

/// One cut, as far as it concerns one log.
pub(super) struct CutStep {
    pub timestamp: Timestamp,
    /// `None` unless the cut names the log.
    pub cut: Option<LogCut>,
    /// The newly covered entries.
    pub entries: DecodedEntries,
    /// False while earlier cuts are replayed.
    pub is_latest: bool,
}

/// A checkpoint in memory.
pub(super) struct LoadedCheckpoint {
    pub header: CheckpointHeader,
    pub tables: Tables,
    /// It has the rows of `tables`, if it is set.
    pub disk_replay: Option<DiskReplay>,
    pub file_bytes: u64,
    /// The size of its tables that have been dropped. They are not loaded.
    pub dropped_bytes: u64,
    /// Whether the file is this replica's snapshot, and not a temporary copy of a peer's.
    pub is_local: bool,
}

pub(super) enum ReplicaInput {
    Cut(CutStep),
    Checkpoint(Box<LoadedCheckpoint>),
}

/// A range of entries.
#[derive(Default)]
pub(super) struct DecodedEntries {
    pub records: Vec<Record>,
    /// The [times](CutEntry::get_times) of the entries that hold cuts.
    pub cut_times: Vec<Range<Timestamp>>,
    /// The size of the payloads.
    pub byte_size: u64,
}

/// Reads the entries from `first_index` through the committed position `through`. Returns `None` if
/// some have been replaced by a snapshot.
pub(super) async fn read_records(
    group: &Group,
    mut first_index: u64,
    through: LogPosition,
) -> anyhow::Result<Option<DecodedEntries>> {
    let mut decoded = DecodedEntries::default();
    let mut decoder = BatchDecoder::default();
    while first_index <= through.index {
        let Some(entries) = read_entries(group, first_index, through).await? else { return Ok(None) };
        for entry in entries {
            if let Some(payload) = entry.payload {
                let describe_error = || format!("entry {} is malformed", entry.position.index);
                decoded.records.extend(decoder.decode_entry(&payload).with_context(describe_error)?);
                let cut_entry = CutEntry::decode_payload(&payload).with_context(describe_error)?;
                decoded.cut_times.extend(cut_entry.as_ref().map(CutEntry::get_times));
                decoded.byte_size += payload.len() as u64;
            }
            first_index = entry.position.index + 1;
        }
    }
    Ok(Some(decoded))
}

/// Returns the first few entries from `first_index` through `through` that have a cut after `timestamp`.
async fn find_cut_entries(
    group: &Group,
    mut first_index: u64,
    through: LogPosition,
    timestamp: Timestamp,
) -> anyhow::Result<Vec<CutEntry>> {
    let mut found = Vec::new();
    while first_index <= through.index && found.is_empty() {
        let Some(entries) = read_entries(group, first_index, through).await? else { break };
        for entry in entries {
            let cut_entry = CutEntry::decode_payload(&entry.payload.unwrap_or_default())?;
            found.extend(cut_entry.filter(|entry| entry.get_times().end > timestamp));
            first_index = entry.position.index + 1;
        }
    }
    Ok(found)
}

/// Like [`Group::read_entries`], but returns `None` if a snapshot has replaced the first entry.
async fn read_entries(group: &Group, first_index: u64, through: LogPosition) -> anyhow::Result<Option<Vec<Entry>>> {
    match group.read_entries(first_index, through).await {
        Err(ConsensusError::Compacted { .. }) => Ok(None),
        result => result.map(Some).with_context(|| format!("cannot read the entries from index {first_index}")),
    }
}

pub(super) struct CutReader {
    context: Arc<ReplicaContext>,
    cuts: broadcast::Receiver<Arc<Cut>>,
    /// The timestamp of the last input.
    timestamp: Timestamp,
    /// The first entry that the inputs have not covered.
    next_index: u64,
    /// The cuts to deliver next. Without a gap, the last one is the latest known cut.
    backlog: VecDeque<(Timestamp, Option<LogCut>)>,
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
                self.backlog.push_back((cut.timestamp, cut.find_advance(self.context.log).cloned().map(Into::into)));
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
                self.backlog.extend(advances.into_iter().map(|(timestamp, advance)| (timestamp, Some(advance.into()))));
                // A step that repeats the current timestamp changes nothing, but starts the service.
                if self.backlog.back().is_none_or(|(timestamp, _)| *timestamp < through) {
                    self.backlog.push_back((through.max(self.timestamp), None));
                }
                self.has_gap = false;
            }
            Ok(CutHistory::Compacted { through }) => {
                self.context.discarded_timestamp.fetch_max(through, Ordering::Relaxed);
                return self.read_discarded_cuts().await;
            }
            Err(error) => {
                tracing::warn!(%log, %error, "cannot fetch missed cuts");
                tokio::time::sleep(MAINTENANCE_INTERVAL).await;
            }
        }
        Ok(None)
    }

    /// Continues with the next cuts in the log, or else with a later checkpoint.
    async fn read_discarded_cuts(&mut self) -> anyhow::Result<Option<ReplicaInput>> {
        let history = self.context.worker.control.fetch_cuts(self.context.log, Timestamp::MAX).await;
        let Ok(CutHistory::Cuts { position: Some(position), .. }) = history else {
            tokio::time::sleep(MAINTENANCE_INTERVAL).await;
            return Ok(None);
        };
        let mut last_timestamp = self.timestamp;
        for entry in find_cut_entries(&self.context.group, self.next_index, position, self.timestamp).await? {
            let times = entry.get_times();
            if times.contains(&last_timestamp) {
                let later_cuts = entry.cuts.into_iter().filter(|(timestamp, _)| *timestamp > last_timestamp);
                self.backlog.extend(later_cuts.map(|(timestamp, cut)| (timestamp, Some(cut))));
                last_timestamp = times.end;
            }
        }
        metrics::counter!("tidemark_log_recovered_cuts_total").increment(self.backlog.len() as u64);
        if self.backlog.is_empty() { self.find_checkpoint(self.timestamp + 1).await } else { Ok(None) }
    }

    async fn read_cut(&mut self, timestamp: Timestamp, cut: Option<LogCut>) -> anyhow::Result<Option<ReplicaInput>> {
        let entries = match &cut {
            Some(cut) => match read_records(&self.context.group, self.next_index, cut.position).await {
                Err(error) if matches!(error.downcast_ref(), Some(ConsensusError::Diverged { .. })) => {
                    return self.skip_overwritten_entries(timestamp).await?.ok_or(error).map(Some);
                }
                result => result?,
            },
            None => Some(DecodedEntries::default()),
        };
        let Some(entries) = entries else {
            self.backlog.clear();
            self.has_gap = true;
            return self.find_checkpoint(timestamp).await;
        };
        self.timestamp = timestamp;
        self.next_index = cut.as_ref().map_or(self.next_index, |cut| cut.position.index + 1);
        let is_latest = self.backlog.is_empty() && !self.has_gap;
        Ok(Some(ReplicaInput::Cut(CutStep { timestamp, cut, entries, is_latest })))
    }

    /// Continues from a checkpoint at or after the cut `required`, whose entries the local log has lost. A peer that can still
    /// read them takes such a checkpoint at once, so a short wait suffices.
    async fn skip_overwritten_entries(&mut self, required: Timestamp) -> anyhow::Result<Option<ReplicaInput>> {
        self.backlog.clear();
        self.has_gap = true;
        let deadline = Instant::now() + LONG_CALL_TIMEOUT;
        loop {
            let checkpoint = self.find_checkpoint(required).await?;
            if checkpoint.is_some() || Instant::now() >= deadline {
                return Ok(checkpoint);
            }
        }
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
        // This metadata has every table of the checkpoint, unless it was dropped.
        self.context.worker.control.wait_for_metadata(reader.header.metadata_version).await;
        let context = self.context.clone();
        // Only a replica that has applied nothing yet gets a replay on disk after a failure.
        let is_first_load = !context.is_restart && context.applied_timestamp.load(Ordering::Relaxed) == 0;
        let reserved_bytes = if is_first_load { compute_election_reserve(file_bytes) } else { 0 };
        let load_tables = move || {
            let disk_replay = DiskReplay::start_if_required(&context)?;
            let mut loader = BoundedLoader { disk_replay, context, dropped_bytes: 0, reserved_bytes };
            reader.load_tables(&mut loader).map(|loaded| (loaded, loader))
        };
        let ((header, tables), BoundedLoader { dropped_bytes, disk_replay, .. }) =
            spawn_blocking(load_tables).await??;
        tracing::info!(log = %self.context.log, timestamp, file_bytes, is_local, "loaded a checkpoint");
        (self.timestamp, self.next_index) = (timestamp, header.state.get_next_index());
        let checkpoint = LoadedCheckpoint { header, tables, disk_replay, file_bytes, dropped_bytes, is_local };
        Ok(Some(ReplicaInput::Checkpoint(Box::new(checkpoint))))
    }
}
