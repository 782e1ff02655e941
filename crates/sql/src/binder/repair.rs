//! The part of an upgrade that completes the records of views, and repairs the definitions that the DDL of 86331099 has damaged.
//!
//! Format 2 recorded inputs only by name, and no release recorded the schemas of `regnamespace` literals. 86331099 could rename
//! such an input, leave a view behind a change of its inputs, and keep a column type that rounds the view's result.

use tidemark_catalog::{
    Catalog, CatalogOp, InputItem, Item, ItemKind, MaterializedView, SYSTEM_SCHEMAS, Table, View, ViewEnvironment,
    ViewInput,
};
use tidemark_repr::{Column, SqlError, SqlResult, SqlState};

use super::Binder;
use super::alter_table::rewrite_checks;
use super::catalog_reader::CatalogReader;
use super::dependents::{bind_for_analysis, keep_key};
use super::schema_oids::{SchemaOids, recover_schema_oids};
use super::upgrade::rebind_definition;
use super::widening::{build_column_type_error, has_become_numeric, is_view_widening, keeps_integer_type};
use crate::ast::{Ddl, StatementKind};
use crate::{BindContext, parse};

/// Returns the repaired definition of `item`, if that is a plain view that needs one.
pub(super) fn repair_plain_view(catalog: &Catalog, item: &Item) -> Option<View> {
    let ItemKind::View(stored @ View { environment: Some(environment), .. }) = &item.kind else { return None };
    let mut environment = identify_inputs(catalog, item, environment).ok()?;
    let context = BindContext { time_zone: environment.time_zone, ..BindContext::default() };
    let identified = View { environment: Some(environment.clone()), ..stored.clone() };
    let identified = Item { kind: ItemKind::View(identified), ..item.clone() };
    let bind_view = |schema_oids: &SchemaOids| {
        let mut binder = Binder::new(CatalogReader::new(catalog, &context), &context, "");
        (binder.catalog.schema_oids, binder.stored.retyped_view) = (Some(schema_oids), Some(item.id));
        binder.rebind_view_query(&identified)
    };
    let (current_oids, mut columns) = (SchemaOids::default(), stored.columns.clone());
    if let Ok(bound) = bind_view(&current_oids) {
        columns = repair_columns(catalog, item, &bound).ok()?;
        // If the stored plan leaves the identifiers open, each read keeps resolving the names.
        if !current_oids.borrow().is_empty()
            && let Ok(oids) = recover_schema_oids(&stored.plan, current_oids, |oids| Ok(bind_view(oids)?.plan))
        {
            environment.schema_oids.extend(oids.into_inner());
        }
    }
    Some(View { columns, environment: Some(environment), ..stored.clone() }).filter(|view| view != stored)
}

/// Returns the operation that repairs the table `item`, if a whole-row reference in a check has a name that it had earlier.
pub(super) fn repair_checks(catalog: &Catalog, item: &Item) -> Option<CatalogOp> {
    let (stored, context) = (item.as_table().filter(|_| item.renamed_at > 0)?, BindContext::default());
    let is_valid = |table: &Table| {
        Binder::new(CatalogReader::new(catalog, &context), &context, "").rebind_table(item, table).is_ok()
    };
    let mut table = Box::new(stored.clone());
    rewrite_checks(item, &mut table, &item.name.item, None).ok()?;
    (!is_valid(stored) && is_valid(&table)).then_some(CatalogOp::AlterTable { id: item.id, table })
}

