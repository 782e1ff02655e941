//! Plans stored materialized views again from their queries, because the plan of another build can give other answers
//! or reveal hidden rows. Plain views need only the [repairs](super::repair) of their records: each reader binds them.
//!
//! A view keeps its identifier, columns, grants, indexes, dependents and archived history. If this build refuses its
//! query, or the stored data leave its meaning open, it gets a plan that fails with 0A000.

use tidemark_catalog::{
    Catalog, CatalogOp, Item, ItemKind, MaterializedView, ViewEnvironment, build_failing_plan, has_load_error,
    is_failing_plan,
};
use tidemark_repr::{SqlError, SqlResult, SqlState, TimeZone};

use super::Binder;
use super::catalog_reader::CatalogReader;
use super::repair::{repair_checks, repair_plain_view, replan_materialized_view};
use super::schema_oids::{SchemaOids, recover_schema_oids};
use super::search_path::{enable_path, list_candidate_paths};
use super::view::check_maintainable;
use crate::BindContext;
use crate::definition::{
    check_input_names, depends_on_zone, find_view_source, list_candidate_zones, list_nearest, select_unambiguous,
};
use crate::logical::gate::gate_maintained_subqueries;

/// Returns the operations that give materialized views the plans of this build: all of them if the stored plans are
/// from a build that `has_other_results`, and else those of format 1 and those with a load error.
///
/// They must be applied before any worker maintains such a view, because a dataflow never changes.
pub fn list_upgrade_operations(catalog: &Catalog, has_other_results: bool) -> Vec<CatalogOp> {
    let catalog = &catalog.without_incomplete_restore();
    let (mut upgraded, mut operations) = (catalog.clone(), Vec::new());
    for item in catalog.list_items_in_dependency_order() {
        if let Some(view) = has_other_results.then(|| repair_plain_view(&upgraded, item)).flatten() {
            let operation = CatalogOp::RebindPlainView { id: item.id, view: Box::new(view) };
            upgraded.apply(&operation, item.created_at).expect("the view exists");
            operations.push(operation);
        }
        operations.extend(has_other_results.then(|| repair_checks(catalog, item)).flatten());
        let Some(stored) = item.as_materialized_view() else { continue };
        let replan = |environment| replan_materialized_view(&upgraded, item, stored, environment);
        let view = match &stored.environment {
            None => upgrade_format_1_definition(catalog, &upgraded, item, stored),
            Some(environment) if has_load_error(&stored.plan) => match replan(environment) {
                // Running readers and dependent views rely on the stored key.
                Ok(view) => MaterializedView { key_columns: stored.key_columns.clone(), ..view },
                Err(_) => continue,
            },
            // A failing plan has lost the constants that say what its query meant.
            Some(environment) if has_other_results && !is_failing_plan(&stored.plan) => {
                replan(environment).unwrap_or_else(|cause| build_failing_definition(item, stored, &cause))
            }
            Some(_) => continue,
        };
        if view != *stored {
            let operation = CatalogOp::RebindView { id: item.id, view: Box::new(view) };
            // The plans of later views rely on the key of this one.
            upgraded.apply(&operation, item.created_at).expect("the view exists");
            operations.push(operation);
        }
    }
    operations
}

/// `upgraded` is `catalog` with the new plans of the earlier views.
fn upgrade_format_1_definition(
    catalog: &Catalog,
    upgraded: &Catalog,
    item: &Item,
    stored: &MaterializedView,
) -> MaterializedView {
    let (_, environment) = find_view_source(catalog, item).expect("the item is a view");
    let stored = MaterializedView { environment: Some(environment.as_ref().clone()), ..stored.clone() };
    let view = check_input_names(catalog, item, &environment)
        .and_then(|()| rebind_in_matching_zone(upgraded, item, &stored, &environment));
    let mut view = view.unwrap_or_else(|cause| build_failing_definition(item, &stored, &cause));
    mark_read_inputs(catalog, &mut view);
    view
}

/// A plan without calls can have folded its zone into constants such as `'2024-10-01 02:00Z'::timestamptz::date`.
/// All zones that reproduce them must then give one plan.
fn rebind_in_matching_zone(
    catalog: &Catalog,
    item: &Item,
    stored: &MaterializedView,
    environment: &ViewEnvironment,
) -> SqlResult<MaterializedView> {
    let rebind_in_zone =
        |time_zone| rebind_definition(catalog, item, stored, &ViewEnvironment { time_zone, ..environment.clone() });
    let bind_plan = |zone: &TimeZone| {
        let mut plan = rebind_in_zone(*zone)?.plan;
        plan.reset_unused_time_zones(true);
        Ok(plan)
    };
    if stored.plan.find_time_zone().is_some() || !depends_on_zone(bind_plan) {
        return rebind_in_zone(environment.time_zone);
    }
    let zones = list_nearest(&stored.plan, list_candidate_zones([environment.time_zone]), bind_plan);
    rebind_in_zone(select_unambiguous(zones, bind_plan, "time zone")?.unwrap_or(environment.time_zone))
}

