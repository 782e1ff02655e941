//! Splits a batch of records over log entries of bounded size. This is an on-disk format.
//!
//! Raft copies an entry in one step on the threads that also send heartbeats, so one entry for a large
//! transaction would cause elections.
//!
//! # Invariant
//!
//! A batch takes effect only if all its fragments are in the log in order, with no other fragment
//! between them. A leader reports only the last fragment of a batch as a head, so no cut divides one.

use std::io;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_consensus::disk::{decode_versioned, encode_versioned};
use tidemark_repr::shared_bytes::decode_shared;

use super::Record;
use super::stored::StoredRecord;

/// The payload of one log entry, as `postcard` in every format. The reassembled batch names its format.
#[derive(Serialize, Deserialize)]
struct Fragment<'a> {
    /// Distinguishes the fragments of batches that were only partly appended.
    batch_id: u32,
    index: u32,
    count: u32,
    bytes: &'a [u8],
}

/// The four varints before the bytes of a [`Fragment`].
const MAX_HEADER_BYTES: usize = 25;

/// Encodes `records` as at least one entry payload of about `fragment_bytes` at most. Batches of one
/// term must have distinct values of `batch_id`.
pub fn encode_batch(records: &[Record], batch_id: u32, fragment_bytes: usize) -> io::Result<Vec<Bytes>> {
    let estimate_size = |record: &Record| record.get_byte_size() + 64 * (1 + record.writes.len());
    let mut buffer = Vec::with_capacity(MAX_HEADER_BYTES + records.iter().map(estimate_size).sum::<usize>());
    buffer.resize(MAX_HEADER_BYTES, 0);
    encode_versioned(&records.iter().map(StoredRecord::from).collect::<Vec<_>>(), &mut buffer)?;
    let batch = &buffer[MAX_HEADER_BYTES..];
    let count = batch.len().div_ceil(fragment_bytes) as u32;
    if count == 1 {
        // The fields of `Fragment` up to the length of its bytes are put before the batch, which is not copied.
        let header = postcard::to_stdvec(&(batch_id, 0u32, count, batch.len())).map_err(io::Error::other)?;
        let start = MAX_HEADER_BYTES - header.len();
        buffer[start..MAX_HEADER_BYTES].copy_from_slice(&header);
        return Ok(vec![Bytes::from(buffer).slice(start..)]);
    }
    let encode_fragment = |(bytes, index): (&[u8], u32)| {
        let buffer = Vec::with_capacity(MAX_HEADER_BYTES + bytes.len());
        postcard::to_extend(&Fragment { batch_id, index, count, bytes }, buffer)
            .map(Bytes::from)
            .map_err(io::Error::other)
    };
    batch.chunks(fragment_bytes).zip(0..).map(encode_fragment).collect()
}

/// The changes of the records are slices of `batch`.
fn decode_batch(batch: &Bytes) -> io::Result<Vec<Record>> {
    let records = decode_shared(batch, batch.len(), decode_versioned::<Vec<StoredRecord>>)?;
    Ok(records.into_iter().map(Record::from).collect())
}

/// Reassembles batches from consecutive entry payloads, and skips the incomplete ones.
#[derive(Default)]
pub struct BatchDecoder {
    /// The batch and the index of the fragment that continues `fragments`.
    expected: Option<(u32, u32)>,
    /// A growing buffer would keep up to twice its size for as long as a stage has the batch.
    fragments: Vec<Bytes>,
}

impl BatchDecoder {
    /// Returns the records of the batch that `payload` completes, or none.
    pub fn decode_entry(&mut self, payload: &Bytes) -> io::Result<Vec<Record>> {
        let Fragment { batch_id, index, count, bytes } = postcard::from_bytes(payload).map_err(io::Error::other)?;
        let expected = self.expected.take();
        if count == 1 {
            return decode_batch(&payload.slice_ref(bytes));
        } else if index == 0 {
            self.fragments.clear();
        } else if expected != Some((batch_id, index)) {
            return Ok(Vec::new());
        }
        self.fragments.push(payload.slice_ref(bytes));
        if index + 1 == count {
            return decode_batch(&std::mem::take(&mut self.fragments).concat().into());
        }
        self.expected = Some((batch_id, index + 1));
        Ok(Vec::new())
    }
}

#[cfg(test)]
mod tests {
    use tidemark_timeline::TransactionId;

    use super::*;

    fn encode_transaction(batch_id: u32) -> Vec<Bytes> {
        let id = TransactionId { deadline: batch_id.into(), nonce: u128::MAX };
        encode_batch(&[Record::new_abort(id)], batch_id, 12).unwrap()
    }

    #[test]
    fn every_subset_of_fragments_yields_exactly_its_complete_batches() {
        let fragments = [encode_transaction(1), encode_transaction(2), encode_transaction(3)].concat();
        assert_eq!(fragments.len(), 9);
        for mask in 0..1_u32 << 9 {
            let mut decoder = BatchDecoder::default();
            let appended = fragments.iter().enumerate().filter(|(index, _)| mask >> index & 1 == 1);
            let records = appended.flat_map(|(_, payload)| decoder.decode_entry(payload).unwrap());
            let actual: Vec<u64> = records.map(|record| record.id.deadline).collect();
            let expected: Vec<u64> = (1..=3).filter(|batch| mask >> (3 * (batch - 1)) & 7 == 7).collect();
            assert_eq!(actual, expected, "mask {mask:09b}");
        }
    }
}