/// Returns the definition that this build gives the materialized view `item`.
pub(super) fn replan_materialized_view(
    catalog: &Catalog,
    item: &Item,
    stored: &MaterializedView,
    environment: &ViewEnvironment,
) -> SqlResult<MaterializedView> {
    let environment = identify_inputs(catalog, item, environment)?;
    let mut view = MaterializedView { environment: Some(environment.clone()), ..stored.clone() };
    // Without the columns that were added since, a plan that needs no correction equals the stored one.
    let rebind_restricted =
        |view: &_| rebind_definition(&catalog.restrict_columns(&stored.plan), item, view, &environment);
    if item.revision.number == 0 {
        return rebind_restricted(&view);
    }
    let (identified, context) =
        (Item { kind: ItemKind::MaterializedView(view.clone()), ..item.clone() }, BindContext::default());
    let mut reads_added_columns = false;
    if let Ok((bound, binder)) = bind_for_analysis(catalog, &context, &identified) {
        view.columns = repair_columns(catalog, item, &bound)?;
        reads_added_columns = !binder.stored.widened_inputs.is_empty();
    }
    // A plan that has missed a change of its inputs can lack columns that it needs now.
    let mut view = match rebind_restricted(&view) {
        Ok(view) if view.plan == stored.plan && !reads_added_columns => view,
        _ => rebind_definition(catalog, item, &view, &environment)?,
    };
    keep_key(item, &mut view);
    view.has_replaced_key |= view.key_columns != stored.key_columns;
    Ok(view)
}

/// Returns the columns of the view `item`, whose query is `bound`, after all widenings of its inputs.
fn repair_columns(catalog: &Catalog, item: &Item, bound: &View) -> SqlResult<Vec<Column>> {
    let mut columns = item.get_columns().to_vec();
    // Only the corrected result type of a function distinguishes the others from their queries.
    for (index, column) in columns.iter_mut().enumerate().filter(|_| item.revision.number > 0) {
        let (stored, result) = (column.scalar_type, bound.columns[index].scalar_type);
        let has_become_numeric = has_become_numeric(stored, result);
        if is_view_widening(stored, result) || (has_become_numeric && item.is_plain_view()) {
            column.scalar_type = result;
        } else if has_become_numeric && !keeps_integer_type(catalog, stored, result, &bound.plan, index) {
            return Err(build_column_type_error(item, column, result));
        }
    }
    Ok(columns)
}

/// Returns `environment`, which belongs to `view`, with the identifiers of all its items and their columns.
fn identify_inputs(catalog: &Catalog, view: &Item, environment: &ViewEnvironment) -> SqlResult<ViewEnvironment> {
    let find_dependency = |input| catalog.find_input_item(input).filter(|item| view.dependencies.contains(&item.id));
    let mut unclaimed_ids = view.dependencies.clone();
    environment.inputs.iter().filter_map(find_dependency).for_each(|item| _ = unclaimed_ids.remove(&item.id));
    let mut identified = environment.clone();
    for (input, stored) in identified.inputs.iter_mut().zip(&environment.inputs) {
        let is_complete = input.item.as_ref().is_some_and(|item| item.columns.len() == input.columns.len());
        if is_complete || SYSTEM_SCHEMAS.contains(&input.name.schema.as_str()) {
            continue;
        }
        // A concurrent statement can have overwritten the identifier that a rename had stored.
        let renamed = unclaimed_ids.first().filter(|_| unclaimed_ids.len() == 1).and_then(|id| catalog.get_item(*id));
        let item = find_dependency(stored).or(renamed).and_then(|item| identify_columns(view, stored, item));
        input.item = Some(item.ok_or_else(|| {
            let message = format!("an earlier release has lost which relation and columns \"{}\" are", input.name);
            SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message)
        })?);
    }
    Ok(identified)
}

fn identify_columns(view: &Item, input: &ViewInput, item: &Item) -> Option<InputItem> {
    // The columns of a view can have been renamed without a record, but they never move.
    let columns = if item.as_table().is_none() && item.revision.definition_number > 0 && !has_input_option(view) {
        (0..input.columns.len()).collect()
    } else {
        input.columns.iter().map(|name| item.find_column(name)).collect::<Option<_>>()?
    };
    Some(InputItem { id: item.id, columns })
}

/// Returns whether the statement of `view` lists the columns of its inputs, which can then be in any order.
fn has_input_option(view: &Item) -> bool {
    parse(&view.create_sql).unwrap_or_default().iter().any(|statement| {
        matches!(&statement.kind, StatementKind::Ddl(ddl)
            if matches!(&**ddl, Ddl::CreateView(view) if !view.options.inputs.is_empty()))
    })
}
