//! Checks that a saturated CPU is not mistaken for a fault.

use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;

use super::schedule::{Fault, FaultKind, Target};
use super::topology::Topology;
use super::{Run, RunOptions, RunResult};

const BUSY_THREADS_PER_CORE: usize = 2;
/// Nodes log these messages for each election, failure detection and move of a log replica.
const FAILOVER_MESSAGES: [&str; 3] = ["new leader", "node status changed", "changing the membership"];
const PLACEMENTS_SQL: &str =
    "SELECT name, node FROM tidemark.placements WHERE name NOT LIKE 'transient%' ORDER BY 1, 2";

fn list_failover_events(run: &Run) -> Vec<String> {
    let mut events = Vec::new();
    for node in run.cluster.list_nodes() {
        let log = run.cluster.read_log(node);
        let lines = log.lines().filter(|line| FAILOVER_MESSAGES.iter().any(|message| line.contains(message)));
        events.extend(lines.map(|line| format!("{}: {line}", run.cluster.topology.get_node_name(node))));
    }
    events
}

async fn observe_saturation(run: &mut Run, duration: Duration) -> anyhow::Result<()> {
    let connection = run.workload.connect(0, duration).await?;
    let (placements, earlier_events) = (connection.query_text(PLACEMENTS_SQL).await?, list_failover_events(run));
    ensure!(!earlier_events.is_empty(), "the first elections logged none of {FAILOVER_MESSAGES:?}");
    let guard = Arc::new(());
    for _ in 0..BUSY_THREADS_PER_CORE * std::thread::available_parallelism()?.get() {
        let guard = Arc::downgrade(&guard);
        std::thread::spawn(move || while std::hint::black_box(&guard).strong_count() > 0 {});
    }
    run.run_step(&vec![Fault { kind: FaultKind::NoFault, target: Target::Frontend, duration }], Duration::ZERO).await?;
    let mut events = list_failover_events(run);
    events.retain(|event| !earlier_events.contains(event));
    ensure!(events.is_empty(), "failovers without a fault: {events:#?}");
    let later_placements = connection.query_text(PLACEMENTS_SQL).await?;
    ensure!(later_placements == placements, "views moved from {placements:?} to {later_placements:?}");
    Ok(())
}

/// Runs the workload for `duration` beside busy threads on every core. An election or a re-placement is
/// a violation.
pub async fn run_saturated(options: &RunOptions, duration: Duration) -> anyhow::Result<RunResult> {
    let mut run = Run::start(options, Topology::DEFAULT, Topology::DEFAULT.coordinator_count).await?;
    // Logs move their leadership to the preferred replica just after they are created.
    tokio::time::sleep(Duration::from_secs(5)).await;
    let result = observe_saturation(&mut run, duration).await;
    Ok(run.finish_run(options, result).await)
}
