//! Binds the materialized views of format 1 again, because their stored plans can give other answers than their queries.
//!
//! A view keeps its identifier, columns, grants, indexes and dependents. Its rows and its retained history are derived
//! from its inputs, so both follow the new plan.

use tidemark_catalog::{Catalog, CatalogOp, Item, MaterializedView, build_failing_plan};
use tidemark_repr::{SqlError, SqlResult, SqlState};

use super::Binder;
use super::footprint::CatalogReader;
use super::view::check_maintainable;
use crate::BindContext;
use crate::definition::find_view_source;

/// Returns the operations that give each materialized view of format 1 the plan of this build.
///
/// They must be applied before any worker maintains such a view, because a dataflow never changes.
pub fn list_upgrade_operations(catalog: &Catalog) -> Vec<CatalogOp> {
    let (mut upgraded, mut operations) = (catalog.clone(), Vec::new());
    for item in catalog.list_items() {
        let Some(stored) = item.as_materialized_view().filter(|view| view.environment.is_none()) else { continue };
        let view = rebind_definition(&upgraded, item, stored);
        let mut view = view.unwrap_or_else(|cause| build_failing_definition(item, stored, &cause));
        view.environment = find_view_source(catalog, item).map(|(_, environment)| environment.into_owned());
        mark_read_inputs(catalog, &mut view);
        let operation = CatalogOp::RebindView { id: item.id, view: Box::new(view) };
        // The plans of later views rely on the key of this one.
        upgraded.apply(&operation, item.created_at).expect("a catalog of format 1 has no incomplete restore");
        operations.push(operation);
    }
    operations
}

fn rebind_definition(catalog: &Catalog, item: &Item, stored: &MaterializedView) -> SqlResult<MaterializedView> {
    let (user, (_, environment)) = (catalog.identify_role(&item.owner).zip(find_view_source(catalog, item)))
        .ok_or_else(|| SqlError::internal(format!("{} has no owner or no query", item.name)))?;
    let context = BindContext { user, time_zone: environment.time_zone, ..BindContext::default() };
    let bound = Binder::new(CatalogReader::new(catalog, &context), &context, "").rebind_view_query(item)?;
    let is_temporal = check_maintainable(&bound.plan, "a materialized view")?;
    Ok(MaterializedView { key_columns: bound.key_columns, plan: bound.plan, is_temporal, ..stored.clone() })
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
