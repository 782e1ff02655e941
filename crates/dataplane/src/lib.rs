//! Stored partitions, and the peeks and update streams that they serve.
//!
//! A worker registers its partitions with a [`PartitionHost`], and a frontend keeps copies of the popular ones in a
//! [`PartitionCache`].
//!
//! # Invariant
//!
//! Safety is checked where the data is. A host or a cache answers only from a time that its store can read, so
//! every replica gives the same answer or none.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod cache;
mod history;
mod host;
mod peek;
mod stream;

pub use cache::{CacheConfig, PartitionCache};
pub use history::{
    ArchiveCopier, ChangeSpill, HISTORY_FILE_BYTES, HistoryDirectory, HistoryFile, compute_batch_checksum,
    compute_checksum, has_uploaded_files, upload_file,
};
pub use host::{HostConfig, HostedPartition, PartitionHost, SkipRequests, SkipResult, SkipStore, SnapshotRequests};
pub use peek::{Reducer, evaluate_peek};
