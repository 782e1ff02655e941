//! Reads a deployment into which a backup of the workload's deployment was restored.

use std::collections::BTreeSet;

use super::reader::{extend_snapshot, query_as_of};
use super::{Connection, Failure, Workload};
use crate::history::{Promise, ReadMode, Snapshot, Span};
use crate::model::{Query, Relation, Timestamp};

/// The most timestamps that are sampled from earlier reads. Each costs one read of every retained relation.
const MAX_SAMPLED_TIMESTAMPS: usize = 8;

impl Workload {
    /// Records the relations and the retained history of a deployment that has restored the backup of `backup_timestamp`.
    pub async fn record_restored_state(
        &self,
        connection: &Connection,
        backup_timestamp: Timestamp,
    ) -> Result<(), Failure> {
        self.record_restored_relations(connection, backup_timestamp).await?;
        for timestamp in self.sample_retained_timestamps(backup_timestamp) {
            self.record_restored_history(connection, timestamp).await?;
        }
        Ok(())
    }

    /// Reads all relations in one transaction. The input of the temporal ones is constant, so they must equal the
    /// recomputation at the transaction's own timestamp. The others must equal that at `backup_timestamp`.
    async fn record_restored_relations(
        &self,
        connection: &Connection,
        backup_timestamp: Timestamp,
    ) -> Result<(), Failure> {
        let mut snapshot = self.create_restored_snapshot(backup_timestamp);
        connection.execute_sql("BEGIN READ ONLY").await?;
        for relation in Relation::list_relations() {
            extend_snapshot(connection, &mut snapshot, Query::for_relation(relation)).await?;
        }
        let read_timestamp = connection.query_integer("SELECT mz_now(); COMMIT").await?;
        let mut temporal_snapshot = self.create_restored_snapshot(read_timestamp);
        (temporal_snapshot.results, snapshot.results) =
            snapshot.results.into_iter().partition(|(query, _)| Relation::TEMPORAL.contains(&query.relation));
        self.recorder.history.lock().restored_snapshots.extend([snapshot, temporal_snapshot]);
        Ok(())
    }

    /// Returns both ends of the history through `backup_timestamp`, and the timestamps of some reads between them.
    fn sample_retained_timestamps(&self, backup_timestamp: Timestamp) -> BTreeSet<Timestamp> {
        let (start_timestamp, history) = (self.recorder.start_timestamp, self.recorder.history.lock());
        let mut timestamps = BTreeSet::from_iter(history.snapshots.iter().map(|snapshot| snapshot.timestamp));
        timestamps.retain(|timestamp| (start_timestamp..backup_timestamp).contains(timestamp));
        let stride = timestamps.len().div_ceil(MAX_SAMPLED_TIMESTAMPS).max(1);
        timestamps.into_iter().rev().step_by(stride).chain([start_timestamp, backup_timestamp]).collect()
    }

    async fn record_restored_history(&self, connection: &Connection, timestamp: Timestamp) -> Result<(), Failure> {
        let mut snapshot = self.create_restored_snapshot(timestamp);
        for query in self.recorder.options.list_retained_relations().into_iter().map(Query::for_relation) {
            match query_as_of(connection, query, timestamp).await {
                Err(failure) if failure.code == "72000" => {
                    self.report_violation(Promise::Retention, format!("restored history is lost: {failure}"));
                }
                result => snapshot.results.push((query, result?)),
            }
        }
        self.recorder.history.lock().restored_snapshots.push(snapshot);
        Ok(())
    }

    fn create_restored_snapshot(&self, timestamp: Timestamp) -> Snapshot {
        let now = self.get_elapsed();
        let span = Span { session: self.recorder.activities.len(), started_at: now, finished_at: now };
        Snapshot::new(span, ReadMode::Historical, timestamp, Vec::new())
    }
}
