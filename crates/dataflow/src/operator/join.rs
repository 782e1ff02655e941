//! The symmetric hash join, for every join kind.
//!
//! One table holds both inputs by key, so an update costs one lookup. An update is joined with the
//! current rows of the other input and then stored. The sum of the outputs is the join of the
//! stored rows after every single update, so updates may be applied in any order.
//!
//! That freedom is used for skew. An update whose key has many rows on the other side is deferred
//! to the end of the step. There, updates that cancel cost nothing, and insertions precede
//! retractions, so replacing a row does not unmatch and rematch all its partners.

use tidemark_expr::{JoinKey, JoinKind, Mfp, MfpEvaluator, ScalarExpr};
use tidemark_repr::{Datum, Diff, KeyPacker, Row, RowBatchBuilder, RowPacker, RowRef, SqlError, SqlResult, SqlState};

use super::decoder::RowDecoder;
use crate::consolidation::take_consolidated;
use crate::graph::{Operator, Output};
use crate::state::{ELEMENT_OVERHEAD_BYTES, KeyTable, RowMultiset};

const LEFT: usize = 0;
const RIGHT: usize = 1;

/// The largest number of partners that an update is joined with at once.
const MAX_IMMEDIATE_FANOUT: usize = 8;

/// The largest multiplicity of a joined row. It leaves room for sums of multiplicities.
const MAX_MULTIPLICITY: Diff = 1 << 52;

/// Computes the keys of one input.
struct KeyEncoder {
    /// Each expression, and whether its NULL matches NULL.
    expressions: Vec<(ScalarExpr, bool)>,
    decoder: RowDecoder,
    packer: KeyPacker,
}

impl KeyEncoder {
    fn new(keys: &[JoinKey], select_expression: fn(&JoinKey) -> &ScalarExpr) -> Self {
        Self {
            expressions: (keys.iter()).map(|key| (select_expression(key).clone(), key.nulls_equal)).collect(),
            decoder: RowDecoder::new(keys.iter().map(select_expression)),
            packer: KeyPacker::new(),
        }
    }

    /// Returns the key of `row`, or `None` if it has a NULL that matches nothing.
    #[inline]
    fn encode_key(&mut self, row: &RowRef) -> SqlResult<Option<&[u8]>> {
        let decoded = self.decoder.decode_row(row);
        self.packer.clear();
        for (expression, nulls_equal) in &self.expressions {
            match decoded.evaluate(expression)? {
                Datum::Null if !nulls_equal => return Ok(None),
                datum => self.packer.push(datum),
            }
        }
        Ok(Some(self.packer.as_bytes()))
    }
}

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

/// One change of one input.
#[derive(Clone, Copy)]
struct Update<'a> {
    side: usize,
    row: &'a RowRef,
    diff: Diff,
}

/// A join of two inputs. Port 0 is the left input.
pub(crate) struct Join {
    encoders: [KeyEncoder; 2],
    /// A filter on pairs. Without one, a row is matched if its key has any row on the other side;
    /// with one, if its own `match_count` is not zero.
    residual: Option<MfpEvaluator>,
    emitter: Emitter,
    table: KeyTable<[RowMultiset; 2]>,
    deferred: [RowBatchBuilder; 2],
    row_bytes: usize,
}

impl Join {
    pub fn new(kind: JoinKind, arities: [usize; 2], keys: &[JoinKey], residual: &[ScalarExpr]) -> Self {
        let residual_mfp = Mfp::new(arities[LEFT] + arities[RIGHT]).filter(residual.iter().cloned()).project([]);
        Self {
            encoders: [KeyEncoder::new(keys, |key| &key.left), KeyEncoder::new(keys, |key| &key.right)],
            residual: (!residual.is_empty()).then(|| MfpEvaluator::new(residual_mfp)),
            emitter: Emitter {
                kind,
                padding: arities.map(|arity| Row::pack(std::iter::repeat_n(Datum::Null, arity))),
                packer: RowPacker::new(),
            },
            table: KeyTable::default(),
            deferred: Default::default(),
            row_bytes: 0,
        }
    }

