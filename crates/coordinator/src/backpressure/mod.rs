//! Backpressure: limits the writes of each table whose views fall behind together.
//!
//! [`causes`] selects the views that count, [`throttle`] turns their progress into a rate, and this module divides that
//! among the writing nodes. Nothing here is durable, and limits decide only who waits. A new leader adopts those that
//! the nodes report.

mod causes;
#[cfg(test)]
mod tests;
mod throttle;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use causes::{ChangeCost, MIN_CAUSE_COUNT, ViewProgress, find_causes, get_tolerated_delay_ms};
use throttle::{START_INTERVAL_COUNT, Sample, Throttle, WriteTotals};
use tidemark_catalog::Catalog;
use tidemark_catalog::metadata::Metadata;
use tidemark_protocol::backpressure::{ThrottleDescription, WriteLimit, WriteLimits, WriteUsage};
use tidemark_repr::{CollectionId, NodeId, PartitionId, Timestamp};
use tidemark_runtime::timing::HEARTBEAT_INTERVAL;
use tidemark_timeline::FrontierMerger;

use crate::config::to_millis;
use crate::loads::ViewLoads;
use crate::node_monitor::NodeMonitor;

/// The time constant of a node's average write rate.
const RATE_PERIOD_MS: f64 = 500.0;
/// A worker that has missed this many heartbeats is paused or dead, and not overloaded.
const MAX_MISSED_HEARTBEAT_COUNT: u32 = 3;
/// The writers of a node no longer count as waiting after this long without a report.
const WAIT_REPORT_TIMEOUT_MS: u64 = 2_000;
/// A table is forgotten after this long without a report.
const IDLE_TIMEOUT_MS: u64 = 10_000;
/// A cause no longer counts once its progress has been unknown for this long. A pause or a quick rebuild keeps the limit.
const OUTAGE_TIMEOUT_MS: u64 = 15_000;
/// A minute of cuts at the default tick.
const MAX_CUT_COUNT: usize = 6_000;

/// What one review decides from.
pub(crate) struct WorkerReports<'a> {
    pub metadata: &'a Metadata,
    pub frontiers: &'a FrontierMerger,
    pub monitor: &'a NodeMonitor,
    pub loads: &'a ViewLoads,
    /// The interval between cuts.
    pub interval_ms: u64,
    pub now_ms: u64,
}

impl WorkerReports<'_> {
    /// Returns whether every replica of a partition of `view` has failed.
    fn is_stopped(&self, view: CollectionId) -> bool {
        let Some(layout) = self.metadata.layouts.get(&view) else { return true };
        layout.get_current().list_partitions(view).any(|(partition, nodes)| {
            let is_stopped = |node: &NodeId| {
                self.frontiers.find_exception(partition, *node).is_some_and(|replica| replica.is_stopped)
            };
            !nodes.is_empty() && nodes.iter().all(is_stopped)
        })
    }

    /// Returns the upper of a hydrated replica whose worker responds. Unless its view `is_cause` of a limit already, it
    /// must also have caught up since.
    fn find_replica_upper(&self, partition: PartitionId, node: NodeId, is_cause: bool) -> Option<Timestamp> {
        let max_silence_ms = to_millis(MAX_MISSED_HEARTBEAT_COUNT * HEARTBEAT_INTERVAL);
        let is_responsive = self.monitor.get_silence_ms(node, self.now_ms) < max_silence_ms;
        let report = self.frontiers.get_report(node).filter(|report| is_responsive && report.upper > 0)?;
        let Some(exception) = self.frontiers.find_exception(partition, node) else { return Some(report.upper) };
        (exception.is_hydrated && (is_cause || exception.hydration_lag_ms == 0)).then_some(exception.upper)
    }

    /// Returns the upper and the worker of the slowest partition of `collection`, on its best replica.
    fn find_upper(&self, collection: CollectionId, is_cause: bool) -> Option<(Timestamp, NodeId)> {
        let find_best_replica = |partition| {
            let nodes = self.metadata.get_replicas(partition).iter();
            nodes.filter_map(|node| Some((self.find_replica_upper(partition, *node, is_cause)?, *node))).max()
        };
        match self.metadata.layouts.get(&collection) {
            Some(layout) => {
                layout.get_current().list_partitions(collection).map(|(id, _)| find_best_replica(id)).min()?
            }
            None => self.metadata.list_partitions(collection).map(find_best_replica).min()?,
        }
    }
}

