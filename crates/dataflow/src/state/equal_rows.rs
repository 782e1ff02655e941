//! A multiset of rows that are equal in SQL but may differ in their bytes, such as `1.0` and `1.00`.
//!
//! The row that represents a group must depend only on the group's current rows. If it depended on
//! arrival order, two replicas of a view would emit different updates.

use std::collections::BTreeMap;

use tidemark_repr::{Diff, Row, RowRef};

/// The representations of one key with their multiplicities. Almost always there is only one.
#[derive(Clone, Default)]
pub(crate) struct EqualRows {
    first: Row,
    first_count: Diff,
    /// Never empty, and without `first`. Boxed to keep the common case small.
    #[allow(clippy::box_collection)]
    others: Option<Box<BTreeMap<Row, Diff>>>,
}

impl EqualRows {
    /// Returns whether every multiplicity is zero.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.first_count == 0 && self.others.is_none()
    }

    /// Adds `diff` to the multiplicity of `row`.
    #[inline]
    pub fn update_row(&mut self, row: &RowRef, diff: Diff) {
        if *self.first == *row {
            self.first_count += diff;
        } else if self.is_empty() {
            (self.first, self.first_count) = (row.to_row(), diff);
        } else {
            self.update_other_row(row, diff);
        }
    }

    /// Adds `diff` to the only representation that the key can have, which was added before.
    #[inline]
    pub fn update_only_row(&mut self, diff: Diff) {
        self.first_count += diff;
    }

    #[cold]
    fn update_other_row(&mut self, row: &RowRef, diff: Diff) {
        let others = self.others.get_or_insert_default();
        let count = others.entry(row.to_row()).or_default();
        *count += diff;
        if *count == 0 {
            others.remove(row);
        }
        if others.is_empty() {
            self.others = None;
        }
    }

    /// Returns the only representation and its multiplicity, which may be zero or negative.
    #[inline]
    pub fn get_single_row(&self) -> Option<(&RowRef, Diff)> {
        (self.others.is_none()).then_some((&self.first, self.first_count))
    }

    /// Returns the smallest representation with a positive multiplicity, if the total is positive.
    #[inline]
    pub fn get_representative(&self) -> Option<&RowRef> {
        match self.get_single_row() {
            Some((row, count)) => (count > 0).then_some(row),
            None => self.select_rows(1).first().map(|(row, _)| *row),
        }
    }

    /// Returns the smallest representations with positive multiplicities. Their multiplicities sum
    /// to the smaller of `limit` and the total.
    pub fn select_rows(&self, limit: Diff) -> Vec<(&RowRef, Diff)> {
        let others = self.others.iter().flat_map(|others| others.iter());
        let mut rows: Vec<(&RowRef, Diff)> =
            others.map(|(row, count)| (&**row, *count)).chain([(&*self.first, self.first_count)]).collect();
        rows.sort_unstable();
        let mut remaining_count = limit.min(rows.iter().map(|(_, count)| count).sum());
        rows.retain_mut(|(_, count)| {
            *count = remaining_count.min(*count).max(0);
            remaining_count -= *count;
            *count > 0
        });
        rows
    }
}
