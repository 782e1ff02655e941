//! `CREATE VIEW` and `CREATE MATERIALIZED VIEW`.

use tidemark_catalog::{CatalogOp, ItemKind, MaterializedView, RowOrder, View, ViewEnvironment};
use tidemark_expr::{ContextValue, RelationExpr, ScalarExpr};
use tidemark_repr::{ClusterId, SqlError, SqlResult, SqlState};

use super::Binder;
use super::ddl::Changes;
use super::order::convert_to_positions;
use super::query::{BoundQuery, find_key_indexes};
use super::scope::{list_ids, rename_columns};
use super::statement::to_result_columns;
use super::table::check_columns;
use crate::BindContext;
use crate::ast::{Alias, CreateView, ObjectName};

impl Binder<'_> {
    pub(super) fn bind_create_view(&mut self, definition: &CreateView) -> SqlResult<Changes> {
        let name = self.resolve_new_name(&definition.name)?;
        let options = &definition.options;
        let time_zone = options.time_zone.unwrap_or(self.context.time_zone);
        let context = BindContext { time_zone, ..self.context.clone() };
        let (view, dependencies) =
            self.bind_nested(&context, &ViewEnvironment { time_zone, inputs: options.inputs.clone() }, |binder| {
                let mut bound = binder.bind_typed_query(&definition.query)?;
                rename_columns(
                    &mut bound.columns,
                    &Alias { name: name.item.clone(), columns: definition.columns.clone() },
                )?;
                let environment = Some(ViewEnvironment { time_zone, inputs: binder.list_view_inputs()? });
                let view = View { environment, ..binder.finish_view(bound, definition.is_materialized)? };
                Ok((view, std::mem::take(&mut binder.dependencies)))
            })?;
        self.dependencies = dependencies;
        check_columns(&view.columns)?;
        let query_sql = definition.query_sql.clone();
        let kind = if definition.is_materialized {
            ItemKind::MaterializedView(MaterializedView {
                columns: view.columns,
                key_columns: view.key_columns,
                is_temporal: check_maintainable(&view.plan, "a materialized view")?,
                plan: view.plan,
                query_sql,
                environment: view.environment,
                cluster: self.select_cluster(definition.cluster.as_deref())?,
                retain_history_ms: options.retain_history_ms,
                partition_count: options.partition_count,
            })
        } else {
            ItemKind::View(View { query_sql, is_security_barrier: options.is_security_barrier, ..view })
        };
        let mut changes = Changes::default();
        let qualified_name = ObjectName { schema: Some(name.schema.clone()), name: name.item.clone() };
        if definition.or_replace
            && let Some(existing) = self.find_typed_item(&qualified_name, kind.get_type())?
        {
            self.check_item_ownership(existing)?;
            if is_same_view(&existing.kind, &kind) {
                // An unchanged view keeps its history, its subscribers and its dependents.
                return Ok(changes);
            }
            if !definition.is_materialized {
                return Ok(Changes::from(CatalogOp::ReplaceView {
                    name,
                    ordinal: existing.get_ordinal(),
                    create_sql: self.statement_text.to_owned(),
                    dependencies: self.dependencies.clone(),
                    kind: Box::new(kind),
                }));
            }
            changes.operations.push(CatalogOp::DropItems { ids: vec![existing.id], if_exists: true, cascade: false });
        }
        changes.append(self.build_create_item(name, kind, definition.if_not_exists && !definition.or_replace));
        Ok(changes)
    }

    /// Returns the columns and the plan of a view whose query is `bound`.
    pub(super) fn finish_view(&mut self, bound: BoundQuery, is_materialized: bool) -> SqlResult<View> {
        let (mut node, columns) = self.finish_query(bound);
        let key_columns = find_key_indexes(&node, &columns).unwrap_or_default();
        let mut order = if is_materialized { RowOrder::default() } else { self.derive_order(&mut node, false) };
        let mut ids = list_ids(&columns);
        convert_to_positions(&mut order.columns, &mut ids);
        let (plan, columns) = (self.finish_plan(node, &ids)?, to_result_columns(&columns));
        Ok(View {
            columns,
            key_columns,
            plan,
            order,
            query_sql: String::new(),
            environment: None,
            is_security_barrier: false,
        })
    }

    fn select_cluster(&self, name: Option<&str>) -> SqlResult<ClusterId> {
        match name.or(self.context.cluster.as_deref()) {
            Some(name) => Ok(self.resolve_cluster(name)?.id),
            None => self.catalog.read_all().list_clusters().next().map(|cluster| cluster.id).ok_or_else(|| {
                SqlError::new(SqlState::UNDEFINED_OBJECT, "no cluster exists")
                    .with_hint("Create one with CREATE CLUSTER.")
            }),
        }
    }
}

/// Returns whether `new` equals `existing`, whose environment can be implicit in its plan.
fn is_same_view(existing: &ItemKind, new: &ItemKind) -> bool {
    match (existing, new.clone()) {
        (ItemKind::View(old @ View { environment: None, .. }), ItemKind::View(new)) => {
            *old == View { environment: None, ..new }
        }
        (
            ItemKind::MaterializedView(old @ MaterializedView { environment: None, .. }),
            ItemKind::MaterializedView(new),
        ) => *old == MaterializedView { environment: None, ..new },
        _ => existing == new,
    }
}

/// Fails if the result of `plan`, which belongs to `subject`, is not a function of its collections and the
/// timestamp. Returns whether it depends on the timestamp.
pub(super) fn check_maintainable(plan: &RelationExpr, subject: &str) -> SqlResult<bool> {
    let (mut result, mut is_temporal) = (Ok(()), false);
    let mut refuse = |construct: &str, hint: Option<&str>| {
        let error = SqlError::unsupported(format_args!("{construct} in {subject}"));
        result = Err(hint.into_iter().fold(error, SqlError::with_hint));
    };
    plan.visit(&mut |operator| {
        match operator {
            RelationExpr::System { name, .. } => refuse(&format!("the system relation {name}"), None),
            RelationExpr::Recursive { .. } => refuse("WITH RECURSIVE", None),
            _ => {}
        }
        for scalar in operator.list_scalars() {
            scalar.visit(&mut |expression| match expression {
                ScalarExpr::Context(ContextValue::MzNow) => is_temporal = true,
                ScalarExpr::Context(ContextValue::Now | ContextValue::StatementTimestamp) => refuse(
                    "now(), current_timestamp or current_date",
                    Some("Use a temporal filter, such as WHERE mz_now() < scanned_at + INTERVAL '15 minutes'."),
                ),
                ScalarExpr::Context(_) => refuse("a value that depends on the session", None),
                ScalarExpr::Call { function, .. } if function.is_volatile() => {
                    refuse(&format!("the volatile function {function}"), None)
                }
                _ => {}
            });
        }
    });
    result.map(|()| is_temporal)
}
