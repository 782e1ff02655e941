//! The choice of a transaction's read timestamp.
//!
//! The frontiers given here are hints. A worker checks since and upper again when it reads, so a
//! stale hint costs a wait or an error, never a wrong answer. No choice exceeds `read_timestamp`.

use std::fmt;

use tidemark_repr::{CollectionId, NodeId, PartitionId, Timestamp};

use crate::{Compaction, FrontierSummary, PublishedTimestamp};

/// A `serializable` read waits for no cached partition that is less than this behind. The frontier summary reports a
/// stalled worker within this time.
const MAX_CACHE_LAG_MS: u64 = 150;

/// How fresh a transaction's timestamp must be.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Isolation {
    /// The oracle's read timestamp, which reflects every acknowledged write.
    #[default]
    StrictSerializable,
    /// The freshest time at which no input makes the read wait.
    Serializable,
    /// As `Serializable`, but refused when that time is too old.
    BoundedStaleness {
        /// The largest distance from the oracle's read timestamp, and the largest age of a write that is missed.
        max_staleness_ms: u64,
    },
}

/// The frontiers of a collection that the transaction reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct InputFrontier {
    /// The collection.
    pub collection: CollectionId,
    /// Its first readable time.
    pub since: Timestamp,
    /// Its first incomplete time.
    pub upper: Timestamp,
}

impl InputFrontier {
    /// Returns the frontiers of a collection that is readable from `created_at` through `timestamp`.
    pub fn new(collection: CollectionId, created_at: Timestamp, timestamp: Timestamp) -> Self {
        Self { collection, since: created_at, upper: timestamp + 1 }
    }

    /// Narrows the result of [`Self::new`] by the leader's broadcast. A partition is as complete as its best replica,
    /// and a collection as its worst partition. `partitions` lists each with its replicas.
    pub fn apply_broadcast<'a>(
        &mut self,
        compaction: &Compaction,
        summary: &FrontierSummary,
        partitions: impl IntoIterator<Item = (PartitionId, &'a [NodeId])>,
    ) {
        let created_at = self.since;
        self.since = created_at.max(compaction.get_since(self.collection));
        for (partition, replicas) in partitions {
            let uppers =
                replicas.iter().map(|node| summary.get_lagging_upper(partition, *node).unwrap_or(Timestamp::MAX));
            self.upper = self.upper.min(uppers.max().unwrap_or(0).max(created_at));
        }
    }

    /// Lowers the upper to the `uppers` of the cached partitions, unless they are far behind `read_timestamp`. They then
    /// answer a stale read at once, also before the frontier summary reports that their worker has stalled.
    pub fn apply_cached_uppers(&mut self, uppers: impl IntoIterator<Item = Timestamp>, read_timestamp: Timestamp) {
        let is_recent = |upper: &Timestamp| upper.saturating_add(MAX_CACHE_LAG_MS) > read_timestamp;
        self.upper = uppers.into_iter().filter(is_recent).fold(self.upper, Ord::min);
    }
}

/// The arguments of [`select_timestamp`].
#[derive(Clone, Copy, Debug)]
pub struct SelectionRequest<'a> {
    /// The session's isolation mode.
    pub isolation: Isolation,
    /// A value that a majority of the oracle's registers hold. In strict mode it must have been
    /// requested after the transaction arrived.
    pub read_timestamp: PublishedTimestamp,
    /// The highest timestamp that the session has observed or written.
    pub session_floor: Timestamp,
    /// For bounded staleness: a timestamp that reflects every write which is older than the bound. If none is
    /// known, only `read_timestamp` is fresh enough.
    pub staleness_floor: Option<Timestamp>,
    /// The statement's `AS OF` time.
    pub as_of: Option<Timestamp>,
    /// The collections that are known or predicted to be read.
    pub inputs: &'a [InputFrontier],
}

/// The constraint that determined a timestamp.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bound {
    /// The oracle's read timestamp.
    ReadTimestamp,
    /// The statement's `AS OF` clause.
    AsOf,
    /// The session floor.
    SessionFloor,
    /// The since of this collection.
    Since(CollectionId),
    /// The upper of this collection.
    Upper(CollectionId),
}

