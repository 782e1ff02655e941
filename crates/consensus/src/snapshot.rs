//! The snapshot files of a replica.
//!
//! Invariant: the manifest names a fsynced data file and its checksum, and is replaced atomically.
//! The position of the current snapshot never decreases.

use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use tidemark_repr::LogPosition;
use tidemark_runtime::fs::{self, File, NamedTempFile};
use tidemark_runtime::thread::BlockingMutex;
use tidemark_runtime::timing::RETRY_INTERVAL;
use tokio::sync::watch;

use crate::disk_space::StagedBytes;
use crate::snapshot_manifest::Manifest;
use crate::snapshot_transfer::Transfers;
use crate::wal::{
    FileIdentity, MembershipEntry, RESTORE_HINT, WalConfig, build_copy_path, decode_header_frame, encode_header_frame,
};
use crate::{Snapshot, SnapshotWriter};

const MANIFEST_NAME: &str = "snapshot.manifest";
const DATA_EXTENSION: &str = "snapshot";
pub const CHUNK_BYTES: u64 = 1 << 20;

/// Describes a snapshot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SnapshotDescriptor {
    /// Random; distinguishes snapshots at the same position.
    pub id: u64,
    pub position: LogPosition,
    pub membership: MembershipEntry,
    pub length: u64,
    pub checksum: u32,
}

/// A fsynced snapshot that is not yet the current one.
pub struct StagedSnapshot {
    pub descriptor: SnapshotDescriptor,
    pub file: NamedTempFile,
    _staged_bytes: StagedBytes,
}

impl StagedSnapshot {
    /// Fsyncs the file of `writer`. Blocks.
    pub fn new(writer: SnapshotWriter, position: LogPosition, membership: MembershipEntry) -> io::Result<Self> {
        let (length, checksum, file) = (writer.get_length(), writer.hasher.finalize(), writer.file);
        file.as_file().sync_all()?;
        let descriptor = SnapshotDescriptor { id: rand::random(), position, membership, length, checksum };
        Ok(Self { descriptor, file, _staged_bytes: writer.staged_bytes })
    }
}

/// A snapshot that is or was the current one.
pub struct StoredSnapshot {
    pub descriptor: SnapshotDescriptor,
    pub file: File,
    path: PathBuf,
    corruption: OnceLock<String>,
}

impl StoredSnapshot {
    fn new(directory: &Path, descriptor: SnapshotDescriptor, file: File) -> Self {
        Self { path: get_data_path(directory, &descriptor), descriptor, file, corruption: OnceLock::new() }
    }

    /// Returns why a transfer could not read the file.
    pub fn get_corruption(&self) -> Option<String> {
        self.corruption.get().cloned()
    }

    /// Reports the first `error` of reading the file, and keeps the file beyond its replacement. Blocks.
    pub fn record_corruption(&self, error: &io::Error) {
        self.corruption.get_or_init(|| {
            let cause = format!("the snapshot {} is corrupt: {error}", self.path.display());
            let copy_result = fs::hard_link(&self.path, build_copy_path(&self.path, "corrupt"));
            tracing::error!(?copy_result, "{cause}; replacing it from the state in memory");
            cause
        });
    }
}

pub struct SnapshotStore {
    directory: PathBuf,
    identity: FileIdentity,
    current: watch::Sender<Option<Arc<StoredSnapshot>>>,
    /// Held while files are created, replaced or opened.
    is_closed: BlockingMutex<bool>,
    /// Held during a replacement with all its attempts, and locked before `is_closed`.
    replacement: BlockingMutex<()>,
    /// The error on which a replacement is retrying.
    replacement_error: Mutex<Option<String>>,
    pub transfers: Transfers,
}

