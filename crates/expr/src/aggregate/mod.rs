//! Aggregate functions and their resolution.

mod accumulator;
mod collect;
mod extremes;
mod multiset;
mod sequence;
mod sum;
mod word;

use std::sync::LazyLock;

use serde::{Deserialize, Serialize};
use tidemark_repr::{ScalarType, SqlResult, TimeZone};

pub use accumulator::Accumulator;
pub use extremes::ExtremeMultiset;
pub use sequence::{FloatColumn, FloatSequence, FloatStatistic};

use crate::Resolution;
use crate::builtin::json_conversion::{JsonAggregate, JsonType};
use crate::overload::{Signature, select_overload};
use crate::resolve::report_function_mismatch;

/// What an aggregate computes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum AggregateKind {
    /// `count(*)` without arguments, `count(value)` with one.
    Count,
    /// `sum`, with its result type.
    Sum(ScalarType),
    /// `avg`, with its result type.
    Avg(ScalarType),
    /// `min`. It accepts every type.
    Min,
    /// `max`. It accepts every type.
    Max,
    /// `bool_and`.
    BoolAnd,
    /// `bool_or`.
    BoolOr,
    /// `bit_and`.
    BitAnd,
    /// `bit_or`.
    BitOr,
    /// The variance or the standard deviation.
    Dispersion {
        /// Whether the arguments and the result are floats rather than exact numbers.
        is_float: bool,
        /// Whether the rows are a sample rather than the population.
        is_sample: bool,
        /// Whether the result is the standard deviation rather than the variance.
        is_root: bool,
    },
    /// `string_agg(value, delimiter)`.
    StringAgg,
    /// `array_agg`.
    ArrayAgg,
    /// An aggregate that builds a JSON array or object.
    Json(JsonAggregate),
    /// `jsonb_agg` in plans of format 1, with the type of its argument.
    JsonbAgg(ScalarType, TimeZone),
    /// `jsonb_object_agg(key, value)` in plans of format 1, with the type of `value`.
    JsonbObjectAgg(ScalarType, TimeZone),
    /// An aggregate with `WITHIN GROUP`. Its arguments are the sorted value, then the fraction of a percentile.
    OrderedSet {
        /// What it selects.
        statistic: OrderStatistic,
        /// Whether the values are sorted in descending order.
        is_descending: bool,
    },
    /// A float aggregate with `ORDER BY`, or over an ordered window.
    Sequential(FloatStatistic),
}

impl AggregateKind {
    /// Returns whether the aggregate builds an object, and so fails for a NULL key.
    pub fn rejects_null_key(self) -> bool {
        matches!(self, Self::Json(JsonAggregate { key_type: Some(_), .. }) | Self::JsonbObjectAgg(..))
    }

    /// Returns whether the result depends on the order of the inputs.
    pub fn is_order_sensitive(self) -> bool {
        matches!(
            self,
            Self::Sequential(_)
                | Self::StringAgg
                | Self::ArrayAgg
                | Self::Json(_)
                | Self::JsonbAgg(..)
                | Self::JsonbObjectAgg(..)
        )
    }
}

/// What an [`AggregateKind::OrderedSet`] selects from its sorted values.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum OrderStatistic {
    /// `percentile_cont`, which interpolates between two floats.
    ContinuousPercentile,
    /// `percentile_disc`.
    DiscretePercentile,
    /// `mode`: the first of the most frequent values.
    Mode,
}

/// The direction of one `ORDER BY` item of an aggregate call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SortDirection {
    /// Whether larger values come first.
    pub descending: bool,
    /// Whether NULLs come before all values.
    pub nulls_first: bool,
}

/// An aggregate function. Its result depends only on the multiset of its inputs.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AggregateFunction {
    /// What it computes.
    pub kind: AggregateKind,
    /// The directions of the sort keys, which are passed as that many trailing arguments.
    /// Ties are ordered by the arguments.
    pub order: Vec<SortDirection>,
}

impl From<AggregateKind> for AggregateFunction {
    fn from(kind: AggregateKind) -> Self {
        Self { kind, order: Vec::new() }
    }
}

const NUMBER_OVERLOADS: [&str; 6] = [
    "(int2) -> numeric",
    "(int4) -> numeric",
    "(int8) -> numeric",
    "(numeric) -> numeric",
    "(float4) -> float8",
    "(float8) -> float8",
];

