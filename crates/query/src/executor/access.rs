//! The choice of an access path: which index a fetch reads, and with which keys or bounds.

use std::ops::Bound;

use tidemark_catalog::{Catalog, Item};
use tidemark_expr::{ColumnOrder, Comparison, ScalarExpr};
use tidemark_sql::optimizer::scalar::Constraint;
use tidemark_store::{Columns, ScanOrder};

use super::text_prefix::TextPrefix;

/// How a fetch selects rows.
#[derive(Debug)]
pub(crate) enum Access {
    Scan,
    Keys(KeyLookup),
    Range(Box<RangeLookup>),
}

/// Lookups of the rows whose `columns` equal `parts`.
#[derive(Debug)]
pub(crate) struct KeyLookup {
    pub(crate) columns: Columns,
    /// One part per column. Either one is an array, or some are joined, or all are values.
    pub(super) parts: Vec<KeyPart>,
    /// Whether a key selects at most one row.
    pub(super) is_unique: bool,
    /// Whether an index starts with `columns`. Otherwise the worker filters a scan.
    pub(crate) is_indexed: bool,
}

#[derive(Debug)]
pub(super) enum KeyPart {
    Value(ScalarExpr),
    /// Each element of an array.
    Array(ScalarExpr),
    /// A column of each row of the fetch's key slot.
    Joined {
        column: usize,
        nulls_equal: bool,
    },
}

/// A range of an index: equal values in the leading columns and bounds on the next one.
#[derive(Debug)]
pub(crate) struct RangeLookup {
    pub(crate) columns: Columns,
    pub(super) prefix: Vec<ScalarExpr>,
    pub(super) lower: Bound<ScalarExpr>,
    pub(super) upper: Bound<ScalarExpr>,
    /// Supplies the bounds, if there are no others.
    pub(super) text_prefix: Option<TextPrefix>,
    /// Whether no row with NULL in the bounded column is needed.
    pub(super) excludes_null: bool,
    pub(super) order: ScanOrder,
    /// Whether `order` gives all requested sort columns, and not just the first ones.
    pub(super) is_sorted: bool,
}

/// A stored column that a join compares with its left input.
#[derive(Clone, Copy)]
pub(super) struct JoinedColumn {
    pub(super) column: usize,
    /// The index of the join key.
    pub(super) key_index: usize,
    pub(super) nulls_equal: bool,
}

/// What is known about the rows that a fetch needs.
pub(super) struct AccessRequest<'a> {
    pub(super) item: &'a Item,
    /// The constraints on stored columns.
    pub(super) constraints: Vec<(usize, Constraint)>,
    pub(super) text_prefixes: Vec<(usize, TextPrefix)>,
    /// The columns with `IS NOT NULL`.
    pub(super) non_null_columns: Vec<usize>,
    pub(super) joined: &'a [JoinedColumn],
    /// Whether the join's left input is expected to be much smaller than a collection.
    pub(super) is_join_selective: bool,
    /// The order of stored columns in which a limited number of rows is needed. Empty without one.
    pub(super) order: &'a [ColumnOrder],
    /// Whether an index that provides `order` wins over every other.
    pub(super) prefers_order: bool,
}

/// The merits of an access path, most important first.
#[derive(Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rank {
    pub(super) is_unique: bool,
    has_constant_unique_key: bool,
    equality_count: usize,
    has_bound: bool,
    is_sorted: bool,
    is_ordered: bool,
    /// It ranks last, because a pattern in a parameter may start with a wildcard.
    has_text_prefix: bool,
}

