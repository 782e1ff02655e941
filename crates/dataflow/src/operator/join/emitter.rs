//! Builds the output of a join for one batch of updates. It gathers their columns, and decodes those of their partners.

use tidemark_columnar::{Column, ColumnBatch, PackedRows, Selection};
use tidemark_expr::JoinKind;
use tidemark_repr::{Diff, RowRef, SqlResult};

use super::LEFT;
use super::layout::SideLayout;
use crate::graph::{BATCH_BYTES, BATCH_ROWS, Output};
use crate::operator::operands::Updates;

/// One update of the batch.
#[derive(Clone, Copy)]
pub(super) struct Update<'a> {
    pub index: usize,
    /// As it is stored.
    pub row: &'a RowRef,
    /// The key of its slot.
    pub key: &'a RowRef,
    pub diff: Diff,
}

/// Output rows that are not emitted yet.
#[derive(Default)]
struct Pairs {
    /// The update in each row. If this is empty, the side of the updates is NULL.
    update_indexes: Vec<u32>,
    /// The other side of each row, followed by its slot's key. An empty one is NULL.
    partners: PackedRows,
    diffs: Vec<Diff>,
    /// The size of the updates in all rows.
    update_bytes: usize,
}

impl Pairs {
    #[inline(always)]
    fn is_full(&self) -> bool {
        self.diffs.len() >= 2 * BATCH_ROWS || self.update_bytes + self.partners.get_byte_size() >= BATCH_BYTES
    }
}

/// Returns whether a row of `side` is emitted or not depending on whether it has a match.
#[inline(always)]
pub(super) fn depends_on_match(kind: JoinKind, side: usize) -> bool {
    kind == JoinKind::Full || (kind != JoinKind::Inner && side == LEFT)
}

pub(super) struct Emitter<'a, 'o> {
    pub kind: JoinKind,
    /// The side of the updates.
    pub side: usize,
    pub layouts: &'a [SideLayout; 2],
    pub output: &'a mut Output<'o>,
    operands: &'a [&'a Column],
    with_updates: Pairs,
    without_updates: Pairs,
}

impl<'a, 'o> Emitter<'a, 'o> {
    pub fn new(
        kind: JoinKind,
        side: usize,
        layouts: &'a [SideLayout; 2],
        updates: Updates<'a>,
        output: &'a mut Output<'o>,
    ) -> Self {
        let row_count = updates.diffs.len();
        let with_updates = Pairs {
            update_indexes: Vec::with_capacity(row_count),
            partners: PackedRows::with_capacity(row_count, row_count * size_of::<u128>()),
            diffs: Vec::with_capacity(row_count),
            update_bytes: 0,
        };
        Self { kind, side, layouts, output, operands: updates.columns, with_updates, without_updates: Pairs::default() }
    }

    /// Emits `diff` copies of the pair of `update` and the stored row `partner`.
    #[inline(always)]
    pub fn emit_pair(&mut self, update: Update, partner: &RowRef, diff: Diff) -> SqlResult<()> {
        self.with_updates
            .partners
            .push_concatenation(partner, self.layouts[1 - self.side].reads_key().then_some(update.key));
        self.push_update(update, diff)
    }

    /// Emits what `update` contributes by itself, apart from its pairs.
    #[inline(always)]
    pub fn emit_single_row(&mut self, update: Update, is_matched: bool) -> SqlResult<()> {
        if !depends_on_match(self.kind, self.side) || is_matched != (self.kind == JoinKind::Semi) {
            return Ok(());
        }
        self.with_updates.partners.push_concatenation(RowRef::from_bytes(&[]), None);
        self.push_update(update, update.diff)
    }

    #[inline(always)]
    fn push_update(&mut self, update: Update, diff: Diff) -> SqlResult<()> {
        let pairs = &mut self.with_updates;
        pairs.update_indexes.push(update.index as u32);
        pairs.diffs.push(diff);
        pairs.update_bytes += update.row.as_bytes().len() + update.key.as_bytes().len();
        if pairs.is_full() { self.flush_rows() } else { Ok(()) }
    }

    /// Emits the change for a stored `partner` of `update` that gained its first match or lost its last one.
    pub fn emit_match_change(
        &mut self,
        update: Update,
        partner: &RowRef,
        is_matched: bool,
        multiplicity: Diff,
    ) -> SqlResult<()> {
        if !depends_on_match(self.kind, 1 - self.side) {
            return Ok(());
        }
        let pairs = &mut self.without_updates;
        pairs.partners.push_concatenation(partner, self.layouts[1 - self.side].reads_key().then_some(update.key));
        pairs.diffs.push(if is_matched == (self.kind == JoinKind::Semi) { multiplicity } else { -multiplicity });
        if pairs.is_full() { self.flush_rows() } else { Ok(()) }
    }

    /// Emits all buffered rows.
    #[inline(never)]
    pub fn flush_rows(&mut self) -> SqlResult<()> {
        for pairs in [&mut self.with_updates, &mut self.without_updates].map(std::mem::take) {
            if !pairs.diffs.is_empty() {
                self.output.emit_batch(&self.build_batch(pairs))?;
            }
        }
        Ok(())
    }

    fn build_batch(&self, pairs: Pairs) -> ColumnBatch {
        let is_needed = &self.output.consumers.is_needed;
        let mut columns = Vec::from_iter(is_needed.iter().map(|_| Column::new_null(pairs.diffs.len())));
        let list_output_columns = |side: usize| {
            let offset = side * self.layouts[LEFT].arity;
            let columns = self.layouts[side].stored_columns.iter().map(move |column| Some((*column)? + offset));
            columns.map(|column| column.filter(|column| is_needed.get(*column) == Some(&true)))
        };
        for (stored_index, column) in list_output_columns(self.side).enumerate() {
            if let Some(column) = column.filter(|_| !pairs.update_indexes.is_empty()) {
                let operand = self.operands[self.layouts[self.side].get_operand_index(stored_index)];
                columns[column] = operand.gather_rows(Selection::Indexes(&pairs.update_indexes));
            }
        }
        let mut cursors = Vec::from_iter(pairs.partners.iter().map(RowRef::iter));
        for column in list_output_columns(1 - self.side) {
            match column {
                Some(column) => columns[column] = Column::decode_values(&mut cursors),
                None => cursors.iter_mut().for_each(|cursor| cursor.skip_columns(1)),
            }
        }
        ColumnBatch::from_columns(columns, pairs.diffs)
    }
}
