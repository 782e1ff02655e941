//! Table rows in files. A *cold* row is only there, and a partition without one never reads its files.
//!
//! A [`Flush`] writes what has changed since the previous one, and so gives a new [`Base`]: runs that hold all rows at one
//! horizon. A base becomes *stable* once no readable time precedes it.
//!
//! # Invariant
//!
//! For each stable base that is still in use, and each key: if the key has neither a slot nor a recorded deletion at or
//! after the base's horizon, then the base has the key's row, or its absence, at every readable time. It holds because
//!
//! - a write first loads the cold rows of its keys, as versions that precede all times;
//! - a slot is evicted only if its last change precedes all those bases;
//! - the removal of a deleted slot records its key, until all those bases follow the deletion.
//!
//! A scan keeps the stable base of its start. It takes the versions since that horizon from memory and all other rows from the
//! files. Loads and evictions move no row from one side to the other.

mod deleted_keys;
mod file_scan;
mod flush;
mod residency;
mod scan;

use std::io;
use std::sync::{Arc, Weak};

use self::deleted_keys::DeletedKeys;
pub use self::flush::Flush;
pub use self::residency::RowLoader;
pub(crate) use self::scan::ColdScan;
use crate::run::Run;
use crate::table::Table;
use crate::version::{Sequence, Slot};
use crate::{Partition, ReadError};

/// What a row takes in memory beyond its bytes: its header, its slot and its item of the primary index.
const ROW_OVERHEAD_BYTES: usize = 28;

/// The rows of a partition at `horizon`.
pub(crate) struct Base {
    pub horizon: Sequence,
    pub runs: Vec<Run>,
}

/// The state of a partition that has files, or is writing its first ones.
#[derive(Default)]
pub(crate) struct FileState {
    latest: Option<Arc<Base>>,
    /// The next stable base. The latest one may be replaced too often to ever become stable.
    candidate: Option<Arc<Base>>,
    stable: Option<Arc<Base>>,
    /// Those three, and the bases that scans keep.
    live_bases: Vec<Weak<Base>>,
    deleted_keys: DeletedKeys,
    /// No live base precedes it.
    oldest_horizon: Sequence,
    pub cold_row_count: usize,
    /// The memory of an average row of the files.
    pub mean_row_bytes: usize,
    /// The current sweep evicts the rows whose last change precedes this one.
    eviction_horizon: Sequence,
    /// The position of that sweep, unless it has ended.
    eviction_slot: Option<Slot>,
}

impl FileState {
    fn create_base(&mut self, horizon: Sequence, runs: Vec<Run>) -> Arc<Base> {
        let sum_files = |measure: fn(&Run) -> u64| runs.iter().map(measure).sum::<u64>();
        let mean_bytes = sum_files(|run| run.rows.value_bytes) / sum_files(Run::get_entry_count).max(1);
        self.mean_row_bytes = mean_bytes as usize + ROW_OVERHEAD_BYTES;
        let base = Arc::new(Base { horizon, runs });
        self.live_bases.retain(|base| base.strong_count() > 0);
        self.live_bases.push(Arc::downgrade(&base));
        base
    }

    /// Makes a later base stable if it does not follow `readable_horizon`. Returns the memory that this frees.
    pub fn advance_stable_base(&mut self, readable_horizon: Sequence) -> impl Sized + use<> {
        let mut bases = self.latest.iter().chain(&self.candidate);
        if let Some(base) = bases.find(|base| base.horizon <= readable_horizon).cloned() {
            (self.stable, self.candidate) = (Some(base), self.latest.clone());
        }
        self.candidate = self.candidate.take().or_else(|| self.latest.clone());
        let horizons = self.live_bases.iter().filter_map(|base| Some(base.upgrade()?.horizon));
        self.oldest_horizon = horizons.min().unwrap_or(0);
        self.deleted_keys.remove_keys_before(self.oldest_horizon)
    }

    /// Notes that the slot of `key`, which the change `deletion` has deleted, is being removed.
    pub fn record_deletion(&mut self, deletion: Sequence, extract_key: impl FnOnce() -> tidemark_repr::Key) {
        if deletion >= self.oldest_horizon {
            self.deleted_keys.insert_key(extract_key(), deletion);
        }
    }
}

