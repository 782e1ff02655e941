//! Finds the subplans of a view that can be shared, in a form that does not depend on the columns that the view reads.

use std::collections::BTreeSet;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use tidemark_expr::RelationExpr::{self, *};
use tidemark_expr::{JoinKey, JoinKind, ScalarExpr};
use tidemark_repr::{CollectionId, planted};

use crate::{Catalog, MaterializedView};

/// Larger plans are not searched, because the leader does that between two cuts.
const MAX_OPERATOR_COUNT: usize = 128;
/// Nor are further subplans of one view.
const MAX_SUBPLAN_COUNT: usize = 8;
/// The stored rows of this many tables are far below the limit on a computed row, so another view's columns cause no error.
const MAX_WIDENED_TABLE_COUNT: usize = 8;

/// A join or a grouping in the optimized plan of a view.
#[derive(Clone, Debug)]
pub struct Subplan {
    /// Equal for the subplans that one stage can serve.
    pub signature: u64,
    /// The subplan without the projections between its joins and filters, and with the inputs of inner joins in a fixed order.
    pub wide_plan: Arc<RelationExpr>,
    /// The projection of `wide_plan` that gives the subplan.
    pub columns: Vec<usize>,
    /// The index of each input on the way from the root.
    path: Vec<usize>,
}

impl Subplan {
    /// Returns the optimized plan of `view`, whose subplan this is, with `replacement` in its position.
    pub fn substitute_plan(&self, view: &MaterializedView, replacement: RelationExpr) -> Option<RelationExpr> {
        let mut plan = RelationExpr::clone(view.dataflow_plan.optimized_plan.as_ref()?);
        *self.path.iter().try_fold(&mut plan, |plan, index| plan.list_inputs_mut().into_iter().nth(*index))? =
            replacement;
        Some(plan)
    }
}

/// Lists the subplans of `view` that can be shared, the outer ones first.
pub fn list_subplans(view: &MaterializedView, catalog: &Catalog) -> Vec<Subplan> {
    let mut operators = Vec::from_iter(view.dataflow_plan.optimized_plan.iter().map(|plan| (&**plan, Vec::new())));
    let mut index = 0;
    while let Some((plan, path)) = operators.get(index).cloned() {
        let (root, path) = match plan {
            Project { input, .. } => (&**input, [path, vec![0]].concat()),
            _ => (plan, path),
        };
        let inputs = root.list_inputs().into_iter().enumerate();
        operators.extend(inputs.map(|(index, input)| (input, [&path[..], &[index]].concat())));
        if operators.len() > MAX_OPERATOR_COUNT {
            return Vec::new();
        }
        index += 1;
    }
    let build_subplan = |(plan, path)| {
        let (wide_plan, columns) = widen_plan(plan);
        let mut hasher = DefaultHasher::new();
        let fixed_columns = (!may_add_columns(&wide_plan, catalog)).then(|| BTreeSet::from_iter(&columns));
        match planted::is_active("unequal-plans-shared") {
            true => wide_plan.list_collections().hash(&mut hasher),
            false => postcard::to_stdvec(&wide_plan).ok()?.hash(&mut hasher),
        }
        (view.cluster, fixed_columns).hash(&mut hasher);
        is_output_bounded(&wide_plan, catalog).then(|| Subplan {
            signature: hasher.finish(),
            wide_plan: Arc::new(wide_plan),
            columns,
            path,
        })
    };
    operators
        .into_iter()
        .filter(|(plan, _)| is_stage_root(plan))
        .take(MAX_SUBPLAN_COUNT)
        .filter_map(build_subplan)
        .collect()
}

/// Returns whether `plan` needs no binding, and ends in an operator whose rows the dataflow materializes. A residual that can
/// fail is evaluated together with the predicates above it, any of which can suppress its error.
fn is_stage_root(plan: &RelationExpr) -> bool {
    let is_materialized = match if let Project { input, .. } = plan { input } else { plan } {
        BinaryJoin { residual, .. } => !residual.iter().any(ScalarExpr::can_fail),
        root => matches!(root, Reduce { .. } | Distinct { .. } | TopK { .. } | Window { .. }),
    };
    let mut has_binding = false;
    plan.visit(&mut |operator| has_binding |= matches!(operator, LocalGet { .. }));
    is_materialized && !has_binding
}

