//! Statement dispatch, and the statements that wrap a query.

use std::sync::Arc;

use tidemark_catalog::{ItemType, Privilege};
use tidemark_expr::{CastContext, Finishing, RelationExpr, ScalarExpr};
use tidemark_repr::{Column, ScalarType, SqlError, SqlResult, SqlState};

use super::expression::derive_column_name;
use super::order::convert_to_positions;
use super::query::BoundQuery;
use super::scope::{
    Clause, Frame, Scope, ScopeColumn, attach_steps, build_undefined_column_error, find_column, list_ids,
};
use super::view::check_maintainable;
use super::{Binder, Typed};
use crate::ast::{CopyDirection, Expr, ObjectName, Query, QueryBody, Show, StatementKind, Subscribe};
use crate::logical::gate::gate_maintained_subqueries;
use crate::logical::ties::remove_temporal_tie_breakers;
use crate::plan::*;
use crate::{Statement, parse};

/// A plan and its result columns.
pub(super) type Described = (Plan, Option<Vec<Column>>);

/// The functions with an effect on a session, and their parameter types.
const EFFECTS: [(&str, Effect, &[ScalarType]); 5] = [
    ("set_config", Effect::SetConfig, &[ScalarType::Text, ScalarType::Text, ScalarType::Bool]),
    ("current_setting", Effect::GetSetting, &[ScalarType::Text]),
    ("current_setting", Effect::GetSetting, &[ScalarType::Text, ScalarType::Bool]),
    ("pg_cancel_backend", Effect::CancelBackend, &[ScalarType::Int4]),
    ("pg_terminate_backend", Effect::TerminateBackend, &[ScalarType::Int4]),
];

pub(super) fn to_result_columns(columns: &[ScopeColumn]) -> Vec<Column> {
    columns.iter().map(|column| Column::new(&column.name, to_stored_type(column.scalar_type))).collect()
}

/// Returns the type in which a value of `scalar_type` leaves a query.
pub(super) fn to_stored_type(scalar_type: ScalarType) -> ScalarType {
    match scalar_type {
        ScalarType::Unknown => ScalarType::Text,
        ScalarType::MzTimestamp => ScalarType::Int8,
        other => other,
    }
}

/// Fails if the output of one of `columns` needs the catalog, which `clause` cannot read.
pub(super) fn refuse_object_names(columns: &[Column], clause: &str) -> SqlResult<()> {
    match columns.iter().find(|column| column.scalar_type.has_object_names()) {
        Some(Column { name, scalar_type, .. }) => {
            let error = SqlError::unsupported(format_args!("the {scalar_type} column \"{name}\" in {clause}"));
            Err(error.with_hint("Cast it to oid."))
        }
        None => Ok(()),
    }
}

fn build_text_columns(names: &[&str]) -> Option<Vec<Column>> {
    Some(names.iter().map(|name| Column::new(*name, ScalarType::Text)).collect())
}

/// Replaces each call of one of [`EFFECTS`] in the select list of `query` with the row of its arguments.
fn extract_effects(query: &Query) -> Option<(Query, Vec<(usize, Effect)>)> {
    let find_effect = |expression: &Expr| match expression {
        Expr::Function(call) if *expression == Expr::new_call(&call.name, call.arguments.clone()) => {
            EFFECTS.iter().find(|(name, _, types)| *name == call.name && types.len() == call.arguments.len())
        }
        _ => None,
    };
    let QueryBody::Select(select) = &query.body else { return None };
    let is_effect = |expression: &Expr| matches!(expression, Expr::Function(call) if EFFECTS.iter().any(|effect| effect.0 == call.name && effect.1 != Effect::GetSetting));
    let has_wildcard = select.items.iter().any(|item| matches!(item.expression, Expr::Wildcard(_)));
    if has_wildcard || !select.items.iter().any(|item| is_effect(&item.expression)) {
        return None;
    }
    let (mut select, mut effects) = (select.clone(), Vec::new());
    for (index, item) in select.items.iter_mut().enumerate() {
        let (Some((_, effect, types)), Expr::Function(call)) = (find_effect(&item.expression), &item.expression) else {
            continue;
        };
        // Only the session knows the canonical value of a built-in setting, whose name has no dot.
        if *effect == Effect::GetSetting
            && !(matches!(&call.arguments[0], Expr::String(name) if !name.contains('.'))
                && effects.iter().any(|(_, earlier)| *earlier == Effect::SetConfig))
        {
            continue;
        }
        let arguments = call.arguments.iter().zip(*types);
        let build_cast = |operand, target| Expr::Cast { operand: Box::new(operand), target };
        let casts = arguments.map(|(argument, target)| match build_cast(argument.clone(), *target) {
            // The frontend reads fields without annotations.
            cast if target.is_integer() => build_cast(cast, ScalarType::Int8),
            cast => cast,
        });
        item.alias.get_or_insert_with(|| derive_column_name(&item.expression).to_owned());
        item.expression = if *effect == Effect::SetConfig { Expr::SetConfig } else { Expr::Row }(casts.collect());
        effects.push((index, *effect));
    }
    Some((Query { body: QueryBody::Select(select), ..query.clone() }, effects))
}

