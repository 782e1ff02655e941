//! Concurrent sessions that record a [`History`].

mod cache_reader;
mod connection;
mod copy_format;
mod copy_subscriber;
mod migrator;
mod options;
mod outcome_check;
mod outdated_plans;
mod plan_reuser;
mod reader;
mod redefiner;
mod report;
mod restored;
mod retained;
pub(crate) mod schema;
mod session;
mod source_reader;
mod subscriber;
mod table_alterer;
mod transactor;
mod writer;

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering};
use std::time::Duration;

use anyhow::Context;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::Instant;

pub use connection::{Connection, Dialer, Failure, Frontends, ReadScope, Socket};
pub use options::WorkloadOptions;
pub use report::Report;
use session::{Activity, Session, list_feed_buckets};

use crate::gaps::{Gaps, Probe, find_longest_gap};
use crate::history::{History, Promise, ReadMode, Violation};
use crate::model::{ALARM_INTERVAL_MS, Constants, Query, Relation, Timestamp};
use crate::verify::{count_features, verify_history, verify_incomplete_history};

/// How long after the last fault a session may take to succeed. It bounds only a failing run.
pub const RECOVERY_TIMEOUT: Duration = Duration::from_secs(60);
/// A run fails if a session succeeded less often than once in this interval on average.
const MAX_MEAN_SUCCESS_INTERVAL: Duration = Duration::from_secs(20);

/// The state that all sessions share.
struct Recorder {
    frontends: Frontends,
    options: WorkloadOptions,
    activities: Vec<(Activity, Option<Probe>)>,
    schema: String,
    /// All relations have their final columns at this time, and no session has written.
    start_timestamp: Timestamp,
    clusters: [String; 2],
    started_at: Instant,
    is_stopping: AtomicBool,
    has_bulk_feed: AtomicBool,
    /// Set until the first fault, if the cluster is free of overload.
    expects_no_errors: AtomicBool,
    /// The times from which a resume without a token may be refused as ambiguous.
    ambiguous_times: Mutex<Vec<RangeInclusive<Timestamp>>>,
    /// Whether plain views read `counter`, which keeps the resume history while DDL replaces them.
    has_views_of_counter: AtomicBool,
    /// Suspends the sessions that write or run DDL.
    is_idle: AtomicBool,
    is_ddl_suspended: AtomicBool,
    next_id: AtomicI64,
    history: Mutex<History>,
    /// The times of each session's successes.
    successes: Mutex<Vec<Vec<Duration>>>,
}

impl Recorder {
    fn get_elapsed(&self) -> Duration {
        self.started_at.elapsed()
    }

    fn is_stopping(&self) -> bool {
        self.is_stopping.load(Ordering::Relaxed)
    }

    fn report_violation(&self, promise: Promise, description: String) {
        let description = format!("at {:.3?}: {description}", self.get_elapsed());
        self.history.lock().violations.push(Violation { promise, description });
    }
}

/// The running sessions. They work in a new schema, whose name starts with `checker_`.
pub struct Workload {
    recorder: Arc<Recorder>,
    sessions: JoinSet<()>,
}

impl Workload {
    /// Creates the schema and starts the sessions. The cluster must be free of faults until it returns.
    pub async fn start(frontends: Frontends, seed: u64, backlog_row_count: i64) -> anyhow::Result<Self> {
        Self::start_with_options(frontends, WorkloadOptions::new(seed, backlog_row_count)).await
    }

    /// Like [`Workload::start`], for a part of the workload.
    pub async fn start_with_options(frontends: Frontends, options: WorkloadOptions) -> anyhow::Result<Self> {
        let WorkloadOptions { seed, backlog_row_count, alarm_count, filler_rows_per_bucket, .. } = options;
        let schema = format!("checker_{}", rand::random::<u32>());
        let connection = frontends.connect(0, &schema, RECOVERY_TIMEOUT).await.context("cannot connect")?;
        let clusters = schema::choose_clusters(&connection).await?;
        let first_alarm_id = connection.query_integer("SELECT mz_now()").await? / ALARM_INTERVAL_MS;
        let constants = Constants {
            backlog_row_count,
            alarm_ids: first_alarm_id..first_alarm_id + alarm_count,
            filler_rows_per_bucket,
        };
        let start_timestamp =
            schema::create_schema(&connection, &schema, &clusters, &constants, &options.list_retained_relations())
                .await?;
        let activities = options.choose_activities();
        let recorder = Arc::new(Recorder {
            frontends,
            options,
            activities: activities.clone(),
            schema,
            start_timestamp,
            clusters,
            started_at: Instant::now(),
            is_stopping: AtomicBool::new(false),
            has_bulk_feed: AtomicBool::new(true),
            expects_no_errors: AtomicBool::new(options.is_free_of_overload),
            ambiguous_times: Mutex::default(),
            has_views_of_counter: AtomicBool::new(options.checks_resume_holds),
            is_idle: AtomicBool::new(false),
            is_ddl_suspended: AtomicBool::new(false),
            next_id: AtomicI64::new(1),
            history: Mutex::new(History { constants, ..History::default() }),
            successes: Mutex::new(vec![Vec::new(); activities.len()]),
        });
        let sessions = activities.into_iter().enumerate();
        let sessions = sessions.map(|(index, item)| Session::new(index, seed, recorder.clone()).run_activity(item.0));
        let workload = Self { sessions: sessions.collect(), recorder };
        workload.wait_until_recovered().await?;
        Ok(workload)
    }

