//! Reads for the writer of a table. They include the changes at times that are not complete yet.

use tidemark_repr::{Key, Row};

use crate::Partition;

impl Partition {
    /// Returns the latest row with the primary key `key`.
    pub fn get_latest_row(&self, key: &Key) -> Option<Row> {
        let rows = &self.state.read().table.rows;
        Some(rows.find_by_key(rows.key.hash_bytes(key), key)?.1.get_present_row()?.to_row())
    }

    /// Returns the primary keys of up to `limit` of the latest rows, and the `cursor` of the next call unless those were the last.
    /// The first cursor is 0. Rows may be deleted between the calls. It stops early once the rows have `limit_bytes`.
    pub fn list_latest_keys(&self, cursor: u32, limit: usize, limit_bytes: usize) -> (Vec<Key>, Option<u32>) {
        let (rows, mut keys) = (&self.state.read().table.rows, Vec::new());
        let (mut cursor, mut byte_count) = (Some(cursor), 0);
        while let Some(start) = cursor.filter(|_| keys.len() < limit && byte_count < limit_bytes) {
            cursor = rows.get_slots().visit_slots(start, u64::MAX, &mut 1, |address| {
                if let Some(row) = rows.get_version(address).get_present_row() {
                    byte_count += row.as_bytes().len();
                    keys.push(Key::from_columns(row, self.get_key_columns()));
                }
            });
        }
        (keys, cursor)
    }
}
