//! The functions and operators that `json` and `jsonb` both have: navigation and construction.

use std::borrow::Cow;

use tidemark_repr::jsonb::{self, Kind, get_kind, list_elements, list_members};
use tidemark_repr::{Arena, Datum, ScalarType, SqlResult};

use super::json_conversion::{JsonType, Spacing, collect_elements, collect_members};
use super::{Call, Definition, define, define_nullable, report_invalid_parameter};
use crate::cost::charge_bytes;

macro_rules! define_json_functions {
    ($json:literal, $type:expr) => {
        &[
            define(concat!("->(", $json, ", text) -> ", $json), |call| {
                Ok($type.wrap_document(find_child(call, $type)?))
            }),
            define(concat!("->(", $json, ", int4) -> ", $json), |call| {
                Ok($type.wrap_document(find_child(call, $type)?))
            }),
            define(concat!("->>(", $json, ", text) -> text"), |call| {
                Ok(extract_text(find_child(call, $type)?, call.arena))
            }),
            define(concat!("->>(", $json, ", int4) -> text"), |call| {
                Ok(extract_text(find_child(call, $type)?, call.arena))
            }),
            define(concat!("#>(", $json, ", text[]) -> ", $json), |call| {
                Ok($type.wrap_document(find_descendant(call, $type, call.get_array(1)?)?))
            }),
            define(concat!("#>>(", $json, ", text[]) -> text"), |call| {
                Ok(extract_text(find_descendant(call, $type, call.get_array(1)?)?, call.arena))
            }),
            define(concat!($json, "_extract_path(", $json, ", text...) -> ", $json), |call| {
                Ok($type.wrap_document(find_descendant(call, $type, call.arguments.iter().copied().skip(1))?))
            }),
            define(concat!($json, "_extract_path_text(", $json, ", text...) -> text"), |call| {
                Ok(extract_text(find_descendant(call, $type, call.arguments.iter().copied().skip(1))?, call.arena))
            }),
            define(concat!($json, "_typeof(", $json, ") -> text"), |call| {
                Ok(get_kind(call.get_json(0)?.trim_ascii()).get_name().into())
            }),
            define(concat!($json, "_array_length(", $json, ") -> int4"), |call| {
                let document = require_kind(call.get_json(0)?.trim_ascii(), Kind::Array, "get the array length of")?;
                Ok(Datum::Int(list_elements(document).count() as i64))
            }),
            define(concat!($json, "_strip_nulls(", $json, ") -> ", $json), |call| {
                $type.store_document(&strip_nulls(get_document(call, $type)?, $type), call.arena)
            }),
            define(concat!("to_", $json, "(any) -> ", $json), |call| convert_only_argument(call, $type)),
            define(concat!($json, "_build_array() -> ", $json), |call| build_array_of_arguments(call, $type)),
            define_nullable(concat!($json, "_build_array(any...) -> ", $json), |call| {
                build_array_of_arguments(call, $type)
            }),
            define(concat!($json, "_build_object() -> ", $json), |_| Ok($type.wrap_document(Some("{}")))),
            define_nullable(concat!($json, "_build_object(any...) -> ", $json), |call| {
                build_object_of_arguments(call, $type, Spacing::Spaced)
            }),
        ]
    };
}

pub(super) const TABLES: &[&[Definition]] = &[
    define_json_functions!("jsonb", JsonType::Jsonb),
    define_json_functions!("json", JsonType::Json),
    &[
        define("array_to_json(anyarray) -> json", |call| convert_only_argument(call, JsonType::Json)),
        define("row_to_json(record) -> json", |call| {
            convert_only_argument(&Call { argument_types: &[ScalarType::Record], ..*call }, JsonType::Json)
        }),
        // The binder's form of `row_to_json` of a relation, with alternating column names and values.
        define_nullable("json_build_row(any...) -> json", |call| {
            build_object_of_arguments(call, JsonType::Json, Spacing::Compact)
        }),
    ],
];

/// Returns the first argument without surrounding whitespace, for a function that decodes its strings.
pub(crate) fn get_document<'a>(call: &Call<'a, '_>, json_type: JsonType) -> SqlResult<&'a str> {
    if json_type == JsonType::Jsonb {
        return call.get_jsonb(0);
    }
    let document = call.get_json(0)?.trim_ascii();
    jsonb::validate_escapes(document).map(|()| document)
}

/// Converts a JSON value to SQL text. JSON's `null` becomes NULL.
pub(crate) fn extract_text<'a>(document: Option<&'a str>, arena: &'a Arena) -> Datum<'a> {
    match document.filter(|document| get_kind(document) != Kind::Null).map(jsonb::decode_text) {
        Some(Cow::Borrowed(text)) => Datum::Text(text),
        Some(Cow::Owned(text)) => Datum::Text(arena.store_text(&text)),
        None => Datum::Null,
    }
}

