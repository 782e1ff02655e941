//! What a seed runs: its cluster, limits, sessions and environment.
//!
//! Each seed has only some of the faults and sessions, and extreme values of some limits. One behaviour often prevents
//! another, as DDL discards prefetched replies, so runs that have everything would miss the rare paths.

use std::time::Duration;

use rand::seq::IndexedRandom;
use tidemark_checker::harness::RunOptions;
use tidemark_checker::harness::schedule::{Fault, FaultKind, Step, Target, add_repartitioning};
use tidemark_checker::harness::topology::{MIN_REDUNDANT_COUNT, Topology};
use tidemark_checker::workload::WorkloadOptions;
use tidemark_runtime::simulation::{Config, Stalls};

use crate::faults::generate_schedule;
use crate::platform::SimulatedPlatform;
use crate::regressions::{REGRESSIONS, RESUME_HOLD_SEED, Regression};

/// A deployment of more than 64 nodes uses relays.
const SPARE_WORKER_COUNT: usize = 60;
/// Such a deployment costs several times the CPU time of a small one.
const RELAY_PROBABILITY: f64 = 0.03;
/// The share of the seeds that bind every view again after each change of the catalog, which costs CPU time.
const REBINDING_PROBABILITY: f64 = 0.2;
/// Twice the 8 MiB that logs leave free, so that they compete with the history of a run for the rest.
const SMALL_DISK_BYTES: u64 = 16 << 20;
/// It leaves about 1 MiB beside the files, which is too little for the archives of a run.
const TINY_DISK_BYTES: u64 = 10 << 20;

/// Each role with a flag and its unusual values.
const FLAG_CHOICES: &[(&str, &str, &[&str])] = &[
    ("coordinator", "pace-limit", &["0ms", "5ms", "100ms"]),
    ("coordinator", "node-timeout", &["700ms"]),
    ("coordinator", "log-replacement-timeout", &["2s", "1min"]),
    ("coordinator", "hold-lease", &["2s"]),
    ("ingest", "checkpoint-bytes", &["512", "1000000000"]),
    ("ingest", "max-uncut-bytes", &["256", "4096"]),
    ("ingest", "max-parked-peeks", &["16"]),
    ("ingest", "stream-chunk-bytes", &["16", "256", "4096"]),
    ("compute", "stream-chunk-bytes", &["16", "256", "4096"]),
    ("compute", "rebuild-lookback", &["0s", "200ms"]),
    ("compute", "max-parked-peeks", &["16"]),
    ("frontend", "cache-bytes", &["0", "200000"]),
    ("frontend", "write-buffer-bytes", &["64", "256", "2048"]),
    ("frontend", "max-buffered-result-bytes", &["256", "2048"]),
    ("frontend", "session-threads", &["3"]),
];

