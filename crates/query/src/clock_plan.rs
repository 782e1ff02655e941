//! The queries that tell when the result of a query can change through the passing of time alone.
//!
//! With the stored rows fixed, a result changes only at a breakpoint of one of its comparisons with `mz_now()`, in
//! the query or in a view below it. Up to the first such breakpoint the input of every comparison is constant, so it
//! suffices to find the least bound ahead of the clock among each comparison's present input rows.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use tidemark_catalog::Catalog;
use tidemark_expr::clock::{ClockComparison, uses_mz_now};
use tidemark_expr::{ColumnOrder, ContextValue, Finishing, Function, JoinKind, LocalId, RelationExpr, ScalarExpr};
use tidemark_repr::{CollectionId, Datum, SqlError, SqlResult};
use tidemark_sql::optimizer::{BarrierPushdown, optimize_with_barriers};

use crate::PreparedQuery;
use crate::hidden_rows::{HiddenRows, has_hidden_tables, requires_visible_rows};
use crate::view_definition::find_definition;

/// A query that depends on `mz_now()`.
#[derive(Debug)]
pub(crate) struct ClockPlan {
    relation: RelationExpr,
    /// Whether the role lacks `SELECT` on a table below `relation`.
    has_hidden_rows: bool,
    /// The values of the session that the query reads.
    pub context_values: Vec<ContextValue>,
    /// Planned on first use, because only transactions that write need them.
    bound_queries: OnceLock<SqlResult<Vec<BoundQuery>>>,
    /// Present if a result row proves that the keys which the query names are visible. They may then select the bounds.
    keyed_bound_queries: Option<OnceLock<SqlResult<Vec<BoundQuery>>>>,
}

/// A comparison, and the query for its least bound that has a breakpoint in the future.
#[derive(Debug)]
pub(crate) struct BoundQuery {
    pub comparison: ClockComparison,
    pub query: PreparedQuery,
}

impl ClockPlan {
    /// Returns `None` if the unoptimized `relation`, followed by `finishing`, at most passes the value of `mz_now()` on.
    pub fn new(relation: &RelationExpr, finishing: &Finishing, catalog: &Catalog, user: &str) -> Option<Arc<Self>> {
        let mut analysis = Analysis::default();
        let columns = analysis.find_clock_columns(relation);
        let bound_queries = OnceLock::new();
        let has_clock_limit = finishing.limit.iter().chain(&finishing.offset).any(uses_mz_now);
        if has_clock_limit || finishing.order.iter().any(|item| columns.contains(&item.column)) {
            analysis.has_opaque_use = true;
            bound_queries.get_or_init(|| analysis.check_uses().map(|()| Vec::new()));
        }
        let reads_temporal_view = relation.list_collections().into_iter().any(|id| catalog.is_temporal(id));
        if !reads_temporal_view && analysis.inputs.is_empty() && !analysis.has_opaque_use {
            return None;
        }
        let mut context_values = vec![ContextValue::MzNow];
        relation.visit(&mut |operator| {
            for scalar in operator.list_scalars() {
                scalar.visit(&mut |node| match node {
                    ScalarExpr::Context(value) if !context_values.contains(value) => context_values.push(value.clone()),
                    _ => {}
                });
            }
        });
        let has_hidden_rows = has_hidden_tables(relation, catalog, user);
        let may_use_keys =
            has_hidden_rows && bound_queries.get().is_none() && requires_visible_rows(relation, catalog, user);
        let keyed_bound_queries = may_use_keys.then(OnceLock::new);
        Some(Arc::new(Self {
            relation: relation.clone(),
            has_hidden_rows,
            context_values,
            bound_queries,
            keyed_bound_queries,
        }))
    }

    /// Returns the collections that the query names.
    pub fn list_collections(&self) -> BTreeSet<CollectionId> {
        self.relation.list_collections()
    }

