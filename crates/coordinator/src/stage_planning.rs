//! The planning of stages, which can take seconds and so never runs in the loop of cuts.
//!
//! A review of the layouts takes a finished plan from the [`PlanQueue`] or requests it there, and the [`StagePlanner`]
//! works on other threads. A partitioned view that DDL creates, gives retained history or replaces without
//! staging needs a generation in the same cut, so it is planned before that DDL is submitted. DDL has a deadline, so a
//! client that requires `PARTITIONS` first polls until the stages are planned.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use serde::Serialize;
use tidemark_catalog::metadata::Metadata;
use tidemark_catalog::{Catalog, CatalogOp, HotKeys, Item, ItemKind, PhysicalPlan, RestoreStep, count_message_bytes};
use tidemark_repr::Column;
use tokio::sync::{Mutex, OwnedMutexGuard};

use crate::generations::{get_newest, needs_one_output};

/// Splits a view into stages, if it can be split. The coordinator has no optimizer.
pub type PlanStages = fn(&Catalog, &Item, &HotKeys) -> Option<PhysicalPlan>;

/// A result that no review has taken for this long belongs to DDL that failed, or to a shape that is no longer needed.
const RESULT_TIMEOUT_MS: u64 = 10_000;
/// The size of all waiting results with their definitions. It also bounds the stages in one command.
const MAX_RESULT_BYTES: usize = 16 << 20;
/// A definition of this size is planned within milliseconds, and does not wait for larger ones.
const MAX_SMALL_DEFINITION_BYTES: usize = 32 << 10;

/// The arguments of [`PlanStages`].
#[derive(Clone)]
pub(crate) struct PlanRequest {
    pub catalog: Arc<Catalog>,
    pub item: Arc<Item>,
    pub hot_keys: HotKeys,
}

impl PlanRequest {
    pub(crate) fn compute_result(self, plan_stages: PlanStages) -> PlanResult {
        let plan = plan_stages(&self.catalog, &self.item, &self.hot_keys);
        self.into_result(plan.filter(PhysicalPlan::is_storable).map(Arc::new))
    }

    fn into_result(self, plan: Option<Arc<PhysicalPlan>>) -> PlanResult {
        let (inputs, Self { item, hot_keys, .. }) = (self.describe_inputs(), self);
        PlanResult { byte_count: count_message_bytes(&(&item, &plan, &inputs)), item, inputs, hot_keys, plan }
    }

    /// A catalog that predicts a commit has other revisions than that commit, so this lists the properties themselves.
    fn describe_inputs(&self) -> Vec<InputProperties> {
        let describe_input = |id| {
            let input = self.catalog.get_item(id)?.without_changed_constraints();
            let partition_columns = input.as_table().map(|table| table.partition_columns.clone()).unwrap_or_default();
            Some(InputProperties {
                columns: input.get_columns().to_vec(),
                key_columns: input.get_key_columns().to_vec(),
                partitioning: (partition_columns, input.get_partition_count()),
            })
        };
        self.item.list_plan_inputs().into_iter().filter_map(describe_input).collect()
    }
}

/// What stages may assume of an input.
#[derive(PartialEq, Serialize)]
struct InputProperties {
    columns: Vec<Column>,
    key_columns: Vec<usize>,
    partitioning: (Vec<usize>, u32),
}

/// The stages for a [`PlanRequest`].
pub(crate) struct PlanResult {
    item: Arc<Item>,
    inputs: Vec<InputProperties>,
    hot_keys: HotKeys,
    /// `None` if the view cannot be split.
    pub plan: Option<Arc<PhysicalPlan>>,
    byte_count: usize,
}

impl PlanResult {
    /// Stages depend on the definition and on its inputs, not on the view's identifier.
    fn is_valid_for(&self, request: &PlanRequest) -> bool {
        let views = self.item.as_materialized_view().zip(request.item.as_materialized_view());
        self.hot_keys == request.hot_keys
            && views.is_some_and(|(planned, requested)| {
                planned.has_same_dataflow(requested)
                    && (&planned.columns, planned.retain_history_ms)
                        == (&requested.columns, requested.retain_history_ms)
            })
            && self.inputs == request.describe_inputs()
    }
}

/// The requests of the last review, and the results for the next one.
#[derive(Default)]
pub(crate) struct PlanQueue {
    /// At most one for each view.
    requests: VecDeque<PlanRequest>,
    /// Each with the time at which it was recorded, oldest first.
    results: VecDeque<(u64, PlanResult)>,
}

impl PlanQueue {
    /// Forgets the requests, because the review repeats those that it still needs.
    pub(crate) fn start_review(&mut self, now_ms: u64) {
        self.requests.clear();
        self.results.retain(|(recorded_at_ms, _)| now_ms < recorded_at_ms + RESULT_TIMEOUT_MS);
    }

    /// Returns the result for `request`, or queues the request if there is none.
    pub(crate) fn take_or_request(&mut self, request: PlanRequest) -> Option<PlanResult> {
        let index = self.results.iter().position(|(_, result)| result.is_valid_for(&request));
        if index.is_none() {
            self.requests.push_back(request);
        }
        self.results.remove(index?).map(|(_, result)| result)
    }

