//! The join, of any kind, whose condition bounds each side by the other: band joins, validity periods and overlaps.
//!
//! Two [`RangeCondition`]s give each row an interval, such that the intervals of a pair overlap whenever its residual is true or
//! fails. Only those pairs are tested, with the whole residual. So the rows and the errors are those of the hash
//! [`Join`](super::Join), and as there, updates may be applied in any order.

use std::hash::BuildHasher;

use tidemark_columnar::PackedRows;
use tidemark_expr::{JoinKey, JoinKind, Mfp, MfpEvaluator, RangeCondition, ScalarExpr};
use tidemark_repr::hash::RandomState;
use tidemark_repr::{Arena, Datum, Diff, Key, Row, RowPacker, RowRef, SqlResult};

use super::join::multiply_diffs;
use super::join_keys::JoinKeys;
use super::keyed::{KeyedOperator, Table};
use super::operands::Updates;
use crate::graph::{Output, RowEmitter, charge_row};
use crate::state::{Interval, IntervalEntry, IntervalTree};

const LEFT: usize = 0;

/// A join of two inputs by their keys and intervals. Port 0 is the left input.
pub(crate) struct IntervalJoin {
    kind: JoinKind,
    arities: [usize; 2],
    keys: JoinKeys,
    /// For each side, the condition in which it has the lower value.
    conditions: [RangeCondition; 2],
    residual: MfpEvaluator,
    /// Whether the residual can raise an error.
    can_fail: bool,
    /// A row of NULLs for each side.
    paddings: [Row; 2],
    hasher: RandomState,
    /// The latest pair.
    packer: RowPacker,
    emitter: RowEmitter,
}

impl IntervalJoin {
    /// `residual` must imply `conditions`.
    pub fn new(
        kind: JoinKind,
        arities: [usize; 2],
        keys: &[JoinKey],
        residual: &[ScalarExpr],
        conditions: [RangeCondition; 2],
    ) -> Self {
        assert_eq!(conditions.each_ref().map(|condition| condition.low_side), [0, 1]);
        Self {
            kind,
            arities,
            keys: JoinKeys::new(keys),
            conditions,
            residual: MfpEvaluator::new(Mfp::new(arities[0] + arities[1]).filter(residual.to_vec()).project([])),
            can_fail: residual.iter().any(ScalarExpr::can_fail),
            paddings: arities.map(|arity| Row::pack(vec![Datum::Null; arity])),
            hasher: RandomState::default(),
            packer: RowPacker::new(),
            emitter: RowEmitter::default(),
        }
    }

    fn compute_interval(&self, side: usize, row: &RowRef) -> Interval {
        let (columns, arena) = (row.unpack(), Arena::new());
        let [start, end] = [side, 1 - side].map(|low_side| {
            let condition = &self.conditions[low_side];
            let is_unbounded = match condition.bounds[side].evaluate(&columns, &arena) {
                Ok(Datum::Null) => condition.accepts_null[side],
                Ok(value) => return Key::pack([value]),
                Err(_) => true,
            };
            // The key of NULL follows all others.
            if is_unbounded == (low_side == side) { Key::from_bytes(&[]) } else { Key::pack([Datum::Null]) }
        });
        Interval { start, end }
    }

    fn pack_pair(packer: &mut RowPacker, side: usize, row: &RowRef, partner: &RowRef) {
        packer.clear();
        if side == LEFT { [row, partner] } else { [partner, row] }.into_iter().for_each(|part| packer.push_row(part));
        charge_row(packer.as_row());
    }

    fn accepts_pair(&mut self, side: usize, row: &RowRef, partner: &RowRef) -> SqlResult<bool> {
        Self::pack_pair(&mut self.packer, side, row, partner);
        Ok(self.residual.evaluate(self.packer.as_row())?.is_some())
    }

    fn emit_packed_pair(&mut self, diff: Diff, output: &mut Output) -> SqlResult<()> {
        match self.packer.check_size() {
            Ok(()) => self.emitter.emit_row(self.packer.as_row(), diff, output),
            Err(error) => output.emit_error(error, diff),
        }
    }

