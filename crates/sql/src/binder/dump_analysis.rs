//! Finds what the text of a view in a dump depends on, beside the names of its inputs.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use tidemark_catalog::{Catalog, ViewEnvironment, format_name};
use tidemark_expr::quote_identifier;
use tidemark_repr::{CollectionId, SqlResult};

use super::Binder;
use super::catalog_reader::CatalogReader;
use super::grouping::Grouping;
use super::scope::{Scope, ScopeColumn, ScopeRelation, find_column};
use crate::BindContext;
use crate::ast::{Alias, EntryNumber};
use crate::logical::ColumnId;
use crate::parser::parse_query_with_wildcard_ranges;

/// The result of [`analyze_stored_query`].
#[derive(Default)]
pub(crate) struct QueryAnalysis {
    /// The tables whose primary key the query groups by in order to use their other columns.
    pub grouped_keys: BTreeSet<CollectionId>,
    /// The [numbers](EntryNumber) of the entries of `FROM` that no subquery can replace: the query reads an added column
    /// through their whole row, or groups by their primary key in order to use their other columns.
    pub table_entries: BTreeSet<usize>,
    /// The item of each column that the query reads directly.
    column_items: BTreeMap<ColumnId, CollectionId>,
    /// The number of the entry that each column belongs to.
    column_entries: BTreeMap<ColumnId, usize>,
    /// The entries that have columns which are newer than the view.
    widened_entries: BTreeSet<usize>,
    /// One column of each entry whose whole row is read. PostgreSQL needs the key for that even if all columns are grouped.
    whole_row_columns: Vec<ColumnId>,
    /// The names of the relations whose whole row is read.
    whole_row_names: BTreeSet<String>,
    /// Each entry inside a join with an alias, and that alias.
    joined_entries: Vec<(usize, Alias)>,
    /// The byte range of each wildcard in a select list.
    wildcard_ranges: Vec<Range<usize>>,
    /// The columns of those wildcards, by index, or `None` if one of them has no unambiguous name.
    expansions: BTreeMap<usize, Option<String>>,
}

impl QueryAnalysis {
    pub(super) fn record_item_columns(&mut self, item: CollectionId, columns: &[ScopeColumn]) {
        self.column_items.extend(columns.iter().map(|column| (column.id, item)));
    }

    pub(super) fn record_entry(&mut self, EntryNumber(number): EntryNumber, scope: &Scope) {
        let (Some(number), [relation]) = (number, &scope.relations[..]) else { return };
        self.column_entries.extend(relation.columns.iter().map(|column| (column.id, number)));
        // Only qualified names reach the added columns.
        self.widened_entries.extend((relation.columns.len() > scope.columns.len()).then_some(number));
    }

    /// Records the entries of the join with `alias` and `scope`, also those of the joins with an alias inside it.
    pub(super) fn record_join_alias(&mut self, alias: &Alias, scope: &Scope) {
        let first_columns = scope.relations.iter().filter_map(|relation| relation.columns.first());
        let mut numbers =
            BTreeSet::from_iter(first_columns.filter_map(|column| self.column_entries.get(&column.id)).copied());
        let is_inner = |inner: &Alias| scope.relations.iter().any(|relation| relation.name.name == inner.name);
        numbers.extend(self.joined_entries.iter().filter(|(_, inner)| is_inner(inner)).map(|(number, _)| *number));
        self.joined_entries.extend(numbers.into_iter().map(|number| (number, alias.clone())));
    }

    /// Records a read of the whole row of the relation `name`, with its first column and its first added one.
    pub(super) fn record_whole_row(&mut self, name: &str, first_id: Option<ColumnId>, added_id: Option<ColumnId>) {
        self.whole_row_names.insert(name.to_owned());
        self.whole_row_columns.extend(first_id);
        self.table_entries.extend(added_id.and_then(|id| self.column_entries.get(&id)));
    }

    pub(super) fn record_grouped_keys(&mut self, grouping: &Grouping<'_>) {
        let rows = self.whole_row_columns.iter().filter(|id| grouping.is_dependent_column(**id));
        let ids = grouping.dependent_columns.iter().chain(rows);
        self.grouped_keys.extend(ids.clone().filter_map(|id| self.column_items.get(id)));
        let numbers = ids.filter_map(|id| self.column_entries.get(id));
        self.table_entries.extend(numbers.filter(|number| self.widened_entries.contains(number)));
    }

