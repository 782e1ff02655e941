//! Binds the materialized views of format 1 again, because their stored plans can give other answers than their queries,
//! and those whose plans some build could not load.
//!
//! A view keeps its identifier, columns, grants, indexes and dependents. Its rows and its retained history are derived
//! from its inputs, so both follow the new plan.

use tidemark_catalog::{
    Catalog, CatalogOp, Item, ItemKind, MaterializedView, ViewEnvironment, build_failing_plan, has_load_error,
};
use tidemark_expr::RelationExpr;
use tidemark_repr::{SqlError, SqlResult, SqlState};

use super::Binder;
use super::catalog_reader::CatalogReader;
use super::search_path::{enable_path, list_array_paths, list_candidate_paths};
use super::view::check_maintainable;
use crate::BindContext;
use crate::definition::{PlanFeatures, find_view_source, list_distant_zones, select_nearest_zone};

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
    let rebind = |search_path| rebind_with_search_path(catalog, item, stored, environment.clone(), search_path).ok();
    let (mut view, reads_search_path) = rebind(vec![item.name.schema.clone()])?;
    let mut is_determined = !has_load_error(&view.plan);
    if reads_search_path {
        // The lost part can be the only record of the path, so all paths that fit the rest must give one plan.
        let features = PlanFeatures::new(&stored.plan);
        let paths = list_candidate_paths(catalog, item, stored).into_iter();
        let paths = paths.flat_map(|path| [[&path[..], &["tidemark".to_owned()]].concat(), path]);
        let views = paths.filter_map(rebind).map(|(view, _)| view);
        let mut views = views.filter(|view| features.count_missing_from(&PlanFeatures::new(&view.plan)) == 0);
        view = views.next()?;
        is_determined &= views.all(|other| other.plan == view.plan);
    }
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
    let bind_plan = |zone| rebind_in_zone(zone).map(|view| view.plan);
    let [west, east] = list_distant_zones();
    if stored.plan.find_time_zone().is_some() || bind_plan(west) == bind_plan(east) {
        return rebind_in_zone(environment.time_zone);
    }
    let zone = select_nearest_zone([environment.time_zone], &stored.plan, bind_plan);
    rebind_in_zone(zone.unwrap_or(environment.time_zone))
}

fn rebind_definition(
    catalog: &Catalog,
    item: &Item,
    stored: &MaterializedView,
    environment: ViewEnvironment,
) -> SqlResult<MaterializedView> {
    let rebind = |search_path| rebind_with_search_path(catalog, item, stored, environment.clone(), search_path);
    let (view, reads_search_path) = rebind(vec![item.name.schema.clone()])?;
    if !reads_search_path {
        return Ok(view);
    }
    // Only the constants of the stored plan say what `current_schema()` was.
    let features = PlanFeatures::new(&stored.plan);
    let views = list_candidate_paths(catalog, item, stored).into_iter().flat_map(rebind).map(|(view, _)| view);
    Ok(views.min_by_key(|view| features.measure_distance(&view.plan)).unwrap_or(view))
}

/// Returns whether `search_path` fits the constants of the materialized view `item` better than each path with another plan.
pub(super) fn matches_search_path(
    catalog: &Catalog,
    item: &Item,
    environment: &ViewEnvironment,
    search_path: Vec<String>,
) -> bool {
    let Some(stored) = item.as_materialized_view().filter(|view| !has_load_error(&view.plan)) else { return false };
    let features = PlanFeatures::new(&stored.plan);
    let bind_plan = |path| Some(rebind_with_search_path(catalog, item, stored, environment.clone(), path).ok()?.0.plan);
    let measure_distance = |plan: &RelationExpr| {
        (
            features.measure_distance(plan),
            list_array_paths(plan) != list_array_paths(&stored.plan),
            *plan != stored.plan,
        )
    };
    // If a constant derives from the whole path, a longer one fits as well as any other that is wrong.
    let longer_path = [&search_path[..], &["tidemark".to_owned()]].concat();
    let Some(plan) = bind_plan(search_path) else { return false };
    let (distance, other_paths) = (measure_distance(&plan), list_candidate_paths(catalog, item, stored));
    let mut other_plans = other_paths.into_iter().chain([longer_path]).filter_map(bind_plan);
    other_plans.all(|other| other == plan || distance < measure_distance(&other))
}

/// Also returns whether the plan depends on `search_path`.
fn rebind_with_search_path(
    catalog: &Catalog,
    item: &Item,
    stored: &MaterializedView,
    environment: ViewEnvironment,
    search_path: Vec<String>,
) -> SqlResult<(MaterializedView, bool)> {
    let catalog = &*enable_path(catalog, &item.owner, &search_path);
    let user = catalog.identify_role(&item.owner).expect("the owner of an item cannot be dropped");
    let context = BindContext { user, time_zone: environment.time_zone, search_path, ..BindContext::default() };
    let view = MaterializedView { environment: Some(environment), ..stored.clone() };
    let item = Item { kind: ItemKind::MaterializedView(view.clone()), ..item.clone() };
    let mut binder = Binder::new(CatalogReader::new(catalog, &context), &context, "");
    let bound = binder.rebind_view_query(&item)?;
    let is_temporal = check_maintainable(&bound.plan, "a materialized view")?;
    Ok((
        MaterializedView { key_columns: bound.key_columns, plan: bound.plan, is_temporal, ..view },
        binder.reads_search_path,
    ))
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
