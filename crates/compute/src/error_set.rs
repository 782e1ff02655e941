//! The errors of a partition as a set.
//!
//! A dataflow counts an error once for each failing row and each input that has it, which depends on how the view and its
//! inputs are split. A partition instead stores each error as often as its range has hashes. The sum over the partitions
//! of a view is then the same in every generation, so a stream can receive an error from one and its retraction from another.

use std::collections::BTreeMap;

use tidemark_repr::{Diff, HashRange, SqlError, UpdateBatch};

pub(crate) struct ErrorSet {
    /// `None` for a serving copy, each of whose partitions has the errors of the whole view already.
    range: Option<HashRange>,
    counts: BTreeMap<SqlError, Diff>,
}

impl ErrorSet {
    pub fn new(range: Option<HashRange>) -> Self {
        Self { range, counts: BTreeMap::new() }
    }

    /// Replaces the errors of `batch`, which must be consolidated, with the changes of the set.
    pub fn normalize_errors(&mut self, batch: &mut UpdateBatch) {
        let Some(range) = self.range else { return };
        batch.errors.retain_mut(|(error, diff)| {
            let old_count = self.counts.remove(error).unwrap_or(0);
            let new_count = old_count + *diff;
            self.counts.extend((new_count != 0).then(|| (error.clone(), new_count)));
            *diff = (Diff::from(new_count != 0) - Diff::from(old_count != 0)) * Diff::from(range.get_width());
            *diff != 0
        });
    }

    /// Returns one of the current errors.
    pub fn get_first_error(&self) -> Option<&SqlError> {
        self.counts.keys().next()
    }
}
