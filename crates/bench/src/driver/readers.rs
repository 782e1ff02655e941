//! The reading sessions, the analysts and the noise floor.
//!
//! Requests arrive as one Poisson process and go to the session that has been idle longest.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tokio::runtime::Handle;
use tokio::task::JoinSet;

use super::{RECONNECT_DELAY, REQUEST_TIMEOUT, Run, RunOptions, Workload, limit_duration};
use crate::Mix;
use crate::freight::hash_values;
use crate::freight::reads::{ReadKeys, Statement};
use crate::freight::schedule::apply_overload;
use crate::record::{Digest, Measure, ReadSample};
use crate::wire::{Connection, TextRow, parse_number};

/// A request that finds this many waiting is skipped.
const MAX_QUEUED_REQUESTS: usize = 1 << 16;
/// `SELECT 1` is sent this often, besides the profile's reads.
const NOISE_FLOOR_PER_SECOND: f64 = 50.0;
/// With `--mix operations`, one read transaction in this many uses no prepared statement.
const UNPREPARED_PERIOD: u32 = 5;

/// One statement of a request.
#[derive(Clone, Copy)]
enum Step {
    /// A statement without parameters, which is prepared under its own text.
    Command(&'static str),
    Read(Statement, ReadKeys),
}

#[derive(Clone, Copy)]
pub(super) struct Request {
    pub(super) measure: Measure,
    pub(super) scheduled_at: Instant,
}

/// The timestamp and the digest of one statement's rows.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Answer {
    pub(super) timestamp: Option<u64>,
    digest: Digest,
}

impl Answer {
    pub(super) fn add_row(&mut self, row: &TextRow) -> anyhow::Result<()> {
        let mut values = row.list_values();
        self.timestamp = Some(parse_number(values.next())?);
        self.digest = self.digest.extend(values);
        Ok(())
    }
}

/// A connection with the statements of its dashboards prepared.
pub(super) struct Session {
    frontend: usize,
    /// The runtime that watches the connection.
    runtime: Handle,
    connection: Connection,
    dashboards: [usize; 2],
    names: BTreeMap<Statement, String>,
    /// The messages that prepare the statements, kept so that a reconnect costs the driver little.
    preparation: Bytes,
    random: SmallRng,
}

impl Session {
    pub(super) async fn open(workload: &Workload, index: usize, frontend: usize) -> anyhow::Result<Self> {
        let mut random = SmallRng::seed_from_u64(hash_values(&[workload.profile.seed, index as u64]));
        let dashboards = [(); 2].map(|()| random.random_range(0..workload.dashboards.len()));
        let mut names = BTreeMap::new();
        for dashboard in dashboards {
            let views = &workload.dashboards[dashboard].views;
            let others = [Statement::Joined(dashboard), Statement::Range(views[0]), Statement::Top(views[1])];
            let statements = workload.dashboards[dashboard].list_statements().into_iter().chain(others);
            names.extend(statements.map(|statement| (statement, format!("{statement:?}"))));
        }
        let mut connection = workload.target.connect(frontend).await?;
        for (statement, name) in &names {
            connection.queue_prepare(name, &statement.format_sql(&workload.views, &workload.dashboards))?;
        }
        for sql in ["BEGIN READ ONLY", "COMMIT", "SELECT 1"] {
            connection.queue_prepare(sql, sql)?;
        }
        connection.queue_sync();
        let preparation = connection.copy_queued_messages();
        limit_duration(connection.read_response(|_, _| Ok(()))).await?;
        Ok(Self { frontend, runtime: Handle::current(), connection, dashboards, names, preparation, random })
    }

    /// Connects to the next frontend that accepts, unless the run ends first.
    async fn reconnect(self, run: &Run) -> Option<Self> {
        drop(self.connection);
        let frontend = self.frontend + 1;
        while !run.is_over() {
            let attempt = async {
                let mut connection = run.workload.target.connect(frontend).await?;
                connection.queue_messages(&self.preparation);
                limit_duration(connection.read_response(|_, _| Ok(()))).await.map(|()| connection)
            };
            match attempt.await {
                Ok(connection) => return Some(Self { frontend, connection, ..self }),
                Err(_) => tokio::time::sleep(RECONNECT_DELAY).await,
            }
        }
        None
    }

