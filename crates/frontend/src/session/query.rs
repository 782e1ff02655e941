//! Queries and the start of subscriptions.

use std::collections::VecDeque;
use std::pin::pin;

use tidemark_catalog::Catalog;
use tidemark_catalog::metadata::Termination;
use tidemark_expr::{Context, ContextValue, ScalarExpr};
use tidemark_protocol::sessions::{Signal, SignalAuthority};
use tidemark_query::{PreparedQuery, StatementContext, Transaction, WaitReport};
use tidemark_repr::memory::MemoryReservation;
use tidemark_repr::{Datum, Row, RowRef, SqlError, SqlResult, SqlState};
use tidemark_sql::plan::{Effect, SubscribePlan};

use super::Session;
use super::aligned_reads::wait_for_aligned_time;
use super::computation::try_polls;
use super::context::{SessionContext, borrow_context};
use super::leading_reads::LeadingResults;
use super::parked_reads::narrow_holds;
use super::portal::RowSource;
use super::prepare::Prepared;
use super::snapshot::{StatementSnapshot, TimestampRequest};
use super::sources::SourceInputs;
use crate::introspection::build_runtime_rows;
use crate::protocol::CommandTag;
use crate::security::access::ReadAccess;
use crate::server::Frontend;
use crate::settings::DEFINITIONS;
use crate::statement::{Action, Compiled, Select};
use crate::subscribe::{
    ResumeToken, SubscribedQuery, Subscription, SubscriptionRequest, check_archived_views, check_position,
    check_resume_time, find_upgrade_after, wait_until_in_lineage,
};
use crate::threads::{MAX_SESSION_THREAD_WORK_BYTES, move_task};

/// Estimates the size of a result from its row count.
const TYPICAL_ROW_BYTES: usize = 64;

/// The rows of the system relations that a statement reads, by name.
pub type SystemRows = Vec<(String, Vec<Row>)>;

/// One query of a batch.
#[derive(Clone, Copy)]
pub struct QueryRequest<'a> {
    pub compiled: &'a Compiled,
    pub parameters: &'a Row,
}

/// What the queries of a batch belong to.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ReadScope {
    /// The transaction, which may write later.
    Transaction,
    /// The transaction, which has no further statement.
    FinalStatements,
    /// An `AS OF` time, at which the transaction's writes do not exist.
    Historical,
}

