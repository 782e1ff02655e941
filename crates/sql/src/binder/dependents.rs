//! What a change to a relation means for the views that depend on it.
//!
//! A materialized view that reads a replaced one sees an ordinary update, and keeps its dataflow. It gets a new definition in
//! the same statement only if its plan contains the change: an inlined plain view, a key or a `NOT NULL` that is gone, a wider
//! type, a whole-row reference to changed columns, or a barrier that depends on an owner.
//!
//! # Invariant
//!
//! The stored plan of a materialized view is its text, bound now as its owner over the columns that its inputs had. A statement
//! that cannot keep that fails, and its commit requires the revision and the owner of every view above the changed relation.

use std::collections::BTreeMap;

use tidemark_catalog::{
    Catalog, CatalogOp, Item, ItemKind, MaterializedView, RelationScope, View, has_load_error, is_failing_plan,
};
use tidemark_repr::{CollectionId, SqlError, SqlResult, SqlState, planted};

use super::Binder;
use super::catalog_reader::CatalogReader;
use super::literal_casts::{add_real_casts, has_widened_real};
use super::upgrade::rebind_definition;
use super::widening::derive_columns;
use crate::BindContext;
use crate::optimizer::optimize_dataflow;

/// How a relation has changed. Each variant includes the earlier ones.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Impact {
    /// It has further columns.
    AddedColumns,
    /// It is a plain view with another owner, which decides whether its readers have a barrier around it.
    Owner,
    /// The plans of its readers may differ.
    Plans,
    /// Its key is gone, on which any operator of a reader may rely.
    Key,
}

/// Gives `new` the key of `old` if that is still unique, so that the view's readers need no new plan.
pub(super) fn keep_key(old: &Item, new: &mut MaterializedView) {
    if !new.key_columns.is_empty() && new.key_columns.iter().all(|column| old.get_key_columns().contains(column)) {
        new.key_columns = old.get_key_columns().to_vec();
    }
}

fn find_impact(old: &Item, new: &Item) -> Option<Impact> {
    let have_same_columns = |old: &Item, new: &Item| {
        old.list_visible_columns().eq(new.list_visible_columns().filter(|(index, _)| *index < old.get_columns().len()))
    };
    // A `NOT NULL` that one statement drops and sets is no longer one that a dataflow may rely on.
    let (old_stable, new_stable) = (old.without_changed_constraints(), new.without_changed_constraints());
    if old.get_key_columns() != new.get_key_columns() && !old_stable.get_key_columns().is_empty() {
        Some(Impact::Key)
    } else if old.is_plain_view() && old.revision == new.revision {
        (old.owner != new.owner).then_some(Impact::Owner)
    } else if old.is_plain_view() || !have_same_columns(old, new) || !have_same_columns(&old_stable, &new_stable) {
        Some(Impact::Plans).filter(|_| !planted::is_active("stale-inlined-view"))
    } else {
        (new.get_columns().len() > old.get_columns().len()).then_some(Impact::AddedColumns)
    }
}

/// Fails if `item` is a view of format 1, whose inputs are known only by their present names and plans.
pub(super) fn check_has_environment(item: &Item) -> SqlResult<()> {
    if matches!(item.kind, ItemKind::View(View { environment: None, .. })) {
        let construct = format!("changing an input of view {}, which an earlier release created,", item.name);
        return Err(
            SqlError::unsupported(construct).with_hint("Run its statement from SHOW CREATE with OR REPLACE first.")
        );
    }
    Ok(())
}

/// Binds the query of `view`, and returns the binder with what it has recorded.
pub(super) fn bind_for_analysis<'a>(
    catalog: &'a Catalog,
    context: &'a BindContext,
    view: &Item,
) -> SqlResult<(View, Binder<'a>)> {
    let mut binder = Binder::new(CatalogReader::new(catalog, context), context, "");
    binder.stored.retyped_view = Some(view.id);
    Ok((binder.rebind_view_query(view)?, binder))
}

/// Returns the operation that gives the view `item` the definition `kind`, which has the same text.
pub(super) fn build_redefinition(item: &Item, kind: ItemKind) -> CatalogOp {
    let (id, dependencies) = (item.id, item.dependencies.clone());
    CatalogOp::ReplaceDefinition { id, create_sql: String::new(), dependencies, kind: Box::new(kind) }
}

/// Returns whether every read of the materialized view `item` fails, whatever its inputs are.
pub(super) fn has_failing_plan(item: &Item) -> bool {
    item.as_materialized_view().is_some_and(|view| is_failing_plan(&view.plan) || has_load_error(&view.plan))
}