    async fn serve_requests(mut self, run: Arc<Run>, requests: async_channel::Receiver<Request>) {
        // A session that is executing a request when a storm starts reconnects right after it.
        let mut storm_at = run.find_next_storm();
        loop {
            tokio::select! {
                biased;
                () = tokio::time::sleep_until(storm_at.unwrap_or(run.started_at).into()), if storm_at.is_some() => {}
                request = requests.recv() => {
                    let Ok(request) = request else { return };
                    if request.scheduled_at.elapsed() > REQUEST_TIMEOUT {
                        run.record_latency(request.measure, request.scheduled_at, None);
                        continue;
                    }
                    let Err(error) = limit_duration(self.execute_request(&run, request)).await else { continue };
                    run.record_latency(request.measure, request.scheduled_at, None);
                    run.record_error(&error);
                }
            }
            let Some(session) = self.reconnect(&run).await else { return };
            self = session;
            if let Some(started_at) = storm_at.filter(|storm_at| *storm_at <= Instant::now()) {
                run.record_latency(Measure::Disturbance, started_at, Some(Instant::now()));
                storm_at = run.find_next_storm();
            }
        }
    }

    fn queue_step(&mut self, workload: &Workload, step: Step, is_prepared: bool) -> anyhow::Result<()> {
        let Workload { views, dashboards, .. } = workload;
        match step {
            Step::Command(sql) if is_prepared => self.connection.queue_execute(sql, []),
            Step::Command(sql) => self.connection.queue_unprepared(sql),
            Step::Read(statement, keys) if is_prepared => {
                self.connection.queue_execute(&self.names[&statement], statement.list_parameters(keys, dashboards))
            }
            Step::Read(statement, keys) => {
                self.connection.queue_unprepared(&statement.format_literal_sql(keys, views, dashboards))
            }
        }
    }

    pub(super) async fn execute_request(
        &mut self,
        run: &Run,
        Request { measure, mut scheduled_at }: Request,
    ) -> anyhow::Result<()> {
        let dashboard_index = self.dashboards[self.random.random_range(0..self.dashboards.len())];
        let dashboard = &run.workload.dashboards[dashboard_index];
        let keys = run.choose_keys(dashboard, self.random.random());
        let statements: Vec<Statement> = match (measure, self.random.random_range(0..20)) {
            (Measure::NoiseFloor, _) => Vec::new(),
            (Measure::Joined, _) => vec![Statement::Joined(dashboard_index)],
            (Measure::SingleView, 0) => vec![Statement::Range(dashboard.views[0])],
            (Measure::SingleView, 1) => vec![Statement::Top(dashboard.views[1])],
            (Measure::SingleView, _) => {
                dashboard.list_statements().choose(&mut self.random).copied().into_iter().collect()
            }
            _ => dashboard.list_statements(),
        };
        let is_prepared = match (run.workload.profile.mix, measure) {
            (Mix::Rollups, _) | (_, Measure::NoiseFloor) => true,
            (Mix::Operations, _) => !self.random.random_ratio(1, UNPREPARED_PERIOD),
        };
        let mut steps: Vec<Step> = statements.iter().map(|statement| Step::Read(*statement, keys)).collect();
        let is_transaction = matches!(measure, Measure::Pipelined | Measure::RoundTripStatement);
        if is_transaction {
            steps.insert(0, Step::Command("BEGIN READ ONLY"));
            steps.push(Step::Command("COMMIT"));
        } else if measure == Measure::NoiseFloor {
            steps.push(Step::Command("SELECT 1"));
        }
        let floor = run.get_observed_timestamp();
        let mut answers = vec![Answer::default(); steps.len()];
        let steps_per_round_trip = if measure == Measure::RoundTripStatement { 1 } else { steps.len() };
        for (steps, answers) in steps.chunks(steps_per_round_trip).zip(answers.chunks_mut(steps_per_round_trip)) {
            steps.iter().try_for_each(|step| self.queue_step(&run.workload, *step, is_prepared))?;
            self.connection.queue_sync();
            self.connection.read_response(|index, row| answers[index].add_row(&row)).await?;
            let now = Instant::now();
            run.record_latency(measure, std::mem::replace(&mut scheduled_at, now), Some(now));
        }
        if measure != Measure::NoiseFloor {
            check_answers(run, &statements, &answers[usize::from(is_transaction)..], keys, floor);
            run.record.lock().read_count += u64::from(run.measured.contains(&scheduled_at));
        }
        Ok(())
    }
}

