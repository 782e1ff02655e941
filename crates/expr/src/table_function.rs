//! Functions that return a set of rows.

use std::cmp::Ordering;
use std::sync::LazyLock;

use serde::{Deserialize, Serialize};
use tidemark_repr::jsonb::{self, Kind};
use tidemark_repr::{Arena, Column, Datum, Numeric, Row, RowPacker, ScalarType, SqlResult, TimeZone};

use crate::builtin::array::split_by_delimiter;
use crate::builtin::datetime::shift_datum;
use crate::builtin::json::{extract_text, get_document, require_kind};
use crate::builtin::json_conversion::JsonType;
use crate::builtin::pattern::split_by_regex;
use crate::builtin::regex::Regex;
use crate::builtin::{Call, build_array, report_invalid_parameter};
use crate::cost::charge_call;
use crate::overload::{Signature, select_overload};
use crate::resolve::report_function_mismatch;
use crate::time_zone::is_instant_type;

/// A function that returns a set of rows.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum TableFunction {
    /// `generate_series` of numbers or timestamps.
    GenerateSeries(TimeZone),
    /// `generate_subscripts`, with the subscript of the first element.
    GenerateSubscripts(i64),
    /// `unnest` of one array.
    Unnest,
    /// `_pg_expandarray`: each element with its one-based index.
    ExpandArray,
    /// `jsonb_array_elements`.
    JsonbArrayElements,
    /// `jsonb_array_elements_text`.
    JsonbArrayElementsText,
    /// `jsonb_each`.
    JsonbEach,
    /// `jsonb_each_text`.
    JsonbEachText,
    /// `jsonb_object_keys`.
    JsonbObjectKeys,
    /// `regexp_matches`.
    RegexpMatches,
    /// `regexp_split_to_table`.
    RegexpSplitToTable,
    /// `string_to_table`.
    StringToTable,
    /// `json_array_elements`.
    JsonArrayElements,
    /// `json_array_elements_text`.
    JsonArrayElementsText,
    /// `json_each`.
    JsonEach,
    /// `json_each_text`.
    JsonEachText,
    /// `json_object_keys`.
    JsonObjectKeys,
}

/// The overload that a call of a table function selects.
#[derive(Clone, Debug, PartialEq)]
pub struct TableResolution {
    /// The function.
    pub function: TableFunction,
    /// The type to which each argument must be cast.
    pub argument_types: Vec<ScalarType>,
    /// The result columns. A column without a name of its own has the name of the function.
    pub columns: Vec<Column>,
}

const SERIES: TableFunction = TableFunction::GenerateSeries(TimeZone::UTC);

#[rustfmt::skip]
const DECLARATIONS: &[(&str, TableFunction)] = &[
    ("generate_series(int4, int4) -> int4", SERIES),
    ("generate_series(int4, int4, int4) -> int4", SERIES),
    ("generate_series(int8, int8) -> int8", SERIES),
    ("generate_series(int8, int8, int8) -> int8", SERIES),
    ("generate_series(numeric, numeric) -> numeric", SERIES),
    ("generate_series(numeric, numeric, numeric) -> numeric", SERIES),
    ("generate_series(timestamp, timestamp, interval) -> timestamp", SERIES),
    ("generate_series(timestamptz, timestamptz, interval) -> timestamptz", SERIES),
    ("generate_subscripts(int2vector, int4) -> int4", TableFunction::GenerateSubscripts(0)),
    ("generate_subscripts(anyarray, int4) -> int4", TableFunction::GenerateSubscripts(1)),
    ("unnest(anyarray) -> anyelement", TableFunction::Unnest),
    ("_pg_expandarray(anyarray) -> x anyelement, n int4", TableFunction::ExpandArray),
    ("jsonb_array_elements(jsonb) -> value jsonb", TableFunction::JsonbArrayElements),
    ("json_array_elements(json) -> value json", TableFunction::JsonArrayElements),
    ("jsonb_array_elements_text(jsonb) -> value text", TableFunction::JsonbArrayElementsText),
    ("json_array_elements_text(json) -> value text", TableFunction::JsonArrayElementsText),
    ("jsonb_each(jsonb) -> key text, value jsonb", TableFunction::JsonbEach),
    ("json_each(json) -> key text, value json", TableFunction::JsonEach),
    ("jsonb_each_text(jsonb) -> key text, value text", TableFunction::JsonbEachText),
    ("json_each_text(json) -> key text, value text", TableFunction::JsonEachText),
    ("jsonb_object_keys(jsonb) -> text", TableFunction::JsonbObjectKeys),
    ("json_object_keys(json) -> text", TableFunction::JsonObjectKeys),
    ("regexp_matches(text, text) -> text[]", TableFunction::RegexpMatches),
    ("regexp_matches(text, text, text) -> text[]", TableFunction::RegexpMatches),
    ("regexp_split_to_table(text, text) -> text", TableFunction::RegexpSplitToTable),
    ("regexp_split_to_table(text, text, text) -> text", TableFunction::RegexpSplitToTable),
    ("string_to_table(text, text) -> text", TableFunction::StringToTable),
];

