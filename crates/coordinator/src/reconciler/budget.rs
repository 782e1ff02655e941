//! What the nodes have spare, less what the running operations need of it.
//!
//! Nodes with the same cores share CPU time, and the nodes of a host share its network and its available memory. A
//! snapshot adapts to the CPU time and the bandwidth that it gets, so an operation needs only a part of either to start,
//! and one of any size starts once it is alone. Memory, and the CPU time that a replica needs to keep up, must fit whole.

use std::collections::BTreeMap;

use tidemark_catalog::metadata::Metadata;
use tidemark_protocol::operation::{Wait, WaitReason};
use tidemark_repr::NodeId;

use super::operation::{Demand, Demands, Operation, Priority};
use crate::loads::{Period, ViewLoads};
use crate::node_loads::CoreUsage;

/// Cores are spare up to this utilization. The rest is for bursts, the kernel and other processes.
const MAX_UTILIZATION_PERCENT: u64 = 70;
/// The ranges of an overloaded view may raise the utilization to this, because its readers fail meanwhile.
const MAX_OVERLOAD_PERCENT: u64 = 85;
/// The share of the cores that snapshots get, unless they are optional, if less is spare.
const RESERVED_PERCENT: u64 = 25;
/// The running snapshots may need what their share of the cores does in this time, which is two reviews.
const SNAPSHOT_HORIZON_MS: u64 = 1_000;
/// A larger snapshot starts only if this much is left for it.
const MIN_SNAPSHOT_MILLICORES: u64 = 100;
/// The running snapshots of a host may have this many bytes, which a link of 1 Gbit/s transfers in about 4 s.
const MAX_TRANSFER_BYTES: u64 = 512 << 20;

/// The sums of demands for each kind of sharing.
#[derive(Default)]
struct Totals {
    nodes: Demands,
    core_groups: Demands,
    hosts: Demands,
}

impl Totals {
    fn add_demands(&mut self, demands: impl Iterator<Item = (NodeId, Demand)>, cores: &BTreeMap<NodeId, CoreUsage>) {
        for (node, demand) in demands {
            *self.nodes.entry(node).or_default() += demand;
            if let Some(usage) = cores.get(&node) {
                *self.core_groups.entry(usage.core_group).or_default() += demand;
                *self.hosts.entry(usage.host).or_default() += demand;
            }
        }
    }
}

fn get_demand(demands: &Demands, node: NodeId) -> Demand {
    demands.get(&node).copied().unwrap_or_default()
}

/// The spare capacity during one review.
pub(super) struct Budget<'a> {
    loads: &'a ViewLoads,
    cores: BTreeMap<NodeId, CoreUsage>,
    charged: Totals,
}

impl<'a> Budget<'a> {
    pub(super) fn new(metadata: &Metadata, loads: &'a ViewLoads) -> Self {
        let mut cores = loads.nodes.compute_core_usage(metadata, Period::Recent);
        // A worker that other programs starve uses less than its views need, and has nothing spare.
        for (node, usage) in &mut cores {
            usage.used_millicores = usage.used_millicores.max(loads.sum_required_millicores(*node));
        }
        Self { loads, cores, charged: Totals::default() }
    }

    pub(super) fn charge_demands(&mut self, demands: impl IntoIterator<Item = (NodeId, Demand)>) {
        self.charged.add_demands(demands.into_iter(), &self.cores);
    }

    /// Returns the memory that each worker which has reported has for further replicas.
    pub(super) fn list_free_bytes(&self) -> BTreeMap<NodeId, u64> {
        let find_free_bytes = |(&node, usage): (&NodeId, &CoreUsage)| {
            let limits = self.find_memory_limits(node)?.into_iter().zip(get_memory_demands(&self.charged, node, usage));
            Some((node, limits.map(|(limit_bytes, charged_bytes)| limit_bytes.saturating_sub(charged_bytes)).min()?))
        };
        self.cores.iter().filter_map(find_free_bytes).collect()
    }

    /// Returns the bytes that `node` has left of its own limit, and those that its host has left.
    fn find_memory_limits(&self, node: NodeId) -> Option<[u64; 2]> {
        Some([self.loads.memory.find_free_bytes(node)?, self.loads.nodes.find_available_bytes(node)?])
    }

