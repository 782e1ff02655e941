//! The replication slots of a source, and the checks that its offset still means the same upstream.
//!
//! A slot's name has the token of its source and the epoch that created it. An epoch drops only slots of earlier epochs other than the
//! stored one, which no commit can adopt any more. So a frontend that has been replaced never drops the slot of its successor.

use serde::{Deserialize, Serialize};
use tidemark_repr::SqlResult;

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
pub async fn release_slot(client: &mut Client, slot: &str) -> SqlResult<()> {
    let sql = format!(
        "SELECT pg_terminate_backend(active_pid, {TERMINATION_TIMEOUT_MS}) FROM pg_replication_slots WHERE slot_name = '{slot}'"
    );
    client.query_rows(&sql).await.map(drop)
}

/// Drops the slots that the source with `token` has created before `epoch`, except for `kept_slot`.
pub async fn drop_earlier_slots(client: &mut Client, token: u64, epoch: i64, kept_slot: &str) -> SqlResult<()> {
    for row in client.query_rows("SELECT slot_name FROM pg_replication_slots WHERE NOT temporary").await? {
        let slot = &row[0];
        let slot_epoch = slot.strip_prefix(&format_prefix(token)).and_then(|suffix| suffix.parse::<i64>().ok());
        if slot_epoch.is_some_and(|slot_epoch| slot_epoch < epoch) && slot != kept_slot {
            release_slot(client, slot).await?;
            let sql = format!(
                "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = '{slot}'"
            );
            client.query_rows(&sql).await?;
        }
    }
    Ok(())
}

/// Fails unless `slot` can send all changes after `offset`. The upstream itself would skip ahead silently.
pub async fn check_slot(client: &mut Client, slot: &str, offset: Lsn) -> SourceResult<()> {
    let sql = format!("SELECT confirmed_flush_lsn, wal_status FROM pg_replication_slots WHERE slot_name = '{slot}'");
    let problem = match client.query_optional_row(&sql).await? {
        None => "does not exist".to_owned(),
        Some([_, status]) if status == "lost" => "was invalidated, for example by max_slot_wal_keep_size".to_owned(),
        Some([confirmed, _]) if Lsn::parse_text(&confirmed)? > offset => {
            format!("is at {confirmed}, past the source's offset {offset}")
        }
        Some(_) => return Ok(()),
    };
    Err(SourceError::new_fatal(format!("the replication slot {slot} {problem}"), REFRESH_REMEDY))
}
