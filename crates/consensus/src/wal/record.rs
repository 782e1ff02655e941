//! The on-disk records: `length: u32, crc32: u32`, little endian, then a postcard body.
//!
//! The types are independent of `openraft`, so that an upgrade of it cannot change the format.

use std::collections::BTreeSet;
use std::io;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidemark_repr::{LogPosition, NodeId};

use crate::{GroupId, Term};

const FORMAT_VERSION: u32 = 1;
const FRAME_HEADER_BYTES: usize = 8;

/// The first field of every file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileIdentity {
    format_version: u32,
    deployment_id: String,
    group: GroupId,
}

impl FileIdentity {
    pub fn new(deployment_id: &str, group: GroupId) -> Self {
        Self { format_version: FORMAT_VERSION, deployment_id: deployment_id.to_owned(), group }
    }

    /// Fails unless `body`, the first frame of a file, starts with this identity.
    pub fn check_header(&self, body: &[u8]) -> io::Result<()> {
        let format_version: u32 = decode_body(body)?;
        if format_version != FORMAT_VERSION {
            return Err(io::Error::other(format!(
                "the files have format version {format_version}; this build reads {FORMAT_VERSION}"
            )));
        }
        let actual: Self = decode_body(body)?;
        if actual != *self {
            return Err(io::Error::other(format!(
                "the files belong to group {} of deployment {:?}, not to group {} of deployment {:?}",
                actual.group, actual.deployment_id, self.group, self.deployment_id
            )));
        }
        Ok(())
    }
}

/// The first frame of a segment.
#[derive(Serialize, Deserialize)]
pub struct SegmentHeader {
    pub identity: FileIdentity,
    /// The record bytes of the preceding segment. A mismatch reveals records that were lost there.
    pub previous_length: u64,
    /// Repeated here so that deleting older segments never deletes the vote.
    pub vote: Option<Vote>,
}

/// The highest term that a replica has accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Vote {
    pub term: Term,
    /// Whether the term's candidate is known to have won.
    pub is_committed: bool,
}

/// The members of a group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    /// One set, or two during a change. A quorum is a majority of each.
    pub voter_sets: Vec<BTreeSet<NodeId>>,
    pub learners: BTreeSet<NodeId>,
}

impl Membership {
    pub fn get_voters(&self) -> BTreeSet<NodeId> {
        self.voter_sets.iter().flatten().copied().collect()
    }
}

/// A membership and the position of its entry.
pub type MembershipEntry = (LogPosition, Membership);

/// The contents of an entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Body {
    Blank,
    Payload(Bytes),
    Membership(Membership),
}

/// An entry of the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogEntry {
    pub position: LogPosition,
    pub body: Body,
}

impl LogEntry {
    /// Returns the payload size plus a fixed overhead, so that byte limits also bound entry counts.
    pub fn get_byte_count(&self) -> u64 {
        match &self.body {
            Body::Payload(payload) => ENTRY_OVERHEAD_BYTES + payload.len() as u64,
            _ => ENTRY_OVERHEAD_BYTES,
        }
    }
}

/// The memory that is charged for an entry besides its payload.
pub const ENTRY_OVERHEAD_BYTES: u64 = 128;

/// A frame after the segment header. Replaying the records in order yields the vote and the log.
#[derive(Serialize, Deserialize)]
pub enum Record {
    Vote(Vote),
    Entry(LogEntry),
    /// Removes the entries at and after `first_index`.
    Truncate {
        first_index: u64,
    },
}

/// Appends `value` to `buffer` as one frame.
pub fn encode_frame(value: &impl Serialize, buffer: &mut Vec<u8>) -> io::Result<()> {
    let start = buffer.len();
    buffer.extend_from_slice(&[0; FRAME_HEADER_BYTES]);
    postcard::to_io(value, &mut *buffer).map_err(io::Error::other)?;
    let (header, body) = buffer[start..].split_at_mut(FRAME_HEADER_BYTES);
    let length = u32::try_from(body.len()).map_err(io::Error::other)?;
    header[..4].copy_from_slice(&length.to_le_bytes());
    header[4..].copy_from_slice(&crc32fast::hash(body).to_le_bytes());
    Ok(())
}

/// Returns the body and the total length of the frame that `bytes` starts with, if it is complete
/// and its checksum matches.
pub fn split_frame(bytes: &[u8]) -> Option<(&[u8], usize)> {
    let (length, rest) = bytes.split_first_chunk()?;
    let (checksum, rest) = rest.split_first_chunk()?;
    let body = rest.get(..u32::from_le_bytes(*length) as usize)?;
    let is_valid = !body.is_empty() && crc32fast::hash(body) == u32::from_le_bytes(*checksum);
    is_valid.then_some((body, FRAME_HEADER_BYTES + body.len()))
}

/// Returns whether a valid frame follows the invalid frame that `bytes` starts with.
pub fn has_following_frame(bytes: &[u8]) -> bool {
    let length = bytes.first_chunk().map(|length| u32::from_le_bytes(*length) as usize);
    let rest = length.and_then(|length| bytes.get(FRAME_HEADER_BYTES + length..));
    rest.and_then(split_frame).is_some()
}

/// Decodes a value from the start of a frame's body.
pub fn decode_body<T: DeserializeOwned>(body: &[u8]) -> io::Result<T> {
    postcard::from_bytes(body).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
}
