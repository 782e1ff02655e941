//! Decides which views may throttle a table.
//!
//! A view is a **cause** if it is behind although its inputs are not, and the table's changes are a relevant part of its
//! worker's load. So a view and its dependents count once, and a quiet table is not throttled for a busy one that shares a
//! worker or a join with it.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_protocol::load::SATURATED_PERCENT;
use tidemark_repr::{CollectionId, NodeId};

/// This much of the delay of a view that waits for its input is latency, which pacing hides and no limit would remove. A
/// greater delay is a queue on its sources.
const MAX_LATENCY_MS: u64 = 600;
/// More causes than this are no outliers, however many views are current.
const MAX_OUTLIER_COUNT: usize = 3;
/// One view never throttles.
pub(super) const MIN_CAUSE_COUNT: usize = 2;
/// The causes are outliers if the table has more than this many current views for each of them.
const MAX_CURRENT_VIEWS_PER_CAUSE: usize = 3;
/// A load below this share of the greatest one on its worker is not the reason for a delay.
const MIN_LOAD_SHARE: f64 = 0.1;
/// A view whose CPU time per change has grown by this factor lags instead of throttling.
const MAX_COST_GROWTH: f64 = 8.0;
/// The weight that the healthy cost keeps with each measurement, of which there is one per second.
const HEALTHY_COST_DECAY: f64 = 0.9;
/// The cost of a view that has no measurement yet.
const DEFAULT_COST_US: f64 = 1.0;

/// Returns the part of a delay that does not count as a backlog, for a view with `utilization_percent`.
pub(super) fn get_tolerated_delay_ms(utilization_percent: u8) -> u64 {
    if utilization_percent >= SATURATED_PERCENT { 0 } else { MAX_LATENCY_MS }
}

/// The CPU time that a view takes per input change.
#[derive(Debug, Default)]
pub(super) struct ChangeCost {
    /// The last totals. Like the other fields, it has microseconds and a number of changes.
    totals: Option<[u64; 2]>,
    /// Decaying sums over the measurements in which the view kept up.
    healthy: [f64; 2],
    /// The last such measurement, or the sums since the view fell behind.
    recent: [f64; 2],
    is_behind: bool,
}

impl ChangeCost {
    /// Records the view's total `cpu_us` and `change_count`, which restart when it moves.
    pub(super) fn record_totals(&mut self, cpu_us: u64, change_count: u64, is_behind: bool) {
        let totals = [cpu_us, change_count];
        let Some(previous) = self.totals.replace(totals) else { return };
        if cpu_us <= previous[0] || change_count < previous[1] || !is_behind && change_count == previous[1] {
            return;
        }
        let was_behind = std::mem::replace(&mut self.is_behind, is_behind);
        for index in 0..totals.len() {
            // The measurement just before a view falls behind can include its first expensive changes.
            if !was_behind && !is_behind {
                self.healthy[index] = HEALTHY_COST_DECAY * self.healthy[index] + self.recent[index];
            }
            let earlier = if was_behind && is_behind { self.recent[index] } else { 0.0 };
            self.recent[index] = earlier + (totals[index] - previous[index]) as f64;
        }
    }

    pub(super) fn get_cost_us(&self) -> f64 {
        if self.recent[0] > 0.0 { self.recent[0] / self.recent[1].max(1.0) } else { DEFAULT_COST_US }
    }

    /// Returns whether the view is behind and far more expensive than when it kept up.
    pub(super) fn has_regressed(&self) -> bool {
        self.is_behind && self.get_cost_us() * self.healthy[1] > MAX_COST_GROWTH * self.healthy[0]
    }
}

/// A hydrated view on responsive workers, whose inputs are all such views or available tables.
#[derive(Debug)]
pub(super) struct ViewProgress<'a> {
    /// The tables that it reads, also through other views.
    pub tables: &'a BTreeSet<CollectionId>,
    /// The worker of its slowest partition.
    pub worker: NodeId,
    pub delay_ms: u64,
    pub utilization_percent: u8,
    /// The greatest backlog of its inputs.
    pub input_backlog_ms: u64,
    /// The time since `worker` has last reported. That part of the delay can be a pause.
    pub silence_ms: u64,
    pub cost_us: f64,
    pub has_regressed: bool,
}

impl ViewProgress<'_> {
    /// Returns the part of the delay that a lower write rate would remove.
    pub(super) fn get_backlog_ms(&self) -> u64 {
        self.delay_ms.saturating_sub(get_tolerated_delay_ms(self.utilization_percent))
    }
}

/// Returns the causes of each table whose views are behind together, by more than `max_delay_ms`.
pub(super) fn find_causes(
    views: &BTreeMap<CollectionId, ViewProgress>,
    get_write_rate: impl Fn(CollectionId) -> f64,
    max_delay_ms: u64,
) -> BTreeMap<CollectionId, Vec<CollectionId>> {
    let (mut loads, mut max_loads) = (Vec::new(), BTreeMap::<NodeId, f64>::new());
    let mut current_counts = BTreeMap::<CollectionId, usize>::new();
    for (&id, view) in views {
        for &table in view.tables {
            if view.delay_ms <= max_delay_ms {
                *current_counts.entry(table).or_default() += 1;
            } else if view.input_backlog_ms <= max_delay_ms && view.get_backlog_ms() > max_delay_ms + view.silence_ms {
                let load = view.cost_us * get_write_rate(table);
                max_loads.entry(view.worker).and_modify(|max_load| *max_load = load.max(*max_load)).or_insert(load);
                loads.push((table, id, view, load));
            }
        }
    }
    let mut causes = BTreeMap::<_, Vec<_>>::new();
    for (table, id, view, load) in loads {
        if !view.has_regressed && load > MIN_LOAD_SHARE * max_loads[&view.worker] {
            causes.entry(table).or_default().push(id);
        }
    }
    causes.retain(|table, views| {
        let current_count = current_counts.get(table).copied().unwrap_or(0);
        views.len() >= MIN_CAUSE_COUNT
            && (views.len() > MAX_OUTLIER_COUNT || current_count <= MAX_CURRENT_VIEWS_PER_CAUSE * views.len())
    });
    causes
}
