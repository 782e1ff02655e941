//! The stored form of a snapshot. [`tidemark_consensus::disk`] has the rules for changing it.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_consensus::disk::{Stored, StoredPosition, decode_versioned, encode_versioned, is_zero};
use tidemark_repr::{CollectionId, LogId, Timestamp};
use tidemark_timeline::{LogAdvance, TransactionId};

use crate::state::LogCuts;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct StoredSnapshot {
    /// The state without its logs, as MessagePack with named fields.
    state: Bytes,
    logs: Vec<StoredLogCuts>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct StoredLogCuts {
    log: u32,
    position: Option<StoredPosition>,
    advances: Vec<StoredAdvance>,
    compacted_through: u64,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct StoredAdvance {
    #[serde(rename = "t")]
    timestamp: u64,
    #[serde(rename = "p")]
    position: StoredPosition,
    #[serde(rename = "w")]
    tables: Vec<u32>,
    /// The deadline and the nonce of each transaction.
    #[serde(rename = "c")]
    commits: Vec<(u64, u128)>,
    #[serde(rename = "v", default, skip_serializing_if = "is_zero")]
    min_catalog_version: u64,
}

/// Joins the encoded `state` and the cuts of `logs`.
pub(crate) fn encode_snapshot(state: Vec<u8>, logs: &BTreeMap<LogId, LogCuts>) -> std::io::Result<Vec<u8>> {
    let store_advance =
        |(timestamp, LogAdvance { log: _, position, tables, commits, min_catalog_version }): &(Timestamp, _)| {
            StoredAdvance {
                timestamp: *timestamp,
                position: (*position).into(),
                tables: tables.iter().map(|table| table.0).collect(),
                commits: commits.iter().map(|id| (id.deadline, id.nonce)).collect(),
                min_catalog_version: *min_catalog_version,
            }
        };
    let store_cuts = |(log, LogCuts { position, advances, compacted_through }): (&LogId, &_)| StoredLogCuts {
        log: log.0,
        position: position.map(Into::into),
        advances: advances.iter().map(store_advance).collect(),
        compacted_through: *compacted_through,
    };
    let mut snapshot = Vec::new();
    encode_versioned(
        &StoredSnapshot { state: state.into(), logs: logs.iter().map(store_cuts).collect() },
        &mut snapshot,
    )?;
    Ok(snapshot)
}

/// Returns the arguments of [`encode_snapshot`].
pub(crate) fn decode_snapshot(snapshot: &[u8]) -> std::io::Result<(Bytes, BTreeMap<LogId, LogCuts>)> {
    let load_cuts = |StoredLogCuts { log, position, advances, compacted_through }| {
        let load_advance = |StoredAdvance { timestamp, position, tables, commits, min_catalog_version }| {
            let tables = tables.into_iter().map(CollectionId).collect();
            let commits = commits.into_iter().map(|(deadline, nonce)| TransactionId { deadline, nonce }).collect();
            (timestamp, LogAdvance { log: LogId(log), position: position.into(), tables, commits, min_catalog_version })
        };
        let advances = advances.into_iter().map(load_advance).collect();
        (LogId(log), LogCuts { position: position.map(Into::into), advances, compacted_through })
    };
    let StoredSnapshot { state, logs } = decode_versioned(snapshot)?;
    Ok((state, logs.into_iter().map(load_cuts).collect()))
}

// Format 1.

impl Stored for StoredSnapshot {
    type Format1 = (Bytes, Vec<<StoredLogCuts as Stored>::Format1>);

    fn from_format_1((state, logs): Self::Format1) -> Self {
        Self { state, logs: Stored::from_format_1(logs) }
    }
}

impl Stored for StoredLogCuts {
    type Format1 = (u32, Option<StoredPosition>, Vec<<StoredAdvance as Stored>::Format1>, u64);

    fn from_format_1((log, position, advances, compacted_through): Self::Format1) -> Self {
        Self { log, position, advances: Stored::from_format_1(advances), compacted_through }
    }
}

impl Stored for StoredAdvance {
    type Format1 = (u64, u32, StoredPosition, Vec<u32>, Vec<(u64, u128)>);

    fn from_format_1((timestamp, _log, position, tables, commits): Self::Format1) -> Self {
        Self { timestamp, position, tables, commits, min_catalog_version: 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn format_1_converts_to_the_golden_bytes_of_format_3() {
        let format_1 = b"\x01s\x01\x03\x01\x02\x01\x06\x01\x14\x03\x02\x01\x06\x01\x05\x01\x64\x09\x0a";
        let format_3 = b"\0\x03\x82\xa5state\xc4\x01s\xa4logs\x91\x84\xa3log\x03\xa8position\x93\x02\x01\x06\
            \xa8advances\x91\x84\xa1t\x14\xa1p\x93\x02\x01\x06\xa1w\x91\x05\
            \xa1c\x91\x92\x64\xc4\x10\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\x09\xb1compacted_through\x0a";
        let (state, logs) = decode_snapshot(format_1).unwrap();
        assert_eq!(encode_snapshot(state.to_vec(), &logs).unwrap(), format_3);
        assert_eq!(decode_snapshot(format_3).unwrap(), (state, logs));
    }
}
