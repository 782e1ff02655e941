//! The messages of peeks: reads of one partition at one timestamp.

use std::borrow::Cow;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_expr::{AggregateExpr, ColumnOrder, Mfp, ScalarExpr};
use tidemark_repr::{Key, NodeId, PartitionId, RowBatch, SqlError, SqlResult, Timestamp};
use tidemark_store::{ScanOrder, Selection};
use tidemark_timeline::Versions;

use crate::replica::Refusal;

/// Peeks that may return more rows use separate connections, so that lookups never queue behind them.
const MAX_LOOKUP_ROW_COUNT: usize = 1024;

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
    /// The peek fails with 53200 if its result exceeds this size.
    pub max_bytes: usize,
    /// The same for the state of a top-k or an aggregation, which stays on the worker. It defaults to `max_bytes`.
    pub max_state_bytes: Option<usize>,
}

impl Peek {
    /// Returns whether the peek may read many rows, so that it must not share a connection with lookups.
    pub fn is_scan(&self) -> bool {
        match (&self.selection, self.plan.as_ref().map(|plan| &plan.reduction)) {
            (Selection::Keys { keys, .. }, _) => keys.len() > MAX_LOOKUP_ROW_COUNT,
            (Selection::Range(_), Some(Reduction::Limit(limit))) => *limit > MAX_LOOKUP_ROW_COUNT,
            (_, Some(Reduction::TopK { limit, .. })) if self.is_ordered() => *limit > MAX_LOOKUP_ROW_COUNT,
            _ => true,
        }
    }

    /// Returns whether the selection has an order.
    pub fn is_ordered(&self) -> bool {
        matches!(&self.selection, Selection::Range(range) if range.order != ScanOrder::Any)
    }

    /// Returns columns and keys such that the peek reads only rows with one of those keys, unless it is a scan.
    pub fn find_lookup(&self) -> Option<(&[usize], Cow<'_, [Key]>)> {
        match &self.selection {
            _ if self.is_scan() => None,
            Selection::Keys { columns, keys } => Some((columns, Cow::Borrowed(keys))),
            // The plan of a range repeats its bounds.
            selection => {
                let (columns, keys) = self.plan.as_ref()?.mfp.find_required_keys(selection.get_columns())?;
                Some((columns, Cow::Owned(keys)))
            }
        }
    }

    /// Returns the first time whose contents are a right answer at `timestamp`.
    pub fn get_earliest_time(&self, timestamp: Timestamp) -> Timestamp {
        self.unchanged_since.map_or(timestamp, |since| since.min(timestamp))
    }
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
    /// The first rows by `order` and then by their bytes, in that order. If the selection has an order, it must sort the
    /// rows by the first column of `order`, and the read stops after the ties of the last row.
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

/// Some peeks of a call. On the wire it is a sequence of `(index in the call, peek)`.
#[derive(Deserialize)]
#[serde(from = "Vec<(u32, Peek)>")]
pub enum PeekList {
    /// The sender's form, which copies no peek. `copies` is empty, or has the partition of each peek's copy.
    Selected {
        /// The peeks.
        peeks: Arc<Vec<Peek>>,
        /// The indexes in `peeks` of those to send.
        indexes: smallvec::SmallVec<[u32; 8]>,
        /// The partition for each of `indexes`.
        copies: Vec<PartitionId>,
    },
    /// The receiver's form.
    Decoded(Vec<(u32, Peek)>),
}

impl From<Vec<(u32, Peek)>> for PeekList {
    fn from(peeks: Vec<(u32, Peek)>) -> Self {
        Self::Decoded(peeks)
    }
}

impl Serialize for PeekList {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Selected { peeks, indexes, copies } => {
                serializer.collect_seq(indexes.iter().enumerate().map(|(position, index)| {
                    let Peek { partition, unchanged_since, selection, plan, max_bytes, max_state_bytes } =
                        &peeks[*index as usize];
                    let partition = copies.get(position).unwrap_or(partition);
                    (index, (partition, unchanged_since, selection, plan, max_bytes, max_state_bytes))
                }))
            }
            Self::Decoded(peeks) => peeks.serialize(serializer),
        }
    }
}

/// What a worker does with the timestamp of a request.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadMode {
    /// It answers at that time, however long that takes.
    Wait,
    /// It answers at once or refuses, because another replica has the same peeks.
    Try,
    /// Like `Try`, but it answers for an interval that starts at that time.
    Prefetch,
}

/// What a client sends to a worker.
#[derive(Serialize, Deserialize)]
pub enum PeekRequest {
    /// Starts peeks.
    Read {
        /// The request, among those of the connection.
        id: u64,
        /// The worker that answers. Unless the mode is `Wait`, the receiver may be its gateway.
        node: NodeId,
        /// The time to read at.
        timestamp: Timestamp,
        /// Whether the worker waits for `timestamp`.
        mode: ReadMode,
        /// The peeks.
        peeks: PeekList,
    },
    /// Always answered, with no outcomes, which shows that the worker responds again.
    Cancel {
        /// The request, among those of the connection.
        id: u64,
    },
}

/// Outcomes for some peeks of the request `id`. Each peek gets one final outcome.
#[derive(Serialize, Deserialize)]
pub struct PeekResponse {
    /// The request, among those of the connection.
    pub id: u64,
    /// The outcomes that are ready.
    pub outcomes: Outcomes,
}

/// Outcomes, each with the index of its peek in the call.
pub type Outcomes = Vec<(u32, Outcome)>;

/// The result of one peek.
#[derive(Serialize, Deserialize)]
pub enum Outcome {
    /// The result at the timestamp of the request.
    Rows(RowBatch),
    /// The results of a prefetch over an interval.
    Versions(Versions<RowBatch>),
    /// An error that every replica would return, or a limit.
    Failed(SqlError),
    /// Another replica may answer.
    Refused(Refusal),
    /// Not final: a scan is making progress.
    Running,
}

impl From<SqlResult<RowBatch>> for Outcome {
    fn from(result: SqlResult<RowBatch>) -> Self {
        result.map_or_else(Self::Failed, Self::Rows)
    }
}