    /// Returns one query for each comparison. `has_rows` is whether the execution has returned a row.
    pub fn get_bound_queries(&self, has_rows: bool, catalog: &Catalog) -> SqlResult<&[BoundQuery]> {
        let (queries, pushdown) = match &self.keyed_bound_queries {
            Some(queries) if has_rows => (queries, BarrierPushdown::WholeKeys),
            _ if self.has_hidden_rows => (&self.bound_queries, BarrierPushdown::Nothing),
            _ => (&self.bound_queries, BarrierPushdown::Leakproof),
        };
        queries.get_or_init(|| self.plan_bound_queries(pushdown, catalog)).as_deref().map_err(Clone::clone)
    }

    fn plan_bound_queries(&self, pushdown: BarrierPushdown, catalog: &Catalog) -> SqlResult<Vec<BoundQuery>> {
        let plan = optimize_with_barriers(expand_temporal_views(self.relation.clone(), catalog), pushdown, catalog);
        let mut analysis = Analysis::default();
        analysis.find_clock_columns(&plan);
        analysis.check_uses()?;
        let plan_query = |(comparison, mut plan): (_, RelationExpr)| {
            plan.visit_mut(&mut |operator| {
                if let RelationExpr::Barrier { input, .. } = operator {
                    *operator = input.take();
                }
            });
            let finishing = Finishing {
                order: vec![ColumnOrder { column: 0, descending: false, nulls_first: false }],
                limit: Some(ScalarExpr::new_literal(Datum::Int(1))),
                ..Finishing::new_identity(1)
            };
            // The plan lacks the comparisons with `mz_now()` and all later operators, which can be what hides a row.
            let hidden_rows = match self.has_hidden_rows {
                true => HiddenRows::from_collections(plan.list_collections(), pushdown == BarrierPushdown::WholeKeys),
                false => HiddenRows::default(),
            };
            Ok(BoundQuery { comparison, query: PreparedQuery::from_optimized(plan, finishing, hidden_rows, catalog)? })
        };
        analysis.inputs.into_iter().map(plan_query).collect()
    }
}

/// Returns the comparisons with `mz_now()` in `scalars`. It fails for a condition whose breakpoints are unknown.
pub fn list_clock_comparisons<'a>(scalars: impl Iterator<Item = &'a ScalarExpr>) -> SqlResult<Vec<ClockComparison>> {
    let (mut analysis, mut comparisons) = (Analysis::default(), Vec::new());
    for scalar in scalars {
        analysis.inspect_scalar(scalar, &ClockColumns::new(), &mut comparisons);
    }
    analysis.check_uses().map(|()| comparisons)
}

/// Replaces each view that a temporal filter feeds with a binding of its definition, behind a barrier.
fn expand_temporal_views(mut plan: RelationExpr, catalog: &Catalog) -> RelationExpr {
    // Each view is bound once, outside all its readers.
    for view in catalog.sort_dependencies(plan.list_collections(), |_| true).iter().rev().map(|item| item.id) {
        let is_expanded = |_: &_| catalog.is_temporal(view) && plan.list_collections().contains(&view);
        let Some(definition) = find_definition(catalog, view).filter(is_expanded) else { continue };
        // The binder counts up from zero.
        let id = LocalId(u32::MAX - view.0);
        plan.visit_mut(&mut |operator| match *operator {
            RelationExpr::Get { collection, arity, .. } if collection == view => {
                // A stored plan does not have the columns that its input has gained since.
                *operator = RelationExpr::LocalGet { id, arity: definition.get_arity() }.project((0..arity).collect())
            }
            _ => {}
        });
        let value = Box::new(definition.clone().add_barrier());
        plan = RelationExpr::Let { id, value, body: Box::new(plan) };
    }
    plan
}

/// The columns whose values derive from `mz_now()` other than through a [`ClockComparison`].
type ClockColumns = BTreeSet<usize>;

#[derive(Default)]
struct Analysis<'a> {
    /// The bindings in scope, outermost first.
    bindings: Vec<(LocalId, &'a RelationExpr)>,
    binding_columns: BTreeMap<LocalId, ClockColumns>,
    /// Each comparison with a plan for its bounds that have a breakpoint in the future.
    inputs: Vec<(ClockComparison, RelationExpr)>,
    /// Whether `mz_now()` decides something at breakpoints that are unknown.
    has_opaque_use: bool,
}

