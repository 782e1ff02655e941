//! How a join stores the rows of one input.
//!
//! A stored row has only the *payload*: the columns that the output or the residual reads, and that are no part of the
//! key. The others are read from the key of its slot. If a row's key has another encoding than that one, as `1.00` for
//! `1.0`, and is read, it follows the payload. So in the concatenation of a stored row and its slot's key, the values
//! after the payload are always the row's own key.

use tidemark_expr::ScalarExpr;
use tidemark_repr::{RowPacker, RowRef};

use crate::graph::list_needed_columns;

/// One input of a join. Its operands are the key and the payload.
pub(super) struct SideLayout {
    pub arity: usize,
    pub key: Vec<ScalarExpr>,
    pub payload_arity: usize,
    /// The input column of each value of the payload and then of the key, up to the last that is read.
    pub stored_columns: Vec<Option<usize>>,
}

impl SideLayout {
    pub fn new(arity: usize, key: Vec<ScalarExpr>) -> Self {
        Self { arity, key, payload_arity: 0, stored_columns: Vec::new() }
    }

    /// Chooses the payload, given whether each input column `is_read`.
    pub fn set_read_columns(&mut self, mut is_read: Vec<bool>) {
        let take_column = |part: &ScalarExpr| part.as_column().filter(|column| std::mem::take(&mut is_read[*column]));
        let key_columns = Vec::from_iter(self.key.iter().map(take_column));
        self.stored_columns = list_needed_columns(&is_read).map(Some).collect();
        self.payload_arity = self.stored_columns.len();
        self.stored_columns.extend(key_columns);
        while self.stored_columns.pop_if(|column| column.is_none()).is_some() {}
    }

    /// Returns whether any column of the key is read.
    #[inline(always)]
    pub fn reads_key(&self) -> bool {
        self.stored_columns.len() > self.payload_arity
    }

    /// Returns the index of the operand for the value at `stored_index`.
    #[inline(always)]
    pub fn get_operand_index(&self, stored_index: usize) -> usize {
        stored_index.checked_sub(self.payload_arity).unwrap_or(self.key.len() + stored_index)
    }

    /// Returns the number of values in the payload and the key.
    pub fn count_operands(&self) -> usize {
        self.payload_arity + self.key.len()
    }

    /// Appends exactly the payload and the key of the stored `row`, whose slot has `key`.
    #[inline]
    pub fn write_whole_row(&self, row: &RowRef, key: &RowRef, packer: &mut RowPacker) {
        packer.push_row(row);
        if !self.reads_key() || row.split_at(self.payload_arity).1.is_empty() {
            packer.push_row(key);
        }
    }
}
