//! Decides what DDL means for a subscription: it continues, it changes its plan, or it ends.
//!
//! A resume binds the statement again, in the catalog of its position. With another plan it would retract rows that the
//! subscriber never received.
//!
//! # Invariant
//!
//! A subscription, running or resumed, passes a time only with the rows that its statement has in the catalog of that time,
//! apart from added result columns, and only if its role may read them `AS OF` that time. If renames have made the statement
//! invalid, it counts with the new names. If it is invalid for another reason, no resume starts there, and the plan must still
//! be right for its inputs. So at each position from which a resume is accepted, the subscriber has the rows of the resume's plan.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidemark_catalog::{Catalog, CatalogReadSet, Item};
use tidemark_expr::RelationExpr;
use tidemark_repr::{CollectionId, Column, Row, ScalarType, SqlError, SqlResult, SqlState, Timestamp, planted};
use tidemark_sql::optimizer::optimize;
use tidemark_sql::{BindContext, BoundStatement, Plan};

use super::column_analysis::{ColumnAnalysis, MARKER};
use super::later_names::LaterNames;
use crate::statement::{Action, Compiled, Parsed, are_equivalent_parameter_types, is_transient_error};

/// A time from which a subscription needs another dataflow.
#[derive(Clone)]
pub struct PlanChange {
    pub timestamp: Timestamp,
    /// The catalog of the new dataflow.
    pub catalog: Arc<Catalog>,
    /// If the statement is bound again, the index in its relation of each column that the client receives. Otherwise the
    /// streams only have to remove added columns.
    pub projection: Option<Arc<[usize]>>,
    /// Whether the new dataflow can have other rows than the old one.
    pub has_other_rows: bool,
}

/// What one version of the catalog means for a subscription.
#[derive(Clone)]
enum Verdict {
    Continue,
    ChangePlan(PlanChange),
    End,
    /// The role may not read that version.
    Deny(SqlError),
}

/// A plan without its barriers and indexes, which change no row. It serves only for comparisons.
#[derive(PartialEq)]
struct ComparablePlan {
    relation: RelationExpr,
    /// The columns of `relation`.
    columns: Vec<Column>,
}

/// The statement of a running subscription.
#[derive(Clone)]
pub struct SubscribedQuery {
    parsed: Arc<Parsed>,
    context: Arc<BindContext>,
    pub compiled: Arc<Compiled>,
    /// The indexes in the relation of `compiled` of the columns that the client receives.
    pub projection: Arc<[usize]>,
    /// The catalog of `compiled`.
    catalog: Catalog,
    /// The read set of the statement in the last catalog that had to be compared, and gave the same rows.
    validated_read_set: Arc<CatalogReadSet>,
    later_names: LaterNames,
    /// The parameter types that the client has given, if the binder has inferred others. A resume infers those again.
    client_hints: Option<Arc<[Option<ScalarType>]>>,
    up_to: Timestamp,
}

impl SubscribedQuery {
    /// `compiled` is the plan of `parsed` for `context` and `catalog`.
    pub fn new(
        parsed: &Arc<Parsed>,
        context: &Arc<BindContext>,
        compiled: &Arc<Compiled>,
        catalog: &Catalog,
        up_to: Option<Timestamp>,
    ) -> Self {
        Self {
            parsed: parsed.clone(),
            context: context.clone(),
            compiled: compiled.clone(),
            projection: (0..get_relation(compiled).map_or(0, RelationExpr::get_arity)).collect(),
            catalog: catalog.without_history(),
            validated_read_set: compiled.read_set.clone(),
            later_names: LaterNames::default(),
            client_hints: None,
            up_to: up_to.unwrap_or(Timestamp::MAX),
        }
    }

    /// Records which parameter types the `first` plan of the prepared statement has inferred.
    pub fn with_first_plan(self, first: &Compiled) -> Self {
        Self { client_hints: first.has_inferred_types().then(|| first.parameter_hints[..].into()), ..self }
    }

