//! The short fault suite: real processes under load, with every history checked.
//! `tidemark-checker faults` runs the long one; see docs/internals/fault-testing.md.

use std::sync::LazyLock;
use std::time::Duration;

use tidemark_checker::harness::schedule::FaultKind::{self, *};
use tidemark_checker::harness::schedule::Target::{self, *};
use tidemark_checker::harness::schedule::{Fault, Step, add_repartitioning, generate_schedule};
use tidemark_checker::harness::{RunOptions, run_schedule};
use tokio::sync::Semaphore;

const SEED: u64 = 1;
/// Longer than an election.
const FAULT_DURATION: Duration = Duration::from_secs(1);
/// A cluster under the checker's load keeps about this many cores busy.
const CORES_PER_CLUSTER: usize = 4;

static CLUSTER_PERMITS: LazyLock<Semaphore> =
    LazyLock::new(|| Semaphore::new(std::thread::available_parallelism().unwrap().get().div_ceil(CORES_PER_CLUSTER)));

async fn check_schedule(schedule: &[Step]) {
    let _permit = CLUSTER_PERMITS.acquire().await.unwrap();
    let result = run_schedule(&RunOptions::new(crate::common::get_binary_path(), SEED), schedule).await.unwrap();
    assert!(result.report.violations.is_empty(), "{result}");
    assert_eq!(result.steps.len(), schedule.len());
}

fn build_schedule(faults: &[(FaultKind, Target)]) -> Vec<Step> {
    faults.iter().map(|&(kind, target)| vec![Fault { kind, target, duration: FAULT_DURATION }]).collect()
}

async fn check_faults(faults: &[(FaultKind, Target)]) {
    check_schedule(&build_schedule(faults)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn promises_hold_across_coordinator_failovers() {
    let kinds = [Kill, InboundPartition, ClockForward, RegainedLeadership, OracleSkew];
    check_faults(&kinds.map(|kind| (kind, CoordinatorLeader))).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn promises_hold_with_bad_disks() {
    let faults = [(EmptyDisk, Ingest), (TornTail, Ingest), (FullDisk, Ingest), (StaleMajority, CoordinatorLeader)];
    check_faults(&faults).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_catalog_survives_a_stale_majority() {
    check_faults(&[(StaleCatalog, CoordinatorLeader)]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn leadership_leaves_a_slow_or_unreachable_worker() {
    let kinds = [FrontendPartition, SlowNetwork, SlowProcessor, CoordinatorPartition];
    check_faults(&kinds.map(|kind| (kind, Ingest))).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn promises_hold_across_restarts() {
    check_faults(&[
        (KillDuringHydration, UnreplicatedCompute),
        (Kill, ReplicatedCompute),
        (DelayedFeed, Frontend),
        (Kill, Frontend),
        (ClusterRestart, CoordinatorLeader),
    ])
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn promises_hold_without_a_coordinator_quorum() {
    check_faults(&[(QuorumPartition, CoordinatorLeader), (QuorumLoss, CoordinatorLeader)]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn promises_hold_while_serving_ranges_move() {
    check_faults(&[KillOtherServingWorkers, Pause, KillAllServingWorkers].map(|kind| (kind, Serving))).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn promises_hold_under_a_seeded_schedule() {
    check_schedule(&generate_schedule(SEED, 6)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn promises_hold_while_views_are_repartitioned() {
    let faults =
        [UnreplicatedCompute, CoordinatorLeader, ReplicatedCompute, UnreplicatedCompute].map(|target| (Kill, target));
    check_schedule(&add_repartitioning(build_schedule(&faults))).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_zones_serve_while_the_third_is_lost() {
    check_faults(&[(ZoneLoss, Ingest)]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_impaired_coordinator_hands_over_and_a_frontend_takes_a_detour() {
    check_faults(&[
        (SlowProcessor, CoordinatorLeader),
        (IngestPartition, CoordinatorLeader),
        (CoordinatorPartition, Frontend),
    ])
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn promises_hold_while_a_coordinator_is_removed_from_the_voters() {
    check_faults(&[(RestartWithoutVoter, CoordinatorLeader), (DuplicateWithoutVoter, CoordinatorFollower)]).await;
}
