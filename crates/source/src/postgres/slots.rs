//! The replication slots of a source, and the checks that its offset still means the same upstream.
//!
//! A slot's name has the token of its source and the epoch that created it. An epoch drops only slots of earlier epochs other than the
//! stored one, which no commit can adopt any more. So a frontend that has been replaced never drops the slot of its successor.

use serde::{Deserialize, Serialize};
use tidemark_repr::{SqlError, SqlResult, SqlState};

use super::client::Client;
use super::messages::Lsn;
use crate::error::{SourceError, SourceResult};

pub const REFRESH_REMEDY: &str = "Run ALTER SOURCE ... REFRESH, which takes a new snapshot and applies the difference.";
/// How long the upstream waits for a terminated session to release its slot.
const TERMINATION_TIMEOUT_MS: u32 = 5000;

/// The history to which positions refer.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SystemIdentity {
    pub system_id: String,
    pub timeline: String,
}

impl SystemIdentity {
    /// Returns the identity of the server of `replication`, and the end of its flushed log.
    pub async fn fetch_identity(replication: &mut Client) -> SqlResult<(Self, Lsn)> {
        let [system_id, timeline, position] = replication.query_row("IDENTIFY_SYSTEM").await?;
        Ok((Self { system_id, timeline }, Lsn::parse_text(&position)?))
    }

    /// Fails unless the server of `replication` has this history through `offset`.
    pub async fn check_history(&self, replication: &mut Client, offset: Lsn) -> SourceResult<()> {
        let message = match Self::fetch_identity(replication).await? {
            (actual, _) if actual != *self => format!(
                "the upstream is on timeline {} of system {}, and the source has followed timeline {} of system {}",
                actual.timeline, actual.system_id, self.timeline, self.system_id
            ),
            (_, end) if end < offset => {
                format!("the upstream's log ends at {end}, before the source's offset {offset}")
            }
            _ => return Ok(()),
        };
        Err(SourceError::new_fatal(message, REFRESH_REMEDY))
    }
}

fn format_prefix(token: u64) -> String {
    format!("tidemark_{token:016x}_")
}

pub fn format_slot_name(token: u64, epoch: i64) -> String {
    format!("{}{epoch}", format_prefix(token))
}

/// Ends the session that uses `slot`, which can belong to a frontend that is paused or cut off.
async fn release_slot(client: &mut Client, slot: &str) -> SqlResult<()> {
    let sql = format!(
        "SELECT pg_terminate_backend(active_pid, {TERMINATION_TIMEOUT_MS}) FROM pg_replication_slots WHERE slot_name = '{slot}'"
    );
    client.query_rows(&sql).await.map(drop)
}

/// Drops the slots that the source with `token` has created before `epoch`, except for `kept_slot`, and returns their number. They
/// include temporary ones, whose creation can wait for writers long after its client has gone.
pub async fn drop_earlier_slots(client: &mut Client, token: u64, epoch: i64, kept_slot: &str) -> SqlResult<usize> {
    let mut slot_count = 0;
    for row in client.query_rows("SELECT slot_name FROM pg_replication_slots").await? {
        let slot = &row[0];
        let slot_epoch =
            slot.strip_prefix(&format_prefix(token)).and_then(|suffix| suffix.split('_').next()?.parse::<i64>().ok());
        if slot_epoch.is_some_and(|slot_epoch| slot_epoch < epoch) && slot != kept_slot {
            release_slot(client, slot).await?;
            let sql = format!(
                "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = '{slot}'"
            );
            client.query_rows(&sql).await?;
            slot_count += 1;
        }
    }
    Ok(slot_count)
}

/// Returns the confirmed position of `slot`, and whether a session uses it. Fails if it is gone or invalidated.
async fn fetch_slot(client: &mut Client, slot: &str) -> SourceResult<(Lsn, bool)> {
    let sql =
        format!("SELECT confirmed_flush_lsn, wal_status, active FROM pg_replication_slots WHERE slot_name = '{slot}'");
    let problem = match client.query_optional_row(&sql).await? {
        None => "does not exist",
        Some([_, status, _]) if status == "lost" => "was invalidated, for example by max_slot_wal_keep_size",
        Some([confirmed, _, is_active]) => return Ok((Lsn::parse_text(&confirmed)?, is_active == "t")),
    };
    Err(SourceError::new_fatal(format!("the replication slot {slot} {problem}"), REFRESH_REMEDY))
}

fn format_advance(slot: &str, confirmed: Lsn, offset: Lsn) -> String {
    format!("the replication slot {slot} is at {confirmed}, past the source's offset {offset}")
}

/// Ends the session that uses `slot`, unless that has confirmed more than `offset`. It then belongs to another deployment.
pub async fn acquire_slot(client: &mut Client, slot: &str, offset: Lsn) -> SourceResult<()> {
    let (confirmed, is_active) = fetch_slot(client, slot).await?;
    if is_active && confirmed > offset {
        let message = format!("{}, and is left to the client that uses it", format_advance(slot, confirmed, offset));
        return Err(SourceError::Superseded(
            SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message).with_hint(REFRESH_REMEDY),
        ));
    }
    Ok(release_slot(client, slot).await?)
}

/// Returns the confirmed position of `slot`. Fails unless it can send all changes after `offset`, where the upstream itself would skip
/// ahead silently.
pub async fn check_slot(client: &mut Client, slot: &str, offset: Lsn) -> SourceResult<Lsn> {
    match fetch_slot(client, slot).await? {
        (confirmed, _) if confirmed > offset => {
            Err(SourceError::new_fatal(format_advance(slot, confirmed, offset), REFRESH_REMEDY))
        }
        (confirmed, _) => Ok(confirmed),
    }
}
