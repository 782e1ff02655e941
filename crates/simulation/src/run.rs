//! Runs one seed in this process.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;

use serde::{Deserialize, Serialize};
use tidemark_checker::harness::planted::PlantedBug;
use tidemark_checker::harness::run_schedule;
use tidemark_checker::history::Promise;
use tidemark_runtime::simulation;

use crate::platform::SimulatedPlatform;
use crate::scenario::Scenario;
use crate::{entropy, logs};

/// A broken invariant usually breaks many operations.
const MAX_VIOLATIONS_PER_PROMISE: usize = 3;

#[derive(Serialize, Deserialize)]
pub struct Violation {
    /// Otherwise it is a loss of availability.
    pub is_wrong_answer: bool,
    pub description: String,
}

/// The result of one seed.
#[derive(Default, Serialize, Deserialize)]
pub struct Outcome {
    pub violations: Vec<Violation>,
    /// How often the run had each fault, operation and path of the server.
    pub counts: BTreeMap<String, usize>,
    pub trace_hash: u64,
}

impl Outcome {
    pub fn add_failure(&mut self, description: String) {
        self.violations.push(Violation { is_wrong_answer: false, description });
    }

    /// Prints the violations, if there are any, and the command with `arguments` that repeats them.
    pub fn print_failure(&self, arguments: &str) {
        if !self.violations.is_empty() {
            println!("FAILED; repeat it with: cargo simulate {arguments}");
            self.violations.iter().for_each(|violation| println!("  {:.2000}", violation.description));
        }
    }
}

async fn check_scenario(scenario: &Scenario) -> Outcome {
    let (platform, mut outcome) = (SimulatedPlatform::default(), Outcome::default());
    let lost_write_count = platform.lost_write_count.clone();
    match run_schedule(&scenario.build_run_options(platform), &scenario.schedule).await {
        Ok(mut result) => {
            tracing::info!("{}", result.report);
            outcome.counts.extend(result.report.counts.iter().map(|(name, count)| ((*name).into(), *count)));
            for fault in result.steps.iter().flat_map(|(step, _)| step) {
                *outcome.counts.entry(format!("{:?}", fault.kind)).or_default() += 1;
            }
            result.report.violations.sort_by_key(|violation| violation.promise);
            let groups = result.report.violations.chunk_by(|left, right| left.promise == right.promise);
            for violation in groups.flat_map(|group| group.iter().take(MAX_VIOLATIONS_PER_PROMISE)) {
                let description = format!("{:?}: {}", violation.promise, violation.description);
                let is_wrong_answer = violation.promise != Promise::Availability;
                outcome.violations.push(Violation { is_wrong_answer, description });
            }
        }
        Err(error) => outcome.add_failure(format!("the run did not start: {error:#}")),
    }
    outcome.counts.insert("lost unsynced writes".into(), lost_write_count.load(Ordering::Relaxed));
    outcome.counts.insert("simulated seconds".into(), simulation::get_elapsed().as_secs() as usize);
    Outcome { trace_hash: simulation::get_trace_hash(), ..outcome }
}

/// Runs the random scenario of `seed`, or else the one that exposes `bug`.
pub fn run_seed(seed: u64, bug: Option<PlantedBug>) -> anyhow::Result<Outcome> {
    logs::install_subscriber();
    // Even a panic that a session would contain is a bug.
    let report_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |information| {
        report_panic(information);
        std::process::exit(1);
    }));
    // A new thread has not yet taken any seed from the operating system.
    tidemark::run_with_large_stack(|| {
        entropy::set_seed(seed);
        let scenario = bug.map_or_else(|| Scenario::generate(seed), |bug| Scenario::for_bug(seed, bug));
        tracing::info!("{scenario:?}");
        simulation::run_simulation(scenario.environment, check_scenario(&scenario))
    })
}
