//! `CREATE VIEW` and `CREATE MATERIALIZED VIEW`.

use std::collections::BTreeSet;

use tidemark_catalog::{CatalogOp, ItemKind, MaterializedView, RowOrder, View, ViewEnvironment};
use tidemark_expr::{ContextValue, RelationExpr, ScalarExpr};
use tidemark_repr::{ClusterId, CollectionId, SqlError, SqlResult, SqlState};

use super::Binder;
use super::ddl::Changes;
use super::dependents::{check_compatible_columns, keep_key};
use super::order::convert_to_positions;
use super::query::{BoundQuery, find_key_indexes};
use super::scope::{list_ids, rename_columns};
use super::statement::to_result_columns;
use super::table::check_columns;
use crate::BindContext;
use crate::ast::{Alias, CreateView, ObjectName};
use crate::logical::gate::gate_maintained_subqueries;
use crate::logical::ties::remove_temporal_tie_breakers;

impl Binder<'_> {
    pub(super) fn bind_create_view(&mut self, definition: &CreateView) -> SqlResult<Changes> {
        let name = self.resolve_new_name(&definition.name)?;
        let options = &definition.options;
        let replaced = definition.or_replace.then(|| self.catalog.find_item(&name.schema, &name.item)).flatten();
        let replaced_view = replaced.and_then(|item| item.as_materialized_view());
        let current_zone = replaced_view.and_then(|view| Some(view.environment.as_ref()?.time_zone));
        let time_zone = options.time_zone.or(current_zone).unwrap_or(self.context.time_zone);
        let context = BindContext { time_zone, ..self.context.clone() };
        let environment = ViewEnvironment::new(time_zone, options.inputs.clone());
        let (view, dependencies) = self.bind_view_query(definition, &context, &environment)?;
        self.dependencies = dependencies;
        check_columns(&view.columns)?;
        let query_sql = definition.query_sql.clone();
        let current_cluster = replaced_view.map(|view| view.cluster);
        let mut kind = if definition.is_materialized {
            ItemKind::MaterializedView(MaterializedView {
                columns: view.columns,
                key_columns: view.key_columns,
                is_temporal: check_maintainable(&view.plan, "a materialized view")?,
                plan: view.plan,
                query_sql,
                environment: view.environment,
                cluster: self.select_cluster(definition.cluster.as_deref(), current_cluster)?,
                retain_history_ms: options.retain_history_ms.unwrap_or(0),
                partition_count: options.partition_count,
                column_timestamps: Vec::new(),
                has_replaced_key: false,
            })
        } else {
            let was_barrier =
                replaced.is_some_and(|item| matches!(&item.kind, ItemKind::View(view) if view.is_security_barrier));
            ItemKind::View(View {
                query_sql,
                is_security_barrier: options.is_security_barrier.unwrap_or(was_barrier),
                ..view
            })
        };
        let mut changes = Changes::default();
        let qualified_name = ObjectName { schema: Some(name.schema.clone()), name: name.item.clone() };
        if definition.or_replace
            && let Some(existing) = self.find_typed_item(&qualified_name, kind.get_type())?
        {
            self.check_item_owner(existing)?;
            self.catalog.record_condition(existing.build_revision_condition());
            self.adapt_to_existing_view(existing, &mut kind)?;
            let compatibility = check_compatible_columns(existing, kind.get_columns());
            if self.has_same_declaration(existing, &kind) && self.has_same_meaning(existing, &kind) {
                // An unchanged view keeps its history, its subscribers and its dependents.
                let mut operations = self.list_option_changes(existing, options);
                operations.extend(self.keep_definition(existing, kind));
                return Ok(Changes { operations, ..changes });
            }
            // A view that no other one reads may also get other columns. It is then a new relation.
            if compatibility.is_ok()
                || self.catalog.read_all().list_dependents(existing.id).any(|item| item.as_index().is_none())
            {
                compatibility?;
                self.check_independent_of_search_path(definition)?;
                if let ItemKind::MaterializedView(view) = &mut kind {
                    keep_key(existing, view);
                }
                let mut operations = self.list_option_changes(existing, options);
                operations.push(CatalogOp::ReplaceDefinition {
                    id: existing.id,
                    create_sql: self.statement_text.to_owned(),
                    dependencies: self.dependencies.clone(),
                    kind: Box::new(kind),
                });
                self.append_dependent_changes(existing.id, &mut operations)?;
                return Ok(Changes { operations, ..changes });
            }
            if existing.get_retain_history_ms() > 0 {
                compatibility.map_err(|error| {
                    error
                        .with_detail(format!("Other columns would discard the retained history of {name}."))
                        .with_hint("Add new columns at the end, or drop the view first.")
                })?;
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
        // Earlier releases have created such views, whose statements can be repeated if they change nothing.
        if !changes.operations.is_empty() {
            self.check_independent_of_search_path(definition)?;
        }
        Ok(changes)
    }

    fn check_independent_of_search_path(&self, definition: &CreateView) -> SqlResult<()> {
        if definition.is_materialized && self.reads_search_path {
            return Err(SqlError::unsupported("a value that depends on search_path in a materialized view"));
        }
        Ok(())
    }

    /// Binds the query of `definition`, and returns the view with its dependencies.
    fn bind_view_query(
        &mut self,
        definition: &CreateView,
        context: &BindContext,
        environment: &ViewEnvironment,
    ) -> SqlResult<(View, BTreeSet<CollectionId>)> {
        self.bind_nested(context, environment, |binder| {
            let mut bound = binder.bind_typed_query(&definition.query)?;
            let alias = Alias { name: definition.name.name.clone(), columns: definition.columns.clone() };
            rename_columns(&mut bound.columns, &alias)?;
            let (inputs, schema_oids) = (binder.list_view_inputs()?, std::mem::take(&mut binder.stored.schema_oids));
            let environment = Some(ViewEnvironment { time_zone: environment.time_zone, inputs, schema_oids });
            let mut view = View { environment, ..binder.finish_view(bound, definition.is_materialized)? };
            if definition.is_materialized {
                view.plan = gate_maintained_subqueries(view.plan);
            }
            Ok((view, std::mem::take(&mut binder.dependencies)))
        })
    }

    /// Returns the columns and the plan of a view whose query is `bound`.
    pub(super) fn finish_view(&mut self, bound: BoundQuery, is_materialized: bool) -> SqlResult<View> {
        let (mut node, columns) = self.finish_query(bound);
        let key_columns = find_key_indexes(&node, &columns).unwrap_or_default();
        let mut order = if is_materialized { RowOrder::default() } else { self.derive_order(&mut node, false) };
        let mut ids = list_ids(&columns);
        convert_to_positions(&mut order.columns, &mut ids);
        let (mut plan, columns) = (self.finish_plan(node, &ids)?, to_result_columns(&columns));
        if is_materialized {
            remove_temporal_tie_breakers(&mut plan);
        }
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

    fn select_cluster(&self, name: Option<&str>, current: Option<ClusterId>) -> SqlResult<ClusterId> {
        match name.or(self.context.cluster.as_deref().filter(|_| current.is_none())) {
            Some(name) => Ok(self.resolve_cluster(name)?.id),
            None if let Some(current) = current => Ok(current),
            None => self.catalog.read_all().get_default_cluster().map(|cluster| cluster.id).ok_or_else(|| {
                SqlError::new(SqlState::UNDEFINED_OBJECT, "no cluster exists")
                    .with_hint("Create one with CREATE CLUSTER.")
            }),
        }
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
