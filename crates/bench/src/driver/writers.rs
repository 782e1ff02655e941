//! The feed connections. Each sends its batches in order, one at a time, and retries until one commits.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::Context;

use super::{RECONNECT_DELAY, REQUEST_TIMEOUT, Run, Workload, limit_duration};
use crate::freight::schedule::Schedule;
use crate::freight::schema::{DIMENSIONS, FEEDS};
use crate::record::{BatchCommit, Measure, WriterHistory};
use crate::setup::format_copy;
use crate::wire::{Connection, ServerError, parse_number};
use crate::{Mix, RunRecord};

/// What earlier runs wrote as one writer.
#[derive(Clone, Default)]
pub(super) struct WriterPosition {
    pub(super) next_batch: u64,
    /// Oldest first, and empty with `--mix rollups`.
    schedules: Vec<Schedule>,
}

/// Returns the position of each writer that an earlier run advanced. Fails if another mix is installed.
pub(super) async fn read_positions(workload: &Workload) -> anyhow::Result<BTreeMap<u64, WriterPosition>> {
    let mut connection = workload.target.connect(0).await?;
    let mut positions = BTreeMap::<u64, WriterPosition>::new();
    let offsets = connection.query_rows("SELECT writer, next_batch FROM feed_offsets").await;
    for row in offsets.context("the workload is not installed")? {
        positions.entry(row[0].parse()?).or_default().next_batch = row[1].parse()?;
    }
    let sql = "SELECT writer, first_batch, start_ms, changes_per_second, overload_start_seconds \
               FROM feed_schedules ORDER BY first_batch";
    let schedules = match connection.query_rows(sql).await {
        Err(error) if error.downcast_ref::<ServerError>().is_some_and(|error| error.state == "42P01") => {
            anyhow::ensure!(workload.profile.mix == Mix::Rollups, "the installed workload needs --mix rollups");
            return Ok(positions);
        }
        result => result?,
    };
    anyhow::ensure!(workload.profile.mix == Mix::Operations, "the installed workload needs --mix operations");
    for row in schedules {
        let schedule = Schedule {
            first_batch: row[1].parse()?,
            start_ms: row[2].parse()?,
            changes_per_second: row[3].parse()?,
            overload_start_seconds: row[4].parse().ok(),
        };
        positions.entry(row[0].parse()?).or_default().schedules.push(schedule);
    }
    Ok(positions)
}

pub(super) async fn save_positions(workload: &Workload, record: &RunRecord) -> anyhow::Result<()> {
    let offsets =
        record.writers.iter().map(|(writer, history)| (writer, history.first_batch + history.commits.len() as u64));
    let data: String = offsets.map(|(writer, next_batch)| format!("U\t{writer}\t{next_batch}\n")).collect();
    let mut batch = vec![("feed_offsets", data.into_bytes())];
    if workload.profile.mix == Mix::Operations {
        let lines = record.operations.schedules.iter().filter_map(|(writer, schedules)| {
            let Schedule { first_batch, start_ms, changes_per_second, overload_start_seconds } = schedules.last()?;
            let overload_start = overload_start_seconds.map_or("\\N".into(), |seconds| seconds.to_string());
            Some(format!("U\t{writer}\t{first_batch}\t{start_ms}\t{changes_per_second}\t{overload_start}\n"))
        });
        batch.push(("feed_schedules", lines.collect::<String>().into_bytes()));
    }
    send_batch(&mut workload.target.connect(0).await?, &batch)
        .await
        .map(drop)
        .context("cannot save the writers' positions")
}

/// One transaction, as the data of each table.
type Batch = Vec<(&'static str, Vec<u8>)>;

fn build_batch(workload: &Workload, writer: u64, number: u64, event_ms: u64) -> Batch {
    let generator = &workload.generator;
    let (feed, mut data) = (generator.get_feed(writer, number), Vec::new());
    generator
        .list_changes(writer, number)
        .for_each(|change| generator.write_change(writer, feed, change, event_ms, &mut data));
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
pub(super) async fn run_writer(run: Arc<Run>, id: u64, mut position: WriterPosition) -> Vec<(Instant, u64)> {
    let profile = &run.workload.profile;
    let first_batch = position.next_batch;
    let schedule = Schedule {
        first_batch,
        start_ms: run.start_ms,
        changes_per_second: profile.changes_per_second,
        overload_start_seconds: run.get_overload_start_seconds(),
    };
    if profile.mix == Mix::Operations {
        position.schedules.push(schedule);
        run.record.lock().operations.schedules.insert(id, position.schedules);
    }
    let history = WriterHistory { first_batch, ..WriterHistory::default() };
    let frontend = crate::freight::mix_bits(id) as usize >> 8;
    let mut writer = Writer { run: run.clone(), frontend, connection: None, history };
    writer.connect().await.ok();
    let mut writes = Vec::new();
    for number in (first_batch..).take_while(|_| profile.changes_per_second > 0) {
        let offset = schedule.get_offset_seconds(profile, id, number);
        let scheduled_at = run.started_at + Duration::from_secs_f64(offset);
        if scheduled_at >= run.measured.end {
            break;
        }
        let has_time = Instant::now() < run.measured.end + REQUEST_TIMEOUT;
        let event_ms = schedule.get_event_ms(profile, id, number);
        let batch = if has_time { build_batch(&run.workload, id, number, event_ms) } else { Batch::new() };
        tokio::time::sleep_until(scheduled_at.into()).await;
        run.current_batch.store(number, Ordering::Relaxed);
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
