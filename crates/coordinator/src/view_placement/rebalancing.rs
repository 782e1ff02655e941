//! The moves of running ranges between the workers of a cluster.
//!
//! Measured costs are noisy, so a difference between two workers is no reason for a move. There must be a shortage that
//! it relieves, or a difference in the numbers of ranges, which has no noise. So at a steady load the moves end.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use tidemark_protocol::operation::Cause;
use tidemark_repr::NodeId;

use super::{ClusterWorkers, Placer, Range, UNEVEN_DIVISOR};
use crate::reconciler::{Action, Operation, Proposals};

/// A move costs a snapshot of the inputs, so a smaller difference is left alone unless the numbers of ranges explain it.
const MIN_UNEVEN_LOAD: usize = 60;
/// Cores or memory are short from this utilization, at which twice the rate or a second generation exhausts them.
const BUSY_PERCENT: u64 = 50;
/// The target of a move that relieves a shortage must be this many percentage points less utilized.
const MIN_UTILIZATION_GAP_PERCENT: u64 = 20;
/// A running range moves only to a worker with this many times its size free, so that no move fills a worker.
const MOVE_HEADROOM_FACTOR: u64 = 2;
/// Each move takes a pass over the ranges, and cuts wait for the review, so it proposes at most this many for one lane.
const MAX_PROPOSED_MOVES: usize = 16;

