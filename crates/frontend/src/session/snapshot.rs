//! The timestamps of a session.
//!
//! An oracle answer serves only statements that had been received before the oracle was asked. The
//! session reuses one (from `Parse` to `Execute`, say) only while no further input has arrived, so
//! every write that was acknowledged before the client sent a statement is visible to it.

use std::collections::BTreeSet;
use std::fmt::Write;
use std::sync::Arc;

use tidemark_catalog::Catalog;
use tidemark_client::ReadSnapshot;
use tidemark_repr::{CollectionId, PartitionId, Row, SqlError, SqlResult, SqlState, Timestamp, planted};
use tidemark_timeline::{
    InputFrontier, Isolation, PublishedTimestamp, Selection, SelectionError, SelectionRequest, SessionFloor,
    select_timestamp,
};
use tokio::sync::oneshot;

use super::Session;
use super::transaction::Block;
use crate::introspection::{estimate_frontier, format_collection_name};
use crate::settings::format_isolation;
use crate::statement::{Action, Compiled, Select};

/// A session counts as a writer until it has run this many batches of queries after its last commit.
const MAX_WRITER_BATCH_COUNT: u8 = 8;

/// What a session remembers between transactions.
pub struct SessionTimeline {
    floor: SessionFloor,
    /// After 40003, the deadline of that commit, and the receiver of a published timestamp that reflects its outcome.
    pub(super) pending_floor: Option<(Timestamp, oneshot::Receiver<Timestamp>)>,
    /// The oracle's latest answer, with the connection's receive count when it was asked.
    oracle_answer: Option<(u64, ReadSnapshot)>,
    /// The collections of the previous transaction in a stale mode, which predict those of the next.
    predicted_inputs: BTreeSet<CollectionId>,
    /// The progress tables of the sources for which `real_time_recency` has waited before the transaction's snapshot.
    pub(super) awaited_sources: Option<BTreeSet<CollectionId>>,
    /// The timestamp of the session's latest write.
    pub last_commit_timestamp: Option<Timestamp>,
    /// The further batches of queries during which the session counts as a writer.
    writer_batch_count: u8,
}

impl SessionTimeline {
    /// Starts the timeline of a client that connected at `read_timestamp`.
    pub fn new(read_timestamp: Timestamp, min_timestamp: Option<Timestamp>) -> Self {
        Self {
            floor: SessionFloor::new(PublishedTimestamp::from_oracle_answer(read_timestamp), min_timestamp),
            pending_floor: None,
            oracle_answer: None,
            predicted_inputs: BTreeSet::new(),
            awaited_sources: None,
            last_commit_timestamp: None,
            writer_batch_count: 0,
        }
    }

    /// Records that the client has observed `timestamp`.
    pub fn raise_floor(&mut self, timestamp: Timestamp) {
        self.floor.record_observation(timestamp);
    }

    /// Records a value of `min_timestamp`, so that no reset forgets it.
    pub fn request_floor(&mut self, min_timestamp: Option<Timestamp>) {
        self.floor.record_min_timestamp(min_timestamp);
    }

    /// Records a write or DDL at `timestamp`.
    pub fn record_commit(&mut self, timestamp: Timestamp) {
        self.raise_floor(timestamp);
        self.last_commit_timestamp = Some(timestamp);
        self.writer_batch_count = MAX_WRITER_BATCH_COUNT;
        self.discard_oracle_answer();
    }

    /// Records that a batch of queries runs.
    pub fn record_read_batch(&mut self) {
        self.writer_batch_count = self.writer_batch_count.saturating_sub(1);
    }

    /// Returns whether the session is likely to write again soon.
    pub fn is_writer(&self) -> bool {
        self.writer_batch_count > 0
    }

    /// Remembers the `inputs` of a transaction that has ended.
    pub fn record_inputs(&mut self, inputs: BTreeSet<CollectionId>) {
        if !inputs.is_empty() {
            self.predicted_inputs = inputs;
        }
    }

    /// Releases the oracle's latest answer and its hold.
    pub fn discard_oracle_answer(&mut self) {
        self.oracle_answer = None;
    }
}

/// The time and the catalog of a statement. The transaction or the caller holds the time.
pub struct StatementSnapshot {
    /// It may be 0 for statements that do not depend on it.
    pub timestamp: Timestamp,
    pub catalog: Arc<Catalog>,
}

/// The arguments of a timestamp selection.
pub struct TimestampRequest<'a> {
    pub isolation: Isolation,
    pub as_of: Option<Timestamp>,
    pub collections: &'a BTreeSet<CollectionId>,
}

