//! The PostgreSQL connector: logical replication of a publication.
//!
//! A table gets a snapshot at the start, and another whenever the stream cannot be trusted to have all its changes. A snapshot is one
//! batch with the changes of the other tables up to its position, so all tables always show one state of the upstream.

mod certificates;
mod client;
mod filter_traces;
mod key_exchange;
mod markers;
mod messages;
mod object_names;
mod receiver;
mod replay;
mod rows;
mod schema;
mod scram;
mod signatures;
mod slots;
mod snapshot;
mod stream;
mod tables;
mod tls;
mod visibility;
mod watched_relations;

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::atomic::AtomicBool;

pub use markers::MarkerWriter;
use postgres_protocol::escape::escape_identifier;
use tidemark_catalog::Credentials;
use tidemark_repr::{CollectionId, SqlError, SqlResult, SqlState};

use self::client::Client;
use self::messages::{Lsn, Transaction};
use self::replay::{DIVERGENCE_STATE, Replay, was_running_at};
use self::schema::Publication;
use self::slots::{REFRESH_REMEDY, SystemIdentity, acquire_slot, check_slot, drop_earlier_slots, format_slot_name};
use self::snapshot::Snapshot;
use self::stream::{Checkpoint, StreamReader, send_feedback};
use self::tables::Tables;
use crate::definition::OfferedTables;
use crate::difference::TableSnapshots;
use crate::error::{SourceError, SourceResult};
use crate::supervisor::Epoch;

/// The prefix of the logical messages that `real_time_recency` writes.
const MARKER_PREFIX: &str = "tidemark";
/// The source reports an error after this many consecutive snapshots of the same tables were discarded.
const MAX_DISCARD_COUNT: usize = 4;

/// Checks that the upstream can replicate, and lists the tables of `publication`.
pub async fn list_tables(credentials: &Credentials, publication: &str) -> SourceResult<OfferedTables> {
    let mut client = Client::connect_for_replication(credentials).await?;
    let sql = "SELECT current_setting('server_version_num')::int >= 150000 AND NOT pg_is_in_recovery(), current_setting('wal_level')";
    let [is_supported, wal_level] = client.query_row(sql).await?;
    if is_supported != "t" {
        return Err(SourceError::new_fatal(
            "the upstream is a standby, or too old",
            "Connect to a primary with PostgreSQL 15 or later.",
        ));
    }
    if wal_level != "logical" {
        let remedy = "Run ALTER SYSTEM SET wal_level = logical there, and restart it.";
        return Err(SourceError::new_fatal(format!("the upstream has wal_level = {wal_level}"), remedy));
    }
    let tables = Publication::fetch_description(&mut client, publication).await?.tables;
    Ok(tables.iter().map(|table| (table.name.clone(), table.build_layout().map_err(Into::into))).collect())
}

/// Drops the slots of the source with `token`, and returns their number.
pub async fn drop_all_slots(credentials: &Credentials, token: u64) -> SqlResult<usize> {
    drop_earlier_slots(&mut Client::connect(credentials).await?, token, i64::MAX, "").await
}

/// The rows of the tables `ids` at `position`, with the state that they require.
struct PendingSnapshot<'a> {
    tables: Tables<'a>,
    rows: TableSnapshots,
    position: Lsn,
    ids: BTreeSet<CollectionId>,
    /// Whether the previous snapshot was discarded. This one is then queued even if its tables already need the next.
    is_retry: bool,
}

/// The tables that need a snapshot before the stream can continue.
#[derive(Default)]
struct SnapshotRequest {
    ids: BTreeSet<CollectionId>,
    /// Whether they include those of a snapshot that was never queued.
    is_retry: bool,
}

struct Connector<'a> {
    epoch: &'a Epoch<'a>,
    credentials: &'a Credentials,
    publication: &'a str,
    checkpoint: Checkpoint<'a>,
}

/// Queues the batches that follow the stored offset.
pub async fn produce_batches(
    epoch: &Epoch<'_>,
    credentials: &Credentials,
    publication: &str,
) -> SourceResult<Infallible> {
    let tables = Tables::new(epoch.source, epoch.catalog)?;
    let offset = epoch.progress.offset.as_deref().map_or(Ok(Lsn::default()), Lsn::parse_text)?;
    let last_transaction = epoch.progress.last_transaction.as_deref().map(Transaction::parse_text).transpose()?;
    // Until a takeover has succeeded, all slots with the token belong to another deployment.
    if !epoch.source.is_restored {
        let mut client = Client::connect(credentials).await?;
        drop_earlier_slots(&mut client, epoch.source.token, epoch.progress.epoch, &tables.state.slot).await?;
    } else if tables.state.slot.is_empty() {
        return Err(SourceError::new_fatal("the source has no offset from which to take over a slot", REFRESH_REMEDY));
    }
    let checkpoint = Checkpoint { tables, offset, upstream_time_us: epoch.progress.upstream_time_us, last_transaction };
    let mut connector = Connector { epoch, credentials, publication, checkpoint };
    let (mut request, mut discard_count) = (epoch.source.needs_snapshot().then(SnapshotRequest::default), 0);
    loop {
        let snapshot = match request {
            Some(request) => Some(Box::pin(connector.take_snapshot(request)).await?),
            None => None,
        };
        let table_count = snapshot.as_ref().map_or(0, |snapshot| snapshot.ids.len());
        let next = Box::pin(connector.follow_stream(snapshot)).await?;
        discard_count = if next.is_retry && next.ids.len() == table_count { discard_count + 1 } else { 0 };
        if discard_count == MAX_DISCARD_COUNT {
            let message = format!(
                "upstream DDL has invalidated {MAX_DISCARD_COUNT} consecutive snapshots of {table_count} tables"
            );
            let hint = "Pause the changes of the enum and composite types that those tables use.";
            return Err(SqlError::new(SqlState::SERIALIZATION_FAILURE, message).with_hint(hint).into());
        }
        request = Some(next);
    }
}

