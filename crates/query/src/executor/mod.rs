//! The one-shot executor.
//!
//! A plan is lowered once to a [`Program`](program::Program): a sequence of rounds. Each round runs
//! local steps and then sends all peeks whose keys are known by then, so the number of network round
//! trips is the depth of the chain of dependent lookups, not the number of collections.
//!
//! Local steps start on the calling task with a small quota of work. A step that exceeds it restarts
//! in the background of the CPU pool, so a large query never delays a small one.

mod access;
mod budget;
mod chunks;
mod deferred_mfp;
mod disjunction;
mod execution;
mod extrema;
mod fetch;
mod finishing;
mod join_table;
mod linearity;
mod lookup;
mod lower;
mod order;
mod pipeline;
mod prefix_join;
mod program;
mod pushdown;
mod rounds;
mod scratch;
mod stream;
mod stream_planning;
mod text_prefix;

pub(crate) use access::Access;
pub(crate) use budget::run_dataflow_on_pool;
pub use chunks::QueryStream;
pub(crate) use fetch::{Fetch, MAX_KEYS_PER_PEEK};
pub(crate) use linearity::StreamPlan;
pub(crate) use lower::{LoweringMode, lower_query};
pub(crate) use order::is_produced_in_order;
pub(crate) use prefix_join::{PREFIX_TOO_SHORT, PrefixJoin};
pub(crate) use program::Program;
pub(crate) use rounds::{Batch, execute_program};
pub(crate) use stream_planning::plan_stream;
