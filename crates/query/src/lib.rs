//! The plan optimizer, the one-shot executor and the transaction layer.
//!
//! [`optimize`] rewrites a bound plan, for a dataflow or for a query. A frontend turns a statement into
//! a [`PreparedQuery`] or a [`PreparedMutation`] once per catalog version, and executes it in a
//! [`Transaction`] against a [`ReadSource`], in production the [`ClusterSource`].

mod clock_plan;
mod cluster;
mod executor;
mod explain;
mod optimizer;
mod prepared;
mod scalar;
mod source;
mod transaction;
mod view_definition;
mod written_views;

pub use cluster::{ClusterSource, SessionPrefetch};
pub use explain::explain_plan;
pub use optimizer::{can_operator_fail, find_unique_key, optimize};
pub use prepared::PreparedQuery;
pub use source::{KeyedPeek, ReadSource, RebuildPeeks, StatementContext, WaitReport};
pub use transaction::{MAX_TRANSACTION_BYTES, MutationResult, PreparedMutation, Transaction};
