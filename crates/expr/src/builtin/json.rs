//! JSON functions and operators. `json` and `jsonb` share their implementations.

use std::borrow::Cow;

use tidemark_repr::jsonb::{self, Kind, build_array, build_object, get_kind, list_elements, list_members};
use tidemark_repr::{Arena, Datum, ScalarType, SqlError, SqlResult, SqlState, TimeZone, to_text};

use super::{Call, Definition, check_value_size, define, define_nullable, report_invalid_parameter};

macro_rules! define_json_functions {
    ($json:literal) => {
        &[
            define(concat!("->(", $json, ", text) -> ", $json), |call| Ok(wrap_document(find_child(call)?))),
            define(concat!("->(", $json, ", int4) -> ", $json), |call| Ok(wrap_document(find_child(call)?))),
            define(concat!("->>(", $json, ", text) -> text"), |call| Ok(extract_text(find_child(call)?, call.arena))),
            define(concat!("->>(", $json, ", int4) -> text"), |call| Ok(extract_text(find_child(call)?, call.arena))),
            define(concat!("#>(", $json, ", text[]) -> ", $json), |call| {
                Ok(wrap_document(follow_path(call.get_jsonb(0)?, call.get_array(1)?.iter())))
            }),
            define(concat!("#>>(", $json, ", text[]) -> text"), |call| {
                Ok(extract_text(follow_path(call.get_jsonb(0)?, call.get_array(1)?.iter()), call.arena))
            }),
            define(concat!($json, "_extract_path(", $json, ", text...) -> ", $json), |call| {
                Ok(wrap_document(follow_path(call.get_jsonb(0)?, call.arguments.iter().copied().skip(1))))
            }),
            define(concat!($json, "_extract_path_text(", $json, ", text...) -> text"), |call| {
                Ok(extract_text(follow_path(call.get_jsonb(0)?, call.arguments.iter().copied().skip(1)), call.arena))
            }),
            define(concat!($json, "_typeof(", $json, ") -> text"), |call| {
                Ok(get_kind(call.get_jsonb(0)?).get_name().into())
            }),
            define(concat!($json, "_array_length(", $json, ") -> int4"), |call| {
                let document = require_kind(call.get_jsonb(0)?, Kind::Array, "get the array length of")?;
                Ok(Datum::Int(list_elements(document).count() as i64))
            }),
            define(concat!($json, "_strip_nulls(", $json, ") -> ", $json), |call| {
                store_document(call, &strip_nulls(call.get_jsonb(0)?))
            }),
            define(concat!("to_", $json, "(any) -> ", $json), |call| store_document(call, &convert_argument(call, 0))),
            define(concat!($json, "_build_array() -> ", $json), build_array_of_arguments),
            define_nullable(concat!($json, "_build_array(any...) -> ", $json), build_array_of_arguments),
            define(concat!($json, "_build_object() -> ", $json), build_object_of_arguments),
            define_nullable(concat!($json, "_build_object(any...) -> ", $json), build_object_of_arguments),
        ]
    };
}

