//! Immutable files that successive snapshots share, so that a snapshot writes and sends only what is new.
//!
//! # Invariant
//!
//! An attachment is fsynced before it gets its name, and is deleted only once no handle to it is left. Every snapshot whose
//! manifest may be the durable one holds a handle to each of its attachments.
//!
//! A start compares only their lengths with the manifest, so the user must check what it reads. An attachment that is
//! found corrupt gets a second name, and the next start verifies such a file whole.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidemark_repr::planted;
use tidemark_runtime::fs::{self, File, NamedTempFile};

use crate::snapshot::{compute_checksum, has_extension};

pub(crate) const ATTACHMENT_EXTENSION: &str = "table";

/// Describes an attachment. Copies on other replicas have the same description.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttachmentDescriptor {
    /// Random.
    pub id: u64,
    pub length: u64,
    pub checksum: u32,
}

/// A fsynced, immutable file in the directory of a replica. It is deleted soon after the last handle is dropped.
#[derive(Debug)]
pub struct Attachment {
    pub(crate) descriptor: AttachmentDescriptor,
    file: File,
    path: PathBuf,
    corruption: OnceLock<String>,
}

impl Attachment {
    /// Returns the identifier, which a copy on another replica keeps.
    pub fn get_id(&self) -> u64 {
        self.descriptor.id
    }

    /// Returns the size in bytes.
    pub fn get_length(&self) -> u64 {
        self.descriptor.length
    }

    /// Returns the open file.
    pub fn as_file(&self) -> &File {
        &self.file
    }

    /// Returns why the file could not be read, if a read has failed.
    pub fn get_corruption(&self) -> Option<&str> {
        self.corruption.get().map(String::as_str)
    }

    /// Reports the first `error` of reading the file, and keeps the file beyond its deletion. Blocks.
    pub fn record_corruption(&self, error: &io::Error) -> &str {
        self.corruption.get_or_init(|| {
            let cause = format!("the file {} is corrupt: {error}", self.path.display());
            let copy_result = fs::hard_link(&self.path, get_marker_path(&self.path));
            tracing::error!(?copy_result, "{cause}");
            cause
        })
    }
}

fn get_marker_path(path: &Path) -> PathBuf {
    path.with_added_extension("corrupt")
}

/// The attachments of one replica. The caller serializes the calls that change the directory.
pub(crate) struct AttachmentSet {
    directory: PathBuf,
    attachments: Mutex<BTreeMap<u64, Arc<Attachment>>>,
}

impl AttachmentSet {
    pub fn new(directory: &Path) -> Self {
        Self { directory: directory.into(), attachments: Mutex::default() }
    }

    fn get_path(&self, id: u64) -> PathBuf {
        self.directory.join(format!("{id:016x}.{ATTACHMENT_EXTENSION}"))
    }

    fn insert_file(&self, descriptor: AttachmentDescriptor, file: File) -> Arc<Attachment> {
        let path = self.get_path(descriptor.id);
        let attachment = Arc::new(Attachment { descriptor, file, path, corruption: OnceLock::new() });
        self.attachments.lock().insert(descriptor.id, attachment.clone());
        attachment
    }

    /// Opens the file of `descriptor`. Corruption is reported as [`io::ErrorKind::InvalidData`]. Blocks.
    pub fn open_attachment(&self, descriptor: AttachmentDescriptor) -> io::Result<Arc<Attachment>> {
        let path = self.get_path(descriptor.id);
        let report_corruption =
            |cause| io::Error::new(io::ErrorKind::InvalidData, format!("the file {} {cause}", path.display()));
        let file = match File::open(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Err(report_corruption("is missing")),
            result => result?,
        };
        if file.get_length()? != descriptor.length {
            return Err(report_corruption("has another length than in the snapshot's manifest"));
        }
        if fs::exists(get_marker_path(&path)) && compute_checksum(&file)?.1 != descriptor.checksum {
            return Err(report_corruption("has another checksum than in the snapshot's manifest"));
        }
        Ok(self.insert_file(descriptor, file))
    }

    /// Gives the fsynced `file` its name, which the next snapshot makes durable. Blocks.
    pub fn persist_file(&self, descriptor: AttachmentDescriptor, file: NamedTempFile) -> io::Result<Arc<Attachment>> {
        // Two downloads can copy the same file.
        match self.find_attachment(descriptor.id).filter(|existing| existing.get_corruption().is_none()) {
            Some(existing) => Ok(existing),
            None => Ok(self.insert_file(descriptor, file.persist(self.get_path(descriptor.id))?)),
        }
    }

    pub fn find_attachment(&self, id: u64) -> Option<Arc<Attachment>> {
        self.attachments.lock().get(&id).cloned()
    }

    pub fn has_unused_attachments(&self) -> bool {
        self.attachments.lock().values().any(is_unused)
    }

    /// Deletes the attachments without a handle, and those that an earlier process has left. Blocks.
    pub fn remove_unused_files(&self) -> io::Result<()> {
        // Closing a deleted file frees its blocks, which must not happen under the lock.
        let _unused = Vec::from_iter(self.attachments.lock().extract_if(.., |_, attachment| is_unused(attachment)));
        for path in fs::list_directory(&self.directory)? {
            let id = path.file_stem().and_then(|stem| u64::from_str_radix(stem.to_str()?, 16).ok());
            if has_extension(&path, ATTACHMENT_EXTENSION) && id.is_some_and(|id| self.find_attachment(id).is_none()) {
                fs::remove_file(path)?;
            }
        }
        Ok(())
    }
}

fn is_unused(attachment: &Arc<Attachment>) -> bool {
    Arc::strong_count(attachment) == 1
}

/// Fsyncs the file of `writer`, and describes it as the attachment `id`. Blocks.
pub(crate) fn sync_attachment(
    writer: crate::SnapshotWriter,
    id: u64,
) -> io::Result<(AttachmentDescriptor, NamedTempFile)> {
    if !planted::is_active("unsynced-table-file") {
        writer.file.as_file().sync_all()?;
    }
    Ok((AttachmentDescriptor { id, length: writer.get_length(), checksum: writer.hasher.finalize() }, writer.file))
}
