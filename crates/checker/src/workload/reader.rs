//! Sessions that read, and the session that reads the views that it creates.

use std::time::Duration;

use futures::future::{join_all, join4};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::connection::{Connection, Failure, ReadScope};
use super::session::Session;
use crate::history::{Promise, ReadMode, Snapshot};
use crate::model::{BUCKET_COUNT, DivisionByZero, Query, QueryResult, Relation, Row, Table, Timestamp};

const PIPELINES_PER_PREPARATION: usize = 20;
pub const UNDEFINED_TABLE: &str = "42P01";

async fn query_sorted_rows(connection: &Connection, sql: &str) -> Result<Vec<Row>, Failure> {
    let mut rows = connection.query_integers(sql).await?;
    rows.sort_unstable();
    Ok(rows)
}

/// Returns the sorted rows of `query` at `timestamp`, or the error of its view.
pub async fn query_as_of(connection: &Connection, query: Query, timestamp: Timestamp) -> Result<QueryResult, Failure> {
    match query_sorted_rows(connection, &format!("{} AS OF {timestamp}", query.format_sql())).await {
        Err(failure) if failure.code == DivisionByZero::CODE => Ok(Err(DivisionByZero)),
        rows => rows.map(Ok),
    }
}

/// Sets the session's isolation `level`, and returns the mode of its reads.
pub async fn set_isolation(connection: &Connection, level: &str) -> Result<ReadMode, Failure> {
    connection.execute_sql(&format!("SET transaction_isolation = '{level}'")).await?;
    match level.strip_prefix("bounded staleness ") {
        Some(bound) => humantime::parse_duration(bound).map(ReadMode::Bounded).map_err(Failure::from_malformed),
        None if level == "strict serializable" => Ok(ReadMode::Strict),
        None => Ok(ReadMode::Stale),
    }
}

/// Turns the error of a view into a result, and continues the transaction from its savepoint `before_read`.
async fn recover_from_view_error(
    connection: &Connection,
    response: Result<Vec<Row>, Failure>,
) -> Result<QueryResult, Failure> {
    match response {
        Ok(mut rows) => {
            rows.sort_unstable();
            Ok(Ok(rows))
        }
        Err(failure) if failure.code == DivisionByZero::CODE => {
            connection.execute_sql("ROLLBACK TO before_read").await?;
            Ok(Err(DivisionByZero))
        }
        Err(failure) => Err(failure.with_scope(ReadScope::OpenTransaction)),
    }
}

/// Runs `query` in the open transaction and adds its result to `snapshot`.
pub async fn extend_snapshot(connection: &Connection, snapshot: &mut Snapshot, query: Query) -> Result<(), Failure> {
    let savepoint = if Relation::FALLIBLE.contains(&query.relation) { "SAVEPOINT before_read; " } else { "" };
    let response = connection.query_integers(&format!("{savepoint}{}", query.format_sql())).await;
    snapshot.results.push((query, recover_from_view_error(connection, response).await?));
    Ok(())
}

/// Runs the statements as one pipeline, and returns the results of `reads` and `read_timestamp`, or the failure of the
/// earliest statement. `try_join` could instead return the 25P02 of a later one, if both responses arrive during a poll.
pub async fn join_transaction<R, T>(
    begin: impl Future<Output = Result<Vec<[i64; 0]>, Failure>>,
    reads: Vec<impl Future<Output = Result<R, Failure>>>,
    read_timestamp: impl Future<Output = Result<T, Failure>>,
    commit: impl Future<Output = Result<Vec<[i64; 0]>, Failure>>,
) -> Result<(Vec<R>, T), Failure> {
    let (begin_result, read_results, timestamp_result, commit_result) =
        join4(begin, join_all(reads), read_timestamp, commit).await;
    begin_result?;
    let results = read_results.into_iter().collect::<Result<_, _>>()?;
    let timestamp = timestamp_result?;
    commit_result?;
    Ok((results, timestamp))
}

