//! Backpressure on the statements that write a throttled table.
//!
//! A transaction waits once per table, before its first write to it. An autocommit statement has no snapshot by then, so
//! the wait holds no history and causes no conflict. An interruption of the wait is a definite failure.

use std::collections::BTreeMap;

use tidemark_protocol::write::CommitRequest;
use tidemark_repr::{CollectionId, SqlResult};
use tokio::time::Instant;

use super::Session;
use super::prepare::Prepared;
use crate::statement::Action;

impl Session {
    /// Waits until the transaction may write the target table of `prepared`.
    pub(super) async fn wait_for_admission(&mut self, prepared: &Prepared) -> SqlResult<()> {
        let replacement = prepared.get_replacement();
        let table = match &replacement.as_ref().unwrap_or(&prepared.compiled).action {
            Action::Mutate { mutation, .. } => mutation.get_table(),
            Action::CopyFrom(plan) => &plan.table,
            _ => return Ok(()),
        };
        if self.transaction.permits.contains_key(&table.id) {
            return Ok(());
        }
        let permit = match self.frontend.admission.try_admit_write(table.id) {
            Some(permit) => permit,
            // The first attempt has waited, and other writers may be waiting for its reservation.
            None if self.transaction.retried_block.is_some() => return Ok(()),
            None => {
                let started_at = Instant::now();
                let result = self.connection.wait_for(Box::pin(self.frontend.admission.admit_write(table.id))).await;
                metrics::histogram!("tidemark_sql_throttle_wait_seconds").record(started_at.elapsed());
                self.timeline.discard_oracle_answer();
                result.map_err(|interruption| {
                    interruption
                        .with_detail(format!("The write was waiting because the views of {} are behind.", table.name))
                        .with_hint("Nothing was written. tidemark.throttles lists those views.")
                })?
            }
        };
        self.transaction.permits.insert(table.id, permit);
        Ok(())
    }
}

/// Returns the number of upserts and deletes of each table that `request` changes.
pub(super) fn count_written_rows(request: &CommitRequest) -> BTreeMap<CollectionId, u64> {
    let mut row_counts = BTreeMap::new();
    for (partition, change_count) in request.list_change_counts() {
        *row_counts.entry(partition.collection).or_default() += change_count as u64;
    }
    row_counts
}
