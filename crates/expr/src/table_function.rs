//! Functions that return a set of rows.

use std::sync::LazyLock;

use serde::{Deserialize, Serialize};
use tidemark_repr::{Arena, Column, Datum, ScalarType, SqlResult, TimeZone};

use crate::overload::{Signature, select_overload};
use crate::resolve::report_function_mismatch;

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
    ("json_array_elements(json) -> value json", TableFunction::JsonbArrayElements),
    ("jsonb_array_elements_text(jsonb) -> value text", TableFunction::JsonbArrayElementsText),
    ("json_array_elements_text(json) -> value text", TableFunction::JsonbArrayElementsText),
    ("jsonb_each(jsonb) -> key text, value jsonb", TableFunction::JsonbEach),
    ("json_each(json) -> key text, value json", TableFunction::JsonbEach),
    ("jsonb_each_text(jsonb) -> key text, value text", TableFunction::JsonbEachText),
    ("json_each_text(json) -> key text, value text", TableFunction::JsonbEachText),
    ("jsonb_object_keys(jsonb) -> text", TableFunction::JsonbObjectKeys),
    ("json_object_keys(json) -> text", TableFunction::JsonbObjectKeys),
    ("regexp_matches(text, text) -> text[]", TableFunction::RegexpMatches),
    ("regexp_matches(text, text, text) -> text[]", TableFunction::RegexpMatches),
    ("regexp_split_to_table(text, text) -> text", TableFunction::RegexpSplitToTable),
    ("regexp_split_to_table(text, text, text) -> text", TableFunction::RegexpSplitToTable),
    ("string_to_table(text, text) -> text", TableFunction::StringToTable),
];

static OVERLOADS: LazyLock<Vec<(Signature, &TableFunction)>> = LazyLock::new(|| {
    DECLARATIONS
        .iter()
        .map(|(declaration, function)| (Signature::parse(declaration), function))
        .collect()
});

/// Returns whether the lowercase `name` is a table function.
pub fn is_table_function(name: &str) -> bool {
    OVERLOADS
        .iter()
        .any(|(signature, _)| signature.name == name)
}

/// Resolves the table function with the lowercase `name`.
pub fn resolve_table_function(
    name: &str,
    arguments: &[ScalarType],
    zone: TimeZone,
) -> SqlResult<TableResolution> {
    let is_vector = arguments.first() == Some(&ScalarType::Int2Vector);
    let overloads = (OVERLOADS.iter())
        .filter(|(signature, _)| signature.name == name)
        .filter(|(_, function)| is_vector || **function != TableFunction::GenerateSubscripts(0))
        .map(|(signature, function)| (signature, *function));
    let (signature, function, instance) = select_overload(overloads, arguments, false)
        .map_err(|mismatch| report_function_mismatch(name, arguments, mismatch))?;
    let names = signature
        .results
        .iter()
        .map(|(column, _)| if column.is_empty() { name } else { column });
    Ok(TableResolution {
        function: match function {
            TableFunction::GenerateSeries(_) => TableFunction::GenerateSeries(zone),
            other => other.clone(),
        },
        argument_types: instance.argument_types,
        columns: names
            .zip(instance.result_types)
            .map(|(name, scalar_type)| Column::new(name, scalar_type))
            .collect(),
    })
}

impl TableFunction {
    /// Returns the number of result columns.
    pub fn get_arity(&self) -> usize {
        match self {
            Self::ExpandArray | Self::JsonbEach | Self::JsonbEachText => 2,
            _ => 1,
        }
    }

    /// Calls `emit` with each result row in order, until it returns an error. The number of rows
    /// is unbounded, so `emit` enforces the caller's limits.
    pub fn evaluate<'a>(
        &self,
        _arguments: &[Datum<'a>],
        _arena: &'a Arena,
        _emit: &mut dyn FnMut(&[Datum<'a>]) -> SqlResult<()>,
    ) -> SqlResult<()> {
        todo!()
    }
}
