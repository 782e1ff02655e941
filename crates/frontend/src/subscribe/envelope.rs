//! The rows that a subscriber receives for the changes of one timestamp.

use std::collections::{BTreeMap, VecDeque};

use tidemark_repr::{Datum, Diff, Key, Row, RowBatch, RowPacker, RowRef, Timestamp};

use super::sequencer::Event;

/// Formats changes and progress markers as result rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Envelope {
    /// The number of columns of the subscribed relation.
    pub column_count: usize,
    /// With `ENVELOPE UPSERT`, the number of leading columns that form the key.
    pub upsert_key_count: Option<usize>,
    pub with_progress: bool,
    pub with_resume_token: bool,
}

impl Envelope {
    /// Appends the rows of `event`.
    pub fn push_rows(&self, event: &Event, packer: &mut RowPacker, output: &mut VecDeque<Row>) {
        match event {
            Event::Progress(timestamp, token) => {
                packer.extend([Datum::Int(*timestamp as i64), Datum::Bool(true)]);
                if self.with_resume_token {
                    packer.push(token.map(|token| token.to_string()).as_deref().map_or(Datum::Null, Datum::Text));
                }
                packer.extend(std::iter::repeat_n(Datum::Null, 1 + self.column_count));
                output.push_back(packer.finish());
            }
            Event::Changes(timestamp, changes) => self.push_changes(*timestamp, changes, packer, output),
        }
    }

    fn push_changes(
        &self,
        timestamp: Timestamp,
        changes: &RowBatch,
        packer: &mut RowPacker,
        output: &mut VecDeque<Row>,
    ) {
        let mut build_row = |change: Datum<'_>, row: &RowRef, null_count: usize| {
            packer.push(Datum::Int(timestamp as i64));
            packer.extend(self.with_progress.then_some(Datum::Bool(false)));
            packer.extend(self.with_resume_token.then_some(Datum::Null));
            packer.push(change);
            packer.push_row(row);
            packer.extend(std::iter::repeat_n(Datum::Null, null_count));
            packer.finish()
        };
        let Some(key_count) = self.upsert_key_count else {
            output.reserve(changes.len());
            output.extend(changes.iter().map(|(row, diff)| build_row(Datum::Int(diff), row, 0)));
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
            output.push_back(build_row(Datum::Text(state), row, null_count));
        }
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
        let envelope =
            Envelope { column_count: 2, upsert_key_count: Some(1), with_progress: false, with_resume_token: false };
        envelope.push_rows(&Event::Changes(7, changes.into_iter().collect()), &mut RowPacker::new(), &mut output);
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
