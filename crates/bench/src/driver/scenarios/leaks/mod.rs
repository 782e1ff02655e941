//! Sessions that leak holds and buffers, between a period without leaks and one of recovery.

mod limits;
mod sessions;

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use tokio::task::JoinSet;
use tokio::time::{sleep, sleep_until, timeout_at};

use self::sessions::LeakingSession;
use crate::Target;
use crate::driver::Run;
use crate::driver::subscribers::Subscriber;
use crate::resources::MonitoredProcess;

/// Memory must be back to normal this long after the leaks end.
const RECOVERY_DURATION: Duration = Duration::from_secs(60);
/// The leaks last this many times as long as the period before them.
const LEAK_DURATION_FACTOR: u32 = 5;
/// This many sessions leak for each one that reads.
const LEAKING_SESSION_FACTOR: usize = 2;
/// It is within the server's default `--resume-history`.
const RESUME_DELAY: Duration = Duration::from_secs(45);

/// Returns the part of the `measured` time that has leaks. A short run gets a shorter recovery.
fn compute_leak_period(measured: &Range<Instant>) -> Range<Instant> {
    let end = measured.end - RECOVERY_DURATION.min((measured.end - measured.start) / 4);
    measured.start + (end - measured.start) / (LEAK_DURATION_FACTOR + 1)..end
}

pub(super) async fn run_leaks(run: Arc<Run>) -> anyhow::Result<()> {
    let (period, target) = (compute_leak_period(&run.measured), &run.workload.target);
    let is_spare = |process: &&MonitoredProcess| {
        process.sql_address.as_ref().is_some_and(|address| !target.addresses.contains(address))
    };
    let spare_frontend = run.processes.iter().find(is_spare);
    let spare_target =
        spare_frontend.map(|spare| Target { addresses: Vec::from_iter(spare.sql_address.clone()), ..target.clone() });
    let session_count = LEAKING_SESSION_FACTOR * run.workload.profile.sessions;
    let create_session = |index| LeakingSession {
        run: run.clone(),
        index,
        session_count,
        period: period.clone(),
        spare_target: spare_target.clone(),
    };
    let sessions: JoinSet<_> =
        run.options.list_share(session_count).map(|index| create_session(index).run_phases()).collect();
    let stop_spare_frontend = async {
        match spare_frontend {
            Some(frontend) => stop_frontend(&run, frontend, sessions::compute_stop_time(&period)..period.end).await?,
            None => {
                run.record_note("a driver stopped no frontend, because it has no local one outside --addresses".into())
            }
        }
        anyhow::Ok(())
    };
    let run_checks = async {
        if run.options.process_index == 0 {
            tokio::try_join!(limits::check_limits(&run, &period), check_late_resumes(run.clone()))?;
        }
        Ok(())
    };
    tokio::try_join!(stop_spare_frontend, run_checks)?;
    sessions.join_all().await.into_iter().collect()
}

/// Stops a frontend that has open transactions for `period`, and measures how long its holds last.
async fn stop_frontend(run: &Run, frontend: &MonitoredProcess, period: Range<Instant>) -> anyhow::Result<()> {
    sleep_until(period.start.into()).await;
    let mut connection = run.workload.target.connect(0).await?;
    let holds = format!("SELECT kind FROM tidemark.holds WHERE owner LIKE '{}%'", frontend.name);
    anyhow::ensure!(!connection.query_rows(&holds).await?.is_empty(), "{} lists no hold", frontend.name);
    let (_guard, paused_at) = (frontend.pause(), Instant::now());
    let wait_for_release = async {
        while !connection.query_rows(&holds).await?.is_empty() {
            sleep(Duration::from_millis(500)).await;
        }
        anyhow::Ok(format!("the stopped frontend's holds were gone after {:.1?}", paused_at.elapsed()))
    };
    let note = timeout_at(period.end.into(), wait_for_release).await;
    run.record_note(note.unwrap_or_else(|_| Ok("the stopped frontend's holds lasted until it continued".into()))?);
    sleep_until(period.end.into()).await;
    Ok(())
}

/// Follows a view for a while, disconnects for 45 s and resumes. The whole stream is verified.
async fn check_late_resumes(run: Arc<Run>) -> anyhow::Result<()> {
    let follow_time = Duration::from_secs(10);
    let mut subscriber = Subscriber::new(run.clone(), 1, None, true);
    for frontend in 0.. {
        let deadline = run.measured.end.min(Instant::now() + follow_time);
        if let Ok(result) = timeout_at(deadline.into(), subscriber.follow_stream(frontend)).await {
            result.context("a resume after 45 s failed").unwrap_or_else(|error| run.record_error(&error));
            break;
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
