//! Keeps the texts of views with [offsets](super::literal_offsets), because a dump reads all definitions once per view.
//!
//! The types of a view's literals change only with its plan, and so with its item. An entry is valid for one allocation of that.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, Weak};

use tidemark_catalog::Item;
use tidemark_repr::CollectionId;

/// The cache is cleared above this size, which exceeds the texts of thousands of views.
const MAX_BYTES: usize = 16 << 20;

static CACHE: Mutex<Cache> = Mutex::new(Cache { entries: BTreeMap::new(), byte_count: 0 });

struct Cache {
    /// By the identifier and the address of the item. The weak pointer keeps that address from other items.
    entries: BTreeMap<(CollectionId, usize), (Weak<Item>, String)>,
    byte_count: usize,
}

/// Returns the text of `view` with offsets. `rewrite_text` computes it, and its `None` is not cached.
pub(super) fn ensure_text(view: &Arc<Item>, rewrite_text: impl FnOnce() -> Option<String>) -> Option<String> {
    let (key, lock_cache) =
        ((view.id, Arc::as_ptr(view).addr()), || CACHE.lock().expect("no holder of the cache panics"));
    if let Some((_, text)) = lock_cache().entries.get(&key) {
        return Some(text.clone());
    }
    let text = rewrite_text()?;
    let (mut cache, byte_count) = (lock_cache(), size_of::<Item>() + text.len());
    if cache.byte_count + byte_count > MAX_BYTES {
        *cache = Cache { entries: BTreeMap::new(), byte_count: 0 };
    }
    cache.byte_count += byte_count;
    cache.entries.insert(key, (Arc::downgrade(view), text.clone()));
    Some(text)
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
        assert_eq!(ensure_text(&item, || None), None);
        assert_eq!(ensure_text(&item, || Some("first".into())).unwrap(), "first");
        assert_eq!(ensure_text(&item, || panic!("the text is computed again")).unwrap(), "first");
        // The catalog changes an item in this way, also if it has the only strong pointer.
        Arc::make_mut(&mut item).renamed_at = 2;
        assert_eq!(ensure_text(&item, || Some("second".into())).unwrap(), "second");
    }
}
