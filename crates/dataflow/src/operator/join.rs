//! The symmetric hash join, for every join kind.
//!
//! One table holds both inputs by key, so an update costs one lookup. An update is joined with the
//! current rows of the other input and then stored. The sum of the outputs is the join of the
//! stored rows after every single update, so updates may be applied in any order.
//!
//! That freedom is used for skew. An update whose key has many rows on the other side is deferred
//! to the end of the step. There, updates that cancel cost nothing, and insertions precede
//! retractions, so replacing a row does not unmatch and rematch all its partners.
//!
//! `EXISTS` stops at its first match. So in a semi or anti join, a pair for which the residual fails
//! is an error only while its left row has no match.

use tidemark_expr::{JoinKey, JoinKind, Mfp, MfpEvaluator, ScalarExpr};
use tidemark_repr::{
    Datum, Diff, KeyPacker, Row, RowBatch, RowBatchBuilder, RowPacker, RowRef, SqlError, SqlResult, SqlState,
    WorkingSet,
};

use super::decoder::KeyEvaluator;
use super::keyed::{KeyedOperator, Update};
use crate::consolidation::take_consolidated;
use crate::graph::{Output, charge_row};
use crate::state::{KeyTable, RowMultiset, SlotIndex};

const LEFT: usize = 0;
const RIGHT: usize = 1;

/// The largest number of partners that an update is joined with at once.
const MAX_IMMEDIATE_FANOUT: usize = 8;

/// The largest multiplicity of a joined row. It leaves room for sums of multiplicities.
const MAX_MULTIPLICITY: Diff = 1 << 52;

/// Builds the output rows of one join kind.
struct Emitter {
    kind: JoinKind,
    /// The NULLs that stand for a missing row of each side.
    padding: [Row; 2],
    packer: RowPacker,
}

impl Emitter {
    /// Returns whether a row of `side` is emitted or not depending on whether it has a match.
    #[inline]
    fn depends_on_match(&self, side: usize) -> bool {
        self.kind == JoinKind::Full || (self.kind != JoinKind::Inner && side == LEFT)
    }

    /// Emits what `row` contributes by itself, apart from its pairs.
    #[inline]
    fn emit_single_row(
        &mut self,
        side: usize,
        row: &RowRef,
        is_matched: bool,
        diff: Diff,
        output: &mut Output,
    ) -> SqlResult<()> {
        if !self.depends_on_match(side) || is_matched != (self.kind == JoinKind::Semi) {
            return Ok(());
        }
        if !self.kind.has_right_columns() {
            return output.emit_row(row, diff);
        }
        let padding = &self.padding[1 - side];
        output.emit_row(pack_pair(&mut self.packer, side, row, padding), diff)
    }

    /// Emits the change for a stored `row` that gained its first match or lost its last one.
    fn emit_match_change(
        &mut self,
        side: usize,
        row: &RowRef,
        is_matched: bool,
        multiplicity: Diff,
        output: &mut Output,
    ) -> SqlResult<()> {
        self.emit_single_row(side, row, !is_matched, -multiplicity, output)?;
        self.emit_single_row(side, row, is_matched, multiplicity, output)
    }
}

/// Concatenates a `row` of `side` and its `partner`, left columns first.
#[inline]
fn pack_pair<'a>(packer: &'a mut RowPacker, side: usize, row: &RowRef, partner: &RowRef) -> &'a RowRef {
    let (left, right) = if side == LEFT { (row, partner) } else { (partner, row) };
    packer.clear();
    packer.push_row(left);
    packer.push_row(right);
    packer.as_row()
}

#[inline]
fn multiply_diffs(left: Diff, right: Diff) -> SqlResult<Diff> {
    let product = left.checked_mul(right);
    product.filter(|product| product.unsigned_abs() <= MAX_MULTIPLICITY as u64).ok_or_else(|| {
        let message = format!("a join produces more than {MAX_MULTIPLICITY} copies of a row");
        SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
    })
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Snapshot,
    Incremental,
    /// The deferred updates are being applied.
    Flushing,
}

/// A filter on pairs.
struct Residual {
    evaluator: MfpEvaluator,
    /// Whether it has ever failed for a pair. Until then a change of a row's match has no errors to visit.
    has_failed: bool,
}

