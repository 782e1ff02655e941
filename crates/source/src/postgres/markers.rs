//! Positions for `real_time_recency`. The end of the upstream's flushed log would miss asynchronous commits, and the end of its
//! unflushed log can take seconds to be sent. So a reader commits a logical message, and waits for that.

use parking_lot::Mutex;
use tidemark_catalog::{Credentials, Source};
use tidemark_repr::SqlResult;
use tokio::sync::Semaphore;

use super::MARKER_PREFIX;
use super::client::Client;
use super::messages::Lsn;
use super::slots::SystemIdentity;
use super::tables::StoredState;
use crate::Progress;

/// The most connections that the readers of one frontend use at once, and the most that stay open.
const MAX_CONNECTION_COUNT: usize = 8;

/// A position after all commits that preceded a read.
pub struct Marker {
    identity: SystemIdentity,
    position: Lsn,
}

impl Marker {
    /// Returns whether `source` has passed the marker. `progress` must be of the same timestamp.
    pub fn is_reached(&self, progress: &Progress, source: &Source) -> bool {
        progress
            .offset
            .as_deref()
            .and_then(|offset| Lsn::parse_text(offset).ok())
            .is_some_and(|offset| offset > self.position)
            && StoredState::load_state(source).is_ok_and(|state| state.identity == self.identity)
    }
}

pub struct MarkerWriter {
    permits: Semaphore,
    /// The least recently used comes first.
    idle_clients: Mutex<Vec<(Credentials, Client)>>,
}

impl Default for MarkerWriter {
    fn default() -> Self {
        Self { permits: Semaphore::new(MAX_CONNECTION_COUNT), idle_clients: Mutex::default() }
    }
}

impl MarkerWriter {
    pub async fn write_marker(&self, credentials: &Credentials) -> SqlResult<Marker> {
        let _permit = self.permits.acquire().await;
        let idle_client = self.idle_clients.lock().extract_if(.., |(other, _)| other == credentials).next();
        // The upstream may have closed an idle connection.
        if let Some((_, client)) = idle_client
            && let Ok(marker) = self.write_with_client(credentials, client).await
        {
            return Ok(marker);
        }
        self.write_with_client(credentials, Client::connect(credentials).await?).await
    }

    async fn write_with_client(&self, credentials: &Credentials, mut client: Client) -> SqlResult<Marker> {
        let sql = format!(
            "SET synchronous_commit = local;
             SELECT position, system_identifier::numeric + CASE WHEN system_identifier < 0 THEN 18446744073709551616 ELSE 0 END,
                 ('x' || left(pg_walfile_name(position), 8))::bit(32)::int8
             FROM pg_logical_emit_message(true, '{MARKER_PREFIX}', '') AS position, pg_control_system()"
        );
        let [position, system_id, timeline] = client.query_row(&sql).await?;
        let mut idle_clients = self.idle_clients.lock();
        if idle_clients.len() == MAX_CONNECTION_COUNT {
            idle_clients.remove(0);
        }
        idle_clients.push((credentials.clone(), client));
        Ok(Marker { identity: SystemIdentity { system_id, timeline }, position: Lsn::parse_text(&position)? })
    }
}
