//! Checks that every strict read asks the oracle.
//!
//! All that the clients of one frontend observe has passed through it. So its last known timestamp is never too old for them,
//! and no record of their reads shows a missing oracle round. While all coordinators are paused, however, no read can have
//! had a round, so any answer is a violation.

use std::time::{Duration, Instant};

use futures::future::{join_all, try_join_all};

use super::readers::{Request, Session};
use super::{Run, limit_duration};
use crate::record::Measure;

const READ_SHAPES: [Measure; 4] =
    [Measure::Joined, Measure::Pipelined, Measure::RoundTripStatement, Measure::SingleView];
/// With this many sessions, some reads of each shape are usually unprepared.
const SESSION_COUNT: usize = 64;
/// Far above the latency of a read on an idle cluster, and below an election timeout.
const PAUSE_DURATION: Duration = Duration::from_millis(200);

/// Returns a violation for each read that is answered while the coordinators are paused. The load must have ended.
pub(super) async fn find_missing_rounds(run: &Run) -> anyhow::Result<Vec<String>> {
    let coordinators: Vec<_> = run.processes.iter().filter(|process| process.role == "coordinator").collect();
    let build_request =
        |index: usize| Request { measure: READ_SHAPES[index % READ_SHAPES.len()], scheduled_at: Instant::now() };
    // The first read gives the session and its frontend an answer that they could reuse.
    let open_session = async |index| {
        let mut session = Session::open(&run.workload, index, index / READ_SHAPES.len()).await?;
        limit_duration(session.execute_request(run, build_request(index))).await.map(|()| session)
    };
    let sessions = try_join_all((0..SESSION_COUNT).map(open_session)).await?;
    let _guards: Vec<_> = coordinators.iter().map(|process| process.pause()).collect();
    limit_duration(try_join_all(coordinators.iter().map(|process| process.wait_until_stopped()))).await?;
    let reads = sessions.into_iter().enumerate().map(async |(index, mut session)| {
        let request = build_request(index);
        let violation =
            format!("a strict read ({:?}) was answered while all coordinators were paused", request.measure);
        tokio::time::timeout(PAUSE_DURATION, session.execute_request(run, request)).await.ok()?.ok().map(|()| violation)
    });
    Ok(join_all(reads).await.into_iter().flatten().collect())
}