    /// Returns this statement as it runs after `change`.
    pub fn apply_change(&self, change: &PlanChange) -> SqlResult<Self> {
        let compiled = match change.projection {
            Some(_) => self.parsed.compile(&change.catalog, &self.context, &self.list_parameter_hints())?,
            None => self.compiled.clone(),
        };
        let query = Self::new(&self.parsed, &self.context, &compiled, &change.catalog, Some(self.up_to));
        let projection = change.projection.as_ref().unwrap_or(&self.projection).clone();
        Ok(Self {
            projection,
            client_hints: self.client_hints.clone(),
            later_names: self.later_names.restrict_to(&compiled.read_set),
            ..query
        })
    }

    /// Returns the first change of the plan in the versions of `latest` that took effect after `timestamp`. Fails with 72000
    /// if DDL other than a replacement or a rename changes its rows before. If `*` only gives it further result columns,
    /// the subscription continues with the original ones.
    pub fn validate_plan(&mut self, latest: &Catalog, timestamp: Timestamp) -> SqlResult<Option<PlanChange>> {
        if let Some(changed_at) = self.find_evicted_change(latest, timestamp) {
            return Err(build_change_error(changed_at));
        }
        // A table keeps the times of its columns after the history has evicted them.
        let column_times = self.list_column_timestamps(latest).into_iter().rev();
        let evicted_times =
            column_times.filter(|added_at| (timestamp + 1..latest.get_history_since()).contains(added_at));
        let recorded = latest
            .list_catalogs_after(timestamp)
            .map(|catalog| (catalog.get_change_timestamp(), catalog.with_privileges_of(latest)));
        // The earliest version that the plan does not pass, with the statement's read set if it is valid there.
        let mut first_change: Option<(Timestamp, Option<Arc<CatalogReadSet>>, Verdict)> = None;
        for (changed_at, catalog) in
            recorded.chain(evicted_times.map(|added_at| (added_at, latest.rewind_to(added_at))))
        {
            if changed_at >= self.up_to || self.validated_read_set.is_unchanged_for_streams(&catalog) {
                continue;
            }
            let catalog = Arc::new(catalog);
            if let Some((first_time, Some(read_set), verdict)) = &mut first_change
                && read_set.is_unchanged_for_streams(&catalog)
            {
                *first_time = changed_at;
                if let Verdict::ChangePlan(change) = verdict {
                    change.catalog = catalog;
                }
                continue;
            }
            // The read set of an invalid statement ends at its error, so it says nothing about other versions.
            let read_set = self.bind_statement(&catalog)?.map(|bound| bound.read_set);
            let verdict = if self.infers_other_types(&catalog)? {
                Verdict::End
            } else if read_set.is_some() {
                self.judge_catalog(&catalog)?
            } else {
                self.judge_invalidating_catalog(&catalog)?
            };
            match verdict {
                Verdict::Continue => self.validated_read_set = read_set.unwrap_or(self.validated_read_set.clone()),
                verdict => first_change = Some((changed_at, read_set, verdict)),
            }
        }
        let swapped_at = self.later_names.find_swap(&self.compiled.read_set, &self.catalog, latest, timestamp);
        if let Some(swapped_at) =
            swapped_at.filter(|time| *time < first_change.as_ref().map_or(self.up_to, |first| first.0))
        {
            first_change = Some((swapped_at, None, Verdict::End));
        }
        let widening = self.find_view_widening(latest);
        match first_change.filter(|(time, ..)| widening.as_ref().is_none_or(|other| *time <= other.timestamp)) {
            Some((timestamp, _, Verdict::ChangePlan(change))) => Ok(Some(PlanChange { timestamp, ..change })),
            Some((timestamp, _, Verdict::End)) => Err(build_change_error(timestamp)),
            Some((timestamp, _, Verdict::Deny(cause))) => Err(build_denial(timestamp, &cause)),
            Some((_, _, Verdict::Continue)) | None => Ok(widening),
        }
    }

    /// Returns whether DDL up to `later` makes a resume give a parameter another value than the subscription has.
    fn infers_other_types(&self, later: &Catalog) -> SqlResult<bool> {
        let Some(hints) = &self.client_hints else { return Ok(false) };
        let infer_types = |catalog| {
            ignore_statement_error(self.parsed.bind_statement(catalog, &self.context, hints))
                .map(|bound| bound.map(|bound| bound.parameter_types))
        };
        Ok(match infer_types(later)? {
            Some(types) if !are_equivalent_parameter_types(&types, &self.compiled.parameter_types) => {
                infer_types(&self.catalog)? != Some(types)
            }
            _ => false,
        })
    }

