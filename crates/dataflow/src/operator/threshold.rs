//! Clamping of multiplicities, which implements `DISTINCT` and `EXCEPT ALL`.

use tidemark_expr::Mfp;
use tidemark_repr::work::charge_rows;
use tidemark_repr::{Diff, SqlResult};

use super::keyed::{KeyedOperator, Table};
use super::operands::Updates;
use crate::graph::{BATCH_ROWS, Output, RowEmitter};
use crate::state::{Group, GroupChange, Slot};

/// Clamps the total multiplicity of each set of SQL-equal rows to `0..=max_multiplicity`.
pub(crate) struct Threshold {
    arity: usize,
    max_multiplicity: Diff,
    changes: Vec<GroupChange>,
}

impl Threshold {
    pub fn new(arity: usize, max_multiplicity: Diff) -> Self {
        Self { arity, max_multiplicity, changes: Vec::new() }
    }
}

impl KeyedOperator for Threshold {
    type State = Group;
    type Cell = ();

    fn get_key_arity(&self) -> usize {
        self.arity
    }

    fn project_operands(&self, _: usize, input: Mfp) -> Mfp {
        input
    }

    fn apply_updates(&mut self, _: usize, updates: Updates, groups: &mut Table<Self>, _: &mut Output) -> SqlResult<()> {
        let lookups = groups.find_or_insert_keys(updates.columns, updates.diffs.len());
        groups.count_rows(&lookups, updates.diffs, &mut self.changes);
        Ok(())
    }

    fn flush_step(&mut self, groups: &mut Table<Self>, output: &mut Output) -> SqlResult<()> {
        let mut emitter = RowEmitter::default();
        for changes in std::mem::take(&mut self.changes).chunks(BATCH_ROWS) {
            charge_rows(changes.len() / 4);
            changes.iter().for_each(|change| groups.prefetch_entry(change.entry));
            for change in changes {
                let Slot { key, value: group } = groups.get_slot_mut(change.entry);
                let [previous_count, count] =
                    [change.previous_row_count, group.row_count].map(|count| count.clamp(0, self.max_multiplicity));
                if let Some(encodings) = &mut group.encodings {
                    let [previous, current] = encodings.replace_emitted(key, previous_count, count);
                    let mut updates =
                        Vec::from_iter(previous.into_iter().map(|(row, count)| (row, -count)).chain(current));
                    tidemark_repr::consolidate(&mut updates);
                    updates.iter().try_for_each(|(row, diff)| emitter.emit_row(row, *diff, output))?;
                } else if count != previous_count {
                    emitter.emit_row(key, count - previous_count, output)?;
                }
                if group.finish_step() {
                    groups.remove_entry(change.entry);
                }
            }
        }
        emitter.flush_rows(output)
    }
}
