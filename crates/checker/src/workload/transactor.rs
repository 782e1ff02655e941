//! Sessions whose transactions read and write.

use std::collections::BTreeSet;

use rand::RngExt;

use super::connection::{Connection, Failure, ReadScope};
use super::reader::extend_snapshot;
use super::session::{Session, list_feed_buckets};
use super::writer::{ID_COUNT, Write, format_receipts, format_upsert};
use crate::history::{ReadMode, Snapshot};
use crate::model::{ALARM_INTERVAL_MS, BUCKET_COUNT, Key, Query, Relation, Row, Table};

/// The relations that a write of [`Session::choose_key`] can change.
const WRITTEN_RELATIONS: [Relation; 5] = [
    Relation::Table(Table::Partitioned),
    Relation::Table(Table::Unpartitioned),
    Relation::Totals,
    Relation::Pairs,
    Relation::Leaders,
];
/// With the probabilities below, the fallible views fail about once per second and for a fifth of the time.
const MAX_DIVISOR_PAUSE_MS: u64 = 150;
const ZERO_DIVISOR_PROBABILITY: f64 = 0.1;
const CORRECTION_PROBABILITY: f64 = 0.5;
/// An alarm with this offset from the next id starts in 70 s, which is longer than the timeout for a recovery.
const DISTANT_ALARM_OFFSET: i64 = 100;

/// An open transaction.
struct OpenTransaction<'a> {
    connection: &'a Connection,
    id: i64,
    /// The reads before the last write.
    earlier_snapshots: Vec<Snapshot>,
    snapshot: Snapshot,
    writes: Vec<Write>,
}

impl OpenTransaction<'_> {
    /// Runs and records `query`. It returns no rows for the error of a view.
    async fn read_rows(&mut self, query: Query) -> Result<Vec<Row>, Failure> {
        extend_snapshot(self.connection, &mut self.snapshot, query).await?;
        Ok(self.snapshot.results.last().and_then(|(_, result)| result.clone().ok()).unwrap_or_default())
    }

    async fn execute_sql(&self, sql: &str) -> Result<(), Failure> {
        self.connection.execute_sql(sql).await.map_err(|failure| failure.with_scope(ReadScope::OpenTransaction))
    }

    /// Runs `statements`, each of which has the effect of its write.
    async fn execute_writes(&mut self, statements: Vec<(String, Write)>) -> Result<(), Failure> {
        let (sql, writes): (String, Vec<Write>) = statements.into_iter().unzip();
        self.execute_sql(&sql).await?;
        self.writes.extend(writes);
        self.start_next_snapshot();
        Ok(())
    }

    fn start_next_snapshot(&mut self) {
        let Snapshot { span, mode, timestamp, .. } = self.snapshot;
        let own_writes = self.writes.iter().map(|&(key, amount)| (key, key.build_row(self.id, amount))).collect();
        let next = Snapshot { span, mode, timestamp, results: Vec::new(), own_writes };
        self.earlier_snapshots.push(std::mem::replace(&mut self.snapshot, next));
    }
}

