//! History on disk: immutable, checksummed files with the updates of one partition at the times `[lower, upper)`.
//!
//! - A worker *spills* the oldest changes of a replica when it is above its memory budget. A read undoes them, as it
//!   does the changelog.
//! - An *archive* keeps what `RETAIN HISTORY` requires, on each replica of a log. It has snapshots as well, so it
//!   depends on no replica, no input and no later file. The cost of a read does not grow with its age, and a gap
//!   makes only its own times unreadable.
//!
//! # Invariant
//!
//! A read at `t` sums a snapshot or a replica's contents with the changes of every time between that one and `t`, or
//! is refused. Files only state what a replica has computed, so they may overlap and may come from any node. Two builds
//! of the server can evaluate a view differently, so the archive of a view continues with the changes of another
//! process only after a snapshot of that process, or if its contents at that time are equal.
//!
//! An archive advances only over rows, a stored error interval, or times that no input has. Until then its hold keeps the
//! changes of the inputs, and no limit revokes that hold: a worker without space refuses writes instead. A replica that
//! has lost a file reports no span until it has replayed those times.

mod archiver;
mod change_spill;
mod chunks;
mod completeness;
mod continuity;
mod copier;
mod directory;
mod error_intervals;
mod file;
mod file_set;
mod gap_proof;
mod held_changes;
mod reader;
mod server;
mod space;
mod supervisor;
#[cfg(test)]
mod tests;
mod unmarked_restores;

use tidemark_repr::work;
use tidemark_runtime::pool::{self, Priority};

pub use change_spill::ChangeSpill;
pub(crate) use chunks::{CHUNK_BYTES, ChangePrefix, LargeTimestamp};
pub(crate) use continuity::ArchiveContinuity;
pub use copier::{ArchiveCopier, compute_batch_checksum, compute_checksum, has_uploaded_files, upload_file};
pub use directory::HistoryDirectory;
pub(crate) use directory::{FileRetention, count_batch_bytes};
pub use file::HistoryFile;
pub(crate) use reader::ReadLimits;
pub(crate) use server::HistoryServer;
pub(crate) use space::FilePurpose;
pub(crate) use supervisor::maintain_archives;

/// The size at which a file of changes ends. It is also the unit in which history expires, and the least between two
/// snapshots. Larger files would make reads of a small view slower, and smaller ones more numerous.
pub const HISTORY_FILE_BYTES: usize = 4 << 20;

/// Runs `access_files`, which mostly waits for the disk.
async fn run_file_job<T: Send + 'static>(access_files: impl FnOnce() -> T + Send + 'static) -> T {
    pool::run_job(Priority::Background, || work::run_blocking(access_files)).await
}
