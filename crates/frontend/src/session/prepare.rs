//! From SQL text to a plan for the session's catalog.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use parking_lot::Mutex;
use tidemark_catalog::Catalog;
use tidemark_repr::{Column, Row, ScalarType, SqlError, SqlResult, SqlState};
use tidemark_sql::BindContext;
use tidemark_sql::plan::SessionCommand;

use super::Session;
use super::result_columns::fits_description;
use crate::build_limit_error;
use crate::server::Frontend;
use crate::statement::{Action, Compiled, Parsed};
use crate::statement_cache::Script;
use crate::template::{Literals, ParameterHints, Template, is_cacheable_query};
use crate::threads::move_task;

/// The largest number of prepared statements of a session.
const MAX_STATEMENT_COUNT: usize = 10_000;
/// A new string of this size, such as a single lookup, compiles without a noticeable delay to the other sessions of its thread.
const MAX_SESSION_THREAD_SQL_BYTES: usize = 128;
/// The errors of a query that later DDL can remove.
const UNDEFINED_NAME_STATES: [SqlState; 3] =
    [SqlState::UNDEFINED_TABLE, SqlState::UNDEFINED_COLUMN, SqlState::INVALID_SCHEMA_NAME];

/// A statement with the plan that fixed its parameter and column types.
pub struct Prepared {
    /// `None` for an empty SQL string and for a cursor, which are never compiled again.
    pub parsed: Option<Arc<Parsed>>,
    pub compiled: Arc<Compiled>,
    /// The latest plan, once `compiled` has been found invalid.
    replacement: Mutex<Option<Arc<Compiled>>>,
    /// If `parsed` is a [`Template`], the types and values of the literals that its parameters replace.
    literals: Option<(ParameterHints, Row)>,
    /// Whether a later plan may have other result columns than `compiled`.
    pub(super) has_variable_columns: bool,
    /// Whether an execution was described with other columns than those of `compiled`.
    pub(super) has_replaced_description: AtomicBool,
}

impl Prepared {
    /// Pairs `parsed` with its first plan.
    pub fn new(parsed: Option<Arc<Parsed>>, compiled: Arc<Compiled>) -> Arc<Self> {
        Arc::new(Self {
            parsed,
            compiled,
            replacement: Mutex::default(),
            literals: None,
            has_variable_columns: false,
            has_replaced_description: AtomicBool::default(),
        })
    }

    /// Returns the types of the parameters that the client has written.
    pub fn get_parameter_types(&self) -> &[ScalarType] {
        if self.literals.is_some() { &[] } else { &self.compiled.parameter_types }
    }

    /// Returns the parameters of the plan of a template.
    pub fn get_literal_values(&self) -> Option<Row> {
        self.literals.as_ref().map(|(_, values)| values.clone())
    }

    /// Returns a copy for one execution, whose result columns the client does not know yet.
    pub fn with_variable_columns(&self) -> Self {
        Self {
            parsed: self.parsed.clone(),
            compiled: self.compiled.clone(),
            replacement: Mutex::new(self.get_replacement()),
            literals: self.literals.clone(),
            has_variable_columns: true,
            has_replaced_description: AtomicBool::default(),
        }
    }

    /// Returns the columns with which the rows of the latest plan are sent.
    pub fn get_latest_columns(&self) -> Option<Arc<[Column]>> {
        let replacement = self.get_replacement().filter(|_| self.has_variable_columns);
        replacement.as_ref().unwrap_or(&self.compiled).get_row_source().columns.clone()
    }

    /// Returns whether the columns are fixed, and `compiled` has other names or types.
    pub(super) fn differs_in_fixed_columns(&self, compiled: &Compiled) -> bool {
        !self.has_variable_columns && !list_column_types(compiled).eq(list_column_types(&self.compiled))
    }

    /// Returns the latest plan, if it is not the first.
    pub fn get_replacement(&self) -> Option<Arc<Compiled>> {
        self.replacement.lock().clone()
    }
}

/// The prepared statements of a session. The unnamed statement has the empty name.
#[derive(Default)]
pub struct PreparedStatements(tidemark_repr::hash::HashMap<String, Arc<Prepared>>);

impl PreparedStatements {
    /// Returns the statement `name`.
    pub fn get_statement(&self, name: &str) -> SqlResult<&Arc<Prepared>> {
        self.0.get(name).ok_or_else(|| {
            SqlError::new(SqlState::INVALID_SQL_STATEMENT_NAME, format!("prepared statement \"{name}\" does not exist"))
        })
    }

