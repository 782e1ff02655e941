//! Accounts for the time of statements, in `pg_stat_statements` and the log.

use std::time::Duration;

use tidemark_catalog::RoleIdentity;
use tidemark_protocol::statement_statistics::ExecutionTotals;
use tidemark_query::ReadMeasurement;

use super::Session;
use crate::introspection::format_collection_name;
use crate::statement::Compiled;

/// What a session has waited for since it last accounted for a statement.
#[derive(Default)]
pub struct Waits {
    pub oracle_time: Duration,
    /// The delayed reads, or with `is_analyzing` all reads.
    pub reads: Vec<ReadMeasurement>,
    /// Whether `EXPLAIN ANALYZE` is running.
    pub is_analyzing: bool,
}

pub fn to_milliseconds(duration: Duration) -> f64 {
    duration.as_secs_f64() * 1000.0
}

impl Session {
    /// Returns whether the role may read all inputs of `compiled`. Otherwise hidden rows decide which reads it makes.
    pub(super) fn may_see_reads(&self, compiled: &Compiled) -> bool {
        let catalog = &self.frontend.node.control.get_metadata().catalog;
        compiled.list_collections().into_iter().all(|id| catalog.may_read_rows(&self.settings.bind_context.user, id))
    }

    /// Accounts for the statement `compiled`, whose completion is the last message of the output. The first statement of a
    /// batch gets its wait for the oracle, and each gets the waits for its own collections. `initial_user` is the role at
    /// its start, if it can have changed that.
    pub(super) fn record_statement(
        &mut self,
        compiled: &Compiled,
        initial_user: Option<&RoleIdentity>,
        duration: Duration,
    ) {
        let oracle_wait_ms = to_milliseconds(std::mem::take(&mut self.waits.oracle_time));
        let totals =
            ExecutionTotals::new(to_milliseconds(duration), self.connection.output.take_row_count(), oracle_wait_ms);
        let reads = self
            .waits
            .reads
            .iter()
            .filter(|read| compiled.list_collections().contains(&read.collection) && self.may_see_reads(compiled));
        let read_waits = reads.map(|read| (read.collection, to_milliseconds(read.duration)));
        let user = initial_user.unwrap_or(&self.settings.bind_context.user);
        self.thread.statements.lock().record_execution(user, &compiled.fingerprint, totals, read_waits.clone());
        let threshold =
            self.settings.log_min_duration.into_iter().chain(self.frontend.config.log_min_duration_statement).min();
        if threshold.is_some_and(|threshold| duration >= threshold) {
            let catalog = &self.frontend.node.control.get_metadata().catalog;
            let read_waits_ms =
                Vec::from_iter(read_waits.map(|(id, time)| (format_collection_name(catalog, id), time.round())));
            tracing::info!(
                duration_ms = format_args!("{:.3}", totals.total_time),
                oracle_wait_ms = format_args!("{oracle_wait_ms:.3}"),
                ?read_waits_ms,
                rows = totals.row_count,
                user = ?user.name,
                process_id = self.connection.get_handle().process_id,
                statement = ?compiled.fingerprint.text,
                "slow statement"
            );
        }
    }
}