impl Session {
    pub fn choose_query(&mut self, relations: &[Relation]) -> Query {
        let relation = relations[self.random.random_range(0..relations.len())];
        let bucket = self.random.random_bool(0.8).then(|| self.random.random_range(0..BUCKET_COUNT));
        Query { bucket, ..Query::for_relation(relation) }
    }

    pub fn record_snapshot(&self, snapshot: Snapshot) {
        self.recorder.history.lock().snapshots.push(snapshot);
    }

    /// Opens a transaction with the statement `begin`, and reads its timestamp.
    pub async fn begin_snapshot(
        &self,
        connection: &Connection,
        begin: &str,
        mode: ReadMode,
    ) -> Result<Snapshot, Failure> {
        let (span, timestamp) = self.measure_span(connection.query_integer(&format!("{begin}; SELECT mz_now()"))).await;
        Ok(Snapshot::new(span, mode, timestamp?, Vec::new()))
    }

    pub async fn probe_relations(&mut self, connection: &Connection, relations: &[Relation]) -> Result<(), Failure> {
        let relation = relations[self.operation_count % relations.len()];
        self.read_in_autocommit(connection, relation, relation.get_name(), ReadMode::Strict).await?;
        self.record_success();
        Ok(())
    }

    /// Reads only `relation`, so that no other read raises the session floor while it lags.
    pub async fn probe_stale_relation(
        &self,
        connection: &Connection,
        level: &str,
        relation: Relation,
    ) -> Result<(), Failure> {
        let mode = set_isolation(connection, level).await?;
        self.read_in_autocommit(connection, relation, relation.get_name(), mode).await?;
        self.record_success();
        Ok(())
    }

    /// Reads the views that fail at times. The first of them selects the timestamp.
    pub async fn read_fallible(
        &mut self,
        connection: &Connection,
        level: &str,
        read_count: usize,
    ) -> Result<(), Failure> {
        let mode = set_isolation(connection, level).await?;
        let queries: Vec<Query> = (0..read_count).map(|_| self.choose_query(&Relation::FALLIBLE)).collect();
        self.read_interactively(connection, mode, queries).await
    }

    /// Looks one bucket up in each of `relations`. A frontend learns the sequence, and prefetches it with the first lookup.
    pub async fn read_dashboard(&mut self, connection: &Connection, relations: &[Relation]) -> Result<(), Failure> {
        let bucket = self.random.random_range(0..BUCKET_COUNT);
        let queries = relations.iter().map(|relation| Query::for_bucket(*relation, bucket)).collect();
        self.read_interactively(connection, ReadMode::Strict, queries).await
    }

    /// Runs `queries` in one transaction, each after the response to the previous one.
    async fn read_interactively(
        &self,
        connection: &Connection,
        mode: ReadMode,
        queries: Vec<Query>,
    ) -> Result<(), Failure> {
        // A frontend sends the peeks of a prepared statement before it has the timestamp.
        let mut statements = Vec::new();
        for query in &queries {
            statements.push(connection.prepare_sql(&query.format_sql()).await?);
        }
        let mut results = Vec::new();
        let transaction = async {
            connection.execute_sql("BEGIN READ ONLY; SAVEPOINT before_read").await?;
            for (query, statement) in queries.into_iter().zip(&statements) {
                let response = connection.query_prepared(statement, &[]).await;
                results.push((query, recover_from_view_error(connection, response).await?));
            }
            connection.query_integer("SELECT mz_now(); COMMIT").await
        };
        let (span, timestamp) = self.measure_span(transaction).await;
        self.record_snapshot(Snapshot::new(span, mode, timestamp?, results));
        self.record_success();
        Ok(())
    }