impl SnapshotStore {
    /// Verifies the current snapshot and deletes leftover files. Blocks.
    pub fn open(config: &WalConfig) -> io::Result<Self> {
        let directory = &config.directory;
        let current = match load_snapshot(directory, &config.identity) {
            Err(error) if error.kind() == io::ErrorKind::InvalidData && config.has_peers => {
                tracing::error!(directory = %directory.display(), "{error}; recovering from peers");
                quarantine_snapshot(directory)?;
                None
            }
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                return Err(io::Error::new(
                    error.kind(),
                    format!("{error} in {}, and {RESTORE_HINT}", directory.display()),
                ));
            }
            result => result?,
        };
        let data_path = current.as_ref().map(|current| get_data_path(directory, &current.descriptor));
        for path in fs::list_directory(directory)? {
            let is_leftover = has_extension(&path, NamedTempFile::EXTENSION)
                || (has_extension(&path, DATA_EXTENSION) && data_path.as_ref().is_some_and(|data| *data != path));
            if is_leftover {
                fs::remove_file(path)?;
            }
        }
        Ok(Self {
            directory: directory.clone(),
            identity: config.identity.clone(),
            current: watch::Sender::new(current.map(Arc::new)),
            is_closed: BlockingMutex::default(),
            replacement: BlockingMutex::default(),
            replacement_error: Mutex::default(),
            transfers: Transfers::default(),
        })
    }

    pub fn get_current(&self) -> Option<Arc<StoredSnapshot>> {
        self.current.borrow().clone()
    }

    pub fn watch_current(&self) -> watch::Receiver<Option<Arc<StoredSnapshot>>> {
        self.current.subscribe()
    }

    pub fn get_position(&self) -> Option<LogPosition> {
        self.current.borrow().as_ref().map(|current| current.descriptor.position)
    }

    /// Returns why the current snapshot cannot be sent to a peer.
    pub fn get_corruption(&self) -> Option<String> {
        self.current.borrow().as_ref()?.get_corruption()
    }

    /// Returns why a snapshot can currently not be installed or sent.
    pub fn get_error(&self) -> Option<String> {
        self.get_corruption().or_else(|| self.replacement_error.lock().clone())
    }

    pub fn is_retrying(&self) -> bool {
        self.replacement_error.lock().is_some()
    }

    /// Waits for the operation in progress and refuses later ones, so that the directory can pass
    /// to another owner. Blocks.
    pub fn close(&self) {
        *self.is_closed.lock() = true;
    }

    fn lock_files(&self) -> io::Result<MutexGuard<'_, bool>> {
        let is_closed = self.is_closed.lock();
        if *is_closed { Err(io::Error::other("the replica is closed")) } else { Ok(is_closed) }
    }

    pub fn create_temporary_file(&self) -> io::Result<NamedTempFile> {
        let _guard = self.lock_files()?;
        NamedTempFile::new_in(&self.directory)
    }

    /// Makes `staged` the current snapshot, unless the current one is later. Blocks.
    pub fn replace_current(&self, staged: StagedSnapshot) -> io::Result<()> {
        self.replace_with_retries(staged, || false)
    }

    /// Like [`SnapshotStore::replace_current`], and repeats a failed attempt while `should_retry` holds. Blocks.
    pub fn replace_with_retries(&self, mut staged: StagedSnapshot, should_retry: impl Fn() -> bool) -> io::Result<()> {
        let _replacement = self.replacement.lock();
        if self.get_position() > Some(staged.descriptor.position) {
            return Ok(());
        }
        let frame = encode_header_frame(&Manifest::new(&self.identity, &staged.descriptor))?;
        let data_path = get_data_path(&self.directory, &staged.descriptor);
        while let Err(error) = self.write_files(&mut staged.file, &data_path, &frame) {
            if !should_retry() {
                self.remove_unreferenced_file(&data_path, &frame).ok();
                return Err(error);
            }
            let message = format!("cannot install a snapshot in {}: {error}", self.directory.display());
            if self.replacement_error.lock().replace(message.clone()).is_none() {
                tracing::error!("{message}; retrying");
            }
            tidemark_runtime::thread::sleep(RETRY_INTERVAL);
        }
        self.replacement_error.lock().take();
        let _guard = self.lock_files()?;
        let file = staged.file.persist(&data_path)?;
        self.current.send_replace(Some(Arc::new(StoredSnapshot::new(&self.directory, staged.descriptor, file))));
        if let Err(error) = self.remove_other_files(&data_path) {
            tracing::warn!(directory = %self.directory.display(), %error, "cannot delete a replaced snapshot");
        }
        Ok(())
    }

    /// Durably moves `file` to `data_path`, and then makes `frame` the manifest.
    fn write_files(&self, file: &mut NamedTempFile, data_path: &Path, frame: &[u8]) -> io::Result<()> {
        let mut manifest = self.create_temporary_file()?;
        manifest.write_all(frame)?;
        manifest.as_file().sync_all()?;
        let _guard = self.lock_files()?;
        file.persist_in_place(data_path)?;
        fs::sync_directory(&self.directory)?;
        manifest.persist(self.directory.join(MANIFEST_NAME))?;
        fs::sync_directory(&self.directory)
    }

    /// Deletes the data file of a failed replacement, unless its `frame` may have become the manifest all the same.
    fn remove_unreferenced_file(&self, data_path: &Path, frame: &[u8]) -> io::Result<()> {
        let _guard = self.lock_files()?;
        let may_be_referenced = match fs::read(self.directory.join(MANIFEST_NAME)) {
            Ok(manifest) => manifest == frame,
            Err(error) => !matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::IsADirectory),
        };
        if may_be_referenced { Ok(()) } else { fs::remove_file(data_path) }
    }

    /// Deletes the data files other than `data_path`, which the durable manifest must name.
    fn remove_other_files(&self, data_path: &Path) -> io::Result<()> {
        let paths = fs::list_directory(&self.directory)?.into_iter();
        paths.filter(|path| has_extension(path, DATA_EXTENSION) && path != data_path).try_for_each(fs::remove_file)
    }

    /// Opens the current snapshot with a cursor of its own. Blocks.
    pub fn open_current(&self) -> io::Result<Option<Snapshot>> {
        let _guard = self.lock_files()?;
        let Some(current) = self.get_current() else { return Ok(None) };
        let file = File::open(get_data_path(&self.directory, &current.descriptor))?;
        Ok(Some(Snapshot { position: current.descriptor.position, file }))
    }
}

