//! Binds the stored text of plain views, defaults and `CHECK` constraints for the session that uses them.
//!
//! As in PostgreSQL, names, `*` and literals mean what they meant at creation, which the [`ViewEnvironment`] records.
//! Casts and functions use the session's time zone, and a whole-row reference has the table's current columns.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_catalog::{
    Catalog, CatalogReadSet, Item, ItemKind, QualifiedName, StoredExpr, SystemReads, Table, View, ViewEnvironment,
    ViewInput,
};
use tidemark_expr::{RelationExpr, ScalarExpr};
use tidemark_repr::{CollectionId, ScalarType, SqlError, SqlResult, SqlState, TimeZone};

use super::Binder;
use super::catalog_reader::{CatalogReader, Relation};
use super::scope::{Scope, ScopeColumn, ScopeRelation, build_undefined_column_error};
use crate::BindContext;
use crate::ast::{Alias, Expr, ObjectName, Query};
use crate::definition::{
    check_input_names, depends_on_zone, find_literal_time_zone, has_local_time, list_candidate_zones,
    list_distant_zones, list_nearest, select_unambiguous,
};
use crate::logical::ColumnId;
use crate::parser::{ReferencedNames, parse_expression, parse_query, parse_query_with_legacy_keys};
use crate::system::SystemRelation;

/// The part of a binder's state that concerns stored definitions.
#[derive(Default)]
pub(super) struct StoredState {
    /// The zone of literals, if it is not the session's.
    pub literal_zone: Option<TimeZone>,
    /// Whether the text is that of an existing view, whose owner's privileges were checked with the view. In it, a
    /// correlated `WITH` query over a volatile view or `VALUES` may have several references, as in earlier releases.
    pub is_existing_view: bool,
    /// The system relations that the text reads.
    pub system_relations: BTreeSet<ObjectName>,
    /// The object identifier of each entry of `FROM` that is a system relation, by its first column.
    pub system_oids: BTreeMap<ColumnId, u32>,
    pub type_lookup: super::type_lookup::TypeLookup,
    /// The plain views that have been bound for this statement.
    views: BTreeMap<CollectionId, View>,
    /// For each of those views, the indexes of the columns that derive from a `name`.
    pub derived_name_columns: BTreeMap<CollectionId, Vec<usize>>,
    /// The columns that were added to an input after the creation of the view, with that input.
    added_columns: BTreeMap<ColumnId, QualifiedName>,
    /// The columns that were dropped from an input after the creation of the view.
    pub dropped_columns: BTreeSet<ColumnId>,
    /// Whether the text has named one of those, or included it in `*`.
    pub uses_dropped_column: bool,
    /// The view whose columns get the types that its query has now.
    pub retyped_view: Option<CollectionId>,
    /// The inputs whose added columns a whole-row reference has read.
    pub widened_inputs: BTreeSet<QualifiedName>,
    /// The columns that are newer than their table, each with that table and its index there.
    later_columns: BTreeMap<ColumnId, (CollectionId, usize)>,
    /// The items whose rows the text reads.
    read_items: BTreeSet<CollectionId>,
    /// The object identifiers of the schemas that the text names. No dependency records those.
    pub schema_oids: BTreeMap<String, u32>,
    /// The entry of `FROM` that a marker of [`super::qualifiers`] names.
    pub marked_relation: Option<ObjectName>,
    /// Present only for [`super::analyze_stored_query`].
    pub analysis: Option<super::dump_analysis::QueryAnalysis>,
    /// Present only while [offsets](super::literal_offsets) are added to a text.
    pub literal_uses: Option<super::literal_offsets::LiteralUses>,
    /// Whether a record can have a field of type `timestamptz`, or of its array.
    pub has_instant_field: bool,
}

impl StoredState {
    /// Returns whether the column `id` is newer than the view, so that `*` omits it.
    pub fn is_added_column(&self, id: ColumnId) -> bool {
        self.added_columns.contains_key(&id)
    }

