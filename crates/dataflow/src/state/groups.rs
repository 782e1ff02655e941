//! The row counts and the keys of groups, and the list of those that a step has changed.

use tidemark_repr::{Diff, RowRef};

use super::{EntryId, EqualRows, KeyTable, Lookups, Slot};

/// The input rows that share a key.
#[derive(Default)]
pub(crate) struct Group {
    /// It is negative while a retraction precedes its insertion, and in the input of `EXCEPT`.
    pub row_count: Diff,
    /// Whether the group has a [`GroupChange`] in this step.
    is_changed: bool,
    /// `None` if all rows have the encoding of the slot's key.
    pub encodings: Option<Box<EqualRows>>,
}

impl Group {
    /// Ends the step of a changed group, and returns whether it is empty.
    #[inline(always)]
    pub fn finish_step(&mut self) -> bool {
        self.is_changed = false;
        self.row_count == 0 && self.encodings.as_deref().is_none_or(EqualRows::is_empty)
    }
}

/// A group that has received updates in this step.
#[derive(Clone, Copy)]
pub(crate) struct GroupChange {
    pub entry: EntryId,
    pub previous_row_count: Diff,
}

impl<C: Clone> KeyTable<Group, C> {
    /// Adds `diffs` to the groups of `lookups`, and appends those that change for the first time to `changes`.
    pub fn count_rows(&mut self, lookups: &Lookups, diffs: &[Diff], changes: &mut Vec<GroupChange>) {
        changes.reserve(diffs.len());
        for (row, (&entry, &diff)) in lookups.entries.iter().zip(diffs).enumerate() {
            let slot = self.get_slot_mut(entry);
            if !std::mem::replace(&mut slot.value.is_changed, true) {
                changes.push(GroupChange { entry, previous_row_count: slot.value.row_count });
            }
            if lookups.has_other_encodings || slot.value.encodings.is_some() {
                count_encoding(slot, lookups.keys.get_row(row), diff);
            }
            slot.value.row_count += diff;
        }
    }
}

#[inline(never)]
fn count_encoding(Slot { key: first_key, value: group }: &mut Slot<Group>, key: &RowRef, diff: Diff) {
    if group.encodings.is_some() || **first_key != *key {
        group
            .encodings
            .get_or_insert_with(|| Box::new(EqualRows::new(first_key, group.row_count)))
            .update_row(key, diff);
    }
}
