//! The read source of a frontend, with the four steps for a strict read of a lagging view.
//!
//! 1. If no base table changed since the view's upper, the peek says so, and the worker answers from
//!    its latest complete time.
//! 2. Otherwise the peek client sends it to a replica that has passed the timestamp.
//! 3. Otherwise, a read by key evaluates the view's definition for those keys from its inputs.
//! 4. Otherwise the peek stays parked on the worker until the view catches up or the statement ends.
//!
//! Step 3 always races a peek, so it can only shorten a wait. It starts at once for a view that the
//! frontier summary lists as far behind, and after the peek client's hedge delay for any other, because a summary
//! reports a paused worker only after some missed publications. Every step gives the same answer, so a
//! wrong or stale summary costs only time.

mod changes;
mod recompute;

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use futures::future::{BoxFuture, try_join, try_join_all};
use parking_lot::{Mutex, RwLock};
use tidemark_dataplane::{Peek, PeekCall, PeekClient};
use tidemark_repr::{CollectionId, NodeId, PartitionId, RowBatch, SqlResult, Timestamp};
use tidemark_rpc::{ControlClient, Cut};
use tidemark_sql::Catalog;
use tidemark_timeline::FrontierSummary;
use tokio::sync::broadcast;

use self::changes::ChangeTracker;
use self::recompute::Recomputer;
use crate::executor::Program;
use crate::{KeyedPeek, ReadSource, RebuildPeeks, StatementContext};

/// A view that is closer to the timestamp is about to catch up. Recomputing it at once would only add load
/// to a system that is probably short of CPU.
const MIN_RECOMPUTED_LAG_MS: u64 = 100;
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

struct SourceState {
    control: ControlClient,
    changes: RwLock<ChangeTracker>,
    /// The base tables of views that have lagged, or `None` for those with a temporal filter.
    base_tables: Mutex<HashMap<CollectionId, Option<Arc<[CollectionId]>>>>,
    recomputer: Recomputer,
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
            self.state.report_wait(self.context, self.call.get_pending());
        }
    }
}

impl ClusterSource {
    /// Creates the source, and starts a task on the current runtime that follows the cuts.
    pub fn new(peeks: PeekClient, control: ControlClient) -> Self {
        let cuts = control.subscribe_cuts();
        let (changes, base_tables) = Default::default();
        let state = Arc::new(SourceState { control, changes, base_tables, recomputer: Recomputer::new() });
        tokio::spawn(follow_cuts(Arc::downgrade(&state), cuts));
        Self { peeks, state }
    }

    /// Returns a source that sends its peeks through `peeks`, and shares the cuts and recomputations of this one.
    pub fn clone_with_peek_client(&self, peeks: PeekClient) -> Self {
        Self { peeks, state: self.state.clone() }
    }

    fn send_peeks<'a>(&'a self, context: &'a StatementContext<'a>, peeks: Vec<Peek>) -> ReportingCall<'a> {
        ReportingCall {
            call: self.peeks.peek_all(context.timestamp, peeks),
            is_finished: false,
            state: &self.state,
            context,
        }
    }

    /// Answers a round again, recomputing the peeks of `suspects`. Returns `None` if none of them can be.
    fn recompute_round<'a>(
        &'a self,
        context: &'a StatementContext<'a>,
        suspects: &[PartitionId],
        rebuild_peeks: RebuildPeeks<'_>,
    ) -> Option<BoxFuture<'a, SqlResult<Vec<RowBatch>>>> {
        let (mut direct, mut recomputations, mut indexes) = (Vec::new(), Vec::new(), Vec::new());
        for (index, mut keyed) in rebuild_peeks()?.into_iter().enumerate() {
            self.state.mark_unchanged(context, &mut keyed.peek);
            let is_suspect = suspects.contains(&keyed.peek.partition);
            match is_suspect.then(|| self.state.recomputer.find_program(context, &keyed)).flatten() {
                Some(program) => {
                    recomputations.push(self.race_recomputation(context, keyed, program));
                    indexes.push(index);
                }
                None => direct.push(keyed.peek),
            }
        }
        if indexes.is_empty() {
            return None;
        }
        Some(Box::pin(async move {
            let mut call = self.send_peeks(context, direct);
            let (mut batches, recomputed) = try_join(call.wait(), try_join_all(recomputations)).await?;
            indexes.into_iter().zip(recomputed).for_each(|(index, batch)| batches.insert(index, batch));
            Ok(batches)
        }))
    }

    /// Returns the first of the view's answer and its recomputation.
    async fn race_recomputation(
        &self,
        context: &StatementContext<'_>,
        keyed: KeyedPeek,
        program: Arc<Program>,
    ) -> SqlResult<RowBatch> {
        let mut call = self.send_peeks(context, vec![keyed.peek.clone()]);
        let result = tokio::select! {
            batches = call.wait() => batches.map(|mut batches| batches.pop().unwrap_or_default()),
            Some(batch) = self.state.recomputer.answer_peek(&program, &keyed, context, self) => Ok(batch),
        };
        call.is_finished = true;
        result
    }
}

