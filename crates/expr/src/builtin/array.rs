//! Functions of one-dimensional arrays, whose subscripts start at 1.

use tidemark_repr::work::charge_rows;
use tidemark_repr::{Datum, RowRef, ScalarType, SqlResult, try_to_text};

use super::{Call, Definition, build_array, check_value_size, define, define_nullable};
use crate::cost::charge_bytes;

pub(super) const TABLE: &[Definition] = &[
    define("[](anyarray, int4) -> anyelement", |call| Ok(get_element(call.get_array(0)?, call.get_int(1)? - 1))),
    define("int2vector_get(int2vector, int4) -> int2", |call| Ok(get_element(call.get_array(0)?, call.get_int(1)?))),
    define("array_slice(anyarray, int4, int4) -> anyarray", |call| {
        let head = call.get_array(0)?.split_at((call.get_int(2)? - get_lower_bound(call) + 1).max(0) as usize).0;
        Ok(Datum::Array(head.split_at((call.get_int(1)? - get_lower_bound(call)).max(0) as usize).1))
    }),
    define("cardinality(anyarray) -> int4", |call| Ok(Datum::Int(call.get_array(0)?.count_columns() as i64))),
    define("array_ndims(anyarray) -> int4", |call| Ok(get_length(call)?.map(|_| 1).into())),
    define("array_length(anyarray, int4) -> int4", |call| Ok(get_length(call)?.into())),
    define("array_lower(anyarray, int4) -> int4", |call| Ok(get_length(call)?.map(|_| get_lower_bound(call)).into())),
    define("array_upper(anyarray, int4) -> int4", |call| {
        Ok(get_length(call)?.map(|length| get_lower_bound(call) + length - 1).into())
    }),
    define_nullable("||(anyarray, anyarray) -> anyarray", |call| concatenate_arrays(call, [true, true])),
    define_nullable("||(anyarray, anyelement) -> anyarray", |call| concatenate_arrays(call, [true, false])),
    define_nullable("||(anyelement, anyarray) -> anyarray", |call| concatenate_arrays(call, [false, true])),
    define_nullable("array_cat(anyarray, anyarray) -> anyarray", |call| concatenate_arrays(call, [true, true])),
    define_nullable("array_append(anyarray, anyelement) -> anyarray", |call| concatenate_arrays(call, [true, false])),
    define_nullable("array_prepend(anyelement, anyarray) -> anyarray", |call| concatenate_arrays(call, [false, true])),
    define_nullable("array_position(anyarray, anyelement) -> int4", |call| {
        let index = call.get_datum(0).as_array().into_iter().flatten().position(|element| element == call.get_datum(1));
        Ok(index.map(|index| index as i64 + get_lower_bound(call)).into())
    }),
    define_nullable("array_remove(anyarray, anyelement) -> anyarray", |call| replace_elements(call, None)),
    define_nullable("array_replace(anyarray, anyelement, anyelement) -> anyarray", |call| {
        replace_elements(call, Some(call.get_datum(2)))
    }),
    define("@>(anyarray, anyarray) -> bool", |call| Ok(test_elements(call, 0, 1)?.all(|is_found| is_found).into())),
    define("<@(anyarray, anyarray) -> bool", |call| Ok(test_elements(call, 1, 0)?.all(|is_found| is_found).into())),
    define("&&(anyarray, anyarray) -> bool", |call| Ok(test_elements(call, 0, 1)?.any(|is_found| is_found).into())),
    define_nullable("array_to_string(anyarray, text) -> text", join_elements),
    define_nullable("array_to_string(anyarray, text, text) -> text", join_elements),
    define_nullable("string_to_array(text, text) -> text[]", split_to_array),
    define_nullable("string_to_array(text, text, text) -> text[]", split_to_array),
];

fn get_element(array: &RowRef, index: i64) -> Datum<'_> {
    usize::try_from(index).map_or(Datum::Null, |index| array.get_datum(index))
}

