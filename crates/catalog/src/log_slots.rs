//! The map from table partitions to logs.
//!
//! A partition belongs to a [slot](LogId::get_slot), and the catalog knows the current log of each slot.
//!
//! # Invariant
//!
//! A removed log's identifier is never used again. So neither the files nor the messages of a replica that has missed the
//! removal can become part of a later Raft group.

use crate::*;

/// The slots from this one on each belong to one table. Slot 0 has the other unpartitioned tables, and slot `p + 1` has
/// partition `p` of every partitioned one.
pub const FIRST_DEDICATED_SLOT: u32 = 100;

impl Catalog {
    /// Returns the log of a table partition, or `None` if no log stores `partition`.
    pub fn get_log(&self, partition: PartitionId) -> Option<LogId> {
        let item =
            self.get_item(partition.collection).filter(|item| item.as_table().is_some() && !partition.is_copy())?;
        let generation = self.list_stored_generations(item).find(|generation| generation.id == partition.generation)?;
        Some(self.get_slot_log(generation.first_slot + partition.index))
    }

    /// Returns the current log of `slot`, which may not be placed yet.
    pub fn get_slot_log(&self, slot: u32) -> LogId {
        self.slot_logs.get(&slot).copied().unwrap_or(LogId(slot))
    }

    /// Returns whether `log` has existed and was removed.
    pub fn is_log_removed(&self, log: LogId) -> bool {
        log < self.get_slot_log(log.get_slot())
    }

    /// Lists the logs that have data: the default log, and those of all tables.
    pub fn list_used_logs(&self) -> BTreeSet<LogId> {
        self.list_stored_partitions().map(|(_, log)| log).chain([metadata::Metadata::DEFAULT_LOG]).collect()
    }

    /// Returns a number that increases whenever a write that was split by log must be split again.
    pub fn get_routing_version(&self) -> u64 {
        self.routing_version
    }

    /// Gives the slot of `log` its next identifier.
    pub(crate) fn remove_log(&mut self, log: LogId) {
        if !tidemark_repr::planted::is_active("reused-log-identifier") {
            self.slot_logs.extend(log.get_successor().map(|successor| (log.get_slot(), successor)));
        }
        self.release_logs(log.get_slot());
        self.routing_version += 1;
    }
}
