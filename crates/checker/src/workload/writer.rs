//! Sessions that write.
//!
//! The checker must be able to order the writes of one key at one timestamp. Transactions therefore
//! read each key that they write, and a feed writes keys of its own, which it abandons after an
//! unknown outcome.

use std::collections::BTreeSet;

use rand::RngExt;

use super::connection::{Connection, Failure, ReadScope};
use super::reader::extend_snapshot;
use super::session::{Session, list_feed_buckets};
use crate::history::{Increment, Outcome, ReadMode, Snapshot, Transaction};
use crate::model::{BUCKET_COUNT, Key, Query, Relation, Table};

/// The number of ids in a bucket that transactions share, and that each feed owns.
pub const ID_COUNT: i64 = 3;

type Write = (Key, Option<i64>);

fn format_upsert(id: i64, key: Key, amount: i64) -> String {
    format!(
        "INSERT INTO {} VALUES ({}, {}, {id}, {amount}) ON CONFLICT (bucket, id) \
         DO UPDATE SET version = excluded.version, amount = excluded.amount;",
        key.table.get_name(),
        key.bucket,
        key.id
    )
}

/// A receipt is in the same log as the rows that it accompanies.
fn format_receipts(id: i64, writes: &[Write]) -> String {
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
    pub async fn write_blindly(
        &mut self,
        connection: &Connection,
        table: Table,
        bucket: i64,
        padding_bytes: usize,
    ) -> Result<(), Failure> {
        let id = self.allocate_id();
        let first_id = *self.first_feed_id.get_or_insert(id * ID_COUNT);
        let key = Key { table, bucket, id: first_id + self.random.random_range(0..ID_COUNT) };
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
        let result = self.commit_writes(connection, id, None, writes).await;
        if result.as_ref().is_err_and(Failure::is_outcome_unknown) {
            self.first_feed_id = None;
        }
        result
    }

    fn choose_key(&mut self) -> Key {
        let table = if self.random.random_bool(0.7) { Table::Partitioned } else { Table::Unpartitioned };
        Key { table, bucket: self.random.random_range(0..BUCKET_COUNT), id: self.random.random_range(0..ID_COUNT) }
    }

    /// Chooses a read that the transaction does not write: the source of write skew and phantoms.
    fn choose_predicate(&mut self) -> Query {
        let mut key = self.choose_key();
        if self.random.random_bool(0.2) {
            key.bucket = list_feed_buckets().last().unwrap_or(0);
        }
        match self.random.random_range(0..5) {
            0 => Query::for_bucket(Relation::Totals, key.bucket),
            1 | 2 => Query { id: None, ..Query::for_key(key) },
            _ => Query::for_key(key),
        }
    }

    pub async fn run_transaction(&mut self, connection: &Connection) -> Result<(), Failure> {
        let id = self.allocate_id();
        let keys: BTreeSet<Key> = (0..self.random.random_range(1..=2)).map(|_| self.choose_key()).collect();
        let mut snapshot = self.begin_snapshot(connection, "BEGIN", ReadMode::Strict).await?;
        if self.random.random_bool(0.6) {
            extend_snapshot(connection, &mut snapshot, self.choose_predicate()).await?;
        }
        let (mut sql, mut writes) = (String::new(), Vec::new());
        for key in keys {
            let query = Query::for_key(key);
            extend_snapshot(connection, &mut snapshot, query).await?;
            let (table, filter, change) =
                (key.table.get_name(), query.format_filter(), self.random.random_range(1..99));
            let (statement, amount) = match snapshot.results.last().and_then(|(_, rows)| rows.first()) {
                None => {
                    (format!("INSERT INTO {table} VALUES ({}, {}, {id}, {change});", key.bucket, key.id), Some(change))
                }
                Some(_) if change < 25 => (format!("DELETE FROM {table}{filter};"), None),
                Some(_) if change < 50 => (format_upsert(id, key, change), Some(change)),
                Some(row) => (
                    format!("UPDATE {table} SET version = {id}, amount = amount + {change}{filter};"),
                    Some(row[3] + change),
                ),
            };
            sql += &statement;
            writes.push((key, amount));
        }
        let result = connection.execute_sql(&(sql + &format_receipts(id, &writes))).await;
        result.map_err(|failure| failure.with_scope(ReadScope::OpenTransaction))?;
        if self.random.random_bool(0.05) {
            return connection.execute_sql("ROLLBACK").await;
        }
        self.commit_writes(connection, id, Some(snapshot), writes).await
    }

    async fn commit_writes(
        &self,
        connection: &Connection,
        id: i64,
        snapshot: Option<Snapshot>,
        writes: Vec<Write>,
    ) -> Result<(), Failure> {
        let (span, result) = self.measure_span(connection.execute_sql("COMMIT")).await;
        let outcome = match &result {
            Ok(()) => {
                self.record_success();
                Outcome::Committed(connection.query_integer("SHOW last_commit_timestamp").await.ok())
            }
            Err(failure) if failure.is_outcome_unknown() => Outcome::Unknown,
            Err(_) => Outcome::Aborted,
        };
        self.recorder.history.lock().transactions.push(Transaction { id, span, snapshot, writes, outcome });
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
