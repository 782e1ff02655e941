//! Clamping of multiplicities, which implements `DISTINCT` and `EXCEPT ALL`.

use tidemark_repr::{Diff, KeyPacker, SqlResult};

use super::RETAINED_LIST_CAPACITY;
use super::keyed::{KeyedOperator, Update};
use crate::graph::Output;
use crate::state::{EqualRows, KeyTable, SlotIndex};

#[derive(Default)]
pub(crate) struct Group {
    rows: EqualRows,
    is_changed: bool,
}

/// Clamps the total multiplicity of each set of SQL-equal rows to `0..=max_multiplicity`.
pub(crate) struct Threshold {
    max_multiplicity: Diff,
    /// The changed groups, with their rows at the start of the step.
    changed_groups: Vec<(SlotIndex, EqualRows)>,
}

impl Threshold {
    pub fn new(max_multiplicity: Diff) -> Self {
        Self { max_multiplicity, changed_groups: Vec::new() }
    }
}

fn emit_difference(previous: &EqualRows, current: &EqualRows, limit: Diff, output: &mut Output) -> SqlResult<()> {
    if let (Some((previous_row, previous_count)), Some((row, count))) =
        (previous.get_single_row(), current.get_single_row())
        && (previous_count == 0 || previous_row == row)
    {
        return match count.clamp(0, limit) - previous_count.clamp(0, limit) {
            0 => Ok(()),
            diff => output.emit_row(row, diff),
        };
    }
    let mut changes = current.select_rows(limit);
    changes.extend((previous.select_rows(limit).into_iter()).map(|(row, count)| (row, -count)));
    tidemark_repr::consolidate(&mut changes);
    (changes.into_iter()).try_for_each(|(row, diff)| output.emit_row(row, diff))
}

impl KeyedOperator for Threshold {
    type State = Group;

    fn encode_key(&mut self, update: Update, key: &mut KeyPacker, _: &mut Output) -> SqlResult<bool> {
        key.pack(update.row);
        Ok(true)
    }

    fn apply_update(
        &mut self,
        update: Update,
        groups: &mut KeyTable<Self::State>,
        slot_index: SlotIndex,
        _: &mut Output,
    ) -> SqlResult<()> {
        let group = groups.get_value(slot_index);
        if !group.is_changed {
            group.is_changed = true;
            self.changed_groups.push((slot_index, group.rows.clone()));
        }
        group.rows.update_row(update.row, update.diff);
        Ok(())
    }

    fn flush_step(&mut self, groups: &mut KeyTable<Self::State>, output: &mut Output) -> SqlResult<()> {
        for (slot_index, previous) in self.changed_groups.drain(..) {
            let group = groups.get_value(slot_index);
            group.is_changed = false;
            emit_difference(&previous, &group.rows, self.max_multiplicity, output)?;
            if group.rows.is_empty() {
                groups.remove_entry(slot_index);
            }
        }
        self.changed_groups.shrink_to(RETAINED_LIST_CAPACITY);
        Ok(())
    }
}
