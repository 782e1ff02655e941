//! Relates the upstream's current catalog to positions of the stream.
//!
//! The stream sends a transaction as soon as its commit record is flushed, which is before other sessions see its DDL. A query of the
//! catalog, in turn, can see DDL that the stream reaches much later.

use std::sync::atomic::{AtomicBool, Ordering};

use postgres_protocol::escape::escape_literal;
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

    /// Waits until the committed transactions `ids` are visible.
    ///
    /// If they may wait for this source as a synchronous standby, it waits only for those that can have altered `publication` or one of
    /// `table_oids`. Meanwhile it sets `is_awaiting_standby`, so that the source reports no position and another standby takes its place.
    pub async fn wait_for_transactions(
        client: &mut Client,
        ids: &[u32],
        publication: &str,
        table_oids: &[u32],
        is_awaiting_standby: &AtomicBool,
    ) -> SqlResult<Self> {
        let sql = "SELECT pg_current_wal_lsn(), pg_current_snapshot(), current_setting('synchronous_standby_names') ~* '[*]|tidemark'";
        let started_at = Instant::now();
        loop {
            let [position, snapshot, may_be_standby] = client.query_row(sql).await?;
            let visibility = Self { may_be_standby: may_be_standby == "t", ..Self::parse_text(&position, &snapshot)? };
            let mut pending_ids = Vec::from_iter(ids.iter().filter(|id| !visibility.includes_transaction(**id)));
            if visibility.may_be_standby && !pending_ids.is_empty() {
                let altering_ids = list_altering_transactions(client, publication, table_oids).await?;
                pending_ids.retain(|id| altering_ids.contains(&id.to_string()));
            }
            is_awaiting_standby.store(visibility.may_be_standby && !pending_ids.is_empty(), Ordering::Relaxed);
            let Some(id) = pending_ids.first() else { return Ok(visibility) };
            if started_at.elapsed() >= LONG_CALL_TIMEOUT {
                let error = build_connection_error(format_args!(
                    "the commit of transaction {id} has not ended within {LONG_CALL_TIMEOUT:?}"
                ));
                return Err(
                    error.with_hint("It needs a synchronous standby other than this source, or pg_cancel_backend.")
                );
            }
            if visibility.may_be_standby {
                // The upstream releases a commit only when a standby replies, which a new record causes.
                fetch_later_position(client).await?;
            }
            sleep((started_at.elapsed() / 2).min(RETRY_INTERVAL)).await;
        }
    }
}

/// The SQL condition that a catalog row has the `xmax` of a transaction that has not aborted. `pg_xact_status` needs the epoch, which is
/// that of the nearest 64-bit identifier to the snapshot's. It fails for an identifier in the future, and is null for a very old one.
const HAS_LIVE_XMAX: &str = "CASE WHEN xmax = '0' THEN false WHEN age(xmax) <= 0 THEN true ELSE (
    SELECT pg_xact_status((base + ((xmax::text::int8 - base) << 32 >> 32))::text::xid8) <> 'aborted'
    FROM CAST(pg_snapshot_xmax(pg_current_snapshot())::text AS int8) AS base
) END";

