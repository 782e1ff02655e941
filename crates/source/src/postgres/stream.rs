//! Turns a replication stream into batches.
//!
//! The offset is the end of a commit record, or the position of a keepalive between transactions. The upstream sends exactly the
//! transactions whose commit record starts at or after it.
//!
//! Any transaction can contain DDL that changes rows without a message. So no change is queued before a check of the catalog that has
//! seen its transaction, and no definition from such a check is queued before the stream has passed the check.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::ops::ControlFlow;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use postgres_protocol::message::frontend::CopyData;
use tidemark_repr::{CollectionId, SqlResult};
use tidemark_runtime::timing::BACKGROUND_INTERVAL;
use tokio::time::{Instant, sleep};

use super::client::{Client, Sender};
use super::messages::{Lsn, Relation, StreamMessage, Transaction, encode_feedback, parse_message};
use super::object_names::ObjectNames;
use super::receiver::Receiver;
use super::replay::Replay;
use super::rows::RowConverter;
use super::schema::Publication;
use super::tables::Tables;
use super::visibility::{Visibility, fetch_later_position};
use super::{MARKER_PREFIX, PendingSnapshot, SnapshotRequest};
use crate::batch::{Batch, BatchQueue};
use crate::changes::Changes;
use crate::difference::TableSnapshots;
use crate::error::SourceResult;
use crate::supervisor::read_clock_us;

/// Below any reasonable `wal_sender_timeout`.
const FEEDBACK_INTERVAL: Duration = Duration::from_millis(250);
/// While more input is waiting, transactions are collected up to this size.
const MAX_COLLECTED_BYTES: usize = 128 << 10;
/// The periodic checks of the upstream's catalog take at most one part in this many of the time.
const SCHEMA_CHECK_PAUSE_FACTOR: u32 = 50;
/// The most of the upstream's log that is read, and committed at one timestamp, to find the `TRUNCATE` behind a new file.
const MAX_TRUNCATION_DISTANCE_BYTES: u64 = 16 << 20;

/// `Break` has the tables that need a snapshot before the stream can continue.
type Step = ControlFlow<BTreeSet<CollectionId>>;

/// Confirms the stored offset once the [`Replay`] `is_verified`, also while backpressure keeps the stream from being read. A stream
/// without a position is no synchronous standby, so it reports none while it `is_awaiting_standby`.
pub async fn send_feedback(
    sender: &mut Sender,
    queue: &BatchQueue,
    is_verified: &AtomicBool,
    is_awaiting_standby: &AtomicBool,
) -> SqlResult<Infallible> {
    loop {
        let has_position = is_verified.load(Ordering::Relaxed) && !is_awaiting_standby.load(Ordering::Relaxed);
        let offset = queue.get_stored_offset().filter(|_| has_position);
        let position = offset.map_or(Ok(Lsn::default()), |offset| Lsn::parse_text(&offset))?;
        let feedback = encode_feedback(position, read_clock_us());
        sender.send_message(|buffer| CopyData::new(&feedback[..]).map(|message| message.write(buffer))).await?;
        sleep(FEEDBACK_INTERVAL).await;
    }
}

/// The state after the last batch that was queued.
pub struct Checkpoint<'a> {
    pub tables: Tables<'a>,
    pub offset: Lsn,
    /// The upstream's clock at `offset`.
    pub upstream_time_us: Option<i64>,
    /// The last transaction before `offset`. An earlier release has not stored it.
    pub last_transaction: Option<Transaction>,
}

