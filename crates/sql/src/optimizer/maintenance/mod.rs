//! Rewrites that make the work for a change proportional to the changed output. They pay only in a dataflow.
//!
//! They run after column pruning and keep each `TopK` and `Window` with its columns, so ties are broken as in a query.
//! They evaluate no expression on further rows unless it cannot fail, so they need not know where barriers were.

mod as_of;
mod range_joins;
mod rank_filters;

use tidemark_expr::RelationExpr;

use super::predicates::Pushdown;

impl Pushdown<'_> {
    /// Applies all rewrites to the optimized `plan`.
    pub(super) fn rewrite_for_maintenance(&mut self, plan: &mut RelationExpr) {
        self.rewrite_operators(plan, |pushdown, operator| {
            pushdown.limit_ranks(operator);
            pushdown.limit_to_nearest_matches(operator);
        });
        self.rewrite_operators(plan, Self::choose_range_conditions);
    }

    /// Calls `rewrite` on every operator, inputs first. The analyzer then knows the bindings in its scope.
    fn rewrite_operators(&mut self, plan: &mut RelationExpr, rewrite: fn(&mut Self, &mut RelationExpr)) {
        if let RelationExpr::Let { id, value, body } = plan {
            self.rewrite_operators(value, rewrite);
            self.analyzer.add_binding(*id, value);
            return self.rewrite_operators(body, rewrite);
        }
        plan.list_inputs_mut().into_iter().for_each(|input| self.rewrite_operators(input, rewrite));
        rewrite(self, plan);
    }
}

/// Returns the plan below the maps and projections of `plan`, and for each column of `plan` the one there that it copies.
fn skip_projections(plan: &mut RelationExpr) -> (&mut RelationExpr, Vec<Option<usize>>) {
    let arity = plan.get_arity();
    match plan {
        RelationExpr::Project { input, columns } => {
            let (source, origins) = skip_projections(input);
            (source, columns.iter().map(|column| origins[*column]).collect())
        }
        RelationExpr::Map { input, .. } => {
            let (source, mut origins) = skip_projections(input);
            origins.resize(arity, None);
            (source, origins)
        }
        _ => (plan, (0..arity).map(Some).collect()),
    }
}
