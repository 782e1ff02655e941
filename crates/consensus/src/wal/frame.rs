//! The checksummed frames of segments and manifests. All integers are little endian.
//!
//! A file starts with a header frame: `length: u32, crc32: u32`, the format version as one byte, and a value. In format
//! 1 the records of a segment have frames of that kind too. In format 2 each starts with:
//!
//! | Field | Meaning |
//! |---|---|
//! | `length: u32` | The size of the body |
//! | `synced_length: u32` | The bytes of the segment that were fsynced before this frame was written |
//! | `body_checksum: u32` | The CRC-32 of the body |
//! | `prefix_checksum: u32` | The CRC-32 of the segment's salt, the frame's offset and the fields above |
//!
//! So a frame can be found at any offset, and neither row data nor a misplaced sector is taken for one.

use std::io;

use super::stored::is_format_1_record;
use crate::disk::{Format, Stored, encode_value};

const HEADER_PREFIX_BYTES: usize = 8;
const RECORD_PREFIX_BYTES: usize = 16;

/// Returns the header frame with `value`.
pub fn encode_header_frame(value: &impl Stored) -> io::Result<Vec<u8>> {
    let mut body = vec![Format::CURRENT as u8];
    encode_value(value, &mut body)?;
    Ok([&convert_to_u32(body.len() as u64)?.to_le_bytes()[..], &crc32fast::hash(&body).to_le_bytes(), &body].concat())
}

/// Returns the value and the length of the header frame that `bytes` starts with, or `None` if the frame is invalid.
pub fn decode_header_frame<T: Stored>(bytes: &[u8]) -> io::Result<Option<(T, usize)>> {
    let Some((&[version, ref value @ ..], length)) = split_unsalted_frame(bytes) else {
        return Ok(None);
    };
    Ok(Some((Format::from_version(version.into())?.decode_value(value)?, length)))
}

/// Returns the body and the total length of a frame with a header's prefix, if it is valid.
fn split_unsalted_frame(bytes: &[u8]) -> Option<(&[u8], usize)> {
    let (body, checksum) = get_unverified_body(bytes)?;
    (!body.is_empty() && crc32fast::hash(body) == checksum).then_some((body, HEADER_PREFIX_BYTES + body.len()))
}

fn get_unverified_body(bytes: &[u8]) -> Option<(&[u8], u32)> {
    let [length, checksum] = read_integers(bytes)?;
    Some((bytes[HEADER_PREFIX_BYTES..].get(..length as usize)?, checksum))
}

fn read_integers<const COUNT: usize>(bytes: &[u8]) -> Option<[u32; COUNT]> {
    Some(bytes.as_chunks().0.first_chunk()?.map(u32::from_le_bytes))
}

fn convert_to_u32(length: u64) -> io::Result<u32> {
    u32::try_from(length).map_err(|_| io::Error::other(format!("the length {length} does not fit in a frame")))
}

/// How the records of one segment are framed.
#[derive(Clone, Copy)]
pub enum Framing {
    Version1,
    /// Also that of formats 3 and 4, whose records are the same.
    Version2 {
        salt: Salt,
    },
}

/// A random number in the header of a segment.
#[derive(Clone, Copy)]
pub struct Salt(pub u32);

impl Salt {
    /// Appends the frame of `value` to `batch`, which will be written at the offset `synced_length`.
    pub fn encode_frame(self, value: &impl Stored, synced_length: u64, batch: &mut Vec<u8>) -> io::Result<()> {
        let start = batch.len();
        batch.extend_from_slice(&[0; RECORD_PREFIX_BYTES]);
        encode_value(value, batch)?;
        let (prefix, body) = batch[start..].split_at_mut(RECORD_PREFIX_BYTES);
        let fields = [convert_to_u32(body.len() as u64)?, convert_to_u32(synced_length)?, crc32fast::hash(body)];
        prefix[..12].copy_from_slice(fields.map(u32::to_le_bytes).as_flattened());
        prefix[12..].copy_from_slice(&self.compute_prefix_checksum(synced_length + start as u64, fields).to_le_bytes());
        Ok(())
    }

    fn compute_prefix_checksum(self, offset: u64, [length, synced_length, body_checksum]: [u32; 3]) -> u32 {
        crc32fast::hash(
            [self.0, offset as u32, length, synced_length, body_checksum].map(u32::to_le_bytes).as_flattened(),
        )
    }

    /// Returns `length`, `synced_length` and `body_checksum` if `bytes` starts with a prefix that is valid at `offset`.
    fn decode_prefix(self, bytes: &[u8], offset: u64) -> Option<[u32; 3]> {
        let [fields @ .., prefix_checksum] = read_integers::<4>(bytes)?;
        let [length, synced_length, _] = fields;
        let is_plausible = length > 0 && u64::from(synced_length) <= offset;
        (is_plausible && self.compute_prefix_checksum(offset, fields) == prefix_checksum).then_some(fields)
    }
}

impl Framing {
    pub fn get_format(self) -> Format {
        match self {
            Self::Version1 => Format::Version1,
            Self::Version2 { .. } => Format::Version2,
        }
    }

    /// Returns the body and the total length of the frame that `bytes` starts with, if it is valid at `offset`.
    pub fn split_frame(self, bytes: &[u8], offset: u64) -> Option<(&[u8], usize)> {
        let Self::Version2 { salt } = self else { return split_unsalted_frame(bytes) };
        let [length, _, body_checksum] = salt.decode_prefix(bytes, offset)?;
        let body = bytes[RECORD_PREFIX_BYTES..].get(..length as usize)?;
        (crc32fast::hash(body) == body_checksum).then_some((body, RECORD_PREFIX_BYTES + body.len()))
    }

    /// Returns whether a later frame of `segment` shows that the byte at `invalid_offset` had been fsynced. Format 1
    /// does not record that, so there any later frame counts.
    pub fn has_later_batch(self, segment: &[u8], invalid_offset: usize) -> bool {
        (invalid_offset + 1..segment.len()).any(|offset| {
            let bytes = &segment[offset..];
            match self {
                // The structure is tested first, because a checksum at every offset would take quadratic time.
                Self::Version1 => {
                    get_unverified_body(bytes).is_some_and(|(body, _)| is_format_1_record(body))
                        && split_unsalted_frame(bytes).is_some()
                }
                Self::Version2 { salt } => salt
                    .decode_prefix(bytes, offset as u64)
                    .is_some_and(|[_, synced_length, _]| synced_length as usize > invalid_offset),
            }
        })
    }
}