pub struct StreamReader<'a, 'b> {
    queue: &'a BatchQueue,
    publication: &'a str,
    /// An ordinary session, for the checks of the catalog.
    client: &'b mut Client,
    checkpoint: &'b mut Checkpoint<'a>,
    /// The tables and the changes after `checkpoint`.
    tables: Tables<'a>,
    changes: Changes,
    snapshot_rows: Option<TableSnapshots>,
    /// The position and the tables of `snapshot_rows`. Nothing is queued until the other tables have reached it.
    snapshot: Option<(Lsn, BTreeSet<CollectionId>)>,
    /// See [`PendingSnapshot::is_retry`].
    is_snapshot_retry: bool,
    relations: BTreeMap<u32, Relation>,
    /// `None` for a table whose changes are ignored.
    converters: BTreeMap<u32, Option<RowConverter>>,
    /// The table of the last `Relation` message, until the next change. The message of a partition follows that of its published root.
    described_oid: Option<u32>,
    replay: Replay<'b>,
    is_awaiting_standby: &'b AtomicBool,
    /// The open transaction, and whether it is only replayed.
    transaction: Option<(Transaction, bool)>,
    last_transaction: Option<Transaction>,
    next_heartbeat_at: Instant,
    next_schema_check_at: Instant,
    /// What the last check of the upstream's catalog has seen at least.
    checked: Option<Visibility>,
    /// A position that the stream had reached before that check.
    checked_offset: Lsn,
    /// The later transactions with a `Relation` message, or with a change of a followed table.
    unchecked_ids: Vec<u32>,
    object_names: ObjectNames,
    /// The definitions in `tables` are known to hold only from here on, so nothing is queued earlier.
    adopted_position: Lsn,
    /// Whether the last check has seen a new file, and is repeated at `adopted_position`.
    is_awaiting_truncation: bool,
}

impl<'a, 'b> StreamReader<'a, 'b> {
    pub fn new(
        queue: &'a BatchQueue,
        publication: &'a str,
        client: &'b mut Client,
        checkpoint: &'b mut Checkpoint<'a>,
        snapshot: Option<PendingSnapshot<'a>>,
        replay: Replay<'b>,
        is_awaiting_standby: &'b AtomicBool,
    ) -> Self {
        let is_snapshot_retry = snapshot.as_ref().is_some_and(|snapshot| snapshot.is_retry);
        let (tables, snapshot_rows, snapshot) = match snapshot {
            Some(PendingSnapshot { tables, rows, position, ids, .. }) => (tables, Some(rows), Some((position, ids))),
            None => (checkpoint.tables.clone(), None, None),
        };
        Self {
            queue,
            publication,
            client,
            last_transaction: checkpoint.last_transaction,
            checkpoint,
            tables,
            changes: Changes::default(),
            snapshot_rows,
            snapshot,
            is_snapshot_retry,
            relations: BTreeMap::new(),
            converters: BTreeMap::new(),
            described_oid: None,
            replay,
            is_awaiting_standby,
            transaction: None,
            next_heartbeat_at: Instant::now(),
            next_schema_check_at: Instant::now(),
            checked: None,
            checked_offset: Lsn::default(),
            unchecked_ids: Vec::new(),
            object_names: ObjectNames::default(),
            adopted_position: Lsn::default(),
            is_awaiting_truncation: false,
        }
    }

    /// Queues batches until some tables need a snapshot, and returns those. It discards what follows the checkpoint.
    pub async fn read_stream(mut self, receiver: &mut Receiver) -> SourceResult<SnapshotRequest> {
        loop {
            // A shared reference would not be `Send`.
            let reader = &mut self;
            let bytes =
                receiver.receive_copy_data(move |oid| reader.is_replaying() || !reader.is_followed(oid)).await?;
            let step = self.handle_message(parse_message(&bytes)?, receiver.has_buffered_message()).await?;
            if let ControlFlow::Break(mut stale_tables) = step {
                stale_tables.extend(self.snapshot_rows.iter().flat_map(|rows| &rows.tables).map(|item| item.id));
                return Ok(SnapshotRequest { ids: stale_tables, is_retry: self.snapshot_rows.is_some() });
            }
        }
    }

    fn is_replaying(&self) -> bool {
        self.transaction.is_some_and(|(_, is_replayed)| is_replayed)
    }