#[derive(Debug)]
pub struct Scenario {
    pub environment: Config,
    topology: Topology,
    node_flags: Vec<(&'static str, String)>,
    exceeds_history_budget: bool,
    workload: WorkloadOptions,
    pub schedule: Vec<Step>,
}

fn choose_value<T: Copy>(values: &[T]) -> T {
    *values.choose(&mut rand::rng()).expect("there is a value")
}

fn build_stalls((probability, max_ms): (f64, u64)) -> Stalls {
    Stalls { probability, max_duration: Duration::from_millis(max_ms) }
}

fn needs_disk_space(fault: &Fault, seed: u64) -> bool {
    use FaultKind::*;
    match fault.kind {
        Replacement | WitnessReplacement | ZoneLoss | RollingUpgrade | Restore | Fork => true,
        // An ingest worker is ready only with its archives. Even seeds check the rest of its readiness.
        CorruptLog | CorruptCheckpoint | DuplicateProcess | DuplicateOfPausedProcess | ForeignDirectory => {
            fault.target == Target::Ingest && !seed.is_multiple_of(2)
        }
        _ => false,
    }
}

impl Scenario {
    /// Returns the default cluster with all sessions, under `schedule`.
    pub fn for_schedule(seed: u64, schedule: Vec<Step>) -> Self {
        let has_serving_workers = schedule.iter().flatten().any(|fault| fault.target == Target::Serving);
        // The tables are too small for chunks of the default size.
        let chunked_roles: &[_] = if seed.is_multiple_of(2) { &["ingest", "compute"] } else { &[] };
        Self {
            environment: Config {
                network_delay: build_stalls((0.3, 1)),
                window_bytes: 1 << 20,
                sync_delay: build_stalls((1.0, 1)),
                task_delay: build_stalls((0.002, 5)),
                free_disk_bytes: 1 << 30,
            },
            topology: if has_serving_workers { Topology::WITH_SERVING } else { Topology::DEFAULT },
            node_flags: chunked_roles
                .iter()
                .map(|role| (*role, "--stream-chunk-bytes=16".into()))
                .chain(seed.is_multiple_of(2).then(|| ("frontend", "--max-buffered-result-bytes=1024".into())))
                .collect(),
            exceeds_history_budget: false,
            workload: WorkloadOptions {
                seed,
                backlog_row_count: 100,
                alarm_count: 400,
                filler_rows_per_bucket: 2,
                max_bulk_bytes: 32 << 10,
                pause_factor: 10,
                session_probability: 1.0,
                retains_errors: false,
                retains_stateless_views: false,
                is_free_of_overload: true,
                exceeds_parked_peeks: false,
                checks_resume_holds: false,
                awaits_outcome_checks: true,
            },
            schedule,
        }
    }

    /// Returns the scenario that exposes `bug`.
    pub fn for_bug(seed: u64, bug: tidemark_checker::harness::planted::PlantedBug) -> Self {
        let mut scenario = Self::for_schedule(seed, bug.build_schedule());
        if crate::planted::STAGING_BUGS.iter().any(|other| other.name == bug.name) {
            scenario.node_flags.push(("frontend", "--write-buffer-bytes=32".into()));
        }
        scenario
    }

    fn for_regression(seed: u64, regression: &Regression) -> Self {
        let defaults = Self::for_schedule(seed, regression.build_schedule());
        let [network_delay, sync_delay, task_delay] = regression.stalls.map(build_stalls);
        let (session_probability, pause_factor) = regression.load;
        let has_pressure = regression.has_history_pressure;
        let free_disk_bytes = if has_pressure { SMALL_DISK_BYTES } else { defaults.environment.free_disk_bytes };
        Self {
            environment: Config { network_delay, sync_delay, task_delay, free_disk_bytes, ..defaults.environment },
            exceeds_history_budget: has_pressure,
            topology: regression.topology,
            node_flags: regression.node_flags.iter().map(|&(role, flag)| (role, flag.into())).collect(),
            workload: WorkloadOptions {
                session_probability,
                pause_factor,
                retains_stateless_views: has_pressure,
                checks_resume_holds: seed == RESUME_HOLD_SEED,
                ..defaults.workload
            },
            ..defaults
        }
    }

