//! Sources: read-only tables that follow another system, the *upstream*. They run in the frontends.
//!
//! A connector turns the upstream into [batches](batch::Batch) of whole transactions, each with the offset at which it ends. The
//! [committer] stores rows and offset together, and knows nothing else about the upstream.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod batch;
mod changes;
mod committer;
mod counter;
mod definition;
mod difference;
mod error;
mod postgres;
mod progress;
mod supervisor;

pub use definition::expand_operations;
pub use progress::Progress;
pub use supervisor::{Clients, Sources};