    /// Adds a statement. Only the unnamed one can be replaced.
    pub fn insert_statement(&mut self, name: &str, prepared: Arc<Prepared>) -> SqlResult<()> {
        if !name.is_empty() && self.0.contains_key(name) {
            let message = format!("prepared statement \"{name}\" already exists");
            return Err(SqlError::new(SqlState::DUPLICATE_PREPARED_STATEMENT, message));
        }
        if !name.is_empty() && self.0.len() >= MAX_STATEMENT_COUNT {
            return Err(build_limit_error(
                "the number of prepared statements",
                "the limit per session",
                MAX_STATEMENT_COUNT,
            ));
        }
        if !name.is_empty() {
            tidemark_repr::memory::MemoryPool::get_current().check_session_object(self.0.len())?;
        }
        self.0.insert(name.to_owned(), prepared);
        Ok(())
    }

    /// Removes the statement `name` if it exists.
    pub fn remove_statement(&mut self, name: &str) {
        self.0.remove(name);
    }

    /// Returns the statement `name`, if it exists.
    pub fn find_statement(&self, name: &str) -> Option<Arc<Prepared>> {
        self.0.get(name).cloned()
    }

    /// Undoes the changes to the statement `name` since [`Self::find_statement`] returned `prepared`.
    pub fn restore_statement(&mut self, name: String, prepared: Option<Arc<Prepared>>) {
        self.remove_statement(&name);
        self.0.extend(prepared.map(|prepared| (name, prepared)));
    }

    /// Removes all named statements.
    pub fn remove_named(&mut self) {
        self.0.retain(|name, _| name.is_empty());
    }
}

impl Frontend {
    /// Returns the statements of `text`. If they are new and long, the calling task first leaves its session thread.
    pub(super) async fn load_script(&self, text: &str) -> SqlResult<Script> {
        if let Some(script) = self.statements.find_script(text) {
            return Ok(script);
        }
        if text.len() > MAX_SESSION_THREAD_SQL_BYTES {
            move_task(&self.foreground).await;
        }
        self.statements.parse_script(text)
    }

    /// Returns the statements of the template of `text`, if it has one that parses, with that template.
    pub(super) async fn load_template<'a>(&self, text: &'a str) -> Option<(Script, Template<'a>)> {
        let template = Template::extract(text)?;
        let script = self.load_script(&template.text).await.ok()?;
        (script.len() == template.statements.len()).then_some((script, template))
    }

    /// Returns the template of a `Parse` message with its literals. A named statement is compiled once, and needs none.
    pub(super) async fn load_unnamed_template<'a>(
        &self,
        name: &str,
        text: &'a str,
        parameter_hints: &[Option<ScalarType>],
    ) -> Option<(Arc<Parsed>, Literals<'a>)> {
        if !name.is_empty() || !parameter_hints.is_empty() || !is_cacheable_query(text) {
            return None;
        }
        let (script, template) = self.load_template(text).await?;
        let [parsed] = &*script else { return None };
        Some((parsed.clone(), template.statements.into_iter().next()?))
    }
}

impl Session {
    pub(super) fn check_statement_size(&self, text: &str) -> SqlResult<()> {
        let max_statement_bytes = self.frontend.config.max_statement_bytes;
        if text.len() > max_statement_bytes {
            let subject = format!("SQL string of {} bytes", text.len());
            return Err(build_limit_error(&subject, "max_statement_bytes", max_statement_bytes));
        }
        Ok(())
    }

    /// Compiles `parsed`. A name is undefined only if it still is at the query's `AS OF` time, because a client that checks
    /// an unknown outcome takes that error as proof that its DDL has not committed.
    pub(super) async fn prepare_statement(
        &mut self,
        parsed: &Arc<Parsed>,
        parameter_hints: &[Option<ScalarType>],
    ) -> SqlResult<Arc<Prepared>> {
        let (mut has_waited, mut has_waited_for_sources) = (false, false);
        loop {
            let result = self.prepare_for_current_catalog(parsed, parameter_hints).await;
            if !has_waited_for_sources && self.is_before_recency_wait() {
                has_waited_for_sources = true;
                if Box::pin(self.wait_for_upstream_columns(parsed, result.as_deref())).await? {
                    continue;
                }
            }
            match result {
                Err(error) if UNDEFINED_NAME_STATES.contains(&error.state) && !has_waited => {
                    Box::pin(self.wait_for_future_as_of(parsed, error)).await?
                }
                result => return result,
            }
            has_waited = true;
        }
    }