/// One node's writes to one table.
#[derive(Default)]
struct Writer {
    rows_per_second: f64,
    has_waited: bool,
    sequence: Option<u64>,
    reported_ms: u64,
}

impl Writer {
    fn get_write_rate(&self, now_ms: u64) -> f64 {
        self.rows_per_second * (-((now_ms - self.reported_ms) as f64) / RATE_PERIOD_MS).exp()
    }
}

#[derive(Default)]
struct TableState {
    writers: BTreeMap<NodeId, Writer>,
    written: WriteTotals,
    throttle: Throttle,
    /// The views that were last behind together. They stay while the limit lasts, also if they are rebuilt.
    causes: Vec<CollectionId>,
}

impl TableState {
    /// Returns the max-min fair share of `node` in `limit`: what the others leave, and at least an equal part.
    fn divide_limit(&self, limit: f64, node: NodeId, now_ms: u64) -> f64 {
        let others = self.writers.iter().filter(|(other, _)| **other != node).map(|(_, writer)| {
            let is_waiting = writer.has_waited && now_ms < writer.reported_ms + WAIT_REPORT_TIMEOUT_MS;
            if is_waiting { f64::INFINITY } else { writer.get_write_rate(now_ms) }
        });
        let mut demands = Vec::from_iter(others);
        demands.sort_by(f64::total_cmp);
        let subtract_share = |remainder: f64, (index, demand): (usize, &f64)| {
            remainder - demand.min(remainder / (demands.len() + 1 - index) as f64)
        };
        demands.iter().enumerate().fold(limit, subtract_share)
    }
}

struct ViewState {
    revision: tidemark_catalog::Revision,
    id: CollectionId,
    inputs: BTreeSet<CollectionId>,
    tables: BTreeSet<CollectionId>,
    cost: ChangeCost,
}

/// The leader's write limits.
#[derive(Default)]
pub(crate) struct Backpressure {
    /// The tables that were written recently.
    tables: BTreeMap<CollectionId, TableState>,
    /// The views of `catalog_version`, each after its inputs.
    views: Vec<ViewState>,
    catalog_version: Option<u64>,
    /// The recent cuts with the times of their commits. Timestamps can jump, so they do not measure delays.
    cuts: VecDeque<(Timestamp, u64)>,
    /// Since when the progress of a cause is unknown.
    outage_starts_ms: BTreeMap<CollectionId, u64>,
}

impl Backpressure {
    pub(crate) fn record_cut(&mut self, timestamp: Timestamp, now_ms: u64) {
        if self.cuts.len() == MAX_CUT_COUNT {
            self.cuts.pop_front();
        }
        self.cuts.push_back((timestamp, now_ms));
    }

    /// Counts `usage`, and returns the limits of its node.
    pub(crate) fn record_usage(&mut self, usage: &WriteUsage, now_ms: u64) -> WriteLimits {
        for (id, reported) in &usage.tables {
            let table = self.tables.entry(*id).or_default();
            let is_first_report = !table.writers.contains_key(&usage.node);
            if let Some(limit) =
                usage.limits.get(id).filter(|_| is_first_report && table.throttle.get_limit().is_none())
            {
                table.throttle.adopt_limit(limit.capacity, now_ms);
                table.causes.clone_from(&limit.views);
            }
            if reported.has_waited {
                table.throttle.record_wait(now_ms);
            }
            let (writer, sequence) = (table.writers.entry(usage.node).or_default(), Some(usage.sequence));
            if writer.sequence != sequence {
                let rows_per_second = writer.get_write_rate(now_ms) + 1e3 * reported.row_count as f64 / RATE_PERIOD_MS;
                *writer = Writer { rows_per_second, has_waited: reported.has_waited, sequence, reported_ms: now_ms };
                table.written.row_count += reported.row_count as f64;
                table.written.commit_count += reported.commit_count as f64;
            }
        }
        let find_share = |(id, table): (&CollectionId, &TableState)| {
            let limit = table.throttle.get_limit()?;
            let rows_per_second = table.divide_limit(limit.rows_per_second, usage.node, now_ms);
            Some((*id, WriteLimit { rows_per_second, capacity: limit.capacity, views: table.causes.clone() }))
        };
        self.tables.iter().filter_map(find_share).collect()
    }

