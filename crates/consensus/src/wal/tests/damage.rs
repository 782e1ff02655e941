//! Recovery from torn writes and from corruption.

use std::collections::BTreeMap;
use std::io::Write;

use proptest::sample::Index;

use super::super::sync_mark::SyncMark;
use super::*;
use crate::SnapshotWriter;
use crate::snapshot::{SnapshotStore, StagedSnapshot};

const SECTOR_BYTES: usize = 512;

#[derive(Clone, Copy, Debug)]
enum Damage {
    FlipBit(u8),
    ZeroSector,
    Truncate,
}

impl Damage {
    /// Changes `bytes` at a nonzero byte below `end`. Only `Truncate` affects the bytes from `end` on.
    fn apply_to(self, bytes: &mut Vec<u8>, end: usize, choice: Index) {
        let offset = *choice.get(&(0..end).filter(|offset| bytes[*offset] != 0).collect::<Vec<_>>());
        match self {
            Self::FlipBit(bit) => bytes[offset] ^= 1 << bit,
            Self::ZeroSector => bytes[..end].chunks_mut(SECTOR_BYTES).nth(offset / SECTOR_BYTES).unwrap().fill(0),
            Self::Truncate => bytes.truncate(offset),
        }
    }
}

fn generate_damage() -> impl Strategy<Value = Damage> {
    prop_oneof![(0..8u8).prop_map(Damage::FlipBit), Just(Damage::ZeroSector), Just(Damage::Truncate)]
}

/// Generates the payload sizes of each batch. Small payloads make damage to a frame's prefix likely.
fn generate_batches() -> impl Strategy<Value = Vec<Vec<usize>>> {
    let generate_sizes = |max_bytes: usize| prop::collection::vec(prop::collection::vec(0..max_bytes, 1..8), 2..7);
    prop_oneof![generate_sizes(4), generate_sizes(1500)]
}

fn create_large_config(directory: &Path, has_peers: bool) -> WalConfig {
    let mut config = create_config(directory, has_peers);
    config.options.segment_bytes = 8000;
    config
}

/// Writes each of `batches` with one fsync. Returns the entries, and the sync mark after each batch.
fn write_batches(directory: &Path, batches: &[Vec<usize>]) -> (Vec<LogEntry>, Vec<SyncMark>) {
    let wal = Wal::open(create_large_config(directory, false), None).unwrap();
    let (mut entries, mut marks) = (Vec::new(), Vec::new());
    for sizes in batches {
        // The payloads repeat the log's own bytes, so they contain what looks like frames.
        let contents = fs::read(get_segment_path(directory, 1)).unwrap_or_else(|_| vec![1]);
        let first_index = entries.len();
        for &size_bytes in sizes {
            let body = Body::Payload(contents.iter().copied().cycle().take(size_bytes).collect());
            entries.push(LogEntry { position: Model::default().create_position(entries.len() as u64), body });
        }
        block_on(wal.append_entries(entries[first_index..].to_vec(), || ())).unwrap();
        block_on(wal.flush_records()).unwrap();
        marks.push(SyncMark::read_from(directory).unwrap());
    }
    close_wal(&wal);
    (entries, marks)
}

/// Returns the offset of the last batch in its segment, whose contents are `bytes`.
fn find_last_batch(marks: &[SyncMark], bytes: &[u8]) -> usize {
    let [previous, last] = marks.last_chunk().unwrap();
    let (_, header_length) = decode_header_frame::<stored::SegmentHeader>(bytes).unwrap().unwrap();
    if previous.sequence == last.sequence { previous.length as usize } else { header_length }
}

fn recover_entries(directory: &Path, has_peers: bool) -> io::Result<Vec<LogEntry>> {
    let wal = Wal::open(create_large_config(directory, has_peers), None)?;
    close_wal(&wal);
    Ok(Model::read_from(&wal, None).entries)
}

fn read_files(directory: &Path) -> BTreeMap<String, Vec<u8>> {
    let entries = fs::read_dir(directory).unwrap().map(Result::unwrap);
    entries.map(|entry| (entry.file_name().into_string().unwrap(), fs::read(entry.path()).unwrap())).collect()
}

