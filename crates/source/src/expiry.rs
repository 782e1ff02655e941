//! Deletes the expired rows of the tables with a `TTL`. Like a source, each table has one live frontend that does so.
//!
//! # Invariant
//!
//! A row is deleted only if it has expired at the timestamp of its deletion, by the table's `TTL` of that timestamp.
//!
//! The frontend reads a slice of expired rows from an index, and commits a [`DELETE_IF_EQUAL`] for each with the value that it has read.
//! A value that has expired stays so, and the commit requires the table's revision. It is a blind write, so concurrent writers cannot
//! starve it, and a repeated or late one is harmless.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;

use futures::{StreamExt, stream};
use tidemark_catalog::{Item, Table, Ttl};
use tidemark_expr::{Mfp, ScalarExpr};
use tidemark_protocol::peek::{Peek, PeekPlan, Reduction};
use tidemark_protocol::write::{CommitRequest, DELETE_IF_EQUAL, PartitionWrites};
use tidemark_repr::datetime::convert_timestamp_to_date;
use tidemark_repr::{Datum, Key, PartitionId, RowBatchBuilder, ScalarType, SqlResult};
use tidemark_runtime::pool::{self, Priority, TaskControl};
use tidemark_runtime::timing::BACKGROUND_INTERVAL;
use tidemark_store::{KeyRange, ScanOrder, Selection};
use tokio::time::sleep;

use crate::Clients;
use crate::supervisor::{read_clock_us, select_owner};

/// With keys of up to 400 bytes, such a commit is not yet a bulk write, so it delays no reader.
const MAX_SLICE_ROW_COUNT: usize = 8192;
const MAX_SLICE_BYTES: usize = 8 << 20;
/// The most slices of one table that are in flight.
const MAX_SLICE_COUNT: usize = 8;

/// Runs a task for each revision of a table with a `TTL` that this frontend owns.
pub async fn supervise_expiry(clients: Arc<Clients>) {
    let (mut receiver, mut tasks) = (clients.control.watch_metadata(), BTreeMap::new());
    loop {
        let (metadata, mut previous_tasks) = (receiver.borrow_and_update().clone(), std::mem::take(&mut tasks));
        let is_restoring = metadata.catalog.check_no_restore().is_err();
        for item in metadata.catalog.list_collections().filter(|_| !is_restoring) {
            let Some(ttl) = item.get_ttl() else { continue };
            if select_owner(&metadata, item.id.0.into()) == Some(clients.control.get_node_id()) {
                let version = (item.id, item.revision.number);
                let start_task = || {
                    pool::spawn_task(
                        TaskControl::new(Priority::Foreground),
                        expire_table(clients.clone(), item.clone(), ttl),
                    )
                };
                tasks.insert(version, previous_tasks.remove(&version).unwrap_or_else(start_task));
            }
        }
        drop(previous_tasks);
        if receiver.changed().await.is_err() {
            return;
        }
    }
}

async fn expire_table(clients: Arc<Clients>, item: Arc<Item>, ttl: Ttl) {
    let table = item.as_table().expect("only a table has a TTL");
    let may_have_short_rows = get_padding(table, ttl).is_some();
    let mut expirer = Expirer {
        clients: &clients,
        item: &item,
        table,
        ttl,
        may_have_short_rows,
        slice_row_count: MAX_SLICE_ROW_COUNT,
    };
    loop {
        sleep(BACKGROUND_INTERVAL).await;
        expirer.slice_row_count = match expirer.run_pass().await {
            Ok(()) => (2 * expirer.slice_row_count).min(MAX_SLICE_ROW_COUNT),
            Err(error) => {
                tracing::warn!(table = %item.name, %error, "cannot delete expired rows");
                // A smaller slice may fit the limit of a peek, or the memory of a replica.
                expirer.slice_row_count.div_ceil(4)
            }
        };
    }
}

/// Returns the value of the column of `ttl` in the rows that were stored before it was added, unless that is NULL.
fn get_padding(table: &Table, ttl: Ttl) -> Option<Datum<'_>> {
    Some(table.padding.get_datum(ttl.column.checked_sub(table.count_original_columns())?))
        .filter(|datum| !datum.is_null())
}

struct Expirer<'a> {
    clients: &'a Clients,
    item: &'a Item,
    table: &'a Table,
    ttl: Ttl,
    /// Whether rows may still have the value of [`get_padding`] without storing it. The index has those under NULL.
    may_have_short_rows: bool,
    slice_row_count: usize,
}

