//! Golden bytes of segments and manifests. A failure means that existing files no longer open.

use super::super::frame::{Framing, Salt};
use super::super::stored::{SegmentHeader, StoredRecord};
use super::super::sync_mark::SyncMark;
use super::*;
use crate::snapshot::SnapshotDescriptor;
use crate::snapshot_manifest::Manifest;

const POSITION: LogPosition = LogPosition { term: 2, leader: NodeId(1), index: 0 };
const VOTE: Vote = Vote { term: Term { number: 2, leader: NodeId(1) }, is_committed: true };

fn build_membership() -> Membership {
    Membership { voter_sets: vec![[NodeId(1), NodeId(2)].into()], learners: [NodeId(3)].into() }
}

fn list_entries() -> Vec<LogEntry> {
    let bodies = [Body::Membership(build_membership()), Body::Blank, Body::Payload("row".into())];
    (0..).zip(bodies).map(|(index, body)| LogEntry { position: LogPosition { index, ..POSITION }, body }).collect()
}

/// Returns a segment of format 1 with `VOTE`, the entries of `list_entries` and a truncation at index 3.
fn build_format_1_segment() -> Vec<u8> {
    let bodies: [&[u8]; 6] = [
        b"\x01\x04test\0\0\0",
        b"\0\x02\x01\x01",
        b"\x01\x02\x01\0\x02\x01\x02\x01\x02\x01\x03",
        b"\x01\x02\x01\x01\0",
        b"\x01\x02\x01\x02\x01\x03row",
        b"\x02\x03",
    ];
    bodies
        .map(|body| [&(body.len() as u32).to_le_bytes(), &crc32fast::hash(body).to_le_bytes(), body].concat())
        .concat()
}

#[test]
fn format_4_has_the_golden_bytes() {
    let identity = FileIdentity::new("test", GroupId::Log(tidemark_repr::LogId(7)));
    let header =
        SegmentHeader { identity: (&identity).into(), previous_length: 300, vote: Some(VOTE.into()), salt: Some(5) };
    let descriptor = SnapshotDescriptor {
        id: 9,
        position: POSITION,
        membership: (POSITION, build_membership()),
        length: 10,
        checksum: 11,
    };
    let mut frames = vec![
        encode_header_frame(&header).unwrap(),
        encode_header_frame(&Manifest::new(&identity, &descriptor)).unwrap(),
    ];
    let records = [Record::Vote(VOTE), Record::Truncate { first_index: 3 }];
    for record in records.into_iter().chain(list_entries().into_iter().map(Record::Entry)) {
        let mut frame = Vec::new();
        Salt(5).encode_frame(&StoredRecord::from(&record), 100, &mut frame).unwrap();
        let is_valid = |salt, offset| Framing::Version2 { salt: Salt(salt) }.split_frame(&frame, offset).is_some();
        assert!(is_valid(5, 100) && !is_valid(6, 100) && !is_valid(5, 101));
        frames.push(frame);
    }
    let file = tempfile::NamedTempFile::new().unwrap();
    let mark_file = tidemark_runtime::fs::File::create(file.path()).unwrap();
    SyncMark { sequence: 1, length: 300 }.write_to(&mark_file).unwrap();
    frames.push(fs::read(file.path()).unwrap());
    let actual: String = frames.iter().map(|frame| format!("{}\n", frame.escape_ascii())).collect();
    assert!(actual == include_str!("format_4.txt"), "the actual bytes are:\n{actual}");
}

#[test]
fn a_log_of_format_1_continues_in_format_2_after_a_crash_at_any_byte() {
    let directory = tempfile::tempdir().unwrap();
    let config = create_config(directory.path(), false);
    fs::write(get_segment_path(directory.path(), 1), build_format_1_segment()).unwrap();
    // A crash while format 1 created a segment leaves an empty file.
    let path = get_segment_path(directory.path(), 2);
    fs::write(&path, []).unwrap();
    let wal = Wal::open(config.clone(), None).unwrap();
    let old_model = Model { vote: Some(VOTE), snapshot: None, entries: list_entries() };
    let mut new_model = old_model.clone();
    new_model.append_entry(&wal, 5);
    close_wal(&wal);

    let (bytes, end) = (fs::read(&path).unwrap(), SyncMark::read_from(directory.path()).unwrap().length as usize);
    let (_, header_length) = decode_header_frame::<SegmentHeader>(&bytes).unwrap().unwrap();
    SyncMark::remove_file(directory.path()).unwrap();
    for length in header_length..=end {
        fs::write(&path, &bytes[..length]).unwrap();
        let wal = Wal::open(config.clone(), None).unwrap();
        close_wal(&wal);
        assert_eq!(&Model::read_from(&wal, None), if length == end { &new_model } else { &old_model });
    }
}

#[test]
fn a_flipped_bit_before_the_last_frame_of_format_1_is_corruption() {
    let directory = tempfile::tempdir().unwrap();
    let last_frame_bytes = 10;
    for bit_index in 0..8 * (build_format_1_segment().len() - last_frame_bytes) {
        let mut bytes = build_format_1_segment();
        bytes[bit_index / 8] ^= 1 << (bit_index % 8);
        fs::write(get_segment_path(directory.path(), 1), bytes).unwrap();
        let error = Wal::open(create_config(directory.path(), false), None).err();
        assert_eq!(error.map(|error| error.kind()), Some(io::ErrorKind::InvalidData), "bit {bit_index}");
    }
}
