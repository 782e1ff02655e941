//! The read source of a frontend, with the four steps for a strict read of a lagging view.
//!
//! A peek that the frontend's [`PartitionCache`] cannot answer goes to the workers:
//!
//! 1. If no base table changed since the view's upper, the peek says so, and the worker answers from
//!    its latest complete time.
//! 2. Otherwise the peek client sends it to a replica that has passed the timestamp.
//! 3. Otherwise, a read by key evaluates the view's definition for those keys from its inputs, and checks
//!    that no other row of the view fails.
//! 4. Otherwise the peek stays parked on the worker until the view catches up or skips to its time, or the statement ends.
//!
//! Step 3 always races a peek, so it can only shorten a wait, and it draws on the node's budget for fallbacks. It
//! starts at once for a view that the frontier summary lists as behind, and after the peek client's hedge delay for
//! any other. Every step gives the same answer, so a wrong or stale summary costs only time.

mod error_check;
mod prefetch;
mod recompute;
mod scan;
mod sequences;

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

pub use self::prefetch::SessionPrefetch;
pub(crate) use self::scan::ClusterScan;
use futures::future::{BoxFuture, Fuse, FutureExt, try_join, try_join_all};
use parking_lot::{Mutex, RwLock};
use tidemark_catalog::Catalog;
use tidemark_catalog::metadata::Metadata;
use tidemark_client::{ControlClient, LookupMonitor, PeekCall, PeekClient};
use tidemark_dataplane::PartitionCache;
use tidemark_protocol::peek::Peek;
use tidemark_repr::{CollectionId, NodeId, PartitionId, RowBatch, SqlResult, Timestamp};
use tidemark_timeline::{ChangeTracker, Cut, FrontierSummary};
use tokio::sync::broadcast;

use self::recompute::{Failure, LookupPlan, Recomputer};
use crate::source::require_result;
use crate::{KeyedPeek, ReadSource, RebuildPeeks, StatementContext, WaitReport};

/// A delayed call checks whether step 1 or 3 has come to apply, at intervals that double from the hedge delay up to this.
const MAX_CHECK_INTERVAL_MS: u64 = 1000;
/// Bounds the cache of base tables. A full one is cleared.
const MAX_CACHED_VIEW_COUNT: usize = 16_384;
/// A wait report names at most this many collections.
const MAX_REPORTED_COUNT: usize = 3;

/// Reads collections from the workers that hold them. Clones share all state.
#[derive(Clone)]
pub struct ClusterSource {
    peeks: PeekClient,
    state: Arc<SourceState>,
}

/// A view and the number of its revision.
type RevisionKey = (CollectionId, u32);

struct SourceState {
    cache: PartitionCache,
    lookups: LookupMonitor,
    control: ControlClient,
    changes: RwLock<ChangeTracker>,
    /// The base tables of views that have lagged, or `None` for those with a temporal filter.
    base_tables: Mutex<HashMap<RevisionKey, Option<Arc<[CollectionId]>>>>,
    recomputer: Recomputer,
    /// The rounds of peeks that a prefetch has missed in part, and answered whole.
    prefetch_counts: [metrics::Counter; 2],
}

/// The replicas that the frontier summary lists as behind.
struct LaggingReplicas {
    summary: Arc<FrontierSummary>,
    metadata: Arc<Metadata>,
    /// A view that has passed this time is about to catch up, so recomputing it would only add load.
    recent_time: Timestamp,
}

impl LaggingReplicas {
    /// Returns whether a replica of `partition` is expected to answer at `time` without waiting.
    fn can_answer(&self, partition: PartitionId, time: Timestamp) -> bool {
        self.metadata.resolve_partition(partition, Timestamp::MAX).all(|part| self.has_ready_replica(part, time))
    }

    fn has_ready_replica(&self, partition: PartitionId, time: Timestamp) -> bool {
        self.metadata.list_readable_replicas(partition).any(|node| {
            // A worker that is far behind as a whole may be paused. It then answers nothing, not even at an old time.
            let is_silent = self.summary.lagging_nodes.get(&node).is_some_and(|upper| *upper < self.recent_time);
            !is_silent && self.summary.get_lagging_upper(partition, node).is_none_or(|upper| upper > time)
        })
    }
}