impl Expirer<'_> {
    /// Deletes the rows that had expired at its start.
    async fn run_pass(&mut self) -> SqlResult<()> {
        // Either clock alone can be ahead.
        let time_us = read_clock_us().min(self.clients.reads.acquire_read_snapshot().await.timestamp as i64 * 1000);
        let (column, mut selections, mut has_expired_padding) = (self.ttl.column, Vec::new(), false);
        let padding =
            get_padding(self.table, self.ttl).filter(|_| self.may_have_short_rows).map(|datum| Key::pack([datum]));
        for range in self.ttl.list_expired_ranges(time_us) {
            let (lower, upper) = (self.pack_bound(*range.start()), self.pack_bound(*range.end()));
            has_expired_padding |= padding.as_ref().is_some_and(|key| (&lower..=&upper).contains(&key));
            // NULL sorts last. Only a scan without a lower bound skips the items of deleted rows in the files of an index.
            let lower = if *range.start() == i64::MIN { Bound::Unbounded } else { Bound::Included(lower) };
            let upper = Bound::Included(upper);
            selections.push(Selection::Range(Box::new(KeyRange {
                columns: [column][..].into(),
                lower,
                upper,
                order: ScanOrder::Ascending,
            })));
        }
        selections.extend(has_expired_padding.then(|| Selection::for_key(&[column], Key::pack([Datum::Null]))));
        let mut deletions = Vec::new();
        for partition in self.clients.control.get_metadata().list_partitions(self.item.id) {
            deletions.extend(selections.iter().map(|selection| self.delete_rows(partition, selection.clone())));
        }
        // A partition that is unavailable must not cancel the others.
        let results: Vec<_> = stream::iter(deletions).buffer_unordered(MAX_SLICE_COUNT).collect().await;
        results.into_iter().collect::<SqlResult<()>>()?;
        self.may_have_short_rows &= !has_expired_padding;
        Ok(())
    }

    fn pack_bound(&self, time_us: i64) -> Key {
        Key::pack([match self.table.columns[self.ttl.column].scalar_type.without_modifier() {
            ScalarType::Date => Datum::Date(convert_timestamp_to_date(time_us)),
            ScalarType::Timestamp => Datum::Timestamp(time_us),
            _ => Datum::TimestampTz(time_us),
        }])
    }

    /// Returns the plan whose rows are the entries of a slice.
    fn build_plan(&self) -> PeekPlan {
        let (Table { columns, key_columns, padding, .. }, column) = (self.table, self.ttl.column);
        let literals = [Datum::Int(column as i64), get_padding(self.table, self.ttl).unwrap_or_default()];
        let mfp = Mfp::new(columns.len())
            .with_padding(padding.clone())
            .filter([ScalarExpr::new_not(ScalarExpr::new_is_null(ScalarExpr::Column(column)))])
            .map(literals.map(ScalarExpr::new_literal))
            .project(key_columns.iter().copied().chain([column, columns.len(), columns.len() + 1]));
        PeekPlan { mfp, reduction: Reduction::Limit(self.slice_row_count) }
    }

    async fn delete_rows(&self, partition: PartitionId, mut selection: Selection) -> SqlResult<()> {
        let (Clients { control, reads, peeks, writes, admission }, plan) = (self.clients, Arc::new(self.build_plan()));
        let max_bytes = if self.slice_row_count == 1 { usize::MAX } else { MAX_SLICE_BYTES };
        loop {
            let peek = Peek {
                partition,
                unchanged_since: None,
                selection: selection.clone(),
                plan: Some(plan.clone()),
                max_bytes,
            };
            let snapshot = reads.acquire_read_snapshot().await;
            let batches = peeks.peek_all(snapshot.timestamp, vec![peek]).wait().await?;
            drop(snapshot);
            let (key_columns, mut changes) = (self.table.key_columns.clone(), RowBatchBuilder::new());
            let entries = batches.iter().flatten().inspect(|(entry, _)| changes.push(entry, DELETE_IF_EQUAL));
            let Some((last_entry, _)) = entries.last() else { return Ok(()) };
            // The index keeps the items of deleted rows for a while.
            if let Selection::Range(range) = &mut selection {
                range.lower = Bound::Included(Key::pack([last_entry.get_datum(key_columns.len())]));
            }
            let (changes, mut request) = (changes.finish(), CommitRequest::default());
            let row_count = changes.len();
            request.writes.push(PartitionWrites { partition, key_columns, changes, kept_columns: Vec::new() });
            request.dependencies.conditions.push(self.item.build_revision_condition());
            let permit = admission.admit_write(self.item.id).await;
            let timestamp = writes.commit(request).await?;
            admission.record_commit(self.item.id, row_count as u64);
            drop(permit);
            metrics::counter!("tidemark_ttl_deletes_total").increment(row_count as u64);
            if row_count < self.slice_row_count {
                return Ok(());
            }
            control.wait_until_published(timestamp).await;
        }
    }
}
