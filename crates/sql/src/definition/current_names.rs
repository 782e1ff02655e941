//! The query of a view with the present names of its inputs. The stored text keeps those of its creation.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_catalog::{Catalog, Item, ViewEnvironment, ViewInput, format_name};
use tidemark_expr::quote_identifier;

use super::name_literals::add_query_casts;
use crate::ast::{Alias, ObjectName};
use crate::binder::{QueryAnalysis, analyze_stored_query, find_qualified_input, generate_name};
use crate::parser::{Reference, ReferencedNames, rewrite_references};
use crate::system::find_schema_oid;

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
    let is_renamed = |input: &ViewInput| catalog.find_input_item(input).is_some_and(|item| item.name != input.name);
    let is_schema_renamed = |(name, oid): (&String, &u32)| find_schema_oid(catalog, name) != Some(*oid);
    let rewrites_names = is_self_contained
        || environment.inputs.iter().any(is_renamed)
        || environment.schema_oids.iter().any(is_schema_renamed);
    let text = &if rewrites_names { add_query_casts(catalog, text, environment) } else { text.to_owned() };
    if !is_self_contained {
        return rewrite_query(catalog, text, environment, None);
    }
    let Some(analysis) = analyze_table_entries(catalog, text, environment) else {
        return rewrite_query(catalog, text, environment, Some(&BTreeSet::new()));
    };
    match analysis.expand_wildcards(text).filter(|_| !analysis.changes_aliased_join()) {
        Some(expanded) => rewrite_query(catalog, &expanded, environment, Some(&analysis.table_entries)),
        None => UNPRINTABLE_QUERY.to_owned(),
    }
}

/// Stands for a query that only a text with the option `INPUT` can express. It fails when it is loaded, whereas an error
/// here would fail every read of the system relation.
const UNPRINTABLE_QUERY: &str = "SELECT * FROM \"an input has gained columns, so use SHOW CREATE for this view\"";

/// Returns whether the stored `text` can have another meaning as a new query, because its inputs have gained columns.
pub(crate) fn may_see_added_columns(catalog: &Catalog, text: &str, environment: &ViewEnvironment) -> bool {
    let added_names = Vec::from_iter(list_added_columns(catalog, environment));
    if added_names.is_empty() {
        return false;
    }
    let (remainder, names) = (text.replace("(*)", ""), ReferencedNames::scan(text).names);
    let has_name = |name: &str| names.iter().any(|other| other.name == name);
    // Only a join in parentheses has an alias.
    remainder.contains('*')
        || (has_name("join") && remainder.contains('('))
        || names.iter().any(|name| name.name.contains("json"))
        || ["natural", "table"].into_iter().chain(added_names).any(has_name)
}

/// Lists the names of the columns that the inputs of `environment` have gained.
fn list_added_columns<'a>(catalog: &'a Catalog, environment: &'a ViewEnvironment) -> impl Iterator<Item = &'a str> {
    let items = environment.inputs.iter().filter_map(|input| Some((input, catalog.find_input_item(input)?)));
    items.flat_map(|(input, item)| {
        let added = item.list_visible_columns().filter(|(index, _)| input.find_column_name(item, *index).is_none());
        added.map(|(_, column)| column.name.as_str())
    })
}

/// How an entry of `FROM` treats the columns that are newer than its view.
#[derive(Clone, Copy, PartialEq, Eq)]
enum AddedColumns {
    /// The reader of the text hides them.
    Visible,
    /// The entry is a subquery without them. That has no primary key, and its whole row lacks them too.
    Omitted,
    /// They get aliases with this number of the entry, which no name and no `NATURAL` join matches. `*` includes them.
    Renamed(usize),
}

/// Returns the analysis of `text`, if that needs the whole row or the primary key of an input that has gained columns.
fn analyze_table_entries(catalog: &Catalog, text: &str, environment: &ViewEnvironment) -> Option<QueryAnalysis> {
    list_added_columns(catalog, environment).next()?;
    // Only the functions that build JSON accept a whole row. A dump prints each view once per view, and binding is slow.
    let lowercase = text.to_ascii_lowercase();
    ["json", "group"].into_iter().find(|word| lowercase.contains(word))?;
    analyze_stored_query(catalog, text, environment).filter(|analysis| !analysis.table_entries.is_empty())
}