impl Binder<'_> {
    pub(super) fn bind_statement(&mut self, statement: &StatementKind) -> SqlResult<BoundStatement> {
        // The session of a dropped role must still be able to end its transaction.
        if !matches!(statement, StatementKind::Session(_)) {
            self.catalog.check_user_exists()?;
        }
        let (plan, columns) = self.bind_plan(statement)?;
        let parameter_types = self.parameter_types.iter().copied().map(to_stored_type).collect();
        // Planning these reads items that the statement does not name.
        if matches!(plan, Plan::Ddl(_) | Plan::Explain(_)) {
            self.catalog.read_all();
        }
        let (dependencies, read_set) = (self.dependencies.clone(), Arc::new(self.build_read_set()));
        Ok(BoundStatement { plan, parameter_types, columns, dependencies, read_set })
    }

    /// Binds only the `AS OF` clause of `statement`, if it has a valid one.
    pub(super) fn bind_as_of(&mut self, statement: &StatementKind) -> Option<ScalarExpr> {
        match statement {
            StatementKind::Query { as_of, .. } => self.bind_timestamp(as_of.as_ref(), "AS OF").ok()?,
            StatementKind::Subscribe(subscribe) => self.bind_timestamp(subscribe.as_of.as_ref(), "AS OF").ok()?,
            StatementKind::Copy(copy) if let CopyDirection::To(source) = &copy.direction => self.bind_as_of(source),
            StatementKind::Declare { statement, .. } => self.bind_as_of(statement),
            _ => None,
        }
    }

    fn bind_plan(&mut self, statement: &StatementKind) -> SqlResult<Described> {
        Ok(match statement {
            StatementKind::Query { query, as_of } => self.bind_select_statement(query, as_of.as_ref())?,
            StatementKind::Write(write) => self.bind_write(write)?,
            StatementKind::Copy(copy) => match &copy.direction {
                CopyDirection::From { table, columns } => (self.bind_copy_from(table, columns, &copy.options)?, None),
                CopyDirection::To(source) => (self.bind_copy_to(source, &copy.options)?, None),
            },
            StatementKind::Subscribe(subscribe) => self.bind_subscribe(subscribe)?,
            StatementKind::Explain { statement, is_timestamp } => {
                (Plan::Explain(self.bind_explain(statement, *is_timestamp)?), build_text_columns(&["QUERY PLAN"]))
            }
            StatementKind::ExplainMaterializedView(name) => {
                (Plan::Explain(self.bind_explain_view(name)?), build_text_columns(&["QUERY PLAN"]))
            }
            StatementKind::Declare { name, statement } => {
                (Plan::Declare { name: name.clone(), statement: Arc::new(self.bind_statement(statement)?) }, None)
            }
            StatementKind::Prepare { name, parameter_types, statement } => {
                (self.bind_prepare(name, parameter_types, statement)?, None)
            }
            StatementKind::Execute { name, arguments } => {
                let arguments = arguments.iter().map(|argument| {
                    let mut scalar_type = ScalarType::Unknown;
                    let expression = self.bind_constant(argument, "EXECUTE", |binder, value| {
                        scalar_type = value.scalar_type;
                        Ok(binder.resolve_unknown(value)?.expression)
                    })?;
                    Ok((expression, scalar_type))
                });
                (Plan::Execute { name: name.clone(), arguments: arguments.collect::<SqlResult<_>>()? }, None)
            }
            StatementKind::Show(show) => self.bind_show(show)?,
            StatementKind::Session(command) => {
                let columns = match command {
                    SessionCommand::Show(name) => build_text_columns(&[name]),
                    SessionCommand::ShowAll => build_text_columns(&["name", "setting", "description"]),
                    _ => None,
                };
                (Plan::Session(command.clone()), columns)
            }
            StatementKind::Step(step) => self.bind_step(step)?,
            StatementKind::Ddl(ddl) => (Plan::Ddl(self.bind_ddl(ddl)?), None),
        })
    }

    fn bind_select_statement(&mut self, query: &Query, as_of: Option<&Expr>) -> SqlResult<Described> {
        let (rewritten, effects) = extract_effects(query).unzip();
        let mut bound = self.bind_typed_query(rewritten.as_ref().unwrap_or(query))?;
        let mut columns = to_result_columns(&bound.columns);
        let effects = effects.unwrap_or_default();
        for (index, effect) in &effects {
            columns[*index].scalar_type = if matches!(effect, Effect::SetConfig | Effect::GetSetting) {
                ScalarType::Text
            } else {
                ScalarType::Bool
            };
        }
        if columns.iter().any(|column| column.scalar_type.has_object_names()) {
            bound = self.convert_object_names(bound)?;
        }
        let (relation, finishing) = self.finish_result(bound)?;
        let as_of = self.bind_timestamp(as_of, "AS OF")?;
        Ok((Plan::Select(SelectPlan { relation, finishing, as_of, effects }), Some(columns)))
    }

    /// Returns the plan of the outermost `query`, and the sort and the limit that are applied to its rows.
    fn finish_result(&mut self, mut query: BoundQuery) -> SqlResult<(RelationExpr, Finishing)> {
        // With the limit in the plan, the optimizer evaluates such a select list only for the rows that remain.
        if query.limit.is_some() && query.has_fallible_outputs() {
            let (node, columns) = self.finish_query(query);
            query = BoundQuery::new(node, columns);
        }
        let BoundQuery { mut node, columns, order, limit, offset } = query;
        let mut order = self.derive_result_order(&mut node, &order, limit.is_some());
        let mut ids = list_ids(&columns);
        convert_to_positions(&mut order, &mut ids);
        Ok((
            self.finish_plan(node, &ids)?,
            Finishing { order, limit, offset, ..Finishing::new_identity(columns.len()) },
        ))
    }

    /// Pairs the object identifier in each `regclass` or similar result column with the name of the object.
    fn convert_object_names(&mut self, mut bound: BoundQuery) -> SqlResult<BoundQuery> {
        let (names, frame) = self.bind_in_frame(Frame::new(Scope::default(), Clause::new("SELECT")), |binder| {
            let mut names = Vec::new();
            for column in bound.columns.iter_mut().filter(|column| column.scalar_type.has_object_names()) {
                let name = binder.pair_with_names(column.to_value())?;
                column.id = binder.allocate_column(true);
                names.push((column.id, name));
            }
            Ok(names)
        })?;
        Ok(BoundQuery { node: attach_steps(bound.node, frame.steps).map(names), ..bound })
    }

    /// Binds a time on the timeline: milliseconds since 1970, or a timestamp.
    fn bind_timestamp(&mut self, time: Option<&Expr>, clause: &'static str) -> SqlResult<Option<ScalarExpr>> {
        let convert = |binder: &mut Self, value: Typed| {
            let is_timestamp =
                matches!(value.scalar_type.without_modifier(), ScalarType::Timestamp | ScalarType::TimestampTz);
            binder.coerce_argument(value, if is_timestamp { ScalarType::MzTimestamp } else { ScalarType::Int8 }, clause)
        };
        // PostgreSQL's rules would give the parameter of `AS OF $1 - 1` the type `integer`, which is too narrow.
        if let Some(Expr::Binary { left, right, .. }) = time
            && let (Expr::Parameter(index), Expr::Number(_)) | (Expr::Number(_), Expr::Parameter(index)) =
                (&**left, &**right)
            && let parameter @ Typed { scalar_type: ScalarType::Unknown, .. } =
                self.bind_expression(&Expr::Parameter(*index))?
        {
            self.coerce_value(parameter, ScalarType::Int8, CastContext::Implicit)?;
        }
        time.map(|time| self.bind_constant(time, clause, convert)).transpose()
    }

    fn bind_text_option(&mut self, value: Option<&Expr>, option: &'static str) -> SqlResult<Option<ScalarExpr>> {
        let convert = |binder: &mut Self, value| binder.coerce_argument(value, ScalarType::Text, option);
        value.map(|value| self.bind_constant(value, option, convert)).transpose()
    }

    fn bind_subscribe(&mut self, subscribe: &Subscribe) -> SqlResult<Described> {
        let with_snapshot = subscribe.with_snapshot.unwrap_or(subscribe.resume_after.is_none());
        let needs_progress = subscribe.with_resume_token || subscribe.progress_interval_ms.is_some();
        let with_progress = subscribe.with_progress.unwrap_or(needs_progress);
        if subscribe.resume_after.is_some() && (with_snapshot || subscribe.as_of.is_some()) {
            return Err(SqlError::new(SqlState::SYNTAX_ERROR, "RESUME AFTER cannot be used with SNAPSHOT or AS OF"));
        }
        if needs_progress && !with_progress {
            let option = if subscribe.with_resume_token { "RESUME TOKEN" } else { "PROGRESS INTERVAL" };
            return Err(SqlError::new(
                SqlState::SYNTAX_ERROR,
                format!("{option} cannot be used with PROGRESS = false"),
            ));
        }
        let (node, mut relation_columns) = self.bind_relation(&subscribe.query)?;
        if let Some(key) = &subscribe.upsert_key {
            relation_columns = move_key_first(relation_columns, key)?;
        }
        let mut relation = self.finish_plan(node, &list_ids(&relation_columns))?;
        remove_temporal_tie_breakers(&mut relation);
        let relation = gate_maintained_subqueries(relation);
        let relation = self.substitute_role_names(relation);
        check_maintainable(&relation, "SUBSCRIBE")?;
        let mut columns = vec![Column::new("mz_timestamp", ScalarType::Int8)];
        columns.extend(with_progress.then(|| Column::new("mz_progressed", ScalarType::Bool)));
        columns.extend(subscribe.with_resume_token.then(|| Column::new("mz_resume_token", ScalarType::Text)));
        columns.push(match subscribe.upsert_key {
            Some(_) => Column::new("mz_state", ScalarType::Text),
            None => Column::new("mz_diff", ScalarType::Int8),
        });
        columns.extend(to_result_columns(&relation_columns));
        refuse_object_names(&columns, "SUBSCRIBE")?;
        let plan = SubscribePlan {
            relation,
            upsert_key_count: subscribe.upsert_key.as_ref().map(Vec::len),
            with_snapshot,
            with_progress,
            progress_interval_ms: subscribe.progress_interval_ms,
            with_resume_token: subscribe.with_resume_token,
            resume_after: self.bind_text_option(subscribe.resume_after.as_ref(), "RESUME AFTER")?,
            deployment: self.bind_text_option(subscribe.deployment.as_ref(), "DEPLOYMENT")?,
            as_of: self.bind_timestamp(subscribe.as_of.as_ref(), "AS OF")?,
            up_to: self.bind_timestamp(subscribe.up_to.as_ref(), "UP TO")?,
        };
        Ok((Plan::Subscribe(plan), Some(columns)))
    }

    fn bind_explain(&mut self, statement: &StatementKind, is_timestamp: bool) -> SqlResult<ExplainPlan> {
        let build_select = |relation: RelationExpr| SelectPlan {
            finishing: Finishing::new_identity(relation.get_arity()),
            relation,
            as_of: None,
            effects: Vec::new(),
        };
        let select = match self.bind_plan(statement)?.0 {
            Plan::Select(select) => select,
            Plan::Insert(InsertPlan { source: relation, .. })
            | Plan::Update(UpdatePlan { selection: relation, .. })
            | Plan::Delete(DeletePlan { selection: relation, .. }) => build_select(relation),
            Plan::Subscribe(subscribe) if !is_timestamp => return Ok(ExplainPlan::Dataflow(subscribe.relation)),
            Plan::Subscribe(SubscribePlan { resume_after: Some(_), .. }) => {
                return Err(SqlError::unsupported("EXPLAIN TIMESTAMP with RESUME AFTER"));
            }
            Plan::Subscribe(subscribe) => SelectPlan { as_of: subscribe.as_of, ..build_select(subscribe.relation) },
            _ => return Err(SqlError::unsupported("EXPLAIN of a statement other than a query, a write or SUBSCRIBE")),
        };
        Ok(if is_timestamp { ExplainPlan::Timestamp(select) } else { ExplainPlan::Query(select) })
    }

    fn bind_explain_view(&mut self, name: &ObjectName) -> SqlResult<ExplainPlan> {
        let item = self.resolve_typed_item(name, ItemType::MaterializedView)?;
        self.catalog.check_item_privilege(item, Privilege::Select)?;
        self.dependencies.insert(item.id);
        let plan = item.as_materialized_view().map_or_else(|| item.build_get(), |view| view.plan.clone());
        Ok(ExplainPlan::Dataflow(plan))
    }

    fn bind_prepare(&mut self, name: &str, declared: &[ScalarType], statement: &Arc<Statement>) -> SqlResult<Plan> {
        let hints: Vec<_> = declared.iter().map(|declared| Some(declared.without_modifier())).collect();
        super::bind(self.catalog.read_all(), self.context, statement, &hints)?;
        Ok(Plan::Prepare {
            name: name.to_owned(),
            statement: Arc::clone(statement),
            parameter_types: hints.into_iter().flatten().collect(),
        })
    }

    fn bind_show(&mut self, show: &Show) -> SqlResult<Described> {
        let quote = |text: &str| format!("'{}'", text.replace('\'', "''"));
        let text = match show {
            Show::Clusters => "SELECT name, replication_factor FROM tidemark.clusters ORDER BY name".to_owned(),
            Show::Schemas => "SELECT nspname::text AS name FROM pg_catalog.pg_namespace ORDER BY 1".to_owned(),
            Show::Roles => "SELECT rolname::text AS name FROM pg_catalog.pg_roles ORDER BY 1".to_owned(),
            Show::Items { item_type, schema } => {
                let schema = schema.as_deref().or_else(|| self.list_search_path().next()).unwrap_or_default();
                self.catalog.read_all().require_schema(schema)?;
                let columns = if *item_type == ItemType::MaterializedView { "name, cluster" } else { "name" };
                let schema = quote(schema);
                format!(
                    "SELECT {columns} FROM tidemark.objects WHERE schema = {schema} AND type = '{item_type}' ORDER BY name"
                )
            }
            Show::Columns(name) => format!(
                "SELECT attname::text AS name, NOT attnotnull AS nullable, format_type(atttypid, atttypmod) AS type \
                 FROM pg_catalog.pg_attribute WHERE attrelid = {} ORDER BY attnum",
                self.resolve_relation_oid(name)?
            ),
            Show::Create { item_type, name } => format!(
                "SELECT schema || '.' || name AS name, create_sql FROM tidemark.objects WHERE id = {}",
                self.resolve_typed_item(name, *item_type)?.id
            ),
        };
        let statement = parse(&text)?.pop().ok_or_else(|| SqlError::internal("SHOW expanded to no statement"))?;
        self.bind_plan(&statement.kind)
    }
}

/// Reorders `columns` so that the columns of `key` come first.
fn move_key_first(mut columns: Vec<ScopeColumn>, key: &[String]) -> SqlResult<Vec<ScopeColumn>> {
    let mut reordered: Vec<ScopeColumn> = Vec::new();
    for name in key {
        if reordered.iter().any(|column| column.name == *name) {
            return Err(SqlError::new(
                SqlState::DUPLICATE_COLUMN,
                format!("column \"{name}\" specified more than once"),
            ));
        }
        reordered.push(find_column(&columns, name)?.ok_or_else(|| build_undefined_column_error(name))?.clone());
        columns.retain(|column| column.name != *name);
    }
    reordered.extend(columns);
    Ok(reordered)
}
