//! Detects that another row filter has applied to a table between two checks of the catalog.
//!
//! A published schema suspends a filter, and a published partition or parent supplies one. Adding and dropping such an object leaves all
//! visible catalog rows as they were, and the stream sends nothing for a filtered change. The deleted catalog row keeps its index entries,
//! though, and `EXPLAIN ANALYZE` of a bitmap index scan counts those without a privilege.
//!
//! # Invariant
//!
//! The upstream needs a deleted catalog row for decoding, so it keeps the row until the slot has confirmed a position after the deletion.
//! A source that [`FilterTraces::must_precede_confirmation`] confirms only positions that it had reached before a check.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidemark_repr::SqlResult;

use super::client::{Client, build_connection_error};

/// They last until the end of the query string.
const BITMAP_SCAN_SETTINGS: &str =
    "SET LOCAL enable_bitmapscan = on; SET LOCAL enable_seqscan = off; SET LOCAL enable_indexscan = off;
    SET LOCAL enable_indexonlyscan = off; SET LOCAL max_parallel_workers_per_gather = 0;";
const INDEX_SCAN_SETTINGS: &str =
    "SET LOCAL enable_bitmapscan = off; SET LOCAL enable_seqscan = off; SET LOCAL enable_indexscan = on;";

/// The catalog keys through which a table can get another row filter, from `describe.sql`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FilterTraces {
    /// Its schema, if it has a filter.
    namespace_oid: Option<u32>,
    /// For a partition, the tables whose filter would apply to it if they were published.
    relation_oids: Vec<u32>,
    /// The table or its topmost ancestors, if the filter of a new parent would apply to them.
    attachable_oids: Vec<u32>,
    /// Changes with each attachment of one of those, and with some other DDL on all its columns.
    column_version: Option<String>,
    #[serde(default)]
    pub invisible_rows: InvisibleRows,
}

/// The rows with those keys that are deleted, aborted or not yet committed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct InvisibleRows {
    /// Their number in `pg_publication_namespace` and `pg_publication_rel`.
    membership_count: u64,
    /// Zero without such rows, and else at least the greatest of their OIDs. It shows a new row that has replaced a vacuumed one.
    max_membership_oid: u32,
    /// Their number in `pg_inherits`.
    attachment_count: u64,
}

impl FilterTraces {
    /// Returns whether no other filter has applied between these traces and `later`.
    pub fn is_continued_by(&self, later: &Self) -> bool {
        let (old, new) = (self.invisible_rows, later.invisible_rows);
        new.membership_count <= old.membership_count
            && new.max_membership_oid <= old.max_membership_oid
            && (new.attachment_count == 0 || self.column_version == later.column_version)
    }

    /// Returns whether another filter could hide changes. A suspended one instead causes a `Relation` message, and thus a check.
    pub fn must_precede_confirmation(&self) -> bool {
        !self.relation_oids.is_empty() || !self.attachable_oids.is_empty()
    }

    /// Lists the scans for its memberships in the publication `publication_oid`, and those for its attachments.
    fn list_scans(&self, publication_oid: u32) -> [Vec<String>; 2] {
        // With two equalities, the planner could choose an index that has only the publication.
        let format_scan = |catalog: &str, columns: &str, oid: &u32| {
            let key = format!("('{oid}'::oid, '{publication_oid}'::oid)");
            format!("{catalog} WHERE ({columns}) BETWEEN {key} AND {key}")
        };
        let namespaces =
            self.namespace_oid.iter().map(|oid| format_scan("pg_publication_namespace", "pnnspid, pnpubid", oid));
        let relations = self.relation_oids.iter().map(|oid| format_scan("pg_publication_rel", "prrelid, prpubid", oid));
        let attachments = self.attachable_oids.iter().map(|oid| format!("pg_inherits WHERE inhrelid = '{oid}'"));
        [namespaces.chain(relations).collect(), attachments.collect()]
    }
}

/// Sets the invisible rows of all `traces`. `client` must not be in a transaction.
pub async fn fetch_invisible_rows(
    client: &mut Client,
    publication_oid: u32,
    mut traces: Vec<&mut FilterTraces>,
) -> SqlResult<()> {
    let scans = BTreeSet::from_iter(traces.iter().flat_map(|traces| traces.list_scans(publication_oid)).flatten());
    let counts = BTreeMap::from_iter(scans.iter().zip(count_invisible_rows(client, &scans).await?));
    let mut max_membership_oid = None;
    for traces in &mut traces {
        let [membership_count, attachment_count] =
            traces.list_scans(publication_oid).map(|scans| scans.iter().map(|scan| counts[scan]).sum());
        if membership_count > 0 && max_membership_oid.is_none() {
            max_membership_oid = Some(find_max_invisible_oid(client).await?);
        }
        let max_membership_oid = max_membership_oid.filter(|_| membership_count > 0).unwrap_or(0);
        traces.invisible_rows = InvisibleRows { membership_count, max_membership_oid, attachment_count };
    }
    // Autovacuum rarely visits such small catalogs. A plain index scan also removes the entries that no slot needs any more.
    let selects = counts.iter().filter(|(_, count)| **count > 0).map(|(scan, _)| format!("SELECT FROM {scan};"));
    let selects = String::from_iter(selects);
    if !selects.is_empty() {
        client.query_rows(&format!("{INDEX_SCAN_SETTINGS}{selects}")).await?;
    }
    Ok(())
}

/// Returns the greatest OID of an invisible member of any publication, by bisection.
async fn find_max_invisible_oid(client: &mut Client) -> SqlResult<u32> {
    let mut max_oid = 0;
    for bit in (0..u32::BITS).rev() {
        let candidate = max_oid | 1 << bit;
        let scans = ["namespace", "rel"].map(|kind| format!("pg_publication_{kind} WHERE oid >= '{candidate}'"));
        if count_invisible_rows(client, &scans.into()).await?.iter().any(|count| *count > 0) {
            max_oid = candidate;
        }
    }
    Ok(max_oid)
}

/// Returns the number of index entries without a visible row for each of `scans`, which are catalogs with an indexed condition.
async fn count_invisible_rows(client: &mut Client, scans: &BTreeSet<String>) -> SqlResult<Vec<u64>> {
    if scans.is_empty() {
        return Ok(Vec::new());
    }
    let explains = scans.iter().map(|scan| format!("EXPLAIN (ANALYZE, TIMING off, FORMAT json) SELECT FROM {scan};"));
    let rows = client.query_rows(&format!("{BITMAP_SCAN_SETTINGS}{}", String::from_iter(explains))).await?;
    let count_rows = |(index, scan): (usize, &String)| {
        let count = rows.get(index).and_then(|row| parse_invisible_count(row.first()?));
        count.ok_or_else(|| build_connection_error(format_args!("the plan for {scan} is no bitmap index scan")))
    };
    scans.iter().enumerate().map(count_rows).collect()
}

fn parse_invisible_count(json: &str) -> Option<u64> {
    let heap_scan = &serde_json::from_str::<serde_json::Value>(json).ok()?[0]["Plan"];
    let index_scan = Some(&heap_scan["Plans"][0])
        .filter(|scan| scan["Node Type"] == "Bitmap Index Scan" && heap_scan["Filter"].is_null())?;
    Some((index_scan["Actual Rows"].as_f64()? - heap_scan["Actual Rows"].as_f64()?) as u64)
}