impl TimestampRequest<'_> {
    /// Asks for the oracle's read timestamp, at which every collection of its catalog is readable.
    pub const STRICT: TimestampRequest<'static> =
        TimestampRequest { isolation: Isolation::StrictSerializable, as_of: None, collections: &BTreeSet::new() };
}

/// A selected timestamp with the facts that it was selected from.
struct Decision {
    oracle_answer: ReadSnapshot,
    floor: Timestamp,
    inputs: Vec<InputFrontier>,
    result: Result<Selection, SelectionError>,
}

impl Session {
    /// Returns the session's catalog if that needs no request to the oracle.
    pub(super) fn find_catalog(&self) -> Option<&Arc<Catalog>> {
        let pending_catalog = self.transaction.pending_ddl.as_ref().map(|ddl| &ddl.catalog);
        let snapshot = self.transaction.snapshot.as_ref().or_else(|| self.find_oracle_answer());
        pending_catalog.or(snapshot.map(|snapshot| &snapshot.catalog))
    }

    /// Returns the transaction's catalog, or else the current one.
    pub(super) async fn resolve_catalog(&mut self) -> SqlResult<Arc<Catalog>> {
        match self.find_catalog() {
            Some(catalog) => Ok(catalog.clone()),
            None => Ok(self.ask_oracle().await?.catalog),
        }
    }

    pub(super) fn find_oracle_answer(&self) -> Option<&ReadSnapshot> {
        let (receive_count, answer) = self.timeline.oracle_answer.as_ref()?;
        (*receive_count == self.connection.get_receive_count()).then_some(answer)
    }

    /// Returns a read timestamp that was requested after all input so far had arrived.
    pub(super) async fn ask_oracle(&mut self) -> SqlResult<ReadSnapshot> {
        if let Some(answer) = self.find_oracle_answer() {
            return Ok(answer.clone());
        }
        self.wait_for_unknown_outcome().await?;
        let receive_count = self.connection.get_receive_count();
        let reads = &self.frontend.reads;
        let oracle = if self.prefetch.is_fully_cached() { &self.thread.oracle } else { reads.get_oracle() };
        let answer = self.connection.wait_for(reads.acquire_read_snapshot_from(oracle)).await;
        let answer = answer
            .map_err(|error| error.with_detail("The statement was waiting for a majority of the coordinators."))?;
        self.timeline.oracle_answer = Some((receive_count, answer.clone()));
        Ok(answer)
    }

    /// Waits until `timestamp` is published, so that the next oracle answer is at least `timestamp`.
    pub(super) async fn wait_until_published(&mut self, timestamp: Timestamp) -> SqlResult<()> {
        self.timeline.discard_oracle_answer();
        let result = self.connection.wait_for(self.frontend.node.control.wait_until_published(timestamp)).await;
        result
            .map(drop)
            .map_err(|error| error.with_detail(format!("The statement was waiting for timestamp {timestamp}.")))
    }

