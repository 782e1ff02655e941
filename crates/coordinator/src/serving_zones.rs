//! Keeps the two copies of each key hash in different zones.
//!
//! Each lane is split among its own serving workers, so a zone with workers in both lanes can hold a hash twice. Ordering
//! one lane by zone and rotating the other against it separates the zones. A move changes one lane, and starts only if
//! that layout shares fewer hashes than the present one, so at most two moves follow each change of the workers.

use tidemark_catalog::metadata::Metadata;
use tidemark_repr::NodeId;

use crate::serving_ranges::{Assignment, split_evenly};

/// Returns the number of hashes that one zone holds in both lanes.
fn count_shared_hashes(metadata: &Metadata, first: &[Assignment], second: &[Assignment]) -> u32 {
    let pairs = first.iter().flat_map(|left| second.iter().map(move |right| (left, right)));
    let shared =
        pairs.filter(|(left, right)| left.0.overlaps(right.0) && metadata.count_zone_peers(&[left.1], right.1) > 0);
    shared.map(|((left, _), (right, _))| u32::from(left.end.min(right.end) - left.start.max(right.start))).sum()
}

/// Replaces the `assignments` of one lane, if that leads to a layout of the lanes' `workers` that shares fewer hashes.
pub(crate) fn separate_zones(metadata: &Metadata, workers: &[Vec<NodeId>; 2], assignments: &mut [Vec<Assignment>; 2]) {
    if !metadata.spans_zones(&workers.concat()) {
        return;
    }
    let shared_count = count_shared_hashes(metadata, &assignments[0], &assignments[1]);
    if shared_count == 0 {
        return;
    }
    let [first_workers, second_workers] = workers.clone().map(|mut workers| {
        workers.sort_by_key(|node| metadata.get_zone(*node));
        workers
    });
    let first = split_evenly(&first_workers);
    let rotations = (0..second_workers.len()).map(|offset| {
        let second = split_evenly(&[&second_workers[offset..], &second_workers[..offset]].concat());
        (count_shared_hashes(metadata, &first, &second), second)
    });
    if let Some((_, second)) = rotations.min().filter(|(count, _)| *count < shared_count) {
        match first.iter().all(|assignment| assignments[0].contains(assignment)) {
            true => assignments[1] = second,
            false => assignments[0] = first,
        }
    }
}