impl Placer<'_> {
    /// Proposes moves of the `movable` ranges, which first make room for the `stopped` replicas and then even out the load.
    pub(super) fn rebalance_cluster(
        mut self,
        mut movable: Vec<&Range>,
        stopped: &[(&Range, NodeId)],
        workers: &ClusterWorkers,
        proposals: &mut Proposals,
    ) {
        // The newest views move first. A range that moves leaves this list, so that no two changes name it.
        movable.reverse();
        for group in workers.list_groups(self.metadata) {
            // A pending generation answers no read, so no view moves for it.
            let stopped =
                stopped.iter().filter(|(range, node)| group.contains(node) && range.generation.valid_from.is_some());
            let shortages: Vec<_> =
                stopped.map(|(range, node)| (*range, *node, self.free_bytes.insert(*node, 0).unwrap_or(0))).collect();
            for (range, source, free_bytes) in shortages {
                let missing_bytes = range.required.state_bytes.saturating_sub(free_bytes);
                if let Some((position, target)) = self.find_evicting_move(&movable, source, missing_bytes, &group) {
                    let range = movable.remove(position);
                    proposals.operations.push(self.propose_move(range, source, target, Cause::MemoryShortage, workers));
                }
            }
            let mut last_pair = None;
            for _ in 0..MAX_PROPOSED_MOVES {
                // A pair is evened out well below the threshold, so that noise does not start its next move.
                let next_move = last_pair
                    .and_then(|(source, target)| Some((self.choose_range(&movable, source, target)?, source, target)))
                    .or_else(|| self.find_separating_move(&movable, &group))
                    .or_else(|| self.find_balancing_move(&movable, &group));
                let Some((position, source, target)) = next_move else { break };
                last_pair = Some((source, target));
                let range = movable.remove(position);
                proposals.operations.push(self.propose_move(range, source, target, Cause::UnevenLoad, workers));
            }
        }
    }

    /// Returns whether `target` can take the replica of `range` from `source` without leaving all replicas in one zone.
    fn can_move(&self, range: &Range, source: NodeId, target: NodeId) -> bool {
        let replicas = range.get_replicas();
        let moved = replicas.iter().map(|node| if *node == source { target } else { *node });
        !replicas.contains(&target)
            && (!self.metadata.spans_zones(replicas) || self.metadata.spans_zones(&Vec::from_iter(moved)))
    }

    /// Counts `range` on `target` in place of `source`, and returns the addition of that surplus replica.
    fn propose_move(
        &mut self,
        range: &Range,
        source: NodeId,
        target: NodeId,
        cause: Cause,
        workers: &ClusterWorkers,
    ) -> (Operation, Action) {
        self.uncount_replica(range, source);
        self.count_new_replica(range, target);
        let operation = range.build_operation(self.get_costs(), workers, cause, &[target]);
        let change = range.build_change([range.get_replicas(), &[target]].concat());
        (Operation { replaced: Some((range.index, source)), ..operation }, Action::Change(vec![change]))
    }

    /// Finds the largest of the `ranges` on `source` that fits on the one of `workers` with the most free memory, if all
    /// such ranges together would free `missing_bytes`. Returns its position and that worker.
    fn find_evicting_move(
        &self,
        ranges: &[&Range],
        source: NodeId,
        missing_bytes: u64,
        workers: &[NodeId],
    ) -> Option<(usize, NodeId)> {
        let local = ranges.iter().enumerate().filter(|(_, range)| range.get_replicas().contains(&source));
        let moves = local.filter_map(|(position, range)| {
            let others = workers.iter().filter(|node| self.can_move(range, source, **node));
            let (free_bytes, target) = others.filter_map(|node| Some((*self.free_bytes.get(node)?, *node))).max()?;
            // A stopped view justifies less headroom than an uneven load does.
            let state_bytes = range.required.state_bytes;
            (state_bytes > 0 && state_bytes <= free_bytes - free_bytes / 5).then_some((state_bytes, position, target))
        });
        let movable_bytes: u64 = moves.clone().map(|(state_bytes, ..)| state_bytes).sum();
        moves
            .max()
            .filter(|_| (1..=movable_bytes).contains(&missing_bytes))
            .map(|(_, position, target)| (position, target))
    }

    /// Finds a range whose worker has two more ranges of its generation than another, as after a failure. Returns its
    /// position in `ranges`, that worker and the other one.
    fn find_separating_move(&self, ranges: &[&Range], workers: &[NodeId]) -> Option<(usize, NodeId, NodeId)> {
        ranges.iter().enumerate().find_map(|(position, range)| {
            let count_siblings = |node: &NodeId| self.count_siblings(range, *node);
            let source = range.get_replicas().iter().find(|node| count_siblings(node) > 1 && workers.contains(node))?;
            let others = workers.iter().filter(|node| self.can_move(range, *source, **node));
            let others = others.filter(|node| !self.lacks_memory(range, **node, MOVE_HEADROOM_FACTOR));
            let target = others.min_by_key(|node| (count_siblings(node), self.get_load(**node)))?;
            (count_siblings(source) >= count_siblings(target) + 2).then_some((position, *source, *target))
        })
    }

    /// Like [`Self::find_separating_move`], for a range of the busiest worker that can give one to a less busy worker.
    fn find_balancing_move(&self, ranges: &[&Range], workers: &[NodeId]) -> Option<(usize, NodeId, NodeId)> {
        let mut workers = workers.to_vec();
        workers.sort_by_key(|node| self.get_load(*node));
        // The least loaded worker may have no memory for any range.
        let most_free_index = (0..workers.len()).min_by_key(|index| Reverse(self.free_bytes.get(&workers[*index])))?;
        let lacks_memory = ranges.iter().any(|range| self.lacks_memory(range, workers[0], MOVE_HEADROOM_FACTOR));
        std::iter::once(0).chain(lacks_memory.then_some(most_free_index)).find_map(|index| {
            let (&target, sources) = workers[index..].split_first()?;
            let mut sources = sources.iter().rev().filter(|source| self.is_uneven(**source, target));
            sources.find_map(|&source| Some((self.choose_range(ranges, source, target)?, source, target)))
        })
    }

    fn is_uneven(&self, source: NodeId, target: NodeId) -> bool {
        let count_ranges = |node| self.range_counts.get(&node).copied().unwrap_or(0);
        let gap = self.get_load(source) - self.get_load(target);
        let is_wide = gap >= MIN_UNEVEN_LOAD;
        // A chain can leave a worker with two ranges more than another.
        let min_count = usize::max(2 * count_ranges(target), count_ranges(target) + if is_wide { 2 } else { 3 });
        gap >= self.get_load(source) / UNEVEN_DIVISOR
            && (count_ranges(source) >= min_count || is_wide && self.relieves_shortage(source, target))
    }

    /// Returns whether `source` is short of CPU time or of memory, and `target` has much more of it.
    fn relieves_shortage(&self, source: NodeId, target: NodeId) -> bool {
        let find_cpu_percent = |node| self.cores.get(&node).map(|usage| usage.get_used_percent());
        let find_memory_percent = |node| self.reports.memory.find_used_percent(node);
        [[source, target].map(find_cpu_percent), [source, target].map(find_memory_percent)].iter().any(|percentages| {
            matches!(*percentages, [Some(high), Some(low)] if high >= BUSY_PERCENT.max(low + MIN_UTILIZATION_GAP_PERCENT))
        })
    }

    /// Returns the position of the heaviest of `ranges` whose move narrows the gap between `source` and `target`. One that
    /// is next to an input or a consumer moves only if no other can, and the gap is wide.
    fn choose_range(&self, ranges: &[&Range], source: NodeId, target: NodeId) -> Option<usize> {
        let local = ranges.iter().enumerate().filter(|(_, range)| range.get_replicas().contains(&source));
        let local_inputs: BTreeSet<_> = local.clone().flat_map(|(_, range)| &range.item.dependencies).collect();
        let is_chained =
            |range: &Range| local_inputs.contains(&range.item.id) || self.list_input_nodes(range).contains(&source);
        let gap = self.get_load(source).checked_sub(self.get_load(target))?;
        let candidates = local.filter(|(_, range)| {
            2 * range.weight <= gap
                && self.can_move(range, source, target)
                && !self.lacks_memory(range, target, MOVE_HEADROOM_FACTOR)
                && self.count_siblings(range, target) < self.count_siblings(range, source).max(1)
                && (gap >= self.get_load(target) || !is_chained(range))
        });
        candidates.min_by_key(|(_, range)| (is_chained(range), Reverse(range.weight))).map(|(position, _)| position)
    }
}