    /// Returns the transaction's snapshot for the queries `plans`, selecting it if they are its first.
    pub(super) async fn select_read_snapshot<'a>(
        &mut self,
        plans: impl Iterator<Item = &'a Compiled> + Clone,
        is_final: bool,
    ) -> SqlResult<StatementSnapshot> {
        self.transaction.is_snapshot_movable = self.transaction.snapshot.is_none() && !self.transaction.has_written
            || planted::is_active("later-statement-moves");
        if let Some(timestamp) = self.transaction.aligned_timestamp.take() {
            Box::pin(self.pin_aligned_snapshot(timestamp)).await?;
        }
        if !plans.clone().any(Compiled::needs_timestamp) {
            // Such queries show the current catalog also in a stale mode, so they raise the floor to the DDL that they observe.
            let catalog = match self.find_catalog() {
                Some(catalog) => catalog.clone(),
                None if plans.clone().all(Compiled::is_constant) => {
                    self.frontend.node.control.get_metadata().catalog.clone()
                }
                None => Box::pin(self.ask_oracle()).await?.catalog,
            };
            if self.transaction.snapshot.is_none() && self.transaction.pending_ddl.is_none() {
                for plan in plans.clone().filter(|plan| !plan.is_constant()) {
                    self.timeline.raise_floor(plan.read_set.find_last_change(&catalog));
                }
            }
            if !plans.clone().any(Compiled::needs_snapshot) {
                let timestamp = self.transaction.snapshot.as_ref().map_or(0, |snapshot| snapshot.timestamp);
                return Ok(StatementSnapshot { timestamp, catalog });
            }
        }
        if self.settings.isolation != Isolation::StrictSerializable {
            for plan in plans {
                if let Action::Select(select) = &plan.action {
                    self.transaction.inputs.extend(select.query.get_collections());
                }
            }
            if self.transaction.snapshot.is_none() {
                let snapshot = Box::pin(self.select_stale_snapshot(is_final)).await?;
                self.pin_snapshot(snapshot);
            }
        }
        self.ensure_snapshot().await
    }

    /// Returns the transaction's snapshot. If it has none yet, it takes a strict one.
    pub(super) async fn ensure_snapshot(&mut self) -> SqlResult<StatementSnapshot> {
        let (timestamp, catalog) = match &self.transaction.snapshot {
            Some(snapshot) => (snapshot.timestamp, snapshot.catalog.clone()),
            None => {
                let snapshot = self.select_snapshot(&TimestampRequest::STRICT).await?;
                let selected = (snapshot.timestamp, snapshot.catalog.clone());
                self.pin_snapshot(snapshot);
                selected
            }
        };
        let catalog = self.transaction.pending_ddl.as_ref().map_or(catalog, |ddl| ddl.catalog.clone());
        Ok(StatementSnapshot { timestamp, catalog })
    }

    /// Makes `snapshot` that of the transaction.
    pub(super) fn pin_snapshot(&mut self, snapshot: ReadSnapshot) {
        self.connection.get_handle().activity.lock().held_timestamp = Some(snapshot.timestamp);
        self.transaction.snapshot = Some(snapshot);
        self.timeline.awaited_sources.take_if(|_| !self.settings.has_real_time_recency);
        // The client has seen no result of an earlier snapshot of this transaction.
        self.transaction.catalog_reads = Default::default();
        self.update_idle_timeout();
    }

    /// Selects a time for the transaction's inputs so far and, unless they are final, the predicted ones.
    async fn select_stale_snapshot(&mut self, is_final: bool) -> SqlResult<ReadSnapshot> {
        let (isolation, known_inputs) = (self.settings.isolation, self.transaction.inputs.clone());
        if !is_final && self.transaction.block == Block::Explicit {
            let collections = &known_inputs | &self.timeline.predicted_inputs;
            match self.select_snapshot(&TimestampRequest { isolation, as_of: None, collections: &collections }).await {
                // A view that is only predicted must not make the transaction fail.
                Err(error) if error.state == SqlState::SERIALIZATION_FAILURE => {}
                result => return result,
            }
        }
        self.select_snapshot(&TimestampRequest { isolation, as_of: None, collections: &known_inputs }).await
    }

    /// Selects a published timestamp, holds it, and raises the floor to it. The catalog is the current one.
    pub(super) async fn select_snapshot(&mut self, request: &TimestampRequest<'_>) -> SqlResult<ReadSnapshot> {
        // Each wait satisfies one of the lower bounds, which are all published times or constants.
        loop {
            let Decision { oracle_answer: mut snapshot, result, .. } = self.decide_timestamp(request).await?;
            match result {
                Ok(selection @ Selection { timestamp, .. }) => {
                    if timestamp != snapshot.timestamp {
                        if selection.needs_range_holds(snapshot.timestamp) {
                            self.frontend.reads.renew_ranges(request.collections.iter().copied(), timestamp);
                        }
                        (snapshot.timestamp, snapshot.hold) = (timestamp, self.frontend.reads.hold_snapshot(timestamp));
                    }
                    self.timeline.raise_floor(timestamp);
                    return Ok(snapshot);
                }
                Err(SelectionError::AheadOfOracle(selection)) => {
                    // The wait has no bound, and the next iteration takes a new hold.
                    drop(snapshot);
                    Box::pin(self.wait_until_published(selection.timestamp)).await?
                }
                Err(error) => return Err(convert_selection_error(error, request, &snapshot)),
            }
        }
    }

    async fn decide_timestamp(&mut self, request: &TimestampRequest<'_>) -> SqlResult<Decision> {
        let oracle_answer = self.ask_oracle().await?;
        let read_timestamp = PublishedTimestamp::from_oracle_answer(oracle_answer.timestamp);
        let floor = self.timeline.floor.advance_floor(read_timestamp, self.settings.min_timestamp);
        let mut inputs = self.estimate_inputs(&oracle_answer, request.collections);
        if request.isolation == Isolation::Serializable {
            inputs.iter_mut().for_each(|input| self.apply_cached_uppers(input, &oracle_answer));
        }
        let TimestampRequest { isolation, as_of, .. } = *request;
        let staleness_floor = match isolation {
            Isolation::BoundedStaleness { max_staleness_ms } => {
                self.frontend.reads.find_timestamp_of_age(max_staleness_ms)
            }
            _ => Some(0),
        };
        let result = select_timestamp(&SelectionRequest {
            isolation,
            read_timestamp,
            session_floor: floor,
            staleness_floor,
            as_of,
            inputs: &inputs,
        });
        Ok(Decision { oracle_answer, floor, inputs, result })
    }

    /// Fails with 72000 if one of `collections` is known to be unreadable at the time of `snapshot`.
    pub(super) fn check_readable(
        &self,
        snapshot: &ReadSnapshot,
        collections: &BTreeSet<CollectionId>,
    ) -> SqlResult<()> {
        let request = TimestampRequest { as_of: Some(snapshot.timestamp), collections, ..TimestampRequest::STRICT };
        let inputs = self.estimate_inputs(snapshot, collections);
        match inputs.into_iter().find(|input| input.since > snapshot.timestamp) {
            Some(input) => Err(convert_selection_error(SelectionError::Compacted(input), &request, snapshot)),
            None => Ok(()),
        }
    }

    fn estimate_inputs(&self, snapshot: &ReadSnapshot, collections: &BTreeSet<CollectionId>) -> Vec<InputFrontier> {
        let items = collections.iter().filter_map(|&id| snapshot.catalog.get_item(id));
        items.map(|item| estimate_frontier(&self.frontend.node.control, item, snapshot.timestamp)).collect()
    }

    fn apply_cached_uppers(&self, input: &mut InputFrontier, snapshot: &ReadSnapshot) {
        let collection = input.collection;
        let partition_count = snapshot.catalog.get_item(collection).map_or(0, |item| item.get_partition_count());
        let partitions = (0..partition_count).map(|index| PartitionId::new(collection, index));
        let uppers = partitions.filter_map(|partition| self.frontend.cache.get_upper(partition));
        input.apply_cached_uppers(uppers, snapshot.timestamp);
    }

    /// Returns the text of `EXPLAIN TIMESTAMP`. It pins no snapshot and waits for no input.
    pub(super) async fn explain_timestamp(&mut self, select: &Select, parameters: &Row) -> SqlResult<String> {
        let as_of = self.evaluate_timestamp(select.as_of.as_ref(), parameters, "AS OF").await?;
        let collections = select.query.get_collections().iter().copied().collect();
        let request = TimestampRequest { isolation: self.settings.isolation, as_of, collections: &collections };
        let Decision { oracle_answer, floor, inputs, result } = self.decide_timestamp(&request).await?;
        let format_name = |id| format_collection_name(&oracle_answer.catalog, id);
        let (timestamp, bound) = match (result, &self.transaction.snapshot) {
            (_, Some(snapshot)) if as_of.is_none() => (snapshot.timestamp, "transaction".to_owned()),
            (
                Ok(Selection { timestamp, bound }) | Err(SelectionError::AheadOfOracle(Selection { timestamp, bound })),
                _,
            ) => (
                timestamp,
                bound.get_collection().map_or(bound.to_string(), |id| format!("{bound} of {}", format_name(id))),
            ),
            (Err(error), _) => return Err(convert_selection_error(error, &request, &oracle_answer)),
        };
        let mut text = format!(
            "timestamp: {timestamp}\nbinding bound: {bound}\nisolation: {}\nread timestamp: {}\nsession floor: {floor}\n",
            format_isolation(request.isolation),
            oracle_answer.timestamp,
        );
        for InputFrontier { collection, since, upper } in inputs {
            let lag =
                if upper <= timestamp { format!(", lagging by {} ms", timestamp + 1 - upper) } else { String::new() };
            let _ = writeln!(text, "input {}: since {since}, upper {upper}{lag}", format_name(collection));
        }
        Ok(text)
    }
}

fn convert_selection_error(
    error: SelectionError,
    request: &TimestampRequest<'_>,
    oracle_answer: &ReadSnapshot,
) -> SqlError {
    let format_name = |input: InputFrontier| format_collection_name(&oracle_answer.catalog, input.collection);
    match error {
        SelectionError::Compacted(input) => {
            let (as_of, name) = (request.as_of.unwrap_or_default(), format_name(input));
            let message = format!("timestamp {as_of} is not readable: the since of {name} is {}", input.since);
            SqlError::new(SqlState::SNAPSHOT_TOO_OLD, message)
                .with_hint("RETAIN HISTORY keeps older timestamps readable.")
        }
        SelectionError::TooStale(input) => {
            let (name, mode) = (format_name(input), format_isolation(request.isolation));
            let lag_ms = (oracle_answer.timestamp + 1).saturating_sub(input.upper);
            let message = format!("{name} lags by at least {lag_ms} ms, and may miss writes that exceed {mode}");
            SqlError::new(SqlState::SERIALIZATION_FAILURE, message)
        }
        SelectionError::AheadOfOracle(selection) => {
            SqlError::internal(format!("timestamp {} is not published", selection.timestamp))
        }
    }
}
