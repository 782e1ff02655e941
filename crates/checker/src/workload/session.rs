//! A client that repeats one kind of operation, and moves to the next frontend when it loses one.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::task::JoinSet;

use super::Recorder;
use super::connection::{Connection, Failure, ReadScope};
use super::migrator::MigrationSeries;
use super::outcome_check::UnknownCommit;
use super::reader::UNDEFINED_TABLE;
use super::source_reader::SourceState;
use super::subscriber::ResumePoint;
use super::table_alterer::AlterationSeries;
use crate::gaps::Probe;
use crate::history::{Promise, Span};
use crate::model::{BUCKET_COUNT, PARTITION_COUNT, Relation, Table};

pub const STATEMENT_TIMEOUT: Duration = Duration::from_secs(5);
/// A seldom written table changes about twice per second.
const MAX_FEED_PAUSE_MS: u64 = 1000;
const RETRY_DELAY: Duration = Duration::from_millis(10);

/// The operation that a session repeats.
#[derive(Clone, Copy, Debug)]
pub enum Activity {
    /// Autocommit strict reads of these relations in turn.
    ReadProbe(&'static [Relation]),
    /// Autocommit reads of one relation at this isolation level.
    StaleProbe(&'static str, Relation),
    /// Read-only transactions at this isolation level, with this many reads of the views that fail at times.
    FallibleReader(&'static str, usize),
    /// Read-only transactions at this isolation level.
    Reader(&'static str),
    /// Pipelined transactions that look one bucket up in each of these relations.
    PipelineReader(&'static [Relation]),
    /// The same, but with a round trip for each statement.
    InteractiveReader(&'static [Relation]),
    /// Pipelined transactions at this isolation level, of the reads that a frontend's cache can answer.
    CacheReader(&'static str),
    /// Read-only transactions that stay open for seconds.
    LongReader,
    /// `AS OF` reads on both sides of the since.
    HistoricalReader,
    /// `AS OF` reads of retained history, at any time of the run.
    RetainedReader,
    /// Blind writes to one bucket.
    Feed(Table, i64),
    /// Blind writes of megabytes to one log. They span log entries, and make the log discard old entries,
    /// so that a replica that is far behind needs a checkpoint.
    BulkFeed,
    /// Read-write transactions.
    Transactor,
    /// Transactions that read tables and views after their own writes.
    OwnWriteReader,
    /// Transactions that write after a read through a temporal filter.
    ClockWriter,
    /// Transactions that cause and correct the errors of views.
    DivisorWriter,
    /// Autocommit increments.
    Incrementer,
    /// A subscription that resumes after errors, and after this many fetches.
    Subscriber(Relation, usize),
    /// The same for the definition of a view, which the frontend maintains itself.
    QuerySubscriber(Relation, usize),
    /// Groups of `COPY` subscriptions that start in the past, for these relations in turn.
    CopySubscriber(&'static [Relation]),
    /// Creates, reads and drops views and indexes.
    SchemaChanger,
    /// Replaces a view with another of the same name, after enough lookups for a frontend to cache it.
    ViewReplacer,
    /// Keeps a statement prepared across DDL that replaces, indexes, shadows or revokes its relation.
    PlanReuser,
    /// Commits random DDL with rows, and reads the names, columns and rows of earlier timestamps.
    Migrator,
    /// Compares the table of a source with its offset.
    SourceReader,
    /// Replaces views under their dependents.
    Redefiner,
    /// Changes the key, a type, the constraints and the owner of a table under a view.
    TableAlterer,
}

impl Activity {
    fn is_read_only(self) -> bool {
        use Activity::*;
        let writes_rows = matches!(
            self,
            Feed(..) | BulkFeed | Transactor | OwnWriteReader | ClockWriter | DivisorWriter | Incrementer
        );
        !writes_rows && !self.runs_ddl()
    }

    fn runs_ddl(self) -> bool {
        use Activity::*;
        matches!(self, SchemaChanger | ViewReplacer | PlanReuser | Migrator | Redefiner | TableAlterer)
    }
}

/// Returns the first bucket of each partition, by the documented partitioning function.
pub fn list_feed_buckets() -> impl Iterator<Item = i64> {
    let compute_partition = |bucket: i64| {
        let hash = bucket as u64;
        let hash = (hash ^ (hash >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let hash = (hash ^ (hash >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        (hash ^ (hash >> 31)) % PARTITION_COUNT
    };
    (0..PARTITION_COUNT).filter_map(move |index| (0..BUCKET_COUNT).find(|bucket| compute_partition(*bucket) == index))
}

/// Lists the sessions of a run. Neighbours start on different frontends.
pub fn list_activities() -> Vec<(Activity, Option<Probe>)> {
    use Activity::*;
    const PARTITIONED: Relation = Relation::Table(Table::Partitioned);
    const UNPARTITIONED: Relation = Relation::Table(Table::Unpartitioned);
    let mut probes = vec![
        (ReadProbe(&[PARTITIONED, UNPARTITIONED]), Probe::TableRead),
        (ReadProbe(&[Relation::Totals]), Probe::ReplicatedViewRead),
        (ReadProbe(&[Relation::Pairs, Relation::Leaders, Relation::Backlog]), Probe::UnreplicatedViewRead),
        (Subscriber(PARTITIONED, usize::MAX), Probe::TableProgress),
        (Subscriber(Relation::Totals, usize::MAX), Probe::ReplicatedViewProgress),
        (Subscriber(Relation::Pairs, usize::MAX), Probe::UnreplicatedViewProgress),
        (Feed(Table::Unpartitioned, 0), Probe::Write),
    ];
    probes.extend(list_feed_buckets().map(|bucket| (Feed(Table::Partitioned, bucket), Probe::Write)));
    let readers = ["strict serializable", "strict serializable", "serializable", "bounded staleness 5s"].map(Reader);
    let subscribers = [UNPARTITIONED, Relation::Totals, Relation::Leaders].map(|relation| Subscriber(relation, 20));
    let subscribers =
        subscribers.into_iter().chain([Subscriber(Relation::ActiveAlarms, 100), QuerySubscriber(Relation::Pairs, 100)]);
    let others = [BulkFeed, LongReader, HistoricalReader, SchemaChanger, Incrementer, Incrementer];
    // These keep running while views lag, on the paths that avoid waiting for them.
    let lag_tolerant = [
        PipelineReader(&[Relation::Totals, Relation::Pairs, PARTITIONED, UNPARTITIONED]),
        PipelineReader(&[Relation::Pairs, Relation::QuietCopy]),
        ReadProbe(&[Relation::QuietCopy]),
        ReadProbe(&[Relation::ActiveAlarms]),
        Feed(Table::Quiet, 0),
    ];
    let others = readers.into_iter().chain(lag_tolerant).chain(subscribers).chain(others).chain([Transactor; 5]);
    let levels = ["strict serializable", "strict serializable", "serializable", "serializable", "bounded staleness 5s"];
    let others = others.chain(levels.map(CacheReader)).chain([ViewReplacer, Feed(Table::Large, 1), PlanReuser]);
    let idle_stacked = [
        ReadProbe(&Relation::IDLE_STACKED),
        PipelineReader(&[Relation::QuietTotals, Relation::QuietCopy, Relation::EvenAlarms]),
        Subscriber(Relation::QuietTotals, 100),
        Subscriber(Relation::EvenAlarms, 100),
    ];
    let copy_subscribers = [
        CopySubscriber(&[PARTITIONED, UNPARTITIONED, Relation::Totals]),
        CopySubscriber(&[Relation::Pairs, Relation::QuietTotals, Relation::ActiveAlarms]),
    ];
    let fallible = [
        DivisorWriter,
        FallibleReader("strict serializable", 4),
        FallibleReader("strict serializable", 1),
        FallibleReader("serializable", 4),
        Subscriber(Relation::Quotients, 20),
        Subscriber(Relation::EvenQuotients, 20),
        QuerySubscriber(Relation::Quotients, 20),
        CopySubscriber(&Relation::FALLIBLE),
    ];
    let others = others.chain(idle_stacked).chain(copy_subscribers).chain(fallible);
    let others = others.chain([StaleProbe("bounded staleness 1s", Relation::Pairs), OwnWriteReader, ClockWriter]);
    let dashboard =
        InteractiveReader(&[Relation::TotalsCopy, Relation::Totals, Relation::Leaders, Relation::LargeTotals]);
    let others = others.chain([dashboard, Subscriber(Relation::TotalsCopy, 100), RetainedReader, Migrator, Redefiner]);
    let others = others.chain([SourceReader, TableAlterer]);
    probes.into_iter().map(|(activity, probe)| (activity, Some(probe))).chain(others.map(|item| (item, None))).collect()
}

/// The state of a session that outlives its connections.
pub struct Session {
    pub index: usize,
    pub recorder: Arc<Recorder>,
    pub random: StdRng,
    pub frontend_index: usize,
    pub operation_count: usize,
    /// The first of the ids that only this feed writes.
    pub first_feed_id: Option<i64>,
    pub source: SourceState,
    pub alteration_series: Option<AlterationSeries>,
    pub resume_point: Option<ResumePoint>,
    /// The previous and the current series of a migrator.
    pub migration_series: Vec<MigrationSeries>,
    pub(super) redefinition_series: Option<super::redefiner::RedefinitionSeries>,
    /// Set by an operation after which the session moves to the next frontend.
    pub should_reconnect: bool,
    /// The last commit of the current connection, if its outcome is unknown.
    pub unknown_commit: Option<UnknownCommit>,
    pub outcome_checks: JoinSet<()>,
}

impl Session {
    pub fn new(index: usize, seed: u64, recorder: Arc<Recorder>) -> Self {
        Self {
            index,
            recorder,
            random: StdRng::seed_from_u64(seed.wrapping_mul(1000).wrapping_add(index as u64)),
            frontend_index: index,
            operation_count: 0,
            first_feed_id: None,
            source: SourceState::default(),
            alteration_series: None,
            resume_point: None,
            redefinition_series: None,
            migration_series: Vec::new(),
            should_reconnect: false,
            unknown_commit: None,
            outcome_checks: JoinSet::new(),
        }
    }

    /// Repeats `activity` until the workload stops.
    pub async fn run_activity(mut self, activity: Activity) {
        while !self.recorder.is_stopping() {
            let connect = async {
                let connection = self.connect_frontend(self.frontend_index).await?;
                Ok((connection.query_integer("SELECT pg_backend_pid()").await?, connection))
            };
            match connect.await {
                Ok((process_id, connection)) => {
                    self.use_connection(&connection, activity).await;
                    self.start_outcome_check(connection, process_id);
                }
                Err(failure) => self.handle_failure(failure, activity).await,
            }
            self.frontend_index += 1;
        }
        self.finish_outcome_checks().await;
    }

    pub async fn connect_frontend(&self, index: usize) -> Result<Connection, Failure> {
        self.recorder.frontends.connect(index, &self.recorder.schema, STATEMENT_TIMEOUT).await
    }

    async fn use_connection(&mut self, connection: &Connection, activity: Activity) {
        self.should_reconnect = false;
        while !self.recorder.is_stopping() && !self.should_reconnect {
            self.operation_count += 1;
            if let Err(failure) = self.run_operation(connection, activity).await {
                let is_conflict = failure.code == "40001";
                self.handle_failure(failure, activity).await;
                self.should_reconnect |= !is_conflict || connection.execute_sql("ROLLBACK").await.is_err();
            }
            let pause = Duration::from_millis(self.random.random_range(0..4));
            self.pause_between_operations(pause).await;
        }
    }

    async fn run_operation(&mut self, connection: &Connection, activity: Activity) -> Result<(), Failure> {
        let is_suspended = if activity.runs_ddl() { &self.recorder.is_ddl_suspended } else { &self.recorder.is_idle };
        if !activity.is_read_only() && is_suspended.load(Ordering::Relaxed) {
            tokio::time::sleep(RETRY_DELAY).await;
            return Ok(());
        }
        match activity {
            Activity::ReadProbe(relations) => self.probe_relations(connection, relations).await,
            Activity::StaleProbe(isolation, relation) => {
                self.probe_stale_relation(connection, isolation, relation).await
            }
            Activity::FallibleReader(isolation, read_count) => {
                self.read_fallible(connection, isolation, read_count).await
            }
            Activity::Reader(isolation) => self.read_snapshot(connection, isolation, Duration::ZERO).await,
            Activity::PipelineReader(relations) => self.read_pipelines(connection, relations).await,
            Activity::InteractiveReader(relations) => self.read_dashboard(connection, relations).await,
            Activity::CacheReader(isolation) => self.read_cacheable(connection, isolation).await,
            Activity::LongReader => {
                let pause = Duration::from_millis(self.random.random_range(0..400));
                self.read_snapshot(connection, "strict serializable", pause).await
            }
            Activity::HistoricalReader => self.read_history(connection).await,
            Activity::RetainedReader => self.read_retained_history(connection).await,
            Activity::Feed(table, bucket) => {
                if table == Table::Quiet {
                    self.pause_randomly(MAX_FEED_PAUSE_MS).await;
                }
                self.write_blindly(connection, table, bucket, 0).await
            }
            Activity::BulkFeed => {
                self.pause_randomly(MAX_FEED_PAUSE_MS).await;
                let is_bulk = self.recorder.has_bulk_feed.load(Ordering::Relaxed);
                let padding_bytes =
                    if is_bulk { self.random.random_range(1..self.recorder.options.max_bulk_bytes) } else { 0 };
                self.write_blindly(connection, Table::Partitioned, BUCKET_COUNT - 1, padding_bytes).await
            }
            Activity::Transactor => self.run_transaction(connection).await,
            Activity::OwnWriteReader => self.read_own_writes(connection).await,
            Activity::ClockWriter => self.write_after_clock_read(connection).await,
            Activity::DivisorWriter => self.write_divisors(connection).await,
            Activity::Incrementer => self.increment_counter(connection).await,
            Activity::Subscriber(relation, fetch_limit) => {
                self.subscribe_to(connection, relation, relation.get_name(), fetch_limit).await
            }
            Activity::QuerySubscriber(relation, fetch_limit) => {
                let query = format!("({})", relation.get_definition().unwrap_or_default());
                self.subscribe_to(connection, relation, &query, fetch_limit).await
            }
            Activity::CopySubscriber(relations) => self.subscribe_in_group(connection, relations).await,
            Activity::SchemaChanger => self.change_schema(connection).await,
            Activity::ViewReplacer => self.replace_view(connection).await,
            Activity::Redefiner => self.redefine_and_read_history(connection).await,
            Activity::TableAlterer => self.alter_table(connection).await,
            Activity::Migrator => self.migrate_and_read_history(connection).await,
            Activity::SourceReader => {
                self.check_source(connection, self.recorder.is_idle.load(Ordering::Relaxed)).await
            }
            Activity::PlanReuser => self.reuse_plans(connection).await,
        }
    }

    /// Moves to the next frontend at times, because only one of them may have a cache.
    pub fn switch_frontend_randomly(&mut self) {
        self.should_reconnect = self.random.random_bool(0.1);
    }

    /// Waits for `duration`, or longer in a lighter workload.
    pub async fn pause_between_operations(&self, duration: Duration) {
        tokio::time::sleep(duration * self.recorder.options.pause_factor).await;
    }

    pub async fn pause_randomly(&mut self, max_pause_ms: u64) {
        tokio::time::sleep(Duration::from_millis(self.random.random_range(0..max_pause_ms))).await;
    }

    /// Counts `failure`, and reports it if the promises exclude it.
    pub async fn handle_failure(&self, failure: Failure, activity: Activity) {
        let is_documented = failure.is_transient() || failure.code == "72000";
        let reads_past_times = matches!(activity, Activity::HistoricalReader | Activity::CopySubscriber(_));
        let is_configured_limit = self.recorder.options.exceeds_parked_peeks
            && failure.code == "53000"
            && failure.message.contains("--max-parked-peeks");
        if failure.code == UNDEFINED_TABLE {
            self.report_violation(Promise::Durability, format!("an acknowledged CREATE is not visible: {failure}"));
        } else if failure.code == Failure::MALFORMED {
            self.report_violation(Promise::Recomputation, format!("no state of the data has this result: {failure}"));
        } else if !is_documented {
            self.report_violation(Promise::Availability, format!("undocumented error {failure}"));
        } else if failure.code == "72000" && matches!(failure.scope, Some(ReadScope::Autocommit | ReadScope::FirstRead))
        {
            self.report_violation(Promise::Availability, format!("a first statement was not retried after {failure}"));
        } else if self.recorder.expects_no_errors.load(Ordering::Relaxed)
            && failure.code != "40001"
            && !(failure.code == "72000" && reads_past_times)
            && !is_configured_limit
        {
            self.report_violation(Promise::Availability, format!("{activity:?} failed without a fault: {failure}"));
        }
        let Failure { mut code, message, scope } = failure;
        // Only `AS OF` reads ask for compacted times. For any other session this error shows a lost hold.
        if code == "72000" && !reads_past_times {
            code = format!("{} of {activity:?}", scope.map_or("72000 in other statements", ReadScope::get_count_name));
        }
        self.recorder.history.lock().errors.entry(code).or_insert((0, message)).0 += 1;
        self.pause_between_operations(RETRY_DELAY).await;
    }

    pub fn report_violation(&self, promise: Promise, description: String) {
        self.recorder.report_violation(promise, format!("session {}: {description}", self.index));
    }

    /// Runs `request` and returns when it ran.
    pub async fn measure_span<T>(&self, request: impl Future<Output = T>) -> (Span, T) {
        let started_at = self.recorder.get_elapsed();
        let result = request.await;
        (Span { session: self.index, started_at, finished_at: self.recorder.get_elapsed() }, result)
    }

    pub fn allocate_id(&self) -> i64 {
        self.recorder.next_id.fetch_add(1, Ordering::Relaxed)
    }

    pub fn record_success(&self) {
        self.recorder.successes.lock()[self.index].push(self.recorder.get_elapsed());
    }
}
