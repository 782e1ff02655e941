//! Requests for the history that one node has of a partition, in its memory or in its files.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidemark_repr::{PartitionId, SqlError, Timestamp, UpdateBatch};
use tidemark_store::Selection;

use crate::replica::Refusal;

/// The updates of a partition at the times `[lower, upper)`. With a `lower` of 0 they are a snapshot: the contents
/// at `upper - 1`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    /// The first time.
    pub lower: Timestamp,
    /// The first time after the extent.
    pub upper: Timestamp,
    /// Whether the times are an [`ErrorInterval`], whose updates are unknown.
    pub is_error: bool,
}

impl Extent {
    /// Returns the extent of the changes at `times`.
    pub fn new_changes(times: Range<Timestamp>) -> Self {
        Self { lower: times.start, upper: times.end, is_error: false }
    }

    /// Returns the extent of the snapshot at `timestamp`.
    pub fn new_snapshot(timestamp: Timestamp) -> Self {
        Self::new_changes(0..timestamp + 1)
    }

    /// Returns whether the extent is a snapshot.
    pub fn is_snapshot(self) -> bool {
        self.lower == 0
    }

    /// Returns the last time of the extent.
    pub fn get_last_timestamp(self) -> Timestamp {
        self.upper - 1
    }
}

/// Times at which a view has no rows, because it exceeds a limit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ErrorInterval {
    /// The times.
    pub times: Range<Timestamp>,
    /// The result of a read at one of them.
    pub error: SqlError,
}

/// A request on `Service::History`. The receiver asks no other node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HistoryRequest {
    /// A replica or an archive of the receiver.
    pub partition: PartitionId,
    /// If set, only the process that returned it in a [`HistorySpan`] answers.
    pub process_nonce: Option<u64>,
    /// What the receiver is asked to do.
    pub operation: HistoryOperation,
}

/// The operations of a [`HistoryRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum HistoryOperation {
    /// Returns the first `Span` that starts at or after this time and has a later one.
    FindSpan(Timestamp),
    /// Returns the next `Changes` after this time.
    ReadChanges(Timestamp),
    /// Returns the first `Rows` of a selection at a time.
    OpenScan(Timestamp, Selection),
    /// Returns the next `Rows` or `Changes` of this cursor.
    ContinueScan(u64),
    /// Appends to a file of an archive during a restore. The response is `Written`.
    WriteFile {
        /// The result of the previous request for the file.
        cursor: Option<u64>,
        /// The next updates.
        batches: Vec<UpdateBatch>,
        /// Completes the file.
        extent: Option<Extent>,
    },
    /// Like `OpenScan` for all rows, without a limit on their size. The `Rows` need not be consolidated.
    OpenSnapshot(Timestamp),
    /// Returns the `Intervals` that the receiver's copy of an archive can read.
    ListIntervals,
    /// Returns the first `Since` at or after this time for which `ReadChanges` succeeds.
    FindChanges(Timestamp),
    /// Returns the `ComparedUpper` of the receiver's copy of an archive.
    GetComparedUpper,
    /// Like `ListIntervals`, without the files that the receiver's disk has failed to read.
    ListIntactIntervals,
    /// Returns the `ErrorIntervals` within these times.
    ListErrorIntervals(Range<Timestamp>),
}

/// The successful answers to a [`HistoryRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum HistoryReply {
    /// `None` if the node has nothing after the requested time.
    Span(Option<HistorySpan>),
    /// The next updates after the requested time, which are now complete below this upper. With a cursor, further ones
    /// follow, and these can end within the timestamp of the upper.
    Changes(Vec<UpdateBatch>, Timestamp, Option<u64>),
    /// A part of a scan, with the cursor of the next one.
    Rows(UpdateBatch, Option<u64>),
    /// The cursor of an incomplete file.
    Written(Option<u64>),
    /// Ascending intervals of readable times, within each of which no change is missing.
    Intervals(Vec<Range<Timestamp>>),
    /// `None` if the node has no changes after the requested time.
    Since(Option<Timestamp>),
    /// Below this time, the copy had every time that any other had. `None` if no comparison has reached all of them since
    /// the start of the process or the loss of a file.
    ComparedUpper(Option<Timestamp>),
    /// The parts of the stored error intervals that are within the requested times.
    ErrorIntervals(Vec<ErrorInterval>),
}

/// The answer to a [`HistoryRequest`].
pub type HistoryResponse = Result<HistoryReply, Refusal>;

/// Times at which a node has the contents of a partition, and between which it has all changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistorySpan {
    /// The first time.
    pub since: Timestamp,
    /// The first time after the span.
    pub upper: Timestamp,
    /// Whether the span ends at the upper of a replica, and not in an archive.
    pub is_live: bool,
    /// Whether the archive has a snapshot at `since`. The later changes may not fit any earlier snapshot.
    pub has_snapshot: bool,
    /// A random number of the node's process.
    pub process_nonce: u64,
}

/// The state of one worker's copy of an archive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveStatus {
    /// The first readable time.
    pub since: Timestamp,
    /// The time after the last readable one, or 0 if there is none.
    pub upper: Timestamp,
    /// The number of retained intervals below `upper` that have neither rows nor a stored error.
    pub gap_count: u64,
    /// The size of the files.
    pub byte_count: u64,
    /// Whether the last attempt to extend it has failed for lack of space.
    pub is_full: bool,
    /// Whether it had every retained time of the other copies at its last comparison, and has lost no file since.
    pub is_complete: bool,
}
