//! The results of aggregates that store their inputs.

use tidemark_repr::work::{charge_rows, charge_sort};
use tidemark_repr::{Arena, Datum, Diff, KeyPacker, RowRef, ScalarType, SqlError, SqlResult, SqlState};

use super::multiset::{Multiset, SortedRow};
use super::{AggregateFunction, AggregateKind, FloatSequence, FloatStatistic, OrderStatistic, SortDirection};
use crate::builtin::check_value_size;
use crate::builtin::json_conversion::{JsonAggregate, JsonType};
use crate::cost::charge_bytes;

/// The most values that a sequential aggregate adds, which takes seconds. A join can make the counts of rows far larger.
const MAX_SEQUENCE_LENGTH: usize = 1 << 30;

pub(super) fn finish_collection<'a>(
    rows: &'a Multiset,
    function: &AggregateFunction,
    arena: &'a Arena,
) -> SqlResult<Datum<'a>> {
    let entries =
        rows.iter().inspect(|_| charge_rows(1)).filter(|entry| entry.1 > 0).map(|(row, diff)| (row.get_value(), diff));
    Ok(match function.kind {
        AggregateKind::Min => rows.find_extreme(false).map(SortedRow::get_value).into(),
        AggregateKind::Max => rows.find_extreme(true).map(SortedRow::get_value).into(),
        AggregateKind::BitAnd => entries.filter_map(|entry| entry.0.as_int()).reduce(|all, next| all & next).into(),
        AggregateKind::BitOr => entries.filter_map(|entry| entry.0.as_int()).reduce(|any, next| any | next).into(),
        AggregateKind::OrderedSet { statistic, is_descending } => {
            let mut values: Vec<_> = entries.filter(|entry| !entry.0.is_null()).collect();
            if is_descending {
                values.reverse();
            }
            match (statistic, rows.iter().next().and_then(|(row, _)| row.0.iter().nth(1))) {
                (OrderStatistic::Mode, _) => find_mode(&values),
                (_, Some(Datum::Float(fraction))) => find_percentile(&values, fraction, statistic)?,
                _ => Datum::Null,
            }
        }
        AggregateKind::Sequential(statistic) => compute_sequence(rows, &function.order, statistic)?,
        kind => concatenate_rows(&sort_rows(rows, &function.order)?, kind, arena)?,
    })
}

/// Computes `statistic` of every occurrence in `order`.
fn compute_sequence(rows: &Multiset, order: &[SortDirection], statistic: FloatStatistic) -> SqlResult<Datum<'static>> {
    let entries = sort_entries(rows, order);
    if entries.iter().map(|(_, count)| *count).fold(0, usize::saturating_add) > MAX_SEQUENCE_LENGTH {
        let message = format!("a float aggregate with ORDER BY has more than {MAX_SEQUENCE_LENGTH} input rows");
        return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
    }
    let mut sequence = FloatSequence::new(statistic);
    for (row, count) in entries {
        charge_bytes(row.as_bytes().len());
        for value in std::iter::repeat_n(row.get_datum(0), count) {
            charge_rows(1);
            sequence.push_value(value);
        }
    }
    sequence.compute_result()
}

/// Lists every occurrence in `order`, for a result that contains them.
fn sort_rows<'a>(rows: &'a Multiset, order: &[SortDirection]) -> SqlResult<Vec<&'a RowRef>> {
    let sizes = rows.iter().map(|(row, diff)| row.0.as_bytes().len().saturating_mul(diff.max(0) as usize));
    let byte_count = sizes.fold(0, usize::saturating_add);
    check_value_size(byte_count)?;
    charge_bytes(byte_count);
    Ok(sort_entries(rows, order).into_iter().flat_map(|(row, count)| std::iter::repeat_n(row, count)).collect())
}

/// Lists the distinct rows with their counts in `order`, which applies to the trailing columns.
fn sort_entries<'a>(rows: &'a Multiset, order: &[SortDirection]) -> Vec<(&'a RowRef, usize)> {
    let mut entries: Vec<(&RowRef, usize)> = rows.iter().map(|(row, diff)| (&*row.0, diff.max(0) as usize)).collect();
    charge_sort(entries.len());
    let mut packer = KeyPacker::new();
    entries.sort_by_cached_key(|(row, _)| {
        charge_rows(1);
        let sort_keys = row.iter().skip(row.count_columns().saturating_sub(order.len()));
        for (datum, direction) in sort_keys.zip(order) {
            packer.push_ordered(datum, direction.descending, direction.nulls_first);
        }
        packer.finish()
    });
    entries
}

fn concatenate_rows<'a>(rows: &[&RowRef], kind: AggregateKind, arena: &'a Arena) -> SqlResult<Datum<'a>> {
    let values = rows.iter().map(|row| row.get_datum(0));
    let collect_jsonb = |key_type, value_type, zone| {
        JsonAggregate { json_type: JsonType::Jsonb, key_type, value_type, zone }.collect_rows(rows, arena)
    };
    match kind {
        _ if rows.is_empty() => Ok(Datum::Null),
        AggregateKind::StringAgg => Ok(join_strings(rows).map(|text| arena.store_text(&text)).into()),
        AggregateKind::Json(aggregate) => aggregate.collect_rows(rows, arena),
        AggregateKind::JsonbAgg(value_type, zone) => collect_jsonb(None, value_type, zone),
        AggregateKind::JsonbObjectAgg(value_type, zone) => collect_jsonb(Some(ScalarType::Unknown), value_type, zone),
        _ => Ok(arena.store_array(values)),
    }
}

fn join_strings(rows: &[&RowRef]) -> Option<String> {
    let mut items = rows.iter().filter_map(|row| Some((row.get_datum(0).as_text()?, row.get_datum(1).as_text())));
    let mut result = items.next()?.0.to_owned();
    result.extend(items.flat_map(|(value, delimiter)| [delimiter.unwrap_or(""), value]));
    Some(result)
}

/// Returns the first of the most frequent among the sorted `values`, each of which has a count.
fn find_mode<'a>(values: &[(Datum<'a>, Diff)]) -> Datum<'a> {
    let runs = values.chunk_by(|left, right| left.0 == right.0);
    runs.rev().max_by_key(|run| run.iter().map(|entry| entry.1).sum::<Diff>()).map(|run| run[0].0).into()
}

/// Returns the percentile at `fraction` of the sorted `values`, each of which has a count.
fn find_percentile<'a>(values: &[(Datum<'a>, Diff)], fraction: f64, statistic: OrderStatistic) -> SqlResult<Datum<'a>> {
    if !(0.0..=1.0).contains(&fraction) {
        let message = format!("percentile value {fraction} is not between 0 and 1");
        return Err(SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, message));
    }
    let row_count = values.iter().map(|entry| entry.1).sum::<Diff>() as f64;
    let get_value = |index: f64| {
        let mut remaining = index as Diff;
        let found = values.iter().find(|entry| {
            remaining -= entry.1;
            remaining < 0
        });
        Datum::from(found.map(|entry| entry.0))
    };
    if statistic == OrderStatistic::DiscretePercentile {
        return Ok(get_value(((fraction * row_count).ceil() - 1.0).max(0.0)));
    }
    let position = fraction * (row_count - 1.0);
    Ok(match (get_value(position.floor()), get_value(position.ceil())) {
        (Datum::Float(low), Datum::Float(high)) if position.fract() != 0.0 => {
            Datum::Float(low + position.fract() * (high - low))
        }
        (low, _) => low,
    })
}
