//! The condition on pairs in an outer, semi or anti join, which decides whether each row has a match.
//!
//! `EXISTS` stops at its first match. So in a semi or anti join, a pair for which the residual fails
//! is an error only while its left row has no match.

use tidemark_expr::{Mfp, MfpEvaluator, ScalarExpr};
use tidemark_repr::{Diff, RowPacker, RowRef, SqlResult};

use super::emitter::{Emitter, Update};
use super::layout::SideLayout;
use super::{LEFT, RIGHT, multiply_diffs};
use crate::graph::charge_row;
use crate::state::RowMultiset;

/// A filter on pairs.
pub(super) struct Residual {
    /// It reads the payload and the key of the left row, and then those of the right row.
    evaluator: MfpEvaluator,
    packer: RowPacker,
    /// Whether it has ever failed for a pair. Until then a change of a row's match has no errors to visit.
    pub has_failed: bool,
}

impl Residual {
    /// `layouts` store the columns that `predicates` read.
    pub fn new(predicates: &[ScalarExpr], [left, right]: &[SideLayout; 2]) -> Self {
        let find_column = |layout: &SideLayout, column| {
            layout.stored_columns.iter().position(|stored| *stored == Some(column)).expect("the column is stored")
        };
        let mut predicates = predicates.to_vec();
        for predicate in &mut predicates {
            predicate.map_columns(|column| match column.checked_sub(left.arity) {
                Some(right_column) => left.count_operands() + find_column(right, right_column),
                None => find_column(left, column),
            });
        }
        let mfp = Mfp::new(left.count_operands() + right.count_operands()).filter(predicates).project([]);
        Self { evaluator: MfpEvaluator::new(mfp), packer: RowPacker::new(), has_failed: false }
    }

    #[inline]
    fn accepts_pair(
        &mut self,
        [left, right]: [&RowRef; 2],
        key: &RowRef,
        layouts: &[SideLayout; 2],
    ) -> SqlResult<bool> {
        self.packer.clear();
        layouts[LEFT].write_whole_row(left, key, &mut self.packer);
        layouts[RIGHT].write_whole_row(right, key, &mut self.packer);
        charge_row(self.packer.as_row());
        Ok(self.evaluator.evaluate(self.packer.as_row())?.is_some())
    }

    /// Emits the errors of the pairs of `left` with `right_rows`.
    fn emit_pair_errors(&mut self, left: Update, right_rows: &RowMultiset, emitter: &mut Emitter) -> SqlResult<()> {
        if !self.has_failed {
            return Ok(());
        }
        right_rows.visit_rows(|right, multiplicity| {
            match self.accepts_pair([left.row, right], left.key, emitter.layouts) {
                Ok(_) => Ok(()),
                Err(error) => emitter.output.emit_error(error, multiply_diffs(left.diff, multiplicity)?),
            }
        })
    }

    /// Emits the pairs of `update` that pass, and updates the match counts of those partners. Returns
    /// their total multiplicity. `own_rows` are the rows of the update's side before it.
    pub fn join_update(
        &mut self,
        update: Update,
        own_rows: &RowMultiset,
        partners: &mut RowMultiset,
        emitter: &mut Emitter,
    ) -> SqlResult<Diff> {
        let (mut match_count, has_pairs, side) = (0, emitter.kind.has_right_columns(), emitter.side);
        let counts_partner_matches = super::depends_on_match(emitter.kind, 1 - side);
        partners.update_match_counts(|partner, multiplicity, partner_match_count| {
            let pair = if side == LEFT { [update.row, partner] } else { [partner, update.row] };
            let (pair_diff, was_matched) = (multiply_diffs(update.diff, multiplicity)?, *partner_match_count != 0);
            match self.accepts_pair(pair, update.key, emitter.layouts) {
                Ok(true) => match_count += multiplicity,
                Ok(false) => return Ok(()),
                Err(error) => {
                    self.has_failed = true;
                    let is_raised = has_pairs || (side == RIGHT && !was_matched);
                    return if is_raised { emitter.output.emit_error(error, pair_diff) } else { Ok(()) };
                }
            }
            if has_pairs {
                emitter.emit_pair(update, partner, pair_diff)?;
            }
            *partner_match_count += if counts_partner_matches { update.diff } else { 0 };
            if was_matched == (*partner_match_count != 0) {
                return Ok(());
            }
            if !has_pairs {
                let diff = if was_matched { multiplicity } else { -multiplicity };
                self.emit_pair_errors(Update { row: partner, diff, ..update }, own_rows, emitter)?;
            }
            emitter.emit_match_change(update, partner, !was_matched, multiplicity)
        })?;
        if !has_pairs && side == LEFT && match_count == 0 {
            self.emit_pair_errors(update, partners, emitter)?;
        }
        Ok(match_count)
    }
}