static OVERLOADS: LazyLock<Vec<(Signature, &TableFunction)>> = LazyLock::new(|| {
    DECLARATIONS.iter().map(|(declaration, function)| (Signature::parse(declaration), function)).collect()
});

/// Returns whether the lowercase `name` is a table function.
pub fn is_table_function(name: &str) -> bool {
    OVERLOADS.iter().any(|(signature, _)| signature.name == name)
}

/// Resolves the table function with the lowercase `name`.
pub fn resolve_table_function(name: &str, arguments: &[ScalarType], zone: TimeZone) -> SqlResult<TableResolution> {
    let is_vector = arguments.first() == Some(&ScalarType::Int2Vector);
    let overloads = (OVERLOADS.iter())
        .filter(|(signature, _)| signature.name == name)
        .filter(|(_, function)| is_vector || **function != TableFunction::GenerateSubscripts(0))
        .map(|(signature, function)| (signature, *function));
    let (signature, function, instance) = select_overload(overloads, arguments, false)
        .map_err(|mismatch| report_function_mismatch(name, arguments, mismatch))?;
    let names = signature.results.iter().map(|(column, _)| if column.is_empty() { name } else { column });
    Ok(TableResolution {
        function: match function {
            TableFunction::GenerateSeries(_) if instance.argument_types.iter().copied().any(is_instant_type) => {
                TableFunction::GenerateSeries(zone)
            }
            other => other.clone(),
        },
        argument_types: instance.argument_types,
        columns: names.zip(instance.result_types).map(|(name, scalar_type)| Column::new(name, scalar_type)).collect(),
    })
}

impl TableFunction {
    /// Returns the number of result columns.
    pub fn get_arity(&self) -> usize {
        match self {
            Self::ExpandArray | Self::JsonbEach | Self::JsonbEachText | Self::JsonEach | Self::JsonEachText => 2,
            _ => 1,
        }
    }