    /// Returns the time on the history's clock.
    pub fn get_elapsed(&self) -> Duration {
        self.recorder.get_elapsed()
    }

    /// Accepts the documented errors of faults from now on.
    pub fn record_fault(&self) {
        self.recorder.expects_no_errors.store(false, Ordering::Relaxed);
    }

    /// Accepts that the times from the last read on are ambiguous while `outage` runs, and for `duration` after it.
    pub async fn permit_ambiguous_times<T>(&self, duration: Duration, outage: impl Future<Output = T>) -> T {
        let get_last_read = || self.recorder.history.lock().list_strict_timestamps().max().unwrap_or(0);
        let (first_time, started_at) = (get_last_read(), self.get_elapsed());
        self.recorder.ambiguous_times.lock().push(first_time..=Timestamp::MAX);
        let result = outage.await;
        // The outage has taken no time on the timeline.
        let last_time = get_last_read() + (self.get_elapsed() - started_at + duration).as_millis() as Timestamp;
        *self.recorder.ambiguous_times.lock().last_mut().expect("it was pushed") = first_time..=last_time;
        result
    }

    /// Makes the plain views that are created from now on read another table than `counter`.
    pub fn release_counter(&self) {
        self.recorder.has_views_of_counter.store(false, Ordering::Relaxed);
    }

    /// Returns whether `relation` is a materialized view that can have several partitions.
    pub fn can_split(&self, relation: Relation) -> bool {
        let is_materialized = relation.get_definition().is_some() && relation != Relation::FilteredAlarms;
        is_materialized && !(self.recorder.options.retains_stateless_views && Relation::STATELESS.contains(&relation))
    }

    /// Runs `queries` in one strict transaction, and adds their results to the history.
    pub async fn record_reads(
        &self,
        connection: &Connection,
        queries: impl Iterator<Item = Query>,
    ) -> Result<(), Failure> {
        let session = Session::new(self.recorder.activities.len(), 0, self.recorder.clone());
        let mut snapshot = session.begin_snapshot(connection, "BEGIN READ ONLY", ReadMode::Strict).await?;
        for query in queries {
            reader::extend_snapshot(connection, &mut snapshot, query).await?;
        }
        session.record_snapshot(snapshot);
        connection.execute_sql("COMMIT").await
    }

    /// Makes the feed that writes megabytes write single rows instead.
    pub fn stop_bulk_writes(&self) {
        self.recorder.has_bulk_feed.store(false, Ordering::Relaxed);
    }

    /// Suspends or resumes the sessions that write or run DDL. Running operations finish.
    pub fn set_idle(&self, is_idle: bool) {
        self.recorder.is_idle.store(is_idle, Ordering::Relaxed);
        self.set_ddl_suspended(is_idle);
    }

    /// Suspends or resumes the sessions that run DDL. Running operations finish.
    pub fn set_ddl_suspended(&self, is_suspended: bool) {
        self.recorder.is_ddl_suspended.store(is_suspended, Ordering::Relaxed);
    }

    /// Retains 8 s of the writes of megabytes, so that archives take snapshots and expire.
    pub async fn retain_bulk_history(&self) -> Result<(), Failure> {
        self.connect(0, RECOVERY_TIMEOUT).await?.execute_sql("ALTER TABLE padding SET (RETAIN HISTORY FOR '8s')").await
    }

    /// Adds a violation that was observed outside the sessions.
    pub fn report_violation(&self, promise: Promise, description: String) {
        self.recorder.report_violation(promise, description);
    }

    /// Opens a further connection in the schema of the run.
    pub async fn connect(&self, frontend_index: usize, statement_timeout: Duration) -> Result<Connection, Failure> {
        self.recorder.frontends.connect(frontend_index, &self.recorder.schema, statement_timeout).await
    }