    #[inline]
    fn apply_update(&mut self, update: Update, may_defer: bool, output: &mut Output) -> SqlResult<()> {
        let Update { side, row, diff } = update;
        let emitter = &mut self.emitter;
        let slot_index = match self.encoders[side].encode_key(row) {
            Ok(Some(key)) => self.table.find_or_insert(key),
            Ok(None) => return emitter.emit_single_row(side, row, false, diff, output),
            Err(error) => return output.emit_error(error, diff),
        };
        let (own_rows, partners) = match self.table.get_value(slot_index) {
            [left, right] if side == LEFT => (left, right),
            [left, right] => (right, left),
        };
        let partner_count = partners.get_row_count();
        if may_defer && partner_count > MAX_IMMEDIATE_FANOUT {
            self.deferred[side].push(row, diff);
            return Ok(());
        }
        let match_count = match &mut self.residual {
            Some(residual) => join_with_residual(update, partners, residual, emitter, output)?,
            None => join_by_key(update, partners, emitter, output)?,
        };
        emitter.emit_single_row(side, row, match_count != 0, diff, output)?;

        let old_count = own_rows.get_row_count();
        own_rows.update_row(row, diff, match_count);
        let new_count = own_rows.get_row_count();
        let row_size = row.as_bytes().len() + ELEMENT_OVERHEAD_BYTES;
        self.row_bytes = self.row_bytes + new_count * row_size - old_count * row_size;

        if (old_count == 0) != (new_count == 0) && self.residual.is_none() && emitter.depends_on_match(1 - side) {
            partners.visit_rows(|partner| {
                let (row, multiplicity) = (&partner.row, partner.multiplicity);
                emitter.emit_match_change(1 - side, row, new_count != 0, multiplicity, output)
            })?;
        }
        if new_count == 0 && partner_count == 0 {
            self.table.remove_entry(slot_index);
        }
        Ok(())
    }
}

/// Emits the pairs of `update` with all `partners`. Returns a count that is zero if there are none.
#[inline]
fn join_by_key(
    Update { side, row, diff }: Update,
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
/// their total multiplicity.
fn join_with_residual(
    Update { side, row, diff }: Update,
    partners: &mut RowMultiset,
    residual: &mut MfpEvaluator,
    emitter: &mut Emitter,
    output: &mut Output,
) -> SqlResult<Diff> {
    output.check_limits(0)?;
    let mut match_count = 0;
    partners.visit_rows(|partner| {
        let pair = pack_pair(&mut emitter.packer, side, row, &partner.row);
        let pair_diff = multiply_diffs(diff, partner.multiplicity)?;
        match residual.evaluate(pair) {
            Ok(Some(_)) => match_count += partner.multiplicity,
            Ok(None) => return Ok(()),
            Err(error) => return output.emit_error(error, pair_diff),
        }
        if emitter.kind.has_right_columns() {
            output.emit_row(pair, pair_diff)?;
        }
        let was_matched = partner.match_count != 0;
        partner.match_count += diff;
        if was_matched == (partner.match_count != 0) {
            return Ok(());
        }
        let (row, multiplicity) = (&partner.row, partner.multiplicity);
        emitter.emit_match_change(1 - side, row, !was_matched, multiplicity, output)
    })?;
    Ok(match_count)
}

impl Operator for Join {
    fn push_row(&mut self, side: usize, row: &RowRef, diff: Diff, output: &mut Output) -> SqlResult<()> {
        let visits_partners = side == RIGHT || self.residual.is_some() || self.emitter.kind.has_right_columns();
        self.apply_update(Update { side, row, diff }, visits_partners, output)
    }

    fn flush_step(&mut self, output: &mut Output) -> SqlResult<()> {
        for side in [RIGHT, LEFT] {
            if self.deferred[side].is_empty() {
                continue;
            }
            let batch = take_consolidated(&mut self.deferred[side]);
            let insertions = batch.iter().filter(|(_, diff)| *diff > 0);
            for (row, diff) in insertions.chain(batch.iter().filter(|(_, diff)| *diff < 0)) {
                self.apply_update(Update { side, row, diff }, false, output)?;
            }
        }
        self.table.compact_if_sparse();
        Ok(())
    }

    fn get_state_bytes(&self) -> usize {
        let deferred = self.deferred.iter().map(RowBatchBuilder::get_byte_size);
        self.table.get_byte_size() + self.row_bytes + deferred.sum::<usize>()
    }
}
