//! Relates the upstream's current catalog to positions of the stream.
//!
//! The stream sends a transaction as soon as its commit record is flushed, which is before other sessions see its DDL. A query of the
//! catalog, in turn, can see DDL that the stream reaches much later.

use tidemark_repr::SqlResult;
use tidemark_runtime::timing::{LONG_CALL_TIMEOUT, RETRY_INTERVAL};
use tokio::time::{Instant, sleep};

use super::client::{Client, build_connection_error};
use super::messages::Lsn;

/// The transactions that a later query of the upstream sees.
pub struct Visibility {
    /// The end of the upstream's log.
    pub position: Lsn,
    /// Whether the upstream's commits may wait for the confirmations of this source.
    pub may_be_standby: bool,
    first_unfinished_id: u32,
    running_ids: Vec<u32>,
}

impl Visibility {
    /// Parses the text of a `pg_lsn` and of a `pg_snapshot`.
    fn parse_text(position: &str, snapshot: &str) -> SqlResult<Self> {
        // The stream has only the low half of an identifier.
        let ids = snapshot
            .split([':', ','])
            .filter(|text| !text.is_empty())
            .map(|text| text.parse::<u64>().map(|id| id as u32));
        let ids: Vec<_> = ids.collect::<Result<_, _>>().map_err(build_connection_error)?;
        let [_, first_unfinished_id, running_ids @ ..] = &ids[..] else {
            return Err(build_connection_error(format_args!("\"{snapshot}\" is no pg_snapshot")));
        };
        Ok(Self {
            position: Lsn::parse_text(position)?,
            may_be_standby: false,
            first_unfinished_id: *first_unfinished_id,
            running_ids: running_ids.to_vec(),
        })
    }

    pub fn includes_transaction(&self, id: u32) -> bool {
        id.wrapping_sub(self.first_unfinished_id).cast_signed() < 0 && !self.running_ids.contains(&id)
    }

    /// Waits until the committed transactions `ids` are visible, unless they may wait for this source as a synchronous standby.
    pub async fn wait_for_transactions(client: &mut Client, ids: &[u32]) -> SqlResult<Self> {
        let sql = "SELECT pg_current_wal_lsn(), pg_current_snapshot(), current_setting('synchronous_standby_names') ~* '[*]|tidemark'";
        let started_at = Instant::now();
        loop {
            let [position, snapshot, may_be_standby] = client.query_row(sql).await?;
            let visibility = Self { may_be_standby: may_be_standby == "t", ..Self::parse_text(&position, &snapshot)? };
            let Some(id) = ids.iter().find(|id| !visibility.may_be_standby && !visibility.includes_transaction(**id))
            else {
                return Ok(visibility);
            };
            if started_at.elapsed() >= LONG_CALL_TIMEOUT {
                return Err(build_connection_error(format_args!(
                    "the commit of transaction {id} has not ended within {LONG_CALL_TIMEOUT:?}"
                )));
            }
            sleep((started_at.elapsed() / 2).min(RETRY_INTERVAL)).await;
        }
    }
}

/// Returns a position after the commits of all transactions that `client` has seen. The stream reaches it soon, because a commit record
/// follows it.
pub async fn fetch_later_position(client: &mut Client) -> SqlResult<Lsn> {
    let [position] = client
        .query_row("SET synchronous_commit = local; SELECT pg_current_wal_insert_lsn(), pg_current_xact_id()")
        .await?;
    Lsn::parse_text(&position)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn identifiers_are_compared_across_their_wraparound() {
        let visibility = Visibility::parse_text("0/1", "4294967290:4294967301:4294967290,4294967299").unwrap();
        let actual = [u32::MAX - 6, u32::MAX - 5, u32::MAX, 3, 4, 5, 6].map(|id| visibility.includes_transaction(id));
        assert_eq!(actual, [true, false, true, false, true, false, false]);
    }
}