impl<'a> Analysis<'a> {
    fn check_uses(&self) -> SqlResult<()> {
        if self.has_opaque_use {
            return Err(SqlError::unsupported("this condition on mz_now() in a transaction that writes")
                .with_detail("The commit cannot check that the condition still has the same result.")
                .with_hint("Compare mz_now() itself with an expression of the row, or use now()."));
        }
        Ok(())
    }

    fn find_clock_columns(&mut self, plan: &'a RelationExpr) -> ClockColumns {
        if let RelationExpr::Let { id, value, body } = plan {
            let columns = self.find_clock_columns(value);
            self.binding_columns.insert(*id, columns);
            self.bindings.push((*id, value));
            let columns = self.find_clock_columns(body);
            self.bindings.pop();
            return columns;
        }
        let comparison_count = self.inputs.len();
        let mut columns = self.find_input_columns(plan);
        self.has_opaque_use |= compares_columns(plan, &columns);
        for (index, scalar) in plan.list_scalars().into_iter().enumerate() {
            let mut comparisons = Vec::new();
            if self.inspect_scalar(scalar, &columns, &mut comparisons) {
                match plan {
                    RelationExpr::Map { input, .. } => columns.extend([input.get_arity() + index]),
                    RelationExpr::Values { arity, .. } => columns.extend([index % arity]),
                    _ => self.has_opaque_use = true,
                }
            }
            comparisons.into_iter().for_each(|comparison| self.add_comparison(comparison, plan, index));
        }
        match plan {
            RelationExpr::LocalGet { id, .. } => self.binding_columns.get(id).cloned().unwrap_or_default(),
            RelationExpr::Project { columns: selected, .. } => {
                (0..selected.len()).filter(|index| columns.contains(&selected[*index])).collect()
            }
            RelationExpr::Reduce { .. } => ClockColumns::new(),
            RelationExpr::Recursive { .. } => {
                self.has_opaque_use |= self.inputs.len() > comparison_count || !columns.is_empty();
                columns
            }
            _ => columns,
        }
    }

    /// Returns the clock columns of the row that the scalars of `plan` read.
    fn find_input_columns(&mut self, plan: &'a RelationExpr) -> ClockColumns {
        let inputs = plan.list_inputs();
        let is_join = matches!(plan, RelationExpr::Join { .. } | RelationExpr::BinaryJoin { .. });
        let mut columns = ClockColumns::new();
        for (index, input) in inputs.iter().enumerate() {
            let input_columns = self.find_clock_columns(input);
            if input_columns.is_empty() {
                continue;
            }
            if let (RelationExpr::BinaryJoin { keys, .. }, 1) = (plan, index) {
                self.has_opaque_use |= keys.iter().any(|key| !key.right.list_columns().is_disjoint(&input_columns));
            }
            let offset = if is_join { inputs[..index].iter().map(|input| input.get_arity()).sum() } else { 0 };
            columns.extend(input_columns.into_iter().map(|column| offset + column));
        }
        columns
    }

    /// Adds the clock comparisons of `scalar`, and returns whether its value derives from `mz_now()` otherwise.
    fn inspect_scalar(
        &mut self,
        scalar: &ScalarExpr,
        columns: &ClockColumns,
        found: &mut Vec<ClockComparison>,
    ) -> bool {
        if let Some(comparison) = ClockComparison::from_expression(scalar) {
            self.has_opaque_use |= !comparison.bound.list_columns().is_disjoint(columns);
            found.push(comparison);
            return false;
        }
        let mut is_derived = match scalar {
            ScalarExpr::Column(column) => columns.contains(column),
            _ => *scalar == ScalarExpr::Context(ContextValue::MzNow),
        };
        scalar.visit_children(|child| {
            let known_count = found.len();
            is_derived |= self.inspect_scalar(child, columns, found);
            for comparison in found[known_count..].iter_mut().filter(|comparison| comparison.bound.can_fail()) {
                comparison.bound = guard_bound(comparison.bound.take(), scalar, child);
            }
        });
        if let ScalarExpr::Call { function, .. } = scalar {
            use Function::{All, Any, Compare, IsNotDistinct, NullIf};
            self.has_opaque_use |=
                is_derived && matches!(function, Compare(_) | IsNotDistinct | NullIf | Any(_) | All(_));
        }
        is_derived
    }

