//! Keeps the [queries of views](DumpedQuery) for dumps, because a dump reads all definitions once per view.
//!
//! The types of a view's literals and results change only with its plan, and so with its item. An entry is valid for one allocation of that.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, Weak};

use tidemark_catalog::Item;
use tidemark_repr::CollectionId;

use super::dumped_query::DumpedQuery;

/// The cache is cleared above this size, which exceeds the texts of thousands of views.
const MAX_BYTES: usize = 16 << 20;

static CACHE: Mutex<Cache> = Mutex::new(Cache { entries: BTreeMap::new(), byte_count: 0 });

struct Cache {
    /// By the identifier and the address of the item. The weak pointer keeps that address from other items.
    entries: BTreeMap<(CollectionId, usize), (Weak<Item>, DumpedQuery)>,
    byte_count: usize,
}

/// Returns the query of `view`. `build_query` computes it, and its `None` is not cached.
pub(super) fn ensure_query(view: &Arc<Item>, build_query: impl FnOnce() -> Option<DumpedQuery>) -> Option<DumpedQuery> {
    let (key, lock_cache) =
        ((view.id, Arc::as_ptr(view).addr()), || CACHE.lock().expect("no holder of the cache panics"));
    if let Some((_, query)) = lock_cache().entries.get(&key) {
        return Some(query.clone());
    }
    let query = build_query()?;
    let (mut cache, byte_count) = (lock_cache(), size_of::<Item>() + query.text.len() + query.select_list.len());
    if cache.byte_count + byte_count > MAX_BYTES {
        *cache = Cache { entries: BTreeMap::new(), byte_count: 0 };
    }
    cache.byte_count += byte_count;
    cache.entries.insert(key, (Arc::downgrade(view), query.clone()));
    Some(query)
}

#[cfg(test)]
mod tests {
    use tidemark_catalog::{Catalog, QualifiedName, build_source_table};

    use super::*;

    #[test]
    fn a_text_is_computed_once_for_each_version_of_an_item() {
        let (mut catalog, name) = (Catalog::default(), QualifiedName { schema: "public".into(), item: "docks".into() });
        catalog.apply(&build_source_table(&name, "postgres", Vec::new(), Vec::new()).unwrap(), 1).unwrap();
        let mut item = Arc::new(Item::clone(catalog.find_item("public", "docks").unwrap()));
        let build_query = |text: &str| Some(DumpedQuery { text: text.to_owned(), select_list: "*".to_owned() });
        assert_eq!(ensure_query(&item, || None), None);
        assert_eq!(ensure_query(&item, || build_query("first")).unwrap().text, "first");
        assert_eq!(ensure_query(&item, || panic!("the text is computed again")).unwrap().text, "first");
        // The catalog changes an item in this way, also if it has the only strong pointer.
        Arc::make_mut(&mut item).renamed_at = 2;
        assert_eq!(ensure_query(&item, || build_query("second")).unwrap().text, "second");
    }
}