    /// Calls `emit` with each result row in order, until it returns an error. The number of rows
    /// is unbounded, so `emit` enforces the caller's limits.
    pub fn evaluate<'a>(&self, arguments: &[Datum<'a>], arena: &'a Arena, emit: &mut Emit<'_>) -> SqlResult<()> {
        if *self != Self::StringToTable && arguments.iter().any(Datum::is_null) {
            return Ok(());
        }
        charge_call(arguments);
        let call = Call { arguments, argument_types: &[], arena, zone: TimeZone::UTC };
        match self {
            Self::GenerateSeries(zone) => generate_series(&Call { zone: *zone, ..call }, emit),
            Self::GenerateSubscripts(first) => {
                let length = if call.get_int(1)? == 1 { call.get_array(0)?.count_columns() } else { 0 };
                (*first..).take(length).try_for_each(|subscript| emit(&[subscript.into()]))
            }
            Self::Unnest | Self::ExpandArray => (call.get_array(0)?.iter().zip(1..))
                .try_for_each(|(element, index)| emit(&[element, Datum::Int(index)][..self.get_arity()])),
            Self::JsonbArrayElements | Self::JsonbArrayElementsText => {
                self.emit_elements(call.get_jsonb(0)?, arena, emit)
            }
            Self::JsonArrayElements => self.emit_elements(call.get_json(0)?.trim_ascii(), arena, emit),
            Self::JsonArrayElementsText => self.emit_elements(get_document(&call, JsonType::Json)?, arena, emit),
            Self::JsonbEach | Self::JsonbEachText | Self::JsonbObjectKeys => {
                self.emit_members(call.get_jsonb(0)?, arena, emit)
            }
            Self::JsonEach | Self::JsonEachText | Self::JsonObjectKeys => {
                self.emit_members(get_document(&call, JsonType::Json)?, arena, emit)
            }
            Self::RegexpMatches => Regex::compile(call.get_text(1)?, call.get_text_or(2, ""))?
                .list_selected_matches(call.get_text(0)?)
                .try_for_each(|found| emit(&[build_array(found.list_captures(), &Arena::new())?])),
            Self::RegexpSplitToTable => {
                split_by_regex(&call, |mut parts| Iterator::try_for_each(&mut parts, |part| emit(&[part])))
            }
            Self::StringToTable => split_by_delimiter(&call).into_iter().flatten().try_for_each(|part| emit(&[part])),
        }
    }

    fn convert_json<'a>(&self, document: &'a str, arena: &'a Arena) -> Datum<'a> {
        match self {
            Self::JsonbArrayElements | Self::JsonbEach => Datum::Jsonb(document),
            Self::JsonArrayElements | Self::JsonEach => Datum::Json(document),
            _ => extract_text(Some(document), arena),
        }
    }

    fn emit_elements<'a>(&self, document: &'a str, arena: &'a Arena, emit: &mut Emit<'_>) -> SqlResult<()> {
        let array = require_kind(document, Kind::Array, "extract elements from")?;
        jsonb::list_elements(array).try_for_each(|element| emit(&[self.convert_json(element, arena)]))
    }

    fn emit_members<'a>(&self, document: &'a str, arena: &'a Arena, emit: &mut Emit<'_>) -> SqlResult<()> {
        let object = require_kind(document, Kind::Object, "extract members from")?;
        jsonb::list_members(object).try_for_each(|(key, value)| {
            emit(&[arena.store_text(&key).into(), self.convert_json(value, arena)][..self.get_arity()])
        })
    }
}

/// The consumer of a table function's rows.
type Emit<'e> = dyn FnMut(&[Datum<'_>]) -> SqlResult<()> + 'e;

fn generate_series(call: &Call<'_, '_>, emit: &mut Emit<'_>) -> SqlResult<()> {
    let (mut current, stop) = (call.get_datum(0), call.get_datum(1));
    let (step, direction) = match (current, call.get_datum(2)) {
        (_, Datum::Int(step)) => (step.into(), step.cmp(&0)),
        (_, Datum::Numeric(step)) => (step.into(), step.cmp(&Numeric::ZERO)),
        (_, Datum::Interval(step)) => (step.into(), step.to_total_microseconds().cmp(&0)),
        (Datum::Numeric(_), _) => (Datum::Numeric(1.into()), Ordering::Greater),
        _ => (Datum::Int(1), Ordering::Greater),
    };
    if direction.is_eq() || call.arguments.contains(&Numeric::NAN.into()) {
        return Err(report_invalid_parameter("generate_series requires a nonzero step and arguments that are not NaN"));
    }
    if let (Datum::Numeric(_), Datum::Numeric(step)) = (current, step) {
        return generate_numerics(current, stop, step, direction, emit);
    }
    while current.cmp(&stop) != direction {
        emit(&[current])?;
        let next = match (current, step) {
            (Datum::Int(value), Datum::Int(step)) => value.checked_add(step).into(),
            _ => shift_datum(&Call { arguments: &[current], ..*call }, 0, call.get_interval(2)?)?,
        };
        if next.is_null() {
            break;
        }
        if next == current {
            return Err(report_invalid_parameter(format!("generate_series does not advance beyond {current}")));
        }
        current = next;
    }
    Ok(())
}

/// Keeps only the current value, because each one can have over 100,000 digits.
fn generate_numerics(
    start: Datum<'_>,
    stop: Datum<'_>,
    step: Numeric<'_>,
    direction: Ordering,
    emit: &mut Emit<'_>,
) -> SqlResult<()> {
    let (mut current, mut packer) = (Row::pack([start]), RowPacker::new());
    while let datum @ Datum::Numeric(value) = current.get_datum(0)
        && datum.cmp(&stop) != direction
    {
        emit(&[datum])?;
        packer.push(value.checked_add(step, &Arena::new())?.into());
        current = packer.finish();
    }
    Ok(())
}
