//! The rows of `pg_stat_statements`, which every frontend counts for itself.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_catalog::RoleIdentity;
use tidemark_repr::CollectionId;

/// The successful executions of one statement by one role. Times are in milliseconds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StatementStatistics {
    /// The role.
    pub user: RoleIdentity,
    /// The hash of the statement without its literals.
    pub query_id: u64,
    /// The text without its literals.
    pub query: Arc<str>,
    /// The counts and times.
    pub totals: ExecutionTotals,
    /// The time of the reads of each collection that were delayed.
    pub read_waits: BTreeMap<CollectionId, f64>,
}

/// The sums over one or more executions. Times are in milliseconds.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ExecutionTotals {
    /// The number of executions.
    pub call_count: u64,
    /// The rows that they returned or changed.
    pub row_count: u64,
    /// The sum of their durations.
    pub total_time: f64,
    /// The sum of the squares of those.
    pub squared_time: f64,
    /// The shortest.
    pub min_time: f64,
    /// The longest.
    pub max_time: f64,
    /// The time that they waited for a timestamp.
    pub oracle_wait_time: f64,
}

impl ExecutionTotals {
    /// Describes one execution.
    pub fn new(time: f64, row_count: u64, oracle_wait_time: f64) -> Self {
        Self {
            call_count: 1,
            row_count,
            total_time: time,
            squared_time: time * time,
            min_time: time,
            max_time: time,
            oracle_wait_time,
        }
    }

    /// Adds the executions of `other`.
    pub fn add_totals(&mut self, other: &Self) {
        self.call_count += other.call_count;
        self.row_count += other.row_count;
        self.total_time += other.total_time;
        self.squared_time += other.squared_time;
        self.oracle_wait_time += other.oracle_wait_time;
        (self.min_time, self.max_time) = (self.min_time.min(other.min_time), self.max_time.max(other.max_time));
    }
}

impl StatementStatistics {
    /// Adds further executions.
    pub fn add_executions(
        &mut self,
        totals: &ExecutionTotals,
        read_waits: impl IntoIterator<Item = (CollectionId, f64)>,
    ) {
        self.totals.add_totals(totals);
        read_waits.into_iter().for_each(|(collection, time)| *self.read_waits.entry(collection).or_default() += time);
    }
}
