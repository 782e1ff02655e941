//! Copies a log's cuts into the log itself, so that the coordinators can discard them without a checkpoint.
//!
//! # Invariant
//!
//! A replica reports a time only if its checkpoint and the entries that a cut has named hold every cut of the log
//! through that time. Such entries are as durable as acknowledged writes, and reach every replica with them.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_consensus::disk::{Stored, StoredPosition, decode_versioned, encode_versioned};
use tidemark_repr::{LogPosition, Timestamp};
use tidemark_timeline::{LogAdvance, TransactionId};

use super::stored::StoredTransactionId;

/// The start of a cut entry. As a fragment of a batch it would have the index 1 of 0 and no bytes, so decoders of
/// batches skip it.
const ENTRY_PREFIX: [u8; 4] = [0, 1, 0, 0];
/// An entry is due after this many cuts and commits. The coordinators keep about twice as many of each log.
const DUE_ITEM_COUNT: usize = 256;
/// An entry ends after this many, at about 1 MiB.
const MAX_ITEM_COUNT: usize = 32_768;

/// What a replica needs of a cut that names its log.
#[derive(Clone, Debug, PartialEq)]
pub struct LogCut {
    pub position: LogPosition,
    pub commits: Vec<TransactionId>,
    pub min_catalog_version: u64,
}

impl From<LogAdvance> for LogCut {
    fn from(LogAdvance { position, commits, min_catalog_version, log: _, tables: _ }: LogAdvance) -> Self {
        Self { position, commits, min_catalog_version }
    }
}

/// Consecutive cuts of a log.
#[derive(Clone, Debug, PartialEq)]
pub struct CutEntry {
    /// No cut after this time is missing.
    pub after: Timestamp,
    /// Each cut with its timestamp.
    pub cuts: Vec<(Timestamp, LogCut)>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct StoredCutEntry {
    after: u64,
    /// The timestamp, the position, the commits and the least catalog version.
    cuts: Vec<(u64, StoredPosition, Vec<StoredTransactionId>, u64)>,
}

/// Format 1 has no such entry.
#[derive(Deserialize)]
enum Format1CutEntry {}

impl Stored for StoredCutEntry {
    type Format1 = Format1CutEntry;

    fn from_format_1(value: Self::Format1) -> Self {
        match value {}
    }
}

impl CutEntry {
    /// Returns `after` and the timestamp of the last cut.
    pub fn get_times(&self) -> Range<Timestamp> {
        self.after..self.cuts.last().map_or(self.after, |(timestamp, _)| *timestamp)
    }

    /// Returns the payload of the log entry.
    pub fn encode_payload(self) -> io::Result<Bytes> {
        let store_cut = |(timestamp, cut): (Timestamp, LogCut)| {
            (timestamp, cut.position.into(), cut.commits.into_iter().map(Into::into).collect(), cut.min_catalog_version)
        };
        let mut payload = ENTRY_PREFIX.to_vec();
        let stored = StoredCutEntry { after: self.after, cuts: self.cuts.into_iter().map(store_cut).collect() };
        encode_versioned(&stored, &mut payload).map(|()| payload.into())
    }

    /// Returns `None` for the payload of any other entry.
    pub fn decode_payload(payload: &[u8]) -> io::Result<Option<Self>> {
        let Some(bytes) = payload.strip_prefix(&ENTRY_PREFIX) else { return Ok(None) };
        let StoredCutEntry { after, cuts } = decode_versioned(bytes)?;
        let cuts = cuts.into_iter().map(|(timestamp, position, commits, min_catalog_version)| {
            let commits = commits.into_iter().map(Into::into).collect();
            (timestamp, LogCut { position: position.into(), commits, min_catalog_version })
        });
        Ok(Some(Self { after, cuts: cuts.collect() }))
    }
}

/// Tracks which of the cuts that a replica has applied are in its log.
pub struct CutRecorder {
    /// The applied entries have every cut after its start and through its end.
    logged_times: Range<Timestamp>,
    /// All later cuts.
    unlogged_cuts: VecDeque<(Timestamp, LogCut)>,
    /// The cuts and commits since the last entry was taken or applied.
    new_item_count: usize,
}

impl CutRecorder {
    /// Starts at a checkpoint or at the creation of the log.
    pub fn new(timestamp: Timestamp) -> Self {
        Self { logged_times: timestamp..timestamp, unlogged_cuts: VecDeque::new(), new_item_count: 0 }
    }

