//! The operators. Each keeps only what it needs to turn input changes into output changes.

mod join;
mod keyed;
mod operands;
mod reduce;
mod sharded;
mod stateless;
mod temporal_filter;
mod threshold;
mod top_k;
mod window;
mod window_function;

pub(crate) use join::Join;
pub(crate) use keyed::{Keyed, KeyedOperator};
pub(crate) use reduce::Reduce;
pub use sharded::ShardExecutor;
pub(crate) use sharded::{Sharded, Sharding};
pub(crate) use stateless::{Consolidate, FlatMap, Scale, Transform, Values};
pub(crate) use temporal_filter::{TemporalFilter, report_misplaced_mz_now, uses_mz_now};
pub(crate) use threshold::Threshold;
pub(crate) use top_k::TopK;
pub(crate) use window::Window;
