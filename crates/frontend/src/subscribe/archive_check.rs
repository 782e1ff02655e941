//! Detects that the archive of a view passes from one build to another before the recorded time of an upgrade.
//!
//! The new build continues an archive from its end, which is seconds before the upgrade, or earlier if the view was behind.
//! No node records that time. If the builds differ in a row, the archive has a new snapshot there. The first snapshot of a
//! subscription and the later changes then do not sum to the rows at its last time.
//!
//! For about a minute after the upgrade, the view's replicas also have their own rows for archived times, and streams read those.

use std::collections::BTreeSet;
use std::ops::Range;

use tidemark_catalog::Catalog;
use tidemark_client::{ClusterView, HistoryClient, HistorySource};
use tidemark_dataflow::Source;
use tidemark_dataplane::{compute_batch_checksum, compute_checksum};
use tidemark_expr::Mfp;
use tidemark_protocol::history::HistorySpan;
use tidemark_protocol::replica::Refusal;
use tidemark_repr::{CollectionId, Datum, PartitionId, Row, SqlError, SqlResult, SqlState, Timestamp, UpdateBatch};
use tidemark_store::Selection;

use super::input::InputStream;
use super::position::is_archived_view;
use crate::server::Frontend;

/// Fails with 72000 if two builds have computed different rows of an archived view among `sources` within `times`.
pub(super) async fn check_single_build(
    frontend: &Frontend,
    catalog: &Catalog,
    sources: &[Source],
    times: Range<Timestamp>,
) -> SqlResult<()> {
    for source in sources.iter().filter(|source| is_archived_view(source.collection, catalog)) {
        for timestamp in BTreeSet::from([times.start, times.end - 1]) {
            check_replica_rows(frontend, catalog, source.collection, timestamp).await?;
        }
        if times.end == times.start + 1 {
            continue;
        }
        let expected = sum_updates(frontend, catalog, source, times.end - 1..times.end).await?;
        if sum_updates(frontend, catalog, source, times.clone()).await? != expected {
            let (view, Range { start, end }) = (&catalog.require_item(source.collection)?.name, times);
            let message = format!("an upgrade has changed the rows of {view} between the timestamps {start} and {end}");
            return Err(SqlError::new(SqlState::SNAPSHOT_TOO_OLD, message)
                .with_hint(format!("Subscribe UP TO an earlier time, or with a snapshot AS OF {}.", end - 1)));
        }
    }
    Ok(())
}

/// Fails with 72000 if a replica of `view` has computed other rows at `timestamp` than an earlier build has archived.
async fn check_replica_rows(
    frontend: &Frontend,
    catalog: &Catalog,
    view: CollectionId,
    timestamp: Timestamp,
) -> SqlResult<()> {
    let (client, archive) = (HistoryClient::new(ClusterView::from(&frontend.node)), PartitionId::new(view, 0));
    if !client.get_cluster().may_have_earlier_results(view, timestamp) {
        return Ok(());
    }
    let producers = client.get_cluster().get_metadata().list_archive_producers(archive);
    let spans =
        producers.iter().map(|&(partition, node)| client.fetch_span(HistorySource::new(node, partition), timestamp));
    let starts_later =
        |span: &Result<Option<HistorySpan>, Refusal>| matches!(span, Ok(Some(span)) if span.since > timestamp);
    if futures::future::join_all(spans).await.iter().all(starts_later) {
        return Ok(());
    }
    let item = catalog.get_current().require_item(view)?;
    let whole_view = Source { collection: view, mfp: Mfp::new(item.get_columns().len()) };
    let streamed = sum_updates(frontend, catalog, &whole_view, timestamp..timestamp + 1).await?;
    if sum_archived_rows(&client, archive, timestamp).await?.is_none_or(|archived| archived == streamed) {
        return Ok(());
    }
    let message = format!("an upgrade has changed the rows of {} at the timestamp {timestamp}", item.name);
    Err(SqlError::new(SqlState::SNAPSHOT_TOO_OLD, message)
        .with_hint("Read that time with SELECT, or subscribe again once it is older than --resume-history."))
}

/// Returns the checksum of the rows of `archive` at `timestamp`, or `None` if no copy that is up has that time.
async fn sum_archived_rows(
    client: &HistoryClient,
    archive: PartitionId,
    timestamp: Timestamp,
) -> SqlResult<Option<u64>> {
    let mut result = Ok(None);
    for node in Vec::from_iter(client.get_cluster().get_metadata().list_archivers(archive)) {
        let (mut scan, mut checksum) =
            (client.create_scan(HistorySource::new(node, archive), timestamp, Selection::All), 0_u64);
        let refusal = loop {
            match scan.fetch_batch().await {
                Ok(Some(batch)) => checksum = checksum.wrapping_add(compute_checksum(vec![batch]).await),
                Ok(None) => return Ok(Some(checksum)),
                Err(refusal) => break refusal,
            }
        };
        if !matches!(refusal, Refusal::Compacted { .. }) && !client.is_node_down(node) {
            let message = format!("cannot compare the archived rows at the timestamp {timestamp}: {refusal}");
            result = Err(SqlError::new(SqlState::CANNOT_CONNECT_NOW, message).with_hint("Subscribe again."));
        }
    }
    result
}

/// Returns the checksum of the snapshot of `source` at the first of `times`, and of its changes at the others.
async fn sum_updates(
    frontend: &Frontend,
    catalog: &Catalog,
    source: &Source,
    times: Range<Timestamp>,
) -> SqlResult<u64> {
    let open_stream =
        |sources| frontend.streams.client.open_with_snapshot_summary(sources, times.start, summarize_chunk);
    let mut stream = InputStream::open(&frontend.streams, catalog, std::slice::from_ref(source), open_stream)?;
    let (mut checksum, mut upper) = (0_u64, times.start);
    while upper < times.end {
        let advance = stream.receive_advance(times.end).await.map_err(|error| error.to_sql_error(catalog))?;
        let batches = advance.updates.into_iter().map(|update| update.batch);
        let (summaries, changes): (Vec<_>, Vec<_>) =
            batches.filter(|batch| batch.timestamp < times.end).partition(|batch| batch.timestamp == times.start);
        for (row, _) in summaries.iter().flat_map(|summary| summary.rows.iter()) {
            let Some(Datum::Int(chunk_checksum)) = row.iter().next() else {
                return Err(SqlError::internal("the summary of a snapshot chunk has no checksum"));
            };
            checksum = checksum.wrapping_add(chunk_checksum as u64);
        }
        (checksum, upper) = (checksum.wrapping_add(compute_checksum(changes).await), advance.upper);
    }
    Ok(checksum)
}

/// Returns one row with the checksum of `chunk`, so that the memory of the check does not depend on the size of the view.
fn summarize_chunk(chunk: &UpdateBatch) -> UpdateBatch {
    let row = Row::pack([Datum::Int(compute_batch_checksum(chunk) as i64)]);
    UpdateBatch::new(chunk.timestamp, [(row, 1)].into_iter().collect())
}