impl AccessRequest<'_> {
    /// Returns the best access path. In its joined parts, `column` is the index of the join key.
    pub(super) fn choose_access(&self, catalog: &Catalog) -> (Rank, Access) {
        let secondary = catalog.list_indexes(self.item.id).map(|(_, index)| index.columns.as_slice());
        let indexes: Vec<&[usize]> = std::iter::once(self.item.get_key_columns())
            .chain(secondary)
            .map(|columns| &columns[..columns.iter().take_while(|column| self.is_stored(**column)).count()])
            .collect();
        let find_best = |uses_join: bool| {
            let candidates =
                indexes.iter().flat_map(|index| [self.match_keys(index, uses_join), self.match_range(index)]);
            // Among equals, `max_by` returns the last, and the primary index should win.
            let is_preferred = |rank: &Rank| self.prefers_order && rank.is_ordered;
            let candidates = candidates.flatten().rev();
            candidates.max_by(|(left, _), (right, _)| (is_preferred(left), left).cmp(&(is_preferred(right), right)))
        };
        let best = find_best(self.is_join_selective).or_else(|| find_best(true));
        best.unwrap_or_else(|| (Rank::default(), self.match_unindexed_keys().unwrap_or(Access::Scan)))
    }

    /// Returns whether an index sees the value of `column`. It sees NULL in rows that predate the column.
    fn is_stored(&self, column: usize) -> bool {
        let Some(table) = self.item.as_table() else { return true };
        let first_padded = table.columns.len() - table.padding.count_columns();
        column < first_padded || table.padding.get_datum(column - first_padded).is_null()
    }

    fn list_constraints(&self, column: usize) -> impl Iterator<Item = &Constraint> {
        self.constraints.iter().filter(move |(subject, _)| *subject == column).map(|(_, constraint)| constraint)
    }

    /// Returns the value that `column` must equal.
    pub(super) fn find_value(&self, column: usize) -> Option<&ScalarExpr> {
        self.list_constraints(column).find_map(|constraint| match constraint {
            Constraint::Compare(Comparison::Eq, value) => Some(value),
            _ => None,
        })
    }

    fn match_keys(&self, index: &[usize], uses_join: bool) -> Option<(Rank, Access)> {
        let mut parts = Vec::new();
        let (mut has_array, mut has_join) = (false, false);
        for &column in index {
            let array = self.list_constraints(column).find_map(|constraint| match constraint {
                Constraint::InArray(array) if !has_array && !has_join => Some(array),
                _ => None,
            });
            let joined = self.joined.iter().find(|joined| uses_join && !has_array && joined.column == column);
            parts.push(if let Some(value) = self.find_value(column) {
                KeyPart::Value(value.clone())
            } else if let Some(array) = array {
                has_array = true;
                KeyPart::Array(array.clone())
            } else if let Some(joined) = joined {
                has_join = true;
                KeyPart::Joined { column: joined.key_index, nulls_equal: joined.nulls_equal }
            } else {
                break;
            });
        }
        let columns = Columns::from_slice(&index[..parts.len()]);
        let key = self.item.get_key_columns();
        let is_unique = !key.is_empty() && key.iter().all(|column| columns.contains(column));
        let rank = Rank {
            is_unique,
            has_constant_unique_key: is_unique && !has_join,
            equality_count: if is_unique { 0 } else { parts.len() },
            ..Rank::default()
        };
        (!parts.is_empty()).then_some((rank, Access::Keys(KeyLookup { columns, parts, is_unique, is_indexed: true })))
    }

    /// Sending a few join keys to a scan is cheaper than receiving the whole collection.
    fn match_unindexed_keys(&self) -> Option<Access> {
        let joined = self.joined.iter().find(|joined| self.is_join_selective && self.is_stored(joined.column))?;
        let parts = vec![KeyPart::Joined { column: joined.key_index, nulls_equal: joined.nulls_equal }];
        let columns = Columns::from_slice(&[joined.column]);
        Some(Access::Keys(KeyLookup { columns, parts, is_unique: false, is_indexed: false }))
    }

    fn match_range(&self, index: &[usize]) -> Option<(Rank, Access)> {
        let prefix: Vec<ScalarExpr> = index.iter().map_while(|column| self.find_value(*column).cloned()).collect();
        let (mut lower, mut upper) = (Bound::Unbounded, Bound::Unbounded);
        let column = *index.get(prefix.len())?;
        for constraint in self.list_constraints(column) {
            match constraint.clone() {
                Constraint::Compare(Comparison::Gt, value) => lower = Bound::Excluded(value),
                Constraint::Compare(Comparison::GtEq, value) => lower = Bound::Included(value),
                Constraint::Compare(Comparison::Lt, value) => upper = Bound::Excluded(value),
                Constraint::Compare(Comparison::LtEq, value) => upper = Bound::Included(value),
                _ => {}
            }
        }
        let has_bound = lower != Bound::Unbounded || upper != Bound::Unbounded;
        let text_prefix = self.text_prefixes.iter().find(|(subject, _)| *subject == column && !has_bound);
        let text_prefix = text_prefix.map(|(_, text_prefix)| text_prefix.clone());
        let (order, is_sorted) = self.match_order(&index[prefix.len()..]);
        let rank = Rank {
            equality_count: prefix.len(),
            has_bound: has_bound || text_prefix.as_ref().is_some_and(TextPrefix::is_literal),
            is_sorted,
            is_ordered: order != ScanOrder::Any,
            has_text_prefix: text_prefix.is_some(),
            ..Rank::default()
        };
        let (columns, excludes_null) = (Columns::from_slice(index), self.rejects_null(column));
        let lookup = RangeLookup { columns, prefix, lower, upper, text_prefix, excludes_null, order, is_sorted };
        (rank.has_bound || rank.is_ordered || rank.has_text_prefix).then_some((rank, Access::Range(Box::new(lookup))))
    }

    fn rejects_null(&self, column: usize) -> bool {
        self.list_constraints(column).next().is_some() || self.non_null_columns.contains(&column)
    }

    /// Returns the direction in which an index on `columns` yields the first requested sort columns, and whether it yields all.
    fn match_order(&self, columns: &[usize]) -> (ScanOrder, bool) {
        let items: Vec<&ColumnOrder> =
            self.order.iter().filter(|item| self.find_value(item.column).is_none()).collect();
        let matches_column = |(item, column): &(&&ColumnOrder, &usize)| {
            let is_non_null = self.rejects_null(**column)
                || self.item.as_table().is_some_and(|table| !table.columns[**column].nullable);
            // An index has NULL after all values.
            item.column == **column
                && item.descending == items[0].descending
                && (item.nulls_first == item.descending || is_non_null)
        };
        match items.iter().zip(columns).take_while(matches_column).count() {
            0 => (ScanOrder::Any, false),
            match_count if items[0].descending => (ScanOrder::Descending, match_count == items.len()),
            match_count => (ScanOrder::Ascending, match_count == items.len()),
        }
    }
}

impl Access {
    /// Returns whether the access reads an index in order.
    pub(crate) fn is_ordered(&self) -> bool {
        matches!(self, Self::Range(lookup) if lookup.order != ScanOrder::Any)
    }

    /// Returns whether the rows arrive in the requested order.
    pub(super) fn is_sorted(&self) -> bool {
        matches!(self, Self::Range(lookup) if lookup.is_sorted)
    }

    /// Returns whether the access reads only the rows of some values of an index.
    pub(crate) fn is_keyed(&self) -> bool {
        match self {
            Self::Scan => false,
            Self::Keys(lookup) => lookup.is_indexed,
            Self::Range(lookup) => !lookup.prefix.is_empty(),
        }
    }
}

impl KeyLookup {
    /// Returns whether every row that the lookup returns satisfies `constraint` on `column`.
    pub(super) fn implies_constraint(&self, column: usize, constraint: &Constraint) -> bool {
        self.columns.iter().zip(&self.parts).any(|(key_column, part)| {
            *key_column == column
                && match (part, constraint) {
                    (KeyPart::Value(value), Constraint::Compare(Comparison::Eq, required))
                    | (KeyPart::Array(value), Constraint::InArray(required)) => value == required,
                    _ => false,
                }
        })
    }
}
