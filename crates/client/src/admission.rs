//! Makes the writers of a throttled table wait before they read or append anything.
//!
//! Each table has one FIFO queue and one token bucket of rows. The size of a write is unknown when it is admitted, so its
//! [`WritePermit`] borrows the table's average, and the commit is charged in full. A waiting writer has sent nothing: dropping
//! its future leaves no effect, and the queue holds no rows. Only a leader ends a limit. Without one no write is
//! acknowledged, and the writers that have queued meanwhile must not all be admitted when it returns.
//!
//! Anything that writes tables obeys the limits with two calls: [`WriteAdmission::admit_write`] before it takes its
//! input, and [`WriteAdmission::record_commit`] afterwards.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_protocol::backpressure::{TableUsage, USAGE_INTERVAL, WriteLimits, WriteUsage};
use tidemark_repr::CollectionId;
use tokio::time::{Instant, sleep};

use crate::ControlClient;

/// An unused limit accumulates for this long. That covers a late timer, and is too short for a burst that delays views.
const MAX_BURST: Duration = Duration::from_millis(20);
/// The weight of each commit in the average size.
const COMMIT_WEIGHT: f64 = 0.25;

struct TokenBucket {
    rows_per_second: f64,
    /// The rows that may be written now. It is negative after a write that exceeded them.
    balance: f64,
    refilled_at: Instant,
}

#[derive(Default)]
struct TableState {
    bucket: Option<TokenBucket>,
    average_row_count: Option<f64>,
    usage: TableUsage,
}

impl TableState {
    /// Returns the bucket as of `now`.
    fn refill_bucket(&mut self, now: Instant) -> Option<&mut TokenBucket> {
        let bucket = self.bucket.as_mut()?;
        let elapsed = now - std::mem::replace(&mut bucket.refilled_at, now);
        let max_balance = bucket.rows_per_second * MAX_BURST.as_secs_f64();
        bucket.balance = max_balance.min(bucket.balance + bucket.rows_per_second * elapsed.as_secs_f64());
        Some(bucket)
    }

    fn set_limit(&mut self, limit: Option<f64>, now: Instant) {
        let balance = self.refill_bucket(now).map_or(0.0, |bucket| bucket.balance);
        self.bucket = limit.map(|rows_per_second| TokenBucket { rows_per_second, balance, refilled_at: now });
    }

    /// Returns the rows that one write has borrowed, or else the time until the next attempt.
    fn try_borrow_rows(&mut self, now: Instant) -> Result<f64, Duration> {
        let row_count = self.average_row_count.unwrap_or(1.0);
        let Some(bucket) = self.refill_bucket(now) else { return Ok(0.0) };
        if bucket.balance >= 0.0 {
            bucket.balance -= row_count;
            return Ok(row_count);
        }
        // The limit or the balance can rise meanwhile.
        let wait_seconds = (-bucket.balance / bucket.rows_per_second).clamp(1e-3, USAGE_INTERVAL.as_secs_f64() / 2.0);
        self.usage.has_waited = true;
        Err(Duration::from_secs_f64(wait_seconds))
    }
}

#[derive(Default)]
struct TableQueue {
    /// The first waiting writer holds it. Tokio grants it in the order of arrival.
    head: tokio::sync::Mutex<()>,
    state: Mutex<TableState>,
}

/// The admission of one transaction to one table. Drop it once the commit is recorded, or the transaction has failed.
pub struct WritePermit {
    queue: Arc<TableQueue>,
    borrowed_row_count: f64,
}

impl Drop for WritePermit {
    fn drop(&mut self) {
        if let Some(bucket) = &mut self.queue.state.lock().bucket {
            bucket.balance += self.borrowed_row_count;
        }
    }
}

/// The queues of one node's writers. Clones share them.
#[derive(Clone, Default)]
pub struct WriteAdmission {
    queues: Arc<Mutex<BTreeMap<CollectionId, Arc<TableQueue>>>>,
}

impl WriteAdmission {
    /// Starts the exchange of usage and limits with the leader, on the current runtime. A node calls it once.
    pub fn start(control: ControlClient) -> Self {
        let admission = Self::default();
        tidemark_runtime::spawn(admission.clone().exchange_usage(control));
        admission
    }

    fn ensure_queue(&self, table: CollectionId) -> Arc<TableQueue> {
        self.queues.lock().entry(table).or_default().clone()
    }

    /// Admits a write to `table` if that needs no wait.
    pub fn try_admit_write(&self, table: CollectionId) -> Option<WritePermit> {
        let queue = self.ensure_queue(table);
        let mut state = queue.state.lock();
        if state.bucket.is_some() && queue.head.try_lock().is_err() {
            return None;
        }
        let borrowed_row_count = state.try_borrow_rows(Instant::now()).ok()?;
        drop(state);
        Some(WritePermit { queue, borrowed_row_count })
    }

