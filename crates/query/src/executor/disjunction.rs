//! The ways in which an `OR` can use indexes. Row comparisons and lists of rows are bound as `OR`.

use tidemark_expr::{Comparison, Function, Mfp, ScalarExpr};
use tidemark_sql::optimizer::scalar::Constraint;

use super::access::JoinedColumn;
use super::pushdown::find_constraint;

/// Each branch is a fetch whose filter also has all earlier branches, so their total size is quadratic.
const MAX_BRANCH_COUNT: usize = 16;

fn list_disjunctions(mfp: &Mfp) -> impl Iterator<Item = (usize, &[ScalarExpr])> {
    mfp.predicates.iter().enumerate().filter_map(|(index, predicate)| match predicate {
        ScalarExpr::Or(branches) => Some((index, branches.as_slice())),
        _ => None,
    })
}

fn list_conjuncts(branch: &ScalarExpr) -> Vec<ScalarExpr> {
    let mut conjuncts = Vec::new();
    branch.clone().split_conjuncts(&mut conjuncts);
    conjuncts
}

/// For each `OR` of `mfp`, returns one transformation per branch. Each row of `mfp` comes from exactly one of them.
pub(super) fn list_splits(mfp: &Mfp) -> impl Iterator<Item = Vec<Mfp>> {
    let reject =
        |branch: &ScalarExpr| ScalarExpr::new_not(ScalarExpr::new_call(Function::IsTrue, vec![branch.clone()]));
    // A part would raise the error of its branch for a row that a later branch accepts.
    let disjunctions = list_disjunctions(mfp).filter(|(_, branches)| {
        branches.len() <= MAX_BRANCH_COUNT && !branches.iter().any(ScalarExpr::can_fail_for_row)
    });
    // Each split copies the whole filter.
    disjunctions.take(MAX_BRANCH_COUNT).map(move |(predicate_index, branches)| {
        let build_part = |index: usize| {
            let mut part = mfp.clone();
            let predicates = list_conjuncts(&branches[index]).into_iter().chain(branches[..index].iter().map(reject));
            part.predicates.splice(predicate_index..=predicate_index, predicates);
            part
        };
        (0..branches.len()).map(build_part).collect()
    })
}

/// The values that the branches of an `OR` require of the columns that all of them compare with a constant.
pub(super) struct KeyList {
    /// The key index of each is its index in a row.
    pub(super) columns: Vec<JoinedColumn>,
    pub(super) rows: Vec<Vec<ScalarExpr>>,
}

impl KeyList {
    /// Returns the list of the first `OR` of `mfp` that has one.
    pub(super) fn from_filter(mfp: &Mfp) -> Option<Self> {
        list_disjunctions(mfp).find_map(|(_, branches)| Self::from_branches(branches, mfp.input_arity))
    }

    fn from_branches(branches: &[ScalarExpr], input_arity: usize) -> Option<Self> {
        // The list evaluates every key, also one that a constant condition of its branch guards.
        let is_guarded = |branch: &ScalarExpr| {
            branch.can_fail() && list_conjuncts(branch).iter().any(|conjunct| conjunct.list_columns().is_empty())
        };
        if branches.iter().any(is_guarded) {
            return None;
        }
        let find_equality = |conjunct: ScalarExpr| match find_constraint(&conjunct, input_arity)? {
            (column, Constraint::Compare(Comparison::Eq, value)) => Some((column, value)),
            _ => None,
        };
        let list_equalities = |branch| list_conjuncts(branch).into_iter().filter_map(find_equality).collect();
        let equalities: Vec<std::collections::BTreeMap<usize, ScalarExpr>> =
            branches.iter().map(list_equalities).collect();
        let is_shared = |column: &&usize| equalities.iter().all(|values| values.contains_key(column));
        let shared_columns = equalities.first()?.keys().filter(is_shared).enumerate();
        let columns: Vec<_> =
            shared_columns.map(|(key_index, &column)| JoinedColumn { column, key_index, nulls_equal: false }).collect();
        let rows =
            equalities.iter().map(|values| columns.iter().map(|joined| values[&joined.column].clone()).collect());
        let rows = rows.collect();
        (!columns.is_empty()).then_some(Self { columns, rows })
    }
}
