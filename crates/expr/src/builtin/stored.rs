//! Finds the overload that a stored plan names by its signature.
//!
//! A signature may become more general: a parameter may become polymorphic or variadic. Stored calls then continue with
//! the overload that takes their argument types unchanged and has their result type. Any other change needs the old
//! overload to stay.

use tidemark_repr::{ScalarType, TimeZone};

use super::{Builtin, list_overloads, strip_parameters};
use crate::overload::select_overload;

/// `argument_types` is empty unless `declaration` is polymorphic.
pub(super) fn load_builtin(declaration: &str, argument_types: &[ScalarType], zone: TimeZone) -> Option<Builtin> {
    let name = strip_parameters(declaration);
    if let Some((_, definition)) = list_overloads(name).find(|(_, definition)| definition.declaration == declaration) {
        return Some(Builtin::new(definition, argument_types, zone));
    }
    let (parameters, result) = declaration.split_once('(')?.1.split_once(") -> ")?;
    let stored_types: Vec<ScalarType> = match argument_types {
        [] => parameters.split_terminator(", ").map(ScalarType::from_name).collect::<Option<_>>()?,
        _ => argument_types.to_vec(),
    };
    let (signature, definition, instance) = select_overload(list_overloads(name), &stored_types, false).ok()?;
    let has_same_result = definition.declaration.ends_with(&format!(" -> {result}"))
        || ScalarType::from_name(result) == Some(instance.result_types[0]);
    let kept_types = if signature.is_polymorphic() { &stored_types[..] } else { &[] };
    (has_same_result && instance.argument_types == stored_types).then(|| Builtin::new(definition, kept_types, zone))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stored_call_continues_only_with_an_overload_of_the_same_types() {
        let cases = [
            ("concat(text, int4) -> text", Some("concat(any...) -> text")),
            ("array_cat(int4[], int4[]) -> int4[]", Some("array_cat(anyarray, anyarray) -> anyarray")),
            ("sqrt(int4) -> float8", None),
            ("length(text) -> int8", None),
            ("removed(text) -> text", None),
        ];
        for (stored, expected) in cases {
            let actual = load_builtin(stored, &[], TimeZone::UTC).map(|builtin| builtin.definition.declaration);
            assert_eq!(actual, expected, "{stored}");
        }
    }
}
