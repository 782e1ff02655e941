//! The catalogs of the earlier timestamps that sessions have recently read.

use std::sync::Arc;

use quick_cache::sync::Cache;
use quick_cache::{OptionsBuilder, UnitWeighter};
use tidemark_catalog::Catalog;
use tidemark_repr::Timestamp;
use tidemark_repr::hash::RandomState;

/// A rewound catalog shares all unchanged objects with the current one.
const MAX_CATALOG_COUNT: usize = 32;

/// Saves undoing the later versions for each read. Plans also recognize a shared catalog by its address.
pub struct RewoundCatalogs(Cache<(u64, Timestamp, Timestamp), Arc<Catalog>, UnitWeighter, RandomState>);

impl Default for RewoundCatalogs {
    fn default() -> Self {
        // The default hasher depends on addresses and the default shard count on the cores, so no seed would repeat.
        let mut options = OptionsBuilder::new();
        options.shards(1).estimated_items_capacity(MAX_CATALOG_COUNT).weight_capacity(MAX_CATALOG_COUNT as u64);
        let options = options.build().expect("both capacities are set");
        Self(Cache::with_options(options, UnitWeighter, RandomState::default(), Default::default()))
    }
}

impl RewoundCatalogs {
    /// Returns the `committed` catalog [rewound](Catalog::rewind_to) to `timestamp`, or `None` if it has not changed since.
    pub fn rewind_catalog(&self, committed: &Catalog, timestamp: Timestamp) -> Option<Arc<Catalog>> {
        if timestamp >= committed.get_change_timestamp() {
            return None;
        }
        // A compaction keeps the version. Without the since, a cached catalog would still answer for evicted times.
        let key =
            (committed.get_version(), committed.get_history_since(), committed.find_equivalent_timestamp(timestamp));
        self.0.get(&key).or_else(|| {
            let catalog = Arc::new(committed.rewind_to(timestamp));
            self.0.insert(key, catalog.clone());
            Some(catalog)
        })
    }
}
