//! The equality conditions of the joins that keep the rows of each key in order.

use tidemark_columnar::Column;
use tidemark_expr::{JoinKey, Mfp};

/// The keys of a join. They are the first operands of both its sides.
pub(super) struct JoinKeys(Vec<JoinKey>);

impl JoinKeys {
    pub fn new(keys: &[JoinKey]) -> Self {
        Self(keys.to_vec())
    }

    pub fn get_arity(&self) -> usize {
        self.0.len()
    }

    /// Extends `input`, which gives the columns of `side`, so that it gives the key followed by `columns`.
    pub fn project_operands(&self, side: usize, input: Mfp, columns: impl IntoIterator<Item = usize>) -> Mfp {
        let key_columns = (input.get_output_arity()..).take(self.get_arity());
        input.map(self.0.iter().map(|key| [&key.left, &key.right][side].clone())).project(key_columns.chain(columns))
    }

    /// Returns false if the key at `index` of `key_columns` has a NULL that equals nothing.
    pub fn can_match(&self, key_columns: &[&Column], index: usize) -> bool {
        self.0.iter().zip(key_columns).all(|(key, column)| key.nulls_equal || !column.is_null(index))
    }
}