/// Checks that `document` is of the kind that `action` needs.
pub(crate) fn require_kind<'a>(document: &'a str, expected: Kind, action: &str) -> SqlResult<&'a str> {
    match get_kind(document) {
        kind if kind == expected => Ok(document),
        kind => Err(report_invalid_parameter(format!("cannot {action} a JSON {}", kind.get_name()))),
    }
}

pub(super) fn is_container(document: &str) -> bool {
    matches!(get_kind(document), Kind::Array | Kind::Object)
}

/// Returns the element at `index`, which counts from the end if it is negative.
fn find_element(document: &str, index: i64) -> Option<&str> {
    let index = if index < 0 { index + list_elements(document).count() as i64 } else { index };
    list_elements(document).nth(index.try_into().ok()?)
}

/// Returns the value of `key`. Only `json` can have duplicates, of which the last one counts.
fn find_member<'a>(document: &'a str, key: &str, json_type: JsonType) -> Option<&'a str> {
    match json_type {
        JsonType::Jsonb => jsonb::find_member(document, key),
        JsonType::Json => list_members(document).filter(|member| member.0 == key).last().map(|member| member.1),
    }
}

fn find_child<'a>(call: &Call<'a, '_>, json_type: JsonType) -> SqlResult<Option<&'a str>> {
    let document = get_document(call, json_type)?;
    Ok(match call.get_datum(1) {
        // PostgreSQL treats a `jsonb` scalar as an array of one element.
        Datum::Int(0 | -1) if json_type == JsonType::Jsonb && !is_container(document) => Some(document),
        Datum::Int(index) => find_element(document, index),
        _ => find_member(document, call.get_text(1)?, json_type),
    })
}

pub(super) fn follow_step<'a>(parent: &'a str, step: Datum<'_>, json_type: JsonType) -> Option<&'a str> {
    charge_bytes(parent.len());
    match get_kind(parent) {
        Kind::Array => find_element(parent, step.as_text()?.trim_ascii_start().parse::<i32>().ok()?.into()),
        _ => find_member(parent, step.as_text()?, json_type),
    }
}

fn find_descendant<'a>(
    call: &Call<'a, '_>,
    json_type: JsonType,
    path: impl IntoIterator<Item = Datum<'a>>,
) -> SqlResult<Option<&'a str>> {
    Ok(path.into_iter().try_fold(get_document(call, json_type)?, |parent, step| follow_step(parent, step, json_type)))
}

fn convert_argument(call: &Call<'_, '_>, index: usize, json_type: JsonType) -> SqlResult<String> {
    json_type.convert_value(call.get_datum(index), call.get_type(index), call.zone)
}

fn convert_only_argument<'a>(call: &Call<'a, '_>, json_type: JsonType) -> SqlResult<Datum<'a>> {
    json_type.store_document(&convert_argument(call, 0, json_type)?, call.arena)
}

fn build_array_of_arguments<'a>(call: &Call<'a, '_>, json_type: JsonType) -> SqlResult<Datum<'a>> {
    let elements = (0..call.arguments.len()).map(|index| convert_argument(call, index, json_type));
    json_type.store_document(&json_type.build_array(collect_elements(elements)?, Spacing::Spaced), call.arena)
}

fn build_object_of_arguments<'a>(call: &Call<'a, '_>, json_type: JsonType, spacing: Spacing) -> SqlResult<Datum<'a>> {
    if !call.arguments.len().is_multiple_of(2) {
        return Err(report_invalid_parameter("argument list must have even number of elements"));
    }
    let members = (0..call.arguments.len()).step_by(2).map(|index| {
        let key = JsonType::convert_key(call.get_datum(index), call.get_type(index), call.zone)?;
        Ok((key, convert_argument(call, index + 1, json_type)?))
    });
    json_type.store_document(&json_type.build_object(collect_members(members)?, spacing), call.arena)
}

fn strip_nulls(document: &str, json_type: JsonType) -> String {
    match get_kind(document) {
        Kind::Array => {
            let elements = list_elements(document).map(|element| strip_nulls(element, json_type));
            json_type.build_array(elements.collect(), Spacing::Compact)
        }
        Kind::Object => {
            let members = list_members(document).filter(|member| get_kind(member.1) != Kind::Null);
            let members = members.map(|(key, value)| (key.into_owned(), strip_nulls(value, json_type)));
            json_type.build_object(members.collect(), Spacing::Compact)
        }
        Kind::String if json_type == JsonType::Json => jsonb::encode_string(&jsonb::decode_text(document)),
        _ => document.to_owned(),
    }
}