    /// Lists the relations of the plan, each with its version in `later`, whose definitions differ.
    fn list_redefined_items<'a>(&'a self, later: &'a Catalog) -> impl Iterator<Item = (&'a Arc<Item>, &'a Arc<Item>)> {
        let ids = self.compiled.read_set.list_definitions().map(|(id, _)| id);
        let versions = ids.filter_map(|id| self.catalog.get_item(id).zip(later.get_item(id)));
        versions.filter(|(old, new)| old.revision.definition_number != new.revision.definition_number)
    }

    /// Returns the time of a redefinition or a swap after `timestamp` that can need another plan, and whose catalog is evicted.
    fn find_evicted_change(&self, latest: &Catalog, timestamp: Timestamp) -> Option<Timestamp> {
        let oldest = (timestamp < latest.get_history_since()).then(|| latest.rewind_to(latest.get_history_since()))?;
        let changed = self
            .list_redefined_items(&oldest)
            .filter(|(old, new)| !is_plan_independent(old, new) || new.get_columns_timestamp() > timestamp);
        let swapped_at = self.compiled.read_set.find_replacing_item(&oldest).map(|item| item.renamed_at);
        changed.map(|(_, new)| new.revision.defined_at).chain(swapped_at).filter(|time| *time > timestamp).min()
    }

    /// Returns the first time at which a materialized view has more columns than its stream expects.
    fn find_view_widening(&self, latest: &Catalog) -> Option<PlanChange> {
        let find_time = |(id, _)| {
            let view = latest.get_item(id)?.as_materialized_view()?;
            let added_count =
                view.columns.len().checked_sub(self.catalog.get_current().get_item(id)?.get_columns().len())?;
            view.column_timestamps.get(view.column_timestamps.len() - added_count).copied()
        };
        let timestamp =
            self.compiled.read_set.list_definitions().filter_map(find_time).min().filter(|time| *time < self.up_to)?;
        Some(PlanChange {
            timestamp,
            catalog: Arc::new(self.catalog.clone().with_privileges_of(latest)),
            projection: None,
            has_other_rows: false,
        })
    }

    /// Judges a catalog in which the statement is invalid.
    fn judge_invalidating_catalog(&self, later: &Catalog) -> SqlResult<Verdict> {
        let read_set = &self.compiled.read_set;
        if let Err(cause) = later.check_required_privileges(&self.context.user, read_set.list_privileges()) {
            return Ok(Verdict::Deny(cause));
        }
        if read_set.has_renamed_values(&self.catalog, later) {
            return Ok(Verdict::End);
        }
        let named_ids = read_set.list_privileges().map(|(id, _)| id);
        self.judge_catalog(&Arc::new(later.with_former_names(&self.catalog, named_ids)))
    }

    fn judge_catalog(&self, later: &Arc<Catalog>) -> SqlResult<Verdict> {
        let (redefined, replacing) =
            (Vec::from_iter(self.list_redefined_items(later)), self.compiled.read_set.find_replacing_item(later));
        let continue_if = |is_same| if is_same { Verdict::Continue } else { Verdict::End };
        if redefined.is_empty() && replacing.is_none_or(|item| item.renamed_at <= self.catalog.get_change_timestamp()) {
            return self.has_same_rows(later).map(continue_if);
        }
        let (Some(mut old), Some(new)) =
            (self.plan_without_barriers(&self.catalog)?, self.plan_without_barriers(later)?)
        else {
            return Ok(continue_if(
                replacing.is_none() && redefined.iter().all(|(old, new)| is_plan_independent(old, new)),
            ));
        };
        let columns = Vec::from_iter(self.projection.iter().map(|index| &old.columns[*index]));
        widen_inputs(&mut old.relation, later);
        let normalize_plan = |plan: &RelationExpr, projection: &[usize]| {
            let inputs = later.extract_items(plan.list_collections());
            optimize(optimize(plan.clone().project(projection.to_vec()), &inputs), &inputs)
        };
        // An input that gains a column shifts the result columns of the later inputs, one of which can have its name.
        let [first_match, last_match] = match_columns(&columns, &new.columns);
        let get_type = |index: usize| new.columns.get(index).map(|column| column.scalar_type);
        let same_indexes = Some(self.projection.clone()).filter(|indexes| {
            indexes.iter().map(|index| get_type(*index)).eq(columns.iter().map(|column| Some(column.scalar_type)))
        });
        let old_plan = normalize_plan(&old.relation, &self.projection);
        let equal_projection = [same_indexes, first_match.clone(), last_match.clone()]
            .into_iter()
            .flatten()
            .find(|projection| normalize_plan(&new.relation, projection) == old_plan);
        let has_same_keys = redefined.iter().all(|(old, new)| old.get_key_columns() == new.get_key_columns());
        let change_plan = |projection, has_other_rows| {
            let (timestamp, catalog) = (later.get_change_timestamp(), later.clone());
            Verdict::ChangePlan(PlanChange { timestamp, catalog, projection: Some(projection), has_other_rows })
        };
        let has_same_names = |projection: &[usize]| {
            projection.iter().map(|index| &new.columns[*index].name).eq(columns.iter().map(|column| &column.name))
        };
        let has_same_arities = redefined.iter().all(|(old, new)| old.get_columns().len() == new.get_columns().len());
        Ok(match equal_projection {
            Some(projection) if has_same_keys && replacing.is_none() && has_same_names(&projection) => {
                Verdict::Continue
            }
            // The plan is the same, but later changes are judged by the new names, and by the view that has taken one.
            Some(projection) if has_same_keys && has_same_arities => change_plan(projection, false),
            _ if planted::is_active("subscriber-keeps-plan") => Verdict::Continue,
            Some(projection) => change_plan(projection, true),
            None => first_match
                .filter(|first| Some(first) == last_match.as_ref())
                .map_or(Verdict::End, |projection| change_plan(projection, true)),
        })
    }

    /// Returns whether the subscription may pass a time whose catalog is `later`.
    pub fn has_same_rows(&self, later: &Arc<Catalog>) -> SqlResult<bool> {
        // The names are compared first, in a catalog without the added columns.
        let (read_set, mut narrowed) = (&self.compiled.read_set, Catalog::clone(later));
        let mut ids = read_set.list_definitions().map(|(id, _)| id);
        narrowed.remove_later_columns(ids.clone(), self.list_column_timestamps(&self.catalog).pop_last().unwrap_or(0));
        let Some(plan) = self.plan_without_barriers(&narrowed)? else {
            return Ok(read_set.find_replacing_item(later).is_none() && ids.all(|id| later.get_item(id).is_some()));
        };
        if Some(plan) != self.plan_without_barriers(&self.catalog)? {
            return Ok(false);
        }
        let narrowed = Arc::new(narrowed);
        let Some((widened_plan, narrowed_plan)) =
            self.compile_statement(later)?.zip(self.compile_statement(&narrowed)?)
        else {
            return Ok(true);
        };
        Ok(widened_plan.read_set.list_definitions().eq(narrowed_plan.read_set.list_definitions())
            || only_adds_result_columns(
                widened_plan.get_row_source(),
                later,
                narrowed_plan.get_row_source(),
                &narrowed,
            )?)
    }

    /// Returns the times at which the statement's tables have gained the columns that they have in `catalog`.
    fn list_column_timestamps(&self, catalog: &Catalog) -> BTreeSet<Timestamp> {
        let tables = self.compiled.read_set.list_definitions().filter_map(|(id, _)| catalog.get_item(id)?.as_table());
        tables.flat_map(|table| &table.column_timestamps).copied().collect()
    }

    /// Returns `None` if the statement is invalid in `catalog`.
    fn compile_statement(&self, catalog: &Arc<Catalog>) -> SqlResult<Option<Arc<Compiled>>> {
        ignore_statement_error(self.parsed.compile(catalog, &self.context, &self.list_parameter_hints()))
    }

    /// Returns `None` if the statement is invalid in `catalog`.
    fn bind_statement(&self, catalog: &Catalog) -> SqlResult<Option<BoundStatement>> {
        ignore_statement_error(self.parsed.bind_statement(catalog, &self.context, &self.list_parameter_hints()))
    }

    /// Returns `None` if the statement is invalid in `catalog`.
    fn plan_without_barriers(&self, catalog: &Catalog) -> SqlResult<Option<ComparablePlan>> {
        let Some(bound) = self.bind_statement(catalog)? else { return Ok(None) };
        let bound = match bound.plan {
            Plan::CopyTo(copy) => Arc::unwrap_or_clone(copy.statement),
            Plan::Declare { statement, .. } => Arc::unwrap_or_clone(statement),
            _ => bound,
        };
        let Plan::Subscribe(mut plan) = bound.plan else { return Ok(None) };
        plan.relation.visit_mut(&mut |operator| {
            if let RelationExpr::Barrier { input, .. } = operator {
                *operator = input.take();
            }
        });
        let inputs = catalog.extract_items(plan.relation.list_collections());
        let mut columns = bound.columns.unwrap_or_default();
        // Those of the envelope come first.
        columns.drain(..columns.len() - plan.relation.get_arity());
        Ok(Some(ComparablePlan { relation: optimize(plan.relation, &inputs), columns }))
    }

    fn list_parameter_hints(&self) -> Vec<Option<ScalarType>> {
        self.compiled.parameter_types.iter().copied().map(Some).collect()
    }
}