/// The steps that apply to a read of a lagging partition.
struct LaggingRead {
    /// The argument of step 1.
    unchanged_since: Option<Timestamp>,
    /// Whether step 3 starts at once.
    needs_recomputation: bool,
}

/// A call that describes its unanswered peeks in the statement's wait report when it is dropped.
struct ReportingCall<'a> {
    call: PeekCall,
    is_finished: bool,
    state: &'a SourceState,
    context: &'a StatementContext<'a>,
}

impl ReportingCall<'_> {
    async fn wait(&mut self) -> SqlResult<Vec<RowBatch>> {
        let result = self.call.wait().await;
        self.is_finished = true;
        result
    }
}

impl Drop for ReportingCall<'_> {
    fn drop(&mut self) {
        if !self.is_finished {
            let StatementContext { catalog, timestamp, wait_report, .. } = *self.context;
            self.state.report_wait(catalog, timestamp, wait_report, self.call.get_pending());
        }
    }
}

impl ClusterSource {
    /// Creates the source, and starts a task on the current runtime that follows the cuts.
    pub fn new(peeks: PeekClient, cache: PartitionCache, lookups: LookupMonitor, control: ControlClient) -> Self {
        let cuts = control.subscribe_cuts();
        let prefetch_counts =
            ["miss", "hit"].map(|outcome| metrics::counter!("tidemark_prefetched_reads_total", "outcome" => outcome));
        let (changes, base_tables) = Default::default();
        let state = Arc::new(SourceState {
            cache,
            lookups,
            control,
            changes,
            base_tables,
            recomputer: Recomputer::new(),
            prefetch_counts,
        });
        tidemark_runtime::spawn(follow_cuts(Arc::downgrade(&state), cuts));
        Self { peeks, state }
    }

    /// Returns the client that asks the workers.
    pub fn get_peek_client(&self) -> &PeekClient {
        &self.peeks
    }

    /// Waits until the workers of `views` have computed `timestamp`, and fails as a read of them would.
    pub async fn wait_for_views(
        &self,
        timestamp: Timestamp,
        views: impl IntoIterator<Item = CollectionId>,
    ) -> SqlResult<()> {
        self.peeks.peek_all(timestamp, crate::view_definition::build_probes(views)).wait().await.map(drop)
    }