pub(super) fn rebind_definition(
    catalog: &Catalog,
    item: &Item,
    stored: &MaterializedView,
    environment: &ViewEnvironment,
) -> SqlResult<MaterializedView> {
    let rebind = |search_path| rebind_with_search_path(catalog, item, stored, environment.clone(), search_path);
    let (view, reads_search_path) = rebind(vec![item.name.schema.clone()])?;
    if !reads_search_path {
        return Ok(view);
    }
    // Only the constants of the stored plan say what `current_schema()` was.
    let bind_plan = |path: &Vec<String>| Ok(rebind(path.clone())?.0.plan);
    let paths = list_nearest(&stored.plan, list_candidate_paths(catalog, item, stored), bind_plan);
    select_unambiguous(paths, bind_plan, "search path")?.map_or(Ok(view), |path| Ok(rebind(path)?.0))
}

/// Also returns whether the plan depends on `search_path`.
fn rebind_with_search_path(
    catalog: &Catalog,
    item: &Item,
    stored: &MaterializedView,
    environment: ViewEnvironment,
    search_path: Vec<String>,
) -> SqlResult<(MaterializedView, bool)> {
    let rebind =
        |oids: &_| rebind_with_schema_oids(catalog, item, stored, environment.clone(), search_path.clone(), oids);
    let current_oids = SchemaOids::default();
    let result = rebind(&current_oids);
    if current_oids.borrow().is_empty() || result.as_ref().is_ok_and(|(view, _)| view.plan == stored.plan) {
        return result;
    }
    rebind(&recover_schema_oids(&stored.plan, current_oids, |oids| Ok(rebind(oids)?.0.plan))?)
}

fn rebind_with_schema_oids(
    catalog: &Catalog,
    item: &Item,
    stored: &MaterializedView,
    environment: ViewEnvironment,
    search_path: Vec<String>,
    schema_oids: &SchemaOids,
) -> SqlResult<(MaterializedView, bool)> {
    let catalog = &*enable_path(catalog, &item.owner, &search_path);
    let user = catalog.identify_role(&item.owner).expect("the owner of an item cannot be dropped");
    let context = BindContext { user, time_zone: environment.time_zone, search_path, ..BindContext::default() };
    let mut view = MaterializedView { environment: Some(environment), ..stored.clone() };
    let item = Item { kind: ItemKind::MaterializedView(view.clone()), ..item.clone() };
    let mut binder = Binder::new(CatalogReader::new(catalog, &context), &context, "");
    // The plan needs the barriers that `CREATE` would give it.
    binder.catalog.is_ddl = true;
    binder.catalog.schema_oids = Some(schema_oids);
    let bound = binder.rebind_view_query(&item)?;
    let plan = gate_maintained_subqueries(bound.plan);
    let is_temporal = check_maintainable(&plan, "a materialized view")?;
    view.environment.iter_mut().for_each(|environment| environment.schema_oids.extend(schema_oids.borrow().clone()));
    Ok((MaterializedView { key_columns: bound.key_columns, plan, is_temporal, ..view }, binder.reads_search_path))
}

/// The stored plan can be wrong, so it is no fallback.
fn build_failing_definition(item: &Item, stored: &MaterializedView, cause: &SqlError) -> MaterializedView {
    let message = format!("this build refuses the query of materialized view {}: {}", item.name, cause.message);
    let hint = "Check its query and its TIME ZONE in SHOW CREATE, and create the view again.";
    let hint = cause.hint.as_ref().map_or_else(|| hint.to_owned(), |specific| format!("{hint} {specific}"));
    let error = SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message).with_hint(hint);
    MaterializedView { plan: build_failing_plan(stored.columns.len(), error), ..stored.clone() }
}

/// A stored plan that did not load reads nothing, so the owner's privileges would not be checked.
fn mark_read_inputs(catalog: &Catalog, view: &mut MaterializedView) {
    let collections = view.plan.list_collections();
    for input in view.environment.iter_mut().flat_map(|environment| &mut environment.inputs) {
        let item = catalog.find_input_item(input);
        item.inspect(|item| input.identify_item(item));
        input.is_read |= item.is_some_and(|item| collections.contains(&item.id));
    }
}
