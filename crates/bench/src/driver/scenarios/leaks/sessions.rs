//! The five ways in which a session leaks.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::Context;
use tokio::time::{sleep, sleep_until, timeout_at};

use crate::Target;
use crate::driver::Run;
use crate::driver::readers::{Answer, check_answers};
use crate::freight::mix_bits;
use crate::freight::reads::{ReadKeys, Statement};
use crate::wire::{Connection, ServerError};

/// The pause between the statements of a transaction that stays alive. A short run uses a tenth of its leaks' duration.
const STATEMENT_INTERVAL: Duration = Duration::from_secs(15);
/// The pause before a leak that has ended is repeated.
const REPEAT_DELAY: Duration = Duration::from_secs(1);
/// One in this many transactions that stay alive reads at a timestamp whose answers are recomputed.
const RECOMPUTED_TRANSACTION_INTERVAL: usize = 16;
/// One in this many leaked subscriptions follows a partitioned table, whose changes outnumber those of any view.
const TABLE_SUBSCRIPTION_INTERVAL: usize = 3;
const SNAPSHOT_TOO_OLD: &str = "72000";
const IDLE_IN_TRANSACTION_TIMEOUT: &str = "25P03";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum LeakKind {
    /// The server ends it after its idle timeout, and then the next one starts.
    IdleTransaction,
    /// A statement now and then keeps the transaction from that timeout.
    LiveTransaction,
    /// A cursor of a query or a subscription, in a session without an idle timeout.
    UnfetchedCursor,
    StalledSubscriber,
    /// A client that stops before it reads a result, or a transaction on a frontend that is stopped.
    StoppedProcess,
}

const LEAK_KINDS: [LeakKind; 5] = [
    LeakKind::IdleTransaction,
    LeakKind::LiveTransaction,
    LeakKind::UnfetchedCursor,
    LeakKind::StalledSubscriber,
    LeakKind::StoppedProcess,
];

/// Returns when the last leak has started and the spare frontend is stopped. The starts are spread evenly until then,
/// because snapshots keep the most versions when they are far apart.
pub(super) fn compute_stop_time(period: &Range<Instant>) -> Instant {
    period.start + (period.end - period.start) / 3
}

pub(super) struct LeakingSession {
    pub run: Arc<Run>,
    pub index: usize,
    pub session_count: usize,
    /// The time with leaks.
    pub period: Range<Instant>,
    /// The frontend that is going to be stopped.
    pub spare_target: Option<Target>,
}

impl LeakingSession {
    /// Leaks during its period. Before and after that it is connected and idle, so only the leak changes the memory.
    pub async fn run_phases(self) -> anyhow::Result<()> {
        let Self { run, period, .. } = &self;
        let spread_time = |times: Range<Instant>| {
            times.start + (times.end - times.start).mul_f64(self.index as f64 / self.session_count as f64)
        };
        sleep_until(spread_time(run.started_at..run.started_at + (period.start - run.started_at) / 4).into()).await;
        let mut idle_connection = Some(self.connect_and_read().await?);
        sleep_until(spread_time(period.start..compute_stop_time(period)).into()).await;
        let repeat_leak = async {
            loop {
                let started_at = Instant::now();
                let Err(error) = self.leak_until_error(idle_connection.take()).await;
                self.record_end(&error, started_at.elapsed());
                sleep(REPEAT_DELAY).await;
            }
        };
        timeout_at(period.end.into(), repeat_leak).await.ok();
        sleep_until(spread_time(period.end..period.end + (run.measured.end - period.end) / 4).into()).await;
        let _connection = self.connect_and_read().await.inspect_err(|error| run.record_error(error));
        sleep_until(run.measured.end.into()).await;
        Ok(())
    }

    fn get_kind(&self) -> LeakKind {
        LEAK_KINDS[self.index % LEAK_KINDS.len()]
    }

    /// Returns the session's index among those of its kind.
    fn get_rank(&self) -> usize {
        self.index / LEAK_KINDS.len()
    }

    /// Some kinds have two forms. The choice is independent of the session's view and frontend.
    fn has_second_form(&self) -> bool {
        mix_bits(self.index as u64).is_multiple_of(2)
    }

    async fn connect_and_read(&self) -> anyhow::Result<Connection> {
        let is_on_spare = self.get_kind() == LeakKind::StoppedProcess && self.has_second_form();
        let target = self.spare_target.as_ref().filter(|_| is_on_spare).unwrap_or(&self.run.workload.target);
        let mut connection = target.connect(self.get_rank()).await?;
        self.read_view(&mut connection, self.get_rank()).await?;
        Ok(connection)
    }

