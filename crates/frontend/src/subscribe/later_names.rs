//! The names that the relations of a subscription have got since its statement was bound.
//!
//! A client that reconnects uses such a name, and then follows a swap of it. One that stays connected cannot, because its
//! statement has the first name. It must end there, or its next resume would continue the rows of another relation.

use std::collections::BTreeMap;

use tidemark_catalog::{Catalog, CatalogReadSet, QualifiedName};
use tidemark_repr::{CollectionId, Timestamp};

/// A subscription ends at the rename that exceeds this number.
const MAX_NAME_COUNT: usize = 256;

/// For each later name and its relation, the time at which it got that name.
#[derive(Clone, Default)]
pub struct LaterNames(BTreeMap<(QualifiedName, CollectionId), Timestamp>);

impl LaterNames {
    /// Returns the names of the relations that `read_set` still has.
    pub fn restrict_to(&self, read_set: &CatalogReadSet) -> Self {
        let mut names = self.0.clone();
        names.retain(|(_, id), _| read_set.list_privileges().any(|(other, _)| other == *id));
        Self(names)
    }

    /// Records the renames in `latest` after `timestamp` of the relations that `read_set` names in `original`. Returns the
    /// first time after `timestamp` at which a rename gives one of those names to another relation.
    pub fn find_swap(
        &mut self,
        read_set: &CatalogReadSet,
        original: &Catalog,
        latest: &Catalog,
        timestamp: Timestamp,
    ) -> Option<Timestamp> {
        let ids = read_set.list_privileges().map(|(id, _)| id);
        if ids.clone().filter_map(|id| latest.get_item(id)).any(|item| item.renamed_at > timestamp) {
            for catalog in latest.list_catalogs_after(timestamp) {
                let versions = ids.clone().filter_map(|id| original.get_item(id).zip(catalog.get_item(id)));
                for (_, item) in versions.filter(|(first, item)| first.name != item.name) {
                    let renamed_at = self.0.entry((item.name.clone(), item.id)).or_insert(item.renamed_at);
                    *renamed_at = item.renamed_at.min(*renamed_at);
                }
            }
        }
        if self.0.is_empty() || self.0.len() > MAX_NAME_COUNT {
            return self.0.values().copied().max();
        }
        let find_time = |catalog: Catalog| {
            let swap_times = self.0.iter().filter_map(|((name, id), renamed_at)| {
                let other = catalog.find_item(&name.schema, &name.item).filter(|other| other.id != *id)?;
                (other.renamed_at > timestamp.max(*renamed_at)).then_some(other.renamed_at)
            });
            swap_times.min()
        };
        latest.list_catalogs_after(timestamp).filter_map(find_time).min()
    }
}