impl Session {
    async fn begin_transaction<'a>(&self, connection: &'a Connection) -> Result<OpenTransaction<'a>, Failure> {
        let snapshot = self.begin_snapshot(connection, "BEGIN", ReadMode::Strict).await?;
        let id = self.allocate_id();
        Ok(OpenTransaction { connection, id, earlier_snapshots: Vec::new(), snapshot, writes: Vec::new() })
    }

    async fn finish_transaction(&mut self, transaction: OpenTransaction<'_>) -> Result<(), Failure> {
        transaction.execute_sql(&format_receipts(transaction.id, &transaction.writes)).await?;
        let OpenTransaction { connection, id, earlier_snapshots: mut snapshots, snapshot, writes } = transaction;
        snapshots.push(snapshot);
        if self.random.random_bool(0.05) {
            return connection.execute_sql("ROLLBACK").await;
        }
        self.commit_writes(connection, id, snapshots, writes).await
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

    /// Reads the row `key`, and returns a statement that inserts, deletes or updates it.
    async fn prepare_write(
        &mut self,
        transaction: &mut OpenTransaction<'_>,
        key: Key,
    ) -> Result<(String, Write), Failure> {
        let (id, query, change) = (transaction.id, Query::for_key(key), self.random.random_range(1..99));
        let (table, filter) = (key.table.get_name(), query.format_filter());
        let (sql, amount) = match transaction.read_rows(query).await?.first() {
            None => (format!("INSERT INTO {table} VALUES ({}, {}, {id}, {change});", key.bucket, key.id), Some(change)),
            Some(_) if change < 25 => (format!("DELETE FROM {table}{filter};"), None),
            Some(_) if change < 50 => (format_upsert(id, key, change), Some(change)),
            Some(row) => (
                format!("UPDATE {table} SET version = {id}, amount = amount + {change}{filter};"),
                Some(row[3] + change),
            ),
        };
        Ok((sql, (key, amount)))
    }

    pub async fn run_transaction(&mut self, connection: &Connection) -> Result<(), Failure> {
        let keys: BTreeSet<Key> = (0..self.random.random_range(1..=2)).map(|_| self.choose_key()).collect();
        let mut transaction = self.begin_transaction(connection).await?;
        if self.random.random_bool(0.6) {
            transaction.read_rows(self.choose_predicate()).await?;
        }
        let mut statements = Vec::new();
        for key in keys {
            statements.push(self.prepare_write(&mut transaction, key).await?);
        }
        transaction.execute_writes(statements).await?;
        self.finish_transaction(transaction).await
    }

    /// Reads tables and views after each write to one bucket, and rolls some writes back to a savepoint.
    pub async fn read_own_writes(&mut self, connection: &Connection) -> Result<(), Failure> {
        let bucket = self.random.random_range(0..BUCKET_COUNT);
        let mut transaction = self.begin_transaction(connection).await?;
        for write_index in 0..3 {
            let key = Key { bucket, ..self.choose_key() };
            let (sql, write) = self.prepare_write(&mut transaction, key).await?;
            transaction.execute_writes(vec![(format!("SAVEPOINT before_write; {sql}"), write)]).await?;
            let mut query = self.choose_query(&WRITTEN_RELATIONS);
            query.bucket = query.bucket.and(Some(bucket));
            transaction.read_rows(query).await?;
            if write_index > 0 && self.random.random_bool(0.3) {
                transaction.execute_sql("ROLLBACK TO before_write").await?;
                transaction.writes.pop();
                transaction.start_next_snapshot();
                transaction.read_rows(query).await?;
            }
        }
        // Most of these commits conflict, because a read of a view counts as one of its whole base tables.
        self.record_success();
        self.finish_transaction(transaction).await
    }

    /// Writes after a read whose result time alone changes, in about a quarter of the transactions before the commit.
    ///
    /// On a slow machine all of those can miss their deadline, so some transactions read a distant alarm and must commit.
    pub async fn write_after_clock_read(&mut self, connection: &Connection) -> Result<(), Failure> {
        let mut transaction = self.begin_transaction(connection).await?;
        let relation = self.choose_query(&Relation::TEMPORAL).relation;
        let next_alarm_id = transaction.snapshot.timestamp / ALARM_INTERVAL_MS + 1;
        let id = match self.random.random_range(0..4) {
            0 => Some(next_alarm_id),
            1 => Some(next_alarm_id + DISTANT_ALARM_OFFSET),
            _ => None,
        };
        transaction.read_rows(Query { id, ..Query::for_relation(relation) }).await?;
        // The alarms are in the log of the unpartitioned table, so only a write of the other table needs a prepare.
        let table = self.choose_key().table;
        let key = self.choose_owned_key(table, 0, transaction.id);
        transaction.execute_writes(vec![(format_upsert(transaction.id, key, 1), (key, Some(1)))]).await?;
        self.pause_randomly(ALARM_INTERVAL_MS as u64 / 2).await;
        self.finish_transaction(transaction).await
    }

    /// Makes the fallible views fail, changes them while they fail, and corrects them.
    pub async fn write_divisors(&mut self, connection: &Connection) -> Result<(), Failure> {
        self.pause_randomly(MAX_DIVISOR_PAUSE_MS).await;
        let mut transaction = self.begin_transaction(connection).await?;
        let rows = transaction.read_rows(Query::for_relation(Relation::Table(Table::Divisors))).await?;
        let mut key = Key { table: Table::Divisors, ..self.choose_key() };
        let mut amount = self.random.random_range(1..1000);
        match rows.iter().find(|row| row[3] == 0) {
            Some(&[bucket, id, ..]) if self.random.random_bool(CORRECTION_PROBABILITY) => {
                key = Key { bucket, id, ..key }
            }
            _ if self.random.random_bool(ZERO_DIVISOR_PROBABILITY) => amount = 0,
            _ => {}
        }
        transaction.execute_writes(vec![(format_upsert(transaction.id, key, amount), (key, Some(amount)))]).await?;
        transaction.read_rows(self.choose_query(&Relation::FALLIBLE)).await?;
        self.finish_transaction(transaction).await
    }
}
