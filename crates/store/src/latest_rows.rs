//! Reads and writes for the writer of a table. They include the changes at times that are not complete yet.

use tidemark_repr::work::{charge_rows, run_blocking};
use tidemark_repr::{Key, Row, RowRef, Timestamp};

use crate::Partition;
use crate::selection::extract_key;

/// The rows in memory that [`Partition::delete_all_rows`] deletes at once.
const DELETED_ROW_COUNT: usize = 8192;

impl Partition {
    /// Returns the latest row with the primary key `key`, or `None` after a [failure](Partition::get_failure).
    pub fn get_latest_row(&self, key: &Key) -> Option<Row> {
        let state = self.state.read();
        let table = &state.table;
        let Some(base) = table.get_cold_base().filter(|base| table.needs_file_lookup(base, key)).cloned() else {
            return Some(table.rows.find_by_key(table.rows.key.hash_bytes(key), key)?.1.get_present_row()?.to_row());
        };
        drop(state);
        let mut finder = crate::run::RowFinder::new(&base.runs);
        let result = run_blocking(|| Ok(finder.find_row(key)?.map(|(_, row)| row.to_row())));
        result.map_err(|error| self.record_failure(&error)).ok()?
    }

    /// Deletes all rows at `timestamp`, as [`Partition::delete_in_bulk`] would.
    pub fn delete_all_rows(&self, timestamp: Timestamp) {
        let get_key = |row: &RowRef| extract_key(row, self.get_key_columns());
        let delete_keys = |keys: Vec<Key>| {
            charge_rows(keys.len());
            self.delete_in_bulk(timestamp, &keys);
        };
        let _residency = self.residency.clone();
        let mut loader = self.create_row_loader();
        while let Some(Ok(Some(rows))) = loader.as_mut().map(|loader| run_blocking(|| loader.read_rows(self))) {
            delete_keys(rows.iter().map(|(row, _)| get_key(row)).collect());
        }
        let mut next_slot = Some(0);
        while let Some(start) = next_slot {
            let (state, mut keys, mut limit) = (self.state.read(), Vec::new(), DELETED_ROW_COUNT);
            let rows = &state.table.rows;
            next_slot = rows.get_slots().visit_slots(start, u64::MAX, &mut limit, |address| {
                keys.extend(rows.get_version(address).get_present_row().map(get_key));
            });
            drop(state);
            delete_keys(keys);
        }
    }
}
