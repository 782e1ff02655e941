//! The symmetric hash join, for every join kind.
//!
//! One table holds both inputs by key, so an update costs one lookup. An update is joined with the
//! current rows of the other input and then stored. The sum of the outputs is the join of the
//! stored rows after every single update, so updates may be applied in any order.
//!
//! That freedom is used for skew. An update whose key has many rows on the other side is deferred
//! to the end of the step. There, updates that cancel cost nothing, and insertions precede
//! retractions, so replacing a row does not unmatch and rematch all its partners.

mod emitter;
mod layout;
mod prefetcher;
mod residual;

use emitter::{Emitter, Update, depends_on_match};
use layout::SideLayout;
use prefetcher::RowPrefetcher;
use residual::Residual;
use tidemark_columnar::PackedRows;
use tidemark_expr::{JoinKey, JoinKind, Mfp, ScalarExpr};
use tidemark_repr::{Diff, RowBatchBuilder, RowPacker, SqlError, SqlResult, SqlState, WorkingSet};

use super::keyed::{KeyedOperator, Table};
use super::operands::Updates;
use crate::consolidation::take_consolidated;
use crate::graph::{ColumnList, Output, decode_batch, list_columns};
use crate::state::{RowMultiset, Slot};

const LEFT: usize = 0;
const RIGHT: usize = 1;

/// The largest number of partners that an update is joined with at once.
const MAX_IMMEDIATE_FANOUT: usize = 8;

/// The largest multiplicity of a joined row. It leaves room for sums of multiplicities.
const MAX_MULTIPLICITY: Diff = 1 << 52;

#[inline(always)]
fn multiply_diffs(left: Diff, right: Diff) -> SqlResult<Diff> {
    let product = left.checked_mul(right).filter(|product| product.unsigned_abs() <= MAX_MULTIPLICITY as u64);
    product.ok_or_else(report_excessive_multiplicity)
}

#[cold]
fn report_excessive_multiplicity() -> SqlError {
    SqlError::new(
        SqlState::PROGRAM_LIMIT_EXCEEDED,
        format!("a join produces more than {MAX_MULTIPLICITY} copies of a row"),
    )
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Snapshot,
    Incremental,
    /// The deferred updates are being applied.
    Flushing,
}

/// A join of two inputs. Port 0 is the left input.
pub(crate) struct Join {
    kind: JoinKind,
    layouts: [SideLayout; 2],
    /// For each part of the key, whether its NULL matches NULL.
    nulls_equal: Vec<bool>,
    residual_predicates: Vec<ScalarExpr>,
    /// Without one, a row is matched if its key has any row on the other side;
    /// with one, if its own match count is not zero.
    residual: Option<Box<Residual>>,
    phase: Phase,
    /// The operands of the deferred updates of each side.
    deferred: [RowBatchBuilder; 2],
}

impl Join {
    pub fn new(kind: JoinKind, arities: [usize; 2], keys: &[JoinKey], residual: &[ScalarExpr]) -> Self {
        Self {
            kind,
            layouts: [
                SideLayout::new(arities[LEFT], keys.iter().map(|key| key.left.clone()).collect()),
                SideLayout::new(arities[RIGHT], keys.iter().map(|key| key.right.clone()).collect()),
            ],
            nulls_equal: keys.iter().map(|key| key.nulls_equal).collect(),
            residual_predicates: residual.to_vec(),
            residual: None,
            phase: Phase::Snapshot,
            deferred: Default::default(),
        }
    }

    #[inline(always)]
    fn should_defer(&self, side: usize, partner_count: usize) -> bool {
        let visits_partners = || side == RIGHT || self.residual.is_some() || self.kind.has_right_columns();
        match self.phase {
            Phase::Flushing => false,
            // The snapshot of the right input may be yet to come, and would retract the unmatched row.
            Phase::Snapshot if side == LEFT && partner_count == 0 => depends_on_match(self.kind, LEFT),
            Phase::Snapshot | Phase::Incremental => partner_count > MAX_IMMEDIATE_FANOUT && visits_partners(),
        }
    }
}

/// Joins `update` with all `partners`, and stores it in `own_rows`.
#[inline(always)]
fn join_by_key(
    update: Update,
    own_rows: &mut RowMultiset,
    partners: &RowMultiset,
    emitter: &mut Emitter,
) -> SqlResult<()> {
    if emitter.kind.has_right_columns() {
        partners.visit_rows(
            #[inline(always)]
            |partner, multiplicity| emitter.emit_pair(update, partner, multiply_diffs(update.diff, multiplicity)?),
        )?;
    }
    own_rows.update_row(update.row, update.diff, 0);
    emitter.emit_single_row(update, !partners.is_empty())
}

impl KeyedOperator for Join {
    type State = [RowMultiset; 2];
    type Cell = ();

    const HAS_REDUNDANT_OUTPUT: bool = true;

    fn get_key_arity(&self) -> usize {
        self.nulls_equal.len()
    }

    fn set_needed_columns(&mut self, is_needed: &[bool]) {
        let ([left, right], mut is_read) = (&mut self.layouts, is_needed.to_vec());
        is_read.resize(left.arity + right.arity, false);
        self.residual_predicates.iter().flat_map(ScalarExpr::list_columns).for_each(|column| is_read[column] = true);
        right.set_read_columns(is_read.split_off(left.arity));
        left.set_read_columns(is_read);
        let has_residual = !self.residual_predicates.is_empty();
        self.residual = has_residual.then(|| Box::new(Residual::new(&self.residual_predicates, &self.layouts)));
    }

