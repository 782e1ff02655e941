//! Peeks: reads of one partition at one timestamp.

mod client;
mod copies;
mod evaluate;
mod gateway;
mod mailbox;
mod prefetch;
mod requests;
mod server;

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_expr::{AggregateExpr, ColumnOrder, Mfp, ScalarExpr};
use tidemark_repr::{PartitionId, RowBatch, SqlError, SqlResult, Timestamp};
use tidemark_store::Selection;
use tidemark_timeline::Versions;

pub use client::{PeekCall, PeekClient};
pub use evaluate::Reducer;
pub use prefetch::Prefetch;
pub use server::evaluate_peek;
pub(crate) use server::{read_bounded, serve_connection};

use crate::host::Refusal;

/// A read of one partition. Its result is a batch of `(row, multiplicity)`, not consolidated.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Peek {
    /// The partition.
    pub partition: PartitionId,
    /// The caller knows that the partition has the same contents at every time from this one through
    /// the call's timestamp, so a lagging replica may answer at any of them.
    pub unchanged_since: Option<Timestamp>,
    /// The stored rows to read.
    pub selection: Selection,
    /// What the worker computes from them. A plan is sent and compiled for each peek, so it costs more
    /// than it saves when the selection has only a few rows.
    pub plan: Option<Arc<PeekPlan>>,
    /// The peek fails with 53200 if its result or its state on the worker exceeds this size.
    pub max_bytes: usize,
}

/// A computation that is pushed to the data. Its parameters and context values must be bound.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PeekPlan {
    /// Applied to each selected row.
    pub mfp: Mfp,
    /// Applied to the output of `mfp`.
    pub reduction: Reduction,
}

/// How a worker reduces the rows of one partition. The caller combines the partitions.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Reduction {
    /// All rows.
    #[default]
    None,
    /// The first rows in the order of the selection, up to this total multiplicity. The read stops there.
    Limit(usize),
    /// The first rows by `order` and then by their bytes, in that order.
    TopK {
        /// The sort columns.
        order: Vec<ColumnOrder>,
        /// The total multiplicity.
        limit: usize,
    },
    /// One row per group, and always one if `group_key` is empty: the values of `group_key`, then the
    /// aggregates. Of SQL-equal group values, those with the smallest bytes are returned.
    Aggregate {
        /// The grouping expressions.
        group_key: Vec<ScalarExpr>,
        /// The aggregates.
        aggregates: Vec<AggregateExpr>,
    },
}

/// Some peeks of a call. On the wire it is a sequence of `(index in the call, index of the partition to read, peek)`.
#[derive(Deserialize)]
#[serde(from = "Vec<(u32, u32, Peek)>")]
pub(crate) enum PeekList {
    /// The sender's form, which copies no peek. `copies` is empty, or has the partition index of each peek's copy.
    Selected { peeks: Arc<Vec<Peek>>, indexes: smallvec::SmallVec<[u32; 8]>, copies: Vec<u32> },
    /// The receiver's form.
    Decoded(Vec<(u32, Peek)>),
}

impl From<Vec<(u32, u32, Peek)>> for PeekList {
    fn from(peeks: Vec<(u32, u32, Peek)>) -> Self {
        let redirect_peek = |(index, partition_index, peek): (u32, u32, Peek)| {
            (index, Peek { partition: PartitionId { index: partition_index, ..peek.partition }, ..peek })
        };
        Self::Decoded(peeks.into_iter().map(redirect_peek).collect())
    }
}

impl Serialize for PeekList {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Selected { peeks, indexes, copies } => {
                serializer.collect_seq(indexes.iter().enumerate().map(|(position, index)| {
                    let peek = &peeks[*index as usize];
                    (index, copies.get(position).unwrap_or(&peek.partition.index), peek)
                }))
            }
            Self::Decoded(peeks) => {
                serializer.collect_seq(peeks.iter().map(|(index, peek)| (index, peek.partition.index, peek)))
            }
        }
    }
}

/// What a worker does with the timestamp of a request.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ReadMode {
    /// It answers at that time, however long that takes.
    Wait,
    /// It answers at once or refuses, because another replica has the same peeks.
    Try,
    /// Like `Try`, but it answers for an interval that starts at that time.
    Prefetch,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum PeekRequest {
    Read {
        id: u64,
        /// The worker that answers. Unless the mode is `Wait`, the receiver may be its gateway.
        node: tidemark_repr::NodeId,
        timestamp: Timestamp,
        mode: ReadMode,
        peeks: PeekList,
    },
    /// Always answered, with no outcomes, which shows that the worker responds again.
    Cancel { id: u64 },
}

/// Outcomes for some peeks of the request `id`. Each peek gets one final outcome.
#[derive(Serialize, Deserialize)]
pub(crate) struct PeekResponse {
    id: u64,
    outcomes: Outcomes,
}

type Outcomes = Vec<(u32, Outcome)>;

#[derive(Serialize, Deserialize)]
enum Outcome {
    Rows(RowBatch),
    Versions(Versions<RowBatch>),
    /// An error that every replica would return, or a limit.
    Failed(SqlError),
    Refused(Refusal),
    /// Not final: a scan is making progress.
    Running,
}

impl From<SqlResult<RowBatch>> for Outcome {
    fn from(result: SqlResult<RowBatch>) -> Self {
        result.map_or_else(Self::Failed, Self::Rows)
    }
}
