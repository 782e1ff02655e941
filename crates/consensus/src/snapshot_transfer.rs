//! The snapshots that peers are reading.
//!
//! A file can be damaged after the replica has verified it at its start. So each transfer computes the checksum of
//! what it sends, and a snapshot that fails is never sent again.
//!
//! Offsets refer to the data file followed by the attachments. The receiver skips the attachments that it has.

use std::collections::HashMap;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_runtime::fs::File;
use tidemark_runtime::timing::OPERATION_TIMEOUT;
use tokio::time::Instant;

use crate::snapshot::{CHUNK_BYTES, SnapshotDescriptor, StoredSnapshot};

struct Transfer {
    snapshot: Arc<StoredSnapshot>,
    /// The end of the last chunk.
    offset: u64,
    /// The checksum of the current file up to `offset`.
    hasher: crc32fast::Hasher,
    last_used_at: Instant,
}

impl Transfer {
    /// Reads the chunk at `offset`, which must be the start of a file or the end of the last chunk.
    fn read_chunk(&mut self, offset: u64) -> io::Result<Bytes> {
        let snapshot = self.snapshot.clone();
        let SnapshotDescriptor { mut length, mut checksum, .. } = snapshot.descriptor;
        let (mut file_offset, mut attachment, mut attachments) = (offset, None, snapshot.attachments.iter());
        while file_offset >= length
            && let Some(next) = attachments.next()
        {
            file_offset -= length;
            (attachment, length, checksum) = (Some(next), next.descriptor.length, next.descriptor.checksum);
        }
        if file_offset == 0 {
            self.hasher.reset();
        } else if offset != self.offset {
            return Err(io::Error::other(format!("a snapshot transfer is at offset {}, not {offset}", self.offset)));
        }
        let file = attachment.map_or(&snapshot.file, |attachment| attachment.as_file());
        let result = read_verified_chunk(file, file_offset, &mut self.hasher, (length, checksum));
        let chunk = result.inspect_err(|error| match attachment {
            Some(attachment) => _ = attachment.record_corruption(error),
            None => snapshot.record_corruption(error),
        })?;
        (self.offset, self.last_used_at) = (offset + chunk.len() as u64, Instant::now());
        Ok(chunk.into())
    }
}

/// Reads the chunk at `offset` of `file`, whose earlier bytes are in `hasher`. The last chunk fails unless the file has the
/// expected checksum. Blocks.
pub fn read_verified_chunk(
    file: &File,
    offset: u64,
    hasher: &mut crc32fast::Hasher,
    (length, checksum): (u64, u32),
) -> io::Result<Vec<u8>> {
    let mut chunk = vec![0; (length - offset).min(CHUNK_BYTES) as usize];
    file.read_exact_at(&mut chunk, offset)?;
    hasher.update(&chunk);
    if offset + chunk.len() as u64 == length && hasher.clone().finalize() != checksum {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "its checksum does not match its manifest"));
    }
    Ok(chunk)
}

#[derive(Default)]
pub struct Transfers(Mutex<HashMap<u64, Transfer>>);

impl Transfers {
    /// Returns the descriptor of `snapshot`, with an `id` that names a new transfer.
    pub fn start_transfer(&self, snapshot: Arc<StoredSnapshot>) -> SnapshotDescriptor {
        let descriptor = SnapshotDescriptor { id: rand::random(), ..snapshot.descriptor.clone() };
        let transfer = Transfer { snapshot, offset: 0, hasher: Default::default(), last_used_at: Instant::now() };
        self.0.lock().insert(descriptor.id, transfer);
        descriptor
    }

    pub fn expire_transfers(&self) {
        self.0.lock().retain(|_, transfer| transfer.last_used_at.elapsed() < OPERATION_TIMEOUT);
    }

    /// Reads the chunk at `offset` of the transfer `id`. Blocks.
    pub fn read_chunk(&self, id: u64, offset: u64) -> io::Result<Bytes> {
        let transfer = self.0.lock().remove(&id);
        let mut transfer = transfer.ok_or_else(|| io::Error::other(format!("snapshot transfer {id} has expired")))?;
        if let Some(cause) = transfer.snapshot.get_corruption() {
            return Err(io::Error::other(cause));
        }
        let chunk = transfer.read_chunk(offset)?;
        self.0.lock().insert(id, transfer);
        Ok(chunk)
    }
}
