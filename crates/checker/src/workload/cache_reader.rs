//! Sessions that repeat the reads that a frontend answers from its partition cache: lookups by key, short
//! key ranges and top-k reads.

use std::time::Duration;

use futures::future::{try_join_all, try_join4};
use rand::RngExt;
use tokio_postgres::Statement;

use super::connection::{Connection, Failure, ReadScope};
use super::reader::{UNDEFINED_TABLE, join_transaction, set_isolation};
use super::session::Session;
use super::writer::ID_COUNT;
use crate::history::{Promise, ReadMode, Snapshot};
use crate::model::{ALARM_INTERVAL_MS, ALARM_LENGTH, BUCKET_COUNT, Limit, Query, Relation, Row, Table};

const QUERIES_PER_PIPELINE: usize = 4;
const PIPELINES_PER_PREPARATION: usize = 10;
const PIPELINE_INTERVAL: Duration = Duration::from_millis(5);
/// Each relation gets no lookups in one of three periods. A period outlasts the decay of a frontend's lookup rate.
const LOOKUP_PERIOD: Duration = Duration::from_secs(10);
/// Two of the rounds in which a frontend admits partitions.
const REPLACED_VIEW_LIFETIME: Duration = Duration::from_millis(600);

/// The prepared statements of one read-only transaction.
struct Pipeline {
    mode: ReadMode,
    /// `BEGIN`, the read of the timestamp, and `COMMIT`.
    frame: [Statement; 3],
    reads: Vec<(Query, Statement)>,
}

impl Pipeline {
    async fn prepare(connection: &Connection, mode: ReadMode, reads: Vec<(Query, String)>) -> Result<Self, Failure> {
        let statements = try_join_all(reads.iter().map(|(_, sql)| connection.prepare_sql(sql)));
        let [begin, read_timestamp, commit] =
            ["BEGIN READ ONLY", "SELECT mz_now()::bigint", "COMMIT"].map(|sql| connection.prepare_sql(sql));
        let (statements, begin, read_timestamp, commit) = try_join4(statements, begin, read_timestamp, commit).await?;
        let reads = reads.into_iter().map(|(query, _)| query).zip(statements).collect();
        Ok(Self { mode, frame: [begin, read_timestamp, commit], reads })
    }
}

impl Session {
    /// Runs one transaction of random queries several times.
    pub async fn read_cacheable(&mut self, connection: &Connection, level: &str) -> Result<(), Failure> {
        let mode = set_isolation(connection, level).await?;
        let queries = (0..QUERIES_PER_PIPELINE).map(|_| self.choose_cacheable_query());
        let reads = queries.map(|query| (query, query.format_sql())).collect();
        let pipeline = Pipeline::prepare(connection, mode, reads).await?;
        for _ in 0..PIPELINES_PER_PREPARATION {
            self.run_pipeline(connection, &pipeline).await?;
        }
        self.switch_frontend_randomly();
        Ok(())
    }

    fn choose_cacheable_query(&mut self) -> Query {
        let index = self.random.random_range(0..Relation::ALL.len());
        let period_index = self.recorder.get_elapsed().div_duration_f64(LOOKUP_PERIOD) as usize;
        // Only lookups keep a collection in a full cache, so the other reads continue across its eviction.
        if (period_index + index).is_multiple_of(3) || self.random.random_bool(0.4) {
            Query { limit: Some(self.choose_limit()), ..Query::for_relation(Relation::ALL[index]) }
        } else {
            self.choose_lookup(Relation::ALL[index])
        }
    }

    fn choose_limit(&mut self) -> Limit {
        let (first_bucket, row_count) = (self.random.random_range(0..BUCKET_COUNT), self.random.random_range(1..8));
        if self.random.random() { Limit::KeyRange { first_bucket, row_count } } else { Limit::TopK(row_count) }
    }

