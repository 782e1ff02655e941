//! Holds whose owners never release them, beside holds that must keep working.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::lag::create_lagging_view;
use crate::Target;
use crate::driver::Run;
use crate::driver::readers::{Answer, check_answers};
use crate::driver::subscribers::Subscriber;
use crate::freight::reads::{ReadKeys, Statement};
use crate::wire::Connection;

/// The server's default `idle_in_transaction_session_timeout`.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
const LONG_TRANSACTION: Duration = Duration::from_secs(30);
const RESUME_DELAY: Duration = Duration::from_secs(45);

pub(super) async fn run_leaks(run: Arc<Run>) -> anyhow::Result<()> {
    let profile = &run.workload.profile;
    let mut tasks = JoinSet::new();
    let mut spawn_task = |task: futures::future::BoxFuture<'static, anyhow::Result<()>>| {
        let run = run.clone();
        tasks.spawn(async move { run.run_until_end(task).await });
    };
    let idle_count = profile.sessions / 10;
    for index in 0..idle_count {
        spawn_task(Box::pin(leak_transactions(
            run.clone(),
            index,
            IDLE_TIMEOUT.mul_f64(index as f64 / idle_count as f64),
        )));
    }
    (0..profile.subscribers / 20).for_each(|index| spawn_task(Box::pin(stop_reading(run.clone(), index))));
    spawn_task(Box::pin(pause_frontend(run.clone())));
    spawn_task(Box::pin(check_long_transactions(run.clone())));
    spawn_task(Box::pin(check_late_resumes(run.clone())));
    create_lagging_view(&run, &mut run.workload.target.connect(0).await?, true).await?;
    tasks.join_all().await.into_iter().collect()
}

/// Aggregates `view` and submits the answer for recomputation. Returns its timestamp.
async fn read_view(run: &Run, connection: &mut Connection, view: usize) -> anyhow::Result<u64> {
    let (statement, mut answer) = (Statement::Aggregate(view % run.workload.views.len()), Answer::default());
    connection.queue_query(&statement.format_sql(&run.workload.views, &run.workload.dashboards))?;
    connection.read_response(|_, row| answer.add_row(&row)).await?;
    check_answers(run, &[statement], &[answer], ReadKeys::default(), 0);
    answer.timestamp.context("the aggregate returned no row")
}

async fn open_transaction(run: &Run, target: &Target, index: usize) -> anyhow::Result<(Connection, u64)> {
    let mut connection = target.connect(index).await?;
    connection.query_rows("BEGIN READ ONLY").await?;
    let timestamp = read_view(run, &mut connection, index).await?;
    Ok((connection, timestamp))
}

/// Leaves a transaction open until the server ends it, and then opens the next.
async fn leak_transactions(run: Arc<Run>, index: usize, delay: Duration) -> anyhow::Result<()> {
    sleep(delay).await;
    loop {
        let (mut connection, _) = open_transaction(&run, &run.workload.target, index).await?;
        let error = connection.receive().await.err().context("an idle session received a message")?;
        run.record_note(format!("an idle transaction ended with {error}"));
    }
}

async fn stop_reading(run: Arc<Run>, index: usize) -> anyhow::Result<()> {
    let mut connection = run.workload.target.connect(index).await?;
    let name = &run.workload.views[index % run.workload.views.len()].name;
    connection.queue_query(&format!("COPY (SUBSCRIBE {name} WITH (PROGRESS)) TO STDOUT"))?;
    connection.flush().await?;
    std::future::pending().await
}

/// Pauses a frontend that has an open transaction, and measures how long its holds last.
async fn pause_frontend(run: Arc<Run>) -> anyhow::Result<()> {
    let target = &run.workload.target;
    let spare = run
        .processes
        .iter()
        .find(|process| process.sql_address.as_ref().is_some_and(|a| !target.addresses.contains(a)));
    let spare = spare.context("the scenario needs a local frontend outside --addresses")?;
    let spare_target = Target { addresses: spare.sql_address.iter().cloned().collect(), ..target.clone() };
    let _transaction = open_transaction(&run, &spare_target, 0).await?;
    tokio::time::sleep_until(run.measured.start.into()).await;
    let mut connection = target.connect(0).await?;
    let holds = format!("SELECT kind FROM tidemark.holds WHERE owner LIKE '{}%'", spare.name);
    anyhow::ensure!(!connection.query_rows(&holds).await?.is_empty(), "{} lists no hold", spare.name);
    let (_guard, paused_at) = (spare.pause(), Instant::now());
    while !connection.query_rows(&holds).await?.is_empty() {
        sleep(Duration::from_millis(100)).await;
    }
    run.record_note(format!("the paused frontend's holds were gone after {:.1?}", paused_at.elapsed()));
    std::future::pending().await
}

/// Reads for 30 s in one transaction, at a timestamp whose answers are recomputed.
async fn check_long_transactions(run: Arc<Run>) -> anyhow::Result<()> {
    for index in 0.. {
        let (mut connection, timestamp) = open_transaction(&run, &run.workload.target, index).await?;
        if !run.sampler.sample_timestamp(timestamp) {
            sleep(Duration::from_millis(5)).await;
            continue;
        }
        for step in 1..=10 {
            sleep(LONG_TRANSACTION / 10).await;
            let read_at =
                read_view(&run, &mut connection, index + step * 37).await.context("a live transaction failed")?;
            anyhow::ensure!(read_at == timestamp, "a transaction moved from {timestamp} to {read_at}");
        }
        run.record_note("a 30 s transaction succeeded".into());
    }
    Ok(())
}

/// Follows a view for a while, disconnects for 45 s and resumes. The whole stream is verified.
async fn check_late_resumes(run: Arc<Run>) -> anyhow::Result<()> {
    let follow_time = Duration::from_secs(10);
    let mut subscriber = Subscriber::new(run.clone(), 1, None, true);
    for frontend in 0.. {
        if let Ok(result) = tokio::time::timeout(follow_time, subscriber.follow_stream(frontend)).await {
            return result.context("a resume after 45 s failed");
        }
        if frontend > 0 {
            run.record_note("a resume after 45 s succeeded".into());
        }
        if Instant::now() + RESUME_DELAY + 2 * follow_time > run.measured.end {
            break;
        }
        sleep(RESUME_DELAY).await;
    }
    subscriber.restart_from_snapshot();
    Ok(())
}
