//! Resolution of function and operator names, from argument types alone.
//!
//! The caller then converts each argument to the returned type with an implicit cast. The session
//! time zone is captured in the result, so a view keeps the time zone of its creation.

use tidemark_repr::{ScalarType, SqlError, SqlResult, SqlState, TimeZone};

use crate::builtin::list_overloads;
use crate::cast::can_cast_implicitly;
use crate::overload::{Mismatch, is_preferred, select_overload};
use crate::{Builtin, Comparison, Function};

/// The overload that a call selects.
#[derive(Clone, Debug, PartialEq)]
pub struct Resolution<F = Function> {
    /// The function.
    pub function: F,
    /// The type to which each argument must be cast.
    pub argument_types: Vec<ScalarType>,
    /// The type of the result.
    pub result_type: ScalarType,
}

/// Resolves the scalar function with the lowercase `name`.
///
/// Special syntax uses PostgreSQL's internal names: `extract(field, value)`,
/// `timezone(zone, value)`, `substring`, `position(string, substring)`, `overlay`, `btrim`,
/// `ltrim`, `rtrim`, `like_escape`, `similar_to_escape` and `array_slice(array, low, high)`.
pub fn resolve_function(name: &str, arguments: &[ScalarType], zone: TimeZone) -> SqlResult<Resolution> {
    let unify = |function: Function| {
        let common = find_common_type(&name.to_uppercase(), arguments)?;
        let argument_types = vec![common; arguments.len()];
        Ok(Resolution { function, argument_types, result_type: common })
    };
    match (name, arguments) {
        ("greatest", [_, ..]) => unify(Function::Greatest),
        ("least", [_, ..]) => unify(Function::Least),
        ("nullif", _) => {
            let equality = resolve_operator("=", arguments, zone)?;
            let result_type = match equality.argument_types[0] {
                ScalarType::Varchar(_) => ScalarType::Text,
                _ if arguments[0] == ScalarType::Name => ScalarType::Name,
                widened if arguments[0].get_category() == 'D' && widened != arguments[0] => {
                    return Err(SqlError::unsupported(format!("NULLIF of {} and {widened}", arguments[0])));
                }
                other => other,
            };
            Ok(Resolution { function: Function::NullIf, result_type, ..equality })
        }
        _ => resolve_builtin(name, arguments, zone, false)
            .map_err(|mismatch| report_function_mismatch(name, arguments, mismatch)),
    }
}

/// Resolves the prefix or infix operator `symbol`. `LIKE` is `~~`, `ILIKE` is `~~*`, their
/// negations start with `!`, and a subscript is `[]`.
pub fn resolve_operator(symbol: &str, operands: &[ScalarType], zone: TimeZone) -> SqlResult<Resolution> {
    let resolution = match (Comparison::from_symbol(symbol), operands) {
        (Some(comparison), [left, right]) => find_comparison_types(*left, *right)
            .map(|types| Resolution {
                function: Function::Compare(comparison),
                argument_types: types.to_vec(),
                result_type: ScalarType::Bool,
            })
            .ok_or(Mismatch::Undefined),
        _ => resolve_builtin(symbol, operands, zone, true),
    };
    resolution.map_err(|mismatch| {
        let mut words: Vec<String> = operands.iter().map(format_type).collect();
        words.insert(words.len().saturating_sub(1), symbol.to_owned());
        let (state, problem) = describe_mismatch(mismatch);
        SqlError::new(state, format!("operator {problem}: {}", words.join(" "))).with_hint(CAST_HINT)
    })
}

fn resolve_builtin(
    name: &str,
    arguments: &[ScalarType],
    zone: TimeZone,
    is_operator: bool,
) -> Result<Resolution, Mismatch> {
    if let ("[]", [ScalarType::Int2Vector, _]) = (name, arguments) {
        return resolve_builtin("int2vector_get", arguments, zone, false);
    }
    let (signature, definition, instance) = select_overload(list_overloads(name), arguments, is_operator)?;
    let argument_types = if signature.is_polymorphic() { arguments } else { &[] };
    Ok(Resolution {
        function: Function::Builtin(Builtin::new(definition, argument_types, zone)),
        argument_types: instance.argument_types,
        result_type: instance.result_types[0],
    })
}

