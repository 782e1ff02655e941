//! The order of the rows of a relation, which a view stores with its plan.

use serde::{Deserialize, Serialize};
use tidemark_expr::ColumnOrder;

/// The order in which PostgreSQL would produce the rows of a relation.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RowOrder {
    /// The sort columns. Without any, the order is unspecified.
    pub columns: Vec<ColumnOrder>,
    /// Whether no two rows are equal in `columns`.
    pub is_total: bool,
    /// What determines the order.
    pub origin: OrderOrigin,
    /// The index in `columns` of the first row number of a window. In a view, one change can alter it for a whole
    /// window partition.
    pub row_number_index: Option<usize>,
}

/// What determines a [`RowOrder`], from the weakest reason to the strongest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum OrderOrigin {
    /// The order depends on PostgreSQL's choice of a join method. It breaks ties, but is not worth a sort.
    #[default]
    Incidental,
    /// The order in which an operator produces rows, as `VALUES`, a table function or a window does.
    Production,
    /// The order of an `ORDER BY` clause.
    OrderBy,
}

impl RowOrder {
    /// Creates the order of rows that `ordinal` numbers.
    pub fn new_numbered(ordinal: usize) -> Self {
        Self::new_produced(vec![ColumnOrder::new_ascending(ordinal)], true)
    }

    /// Creates the order of an operator that produces its rows sorted by `columns`.
    pub fn new_produced(columns: Vec<ColumnOrder>, is_total: bool) -> Self {
        Self { columns, is_total, origin: OrderOrigin::Production, row_number_index: None }
    }

    /// Returns the order of a nested loop, in which each row of this total order yields rows in the order `inner`.
    pub fn nest_order(self, inner: Self) -> Self {
        let origin = self.origin.max(OrderOrigin::Production);
        let row_number_index = self.row_number_index.or(inner.row_number_index.map(|index| self.columns.len() + index));
        Self { columns: [self.columns, inner.columns].concat(), is_total: inner.is_total, origin, row_number_index }
    }

    /// Returns the order for a consumer. If it `has_sort_keys` of its own, the order only breaks their ties, which
    /// is not worth maintaining a row number.
    pub fn restrict_for_consumer(mut self, has_sort_keys: bool) -> Self {
        if let (true, Some(index)) = (has_sort_keys, self.row_number_index) {
            self.columns.truncate(index);
            return Self { is_total: false, row_number_index: None, ..self };
        }
        self
    }

    /// Returns the order of the rows that `ordinal` numbers for each row of this total order.
    pub fn append_ordinal(self, ordinal: usize) -> Self {
        self.nest_order(Self::new_numbered(ordinal))
    }
}
