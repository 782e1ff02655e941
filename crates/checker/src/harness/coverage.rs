//! Shows from the nodes' metrics and the history that a run took the paths that it is meant to check.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, ensure};
use tokio::time::{Instant, sleep};

use super::cluster::Cluster;
use super::http::fetch_page;
use super::network::HTTP_PORT;
use super::topology::Topology;
use crate::workload::RECOVERY_TIMEOUT;

const CACHE_HITS: &str = "cache hits";
const PREFETCH_HITS: &str = "prefetch hits";
const RECOMPUTED_READS: &str = "recomputed reads";
const RELAYED_MESSAGES: &str = "relayed feed messages";
const SERVING_LOOKUPS: &str = "lookups on serving workers";
const SPILLS: &str = "spills";
const READS_OF_CHANGES: &str = "reads of changes on disk";
const ARCHIVE_READS: &str = "reads of archives";
/// Workers of all roles have it. It includes refused lookups, so only the planted bug `stale-copy-range` shows that the
/// answers of serving workers reach clients.
const LOOKUP_METRIC: &str = "tidemark_immediate_lookups_total";
/// The name of each count, with its metric and the end of its labels.
const COUNTERS: &[(&str, &str, &str)] = &[
    (CACHE_HITS, "tidemark_cache_lookups_total", "outcome=\"hit\"}"),
    ("cache misses", "tidemark_cache_lookups_total", "outcome=\"miss\"}"),
    ("hold revocations", "tidemark_hold_revocations_total", ""),
    (PREFETCH_HITS, "tidemark_prefetched_reads_total", "outcome=\"hit\"}"),
    (RECOMPUTED_READS, "tidemark_view_recomputations_total", ""),
    (SERVING_LOOKUPS, LOOKUP_METRIC, ""),
    ("leader changes", "tidemark_raft_leader_changes_total", ""),
    (RELAYED_MESSAGES, "tidemark_feed_messages_sent_total", ""),
    ("paged scans", "tidemark_paged_scans_total", ""),
    ("paged scan restarts", "tidemark_paged_scan_restarts_total", ""),
    ("snapshot admissions", "tidemark_snapshot_admissions_total", ""),
    ("snapshot installs", "tidemark_raft_snapshot_installs_total", ""),
    ("compressed change blocks", "tidemark_history_compressed_blocks_total", ""),
    ("wake-ups of idle views", "tidemark_view_wakeups_total", ""),
    ("stream chunks", "tidemark_stream_chunks_total", ""),
    ("stream switches", "tidemark_stream_switches_total", ""),
    ("view rebuilds", "tidemark_view_rebuilds_total", ""),
    (SPILLS, "tidemark_history_spills_total", ""),
    (READS_OF_CHANGES, "tidemark_history_reads_total", "source=\"changes\"}"),
    (ARCHIVE_READS, "tidemark_history_reads_total", "source=\"snapshot\"}"),
    ("corrupt history files", "tidemark_history_corrupt_files_total", ""),
];
/// A shorter run can end before a frontend has cached a partition.
const MIN_CHECKED_STEP_COUNT: usize = 10;

async fn fetch_metrics(cluster: &Cluster, node: usize) -> anyhow::Result<String> {
    let page = fetch_page(&*cluster.platform, cluster.network.get_address(node, HTTP_PORT), "/metrics").await;
    page.with_context(|| format!("cannot read the metrics of {}", cluster.topology.get_node_name(node)))
}

/// A node that has restarted within the node timeout is listed as up before it serves HTTP.
async fn wait_for_metrics(cluster: &Cluster, node: usize) -> anyhow::Result<String> {
    let started_at = Instant::now();
    loop {
        match fetch_metrics(cluster, node).await {
            Err(_) if started_at.elapsed() < RECOVERY_TIMEOUT => sleep(Duration::from_millis(50)).await,
            result => return result,
        }
    }
}

fn sum_samples(page: &str, metric: &str, label_suffix: &str) -> usize {
    let samples = page.lines().filter_map(|line| line.strip_prefix(metric)?.rsplit_once(' '));
    samples
        .filter(|(labels, _)| labels.ends_with(label_suffix))
        .filter_map(|(_, value)| value.parse::<usize>().ok())
        .sum()
}

/// Returns the number of subscriptions that follow serving copies on the frontend `node`.
pub async fn fetch_copy_subscription_count(cluster: &Cluster, node: usize) -> anyhow::Result<usize> {
    Ok(sum_samples(&fetch_metrics(cluster, node).await?, "tidemark_sql_subscriptions_on_copies", ""))
}

/// Returns the number of lookups that the current process of `node` has received.
pub async fn fetch_lookup_count(cluster: &Cluster, node: usize) -> anyhow::Result<usize> {
    Ok(sum_samples(&fetch_metrics(cluster, node).await?, LOOKUP_METRIC, ""))
}

/// The counters of every process of a run. They omit what a killed process counted in its last step, unless
/// [`Coverage::save_counters`] has preceded the kill.
#[derive(Default)]
pub struct Coverage {
    values: BTreeMap<(&'static str, u32), usize>,
    /// The node, process and metrics of each call of `save_counters` in this step.
    saved_pages: parking_lot::Mutex<Vec<(usize, u32, String)>>,
    step_count: usize,
    steps_with_hits: usize,
    /// `None` in a run without serving workers.
    steps_with_serving_lookups: Option<usize>,
}

impl Coverage {
    /// Adds the counters of the process of `node`, if it answers, to the current step.
    pub async fn save_counters(&self, cluster: &Cluster, node: usize) {
        if let (Ok(process), Ok(page)) = (cluster.get_process(node), fetch_metrics(cluster, node).await) {
            self.saved_pages.lock().push((node, process.get_id(), page));
        }
    }

