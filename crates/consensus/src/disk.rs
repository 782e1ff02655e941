//! The encoding of every value that a replica stores.
//!
//! A stored type is separate from the types in memory and on the wire, and golden bytes pin it. Formats 2 to 4
//! are MessagePack with named fields; frequent values have names of one letter. A type grows without a new version by:
//!
//! - a new variant, or
//! - a new field with `#[serde(default, skip_serializing_if = ...)]`, whose absence means what older values meant.
//!
//! Every stored struct has `#[serde(deny_unknown_fields)]`, so an older build refuses a value that uses an extension
//! and never applies half of it. A name is never reused.
//!
//! Format 1 is positional `postcard`. It is converted when it is read and never rewritten, so an upgrade has no
//! intermediate state that a crash could leave.

use std::io;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidemark_repr::{LogPosition, NodeId};

/// A type of the current format, which also decodes its values of formats 2 and 3.
pub trait Stored: Serialize + DeserializeOwned {
    /// The same value in format 1. This type never changes.
    type Format1: DeserializeOwned;

    /// Converts a value of format 1.
    fn from_format_1(value: Self::Format1) -> Self;
}

impl<T: Stored> Stored for Option<T> {
    type Format1 = Option<T::Format1>;

    fn from_format_1(value: Self::Format1) -> Self {
        value.map(T::from_format_1)
    }
}

impl<T: Stored> Stored for Vec<T> {
    type Format1 = Vec<T::Format1>;

    fn from_format_1(values: Self::Format1) -> Self {
        values.into_iter().map(T::from_format_1).collect()
    }
}

/// A version of the on-disk format.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    /// Only read.
    Version1 = 1,
    /// Only read.
    Version2 = 2,
    /// Only read.
    Version3 = 3,
    /// Read and written.
    Version4 = 4,
}

impl Format {
    /// The format that this build writes.
    pub const CURRENT: Self = Self::Version4;

    /// Returns the format with the number `version`, or the error for a file of a later build.
    pub fn from_version(version: u32) -> io::Result<Self> {
        match version {
            1 => Ok(Self::Version1),
            2 => Ok(Self::Version2),
            3 => Ok(Self::Version3),
            4 => Ok(Self::Version4),
            _ => Err(io::Error::other(format!(
                "the files have format version {version}, and this build reads 1 to 4; run the build that wrote them"
            ))),
        }
    }

    /// Decodes a value of this format.
    pub fn decode_value<T: Stored>(self, bytes: &[u8]) -> io::Result<T> {
        // The checksum of `bytes` has matched, so a failure is no corruption, and must not cause a truncation.
        let result = match self {
            Self::Version1 => postcard::from_bytes(bytes).map(T::from_format_1).map_err(|error| error.to_string()),
            Self::Version2 | Self::Version3 | Self::Version4 => {
                rmp_serde::from_slice(bytes).map_err(|error| error.to_string())
            }
        };
        result.map_err(|cause| {
            io::Error::other(format!("cannot decode a stored value ({cause}); run the build that wrote it"))
        })
    }
}

/// Appends `value` to `buffer` in the current format.
pub fn encode_value(value: &impl Stored, buffer: &mut Vec<u8>) -> io::Result<()> {
    rmp_serde::encode::write_named(buffer, value).map_err(io::Error::other)
}

/// What precedes a value of [`encode_versioned`].
pub const VERSION_PREFIX: [u8; 2] = [0, Format::CURRENT as u8];

/// Appends a zero, the format version and `value`. It is for values that peers copy between files of different formats.
/// In format 1 such a value must be a single byte or start with another byte than zero.
pub fn encode_versioned(value: &impl Stored, buffer: &mut Vec<u8>) -> io::Result<()> {
    buffer.extend(VERSION_PREFIX);
    encode_value(value, buffer)
}

/// Decodes the result of [`encode_versioned`], or a value of format 1.
pub fn decode_versioned<T: Stored>(bytes: &[u8]) -> io::Result<T> {
    let (format, value) = split_version(bytes)?;
    format.decode_value(value)
}

/// Returns the format that the prefix of `bytes` names, or format 1 if there is none, and the remaining bytes.
pub fn split_version(bytes: &[u8]) -> io::Result<(Format, &[u8])> {
    match bytes {
        [0, version, value @ ..] => Ok((Format::from_version((*version).into())?, value)),
        _ => Ok((Format::Version1, bytes)),
    }
}

/// The `skip_serializing_if` of an optional integer field.
pub fn is_zero(value: &u64) -> bool {
    *value == 0
}

/// A [`LogPosition`] in both formats: the term, the leader and the index.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct StoredPosition(u64, u32, u64);

impl From<LogPosition> for StoredPosition {
    fn from(LogPosition { term, leader, index }: LogPosition) -> Self {
        Self(term, leader.0, index)
    }
}

impl From<StoredPosition> for LogPosition {
    fn from(StoredPosition(term, leader, index): StoredPosition) -> Self {
        Self { term, leader: NodeId(leader), index }
    }
}
