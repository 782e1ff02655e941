//! The keys of deleted rows that files still have, and that no readable time sees.

use std::collections::BTreeMap;
use std::ops::Bound;

use tidemark_repr::Key;

use crate::version::Sequence;

/// A lookup searches each generation.
const MAX_GENERATION_COUNT: usize = 4;

/// The deletions between two flushes, which are freed together.
#[derive(Default)]
pub(super) struct Generation {
    deletions: BTreeMap<Key, Sequence>,
    last_deletion: Sequence,
}

#[derive(Default)]
pub(super) struct DeletedKeys(Vec<Generation>);

impl DeletedKeys {
    pub fn start_generation(&mut self) {
        if self.0.len() < MAX_GENERATION_COUNT && self.0.last().is_none_or(|last| !last.deletions.is_empty()) {
            self.0.push(Generation::default());
        }
    }

    pub fn insert_key(&mut self, key: Key, deletion: Sequence) {
        if self.0.is_empty() {
            self.start_generation();
        }
        let generation = self.0.last_mut().expect("there is a generation");
        generation.deletions.insert(key, deletion);
        generation.last_deletion = generation.last_deletion.max(deletion);
    }

    fn iter_generations(&self, horizon: Sequence) -> impl Iterator<Item = &BTreeMap<Key, Sequence>> {
        let generations = self.0.iter().filter(move |generation| generation.last_deletion >= horizon);
        generations.map(|generation| &generation.deletions)
    }

    pub fn has_deletion_since(&self, key: &[u8], horizon: Sequence) -> bool {
        self.iter_generations(horizon).any(|deletions| deletions.get(key).is_some_and(|deletion| *deletion >= horizon))
    }

    /// Returns an upper bound on the number of deletions since `horizon`.
    pub fn count_keys_since(&self, horizon: Sequence) -> usize {
        self.iter_generations(horizon).map(BTreeMap::len).sum()
    }

    /// Returns the first `limit` keys above `after` that were deleted since `horizon`.
    pub fn list_keys_since(&self, horizon: Sequence, after: &[u8], limit: usize) -> Vec<Key> {
        let mut keys = Vec::new();
        for deletions in self.iter_generations(horizon) {
            let later = deletions.range::<[u8], _>((Bound::Excluded(after), Bound::Unbounded));
            keys.extend(later.filter(|(_, deletion)| **deletion >= horizon).take(limit).map(|(key, _)| key.clone()));
        }
        keys.sort();
        keys.truncate(limit);
        keys
    }

    /// Removes the generations that have only deletions before `horizon`.
    pub fn remove_keys_before(&mut self, horizon: Sequence) -> Vec<Generation> {
        let is_expired = |generation: &mut Generation| (1..horizon).contains(&generation.last_deletion);
        self.0.extract_if(.., is_expired).collect()
    }
}