/// Checks the timestamps of one transaction, and keeps its results if they are to be recomputed.
pub(super) fn check_answers(run: &Run, statements: &[Statement], answers: &[Answer], keys: ReadKeys, floor: u64) {
    let mut timestamps = answers.iter().filter_map(|answer| answer.timestamp);
    let Some(timestamp) = timestamps.next() else {
        if let [statement @ (Statement::Joined(_) | Statement::Aggregate(_))] = statements {
            run.record_violation(format!("{statement:?} returned no row"));
        }
        return;
    };
    if let Some(other) = timestamps.find(|other| *other != timestamp) {
        run.record_violation(format!("one transaction read at {timestamp} and at {other}"));
    }
    if timestamp < floor {
        run.record_violation(format!("a read at {timestamp} started after {floor} was observed"));
    }
    run.observe_timestamp(timestamp);
    if run.sampler.sample_timestamp(timestamp) {
        let samples = statements.iter().zip(answers).map(|(&statement, answer)| ReadSample {
            timestamp,
            statement,
            keys,
            digest: answer.digest,
        });
        run.record.lock().samples.extend(samples);
    }
}

pub(super) fn spawn_readers(run: &Arc<Run>, options: &RunOptions, sessions: Vec<Session>, tasks: &mut JoinSet<()>) {
    let (sender, receiver) = async_channel::bounded(MAX_QUEUED_REQUESTS);
    for session in sessions {
        let runtime = session.runtime.clone();
        tasks.spawn_on(session.serve_requests(run.clone(), receiver.clone()), &runtime);
    }
    for index in options.list_share(run.workload.profile.analysts) {
        tasks.spawn(run_analyst(run.clone(), index));
    }
    let (run, options) = (run.clone(), options.clone());
    // A thread of its own, because the runtime's timers have a resolution of 1 ms.
    tasks.spawn_blocking(move || {
        schedule_requests(&run, &options, &sender);
        drop(receiver);
    });
}

fn schedule_requests(run: &Run, options: &RunOptions, sender: &async_channel::Sender<Request>) {
    let profile = &run.workload.profile;
    let mut random = SmallRng::seed_from_u64(hash_values(&[profile.seed, options.process_index as u64, 3]));
    let read_rate = profile.reads_per_second as f64 / options.process_count as f64;
    let total_rate = read_rate + NOISE_FLOOR_PER_SECOND;
    let mut scheduled_at = run.started_at;
    let mut offset_seconds = 0.0;
    while scheduled_at < run.measured.end {
        std::thread::sleep(scheduled_at.saturating_duration_since(Instant::now()));
        let measure = match random.random::<f64>() * total_rate / read_rate {
            ..0.25 => Measure::Joined,
            ..0.45 => Measure::Pipelined,
            ..0.5 => Measure::RoundTripStatement,
            ..1.0 => Measure::SingleView,
            _ => Measure::NoiseFloor,
        };
        if sender.try_send(Request { measure, scheduled_at }).is_err() {
            run.record_latency(measure, scheduled_at, None);
        }
        run.record_latency(Measure::SchedulerDelay, scheduled_at, Some(Instant::now()));
        offset_seconds += -(1.0 - random.random::<f64>()).ln() / total_rate;
        scheduled_at =
            run.started_at + Duration::from_secs_f64(apply_overload(offset_seconds, run.get_overload_start_seconds()));
    }
}

async fn run_analyst(run: Arc<Run>, index: usize) {
    let workload = &run.workload;
    let mut view = index;
    tokio::time::sleep_until(run.started_at.into()).await;
    let mut aggregate_views = async || -> anyhow::Result<()> {
        let mut connection = workload.target.connect(index).await?;
        while !run.is_over() {
            view = (view + 1) % workload.views.len();
            let (statement, mut answer) = (Statement::Aggregate(view), Answer::default());
            let (floor, started_at) = (run.get_observed_timestamp(), Instant::now());
            connection.queue_query(&statement.format_sql(&workload.views, &workload.dashboards))?;
            let result = limit_duration(connection.read_response(|_, row| answer.add_row(&row))).await;
            run.record_latency(Measure::Analyst, started_at, result.is_ok().then(Instant::now));
            result?;
            check_answers(&run, &[statement], &[answer], ReadKeys::default(), floor);
            if workload.profile.analyst_pause_ms > 0 {
                tokio::time::sleep(Duration::from_millis(workload.profile.analyst_pause_ms)).await;
            }
        }
        Ok(())
    };
    while let Err(error) = aggregate_views().await {
        run.record_error(&error);
        if run.is_over() {
            break;
        }
        tokio::time::sleep(RECONNECT_DELAY).await;
    }
}