    fn send_peeks<'a>(&'a self, context: &'a StatementContext<'a>, peeks: Vec<Peek>) -> ReportingCall<'a> {
        ReportingCall {
            call: self.peeks.peek_all(context.timestamp, peeks),
            is_finished: false,
            state: &self.state,
            context,
        }
    }

    /// Answers a round again. The peeks of `suspects` are recomputed where possible, and those of `unchanged`
    /// take step 1. Returns `None` if that changes nothing.
    fn restart_round<'a>(
        &'a self,
        context: &'a StatementContext<'a>,
        suspects: &[PartitionId],
        unchanged: &[PartitionId],
        rebuild_peeks: RebuildPeeks<'_>,
    ) -> Option<BoxFuture<'a, SqlResult<Vec<RowBatch>>>> {
        if suspects.is_empty() && unchanged.is_empty() {
            return None;
        }
        let (mut others, mut answers, mut indexes) = (Vec::new(), Vec::new(), Vec::new());
        for (index, keyed) in rebuild_peeks()?.into_iter().enumerate() {
            let is_suspect = suspects.contains(&keyed.peek.partition);
            let plan = is_suspect.then(|| self.state.recomputer.find_plan(context, &keyed)).flatten();
            let plan = plan.filter(|_| self.peeks.try_spend_fallback());
            if plan.is_some() || unchanged.contains(&keyed.peek.partition) {
                answers.push(self.answer_lagging_peek(context, keyed, plan));
                indexes.push(index);
            } else {
                others.push(keyed);
            }
        }
        if indexes.is_empty() {
            return None;
        }
        // The other peeks are a smaller round, in which further views can turn out to lag.
        Some(Box::pin(async move {
            let (peeks, rebuild_peeks) =
                (others.iter().map(|keyed| keyed.peek.clone()).collect(), || Some(others.clone()));
            let (mut batches, answers) =
                try_join(self.peek_workers(context, peeks, &rebuild_peeks), try_join_all(answers)).await?;
            indexes.into_iter().zip(answers).for_each(|(index, batch)| batches.insert(index, batch));
            Ok(batches)
        }))
    }

    /// Returns the first of the view's answer and its recomputation with `plan`.
    async fn answer_lagging_peek(
        &self,
        context: &StatementContext<'_>,
        mut keyed: KeyedPeek,
        plan: Option<Arc<LookupPlan>>,
    ) -> SqlResult<RowBatch> {
        let partition = keyed.peek.partition;
        let find_unchanged_since = || self.state.find_unchanged_since(context.catalog, context.timestamp, partition);
        keyed.peek.unchanged_since = find_unchanged_since();
        let mut call = self.send_peeks(context, vec![keyed.peek.clone()]);
        let late_step_one = async {
            let mut attempt = 0;
            loop {
                tokio::time::sleep(self.state.advance_check_interval(&mut attempt)).await;
                if let unchanged_since @ Some(_) = find_unchanged_since() {
                    let peek = Peek { unchanged_since, ..keyed.peek.clone() };
                    return Box::pin(self.peeks.peek_all(context.timestamp, vec![peek]).wait()).await;
                }
            }
        };
        let recomputation = async { self.recompute_peek(context, &keyed, plan.as_ref()?).await };
        let result = tokio::select! {
            batches = call.wait() => batches,
            batches = late_step_one, if keyed.peek.unchanged_since.is_none() => batches,
            Some(batch) = recomputation => Ok(vec![batch]),
        };
        call.is_finished = true;
        require_result(result?.pop())
    }

    /// Recomputes `keyed` until that succeeds. Returns `None` once it is known to fail at the timestamp of `context`.
    async fn recompute_peek(
        &self,
        context: &StatementContext<'_>,
        keyed: &KeyedPeek,
        plan: &LookupPlan,
    ) -> Option<RowBatch> {
        let (recomputer, mut attempt) = (&self.state.recomputer, 0);
        loop {
            match recomputer.answer_peek(plan, keyed, context, self).await {
                Err(Failure::Suspended) => {}
                result => return result.ok(),
            }
            loop {
                tokio::time::sleep(self.state.advance_check_interval(&mut attempt)).await;
                if !recomputer.is_suspended(keyed) && self.peeks.try_spend_fallback() {
                    break;
                }
            }
        }
    }

    /// Waits for a delayed `call`, and restarts its round if step 1 or 3 applies to a pending peek. The peeks
    /// of `marked` took step 1 already. For the others it can apply later, once the summary or a cut arrives.
    async fn wait_for_delayed_call(
        &self,
        context: &StatementContext<'_>,
        mut call: ReportingCall<'_>,
        marked: Vec<PartitionId>,
        rebuild_peeks: RebuildPeeks<'_>,
    ) -> SqlResult<Vec<RowBatch>> {
        let mut attempt = 0;
        loop {
            let pending: Vec<PartitionId> =
                call.call.get_pending().into_iter().map(|(partition, _)| partition.get_logical_id()).collect();
            let lagging = self.state.load_lagging_replicas();
            let is_unchanged = |partition: &PartitionId| {
                let read = lagging.as_ref().and_then(|lagging| self.state.plan_read(lagging, context, *partition));
                !marked.contains(partition) && read.is_some_and(|read| read.unchanged_since.is_some())
            };
            let unchanged: Vec<PartitionId> = pending.iter().copied().filter(is_unchanged).collect();
            if let Some(round) = self.restart_round(context, &pending, &unchanged, rebuild_peeks) {
                // The calls of `round` write the wait report.
                call.is_finished = true;
                return tokio::select! {
                    result = call.wait() => result,
                    result = round => result,
                };
            }
            let interval = self.state.advance_check_interval(&mut attempt);
            if let Ok(result) = tokio::time::timeout(interval, call.wait()).await {
                return result;
            }
        }
    }
}

impl ReadSource for ClusterSource {
    fn as_cluster(&self) -> Option<&Self> {
        Some(self)
    }

    async fn peek_all(
        &self,
        context: &StatementContext<'_>,
        peeks: Vec<Peek>,
        rebuild_peeks: RebuildPeeks<'_>,
    ) -> SqlResult<Vec<RowBatch>> {
        let cached = self.state.cache.answer_peeks(context.timestamp, &peeks);
        self.fetch_missing_answers(context, peeks, cached, rebuild_peeks).await
    }
}

