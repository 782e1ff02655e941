//! The leader's decisions about serving copies: which collections have one, and which worker holds which range.
//!
//! A move adds the new ranges and marks the old ones as retiring. Those keep serving until the new ones have caught up.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_catalog::copy_selection::{CopyDemand, CopyDemands, CopyLimits, CopySelector, KEY_CHANGE_FACTOR};
use tidemark_catalog::metadata::{CopyDescriptor, Metadata, MetadataChange, Role, ServingRange, ServingRanges};
use tidemark_repr::{CollectionId, HashRange, NodeId, PartitionId, Stage};
use tidemark_timeline::{FrontierMerger, Lane, PacedPartition};

use crate::placement::{is_eligible, is_up};
use crate::serving_ranges::{Assignment, LanePlan, split_evenly};
use crate::serving_zones::separate_zones;

/// A copy keeps its columns for this long, which bounds its rebuilds when frontends look it up by different ones.
const MIN_KEY_LIFETIME_MS: u64 = 60_000;

pub(crate) struct CopyPolicy {
    demands: BTreeMap<NodeId, CopyDemands>,
    /// The bytes of rows that each serving worker has memory for.
    capacities: BTreeMap<NodeId, usize>,
    selector: CopySelector,
    /// A worker's report covers the current ranges from this metadata version on.
    ranges_version: u64,
}

impl CopyPolicy {
    pub(crate) fn new(metadata: &Metadata) -> Self {
        let (demands, capacities, selector) = Default::default();
        Self { demands, capacities, selector, ranges_version: metadata.version }
    }

    pub(crate) fn record_demands(&mut self, frontend: NodeId, demands: CopyDemands) {
        self.demands.insert(frontend, demands);
    }

    pub(crate) fn record_capacity(&mut self, worker: NodeId, capacity_bytes: usize) {
        self.capacities.insert(worker, capacity_bytes);
    }

    /// Returns the changes that create the copies which are worth their cost and fit, and drop the others.
    pub(crate) fn review_copies(&mut self, metadata: &Metadata, now_ms: u64) -> Vec<MetadataChange> {
        self.demands.retain(|node, _| is_up(metadata, *node));
        self.capacities.retain(|node, _| metadata.get_node(*node).is_some());
        let outdated = metadata.copies.keys().filter(|collection| metadata.find_copy(**collection).is_none());
        let mut changes: BTreeMap<_, _> = outdated.map(|collection| (*collection, None)).collect();
        // A new leader changes no copy before it knows the capacities and that collection's demand.
        if let Some(live_bytes) = self.compute_capacity_bytes(metadata) {
            let (demands, limits) =
                (self.merge_demands(metadata), CopyLimits { live_bytes, change_bytes_per_second: usize::MAX });
            let has_copy = |collection| metadata.find_copy(collection).is_some();
            let selected = BTreeSet::from_iter(self.selector.select_copies(&demands, has_copy, limits, now_ms));
            for (collection, demand) in demands {
                let is_recent = |copy: &&CopyDescriptor| metadata.timestamp < copy.created_at + MIN_KEY_LIFETIME_MS;
                let columns = metadata
                    .find_copy(collection)
                    .filter(is_recent)
                    .map_or(demand.columns, |copy| copy.columns.clone());
                let columns = selected.contains(&collection).then_some(columns);
                if metadata.find_copy(collection).map(|copy| &copy.columns) != columns.as_ref() {
                    changes
                        .insert(collection, columns.and_then(|columns| describe_copy(metadata, collection, columns)));
                }
            }
        }
        changes.into_iter().map(|(collection, copy)| MetadataChange::SetCopy(collection, copy)).collect()
    }

    /// Returns the size of all copies at which the first worker is full, if every worker with a range has reported.
    fn compute_capacity_bytes(&self, metadata: &Metadata) -> Option<usize> {
        let mut shares = BTreeMap::<NodeId, usize>::new();
        for range in metadata.serving_ranges.iter().filter(|range| !range.is_retiring) {
            *shares.entry(range.node).or_default() += usize::from(range.range.get_width());
        }
        let scale_capacity = |(node, share): (NodeId, usize)| {
            Some(self.capacities.get(&node)?.saturating_mul(HashRange::SIZE.into()) / share)
        };
        shares.into_iter().map(scale_capacity).min()?
    }

    /// Sums the lookups of all frontends, and keeps one list of columns for each collection.
    fn merge_demands(&self, metadata: &Metadata) -> CopyDemands {
        let mut sums = BTreeMap::<CollectionId, BTreeMap<&[usize], CopyDemand>>::new();
        for (collection, demand) in self.demands.values().flatten() {
            let sum = sums.entry(*collection).or_default().entry(&demand.columns);
            sum.and_modify(|sum| {
                sum.lookups_per_second += demand.lookups_per_second;
                sum.live_bytes = sum.live_bytes.max(demand.live_bytes);
            })
            .or_insert_with(|| demand.clone());
        }
        let choose_columns = |(collection, sums): (CollectionId, BTreeMap<&[usize], CopyDemand>)| {
            let weigh_demand = |demand: &CopyDemand| match metadata.find_copy(collection) {
                // The sum keeps the columns of an unused copy.
                Some(copy) if copy.columns == demand.columns => demand.lookups_per_second * KEY_CHANGE_FACTOR + 1.0,
                _ => demand.lookups_per_second,
            };
            Some((
                collection,
                sums.into_values().max_by(|left, right| weigh_demand(left).total_cmp(&weigh_demand(right)))?,
            ))
        };
        sums.into_iter().filter_map(choose_columns).collect()
    }