    /// Returns what `operation` lacks. A lack of memory comes first, because it does not end by itself.
    pub(super) fn check_operation(&self, operation: &Operation) -> Result<(), Wait> {
        let mut needed = Totals::default();
        needed.add_demands(operation.demands.clone().into_iter(), &self.cores);
        let holders = operation.demands.iter().filter(|(_, demand)| demand.memory_bytes > 0).map(|(node, _)| node);
        for &node in holders.chain(operation.targets.iter().map(|(_, node)| node)) {
            self.check_memory(&needed, node).map_err(|reason| (reason, Some(node)))?;
        }
        for (&node, usage) in operation.demands.keys().filter_map(|node| self.cores.get_key_value(node)) {
            if !self.has_cpu_time(operation, get_demand(&needed.core_groups, usage.core_group), usage) {
                return Err((WaitReason::Cpu, Some(node)));
            }
            let get_transfer_bytes = |totals: &Totals| get_demand(&totals.hosts, usage.host).transfer_bytes;
            if get_transfer_bytes(&needed) > 0 && get_transfer_bytes(&self.charged) >= MAX_TRANSFER_BYTES {
                return Err((WaitReason::Network, Some(node)));
            }
        }
        Ok(())
    }

    fn check_memory(&self, needed: &Totals, node: NodeId) -> Result<(), WaitReason> {
        let (usage, limits) =
            self.cores.get(&node).zip(self.find_memory_limits(node)).ok_or(WaitReason::Measurement)?;
        let [needed, charged] = [needed, &self.charged].map(|totals| get_memory_demands(totals, node, usage));
        let fits_beside = |charged: [u64; 2]| {
            needed[0] == 0 || (0..2).all(|index| needed[index] <= limits[index].saturating_sub(charged[index]))
        };
        match (fits_beside([0; 2]), fits_beside(charged)) {
            (false, _) => Err(WaitReason::Memory),
            (true, false) => Err(WaitReason::ReservedMemory),
            (true, true) => Ok(()),
        }
    }

    /// Returns whether the cores with `usage` have time for the part of `operation` that is `needed` of them.
    fn has_cpu_time(&self, operation: &Operation, needed: Demand, usage: &CoreUsage) -> bool {
        if needed.replaced_millicores > 0 && needed.snapshot_cpu_us + needed.steady_millicores == 0 {
            return true;
        }
        let charged = get_demand(&self.charged.core_groups, usage.core_group);
        let usable_millicores = usage.max_millicores * MAX_UTILIZATION_PERCENT / 100;
        let used_millicores = usage.used_millicores + charged.steady_millicores;
        // A split adds no CPU time, so it helps only if the cores that it loads stay less busy than the thread that it
        // relieves. Unlike spare cores, that does not depend on the write rate, which a limit may have just halved. It need
        // not fit whole, because half of the cores are a gain already, and the old generation is removed at the switch.
        let added_millicores = needed.steady_millicores.min(usage.max_millicores / 2);
        let is_relieved = 4 * added_millicores <= 3 * needed.replaced_millicores;
        if let Some(max_percent) = operation.bottleneck_percent.map(|percent| percent.min(MAX_OVERLOAD_PERCENT))
            && !is_relieved
            && used_millicores + added_millicores
                > usage.max_millicores * max_percent / 100 + needed.replaced_millicores
        {
            return false;
        }
        let spare_millicores = usable_millicores.saturating_sub(used_millicores + needed.steady_millicores);
        let share_millicores = match operation.get_priority() {
            Priority::Optional => spare_millicores,
            _ => spare_millicores.max(usage.max_millicores * RESERVED_PERCENT / 100),
        };
        let first_millicores = (needed.snapshot_cpu_us / SNAPSHOT_HORIZON_MS).clamp(1, MIN_SNAPSHOT_MILLICORES);
        charged.snapshot_cpu_us / SNAPSHOT_HORIZON_MS + first_millicores <= share_millicores
    }
}

/// Returns the memory that `totals` need of `node`, and of its host.
fn get_memory_demands(totals: &Totals, node: NodeId, usage: &CoreUsage) -> [u64; 2] {
    [get_demand(&totals.nodes, node).memory_bytes, get_demand(&totals.hosts, usage.host).memory_bytes]
}