const CAST_HINT: &str = "You might need to add explicit type casts.";

fn format_type(scalar_type: &ScalarType) -> String {
    scalar_type.without_modifier().to_string()
}

fn describe_mismatch(mismatch: Mismatch) -> (SqlState, &'static str) {
    match mismatch {
        Mismatch::Undefined => (SqlState::UNDEFINED_FUNCTION, "does not exist"),
        Mismatch::Ambiguous => (SqlState::AMBIGUOUS_FUNCTION, "is not unique"),
    }
}

pub(crate) fn report_function_mismatch(name: &str, arguments: &[ScalarType], mismatch: Mismatch) -> SqlError {
    let types: Vec<String> = arguments.iter().map(format_type).collect();
    let (state, problem) = describe_mismatch(mismatch);
    SqlError::new(state, format!("function {name}({}) {problem}", types.join(", "))).with_hint(CAST_HINT)
}

/// Returns the types in which two operands are compared. Operands that share a datum variant keep
/// their types, so that a comparison with an indexed column needs no cast.
fn find_comparison_types(left: ScalarType, right: ScalarType) -> Option<[ScalarType; 2]> {
    use ScalarType::*;
    let types = find_unmodified_comparison_types(left.without_modifier(), right.without_modifier())?;
    // Padding does not affect a comparison, so a `character(n)` is not converted to a padded `bpchar`.
    let keep_length =
        |operand, target| if matches!((operand, target), (Char(_), Char(None))) { operand } else { target };
    Some([keep_length(left, types[0]), keep_length(right, types[1])])
}

fn find_unmodified_comparison_types(left: ScalarType, right: ScalarType) -> Option<[ScalarType; 2]> {
    use ScalarType::*;
    let is_textual = |operand: ScalarType| operand.is_string() || operand == InternalChar;
    let common = match (left, right) {
        (Json, _) | (_, Json) => return None,
        (MzTimestamp, Date | Timestamp | TimestampTz) | (Date | Timestamp | TimestampTz, MzTimestamp) => MzTimestamp,
        (Unknown, Unknown | Varchar(_)) | (Varchar(_), Unknown) => Text,
        (Unknown, known) | (known, Unknown) => known,
        _ if left == right || left.is_integer() && right.is_integer() => {
            return Some([left, right]);
        }
        (Char(_), Varchar(_)) | (Varchar(_), Char(_)) => Char(None),
        _ if is_textual(left) && is_textual(right) => Text,
        (Float4, _) if can_cast_implicitly(right, Float8) => return Some([Float4, Float8]),
        (_, Float4) if can_cast_implicitly(left, Float8) => return Some([Float8, Float4]),
        _ if left.is_oid() && right.is_oid() => Oid,
        _ if can_cast_implicitly(left, right) => right,
        _ if can_cast_implicitly(right, left) => left,
        _ => return None,
    };
    Some([common, common])
}

/// Returns the type to which all `types` are cast in a `construct` such as `UNION` or `CASE`.
pub fn find_common_type(construct: &str, types: &[ScalarType]) -> SqlResult<ScalarType> {
    let known = || types.iter().copied().filter(|entry| *entry != ScalarType::Unknown);
    let Some(first) = known().next() else {
        return Ok(ScalarType::Text);
    };
    if types.iter().all(|entry| *entry == first) {
        return Ok(first);
    }
    let mut common = first.without_modifier();
    for next in known().map(ScalarType::without_modifier) {
        if next.get_category() != common.get_category() {
            let message = format!("{construct} types {common} and {next} cannot be matched");
            return Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message));
        }
        if !is_preferred(common) && can_cast_implicitly(common, next) && !can_cast_implicitly(next, common) {
            common = next;
        }
    }
    match known().find(|entry| !can_cast_implicitly(*entry, common)) {
        Some(entry) => Err(SqlError::new(
            SqlState::CANNOT_COERCE,
            format!("{construct} could not convert type {} to {common}", format_type(&entry)),
        )),
        None => Ok(common),
    }
}
