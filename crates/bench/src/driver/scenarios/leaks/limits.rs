//! Compares each node's memory and the dashboards' latency with and without leaks.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use tokio::time::sleep;

use crate::driver::Run;
use crate::record::{Latencies, Measure};
use crate::wire::Connection;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(2);
/// Leaks may raise the dashboards' p99, and a node's memory beyond its history budget, by this factor.
const LEAK_FACTOR: f64 = 1.25;
/// After the leaks, a node's memory must return to this multiple.
const RECOVERY_FACTOR: f64 = 1.1;
/// The default `--history-budget-bytes` of a worker.
const HISTORY_BUDGET_MIB: f64 = 2048.0;
/// The accounts must explain this share of a large node's resident memory, in the median.
const MIN_ACCOUNTED_SHARE: f64 = 0.85;
/// In a smaller node, the program's code and its threads' stacks alone exceed the remaining share.
const LARGE_NODE_MIB: f64 = 512.0;

#[derive(Clone, Default)]
struct Sample {
    resident_mib: f64,
    /// By the kind of account.
    accounted_mib: BTreeMap<String, f64>,
}

#[derive(Default)]
struct NodeSamples {
    history_budget_mib: f64,
    before: Vec<Sample>,
    during: Vec<Sample>,
    after: Vec<Sample>,
}

fn find_peak(samples: &[Sample]) -> Sample {
    samples.iter().max_by(|left, right| left.resident_mib.total_cmp(&right.resident_mib)).cloned().unwrap_or_default()
}

impl NodeSamples {
    /// Returns the resident memory at its peaks before and during the leaks, and in the last sample after them.
    fn summarize_resident_mib(&self) -> [f64; 3] {
        let last_mib = self.after.last().map_or(f64::INFINITY, |sample| sample.resident_mib);
        [find_peak(&self.before).resident_mib, find_peak(&self.during).resident_mib, last_mib]
    }

    /// Returns the median over the samples in which the node is large.
    fn compute_accounted_share(&self) -> Option<f64> {
        let samples = self.before.iter().chain(&self.during).chain(&self.after);
        let large_samples = samples.filter(|sample| sample.resident_mib >= LARGE_NODE_MIB);
        let mut shares: Vec<f64> =
            large_samples.map(|sample| sample.accounted_mib.values().sum::<f64>() / sample.resident_mib).collect();
        shares.sort_by(f64::total_cmp);
        shares.get(shares.len() / 2).copied()
    }

    fn list_missed_limits(&self) -> Vec<&'static str> {
        let [before_mib, during_mib, after_mib] = self.summarize_resident_mib();
        let checks = [
            (during_mib > LEAK_FACTOR * before_mib + self.history_budget_mib, "memory with leaks"),
            (after_mib > RECOVERY_FACTOR * before_mib, "memory after leaks"),
            (self.compute_accounted_share().is_some_and(|share| share < MIN_ACCOUNTED_SHARE), "accounted share"),
        ];
        checks.into_iter().filter(|(is_missed, _)| *is_missed).map(|(_, name)| name).collect()
    }

    fn print_row(&self, name: &str) {
        let [before_mib, during_mib, after_mib] = self.summarize_resident_mib();
        let share = self.compute_accounted_share().map(|share| format!("{:.0} %", 100.0 * share)).unwrap_or_default();
        let peak_accounts = find_peak(&self.during).accounted_mib.into_iter().filter(|(_, mib)| *mib >= 1.0);
        let accounts = Vec::from_iter(peak_accounts.map(|(kind, mib)| format!("{kind} {mib:.0}"))).join(", ");
        anstream::println!("{name:<16}{before_mib:>8.0}{during_mib:>8.0}{after_mib:>8.0}{share:>11}  {accounts}");
    }
}

