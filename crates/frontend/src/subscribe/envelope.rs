//! The rows that a subscriber receives for the changes of one timestamp.

use std::collections::{BTreeMap, VecDeque};

use tidemark_repr::{Datum, Diff, Key, Row, RowBatch, RowPacker, RowRef, Timestamp};

/// Formats changes and progress markers as result rows.
pub struct Envelope {
    with_progress: bool,
    /// The number of columns of the subscribed relation.
    column_count: usize,
    /// With `ENVELOPE UPSERT`, the number of leading columns that form the key.
    upsert_key_count: Option<usize>,
    packer: RowPacker,
}

impl Envelope {
    /// Creates the envelope of a relation with `column_count` columns.
    pub fn new(column_count: usize, upsert_key_count: Option<usize>, with_progress: bool) -> Self {
        Self { with_progress, column_count, upsert_key_count, packer: RowPacker::new() }
    }

    /// Returns whether progress markers become rows.
    pub fn has_progress(&self) -> bool {
        self.with_progress
    }

    /// Appends the row which says that all changes before `timestamp` have been delivered.
    pub fn push_progress(&mut self, timestamp: Timestamp, output: &mut VecDeque<Row>) {
        if self.with_progress {
            self.packer.extend([Datum::Int(timestamp as i64), Datum::Bool(true)]);
            self.packer.extend(std::iter::repeat_n(Datum::Null, 1 + self.column_count));
            output.push_back(self.packer.finish());
        }
    }

    /// Appends the rows for the consolidated `changes` at `timestamp`.
    pub fn push_changes(&mut self, timestamp: Timestamp, changes: &RowBatch, output: &mut VecDeque<Row>) {
        let Some(key_count) = self.upsert_key_count else {
            output.reserve(changes.len());
            output.extend(changes.iter().map(|(row, diff)| self.build_row(timestamp, Datum::Int(diff), row, 0)));
            return;
        };
        let mut changes_by_key: BTreeMap<Key, Vec<(&RowRef, Diff)>> = BTreeMap::new();
        for (row, diff) in changes {
            changes_by_key.entry(Key::pack(row.iter().take(key_count))).or_default().push((row, diff));
        }
        let value_count = self.column_count - key_count;
        for changes in changes_by_key.into_values() {
            let key = changes[0].0.split_at(key_count).0;
            let (state, row, null_count) = match changes[..] {
                [(row, 1)] | [(row, 1), (_, -1)] | [(_, -1), (row, 1)] => ("upsert", row, 0),
                [(_, -1)] => ("delete", key, value_count),
                _ => ("key_violation", key, value_count),
            };
            output.push_back(self.build_row(timestamp, Datum::Text(state), row, null_count));
        }
    }

    fn build_row(&mut self, timestamp: Timestamp, change: Datum<'_>, row: &RowRef, null_count: usize) -> Row {
        self.packer.push(Datum::Int(timestamp as i64));
        self.packer.extend(self.with_progress.then_some(Datum::Bool(false)));
        self.packer.push(change);
        self.packer.push_row(row);
        self.packer.extend(std::iter::repeat_n(Datum::Null, null_count));
        self.packer.finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn upsert_envelope_classifies_the_changes_of_each_key() {
        let changes =
            [(1, "new", 1), (2, "old", -1), (2, "new", 1), (3, "old", -1), (4, "a", 1), (4, "b", 1), (5, "a", 2)];
        let changes = changes.map(|(key, value, diff)| (Row::pack([Datum::Int(key), Datum::Text(value)]), diff));
        let mut output = VecDeque::new();
        Envelope::new(2, Some(1), false).push_changes(7, &changes.into_iter().collect(), &mut output);
        let expected = [
            ("upsert", 1, Datum::Text("new")),
            ("upsert", 2, Datum::Text("new")),
            ("delete", 3, Datum::Null),
            ("key_violation", 4, Datum::Null),
            ("key_violation", 5, Datum::Null),
        ];
        assert_eq!(
            output,
            expected.map(|(state, key, value)| Row::pack([Datum::Int(7), Datum::Text(state), Datum::Int(key), value]))
        );
    }
}