impl<'a> Connector<'a> {
    /// Reads the requested tables and all others that are stale. Without a stored slot, the new one becomes that of the source.
    async fn take_snapshot(&mut self, request: SnapshotRequest) -> SourceResult<PendingSnapshot<'a>> {
        let SnapshotRequest { mut ids, is_retry } = request;
        let (Epoch { source, progress, .. }, Checkpoint { tables, offset, last_transaction, .. }) =
            (self.epoch, &mut self.checkpoint);
        let mut exporter = Client::connect_for_replication(self.credentials).await?;
        let (slot, has_slot) = (format_slot_name(source.token, progress.epoch), !tables.state.slot.is_empty());
        let earlier = Publication::fetch_description(&mut exporter, self.publication).await?;
        let earlier = earlier.add_invisible_rows(&mut exporter).await?;
        // A source that cannot start must not leave a slot behind, which would keep the upstream's log.
        let expected_ids = &ids | &tables.list_stale_tables(&earlier)?;
        let expected_tables = source.tables.iter().filter(|table| expected_ids.contains(&table.id));
        let expected_tables: Vec<_> =
            expected_tables.map(|table| earlier.require_table(&table.upstream_name)).collect::<Result<_, _>>()?;
        let (identity, _) = SystemIdentity::fetch_identity(&mut exporter).await?;
        let slot = if has_slot { format!("{slot}_{:08x}", rand::random::<u32>()) } else { slot };
        let mut snapshot = Snapshot::create_slot(self.credentials, exporter, &slot, has_slot, &expected_tables).await?;
        if !has_slot {
            (tables.state.identity, tables.state.slot, *offset) = (identity, slot, snapshot.position);
            *last_transaction = Some(Transaction::default());
            tables.mark_changed();
        }
        let (mut tables, position) = (tables.clone(), snapshot.position);
        let mut publication = Publication::fetch_description(&mut snapshot.client, self.publication).await?;
        // The creation of the slot has waited for the transactions of these rows. Those of later rows can follow the snapshot.
        publication.copy_invisible_rows(&earlier);
        ids.extend(tables.list_stale_tables(&publication)?);
        let definitions = tables.adopt_definitions(&publication, |id| ids.contains(&id))?;
        // These definitions hold at `position`. Those of a later check would delay the snapshot, until steady DDL has outdated it.
        tables.adopt_definitions(&publication, |id| !ids.contains(&id))?;
        tracing::info!(source = source.name, table_count = ids.len(), %position, "reading a snapshot of the upstream");
        metrics::counter!("tidemark_source_table_snapshots_total", "source" => source.name.clone())
            .increment(ids.len() as u64);
        let (changes, watched_relations) = snapshot.read_tables(self.credentials, &definitions).await?;
        for ((item, _), relations) in definitions.iter().zip(watched_relations) {
            tables.set_watched_relations(item, relations);
        }
        let rows = TableSnapshots { tables: definitions.into_iter().map(|(item, _)| item).collect(), changes };
        Ok(PendingSnapshot { tables, rows, position, ids, is_retry })
    }

    /// Queues batches from the checkpoint on, until the returned tables need a snapshot.
    async fn follow_stream(&mut self, snapshot: Option<PendingSnapshot<'a>>) -> SourceResult<SnapshotRequest> {
        let Checkpoint { tables: Tables { state, .. }, offset, last_transaction, .. } = &self.checkpoint;
        let mut replication = Client::connect_for_replication(self.credentials).await?;
        state.identity.check_history(&mut replication, *offset).await?;
        let mut client = Client::connect(self.credentials).await?;
        acquire_slot(&mut client, &state.slot, *offset).await?;
        let names = escape_identifier(self.publication).replace('\'', "''");
        let options = format!("proto_version '1', publication_names '{names}', messages 'true'");
        // Zero means the confirmed position.
        let start = last_transaction.map_or(*offset, |_| Lsn::default());
        let result =
            replication.query_rows(&format!("START_REPLICATION SLOT {} LOGICAL {start} ({options})", state.slot)).await;
        // Nobody else can advance the slot from now on.
        let confirmed = check_slot(&mut client, &state.slot, *offset).await?;
        result?;
        let (queue, is_verified, is_awaiting_standby) =
            (&self.epoch.queue, AtomicBool::new(false), AtomicBool::new(false));
        let replay = Replay::new(confirmed, *offset, *last_transaction, &is_verified);
        let reader = StreamReader::new(
            queue,
            self.publication,
            &mut client,
            &mut self.checkpoint,
            snapshot,
            replay,
            &is_awaiting_standby,
        );
        let result = tokio::select! {
            biased;
            Err(error) = send_feedback(&mut replication.sender, queue, &is_verified, &is_awaiting_standby) => Err(error.into()),
            result = reader.read_stream(&mut replication.receiver) => result,
        };
        if let Err(SourceError::Fatal(error)) = &result
            && error.state == DIVERGENCE_STATE
            && was_running_at(self.credentials, self.checkpoint.upstream_time_us).await?
        {
            self.checkpoint.last_transaction = None;
            return Ok(SnapshotRequest {
                ids: self.epoch.source.tables.iter().map(|table| table.id).collect(),
                is_retry: false,
            });
        }
        result.map_err(|error| match error {
            // The publication did not exist at this position, so every attempt would fail here.
            SourceError::Transient(error) if error.state == SqlState::UNDEFINED_OBJECT => {
                SourceError::Fatal(error.with_hint(REFRESH_REMEDY))
            }
            error => error,
        })
    }
}
