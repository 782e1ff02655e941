//! The values that expressions read from their session.

use std::borrow::Cow;
use std::sync::atomic::{AtomicBool, Ordering};

use tidemark_expr::clock::uses_mz_now;
use tidemark_expr::{Context, ContextValue, ScalarExpr};
use tidemark_repr::{Arena, Datum, Row, ScalarType, SqlError, SqlResult, SqlState, TimeZone, Timestamp, parse_text};
use tidemark_runtime::DeploymentIdentity;

use super::Session;
use crate::settings::{Values, format_boolean};

/// The session as one statement sees it.
#[derive(Clone, Copy)]
pub struct SessionContext<'a> {
    pub settings: &'a Values,
    /// The value of `mz_now()`, unless the snapshot is unconfirmed.
    pub timestamp: Option<Timestamp>,
    pub process_id: i32,
    /// Set when `process_id` is read.
    pub has_read_process_id: &'a AtomicBool,
    pub transaction_start_us: i64,
    pub statement_start_us: i64,
    pub is_read_only: bool,
    pub last_commit_timestamp: Option<Timestamp>,
    pub deployment_identity: DeploymentIdentity,
}

/// Returns the [`SessionContext`] of a session. Unlike a method, it leaves the connection unborrowed.
macro_rules! borrow_context {
    ($session:expr, $timestamp:expr) => {
        $crate::session::context::SessionContext {
            settings: &$session.settings,
            timestamp: (!$session.transaction.is_snapshot_unconfirmed).then_some($timestamp),
            process_id: $session.connection.get_handle().process_id,
            has_read_process_id: &$session.has_read_process_id,
            transaction_start_us: $session.transaction.start_us.unwrap_or($session.statement_start_us),
            statement_start_us: $session.statement_start_us,
            is_read_only: $session.is_read_only(),
            last_commit_timestamp: $session.timeline.last_commit_timestamp,
            deployment_identity: $session.frontend.node.deployment_identity,
        }
    };
}
pub(super) use borrow_context;

impl<'a> SessionContext<'a> {
    /// Returns the text of the setting `name`.
    pub fn get_setting(&self, name: &str) -> SqlResult<Cow<'a, str>> {
        Ok(match name.to_ascii_lowercase().as_str() {
            "transaction_read_only" => format_boolean(self.is_read_only).into(),
            "deployment_identity" => self.deployment_identity.to_string().into(),
            "last_commit_timestamp" => self.last_commit_timestamp.unwrap_or(0).to_string().into(),
            _ => self.settings.get_text(name)?.into(),
        })
    }

    fn pack_all_settings(&self) -> SqlResult<Row> {
        let entries = self.settings.list_names().map(|name| Ok((name.to_ascii_lowercase(), self.get_setting(name)?)));
        let object: serde_json::Value = entries.collect::<SqlResult<_>>()?;
        Ok(Row::pack([parse_text(&object.to_string(), ScalarType::Jsonb, TimeZone::UTC, &Arena::new())?]))
    }
}

impl Context for SessionContext<'_> {
    fn get_value(&self, value: &ContextValue) -> SqlResult<Row> {
        Ok(Row::pack([match value {
            ContextValue::MzNow => match self.timestamp {
                Some(timestamp) => Datum::Int(timestamp as i64),
                None => return Err(SqlError::new(SqlState::SERIALIZATION_FAILURE, "mz_now() needs the oracle")),
            },
            ContextValue::Now => Datum::TimestampTz(self.transaction_start_us),
            ContextValue::StatementTimestamp => Datum::TimestampTz(self.statement_start_us),
            ContextValue::CurrentUser => Datum::Text(&self.settings.bind_context.user.name),
            ContextValue::SessionUser => Datum::Text(&self.settings.bind_context.user.get_session_user().name),
            ContextValue::BackendPid => {
                self.has_read_process_id.store(true, Ordering::Relaxed);
                Datum::Int(self.process_id.into())
            }
            ContextValue::Setting { name, missing_ok } => match self.get_setting(name) {
                Ok(text) => return Ok(Row::pack([Datum::Text(&text)])),
                Err(_) if *missing_ok => Datum::Null,
                Err(error) => return Err(error),
            },
            ContextValue::AllSettings => return self.pack_all_settings(),
        }]))
    }
}

impl Session {
    /// Returns the present values of the session, for a statement at `timestamp` that outlives them.
    pub(super) fn capture_context(&self, timestamp: Timestamp) -> impl Context + Send + Sync + use<> {
        let (settings, has_read_process_id) = (self.settings.share_values(), self.has_read_process_id.clone());
        let SessionContext {
            timestamp,
            process_id,
            transaction_start_us,
            statement_start_us,
            is_read_only,
            last_commit_timestamp,
            deployment_identity,
            ..
        } = borrow_context!(self, timestamp);
        move |value: &ContextValue| {
            SessionContext {
                settings: &settings,
                timestamp,
                process_id,
                has_read_process_id: &has_read_process_id,
                transaction_start_us,
                statement_start_us,
                is_read_only,
                last_commit_timestamp,
                deployment_identity,
            }
            .get_value(value)
        }
    }

    /// Gets the value of `mz_now()` for [`Self::evaluate_constant`], if it `is_needed`.
    pub(super) async fn fetch_clock(&mut self, is_needed: bool) -> SqlResult<()> {
        if is_needed && self.transaction.snapshot.is_none() {
            Box::pin(self.ask_oracle()).await?;
        }
        Ok(())
    }

    /// Evaluates an expression that reads no column, to a row of one column. Call [`Self::fetch_clock`] first.
    pub(super) fn evaluate_constant(&self, expression: &ScalarExpr, parameters: &Row) -> SqlResult<Row> {
        let context = match self.transaction.snapshot.as_ref().or_else(|| self.find_oracle_answer()) {
            Some(snapshot) => borrow_context!(self, snapshot.timestamp),
            None => SessionContext { timestamp: None, ..borrow_context!(self, 0) },
        };
        let mut expression = expression.clone();
        self.connection.run_interruptibly(|| {
            expression.bind(&parameters.unpack(), &context);
            Ok(Row::pack([expression.evaluate(&[], &Arena::new())?]))
        })?
    }

    /// Evaluates the optional `AS OF` or `UP TO` clause called `clause`.
    pub(super) async fn evaluate_timestamp(
        &mut self,
        expression: Option<&ScalarExpr>,
        parameters: &Row,
        clause: &str,
    ) -> SqlResult<Option<Timestamp>> {
        let Some(expression) = expression else {
            return Ok(None);
        };
        self.fetch_clock(uses_mz_now(expression)).await?;
        let value = self.evaluate_constant(expression, parameters)?;
        match value.get_datum(0) {
            Datum::Int(timestamp @ 0..) => Ok(Some(timestamp as Timestamp)),
            datum => Err(SqlError::new(
                SqlState::INVALID_PARAMETER_VALUE,
                format!("{clause} must be a timestamp of at least 0, not {datum}"),
            )),
        }
    }
}
