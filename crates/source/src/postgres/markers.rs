//! Positions for `real_time_recency`. The end of the upstream's flushed log would miss asynchronous commits, and the end of its
//! unflushed log can take seconds to be sent. So a reader commits a logical message, and waits for that.
//!
//! A frontend has at most one connection to each upstream for this. The readers that arrive during one marker share the next.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_catalog::{Credentials, Source};
use tidemark_repr::SqlResult;
use tidemark_runtime::timing::LONG_CALL_TIMEOUT;
use tokio::time::{sleep, timeout};

use super::MARKER_PREFIX;
use super::client::{Client, build_connection_error, build_timeout_error};
use super::messages::Lsn;
use super::slots::SystemIdentity;
use super::tables::StoredState;
use crate::Progress;

/// A connection is closed after it was unused for a whole such interval.
const IDLE_INTERVAL: Duration = Duration::from_secs(2);

/// A position after all commits that preceded a read.
#[derive(Clone)]
pub struct Marker {
    identity: SystemIdentity,
    position: Lsn,
    /// The upstream's clock before `position`. An upstream that has returned from a copy uses positions below the offset again.
    time_us: i64,
}

impl Marker {
    /// Returns whether `source` has passed the marker. `progress` must be of the same timestamp.
    pub fn is_reached(&self, progress: &Progress, source: &Source) -> bool {
        progress
            .offset
            .as_deref()
            .and_then(|offset| Lsn::parse_text(offset).ok())
            .is_some_and(|offset| offset > self.position)
            && progress.upstream_time_us >= Some(self.time_us)
            && StoredState::load_state(source).is_ok_and(|state| state.identity == self.identity)
    }
}

#[derive(Default)]
struct Session {
    client: Option<Client>,
    /// The result of the last attempt that has ended, with its number.
    last_attempt: Option<(u64, SqlResult<Marker>)>,
}

/// The readers of one upstream.
#[derive(Default)]
struct ReaderQueue {
    /// The number of attempts that have started.
    attempt_count: AtomicU64,
    session: tokio::sync::Mutex<Session>,
}

struct QueueEntry {
    credentials: Credentials,
    queue: Arc<ReaderQueue>,
    is_recently_used: bool,
}

#[derive(Default)]
pub struct MarkerWriter {
    entries: Mutex<Vec<QueueEntry>>,
}

impl MarkerWriter {
    /// Returns a marker whose statement has started after this call.
    pub async fn write_marker(&self, credentials: &Credentials) -> SqlResult<Marker> {
        let queue = self.ensure_queue(credentials);
        let earlier_count = queue.attempt_count.load(Ordering::SeqCst);
        let mut session = queue.session.lock().await;
        if let Some((_, result)) = session.last_attempt.as_ref().filter(|(number, _)| *number >= earlier_count) {
            return result.clone();
        }
        let number = queue.attempt_count.fetch_add(1, Ordering::SeqCst);
        let result = session.write_with_retry(credentials).await;
        session.last_attempt = Some((number, result.clone()));
        result
    }

    fn ensure_queue(&self, credentials: &Credentials) -> Arc<ReaderQueue> {
        let mut entries = self.entries.lock();
        if let Some(entry) = entries.iter_mut().find(|entry| entry.credentials == *credentials) {
            entry.is_recently_used = true;
            return entry.queue.clone();
        }
        let queue = Arc::<ReaderQueue>::default();
        entries.push(QueueEntry { credentials: credentials.clone(), queue: queue.clone(), is_recently_used: true });
        queue
    }

    /// Runs until it is dropped.
    pub async fn close_idle_connections(self: Arc<Self>) {
        loop {
            sleep(IDLE_INTERVAL).await;
            let is_needed = |entry: &mut QueueEntry| {
                std::mem::take(&mut entry.is_recently_used) || Arc::strong_count(&entry.queue) > 1
            };
            self.entries.lock().retain_mut(is_needed);
        }
    }
}

impl Session {
    async fn write_with_retry(&mut self, credentials: &Credentials) -> SqlResult<Marker> {
        // The upstream may have closed an idle connection.
        if let Some(client) = self.client.take()
            && let Ok(marker) = self.write_with_client(client).await
        {
            return Ok(marker);
        }
        self.write_with_client(Client::connect(credentials).await?).await
    }

    async fn write_with_client(&mut self, mut client: Client) -> SqlResult<Marker> {
        // The first message reaches the source before any later position does, and makes it check the catalog. The second one is in a
        // transaction, whose commit flushes both and ends a batch.
        let sql = format!(
            "SET synchronous_commit = local;
             SELECT position, system_identifier::numeric + CASE WHEN system_identifier < 0 THEN 18446744073709551616 ELSE 0 END,
                 ('x' || left(pg_walfile_name(position), 8))::bit(32)::int8, (extract(epoch FROM now()) * 1000000)::int8
             FROM pg_logical_emit_message(false, '{MARKER_PREFIX}', '') AS position, pg_control_system()
             WHERE pg_logical_emit_message(true, '{MARKER_PREFIX}', left(position::text, 0)) > position"
        );
        let result = timeout(LONG_CALL_TIMEOUT, client.query_row(&sql)).await;
        let [position, system_id, timeline, time_us] = result.map_err(|_| build_timeout_error(LONG_CALL_TIMEOUT))??;
        self.client = Some(client);
        let (position, time_us) = (Lsn::parse_text(&position)?, time_us.parse().map_err(build_connection_error)?);
        Ok(Marker { identity: SystemIdentity { system_id, timeline }, position, time_us })
    }
}
