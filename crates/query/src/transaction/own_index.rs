//! A secondary index of a transaction's own rows, so that a lookup does not cost as much as all earlier writes.

use std::collections::BTreeSet;
use std::ops::Bound;

use tidemark_repr::{Key, RowRef};
use tidemark_store::Selection;

/// The values of some columns in every written version of a row, each with the primary key.
#[derive(Default)]
pub(super) struct OwnIndex(BTreeSet<(Key, Key)>);

fn get_bound_key(bound: &Bound<Key>) -> Key {
    match bound {
        Bound::Included(key) | Bound::Excluded(key) => key.clone(),
        Bound::Unbounded => Key::EMPTY,
    }
}

impl OwnIndex {
    pub(super) fn insert_row(&mut self, row: &RowRef, columns: &[usize], primary_key: Key) {
        self.0.insert((Key::from_columns(row, columns), primary_key));
    }

    /// Adds to `primary_keys` a superset of those whose rows are in `selection`, which has the columns of this index.
    pub(super) fn collect_primary_keys<'a>(&'a self, selection: &Selection, primary_keys: &mut BTreeSet<&'a Key>) {
        // A bound can be a prefix of the entries that it stands for.
        let mut add_range = |lower: Key, upper: &Key| {
            let entries = self.0.range((lower, Key::EMPTY)..);
            let entries = entries.take_while(|(key, _)| key <= upper || key.as_bytes().starts_with(upper.as_bytes()));
            primary_keys.extend(entries.map(|(_, primary_key)| primary_key));
        };
        match selection {
            Selection::Keys { keys, .. } => keys.iter().for_each(|key| add_range(key.clone(), key)),
            Selection::Range(range) => add_range(get_bound_key(&range.lower), &get_bound_key(&range.upper)),
            Selection::All => add_range(Key::EMPTY, &Key::EMPTY),
        }
    }
}