    /// Records an applied cut, and the [times](CutEntry::get_times) of the entries that it has covered.
    pub fn record_cut(&mut self, timestamp: Timestamp, cut: LogCut, entry_times: Vec<Range<Timestamp>>) {
        for times in entry_times {
            if times.start > self.logged_times.end {
                self.logged_times.start = times.start;
            }
            self.logged_times.end = self.logged_times.end.max(times.end);
            self.unlogged_cuts.retain(|(timestamp, _)| *timestamp > times.end);
            self.new_item_count = 0;
        }
        self.new_item_count += 1 + cut.commits.len();
        self.unlogged_cuts.push_back((timestamp, cut));
    }

    /// Returns the time through which a replay from a checkpoint at `checkpoint_timestamp` needs no coordinator. It is
    /// `None` if later entries are useless without a new checkpoint, because a leader did not know the earlier cuts.
    pub fn find_recoverable_timestamp(&self, checkpoint_timestamp: Timestamp) -> Option<Timestamp> {
        (checkpoint_timestamp >= self.logged_times.start).then_some(checkpoint_timestamp.max(self.logged_times.end))
    }

    /// Returns the entry that a leader should append, if one is due. If the append fails, the next entry repeats it.
    pub fn take_entry(&mut self) -> Option<CutEntry> {
        if self.new_item_count < DUE_ITEM_COUNT {
            return None;
        }
        self.new_item_count = 0;
        let (mut cuts, mut item_count) = (Vec::new(), 0);
        for (timestamp, cut) in &self.unlogged_cuts {
            cuts.push((*timestamp, cut.clone()));
            item_count += 1 + cut.commits.len();
            if item_count >= MAX_ITEM_COUNT {
                break;
            }
        }
        Some(CutEntry { after: self.logged_times.end, cuts })
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::protocol::BatchDecoder;

    fn build_cut(index: u64, commit_count: usize) -> LogCut {
        let commits = vec![TransactionId { deadline: 5, nonce: 6 }; commit_count];
        LogCut { position: LogPosition { term: 3, index, ..LogPosition::default() }, commits, min_catalog_version: 7 }
    }

    #[test]
    fn an_entry_keeps_its_bytes_and_is_no_batch() {
        let entry = CutEntry { after: 1, cuts: vec![(2, build_cut(4, 1))] };
        let payload = entry.clone().encode_payload().unwrap();
        let start = b"\0\x01\0\0\0\x04\x82\xa5after\x01\xa4cuts\x91\x94\x02\x93\x03\0\x04\x91\x92\x05\xc4\x10";
        assert_eq!(payload, [&start[..], &6u128.to_be_bytes(), &[7]].concat());
        assert_eq!(CutEntry::decode_payload(&payload).unwrap(), Some(entry));
        assert!(BatchDecoder::default().decode_entry(&payload).unwrap().is_empty());
    }

    #[test]
    fn the_log_has_every_cut_that_a_replica_reports_under_restarts_and_lost_appends() {
        for seed in 0..200 {
            let mut random = StdRng::seed_from_u64(seed);
            let mut replicas = [0; 3].map(|checkpoint_timestamp| (CutRecorder::new(0), checkpoint_timestamp));
            let (mut log, mut appended, mut leader_index) = (Vec::<CutEntry>::new(), Vec::<CutEntry>::new(), 0);
            for timestamp in 1..300 {
                let covered = if random.random() { std::mem::take(&mut appended) } else { Vec::new() };
                log.extend(covered.clone());
                for (recorder, checkpoint_timestamp) in &mut replicas {
                    recorder.record_cut(
                        timestamp,
                        build_cut(timestamp, 50),
                        covered.iter().map(CutEntry::get_times).collect(),
                    );
                    let recoverable = recorder.find_recoverable_timestamp(*checkpoint_timestamp);
                    let is_logged = |time| log.iter().flat_map(|entry| &entry.cuts).any(|cut| cut.0 == time);
                    assert!((*checkpoint_timestamp + 1..=recoverable.unwrap_or(0)).all(is_logged), "seed {seed}");
                    let is_restarted = timestamp < 200 && random.random_bool(0.02);
                    if is_restarted {
                        *recorder = CutRecorder::new(timestamp);
                    }
                    if is_restarted || recoverable.is_none() {
                        *checkpoint_timestamp = timestamp;
                    }
                    assert!(timestamp < 299 || recoverable > Some(250), "seed {seed} has stalled at {recoverable:?}");
                }
                if random.random_bool(0.1) {
                    leader_index = random.random_range(0..3);
                }
                appended.extend(replicas[leader_index].0.take_entry().filter(|_| timestamp > 200 || random.random()));
            }
        }
    }
}
