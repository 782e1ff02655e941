//! Finds the filters that a row can pass without evaluating all of them.
//!
//! Most views of a table compare one column with constants. The constants of a column divide its
//! values into segments, each with the list of filters that accept it, so a row costs one binary search
//! per such column instead of one evaluation per filter.

use std::collections::BTreeMap;

use tidemark_expr::{Comparison, Mfp, ScalarExpr};
use tidemark_repr::short_bytes::{compare_bytes, extract_prefix};
use tidemark_repr::{Datum, Key, KeyPacker};

use super::range_index::RangeIndex;

/// The most list entries of one column. Filters beyond that are evaluated for every row.
const MAX_ENTRY_COUNT: usize = 1 << 20;

/// `column comparison constant`, where the constant is not NULL.
struct Constraint {
    column: usize,
    comparison: Comparison,
    constant: Key,
}

fn parse_constraint(mfp: &Mfp, predicate: &ScalarExpr) -> Option<Constraint> {
    let (comparison, left, right) = predicate.as_comparison()?;
    let (column, comparison, constant) = match left.as_column() {
        Some(column) => (column, comparison, right.as_literal()?),
        None => (right.as_column()?, comparison.commute(), left.as_literal()?),
    };
    let is_always_stored = column + mfp.padding.count_columns() < mfp.input_arity;
    (is_always_stored && comparison != Comparison::NotEq && !constant.is_null()).then(|| Constraint {
        column,
        comparison,
        constant: Key::pack([constant]),
    })
}

/// Returns the constraints on the column that `mfp` restricts most.
fn choose_constraints(mfp: &Mfp) -> Vec<Constraint> {
    let mut constraints: Vec<_> =
        mfp.predicates.iter().filter_map(|predicate| parse_constraint(mfp, predicate)).collect();
    let count_bounds = |column: &usize| -> usize {
        let on_column = constraints.iter().filter(|constraint| constraint.column == *column);
        on_column.map(|constraint| if constraint.comparison == Comparison::Eq { 2 } else { 1 }).sum()
    };
    let column = constraints.iter().map(|constraint| constraint.column).max_by_key(count_bounds);
    constraints.retain(|constraint| Some(constraint.column) == column);
    constraints
}

/// The filters that are indexed on one column.
pub(super) struct ColumnIndex {
    pub column: usize,
    /// Sorted and distinct.
    constants: Vec<Key>,
    /// The [`extract_prefix`] of each constant.
    prefixes: Vec<u64>,
    /// Segment `2i + 1` is constant `i`, and the even segments are the values around the constants.
    segments: Vec<Vec<u32>>,
}

impl ColumnIndex {
    fn find_segment(&self, key: &[u8]) -> usize {
        // A search by prefixes alone has no unpredictable branch, and mostly ends between two constants.
        let prefix = extract_prefix(key);
        let start = self.prefixes.partition_point(|other| *other < prefix);
        let candidates = match self.prefixes[start..] {
            [_, second, ..] if second == prefix => &self.constants[start..],
            [first, ..] if first == prefix => &self.constants[start..=start],
            _ => &[],
        };
        match candidates.binary_search_by(|constant| compare_bytes(constant, key)) {
            Ok(offset) => 2 * (start + offset) + 1,
            Err(offset) => 2 * (start + offset),
        }
    }

    /// Returns the filters whose constraints hold for `value`.
    #[inline]
    pub fn find_filters(&self, value: Datum<'_>, packer: &mut KeyPacker) -> &[u32] {
        if value.is_null() { &[] } else { &self.segments[self.find_segment(packer.pack([value]))] }
    }

    fn find_accepted_segments(&self, constraints: &[Constraint]) -> std::ops::Range<usize> {
        let mut accepted = 0..self.segments.len();
        for Constraint { comparison, constant, .. } in constraints {
            let segment = self.find_segment(constant);
            let (start, end) = match comparison {
                Comparison::Lt => (0, segment),
                Comparison::LtEq => (0, segment + 1),
                Comparison::Gt => (segment + 1, usize::MAX),
                Comparison::GtEq => (segment, usize::MAX),
                Comparison::Eq => (segment, segment + 1),
                Comparison::NotEq => unreachable!("`<>` is no constraint"),
            };
            accepted = accepted.start.max(start)..accepted.end.min(end);
        }
        accepted
    }
}

/// Selects filters by their position in the list given to [`PredicateIndex::build`].
#[derive(Default)]
pub(super) struct PredicateIndex {
    pub ranges: Vec<RangeIndex>,
    pub columns: Vec<ColumnIndex>,
    /// The filters that must see every row.
    pub unindexed: Vec<u32>,
}

impl PredicateIndex {
    /// Indexes `filters`, and removes from them the predicates that the index decides. That changes no
    /// error, because a row that any predicate rejects raises none.
    pub fn build(filters: &mut [Mfp]) -> Self {
        let (ranges, other_filters) = RangeIndex::build_all(filters);
        let mut index = Self { ranges, ..Self::default() };
        let mut by_column: BTreeMap<usize, Vec<(u32, Vec<Constraint>)>> = BTreeMap::new();
        for filter in other_filters {
            let constraints = choose_constraints(&filters[filter as usize]);
            match constraints.first() {
                Some(first) => by_column.entry(first.column).or_default().push((filter, constraints)),
                None => index.unindexed.push(filter),
            }
        }
        for (column, constrained_filters) in by_column {
            index.add_column(column, &constrained_filters, filters);
        }
        index
    }

    fn add_column(&mut self, column: usize, constrained_filters: &[(u32, Vec<Constraint>)], filters: &mut [Mfp]) {
        let constraints = constrained_filters.iter().flat_map(|(_, constraints)| constraints);
        let mut constants: Vec<_> = constraints.map(|Constraint { constant, .. }| constant.clone()).collect();
        constants.sort_unstable();
        constants.dedup();
        let prefixes = constants.iter().map(|constant| extract_prefix(constant)).collect();
        let mut index =
            ColumnIndex { column, prefixes, segments: vec![Vec::new(); 2 * constants.len() + 1], constants };
        let mut entry_count = 0;
        for (filter, constraints) in constrained_filters {
            let segments = index.find_accepted_segments(constraints);
            if entry_count + segments.len() > MAX_ENTRY_COUNT {
                self.unindexed.push(*filter);
                continue;
            }
            entry_count += segments.len();
            segments.for_each(|segment| index.segments[segment].push(*filter));
            let mfp = &mut filters[*filter as usize];
            let mut predicates = std::mem::take(&mut mfp.predicates);
            predicates.retain(|predicate| {
                parse_constraint(mfp, predicate).is_none_or(|constraint| constraint.column != column)
            });
            mfp.predicates = predicates;
        }
        self.columns.push(index);
    }
}
