//! The state of `ENVELOPE UPSERT` for a key that is not known to be unique.
//!
//! The changes of one timestamp do not show how many rows such a key has. The state replaces them with changes
//! that do, so the [envelope](super::envelope) and its shared encodings need no state.

use std::collections::BTreeMap;

use tidemark_repr::{Diff, Key, Row, RowBatch, RowBatchBuilder, SqlError, SqlResult};

use super::multiset::Multiset;

/// The envelope reports any key that gains two rows at once as a violation.
const VIOLATION_DIFF: Diff = 2;

/// The current result of a subscription, ordered by key.
pub struct UpsertState {
    /// The number of leading columns that form the key.
    key_count: usize,
    rows: Multiset<(Key, Row)>,
}

impl UpsertState {
    pub fn new(key_count: usize) -> Self {
        Self { key_count, rows: Multiset::default() }
    }

    /// Applies the consolidated `changes` of one timestamp, and returns one change for each of their keys: a
    /// retraction if the key has no row now, an insertion of its only row, or else [`VIOLATION_DIFF`].
    pub fn apply_changes(&mut self, changes: &RowBatch) -> SqlResult<RowBatch> {
        let mut changed_keys = BTreeMap::new();
        for (row, diff) in changes {
            let key = Key::pack(row.iter().take(self.key_count));
            let count = self.rows.update_count((key.clone(), row.to_row()), diff);
            if count < 0 {
                return Err(SqlError::internal(format!("a row of the subscription has the multiplicity {count}")));
            }
            changed_keys.insert(key, row);
        }
        let mut output = RowBatchBuilder::new();
        for (key, changed_row) in changed_keys {
            let later_rows = self.rows.get_counts().range((key.clone(), Row::EMPTY)..);
            let mut rows = later_rows.take_while(|((row_key, _), _)| *row_key == key);
            match (rows.next(), rows.next()) {
                (None, _) => output.push(changed_row, -1),
                (Some(((_, row), 1)), None) => output.push(row, 1),
                _ => output.push(changed_row, VIOLATION_DIFF),
            }
        }
        Ok(output.finish())
    }

    pub fn get_byte_size(&self) -> usize {
        self.rows.get_byte_size()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use tidemark_repr::Datum;

    use super::*;

    fn pack_row((key, value): (i64, i64)) -> Row {
        Row::pack([Datum::Int(key), Datum::Int(value)])
    }

    fn list_rows(result: &[(i64, i64)], key: i64) -> Vec<Row> {
        let mut rows: Vec<Row> = result.iter().copied().filter(|row| row.0 == key).map(pack_row).collect();
        rows.sort();
        rows
    }

    proptest! {
        #[test]
        fn describes_the_rows_of_exactly_the_changed_keys(
            results in prop::collection::vec(prop::collection::vec((0..3i64, 0..3i64), 0..6), 0..20),
        ) {
            let (mut state, mut previous) = (UpsertState::new(1), Vec::new());
            for result in results.into_iter().chain([Vec::new()]) {
                let retractions = previous.iter().map(|row| (pack_row(*row), -1));
                let changes: RowBatch = retractions.chain(result.iter().map(|row| (pack_row(*row), 1))).collect();
                let output = state.apply_changes(&changes.consolidate()).unwrap();
                let changed_keys = Vec::from_iter((0..3).filter(|key| list_rows(&previous, *key) != list_rows(&result, *key)));
                prop_assert_eq!(output.len(), changed_keys.len());
                for ((row, diff), key) in output.iter().zip(changed_keys) {
                    prop_assert_eq!(row.get_datum(0), Datum::Int(key));
                    match &list_rows(&result, key)[..] {
                        [] => prop_assert_eq!(diff, -1),
                        [only_row] => prop_assert_eq!((row, diff), (&**only_row, 1)),
                        _ => prop_assert_eq!(diff, VIOLATION_DIFF),
                    }
                }
                previous = result;
            }
            prop_assert_eq!(state.get_byte_size(), 0);
        }
    }
}