fn may_add_columns(plan: &RelationExpr, catalog: &Catalog) -> bool {
    let (mut table_count, mut has_computed_rows) = (0, false);
    plan.visit(&mut |operator| match operator {
        Get { collection, .. } if catalog.get_item(*collection).is_some_and(|item| item.as_table().is_some()) => {
            table_count += 1
        }
        Filter { .. } | BinaryJoin { .. } => {}
        _ => has_computed_rows = true,
    });
    !has_computed_rows && table_count <= MAX_WIDENED_TABLE_COUNT
}

/// Returns whether each row of the left input of the join has at most one partner, and the same for the right one.
fn find_single_partners(inputs: [&RelationExpr; 2], keys: &[JoinKey], catalog: &Catalog) -> [bool; 2] {
    let list_columns =
        |select: fn(&JoinKey) -> &ScalarExpr| Vec::from_iter(keys.iter().filter_map(|key| select(key).as_column()));
    [
        is_unique(inputs[1], &list_columns(|key| &key.right), catalog),
        is_unique(inputs[0], &list_columns(|key| &key.left), catalog),
    ]
}

/// Returns whether no two rows of the wide `plan` agree in `columns`. Only the size of a stage depends on that.
fn is_unique(plan: &RelationExpr, columns: &[usize], catalog: &Catalog) -> bool {
    let contains_prefix = |arity| (0..arity).all(|column| columns.contains(&column));
    match plan {
        Get { collection, .. } => {
            let key = catalog.get_item(*collection).map_or(&[][..], |item| item.get_key_columns());
            !key.is_empty() && key.iter().all(|column| columns.contains(column))
        }
        Filter { input, .. } => is_unique(input, columns, catalog),
        Reduce { group_key, .. } => contains_prefix(group_key.len()),
        Distinct { input } => contains_prefix(input.get_arity()),
        BinaryJoin { kind, left, right, keys, .. } => {
            let has_single_partner = find_single_partners([left, right], keys, catalog);
            let right_columns =
                Vec::from_iter(columns.iter().filter_map(|column| column.checked_sub(left.get_arity())));
            (has_single_partner[0] || !kind.has_right_columns()) && is_unique(left, columns, catalog)
                || has_single_partner[1] && is_unique(right, &right_columns, catalog)
        }
        _ => false,
    }
}

/// Returns whether the wide `plan` has no more rows than its inputs. A stage stores its rows, which a private join does not.
fn is_output_bounded(plan: &RelationExpr, catalog: &Catalog) -> bool {
    let mut join_count = 0;
    plan.visit(&mut |operator| join_count += usize::from(matches!(operator, BinaryJoin { .. })));
    match plan {
        // The analysis of keys is exponential in the depth.
        _ if join_count >= MAX_WIDENED_TABLE_COUNT => false,
        Filter { input, .. } => is_output_bounded(input, catalog),
        BinaryJoin { kind, left, right, keys, .. } => {
            (!kind.has_right_columns() || find_single_partners([left, right], keys, catalog).contains(&true))
                && [left, right].iter().all(|input| is_output_bounded(input, catalog))
        }
        Map { input, .. } | Project { input, .. } | Barrier { input, .. } => {
            is_output_bounded(&widen_plan(input).0, catalog)
        }
        FlatMap { .. } | Union { .. } => false,
        _ => true,
    }
}

fn map_expressions(expressions: &[ScalarExpr], map_column: impl Fn(usize) -> usize) -> Vec<ScalarExpr> {
    let mut mapped = expressions.to_vec();
    mapped.iter_mut().for_each(|expression| expression.map_columns(&map_column));
    mapped
}

fn map_keys(keys: &[JoinKey], map_left: impl Fn(usize) -> usize, map_right: impl Fn(usize) -> usize) -> Vec<JoinKey> {
    let mut mapped = keys.to_vec();
    for key in &mut mapped {
        key.left.map_columns(&map_left);
        key.right.map_columns(&map_right);
    }
    mapped
}