fn get_lower_bound(call: &Call<'_, '_>) -> i64 {
    (call.get_type(0) != ScalarType::Int2Vector).into()
}

/// Returns the length of the requested dimension. An empty array has no dimensions.
fn get_length(call: &Call<'_, '_>) -> SqlResult<Option<i64>> {
    Ok(Some(call.get_array(0)?.count_columns() as i64).filter(|length| *length > 0 && call.get_int_or(1, 1) == 1))
}

fn concatenate_arrays<'a>(call: &Call<'a, '_>, is_array: [bool; 2]) -> SqlResult<Datum<'a>> {
    if is_array == [true, true] && call.arguments.iter().all(Datum::is_null) {
        return Ok(Datum::Null);
    }
    let mut elements = tidemark_repr::RowPacker::new();
    for (argument, is_array) in call.arguments.iter().zip(is_array) {
        match argument.as_array() {
            _ if !is_array => elements.push(*argument),
            array => array.into_iter().for_each(|array| elements.push_row(array)),
        }
    }
    check_value_size(elements.as_row().as_bytes().len())?;
    Ok(Datum::Array(call.arena.store_row(elements.as_row())))
}

fn replace_elements<'a>(call: &Call<'a, '_>, replacement: Option<Datum<'a>>) -> SqlResult<Datum<'a>> {
    let Some(array) = call.get_datum(0).as_array() else { return Ok(Datum::Null) };
    let match_count = array.iter().filter(|element| *element == call.get_datum(1)).count();
    check_value_size(match_count.saturating_mul(tidemark_repr::Row::pack(replacement).as_bytes().len()))?;
    let replace = |element| if element == call.get_datum(1) { replacement } else { Some(element) };
    build_array(array.iter().filter_map(replace), call.arena)
}

/// Tests for each element of the argument `inner` whether the argument `outer` contains it.
fn test_elements<'a>(
    call: &Call<'a, '_>,
    outer: usize,
    inner: usize,
) -> SqlResult<impl Iterator<Item = bool> + use<'a>> {
    let outer = call.get_array(outer)?;
    Ok(call.get_array(inner)?.iter().map(move |value| {
        charge_bytes(outer.as_bytes().len());
        !value.is_null() && outer.iter().any(|element| element == value)
    }))
}

fn join_elements<'a>(call: &Call<'a, '_>) -> SqlResult<Datum<'a>> {
    let (Some(array), Some(separator)) = (call.get_datum(0).as_array(), call.get_datum(1).as_text()) else {
        return Ok(Datum::Null);
    };
    let element_type = call.get_type(0).get_element_type().unwrap_or(ScalarType::Unknown);
    let format_element = |element: Datum<'_>| match element {
        Datum::Null => call.get_datum(2).as_text().map(|text| Ok(text.to_owned())),
        _ => Some(try_to_text(element, element_type, call.zone)),
    };
    call.try_join_texts(array.iter().filter_map(format_element), separator)
}

/// Splits the first argument at the second, or into characters if that is NULL.
pub(crate) fn split_by_delimiter<'a>(call: &Call<'a, '_>) -> Option<impl Iterator<Item = Datum<'a>> + use<'a>> {
    let text = call.get_datum(0).as_text()?;
    let parts: Box<dyn Iterator<Item = &'a str>> = match call.get_datum(1).as_text() {
        _ if text.is_empty() => Box::new(std::iter::empty()),
        None => Box::new(text.split_inclusive(|_| true)),
        Some("") => Box::new(std::iter::once(text)),
        Some(delimiter) => Box::new(text.split(delimiter)),
    };
    let null_text = call.get_datum(2).as_text();
    Some(parts.inspect(|_| charge_rows(1)).map(move |part| (Some(part) != null_text).then_some(part).into()))
}

fn split_to_array<'a>(call: &Call<'a, '_>) -> SqlResult<Datum<'a>> {
    split_by_delimiter(call).map_or(Ok(Datum::Null), |parts| build_array(parts, call.arena))
}
