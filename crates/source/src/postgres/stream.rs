//! Turns a replication stream into batches.
//!
//! The offset is the end of a commit record, or the position of a keepalive between transactions. The upstream sends exactly the
//! transactions whose commit record starts at or after it.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::ops::ControlFlow;
use std::time::Duration;

use postgres_protocol::message::frontend::CopyData;
use tidemark_repr::{CollectionId, SqlResult};
use tidemark_runtime::timing::BACKGROUND_INTERVAL;
use tokio::time::{Instant, sleep, timeout};

use super::client::{Client, Receiver, Sender, build_connection_error};
use super::messages::{Lsn, Relation, StreamMessage, encode_feedback, parse_message};
use super::rows::RowConverter;
use super::schema::Publication;
use super::tables::Tables;
use super::{MARKER_PREFIX, PendingSnapshot};
use crate::batch::{Batch, BatchQueue};
use crate::changes::Changes;
use crate::error::SourceResult;
use crate::supervisor::read_clock_us;

/// Below any reasonable `wal_sender_timeout`.
const FEEDBACK_INTERVAL: Duration = Duration::from_millis(250);
/// An upstream that is decoding a large transaction of other tables answers only every 30 s by default.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(60);
/// While more input is waiting, transactions are collected up to this size.
const MAX_COLLECTED_BYTES: usize = 128 << 10;
/// The checks of the upstream's catalog take at most one part in this many of the time.
const SCHEMA_CHECK_PAUSE_FACTOR: u32 = 50;

/// `Break` has the tables that need a snapshot before the stream can continue.
type Step = ControlFlow<BTreeSet<CollectionId>>;

/// Confirms the stored offset, also while backpressure keeps the stream from being read.
pub async fn send_feedback(sender: &mut Sender, queue: &BatchQueue) -> SqlResult<Infallible> {
    loop {
        let position = queue.get_stored_offset().map_or(Ok(Lsn::default()), |offset| Lsn::parse_text(&offset))?;
        let feedback = encode_feedback(position, read_clock_us());
        sender.send_message(|buffer| CopyData::new(&feedback[..]).map(|message| message.write(buffer))).await?;
        sleep(FEEDBACK_INTERVAL).await;
    }
}

/// The state after the last batch that was queued.
pub struct Checkpoint<'a> {
    pub tables: Tables<'a>,
    pub offset: Lsn,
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
    /// The position and the tables of a snapshot in `changes`. Nothing is queued until the other tables have reached it.
    snapshot: Option<(Lsn, BTreeSet<CollectionId>)>,
    relations: BTreeMap<u32, Relation>,
    /// `None` for a table whose changes are ignored.
    converters: BTreeMap<u32, Option<RowConverter>>,
    /// The identifier and the commit position of the open transaction.
    transaction: Option<(u32, Lsn)>,
    next_heartbeat_at: Instant,
    next_schema_check_at: Instant,
    /// The end of the upstream's log before the last check of its catalog.
    checked_position: Lsn,
}

impl<'a, 'b> StreamReader<'a, 'b> {
    pub fn new(
        queue: &'a BatchQueue,
        publication: &'a str,
        client: &'b mut Client,
        checkpoint: &'b mut Checkpoint<'a>,
        snapshot: Option<PendingSnapshot<'a>>,
    ) -> Self {
        let (tables, changes, snapshot) = match snapshot {
            Some(PendingSnapshot { tables, changes, position, ids }) => (tables, changes, Some((position, ids))),
            None => (checkpoint.tables.clone(), Changes::default(), None),
        };
        Self {
            queue,
            publication,
            client,
            checkpoint,
            tables,
            changes,
            snapshot,
            relations: BTreeMap::new(),
            converters: BTreeMap::new(),
            transaction: None,
            next_heartbeat_at: Instant::now(),
            next_schema_check_at: Instant::now(),
            checked_position: Lsn::default(),
        }
    }

    /// Queues batches until some tables need a snapshot, and returns those. It discards what follows the checkpoint.
    pub async fn read_stream(mut self, receiver: &mut Receiver) -> SourceResult<BTreeSet<CollectionId>> {
        loop {
            let bytes = match receiver.has_buffered_message() {
                true => receiver.receive_copy_data().await?,
                false => timeout(SILENCE_TIMEOUT, receiver.receive_copy_data())
                    .await
                    .map_err(|_| build_connection_error(format_args!("no message within {SILENCE_TIMEOUT:?}")))??,
            };
            let step = self.handle_message(parse_message(&bytes)?, receiver.has_buffered_message()).await?;
            if let ControlFlow::Break(mut stale_tables) = step {
                stale_tables.extend(self.snapshot.into_iter().flat_map(|(_, ids)| ids));
                return Ok(stale_tables);
            }
        }
    }