/// Asserts that each of `old_files` has a whole copy, or is what remains of it followed by a copy of its tail and zeros.
fn assert_no_byte_lost(old_files: &BTreeMap<String, Vec<u8>>, directory: &Path) {
    let new_files = read_files(directory);
    for (name, expected) in old_files.iter().filter(|(name, _)| *name != "wal.synced") {
        let is_complete =
            |bytes: &[u8]| expected.strip_prefix(bytes).is_some_and(|rest| rest.iter().all(|byte| *byte == 0));
        let parts = new_files.iter().filter(|(new_name, _)| new_name.starts_with(name));
        let has_whole_copy = parts.clone().any(|(new_name, bytes)| new_name != name && is_complete(bytes));
        let actual = parts.map(|(_, bytes)| &bytes[..]).collect::<Vec<_>>().concat();
        assert!(has_whole_copy || is_complete(&actual), "{name} is not preserved in {:?}", new_files.keys());
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(96))]

    #[test]
    fn a_sole_replica_starts_with_any_subset_of_an_unsynced_batch(
        batches in generate_batches(),
        sector_fills in prop::collection::vec(prop::option::weighted(0.3, prop_oneof![Just(0), any::<u8>()]), 24),
        length_choice: Option<Index>,
        mark_choice: Index,
    ) {
        let directory = tempfile::tempdir().unwrap();
        let (entries, marks) = write_batches(directory.path(), &batches);
        let (end, earlier_marks) = marks.split_last().unwrap();
        mark_choice.get(earlier_marks).write_to(&SyncMark::open_file(directory.path()).unwrap()).unwrap();
        let path = get_segment_path(directory.path(), end.sequence);
        let mut bytes = fs::read(&path).unwrap();
        let unsynced = find_last_batch(&marks, &bytes)..end.length as usize;
        for offset in unsynced.clone() {
            bytes[offset] = sector_fills[offset / SECTOR_BYTES % sector_fills.len()].unwrap_or(bytes[offset]);
        }
        if let Some(choice) = length_choice {
            bytes.truncate(unsynced.start + choice.index(unsynced.len()));
        }
        fs::write(path, bytes).unwrap();
        let files = read_files(directory.path());

        let recovered = recover_entries(directory.path(), false).unwrap();
        prop_assert!(entries.starts_with(&recovered));
        prop_assert!(recovered.len() >= entries.len() - batches.last().unwrap().len());
        assert_no_byte_lost(&files, directory.path());
    }

    #[test]
    fn damage_to_synced_bytes_is_corruption(
        batches in generate_batches(),
        damage in generate_damage(),
        segment_choice: Index,
        offset_choice: Index,
        is_mark_lost: bool,
    ) {
        let directory = tempfile::tempdir().unwrap();
        let (entries, marks) = write_batches(directory.path(), &batches);
        let sequence = segment_choice.get(&marks).sequence;
        let path = get_segment_path(directory.path(), sequence);
        let mut bytes = fs::read(&path).unwrap();
        let mut end = marks.iter().rfind(|mark| mark.sequence == sequence).unwrap().length as usize;
        // Only the mark shows that the last batch was synced, or that it existed.
        if is_mark_lost && !matches!(damage, Damage::Truncate) {
            SyncMark::remove_file(directory.path()).unwrap();
            if sequence == marks.last().unwrap().sequence {
                end = find_last_batch(&marks, &bytes);
            }
        }
        damage.apply_to(&mut bytes, end, offset_choice);
        fs::write(path, bytes).unwrap();
        let files = read_files(directory.path());

        let error = recover_entries(directory.path(), false).map(|entries| entries.len()).unwrap_err();
        prop_assert!(error.to_string().contains("is corrupt"), "{error}");
        prop_assert!(read_files(directory.path()) == files, "a refused start changed the files");

        let recovered = recover_entries(directory.path(), true).unwrap();
        prop_assert!(entries.starts_with(&recovered));
        assert_no_byte_lost(&files, directory.path());
        prop_assert_eq!(recover_entries(directory.path(), false).unwrap(), recovered);
    }

    #[test]
    fn damage_to_a_snapshot_or_its_manifest_is_corruption(
        contents in prop::collection::vec(1..=u8::MAX, 1..3000),
        damage in generate_damage(),
        file_choice: Index,
        offset_choice: Index,
    ) {
        let directory = tempfile::tempdir().unwrap();
        let open_store = |has_peers| SnapshotStore::open(&create_config(directory.path(), has_peers));
        let store = open_store(false).unwrap();
        let mut writer = SnapshotWriter::new(store.create_temporary_file().unwrap(), &Arc::default());
        writer.write_all(&contents).unwrap();
        store.replace_current(StagedSnapshot::new(writer, LogPosition::default(), Default::default()).unwrap()).unwrap();
        let (name, mut bytes) = read_files(directory.path()).into_iter().nth(file_choice.index(2)).unwrap();
        let end = bytes.len();
        damage.apply_to(&mut bytes, end, offset_choice);
        fs::write(directory.path().join(name), bytes).unwrap();
        let files = read_files(directory.path());

        prop_assert_eq!(open_store(false).err().map(|error| error.kind()), Some(io::ErrorKind::InvalidData));
        prop_assert!(read_files(directory.path()) == files, "a refused start changed the files");
        prop_assert_eq!(open_store(true).unwrap().get_position(), None);
        assert_no_byte_lost(&files, directory.path());
    }
}