    /// Records that the statement reads `item`, whose stored columns are `columns`.
    pub fn record_item_use(&mut self, item: &Item, columns: &[ScopeColumn]) {
        self.read_items.insert(item.id);
        self.analysis.iter_mut().for_each(|analysis| analysis.record_item_columns(item.id, columns));
        // The fields of stored records are unknown.
        self.has_instant_field |= item.is_collection()
            && columns.iter().any(|column| column.scalar_type.get_element_type() == Some(ScalarType::Record));
        let later_indexes = item.as_table().map_or(0..0, |table| table.count_original_columns()..columns.len());
        self.later_columns.extend(later_indexes.map(|index| (columns[index].id, (item.id, index))));
    }
}

impl Binder<'_> {
    /// Records that an expression reads the column `id`.
    pub(super) fn record_column_use(&mut self, id: ColumnId) {
        self.stored.uses_dropped_column |= self.stored.dropped_columns.contains(&id);
        self.stored.widened_inputs.extend(self.stored.added_columns.get(&id).cloned());
        if let Some(&(table, index)) = self.stored.later_columns.get(&id) {
            self.catalog.get_read_set().record_column(table, index);
        }
    }

    /// Records that the statement reads the system `relation`, whose qualified name is `name`.
    pub(super) fn record_system_use(&mut self, relation: &SystemRelation, name: ObjectName) {
        self.stored.system_relations.insert(name);
        let system_reads = match relation.name {
            "pg_namespace" => SystemReads::Schemas,
            _ if relation.is_derived_from_catalog() => SystemReads::Objects,
            _ => SystemReads::Constant,
        };
        let mut read_set = self.catalog.get_read_set();
        read_set.system_reads = read_set.system_reads.max(system_reads);
    }

    /// Returns what the statement has read from the catalog so far.
    pub(super) fn build_read_set(&self) -> CatalogReadSet {
        let mut read_set = self.catalog.get_read_set().clone();
        if self.stored.type_lookup.is_lookup() && self.stored.read_items.is_empty() {
            read_set.system_reads = SystemReads::Types;
        }
        read_set
    }

    /// Runs `action` in a binder of its own, which sees none of the statement's scopes.
    pub(super) fn bind_nested<T>(
        &mut self,
        context: &BindContext,
        environment: &ViewEnvironment,
        action: impl FnOnce(&mut Binder<'_>) -> SqlResult<T>,
    ) -> SqlResult<T> {
        let mut nested = Binder::new(self.catalog.create_nested(context, &environment.inputs), context, "");
        nested.stored.literal_zone = Some(environment.time_zone);
        nested.stored.schema_oids.clone_from(&environment.schema_oids);
        nested.stored.views = std::mem::take(&mut self.stored.views);
        nested.stored.derived_name_columns = std::mem::take(&mut self.stored.derived_name_columns);
        nested.stored.retyped_view = self.stored.retyped_view;
        let result = action(&mut nested);
        self.stored.uses_dropped_column |= nested.stored.uses_dropped_column;
        self.stored.derived_name_columns = nested.stored.derived_name_columns;
        self.has_parameters |= nested.has_parameters;
        self.reads_search_path |= nested.reads_search_path;
        self.stored.has_instant_field |= nested.stored.has_instant_field;
        self.stored.views = nested.stored.views;
        self.stored.widened_inputs.extend(nested.stored.widened_inputs);
        result
    }

    /// Returns the scope of `relation`, which has all stored columns of `item` under their present names.
    pub(super) fn build_item_scope(
        &mut self,
        item: &Item,
        input: Option<&ViewInput>,
        mut relation: ScopeRelation,
        alias: Option<&Alias>,
    ) -> SqlResult<Scope> {
        let qualifier = alias.map_or(&relation.name.name, |alias| &alias.name);
        for (index, mut column) in std::mem::take(&mut relation.columns).into_iter().enumerate() {
            let known_name = input.map(|input| input.find_column_name(item, index));
            if item.as_table().is_some_and(|table| !table.is_visible(index)) {
                // A dropped column stays in an older text's scope, so that no alias shifts and no name finds another one.
                if known_name.flatten().is_none() {
                    continue;
                }
                self.stored.dropped_columns.insert(column.id);
            }
            let is_shadowed = || input.is_some_and(|input| input.columns.contains(&column.name));
            let name = known_name.and_then(|name| name.cloned().or_else(|| is_shadowed().then(String::new)));
            if let Some(name) = name.filter(|name| *name != column.name) {
                self.catalog_names.insert((qualifier.clone(), column.id), std::mem::replace(&mut column.name, name));
            }
            relation.columns.push(column);
        }
        self.build_input_scope(relation, alias)
    }

    /// Returns the scope of an item or a system `relation`. Unqualified names cannot refer to its added columns.
    pub(super) fn build_input_scope(&mut self, mut relation: ScopeRelation, alias: Option<&Alias>) -> SqlResult<Scope> {
        let Some(input) = self.catalog.find_input(&relation.name) else { return self.alias_input(relation, alias) };
        // A later build may order the columns of a system relation differently.
        relation.columns.sort_by_cached_key(|column| {
            input.columns.iter().position(|name| *name == column.name).unwrap_or(usize::MAX)
        });
        let added = relation.columns.iter().filter(|column| !input.columns.contains(&column.name));
        self.stored.added_columns.extend(added.map(|column| (column.id, input.name.clone())));
        let mut alias = alias.cloned();
        if let Some(alias) = alias.as_mut().filter(|_| self.stored.is_existing_view) {
            // A text from `SHOW CREATE` also has aliases for the added columns, which can be dropped.
            alias.columns.truncate(relation.columns.len());
        }
        let mut scope = self.alias_input(relation, alias.as_ref())?;
        scope.columns.retain(|column| !self.stored.is_added_column(column.id));
        for ScopeRelation { name, columns, .. } in &mut scope.relations {
            // An added column must not make the alias of an older one ambiguous.
            let is_shadowed = |column: &&mut ScopeColumn| {
                self.stored.is_added_column(column.id) && scope.columns.iter().any(|other| other.name == column.name)
            };
            for column in Vec::from_iter(columns.iter_mut().filter(is_shadowed)) {
                let shadowed_name = std::mem::take(&mut column.name);
                self.catalog_names.entry((name.name.clone(), column.id)).or_insert(shadowed_name);
            }
        }
        Ok(scope)
    }

    /// Like [`Scope::new`], and records the names that a whole-row reference keeps.
    fn alias_input(&mut self, relation: ScopeRelation, alias: Option<&Alias>) -> SqlResult<Scope> {
        if let Some(Alias { name, columns }) = alias {
            for column in relation.columns.iter().take(columns.len()) {
                self.catalog_names.entry((name.clone(), column.id)).or_insert_with(|| column.name.clone());
            }
        }
        Scope::new(relation, alias)
    }

    /// Returns the inputs of the view whose query this binder has bound.
    pub(super) fn list_view_inputs(&self) -> SqlResult<Vec<ViewInput>> {
        let catalog = self.catalog.read_all();
        let items = self.dependencies.iter().filter_map(|id| catalog.get_item(*id));
        let names = self.stored.system_relations.iter().cloned().chain(items.map(|item| ObjectName::from(&item.name)));
        let mut inputs = Vec::new();
        for name in names {
            let relation = self.resolve_relation_name(&name)?;
            let current_columns = list_column_names(relation);
            let columns = self.catalog.find_input(&name).map_or(&current_columns, |input| &input.columns).clone();
            if let Some(missing) = columns.iter().find(|column| !current_columns.contains(column)) {
                return Err(build_undefined_column_error(missing));
            }
            let mut input = ViewInput { name: build_qualified_name(relation), columns, is_read: true, item: None };
            if let Relation::Item(item) = relation {
                input.is_read = self.stored.read_items.contains(&item.id);
                input.identify_item(item);
            }
            inputs.push(input);
        }
        inputs.sort_by_cached_key(|input| {
            let unqualified = self.catalog.find_relation(&ObjectName { schema: None, name: input.name.item.clone() });
            unqualified.is_some_and(|relation| build_qualified_name(relation) != input.name)
        });
        Ok(inputs)
    }

    /// Returns the definition of the plain view `item` for this session.
    pub(super) fn rebind_view(&mut self, item: &Item) -> SqlResult<View> {
        if !self.stored.views.contains_key(&item.id) {
            self.rebind_view_and_inputs(item)?;
        }
        Ok(self.stored.views[&item.id].clone())
    }

    /// Inputs are bound first, so a chain of views of any length nests only one binder.
    fn rebind_view_and_inputs(&mut self, root: &Item) -> SqlResult<()> {
        let views = Vec::from_iter(self.catalog.list_plain_views(root));
        let mut last_readers = BTreeMap::new();
        for view in &views {
            last_readers.extend(view.dependencies.iter().map(|input| (*input, view.id)));
        }
        for view in views {
            if !self.stored.views.contains_key(&view.id) {
                let definition = self.rebind_view_query(view)?;
                self.stored.views.insert(view.id, definition);
            }
            // Each plan contains those of its inputs, so keeping all would take quadratic memory.
            self.stored.views.retain(|id, _| last_readers.get(id) != Some(&view.id));
        }
        Ok(())
    }

    /// Binds the query of the plain or materialized view `item`.
    pub(super) fn rebind_view_query(&mut self, item: &Item) -> SqlResult<View> {
        let (text, mut environment) = (self.catalog.find_view_source(item))
            .ok_or_else(|| SqlError::internal(format!("{} is not a view", item.name)))?;
        if let ItemKind::View(View { environment: None, plan, .. }) = &item.kind {
            let names = BTreeSet::from_iter(environment.inputs.iter().map(|input| &input.name.item));
            if names.len() < environment.inputs.len() {
                check_input_names(self.catalog.read_all(), item, &environment)
                    .map_err(|error| add_view_name(error, item))?;
            }
            if plan.find_time_zone().is_none() && has_local_time(&ReferencedNames::scan(text).strings) {
                let zone = self.find_literal_zone(environment.time_zone, plan, |session_zone, time_zone| {
                    let environment = ViewEnvironment { time_zone, ..environment.as_ref().clone() };
                    self.bind_in_session_zone(session_zone, |binder, context| {
                        Ok(binder.bind_stored_query(item, text, context, &environment)?.plan)
                    })
                });
                environment.to_mut().time_zone = zone.map_err(|error| add_view_name(error, item))?;
            }
        }
        self.bind_stored_query(item, text, self.context, &environment)
    }

    fn bind_stored_query(
        &mut self,
        item: &Item,
        text: &str,
        context: &BindContext,
        environment: &ViewEnvironment,
    ) -> SqlResult<View> {
        let result = parse_query(text).and_then(|query| {
            self.bind_stored_syntax(item, &query, context, environment).or_else(|error| {
                // A view that is valid only under the rules of an earlier release keeps the meaning that it had there.
                match parse_query_with_legacy_keys(text) {
                    Ok(legacy) if is_invalid_query_error(&error) && legacy != query => {
                        self.bind_stored_syntax(item, &legacy, context, environment)
                    }
                    _ => Err(error),
                }
            })
        });
        let mut view = result.map_err(|error| add_view_name(error, item))?;
        // Otherwise a reader's expression could fail on a row that the view hides, and so reveal it.
        if matches!(&item.kind, ItemKind::View(view) if view.is_security_barrier)
            || !item.is_collection() && self.catalog.has_hidden_tables(item)
        {
            view.plan = view.plan.add_barrier();
        }
        Ok(view)
    }

    pub(super) fn bind_stored_syntax(
        &mut self,
        item: &Item,
        query: &Query,
        context: &BindContext,
        environment: &ViewEnvironment,
    ) -> SqlResult<View> {
        self.bind_nested(context, environment, |binder| {
            binder.stored.is_existing_view = true;
            let mut bound = binder.bind_typed_query(query)?;
            // Concurrent DDL of an earlier release can have left such a view.
            if binder.stored.uses_dropped_column && binder.stored.retyped_view.is_none() {
                let message = format!("the query of {} uses a column that was dropped", item.name);
                return Err(SqlError::new(SqlState::UNDEFINED_COLUMN, message)
                    .with_hint("Give the view another query with CREATE OR REPLACE."));
            }
            let types: Vec<_> = item.get_columns().iter().map(|column| column.scalar_type).collect();
            if bound.columns.len() != types.len() {
                return Err(SqlError::internal(format!(
                    "a query has {} columns, not {}",
                    bound.columns.len(),
                    types.len()
                )));
            }
            // The result type of a function can have been corrected since the view was created, or an input widened.
            if binder.stored.retyped_view != Some(item.id) {
                bound.node = binder.convert_columns(bound.node, &mut bound.columns, &types)?;
            }
            let is_derived_name = |index: &usize| binder.derived_names.contains_column(bound.columns[*index].id);
            binder.stored.derived_name_columns.insert(item.id, (0..types.len()).filter(is_derived_name).collect());
            binder.finish_view(bound, item.is_collection())
        })
    }

    /// Returns a copy of `table`, the definition of `item`, with the defaults and constraints for this session.
    pub(super) fn rebind_table(&mut self, item: &Item, table: &Table) -> SqlResult<Table> {
        let mut rebound = table.clone();
        for (default, column) in rebound.defaults.iter_mut().zip(&table.columns) {
            if let Some(default) = default {
                self.rebind_expression(default, |binder, syntax| binder.bind_default_value(syntax, column))?;
            }
        }
        for check in &mut rebound.checks {
            self.rebind_expression(&mut check.predicate, |binder, syntax| {
                binder.bind_check_predicate(syntax, ObjectName::from(&item.name), table)
            })?;
        }
        Ok(rebound)
    }

    /// Returns the zone of the literals of `stored`. Format 1 has only the folded constants, which can leave it open.
    pub(super) fn find_expression_zone(&self, stored: &StoredExpr, bind_syntax: &impl BindSyntax) -> Option<TimeZone> {
        let likely_zone = find_literal_time_zone(stored);
        if stored.time_zone.is_some()
            || stored.expression.find_time_zone().is_some()
            || !has_local_time(&ReferencedNames::scan(&stored.sql).strings)
        {
            return Some(likely_zone);
        }
        let syntax = parse_expression(&stored.sql).ok()?;
        let to_plan = |expression| RelationExpr::new_unit().map(vec![expression]);
        let bind_plan = |session_zone, zone| {
            self.bind_in_session_zone(session_zone, |binder, context| {
                Ok(to_plan(binder.bind_in_zones(&syntax, context, zone, bind_syntax).0?))
            })
        };
        self.find_literal_zone(likely_zone, &to_plan(stored.expression.clone()), bind_plan).ok()
    }

    fn rebind_expression(&mut self, stored: &mut StoredExpr, bind_syntax: impl BindSyntax) -> SqlResult<()> {
        let syntax = parse_expression(&stored.sql)?;
        let Some(literal_zone) = self.find_expression_zone(stored, &bind_syntax) else {
            // Only a write that evaluates the expression fails.
            stored.expression = ScalarExpr::Error(build_ambiguous_zone_error(stored));
            return Ok(());
        };
        match self.bind_in_zones(&syntax, self.context, literal_zone, &bind_syntax) {
            // A table has no dependencies, so only the bound expression knows which relation a `regclass` literal was.
            (_, true) => stored.expression.set_time_zone(self.context.time_zone),
            (result, false) => stored.expression = result?,
        }
        Ok(())
    }

    /// Binds a new default or `CHECK`. One that names a relation keeps its constants, so they must not depend on the zone.
    pub(super) fn bind_stored_expression(
        &mut self,
        syntax: &Expr,
        bind_syntax: impl BindSyntax,
    ) -> SqlResult<ScalarExpr> {
        let expression = bind_syntax(self, syntax)?;
        for time_zone in list_distant_zones() {
            let context = BindContext { time_zone, ..self.context.clone() };
            let (result, names_relation) = self.bind_in_zones(syntax, &context, self.context.time_zone, &bind_syntax);
            let mut expected = expression.clone();
            expected.set_time_zone(time_zone);
            if names_relation && result? != expected {
                let construct = "a regclass literal beside a constant that depends on TimeZone in a default or CHECK";
                return Err(SqlError::unsupported(construct).with_hint("Convert the constant with AT TIME ZONE."));
            }
        }
        Ok(expression)
    }

    /// Binds a default or a `CHECK` for the session `context`. Also returns whether it names a relation.
    fn bind_in_zones(
        &mut self,
        syntax: &Expr,
        context: &BindContext,
        literal_zone: TimeZone,
        bind_syntax: &impl BindSyntax,
    ) -> (SqlResult<ScalarExpr>, bool) {
        let (environment, mut names_relation) = (ViewEnvironment::new(literal_zone, Vec::new()), false);
        let result = self.bind_nested(context, &environment, |binder| {
            let result = bind_syntax(binder, syntax);
            names_relation = binder.catalog.has_lookups();
            result
        });
        (result, names_relation)
    }

    /// Returns the zone of the literals of a definition of format 1, whose `stored` plan has only folded constants.
    /// `bind_plan` takes the zones of a session and of the literals.
    ///
    /// The constants can fit several zones, as the date of a local time fits all. It fails with 0A000 unless those
    /// zones give this session one plan.
    fn find_literal_zone(
        &self,
        likely_zone: TimeZone,
        stored: &RelationExpr,
        bind_plan: impl Fn(TimeZone, TimeZone) -> SqlResult<RelationExpr>,
    ) -> SqlResult<TimeZone> {
        let bind_for_session = |zone: &TimeZone| bind_plan(self.context.time_zone, *zone);
        if !depends_on_zone(bind_for_session) {
            return Ok(likely_zone);
        }
        let candidates = list_candidate_zones([self.context.time_zone, likely_zone]);
        let zones = list_nearest(stored, candidates, |zone| bind_plan(*zone, *zone));
        Ok(select_unambiguous(zones, bind_for_session, "time zone")?.unwrap_or(likely_zone))
    }

    /// Runs `bind_plan` in a binder whose session has `time_zone`.
    fn bind_in_session_zone(
        &self,
        time_zone: TimeZone,
        bind_plan: impl FnOnce(&mut Binder<'_>, &BindContext) -> SqlResult<RelationExpr>,
    ) -> SqlResult<RelationExpr> {
        let context = BindContext { time_zone, ..self.context.clone() };
        bind_plan(&mut Binder::new(self.catalog.create_nested(&context, &[]), &context, ""), &context)
    }
}

/// Returns the plan that the query of `view` has in `environment`, for a superuser in the zone of its literals.
pub(crate) fn bind_in_environment(
    catalog: &Catalog,
    view: &Item,
    environment: &ViewEnvironment,
) -> SqlResult<RelationExpr> {
    let (text, ..) = view.get_view_parts().ok_or_else(|| SqlError::internal(format!("{} is not a view", view.name)))?;
    let context = BindContext { time_zone: environment.time_zone, ..BindContext::default() };
    let mut binder = Binder::new(CatalogReader::new(catalog, &context), &context, "");
    Ok(binder.bind_stored_query(view, text, &context, environment)?.plan)
}

fn build_ambiguous_zone_error(stored: &StoredExpr) -> SqlError {
    let message = "a default or CHECK depends on the time zone of its creation, which an earlier release did not store";
    SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message)
        .with_detail(format!("Its expression is {}.", stored.sql))
        .with_hint(
            "Create a new table from SHOW CREATE in the intended time zone, and copy the rows with INSERT ... SELECT.",
        )
}