    /// Writes one row that no check reads to each log, through the frontend `frontend_index`.
    pub async fn write_every_log(&self, frontend_index: usize) -> Result<(), Failure> {
        let connection = self.connect(frontend_index, RECOVERY_TIMEOUT).await?;
        let partitions = list_feed_buckets().map(|bucket| ("padding", bucket));
        for (table, bucket) in partitions.chain([("unpartitioned_padding", 0)]) {
            let sql = format!(
                "INSERT INTO {table} VALUES ({bucket}, '') ON CONFLICT (bucket) DO UPDATE SET payload = excluded.payload"
            );
            connection.execute_sql(&sql).await?;
        }
        Ok(())
    }

    /// Waits until every session has succeeded again, for at most [`RECOVERY_TIMEOUT`].
    pub async fn wait_until_recovered(&self) -> anyhow::Result<()> {
        let (start, activities) = (self.get_elapsed(), &self.recorder.activities);
        loop {
            let is_stalled = |index: &usize| self.recorder.successes.lock()[*index].last().is_none_or(|at| *at < start);
            let stalled: Vec<_> = (0..activities.len()).filter(is_stalled).map(|index| activities[index].0).collect();
            if stalled.is_empty() {
                return Ok(());
            }
            if self.get_elapsed() > start + RECOVERY_TIMEOUT {
                let errors = &self.recorder.history.lock().errors;
                anyhow::bail!("no success within {RECOVERY_TIMEOUT:?} for {stalled:?}; errors: {errors:?}");
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }

    /// Returns the longest gap of each probe that overlaps the time from `start` until now.
    pub fn measure_gaps(&self, start: Duration) -> Gaps {
        let successes = self.recorder.successes.lock();
        let (end, activities) = (self.get_elapsed(), &self.recorder.activities);
        let list_gaps = |probe| {
            let sessions = activities.iter().zip(successes.iter()).filter(move |(item, _)| item.1 == Some(probe));
            sessions.map(|(_, times)| find_longest_gap(times, start, end))
        };
        Probe::ALL.map(|probe| match probe {
            Probe::LeastAffectedWrite => list_gaps(Probe::Write).min().unwrap_or_default(),
            _ => list_gaps(probe).max().unwrap_or_default(),
        })
    }

    /// Returns how often the history so far has each kind of operation that a long run must have.
    pub fn count_features(&self) -> Vec<(&'static str, usize)> {
        count_features(&self.recorder.history.lock()).into()
    }

    /// Stops the sessions, reads the final state and checks the history.
    pub async fn finish_run(mut self) -> Report {
        let minimum_count = self.get_elapsed().div_duration_f64(MAX_MEAN_SUCCESS_INTERVAL) as usize + 1;
        self.recorder.is_stopping.store(true, Ordering::Relaxed);
        std::mem::take(&mut self.sessions).join_all().await;
        for ((activity, _), times) in self.recorder.activities.iter().zip(self.recorder.successes.lock().iter()) {
            if times.len() < minimum_count {
                let description = format!("{activity:?} succeeded {} times, expected {minimum_count}", times.len());
                self.report_violation(Promise::Availability, description);
            }
        }
        let result = self.record_final_state().await;
        if let Err(error) = &result {
            self.report_violation(Promise::Availability, format!("cannot read the final state: {error:#}"));
        }
        let history = std::mem::take(&mut *self.recorder.history.lock());
        let verify = if result.is_ok() { verify_history } else { verify_incomplete_history };
        let build_report = move || Report::new(&history, verify(&history));
        match tokio::runtime::Handle::current().runtime_flavor() {
            // A second thread would make a simulation unrepeatable.
            tokio::runtime::RuntimeFlavor::CurrentThread => build_report(),
            _ => tokio::task::spawn_blocking(build_report)
                .await
                .unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic())),
        }
    }

    /// Returns the name of the schema of the run.
    pub fn get_schema(&self) -> &str {
        &self.recorder.schema
    }

    async fn record_final_state(&self) -> anyhow::Result<()> {
        let connection = self.connect(0, RECOVERY_TIMEOUT).await?;
        let session = Session::new(self.recorder.activities.len(), 0, self.recorder.clone());
        let mut snapshot = session.begin_snapshot(&connection, "BEGIN READ ONLY", ReadMode::Strict).await?;
        let final_state = schema::read_final_state(&connection, &mut snapshot, self.recorder.start_timestamp).await?;
        let mut history = self.recorder.history.lock();
        (history.final_counter, history.receipts) = final_state;
        history.snapshots.push(snapshot);
        Ok(())
    }
}