/// Returns the wide form of `plan`, and the projection of it that gives `plan`.
fn widen_plan(plan: &RelationExpr) -> (RelationExpr, Vec<usize>) {
    match plan {
        Project { input, columns } => {
            let (wide, input_columns) = widen_plan(input);
            (wide, columns.iter().map(|column| input_columns[*column]).collect())
        }
        Filter { input, predicates } => {
            let (wide, columns) = widen_plan(input);
            (
                Filter { input: Box::new(wide), predicates: map_expressions(predicates, |column| columns[column]) },
                columns,
            )
        }
        BinaryJoin { kind, left, right, keys, residual } => {
            let ((mut left, left_columns), (mut right, right_columns)) = (widen_plan(left), widen_plan(right));
            let mut keys = map_keys(keys, |column| left_columns[column], |column| right_columns[column]);
            let mut offsets = [0, left.get_arity()];
            if *kind == JoinKind::Inner && residual.is_empty() && left.list_collections() > right.list_collections() {
                offsets = [right.get_arity(), 0];
                std::mem::swap(&mut left, &mut right);
                keys.iter_mut().for_each(|key| std::mem::swap(&mut key.left, &mut key.right));
            }
            let mut columns = Vec::from_iter(left_columns.iter().map(|column| column + offsets[0]));
            columns.extend(right_columns.iter().map(|column| column + offsets[1]));
            let residual = map_expressions(residual, |column| columns[column]);
            columns.truncate(plan.get_arity());
            (BinaryJoin { kind: *kind, left: Box::new(left), right: Box::new(right), keys, residual }, columns)
        }
        _ => (plan.clone(), (0..plan.get_arity()).collect()),
    }
}

/// Lists `columns` and those that `expressions` read, ascending.
fn list_needed_columns<'a>(
    columns: impl IntoIterator<Item = usize>,
    expressions: impl IntoIterator<Item = &'a ScalarExpr>,
) -> Vec<usize> {
    Vec::from_iter(BTreeSet::from_iter(expressions.into_iter().flat_map(ScalarExpr::list_columns).chain(columns)))
}

/// Returns `columns` of the wide `plan`, with the projections that [`widen_plan`] removes. It changes no other operator,
/// because the columns of a top-k decide its ties.
pub(super) fn select_columns(plan: &RelationExpr, columns: &[usize]) -> RelationExpr {
    let find_index = |needed: &[usize], column| needed.partition_point(|other| *other < column);
    let (narrow, needed) = match plan {
        Filter { input, predicates } if !matches!(**input, Get { .. }) => {
            let needed = list_needed_columns(columns.iter().copied(), predicates);
            let predicates = map_expressions(predicates, |column| find_index(&needed, column));
            (Filter { input: Box::new(select_columns(input, &needed)), predicates }, needed)
        }
        BinaryJoin { kind, left, right, keys, residual } => {
            let (read, arity) = (list_needed_columns(columns.iter().copied(), residual), left.get_arity());
            let (left_read, right_read) = read.split_at(find_index(&read, arity));
            let left_columns = list_needed_columns(left_read.iter().copied(), keys.iter().map(|key| &key.left));
            let right_columns =
                list_needed_columns(right_read.iter().map(|column| column - arity), keys.iter().map(|key| &key.right));
            let needed =
                Vec::from_iter(left_columns.iter().copied().chain(right_columns.iter().map(|column| column + arity)));
            let join = BinaryJoin {
                kind: *kind,
                left: Box::new(select_columns(left, &left_columns)),
                right: Box::new(select_columns(right, &right_columns)),
                keys: map_keys(
                    keys,
                    |column| find_index(&left_columns, column),
                    |column| find_index(&right_columns, column),
                ),
                residual: map_expressions(residual, |column| find_index(&needed, column)),
            };
            (join, needed)
        }
        _ => return plan.clone().project(columns.to_vec()),
    };
    narrow.project(columns.iter().map(|column| find_index(&needed, *column)).collect())
}

/// Returns the collection and the column of which `column` of the wide `plan` is a copy.
pub(super) fn find_origin(plan: &RelationExpr, column: usize) -> Option<(CollectionId, usize)> {
    match plan {
        Get { collection, .. } => Some((*collection, column)),
        Filter { input, .. } => find_origin(input, column),
        BinaryJoin { left, right, .. } => match column.checked_sub(left.get_arity()) {
            None => find_origin(left, column),
            Some(column) => find_origin(right, column),
        },
        _ => None,
    }
}
