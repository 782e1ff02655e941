//! Golden bytes of entries and checkpoints. A failure means that existing files no longer open.

use tidemark_repr::{CollectionId, Datum, Key, Row};

use super::*;
use crate::protocol::{BatchDecoder, Record, TableReader, encode_batch};

/// Transaction (deadline 100, nonce 9) has read one key of partition 1/0 and all of 2/3. Its rows follow.
const FORMAT_1_PREPARE: &[u8] = b"\x64\x09\x01\x02\x01\0\x01\x01\x01k\x02\x03\0\x01\x01\0\x01\0";
const PARTITION: PartitionId = PartitionId::new(CollectionId(1), 0);

fn build_row() -> Row {
    Row::pack([Datum::Int(7), Datum::Text("row")])
}

/// Returns a batch of format 1 that has the row of `build_row` with the diff 1.
fn build_format_1_rows() -> Vec<u8> {
    let row = build_row();
    let length = row.as_bytes().len() as u8;
    [&[1, length + 2, 2, length], row.as_bytes()].concat()
}

/// Returns an entry of format 1 with a commit, an abort and the prepare.
fn build_format_1_entry() -> Vec<u8> {
    let batch = [b"\x03\x62\x07\0\0\x63\x08\x02\0", FORMAT_1_PREPARE, &build_format_1_rows()].concat();
    [&[5, 0, 1, batch.len() as u8], &batch[..]].concat()
}

/// Returns a checkpoint of format 1 at timestamp 20, with the prepare, one commit, and a row inserted at 15.
fn build_format_1_checkpoint() -> Vec<u8> {
    let rows = build_format_1_rows();
    let frames: [&[u8]; 8] = [
        &[b"\x04\x01\x02\x01\x06\x14\x01\x64\x09", FORMAT_1_PREPARE, &rows, b"\x01\x62\x07\x0f"].concat(),
        b"\x01\x01\0\x01\0\x0f",
        &[b"\x01", &rows[..]].concat(),
        b"\0",
        b"\0",
        b"\x0a",
        &[b"\x01\x0f", &rows[..], b"\0"].concat(),
        b"\0",
    ];
    let frames = frames.map(|frame| [&(frame.len() as u32).to_le_bytes(), frame].concat());
    [&1_u32.to_le_bytes(), &frames.concat()[..]].concat()
}

fn decode_entry(payload: &[u8]) -> std::io::Result<Vec<Record>> {
    BatchDecoder::default().decode_entry(&payload.to_vec().into())
}

fn rewrite_entry(payload: &[u8]) -> Vec<u8> {
    encode_batch(&decode_entry(payload).unwrap(), 5, usize::MAX).unwrap().concat()
}

fn rewrite_checkpoint(bytes: &[u8]) -> Vec<u8> {
    let (header, tables) = CheckpointReader::open(bytes).unwrap().load_tables(&mut UnboundedLoader).unwrap();
    assert_eq!(tables.get_current_row(PARTITION, &Key::pack([Datum::Int(7)])), Some(build_row()));
    let mut output = Vec::new();
    PinnedCheckpoint::new(header, &tables).unwrap().write_to(&mut output, &Default::default(), u64::MAX).unwrap();
    output
}

#[test]
fn format_1_converts_to_the_golden_bytes_of_format_4() {
    let (entry, checkpoint) =
        (rewrite_entry(&build_format_1_entry()), rewrite_checkpoint(&build_format_1_checkpoint()));
    let actual = format!("{}\n{}\n", entry.escape_ascii(), checkpoint.escape_ascii());
    assert!(actual == include_str!("format_4.txt"), "the actual bytes are:\n{actual}");
    assert_eq!((rewrite_entry(&entry), rewrite_checkpoint(&checkpoint)), (entry, checkpoint));
}

#[test]
fn an_unknown_field_or_version_is_refused() {
    let decode_batch = |batch: &[u8]| decode_entry(&[&[5, 0, 1, batch.len() as u8], batch].concat()).unwrap_err();
    let message = decode_batch(b"\0\x02\x91\x81\xa6source\x01").to_string();
    assert!(message.contains("unknown field `source`"), "{message}");
    let message = decode_batch(b"\0\x05\x90").to_string();
    assert!(message.contains("format version 5"), "{message}");
}

#[test]
fn kept_columns_are_an_optional_field() {
    let mut records = decode_entry(&build_format_1_entry()).unwrap();
    records[2].writes[0].kept_columns = vec![1];
    let entry = encode_batch(&records, 5, usize::MAX).unwrap().concat();
    assert!(entry.escape_ascii().to_string().contains(r"row\xa1o\x91\x01"));
    assert_eq!(decode_entry(&entry).unwrap()[2].writes[0].kept_columns, [1]);
}

#[test]
fn a_limit_on_history_removes_whole_timestamps_of_the_largest_table() {
    let batch_bytes = 7;
    let build_batch = |timestamp| (timestamp, batch_bytes);
    let build_history =
        |since, timestamps: &[Timestamp]| (since, Vec::from_iter(timestamps.iter().copied().map(build_batch)));
    let mut histories = [build_history(1, &[2, 4, 4, 6, 8]), build_history(1, &[2, 4])];
    assert_eq!(limit_histories(&mut histories, &[Timestamp::MAX; 2], 7 * batch_bytes), 0);
    assert_eq!(limit_histories(&mut histories, &[Timestamp::MAX; 2], 5 * batch_bytes), 3 * batch_bytes);
    assert_eq!(histories, [build_history(4, &[6, 8]), build_history(1, &[2, 4])]);
}

#[test]
fn a_checkpoint_without_space_keeps_the_changes_that_an_archive_lacks() {
    let archive_hold = |timestamp| tidemark_timeline::Hold::new(HoldKind::Archive, PARTITION.collection, timestamp);
    // The row was inserted at 15, and the since is 10. Unknown holds may include an `archive` hold.
    for (standing_since, hold, expected_since) in
        [(5, None, 15), (5, Some(archive_hold(15)), 15), (5, Some(archive_hold(14)), 10), (0, None, 10)]
    {
        let holds = [tidemark_timeline::Hold::new_global(HoldKind::Standing, standing_since)].into_iter().chain(hold);
        let load_tables =
            |bytes: &[u8]| CheckpointReader::open(bytes).unwrap().load_tables(&mut UnboundedLoader).unwrap();
        let ((header, tables), mut output) = (load_tables(&build_format_1_checkpoint()), Vec::new());
        let checkpoint = PinnedCheckpoint::new(header, &tables).unwrap();
        checkpoint.write_to(&mut output, &Compaction::new(holds.collect(), 0), 0).unwrap();
        let sinces = Vec::from_iter(load_tables(&output).1.iter().map(|(_, table)| table.store.get_since()));
        assert_eq!(sinces, [expected_since], "standing hold {standing_since}, {hold:?}");
    }
}
