//! The functions and operators that only `jsonb` has: subscripts, containment and edits.

use std::borrow::Cow;

use tidemark_repr::jsonb::{self, Kind, build_array, build_object, get_kind, list_elements, list_members};
use tidemark_repr::{Arena, Datum, ScalarType, SqlError, SqlResult, SqlState, TimeZone};

use super::json::{follow_step, is_container, require_kind};
use super::json_conversion::JsonType;
use super::{Call, Definition, check_value_size, define, report_invalid_parameter};
use crate::cost::charge_bytes;

pub(super) const TABLE: &[Definition] = &[
    define("[](jsonb, text) -> jsonb", |call| {
        Ok(follow_step(call.get_jsonb(0)?, call.get_datum(1), JsonType::Jsonb).map(Datum::Jsonb).into())
    }),
    define("[](jsonb, int4) -> jsonb", |call| {
        let step = call.get_int(1)?.to_string();
        Ok(follow_step(call.get_jsonb(0)?, Datum::Text(&step), JsonType::Jsonb).map(Datum::Jsonb).into())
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
];

fn store_document<'a>(call: &Call<'a, '_>, document: &str) -> SqlResult<Datum<'a>> {
    JsonType::Jsonb.store_document(document, call.arena)
}

fn contains_document(outer: &str, inner: &str) -> bool {
    if get_kind(outer) == Kind::Array && !is_container(inner) {
        return list_elements(outer).any(|element| contains_value(element, inner));
    }
    contains_value(outer, inner)
}

fn contains_value(outer: &str, inner: &str) -> bool {
    // Each part of `inner` is searched in all of `outer`.
    let charge_search = || charge_bytes(outer.len());
    match (get_kind(outer), get_kind(inner)) {
        (Kind::Object, Kind::Object) => list_members(inner)
            .inspect(|_| charge_search())
            .all(|(key, value)| jsonb::find_member(outer, &key).is_some_and(|found| contains_value(found, value))),
        (Kind::Array, Kind::Array) => list_elements(inner)
            .inspect(|_| charge_search())
            .all(|value| list_elements(outer).any(|element| contains_value(element, value))),
        (Kind::Number, Kind::Number) => jsonb::compare_documents(outer, inner).is_eq(),
        _ => outer == inner,
    }
}

fn is_string(document: &str, contents: &str) -> bool {
    get_kind(document) == Kind::String && jsonb::decode_text(document) == contents
}

fn contains_key(document: &str, key: &str) -> bool {
    charge_bytes(document.len());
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
    let list_keys = || keys.iter().filter_map(Datum::as_text).inspect(|key| charge_bytes(1 + key.len()));
    let result = if get_kind(document) == Kind::Array {
        let is_deleted = |element: &str| list_keys().any(|key| is_string(element, key));
        build_array(list_elements(document).filter(|element| !is_deleted(element)))
    } else {
        let members = list_members(require_kind(document, Kind::Object, "delete from")?);
        build_object(members.filter(|(key, _)| list_keys().all(|deleted| deleted != key)))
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
    charge_bytes(document.len());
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
    charge_bytes(document.len());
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
