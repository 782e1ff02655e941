//! Blind writes, increments and commits.
//!
//! The checker must be able to order the writes of one key at one timestamp. Transactions therefore
//! read each key that they write, and a feed writes keys of its own, which it abandons after an
//! unknown outcome.

use std::collections::BTreeSet;

use rand::RngExt;

use super::connection::{Connection, Failure, ReadScope};
use super::outcome_check::UnknownCommit;
use super::session::Session;
use crate::history::{Increment, Outcome, Snapshot, Transaction};
use crate::model::{Key, Table};

/// The number of ids in a bucket that transactions share, and that each feed owns.
pub const ID_COUNT: i64 = 3;

/// The new amount of a key, or `None` for a delete.
pub type Write = (Key, Option<i64>);

pub fn format_upsert(id: i64, key: Key, amount: i64) -> String {
    format!(
        "INSERT INTO {} VALUES ({}, {}, {id}, {amount}) ON CONFLICT (bucket, id) \
         DO UPDATE SET version = excluded.version, amount = excluded.amount;",
        key.table.get_name(),
        key.bucket,
        key.id
    )
}

/// A receipt is in the same log as the rows that it accompanies.
pub fn format_receipts(id: i64, writes: &[Write]) -> String {
    let targets: BTreeSet<_> = writes.iter().map(|(key, _)| (key.table.get_name(), key.bucket)).collect();
    let statements = targets.iter().map(|(table, bucket)| {
        format!(
            "INSERT INTO {table}_receipts VALUES ({bucket}, {id}, 0) ON CONFLICT (bucket, id) \
             DO UPDATE SET filler = excluded.filler;"
        )
    });
    statements.collect()
}

impl Session {
    /// Chooses a key that no other session writes.
    pub fn choose_owned_key(&mut self, table: Table, bucket: i64, transaction_id: i64) -> Key {
        let first_id = *self.first_feed_id.get_or_insert(transaction_id * ID_COUNT);
        Key { table, bucket, id: first_id + self.random.random_range(0..ID_COUNT) }
    }

    pub async fn write_blindly(
        &mut self,
        connection: &Connection,
        table: Table,
        bucket: i64,
        padding_bytes: usize,
    ) -> Result<(), Failure> {
        let id = self.allocate_id();
        let key = self.choose_owned_key(table, bucket, id);
        let amount = self.random.random_bool(0.7).then(|| self.random.random_range(0..1000));
        let writes = vec![(key, amount)];
        connection.execute_sql(&format!("BEGIN; {}", format_receipts(id, &writes))).await?;
        if padding_bytes > 0 {
            let row = format!("U\t{bucket}\t{}\n", "x".repeat(padding_bytes));
            connection.copy_text("COPY padding FROM STDIN WITH (CHANGES)", row).await?;
        }
        let copy = format!("COPY {} FROM STDIN WITH (CHANGES)", table.get_name());
        match amount {
            Some(amount) if self.random.random() => connection.execute_sql(&format_upsert(id, key, amount)).await?,
            Some(amount) => connection.copy_text(&copy, format!("U\t{bucket}\t{}\t{id}\t{amount}\n", key.id)).await?,
            None => connection.copy_text(&copy, format!("D\t{bucket}\t{}\t\\N\t\\N\n", key.id)).await?,
        }
        self.commit_writes(connection, id, Vec::new(), writes).await
    }

    pub async fn commit_writes(
        &mut self,
        connection: &Connection,
        id: i64,
        snapshots: Vec<Snapshot>,
        writes: Vec<Write>,
    ) -> Result<(), Failure> {
        let (span, result) = self.measure_span(connection.execute_sql("COMMIT")).await;
        let outcome = match &result {
            Ok(()) => {
                self.record_success();
                Outcome::Committed(connection.query_integer("SHOW last_commit_timestamp").await.ok())
            }
            Err(failure) if failure.is_outcome_unknown() => {
                self.first_feed_id = None;
                self.unknown_commit =
                    writes.first().map(|&(key, _)| UnknownCommit { transaction_id: id, key, failure: failure.clone() });
                Outcome::Unknown
            }
            Err(_) => Outcome::Aborted,
        };
        self.recorder.history.lock().transactions.push(Transaction { id, span, snapshots, writes, outcome });
        result
    }

    pub async fn increment_counter(&mut self, connection: &Connection) -> Result<(), Failure> {
        let sql = "UPDATE counter SET value = value + 1 WHERE id = 0 RETURNING value";
        let (span, result) = self.measure_span(connection.query_integer(sql)).await;
        if result.as_ref().err().is_none_or(Failure::is_outcome_unknown) {
            self.recorder.history.lock().increments.push(Increment { span, value: result.clone().ok() });
        }
        result.map(|_| self.record_success()).map_err(|failure| failure.with_scope(ReadScope::Autocommit))
    }
}