fn add_view_name(error: SqlError, view: &Item) -> SqlError {
    error.with_detail(format!("The error is in the query of {}.", view.name))
}

/// Returns whether `error` refuses the form of a query, unlike an exceeded limit or a cancellation.
fn is_invalid_query_error(error: &SqlError) -> bool {
    error.state.0.starts_with(b"42") || error.state == SqlState::FEATURE_NOT_SUPPORTED
}

/// Binds the syntax of one default or `CHECK`.
pub(super) trait BindSyntax: Fn(&mut Binder<'_>, &Expr) -> SqlResult<ScalarExpr> {}

impl<F: Fn(&mut Binder<'_>, &Expr) -> SqlResult<ScalarExpr>> BindSyntax for F {}

fn build_qualified_name(relation: Relation<'_>) -> QualifiedName {
    match relation {
        Relation::Item(item) => item.name.clone(),
        Relation::System(relation) => {
            QualifiedName { schema: relation.schema.to_owned(), item: relation.name.to_owned() }
        }
    }
}

fn list_column_names(relation: Relation<'_>) -> Vec<String> {
    match relation {
        Relation::Item(item) => item.list_visible_columns().map(|(_, column)| column.name.clone()).collect(),
        Relation::System(relation) => relation.columns.iter().map(|column| column.name.clone()).collect(),
    }
}