    fn record_end(&self, error: &anyhow::Error, age: Duration) {
        match error.downcast_ref::<ServerError>().map(|error| error.state.as_str()) {
            Some(state @ (SNAPSHOT_TOO_OLD | IDLE_IN_TRANSACTION_TIMEOUT)) => {
                let max_age_seconds = (age.as_secs() + 1).next_power_of_two();
                self.run.record_note(format!("{:?} ended with {state} within {max_age_seconds} s", self.get_kind()));
            }
            _ => self.run.record_error(error),
        }
    }

    async fn leak_until_error(&self, connection: Option<Connection>) -> anyhow::Result<std::convert::Infallible> {
        let mut connection = match connection {
            Some(connection) => connection,
            None => self.connect_and_read().await?,
        };
        let views = &self.run.workload.views;
        let name = &views[self.get_rank() % views.len()].name;
        let subscribed_name =
            if self.get_rank().is_multiple_of(TABLE_SUBSCRIPTION_INTERVAL) { "shipments" } else { name };
        match self.get_kind() {
            LeakKind::IdleTransaction => {
                self.begin_transaction(&mut connection).await?;
                connection.receive().await?;
                anyhow::bail!("an idle session received a message");
            }
            LeakKind::LiveTransaction => self.keep_transaction_alive(&mut connection).await?,
            LeakKind::UnfetchedCursor => {
                let query = if self.has_second_form() {
                    format!("SUBSCRIBE {subscribed_name}")
                } else {
                    format!("SELECT * FROM {name}")
                };
                connection.query_rows("SET idle_in_transaction_session_timeout = 0").await?;
                connection
                    .query_rows(&format!("BEGIN READ ONLY; DECLARE leaked CURSOR FOR {query}; FETCH 1 leaked"))
                    .await?;
            }
            LeakKind::StalledSubscriber => {
                connection.queue_query(&format!("COPY (SUBSCRIBE {subscribed_name} WITH (PROGRESS)) TO STDOUT"))?
            }
            LeakKind::StoppedProcess => {
                self.begin_transaction(&mut connection).await?;
                connection.queue_query(&format!("SELECT * FROM {name}"))?;
            }
        }
        connection.flush().await?;
        std::future::pending().await
    }

    /// Aggregates a view, and submits the answer for recomputation.
    async fn read_view(&self, connection: &mut Connection, view_index: usize) -> anyhow::Result<Answer> {
        let workload = &self.run.workload;
        let (statement, mut answer) = (Statement::Aggregate(view_index % workload.views.len()), Answer::default());
        connection.queue_query(&statement.format_sql(&workload.views, &workload.dashboards))?;
        connection.read_response(|_, row| answer.add_row(&row)).await?;
        check_answers(&self.run, &[statement], std::slice::from_ref(&answer), ReadKeys::default(), 0);
        Ok(answer)
    }

    async fn begin_transaction(&self, connection: &mut Connection) -> anyhow::Result<Answer> {
        connection.query_rows("BEGIN READ ONLY").await?;
        self.read_view(connection, self.get_rank()).await
    }

    /// Repeats the first reads of a view and of a table until one fails. Their answers must not change.
    async fn keep_transaction_alive(&self, connection: &mut Connection) -> anyhow::Result<()> {
        let (run, is_recomputed) = (&self.run, self.get_rank().is_multiple_of(RECOMPUTED_TRANSACTION_INTERVAL));
        let mut first_answer = self.begin_transaction(connection).await?;
        while is_recomputed && !run.sampler.sample_timestamp(first_answer.timestamp.context("an aggregate has no row")?)
        {
            connection.query_rows("ROLLBACK").await?;
            sleep(Duration::from_millis(5)).await;
            first_answer = self.begin_transaction(connection).await?;
        }
        let batch = run.current_batch.load(Ordering::Relaxed);
        let shipment_id = run.workload.generator.choose_shipment_id(batch, mix_bits(self.index as u64));
        let lookup = format!("SELECT * FROM shipments WHERE id = {shipment_id}");
        let first_rows = connection.query_rows(&lookup).await?;
        for step in 1.. {
            sleep(STATEMENT_INTERVAL.min((self.period.end - self.period.start) / 10)).await;
            let answer = self.read_view(connection, self.get_rank()).await?;
            if answer != first_answer {
                run.record_violation(format!("a transaction read {first_answer:?} and then {answer:?}"));
            }
            let rows = connection.query_rows(&lookup).await?;
            if rows != first_rows {
                run.record_violation(format!("a transaction read {first_rows:?} and then {rows:?}"));
            }
            if is_recomputed {
                self.read_view(connection, self.get_rank() + step).await?;
            }
        }
        Ok(())
    }
}
