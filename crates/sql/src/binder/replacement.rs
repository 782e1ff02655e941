//! What `CREATE OR REPLACE` keeps of the existing view.

use tidemark_catalog::{
    CatalogCondition, CatalogOp, Item, ItemKind, MaterializedView, View, ViewEnvironment, ViewInput, is_failing_plan,
};
use tidemark_expr::RelationExpr;
use tidemark_repr::SqlResult;

use super::Binder;
use super::dependents::{bind_for_analysis, check_compatible_columns};
use super::upgrade::rebind_definition;
use super::widening::keeps_integer_type;
use crate::BindContext;
use crate::ast::ViewOptions;
use crate::optimizer::optimize;
use crate::parser::{ReferencedNames, parse_query};

impl Binder<'_> {
    /// Makes `kind` the definition of the materialized view `existing`, if it can replace that in place. It then has the
    /// barriers that the view's owner needs, and the integer columns that stayed when an input was widened.
    pub(super) fn adapt_to_existing_view(&self, existing: &Item, kind: &mut ItemKind) -> SqlResult<()> {
        let (ItemKind::MaterializedView(view), catalog) = (kind, self.catalog.read_all()) else { return Ok(()) };
        let mut columns = view.columns.clone();
        if check_compatible_columns(existing, &columns).is_err()
            && let Ok((current, _)) = bind_for_analysis(catalog, self.context, existing)
        {
            for (index, (column, stored)) in columns.iter_mut().zip(existing.get_columns()).enumerate() {
                if current.columns[index].scalar_type == column.scalar_type
                    && keeps_integer_type(catalog, stored.scalar_type, column.scalar_type, &view.plan, index)
                {
                    column.scalar_type = stored.scalar_type;
                }
            }
        }
        let needs_binding = columns != view.columns || existing.owner != self.context.user.name;
        if let Some(environment) = view.environment.clone().filter(|_| needs_binding && !self.reads_search_path)
            && check_compatible_columns(existing, &columns).is_ok()
        {
            *view = rebind_definition(catalog, existing, &MaterializedView { columns, ..view.clone() }, &environment)?;
        }
        Ok(())
    }

    /// Returns whether the view `new` has the text, the inputs, the columns and the unalterable options of `existing`.
    pub(super) fn has_same_declaration(&self, existing: &Item, new: &ItemKind) -> bool {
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

    /// Returns whether `new` computes what `existing` does. Both have one text.
    ///
    /// The stored plan also depends on the columns that the tables had, and that of a plain view on earlier definitions of its
    /// inputs. So the text is bound a second time, in the environment of `existing`.
    pub(super) fn has_same_meaning(&self, existing: &Item, new: &ItemKind) -> bool {
        let catalog = self.catalog.read_all();
        let has_same_result = |mut plans: [RelationExpr; 2]| {
            plans.iter_mut().for_each(|plan| plan.reset_unused_time_zones(self.stored.has_instant_field));
            let [old, new] = plans;
            // The optimizer removes an added column that only the `*` of a subquery includes.
            old == new || optimize(old, catalog) == optimize(new, catalog)
        };
        match (&existing.kind, new) {
            (ItemKind::MaterializedView(old), ItemKind::MaterializedView(new)) => {
                let rebind = |environment| rebind_definition(catalog, existing, old, environment).ok();
                old.plan == new.plan
                    || (old.environment.as_ref().filter(|_| !self.reads_search_path).and_then(rebind))
                        .is_some_and(|old| has_same_result([old.plan, new.plan.clone()]))
            }
            // Repeating its statement records the environment of a view of format 1.
            (ItemKind::View(old @ View { environment: Some(environment), .. }), ItemKind::View(new)) => {
                // A plain view has only its literals in the zone of its creation.
                let time_zone = new.environment.as_ref().map_or(self.context.time_zone, |new| new.time_zone);
                let context = BindContext { time_zone, ..self.context.clone() };
                let mut binder = Binder::new(self.catalog.create_nested(&context, &[]), &context, "");
                // As in `new`, the plan must lack the barrier around the view itself.
                let bind_syntax = |query: Box<_>| binder.bind_stored_syntax(existing, &query, &context, environment);
                parse_query(&old.query_sql)
                    .and_then(bind_syntax)
                    .is_ok_and(|old| old.order == new.order && has_same_result([old.plan, new.plan.clone()]))
            }
            _ => false,
        }
    }

    /// Guards the finding that `kind` means what `existing` does. Equal plans can stem from different columns whose values are
    /// equal so far, so it returns the operation that stores the new meaning of the names, if there is one.
    pub(super) fn keep_definition(&self, existing: &Item, kind: ItemKind) -> Option<CatalogOp> {
        let (catalog, new) = (self.catalog.read_all(), Item { kind, ..existing.clone() });
        let ((text, plan, environment), (_, _, stored)) = (new.get_view_parts()?, existing.get_view_parts()?);
        let collections = plan.list_collections();
        for input in self.dependencies.union(&collections).filter_map(|id| catalog.get_item(*id)) {
            self.catalog.record_condition(input.build_revision_condition());
        }
        for (table, column_count) in catalog.list_column_counts(collections).filter(|_| text.contains('*')) {
            self.catalog.record_condition(CatalogCondition::ColumnCount { table, column_count });
        }
        let (environment, stored) = (environment?, stored?);
        let has_other_zone = existing.is_collection() && stored.time_zone != environment.time_zone;
        (has_other_zone || !has_same_names(stored, environment, text))
            .then(|| CatalogOp::SetViewEnvironment { id: existing.id, environment: environment.clone() })
    }

    /// Returns the operations that give the materialized view `existing` the `options` that a statement specifies. An option
    /// that it has already becomes a condition.
    pub(super) fn list_option_changes(&self, existing: &Item, options: &ViewOptions) -> Vec<CatalogOp> {
        let Some(view) = existing.as_materialized_view() else { return Vec::new() };
        let (id, mut operations) = (existing.id, Vec::new());
        match options.retain_history_ms {
            Some(retain_history_ms) if retain_history_ms == view.retain_history_ms => {
                self.catalog.record_condition(CatalogCondition::Retention { id, retain_history_ms });
            }
            Some(retain_history_ms) => operations.push(CatalogOp::SetRetainHistory { id, retain_history_ms }),
            None => {}
        }
        match options.partition_count {
            None => {}
            partition_count if partition_count == view.partition_count => {
                self.catalog.record_condition(CatalogCondition::PartitionOption { id, partition_count });
            }
            partition_count => operations.push(CatalogOp::SetPartitionCount { id, partition_count }),
        }
        operations
    }
}

/// Returns whether `new` differs from `old` at most in its zone, and in added columns that `text` does not name.
fn has_same_names(old: &ViewEnvironment, new: &ViewEnvironment, text: &str) -> bool {
    let referenced = ReferencedNames::scan(text).names;
    let is_same_input = |(old, new): (&ViewInput, &ViewInput)| {
        let mut new = new.clone();
        let added_names = new.columns.split_off(old.columns.len().min(new.columns.len()));
        new.item.iter_mut().for_each(|item| item.columns.truncate(old.columns.len()));
        new == *old && !referenced.iter().any(|name| added_names.contains(&name.name))
    };
    old.schema_oids == new.schema_oids
        && old.inputs.len() == new.inputs.len()
        && old.inputs.iter().zip(&new.inputs).all(is_same_input)
}