    /// Updates the limits of all tables.
    pub(crate) fn review_limits(&mut self, reports: &WorkerReports) {
        let &WorkerReports { now_ms, interval_ms, .. } = reports;
        self.tables.retain(|_, table| {
            table.writers.retain(|_, writer| now_ms < writer.reported_ms + IDLE_TIMEOUT_MS);
            !table.writers.is_empty()
        });
        if self.tables.is_empty() {
            self.outage_starts_ms.clear();
            return;
        }
        self.track_views(&reports.metadata.catalog);
        let known_causes = self.list_causes();
        let views = measure_progress(&mut self.views, &known_causes, &self.cuts, reports);
        let unmeasured = known_causes.into_iter().filter(|id| !views.contains_key(id));
        self.outage_starts_ms =
            unmeasured.map(|id| (id, self.outage_starts_ms.get(&id).copied().unwrap_or(now_ms))).collect();
        let may_return = |id| {
            !reports.is_stopped(id)
                && self.outage_starts_ms.get(&id).is_none_or(|start_ms| now_ms < start_ms + OUTAGE_TIMEOUT_MS)
        };
        let get_write_rate = |id| {
            let writers = self.tables.get(&id).into_iter().flat_map(|table| table.writers.values());
            writers.map(|writer| writer.get_write_rate(now_ms)).sum()
        };
        let mut causes = find_causes(&views, get_write_rate, START_INTERVAL_COUNT * interval_ms);
        for (id, table) in &mut self.tables {
            let was_throttled = table.throttle.get_limit().is_some();
            let is_cause = |id: CollectionId| views.get(&id).map_or_else(|| may_return(id), |view| !view.has_regressed);
            table.causes.retain(|view| was_throttled && is_cause(*view));
            table.causes.extend(causes.remove(id).unwrap_or_default());
            let get_severity = |id: &CollectionId| {
                views.get(id).map_or((u64::MAX, 0), |view| (view.get_backlog_ms(), view.utilization_percent))
            };
            // A view whose progress is unknown may be the slowest.
            table.causes.sort_by_key(|view| (std::cmp::Reverse(get_severity(view)), *view));
            table.causes.dedup();
            if table.causes.len() < MIN_CAUSE_COUNT {
                table.throttle.remove_limit();
            }
            // The slowest view can be an outlier among the causes.
            // Of the views that share a core, the one that runs last shows its utilization.
            let max_percent = table.causes.iter().filter_map(|id| Some(views.get(id)?.utilization_percent)).max();
            let find_progress = |id| views.get(id).map(|view| view.delay_ms).zip(max_percent);
            let progress = table.causes.get(MIN_CAUSE_COUNT - 1).map_or(Some((0, 0)), find_progress);
            let (delay_ms, utilization_percent) = progress.unzip();
            let build_sample = |(delay_ms, utilization_percent)| Sample {
                now_ms,
                written: table.written,
                processed_ms: now_ms - delay_ms,
                utilization_percent,
            };
            match progress.map(build_sample) {
                Some(sample) => table.throttle.record_sample(sample, interval_ms),
                None => table.throttle.record_outage(table.written, now_ms),
            }
            let limit = table.throttle.get_limit();
            tracing::trace!(table = %id, delay_ms, utilization_percent, ?limit, "reviewed the write limit");
            if was_throttled != limit.is_some() {
                let rows_per_second = limit.map(|limit| limit.rows_per_second.round());
                let change = if was_throttled { "ended" } else { "started" };
                tracing::info!(table = %id, rows_per_second, delay_ms, utilization_percent, "the throttling of a table has {change}");
            }
        }
    }

