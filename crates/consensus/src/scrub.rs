//! Verifies the attachments in the background, so that damage that nobody reads is repaired before another replica has some too.

use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use crate::Attachment;
use crate::replica::{Replica, run_blocking};
use crate::snapshot::CHUNK_BYTES;
use crate::snapshot_transfer::read_verified_chunk;

const SCRUB_INTERVAL: Duration = Duration::from_hours(24);
/// The pause after each full chunk, which gives at most 20 MiB/s per log.
const CHUNK_INTERVAL: Duration = Duration::from_millis(50);

/// Verifies the attachments of the current snapshot at the start, and then once per [`SCRUB_INTERVAL`].
pub async fn scrub_attachments(replica: &Replica) -> anyhow::Result<()> {
    loop {
        let attachments = replica.snapshots.get_current().into_iter().flat_map(|snapshot| snapshot.attachments.clone());
        for attachment in Vec::from_iter(attachments.map(|attachment| Arc::downgrade(&attachment))) {
            verify_attachment(attachment).await;
        }
        tokio::time::sleep(SCRUB_INTERVAL).await;
    }
}

/// Records a corruption of `attachment`, unless that is deleted first.
async fn verify_attachment(attachment: Weak<Attachment>) {
    let mut hasher = crc32fast::Hasher::new();
    for offset in (0..).step_by(CHUNK_BYTES as usize) {
        let Some(attachment) = attachment.upgrade() else { return };
        let hash_chunk = move || {
            let result = verify_chunk(&attachment, offset, &mut hasher);
            Ok(result.inspect_err(|error| _ = attachment.record_corruption(error))?.then_some(hasher))
        };
        let Ok(Some(next_hasher)) = run_blocking(hash_chunk).await else { return };
        hasher = next_hasher;
        tokio::time::sleep(CHUNK_INTERVAL).await;
    }
}

/// Returns whether another chunk follows the one at `offset`. Blocks.
fn verify_chunk(attachment: &Attachment, offset: u64, hasher: &mut crc32fast::Hasher) -> io::Result<bool> {
    let expected = (attachment.descriptor.length, attachment.descriptor.checksum);
    read_verified_chunk(attachment.as_file(), offset, hasher, expected)?;
    Ok(offset + CHUNK_BYTES < attachment.get_length())
}
