//! Checks the write-ahead log against an in-memory model.

mod damage;
mod formats;

use std::fs;
use std::path::Path;

use futures::executor::block_on;
use proptest::prelude::*;
use tidemark_repr::NodeId;

use super::segment::list_segments;
use super::*;
use crate::{GroupId, Term};

#[derive(Clone, Debug)]
enum Operation {
    Append { size_bytes: usize },
    Truncate { entry_count: u64 },
    Snapshot { entry_count: u64 },
    InstallSnapshot { gap: u64 },
    Reopen,
}

fn generate_operation() -> impl Strategy<Value = Operation> {
    prop_oneof![
        8 => (0..300usize).prop_map(|size_bytes| Operation::Append { size_bytes }),
        2 => (0..5u64).prop_map(|entry_count| Operation::Truncate { entry_count }),
        2 => (1..5u64).prop_map(|entry_count| Operation::Snapshot { entry_count }),
        1 => (0..8u64).prop_map(|gap| Operation::InstallSnapshot { gap }),
        2 => Just(Operation::Reopen),
    ]
}

/// The vote, the snapshot and the entries after the snapshot.
#[derive(Clone, Debug, Default, PartialEq)]
struct Model {
    vote: Option<Vote>,
    snapshot: Option<LogPosition>,
    entries: Vec<LogEntry>,
}

impl Model {
    fn get_first_index(&self) -> u64 {
        self.snapshot.map_or(0, |snapshot| snapshot.index + 1)
    }

    fn create_position(&self, index: u64) -> LogPosition {
        LogPosition { term: self.vote.map_or(0, |vote| vote.term.number), leader: NodeId(1), index }
    }

    fn start_term(&mut self, wal: &Wal) {
        let term = Term { number: self.create_position(0).term + 1, leader: NodeId(1) };
        block_on(wal.save_vote(*self.vote.insert(Vote { term, is_committed: true }))).unwrap();
    }

    fn append_entry(&mut self, wal: &Wal, size_bytes: usize) {
        let position = self.create_position(self.get_first_index() + self.entries.len() as u64);
        let payload = vec![position.index as u8 | 1; size_bytes];
        let entry = LogEntry { position, body: Body::Payload(payload.into()) };
        self.entries.push(entry.clone());
        block_on(wal.append_entries(vec![entry], || ())).unwrap();
    }

    fn truncate_entries(&mut self, wal: &Wal, entry_count: u64) {
        self.entries.truncate(self.entries.len().saturating_sub(entry_count as usize));
        wal.truncate_entries(self.get_first_index() + self.entries.len() as u64);
    }

    fn read_from(wal: &Wal, snapshot: Option<LogPosition>) -> Self {
        let mut model = Self { vote: wal.lock_index().vote, snapshot, entries: Vec::new() };
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let reading = wal.read_entries(model.get_first_index()..u64::MAX, u64::MAX);
        model.entries = runtime.block_on(reading).unwrap();
        model
    }
}

fn create_config(directory: &Path, has_peers: bool) -> WalConfig {
    WalConfig {
        directory: directory.to_owned(),
        identity: FileIdentity::new("test", GroupId::Coordinator),
        options: GroupOptions { segment_bytes: 600, cache_bytes: 500, ..GroupOptions::default() },
        disk_space: Arc::default(),
        has_peers,
    }
}

fn close_wal(wal: &Wal) {
    block_on(wal.flush_records()).unwrap();
    wal.close();
    wal.wait_until_stopped();
}

#[test]
fn a_segment_is_not_deleted_before_its_reader_opens_it() {
    let directory = tempfile::tempdir().unwrap();
    let wal = Wal::open(create_config(directory.path(), false), None).unwrap();
    let mut model = Model::default();
    for _ in 0..10 {
        model.append_entry(&wal, 300);
        block_on(wal.flush_records()).unwrap();
    }
    let source = wal.lock_index().get_sources(0..1, u64::MAX).pop();
    let Some(Source::Disk(location)) = source else { panic!("the first entry is still cached") };
    wal.purge_entries(model.entries[9].position);
    wal.delete_obsolete_segments().unwrap();
    assert_eq!(SegmentReader::default().read_entry(&location).unwrap(), model.entries[0]);

    drop(location);
    wal.delete_obsolete_segments().unwrap();
    assert_eq!(list_segments(directory.path()).unwrap().len(), 1);
    close_wal(&wal);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn log_matches_model_across_restarts(operations in prop::collection::vec(generate_operation(), 1..50)) {
        let directory = tempfile::tempdir().unwrap();
        let config = create_config(directory.path(), false);
        let mut wal = Wal::open(config.clone(), None).unwrap();
        let mut model = Model::default();
        for operation in operations {
            match operation {
                Operation::Append { size_bytes } => model.append_entry(&wal, size_bytes),
                Operation::Truncate { entry_count } => {
                    model.start_term(&wal);
                    model.truncate_entries(&wal, entry_count);
                }
                Operation::Snapshot { entry_count } => {
                    let covered = model.entries.drain(..model.entries.len().min(entry_count as usize));
                    model.snapshot = covered.map(|entry| entry.position).next_back().or(model.snapshot);
                }
                Operation::InstallSnapshot { gap } => {
                    model.start_term(&wal);
                    model.snapshot = Some(model.create_position(model.get_first_index() + gap));
                    model.entries.clear();
                }
                Operation::Reopen => {
                    close_wal(&wal);
                    wal = Wal::open(config.clone(), model.snapshot).unwrap();
                }
            }
            if let Some(snapshot) = model.snapshot {
                wal.purge_entries(snapshot);
                wal.delete_obsolete_segments().unwrap();
            }
            prop_assert_eq!(&Model::read_from(&wal, model.snapshot), &model);
        }
        close_wal(&wal);
    }

    #[test]
    fn damaged_log_recovers_an_earlier_state(
        operations in prop::collection::vec(generate_operation(), 10..40),
        segment: prop::sample::Index,
        offset in 0..900usize,
        is_cut_off: bool,
    ) {
        let directory = tempfile::tempdir().unwrap();
        let config = create_config(directory.path(), true);
        let wal = Wal::open(config.clone(), None).unwrap();
        let mut model = Model::default();
        let mut history = vec![model.clone()];
        for operation in operations {
            match operation {
                Operation::Append { size_bytes } => model.append_entry(&wal, size_bytes),
                Operation::Truncate { entry_count } => model.truncate_entries(&wal, entry_count),
                _ => model.start_term(&wal),
            }
            history.push(model.clone());
        }
        close_wal(&wal);

        let sequence = *segment.get(&list_segments(directory.path()).unwrap());
        let path = get_segment_path(directory.path(), sequence);
        let mut bytes = fs::read(&path).unwrap();
        let offset = offset % bytes.len();
        if is_cut_off { bytes.truncate(offset) } else { bytes[offset] ^= 0x10 }
        fs::write(path, bytes).unwrap();

        let wal = Wal::open(config.clone(), None).unwrap();
        let mut recovered = Model::read_from(&wal, None);
        prop_assert!(history.contains(&recovered));
        recovered.append_entry(&wal, 10);
        close_wal(&wal);
        let wal = Wal::open(config, None).unwrap();
        prop_assert_eq!(Model::read_from(&wal, None), recovered);
        close_wal(&wal);
    }
}
