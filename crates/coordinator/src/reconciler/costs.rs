//! Estimates of what building and maintaining a replica costs, from the reported sizes of what it reads.
//!
//! They decide only how many operations run at once, so a factor of two or three does no harm.
//! journal/decisions/reconciler.md derives the constants.

use tidemark_catalog::MaterializedView;
use tidemark_catalog::metadata::Metadata;
use tidemark_expr::{RelationExpr, ScalarExpr};
use tidemark_protocol::load::PartitionSize;
use tidemark_repr::{LogId, NodeId, PartitionId};

use super::operation::{Demand, Demands};
use crate::loads::Cost;
use crate::node_loads::NodeLoads;
use crate::placement::is_up;

/// The CPU time of starting a replica without rows: its plan, its streams and its reports.
const START_CPU_US: u64 = 5_000;
/// A source filters this many bytes in a microsecond, for each replica that reads them.
const SCANNED_BYTES_PER_US: u64 = 2_000;
/// It encodes and sends this many.
const SENT_BYTES_PER_US: u64 = 300;
/// A target passes this many through the operators of a view, or inserts them into a table.
const LOADED_BYTES_PER_US: u64 = 120;
/// A view with a condition on a constant is assumed to read this fraction of its inputs.
const FILTER_DIVISOR: u64 = 10;
/// The resident memory of a log replica as a percentage of its rows, with the buffers of its transfer and of its log.
const LOG_MEMORY_PERCENT: u64 = 150;

/// The properties of a view's definition that its cost depends on.
struct PlanTraits {
    /// The view reads this fraction of its inputs.
    input_divisor: u64,
    /// Whether its state grows with the rows of its inputs, not with a number of groups.
    stores_rows: bool,
}

impl PlanTraits {
    fn from_view(view: &MaterializedView) -> Self {
        let (mut is_filtered, mut is_grouped, mut has_row_state) = (false, false, false);
        let has_constant = |scalar: &ScalarExpr| scalar.contains(|part| matches!(part, ScalarExpr::Literal(_)));
        view.plan.visit(&mut |operator| match operator {
            RelationExpr::Filter { predicates, .. } if !is_filtered => {
                is_filtered = predicates.iter().any(has_constant)
            }
            RelationExpr::Reduce { .. } | RelationExpr::Distinct { .. } => is_grouped = true,
            RelationExpr::Join { .. }
            | RelationExpr::BinaryJoin { .. }
            | RelationExpr::TopK { .. }
            | RelationExpr::Window { .. } => has_row_state = true,
            _ => {}
        });
        Self { input_divisor: if is_filtered { FILTER_DIVISOR } else { 1 }, stores_rows: has_row_state || !is_grouped }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct CostModel<'a> {
    pub metadata: &'a Metadata,
    pub loads: &'a NodeLoads,
}

impl CostModel<'_> {
    fn list_input_sizes(&self, view: &MaterializedView) -> impl Iterator<Item = (PartitionId, PartitionSize)> {
        let partitions =
            view.plan.list_collections().into_iter().flat_map(|input| self.metadata.list_partitions(input));
        partitions.map(|partition| (partition, self.loads.get_size(self.metadata, partition)))
    }

    /// Estimates what all ranges of the new `view` will need together.
    pub(crate) fn estimate_view_cost(&self, view: &MaterializedView) -> Cost {
        let PlanTraits { input_divisor, stores_rows } = PlanTraits::from_view(view);
        let estimate_cost = |(_, size): (_, PartitionSize)| Cost {
            millicores: size.change_bytes_per_second / input_divisor / LOADED_BYTES_PER_US / 1000,
            state_bytes: if stores_rows { size.live_bytes / input_divisor } else { 0 },
        };
        self.list_input_sizes(view).map(estimate_cost).sum()
    }

    /// Estimates the snapshots with which each of `targets` builds one of the `range_count` ranges of `view`.
    pub(crate) fn estimate_snapshots(&self, view: &MaterializedView, range_count: u32, targets: &[NodeId]) -> Demands {
        let (mut demands, mut range_bytes, target_count) = (Demands::new(), 0, targets.len() as u64);
        let divisor = PlanTraits::from_view(view).input_divisor * u64::from(range_count);
        for (partition, PartitionSize { live_bytes, .. }) in self.list_input_sizes(view) {
            range_bytes += live_bytes / divisor;
            let (sources, scanned_bytes) = (self.metadata.get_replicas(partition), live_bytes * target_count);
            self.add_sources(&mut demands, sources, scanned_bytes, scanned_bytes / divisor);
        }
        targets.iter().for_each(|node| *demands.entry(*node).or_default() += estimate_target(range_bytes));
        demands
    }

    /// Estimates a replica of `log` on `target`, which is copied from one of `sources` or else read from its disk.
    pub(crate) fn estimate_log_replica(&self, log: LogId, sources: &[NodeId], target: NodeId) -> Demands {
        let tables = self.metadata.catalog.list_stored_items().filter(|item| item.as_table().is_some());
        let (mut demands, mut live_bytes) = (Demands::new(), 0);
        let partitions = tables.flat_map(|table| self.metadata.list_partitions(table.id));
        for partition in partitions.filter(|partition| self.metadata.get_log(*partition) == Some(log)) {
            live_bytes += self.loads.get_size(self.metadata, partition).live_bytes;
        }
        self.add_sources(&mut demands, sources, 0, live_bytes);
        // History needs no memory: a checkpoint has no old versions, and its changes go to disk if they do not fit.
        let memory_bytes = live_bytes * LOG_MEMORY_PERCENT / 100;
        *demands.entry(target).or_default() += Demand { memory_bytes, ..estimate_target(live_bytes) };
        demands
    }

    /// Divides the work among the live `sources`, because the reader chooses one later.
    fn add_sources(&self, demands: &mut Demands, sources: &[NodeId], scanned_bytes: u64, sent_bytes: u64) {
        let sources = sources.iter().filter(|node| sent_bytes > 0 && is_up(self.metadata, **node));
        let source_count = sources.clone().count() as u64;
        for node in sources {
            *demands.entry(*node).or_default() += Demand {
                snapshot_cpu_us: (scanned_bytes / SCANNED_BYTES_PER_US + sent_bytes / SENT_BYTES_PER_US) / source_count,
                transfer_bytes: sent_bytes / source_count,
                ..Demand::default()
            };
        }
    }
}

fn estimate_target(transfer_bytes: u64) -> Demand {
    Demand { snapshot_cpu_us: START_CPU_US + transfer_bytes / LOADED_BYTES_PER_US, transfer_bytes, ..Demand::default() }
}