impl Residual {
    /// Emits the errors of the pairs of `diff` copies of `left_row` with `right_rows`.
    fn emit_pair_errors(
        &mut self,
        left_row: &RowRef,
        diff: Diff,
        right_rows: &mut RowMultiset,
        packer: &mut RowPacker,
        output: &mut Output,
    ) -> SqlResult<()> {
        if !self.has_failed {
            return Ok(());
        }
        right_rows.visit_rows(|partner| {
            let pair = pack_pair(packer, LEFT, left_row, &partner.row);
            charge_row(pair);
            match self.evaluator.evaluate(pair) {
                Ok(_) => Ok(()),
                Err(error) => output.emit_error(error, multiply_diffs(diff, partner.multiplicity)?),
            }
        })
    }
}

/// A join of two inputs. Port 0 is the left input.
pub(crate) struct Join {
    key_evaluators: [KeyEvaluator; 2],
    /// For each part of the key, whether its NULL matches NULL.
    nulls_equal: Vec<bool>,
    /// Without one, a row is matched if its key has any row on the other side;
    /// with one, if its own `match_count` is not zero.
    residual: Option<Residual>,
    emitter: Emitter,
    phase: Phase,
    deferred: [RowBatchBuilder; 2],
}

impl Join {
    pub fn new(kind: JoinKind, arities: [usize; 2], keys: &[JoinKey], residual: &[ScalarExpr]) -> Self {
        let residual_mfp = Mfp::new(arities[LEFT] + arities[RIGHT]).filter(residual.iter().cloned()).project([]);
        Self {
            key_evaluators: [
                KeyEvaluator::new(keys.iter().map(|key| key.left.clone()).collect()),
                KeyEvaluator::new(keys.iter().map(|key| key.right.clone()).collect()),
            ],
            nulls_equal: keys.iter().map(|key| key.nulls_equal).collect(),
            residual: (!residual.is_empty())
                .then(|| Residual { evaluator: MfpEvaluator::new(residual_mfp), has_failed: false }),
            emitter: Emitter {
                kind,
                padding: arities.map(|arity| Row::pack(std::iter::repeat_n(Datum::Null, arity))),
                packer: RowPacker::new(),
            },
            phase: Phase::Snapshot,
            deferred: Default::default(),
        }
    }

    #[inline]
    fn should_defer(&self, side: usize, partner_count: usize) -> bool {
        let visits_partners = side == RIGHT || self.residual.is_some() || self.emitter.kind.has_right_columns();
        match self.phase {
            Phase::Flushing => false,
            // The snapshot of the right input may be yet to come, and would retract the unmatched row.
            Phase::Snapshot if side == LEFT && partner_count == 0 => self.emitter.depends_on_match(LEFT),
            Phase::Snapshot | Phase::Incremental => visits_partners && partner_count > MAX_IMMEDIATE_FANOUT,
        }
    }
}

impl KeyedOperator for Join {
    type State = [RowMultiset; 2];

    const HAS_REDUNDANT_OUTPUT: bool = true;

    #[inline]
    fn encode_key(&mut self, update: Update, key: &mut KeyPacker, output: &mut Output) -> SqlResult<bool> {
        let Update { port: side, row, diff } = update;
        let (mut nulls_equal, mut can_match) = (self.nulls_equal.iter(), true);
        key.clear();
        let result = self.key_evaluators[side].visit_key(row, |datum| {
            can_match &= nulls_equal.next() == Some(&true) || !datum.is_null();
            key.push(datum);
        });
        match result {
            Ok(()) if can_match => return Ok(true),
            Ok(()) => self.emitter.emit_single_row(side, row, false, diff, output)?,
            Err(error) => output.emit_error(error, diff)?,
        }
        Ok(false)
    }

    #[inline]
    fn prefetch_state(&self, sides: &[RowMultiset; 2], update: Update) {
        sides[update.port].prefetch_row(update.row);
        sides[1 - update.port].prefetch_all_rows();
    }

