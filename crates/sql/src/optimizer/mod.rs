//! The rule-based optimizer, shared by one-shot queries and dataflows.
//!
//! The result depends only on the plan and on the keys of the collections, which never change, so
//! every replica of a view derives the same dataflow.
//!
//! An optimized query has no `Barrier`, and no plan has an n-ary `Join`: inner joins are left-deep trees of `BinaryJoin`, in
//! execution order. Within the bounds of `growth`, each predicate sits on the lowest operator that has its columns. No
//! operator produces a column that nothing reads. `Let` identifiers are unique.

mod aggregates;
mod barrier;
mod bindings;
mod failures;
mod gates;
mod growth;
mod join_order;
mod joins;
mod maps;
mod predicates;
mod projections;
mod properties;
pub mod scalar;
mod simplify;
mod stages;
mod variable_width;

use tidemark_catalog::Catalog;
use tidemark_expr::{RelationExpr, ScalarExpr};

pub use barrier::{BarrierPushdown, is_single_scan};
pub(crate) use bindings::is_correlated_input;
pub use failures::can_operator_fail;
pub use failures::{can_plan_fail, copies_stored_column};
pub use joins::swap_key;
pub use projections::prune_columns;
pub use properties::{Analyzer, COLLECTION_ROW_COUNT};
pub use stages::plan_stages;

/// Returns columns in which no two rows of the optimized `plan` are equal, if some are known.
pub fn find_unique_key(plan: &RelationExpr, catalog: &Catalog) -> Option<Vec<usize>> {
    Analyzer::new(catalog).find_unique_key(plan)
}

/// Returns a plan with the same result as `plan` that is cheaper to execute and to maintain.
///
/// `plan` must come from the binder, with at most further operators above it. It must not be optimized already.
pub fn optimize(plan: RelationExpr, catalog: &Catalog) -> RelationExpr {
    run_passes(plan, catalog, false, |pushdown, plan| pushdown.push_predicates(plan, Vec::new()))
}

/// Like [`optimize`], for a plan that is maintained. Its gates store only the rows that fail.
///
/// A leakproof `Barrier` remains between a temporal filter and the expressions that can be slow. Otherwise they would be
/// evaluated for rows that are not visible yet, and delay the progress of the view or the subscription.
pub fn optimize_dataflow(plan: RelationExpr, catalog: &Catalog) -> RelationExpr {
    let catalog = &catalog.without_changed_constraints(plan.list_collections());
    run_passes(plan, catalog, true, |pushdown, plan| {
        pushdown.keeps_temporal_barriers = true;
        pushdown.push_predicates(plan, Vec::new())
    })
}

/// Optimizes the rows of a view's `definition` that pass `comparisons` of its columns with constants. They are exactly
/// rows of the whole view, and raise no error that it lacks. Like a dataflow, the plan can run at a time before `catalog`.
pub fn optimize_subset(definition: RelationExpr, comparisons: Vec<ScalarExpr>, catalog: &Catalog) -> RelationExpr {
    let catalog = &catalog.without_changed_constraints(definition.list_collections());
    run_passes(definition, catalog, false, |pushdown, plan| pushdown.push_comparisons(plan, comparisons))
}

/// Like [`optimize`], but keeps each `Barrier` below the comparisons with `mz_now()` that were above it. The input of such
/// a comparison then has no hidden row.
///
/// The comparisons below a barrier do see hidden rows. `barrier_pushdown` limits how the reader can select those.
pub fn optimize_with_barriers(
    plan: RelationExpr,
    barrier_pushdown: BarrierPushdown,
    catalog: &Catalog,
) -> RelationExpr {
    run_passes(plan, catalog, false, |pushdown, plan| {
        pushdown.keeps_barriers = true;
        pushdown.barrier_pushdown = barrier_pushdown;
        pushdown.push_predicates(plan, Vec::new())
    })
}

fn run_passes(
    mut plan: RelationExpr,
    catalog: &Catalog,
    narrows_gates: bool,
    push: impl FnOnce(&mut predicates::Pushdown<'_>, RelationExpr) -> RelationExpr,
) -> RelationExpr {
    bindings::rename_bindings(&mut plan);
    let correlated_inputs = bindings::find_correlated_inputs(&plan);
    let gates = gates::find_gates(&plan);
    bindings::inline_bindings(&mut plan, &correlated_inputs, &gates);
    plan.visit_mut(&mut simplify::fold_scalars);
    plan.visit_mut(&mut aggregates::align_collecting_aggregates);
    maps::postpone_all_maps(&mut plan, &gates);
    let plan = push(&mut predicates::Pushdown::new(catalog, &correlated_inputs), plan);
    let mut plan = projections::prune_columns(plan);
    plan.visit_mut(&mut simplify::simplify_operator);
    if narrows_gates && !gates.is_empty() {
        gates::narrow_gates(&mut plan, &gates);
    }
    bindings::inline_bindings(&mut plan, &correlated_inputs, &gates);
    plan.visit_mut(&mut simplify::simplify_operator);
    plan
}
