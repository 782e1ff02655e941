//! The feed connections. Each sends its batches in order, one at a time, and retries until one commits.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::Context;

use super::{RECONNECT_DELAY, REQUEST_TIMEOUT, Run, Workload, limit_duration};
use crate::RunRecord;
use crate::freight::schema::{DIMENSIONS, FEEDS};
use crate::record::{BatchCommit, Measure, WriterHistory};
use crate::setup::{copy_changes, format_copy};
use crate::wire::{Connection, ServerError, parse_number};

/// Returns the next batch of each writer that an earlier run advanced.
pub(super) async fn read_offsets(workload: &Workload) -> anyhow::Result<BTreeMap<u64, u64>> {
    let mut connection = workload.target.connect(0).await?;
    let rows = connection.query_rows("SELECT writer, next_batch FROM feed_offsets").await;
    rows.context("the workload is not installed")?.iter().map(|row| Ok((row[0].parse()?, row[1].parse()?))).collect()
}

pub(super) async fn save_offsets(workload: &Workload, record: &RunRecord) -> anyhow::Result<()> {
    let offsets =
        record.writers.iter().map(|(writer, history)| (writer, history.first_batch + history.commits.len() as u64));
    let data: String = offsets.map(|(writer, next_batch)| format!("U\t{writer}\t{next_batch}\n")).collect();
    copy_changes(&mut workload.target.connect(0).await?, "feed_offsets", data.as_bytes()).await
}

/// One transaction, as the data of each table.
type Batch = Vec<(&'static str, Vec<u8>)>;

fn build_batch(workload: &Workload, writer: u64, number: u64) -> Batch {
    let generator = &workload.generator;
    let (feed, mut data) = (generator.get_feed(writer, number), Vec::new());
    generator.list_changes(writer, number).for_each(|change| generator.write_change(writer, feed, change, &mut data));
    let dimension = generator.find_dimension_change(writer, number).map(|row| {
        let mut data = Vec::new();
        row.write_upsert(&mut data);
        (DIMENSIONS[row.dimension].table, data)
    });
    [(FEEDS[feed].table, data)].into_iter().chain(dimension).collect()
}

/// Sends the whole transaction in one round trip and returns its commit timestamp.
async fn send_batch(connection: &mut Connection, batch: &Batch) -> anyhow::Result<u64> {
    let is_transaction = batch.len() > 1;
    if is_transaction {
        connection.queue_query("BEGIN")?;
    }
    batch.iter().try_for_each(|(table, data)| connection.queue_copy(&format_copy(table), data))?;
    if is_transaction {
        connection.queue_query("COMMIT")?;
    }
    connection.queue_query("SHOW last_commit_timestamp")?;
    let mut timestamp = None;
    for _ in 0..batch.len() + 1 + 2 * usize::from(is_transaction) {
        connection
            .read_response(|_, row| parse_number(row.list_values().next()).map(|value| timestamp = Some(value)))
            .await?;
    }
    timestamp.context("SHOW last_commit_timestamp returned no row")
}

struct Writer {
    run: Arc<Run>,
    frontend: usize,
    connection: Option<Connection>,
    history: WriterHistory,
}

impl Writer {
    async fn connect(&mut self) -> anyhow::Result<&mut Connection> {
        let connection = match self.connection.take() {
            Some(connection) => connection,
            None => self.run.workload.target.connect(self.frontend).await?,
        };
        Ok(self.connection.insert(connection))
    }

    /// Returns the commit timestamp, or `None` if the run ended first.
    async fn commit_batch(&mut self, batch: &Batch) -> Option<u64> {
        let run = self.run.clone();
        while Instant::now() < run.measured.end + REQUEST_TIMEOUT {
            let floor = run.get_observed_timestamp();
            match limit_duration(async { send_batch(self.connect().await?, batch).await }).await {
                Ok(timestamp) => {
                    let is_repeated = std::mem::take(&mut self.history.is_incomplete);
                    if timestamp <= floor {
                        run.record_violation(format!(
                            "a write that started after {floor} was observed committed at {timestamp}"
                        ));
                    }
                    run.observe_timestamp(timestamp);
                    self.history.commits.push(BatchCommit { timestamp, is_repeated });
                    return Some(timestamp);
                }
                Err(error) => {
                    self.history.is_incomplete |=
                        error.downcast_ref::<ServerError>().is_none_or(|error| error.state == "40003");
                    run.record_error(&error);
                    (self.connection, self.frontend) = (None, self.frontend + 1);
                    tokio::time::sleep(RECONNECT_DELAY).await;
                }
            }
        }
        None
    }
}

/// Returns the scheduled time and the commit timestamp of each batch.
pub(super) async fn run_writer(run: Arc<Run>, id: u64, first_batch: u64) -> Vec<(Instant, u64)> {
    let profile = &run.workload.profile;
    let history = WriterHistory { first_batch, ..WriterHistory::default() };
    let frontend = crate::freight::mix_bits(id) as usize >> 8;
    let mut writer = Writer { run: run.clone(), frontend, connection: None, history };
    writer.connect().await.ok();
    let mut writes = Vec::new();
    for index in (0..).take_while(|_| profile.changes_per_second > 0) {
        let offset = profile.get_change_time((index * profile.writers + id) * profile.batch_changes);
        let scheduled_at = run.started_at + Duration::from_secs_f64(offset);
        if scheduled_at >= run.measured.end {
            break;
        }
        let has_time = Instant::now() < run.measured.end + REQUEST_TIMEOUT;
        let batch = if has_time { build_batch(&run.workload, id, first_batch + index) } else { Batch::new() };
        tokio::time::sleep_until(scheduled_at.into()).await;
        run.current_batch.store(first_batch + index, Ordering::Relaxed);
        let timestamp = writer.commit_batch(&batch).await;
        let finished_at = timestamp.map(|_| Instant::now());
        run.record_latency(Measure::WriteAcknowledged, scheduled_at, finished_at);
        if finished_at.is_some_and(|time| run.measured.contains(&time)) {
            run.record.lock().change_count += profile.batch_changes;
        }
        writes.extend(timestamp.map(|timestamp| (scheduled_at, timestamp)));
    }
    run.record.lock().writers.insert(id, writer.history);
    writes
}