    async fn handle_message(&mut self, message: StreamMessage<'_>, has_more_input: bool) -> SourceResult<Step> {
        let is_replayed = self.is_replaying();
        match message {
            StreamMessage::Begin(transaction) => {
                let is_replayed = self.replay.begin_transaction(transaction)?;
                (self.transaction, self.described_oid) = (Some((transaction, is_replayed)), None);
                // The snapshot is queued first, because this transaction may need another one, and so may each later one.
                if let Some((position, _)) = self.snapshot
                    && position <= transaction.commit_position
                {
                    return self.reach_position(position, transaction.time_us, true).await;
                }
            }
            StreamMessage::Commit { .. } if is_replayed => self.transaction = None,
            StreamMessage::Change { .. } | StreamMessage::Truncate { .. } if is_replayed => {}
            StreamMessage::Commit { end_position, time_us } => {
                self.last_transaction = self.transaction.take().map(|(transaction, _)| transaction);
                // The input that is waiting may be only a keepalive, which must then queue this transaction.
                self.next_heartbeat_at = Instant::now();
                let is_due = !has_more_input || self.changes.get_byte_size() >= MAX_COLLECTED_BYTES;
                return self.reach_position(end_position, time_us, is_due).await;
            }
            StreamMessage::Keepalive { position, time_us }
                if self.transaction.is_none() && position >= self.checkpoint.offset =>
            {
                self.replay.reach_position(position)?;
                return self.reach_position(position, time_us, Instant::now() >= self.next_heartbeat_at).await;
            }
            StreamMessage::Relation(relation) => self.record_relation(relation),
            StreamMessage::Change { oid, is_insert, old_row, new_row } => {
                if let step @ ControlFlow::Break(_) = self.check_partition(oid) {
                    return Ok(step);
                }
                if !self.converters.contains_key(&oid)
                    && let step @ ControlFlow::Break(_) = Box::pin(self.create_converter(oid)).await?
                {
                    return Ok(step);
                }
                if matches!(self.converters.get(&oid), Some(Some(_))) {
                    self.require_schema_check();
                }
                if let Some(Some(converter)) = self.converters.get_mut(&oid)
                    && !(converter.record_object_names(new_row.as_deref().unwrap_or_default(), &mut self.object_names)
                        && converter.convert_change(is_insert, old_row, new_row, &mut self.changes)?)
                {
                    return Ok(self.request_snapshot(oid));
                }
            }
            StreamMessage::Truncate { oids } => {
                self.described_oid = None;
                for oid in oids {
                    if let Some((item, _)) = self.tables.find_table(oid).filter(|_| self.is_followed(oid)) {
                        self.changes.clear_table(item)?;
                        self.tables.record_truncation(oid, self.transaction.unwrap_or_default().0.id);
                        self.require_schema_check();
                    }
                }
            }
            // A reader waits for this position, and must also see the effects of earlier DDL.
            StreamMessage::Marker { prefix, position } if prefix == MARKER_PREFIX && self.transaction.is_none() => {
                if self.checked.as_ref().is_none_or(|checked| position >= checked.position) {
                    self.next_schema_check_at = Instant::now();
                }
            }
            StreamMessage::Keepalive { .. } | StreamMessage::Marker { .. } | StreamMessage::Ignored => {}
        }
        Ok(ControlFlow::Continue(()))
    }

    /// Makes the batch of the open transaction wait for a check of the catalog that has seen it.
    fn require_schema_check(&mut self) {
        let id = self.transaction.unwrap_or_default().0.id;
        if self.unchecked_ids.last() != Some(&id)
            && !self.checked.as_ref().is_some_and(|checked| checked.includes_transaction(id))
        {
            self.unchecked_ids.push(id);
        }
    }

    fn record_relation(&mut self, relation: Relation) {
        if self.tables.find_table(relation.oid).is_some() {
            self.require_schema_check();
        }
        self.described_oid = Some(relation.oid);
        self.converters.remove(&relation.oid);
        self.relations.insert(relation.oid, relation);
    }

