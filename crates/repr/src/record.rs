//! The fields of anonymous records.
//!
//! The type `record` names no field types, so a field's datum selects its output. Where types with different outputs
//! share a datum variant, as `real` and `double precision` do, the field is annotated: it is stored as the array
//! (TRUE, type OID, value). No SQL array has that form, because its elements have one type. An object identifier such
//! as a `regclass` is followed by its name, which only text output uses.

use crate::{Arena, Datum, ScalarType};

/// Returns whether a field of `field_type` needs [`annotate_field`].
pub fn needs_annotation(field_type: ScalarType) -> bool {
    use ScalarType::{Float4, Int2, Int4, InternalChar, Name, Record, Varchar};
    let element_type = field_type.get_element_type().unwrap_or(field_type);
    field_type == ScalarType::Int2Vector
        || element_type.is_oid()
        || matches!(element_type, Int2 | Int4 | Float4 | Varchar(_) | Name | InternalChar | Record)
}

/// Returns the field that holds `value`, which is not NULL, and its type.
pub fn annotate_field<'a>(value: Datum<'_>, field_type: ScalarType, arena: &'a Arena) -> Datum<'a> {
    arena.store_array([Datum::Bool(true), field_type.get_oid().into(), value])
}

/// Returns the value of `field` and its type, which is `Unknown` if it has no annotation.
pub fn unpack_field(field: Datum<'_>) -> (Datum<'_>, ScalarType) {
    let parts = field.as_array().map(|parts| [0, 1, 2].map(|index| parts.get_datum(index)));
    match parts {
        Some([Datum::Bool(true), Datum::Int(oid), value]) => {
            (value, ScalarType::from_oid(oid as u32).unwrap_or(ScalarType::Unknown))
        }
        _ => (field, ScalarType::Unknown),
    }
}

/// Like [`unpack_field`], but returns the name of an object instead of its identifier.
pub fn unpack_printable_field(field: Datum<'_>) -> (Datum<'_>, ScalarType) {
    let (value, field_type) = unpack_field(field);
    match field.as_array().filter(|_| field_type.get_printable_type() != field_type) {
        Some(parts) => (parts.get_datum(3), field_type.get_printable_type()),
        None => (value, field_type),
    }
}