impl ClusterSource {
    /// Asks the workers for those of `peeks` that have no answer in `cached`, and returns all answers.
    async fn fetch_missing_answers(
        &self,
        context: &StatementContext<'_>,
        peeks: Vec<Peek>,
        cached: Vec<Option<RowBatch>>,
        rebuild_peeks: RebuildPeeks<'_>,
    ) -> SqlResult<Vec<RowBatch>> {
        let mut fetched = Vec::new();
        if cached.iter().any(Option::is_none) {
            let rebuild_misses = || Some(select_misses(rebuild_peeks()?, &cached));
            fetched = Box::pin(self.peek_workers(context, select_misses(peeks, &cached), &rebuild_misses)).await?;
        }
        merge_answers(cached, fetched)
    }

    async fn peek_workers(
        &self,
        context: &StatementContext<'_>,
        mut peeks: Vec<Peek>,
        rebuild_peeks: RebuildPeeks<'_>,
    ) -> SqlResult<Vec<RowBatch>> {
        let (mut suspects, mut marked) = (Vec::new(), Vec::new());
        if let Some(lagging) = self.state.load_lagging_replicas() {
            for peek in &mut peeks {
                let Some(read) = self.state.plan_read(&lagging, context, peek.partition) else { continue };
                peek.unchanged_since = read.unchanged_since;
                marked.extend(read.unchanged_since.map(|_| peek.partition));
                suspects.extend(read.needs_recomputation.then_some(peek.partition));
            }
        }
        if let Some(round) = self.restart_round(context, &suspects, &[], rebuild_peeks) {
            return round.await;
        }
        let mut call = self.send_peeks(context, peeks);
        if let Some(result) = call.call.wait_until_delayed().await {
            call.is_finished = true;
            return result;
        }
        Box::pin(self.wait_for_delayed_call(context, call, marked, rebuild_peeks)).await
    }
}

/// Fills the missing answers of `cached` with those of `fetched`, in order.
fn merge_answers(cached: Vec<Option<RowBatch>>, fetched: Vec<RowBatch>) -> SqlResult<Vec<RowBatch>> {
    let mut fetched = fetched.into_iter();
    cached.into_iter().map(|answer| require_result(answer.or_else(|| fetched.next()))).collect()
}

/// Returns the `peeks` that have no answer in `cached`.
fn select_misses<T>(peeks: Vec<T>, cached: &[Option<RowBatch>]) -> Vec<T> {
    peeks.into_iter().zip(cached).filter(|(_, answer)| answer.is_none()).map(|(peek, _)| peek).collect()
}

async fn follow_cuts(state: Weak<SourceState>, mut cuts: broadcast::Receiver<Arc<Cut>>) {
    let mut gap_filling: Fuse<BoxFuture<'_, ()>> = Fuse::terminated();
    loop {
        let cut = tokio::select! {
            biased;
            cut = cuts.recv() => cut,
            () = &mut gap_filling => continue,
        };
        match (cut, state.upgrade()) {
            (Ok(cut), Some(current)) => {
                let mut changes = current.changes.write();
                let known_since = changes.get_known_since();
                changes.record_cut(&cut);
                if changes.get_known_since() > known_since {
                    gap_filling = fill_gap(&state, current.control.clone()).boxed().fuse();
                }
            }
            (Err(broadcast::error::RecvError::Lagged(_)), Some(_)) => {}
            _ => return,
        }
    }
}

/// Asks the leader for the changes in the cuts that this frontend has not received, until one answers.
async fn fill_gap(state: &Weak<SourceState>, control: ControlClient) {
    loop {
        if let Ok(earlier) = control.fetch_last_changes().await
            && state.upgrade().is_none_or(|state| state.changes.write().merge_earlier_changes(&earlier))
        {
            return;
        }
        tokio::time::sleep(Duration::from_millis(MAX_CHECK_INTERVAL_MS)).await;
    }
}

impl SourceState {
    /// Returns the delay before the next check of a waiting read, and counts that in `attempt`.
    fn advance_check_interval(&self, attempt: &mut u32) -> Duration {
        let interval_ms = self.control.get_pace().get_hedge_delay_ms().max(1) << *attempt;
        *attempt += u32::from(interval_ms < MAX_CHECK_INTERVAL_MS);
        Duration::from_millis(interval_ms.min(MAX_CHECK_INTERVAL_MS))
    }