fn build_change_error(changed_at: Timestamp) -> SqlError {
    let message = format!("DDL at timestamp {changed_at} changes the result of the subscription");
    SqlError::new(SqlState::SNAPSHOT_TOO_OLD, message)
        .with_detail("A name or a constant of its query has another meaning, or a column changes its rows.")
        .with_hint(format!("Resume UP TO {changed_at}, and then subscribe with a snapshot AS OF {changed_at}."))
}

fn build_denial(changed_at: Timestamp, cause: &SqlError) -> SqlError {
    let message =
        format!("the subscription cannot pass timestamp {changed_at}: in the catalog of that time, {}", cause.message);
    SqlError::new(SqlState::SNAPSHOT_TOO_OLD, message)
        .with_detail("The replaced definition of a view also needs the privileges of its time.")
        .with_hint(format!("Resume UP TO {changed_at}, and then subscribe with a current snapshot."))
}

/// Returns the first and the last ascending indexes at which `columns` has the names and the types of `expected`.
fn match_columns(expected: &[&Column], columns: &[Column]) -> [Option<Arc<[usize]>>; 2] {
    let is_match = |column: &Column, index: &usize| {
        (&columns[*index].name, columns[*index].scalar_type) == (&column.name, column.scalar_type)
    };
    let (mut ascending, mut descending) = (0..columns.len(), (0..columns.len()).rev());
    let first = expected.iter().map(|column| ascending.find(|index| is_match(column, index))).collect();
    let last: Option<Vec<_>> =
        expected.iter().rev().map(|column| descending.find(|index| is_match(column, index))).collect();
    [first, last.map(|indexes| indexes.into_iter().rev().collect())]
}