impl Table {
    /// Returns the stable base, if any row is cold.
    #[inline]
    pub(crate) fn get_cold_base(&self) -> Option<&Arc<Base>> {
        let files = self.files.as_ref().filter(|files| files.cold_row_count > 0)?;
        Some(files.stable.as_ref().expect("a cold row is in a stable base"))
    }

    fn is_deleted_since(&self, base: &Base, key: &[u8]) -> bool {
        self.files.as_ref().is_some_and(|files| files.deleted_keys.has_deletion_since(key, base.horizon))
    }

    /// Returns whether only `base` knows the row of `key`.
    pub(crate) fn needs_file_lookup(&self, base: &Base, key: &[u8]) -> bool {
        self.rows.find_by_key(self.rows.key.hash_bytes(key), key).is_none() && !self.is_deleted_since(base, key)
    }

    /// Returns whether the row of `key` has changed between `base` and `horizon`.
    fn is_changed_since(&self, base: &Base, key: &[u8], horizon: Sequence) -> bool {
        let current = self.rows.find_by_key(self.rows.key.hash_bytes(key), key);
        let version = current.and_then(|(_, current)| self.find_version(current, horizon));
        version.is_some_and(|version| version.begin >= base.horizon) || self.is_deleted_since(base, key)
    }
}

impl Partition {
    /// Makes the `row_count` rows of `runs` the initial contents of this new partition, without reading them.
    pub fn attach_runs(&self, runs: Vec<Run>, row_count: usize) {
        let table = &mut self.state.write().table;
        assert!(table.files.is_none() && table.rows.get_slot_count() == 0, "the partition has contents already");
        let (mut files, horizon) = (FileState::default(), table.find_horizon(self.get_as_of()));
        files.latest = Some(files.create_base(horizon, runs));
        files.cold_row_count = row_count;
        files.advance_stable_base(horizon);
        table.files = Some(Box::new(files));
    }

    /// Returns whether a flush has started or runs are attached.
    pub fn has_files(&self) -> bool {
        self.state.read().table.files.is_some()
    }

    /// Returns the runs that hold the rows of the last flush, the newest first.
    pub fn list_runs(&self) -> Vec<Run> {
        let state = self.state.read();
        state.table.files.as_ref().and_then(|files| Some(files.latest.as_ref()?.runs.clone())).unwrap_or_default()
    }

    /// Replaces the adjacent runs `inputs` by `output`, which has the same effect. Returns false if a flush has replaced them.
    pub fn replace_runs(&self, inputs: &[Run], output: &Run) -> bool {
        let mut state = self.state.write();
        let Some(files) = &mut state.table.files else { return false };
        let mut is_replaced = false;
        let bases = [files.stable.take(), files.candidate.take(), files.latest.take()].map(|base| {
            let base = base?;
            let start = base.runs.windows(inputs.len()).position(|runs| runs == inputs);
            is_replaced = start.is_some();
            let Some(start) = start else { return Some(base) };
            let mut runs = base.runs.clone();
            runs.splice(start..start + inputs.len(), (output.get_entry_count() > 0).then(|| output.clone()));
            Some(files.create_base(base.horizon, runs))
        });
        [files.stable, files.candidate, files.latest] = bases;
        is_replaced
    }

    /// Returns why a file of the last flush cannot be read. The next flush replaces it, unless rows are cold.
    pub fn find_corrupt_file(&self) -> Option<String> {
        let state = self.state.read();
        let mut files = state.table.files.as_ref()?.latest.as_ref()?.runs.iter().flat_map(Run::list_files);
        files.find_map(|file| file.get_file().get_corruption()).map(String::from)
    }

    /// Returns why cold rows could not be read. The partition then ignores writes, and its upper must not advance.
    pub fn get_failure(&self) -> Option<&str> {
        self.failure.get().map(String::as_str)
    }

    fn check_failure(&self) -> Result<(), ReadError> {
        self.failure.get().map_or(Ok(()), |_| Err(ReadError::Corrupt))
    }

    pub(crate) fn record_failure(&self, error: &io::Error) -> ReadError {
        self.failure.get_or_init(|| error.to_string());
        ReadError::Corrupt
    }
}
