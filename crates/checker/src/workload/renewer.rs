//! Checks that a table with a `TTL` loses its expired rows, and none that a writer has renewed.
//!
//! Each write adds an expired row and renews the previous one, so every search for expired rows races with a renewal.

use rand::RngExt;

use super::connection::{Connection, Failure};
use super::reader::UNDEFINED_TABLE;
use super::session::Session;
use crate::history::Promise;

const MAX_PAUSE_MS: u64 = 5;
/// The rows of one operation have identifiers in a range of this length.
const MAX_WRITE_COUNT: i64 = 1000;

impl Session {
    /// Renews rows until one that it never renews has been deleted.
    pub async fn renew_expired_rows(
        &mut self,
        connection: &Connection,
        is_idle: impl Fn() -> bool,
    ) -> Result<(), Failure> {
        let first_id = self.random.random_range(0..1 << 40) * MAX_WRITE_COUNT;
        match connection.execute_sql(&format!("INSERT INTO leases VALUES ({first_id}, '1960-01-01')")).await {
            Err(failure) if failure.code == UNDEFINED_TABLE => {
                let sql = "CREATE TABLE IF NOT EXISTS leases (id bigint PRIMARY KEY, renewed_at timestamptz)
                           WITH (TTL = renewed_at + INTERVAL '1 hour')";
                return connection.execute_sql(sql).await;
            }
            result => result?,
        }
        let predicate = format!("id >= {first_id} AND id < {}", first_id + MAX_WRITE_COUNT);
        for id in (first_id + 1..first_id + MAX_WRITE_COUNT - 1).take_while(|_| !is_idle()) {
            self.pause_randomly(MAX_PAUSE_MS).await;
            let conflict_clause = "ON CONFLICT (id) DO UPDATE SET renewed_at = excluded.renewed_at";
            connection
                .execute_sql(&format!(
                    "INSERT INTO leases VALUES ({id}, NULL), ({}, '1960-01-01') {conflict_clause}",
                    id + 1
                ))
                .await?;
            let sql = format!(
                "SELECT count(*) FILTER (WHERE renewed_at IS NULL), count(*) FILTER (WHERE id = {first_id}) FROM leases WHERE {predicate}"
            );
            let [renewed_count, abandoned_count] = connection.query_integers(&sql).await?[0];
            if renewed_count != id - first_id {
                self.report_violation(
                    Promise::Durability,
                    format!("only {renewed_count} of {} renewed rows exist", id - first_id),
                );
                break;
            } else if abandoned_count == 0 {
                self.record_success();
                break;
            }
        }
        connection.execute_sql(&format!("DELETE FROM leases WHERE {predicate}")).await
    }
}
