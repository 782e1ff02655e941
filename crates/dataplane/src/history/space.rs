//! How history files and log segments divide a disk that is nearly full. It does no I/O.

use tidemark_repr::PartitionId;
use tidemark_timeline::{Compaction, HoldKind};

/// With less free space, logs count the disk as full.
const MIN_SEGMENT_RESERVE_BYTES: u64 = 8 << 20;
/// Several segments of full size.
pub(super) const MAX_SEGMENT_RESERVE_BYTES: u64 = 256 << 20;

/// What a file is written for. Segments shrink with the free space, so between the two reserves history gets a share of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FilePurpose {
    /// It may take a quarter, because its holds can be revoked.
    Spill,
    /// Changes that retained history depends on may take three quarters. Refusing a table's saves no space: the checkpoints of
    /// logs then keep them, and a log needs room for two of those.
    RetainedChanges,
    /// A snapshot of an archive, or a file of a backup, may take seven eighths. Expired changes leave the disk only after
    /// a new snapshot, so they must not take its space, and it may exceed the quota.
    RetainedSnapshot,
}

impl FilePurpose {
    /// Returns the purpose of the files that the replica of `partition` writes under the holds of `compaction`.
    pub fn for_replica(partition: PartitionId, compaction: &Compaction) -> Self {
        let is_retained =
            !partition.is_copy() && compaction.find_hold(HoldKind::Archive, partition.collection).is_some();
        if is_retained { Self::RetainedChanges } else { Self::Spill }
    }

    /// Returns the free bytes that must remain for segments, if all files with the new one have `history_bytes`.
    pub(super) fn compute_segment_reserve_bytes(self, history_bytes: u64) -> u64 {
        let share_bytes = match self {
            Self::Spill => history_bytes.saturating_mul(3),
            Self::RetainedChanges => history_bytes / 3,
            Self::RetainedSnapshot => history_bytes / 7,
        };
        share_bytes.saturating_add(MIN_SEGMENT_RESERVE_BYTES).min(MAX_SEGMENT_RESERVE_BYTES)
    }
}