pub(super) const TABLES: &[&[Definition]] = &[
    define_json_functions!("jsonb"),
    define_json_functions!("json"),
    &[
        define("[](jsonb, text) -> jsonb", |call| {
            Ok(wrap_document(follow_path(call.get_jsonb(0)?, [call.get_datum(1)])))
        }),
        define("[](jsonb, int4) -> jsonb", |call| {
            let step = call.get_int(1)?.to_string();
            Ok(wrap_document(follow_path(call.get_jsonb(0)?, [Datum::Text(&step)])))
        }),
        define("@>(jsonb, jsonb) -> bool", |call| Ok(contains_document(call.get_jsonb(0)?, call.get_jsonb(1)?).into())),
        define("<@(jsonb, jsonb) -> bool", |call| Ok(contains_document(call.get_jsonb(1)?, call.get_jsonb(0)?).into())),
        define("?(jsonb, text) -> bool", |call| Ok(contains_key(call.get_jsonb(0)?, call.get_text(1)?).into())),
        define("?|(jsonb, text[]) -> bool", |call| Ok(test_keys(call)?.any(|is_found| is_found).into())),
        define("?&(jsonb, text[]) -> bool", |call| Ok(test_keys(call)?.all(|is_found| is_found).into())),
        define("||(jsonb, jsonb) -> jsonb", |call| {
            store_document(call, &concatenate_documents(call.get_jsonb(0)?, call.get_jsonb(1)?))
        }),
        define("-(jsonb, text) -> jsonb", |call| delete_keys(call, &[call.get_datum(1)])),
        define("-(jsonb, text[]) -> jsonb", |call| delete_keys(call, &call.get_array(1)?.unpack())),
        define("-(jsonb, int4) -> jsonb", |call| {
            let document = require_kind(call.get_jsonb(0)?, Kind::Array, "delete an index from")?;
            store_document(call, &edit_path(document, &[Datum::Text(&call.get_int(1)?.to_string())], None, false)?)
        }),
        define("#-(jsonb, text[]) -> jsonb", edit_document),
        define("jsonb_set(jsonb, text[], jsonb) -> jsonb", edit_document),
        define("jsonb_set(jsonb, text[], jsonb, bool) -> jsonb", edit_document),
        define("jsonb_pretty(jsonb) -> text", |call| call.store_text(&format_pretty(call.get_jsonb(0)?, 0)?)),
        define("array_to_json(anyarray) -> json", |call| store_document(call, &convert_argument(call, 0))),
        define("row_to_json(record) -> json", |call| {
            store_document(call, &convert_to_json(call.get_datum(0), ScalarType::Record, call.zone))
        }),
    ],
];

fn store_document<'a>(call: &Call<'a, '_>, document: &str) -> SqlResult<Datum<'a>> {
    check_value_size(document.len())?;
    jsonb::check_depth(document)?;
    Ok(Datum::Jsonb(call.arena.store_text(document)))
}

fn wrap_document(document: Option<&str>) -> Datum<'_> {
    document.map_or(Datum::Null, Datum::Jsonb)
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

fn is_container(document: &str) -> bool {
    matches!(get_kind(document), Kind::Array | Kind::Object)
}

/// Returns the element at `index`, which counts from the end if it is negative.
fn find_element(document: &str, index: i64) -> Option<&str> {
    let index = if index < 0 { index + list_elements(document).count() as i64 } else { index };
    list_elements(document).nth(index.try_into().ok()?)
}

fn find_child<'a>(call: &Call<'a, '_>) -> SqlResult<Option<&'a str>> {
    let document = call.get_jsonb(0)?;
    Ok(match call.get_datum(1) {
        // PostgreSQL treats a `jsonb` scalar as an array of one element.
        Datum::Int(0 | -1) if !is_container(document) => Some(document),
        Datum::Int(index) => find_element(document, index),
        _ => jsonb::find_member(document, call.get_text(1)?),
    })
}

fn follow_path<'a, 'p>(document: &'a str, path: impl IntoIterator<Item = Datum<'p>>) -> Option<&'a str> {
    path.into_iter().try_fold(document, |parent, step| match get_kind(parent) {
        Kind::Array => find_element(parent, step.as_text()?.parse::<i32>().ok()?.into()),
        _ => jsonb::find_member(parent, step.as_text()?),
    })
}

/// Implements `to_jsonb`.
pub(crate) fn convert_to_json(datum: Datum<'_>, scalar_type: ScalarType, zone: TimeZone) -> String {
    let format_text = || to_text(datum, scalar_type, zone);
    match datum {
        Datum::Null => "null".to_owned(),
        Datum::Bool(value) => value.to_string(),
        Datum::Jsonb(document) => document.to_owned(),
        Datum::Int(_) | Datum::Float(_) | Datum::Numeric(_) if !scalar_type.is_oid() => {
            jsonb::normalize(&format_text()).unwrap_or_else(|_| jsonb::encode_string(&format_text()))
        }
        Datum::Timestamp(_) | Datum::TimestampTz(_) => {
            let mut text = format_text().replacen(' ', "T", 1);
            let end = text.strip_suffix(" BC").unwrap_or(&text).len();
            if text[..end - 2].ends_with(['+', '-']) {
                text.insert_str(end, ":00");
            }
            jsonb::encode_string(&text)
        }
        Datum::Array(fields) if scalar_type == ScalarType::Record => {
            let values = fields.iter().map(|field| convert_to_json(field, ScalarType::Unknown, zone));
            build_object((1..).map(|number| format!("f{number}")).zip(values))
        }
        Datum::Array(elements) => {
            let element_type = scalar_type.get_element_type().unwrap_or(ScalarType::Unknown);
            build_array(elements.iter().map(|element| convert_to_json(element, element_type, zone)))
        }
        _ => jsonb::encode_string(&format_text()),
    }
}