    /// Chooses a key that exists at times.
    fn choose_lookup(&mut self, relation: Relation) -> Query {
        let (mut bucket, mut id) = (self.random.random_range(0..BUCKET_COUNT), self.random.random_range(0..ID_COUNT));
        let history = self.recorder.history.lock();
        if relation == Relation::ActiveAlarms {
            // The next alarm, or the one that ends next.
            let latest_id = history.snapshots.last().map_or(0, |snapshot| snapshot.timestamp / ALARM_INTERVAL_MS);
            id = latest_id + 1 - ALARM_LENGTH * (id % 2);
        } else if relation == Relation::QuietCopy {
            let recent_writes = history.transactions.iter().rev().take(1000).flat_map(|write| &write.writes);
            let key = recent_writes.map(|(key, _)| key).find(|key| key.table == Table::Quiet);
            (bucket, id) = key.map_or((bucket, id), |key| (key.bucket, key.id));
        }
        let select_column = |name, value| relation.get_key_columns().contains(&name).then_some(value);
        Query { bucket: select_column("bucket", bucket), id: select_column("id", id), ..Query::for_relation(relation) }
    }

    async fn run_pipeline(&self, connection: &Connection, pipeline: &Pipeline) -> Result<(), Failure> {
        let Pipeline { mode, frame: [begin, read_timestamp, commit], reads } = pipeline;
        let run_read = async |(index, (query, statement)): (usize, &(Query, Statement))| {
            let rows = connection.query_prepared(statement, &[]).await;
            let mut rows: Vec<Row> = rows.map_err(|failure| failure.with_scope(ReadScope::from_read_index(index)))?;
            if query.limit.is_none() {
                rows.sort_unstable();
            }
            Ok((*query, Ok(rows)))
        };
        let responses = join_transaction(
            connection.query_prepared::<0>(begin, &[]),
            reads.iter().enumerate().map(run_read).collect(),
            connection.query_prepared(read_timestamp, &[]),
            connection.query_prepared::<0>(commit, &[]),
        );
        let (span, result) = self.measure_span(responses).await;
        let (results, timestamps) = result?;
        let [[timestamp]] = timestamps[..] else { return Err(Failure::from_malformed(timestamps)) };
        self.record_snapshot(Snapshot::new(span, *mode, timestamp, results));
        self.record_success();
        self.pause_between_operations(PIPELINE_INTERVAL).await;
        Ok(())
    }

    /// Another frontend must answer from the current view of a name, and from none after a `DROP`.
    pub async fn replace_view(&mut self, connection: &Connection) -> Result<(), Failure> {
        let other = self.connect_frontend(self.frontend_index + 1).await?;
        // Any failure abandons the name, because a statement with an unknown outcome can take effect late.
        let name = format!("transient_{}", self.allocate_id());
        for relation in [Relation::Totals, Relation::Leaders] {
            let cluster = &self.recorder.clusters[self.random.random_range(0..2)];
            let definition = relation.get_definition().unwrap_or_default();
            connection
                .execute_sql(&format!("CREATE MATERIALIZED VIEW {name} IN CLUSTER {cluster} AS {definition}"))
                .await?;
            let mut queries = vec![Query { limit: Some(self.choose_limit()), ..Query::for_relation(relation) }];
            queries.extend((1..QUERIES_PER_PIPELINE).map(|_| self.choose_lookup(relation)));
            let reads = queries.into_iter().map(|query| (query, query.format_sql_for(&name))).collect();
            let pipeline = Pipeline::prepare(&other, ReadMode::Strict, reads).await?;
            let end = self.recorder.get_elapsed() + REPLACED_VIEW_LIFETIME;
            while self.recorder.get_elapsed() < end {
                self.run_pipeline(&other, &pipeline).await?;
            }
            connection.execute_sql(&format!("DROP MATERIALIZED VIEW {name}")).await?;
            match other.query_prepared::<4>(&pipeline.reads[1].1, &[]).await {
                Ok(_) => self.report_violation(Promise::RealTimeOrder, format!("{name} is readable after its DROP")),
                Err(failure) if failure.code == UNDEFINED_TABLE => {}
                Err(failure) => return Err(failure),
            }
        }
        Ok(())
    }
}
