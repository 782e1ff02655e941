//! Evaluation of a lagging view's definition for a few keys, within budgets that all readers share.
//!
//! The result is what the view will answer once it has caught up: the rows of the keys, provided that the
//! [`ErrorCheck`] shows that no row of the view fails.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use parking_lot::Mutex;
use tidemark_catalog::{Catalog, Item};
use tidemark_expr::ScalarExpr;
use tidemark_repr::{CollectionId, Row, RowBatch, RowBatchBuilder, SqlResult, SqlState, Timestamp, planted};
use tidemark_store::Columns;
use tidemark_timeline::Backoff;
use tokio::sync::{OnceCell, Semaphore};
use tokio::time::Instant;

use super::error_check::ErrorCheck;
use crate::executor::{LoweringMode, Program};
use crate::prepared::is_data_error;
use crate::view_definition::{apply_peek_plan, evaluate_definition, find_definition, plan_definition};
use crate::{KeyedPeek, ReadSource, StatementContext, Transaction, WaitReport};

/// A lookup of more keys waits for the view.
const MAX_KEY_COUNT: usize = 128;
/// The row budget of one task: the size of everything that it fetches and computes.
const MEMORY_LIMIT_BYTES: usize = 16 << 20;
/// The time budget of one task.
const TIMEOUT: Duration = Duration::from_millis(250);
/// How long a task that exceeded a budget or met a fault is not run again. The delay doubles with each further
/// failure, so a task that never fits its budget uses less than 1% of a core.
const FAILURE_BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(32));
const MAX_CONCURRENT_KEY_COUNT: usize = 64;
/// Evaluations of whole views are costly, and many views are delayed at once when the cluster is short of CPU.
const MAX_CONCURRENT_VIEW_COUNT: usize = 2;
const MAX_CACHED_TIMESTAMP_COUNT: usize = 4;
/// Bounds each cache. A full one is cleared.
const MAX_CACHE_ENTRY_COUNT: usize = 4096;
/// A larger result is shared only by the readers that wait for it.
const MAX_CACHED_RESULT_BYTES: usize = 4096;

/// Work that the readers of one timestamp share.
#[derive(Clone, PartialEq, Eq, Hash)]
enum Task {
    /// The rows of a view in which the columns have the values.
    Key(CollectionId, Columns, Row),
    /// The error check of a view. Its result has no rows.
    ErrorCheck(CollectionId),
}

/// Why a recomputation has no answer.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Failure {
    /// A row fails at its timestamp, or an input is compacted. That says nothing about other timestamps.
    Final,
    /// A task is suspended, and may succeed later.
    Suspended,
}

type SharedResult = Arc<OnceCell<Result<RowBatch, Failure>>>;
/// A view and the looked-up columns.
type PlanKey = (CollectionId, Columns);

struct CachedPlan {
    /// The result of [`list_plan_inputs`]. A version would not do: a transaction's own DDL shares it with a later catalog.
    inputs: Vec<Arc<Item>>,
    /// `None` if some input cannot be read by key.
    plan: Option<Arc<LookupPlan>>,
}

/// How lookups of some columns of a view are recomputed.
pub(super) struct LookupPlan {
    /// Computes the rows whose columns equal the parameters.
    program: Arc<Program>,
    error_check: ErrorCheck,
    key_permits: Arc<Semaphore>,
}

struct Suspension {
    ends_at: Instant,
    backoff: Backoff,
}

impl Suspension {
    fn is_active(&self) -> bool {
        Instant::now() < self.ends_at
    }
}

pub(super) struct Recomputer {
    plans: Mutex<HashMap<PlanKey, CachedPlan>>,
    results: Mutex<BTreeMap<Timestamp, HashMap<Task, SharedResult>>>,
    suspensions: Mutex<HashMap<Task, Suspension>>,
    /// By the number of views that a view depends on. A key holds its permit while it waits for keys of its inputs, which
    /// depend on fewer, so no wait forms a cycle.
    key_permits: Mutex<HashMap<usize, Arc<Semaphore>>>,
    view_permits: Semaphore,
}

fn insert_bounded<K: std::hash::Hash + Eq, V>(cache: &mut HashMap<K, V>, key: K, value: V) {
    if cache.len() >= MAX_CACHE_ENTRY_COUNT {
        cache.clear();
    }
    cache.insert(key, value);
}

