//! Scalar expressions, accumulators and relational plans.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod aggregate;
mod builtin;
mod cast;
pub mod clock;
mod cost;
mod evaluate;
mod failure;
mod function;
mod hash_test;
mod mfp;
mod mfp_evaluator;
mod mfp_keys;
mod nesting;
mod overload;
pub mod relation;
mod resolve;
mod scalar;
mod table_function;
mod time_zone;

pub use aggregate::{
    Accumulator, AggregateFunction, AggregateKind, ExtremeMultiset, FloatColumn, FloatSequence, FloatStatistic,
    OrderStatistic, SortDirection, is_aggregate, resolve_aggregate,
};
pub use builtin::{Builtin, list_signatures, quote_identifier};
pub use cast::{Cast, CastContext, can_cast_implicitly, resolve_cast};
pub use function::{Comparison, Function, RouteId};
pub use hash_test::HashTest;
pub use mfp::Mfp;
pub use mfp_evaluator::MfpEvaluator;
pub use nesting::MAX_DECODED_DEPTH;
pub use overload::is_preferred;
pub use relation::*;
pub use resolve::{Resolution, find_common_type, resolve_function, resolve_operator};
pub use scalar::{Context, ContextValue, ScalarExpr};
pub use table_function::{TableFunction, TableResolution, is_table_function, resolve_table_function};