    /// Requests snapshots if a change of `root` comes from a partition that was attached, or had another replica identity, only
    /// between two checks of the catalog.
    fn check_partition(&mut self, root: u32) -> Step {
        let Some(leaf) = self.described_oid.take().filter(|leaf| *leaf != root) else {
            return ControlFlow::Continue(());
        };
        let mut stale_tables = self.tables.list_tables_contradicted_by(root, leaf);
        let relations = self.relations.get(&root).zip(self.relations.get(&leaf));
        if relations.is_none_or(|(root, leaf)| root.differs_in_identity(leaf)) {
            stale_tables.extend(self.tables.find_table(root).map(|(item, _)| item.id));
        }
        stale_tables.retain(|id| !self.is_in_snapshot(*id));
        if stale_tables.is_empty() { ControlFlow::Continue(()) } else { ControlFlow::Break(stale_tables) }
    }

    fn is_in_snapshot(&self, id: CollectionId) -> bool {
        self.snapshot.as_ref().is_some_and(|(_, ids)| ids.contains(&id))
    }

    /// Returns whether the changes of the upstream table `oid` apply at the current position.
    fn is_followed(&self, oid: u32) -> bool {
        self.tables.find_table(oid).is_some_and(|(item, _)| !self.is_in_snapshot(item.id))
    }

    fn request_snapshot(&self, oid: u32) -> Step {
        ControlFlow::Break(self.tables.find_table(oid).map(|(item, _)| item.id).into_iter().collect())
    }

    /// Returns whether it has ended.
    fn end_snapshot_if_reached(&mut self, position: Lsn) -> bool {
        let has_ended = self.snapshot.take_if(|(snapshot_position, _)| position >= *snapshot_position).is_some();
        if has_ended {
            self.converters.clear();
        }
        has_ended
    }

    async fn create_converter(&mut self, oid: u32) -> SourceResult<Step> {
        let build_converter = |reader: &Self| {
            let (item, description) = reader.tables.find_table(oid)?;
            RowConverter::for_relation(item, description, reader.relations.get(&oid)?)
        };
        if !self.is_followed(oid) {
            self.converters.insert(oid, None);
            return Ok(ControlFlow::Continue(()));
        }
        if build_converter(self).is_none()
            && let step @ ControlFlow::Break(_) = self.check_schema(self.snapshot.is_some(), None).await?
        {
            return Ok(step);
        }
        let Some(converter) = build_converter(self) else { return Ok(self.request_snapshot(oid)) };
        self.converters.insert(oid, Some(converter));
        Ok(ControlFlow::Continue(()))
    }