/// Returns the name, the role and the memory of each node that answers.
async fn fetch_samples(connection: &mut Connection) -> anyhow::Result<BTreeMap<(String, String), Sample>> {
    let sql = "SELECT n.name, role, memory_bytes / 1048576.0, kind, sum(bytes) / 1048576.0 \
               FROM tidemark.nodes n JOIN tidemark.memory ON node = n.name WHERE memory_bytes > 0 GROUP BY 1, 2, 3, 4";
    let mut samples = BTreeMap::<_, Sample>::new();
    for row in connection.query_rows(sql).await? {
        let Ok([name, role, resident_mib, kind, accounted_mib]) = <[String; 5]>::try_from(row) else {
            anyhow::bail!("a row of the nodes' memory does not have 5 columns");
        };
        let sample = samples.entry((name, role)).or_default();
        sample.resident_mib = resident_mib.parse()?;
        sample.accounted_mib.insert(kind, accounted_mib.parse()?);
    }
    Ok(samples)
}

/// Returns the p99 of this process's dashboards that were scheduled in `period`.
fn compute_dashboard_p99_ms(run: &Run, period: Range<Instant>) -> f64 {
    let [start, end] =
        [period.start, period.end].map(|time| (Measure::Dashboard, (time - run.measured.start).as_secs()));
    let mut latencies = Latencies::default();
    run.record.lock().timeline.range(start..end).for_each(|(_, second)| latencies.0 += &second.0);
    latencies.0.value_at_quantile(0.99) as f64 / 1e3
}

/// Samples the nodes until the run ends, prints the figures, and records an error for each limit that they miss.
pub(super) async fn check_limits(run: &Run, period: &Range<Instant>) -> anyhow::Result<()> {
    let mut connection = run.workload.target.connect(0).await?;
    let mut nodes = BTreeMap::<String, NodeSamples>::new();
    while !run.is_over() {
        let now = Instant::now();
        for ((name, role), sample) in fetch_samples(&mut connection).await? {
            let node = nodes.entry(name).or_default();
            node.history_budget_mib =
                if matches!(&*role, "coordinator" | "frontend") { 0.0 } else { HISTORY_BUDGET_MIB };
            match now {
                _ if now < period.start => node.before.push(sample),
                _ if now < period.end => node.during.push(sample),
                _ => node.after.push(sample),
            }
        }
        sleep(SAMPLE_INTERVAL).await;
    }
    anstream::println!(
        "{:<16}{:>8}{:>8}{:>8}{:>11}  Accounts at the peak",
        "Resident MiB",
        "before",
        "leaks",
        "after",
        "accounted"
    );
    let mut missed_limits = BTreeMap::<&str, Vec<&str>>::new();
    for (name, node) in &nodes {
        node.print_row(name);
        node.list_missed_limits().into_iter().for_each(|limit| missed_limits.entry(limit).or_default().push(name));
    }
    let [before_ms, during_ms] =
        [run.measured.start..period.start, period.clone()].map(|period| compute_dashboard_p99_ms(run, period));
    anstream::println!("Dashboard p99: {before_ms:.2} ms before the leaks, {during_ms:.2} ms with them");
    if during_ms > LEAK_FACTOR * before_ms {
        missed_limits.insert("p99 with leaks", vec!["dashboards"]);
    }
    for (limit, names) in missed_limits {
        run.record_error(&anyhow::anyhow!("the limit on the {limit} is missed by {}", names.join(", ")));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_missed_limits(resident_mib: [f64; 3], accounted_share: f64) -> Vec<&'static str> {
        let [before, during, after] = resident_mib.map(|resident_mib| {
            vec![Sample { resident_mib, accounted_mib: [("hold".into(), resident_mib * accounted_share)].into() }]
        });
        NodeSamples { history_budget_mib: 2000.0, before, during, after }.list_missed_limits()
    }

    #[test]
    fn each_limit_is_checked_by_itself() {
        assert_eq!(list_missed_limits([1000.0, 3240.0, 1090.0], 0.86), [""; 0]);
        assert_eq!(list_missed_limits([1000.0, 3260.0, 1090.0], 0.86), ["memory with leaks"]);
        assert_eq!(list_missed_limits([1000.0, 3240.0, 1110.0], 0.86), ["memory after leaks"]);
        assert_eq!(list_missed_limits([1000.0, 3240.0, 1090.0], 0.84), ["accounted share"]);
        assert_eq!(list_missed_limits([100.0, 300.0, 100.0], 0.5), [""; 0]);
    }
}
