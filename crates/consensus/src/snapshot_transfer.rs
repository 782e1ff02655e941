//! The snapshots that peers are reading.
//!
//! A file can be damaged after the replica has verified it at its start. So each transfer computes the checksum of
//! what it sends, and a snapshot that fails is never sent again.

use std::collections::HashMap;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_runtime::timing::OPERATION_TIMEOUT;
use tokio::time::Instant;

use crate::snapshot::{CHUNK_BYTES, SnapshotDescriptor, StoredSnapshot};

struct Transfer {
    snapshot: Arc<StoredSnapshot>,
    sent_bytes: u64,
    /// The checksum of the sent bytes.
    hasher: crc32fast::Hasher,
    last_used_at: Instant,
}

impl Transfer {
    fn read_next_chunk(&mut self) -> io::Result<Bytes> {
        let SnapshotDescriptor { length, checksum, .. } = self.snapshot.descriptor;
        let mut chunk = vec![0; (length - self.sent_bytes).min(CHUNK_BYTES) as usize];
        self.snapshot.file.read_exact_at(&mut chunk, self.sent_bytes)?;
        self.hasher.update(&chunk);
        self.sent_bytes += chunk.len() as u64;
        self.last_used_at = Instant::now();
        if self.sent_bytes == length && self.hasher.clone().finalize() != checksum {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "its checksum does not match its manifest"));
        }
        Ok(chunk.into())
    }
}

#[derive(Default)]
pub struct Transfers(Mutex<HashMap<u64, Transfer>>);

impl Transfers {
    /// Returns the descriptor of `snapshot`, with an `id` that names a new transfer.
    pub fn start_transfer(&self, snapshot: Arc<StoredSnapshot>) -> SnapshotDescriptor {
        let descriptor = SnapshotDescriptor { id: rand::random(), ..snapshot.descriptor.clone() };
        let transfer = Transfer { snapshot, sent_bytes: 0, hasher: Default::default(), last_used_at: Instant::now() };
        self.0.lock().insert(descriptor.id, transfer);
        descriptor
    }

    pub fn expire_transfers(&self) {
        self.0.lock().retain(|_, transfer| transfer.last_used_at.elapsed() < OPERATION_TIMEOUT);
    }

    /// Reads the next chunk of the transfer `id`, which must start at `offset`. Blocks.
    pub fn read_chunk(&self, id: u64, offset: u64) -> io::Result<Bytes> {
        let transfer = self.0.lock().remove(&id).filter(|transfer| transfer.sent_bytes == offset);
        let mut transfer = transfer.ok_or_else(|| {
            io::Error::other(format!("snapshot transfer {id} has expired or is not at offset {offset}"))
        })?;
        if let Some(cause) = transfer.snapshot.get_corruption() {
            return Err(io::Error::other(cause));
        }
        let chunk = transfer.read_next_chunk().inspect_err(|error| transfer.snapshot.record_corruption(error))?;
        self.0.lock().insert(id, transfer);
        Ok(chunk)
    }
}