/// Lists the transactions that may have invisible DDL on `publication` or on one of `table_oids`. A commit keeps its locks while it waits
/// for a standby.
///
/// - DDL that changes a name, column, key or file, or removes a partition, has an exclusive lock and sets the `xmax` of a visible catalog
///   row. `LOCK TABLE` sets none.
/// - `ATTACH PARTITION` has `SHARE UPDATE EXCLUSIVE` on the parent, and an exclusive lock on a table whose row of `pg_class` is new or
///   replaced. If the parent is new too, its creation has locked a visible ancestor exclusively.
/// - A change of an enum or a composite type locks it and sets an `xmax`. `pg_depend` leads from it to the row types that contain it.
/// - A change of the members of a publication locks it exclusively.
/// - A change of its options only sets its `xmax`. If that has no lock, it can be a released subtransaction of any older transaction.
async fn list_altering_transactions(
    client: &mut Client,
    publication: &str,
    table_oids: &[u32],
) -> SqlResult<Vec<String>> {
    let (name, oids) = (escape_literal(publication), Vec::from_iter(table_oids.iter().map(u32::to_string)).join(","));
    let sql = format!(
        "WITH RECURSIVE locks AS MATERIALIZED (SELECT * FROM pg_locks WHERE granted),
             altered_publication AS (SELECT xmax FROM pg_publication WHERE pubname = {name} AND {HAS_LIVE_XMAX}),
             altered_types (virtualtransaction, type_oid) AS (
                 SELECT virtualtransaction, objid FROM locks
                 WHERE mode = 'ExclusiveLock' AND classid = 'pg_type'::regclass
                     AND EXISTS (SELECT FROM pg_enum WHERE enumtypid = objid AND {HAS_LIVE_XMAX})
                 UNION
                 SELECT virtualtransaction, reltype FROM locks JOIN (SELECT oid, reltype, xmax FROM pg_class) AS class ON oid = relation
                 WHERE mode = 'AccessExclusiveLock' AND reltype <> 0
                     AND ({HAS_LIVE_XMAX} OR EXISTS (SELECT FROM pg_attribute WHERE attrelid = relation AND {HAS_LIVE_XMAX}))
                 UNION
                 SELECT virtualtransaction, coalesce(reltype, objid) FROM altered_types
                 JOIN pg_depend ON refclassid = 'pg_type'::regclass AND refobjid = type_oid
                 LEFT JOIN pg_class ON classid = 'pg_class'::regclass AND oid = objid
                 WHERE classid = 'pg_type'::regclass OR reltype <> 0
             )
         SELECT transactionid FROM locks WHERE locktype = 'transactionid' AND virtualtransaction IN (
             SELECT virtualtransaction FROM locks
             WHERE mode = 'AccessExclusiveLock' AND locktype = 'relation' AND relation = ANY ('{{{oids}}}') AND EXISTS (
                 SELECT FROM pg_class WHERE oid = relation AND {HAS_LIVE_XMAX}
                 UNION ALL SELECT FROM pg_attribute WHERE attrelid = relation AND {HAS_LIVE_XMAX}
                 UNION ALL SELECT FROM pg_index WHERE indrelid = relation AND {HAS_LIVE_XMAX}
                 UNION ALL SELECT FROM pg_inherits WHERE {HAS_LIVE_XMAX}
             )
             UNION ALL
             SELECT virtualtransaction FROM locks LEFT JOIN (SELECT oid, relkind, xmax FROM pg_class) AS class ON oid = relation
             WHERE mode IN ('ShareUpdateExclusiveLock', 'AccessExclusiveLock') AND locktype = 'relation'
             GROUP BY virtualtransaction
             HAVING bool_or(mode = 'ShareUpdateExclusiveLock' AND coalesce(relkind, 'p') = 'p')
                 AND bool_or(mode = 'AccessExclusiveLock' AND (oid IS NULL OR {HAS_LIVE_XMAX}))
                 AND bool_or(relkind = 'p' AND ARRAY(SELECT relid::oid FROM pg_partition_ancestors(oid)) && '{{{oids}}}')
             UNION ALL
             SELECT virtualtransaction FROM locks JOIN pg_publication ON objid = oid AND pubname = {name}
             WHERE mode = 'AccessExclusiveLock' AND classid = 'pg_publication'::regclass
             UNION ALL
             SELECT virtualtransaction FROM altered_types JOIN pg_class ON reltype = type_oid WHERE oid = ANY ('{{{oids}}}')
             UNION ALL
             SELECT virtualtransaction FROM locks, altered_publication
             WHERE transactionid = xmax OR (
                 age(transactionid) > age(xmax) AND NOT EXISTS (SELECT FROM locks WHERE transactionid = xmax)
             )
         )"
    );
    Ok(client.query_rows(&sql).await?.concat())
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
