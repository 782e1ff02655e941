//! Function calls: dispatch by kind, and the functions that depend on the session.

use tidemark_catalog::DATABASE_NAME;
use tidemark_expr::{CastContext, ContextValue, ScalarExpr, is_aggregate, is_table_function, resolve_function};
use tidemark_repr::{Datum, ScalarType, SqlError, SqlResult, SqlState};

use super::{Binder, Typed, list_types};
use crate::SERVER_VERSION;
use crate::ast::{Expr, FunctionCall};

/// Fails if `call`, which is not an aggregate, has a clause that only aggregates take.
pub(super) fn refuse_aggregate_clauses(call: &FunctionCall) -> SqlResult<()> {
    let clauses = [
        (call.has_star, "*"),
        (call.is_distinct, "DISTINCT"),
        (!call.order_by.is_empty(), "ORDER BY"),
        (call.filter.is_some(), "FILTER"),
        (call.within_group.is_some(), "WITHIN GROUP"),
    ];
    match clauses.into_iter().find(|(is_present, _)| *is_present) {
        Some((_, clause)) => {
            let message = format!("{clause} specified, but {} is not an aggregate function", call.name);
            Err(SqlError::new(SqlState::WRONG_OBJECT_TYPE, message))
        }
        None => Ok(()),
    }
}

