//! The results of aggregates that store their inputs.

use tidemark_repr::{Arena, Datum, KeyPacker, RowRef, ScalarType, SqlError, SqlResult, SqlState, jsonb};

use super::multiset::{Multiset, SortedRow};
use super::{AggregateFunction, AggregateKind, SortDirection};
use crate::builtin::check_value_size;
use crate::builtin::json::{convert_to_json, convert_to_json_key};

pub(super) fn finish_collection<'a>(
    rows: &'a Multiset,
    function: &AggregateFunction,
    arena: &'a Arena,
) -> SqlResult<Datum<'a>> {
    let mut entries = rows.iter().filter(|entry| entry.1 > 0).map(|(row, diff)| (row.get_value(), diff));
    Ok(match function.kind {
        AggregateKind::Min => rows.find_extreme(false).map(SortedRow::get_value).into(),
        AggregateKind::Max => rows.find_extreme(true).map(SortedRow::get_value).into(),
        AggregateKind::BitAnd => entries.filter_map(|entry| entry.0.as_int()).reduce(|all, next| all & next).into(),
        AggregateKind::BitOr => entries.filter_map(|entry| entry.0.as_int()).reduce(|any, next| any | next).into(),
        AggregateKind::SingleValue => match (entries.next(), entries.next()) {
            (None, _) => Datum::Null,
            (Some((value, 1)), None) => value,
            _ => {
                let message = "more than one row returned by a subquery used as an expression";
                return Err(SqlError::new(SqlState::CARDINALITY_VIOLATION, message));
            }
        },
        kind => concatenate_rows(&sort_rows(rows, &function.order)?, kind, arena)?,
    })
}

/// Lists every occurrence in `order`, which applies to the trailing columns.
fn sort_rows<'a>(rows: &'a Multiset, order: &[SortDirection]) -> SqlResult<Vec<&'a RowRef>> {
    let mut entries: Vec<(&RowRef, usize)> = rows.iter().map(|(row, diff)| (&*row.0, diff.max(0) as usize)).collect();
    let sizes = entries.iter().map(|(row, count)| row.as_bytes().len().saturating_mul(*count));
    check_value_size(sizes.fold(0, usize::saturating_add))?;
    let mut packer = KeyPacker::new();
    entries.sort_by_cached_key(|(row, _)| {
        let sort_keys = row.iter().skip(row.count_columns().saturating_sub(order.len()));
        for (datum, direction) in sort_keys.zip(order) {
            packer.push_ordered(datum, direction.descending, direction.nulls_first);
        }
        packer.finish()
    });
    Ok(entries.into_iter().flat_map(|(row, count)| std::iter::repeat_n(row, count)).collect())
}

fn concatenate_rows<'a>(rows: &[&RowRef], kind: AggregateKind, arena: &'a Arena) -> SqlResult<Datum<'a>> {
    let values = rows.iter().map(|row| row.get_datum(0));
    let document = match kind {
        _ if rows.is_empty() => return Ok(Datum::Null),
        AggregateKind::StringAgg => return Ok(join_strings(rows).map(|text| arena.store_text(&text)).into()),
        AggregateKind::JsonbAgg(value_type, zone) => {
            jsonb::build_array(values.map(|value| convert_to_json(value, value_type, zone)))
        }
        AggregateKind::JsonbObjectAgg(value_type, zone) => {
            let members = rows.iter().map(|row| {
                let key = convert_to_json_key(row.get_datum(0), ScalarType::Unknown, zone)?;
                Ok((key, convert_to_json(row.get_datum(1), value_type, zone)))
            });
            jsonb::build_object(members.collect::<SqlResult<Vec<_>>>()?)
        }
        _ => return Ok(arena.store_array(values)),
    };
    jsonb::check_depth(&document)?;
    Ok(Datum::Jsonb(arena.store_text(&document)))
}

fn join_strings(rows: &[&RowRef]) -> Option<String> {
    let mut items = rows.iter().filter_map(|row| Some((row.get_datum(0).as_text()?, row.get_datum(1).as_text())));
    let mut result = items.next()?.0.to_owned();
    result.extend(items.flat_map(|(value, delimiter)| [delimiter.unwrap_or(""), value]));
    Some(result)
}