/// Lists `view`, the collections that it reads and their indexes, which determine its plans.
fn list_plan_inputs(catalog: &Catalog, view: &Arc<Item>) -> Vec<Arc<Item>> {
    let collections =
        find_definition(catalog, view.id).into_iter().flat_map(|definition| definition.list_collections());
    let list_items = |id| catalog.get_item(id).into_iter().chain(catalog.list_indexes(id).map(|(index, _)| index));
    collections.flat_map(list_items).chain([view]).cloned().collect()
}

/// Plans lookups of `columns` in `view`, if every input is read by an index.
fn plan_lookup(
    catalog: &Catalog,
    view: CollectionId,
    columns: &[usize],
    key_permits: Arc<Semaphore>,
) -> Option<Arc<LookupPlan>> {
    let definition = find_definition(catalog, view)?;
    let compare = |(index, column): (usize, &usize)| {
        ScalarExpr::new_equality(ScalarExpr::Column(*column), ScalarExpr::Parameter(index))
    };
    let predicates = columns.iter().enumerate().map(compare).collect();
    let program = plan_definition(definition, predicates, catalog, LoweringMode::Deterministic).ok()?;
    // A probe for errors has no columns and no keys, so it never runs the program.
    let is_keyed = columns.is_empty() || program.list_fetches().all(|(_, fetch)| fetch.access.is_keyed());
    is_keyed.then(|| Arc::new(LookupPlan { program, error_check: ErrorCheck::new(definition, catalog), key_permits }))
}

impl Recomputer {
    pub(super) fn new() -> Self {
        Self {
            plans: Mutex::default(),
            results: Mutex::default(),
            suspensions: Mutex::default(),
            key_permits: Mutex::default(),
            view_permits: Semaphore::new(MAX_CONCURRENT_VIEW_COUNT),
        }
    }

    /// Returns the plan that evaluates the keys of `peek`, if there is one.
    pub(super) fn find_plan(&self, context: &StatementContext<'_>, peek: &KeyedPeek) -> Option<Arc<LookupPlan>> {
        let (columns, keys) = peek.lookup.as_ref()?;
        let view = context.catalog.get_item(peek.peek.partition.collection)?;
        // The program compares with `=`, which finds no NULL key.
        let has_null = keys.iter().any(|key| key.iter().any(|datum| datum.is_null()));
        if context.timestamp < view.created_at.max(view.revision.changed_at) || keys.len() > MAX_KEY_COUNT || has_null {
            return None;
        }
        let (key, inputs) = ((view.id, columns.clone()), list_plan_inputs(context.catalog, view));
        let is_current =
            |cached: &&CachedPlan| cached.inputs.iter().map(Arc::as_ptr).eq(inputs.iter().map(Arc::as_ptr));
        if let Some(cached) = self.plans.lock().get(&key).filter(is_current) {
            return cached.plan.clone();
        }
        let plan = plan_lookup(context.catalog, view.id, columns, self.get_key_permits(context.catalog, view.id));
        insert_bounded(&mut self.plans.lock(), key, CachedPlan { inputs, plan: plan.clone() });
        plan
    }

    fn get_key_permits(&self, catalog: &Catalog, view: CollectionId) -> Arc<Semaphore> {
        let dependencies = catalog.list_transitive_dependencies(view);
        let view_count = dependencies.iter().filter(|item| item.as_materialized_view().is_some()).count();
        let create_permits = || Arc::new(Semaphore::new(MAX_CONCURRENT_KEY_COUNT));
        self.key_permits.lock().entry(view_count).or_insert_with(create_permits).clone()
    }

    /// Returns whether a task that `peek` needs is suspended.
    pub(super) fn is_suspended(&self, peek: &KeyedPeek) -> bool {
        let view = peek.peek.partition.collection;
        let keys = peek.lookup.iter().flat_map(|(columns, keys)| keys.iter().map(move |key| (columns, key)));
        let tasks = keys.map(|(columns, key)| Task::Key(view, columns.clone(), key.clone()));
        tasks.chain([Task::ErrorCheck(view)]).any(|task| self.is_task_suspended(&task))
    }

    fn is_task_suspended(&self, task: &Task) -> bool {
        self.suspensions.lock().get(task).is_some_and(Suspension::is_active)
    }