fn get_data_path(directory: &Path, descriptor: &SnapshotDescriptor) -> PathBuf {
    directory.join(format!("{}-{:016x}.{DATA_EXTENSION}", descriptor.position.index, descriptor.id))
}

fn has_extension(path: &Path, extension: &str) -> bool {
    path.extension().is_some_and(|actual| actual == extension)
}

/// Corruption is reported as [`io::ErrorKind::InvalidData`].
fn load_snapshot(directory: &Path, identity: &FileIdentity) -> io::Result<Option<StoredSnapshot>> {
    let report_corruption = |cause: &str| io::Error::new(io::ErrorKind::InvalidData, cause);
    let manifest = match fs::read(directory.join(MANIFEST_NAME)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result?,
    };
    let manifest = decode_header_frame::<Manifest>(&manifest)?;
    let (manifest, _) = manifest.ok_or_else(|| report_corruption("the snapshot manifest is corrupt"))?;
    let (stored_identity, descriptor) = manifest.into_parts();
    identity.check_identity(&stored_identity)?;
    let file = match File::open(get_data_path(directory, &descriptor)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            return Err(report_corruption("the snapshot's data file is missing"));
        }
        result => result?,
    };
    if compute_checksum(&file)? != (descriptor.length, descriptor.checksum) {
        return Err(report_corruption("the snapshot's checksum does not match its manifest"));
    }
    Ok(Some(StoredSnapshot::new(directory, descriptor, file)))
}

/// Renames the snapshot files, so that an operator can still inspect them.
fn quarantine_snapshot(directory: &Path) -> io::Result<()> {
    for path in fs::list_directory(directory)? {
        if has_extension(&path, DATA_EXTENSION) || path.ends_with(MANIFEST_NAME) {
            fs::rename(&path, build_copy_path(&path, "corrupt"))?;
        }
    }
    fs::sync_directory(directory)
}

/// Returns the length and the CRC-32 of `file`.
fn compute_checksum(file: &File) -> io::Result<(u64, u32)> {
    let length = file.get_length()?;
    let mut hasher = crc32fast::Hasher::new();
    let mut buffer = vec![0; CHUNK_BYTES as usize];
    for offset in (0..length).step_by(buffer.len()) {
        let chunk = &mut buffer[..(length - offset).min(CHUNK_BYTES) as usize];
        file.read_exact_at(chunk, offset)?;
        hasher.update(chunk);
    }
    Ok((length, hasher.finalize()))
}
