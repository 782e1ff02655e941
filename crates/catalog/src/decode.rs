//! Decodes stored values that contain definitions.
//!
//! A definition can hold a function or a plan node that this build lacks. That must fail the statements that use the
//! definition, and not the coordinator or the restore, without which nobody could replace it. So a scalar call, or else
//! a whole plan, that does not decode becomes one that raises an error. The text of the definition stays, so a build
//! that has the missing part binds it again.

use rmpv::Value;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidemark_expr::{Function, RelationExpr, ScalarExpr};
use tidemark_repr::{SqlError, SqlResult, SqlState};

use crate::stage_limits::remove_unusable_stages;

/// The start of the message of each error that replaces a part of a definition. Stored plans contain it.
pub(crate) const LOAD_ERROR_PREFIX: &str = "this build cannot load a stored definition: ";
/// The decoder of plans limits their nesting, and a plan level takes several levels of MessagePack.
const MAX_DEPTH: usize = u16::MAX as usize;

/// Decodes MessagePack with named fields. Also returns the error of each part of a definition that was replaced.
pub fn decode_with_definitions<T: DeserializeOwned>(bytes: &[u8]) -> SqlResult<(T, Vec<SqlError>)> {
    let (bytes, mut errors) = (&remove_unusable_stages(bytes), Vec::new());
    if let Ok(value) = decode_bytes(bytes) {
        return Ok((value, errors));
    }
    let mut tree: Value = decode_bytes(bytes)?;
    replace_unloadable_parts(&mut tree, &mut errors)?;
    Ok((decode_bytes(&remove_unusable_stages(&encode_value(&tree)?))?, errors))
}

fn decode_bytes<T: DeserializeOwned>(bytes: &[u8]) -> SqlResult<T> {
    let mut deserializer = rmp_serde::Deserializer::from_read_ref(bytes);
    deserializer.set_max_depth(MAX_DEPTH);
    T::deserialize(&mut deserializer).map_err(|error| SqlError::internal(error.to_string()))
}

fn convert_value<T: DeserializeOwned>(value: &impl Serialize) -> SqlResult<T> {
    decode_bytes(&encode_value(value)?)
}

fn encode_value(value: &impl Serialize) -> SqlResult<Vec<u8>> {
    rmp_serde::to_vec_named(value).map_err(|error| SqlError::internal(error.to_string()))
}

/// Visits the innermost values first, so that as much of a definition as possible is kept.
fn replace_unloadable_parts(value: &mut Value, errors: &mut Vec<SqlError>) -> SqlResult<()> {
    match value {
        Value::Array(elements) => {
            elements.iter_mut().try_for_each(|element| replace_unloadable_parts(element, errors))?
        }
        Value::Map(fields) => fields.iter_mut().try_for_each(|(_, field)| replace_unloadable_parts(field, errors))?,
        _ => return Ok(()),
    }
    // A `ScalarExpr::Call`.
    if let Some(error) = find_load_error::<Function>(&value["Call"]["function"]) {
        *value = convert_value(&ScalarExpr::Error(error.clone()))?;
        errors.push(error);
    }
    // A `StoredExpr`.
    if value["sql"].is_str()
        && let Some(error) = find_load_error::<ScalarExpr>(&value["expression"])
    {
        set_field(value, "expression", Some(convert_value(&ScalarExpr::Error(error.clone()))?));
        errors.push(error);
    }
    // A `View` or a `MaterializedView`.
    if value["query_sql"].is_str()
        && let Some(error) = find_load_error::<RelationExpr>(&value["plan"])
    {
        let arity = value["columns"].as_array().map_or(0, Vec::len);
        set_field(value, "plan", Some(convert_value(&build_failing_plan(arity, error.clone()))?));
        set_field(value, "order", None);
        errors.push(error);
    }
    // A `StagePlan`. Its error makes `remove_unusable_stages` remove all stages of its generation.
    if value["is_split"].is_bool()
        && let Some(error) = find_load_error::<RelationExpr>(&value["relation"])
    {
        set_field(value, "relation", Some(convert_value(&build_failing_plan(0, error.clone()))?));
        errors.push(error);
    }
    Ok(())
}

/// Returns the error for a `value` that is present and does not decode as a `T`.
fn find_load_error<T: DeserializeOwned>(value: &Value) -> Option<SqlError> {
    if value.is_nil() {
        return None;
    }
    let message = format!("{LOAD_ERROR_PREFIX}{}", convert_value::<T>(value).err()?.message);
    let error = SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message);
    Some(error.with_hint("Create the view or the table again. SHOW CREATE has its definition."))
}

/// Returns whether some build has replaced a part of `plan` that it could not load.
pub fn has_load_error(plan: &RelationExpr) -> bool {
    let is_load_error =
        |node: &ScalarExpr| matches!(node, ScalarExpr::Error(error) if error.message.starts_with(LOAD_ERROR_PREFIX));
    plan.list_scalars().into_iter().any(|scalar| scalar.contains(is_load_error))
        || plan.list_inputs().into_iter().any(has_load_error)
}

/// `None` gives the field its default.
fn set_field(map: &mut Value, name: &str, new_value: Option<Value>) {
    if let Value::Map(fields) = map {
        fields.retain(|(key, _)| key.as_str() != Some(name));
        fields.extend(new_value.map(|value| (name.into(), value)));
    }
}

/// Returns a plan that raises `error`. It is in a filter, so that it also fails a query that uses no column.
pub fn build_failing_plan(arity: usize, error: SqlError) -> RelationExpr {
    let input = Box::new(RelationExpr::Values { rows: vec![vec![ScalarExpr::new_null(); arity]], arity });
    RelationExpr::Filter { input, predicates: vec![ScalarExpr::Error(error)] }
}

/// Returns whether `plan` has the form of a result of [`build_failing_plan`].
pub fn is_failing_plan(plan: &RelationExpr) -> bool {
    matches!(plan, RelationExpr::Filter { input, predicates }
        if matches!((&**input, &predicates[..]), (RelationExpr::Values { .. }, [ScalarExpr::Error(_)])))
}