/// The result is self-contained with `table_entries`, which are the numbers of the entries that no subquery may replace.
fn rewrite_query(
    catalog: &Catalog,
    text: &str,
    environment: &ViewEnvironment,
    table_entries: Option<&BTreeSet<usize>>,
) -> String {
    let is_self_contained = table_entries.is_some();
    let added_columns = if is_self_contained { AddedColumns::Omitted } else { AddedColumns::Visible };
    let is_rewritten = |input: &ViewInput| is_self_contained || rename_input(catalog, input) != *input;
    if !environment.inputs.iter().any(is_rewritten) && environment.schema_oids.is_empty() {
        return text.to_owned();
    }
    let find_item = |name: &ObjectName| {
        let input = find_input(&environment.inputs, name).filter(|input| is_rewritten(input))?;
        Some((input, catalog.find_input_item(input)?))
    };
    let needs_alias = |input: &ViewInput| {
        find_item(&ObjectName::from(&input.name)).is_some_and(|(input, item)| {
            let alias = Alias { name: input.name.item.clone(), columns: Vec::new() };
            format_from_entry(input, item, &alias, added_columns) != format_name(&input.name)
        })
    };
    let aliases = generate_aliases(catalog, text, environment, needs_alias);
    let format_entry = |name: &ObjectName, alias: Option<&Alias>, added_columns| {
        let (input, item) = find_item(name)?;
        let name = aliases.get(&ObjectName::from(&input.name)).unwrap_or(&input.name.item).clone();
        Some(format_from_entry(input, item, alias.unwrap_or(&Alias { name, columns: Vec::new() }), added_columns))
    };
    let find_alias = |qualifier: &ObjectName, reference_index| match qualifier.schema {
        Some(_) => aliases.get(qualifier),
        None if aliases.keys().all(|input| input.name != qualifier.name) => None,
        None => aliases.get(&find_qualified_input(catalog, text, environment, reference_index)?),
    };
    let mut reference_indexes = 0..;
    let result = rewrite_references(text, true, |reference| match (reference, reference_indexes.next()?) {
        (Reference::Relation(name, alias, number), _) => {
            let needs_table = table_entries.is_some_and(|entries| entries.contains(number));
            format_entry(name, alias.as_ref(), if needs_table { AddedColumns::Renamed(*number) } else { added_columns })
        }
        (Reference::Scan(name), _) => Some(format!("SELECT * FROM {}", format_entry(name, None, added_columns)?)),
        (Reference::Literal(name), _) => Some(quote_string(&format_name(&find_item(name)?.1.name))),
        (Reference::Schema(name), _) => format_schema_literal(catalog, name, *environment.schema_oids.get(name)?),
        (Reference::Column(Some(relation), name), index) => {
            let column = name.as_deref().map_or("*".into(), quote_identifier);
            Some(format!("{}.{column}", quote_identifier(find_alias(relation, index)?)))
        }
        (Reference::Column(None, Some(name)), index) => Some(format!(
            "{}.*",
            quote_identifier(find_alias(&ObjectName { schema: None, name: name.clone() }, index)?)
        )),
        _ => None,
    });
    result.unwrap_or_else(|_| text.to_owned())
}

/// Returns an unused name for each input that `needs_alias` and cannot take its former name. An alias cannot be qualified with
/// a schema, so another entry of that name would conflict with it or capture its columns.
fn generate_aliases(
    catalog: &Catalog,
    text: &str,
    environment: &ViewEnvironment,
    needs_alias: impl Fn(&ViewInput) -> bool,
) -> BTreeMap<ObjectName, String> {
    let (inputs, mut aliases) = (&environment.inputs, BTreeMap::new());
    let mut qualifiers = BTreeSet::new();
    let collect_qualifier = |reference: &Reference| {
        if let Reference::Column(Some(relation), _) = reference {
            qualifiers.insert(relation.clone());
        }
        None
    };
    rewrite_references(text, true, collect_qualifier).ok();
    for input in inputs {
        let has_namesake = inputs.iter().any(|other| other.name.item == input.name.item && other != input);
        if (has_namesake || qualifiers.contains(&ObjectName::from(&input.name))) && needs_alias(input) {
            let referenced = ReferencedNames::scan(text).names;
            let is_used = |name: &str| {
                referenced.iter().any(|other| other.name == name)
                    || aliases.values().any(|other| other == name)
                    || inputs.iter().any(|other| rename_input(catalog, other).name.item == name)
            };
            let alias = generate_name(&input.name.item, "input", is_used);
            aliases.insert(ObjectName::from(&input.name), alias);
        }
    }
    aliases
}

/// Returns the literal for the schema `oid`, unless that is still `name`. A dropped schema has only its number.
fn format_schema_literal(catalog: &Catalog, name: &str, oid: u32) -> Option<String> {
    let schema = catalog.list_schemas().find(|(_, schema)| schema.oid == oid);
    (find_schema_oid(catalog, name) != Some(oid))
        .then(|| quote_string(&schema.map_or_else(|| oid.to_string(), |(name, _)| quote_identifier(name))))
}

pub(crate) fn quote_string(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

fn format_from_entry(input: &ViewInput, item: &Item, alias: &Alias, added_columns: AddedColumns) -> String {
    let is_known = |index: &usize| input.find_column_name(item, *index).is_some();
    let mut indexes = Vec::from_iter(item.list_visible_columns().map(|(index, _)| index));
    let mut entry = format_name(&item.name);
    let is_subquery = added_columns == AddedColumns::Omitted && !indexes.iter().all(is_known);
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
        None if let AddedColumns::Renamed(number) = added_columns => format!("added_column_{number}_{index}"),
        None if input.columns.iter().chain(&alias.columns).any(|name| name == get_name(index)) => {
            format!("added_column_{index}")
        }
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
