//! `CREATE VIEW` and `CREATE MATERIALIZED VIEW`.

use std::collections::BTreeSet;

use tidemark_catalog::{CatalogOp, Item, ItemKind, MaterializedView, RowOrder, View, ViewEnvironment, is_failing_plan};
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
use crate::ast::{Alias, CreateView, ObjectName, ViewOptions};
use crate::logical::gate::gate_maintained_subqueries;
use crate::logical::ties::remove_temporal_tie_breakers;
use crate::optimizer::optimize;

impl Binder<'_> {
    pub(super) fn bind_create_view(&mut self, definition: &CreateView) -> SqlResult<Changes> {
        let name = self.resolve_new_name(&definition.name)?;
        let options = &definition.options;
        let time_zone = options.time_zone.unwrap_or(self.context.time_zone);
        let context = BindContext { time_zone, ..self.context.clone() };
        let environment = ViewEnvironment { time_zone, inputs: options.inputs.clone() };
        let (view, dependencies) = self.bind_view_query(definition, &context, &environment)?;
        self.dependencies = dependencies;
        check_columns(&view.columns)?;
        let query_sql = definition.query_sql.clone();
        let new_view = definition.or_replace.then(|| view.clone());
        let replaced = definition.or_replace.then(|| self.catalog.find_item(&name.schema, &name.item)).flatten();
        let current_cluster = replaced.and_then(|item| item.as_materialized_view()).map(|view| view.cluster);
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
            ItemKind::View(View { query_sql, is_security_barrier: options.is_security_barrier, ..view })
        };
        let mut changes = Changes::default();
        let qualified_name = ObjectName { schema: Some(name.schema.clone()), name: name.item.clone() };
        if let Some(new_view) = new_view
            && let Some(existing) = self.find_typed_item(&qualified_name, kind.get_type())?
        {
            self.check_item_owner(existing)?;
            self.catalog.record_condition(existing.build_revision_condition());
            let compatibility = check_compatible_columns(existing, &new_view.columns);
            if self.has_same_declaration(existing, &kind)
                && self.has_same_meaning(existing, definition, &context, new_view)?
            {
                // An unchanged view keeps its history, its subscribers and its dependents.
                return Ok(Changes { operations: list_option_changes(existing, options), ..changes });
            }
            // A view that no other one reads may also get other columns. It is then a new relation.
            if compatibility.is_ok()
                || self.catalog.read_all().list_dependents(existing.id).any(|item| item.as_index().is_none())
            {
                compatibility?;
                self.check_independent_of_search_path(definition)?;
                keep_key(existing, &mut kind);
                let mut operations = list_option_changes(existing, options);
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
            let environment =
                Some(ViewEnvironment { time_zone: environment.time_zone, inputs: binder.list_view_inputs()? });
            let mut view = View { environment, ..binder.finish_view(bound, definition.is_materialized)? };
            if definition.is_materialized {
                view.plan = gate_maintained_subqueries(view.plan);
            }
            Ok((view, std::mem::take(&mut binder.dependencies)))
        })
    }

    /// Returns whether the view `new` has the text, the inputs, the columns and the unalterable options of `existing`.
    fn has_same_declaration(&self, existing: &Item, new: &ItemKind) -> bool {
        let is_same = match (&existing.kind, new) {
            (ItemKind::View(old), ItemKind::View(new)) => {
                (&old.query_sql, &old.columns, old.is_security_barrier)
                    == (&new.query_sql, &new.columns, new.is_security_barrier)
            }
            (ItemKind::MaterializedView(old), ItemKind::MaterializedView(new)) => {
                (&old.query_sql, &old.columns, old.cluster) == (&new.query_sql, &new.columns, new.cluster)
                    && (old.plan == new.plan || !is_failing_plan(&old.plan))
            }
            _ => false,
        };
        is_same && existing.dependencies == self.dependencies
    }

    /// Returns whether `new`, which is `definition` bound in `context`, computes what `existing` does. Both have one text.
    ///
    /// The stored plan also depends on the columns that the tables had, and on the build that bound it. So the text is
    /// bound a second time, in the environment of `existing`.
    fn has_same_meaning(
        &self,
        existing: &Item,
        definition: &CreateView,
        context: &BindContext,
        mut new: View,
    ) -> SqlResult<bool> {
        let (Some((_, stored_plan, _)), Some((_, environment))) =
            (existing.get_view_parts(), self.catalog.find_view_source(existing))
        else {
            return Ok(false);
        };
        // Repeating its statement records the environment of a view of format 1.
        if matches!(existing.kind, ItemKind::View(View { environment: None, .. })) {
            return Ok(false);
        }
        if *stored_plan == new.plan {
            return Ok(true);
        }
        // The second binding would fold this session's search path and the schemas' present identifiers.
        if definition.is_materialized && (self.stored.has_schema_oid || self.reads_search_path) {
            return Ok(false);
        }
        // A plain view has only its literals in the zone of its creation.
        let time_zone = if definition.is_materialized { environment.time_zone } else { context.time_zone };
        let context = BindContext { time_zone, ..context.clone() };
        let mut binder = Binder::new(self.catalog.create_nested(&context, &[]), &context, "");
        let (mut old, _) = binder.bind_view_query(definition, &context, &environment)?;
        old.plan.reset_unused_time_zones(binder.stored.has_instant_field);
        new.plan.reset_unused_time_zones(self.stored.has_instant_field);
        // The optimizer removes an added column that only the `*` of a subquery includes.
        let catalog = self.catalog.read_all();
        Ok(old.order == new.order
            && (old.plan == new.plan || optimize(old.plan, catalog) == optimize(new.plan, catalog)))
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
        match name.or(self.context.cluster.as_deref()) {
            Some(name) => Ok(self.resolve_cluster(name)?.id),
            None if let Some(current) = current => Ok(current),
            None => self.catalog.read_all().get_default_cluster().map(|cluster| cluster.id).ok_or_else(|| {
                SqlError::new(SqlState::UNDEFINED_OBJECT, "no cluster exists")
                    .with_hint("Create one with CREATE CLUSTER.")
            }),
        }
    }
}

/// Returns the operations that give the materialized view `existing` the `options` that a statement specifies.
fn list_option_changes(existing: &Item, options: &ViewOptions) -> Vec<CatalogOp> {
    let Some(view) = existing.as_materialized_view() else { return Vec::new() };
    let (id, &ViewOptions { retain_history_ms, partition_count, .. }) = (existing.id, options);
    let retention = (retain_history_ms.filter(|duration_ms| *duration_ms != view.retain_history_ms))
        .map(|retain_history_ms| CatalogOp::SetRetainHistory { id, retain_history_ms });
    let partitioning = (partition_count.is_some() && partition_count != view.partition_count)
        .then_some(CatalogOp::SetPartitionCount { id, partition_count });
    retention.into_iter().chain(partitioning).collect()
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