    /// Lists the views that throttle a table.
    pub(crate) fn list_causes(&self) -> BTreeSet<CollectionId> {
        let throttled = self.tables.values().filter(|table| table.throttle.get_limit().is_some());
        throttled.flat_map(|table| table.causes.iter().copied()).collect()
    }

    fn track_views(&mut self, catalog: &Catalog) {
        if self.catalog_version.replace(catalog.get_version()) == Some(catalog.get_version()) {
            return;
        }
        let mut known = BTreeMap::from_iter(self.views.drain(..).map(|view| (view.id, view)));
        let views = catalog
            .list_items_in_dependency_order()
            .filter_map(|item| Some((item.id, item.revision, item.as_materialized_view()?)));
        self.views.extend(views.map(|(id, revision, view)| {
            known.remove(&id).filter(|state| state.revision == revision).unwrap_or_else(|| ViewState {
                revision,
                id,
                inputs: view.plan.list_collections(),
                tables: catalog.list_base_tables(id),
                cost: ChangeCost::default(),
            })
        }));
    }

    pub(crate) fn describe_throttles(&self, now_ms: u64) -> Vec<ThrottleDescription> {
        let describe_table = |(id, table): (&CollectionId, &TableState)| {
            table.throttle.get_limit().map(|limit| ThrottleDescription {
                table: *id,
                views: table.causes.clone(),
                rows_per_second: limit.rows_per_second,
                backlog_row_count: table.throttle.get_backlog().row_count as u64,
                duration_ms: now_ms - limit.started_ms,
            })
        };
        self.tables.iter().filter_map(describe_table).collect()
    }
}

/// Updates the costs of `views`, and returns the progress of those that are running.
fn measure_progress<'a>(
    views: &'a mut [ViewState],
    causes: &BTreeSet<CollectionId>,
    cuts: &VecDeque<(Timestamp, u64)>,
    reports: &WorkerReports,
) -> BTreeMap<CollectionId, ViewProgress<'a>> {
    let find_delay = |collection| {
        let (upper, worker) = reports.find_upper(collection, causes.contains(&collection))?;
        let first_unprocessed = cuts.get(cuts.partition_point(|(timestamp, _)| *timestamp < upper));
        Some((first_unprocessed.map_or(0, |(_, committed_ms)| reports.now_ms - committed_ms), worker))
    };
    let statistics = reports.loads.sum_statistics(reports.metadata);
    let (mut progress, mut table_delays) = (BTreeMap::<_, ViewProgress>::new(), BTreeMap::new());
    for ViewState { id, inputs, tables, cost, .. } in views {
        let input_backlog_ms = inputs.iter().try_fold(0, |max_backlog_ms: u64, input| {
            let backlog_ms = match tables.contains(input) {
                true => (*table_delays.entry(*input).or_insert_with(|| find_delay(*input)))?
                    .0
                    .saturating_sub(get_tolerated_delay_ms(0)),
                false => progress.get(input).map(|view| view.get_backlog_ms().max(view.input_backlog_ms))?,
            };
            Some(max_backlog_ms.max(backlog_ms))
        });
        let Some((input_backlog_ms, (delay_ms, worker))) = input_backlog_ms.zip(find_delay(*id)) else {
            *cost = ChangeCost::default();
            continue;
        };
        let is_running = |partition, node| reports.find_replica_upper(partition, node, causes.contains(id)).is_some();
        let layout = reports.metadata.layouts.get(id);
        let utilization_percent =
            layout.map_or(0, |layout| reports.loads.get_utilization_percent(*id, layout.get_current(), is_running));
        if let Some(totals) = statistics.get(id) {
            let is_behind = delay_ms > START_INTERVAL_COUNT * reports.interval_ms;
            cost.record_totals(totals.cpu_us, totals.input_change_count, is_behind);
        }
        let (cost_us, has_regressed) = (cost.get_cost_us(), cost.has_regressed());
        let silence_ms = reports.monitor.get_silence_ms(worker, reports.now_ms);
        progress.insert(
            *id,
            ViewProgress {
                tables,
                worker,
                delay_ms,
                utilization_percent,
                input_backlog_ms,
                silence_ms,
                cost_us,
                has_regressed,
            },
        );
    }
    progress
}