/// Returns whether every plan over the version `old` of a relation stays right for the version `new`.
fn is_plan_independent(old: &Item, new: &Item) -> bool {
    let describe_column = |(index, column): (usize, &Column)| (index, column.scalar_type, column.nullable);
    let [old_columns, new_columns] =
        [old, new].map(|item| Vec::from_iter(item.list_visible_columns().map(describe_column)));
    old.is_collection() && old.get_key_columns() == new.get_key_columns() && new_columns.starts_with(&old_columns)
}

/// Makes `plan` read the columns that its inputs have in `catalog`, and discard the added ones.
fn widen_inputs(plan: &mut RelationExpr, catalog: &Catalog) {
    match *plan {
        RelationExpr::Get { collection, arity, .. } if let Some(item) = catalog.get_item(collection) => {
            *plan = item.build_get().project((0..arity).collect());
        }
        _ => plan.list_inputs_mut().into_iter().for_each(|input| widen_inputs(input, catalog)),
    }
}

/// Returns `None` for an error of the statement itself.
fn ignore_statement_error<T>(result: SqlResult<T>) -> SqlResult<Option<T>> {
    match result {
        Err(error) if is_transient_error(&error) => Err(error),
        result => Ok(result.ok()),
    }
}

fn get_relation(compiled: &Compiled) -> SqlResult<&RelationExpr> {
    match &compiled.get_row_source().action {
        Action::Subscribe(plan) => Ok(&plan.relation),
        _ => Err(SqlError::internal("SUBSCRIBE was compiled to another statement")),
    }
}