    /// Answers `peek` with `plan`. It returns no error of the view, because the view itself decides which it has.
    pub(super) async fn answer_peek(
        &self,
        plan: &LookupPlan,
        peek: &KeyedPeek,
        context: &StatementContext<'_>,
        source: &impl ReadSource,
    ) -> Result<RowBatch, Failure> {
        let (columns, keys) = peek.lookup.as_ref().ok_or(Failure::Final)?;
        let (view, timestamp) = (peek.peek.partition.collection, context.timestamp);
        let wait_report = &WaitReport::default();
        let context = &StatementContext { memory_limit_bytes: MEMORY_LIMIT_BYTES, wait_report, ..*context };
        let evaluations = keys.iter().map(|key| {
            let task = Task::Key(view, columns.clone(), key.clone());
            self.run_shared_task(task, timestamp, self.evaluate_key(plan, key, context, source))
        });
        let check = self.check_errors(&plan.error_check, context, source);
        let check = self.run_shared_task(Task::ErrorCheck(view), timestamp, check);
        let (check_result, batches) = join(check, join_all(evaluations)).await;
        if !planted::is_active("skipped-error-check") {
            check_result?;
        }
        let mut rows = RowBatchBuilder::new();
        for batch in batches {
            rows.push_batch(&batch?);
        }
        apply_peek_plan(&peek.peek, rows.finish()).map_err(|_| Failure::Final)
    }

    /// Returns the result of `task` at `timestamp`. Only the first of its readers runs its `work`.
    async fn run_shared_task(
        &self,
        task: Task,
        timestamp: Timestamp,
        work: impl Future<Output = SqlResult<RowBatch>>,
    ) -> Result<RowBatch, Failure> {
        if self.is_task_suspended(&task) {
            return Err(Failure::Suspended);
        }
        let cell = self.find_shared_result(&task, timestamp);
        let evaluate = || async {
            let rows = match tokio::time::timeout(TIMEOUT, work).await {
                Ok(Ok(rows)) => Ok(rows),
                Ok(Err(error)) if is_data_error(&error) || error.state == SqlState::SNAPSHOT_TOO_OLD => {
                    Err(Failure::Final)
                }
                _ => Err(Failure::Suspended),
            };
            let failure = rows.as_ref().err().copied();
            self.record_outcome(&task, failure);
            let is_large = rows.as_ref().is_ok_and(|rows| rows.get_byte_size() > MAX_CACHED_RESULT_BYTES);
            if (is_large || failure == Some(Failure::Suspended))
                && let Some(results) = self.results.lock().get_mut(&timestamp)
            {
                results.remove(&task);
            }
            rows
        };
        cell.get_or_init(evaluate).await.clone()
    }

    fn record_outcome(&self, task: &Task, failure: Option<Failure>) {
        let outcome = if failure.is_none() { "answered" } else { "failed" };
        metrics::counter!("tidemark_view_recomputations_total", "outcome" => outcome).increment(1);
        let mut suspensions = self.suspensions.lock();
        match failure {
            None => {
                suspensions.remove(task);
                return;
            }
            Some(Failure::Final) => return,
            Some(Failure::Suspended) => {}
        }
        let mut backoff = match suspensions.get(task) {
            // The runs for several timestamps that fail together count once.
            Some(suspension) if suspension.is_active() => return,
            Some(suspension) => suspension.backoff,
            None => FAILURE_BACKOFF,
        };
        let ends_at = Instant::now() + backoff.record_failure();
        insert_bounded(&mut suspensions, task.clone(), Suspension { ends_at, backoff });
    }

    fn find_shared_result(&self, task: &Task, timestamp: Timestamp) -> SharedResult {
        let mut timestamps = self.results.lock();
        let results = timestamps.entry(timestamp).or_default();
        let cell = results.get(task).cloned().unwrap_or_else(|| {
            let cell = SharedResult::default();
            insert_bounded(results, task.clone(), cell.clone());
            cell
        });
        if timestamps.len() > MAX_CACHED_TIMESTAMP_COUNT {
            timestamps.pop_first();
        }
        cell
    }

    async fn evaluate_key(
        &self,
        plan: &LookupPlan,
        key: &Row,
        context: &StatementContext<'_>,
        source: &impl ReadSource,
    ) -> SqlResult<RowBatch> {
        let _permit = plan.key_permits.acquire().await;
        let context = StatementContext { parameters: &key.unpack(), ..*context };
        evaluate_definition(&plan.program, &Transaction::new(true), &context, source).await
    }

    async fn check_errors(
        &self,
        check: &ErrorCheck,
        context: &StatementContext<'_>,
        source: &impl ReadSource,
    ) -> SqlResult<RowBatch> {
        let _permit = match check {
            ErrorCheck::Evaluation(_) => Some(self.view_permits.acquire().await),
            ErrorCheck::InputViews(_) => None,
        };
        check.run_check(context, source).await.map(|()| RowBatch::default())
    }
}
