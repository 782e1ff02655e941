//! Tests rows against the filters of a read set, in a time that does not grow with the number of lookups among them.

use std::collections::{BTreeMap, BTreeSet};

use smallvec::SmallVec;
use tidemark_expr::{Mfp, MfpEvaluator};
use tidemark_repr::hash::HashMap;
use tidemark_repr::work::{QUOTA, ROW_WORK, Work, charge_rows, measure_work, try_within_quota};
use tidemark_repr::{Key, KeyPacker, RowRef};

/// The work that the filters of one test may use, enough to compile a regular expression. The whole log waits for them,
/// so beyond their quota every row counts as a match.
const FILTER_QUOTA: Work = 10 * QUOTA;
/// Each row adds this much to the quota for each of the first [`MAX_FUNDED_FILTER_COUNT`] filters, so that a few cheap
/// filters never exhaust it, and the work stays linear in the rows.
const FILTER_QUOTA_PER_ROW: Work = 32 * ROW_WORK;
const MAX_FUNDED_FILTER_COUNT: usize = 64;

/// For each key of some columns, the indexes of the filters that require it.
type FiltersByKey = HashMap<Key, SmallVec<[usize; 1]>>;

/// The filters of a read set, indexed by the values that they require.
#[derive(Default)]
pub struct FilterIndex {
    filters: Vec<Mfp>,
    keyed_filters: BTreeMap<Vec<usize>, FiltersByKey>,
    other_filters: Vec<usize>,
    /// The columns that any filter reads.
    pub read_columns: BTreeSet<usize>,
}

impl FilterIndex {
    pub fn new(filters: &[Mfp]) -> Self {
        let mut index = Self { filters: filters.to_vec(), ..Self::default() };
        for (filter_index, filter) in filters.iter().enumerate() {
            let mut columns = Vec::from_iter(filter.list_input_columns());
            index.read_columns.extend(&columns);
            columns.retain(|column| filter.find_required_keys(&[*column]).is_some());
            let Some((columns, keys)) = filter.find_required_keys(&columns) else {
                index.other_filters.push(filter_index);
                continue;
            };
            let by_key = index.keyed_filters.entry(columns.to_vec()).or_default();
            keys.into_iter().for_each(|key| by_key.entry(key).or_default().push(filter_index));
        }
        index
    }

    pub fn is_empty(&self) -> bool {
        self.filters.is_empty()
    }

    /// Returns a function that is true for each row that passes a filter, makes one fail or exhausts the quota.
    pub fn create_matcher(&self) -> impl FnMut(&RowRef) -> bool {
        let (mut evaluators, mut packer, mut remaining_work) = (HashMap::default(), KeyPacker::new(), FILTER_QUOTA);
        move |row| {
            remaining_work += FILTER_QUOTA_PER_ROW * self.filters.len().min(MAX_FUNDED_FILTER_COUNT) as Work;
            let keyed =
                self.keyed_filters.iter().filter_map(|(columns, by_key)| by_key.get(packer.pack_columns(row, columns)));
            let mut candidates = keyed.flatten().chain(&self.other_filters);
            let test_filter = |&index: &usize| {
                charge_rows(1);
                let evaluator =
                    evaluators.entry(index).or_insert_with(|| MfpEvaluator::new(self.filters[index].clone()));
                !matches!(evaluator.evaluate(row), Ok(None))
            };
            let (is_match, work) = measure_work(|| try_within_quota(remaining_work, || candidates.any(test_filter)));
            remaining_work -= work;
            is_match.unwrap_or(true)
        }
    }
}

#[cfg(test)]
mod tests {
    use tidemark_expr::{Comparison, ScalarExpr};
    use tidemark_repr::{Datum, Row};

    use super::*;

    fn build_filter(comparisons: &[(usize, Comparison, i64)]) -> Mfp {
        Mfp::new(2).filter(comparisons.iter().map(|&(column, comparison, value)| {
            ScalarExpr::new_comparison(comparison, ScalarExpr::Column(column), ScalarExpr::new_literal(value))
        }))
    }

    #[test]
    fn many_lookups_match_exactly_the_rows_that_pass_one() {
        let lookups = (0..5000).map(|value| build_filter(&[(0, Comparison::Eq, 1), (1, Comparison::Eq, 2 * value)]));
        let index = FilterIndex::new(&Vec::from_iter(lookups.chain([build_filter(&[(1, Comparison::Lt, 10)])])));
        let mut is_match = index.create_matcher();
        for (tenant, value) in (0..10_000).flat_map(|value| [(1, value), (2, value)]) {
            let expected = (tenant == 1 && value % 2 == 0) || value < 10;
            assert_eq!(is_match(&Row::pack([tenant, value].map(Datum::Int))), expected, "({tenant}, {value})");
        }
    }
}