/// Returns whether the subscription `later` is `earlier` with at most further result columns. Both are plans of
/// one statement, and their catalogs differ only in added columns.
fn only_adds_result_columns(
    later: &Compiled,
    later_catalog: &Catalog,
    earlier: &Compiled,
    earlier_catalog: &Catalog,
) -> SqlResult<bool> {
    let tables = later.read_set.list_definitions().map(|(id, _)| id);
    let counts = earlier_catalog.list_column_counts(tables.clone()).zip(later_catalog.list_column_counts(tables));
    let column_counts = counts.filter(|(old, new)| old != new).map(|(old, _)| old).collect();
    let added = AddedColumns { column_counts, catalog: earlier_catalog };
    let (mut relation, expected) = (get_relation(later)?.clone(), added.normalize_plan(get_relation(earlier)?.clone()));
    let has_changed_ties = ColumnAnalysis::analyze_plan(&mut relation, earlier_catalog).has_changed_ties;
    let [columns, earlier_columns] = [later, earlier].map(|plan| plan.columns.as_deref().unwrap_or_default());
    let indexes = added.find_earlier_columns(&relation, columns, earlier_columns);
    Ok(!has_changed_ties && indexes.is_some_and(|indexes| added.normalize_plan(relation.project(indexes)) == expected))
}

/// The difference between two catalogs.
struct AddedColumns<'a> {
    /// The tables that have gained columns, each with its number of columns in `catalog`.
    column_counts: Vec<(CollectionId, usize)>,
    /// The earlier catalog.
    catalog: &'a Catalog,
}

impl AddedColumns<'_> {
    /// Returns `plan` with [`MARKER`] for each added column that it needs. The result serves only for comparisons.
    fn normalize_plan(&self, mut plan: RelationExpr) -> RelationExpr {
        plan.visit_mut(&mut |operator| {
            if let RelationExpr::Get { collection, arity, .. } = *operator
                && let Some(&(_, column_count)) = self.column_counts.iter().find(|(table, _)| *table == collection)
            {
                let earlier = RelationExpr::Get { collection, arity: arity.min(column_count), padding: Row::EMPTY };
                *operator = earlier.map(vec![MARKER; arity.saturating_sub(column_count)]);
            }
        });
        // The first pass removes the unused markers, which can be in the way of other rewrites.
        optimize(optimize(plan, self.catalog), self.catalog)
    }

    /// Returns the index in `relation` of each of `earlier_columns`. Both lists start with the columns of the envelope.
    fn find_earlier_columns(
        &self,
        relation: &RelationExpr,
        columns: &[Column],
        earlier_columns: &[Column],
    ) -> Option<Vec<usize>> {
        let is_added = |index| has_marker(&self.normalize_plan(relation.clone().project(vec![index])));
        let envelope_column_count = columns.len() - relation.get_arity();
        let (columns, mut indexes) = (&columns[envelope_column_count..], Vec::new());
        let mut expected_columns = &earlier_columns[envelope_column_count..];
        for (index, column) in columns.iter().enumerate() {
            // An added column can have the name and the type of another table's.
            let count_equal = |list: &[Column]| list.iter().filter(|other| *other == column).count();
            if expected_columns.first() == Some(column)
                && (count_equal(&columns[index..]) == count_equal(expected_columns) || !is_added(index))
            {
                indexes.push(index);
                expected_columns = &expected_columns[1..];
            }
        }
        expected_columns.is_empty().then_some(indexes)
    }
}

fn has_marker(plan: &RelationExpr) -> bool {
    plan.list_scalars().into_iter().any(|scalar| scalar.contains(|operand| *operand == MARKER))
        || plan.list_inputs().into_iter().any(has_marker)
}
