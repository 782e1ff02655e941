//! Decides which partitions are worth caching: a pure function of their rates and sizes.
//!
//! A cached partition costs the application of its changes. An uncached one costs an exchange with a
//! worker per lookup. Both are expressed in bytes of changes; `journal/partition-cache.md` derives the rates.
//!
//! The lookups of a query share their exchanges, so each one that is cached saves little, until the last
//! saves the whole round trip. If caching all popular partitions pays in total, each is therefore valued as
//! that last one. Otherwise each must pay by itself.

use tidemark_repr::PartitionId;

use super::CacheConfig;

/// Applying this many bytes of changes costs as much processor time as an average remote lookup.
const BYTES_PER_SHARED_LOOKUP: f64 = 2_500.0;
/// The value of a query's only remote lookup, with its latency.
const BYTES_PER_LONE_LOOKUP: f64 = 60_000.0;
/// The cost of following the upper of a partition that does not change.
const PROGRESS_BYTES_PER_SECOND: f64 = 60_000.0;
/// A cached partition counts as this much more valuable, so that noise does not replace it.
const RETENTION_FACTOR: f64 = 1.5;
/// One partition may use this fraction of the capacity.
const PARTITION_SHARE_DIVISOR: usize = 8;

/// The measurements of one partition.
#[derive(Clone, Copy, Debug)]
pub(super) struct Candidate {
    pub partition: PartitionId,
    pub lookups_per_second: f64,
    pub change_bytes_per_second: usize,
    pub live_bytes: usize,
    pub is_cached: bool,
}

/// Which partitions are worth a copy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Coverage {
    /// All that are read often for their rate of changes, so that queries need no worker at all.
    #[default]
    Complete,
    /// Only those that save more than they cost by themselves.
    Selective,
}

impl Coverage {
    /// Returns the ratio of the time that a copy saves to the time that it costs.
    pub fn compute_gain(self, lookups_per_second: f64, change_bytes_per_second: f64) -> f64 {
        let bytes_per_lookup = if self == Self::Complete { BYTES_PER_LONE_LOOKUP } else { BYTES_PER_SHARED_LOOKUP };
        lookups_per_second * bytes_per_lookup / (PROGRESS_BYTES_PER_SECOND + change_bytes_per_second)
    }

    /// Returns the next coverage, given the lookup and change rates of all partitions that a complete one caches.
    pub fn choose_next(self, rates: impl Iterator<Item = (f64, f64)>) -> Self {
        let (lookup_rate, change_rate) = rates.fold((0.0, 0.0), |sum, rate| (sum.0 + rate.0, sum.1 + rate.1));
        let factor = if self == Self::Complete { RETENTION_FACTOR } else { 1.0 };
        if change_rate <= lookup_rate * BYTES_PER_SHARED_LOOKUP * factor { Self::Complete } else { Self::Selective }
    }

    fn compute_priority(self, candidate: &Candidate) -> f64 {
        let gain = self.compute_gain(candidate.lookups_per_second, candidate.change_bytes_per_second as f64);
        if candidate.is_cached { gain * RETENTION_FACTOR } else { gain }
    }
}

/// Returns the size above which a partition is not cached.
pub(super) fn get_partition_limit_bytes(config: &CacheConfig) -> usize {
    config.cache_bytes / PARTITION_SHARE_DIVISOR
}

/// Returns the candidates to cache: those with the highest gain, within the limits of `config`.
pub(super) fn select_partitions(
    mut candidates: Vec<Candidate>,
    coverage: Coverage,
    config: &CacheConfig,
) -> Vec<PartitionId> {
    candidates.sort_by(|left, right| coverage.compute_priority(right).total_cmp(&coverage.compute_priority(left)));
    let (mut free_bytes, mut free_bytes_per_second) = (config.cache_bytes, config.cache_change_bytes_per_second);
    let mut selected = Vec::new();
    for candidate in candidates.iter().take_while(|candidate| coverage.compute_priority(candidate) >= 1.0) {
        if candidate.live_bytes <= get_partition_limit_bytes(config).min(free_bytes)
            && candidate.change_bytes_per_second <= free_bytes_per_second
        {
            free_bytes -= candidate.live_bytes;
            free_bytes_per_second -= candidate.change_bytes_per_second;
            selected.push(candidate.partition);
        }
    }
    selected
}

#[cfg(test)]
mod tests {
    use tidemark_repr::CollectionId;

    use super::*;

    const CONFIG: CacheConfig = CacheConfig { cache_bytes: 8000, cache_change_bytes_per_second: 1_000_000 };

    /// Each input is the lookup rate, the change rate, the size and whether the partition is cached.
    fn select_indexes(inputs: &[(f64, usize, usize, bool)]) -> Vec<u32> {
        let candidates = (0..).zip(inputs).map(|(index, input)| {
            let (lookups_per_second, change_bytes_per_second, live_bytes, is_cached) = *input;
            let partition = PartitionId::new(CollectionId(1), index);
            Candidate { partition, lookups_per_second, change_bytes_per_second, live_bytes, is_cached }
        });
        select_partitions(candidates.collect(), Coverage::Complete, &CONFIG)
            .iter()
            .map(|partition| partition.index)
            .collect()
    }

    #[test]
    fn a_partition_is_admitted_only_if_its_lookups_outweigh_its_changes() {
        assert_eq!(select_indexes(&[(0.5, 0, 1, false), (10.0, 0, 1, false), (10.0, 900_000, 1, false)]), [1]);
    }

    #[test]
    fn a_cached_partition_is_kept_below_the_admission_rate() {
        assert_eq!(select_indexes(&[(10.0, 700_000, 1, true), (10.0, 700_000, 1, false)]), [0]);
    }

    #[test]
    fn coverage_is_complete_while_it_pays_in_total() {
        let choose_next = |coverage: Coverage, bytes| coverage.choose_next([(90.0, 0.0), (10.0, bytes)].into_iter());
        assert_eq!(choose_next(Coverage::Selective, 200_000.0), Coverage::Complete);
        assert_eq!(choose_next(Coverage::Selective, 300_000.0), Coverage::Selective);
        assert_eq!(choose_next(Coverage::Complete, 300_000.0), Coverage::Complete);
        assert_eq!(choose_next(Coverage::Complete, 400_000.0), Coverage::Selective);
        assert!(Coverage::Selective.compute_gain(10.0, 0.0) < 1.0);
    }

    #[test]
    fn the_limits_exclude_the_lowest_gains() {
        assert_eq!(select_indexes(&[(900.0, 600_000, 1, false), (990.0, 600_000, 1, false)]), [1]);
        assert_eq!(select_indexes(&[(900.0, 0, 1001, true)]), []);
        let inputs: Vec<_> = (0..10).map(|index| (100.0 + f64::from(index), 0, 1000, false)).collect();
        assert_eq!(select_indexes(&inputs), [9, 8, 7, 6, 5, 4, 3, 2]);
    }
}