pub(crate) fn convert_to_json_key(datum: Datum<'_>, scalar_type: ScalarType, zone: TimeZone) -> SqlResult<String> {
    if matches!(datum, Datum::Null | Datum::Jsonb(_) | Datum::Array(_)) {
        return Err(report_invalid_parameter("a JSON object key must be a scalar that is not null"));
    }
    Ok(match datum {
        Datum::Float(_) => to_text(datum, scalar_type, zone),
        _ => jsonb::decode_text(&convert_to_json(datum, scalar_type, zone)).into_owned(),
    })
}

fn convert_argument(call: &Call<'_, '_>, index: usize) -> String {
    convert_to_json(call.get_datum(index), call.get_type(index), call.zone)
}

fn build_array_of_arguments<'a>(call: &Call<'a, '_>) -> SqlResult<Datum<'a>> {
    store_document(call, &build_array((0..call.arguments.len()).map(|index| convert_argument(call, index))))
}

fn build_object_of_arguments<'a>(call: &Call<'a, '_>) -> SqlResult<Datum<'a>> {
    if !call.arguments.len().is_multiple_of(2) {
        return Err(report_invalid_parameter("argument list must have even number of elements"));
    }
    let members = (0..call.arguments.len()).step_by(2).map(|index| {
        let key = convert_to_json_key(call.get_datum(index), call.get_type(index), call.zone)?;
        Ok((key, convert_argument(call, index + 1)))
    });
    store_document(call, &build_object(members.collect::<SqlResult<Vec<_>>>()?))
}

fn strip_nulls(document: &str) -> String {
    match get_kind(document) {
        Kind::Array => build_array(list_elements(document).map(strip_nulls)),
        Kind::Object => {
            let members = list_members(document).filter(|member| get_kind(member.1) != Kind::Null);
            build_object(members.map(|(key, value)| (key, strip_nulls(value))))
        }
        _ => document.to_owned(),
    }
}

fn contains_document(outer: &str, inner: &str) -> bool {
    if get_kind(outer) == Kind::Array && !is_container(inner) {
        return list_elements(outer).any(|element| contains_value(element, inner));
    }
    contains_value(outer, inner)
}

fn contains_value(outer: &str, inner: &str) -> bool {
    match (get_kind(outer), get_kind(inner)) {
        (Kind::Object, Kind::Object) => list_members(inner)
            .all(|(key, value)| jsonb::find_member(outer, &key).is_some_and(|found| contains_value(found, value))),
        (Kind::Array, Kind::Array) => {
            list_elements(inner).all(|value| list_elements(outer).any(|element| contains_value(element, value)))
        }
        (Kind::Number, Kind::Number) => jsonb::compare_documents(outer, inner).is_eq(),
        _ => outer == inner,
    }
}

fn is_string(document: &str, contents: &str) -> bool {
    get_kind(document) == Kind::String && jsonb::decode_text(document) == contents
}

fn contains_key(document: &str, key: &str) -> bool {
    jsonb::find_member(document, key).is_some()
        || list_elements(document).chain([document]).any(|element| is_string(element, key))
}

fn test_keys<'a>(call: &Call<'a, '_>) -> SqlResult<impl Iterator<Item = bool> + use<'a>> {
    let document = call.get_jsonb(0)?;
    Ok(call.get_array(1)?.iter().filter_map(move |key| Some(contains_key(document, key.as_text()?))))
}

