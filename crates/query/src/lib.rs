//! The one-shot executor and the transaction layer.
//!
//! A frontend turns a statement into a [`PreparedQuery`] or a [`PreparedMutation`] once per catalog version, and
//! executes it in a [`Transaction`] against a [`ReadSource`], in production the [`ClusterSource`].

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod clock_plan;
mod cluster;
mod executor;
mod explain;
mod hidden_rows;
mod prepared;
mod source;
mod transaction;
mod view_definition;
mod written_views;

pub use clock_plan::list_clock_comparisons;
pub use cluster::{ClusterSource, SessionPrefetch};
pub use executor::QueryStream;
pub use explain::explain_plan;
pub use prepared::PreparedQuery;
pub use source::{KeyedPeek, ReadSource, RebuildPeeks, StatementContext, WaitReport};
pub use transaction::{MutationResult, PreparedMutation, Streamability, Transaction};
