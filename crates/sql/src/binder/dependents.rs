//! What a change to a relation means for the views that depend on it.
//!
//! A materialized view that reads a replaced one sees an ordinary update, and keeps its dataflow. It gets a new definition in
//! the same statement only if its plan contains the change: an inlined plain view, a key or a `NOT NULL` that is gone, a wider
//! type, or a whole-row reference to changed columns.

use std::collections::BTreeMap;

use tidemark_catalog::{Catalog, CatalogOp, Item, ItemKind, RelationScope, View};
use tidemark_repr::{CollectionId, ScalarType, SqlError, SqlResult, SqlState, planted};

use super::Binder;
use super::catalog_reader::CatalogReader;
use super::upgrade::rebind_definition;
use crate::BindContext;
use crate::optimizer::optimize_dataflow;

/// How a relation has changed. Each variant includes the earlier ones.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Impact {
    /// It has further columns.
    AddedColumns,
    /// The plans of its readers may differ.
    Plans,
    /// Its key is gone, on which any operator of a reader may rely.
    Key,
}

/// Returns whether every value of `narrow` is a value of `wide` with the same encoding.
pub fn is_widening(narrow: ScalarType, wide: ScalarType) -> bool {
    use ScalarType::*;
    match (narrow, wide) {
        (Int2, Int4 | Int8) | (Int4, Int8) | (Float4, Float8) | (Numeric(_), Numeric(None)) => true,
        (Varchar(_) | Text, Varchar(None) | Text) => true,
        (RoundedTimestamp(_), Timestamp) | (RoundedTimestampTz(_), TimestampTz) => true,
        (RoundedTimestamp(old), RoundedTimestamp(new)) | (RoundedTimestampTz(old), RoundedTimestampTz(new)) => {
            old <= new
        }
        (Varchar(Some(length)), Varchar(Some(new_length))) => length <= new_length,
        (Numeric(Some((precision, scale))), Numeric(Some(new))) => precision <= new.0 && scale == new.1,
        _ => narrow == wide,
    }
}

/// Gives `new` the key of `old` if that is still unique, so that the view's readers need no new plan.
pub(super) fn keep_key(old: &Item, new: &mut ItemKind) {
    if let ItemKind::MaterializedView(view) = new
        && !view.key_columns.is_empty()
        && view.key_columns.iter().all(|column| old.get_key_columns().contains(column))
    {
        view.key_columns = old.get_key_columns().to_vec();
    }
}

fn find_impact(old: &Item, new: &Item) -> Option<Impact> {
    let has_same_columns =
        old.list_visible_columns().eq(new.list_visible_columns().filter(|(index, _)| *index < old.get_columns().len()));
    if old.get_key_columns() != new.get_key_columns() && !old.without_changed_constraints().get_key_columns().is_empty()
    {
        Some(Impact::Key)
    } else if old.is_plain_view() || !has_same_columns {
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

impl Binder<'_> {
    /// Appends to `operations`, which change the relation `root`, those that keep its dependents equal to their queries.
    pub(super) fn append_dependent_changes(
        &self,
        root: CollectionId,
        operations: &mut Vec<CatalogOp>,
    ) -> SqlResult<()> {
        let before = self.catalog.read_all();
        let mut after = before.clone();
        after.apply_all(operations, 0)?;
        let Some(impact) = find_impact(before.require_item(root)?, after.require_item(root)?) else { return Ok(()) };
        self.catalog.record_condition(before.build_scope_condition(RelationScope::Dependents([root].into())));
        let mut impacts = BTreeMap::from([(root, impact)]);
        for item in Vec::from_iter(after.list_transitive_dependents([root]).into_iter().cloned()) {
            let impact = item.dependencies.iter().filter_map(|id| impacts.get(id).copied()).max();
            let Some(impact) = impact.filter(|_| item.as_index().is_none()) else { continue };
            self.catalog.record_condition(before.require_item(item.id)?.build_revision_condition());
            if impact > Impact::AddedColumns {
                check_has_environment(&item)?;
            }
            if let Some(kind) = self.rebind_dependent(before, &after, &item, impact)? {
                let operation = build_redefinition(&item, kind);
                after.apply(&operation, 0)?;
                operations.push(operation);
                impacts.extend(find_impact(&item, after.require_item(item.id)?).map(|impact| (item.id, impact)));
            }
            impacts.extend(item.is_plain_view().then_some((item.id, impact)));
        }
        Ok(())
    }

    /// Returns the definition of the view `item` in the catalog `after`, if its stored one is no longer right.
    fn rebind_dependent(
        &self,
        before: &Catalog,
        after: &Catalog,
        item: &Item,
        impact: Impact,
    ) -> SqlResult<Option<ItemKind>> {
        let (bound, binder) = match bind_for_analysis(after, self.context, item) {
            Err(_) if bind_for_analysis(before, self.context, item).is_err() => return Ok(None),
            result => result?,
        };
        if impact == Impact::AddedColumns && binder.stored.widened_inputs.is_empty() {
            return Ok(None);
        }
        let (earlier, mut columns) = (bind_for_analysis(before, self.context, item)?.0, item.get_columns().to_vec());
        for (column, (old, new)) in columns.iter_mut().zip(earlier.columns.iter().zip(&bound.columns)) {
            if !is_widening(old.scalar_type, new.scalar_type) && item.is_collection() {
                // A stored value keeps its encoding, as `sum` does when it changes from `bigint` to `numeric`.
                continue;
            } else if old.scalar_type != new.scalar_type {
                column.scalar_type = new.scalar_type;
            }
        }
        let has_new_types = columns != item.get_columns();
        let (stored, environment) = match &item.kind {
            ItemKind::MaterializedView(view) if let Some(environment) = &view.environment => (view, environment),
            ItemKind::View(view) if has_new_types => return Ok(Some(ItemKind::View(View { columns, ..view.clone() }))),
            _ => return Ok(None),
        };
        // The stored plan also depends on the columns that the tables had at its creation.
        let old = rebind_definition(before, item, stored, environment)?;
        let new = rebind_definition(
            after,
            item,
            &tidemark_catalog::MaterializedView { columns, ..stored.clone() },
            environment,
        )?;
        let is_unchanged = impact != Impact::Key
            && !has_new_types
            && old.has_same_dataflow(&new)
            && optimize_dataflow(stored.plan.clone(), before) == optimize_dataflow(stored.plan.clone(), after);
        let mut kind = ItemKind::MaterializedView(new);
        keep_key(item, &mut kind);
        Ok((!is_unchanged).then_some(kind))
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
