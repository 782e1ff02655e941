//! The catalogs of the earlier timestamps that sessions have recently read.

use std::sync::Arc;

use quick_cache::sync::Cache;
use tidemark_catalog::Catalog;
use tidemark_repr::Timestamp;

/// A rewound catalog shares all unchanged objects with the current one.
const MAX_CATALOG_COUNT: usize = 32;

/// Saves undoing the later versions for each read. Plans also recognize a shared catalog by its address.
pub struct RewoundCatalogs(Cache<(u64, Timestamp), Arc<Catalog>>);

impl Default for RewoundCatalogs {
    fn default() -> Self {
        Self(Cache::new(MAX_CATALOG_COUNT))
    }
}

impl RewoundCatalogs {
    /// Returns the `committed` catalog [rewound](Catalog::rewind_to) to `timestamp`, or `None` if it has not changed since.
    pub fn rewind_catalog(&self, committed: &Catalog, timestamp: Timestamp) -> Option<Arc<Catalog>> {
        if timestamp >= committed.get_change_timestamp() {
            return None;
        }
        let key = (committed.get_version(), committed.find_equivalent_timestamp(timestamp));
        self.0.get(&key).or_else(|| {
            let catalog = Arc::new(committed.rewind_to(timestamp));
            self.0.insert(key, catalog.clone());
            Some(catalog)
        })
    }
}
