//! What clients sent and received. All times are elapsed times on one monotonic clock.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use crate::model::{Constants, Key, OwnWrites, Query, QueryResult, Row, Table, Timestamp};

/// When an operation ran, and in which session. A session outlives its connections.
#[derive(Clone, Copy, Debug, Default)]
pub struct Span {
    /// The index of the session.
    pub session: usize,
    /// Taken before the request was sent.
    pub started_at: Duration,
    /// Taken after the response was received.
    pub finished_at: Duration,
}

/// How the timestamp of a read was chosen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadMode {
    /// `strict serializable`.
    Strict,
    /// `serializable`.
    Stale,
    /// `bounded staleness` with this bound.
    Bounded(Duration),
    /// `AS OF`.
    Historical,
}

/// The reads of one transaction, up to its next write.
#[derive(Clone, Debug)]
pub struct Snapshot {
    /// Covers the statement that chose the timestamp.
    pub span: Span,
    /// How the timestamp was chosen.
    pub mode: ReadMode,
    /// The value of `mz_now()`.
    pub timestamp: Timestamp,
    /// Each query with its rows, which are sorted unless it has an order.
    pub results: Vec<(Query, QueryResult)>,
    /// What the transaction had written before these reads.
    pub own_writes: OwnWrites,
}

impl Snapshot {
    /// Records the reads of a transaction that has not written.
    pub fn new(span: Span, mode: ReadMode, timestamp: Timestamp, results: Vec<(Query, QueryResult)>) -> Self {
        Self { span, mode, timestamp, results, own_writes: OwnWrites::new() }
    }
}

/// What the client learned about a commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// Acknowledged, with `last_commit_timestamp` if the connection lasted long enough to read it.
    Committed(Option<Timestamp>),
    /// Rolled back, or refused with an error other than 40003.
    Aborted,
    /// 40003, or no response.
    Unknown,
    /// The same, and then the documented check did not find its writes.
    FoundAbsent,
}

/// A transaction that writes. It also inserts a [`Receipt`] beside each row that it writes.
#[derive(Clone, Debug)]
pub struct Transaction {
    /// Unique, and the `version` of the rows that it writes.
    pub id: i64,
    /// Covers the commit.
    pub span: Span,
    /// Its reads, which include every key that it writes and does not own. A blind write has none.
    pub snapshots: Vec<Snapshot>,
    /// The new amount of each key, or `None` for a delete.
    pub writes: Vec<(Key, Option<i64>)>,
    /// What the client learned.
    pub outcome: Outcome,
}

/// A row of an append-only table with retained history. Receipts resolve unknown outcomes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Receipt {
    /// The id of the transaction that inserted it.
    pub transaction_id: i64,
    /// The table and bucket that were written.
    pub target: (Table, i64),
    /// When it appeared.
    pub timestamp: Timestamp,
}

/// An autocommit `UPDATE` that adds 1 to a counter, and that the server retries by itself.
#[derive(Clone, Copy, Debug)]
pub struct Increment {
    /// Covers the statement.
    pub span: Span,
    /// The returned value, or `None` if the outcome is unknown.
    pub value: Option<i64>,
}

/// A row of a subscription.
#[derive(Clone, Copy, Debug)]
pub struct Event {
    /// When it arrived.
    pub received_at: Duration,
    /// `mz_timestamp`.
    pub timestamp: Timestamp,
    /// The row and its diff, or `None` for a progress row.
    pub change: Option<(Row, i64)>,
}

/// One `SUBSCRIBE` statement.
#[derive(Clone, Debug)]
pub struct Subscription {
    /// The index of the session.
    pub session: usize,
    /// The subscribed rows.
    pub query: Query,
    /// Whether it ran inside `COPY`, from a random time, and not through a cursor.
    pub uses_copy: bool,
    /// The progress timestamp after which it resumes, or `None` if it asked for a snapshot.
    pub resumed_at: Option<Timestamp>,
    /// The rows in the order of arrival.
    pub events: Vec<Event>,
    /// Set if it ended with the error of its relation.
    pub error: Option<SubscriptionError>,
}

/// The times to which the error of a subscription can refer. An error that was corrected before the statement
/// started is no reason to fail, unless it is at the `AS OF` time.
#[derive(Clone, Debug)]
pub struct SubscriptionError {
    /// The `AS OF` time, if the statement has one.
    pub as_of: Option<Timestamp>,
    /// From a read timestamp before the statement was sent to one after its error arrived.
    pub live_timestamps: RangeInclusive<Timestamp>,
}

/// A promise that the database makes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// P1: an acknowledged write is saved.
    Durability,
    /// P1, P3: an operation follows everything that any client observed before it started.
    RealTimeOrder,
    /// P2, P5: each result equals a recomputation at the transaction's one timestamp.
    Recomputation,
    /// P3: the timestamps of a session never decrease.
    SessionOrder,
    /// A `bounded staleness` read reflects every write that was acknowledged more than its bound earlier.
    BoundedStaleness,
    /// P4: each change is delivered exactly once, in order, across resumes.
    ExactlyOnce,
    /// A transaction takes effect at one timestamp, and an aborted one not at all.
    Atomicity,
    /// Committed transactions have a serial order that agrees with their timestamps.
    Serializability,
    /// A superseded process exits, and a node refuses the data directory of another deployment.
    Fencing,
    /// No outage erases retained history, and recovery keeps a copy of a corrupt file.
    Retention,
    /// Service returns after a fault, holds are kept as documented, and errors are documented ones.
    Availability,
}

/// Evidence of a broken promise.
#[derive(Clone, Debug)]
pub struct Violation {
    /// The broken promise.
    pub promise: Promise,
    /// The operations and values involved.
    pub description: String,
}

/// The record of one run.
#[derive(Debug, Default)]
pub struct History {
    /// What was written before the sessions started.
    pub constants: Constants,
    /// Read-only transactions, including the completed reads of failed ones.
    pub snapshots: Vec<Snapshot>,
    /// Reads of restored deployments. Their timestamps have no real-time order with those of this deployment.
    pub restored_snapshots: Vec<Snapshot>,
    /// Transactions that write.
    pub transactions: Vec<Transaction>,
    /// Increments that were not refused.
    pub increments: Vec<Increment>,
    /// Subscriptions.
    pub subscriptions: Vec<Subscription>,
    /// All receipts, read after the sessions stopped.
    pub receipts: Vec<Receipt>,
    /// The value of the counter after the sessions stopped.
    pub final_counter: i64,
    /// Violations that are evident from a single response.
    pub violations: Vec<Violation>,
    /// The count and first message of each SQLSTATE.
    pub errors: BTreeMap<String, (usize, String)>,
}

impl History {
    /// Lists the timestamps of the strict reads, each of which is a cut.
    pub fn list_strict_timestamps(&self) -> impl Iterator<Item = Timestamp> + Clone {
        self.snapshots.iter().filter(|snapshot| snapshot.mode == ReadMode::Strict).map(|snapshot| snapshot.timestamp)
    }
}