impl ReadSource for ClusterSource {
    async fn peek_all(
        &self,
        context: &StatementContext<'_>,
        mut peeks: Vec<Peek>,
        rebuild_peeks: RebuildPeeks<'_>,
    ) -> SqlResult<Vec<RowBatch>> {
        let suspects = self.state.find_suspects(context, &mut peeks);
        if !suspects.is_empty()
            && let Some(round) = self.recompute_round(context, &suspects, rebuild_peeks)
        {
            return round.await;
        }
        let mut call = self.send_peeks(context, peeks);
        if let Some(result) = call.call.wait_until_delayed().await {
            call.is_finished = true;
            return result;
        }
        let pending: Vec<PartitionId> = call.call.get_pending().into_iter().map(|(partition, _)| partition).collect();
        let Some(round) = self.recompute_round(context, &pending, rebuild_peeks) else { return call.wait().await };
        call.is_finished = true;
        tokio::select! {
            result = call.wait() => result,
            result = round => result,
        }
    }
}

async fn follow_cuts(state: Weak<SourceState>, mut cuts: broadcast::Receiver<Arc<Cut>>) {
    loop {
        match (cuts.recv().await, state.upgrade()) {
            (Ok(cut), Some(state)) => state.changes.write().record_cut(&cut),
            (Err(broadcast::error::RecvError::Lagged(_)), Some(_)) => {}
            _ => return,
        }
    }
}

impl SourceState {
    /// Applies step 1 to the peeks of lagging views, and returns those that step 3 should answer at once.
    fn find_suspects(&self, context: &StatementContext<'_>, peeks: &mut [Peek]) -> Vec<PartitionId> {
        let summary = self.control.get_summary();
        if summary.is_empty() {
            return Vec::new();
        }
        let metadata = self.control.get_metadata();
        let recent_time = self.control.get_published().timestamp.saturating_sub(MIN_RECOMPUTED_LAG_MS);
        let mut suspects = Vec::new();
        for peek in peeks {
            let (partition, replicas) = (peek.partition, metadata.get_replicas(peek.partition));
            let has_passed =
                |node: &NodeId, time| summary.get_lagging_upper(partition, *node).is_none_or(|upper| upper > time);
            // A worker that is far behind as a whole may be paused. It then answers nothing, not even at an old time.
            let is_silent = |node: &NodeId| summary.lagging_nodes.get(node).is_some_and(|upper| *upper < recent_time);
            let is_live_at = |time| replicas.iter().any(|node| has_passed(node, time) && !is_silent(node));
            if is_live_at(context.timestamp) {
                continue;
            }
            self.mark_unchanged(context, peek);
            if !is_live_at(peek.unchanged_since.unwrap_or(context.timestamp).min(recent_time)) {
                suspects.push(partition);
            }
        }
        suspects
    }

    fn mark_unchanged(&self, context: &StatementContext<'_>, peek: &mut Peek) {
        let tables = self.find_base_tables(context.catalog, peek.partition.collection);
        peek.unchanged_since =
            tables.and_then(|tables| self.changes.read().find_unchanged_since(&tables, context.timestamp));
    }

    /// Returns the base tables of `collection` if it can change only when they do.
    fn find_base_tables(&self, catalog: &Catalog, collection: CollectionId) -> Option<Arc<[CollectionId]>> {
        catalog.get_item(collection)?;
        let mut cache = self.base_tables.lock();
        if cache.len() >= MAX_CACHED_VIEW_COUNT {
            cache.clear();
        }
        let list_tables =
            || (!catalog.is_temporal(collection)).then(|| catalog.list_base_tables(collection).into_iter().collect());
        cache.entry(collection).or_insert_with(list_tables).clone()
    }

    fn report_wait(&self, context: &StatementContext<'_>, mut pending: Vec<(PartitionId, Option<NodeId>)>) {
        let summary = self.control.get_summary();
        pending.dedup_by_key(|(partition, _)| partition.collection);
        let describe = |(partition, node)| self.describe_wait(context, &summary, partition, node);
        let descriptions: Vec<String> = pending.into_iter().filter_map(describe).take(MAX_REPORTED_COUNT).collect();
        if !descriptions.is_empty() {
            context.wait_report.set_description(descriptions.join(", and "));
        }
    }

    fn describe_wait(
        &self,
        context: &StatementContext<'_>,
        summary: &FrontierSummary,
        partition: PartitionId,
        node: Option<NodeId>,
    ) -> Option<String> {
        let item = context.catalog.get_item(partition.collection)?;
        let subject = format!("{} {}", item.kind.get_type(), item.name);
        let metadata = self.control.get_metadata();
        let node = node.or_else(|| metadata.get_replicas(partition).first().copied());
        let Some(worker) = node.and_then(|node| metadata.get_node(node)) else {
            return Some(format!("{subject}, which is placed on no worker"));
        };
        let now: Timestamp = self.control.get_published().timestamp.max(context.timestamp);
        let state = match summary.get_lagging_upper(partition, worker.id) {
            _ if summary.is_hydrating(partition, worker.id) => "is hydrating".to_owned(),
            Some(upper) => format!("lags by {} ms", now.saturating_sub(upper.max(item.created_at))),
            None => format!("has not answered for {} ms", now - context.timestamp),
        };
        Some(format!("{subject}, which {state} on worker {}", worker.name))
    }
}