    /// Waits until the `AS OF` time of `parsed` is published. Fails with `error`, which is about an undefined name, if that
    /// time is not in the future, and with 55000 if the name cannot be resolved at that time.
    async fn wait_for_future_as_of(&mut self, parsed: &Parsed, error: SqlError) -> SqlResult<()> {
        let Some(query) = parsed.extract_as_of_query() else { return Err(error) };
        let (read_timestamp, catalog) = self.ask_oracle().await.map(|answer| (answer.timestamp, answer.catalog))?;
        let compiled = self.run_computation(|session| query.compile(&catalog, &session.settings.bind_context, &[]));
        let Ok(compiled) = compiled.await? else { return Err(error) };
        let build_unknown_error = |hint| {
            let message = format!("{} now, and cannot be looked up at the AS OF time", error.message);
            SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message).with_hint(hint)
        };
        if !compiled.parameter_types.is_empty() {
            return Err(build_unknown_error("Correct the name, or write the time as a literal."));
        }
        let as_of = self.evaluate_timestamp(compiled.as_select()?.as_of.as_ref(), &Row::default(), "AS OF").await?;
        let snapshot_timestamp = self.transaction.snapshot.as_ref().map(|snapshot| snapshot.timestamp);
        match as_of.filter(|as_of| *as_of > snapshot_timestamp.unwrap_or(read_timestamp)) {
            Some(_) if snapshot_timestamp.is_some() => {
                Err(build_unknown_error("Correct the name, or end the transaction first."))
            }
            Some(as_of) => self.wait_until_published(as_of).await,
            None => Err(error),
        }
    }

    /// Compiles `parsed` for a catalog that includes all DDL acknowledged before the message arrived.
    async fn prepare_for_current_catalog(
        &mut self,
        parsed: &Arc<Parsed>,
        parameter_hints: &[Option<ScalarType>],
    ) -> SqlResult<Arc<Prepared>> {
        self.check_transaction_usable(parsed.as_session_command())?;
        let mut result = match self.find_catalog().cloned() {
            Some(catalog) => self.compile_statement(parsed, &catalog, parameter_hints).await?,
            None => {
                // Almost always this is the current catalog, and the plan is reused below.
                let metadata = self.frontend.node.control.get_metadata();
                let is_published = metadata.version <= self.frontend.node.control.get_published().metadata_version;
                match self.compile_statement(parsed, &metadata.catalog, parameter_hints).await? {
                    Ok(compiled) if compiled.is_constant() => Ok(compiled),
                    // This plan fixes no types, and is resolved again when the statement starts.
                    Ok(compiled) if is_published && matches!(compiled.action, Action::CopyFrom(_)) => Ok(compiled),
                    _ => {
                        let catalog = self.ask_oracle().await?.catalog;
                        self.compile_statement(parsed, &catalog, parameter_hints).await?
                    }
                }
            }
        };
        // `AS OF` can name what no longer exists.
        if result.is_err()
            && let Some(earlier) = Box::pin(self.find_as_of_catalog(parsed)).await?
        {
            let compile = |session: &Self| parsed.compile(&earlier, &session.settings.bind_context, parameter_hints);
            result = self.run_computation(|session| compile(session)).await?.or(result);
        }
        if result.is_err() && parsed.has_resume_token() {
            result = Box::pin(self.compile_former_subscription(parsed, parameter_hints)).await?.map_or(result, Ok);
        }
        Ok(Prepared::new(Some(parsed.clone()), result?))
    }

    /// Returns the plan or the error of `parsed`. The outer error is an interruption.
    async fn compile_statement(
        &mut self,
        parsed: &Arc<Parsed>,
        catalog: &Arc<Catalog>,
        parameter_hints: &[Option<ScalarType>],
    ) -> SqlResult<SqlResult<Arc<Compiled>>> {
        self.run_computation(|session| {
            session.compile_or_record_failure(parsed, catalog, &session.settings.bind_context, parameter_hints)
        })
        .await
    }

    fn compile_or_record_failure(
        &self,
        parsed: &Arc<Parsed>,
        catalog: &Arc<Catalog>,
        context: &Arc<BindContext>,
        parameter_hints: &[Option<ScalarType>],
    ) -> SqlResult<Arc<Compiled>> {
        let result = parsed.compile(catalog, context, parameter_hints);
        result.inspect_err(|error| self.record_failed_statement(parsed, catalog, context, parameter_hints, error))
    }

    /// Prepares the template `parsed` for `literals`. Returns `None` if the original statement must run instead.
    pub(super) async fn prepare_template(
        &mut self,
        parsed: &Arc<Parsed>,
        literals: &Literals<'_>,
    ) -> SqlResult<Option<Arc<Prepared>>> {
        match self.prepare_for_current_catalog(parsed, &literals.list_types()).await {
            Ok(prepared) => Ok(self.attach_literals(parsed, prepared.compiled.clone(), literals)),
            Err(error) if error.state == SqlState::QUERY_CANCELED || self.connection.is_fatal() => Err(error),
            Err(_) => Ok(None),
        }
    }

    /// Pairs `compiled`, a plan of the template `parsed`, with `literals`, unless only the binder can convert one of them, or the
    /// wait for a source can still change its type.
    pub(super) fn attach_literals(
        &self,
        parsed: &Arc<Parsed>,
        compiled: Arc<Compiled>,
        literals: &Literals<'_>,
    ) -> Option<Arc<Prepared>> {
        if self.may_have_outdated_parameter_types(&compiled) {
            return None;
        }
        let values = literals.pack_parameters(&compiled.parameter_types, self.settings.bind_context.time_zone)?;
        let literals = Some((literals.list_types(), values));
        Some(Arc::new(Prepared {
            parsed: Some(parsed.clone()),
            compiled,
            replacement: Mutex::default(),
            literals,
            has_variable_columns: false,
            has_replaced_description: AtomicBool::default(),
        }))
    }

    /// Returns the plan of `prepared` for `catalog`, or `None` if its own plan is still valid.
    pub(super) fn recompile_statement(
        &self,
        prepared: &Prepared,
        catalog: &Arc<Catalog>,
    ) -> SqlResult<Option<Arc<Compiled>>> {
        let original = &prepared.compiled;
        let Some(parsed) = &prepared.parsed else { return Ok(None) };
        let mut replacement = prepared.replacement.lock();
        let latest = replacement.as_ref().unwrap_or(original);
        let context = &*latest.derive_context(original, catalog, &self.settings.bind_context);
        if latest.is_valid(catalog, context) {
            return Ok(replacement.clone());
        }
        // A literal takes its type from the column that it is compared with, whereas a parameter keeps its first type.
        let hints = match &prepared.literals {
            Some((hints, _)) => hints.clone(),
            None => original.parameter_types.iter().copied().map(Some).collect(),
        };
        let compiled = self
            .connection
            .run_interruptibly(|| self.compile_or_record_failure(parsed, catalog, context, &hints))??;
        let is_past_catalog = !std::ptr::eq(catalog.get_current(), &**catalog);
        if prepared.differs_in_fixed_columns(&compiled) && !(is_past_catalog && fits_description(&compiled, original)) {
            return Err(build_changed_plan_error("result type"));
        }
        if prepared.literals.is_some() && compiled.parameter_types != original.parameter_types {
            return Err(build_changed_plan_error("the type of a literal"));
        }
        // The plan of DDL can depend on the time or on a random salt.
        *replacement = Some(compiled.clone()).filter(|compiled| !matches!(compiled.action, Action::Ddl(_)));
        Ok(Some(compiled))
    }

    /// Returns the plan of `prepared` for `catalog`.
    pub(super) fn resolve_plan(&self, prepared: &Prepared, catalog: &Arc<Catalog>) -> SqlResult<Arc<Compiled>> {
        Ok(self.recompile_statement(prepared, catalog)?.unwrap_or_else(|| prepared.compiled.clone()))
    }

    /// Returns the columns that `compiled` returns if it runs now.
    pub(super) fn find_result_columns(&self, compiled: &Compiled) -> Option<Arc<[Column]>> {
        match &compiled.action {
            Action::Session(SessionCommand::Fetch { name, is_move: false, .. }) => {
                self.portals.get_portal(name).ok()?.get_columns()
            }
            Action::Execute { name, .. } => self.statements.get_statement(name).ok()?.compiled.columns.clone(),
            _ => compiled.columns.clone(),
        }
    }
}

pub(super) fn build_changed_plan_error(subject: &str) -> SqlError {
    SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, format!("cached plan must not change {subject}"))
        .with_hint("Prepare the statement again.")
}

fn list_column_types(compiled: &Compiled) -> impl Iterator<Item = (&str, ScalarType)> {
    let columns = compiled.get_row_source().columns.as_deref().unwrap_or_default();
    columns.iter().map(|column| (column.name.as_str(), column.scalar_type))
}