    /// Waits until the earlier writers of `table` are admitted and its limit allows another one. It is cancel safe.
    pub async fn admit_write(&self, table: CollectionId) -> WritePermit {
        let queue = self.ensure_queue(table);
        let _head = queue.head.lock().await;
        loop {
            let result = queue.state.lock().try_borrow_rows(Instant::now());
            match result {
                Ok(borrowed_row_count) => return WritePermit { queue: queue.clone(), borrowed_row_count },
                Err(delay) => sleep(delay).await,
            }
        }
    }

    /// Charges `table` for a transaction that has committed `row_count` upserts and deletes.
    pub fn record_commit(&self, table: CollectionId, row_count: u64) {
        let queue = self.ensure_queue(table);
        let mut state = queue.state.lock();
        state.usage.row_count += row_count;
        state.usage.commit_count += 1;
        let average = state.average_row_count.get_or_insert(row_count as f64);
        *average += COMMIT_WEIGHT * (row_count as f64 - *average);
        if let Some(bucket) = state.refill_bucket(Instant::now()) {
            bucket.balance -= row_count as f64;
        }
    }

    fn set_limits(&self, limits: &WriteLimits) {
        for (table, queue) in self.queues.lock().iter() {
            queue.state.lock().set_limit(limits.get(table).map(|limit| limit.rows_per_second), Instant::now());
        }
    }

    /// Returns the usage of the tables that have any, or a limit.
    fn take_usage(&self) -> BTreeMap<CollectionId, TableUsage> {
        let take_table_usage = |(table, queue): (&CollectionId, &Arc<TableQueue>)| {
            let mut state = queue.state.lock();
            let usage = std::mem::take(&mut state.usage);
            (usage != TableUsage::default() || state.refill_bucket(Instant::now()).is_some()).then_some((*table, usage))
        };
        self.queues.lock().iter().filter_map(take_table_usage).collect()
    }

    async fn exchange_usage(self, control: ControlClient) {
        let mut limits = WriteLimits::new();
        for sequence in 0.. {
            sleep(USAGE_INTERVAL).await;
            let metadata = control.get_metadata();
            self.queues.lock().retain(|table, _| metadata.catalog.get_item(*table).is_some());
            let usage =
                WriteUsage { node: control.get_node_id(), sequence, tables: self.take_usage(), limits: limits.clone() };
            if !usage.tables.is_empty()
                && let Ok(received) = control.fetch_write_limits(usage).await
            {
                limits = received;
                self.set_limits(&limits);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tidemark_protocol::backpressure::WriteLimit;
    use tokio::time::timeout;

    use super::*;

    const TABLE: CollectionId = CollectionId(1);

    /// Returns queues in which `TABLE` has a limit of 100 rows per second, and has just written `row_count` rows.
    fn build_throttled_admission(row_count: u64) -> WriteAdmission {
        let admission = WriteAdmission::default();
        admission.record_commit(TABLE, row_count);
        admission
            .set_limits(&[(TABLE, WriteLimit { rows_per_second: 100.0, capacity: 100.0, views: Vec::new() })].into());
        admission.record_commit(TABLE, row_count);
        admission
    }

    #[tokio::test(start_paused = true)]
    async fn writers_are_admitted_in_order_at_the_limit() {
        let (admission, started_at) = (&build_throttled_admission(10), Instant::now());
        let write_rows = |_| async move {
            let _permit = admission.admit_write(TABLE).await;
            let admitted_ms = started_at.elapsed().as_millis();
            sleep(Duration::from_millis(250)).await;
            admission.record_commit(TABLE, 10);
            (admitted_ms + 50) / 100
        };
        assert_eq!(futures::future::join_all((0..6).map(write_rows)).await, [1, 2, 3, 4, 5, 6]);
    }

    #[tokio::test(start_paused = true)]
    async fn cancelled_and_failed_writers_are_not_charged() {
        let admission = build_throttled_admission(10);
        assert!(timeout(Duration::from_millis(50), admission.admit_write(TABLE)).await.is_err());
        sleep(Duration::from_millis(60)).await;
        let permit = admission.try_admit_write(TABLE).unwrap();
        assert!(admission.try_admit_write(TABLE).is_none());
        assert!(admission.try_admit_write(CollectionId(2)).is_some());
        drop(permit);
        assert!(admission.try_admit_write(TABLE).is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn only_the_leader_ends_a_limit() {
        let admission = build_throttled_admission(1_000_000);
        let mut write = std::pin::pin!(admission.admit_write(TABLE));
        assert!(timeout(Duration::from_secs(60), &mut write).await.is_err());
        admission.set_limits(&WriteLimits::new());
        assert!(timeout(USAGE_INTERVAL, write).await.is_ok());
    }
}
