//! A multiset of rows that are equal in SQL but may differ in their bytes, such as `1.0` and `1.00`.
//!
//! The row that represents a group must depend only on the group's current rows. If it depended on
//! arrival order, two replicas of a view would emit different updates.

use std::collections::BTreeMap;

use smallvec::SmallVec;
use tidemark_repr::{Diff, Row, RowRef};

/// Representations with positive multiplicities, in byte order.
pub(crate) type SelectedRows = SmallVec<[(Row, Diff); 1]>;

/// The representations of a key that has had several.
pub(crate) struct EqualRows {
    /// No multiplicity is zero.
    multiplicities: BTreeMap<Row, Diff>,
    /// The representations in the output at the start of the step, unless all had the encoding of the slot's key.
    emitted: Option<SelectedRows>,
}

impl EqualRows {
    /// Creates a multiset with `multiplicity` copies of `row`.
    pub fn new(row: &Row, multiplicity: Diff) -> Self {
        Self {
            multiplicities: (multiplicity != 0).then(|| (row.clone(), multiplicity)).into_iter().collect(),
            emitted: None,
        }
    }

    /// Returns whether every multiplicity is zero.
    pub fn is_empty(&self) -> bool {
        self.multiplicities.is_empty()
    }

    /// Adds `diff`, which is not zero, to the multiplicity of `row`.
    pub fn update_row(&mut self, row: &RowRef, diff: Diff) {
        let row = row.to_row();
        match self.multiplicities.get_mut(&row) {
            Some(multiplicity) if *multiplicity == -diff => _ = self.multiplicities.remove(&row),
            Some(multiplicity) => *multiplicity += diff,
            None => _ = self.multiplicities.insert(row, diff),
        }
    }

    /// Selects the `row_count` smallest rows for the output, which the total multiplicity must reach. Returns the previous
    /// selection and the new one. Before the first call, the output had `previous_count` copies of `first_key`.
    pub fn replace_emitted(&mut self, first_key: &Row, previous_count: Diff, mut row_count: Diff) -> [SelectedRows; 2] {
        let present = self.multiplicities.iter().filter(|(_, multiplicity)| **multiplicity > 0);
        let selected = SelectedRows::from_iter(present.map_while(|(row, multiplicity)| {
            let copy_count = row_count.min(*multiplicity);
            row_count -= copy_count;
            (copy_count > 0).then(|| (row.clone(), copy_count))
        }));
        let list_first_key = || (previous_count > 0).then(|| (first_key.clone(), previous_count)).into_iter().collect();
        [self.emitted.replace(selected.clone()).unwrap_or_else(list_first_key), selected]
    }
}
