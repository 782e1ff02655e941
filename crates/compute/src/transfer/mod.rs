//! Builds a partition by copying a current replica, so that its inputs serve no snapshot.
//!
//! The rows are a snapshot of the replica's store with its later changes. The operators
//! [export themselves](tidemark_dataflow::Dataflow::export_chunk) between the replica's steps, and end at its upper of that
//! moment. The new replica follows the inputs from that upper on.
//!
//! # Invariant
//!
//! A copied partition has the rows, errors and operator state that a computed one has at the same upper. Both sides must run
//! the same plan, apart from its hash range, with the same layout of state, and the handshake compares their results
//! versions. A copy is only an optimization: after any failure its state is dropped, and the partition is computed.

mod export;
mod import;
mod server;
mod sources;

use std::hash::{DefaultHasher, Hash, Hasher};

pub(crate) use export::Exporter;
pub(crate) use server::ExportServer;
use tidemark_dataflow::{Dataflow, STATE_FORMAT};
use tidemark_expr::RelationExpr;

/// Returns a hash that is equal for dataflows which can exchange their state. `dataflow` runs `plan`.
pub(crate) fn compute_fingerprint(plan: &RelationExpr, dataflow: &Dataflow) -> u64 {
    let (mut hasher, plan_bytes) = (DefaultHasher::new(), postcard::to_stdvec(plan).expect("a plan has an encoding"));
    (STATE_FORMAT, plan_bytes, dataflow.get_sources().len()).hash(&mut hasher);
    hasher.finish()
}
