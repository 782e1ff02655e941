//! Writes that wait for their application in memory or in a temporary file. The file is only a cache: a replica that restarts gets
//! them from its checkpoint and its log.

use tidemark_protocol::write::{ADD_COPY, MOVE, PartitionWrites, SpillFile, SpilledWrites, UPSERT};
use tidemark_repr::{PartitionId, SqlResult};

use crate::protocol::is_bulk_write;

/// What the admission of some writes depends on, besides their size.
#[derive(Clone, Copy, Debug)]
pub struct ChangeKinds {
    /// See [`PartitionWrites::is_deletion`].
    pub is_deletion: bool,
    /// Whether some change can add a row.
    pub has_upsert: bool,
    /// See [`PartitionWrites::may_change_any_row`].
    pub may_change_any_row: bool,
}

impl ChangeKinds {
    /// Inspects the changes of `writes`.
    pub fn new(writes: &PartitionWrites) -> Self {
        Self {
            is_deletion: writes.is_deletion(),
            has_upsert: writes.changes.iter().any(|(_, kind)| matches!(kind, UPSERT | MOVE | ADD_COPY)),
            may_change_any_row: writes.may_change_any_row(),
        }
    }
}

/// The changes of one transaction or chunk to one partition.
#[derive(Clone, Debug)]
pub enum LoadableWrites {
    /// They are in memory.
    Resident(PartitionWrites),
    /// They are in a file.
    Spilled(SpilledWrites, ChangeKinds),
}

impl LoadableWrites {
    /// Moves `writes` to `file`. If that fails, as on a nearly full disk, they stay in memory, which write admission limits.
    pub fn spill_writes(writes: PartitionWrites, file: &mut SpillFile) -> Self {
        match file.append_writes(writes.clone()) {
            Ok(spilled) => Self::Spilled(spilled, ChangeKinds::new(&writes)),
            Err(_) => Self::Resident(writes),
        }
    }

    /// Returns the table partition.
    pub fn get_partition(&self) -> PartitionId {
        match self {
            Self::Resident(writes) => writes.partition,
            Self::Spilled(writes, _) => writes.header.partition,
        }
    }

    /// Returns the number of changes.
    pub fn get_change_count(&self) -> usize {
        match self {
            Self::Resident(writes) => writes.changes.len(),
            Self::Spilled(writes, _) => writes.change_count,
        }
    }

    /// Returns the size of the changes.
    pub fn get_byte_size(&self) -> usize {
        match self {
            Self::Resident(writes) => writes.changes.get_byte_size(),
            Self::Spilled(writes, _) => writes.get_byte_size(),
        }
    }

    /// Returns the kinds of the changes, without reading a file.
    pub fn get_change_kinds(&self) -> ChangeKinds {
        match self {
            Self::Resident(writes) => ChangeKinds::new(writes),
            Self::Spilled(_, kinds) => *kinds,
        }
    }

    /// Returns the writes in memory.
    pub fn load_writes(self) -> SqlResult<PartitionWrites> {
        match self {
            Self::Resident(writes) => Ok(writes),
            Self::Spilled(writes, _) => writes.read_writes(),
        }
    }

    fn as_resident(&self) -> Option<&PartitionWrites> {
        match self {
            Self::Resident(writes) => Some(writes),
            Self::Spilled(..) => None,
        }
    }

    /// Like [`is_bulk_write`]. Spilled writes always are one.
    pub fn are_bulk_writes(writes: &[Self], uncut_bytes: usize) -> bool {
        writes.iter().any(|writes| writes.as_resident().is_none())
            || is_bulk_write(writes.iter().filter_map(Self::as_resident), uncut_bytes)
    }
}
