//! Uncommitted data in temporary files, so that the size of a transaction does not depend on a frontend's memory.
//!
//! A file has no name and is never synced. It disappears with its last [`Extent`], or with the process.

use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use tidemark_repr::{Key, PartitionId, RowBatch, SqlError, SqlResult, SqlState};
use tidemark_runtime::ProcessLocal;
use tidemark_runtime::fs::{self, File, NamedTempFile};

use super::PartitionWrites;

/// The default of [`get_write_buffer_bytes`].
pub const DEFAULT_WRITE_BUFFER_BYTES: usize = 16 << 20;
/// Spills leave this much, or a tenth of the file system if that is less, to the logs that may share it.
const RESERVED_DISK_BYTES: u64 = 1 << 30;

static SETTINGS: ProcessLocal<OnceLock<(PathBuf, usize)>> = ProcessLocal::new(OnceLock::new);

/// Lets this process spill to the file system of `directory` what exceeds `write_buffer_bytes`.
pub fn enable_spills(directory: PathBuf, write_buffer_bytes: usize) {
    SETTINGS.get_or_init(|| (directory, write_buffer_bytes.max(1)));
}

/// Returns the size above which the data of a transaction is spilled, and its commit is staged.
pub fn get_write_buffer_bytes() -> usize {
    SETTINGS.get().map_or(DEFAULT_WRITE_BUFFER_BYTES, |(_, byte_count)| *byte_count)
}

/// Appends to one temporary file, which it creates on first use.
#[derive(Default)]
pub struct SpillFile {
    file: Option<Arc<File>>,
    length: u64,
}

/// A range of a [`SpillFile`].
#[derive(Clone)]
pub struct Extent {
    file: Arc<File>,
    offset: u64,
    length: usize,
}

impl std::fmt::Debug for Extent {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{} bytes at offset {}", self.length, self.offset)
    }
}

impl SpillFile {
    /// Appends `bytes`. Fails with 53100 if the disk is nearly full.
    pub fn append_bytes(&mut self, bytes: &[u8]) -> SqlResult<Extent> {
        let (directory, _) = SETTINGS.get().ok_or_else(|| SqlError::internal("this process has no spill directory"))?;
        let reserved_bytes = fs::measure_total_bytes(directory).map_or(0, |total| RESERVED_DISK_BYTES.min(total / 10));
        if fs::measure_free_bytes(directory).is_some_and(|free| free < reserved_bytes + bytes.len() as u64) {
            return Err(convert_error(io::ErrorKind::StorageFull.into()));
        }
        let file = match &self.file {
            Some(file) => file,
            None => self.file.insert(Arc::new(NamedTempFile::new_in(directory).map_err(convert_error)?.into_file())),
        };
        file.write_all_at(bytes, self.length).map_err(convert_error)?;
        let extent = Extent { file: file.clone(), offset: self.length, length: bytes.len() };
        self.length += bytes.len() as u64;
        Ok(extent)
    }

    /// Appends the changes of `writes`.
    pub fn append_writes(&mut self, mut writes: PartitionWrites) -> SqlResult<SpilledWrites> {
        let (change_count, bytes) = std::mem::take(&mut writes.changes).into_parts();
        Ok(SpilledWrites { header: writes, change_count, is_group: false, extent: self.append_bytes(&bytes)? })
    }

    /// Appends `group`, which has at least one element and concerns one partition. Only one header stays in memory.
    pub fn append_group(&mut self, group: &[PartitionWrites]) -> SqlResult<SpilledWrites> {
        let bytes = postcard::to_stdvec(group).map_err(|error| convert_error(io::Error::other(error)))?;
        let header = PartitionWrites { changes: RowBatch::default(), ..group[0].clone() };
        let change_count = group.iter().map(|writes| writes.changes.len()).sum();
        Ok(SpilledWrites { header, change_count, is_group: true, extent: self.append_bytes(&bytes)? })
    }

    /// Appends `keys` of `partition`.
    pub fn append_keys(&mut self, partition: PartitionId, keys: &[Key]) -> SqlResult<SpilledKeys> {
        let bytes = postcard::to_stdvec(keys).map_err(|error| convert_error(io::Error::other(error)))?;
        Ok(SpilledKeys { partition, extent: self.append_bytes(&bytes)? })
    }
}

impl Extent {
    /// Reads the range.
    pub fn read_bytes(&self) -> SqlResult<Vec<u8>> {
        let mut bytes = vec![0; self.length];
        self.file.read_exact_at(&mut bytes, self.offset).map_err(convert_error)?;
        Ok(bytes)
    }
}

/// [`PartitionWrites`] in a file.
#[derive(Clone, Debug)]
pub struct SpilledWrites {
    /// The writes without their changes.
    pub header: PartitionWrites,
    /// The number of changes.
    pub change_count: usize,
    /// Whether it comes from [`SpillFile::append_group`], and so has further headers in the file.
    is_group: bool,
    extent: Extent,
}

impl SpilledWrites {
    /// Returns the size of the changes.
    pub fn get_byte_size(&self) -> usize {
        self.extent.length
    }

    /// Reads the elements of a group, or else the writes as one element.
    pub fn read_group(&self) -> SqlResult<Vec<PartitionWrites>> {
        if !self.is_group {
            return Ok(vec![self.read_writes()?]);
        }
        postcard::from_bytes(&self.extent.read_bytes()?).map_err(|error| convert_error(io::Error::other(error)))
    }

    /// Reads the writes, which must not be a group.
    pub fn read_writes(&self) -> SqlResult<PartitionWrites> {
        assert!(!self.is_group, "a group has several headers");
        let changes = RowBatch::from_parts((self.change_count, self.extent.read_bytes()?.into()));
        Ok(PartitionWrites { changes, ..self.header.clone() })
    }
}

/// Primary keys in a file.
#[derive(Clone, Debug)]
pub struct SpilledKeys {
    /// The partition of the keys.
    pub partition: PartitionId,
    extent: Extent,
}

impl SpilledKeys {
    /// Reads the keys.
    pub fn read_keys(&self) -> SqlResult<Vec<Key>> {
        postcard::from_bytes(&self.extent.read_bytes()?).map_err(|error| convert_error(io::Error::other(error)))
    }
}

fn convert_error(error: io::Error) -> SqlError {
    let state = if fs::is_disk_full(&error) { SqlState::DISK_FULL } else { SqlState::INSUFFICIENT_RESOURCES };
    SqlError::new(state, format!("cannot use the temporary file of a large transaction: {error}"))
        .with_hint("Check the frontend's data directory, or split the transaction.")
}
