//! Refuses the writes that would let tables exhaust a worker's memory.
//!
//! All replicas of a log apply the same rows, so they would die together, and again at each recovery.

use tidemark_protocol::write::{PartitionWrites, UPSERT};
use tidemark_repr::{SqlError, SqlResult, SqlState};
use tidemark_runtime::memory_limit::read_memory_limit_bytes;
use tidemark_runtime::process::read_resident_bytes;
use tidemark_runtime::timing::MAINTENANCE_INTERVAL;
use tokio::time::Instant;

/// Leaves a sixteenth of the memory to admitted writes, deletions and the operating system.
pub(crate) fn select_write_memory_limit() -> u64 {
    read_memory_limit_bytes().map_or(u64::MAX, |limit_bytes| (limit_bytes - limit_bytes / 16) as u64)
}

/// Enforces `--write-memory-limit-bytes` for one log.
pub(crate) struct WriteMemoryLimit {
    limit_bytes: u64,
    resident_bytes: u64,
    /// A measurement costs system calls, so the writes before this time share one.
    next_measurement_at: Instant,
}

impl WriteMemoryLimit {
    pub fn new(limit_bytes: u64) -> Self {
        Self { limit_bytes, resident_bytes: 0, next_measurement_at: Instant::now() }
    }

    /// Fails with 53200 if the worker exceeds the limit, unless `writes` only delete rows.
    pub fn check_writes(&mut self, writes: &[PartitionWrites]) -> SqlResult<()> {
        let (now, limit_bytes) = (Instant::now(), self.limit_bytes);
        if now >= self.next_measurement_at {
            self.resident_bytes = read_resident_bytes().unwrap_or(0);
            self.next_measurement_at = now + MAINTENANCE_INTERVAL;
        }
        let has_upsert = |writes: &PartitionWrites| writes.changes.iter().any(|(_, diff)| diff == UPSERT);
        if self.resident_bytes <= limit_bytes || !writes.iter().any(has_upsert) {
            return Ok(());
        }
        let message = format!("cannot append to the log: its worker exceeds --write-memory-limit-bytes={limit_bytes}");
        Err(SqlError::new(SqlState::OUT_OF_MEMORY, message)
            .with_hint("Delete rows, drop tables or indexes, or add memory to the ingest workers."))
    }
}