impl Session {
    /// Runs queries concurrently and returns their results in order, up to the first error.
    /// An interruption is the error of the first query without a result.
    pub(super) async fn run_queries<'a>(
        &mut self,
        requests: impl Iterator<Item = QueryRequest<'a>> + Clone,
        snapshot: &StatementSnapshot,
        system_rows: &[(String, Vec<Row>)],
        scope: ReadScope,
        max_buffered_bytes: usize,
    ) -> Vec<SqlResult<Vec<Row>>> {
        for request in requests.clone().filter(|_| scope != ReadScope::Historical) {
            if let Err(error) = self.require_current_sources(request.compiled, snapshot.timestamp).await {
                return requests.map(|_| Err(error.clone())).collect();
            }
        }
        // Reads need to be recorded only if a write can depend on them.
        if scope == ReadScope::Transaction && self.transaction.snapshot.is_some() {
            self.ensure_work();
        }
        if scope != ReadScope::Historical {
            requests.clone().for_each(|request| self.transaction.record_names(&request.compiled.read_set));
        }
        let memory_limit_bytes = self.choose_memory_limit(requests.clone(), scope, max_buffered_bytes);
        let unrecorded_work = Transaction::new(true);
        let work =
            self.transaction.work.as_deref().filter(|_| scope != ReadScope::Historical).unwrap_or(&unrecorded_work);
        let (values, report) = (borrow_context!(self, snapshot.timestamp), WaitReport::default());
        let queries: smallvec::SmallVec<[_; 1]> = requests
            .map(|request| {
                let query = &request.compiled.as_select()?.query;
                if !query.get_collections().is_empty() {
                    self.transaction.has_read |= scope != ReadScope::Historical;
                }
                Ok((query, &**request.parameters))
            })
            .collect();
        let context = build_statement_context(&self.frontend, snapshot, &[], &values, system_rows, &report);
        let context = StatementContext { memory_limit_bytes, ..context };
        let source = &self.prefetch.wrap_source(&self.frontend.source);
        let is_last_use = scope == ReadScope::FinalStatements && self.transaction.work.is_none();
        let inputs = queries.iter().flatten().flat_map(|(query, _)| query.get_collections()).copied();
        let alignment = wait_for_aligned_time(&self.frontend.node.control, inputs.clone(), snapshot.timestamp);
        let is_movable = self.transaction.is_snapshot_movable && scope != ReadScope::Historical;
        let holds = narrow_holds(&self.frontend, self.transaction.snapshot.as_mut(), &mut self.timeline, inputs);
        let mut leading = LeadingResults::default();
        let execution = async {
            let early_failure = leading.wait_for_failure(&self.frontend, work, &queries, snapshot, &context);
            let attempts = async {
                loop {
                    let results = try_polls(pin!(work.execute_queries(&queries, &context, source))).await;
                    match results {
                        Some(results) => return results,
                        None => move_task(&self.frontend.foreground).await,
                    }
                }
            };
            tokio::select! {
                biased;
                results = attempts => results,
                results = early_failure, if queries.len() > 1 => results,
                never = holds, if is_last_use => match never {},
                timestamp = alignment, if is_movable => {
                    self.transaction.aligned_timestamp = Some(timestamp);
                    vec![Err(SqlError::internal("the statement must run again at an aligned timestamp"))]
                }
            }
        };
        let outcome = self.connection.wait_for(pin!(execution)).await;
        let results = outcome
            .unwrap_or_else(|error| leading.results.into_iter().chain([Err(add_wait_cause(error, &report))]).collect());
        let row_count: usize = results.iter().flatten().map(Vec::len).sum();
        if row_count * TYPICAL_ROW_BYTES > MAX_SESSION_THREAD_WORK_BYTES {
            move_task(&self.frontend.background).await;
        }
        results
    }

    /// Starts the query or the subscription of `prepared`, which may be inside `COPY TO` or `DECLARE`.
    pub(super) async fn open_rows(&mut self, prepared: &Prepared, parameters: &Row) -> SqlResult<RowSource> {
        let mut source = self.open_rows_without_effects(prepared, parameters).await?;
        self.apply_pending_effects(&mut source).await.map(|()| source)
    }

    /// Calls the functions with side effects whose arguments are in the rows of `source`.
    pub(super) async fn apply_pending_effects(&mut self, source: &mut RowSource) -> SqlResult<()> {
        let effects = std::mem::take(&mut source.pending_effects);
        let mut terminations = Vec::new();
        for row in source.rows.iter_mut().take_while(|_| !effects.is_empty()) {
            for (column, effect) in &effects {
                *row = Box::pin(self.apply_effect(effect, row, *column, &mut terminations)).await?;
            }
        }
        if !terminations.is_empty() {
            Box::pin(self.publish_terminations(&terminations)).await?;
        }
        Ok(())
    }

    /// Like [`Self::open_rows`], for a caller that applies the pending effects before it uses a row.
    pub(super) async fn open_rows_without_effects(
        &mut self,
        prepared: &Prepared,
        parameters: &Row,
    ) -> SqlResult<RowSource> {
        let source = prepared.compiled.get_row_source();
        let mut rows = RowSource::new(None, VecDeque::new(), CommandTag::Counted("SELECT"));
        match &source.action {
            Action::Subscribe(plan) => {
                rows.subscription = Some(self.start_subscription(prepared, plan, parameters).await?)
            }
            _ => {
                let mut retries = self.count_snapshot_retries();
                rows = loop {
                    let result = self.run_select(prepared, source.as_select()?, parameters).await;
                    if !self.discard_lost_snapshot(&mut retries, result.as_ref().err()) {
                        break result?;
                    }
                };
            }
        }
        rows.columns = prepared.get_latest_columns().unwrap_or_default();
        Ok(rows)
    }

    async fn run_select(&mut self, prepared: &Prepared, select: &Select, parameters: &Row) -> SqlResult<RowSource> {
        let (mut snapshot, _hold, scope) =
            match self.evaluate_timestamp(select.as_of.as_ref(), parameters, "AS OF").await? {
                Some(as_of) => {
                    let (snapshot, hold) = self.select_historical_snapshot(prepared, Some(as_of), None).await?;
                    (snapshot, Some(hold), ReadScope::Historical)
                }
                None => {
                    let compiled = prepared.compiled.get_row_source();
                    self.send_prefetch(std::iter::once(QueryRequest { compiled, parameters }), false);
                    (self.select_statement_snapshot(prepared).await?, None, ReadScope::Transaction)
                }
            };
        let mut compiled = self.run_computation(|session| session.resolve_plan(prepared, &snapshot.catalog)).await??;
        if scope != ReadScope::Historical && self.is_newer_than_snapshot(&compiled, &snapshot) {
            move_task(&self.frontend.foreground).await;
            self.rebind_stale_query(prepared, compiled, prepared.has_variable_columns, &mut snapshot)?;
            compiled = self.resolve_plan(prepared, &snapshot.catalog)?;
        }
        let compiled = compiled.get_row_source();
        let select = compiled.as_select()?;
        let _history_hold = matches!(scope, ReadScope::Historical).then(|| {
            self.frontend.reads.hold_history(select.query.get_collections().iter().copied(), snapshot.timestamp)
        });
        let system_rows = self.load_system_rows(&select.query, &snapshot.catalog).await?;
        // The client may fetch only the first rows. Starting a scan of an old time twice costs more than that saves.
        let divisor = if scope == ReadScope::Historical { 1 } else { 16 };
        let (request, max_buffered_bytes) =
            (QueryRequest { compiled, parameters }, self.frontend.config.max_buffered_result_bytes / divisor);
        let results =
            self.run_queries(std::iter::once(request), &snapshot, &system_rows, scope, max_buffered_bytes).await;
        let result = results.into_iter().next().ok_or_else(|| SqlError::internal("a query has no result"))?;
        if result.as_ref().is_err_and(|error| self.needs_stream(error, compiled, scope)) {
            return Box::pin(self.open_stream(request, &snapshot, &system_rows, scope)).await;
        }
        let rows = result.map_err(|error| self.redact_error(error, compiled, &snapshot.catalog))?;
        let (memory, pending_effects) = (MemoryReservation::reserve_rows(&rows)?, select.effects.clone());
        Ok(RowSource { memory, pending_effects, ..RowSource::new(None, rows, CommandTag::Counted("SELECT")) })
    }

    /// Returns the transaction's snapshot for the query of `prepared`, whose first plan may not have needed a timestamp.
    async fn select_statement_snapshot(&mut self, prepared: &Prepared) -> SqlResult<StatementSnapshot> {
        let snapshot = self.select_read_snapshot(std::iter::once(prepared.compiled.get_row_source()), false).await?;
        if self.transaction.snapshot.is_some() {
            return Ok(snapshot);
        }
        let compiled = self.run_computation(|session| session.resolve_plan(prepared, &snapshot.catalog)).await??;
        match compiled.get_row_source() {
            source if source.needs_snapshot() => self.select_read_snapshot(std::iter::once(source), false).await,
            _ => Ok(snapshot),
        }
    }

    /// Selects the time of a statement that reads outside the transaction's snapshot.
    async fn select_historical_snapshot(
        &mut self,
        prepared: &Prepared,
        as_of: Option<tidemark_repr::Timestamp>,
        up_to: Option<tidemark_repr::Timestamp>,
    ) -> SqlResult<(StatementSnapshot, tidemark_timeline::SnapshotHold)> {
        self.check_no_pending_ddl()?;
        // The wait for a future `as_of` comes first, so that names resolve in a catalog of at least that time.
        let current = self.select_snapshot(&TimestampRequest { as_of, ..TimestampRequest::STRICT }).await?;
        let catalog = self.select_historical_catalog(prepared, &current.catalog, current.timestamp, up_to)?;
        let compiled = self.resolve_plan(prepared, &catalog)?;
        self.check_readable(&current, &compiled.list_collections())?;
        // A subscription can run in a later catalog, in which a view has other inputs than at its start.
        let earlier = self.frontend.rewound_catalogs.rewind_catalog(&current.catalog, current.timestamp);
        let relations = &compiled.get_row_source().dependencies;
        SourceInputs::new_at(earlier.as_ref().unwrap_or(&current.catalog), relations, current.timestamp)
            .check_loaded_at(&current.catalog, current.timestamp)?;
        Ok((StatementSnapshot { timestamp: current.timestamp, catalog }, current.hold))
    }

    /// Evaluates the `expression` of `RESUME AFTER`. Fails with 72000 if the token belongs to another history.
    async fn evaluate_resume_token(&mut self, expression: &ScalarExpr, parameters: &Row) -> SqlResult<ResumeToken> {
        let value = self.evaluate_constant(expression, parameters)?;
        let Some(text) = value.get_datum(0).as_text() else {
            return Err(SqlError::new(SqlState::NULL_VALUE_NOT_ALLOWED, "RESUME AFTER must not be null"));
        };
        let token: ResumeToken = text.parse()?;
        // The tokens of this history have published times, so the refusal of a future one needs no wait.
        let timestamp = self.ask_oracle().await?.timestamp.min(token.as_of);
        let lineage = self.frontend.node.control.watch_lineage();
        self.connection.wait_for(wait_until_in_lineage(&lineage, timestamp)).await?;
        token.check_lineage(&lineage.borrow()).map(|()| token)
    }

    async fn start_subscription(
        &mut self,
        prepared: &Prepared,
        plan: &SubscribePlan,
        parameters: &Row,
    ) -> SqlResult<Box<Subscription>> {
        let as_of = match &plan.resume_after {
            Some(token) => Some(self.evaluate_resume_token(token, parameters).await?.as_of),
            None => self.evaluate_timestamp(plan.as_of.as_ref(), parameters, "AS OF").await?,
        };
        let up_to = self.evaluate_timestamp(plan.up_to.as_ref(), parameters, "UP TO").await?;
        // This check precedes the wait for `as_of`, which another deployment's timestamp can make long.
        let deployment = plan.deployment.as_ref().map(|name| self.evaluate_constant(name, parameters)).transpose()?;
        let deployment = deployment.as_ref().and_then(|row| row.get_datum(0).as_text());
        let current_catalog = self.ask_oracle().await?.catalog;
        check_position(plan, deployment, self.frontend.node.deployment_identity, &current_catalog)?;
        let (StatementSnapshot { timestamp, catalog }, hold) =
            self.select_historical_snapshot(prepared, as_of, up_to).await?;
        let read_timestamp = self.ask_oracle().await?.timestamp;
        // A subscription can outlive any snapshot hold that is reasonable.
        self.timeline.discard_oracle_answer();
        if let Some(up_to) = up_to.filter(|&up_to| up_to < timestamp) {
            let message = format!("UP TO {up_to} is earlier than the start of the subscription at {timestamp}");
            return Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message));
        }
        let compiled = self.resolve_plan(prepared, &catalog)?;
        let Action::Subscribe(plan) = &compiled.get_row_source().action else {
            return Err(SqlError::internal("SUBSCRIBE was compiled to another statement"));
        };
        let lineage = self.frontend.node.control.watch_lineage();
        let upgraded_at = as_of.and_then(|_| find_upgrade_after(timestamp, &lineage.borrow(), &catalog));
        if as_of.is_some() && !plan.with_snapshot {
            let is_table_projection = compiled.get_row_source().is_table_projection;
            check_resume_time(plan, is_table_projection, timestamp, &lineage.borrow(), &catalog)?;
        }
        if let Some(upgraded_at) = upgraded_at {
            check_archived_views(&plan.relation, timestamp, up_to, upgraded_at, &catalog)?;
        }
        move_task(&self.frontend.background).await;
        let (parameters, context) = (&parameters.unpack(), Box::new(self.capture_context(timestamp)));
        let bind_context = &self.settings.bind_context;
        let query = prepared.parsed.as_ref().map(|parsed| {
            SubscribedQuery::new(parsed, bind_context, &compiled, &catalog, up_to).with_first_plan(&prepared.compiled)
        });
        let access =
            ReadAccess::new(&self.frontend.node.control, &catalog, &bind_context.user, &compiled.read_set, query);
        let request =
            SubscriptionRequest { plan, catalog, access, as_of: hold, up_to, read_timestamp, parameters, context };
        let mut subscription =
            Box::new(self.connection.run_interruptibly(|| Subscription::start(&self.frontend, request))??);
        if let Some(up_to) = up_to.filter(|up_to| upgraded_at.is_some() && *up_to > timestamp) {
            self.connection.wait_for(Box::pin(subscription.check_archives(&self.frontend, timestamp..up_to))).await??;
        }
        Ok(subscription)
    }

    /// Returns the rows of the system relations that `query` reads.
    pub(super) async fn load_system_rows(&mut self, query: &PreparedQuery, catalog: &Catalog) -> SqlResult<SystemRows> {
        let mut system_rows = Vec::new();
        let listed_catalog = self.transaction.listed_catalog.clone();
        for plan_name in query.get_system_relations() {
            let (name, catalog) = match plan_name.strip_suffix(tidemark_sql::LOOKUP_SUFFIX) {
                Some(name) => (name, catalog),
                None => (plan_name.as_str(), listed_catalog.as_deref().unwrap_or(catalog)),
            };
            let rows = match tidemark_sql::build_system_rows(catalog, name, &self.settings.bind_context.user.name) {
                Some(rows) => rows,
                None if name == "pg_catalog.pg_cursors" => self.portals.build_cursor_rows(),
                None => {
                    let context = borrow_context!(self, 0);
                    let settings =
                        DEFINITIONS.iter().map(|definition| Ok((definition, context.get_setting(definition.name)?)));
                    let settings = settings.collect::<SqlResult<Vec<_>>>()?;
                    let rows = build_runtime_rows(
                        &self.frontend,
                        name,
                        catalog.get_current(),
                        &self.settings.bind_context.user,
                        &settings,
                    );
                    self.connection.wait_for(Box::pin(rows)).await??
                }
            };
            system_rows.push((plan_name.clone(), rows));
        }
        Ok(system_rows)
    }

    /// Calls the function whose arguments are in `column`, and returns `row` with its result instead.
    async fn apply_effect(
        &mut self,
        effect: &Effect,
        row: &Row,
        column: usize,
        terminations: &mut Vec<Termination>,
    ) -> SqlResult<Row> {
        let mut datums = row.unpack();
        let arguments = datums[column].as_array().map(RowRef::unpack).unwrap_or_default();
        let signal = match (effect, &arguments[..]) {
            (Effect::SetConfig, &[Datum::Text(name), value, is_local]) => {
                self.execute_set(name, value.as_text(), is_local.is_true()).await?;
                let text = borrow_context!(self, 0).get_setting(name)?;
                let mut datums = row.unpack();
                datums[column] = Datum::Text(&text);
                return Ok(Row::pack(datums));
            }
            (Effect::SetConfig, _) => {
                return Err(SqlError::new(SqlState::NULL_VALUE_NOT_ALLOWED, "set_config requires a parameter name"));
            }
            (Effect::GetSetting, _) => {
                let name = arguments[0].as_text().unwrap_or_default().to_owned();
                let value = match arguments.get(1).map_or(Some(false), Datum::as_bool) {
                    Some(missing_ok) => {
                        borrow_context!(self, 0).get_value(&ContextValue::Setting { name, missing_ok })?
                    }
                    None => Row::pack([Datum::Null]),
                };
                let mut datums = row.unpack();
                datums[column] = value.get_datum(0);
                return Ok(Row::pack(datums));
            }
            (Effect::CancelBackend, _) => Signal::Cancel,
            (Effect::TerminateBackend, _) => Signal::Terminate,
        };
        datums[column] = Datum::Null;
        if let Some(&Datum::Int(process_id)) = arguments.first() {
            let (user, catalog) =
                (&self.settings.bind_context.user, &self.frontend.node.control.get_metadata().catalog);
            let authority = if catalog.contains_role(user) && catalog.is_superuser(&user.name) {
                SignalAuthority::Superuser
            } else {
                catalog.check_role_exists(user)?;
                SignalAuthority::Role(user.without_session_user())
            };
            datums[column] = Datum::Bool(match signal {
                Signal::Terminate => {
                    Box::pin(self.terminate_session(process_id as i32, authority, terminations)).await?
                }
                _ => {
                    let delivery = self.frontend.sessions.send_signal(process_id as i32, signal, authority);
                    self.connection.wait_for(delivery).await??
                }
            });
        }
        Ok(Row::pack(datums))
    }
}

/// Returns the arguments of one execution.
pub fn build_statement_context<'a>(
    frontend: &Frontend,
    snapshot: &'a StatementSnapshot,
    parameters: &'a [Datum<'a>],
    values: &'a SessionContext<'a>,
    system_rows: &'a [(String, Vec<Row>)],
    wait_report: &'a WaitReport,
) -> StatementContext<'a> {
    StatementContext {
        catalog: &snapshot.catalog,
        timestamp: snapshot.timestamp,
        parameters,
        values,
        system_rows,
        memory_limit_bytes: frontend.config.max_result_bytes,
        wait_report,
    }
}

/// Adds to an `interruption` what the interrupted read was waiting for.
pub fn add_wait_cause(interruption: SqlError, report: &WaitReport) -> SqlError {
    match report.take_description() {
        Some(cause) if interruption.state == SqlState::QUERY_CANCELED => {
            SqlError::new(interruption.state, format!("{} while waiting for {cause}", interruption.message))
        }
        _ => interruption,
    }
}

/// Returns one row of one text column for each of `lines`.
pub fn build_text_rows<'a>(lines: impl IntoIterator<Item = &'a str>) -> Vec<Row> {
    lines.into_iter().map(|line| Row::pack([Datum::Text(line)])).collect()
}
