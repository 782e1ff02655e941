//! Keeps the values in an error from a role that may not read them.
//!
//! A view can fail on a row or a column that it hides, and the message then quotes the value. The error can come
//! from a worker, a cached copy, a recomputation or an inlined plan, and does not say from which row. So the rule
//! depends only on the statement: if it reads a view that hides data from the role, the role learns the SQLSTATE.

use tidemark_catalog::{Catalog, CatalogReadSet, Privilege, RoleIdentity};
use tidemark_repr::{CollectionId, SqlError, SqlState};

/// Returns the `error` of executing a statement with `read_set`, as `user` may see it.
pub fn redact_error(error: SqlError, catalog: &Catalog, user: &RoleIdentity, read_set: &CatalogReadSet) -> SqlError {
    // The detail of these errors is the whole row, with the stored values of the columns that an upsert omits.
    if matches!(error.state, SqlState::CHECK_VIOLATION | SqlState::NOT_NULL_VIOLATION) {
        let select_privileges = read_set.list_privileges().map(|(id, _)| (id, Privilege::Select));
        if catalog.check_required_privileges(user, select_privileges).is_err() {
            return SqlError::new(error.state, &error.message);
        }
    }
    if !can_quote_inputs(error.state) {
        return error;
    }
    // An update evaluates the table's constraints on the stored values of the columns that it keeps.
    let reads_rows = |privilege| matches!(privilege, Privilege::Select | Privilege::Update);
    match read_set.list_privileges().find(|(id, privilege)| reads_rows(*privilege) && hides_data(catalog, user, *id)) {
        Some((id, _)) => omit_values(error, catalog, user, id),
        None => error,
    }
}

/// Returns an `error` that a worker has reported for the view `id` of `catalog`, as `user` may see it.
pub fn redact_view_error(error: SqlError, catalog: &Catalog, user: &RoleIdentity, id: CollectionId) -> SqlError {
    if hides_data(catalog, user, id) { omit_values(error, catalog, user, id) } else { error }
}

fn hides_data(catalog: &Catalog, user: &RoleIdentity, id: CollectionId) -> bool {
    !catalog.contains_role(user)
        || catalog.get_item(id).is_none()
        || !catalog.list_hidden_tables(&user.name, id).is_empty()
}

/// Returns `error` without the values that it can quote from the tables below the relation `id`.
pub fn omit_values(error: SqlError, catalog: &Catalog, user: &RoleIdentity, id: CollectionId) -> SqlError {
    if !can_quote_inputs(error.state) {
        return error;
    }
    let name = crate::introspection::format_collection_name(catalog, id);
    SqlError::new(error.state, describe_state(error.state))
        .with_detail(format!("Values are omitted, because role \"{}\" may not read the tables of {name}.", user.name))
        .with_hint("Run the statement as a role that has SELECT on those tables to see the full error.")
}

/// Returns whether an error with `state` can come from evaluating an expression on a stored row.
fn can_quote_inputs(state: SqlState) -> bool {
    // These classes concern the connection, a row that the statement itself writes, the transaction, resources,
    // the deployment, interruptions and the snapshot.
    const INPUT_FREE_CLASSES: [&[u8]; 8] = [b"08", b"23", b"25", b"40", b"53", b"55", b"57", b"72"];
    !INPUT_FREE_CLASSES.contains(&&state.0[..2])
        && !matches!(state, SqlState::INSUFFICIENT_PRIVILEGE | SqlState::UNDEFINED_TABLE)
}

fn describe_state(state: SqlState) -> &'static str {
    match state {
        SqlState::CARDINALITY_VIOLATION => "more than one row where at most one is allowed",
        SqlState::DIVISION_BY_ZERO => "division by zero",
        SqlState::INVALID_TEXT_REPRESENTATION | SqlState::INVALID_DATETIME_FORMAT => "invalid input syntax",
        SqlState::NUMERIC_VALUE_OUT_OF_RANGE | SqlState::DATETIME_FIELD_OVERFLOW => "value out of range",
        SqlState::STRING_DATA_RIGHT_TRUNCATION => "value too long",
        SqlState::PROGRAM_LIMIT_EXCEEDED => "a value or the statement exceeds a limit",
        SqlState::FEATURE_NOT_SUPPORTED => "an operation is not supported",
        SqlState::INTERNAL_ERROR => "internal error",
        _ => "an expression cannot be evaluated",
    }
}