fn concatenate_documents<'a>(left: &'a str, right: &'a str) -> String {
    if (get_kind(left), get_kind(right)) == (Kind::Object, Kind::Object) {
        return build_object(list_members(left).chain(list_members(right)));
    }
    let flatten =
        |document: &'a str| list_elements(document).chain((get_kind(document) != Kind::Array).then_some(document));
    build_array(flatten(left).chain(flatten(right)))
}

fn delete_keys<'a>(call: &Call<'a, '_>, keys: &[Datum<'_>]) -> SqlResult<Datum<'a>> {
    let document = call.get_jsonb(0)?;
    let result = if get_kind(document) == Kind::Array {
        let is_deleted = |element: &str| keys.iter().filter_map(Datum::as_text).any(|key| is_string(element, key));
        build_array(list_elements(document).filter(|element| !is_deleted(element)))
    } else {
        let members = list_members(require_kind(document, Kind::Object, "delete from")?);
        build_object(members.filter(|(key, _)| !keys.contains(&Datum::Text(key))))
    };
    store_document(call, &result)
}

/// Implements `jsonb_set`, or `#-` if there is no replacement.
fn edit_document<'a>(call: &Call<'a, '_>) -> SqlResult<Datum<'a>> {
    let document = call.get_jsonb(0)?;
    if !is_container(document) {
        return Err(report_invalid_parameter("cannot change a path in a JSON scalar"));
    }
    let replacement = if call.arguments.len() > 2 { Some(call.get_jsonb(2)?) } else { None };
    let creates = replacement.is_some() && call.get_datum(3).as_bool().unwrap_or(true);
    if !creates && matches!(document, "[]" | "{}") {
        return Ok(call.get_datum(0));
    }
    store_document(call, &edit_path(document, &call.get_array(1)?.unpack(), replacement, creates)?)
}

fn edit_path(document: &str, path: &[Datum<'_>], replacement: Option<&str>, creates: bool) -> SqlResult<String> {
    let Some((step, rest)) = path.split_first() else {
        return Ok(document.to_owned());
    };
    let step =
        step.as_text().ok_or_else(|| SqlError::new(SqlState::NULL_VALUE_NOT_ALLOWED, "a path element is null"))?;
    if !is_container(document) {
        return Ok(document.to_owned());
    }
    let edit_child = |child: Option<&str>| match child {
        Some(child) if !rest.is_empty() => edit_path(child, rest, replacement, creates).map(Some),
        _ => Ok(replacement.filter(|_| rest.is_empty() && (creates || child.is_some())).map(str::to_owned)),
    };
    if get_kind(document) == Kind::Object {
        let child = edit_child(jsonb::find_member(document, step))?;
        let others = list_members(document).filter(|member| member.0 != step);
        return Ok(build_object(others.chain(child.as_deref().map(|child| (Cow::Borrowed(step), child)))));
    }
    let mut elements: Vec<&str> = list_elements(document).collect();
    let index = tidemark_repr::parse_text(step, ScalarType::Int4, TimeZone::UTC, &Arena::new())?.as_int().unwrap_or(0);
    let index = if index < 0 { index + elements.len() as i64 } else { index };
    let previous = usize::try_from(index).ok().and_then(|index| elements.get(index).copied());
    let (child, start) = (edit_child(previous)?, index.clamp(0, elements.len() as i64) as usize);
    elements.splice(start..start + usize::from(previous.is_some()), child.as_deref());
    Ok(build_array(elements))
}

fn format_pretty(document: &str, depth: usize) -> SqlResult<String> {
    if !is_container(document) {
        return Ok(document.to_owned());
    }
    let indent = "    ".repeat(depth);
    let members = list_members(document).map(|(key, value)| (jsonb::encode_string(&key) + ": ", value));
    let mut text = document[..1].to_owned();
    for (index, (label, value)) in
        members.chain(list_elements(document).map(|value| (String::new(), value))).enumerate()
    {
        text.extend([
            if index == 0 { "\n    " } else { ",\n    " },
            &indent,
            &label,
            &format_pretty(value, depth + 1)?,
        ]);
        check_value_size(text.len())?;
    }
    Ok(text + "\n" + &indent + if document.starts_with('[') { "]" } else { "}" })
}
