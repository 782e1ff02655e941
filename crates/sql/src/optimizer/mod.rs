//! The rule-based optimizer, shared by one-shot queries and dataflows.
//!
//! The result depends only on the plan, on the keys of the collections and on the given statistics. A materialized view
//! stores its [result](tidemark_catalog::DataflowPlan).
//!
//! An optimized query has no `Barrier`, and no plan has an n-ary `Join`: joins are trees of `BinaryJoin`, which are left-deep
//! in a query. Within the bounds of `growth`, each predicate sits on the lowest operator that has its columns. No
//! operator produces a column that nothing reads. `Let` identifiers are unique.

mod aggregates;
mod barrier;
mod bindings;
mod cardinality;
mod failures;
mod flat_join;
mod gates;
mod growth;
mod join_keys;
mod join_order;
mod joins;
mod maintenance;
mod maps;
mod movement;
mod outer_joins;
mod predicates;
mod projections;
mod properties;
pub mod scalar;
mod simplify;
mod stages;
mod variable_width;

use tidemark_catalog::{Catalog, DataflowPlan, MaterializedView, Statistics};
use tidemark_expr::{RelationExpr, ScalarExpr};

use crate::logical::gate::find_unused_id;

pub use barrier::{BarrierPushdown, is_single_scan};
pub(crate) use bindings::is_correlated_input;
pub use failures::can_operator_fail;
pub use failures::{can_plan_fail, copies_stored_column};
pub use joins::swap_key;
pub use movement::{Movement, can_move};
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
    optimize_measured_query(plan, catalog, &Statistics::new())
}

/// Like [`optimize`], with the join order that `statistics` suggest.
pub fn optimize_measured_query(plan: RelationExpr, catalog: &Catalog, statistics: &Statistics) -> RelationExpr {
    let analyzer = Analyzer::with_statistics(catalog, statistics);
    run_passes(plan, analyzer, false, |pushdown, plan| pushdown.push_predicates(plan, Vec::new()))
}

/// Like [`optimize`], for a plan that is maintained. Its gates store only the rows that fail.
///
/// A leakproof `Barrier` remains between a temporal filter and the expressions that can be slow. Otherwise they would be
/// evaluated for rows that are not visible yet, and delay the progress of the view or the subscription.
pub fn optimize_dataflow(plan: RelationExpr, catalog: &Catalog) -> RelationExpr {
    optimize_measured_dataflow(plan, catalog, &Statistics::new())
}

/// Like [`optimize_dataflow`], with the join order that `statistics` suggest.
pub fn optimize_measured_dataflow(plan: RelationExpr, catalog: &Catalog, statistics: &Statistics) -> RelationExpr {
    let catalog = &catalog.without_changed_constraints(plan.list_collections());
    let analyzer = Analyzer::with_statistics(catalog, statistics);
    run_passes(plan, analyzer, true, |pushdown, plan| pushdown.push_predicates(plan, Vec::new()))
}

/// Chooses and stores the optimized plan of `view`.
pub fn store_view_plan(view: &mut MaterializedView, catalog: &Catalog, statistics: Statistics) {
    view.dataflow_plan =
        DataflowPlan::new(optimize_measured_dataflow(view.plan.clone(), catalog, &statistics), statistics);
}

/// Returns the optimized plan from which every generation of `view` derives.
pub fn plan_view(view: &MaterializedView, catalog: &Catalog) -> RelationExpr {
    match &view.dataflow_plan.optimized_plan {
        Some(plan) => RelationExpr::clone(plan),
        None => optimize_measured_dataflow(view.plan.clone(), catalog, &view.dataflow_plan.statistics),
    }
}

/// Returns the number of binary joins that `plan` needs.
pub fn count_joins(plan: &RelationExpr) -> usize {
    let mut join_count = 0;
    plan.visit(&mut |operator| {
        if matches!(operator, RelationExpr::Join { .. } | RelationExpr::BinaryJoin { .. }) {
            join_count += operator.list_inputs().len().saturating_sub(1);
        }
    });
    join_count
}

/// Optimizes the rows of a view's `definition` that pass `comparisons` of its columns with constants. They are exactly
/// rows of the whole view, and raise no error that it lacks.
pub fn optimize_subset(definition: RelationExpr, comparisons: Vec<ScalarExpr>, catalog: &Catalog) -> RelationExpr {
    run_passes(definition, Analyzer::new(catalog), false, |pushdown, plan| pushdown.push_comparisons(plan, comparisons))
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
    run_passes(plan, Analyzer::new(catalog), false, |pushdown, plan| {
        pushdown.keeps_barriers = true;
        pushdown.barrier_pushdown = barrier_pushdown;
        pushdown.push_predicates(plan, Vec::new())
    })
}

fn run_passes(
    mut plan: RelationExpr,
    analyzer: Analyzer<'_>,
    is_maintained: bool,
    push: impl FnOnce(&mut predicates::Pushdown<'_>, RelationExpr) -> RelationExpr,
) -> RelationExpr {
    bindings::rename_bindings(&mut plan);
    let correlated_inputs = bindings::find_correlated_inputs(&plan);
    let gates = gates::find_gates(&plan);
    bindings::inline_bindings(&mut plan, &correlated_inputs, &gates);
    plan.visit_mut(&mut simplify::fold_scalars);
    plan.visit_mut(&mut aggregates::align_collecting_aggregates);
    maps::postpone_all_maps(&mut plan, &gates);
    let mut pushdown = predicates::Pushdown::new(analyzer, &correlated_inputs, is_maintained);
    pushdown.next_local_id = find_unused_id(&plan);
    let plan = push(&mut pushdown, plan);
    let mut plan = projections::prune_plan(plan, Some(&pushdown.analyzer));
    plan.visit_mut(&mut simplify::simplify_operator);
    if is_maintained {
        if !gates.is_empty() {
            gates::narrow_gates(&mut plan, &gates);
        }
        bindings::inline_bindings(&mut plan, &correlated_inputs, &gates);
        pushdown.next_local_id = find_unused_id(&plan);
        pushdown.rewrite_for_maintenance(&mut plan);
    }
    bindings::inline_bindings(&mut plan, &correlated_inputs, &gates);
    plan.visit_mut(&mut simplify::simplify_operator);
    plan
}
