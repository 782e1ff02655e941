//! Binds the materialized views of format 1 again, because their stored plans can give other answers than their queries,
//! and those whose plans some build could not load.
//!
//! A view keeps its identifier, columns, grants, indexes and dependents. Its rows and its retained history are derived
//! from its inputs, so both follow the new plan.

use std::collections::HashSet;

use tidemark_catalog::{
    Catalog, CatalogOp, Item, ItemKind, MaterializedView, ViewEnvironment, build_failing_plan, has_load_error,
};
use tidemark_expr::{RelationExpr, ScalarExpr};
use tidemark_repr::{Datum, Row, SqlError, SqlResult, SqlState};

use super::Binder;
use super::footprint::CatalogReader;
use super::view::check_maintainable;
use crate::BindContext;
use crate::definition::{find_view_source, list_candidate_zones, list_distant_zones};

/// Returns the operations that give each materialized view of format 1 the plan of this build, and also each one
/// whose plan has a load error and whose query this build can bind.
///
/// They must be applied before any worker maintains such a view, because a dataflow never changes.
pub fn list_upgrade_operations(catalog: &Catalog) -> Vec<CatalogOp> {
    let (mut upgraded, mut operations) = (catalog.clone(), Vec::new());
    for item in catalog.list_items() {
        let Some(stored) = item.as_materialized_view() else { continue };
        let view = match &stored.environment {
            None => Some(upgrade_definition(catalog, &upgraded, item, stored)),
            Some(environment) => repair_definition(&upgraded, item, stored, environment),
        };
        let Some(view) = view else { continue };
        let operation = CatalogOp::RebindView { id: item.id, view: Box::new(view) };
        // The plans of later views rely on the key of this one.
        upgraded.apply(&operation, item.created_at).expect("a catalog of format 1 has no incomplete restore");
        operations.push(operation);
    }
    operations
}

/// `upgraded` is `catalog` with the new plans of the earlier views.
fn upgrade_definition(
    catalog: &Catalog,
    upgraded: &Catalog,
    item: &Item,
    stored: &MaterializedView,
) -> MaterializedView {
    let (_, environment) = find_view_source(catalog, item).expect("the item is a view");
    let stored = MaterializedView { environment: Some(environment.as_ref().clone()), ..stored.clone() };
    let view = rebind_in_matching_zone(upgraded, item, &stored, &environment);
    let mut view = view.unwrap_or_else(|cause| build_failing_definition(item, &stored, &cause));
    mark_read_inputs(catalog, &mut view);
    view
}

/// Returns the definition of a view whose `stored` plan has a load error, if its query determines one.
fn repair_definition(
    catalog: &Catalog,
    item: &Item,
    stored: &MaterializedView,
    environment: &ViewEnvironment,
) -> Option<MaterializedView> {
    if !has_load_error(&stored.plan) || catalog.check_no_restore().is_err() {
        return None;
    }
    // The lost part can be the only record of what `current_schema()` was.
    let rebind = |search_path| rebind_with_search_path(catalog, item, stored, environment.clone(), search_path).ok();
    let view = rebind(vec![item.name.schema.clone()])?;
    let is_determined = rebind(Vec::new())?.plan == view.plan && !has_load_error(&view.plan);
    // Readers and dependent views rely on the stored key.
    is_determined.then(|| MaterializedView { key_columns: stored.key_columns.clone(), ..view })
}

/// A plan without calls can have folded its zone into constants such as `'2024-10-01 02:00Z'::timestamptz::date`.
/// The view then gets the first zone that reproduces them, so that its rows do not change.
fn rebind_in_matching_zone(
    catalog: &Catalog,
    item: &Item,
    stored: &MaterializedView,
    environment: &ViewEnvironment,
) -> SqlResult<MaterializedView> {
    let rebind_in_zone =
        |time_zone| rebind_definition(catalog, item, stored, ViewEnvironment { time_zone, ..environment.clone() });
    let view = rebind_in_zone(environment.time_zone)?;
    let stored_literals = collect_literals(&stored.plan);
    let has_stored_literals = |view: &MaterializedView| stored_literals.is_subset(&collect_literals(&view.plan));
    if stored.plan.find_time_zone().is_some() || has_stored_literals(&view) {
        return Ok(view);
    }
    let [west, east] = list_distant_zones().map(|zone| rebind_in_zone(zone).map(|view| view.plan));
    if west == east {
        return Ok(view);
    }
    Ok(list_candidate_zones().flat_map(rebind_in_zone).find(has_stored_literals).unwrap_or(view))
}

pub(super) fn collect_literals(plan: &RelationExpr) -> HashSet<Row> {
    let mut literals = HashSet::new();
    plan.visit(&mut |operator| {
        for scalar in operator.list_scalars() {
            scalar.visit(&mut |operand| {
                if let ScalarExpr::Literal(row) = operand {
                    literals.insert(row.clone());
                }
            });
        }
    });
    literals
}

fn rebind_definition(
    catalog: &Catalog,
    item: &Item,
    stored: &MaterializedView,
    environment: ViewEnvironment,
) -> SqlResult<MaterializedView> {
    // Only a constant of the stored plan says what `current_schema()` was.
    let stored_literals = collect_literals(&stored.plan);
    let mut schemas = std::iter::once(item.name.schema.as_str()).chain(catalog.list_schemas().map(|(name, _)| name));
    let schema = schemas.find(|name| stored_literals.contains(&Row::pack([Datum::Text(name)])));
    let search_path = schema.map_or_else(|| BindContext::default().search_path, |schema| vec![schema.to_owned()]);
    rebind_with_search_path(catalog, item, stored, environment, search_path)
}

fn rebind_with_search_path(
    catalog: &Catalog,
    item: &Item,
    stored: &MaterializedView,
    environment: ViewEnvironment,
    search_path: Vec<String>,
) -> SqlResult<MaterializedView> {
    let user = catalog.identify_role(&item.owner).expect("the owner of an item cannot be dropped");
    let context = BindContext { user, time_zone: environment.time_zone, search_path, ..BindContext::default() };
    let view = MaterializedView { environment: Some(environment), ..stored.clone() };
    let item = Item { kind: ItemKind::MaterializedView(view.clone()), ..item.clone() };
    let bound = Binder::new(CatalogReader::new(catalog, &context), &context, "").rebind_view_query(&item)?;
    let is_temporal = check_maintainable(&bound.plan, "a materialized view")?;
    Ok(MaterializedView { key_columns: bound.key_columns, plan: bound.plan, is_temporal, ..view })
}

/// This build refuses what the earlier one answered wrongly, so the stored plan is no fallback.
fn build_failing_definition(item: &Item, stored: &MaterializedView, cause: &SqlError) -> MaterializedView {
    let message = format!("this build refuses the query of materialized view {}: {}", item.name, cause.message);
    let error = SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message)
        .with_hint("Change the query and create the view again. SHOW CREATE has its definition.");
    MaterializedView { plan: build_failing_plan(stored.columns.len(), error), ..stored.clone() }
}

/// A stored plan that did not load reads nothing, so the owner's privileges would not be checked.
fn mark_read_inputs(catalog: &Catalog, view: &mut MaterializedView) {
    let collections = view.plan.list_collections();
    for input in view.environment.iter_mut().flat_map(|environment| &mut environment.inputs) {
        let item = catalog.find_item(&input.name.schema, &input.name.item);
        input.is_read |= item.is_some_and(|item| collections.contains(&item.id));
    }
}