/// The names of aggregates, separated by spaces, and their signatures.
const DECLARATIONS: &[(&str, &[&str])] = &[
    ("count", &["() -> int8", "(any) -> int8"]),
    ("sum", &["(int2) -> int8", "(int4) -> int8", "(int8) -> numeric", "(numeric) -> numeric"]),
    ("sum", &["(float4) -> float4", "(float8) -> float8"]),
    ("sum avg", &["(interval) -> interval"]),
    ("avg variance var_samp var_pop stddev stddev_samp stddev_pop", &NUMBER_OVERLOADS),
    ("min max", &["(anyelement) -> anyelement"]),
    ("bool_and bool_or every", &["(bool) -> bool"]),
    ("bit_and bit_or", &["(int2) -> int2", "(int4) -> int4", "(int8) -> int8"]),
    ("percentile_cont", &["(float8, float8) -> float8"]),
    ("percentile_disc", &["(anyelement, float8) -> anyelement"]),
    ("mode", &["(anyelement) -> anyelement"]),
    ("string_agg", &["(text, text) -> text"]),
    ("array_agg", &["(anyelement) -> anyarray"]),
    ("jsonb_agg", &["(any) -> jsonb"]),
    ("json_agg", &["(any) -> json"]),
    // The binder's form of `json_agg` of a relation, whose rows it has converted.
    ("json_agg_rows", &["(json) -> json"]),
    ("jsonb_object_agg", &["(any, any) -> jsonb"]),
    ("json_object_agg", &["(any, any) -> json"]),
];

static OVERLOADS: LazyLock<Vec<(&str, Signature)>> = LazyLock::new(|| {
    let mut overloads = Vec::new();
    for (names, declarations) in DECLARATIONS {
        for name in names.split(' ') {
            overloads.extend(declarations.iter().map(|declaration| (name, Signature::parse(declaration))));
        }
    }
    overloads
});

/// Returns whether the lowercase `name` is an aggregate function.
pub fn is_aggregate(name: &str) -> bool {
    OVERLOADS.iter().any(|overload| overload.0 == name)
}

/// Resolves the aggregate with the lowercase `name`. `count(*)` has no arguments.
pub fn resolve_aggregate(
    name: &str,
    arguments: &[ScalarType],
    zone: TimeZone,
) -> SqlResult<Resolution<AggregateFunction>> {
    let overloads = OVERLOADS.iter().filter(|overload| overload.0 == name);
    let (_, (), instance) = select_overload(overloads.map(|overload| (&overload.1, ())), arguments, false)
        .map_err(|mismatch| report_function_mismatch(name, arguments, mismatch))?;
    let mut result_type = instance.result_types[0];
    let select = |statistic| AggregateKind::OrderedSet { statistic, is_descending: false };
    let json_type = if result_type == ScalarType::Json { JsonType::Json } else { JsonType::Jsonb };
    // The argument of this function is a row that has already been converted to JSON.
    let zone = if name == "json_agg_rows" { TimeZone::UTC } else { zone };
    let collect_json =
        |key_type, value_type| AggregateKind::Json(JsonAggregate { json_type, key_type, value_type, zone });
    let kind = match name {
        "percentile_cont" => select(OrderStatistic::ContinuousPercentile),
        "percentile_disc" => select(OrderStatistic::DiscretePercentile),
        "mode" => select(OrderStatistic::Mode),
        "count" => AggregateKind::Count,
        "sum" => AggregateKind::Sum(result_type),
        "avg" => AggregateKind::Avg(result_type),
        "min" => AggregateKind::Min,
        "max" => AggregateKind::Max,
        "bool_and" | "every" => AggregateKind::BoolAnd,
        "bool_or" => AggregateKind::BoolOr,
        "bit_and" => AggregateKind::BitAnd,
        "bit_or" => AggregateKind::BitOr,
        "string_agg" => AggregateKind::StringAgg,
        "array_agg" => AggregateKind::ArrayAgg,
        "jsonb_agg" | "json_agg" => collect_json(None, arguments[0]),
        "json_agg_rows" => collect_json(None, ScalarType::Record),
        "jsonb_object_agg" | "json_object_agg" => collect_json(Some(arguments[0]), arguments[1]),
        _ => AggregateKind::Dispersion {
            is_float: result_type == ScalarType::Float8,
            is_sample: !name.ends_with("_pop"),
            is_root: name.starts_with("stddev"),
        },
    };
    if matches!(result_type, ScalarType::Varchar(_) | ScalarType::Name) && matches!(name, "min" | "max") {
        result_type = ScalarType::Text;
    }
    Ok(Resolution { function: kind.into(), argument_types: instance.argument_types, result_type })
}