impl Binder<'_> {
    /// Appends to `operations`, which change the relation `root`, those that keep it and its dependents equal to their queries.
    pub(super) fn append_dependent_changes(
        &self,
        root: CollectionId,
        operations: &mut Vec<CatalogOp>,
    ) -> SqlResult<()> {
        let before = self.catalog.read_all();
        let mut after = before.clone();
        after.apply_all(operations, 0)?;
        let (old_root, item) = (before.require_item(root)?, after.require_item(root)?.clone());
        if old_root.owner != item.owner
            && item.as_materialized_view().is_some()
            && let Some(kind) = self.rebind_dependent(before, &after, &item, Impact::Owner)?
        {
            let operation = build_redefinition(&item, kind);
            after.apply(&operation, 0)?;
            operations.push(operation);
        }
        let Some(impact) = find_impact(old_root, after.require_item(root)?) else { return Ok(()) };
        self.record_dependent_conditions(root);
        let (mut impacts, needs_casts) =
            (BTreeMap::from([(root, impact)]), has_widened_real(old_root.get_columns(), item.get_columns()));
        for item in Vec::from_iter(after.list_transitive_dependents([root]).into_iter().cloned()) {
            let impact = item.dependencies.iter().filter_map(|id| impacts.get(id).copied()).max();
            let Some(impact) = impact.filter(|_| item.as_index().is_none()) else { continue };
            if impact > Impact::Owner {
                check_has_environment(&item)?;
            }
            let rewritten = if needs_casts { self.keep_literal_types(before, &after, &item)? } else { None };
            let kind = self.rebind_dependent(before, &after, rewritten.as_ref().unwrap_or(&item), impact)?;
            if let Some(kind) = kind.or(rewritten.map(|item| item.kind)) {
                let operation = build_redefinition(&item, kind);
                after.apply(&operation, 0)?;
                operations.push(operation);
                impacts.extend(find_impact(&item, after.require_item(item.id)?).map(|impact| (item.id, impact)));
            }
            impacts.extend(item.is_plain_view().then_some((item.id, impact)));
        }
        Ok(())
    }

    /// Requires that no view above `root` is created, replaced or transferred. Each could start to read `root` directly.
    pub(super) fn record_dependent_conditions(&self, root: CollectionId) {
        let catalog = self.catalog.read_all();
        self.catalog.record_condition(catalog.build_scope_condition(RelationScope::Dependents([root].into())));
        for item in catalog.list_transitive_dependents([root]).into_iter().filter(|item| item.as_index().is_none()) {
            self.catalog.record_condition(item.build_revision_condition());
            self.catalog.record_condition(item.build_owner_condition());
        }
    }

    /// Returns the view `item` with another text, if its literals need casts to have their values of `before` in `after`.
    fn keep_literal_types(&self, before: &Catalog, after: &Catalog, item: &Item) -> SqlResult<Option<Item>> {
        let Some((text, ..)) = item.get_view_parts() else { return Ok(None) };
        let replace_text = |text: &str| {
            let mut item = item.clone();
            text.clone_into(item.get_view_source_mut()?.0);
            Some(item)
        };
        let bind_text =
            |catalog, text: &str| Some(bind_for_analysis(catalog, self.context, &replace_text(text)?).ok()?.0.plan);
        let rewritten = add_real_casts(
            text,
            format_args!("view {}", item.name),
            |text| bind_text(before, text),
            |text| bind_text(after, text),
        )?;
        Ok(rewritten.and_then(|text| replace_text(&text)))
    }

    /// Returns the definition of the view `item` in the catalog `after`, if its stored one is no longer right.
    fn rebind_dependent(
        &self,
        before: &Catalog,
        after: &Catalog,
        item: &Item,
        impact: Impact,
    ) -> SqlResult<Option<ItemKind>> {
        if has_failing_plan(item) || (impact == Impact::Owner && item.is_plain_view()) {
            return Ok(None);
        }
        let (bound, binder) = match bind_for_analysis(after, self.context, item) {
            // Each read of a plain view binds it, and so fails already.
            Err(_) if item.is_plain_view() && bind_for_analysis(before, self.context, item).is_err() => {
                return Ok(None);
            }
            result => result?,
        };
        let reads_added_columns = !binder.stored.widened_inputs.is_empty();
        if impact == Impact::AddedColumns && !reads_added_columns {
            return Ok(None);
        }
        let earlier = bind_for_analysis(before, self.context, item)?.0;
        let columns = derive_columns(item, (before, &earlier), (after, &bound))?;
        let has_new_types = columns != item.get_columns();
        let (stored, environment) = match &item.kind {
            ItemKind::MaterializedView(view) if let Some(environment) = &view.environment => (view, environment),
            ItemKind::View(view) if has_new_types => return Ok(Some(ItemKind::View(View { columns, ..view.clone() }))),
            _ => return Ok(None),
        };
        let retyped = MaterializedView { columns, ..stored.clone() };
        let rebind = |catalog: &Catalog| {
            let mut view = rebind_definition(catalog, item, &retyped, environment)?;
            keep_key(item, &mut view);
            SqlResult::Ok(view)
        };
        // The stored plan has only the columns that its inputs had when it was bound.
        let bound_catalog = if reads_added_columns { after.clone() } else { after.restrict_columns(&stored.plan) };
        let optimize_in = |catalog: &Catalog| optimize_dataflow(stored.plan.clone(), catalog);
        let is_unchanged = impact != Impact::Key
            && !has_new_types
            && rebind(&bound_catalog).is_ok_and(|view| view.has_same_dataflow(stored))
            && optimize_in(before) == optimize_in(after);
        (!is_unchanged).then(|| rebind(after).map(ItemKind::MaterializedView)).transpose()
    }
}

/// Fails with 42P16 unless `new` starts with the columns of the view `old`.
pub(super) fn check_compatible_columns(old: &Item, new: &[tidemark_repr::Column]) -> SqlResult<()> {
    let mut pairs = old.get_columns().iter().zip(new);
    let message = match pairs.find(|(old, new)| old != new) {
        _ if new.len() < old.get_columns().len() => "cannot drop columns from view".to_owned(),
        Some((old, new)) if old.name != new.name => {
            format!("cannot change name of view column \"{}\" to \"{}\"", old.name, new.name)
        }
        Some((old, new)) => {
            format!(
                "cannot change data type of view column \"{}\" from {} to {}",
                old.name, old.scalar_type, new.scalar_type
            )
        }
        None => return Ok(()),
    };
    Err(SqlError::new(SqlState::INVALID_TABLE_DEFINITION, message))
}