    /// Returns whether the added columns of the [`Self::table_entries`] would change the row or the column aliases of a join.
    pub fn changes_aliased_join(&self) -> bool {
        self.joined_entries.iter().any(|(number, alias)| {
            self.table_entries.contains(number)
                && (!alias.columns.is_empty() || self.whole_row_names.contains(&alias.name))
        })
    }

    /// Returns the analyzed `text` with a list of columns instead of each wildcard in a select list, if there is such a list.
    pub fn expand_wildcards(&self, text: &str) -> Option<String> {
        let mut replacements =
            Vec::from_iter(self.expansions.iter().map(|(index, list)| (&self.wildcard_ranges[*index], list)));
        replacements.sort_by_key(|(range, _)| std::cmp::Reverse(range.start));
        let mut expanded = text.to_owned();
        for (range, list) in replacements {
            expanded.replace_range(range.clone(), &format!(" {} ", list.as_ref()?));
        }
        Some(expanded)
    }
}

/// Binds the stored query `text`. Returns `None` if that fails.
pub(crate) fn analyze_stored_query(
    catalog: &Catalog,
    text: &str,
    environment: &ViewEnvironment,
) -> Option<QueryAnalysis> {
    let (query, wildcard_ranges) = parse_query_with_wildcard_ranges(text).ok()?;
    let analysis = bind_in_view(catalog, environment, |binder| {
        binder.stored.analysis = Some(QueryAnalysis { wildcard_ranges, ..QueryAnalysis::default() });
        binder.bind_typed_query(&query)?;
        Ok(binder.stored.analysis.take())
    });
    analysis.ok()?
}

/// Runs `action` in a binder for the text of an existing view with `environment`, as a superuser in the zone of its literals.
pub(super) fn bind_in_view<T>(
    catalog: &Catalog,
    environment: &ViewEnvironment,
    action: impl FnOnce(&mut Binder<'_>) -> SqlResult<T>,
) -> SqlResult<T> {
    let context = BindContext { time_zone: environment.time_zone, ..BindContext::default() };
    Binder::new(CatalogReader::new(catalog, &context), &context, "").bind_nested(&context, environment, |binder| {
        binder.stored.is_existing_view = true;
        action(binder)
    })
}

impl Binder<'_> {
    /// During an analysis, records the `columns` of the wildcard whose `alias` is the index of its range.
    pub(super) fn record_wildcard_expansion(&mut self, alias: Option<&str>, columns: &[ScopeColumn]) {
        if let (Some(analysis), Some(index)) = (&mut self.stored.analysis, alias.and_then(|alias| alias.parse().ok())) {
            let scopes = Vec::from_iter(self.frames.iter().rev().map(|frame| &frame.scope));
            analysis.expansions.insert(index, format_column_list(&scopes, columns));
        }
    }
}

/// Returns a select list with `columns`, which belong to `scopes`.
fn format_column_list(scopes: &[&Scope], mut columns: &[ScopeColumn]) -> Option<String> {
    let mut items = Vec::new();
    while let [column, ..] = columns {
        let is_named = |others: &[ScopeColumn]| {
            find_column(others, &column.name).is_ok_and(|found| found.is_some_and(|found| found.id == column.id))
        };
        let is_prefix = |relation: &&ScopeRelation| {
            let ids = relation.columns.iter().map(|column| column.id);
            !relation.columns.is_empty() && ids.eq(columns.iter().take(relation.columns.len()).map(|column| column.id))
        };
        let mut relations =
            scopes.iter().flat_map(|scope| &scope.relations).filter(|relation| !relation.name.name.is_empty());
        let name = quote_identifier(&column.name);
        let (item, column_count) = match relations.clone().find(|relation| is_named(&relation.columns)) {
            Some(relation) => (format!("{}.{name}", format_qualifier(relation)), 1),
            // It is merged by `USING`, or its subquery has no alias.
            None if is_named(&scopes.first()?.columns) => (name, 1),
            // A subquery can have two columns of one name.
            None => relations
                .find(is_prefix)
                .map(|relation| (format!("{}.*", format_qualifier(relation)), relation.columns.len()))?,
        };
        items.push(item);
        columns = &columns[column_count..];
    }
    (!items.is_empty()).then(|| items.join(", "))
}

fn format_qualifier(relation: &ScopeRelation) -> String {
    match relation.name.schema.clone() {
        Some(schema) => format_name(&tidemark_catalog::QualifiedName { schema, item: relation.name.name.clone() }),
        None => quote_identifier(&relation.name.name),
    }
}