impl Binder<'_> {
    pub(super) fn bind_function(&mut self, call: &FunctionCall) -> SqlResult<Typed> {
        if let Some(rewritten) = self.rewrite_row_to_json(call)? {
            return self.bind_function(&rewritten);
        }
        if let Some(window) = &call.over {
            return self.bind_window_function(call, window);
        }
        if is_aggregate(&call.name) {
            return self.bind_aggregate(call);
        }
        refuse_aggregate_clauses(call)?;
        if call.name == "grouping" {
            return self.bind_grouping_call(&call.arguments);
        }
        if is_table_function(&call.name) {
            return self.bind_table_function_value(call);
        }
        let arguments = self.bind_arguments(&call.name, &call.arguments)?;
        let (name, arguments) = self.apply_name_collation(&call.name, arguments)?;
        if matches!(name, "greatest" | "least" | "nullif") || name.starts_with("array_") {
            self.record_types.check_operands(&list_types(&arguments))?;
        }
        self.apply_function(name, arguments)
    }

    pub(super) fn apply_function(&mut self, name: &str, mut arguments: Vec<Typed>) -> SqlResult<Typed> {
        if let Some(value) = self.apply_session_function(name, &arguments)? {
            self.count_stable_operands([&value]);
            return Ok(value);
        }
        if let Some(value) = self.apply_catalog_function(name, &arguments)? {
            self.count_stable_operands([&value]);
            return Ok(value);
        }
        if name == "coalesce" && !arguments.is_empty() {
            let (operands, scalar_type) = self.unify_types("COALESCE", arguments)?;
            return Ok(Typed::new(ScalarExpr::Coalesce(operands), scalar_type));
        }
        if matches!(name, "num_nulls" | "num_nonnulls") {
            // These print no argument, so they need no lookup of an object's name.
            let object_names = arguments.iter_mut().filter(|argument| argument.scalar_type.is_object_name());
            object_names.for_each(|argument| argument.scalar_type = ScalarType::Oid);
        }
        let error = match resolve_function(name, &list_types(&arguments), self.context.time_zone) {
            Ok(resolution) => return self.apply_resolution(resolution, arguments),
            Err(error) => error,
        };
        // A type name with one argument is a cast, as in `date(scanned_at)`.
        match (ScalarType::from_name(name), arguments.pop()) {
            (Some(target), Some(value)) if arguments.is_empty() => {
                Ok(Typed::new(self.coerce_value(value, target, CastContext::Explicit)?, target))
            }
            _ => Err(explain_missing_function(name).unwrap_or(error)),
        }
    }

    fn apply_session_function(&mut self, name: &str, arguments: &[Typed]) -> SqlResult<Option<Typed>> {
        use ScalarType::{Date, Int4, MzTimestamp, Name, Text, Time, Timestamp, TimestampTz};
        let build_context = |value, scalar_type| Typed::new(ScalarExpr::Context(value), scalar_type);
        let build_text = |text: Option<&str>, scalar_type| Typed::new(ScalarExpr::new_literal(text), scalar_type);
        Ok(Some(match (name, arguments) {
            ("mz_now", []) => build_context(ContextValue::MzNow, MzTimestamp),
            ("now" | "current_timestamp" | "transaction_timestamp", []) => {
                build_context(ContextValue::Now, TimestampTz)
            }
            ("statement_timestamp", []) => build_context(ContextValue::StatementTimestamp, TimestampTz),
            ("current_date" | "localtimestamp" | "localtime", []) => {
                let target = match name {
                    "current_date" => Date,
                    "localtime" => Time,
                    _ => Timestamp,
                };
                Typed::new(
                    self.coerce_value(build_context(ContextValue::Now, TimestampTz), target, CastContext::Explicit)?,
                    target,
                )
            }
            ("session_user", []) => build_context(ContextValue::SessionUser, Name),
            ("current_user" | "current_role" | "user", []) => build_context(ContextValue::CurrentUser, Name),
            ("pg_backend_pid", []) => build_context(ContextValue::BackendPid, Int4),
            ("current_setting", [name, rest @ ..]) if rest.len() <= 1 => self.bind_setting(name, rest.first())?,
            ("current_database" | "current_catalog", []) => build_text(Some(DATABASE_NAME), Name),
            ("current_schema", []) => {
                self.reads_search_path = true;
                build_text(self.list_search_path().next(), Name)
            }
            ("version", []) => {
                let version = format!("PostgreSQL {SERVER_VERSION} (Tidemark {})", env!("CARGO_PKG_VERSION"));
                build_text(Some(&version), Text)
            }
            ("pg_typeof", [value]) => {
                Typed::new(ScalarExpr::new_literal(i64::from(value.scalar_type.get_oid())), ScalarType::RegType)
            }
            _ => return Ok(None),
        }))
    }

    /// Returns the array of `value` and its object names, of which the client's format selects one for output.
    pub(super) fn pair_with_names(&mut self, value: Typed) -> SqlResult<ScalarExpr> {
        self.append_names(Vec::new(), value)
    }

    /// Returns the array of `elements`, `value` and its object names, or NULL if `value` is.
    pub(super) fn append_names(&mut self, mut elements: Vec<ScalarExpr>, value: Typed) -> SqlResult<ScalarExpr> {
        let names = self.coerce_value(value.clone(), value.scalar_type.get_printable_type(), CastContext::Explicit)?;
        elements.extend([value.expression.clone(), names]);
        let array = ScalarExpr::new_call(tidemark_expr::Function::MakeArray, elements);
        Ok(ScalarExpr::new_if(ScalarExpr::new_is_null(value.expression), ScalarExpr::new_null(), array))
    }

    /// Binds the `arguments` of `set_config`, and makes later calls of `current_setting` see its value.
    pub(super) fn bind_set_config(&mut self, arguments: &[Expr]) -> SqlResult<Typed> {
        let arguments = self.bind_expressions(arguments)?.into_iter().map(|argument| self.evaluate_once(argument));
        let arguments = arguments.collect::<SqlResult<Vec<_>>>()?;
        self.assigned_settings.push([arguments[0].clone(), arguments[1].clone()]);
        let fields = arguments.into_iter().map(|argument| argument.expression).collect();
        Ok(Typed::new(ScalarExpr::new_call(tidemark_expr::Function::MakeArray, fields), ScalarType::Record))
    }

    fn bind_setting(&mut self, name: &Typed, missing_ok: Option<&Typed>) -> SqlResult<Typed> {
        let missing_ok = missing_ok.cloned().unwrap_or_else(|| Typed::new_bool(ScalarExpr::new_literal(false)));
        let name = self.coerce_argument(name.clone(), ScalarType::Text, "current_setting")?;
        let missing_ok = self.coerce_argument(missing_ok, ScalarType::Bool, "current_setting")?;
        let mut value = self.bind_initial_setting(name.clone(), missing_ok)?;
        // Only the session knows the canonical form of a value of a built-in setting, whose name has no dot.
        let error =
            SqlError::unsupported("current_setting of a built-in setting inside an expression after set_config");
        let body = "CASE WHEN lower($1) = lower($2) THEN CASE WHEN strpos($1, '.') > 0 THEN coalesce($3, '') ELSE $4 END \
                    ELSE $5 END";
        for [assigned_name, assigned_value] in self.assigned_settings.clone() {
            let [name, error] =
                [name.clone(), ScalarExpr::Error(error.clone())].map(|text| Typed::new(text, ScalarType::Text));
            value = self.expand_macro(body, vec![name, assigned_name, assigned_value, error, value])?;
            super::check_expression_height(&value.expression)?;
        }
        Ok(value)
    }

    /// Returns the value that the setting `name` has at the start of the statement.
    fn bind_initial_setting(&mut self, name: ScalarExpr, missing_ok: ScalarExpr) -> SqlResult<Typed> {
        if let (Some(Datum::Text(name)), Some(Datum::Bool(missing_ok))) = (name.as_literal(), missing_ok.as_literal()) {
            // A context value raises its error even if it is not needed: under a guard, or after a `set_config` of it.
            let is_guarded = self.frames.iter().any(|frame| frame.is_guarded);
            let value = if !missing_ok && (is_guarded || !self.assigned_settings.is_empty()) {
                ScalarExpr::new_lazy_setting(name)
            } else {
                ScalarExpr::Context(ContextValue::Setting { name: name.to_ascii_lowercase(), missing_ok })
            };
            return Ok(Typed::new(value, ScalarType::Text));
        }
        let error = SqlError::new(SqlState::UNDEFINED_OBJECT, "unrecognized configuration parameter");
        let arguments = vec![
            Typed::new(name, ScalarType::Text),
            Typed::new_bool(missing_ok),
            Typed::new(ScalarExpr::Error(error), ScalarType::Text),
            Typed::new(ScalarExpr::Context(ContextValue::AllSettings), ScalarType::Jsonb),
        ];
        let body =
            "CASE WHEN $2 THEN $4 ->> lower($1) WHEN $1 IS NOT NULL AND NOT $2 THEN coalesce($4 ->> lower($1), $3) END";
        self.expand_macro(body, arguments)
    }
}

/// Returns the error for a function that exists, but not as a plain scalar function.
fn explain_missing_function(name: &str) -> Option<SqlError> {
    match name {
        "percent_rank" | "cume_dist" | "ntile" | "row_number" | "rank" | "dense_rank" | "lag" | "lead"
        | "first_value" | "last_value" => {
            Some(SqlError::new(SqlState::WRONG_OBJECT_TYPE, format!("window function {name} requires an OVER clause")))
        }
        "set_config" | "pg_cancel_backend" | "pg_terminate_backend" => {
            Some(SqlError::unsupported(format_args!("{name} other than as a whole item of the outermost select list")))
        }
        "current_time" | "nextval" | "currval" | "pg_sleep" => Some(SqlError::unsupported(name)),
        _ => None,
    }
}