    /// Reads the metrics of all nodes, which must be running.
    pub async fn record_step(&mut self, cluster: &Cluster) -> anyhow::Result<()> {
        let mut pages = std::mem::take(self.saved_pages.get_mut());
        for node in cluster.list_nodes() {
            pages.push((node, cluster.get_process(node)?.get_id(), wait_for_metrics(cluster, node).await?));
        }
        self.record_pages(cluster.topology, &pages);
        Ok(())
    }

    fn record_pages(&mut self, topology: Topology, pages: &[(usize, u32, String)]) {
        let earlier_hit_count = self.get_count(CACHE_HITS);
        let earlier_lookup_count = self.get_count(SERVING_LOOKUPS);
        for (node, pid, page) in pages {
            for (name, metric, labels) in COUNTERS {
                let is_counted = match *name {
                    SERVING_LOOKUPS => topology.list_serving_workers().contains(node),
                    RELAYED_MESSAGES => !topology.list_coordinators().contains(node),
                    _ => true,
                };
                if is_counted {
                    self.values.insert((name, *pid), sum_samples(page, metric, labels));
                }
            }
        }
        self.step_count += 1;
        self.steps_with_hits += usize::from(self.get_count(CACHE_HITS) > earlier_hit_count);
        if pages.iter().any(|(node, ..)| topology.list_serving_workers().contains(node)) {
            let has_lookups = self.get_count(SERVING_LOOKUPS) > earlier_lookup_count;
            *self.steps_with_serving_lookups.get_or_insert(0) += usize::from(has_lookups);
        }
    }

    fn get_count(&self, name: &str) -> usize {
        self.values.iter().filter(|(key, _)| key.0 == name).map(|(_, value)| value).sum()
    }

    /// Returns the total of each counter.
    pub fn list_counts(&self) -> impl Iterator<Item = (&'static str, usize)> {
        COUNTERS.iter().map(|(name, ..)| (*name, self.get_count(name)))
    }

    /// Fails if a long run had cache hits, or lookups on its serving workers, in at most half of its steps, if it
    /// `should_spill` and did not write or read history on disk, or if one of its `feature_counts` is 0.
    pub fn check_paths(&self, should_spill: bool, feature_counts: &[(&str, usize)]) -> anyhow::Result<()> {
        let Self { step_count, steps_with_hits, .. } = *self;
        if step_count >= MIN_CHECKED_STEP_COUNT {
            ensure!(2 * steps_with_hits > step_count, "only {steps_with_hits} of {step_count} steps had a cache hit");
            if let Some(count) = self.steps_with_serving_lookups {
                ensure!(2 * count > step_count, "only {count} of {step_count} steps had {SERVING_LOOKUPS}");
            }
            let disk_paths = [SPILLS, READS_OF_CHANGES, ARCHIVE_READS].into_iter().filter(|_| should_spill);
            let paths = [PREFETCH_HITS, RECOMPUTED_READS].into_iter().chain(disk_paths);
            let path_counts: Vec<_> = paths.map(|name| (name, self.get_count(name))).collect();
            for (name, count) in path_counts.iter().chain(feature_counts) {
                ensure!(*count > 0, "the run had no {name}");
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TOPOLOGY: Topology = Topology::WITH_SERVING;

    /// Each step is the process of a frontend and its hit count.
    fn record_steps(steps: impl IntoIterator<Item = (u32, usize)>) -> Coverage {
        let mut coverage = Coverage::default();
        for (pid, hit_count) in steps {
            let metric = "tidemark_cache_lookups_total";
            let page = format!("{metric}{{outcome=\"hit\"}} {hit_count}\n{metric}{{outcome=\"miss\"}} 1000\n");
            let paths = "tidemark_view_recomputations_total 1\ntidemark_prefetched_reads_total{outcome=\"hit\"} 1\n";
            coverage.record_pages(TOPOLOGY, &[(TOPOLOGY.list_frontends().start, pid, page + paths)]);
        }
        coverage
    }

    #[test]
    fn a_long_run_needs_lookups_on_its_serving_workers_in_most_steps() {
        for (last_step_with_lookups, should_pass) in [(0, false), (5, false), (6, true)] {
            let mut coverage = Coverage::default();
            for step in 1..=10 {
                let format_page = |value: usize| -> String {
                    COUNTERS.iter().map(|(_, metric, labels)| format!("{metric}{labels} {value}\n")).collect()
                };
                coverage.record_pages(
                    TOPOLOGY,
                    &[
                        (TOPOLOGY.list_replicated_workers().start, 1, format_page(step)),
                        (TOPOLOGY.list_serving_workers().start, 2, format_page(step.min(last_step_with_lookups))),
                    ],
                );
            }
            assert_eq!(coverage.check_paths(false, &[]).is_ok(), should_pass, "{last_step_with_lookups}");
        }
    }

    #[test]
    fn a_long_run_needs_cache_hits_in_most_steps() {
        assert!(record_steps([(1, 0); 10]).check_paths(false, &[("failed scans", 1)]).is_err());
        assert!(record_steps([(1, 7); 10]).check_paths(false, &[("failed scans", 1)]).is_err());
        let restarts = record_steps((0..10).map(|pid| (pid, 7)));
        assert_eq!(restarts.get_count(CACHE_HITS), 70);
        assert!(restarts.check_paths(false, &[("failed scans", 1)]).is_ok());
        assert!(restarts.check_paths(true, &[]).is_err());
        assert!(restarts.check_paths(false, &[("failed scans", 0)]).is_err());
    }
}