    /// Reads the rows of `name`, which is defined as `relation`, and the timestamp in one statement.
    async fn read_in_autocommit(
        &self,
        connection: &Connection,
        relation: Relation,
        name: &str,
        mode: ReadMode,
    ) -> Result<(), Failure> {
        let sql = format!("SELECT mz_now()::bigint, * FROM {name} UNION ALL SELECT mz_now()::bigint, -1, 0, 0, 0");
        let (span, rows) = self.measure_span(connection.query_integers::<5>(&sql)).await;
        let mut rows = rows.map_err(|failure| failure.with_scope(ReadScope::Autocommit))?;
        rows.sort_unstable();
        let (Some(&[timestamp, -1, ..]), Some(last)) = (rows.first(), rows.last()) else {
            return Err(Failure::from_malformed((sql, rows)));
        };
        if last[0] != timestamp {
            self.report_violation(Promise::Recomputation, format!("{sql} read at {timestamp} and {}", last[0]));
        }
        let rows = rows[1..].iter().map(|&[_, row @ ..]| row).collect();
        let results = vec![(Query::for_relation(relation), Ok(rows))];
        self.record_snapshot(Snapshot::new(span, mode, timestamp, results));
        Ok(())
    }

    pub async fn read_snapshot(
        &mut self,
        connection: &Connection,
        level: &str,
        pause: Duration,
    ) -> Result<(), Failure> {
        let mode = set_isolation(connection, level).await?;
        if self.random.random_bool(0.3) {
            let relation = self.choose_query(&Relation::ALL).relation;
            self.read_in_autocommit(connection, relation, relation.get_name(), mode).await?;
        }
        let mut snapshot = self.begin_snapshot(connection, "BEGIN READ ONLY", mode).await?;
        let result = async {
            for _ in 0..4 {
                tokio::time::sleep(pause).await;
                extend_snapshot(connection, &mut snapshot, self.choose_query(&Relation::ALL)).await?;
            }
            connection.query_integer("SELECT mz_now(); COMMIT").await
        };
        let result = result.await;
        let timestamp = snapshot.timestamp;
        self.record_snapshot(snapshot);
        let last_timestamp = result?;
        if last_timestamp != timestamp {
            let description = format!("one transaction read at {timestamp} and {last_timestamp}");
            self.report_violation(Promise::Recomputation, description);
        }
        self.record_success();
        self.should_reconnect = self.random.random_bool(0.05);
        Ok(())
    }

    /// Sends whole transactions of prepared lookups by bucket, each as one pipeline.
    pub async fn read_pipelines(&mut self, connection: &Connection, relations: &[Relation]) -> Result<(), Failure> {
        let begin = connection.prepare_sql("BEGIN READ ONLY").await?;
        let commit = connection.prepare_sql("COMMIT").await?;
        let read_timestamp = connection.prepare_sql("SELECT mz_now()::bigint").await?;
        let mut lookups = Vec::new();
        for relation in relations {
            lookups.push(
                connection.prepare_sql(&format!("SELECT * FROM {} WHERE bucket = $1", relation.get_name())).await?,
            );
        }
        for _ in 0..PIPELINES_PER_PREPARATION {
            let bucket = [self.random.random_range(0..BUCKET_COUNT)];
            let run_lookup = async |(index, lookup)| {
                let rows = connection.query_prepared(lookup, &bucket).await;
                rows.map_err(|failure| failure.with_scope(ReadScope::from_read_index(index)))
            };
            let pipeline = join_transaction(
                connection.query_prepared::<0>(&begin, &[]),
                lookups.iter().enumerate().map(run_lookup).collect(),
                connection.query_prepared(&read_timestamp, &[]),
                connection.query_prepared::<0>(&commit, &[]),
            );
            let (span, result) = self.measure_span(pipeline).await;
            let (mut results, timestamps) = result?;
            let [[timestamp]] = timestamps[..] else { return Err(Failure::from_malformed(timestamps)) };
            results.iter_mut().for_each(|rows| rows.sort_unstable());
            let queries = relations.iter().map(|&relation| Query::for_bucket(relation, bucket[0]));
            let results = queries.zip(results.into_iter().map(Ok)).collect();
            self.record_snapshot(Snapshot::new(span, ReadMode::Strict, timestamp, results));
            self.record_success();
            self.pause_between_operations(Duration::from_millis(2)).await;
        }
        self.switch_frontend_randomly();
        Ok(())
    }

