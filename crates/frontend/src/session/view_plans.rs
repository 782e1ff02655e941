//! Gives each materialized view that DDL defines its optimized plan. The binder cannot, because it does no I/O.

use tidemark_catalog::{Catalog, CatalogOp, ItemKind};
use tidemark_query::ClusterSource;
use tidemark_sql::optimizer::{count_joins, store_view_plan};

use crate::statement::run_planning;

/// Plans the view that `operation` defines in `catalog`, if any, from the statistics that the role `user` may learn.
pub async fn plan_defined_view(operation: &mut CatalogOp, catalog: &Catalog, user: &str, source: &ClusterSource) {
    if let CatalogOp::CreateItem { kind, .. } | CatalogOp::ReplaceDefinition { kind, .. } = operation
        && let ItemKind::MaterializedView(view) = kind.as_mut()
    {
        // A single join stores both of its inputs in any order.
        let statistics = match count_joins(&view.plan) {
            0 | 1 => Default::default(),
            _ => Box::pin(source.measure_inputs(&view.plan, user)).await,
        };
        run_planning(|| store_view_plan(view, catalog, statistics));
    }
}
