//! The table and the JSON that describe a run.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use crate::record::{INFINITE_US, Latencies, Measure, MessageCounts};
use crate::resources::RoleUsage;
use crate::verify::{Verification, verify_run};
use crate::{Mix, Profile, RunRecord};

/// Each measure with its label and its p99 target in milliseconds.
const ROWS: [(Measure, &str, Option<f64>); 15] = [
    (Measure::Dashboard, "Dashboard refresh", Some(10.0)),
    (Measure::Joined, "  one joined SELECT", None),
    (Measure::Pipelined, "  pipelined SELECTs", None),
    (Measure::SingleView, "Single-view read", Some(3.0)),
    (Measure::RoundTripStatement, "Round-trip statement", Some(3.0)),
    (Measure::Analyst, "Analyst's aggregate", None),
    (Measure::WriteAcknowledged, "Write to acknowledgment", Some(50.0)),
    (Measure::WriteToProgress, "Write to progress row", Some(100.0)),
    (Measure::LaggingKeyed, "Lagging view, by key", Some(50.0)),
    (Measure::LaggingScan, "Lagging view, whole", None),
    (Measure::LaggingStale, "Lagging view, stale mode", Some(10.0)),
    (Measure::Staleness, "  its staleness", None),
    (Measure::Disturbance, "Scenario's operation", None),
    (Measure::NoiseFloor, "SELECT 1 (noise floor)", None),
    (Measure::SchedulerDelay, "Driver's own delay", None),
];

/// Quantiles in milliseconds. An infinite one is `null` in JSON.
#[derive(Clone, Debug, Serialize)]
struct Quantiles {
    count: u64,
    failed_count: u64,
    p50_ms: f64,
    p99_ms: f64,
    p999_ms: f64,
    max_ms: f64,
}

impl Quantiles {
    fn from_latencies(Latencies(histogram): &Latencies) -> Self {
        let get_quantile = |quantile| match histogram.value_at_quantile(quantile) {
            INFINITE_US.. => f64::INFINITY,
            latency_us => latency_us as f64 / 1e3,
        };
        let [p50_ms, p99_ms, p999_ms, max_ms] = [0.5, 0.99, 0.999, 1.0].map(get_quantile);
        Self { count: histogram.len(), failed_count: histogram.count_at(INFINITE_US), p50_ms, p99_ms, p999_ms, max_ms }
    }
}

/// The verified figures of a run. It prints as a table and serializes as JSON.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    profile: Profile,
    mix: Mix,
    reads_per_second: f64,
    changes_per_second: f64,
    resume_count: u64,
    latencies: BTreeMap<Measure, Quantiles>,
    /// The quantiles of each measured second.
    timeline: BTreeMap<Measure, BTreeMap<u64, Quantiles>>,
    errors: MessageCounts,
    verification: Verification,
    usage: BTreeMap<String, RoleUsage>,
    memory_mib: BTreeMap<String, Vec<u64>>,
    notes: MessageCounts,
}

impl Report {
    /// Recomputes the sampled answers of `record` and summarizes it.
    pub fn build(record: &RunRecord) -> anyhow::Result<Self> {
        let mut timeline = BTreeMap::<Measure, BTreeMap<u64, Quantiles>>::new();
        for ((measure, second), latencies) in &record.timeline {
            timeline.entry(*measure).or_default().insert(*second, Quantiles::from_latencies(latencies));
        }
        Ok(Self {
            profile: record.profile.clone(),
            mix: record.profile.mix,
            reads_per_second: record.read_count as f64 / record.profile.seconds as f64,
            changes_per_second: record.change_count as f64 / record.profile.seconds as f64,
            resume_count: record.resume_count,
            latencies: record
                .latencies
                .iter()
                .map(|(measure, all)| (*measure, Quantiles::from_latencies(all)))
                .collect(),
            timeline,
            errors: record.errors.clone(),
            verification: verify_run(record)?,
            usage: record.usage.clone(),
            memory_mib: record.memory_mib.clone(),
            notes: record.notes.clone(),
        })
    }

    /// Fails if an answer was wrong, or if none could be checked.
    pub fn check_answers(&self) -> anyhow::Result<()> {
        let violation_count = self.verification.violations.get_total();
        anyhow::ensure!(violation_count == 0, "{violation_count} answers were wrong");
        anyhow::ensure!(self.verification.statement_count > 0, "no read completed at a sampled timestamp");
        Ok(())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Profile { views, sessions, subscribers, seconds, reads_per_second, changes_per_second, .. } = self.profile;
        writeln!(
            output,
            "{views} views, {sessions} sessions, {subscribers} subscribers ({} resumes), {seconds} s",
            self.resume_count
        )?;
        writeln!(
            output,
            "{:.0} of {reads_per_second} read transactions/s, {:.0} of {changes_per_second} row changes/s, fan-out {:.1}",
            self.reads_per_second, self.changes_per_second, self.verification.fan_out
        )?;
        writeln!(
            output,
            "{:<24}{:>9}{:>7}{:>9}{:>9}{:>9}{:>8}",
            "Latency in ms", "count", "failed", "p50", "p99", "p99.9", "target"
        )?;
        for (measure, label, target_ms) in ROWS {
            let Some(Quantiles { count, failed_count, p50_ms, p99_ms, p999_ms, .. }) = self.latencies.get(&measure)
            else {
                continue;
            };
            let target = target_ms.map(|target_ms| format!("{target_ms:>8}")).unwrap_or_default();
            writeln!(output, "{label:<24}{count:>9}{failed_count:>7}{p50_ms:>9.2}{p99_ms:>9.2}{p999_ms:>9.2}{target}")?;
        }
        for (role, RoleUsage { process_count, cpu_seconds, resident_mib }) in &self.usage {
            writeln!(output, "{role} x{process_count}: {:.2} cores, {resident_mib} MiB", cpu_seconds / seconds as f64)?;
        }
        let Verification { timestamp_count, statement_count, stream_state_count, violations, .. } = &self.verification;
        for (kind, messages) in [("Note", &self.notes), ("Error", &self.errors), ("WRONG", violations)] {
            messages.0.iter().try_for_each(|(message, count)| writeln!(output, "{kind} ({count}x): {message}"))?;
        }
        write!(
            output,
            "Recomputed {statement_count} results and {stream_state_count} stream states at {timestamp_count} timestamps: {} wrong",
            violations.get_total()
        )
    }
}
