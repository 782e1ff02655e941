//! Recently used SQL strings, with their statements and plans.
//!
//! An entry weighs what parsing and compiling it have allocated. Its text says little about that, because a short
//! query can name a large view. Plans are added after the entry, so each one updates the weight.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use quick_cache::OptionsBuilder;
use tidemark_repr::SqlResult;
use tidemark_repr::memory::{MemoryClass, MemoryPart, run_within_memory};

use crate::statement::{Parsed, run_planning};

/// The memory of all entries. It holds about 500 plans of 36 joins each.
const CAPACITY_BYTES: u64 = 128 << 20;
/// An entry must fit in one shard, so this allows entries of nearly 16 MiB.
const SHARD_COUNT: usize = 8;
/// Sizes the cache's record of recently evicted keys.
const ESTIMATED_ENTRY_COUNT: usize = 4096;
/// The memory of an entry, and of each of its statements, that is allocated outside the measurements.
const OVERHEAD_BYTES: usize = 256;
/// A longer string is not cached.
pub const MAX_CACHED_TEXT_BYTES: usize = 16 << 10;

/// The statements of one SQL string.
pub type Script = Arc<[Arc<Parsed>]>;

type Entries = quick_cache::sync::Cache<Arc<str>, Entry, EntryWeighter, tidemark_repr::hash::RandomState>;

#[derive(Clone)]
struct Entry {
    script: Script,
    /// A copy of the account's total, because the weight of a cached value must not change.
    byte_count: usize,
}

#[derive(Clone)]
struct EntryWeighter;

impl quick_cache::Weighter<Arc<str>, Entry> for EntryWeighter {
    fn weight(&self, _text: &Arc<str>, entry: &Entry) -> u64 {
        entry.byte_count as u64
    }
}

/// The memory of one cached script.
pub struct ScriptAccount {
    entries: Weak<Entries>,
    text: Arc<str>,
    byte_count: Mutex<usize>,
}

impl ScriptAccount {
    /// Charges `new_bytes` instead of `old_bytes`, which may evict this script or others.
    pub fn replace_charge(self: &Arc<Self>, old_bytes: usize, new_bytes: usize) {
        let mut byte_count = self.byte_count.lock();
        *byte_count = *byte_count + new_bytes - old_bytes;
        let Some(entries) = self.entries.upgrade() else { return };
        let Some(Entry { script, .. }) = entries.peek(&self.text) else { return };
        // A session can keep an evicted script while the cache has another one for the same text.
        if script.first().and_then(|parsed| parsed.get_account()).is_some_and(|account| Arc::ptr_eq(account, self)) {
            entries.replace(self.text.clone(), Entry { script, byte_count: *byte_count }, true).ok();
        }
    }
}

/// A stream of strings that never repeat does not evict those that do.
pub struct StatementCache(Arc<Entries>);

impl Default for StatementCache {
    fn default() -> Self {
        let options = OptionsBuilder::new()
            .shards(SHARD_COUNT)
            .estimated_items_capacity(ESTIMATED_ENTRY_COUNT)
            .weight_capacity(MemoryPart::Plans.bound_bytes(CAPACITY_BYTES as usize) as u64)
            .build()
            .expect("both capacities are set");
        Self(Arc::new(Entries::with_options(options, EntryWeighter, Default::default(), Default::default())))
    }
}

impl StatementCache {
    /// Returns the statements of `text` if they are cached.
    pub fn find_script(&self, text: &str) -> Option<Script> {
        self.0.get(text).map(|entry| entry.script)
    }

    /// Returns the statements of `text`.
    pub fn parse_script(&self, text: &str) -> SqlResult<Script> {
        if let Some(script) = self.find_script(text) {
            return Ok(script);
        }
        let (statements, parsed_bytes) =
            run_planning(|| run_within_memory(MemoryClass::Serving, || tidemark_sql::parse(text)));
        let statements = statements??;
        let byte_count = text.len() + parsed_bytes + (1 + statements.len()) * OVERHEAD_BYTES;
        let account = (text.len() <= MAX_CACHED_TEXT_BYTES).then(|| {
            let entries = Arc::downgrade(&self.0);
            Arc::new(ScriptAccount { entries, text: text.into(), byte_count: Mutex::new(byte_count) })
        });
        let script: Script =
            statements.into_iter().map(|statement| Parsed::new(Arc::new(statement), account.clone())).collect();
        if let Some(account) = account {
            self.0.insert(account.text.clone(), Entry { script: script.clone(), byte_count });
        }
        Ok(script)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn charges_evict_unused_scripts_and_keep_a_repeated_one() {
        let cache = StatementCache::default();
        let repeated = cache.parse_script("SELECT 'repeated'").unwrap();
        for index in 0..2000 {
            let script = cache.parse_script(&format!("SELECT {index}")).unwrap();
            script[0].get_account().unwrap().replace_charge(0, 1 << 20);
            assert!(cache.0.weight() <= CAPACITY_BYTES);
            assert!(Arc::ptr_eq(&repeated, &cache.parse_script("SELECT 'repeated'").unwrap()));
        }
        assert!((64..=129).contains(&cache.0.len()), "{} entries", cache.0.len());
    }

    #[test]
    fn a_full_cache_admits_a_large_plan_that_repeats() {
        let cache = StatementCache::default();
        let compile_script = |text: &str| {
            let script = cache.parse_script(text).unwrap();
            script[0].get_account().unwrap().replace_charge(0, 2 << 20);
        };
        (0..500).for_each(|index| compile_script(&format!("SELECT {index}")));
        for _ in 0..3 {
            if cache.0.get("SELECT 'late'").is_none() {
                compile_script("SELECT 'late'");
            }
        }
        assert!(cache.0.contains_key("SELECT 'late'"));
    }
}
