//! The Kafka connector. A thread receives and [merges](merger) the partitions of a topic, and jobs of the CPU pool decode its records.
//!
//! The offset of the source is the next offset of each partition, and its state is the identifier of the topic. The first snapshot
//! commits in many batches, because readers wait for it. A later one is a single batch, because they do not.

mod client;
mod consumer;
mod decoder;
mod generator;
mod json;
mod merger;
mod reader;
mod topic;
mod values;

use std::convert::Infallible;

pub use client::ClientCache;
pub use consumer::BrokerTopic;
use futures::{StreamExt, stream};
pub use generator::GeneratedTopic;
use tidemark_catalog::{DEFAULT_SCHEMA, Envelope, QualifiedName, TableRequest};
use tidemark_repr::SqlResult;
use tidemark_runtime::pool::{Priority, spawn_job};
use tidemark_runtime::thread;
use tokio::sync::mpsc;

use self::decoder::{Decoder, list_error_columns};
use self::reader::{Checkpoint, Reader, Segment};
use self::topic::{Record, Topic, format_offsets, parse_offsets};
use crate::batch::Batch;
use crate::changes::Changes;
use crate::definition::{OfferedTables, TableLayout};
use crate::error::{SourceResult, build_connection_error};
use crate::supervisor::Epoch;

/// The number of records that one job decodes.
const JOB_RECORD_COUNT: usize = 2048;
const MAX_JOB_COUNT: usize = 8;

/// Returns the tables of the source of a topic, under the upstream names that the binder selects.
pub fn list_tables(request: &TableRequest) -> OfferedTables {
    let records = TableLayout { columns: request.columns.clone(), key_columns: request.key_columns.clone() };
    let tables =
        [("records", records), ("errors", TableLayout { columns: list_error_columns(), key_columns: Vec::new() })];
    tables.map(|(name, layout)| (QualifiedName { schema: DEFAULT_SCHEMA.into(), item: name.into() }, Ok(layout))).into()
}

/// Queues the batches that follow the stored offsets.
pub async fn produce_batches<T: Topic>(
    epoch: &Epoch<'_>,
    envelope: Envelope,
    open_topic: impl FnOnce() -> SourceResult<T> + Send + 'static,
) -> SourceResult<Infallible> {
    let Epoch { source, progress, catalog, queue } = epoch;
    let checkpoint = source.state.clone().map(|topic_id| Checkpoint {
        topic_id,
        offsets: parse_offsets(progress),
        complete_time_us: progress.upstream_time_us.unwrap_or(0),
    });
    let mut segments = spawn_reader(move || Reader::start(open_topic()?, checkpoint, envelope != Envelope::None))?;
    let (mut changes, mut has_state) = (Changes::default(), source.state.is_some());
    let mut is_loaded = source.tables.iter().all(|table| table.loaded_at.is_some());
    for table in source.tables.iter().filter(|_| !has_state) {
        changes.clear_table(catalog.require_item(table.id)?)?;
    }
    loop {
        let segment = segments.recv().await.ok_or_else(|| build_connection_error("its thread has ended"))?;
        let Segment { records, checkpoint, has_caught_up } = segment?;
        decode_records(epoch, envelope, records, &mut changes).await?;
        if is_loaded && !has_state && !has_caught_up {
            continue;
        }
        let state = (!has_state || (has_caught_up && !is_loaded)).then_some(checkpoint.topic_id);
        (has_state, is_loaded) = (true, is_loaded || has_caught_up);
        let batch = Batch {
            changes: std::mem::take(&mut changes),
            offset: format_offsets(&checkpoint.offsets),
            upstream_time_us: checkpoint.complete_time_us,
            state,
            is_partial: !is_loaded,
            operations: Vec::new(),
        };
        queue.push_batch(batch).await?;
    }
}

/// Runs a reader on a new thread, until it fails or the returned receiver is dropped.
fn spawn_reader<T: Topic>(
    start_reader: impl FnOnce() -> SourceResult<Reader<T>> + Send + 'static,
) -> SqlResult<mpsc::Receiver<SourceResult<Segment>>> {
    let (sender, receiver) = mpsc::channel(1);
    let send_segments = move || {
        let result = start_reader().and_then(|mut reader| {
            while thread::block_on(sender.send(Ok(reader.read_segment()?))).is_ok() {}
            Ok(())
        });
        if let Err(error) = result {
            thread::block_on(sender.send(Err(error))).unwrap_or_default();
        }
    };
    thread::Builder::new().name("topic-reader".into()).spawn(send_segments).map_err(build_connection_error)?;
    Ok(receiver)
}

/// Decodes `records` in parallel, and appends their effects to `changes` in order.
async fn decode_records(
    epoch: &Epoch<'_>,
    envelope: Envelope,
    records: Vec<Record>,
    changes: &mut Changes,
) -> SqlResult<()> {
    let get_table = |index: usize| epoch.catalog.require_item(epoch.source.tables[index].id);
    let (table, error_table) = (get_table(0)?, get_table(1)?);
    let (job_count, mut records) = (records.len().div_ceil(JOB_RECORD_COUNT), records.into_iter());
    let jobs = (0..job_count).map(|_| {
        let (table, error_table, records) =
            (table.clone(), error_table.clone(), Vec::from_iter(records.by_ref().take(JOB_RECORD_COUNT)));
        // A backlog must not delay the statements of this frontend.
        let priority = if job_count == 1 { Priority::Foreground } else { Priority::Background };
        spawn_job(priority, move || Decoder::new(&table, &error_table, envelope).decode_records(&records))
    });
    let mut results = stream::iter(jobs).buffered(MAX_JOB_COUNT);
    while let Some(result) = results.next().await {
        changes.append_changes(result?)?;
    }
    Ok(())
}
