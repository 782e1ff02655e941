//! Round trips of chunks, and damaged or oversized ones.

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use tidemark_columnar::stream::{ChunkEncoder, DecodeError, decode_chunk};
use tidemark_columnar::{ColumnBatch, Selection};
use tidemark_repr::{Datum, Row, RowBatch, SqlError};

use crate::batches::assert_rows_equal;
use crate::generators::{generate_rows, pack_numeric, select_rows};

const MAX_BYTES: usize = 1 << 18;

fn encode_rows(rows: &RowBatch, errors: &[(SqlError, i64)]) -> Vec<u8> {
    let (batch, mut chunk) = (ColumnBatch::from_rows(rows), Vec::new());
    ChunkEncoder::default().encode_chunk(&batch, batch.select_all(), errors, &mut chunk);
    chunk
}

fn append_checksum(contents: &[u8]) -> Vec<u8> {
    [contents, &crc32fast::hash(contents).to_le_bytes()].concat()
}

proptest! {
    #[test]
    fn chunks_preserve_rows_and_errors(rows in generate_rows(), choices: Vec<Index>, max_bytes in 0..6000usize) {
        let (batch, (indexes, selected)) = (ColumnBatch::from_rows(&rows), select_rows(&rows, &choices));
        let errors = [(SqlError::internal("message").with_hint("hint"), -2)];
        let (mut encoder, mut decoded) = (ChunkEncoder::default(), ColumnBatch::default());
        for (selection, expected) in [(batch.select_all(), &rows), (Selection::Indexes(&indexes), &selected)] {
            let (mut received, mut buffer) = (ColumnBatch::default(), Vec::new());
            let parts = batch.split_by_bytes(selection, max_bytes).map(|part| (part, &errors[..0]));
            for (part, errors) in parts.chain([((0..0).into(), &errors[..])]) {
                let start = buffer.len();
                encoder.encode_chunk(&batch, part, errors, &mut buffer);
                decode_chunk(&buffer[start..], MAX_BYTES, &mut decoded)?;
                received.push_batch(&decoded);
            }
            assert_rows_equal(&received, expected);
            prop_assert_eq!(received.get_errors(), &errors);
        }
    }

    #[test]
    fn damaged_and_truncated_chunks_are_refused(rows in generate_rows(), offset: Index, mask in 1..=255u8) {
        let (mut chunk, mut decoded) = (encode_rows(&rows, &[]), ColumnBatch::from_rows(&rows));
        let contents = &chunk[..chunk.len() - 4];
        let truncated = append_checksum(&contents[..offset.index(contents.len())]);
        let extended = append_checksum(&[contents, &[mask]].concat());
        *offset.get_mut(&mut chunk) ^= mask;
        for input in [chunk, truncated, extended] {
            prop_assert!(decode_chunk(&input, MAX_BYTES, &mut decoded).is_err() && decoded.is_empty());
        }
    }

    #[test]
    fn any_contents_give_an_error_or_a_valid_batch(rows in generate_rows(), edits in vec(any::<(Index, u8)>(), 60)) {
        let (chunk, mut decoded) = (encode_rows(&rows, &[(SqlError::internal("a"), 1)]), ColumnBatch::default());
        for (offset, byte) in edits {
            let mut contents = chunk[..chunk.len() - 4].to_vec();
            *offset.get_mut(&mut contents) = byte;
            if decode_chunk(&append_checksum(&contents), MAX_BYTES, &mut decoded).is_ok() {
                let decoded_rows = decoded.to_rows();
                prop_assert!(decoded_rows.iter().all(|(row, _)| row.validate().is_ok()));
                prop_assert_eq!(decoded_rows.len(), decoded.get_row_count());
            }
        }
    }
}

#[test]
fn oversized_chunks_are_refused() {
    let long_text = RowBatch::from_iter([(Row::pack([Datum::Text(&"a".repeat(MAX_BYTES))]), 1)]);
    for chunk in [
        // 2^32 - 1 rows without columns, all with the diff 1.
        append_checksum(&[0xff, 0xff, 0xff, 0xff, 0x0f, 0, 0, 2, 0]),
        encode_rows(&long_text, &[]),
        encode_rows(&(0..MAX_BYTES / 16).map(|_| (Row::pack([Datum::Int(1)]), 1)).collect(), &[]),
        encode_rows(&RowBatch::from_iter([(Row::pack([Datum::Null; 5000]), 1)]), &[]),
        encode_rows(&RowBatch::default(), &vec![(SqlError::internal(""), 1); 5000]),
    ] {
        let result = decode_chunk(&chunk, MAX_BYTES, &mut ColumnBatch::default());
        assert_eq!(result, Err(DecodeError::TooLarge { max_bytes: MAX_BYTES }));
    }
}

#[test]
fn values_outside_their_type_are_refused() {
    for (column, part) in [
        (&[7, 4][..], "fixed-width value"),
        (&[9, 0x80, 0x80, 0x80, 0x80, 0x20], "fixed-width value"),
        (&[3, 201, 0], "scale"),
        (&[3, 255, 0], "scale"),
        (&[13], "column tag"),
        (&[1, 65, 0xff], "encoded value"),
        (&[0x40, 0b10, 0], "bitmap of NULLs"),
        (&[0x80, 0b1, 2], "bitmap of missing rows"),
    ] {
        let chunk = append_checksum(&[&[1, 1, 0, 2], column].concat());
        assert_eq!(decode_chunk(&chunk, MAX_BYTES, &mut ColumnBatch::default()), Err(DecodeError::Malformed(part)));
    }
}

#[test]
fn a_chunk_has_the_documented_bytes() {
    let price = pack_numeric("0.05");
    let rows =
        [(Row::pack([1000.into(), "a".into(), price.get_datum(0)]), 1), (Row::pack([1002.into(), Datum::Null]), 1)];
    let expected: [&[u8]; 5] =
        [&[2, 3, 0], &[2, 0], &[0, 0xd0, 0x0f, 1, 0, 2], &[1, 65, b'a', 0], &[0xc3, 2, 2, 2, 0, 1, 5, 0]];
    assert_eq!(encode_rows(&RowBatch::from_iter(rows), &[]), append_checksum(&expected.concat()));
}
