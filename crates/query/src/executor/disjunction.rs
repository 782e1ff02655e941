//! The ways in which an `OR` can use indexes. Row comparisons and lists of rows are bound as `OR`.

use std::collections::BTreeMap;

use tidemark_expr::{Comparison, Function, Mfp, ScalarExpr};
use tidemark_sql::optimizer::scalar::Constraint;
use tidemark_sql::optimizer::{Movement, can_move};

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

/// Merges the `branches` that compare one column with values that cannot fail into one list for that column.
fn merge_equalities(branches: &[ScalarExpr], input_arity: usize) -> Vec<ScalarExpr> {
    let (mut lists, mut merged) = (BTreeMap::<usize, Vec<ScalarExpr>>::new(), Vec::new());
    for branch in branches {
        match find_constraint(branch, input_arity) {
            Some((column, Constraint::Compare(Comparison::Eq, value))) if can_move(&value, Movement::Speculation) => {
                lists.entry(column).or_default().push(value)
            }
            _ => merged.push(branch.clone()),
        }
    }
    for (column, values) in lists {
        let mut array = ScalarExpr::new_call(Function::MakeArray, values);
        array.fold();
        merged.push(Constraint::InArray(array).to_predicate(ScalarExpr::Column(column)));
    }
    merged
}

/// Replaces each branch of the form `a AND (b OR c)` with `a AND b` and `a AND c`, unless that gives too many.
fn distribute_conjuncts(branches: &[ScalarExpr]) -> Option<Vec<ScalarExpr>> {
    let mut distributed = Vec::new();
    for branch in branches {
        let mut conjuncts = list_conjuncts(branch);
        let nested = conjuncts.extract_if(.., |conjunct| matches!(conjunct, ScalarExpr::Or(_))).next();
        match nested {
            Some(ScalarExpr::Or(operands)) if distributed.len() + operands.len() > MAX_BRANCH_COUNT => return None,
            Some(ScalarExpr::Or(operands)) => distributed
                .extend(operands.into_iter().map(|operand| ScalarExpr::And([&conjuncts[..], &[operand]].concat()))),
            _ => distributed.push(branch.clone()),
        }
    }
    (distributed.len() > branches.len()).then_some(distributed)
}

/// Returns a part of `mfp` for each of the `branches` of its predicate at `predicate_index`.
fn split_filter(mfp: &Mfp, predicate_index: usize, branches: &[ScalarExpr]) -> Vec<Mfp> {
    // Alone, a conjunct would raise its error for a row that another branch accepts. So it stays in the whole predicate.
    let is_separable = |expression: &ScalarExpr| can_move(expression, Movement::IntoAccessPath);
    let selectors =
        branches.iter().map(|branch| Vec::from_iter(list_conjuncts(branch).into_iter().filter(is_separable)));
    let selectors = Vec::from_iter(selectors);
    let replaced = predicate_index..predicate_index + usize::from(branches.iter().all(is_separable));
    let reject_rows = |selector: &Vec<ScalarExpr>| {
        let mut rejection =
            ScalarExpr::new_not(ScalarExpr::new_call(Function::IsTrue, vec![ScalarExpr::And(selector.clone())]));
        rejection.fold();
        rejection
    };
    let build_part = |index: usize| {
        let mut part = mfp.clone();
        let predicates = selectors[index].iter().cloned().chain(selectors[..index].iter().map(reject_rows));
        part.predicates.splice(replaced.clone(), predicates);
        part
    };
    (0..branches.len()).map(build_part).collect()
}

/// Lists the ways to split `mfp` at an `OR`, coarsest first. Each row of `mfp` comes from exactly one part of a split.
pub(super) fn list_splits(mfp: &Mfp) -> impl Iterator<Item = Vec<Mfp>> {
    let candidates = list_disjunctions(mfp).flat_map(|(predicate_index, branches)| {
        let first = if branches.len() > MAX_BRANCH_COUNT {
            merge_equalities(branches, mfp.input_arity)
        } else {
            branches.to_vec()
        };
        std::iter::successors(Some(first), |branches| distribute_conjuncts(branches))
            .take_while(|branches| branches.len() <= MAX_BRANCH_COUNT)
            .map(move |branches| (predicate_index, branches))
    });
    // Each split copies the whole filter.
    candidates.take(MAX_BRANCH_COUNT).map(|(predicate_index, branches)| split_filter(mfp, predicate_index, &branches))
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
        let equalities: Vec<BTreeMap<usize, ScalarExpr>> = branches.iter().map(list_equalities).collect();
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