    /// Records `comparison`, which is in the scalar at `index` of `operator`.
    fn add_comparison(&mut self, comparison: ClockComparison, operator: &RelationExpr, index: usize) {
        let Some(rows) = build_scalar_input(operator, index) else {
            self.has_opaque_use = true;
            return;
        };
        let arity = rows.get_arity();
        let rows = rows.filter(vec![comparison.build_future_predicate()]);
        let mut plan = rows.map(vec![comparison.bound.clone()]).project(vec![arity]);
        for &(id, value) in self.bindings.iter().rev() {
            let mut is_read = false;
            plan.visit(&mut |node| is_read |= matches!(node, RelationExpr::LocalGet { id: read, .. } if *read == id));
            if is_read {
                plan = RelationExpr::Let { id, value: Box::new(value.clone()), body: Box::new(plan) };
            }
        }
        self.inputs.push((comparison, plan));
    }
}

/// Returns whether `scalar` has the same result whenever it is evaluated for a row.
fn is_stable(scalar: &ScalarExpr) -> bool {
    !uses_mz_now(scalar) && !scalar.is_volatile()
}

/// Makes `bound`, which is part of `child`, NULL for the rows for which `parent` ignores the errors of `child`.
fn guard_bound(bound: ScalarExpr, parent: &ScalarExpr, child: &ScalarExpr) -> ScalarExpr {
    let list_stable = |operands: &[ScalarExpr]| operands.iter().filter(|operand| is_stable(operand)).cloned().collect();
    let is_ignored = match parent {
        ScalarExpr::If { condition, then, .. } if is_stable(condition) && std::ptr::eq(&**then, child) => {
            return ScalarExpr::new_if((**condition).clone(), bound, ScalarExpr::new_null());
        }
        ScalarExpr::If { condition, .. } if is_stable(condition) => (**condition).clone(),
        ScalarExpr::And(operands) => ScalarExpr::new_not(ScalarExpr::And(list_stable(operands))),
        ScalarExpr::Or(operands) => ScalarExpr::Or(list_stable(operands)),
        _ => return bound,
    };
    ScalarExpr::new_if(is_ignored, ScalarExpr::new_null(), bound)
}

/// Returns whether `operator` orders or matches rows by one of `columns`.
fn compares_columns(operator: &RelationExpr, columns: &ClockColumns) -> bool {
    match operator {
        RelationExpr::TopK { group_key: key, order, .. } | RelationExpr::Window { partition_key: key, order, .. } => {
            key.iter().chain(order.iter().map(|item| &item.column)).any(|column| columns.contains(column))
        }
        RelationExpr::Threshold { .. } => !columns.is_empty(),
        _ => false,
    }
}

/// Returns a superset of the rows for which the scalar at `index` of `operator` affects the result.
fn build_scalar_input(operator: &RelationExpr, index: usize) -> Option<RelationExpr> {
    // The predicates on the clock, which are left out, may reject a row for which another predicate fails.
    let list_stable = |predicates: &[ScalarExpr]| -> Vec<ScalarExpr> {
        predicates.iter().filter(|predicate| is_stable(predicate)).cloned().map(ScalarExpr::ignore_errors).collect()
    };
    Some(match (operator, operator.list_inputs().as_slice()) {
        (RelationExpr::Values { .. }, _) => RelationExpr::new_unit(),
        (RelationExpr::Filter { input, predicates }, _) => input.clone().filter(list_stable(predicates)),
        (RelationExpr::Map { input, expressions }, _) => input.clone().map(expressions[..index].to_vec()),
        (RelationExpr::BinaryJoin { left, right, keys, residual, .. }, _) if index >= 2 * keys.len() => {
            let (left, right, keys) = (left.clone(), right.clone(), keys.clone());
            RelationExpr::BinaryJoin { kind: JoinKind::Inner, left, right, keys, residual: list_stable(residual) }
        }
        (_, &[input]) => input.clone(),
        _ => return None,
    })
}
