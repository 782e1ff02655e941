//! Prefetching for lookups in many partitions.
//!
//! One lookup misses the processor's cache at the partition, at its index and at the row, and each address depends on the
//! previous load. Taking each step for all partitions before the next lets their misses overlap.

use smallvec::SmallVec;
use tidemark_repr::prefetch_whole_value;

use crate::{Partition, Selection};

/// Starts loading the row of the first key of each of `lookups` that is by primary key. It waits for no lock.
pub fn prefetch_lookups<'a>(lookups: impl Iterator<Item = (&'a Partition, &'a Selection)> + Clone) {
    lookups.clone().for_each(|(partition, _)| prefetch_whole_value(partition));
    let prefetch_group = |(partition, selection): (&'a Partition, &Selection)| {
        let Selection::Keys { columns, keys } = selection else { return None };
        let key = keys.first().filter(|_| columns.iter().eq(partition.get_key_columns()))?;
        let rows = &partition.state.try_read()?.table.rows;
        let hash = rows.key.hash_bytes(key);
        rows.prefetch_group(hash);
        Some((partition, hash))
    };
    for (partition, hash) in lookups.filter_map(prefetch_group).collect::<SmallVec<[_; 32]>>() {
        partition.state.try_read().inspect(|state| state.table.rows.prefetch_candidate(hash));
    }
}