    /// Reads at the timestamp of an earlier read, or just after the latest one.
    pub async fn read_history(&mut self, connection: &Connection) -> Result<(), Failure> {
        let age = self.random.random_range(0..16);
        let timestamp = {
            let history = self.recorder.history.lock();
            let Some(snapshot) = history.snapshots.iter().rev().take(1 << age).next_back() else { return Ok(()) };
            snapshot.timestamp + self.random.random_range(0..20)
        };
        let query = self.choose_query(&[Relation::ALL.as_slice(), &Relation::FALLIBLE].concat());
        self.read_as_of(connection, query, timestamp).await
    }

    /// Reads a retained relation at about the timestamp of any earlier read, which must succeed or be retryable.
    pub async fn read_retained_history(&mut self, connection: &Connection) -> Result<(), Failure> {
        let timestamp = {
            let history = self.recorder.history.lock();
            let Some(snapshot) = history.snapshots.choose(&mut self.random) else { return Ok(()) };
            snapshot.timestamp + self.random.random_range(0..20)
        };
        let query = self.choose_query(&self.recorder.options.list_retained_relations());
        let result = self.read_as_of(connection, query, timestamp).await;
        if let Some(failure) = result.as_ref().err().filter(|failure| failure.code == "72000") {
            self.report_violation(Promise::Retention, format!("retained history is lost: {failure}"));
        }
        result
    }

    async fn read_as_of(&self, connection: &Connection, query: Query, timestamp: Timestamp) -> Result<(), Failure> {
        let (span, result) = self.measure_span(query_as_of(connection, query, timestamp)).await;
        self.record_snapshot(Snapshot::new(span, ReadMode::Historical, timestamp, vec![(query, result?)]));
        self.record_success();
        Ok(())
    }

    /// Another frontend must see a new view complete at once, and must not see a dropped one.
    pub async fn change_schema(&mut self, connection: &Connection) -> Result<(), Failure> {
        let other = self.connect_frontend(self.frontend_index + 1).await?;
        let relation = [Relation::Totals, Relation::Pairs, Relation::Leaders][self.random.random_range(0..3)];
        let cluster = &self.recorder.clusters[self.random.random_range(0..2)];
        let table = Table::ALL[self.random.random_range(0..2)].get_name();
        // Names are never reused, because a statement with an unknown outcome can take effect late.
        let (name, definition) = (format!("transient_{}", self.allocate_id()), relation.get_definition().unwrap_or(""));
        connection
            .execute_sql(&format!("CREATE MATERIALIZED VIEW {name} IN CLUSTER {cluster} AS {definition}"))
            .await?;
        self.read_in_autocommit(&other, relation, &name, ReadMode::Strict).await?;
        connection.execute_sql(&format!("CREATE INDEX {name}_index ON {table} (bucket)")).await?;
        tokio::time::sleep(Duration::from_millis(self.random.random_range(0..100))).await;
        self.read_in_autocommit(&other, relation, &name, ReadMode::Strict).await?;
        other.execute_sql(&format!("DROP INDEX {name}_index")).await?;
        connection.execute_sql(&format!("DROP MATERIALIZED VIEW {name}")).await?;
        match other.execute_sql(&format!("SELECT * FROM {name}")).await {
            Ok(()) => self.report_violation(Promise::RealTimeOrder, format!("{name} is readable after its DROP")),
            Err(failure) if failure.code == UNDEFINED_TABLE => self.record_success(),
            Err(failure) => return Err(failure),
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use super::*;

    #[tokio::test]
    async fn a_pipeline_returns_the_failure_of_its_earliest_statement() {
        let read = async {
            tokio::task::yield_now().await;
            Err::<(), _>(Failure::new("57014", "statement timeout"))
        };
        let read_timestamp = ready(Err::<(), _>(Failure::new("25P02", "current transaction is aborted")));
        let result = join_transaction(ready(Ok(vec![])), vec![read], read_timestamp, ready(Ok(vec![]))).await;
        assert_eq!(result.unwrap_err().code, "57014");
    }
}