#[test]
fn a_missing_segment_is_corruption() {
    for sequence in 1..=3 {
        let directory = tempfile::tempdir().unwrap();
        let (entries, _) = write_batches(directory.path(), &vec![vec![9000]; 3]);
        fs::remove_file(get_segment_path(directory.path(), sequence)).unwrap();
        let files = read_files(directory.path());
        let error = recover_entries(directory.path(), false).map(|entries| entries.len()).unwrap_err();
        assert!(error.to_string().contains(RESTORE_HINT), "{error}");
        assert_eq!(recover_entries(directory.path(), true).unwrap(), entries[..sequence as usize - 1]);
        assert_no_byte_lost(&files, directory.path());
    }
}

/// Writes a batch for each list of payload sizes. Then it removes the sync mark, applies `damage` to the segment and to
/// the offset of the second batch, and returns the number of entries with which a sole replica starts.
fn count_entries_after_power_loss(batches: &[&[usize]], damage: impl FnOnce(&mut [u8], usize)) -> io::Result<usize> {
    let directory = tempfile::tempdir().unwrap();
    let mut config = create_config(directory.path(), false);
    config.options.segment_bytes = 100_000;
    let (wal, path) = (Wal::open(config.clone(), None)?, get_segment_path(directory.path(), 1));
    let (mut indexes, mut batch_ends) = (0.., Vec::new());
    for sizes in batches {
        let entries = sizes.iter().zip(&mut indexes).map(|(size_bytes, index)| LogEntry {
            position: Model::default().create_position(index),
            body: Body::Payload(vec![7; *size_bytes].into()),
        });
        block_on(wal.append_entries(entries.collect::<Vec<_>>(), || ()))?;
        block_on(wal.flush_records())?;
        batch_ends.push(fs::read(&path)?.iter().rposition(|byte| *byte != 0).unwrap() + 1);
    }
    close_wal(&wal);
    fs::remove_file(directory.path().join("wal.synced")).ok();
    let mut bytes = fs::read(&path)?;
    damage(&mut bytes, batch_ends[0]);
    fs::write(path, bytes)?;
    let wal = Wal::open(config, None)?;
    close_wal(&wal);
    Ok(Model::read_from(&wal, None).entries.len())
}

#[test]
fn a_sole_replica_starts_without_an_interior_page_of_its_unacknowledged_batch() {
    let entry_count = count_entries_after_power_loss(&[&[50], &[12_000, 50]], |bytes, _| bytes[4096..8192].fill(0));
    assert_eq!(entry_count.unwrap(), 1);
}

#[test]
fn a_flipped_length_bit_before_a_later_batch_is_corruption() {
    let error = count_entries_after_power_loss(&[&[50], &[50], &[50]], |bytes, offset| bytes[offset] ^= 4).unwrap_err();
    assert!(error.to_string().contains("is corrupt"), "{error}");
}