    /// `is_within_snapshot` means that the stream has not passed the position of the pending snapshot. `batch_position` is the end of the
    /// batch that waits for the check, if it is between two transactions.
    async fn check_schema(&mut self, is_within_snapshot: bool, batch_position: Option<Lsn>) -> SourceResult<Step> {
        let started_at = Instant::now();
        let (ids, table_oids) = (std::mem::take(&mut self.unchecked_ids), self.tables.list_upstream_oids());
        let visibility = Visibility::wait_for_transactions(
            self.client,
            &ids,
            self.publication,
            &table_oids,
            self.is_awaiting_standby,
        )
        .await?;
        let publication = Publication::fetch_description(self.client, self.publication).await?;
        let publication = publication.add_invisible_rows(self.client).await?;
        // A snapshot is right at its own position, and steady DDL would discard each one. The next check requests its successor.
        let is_deferred = |id: &CollectionId| {
            is_within_snapshot
                && self.is_snapshot_retry
                && self.snapshot_rows.iter().flat_map(|rows| &rows.tables).any(|item| item.id == *id)
                && self.tables.has_type_versions_of(*id, &publication)
        };
        let (deferred_tables, stale_tables): (BTreeSet<_>, BTreeSet<_>) =
            self.tables.list_stale_tables(&publication)?.into_iter().partition(is_deferred);
        let was_awaiting_truncation = std::mem::take(&mut self.is_awaiting_truncation);
        if !stale_tables.is_empty() {
            // The catalog can show a `TRUNCATE` before the stream does. Any other rewrite is still stale at the next check.
            self.is_awaiting_truncation = !was_awaiting_truncation
                && self.snapshot_rows.is_none()
                && batch_position.is_some_and(|position| {
                    visibility.position.0.saturating_sub(position.0) <= MAX_TRUNCATION_DISTANCE_BYTES
                })
                && stale_tables.iter().all(|id| self.tables.may_await_truncation(*id, &publication));
            if !self.is_awaiting_truncation {
                return Ok(ControlFlow::Break(stale_tables));
            }
            (self.unchecked_ids, self.next_schema_check_at) = (ids, started_at);
            self.adopted_position = fetch_later_position(self.client).await?;
            return Ok(ControlFlow::Continue(()));
        }
        if let Some(table) = self.object_names.find_stale_table(self.client).await? {
            return Ok(ControlFlow::Break([table].into()));
        }
        let mut has_skipped_table = !deferred_tables.is_empty();
        for (table, relations) in self.tables.list_watched_relations() {
            // A snapshot is right at its own position, and would never be queued if each one named another short-lived relation.
            if self.snapshot_rows.iter().flat_map(|rows| &rows.tables).any(|item| item.id == table) {
                has_skipped_table = true;
            } else if !relations.are_unchanged(self.client).await? {
                return Ok(ControlFlow::Break([table].into()));
            }
        }
        let operation_count = self.tables.count_pending_operations();
        self.tables.adopt_definitions(&publication, |id| !deferred_tables.contains(&id))?;
        if self.tables.count_pending_operations() > operation_count {
            self.adopted_position = fetch_later_position(self.client).await?;
        }
        let delays_commits = visibility.may_be_standby && self.tables.must_check_before_confirmation();
        self.checked = Some(visibility);
        let pause =
            (started_at.elapsed() * SCHEMA_CHECK_PAUSE_FACTOR).clamp(BACKGROUND_INTERVAL, 10 * BACKGROUND_INTERVAL);
        self.next_schema_check_at =
            Instant::now() + if has_skipped_table || delays_commits { Duration::ZERO } else { pause };
        Ok(ControlFlow::Continue(()))
    }

    /// Handles a `position` between two transactions, and queues the changes so far if that `is_due`.
    async fn reach_position(&mut self, position: Lsn, upstream_time_us: i64, is_due: bool) -> SourceResult<Step> {
        let position =
            self.snapshot.as_ref().map_or(position, |(snapshot_position, _)| position.min(*snapshot_position));
        let has_reached_snapshot = self.end_snapshot_if_reached(position);
        if !(has_reached_snapshot || is_due) || self.snapshot.is_some() || position < self.adopted_position {
            return Ok(ControlFlow::Continue(()));
        }
        if Instant::now() >= self.next_schema_check_at
            || !self.unchecked_ids.is_empty()
            || self.object_names.has_unchecked_values()
        {
            if let step @ ControlFlow::Break(_) =
                Box::pin(self.check_schema(has_reached_snapshot, Some(position))).await?
            {
                return Ok(step);
            }
            self.checked_offset = position;
        }
        if position < self.adopted_position {
            return Ok(ControlFlow::Continue(()));
        }
        let (changes, last_transaction) =
            (std::mem::take(&mut self.changes), self.last_transaction.map(|last| last.to_string()));
        let mut batch =
            Batch { changes, offset: position.to_string(), upstream_time_us, last_transaction, ..Batch::default() };
        batch.snapshots = self.snapshot_rows.take();
        batch.is_behind =
            self.checked.as_ref().is_some_and(|checked| checked.may_be_standby && position < checked.position);
        batch.retained_offset = self.tables.must_check_before_confirmation().then(|| self.checked_offset.to_string());
        self.tables.complete_batch(&mut batch);
        if batch.state.is_some() {
            self.checkpoint.tables = self.tables.clone();
        }
        (self.checkpoint.offset, self.checkpoint.last_transaction) = (position, self.last_transaction);
        self.checkpoint.upstream_time_us = Some(upstream_time_us);
        self.queue.push_batch(batch).await?;
        self.next_heartbeat_at = Instant::now() + BACKGROUND_INTERVAL;
        Ok(ControlFlow::Continue(()))
    }
}
