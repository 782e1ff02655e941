//! The stored form of commands and snapshots.
//!
//! No change of a type in memory can silently change or misread them. `format_4.schema` freezes the name and the type
//! of every field and variant, and a test compares it with the code. Decoding refuses a later version.
//!
//! A new field needs `#[serde(default)]`, with a default that means what older values meant. A name is never reused.

mod format_1;
#[cfg(test)]
mod schema;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_consensus::disk::{
    Format, StoredPosition, VERSION_PREFIX, decode_versioned, encode_versioned, is_zero, split_version,
};
use tidemark_repr::{CollectionId, LogId, Timestamp};
use tidemark_timeline::{LogAdvance, TransactionId};

use crate::state::{Command, LogCuts, State};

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
fn encode_snapshot(state: Vec<u8>, logs: &BTreeMap<LogId, LogCuts>) -> std::io::Result<Vec<u8>> {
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
fn decode_snapshot(snapshot: &[u8]) -> std::io::Result<(Bytes, BTreeMap<LogId, LogCuts>)> {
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

impl State {
    pub(crate) fn encode(&self) -> anyhow::Result<Vec<u8>> {
        Ok(encode_snapshot(rmp_serde::to_vec_named(self)?, &self.logs)?)
    }

    pub(crate) fn decode(snapshot: &[u8]) -> anyhow::Result<Self> {
        let (named, logs) = decode_snapshot(snapshot)?;
        let mut state: Self = decode_named(&named)?;
        state.logs = logs;
        if split_version(snapshot)?.0 == Format::Version1 {
            for change in format_1::list_placements(&named)? {
                Arc::make_mut(&mut state.metadata).apply_change(&change, 0)?;
            }
        }
        Ok(state)
    }
}

/// Returns the payload of the log entry for `command`.
pub(crate) fn encode_command(command: &Command) -> anyhow::Result<Vec<u8>> {
    let mut payload = VERSION_PREFIX.to_vec();
    rmp_serde::encode::write_named(&mut payload, command)?;
    Ok(payload)
}

/// Decodes a command of any format. Those of formats 1 and 2 lack only the version.
pub(crate) fn decode_command(payload: &[u8]) -> anyhow::Result<Command> {
    decode_named(split_version(payload)?.1)
}

/// Decodes MessagePack with named fields.
pub(crate) fn decode_named<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> anyhow::Result<T> {
    let (value, errors) = tidemark_catalog::decode_with_definitions(bytes)?;
    for error in errors {
        tracing::error!("{}; statements that use it fail", error.message);
    }
    Ok(value)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_command_of_a_later_format_is_refused() {
        let mut payload = encode_command(&Command::default()).unwrap();
        assert!(decode_command(&payload).is_ok() && decode_command(&payload[VERSION_PREFIX.len()..]).is_ok());
        payload[1] += 1;
        assert!(decode_command(&payload).unwrap_err().to_string().contains("format version 5"));
    }

    #[test]
    fn format_1_converts_to_the_golden_bytes_of_format_4() {
        let format_1 = b"\x01s\x01\x03\x01\x02\x01\x06\x01\x14\x03\x02\x01\x06\x01\x05\x01\x64\x09\x0a";
        let format_4 = b"\0\x04\x82\xa5state\xc4\x01s\xa4logs\x91\x84\xa3log\x03\xa8position\x93\x02\x01\x06\
            \xa8advances\x91\x84\xa1t\x14\xa1p\x93\x02\x01\x06\xa1w\x91\x05\
            \xa1c\x91\x92\x64\xc4\x10\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\x09\xb1compacted_through\x0a";
        let (state, logs) = decode_snapshot(format_1).unwrap();
        assert_eq!(encode_snapshot(state.to_vec(), &logs).unwrap(), format_4);
        assert_eq!(decode_snapshot(format_4).unwrap(), (state, logs));
    }
}
