//! Copies the snapshot of a peer.

use std::io::Write;
use std::ops::Range;
use std::sync::Arc;

use tidemark_repr::NodeId;

use crate::attachment::sync_attachment;
use crate::replica::{Replica, run_blocking};
use crate::snapshot::{SnapshotDescriptor, StagedSnapshot};
use crate::transport::{Request, Response};
use crate::{Error, Result, SnapshotWriter};

impl Replica {
    /// Copies the snapshot `descriptor`, whose transfer `peer` has started, and verifies it. It skips the attachments that
    /// this replica has, so one that fell behind during a long download catches up with a shorter one.
    pub async fn download_snapshot(
        self: &Arc<Self>,
        peer: NodeId,
        descriptor: SnapshotDescriptor,
    ) -> Result<StagedSnapshot> {
        let SnapshotDescriptor { id, position, membership, length, checksum, attachments } = descriptor;
        let mut data_file = self.download_file(peer, id, 0..length, checksum).await?;
        let mut offset = length;
        for expected in attachments {
            let range = offset..offset + expected.length;
            offset = range.end;
            let attachment = match self.snapshots.attachments.find_attachment(expected.id) {
                Some(local) if local.descriptor == expected && local.get_corruption().is_none() => local,
                _ => {
                    let (replica, file) = (self.clone(), self.download_file(peer, id, range, expected.checksum).await?);
                    let add_attachment = move || {
                        let (descriptor, file) = sync_attachment(file, expected.id)?;
                        replica.snapshots.add_attachment(descriptor, file)
                    };
                    run_blocking(add_attachment).await?
                }
            };
            data_file.attachments.push(attachment);
        }
        Ok(run_blocking(move || StagedSnapshot::new(data_file, position, membership)).await?)
    }

    /// Copies the bytes in `range` of the transfer `id`, which must have `checksum`.
    async fn download_file(
        self: &Arc<Self>,
        peer: NodeId,
        id: u64,
        range: Range<u64>,
        checksum: u32,
    ) -> Result<SnapshotWriter> {
        let replica = self.clone();
        let file = run_blocking(move || replica.snapshots.create_temporary_file()).await?;
        let mut file = SnapshotWriter::new(file, self.wal.get_disk_space());
        let mut offset = range.start;
        while offset < range.end {
            let chunk = match self.call_peer(peer, Request::ReadChunk { id, offset }).await? {
                Response::Chunk(chunk) if !chunk.is_empty() => chunk,
                other => return Err(other.into_mismatch_error()),
            };
            offset += chunk.len() as u64;
            file = run_blocking(move || file.write_all(&chunk).map(|()| file)).await?;
        }
        if (offset, file.hasher.clone().finalize()) != (range.end, checksum) {
            return Err(Error::Unavailable(format!("the snapshot of node {peer} has a wrong checksum")));
        }
        Ok(file)
    }
}