    /// Emits what `diff` copies of `entry` contribute apart from their pairs with `partners`, given `is_matched`.
    fn emit_single_row(
        &mut self,
        (side, entry): (usize, &IntervalEntry),
        is_matched: bool,
        diff: Diff,
        partners: &mut IntervalTree,
        output: &mut Output,
    ) -> SqlResult<()> {
        match (self.kind, side, is_matched) {
            (JoinKind::Left, LEFT, false) | (JoinKind::Full, _, false) => {
                Self::pack_pair(&mut self.packer, side, &entry.row, &self.paddings[1 - side]);
                self.emit_packed_pair(diff, output)?;
            }
            (JoinKind::Semi, LEFT, true) | (JoinKind::Anti, LEFT, false) => {
                self.emitter.emit_row(&entry.row, diff, output)?
            }
            _ => {}
        }
        // `EXISTS` stops at its first match, so a failing pair is an error only while its left row has none.
        if self.kind.has_right_columns() || side != LEFT || is_matched || !self.can_fail {
            return Ok(());
        }
        partners.visit_overlaps(&entry.interval, &mut |partner| match self.accepts_pair(LEFT, &entry.row, &partner.row)
        {
            Ok(_) => Ok(()),
            Err(error) => output.emit_error(error, multiply_diffs(diff, partner.multiplicity)?),
        })
    }

    fn apply_update(
        &mut self,
        side: usize,
        (row, diff): (&RowRef, Diff),
        [left, right]: &mut [IntervalTree; 2],
        output: &mut Output,
    ) -> SqlResult<()> {
        let (own_rows, partners) = if side == LEFT { (left, right) } else { (right, left) };
        let (interval, has_pairs, mut match_count) =
            (self.compute_interval(side, row), self.kind.has_right_columns(), 0);
        partners.visit_overlaps(&interval, &mut |partner| {
            let (pair_diff, was_matched) = (multiply_diffs(diff, partner.multiplicity)?, partner.match_count != 0);
            match self.accepts_pair(side, row, &partner.row) {
                Ok(true) if has_pairs => self.emit_packed_pair(pair_diff, output)?,
                Ok(true) => {}
                Err(error) if has_pairs || (side != LEFT && !was_matched) => {
                    return output.emit_error(error, pair_diff);
                }
                Ok(false) | Err(_) => return Ok(()),
            }
            match_count += partner.multiplicity;
            partner.match_count += diff;
            if was_matched == (partner.match_count != 0) {
                return Ok(());
            }
            self.emit_single_row((1 - side, partner), was_matched, -partner.multiplicity, own_rows, output)?;
            self.emit_single_row((1 - side, partner), !was_matched, partner.multiplicity, own_rows, output)
        })?;
        let entry = IntervalEntry { interval, row: row.to_row(), multiplicity: diff, match_count };
        self.emit_single_row((side, &entry), match_count != 0, diff, partners, output)?;
        own_rows.add_entry(entry, self.hasher.hash_one(row));
        Ok(())
    }
}

impl KeyedOperator for IntervalJoin {
    type State = [IntervalTree; 2];
    type Cell = ();

    const HAS_REDUNDANT_OUTPUT: bool = true;

    fn get_key_arity(&self) -> usize {
        self.keys.get_arity()
    }

    fn project_operands(&self, side: usize, input: Mfp) -> Mfp {
        self.keys.project_operands(side, input, 0..self.arities[side])
    }

    fn apply_updates(
        &mut self,
        side: usize,
        updates: Updates,
        table: &mut Table<Self>,
        output: &mut Output,
    ) -> SqlResult<()> {
        let (key_columns, columns) = updates.columns.split_at(self.get_key_arity());
        let entries = table.find_or_insert_keys(key_columns, updates.diffs.len()).entries;
        for (index, row) in PackedRows::pack_columns(columns, updates.diffs.len()).iter().enumerate() {
            charge_row(row);
            let trees = match self.keys.can_match(key_columns, index) {
                true => &mut table.get_slot_mut(entries[index]).value,
                false => &mut Default::default(),
            };
            self.apply_update(side, (row, updates.diffs[index]), trees, output)?;
        }
        table.remove_unused(&entries, |trees| trees.iter().all(IntervalTree::is_empty));
        std::mem::take(&mut self.emitter).flush_rows(output)
    }

    fn flush_step(&mut self, _: &mut Table<Self>, _: &mut Output) -> SqlResult<()> {
        Ok(())
    }
}