    /// Removes the `requests` that have a result, and keeps each such result for another [`RESULT_TIMEOUT_MS`]. It removes all
    /// if further results could displace those.
    pub(crate) fn remove_planned_requests(&mut self, requests: &mut Vec<PlanRequest>, now_ms: u64) {
        let (mut unmatched, mut planned_bytes) = (Vec::from_iter(&mut self.results), 0);
        requests.retain(|request| {
            let index = unmatched.iter().position(|(_, result)| result.is_valid_for(request));
            let Some((recorded_at_ms, result)) = index.map(|index| unmatched.swap_remove(index)) else { return true };
            (*recorded_at_ms, planned_bytes) = (now_ms, planned_bytes + result.byte_count);
            false
        });
        if planned_bytes > MAX_RESULT_BYTES / 2 {
            requests.clear();
        }
    }

    pub(crate) fn has_requests(&self) -> bool {
        !self.requests.is_empty()
    }

    /// Returns the next request, unless the results wait for a review to make room.
    pub(crate) fn take_request(&mut self) -> Option<PlanRequest> {
        if self.count_result_bytes() > MAX_RESULT_BYTES / 2 { None } else { self.requests.pop_front() }
    }

    pub(crate) fn record_result(&mut self, result: PlanResult, now_ms: u64) {
        self.requests.retain(|request| request.item.id != result.item.id);
        while !self.results.is_empty() && self.count_result_bytes() + result.byte_count > MAX_RESULT_BYTES {
            self.results.pop_front();
        }
        self.results.push_back((now_ms, result));
    }

    fn count_result_bytes(&self) -> usize {
        self.results.iter().map(|(_, result)| result.byte_count).sum()
    }
}

/// Returns a request for each view that needs stages in the cut that applies `operations` to `metadata`, smallest first.
/// `is_partitioned_view` tells whether a new view starts with several ranges.
pub(crate) fn list_ddl_requests(
    metadata: &Metadata,
    operations: &[CatalogOp],
    is_partitioned_view: &impl Fn(&ItemKind) -> bool,
) -> Vec<PlanRequest> {
    if !operations.iter().any(|operation| may_need_stages(operation, is_partitioned_view)) {
        return Vec::new();
    }
    let mut next = Catalog::clone(&metadata.catalog);
    if operations.iter().try_for_each(|operation| next.apply(operation, 0)).is_err() {
        return Vec::new();
    }
    let redefined = next.list_redefined_items(&metadata.catalog).map(|(_, item)| item.id);
    let unstaged = BTreeSet::from_iter(redefined.filter(|id| next.get_staged_view(*id).is_none()));
    let next = Arc::new(next);
    let build_request = |item: &Arc<Item>| {
        let hot_keys = match metadata.layouts.get(&item.id).map(get_newest) {
            None => is_partitioned_view(&item.kind).then(HotKeys::new)?,
            Some(newest) if unstaged.contains(&item.id) => {
                (is_partitioned_view(&item.kind) || newest.get_range_count() > 1).then(HotKeys::new)?
            }
            Some(newest) => newest.plan.as_ref().filter(|_| needs_one_output(item, newest))?.hot_keys.clone(),
        };
        Some(PlanRequest { catalog: next.clone(), item: item.clone(), hot_keys })
    };
    let mut requests = Vec::from_iter(next.list_items().filter_map(build_request));
    requests.sort_by_cached_key(|request| count_message_bytes(&request.item));
    requests
}

fn may_need_stages(operation: &CatalogOp, is_partitioned_view: &impl Fn(&ItemKind) -> bool) -> bool {
    match operation {
        CatalogOp::CreateItem { kind, .. } => is_partitioned_view(kind),
        CatalogOp::Restore { step: RestoreStep::AddItem(item), .. } => is_partitioned_view(&item.kind),
        CatalogOp::CreateWithId { operation, .. } => may_need_stages(operation, is_partitioned_view),
        CatalogOp::SetRetainHistory { .. } | CatalogOp::ReplaceDefinition { .. } => true,
        _ => false,
    }
}

/// Plans one small and one large view at a time, also across terms and after a caller has gone.
pub(crate) struct StagePlanner {
    pub plan_stages: PlanStages,
    locks: [Arc<Mutex<()>>; 2],
}

impl StagePlanner {
    pub(crate) fn new(plan_stages: PlanStages) -> Self {
        Self { plan_stages, locks: Default::default() }
    }

    pub(crate) async fn plan_view(&self, request: PlanRequest) -> PlanResult {
        let thread = self.acquire_thread(&request).await;
        self.plan_on_thread(request, thread).await
    }

    /// Waits until the thread for `request` is free. It is taken until every clone of the result is dropped.
    pub(crate) async fn acquire_thread(&self, request: &PlanRequest) -> Arc<OwnedMutexGuard<()>> {
        let lock = &self.locks[usize::from(count_message_bytes(&request.item) > MAX_SMALL_DEFINITION_BYTES)];
        Arc::new(lock.clone().lock_owned().await)
    }

    pub(crate) async fn plan_on_thread(&self, request: PlanRequest, guard: Arc<OwnedMutexGuard<()>>) -> PlanResult {
        let (fallback, plan_stages) = (request.clone(), self.plan_stages);
        let planning = tidemark_runtime::task::spawn_blocking(move || {
            let _guard = guard;
            request.compute_result(plan_stages)
        });
        planning.await.unwrap_or_else(|error| {
            tracing::error!(view = %fallback.item.name, %error, "cannot plan the stages of the view; it is not split");
            fallback.into_result(None)
        })
    }
}
