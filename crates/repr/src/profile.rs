//! The measurements of a dataflow's operators, for `EXPLAIN ANALYZE`.

use serde::{Deserialize, Serialize};

use crate::{CollectionId, Diff};

/// What an [`OperatorProfile`] describes.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum OperatorSubject {
    /// An input, after the filters at its producer.
    Source(CollectionId),
    /// An operator of this kind.
    Operator(String),
}

/// One entry of the list that describes a dataflow.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OperatorProfile {
    /// The source or the operator.
    pub subject: OperatorSubject,
    /// The indexes of the later entries that read its output.
    pub consumers: Vec<usize>,
    /// The current size of its output.
    pub row_count: Diff,
    /// The memory of its state.
    pub byte_count: u64,
    /// Its CPU time while the dataflow was being timed.
    pub cpu_ns: u64,
}