impl Bound {
    /// Returns the collection whose frontier is the bound.
    pub fn get_collection(self) -> Option<CollectionId> {
        match self {
            Self::Since(collection) | Self::Upper(collection) => Some(collection),
            Self::ReadTimestamp | Self::AsOf | Self::SessionFloor => None,
        }
    }
}

impl fmt::Display for Bound {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::ReadTimestamp => "read timestamp",
            Self::AsOf => "AS OF",
            Self::SessionFloor => "session floor",
            Self::Since(_) => "since",
            Self::Upper(_) => "upper",
        })
    }
}

/// A timestamp with the reason for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Selection {
    /// The chosen time.
    pub timestamp: Timestamp,
    /// The binding constraint.
    pub bound: Bound,
}

impl Selection {
    /// Returns whether the read runs behind a lagging input. The next stale read then needs the other inputs at this
    /// time or a little later, so the session holds their history from this time on.
    pub fn needs_range_holds(self, read_timestamp: Timestamp) -> bool {
        self.bound != Bound::AsOf && self.timestamp + MAX_CACHE_LAG_MS < read_timestamp
    }
}

/// Why no timestamp can be chosen now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SelectionError {
    /// Select again once the oracle has reached `timestamp`.
    AheadOfOracle(Selection),
    /// The `AS OF` time is below this input's since (SQLSTATE 72000).
    Compacted(InputFrontier),
    /// This input lags by more than the staleness bound (SQLSTATE 40001).
    TooStale(InputFrontier),
}

/// Chooses the timestamp of a transaction.
///
/// ```
/// use tidemark_repr::CollectionId;
/// use tidemark_timeline::{InputFrontier, Isolation, PublishedTimestamp, SelectionRequest, select_timestamp};
/// let lagging = InputFrontier { collection: CollectionId(1), since: 10, upper: 60 };
/// let mut request = SelectionRequest {
///     isolation: Isolation::StrictSerializable,
///     read_timestamp: PublishedTimestamp::from_oracle_answer(100),
///     session_floor: 0,
///     staleness_floor: None,
///     as_of: None,
///     inputs: &[lagging],
/// };
/// assert_eq!(select_timestamp(&request).unwrap().timestamp, 100);
/// request.isolation = Isolation::Serializable;
/// assert_eq!(select_timestamp(&request).unwrap().timestamp, 59);
/// ```
pub fn select_timestamp(request: &SelectionRequest) -> Result<Selection, SelectionError> {
    let read_timestamp = request.read_timestamp.get_timestamp();
    let selection = match request.as_of {
        Some(timestamp) => {
            if let Some(input) = request.inputs.iter().find(|input| timestamp < input.since) {
                return Err(SelectionError::Compacted(*input));
            }
            Selection { timestamp, bound: Bound::AsOf }
        }
        None => select_within_bounds(request)?,
    };
    if selection.timestamp > read_timestamp {
        return Err(SelectionError::AheadOfOracle(selection));
    }
    if let Bound::Since(_) = selection.bound {
        // The read must wait for a lagging input, and the since would pass this time meanwhile.
        return Ok(Selection { timestamp: read_timestamp, ..selection });
    }
    Ok(selection)
}

fn select_within_bounds(request: &SelectionRequest) -> Result<Selection, SelectionError> {
    let read_timestamp = request.read_timestamp.get_timestamp();
    let mut selection = Selection { timestamp: read_timestamp, bound: Bound::ReadTimestamp };
    let slowest = request
        .inputs
        .iter()
        .min_by_key(|input| input.upper)
        .filter(|input| request.isolation != Isolation::StrictSerializable && input.upper <= read_timestamp);
    if let Some(input) = slowest {
        let timestamp = input.upper.saturating_sub(1);
        if let Isolation::BoundedStaleness { max_staleness_ms } = request.isolation
            && (read_timestamp - timestamp > max_staleness_ms
                || timestamp < request.staleness_floor.unwrap_or(read_timestamp))
        {
            return Err(SelectionError::TooStale(*input));
        }
        selection = Selection { timestamp, bound: Bound::Upper(input.collection) };
    }
    let sinces = request.inputs.iter().map(|input| (input.since, Bound::Since(input.collection)));
    for (timestamp, bound) in sinces.chain([(request.session_floor, Bound::SessionFloor)]) {
        if timestamp > selection.timestamp {
            selection = Selection { timestamp, bound };
        }
    }
    Ok(selection)
}