    /// Returns the change that gives the ranges of lost workers to others, starts a move or finishes one.
    pub(crate) fn review_ranges(&mut self, metadata: &Metadata, frontiers: &FrontierMerger) -> Option<MetadataChange> {
        let current = Lane::ALL.map(|lane| {
            let mut ranges: Vec<_> =
                metadata.serving_ranges.iter().copied().filter(|range| range.lane == lane).collect();
            ranges.retain(|range| is_up(metadata, range.node));
            let is_needed = |range: &ServingRange| !range.is_retiring || !self.is_replaced(range, metadata, frontiers);
            ranges.retain(is_needed);
            ranges
        });
        let ranges = ServingRanges::from(plan_ranges(metadata, current));
        if ranges == *metadata.serving_ranges {
            return None;
        }
        self.ranges_version = metadata.version;
        Some(MetadataChange::SetServingRanges(ranges))
    }

    /// Returns whether the successors of `retiring` are current in every copy in which it is.
    fn is_replaced(&self, retiring: &ServingRange, metadata: &Metadata, frontiers: &FrontierMerger) -> bool {
        let list_exceptions = |range: &ServingRange| {
            let report =
                frontiers.get_report(range.node).filter(|report| report.metadata_version >= self.ranges_version)?;
            let partitions = report.exceptions.iter().map(|exception| exception.partition);
            let partitions = partitions.filter(|partition| partition.stage == Stage::Copy(range.range));
            Some(partitions.map(|partition| partition.collection).collect::<BTreeSet<_>>())
        };
        let excused = list_exceptions(retiring).unwrap_or_default();
        let is_successor = |range: &&ServingRange| {
            range.lane == retiring.lane && !range.is_retiring && range.range.overlaps(retiring.range)
        };
        let mut successors = metadata.serving_ranges.iter().filter(is_successor);
        successors.all(|range| list_exceptions(range).is_some_and(|collections| collections.is_subset(&excused)))
    }
}

fn describe_copy(metadata: &Metadata, collection: CollectionId, columns: Vec<usize>) -> Option<CopyDescriptor> {
    let column_count = metadata.catalog.get_item(collection)?.get_columns().len();
    Some(CopyDescriptor {
        generation: metadata.last_generation + 1,
        created_at: metadata.timestamp,
        columns,
        column_count,
    })
}

/// Returns the next ranges, given the `current` ones of each lane's live workers.
fn plan_ranges(metadata: &Metadata, current: [Vec<ServingRange>; 2]) -> Vec<ServingRange> {
    let eligible = metadata.list_nodes(Role::Serving).filter(is_eligible);
    let workers = Lane::ALL
        .map(|lane| Vec::from_iter(eligible.clone().filter(|node| node.lane == Some(lane)).map(|node| node.id)));
    let mut assignments = std::array::from_fn(|index| plan_lane(metadata, &workers[index], &current[index]));
    if metadata.copies.is_empty() {
        // Nothing has to hydrate, so both lanes can change at once.
        Lane::ALL.iter().for_each(|_| separate_zones(metadata, &workers, &mut assignments));
    } else if !current.iter().flatten().any(|range| range.is_retiring) {
        separate_zones(metadata, &workers, &mut assignments);
    }
    let mut ranges = Vec::new();
    for ((lane, current), assignments) in Lane::ALL.into_iter().zip(current).zip(assignments) {
        if !assignments.is_empty() && !metadata.copies.is_empty() {
            let replaced = current.into_iter().filter(|range| !assignments.contains(&(range.range, range.node)));
            ranges.extend(replaced.map(|range| ServingRange { is_retiring: true, ..range }));
        }
        ranges.extend(assignments.into_iter().map(|(range, node)| ServingRange {
            range,
            node,
            lane,
            is_retiring: false,
        }));
    }
    ranges
}

/// Splits the hashes among the eligible `workers` of one lane, whose live workers hold `current`.
fn plan_lane(metadata: &Metadata, workers: &[NodeId], current: &[ServingRange]) -> Vec<Assignment> {
    if workers.is_empty() || current.is_empty() || metadata.copies.is_empty() {
        return split_evenly(workers);
    }
    let existing = current.iter().filter(|range| !range.is_retiring && workers.contains(&range.node));
    let existing: Vec<_> = existing.map(|range| (range.range, range.node)).collect();
    let mut plan = LanePlan::cover_hashes(&existing, workers);
    // With one move at a time, a worker holds at most its old and its new share.
    if !current.iter().any(|range| range.is_retiring) {
        plan.balance_shares();
    }
    plan.into_assignments()
}

/// Lists, for each copy and each interval between two bounds of ranges, the partitions that contain the interval.
pub(crate) fn list_paced_copies(metadata: &Metadata) -> Vec<PacedPartition> {
    let starts: BTreeSet<u16> = metadata.serving_ranges.iter().map(|range| range.range.start).collect();
    let mut partitions = Vec::new();
    for (&collection, copy) in metadata.copies.iter() {
        for start in &starts {
            let ranges = metadata.serving_ranges.iter().filter(|range| range.range.contains(*start));
            let describe_replica = |range: &ServingRange| {
                (PartitionId::new_copy(collection, copy.generation, range.range), range.node, range.lane)
            };
            partitions.push(ranges.map(describe_replica).collect());
        }
    }
    partitions
}