    /// Returns what is known about lagging replicas, or `None` if there are none.
    fn load_lagging_replicas(&self) -> Option<LaggingReplicas> {
        let summary = Some(self.control.get_summary()).filter(|summary| !summary.is_empty())?;
        let recent_time = self.control.get_pace().expected;
        Some(LaggingReplicas { summary, metadata: self.control.get_metadata(), recent_time })
    }

    /// Returns how to read `partition`, or `None` if a replica is expected to answer as usual.
    fn plan_read(
        &self,
        lagging: &LaggingReplicas,
        context: &StatementContext<'_>,
        partition: PartitionId,
    ) -> Option<LaggingRead> {
        if lagging.can_answer(partition, context.timestamp) {
            return None;
        }
        let unchanged_since = self.find_unchanged_since(context.catalog, context.timestamp, partition);
        let sufficient_time = unchanged_since.unwrap_or(context.timestamp).min(lagging.recent_time);
        Some(LaggingRead { unchanged_since, needs_recomputation: !lagging.can_answer(partition, sufficient_time) })
    }

    fn find_unchanged_since(
        &self,
        catalog: &Catalog,
        timestamp: Timestamp,
        partition: PartitionId,
    ) -> Option<Timestamp> {
        let tables = self.find_base_tables(catalog, partition.collection)?;
        // The replacement of the view, or of one below it, counts as a write.
        let changed_at = catalog.get_item(partition.collection)?.revision.changed_at;
        let since = self.changes.read().find_unchanged_since(&tables, timestamp)?;
        Some(since.max(changed_at)).filter(|since| *since <= timestamp)
    }

    /// Returns the base tables of `collection` if it can change only when they do.
    fn find_base_tables(&self, catalog: &Catalog, collection: CollectionId) -> Option<Arc<[CollectionId]>> {
        let key = (collection, catalog.get_item(collection)?.revision.number);
        let mut cache = self.base_tables.lock();
        if cache.len() >= MAX_CACHED_VIEW_COUNT {
            cache.clear();
        }
        let list_tables =
            || (!catalog.is_temporal(collection)).then(|| catalog.list_base_tables(collection).into_iter().collect());
        cache.entry(key).or_insert_with(list_tables).clone()
    }

    fn report_wait(
        &self,
        catalog: &Catalog,
        timestamp: Timestamp,
        wait_report: &WaitReport,
        mut pending: Vec<(PartitionId, Option<NodeId>)>,
    ) {
        let summary = self.control.get_summary();
        pending.dedup_by_key(|(partition, _)| partition.collection);
        let describe = |(partition, node)| self.describe_wait(catalog, timestamp, &summary, partition, node);
        let descriptions: Vec<String> = pending.into_iter().filter_map(describe).take(MAX_REPORTED_COUNT).collect();
        if !descriptions.is_empty() {
            wait_report.set_description(descriptions.join(", and "));
        }
    }

    fn describe_wait(
        &self,
        catalog: &Catalog,
        timestamp: Timestamp,
        summary: &FrontierSummary,
        partition: PartitionId,
        node: Option<NodeId>,
    ) -> Option<String> {
        let item = catalog.get_item(partition.collection)?;
        let subject = format!("{} {}", item.kind.get_type(), item.name);
        let metadata = self.control.get_metadata();
        let node = node.or_else(|| metadata.get_replicas(partition).first().copied());
        let Some(worker) = node.and_then(|node| metadata.get_node(node)) else {
            return Some(format!("{subject}, which is placed on no worker"));
        };
        let now: Timestamp = self.control.get_published().timestamp.max(timestamp);
        let state = match summary.get_lagging_upper(partition, worker.id) {
            _ if summary.is_hydrating(partition, worker.id) => "is hydrating".to_owned(),
            Some(upper) => format!("lags by {} ms", now.saturating_sub(upper.max(item.created_at))),
            None => format!("has not answered for {} ms", now - timestamp),
        };
        Some(format!("{subject}, which {state} on worker {}", worker.name))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peek_without_a_cached_or_fetched_answer_fails_the_statement() {
        let count_answers = |fetched_count| {
            let cached = vec![None, Some(RowBatch::default()), None];
            let result = merge_answers(cached, vec![RowBatch::default(); fetched_count]);
            result.map(|answers| answers.len()).map_err(|error| error.state)
        };
        assert_eq!([2, 1].map(count_answers), [Ok(3), Err(tidemark_repr::SqlState::INTERNAL_ERROR)]);
    }
}