    async fn handle_message(&mut self, message: StreamMessage<'_>, has_more_input: bool) -> SourceResult<Step> {
        match message {
            StreamMessage::Begin { commit_position, transaction_id } => {
                self.transaction = Some((transaction_id, commit_position));
                self.end_snapshot_if_reached(commit_position);
            }
            StreamMessage::Commit { end_position, time_us } => {
                self.transaction = None;
                // The input that is waiting may be only a keepalive, which must then queue this transaction.
                self.next_heartbeat_at = Instant::now();
                let is_due = !has_more_input || self.changes.get_byte_size() >= MAX_COLLECTED_BYTES;
                return self.reach_position(end_position, time_us, is_due).await;
            }
            StreamMessage::Keepalive { position, time_us }
                if self.transaction.is_none() && position >= self.checkpoint.offset =>
            {
                return self.reach_position(position, time_us, Instant::now() >= self.next_heartbeat_at).await;
            }
            StreamMessage::Relation(relation) => {
                self.converters.remove(&relation.oid);
                self.relations.insert(relation.oid, relation);
            }
            StreamMessage::Change { oid, is_insert, old_row, new_row } => {
                if !self.converters.contains_key(&oid)
                    && let step @ ControlFlow::Break(_) = Box::pin(self.create_converter(oid)).await?
                {
                    return Ok(step);
                }
                if let Some(Some(converter)) = self.converters.get_mut(&oid)
                    && !converter.convert_change(is_insert, old_row, new_row, &mut self.changes)?
                {
                    return Ok(self.request_snapshot(oid));
                }
            }
            StreamMessage::Truncate { oids } => {
                for oid in oids {
                    if let Some((item, _)) = self.tables.find_table(oid).filter(|_| self.is_followed(oid)) {
                        self.changes.clear_table(item)?;
                        self.tables.record_truncation(oid, self.transaction.unwrap_or_default().0);
                    }
                }
            }
            // A reader waits for this transaction, and must also see the effects of earlier DDL.
            StreamMessage::Marker { prefix } if prefix == MARKER_PREFIX => {
                if self.transaction.is_some_and(|(_, position)| position >= self.checked_position) {
                    self.next_schema_check_at = Instant::now();
                }
            }
            StreamMessage::Keepalive { .. } | StreamMessage::Marker { .. } | StreamMessage::Ignored => {}
        }
        Ok(ControlFlow::Continue(()))
    }

    /// Returns whether the changes of the upstream table `oid` apply at the current position.
    fn is_followed(&self, oid: u32) -> bool {
        let is_in_snapshot = |id| self.snapshot.as_ref().is_some_and(|(_, ids)| ids.contains(id));
        self.tables.find_table(oid).is_some_and(|(item, _)| !is_in_snapshot(&item.id))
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
            && let step @ ControlFlow::Break(_) = self.check_schema().await?
        {
            return Ok(step);
        }
        let Some(converter) = build_converter(self) else { return Ok(self.request_snapshot(oid)) };
        self.converters.insert(oid, Some(converter));
        Ok(ControlFlow::Continue(()))
    }

    async fn check_schema(&mut self) -> SourceResult<Step> {
        let started_at = Instant::now();
        let [position] = self.client.query_row("SELECT pg_current_wal_lsn()").await?;
        let publication = Publication::fetch_description(self.client, self.publication).await?;
        let stale_tables = self.tables.list_stale_tables(&publication)?;
        if !stale_tables.is_empty() {
            return Ok(ControlFlow::Break(stale_tables));
        }
        self.tables.adopt_definitions(&publication, |_| true)?;
        self.checked_position = Lsn::parse_text(&position)?;
        let pause =
            (started_at.elapsed() * SCHEMA_CHECK_PAUSE_FACTOR).clamp(BACKGROUND_INTERVAL, 10 * BACKGROUND_INTERVAL);
        self.next_schema_check_at = Instant::now() + pause;
        Ok(ControlFlow::Continue(()))
    }

    /// Handles a `position` between two transactions, and queues the changes so far if that `is_due`.
    async fn reach_position(&mut self, position: Lsn, upstream_time_us: i64, is_due: bool) -> SourceResult<Step> {
        if !(self.end_snapshot_if_reached(position) || is_due) || self.snapshot.is_some() {
            return Ok(ControlFlow::Continue(()));
        }
        if Instant::now() >= self.next_schema_check_at
            && let step @ ControlFlow::Break(_) = Box::pin(self.check_schema()).await?
        {
            return Ok(step);
        }
        let changes = std::mem::take(&mut self.changes);
        let mut batch = Batch { changes, offset: position.to_string(), upstream_time_us, ..Batch::default() };
        self.tables.complete_batch(&mut batch);
        if batch.state.is_some() {
            self.checkpoint.tables = self.tables.clone();
        }
        self.checkpoint.offset = position;
        self.queue.push_batch(batch).await?;
        self.next_heartbeat_at = Instant::now() + BACKGROUND_INTERVAL;
        Ok(ControlFlow::Continue(()))
    }
}
