//! From SQL text to a plan for the session's catalog.

use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_catalog::Catalog;
use tidemark_repr::{Column, ScalarType, SqlError, SqlResult, SqlState};
use tidemark_sql::plan::SessionCommand;

use super::Session;
use crate::build_limit_error;
use crate::statement::{Action, Compiled, Parsed};

/// The largest number of prepared statements of a session.
const MAX_STATEMENT_COUNT: usize = 10_000;

/// A statement with the plan that fixed its parameter and column types.
pub struct Prepared {
    /// `None` for an empty SQL string and for a cursor, which are never compiled again.
    pub parsed: Option<Arc<Parsed>>,
    pub compiled: Arc<Compiled>,
    /// The latest plan, once `compiled` has been found invalid.
    replacement: Mutex<Option<Arc<Compiled>>>,
}

impl Prepared {
    /// Pairs `parsed` with its first plan.
    pub fn new(parsed: Option<Arc<Parsed>>, compiled: Arc<Compiled>) -> Arc<Self> {
        Arc::new(Self { parsed, compiled, replacement: Mutex::default() })
    }

    /// Returns the latest plan, if it is not the first.
    pub fn get_replacement(&self) -> Option<Arc<Compiled>> {
        self.replacement.lock().clone()
    }
}

/// The prepared statements of a session. The unnamed statement has the empty name.
#[derive(Default)]
pub struct PreparedStatements(foldhash::HashMap<String, Arc<Prepared>>);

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
        self.0.insert(name.to_owned(), prepared);
        Ok(())
    }

    /// Removes the statement `name` if it exists.
    pub fn remove_statement(&mut self, name: &str) {
        self.0.remove(name);
    }

    /// Removes all named statements.
    pub fn remove_named(&mut self) {
        self.0.retain(|name, _| name.is_empty());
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

    /// Compiles `parsed` for a catalog that includes all DDL acknowledged before the message arrived.
    pub(super) async fn prepare_statement(
        &mut self,
        parsed: &Arc<Parsed>,
        parameter_hints: &[Option<ScalarType>],
    ) -> SqlResult<Arc<Prepared>> {
        self.check_transaction_usable(parsed.as_session_command())?;
        let context = self.settings.bind_context.clone();
        let compiled = match self.find_catalog() {
            Some(catalog) => parsed.compile(catalog, &context, parameter_hints)?,
            None => {
                // Almost always this is the current catalog, and the plan is reused below.
                let metadata = self.frontend.node.control.get_metadata();
                let is_published = metadata.version <= self.frontend.node.control.get_published().metadata_version;
                match parsed.compile(&metadata.catalog, &context, parameter_hints) {
                    Ok(compiled) if compiled.is_constant() => compiled,
                    // This plan fixes no types, and is resolved again when the input has arrived.
                    Ok(compiled) if is_published && matches!(compiled.action, Action::CopyFrom(_)) => compiled,
                    _ => parsed.compile(&self.ask_oracle().await?.catalog, &context, parameter_hints)?,
                }
            }
        };
        Ok(Prepared::new(Some(parsed.clone()), compiled))
    }

    /// Returns the plan of `prepared` for `catalog`, or `None` if its own plan is still valid.
    pub(super) fn recompile_statement(
        &self,
        prepared: &Prepared,
        catalog: &Arc<Catalog>,
    ) -> SqlResult<Option<Arc<Compiled>>> {
        let (original, context) = (&prepared.compiled, &self.settings.bind_context);
        let Some(parsed) = &prepared.parsed else { return Ok(None) };
        let mut replacement = prepared.replacement.lock();
        if replacement.as_ref().unwrap_or(original).is_valid(catalog, context) {
            return Ok(replacement.clone());
        }
        let hints: smallvec::SmallVec<[_; 8]> = original.parameter_types.iter().copied().map(Some).collect();
        let compiled = parsed.compile(catalog, context, &hints)?;
        if !list_column_types(&compiled).eq(list_column_types(original)) {
            let error = SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, "cached plan must not change result type");
            return Err(error.with_hint("Prepare the statement again."));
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
                self.portals.get_portal(name).ok()?.prepared.compiled.columns.clone()
            }
            Action::Execute { name, .. } => self.statements.get_statement(name).ok()?.compiled.columns.clone(),
            _ => compiled.columns.clone(),
        }
    }
}

fn list_column_types(compiled: &Compiled) -> impl Iterator<Item = (&str, ScalarType)> {
    let columns = compiled.get_row_source().columns.as_deref().unwrap_or_default();
    columns.iter().map(|column| (column.name.as_str(), column.scalar_type))
}
