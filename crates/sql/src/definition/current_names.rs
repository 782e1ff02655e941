//! The query of a view with the present names of its inputs. The stored text keeps those of its creation.

use tidemark_catalog::{Catalog, Item, ViewEnvironment, ViewInput, format_name};
use tidemark_expr::quote_identifier;

use crate::ast::{Alias, ObjectName};
use crate::parser::{Reference, rewrite_references};

/// Returns the entry of the relation `name` among the `inputs` of a stored text.
pub(crate) fn find_input<'a>(inputs: &'a [ViewInput], name: &ObjectName) -> Option<&'a ViewInput> {
    let is_in_schema = |input: &ViewInput| name.schema.as_ref().is_none_or(|schema| *schema == input.name.schema);
    inputs.iter().find(|input| input.name.item == name.name && is_in_schema(input))
}

/// Returns `input` with the present names of its item and of the columns that remain.
pub(crate) fn rename_input(catalog: &Catalog, input: &ViewInput) -> ViewInput {
    let Some(item) = catalog.find_input_item(input).filter(|_| input.item.is_some()) else { return input.clone() };
    let indexes = input.item.iter().flat_map(|item| &item.columns);
    let visible = indexes.filter(|index| item.as_table().is_none_or(|table| table.is_visible(**index)));
    let columns = visible.filter_map(|index| Some(item.get_columns().get(*index)?.name.clone())).collect();
    ViewInput { name: item.name.clone(), columns, ..input.clone() }
}

/// Returns a query that means now what `text` means in `environment`. Renamed inputs get their former names as aliases.
/// With `is_self_contained`, it needs no search path, and `*` includes no later column.
pub(crate) fn format_query(
    catalog: &Catalog,
    text: &str,
    environment: &ViewEnvironment,
    is_self_contained: bool,
) -> String {
    let is_rewritten = |input: &ViewInput| is_self_contained || rename_input(catalog, input) != *input;
    if !environment.inputs.iter().any(is_rewritten) {
        return text.to_owned();
    }
    let find_item = |name: &ObjectName| {
        let input = find_input(&environment.inputs, name).filter(|input| is_rewritten(input))?;
        Some((input, catalog.find_input_item(input)?))
    };
    // Two entries of `FROM` may have one name only if neither has an alias.
    let choose_alias = |input: &ViewInput| {
        let first = find_input(&environment.inputs, &ObjectName { schema: None, name: input.name.item.clone() });
        if first == Some(input) { input.name.item.clone() } else { input.name.to_string() }
    };
    let format_entry = |name: &ObjectName, alias: Option<&Alias>| {
        let (input, item) = find_item(name)?;
        let alias = alias.cloned().unwrap_or_else(|| Alias { name: choose_alias(input), columns: Vec::new() });
        Some(format_from_entry(input, item, &alias, is_self_contained))
    };
    let result = rewrite_references(text, true, |reference| match reference {
        Reference::Relation(name, alias) => format_entry(name, alias.as_ref()),
        Reference::Scan(name) => Some(format!("SELECT * FROM {}", format_entry(name, None)?)),
        Reference::Literal(name) => Some(format!("'{}'", format_name(&find_item(name)?.1.name).replace('\'', "''"))),
        Reference::Column(Some(relation), name) if relation.schema.is_some() => {
            let column = name.as_deref().map_or("*".into(), quote_identifier);
            Some(format!("{}.{column}", quote_identifier(&choose_alias(find_item(relation)?.0))))
        }
        _ => None,
    });
    result.unwrap_or_else(|_| text.to_owned())
}

fn format_from_entry(input: &ViewInput, item: &Item, alias: &Alias, hides_added_columns: bool) -> String {
    let is_known = |index: &usize| input.find_column_name(item, *index).is_some();
    let mut indexes = Vec::from_iter(item.list_visible_columns().map(|(index, _)| index));
    let mut entry = format_name(&item.name);
    let is_subquery = hides_added_columns && !indexes.iter().all(is_known);
    if is_subquery {
        indexes.retain(is_known);
        entry = format!("(SELECT {} FROM {entry})", item.format_columns(indexes.iter().copied()));
    }
    let get_name = |index: &usize| &item.get_columns()[*index].name;
    let choose_name = |index: &usize| match input.find_column_name(item, *index) {
        Some(known) => {
            let position = input.columns.iter().position(|name| name == known);
            position.and_then(|position| alias.columns.get(position)).unwrap_or(known).clone()
        }
        None if input.columns.contains(get_name(index)) => format!("added_column_{index}"),
        None => get_name(index).clone(),
    };
    let names = Vec::from_iter(indexes.iter().map(choose_name));
    let has_column_aliases = !names.iter().eq(indexes.iter().map(get_name));
    if is_subquery || has_column_aliases || alias.name != item.name.item {
        entry += &format!(" {}", quote_identifier(&alias.name));
    }
    if has_column_aliases {
        entry += &format!(" ({})", Vec::from_iter(names.iter().map(|name| quote_identifier(name))).join(", "));
    }
    entry
}