    /// Draws a scenario from the thread's generator.
    pub fn generate(seed: u64) -> Self {
        if let Some(regression) = REGRESSIONS.get(seed as usize) {
            return Self::for_regression(seed, regression);
        }
        let topology = Topology {
            coordinator_count: choose_value(&[1, 3, 3, 3, 5]),
            ingest_count: choose_value(&[1, 3, 3, 4, 4, 5]),
            replicated_count: choose_value(&[2, 3, 4]),
            unreplicated_count: choose_value(&[1, 2, 3]),
            spare_count: if rand::random_bool(RELAY_PROBABILITY) { SPARE_WORKER_COUNT } else { 0 },
            frontend_count: choose_value(&[2, 2, 3]),
            serving_count: choose_value(&[0, 0, 0, 1, 2, 4]),
            has_zones: rand::random_bool(0.25),
        };
        let mut environment = Config {
            network_delay: build_stalls(choose_value(&[(0.0, 0), (0.3, 1), (1.0, 3), (0.02, 20)])),
            window_bytes: choose_value(&[16 << 10, 1 << 20]),
            sync_delay: build_stalls(choose_value(&[(0.0, 0), (1.0, 1), (1.0, 10), (0.02, 100)])),
            task_delay: build_stalls(choose_value(&[(0.0, 0), (0.02, 1), (0.001, 30)])),
            // On a small disk, logs keep few entries, so a replica that was away needs a checkpoint.
            free_disk_bytes: choose_value(&[SMALL_DISK_BYTES, 1 << 30]),
        };
        let flags = FLAG_CHOICES.iter().filter(|_| rand::random_bool(0.25));
        let mut node_flags: Vec<_> =
            flags.map(|(role, flag, values)| (*role, format!("--{flag}={}", choose_value(values)))).collect();
        let defaults = Self::for_schedule(seed, generate_schedule(topology));
        let has_fault =
            |kinds: [FaultKind; 2]| defaults.schedule.iter().flatten().any(|fault| kinds.contains(&fault.kind));
        // Cuts take most of the CPU time, so most seeds have fewer than the default 100 per second.
        let ticks_ms: &[u64] = &[4, 10, 10, 25, 25, 25, 50, 50];
        node_flags.push(("coordinator", format!("--tick={}ms", choose_value(ticks_ms))));
        node_flags
            .extend(rand::random_bool(REBINDING_PROBABILITY).then(|| ("coordinator", "--check-stored-views".into())));
        let exceeds_history_budget = rand::random_bool(0.2);
        // These faults wait for a subscription that follows a serving copy, so they need all sessions.
        let needs_all_sessions = has_fault([FaultKind::KillOtherServingWorkers, FaultKind::KillAllServingWorkers]);
        let loads = [(0.1, 5), (0.25, 20), (0.25, 50), (0.5, 50), (1.0, 200)];
        let (session_probability, pause_factor) = if needs_all_sessions { (1.0, 50) } else { choose_value(&loads) };
        let backlog_row_count = choose_value(&[100, 100, 5000]);
        let workload = WorkloadOptions {
            session_probability,
            pause_factor,
            backlog_row_count,
            retains_errors: rand::random(),
            retains_stateless_views: rand::random(),
            exceeds_parked_peeks: session_probability == 1.0
                && node_flags.iter().any(|(_, flag)| flag.starts_with("--max-parked-peeks")),
            ..defaults.workload
        };
        let has_repartitioning = rand::random_bool(0.3);
        let needs_space = exceeds_history_budget
            || has_repartitioning
            || defaults.schedule.iter().flatten().any(|fault| needs_disk_space(fault, seed));
        if !needs_space && environment.free_disk_bytes == SMALL_DISK_BYTES {
            environment.free_disk_bytes = TINY_DISK_BYTES;
        }
        // The table that fills the memory would fill a small disk first.
        if defaults.schedule.iter().flatten().any(|fault| fault.kind == FaultKind::ScarceMemory) {
            environment.free_disk_bytes = defaults.environment.free_disk_bytes;
        }
        let mut schedule = if has_repartitioning { add_repartitioning(defaults.schedule) } else { defaults.schedule };
        if topology.coordinator_count > MIN_REDUNDANT_COUNT && rand::random() {
            let (kind, target) = (FaultKind::CoordinatorGrowth, Target::CoordinatorLeader);
            schedule.insert(0, vec![Fault { kind, target, duration: Duration::ZERO }]);
        }
        Self { environment, topology, node_flags, exceeds_history_budget, workload, schedule }
    }

    pub fn build_run_options(&self, platform: SimulatedPlatform) -> RunOptions {
        let required_flags = [
            ("coordinator", format!("--log-replicas={}", self.topology.ingest_count.min(MIN_REDUNDANT_COUNT))),
            // The default would depend on the host's limit on open files.
            ("frontend", "--max-connections=400".into()),
        ];
        RunOptions {
            topology: Some(self.topology),
            node_flags: required_flags.into_iter().chain(self.node_flags.clone()).collect(),
            exceeds_history_budget: self.exceeds_history_budget,
            has_space_for_archives: self.environment.free_disk_bytes > TINY_DISK_BYTES,
            workload: self.workload,
            ..RunOptions::for_platform(platform, self.workload.seed)
        }
    }
}
