//! Turns the old and the new rows of some changed groups into updates.

use std::collections::BTreeMap;

use tidemark_columnar::{Column, ColumnBatch, Selection};
use tidemark_repr::limits::{MAX_ROW_BYTES, check_size};
use tidemark_repr::{Row, RowPacker, SqlError, SqlResult};

use super::results::Values;
use crate::graph::Output;
use crate::state::{Group, Slot};

/// The rows that some groups had at the start of the step, and those that they have now.
pub(super) struct GroupRows {
    /// For each group, the indexes in `keys` of its old and its new row, if it has them.
    key_indexes: Vec<[Option<u32>; 2]>,
    keys: Vec<Row>,
    previous_count: u32,
    /// The results of the aggregates: `previous_count` old rows, followed by the new ones.
    columns: Vec<Column>,
    /// The first error of each of those rows that has one.
    errors: BTreeMap<u32, SqlError>,
}

impl GroupRows {
    pub fn with_capacity(group_count: usize) -> Self {
        let (key_indexes, keys) = (Vec::with_capacity(group_count), Vec::with_capacity(group_count));
        Self { key_indexes, keys, previous_count: 0, columns: Vec::new(), errors: BTreeMap::new() }
    }

    pub fn get_group_count(&self) -> usize {
        self.key_indexes.len()
    }

    /// Adds the group in `slot`, and returns the size of its key. `presence` says whether it was and is in the output.
    #[inline(always)]
    pub fn push_group(&mut self, Slot { key, value: group }: &mut Slot<Group>, presence: [bool; 2]) -> usize {
        let mut push_key = |key: Row| {
            self.keys.push(key);
            self.keys.len() as u32 - 1
        };
        self.key_indexes.push(if let Some(encodings) = &mut group.encodings {
            let keys = encodings.replace_emitted(key, presence[0].into(), presence[1].into());
            keys.map(|mut keys| keys.pop().map(|(key, _)| push_key(key)))
        } else {
            let key_index = push_key(key.clone());
            [presence[0].then_some(key_index), presence[1].then_some(key_index)]
        });
        self.previous_count += u32::from(presence[0]);
        key.get_heap_size()
    }

    pub fn push_column(&mut self, Values { column, errors }: Values) {
        self.columns.push(column);
        for (row, error) in errors {
            self.errors.entry(row as u32).or_insert(error);
        }
    }

    /// Lists the old and the new row of each group, as its indexes in the keys and in the columns.
    #[inline(always)]
    fn list_rows(&self) -> impl Iterator<Item = [Option<(u32, u32)>; 2]> {
        let (mut previous_rows, mut current_rows) = (0.., self.previous_count..);
        self.key_indexes.iter().map(move |[previous, current]| {
            [
                previous.and_then(|key| Some((key, previous_rows.next()?))),
                current.and_then(|key| Some((key, current_rows.next()?))),
            ]
        })
    }

    /// Emits the retraction and then the insertion of each group whose row has changed.
    pub fn emit_changes(mut self, key_arity: usize, output: &mut Output) -> SqlResult<()> {
        let mut cursors = Vec::from_iter(self.keys.iter().map(|key| key.iter()));
        let mut columns = Vec::with_capacity(key_arity + self.columns.len());
        columns.extend((0..key_arity).map(|_| Column::decode_values(&mut cursors)));
        if columns.iter().chain(&self.columns).map(Column::get_encoded_size).sum::<usize>() > MAX_ROW_BYTES / 2 {
            self.check_row_sizes();
        }
        let capacity = 2 * self.get_group_count();
        let ([mut keys, mut rows], mut diffs) =
            ([(); 2].map(|()| Vec::with_capacity(capacity)), Vec::with_capacity(capacity));
        for [previous, current] in self.list_rows() {
            if previous.zip(current).is_some_and(|(previous, current)| self.are_rows_identical(previous, current)) {
                continue;
            }
            for (indexes, diff) in [(previous, -1), (current, 1)] {
                let Some((key, row)) = indexes else { continue };
                if let Some(error) = self.errors.get(&row) {
                    output.emit_error(error.clone(), diff)?;
                } else {
                    keys.push(key);
                    rows.push(row);
                    diffs.push(diff);
                }
            }
        }
        columns.iter_mut().for_each(|column| *column = column.gather_rows(Selection::Indexes(&keys)));
        columns.extend(self.columns.into_iter().map(|column| column.gather_rows(Selection::Indexes(&rows))));
        output.emit_batch(&ColumnBatch::from_columns(columns, diffs))
    }

    #[inline(always)]
    fn are_rows_identical(&self, (left_key, left): (u32, u32), (right_key, right): (u32, u32)) -> bool {
        // A count often comes first and stays the same, and the branch on that is mispredicted.
        self.columns.iter().rev().all(|column| column.are_values_identical(left as usize, right as usize))
            && self.keys[left_key as usize] == self.keys[right_key as usize]
            && self.errors.get(&left) == self.errors.get(&right)
    }

    #[cold]
    fn check_row_sizes(&mut self) {
        let mut packer = RowPacker::new();
        for (key, row) in Vec::from_iter(self.list_rows().flatten().flatten()) {
            let measure_value = |column: &Column| {
                packer.clear();
                column.write_value(row as usize, &mut packer);
                packer.as_row().as_bytes().len()
            };
            let byte_count =
                self.keys[key as usize].as_bytes().len() + self.columns.iter().map(measure_value).sum::<usize>();
            if let Err(error) = check_size("row", byte_count, MAX_ROW_BYTES) {
                self.errors.entry(row).or_insert(error);
            }
        }
    }
}