    #[inline]
    fn apply_update(
        &mut self,
        update: Update,
        table: &mut KeyTable<Self::State>,
        slot_index: SlotIndex,
        output: &mut Output,
    ) -> SqlResult<()> {
        let Update { port: side, row, diff } = update;
        let (own_rows, partners) = match table.get_value(slot_index) {
            [left, right] if side == LEFT => (left, right),
            [left, right] => (right, left),
        };
        let partner_count = partners.get_row_count();
        if self.should_defer(side, partner_count) {
            self.deferred[side].push(row, diff);
            if partner_count == 0 && own_rows.get_row_count() == 0 {
                table.remove_entry(slot_index);
            }
            return Ok(());
        }
        let emitter = &mut self.emitter;
        let match_count = match &mut self.residual {
            Some(residual) => join_with_residual(update, own_rows, partners, residual, emitter, output)?,
            None => join_by_key(update, partners, emitter, output)?,
        };
        emitter.emit_single_row(side, row, match_count != 0, diff, output)?;

        let old_count = own_rows.get_row_count();
        own_rows.update_row(row, diff, match_count);
        let new_count = own_rows.get_row_count();

        if (old_count == 0) != (new_count == 0) && self.residual.is_none() && emitter.depends_on_match(1 - side) {
            partners.visit_rows(|partner| {
                let (row, multiplicity) = (&partner.row, partner.multiplicity);
                emitter.emit_match_change(1 - side, row, new_count != 0, multiplicity, output)
            })?;
        }
        if new_count == 0 && partner_count == 0 {
            table.remove_entry(slot_index);
        }
        Ok(())
    }

    fn take_deferred(&mut self) -> Option<(usize, RowBatch)> {
        self.phase = Phase::Flushing;
        let side = [RIGHT, LEFT].into_iter().find(|side| !self.deferred[*side].is_empty())?;
        Some((side, take_consolidated(&mut self.deferred[side])))
    }

    fn flush_step(&mut self, _: &mut KeyTable<Self::State>, _: &mut Output) -> SqlResult<()> {
        self.phase = Phase::Incremental;
        Ok(())
    }

    fn merge_shard(&mut self, shard: Self) {
        if let Some((residual, other)) = self.residual.as_mut().zip(shard.residual) {
            residual.has_failed |= other.has_failed;
        }
    }

    fn list_working_set(&self, working_set: &mut WorkingSet) {
        self.key_evaluators.iter().for_each(|evaluator| evaluator.list_working_set(working_set));
        working_set.add_buffer(&self.nulls_equal);
        self.residual.iter().for_each(|residual| residual.evaluator.list_working_set(working_set));
        self.emitter.packer.list_working_set(working_set);
    }
}

/// Emits the pairs of `update` with all `partners`. Returns a count that is zero if there are none.
#[inline]
fn join_by_key(
    Update { port: side, row, diff }: Update,
    partners: &mut RowMultiset,
    emitter: &mut Emitter,
    output: &mut Output,
) -> SqlResult<Diff> {
    if emitter.kind.has_right_columns() {
        partners.visit_rows(|partner| {
            let pair = pack_pair(&mut emitter.packer, side, row, &partner.row);
            output.emit_row(pair, multiply_diffs(diff, partner.multiplicity)?)
        })?;
    }
    Ok(partners.get_row_count() as Diff)
}

/// Emits the pairs that pass `residual` and updates the match counts of those partners. Returns
/// their total multiplicity. `own_rows` are the rows of the update's side before it.
fn join_with_residual(
    Update { port: side, row, diff }: Update,
    own_rows: &mut RowMultiset,
    partners: &mut RowMultiset,
    residual: &mut Residual,
    emitter: &mut Emitter,
    output: &mut Output,
) -> SqlResult<Diff> {
    let (mut match_count, has_pairs) = (0, emitter.kind.has_right_columns());
    partners.visit_rows(|partner| {
        let pair = pack_pair(&mut emitter.packer, side, row, &partner.row);
        charge_row(pair);
        let pair_diff = multiply_diffs(diff, partner.multiplicity)?;
        let was_matched = partner.match_count != 0;
        match residual.evaluator.evaluate(pair) {
            Ok(Some(_)) => match_count += partner.multiplicity,
            Ok(None) => return Ok(()),
            Err(error) => {
                residual.has_failed = true;
                let is_raised = has_pairs || (side == RIGHT && !was_matched);
                return if is_raised { output.emit_error(error, pair_diff) } else { Ok(()) };
            }
        }
        if has_pairs {
            output.emit_row(pair, pair_diff)?;
        }
        partner.match_count += diff;
        if was_matched == (partner.match_count != 0) {
            return Ok(());
        }
        let (row, multiplicity) = (&partner.row, partner.multiplicity);
        if !has_pairs && side == RIGHT {
            let error_diff = if was_matched { multiplicity } else { -multiplicity };
            residual.emit_pair_errors(row, error_diff, own_rows, &mut emitter.packer, output)?;
        }
        emitter.emit_match_change(1 - side, row, !was_matched, multiplicity, output)
    })?;
    if !has_pairs && side == LEFT && match_count == 0 {
        residual.emit_pair_errors(row, diff, partners, &mut emitter.packer, output)?;
    }
    Ok(match_count)
}