    fn find_copied_column(&self, column: usize) -> Option<(usize, usize)> {
        let side = usize::from(column >= self.layouts[LEFT].arity);
        let input_column = column - side * self.layouts[LEFT].arity;
        let reads_column =
            |scalars: &[ScalarExpr], column| scalars.iter().any(|scalar| scalar.list_columns().contains(&column));
        let is_read =
            reads_column(&self.layouts[side].key, input_column) || reads_column(&self.residual_predicates, column);
        (!is_read).then_some((side, input_column))
    }

    fn project_operands(&self, side: usize, input: Mfp) -> Mfp {
        let SideLayout { arity, key, payload_arity, stored_columns } = &self.layouts[side];
        let payload = stored_columns[..*payload_arity].iter().flatten().copied();
        input.map(key.iter().cloned()).project((*arity..arity + key.len()).chain(payload))
    }

    fn apply_updates(
        &mut self,
        side: usize,
        updates: Updates,
        table: &mut Table<Self>,
        output: &mut Output,
    ) -> SqlResult<()> {
        let (key_columns, payload_columns) = updates.columns.split_at(self.get_key_arity());
        let lookups = table.find_or_insert_keys(key_columns, updates.diffs.len());
        let payloads = PackedRows::pack_columns(payload_columns, updates.diffs.len());
        let mut prefetcher = RowPrefetcher::new(&lookups.entries, &payloads, side, table);
        let rejects_nulls = |index: &usize| key_columns[*index].has_nulls() && !self.nulls_equal[*index];
        let nullable_keys =
            ColumnList::from_iter((0..key_columns.len()).filter(rejects_nulls).map(|index| key_columns[index]));
        let (mut emitter, mut packer) =
            (Emitter::new(self.kind, side, &self.layouts, updates, output), RowPacker::new());
        let mut has_empty_sides = !nullable_keys.is_empty() || self.residual.is_some();
        // The matches of partners change after a run of updates with one key, such as the replacement of a row.
        let mut was_empty_before_run = None;
        for (index, (row, &diff)) in payloads.iter().zip(updates.diffs).enumerate() {
            prefetcher.advance(table);
            let Slot { key, value: [left, right] } = table.get_slot_mut(lookups.entries[index]);
            let (own_rows, partners) = if side == LEFT { (left, right) } else { (right, left) };
            let mut update = Update { index, row, key, diff };
            if nullable_keys.iter().any(|column| column.is_null(index)) {
                emitter.emit_single_row(update, false)?;
                continue;
            }
            if self.should_defer(side, partners.get_row_count()) {
                packer.clear();
                [lookups.keys.get_row(index), row].into_iter().for_each(|part| packer.push_row(part));
                self.deferred[side].push(packer.as_row(), diff);
                has_empty_sides |= partners.is_empty();
                continue;
            }
            if lookups.has_other_encodings
                && self.layouts[side].reads_key()
                && lookups.keys.get_row(index) != update.key
            {
                packer.clear();
                [row, lookups.keys.get_row(index)].into_iter().for_each(|part| packer.push_row(part));
                update.row = packer.as_row();
            }
            let Some(residual) = &mut self.residual else {
                let was_empty = was_empty_before_run.take().unwrap_or(own_rows.is_empty());
                join_by_key(update, own_rows, partners, &mut emitter)?;
                has_empty_sides |= own_rows.is_empty();
                if !depends_on_match(self.kind, 1 - side) || was_empty == own_rows.is_empty() {
                    continue;
                }
                if lookups.entries.get(index + 1) == Some(&lookups.entries[index]) {
                    was_empty_before_run = Some(was_empty);
                } else {
                    partners
                        .visit_rows(|partner, count| emitter.emit_match_change(update, partner, was_empty, count))?;
                }
                continue;
            };
            let match_count = residual.join_update(update, own_rows, partners, &mut emitter)?;
            emitter.emit_single_row(update, match_count != 0)?;
            own_rows.update_row(update.row, diff, if depends_on_match(self.kind, side) { match_count } else { 0 });
        }
        if has_empty_sides {
            table.remove_unused(&lookups.entries, |[left, right]| left.is_empty() && right.is_empty());
        }
        emitter.flush_rows()
    }

    fn flush_step(&mut self, table: &mut Table<Self>, output: &mut Output) -> SqlResult<()> {
        self.phase = Phase::Flushing;
        for side in [RIGHT, LEFT] {
            if self.deferred[side].is_empty() {
                continue;
            }
            let rows = take_consolidated(&mut std::mem::take(&mut self.deferred[side]));
            let mut ordered_rows =
                rows.iter().filter(|(_, diff)| *diff > 0).chain(rows.iter().filter(|(_, diff)| *diff < 0));
            let is_needed = vec![true; self.layouts[side].count_operands()];
            while let Some(batch) = decode_batch(&mut ordered_rows, rows.len(), &is_needed, &[]) {
                tidemark_repr::work::charge_rows(batch.get_row_count());
                self.apply_updates(
                    side,
                    Updates { columns: &list_columns(&batch), diffs: batch.get_diffs() },
                    table,
                    output,
                )?;
                output.check_limits(0)?;
            }
        }
        self.phase = Phase::Incremental;
        Ok(())
    }

    fn merge_shard(&mut self, shard: Self) {
        if let Some((residual, other)) = self.residual.as_mut().zip(shard.residual) {
            residual.has_failed |= other.has_failed;
        }
    }

    fn list_working_set(&self, working_set: &mut WorkingSet) {
        self.layouts.iter().for_each(|layout| working_set.add_buffer(&layout.stored_columns));
    }
}
