//! Evaluation of a materialized view's definition for a few keys, from its inputs.
//!
//! A view at a time equals its definition applied to its inputs at that time, so the result is what the
//! view will hold once it has caught up. It selects all columns of the view, so each top-k and window keeps
//! the same columns as in the dataflow and breaks ties in the same way.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidemark_dataplane::{PeekPlan, Reducer, Reduction};
use tidemark_expr::{ContextValue, Finishing, MfpEvaluator, ScalarExpr};
use tidemark_repr::{CollectionId, Datum, Row, RowBatch, RowBatchBuilder, SqlError, SqlResult, Timestamp};
use tidemark_sql::Catalog;
use tidemark_store::Columns;
use tokio::sync::{OnceCell, Semaphore};

use crate::executor::{LoweringMode, Program, execute_program, lower_query};
use crate::{KeyedPeek, ReadSource, StatementContext, Transaction, WaitReport, optimize};

/// The row budget of one key: the size of everything that it fetches and computes.
const MEMORY_LIMIT_BYTES: usize = 16 << 20;
/// The time budget of one key.
const TIMEOUT: Duration = Duration::from_millis(250);
/// How long a key that failed or exceeded a budget is not evaluated again.
const FAILURE_BACKOFF: Duration = Duration::from_secs(1);
const MAX_CONCURRENT_KEY_COUNT: usize = 64;
const MAX_CACHED_TIMESTAMP_COUNT: usize = 4;
/// Bounds each cache. A full one is cleared.
const MAX_CACHE_ENTRY_COUNT: usize = 4096;
/// A larger result is shared only by the readers that wait for it.
const MAX_CACHED_RESULT_BYTES: usize = 4096;

/// A view, the looked-up columns and their values.
type ViewKey = (CollectionId, Columns, Row);
type SharedResult = Arc<OnceCell<Option<RowBatch>>>;
/// A view, the looked-up columns and the catalog version, which determines the indexes.
type ProgramKey = (CollectionId, Columns, u64);

pub(super) struct Recomputer {
    /// `None` if some input cannot be read by key.
    programs: Mutex<HashMap<ProgramKey, Option<Arc<Program>>>>,
    results: Mutex<BTreeMap<Timestamp, HashMap<ViewKey, SharedResult>>>,
    failures: Mutex<HashMap<ViewKey, Instant>>,
    permits: Semaphore,
}

fn insert_bounded<K: std::hash::Hash + Eq, V>(cache: &mut HashMap<K, V>, key: K, value: V) {
    if cache.len() >= MAX_CACHE_ENTRY_COUNT {
        cache.clear();
    }
    cache.insert(key, value);
}

/// Plans the rows of `view` whose `columns` equal the parameters, if every input is read by an index.
fn plan_lookup(catalog: &Catalog, view: CollectionId, columns: &[usize]) -> Option<Arc<Program>> {
    let plan = catalog.get_item(view)?.as_materialized_view()?.plan.clone();
    let finishing = Finishing::new_identity(plan.get_arity());
    let compare = |(index, column): (usize, &usize)| {
        ScalarExpr::new_equality(ScalarExpr::Column(*column), ScalarExpr::Parameter(index))
    };
    let plan = optimize(plan.filter(columns.iter().enumerate().map(compare).collect()), catalog);
    let program = lower_query(plan, finishing, catalog, LoweringMode::Deterministic).ok()?;
    let is_keyed = program.list_fetches().all(|(_, fetch)| fetch.access.is_keyed());
    is_keyed.then(|| Arc::new(program))
}

impl Recomputer {
    pub(super) fn new() -> Self {
        Self {
            programs: Mutex::default(),
            results: Mutex::default(),
            failures: Mutex::default(),
            permits: Semaphore::new(MAX_CONCURRENT_KEY_COUNT),
        }
    }

    /// Returns the program that evaluates the keys of `peek`, if there is one.
    pub(super) fn find_program(&self, context: &StatementContext<'_>, peek: &KeyedPeek) -> Option<Arc<Program>> {
        let (columns, keys) = peek.lookup.as_ref()?;
        let view = context.catalog.get_item(peek.peek.partition.collection)?;
        // The program compares with `=`, which finds no NULL key.
        if context.timestamp < view.created_at || keys.iter().any(|key| key.iter().any(|datum| datum.is_null())) {
            return None;
        }
        let key = (view.id, columns.clone(), context.catalog.get_version());
        if let Some(program) = self.programs.lock().get(&key) {
            return program.clone();
        }
        let program = plan_lookup(context.catalog, view.id, columns);
        insert_bounded(&mut self.programs.lock(), key, program.clone());
        program
    }

    /// Answers `peek` with `program`. Returns `None` on any failure; the view itself then decides.
    pub(super) async fn answer_peek(
        &self,
        program: &Arc<Program>,
        peek: &KeyedPeek,
        context: &StatementContext<'_>,
        source: &impl ReadSource,
    ) -> Option<RowBatch> {
        let (columns, keys) = peek.lookup.as_ref()?;
        let evaluations = keys.iter().map(|key| {
            let key = (peek.peek.partition.collection, columns.clone(), key.clone());
            self.share_evaluation(program, key, context, source)
        });
        let mut rows = RowBatchBuilder::new();
        for batch in futures::future::join_all(evaluations).await {
            rows.push_batch(&batch?);
        }
        match &peek.peek.plan {
            Some(plan) => apply_plan(plan, &rows.finish()).ok(),
            None => Some(rows.finish()),
        }
    }

    /// Evaluates `key` once for all readers of the same timestamp.
    async fn share_evaluation(
        &self,
        program: &Arc<Program>,
        key: ViewKey,
        context: &StatementContext<'_>,
        source: &impl ReadSource,
    ) -> Option<RowBatch> {
        if self.failures.lock().get(&key).is_some_and(|failed_at| failed_at.elapsed() < FAILURE_BACKOFF) {
            return None;
        }
        let cell = self.find_shared_result(&key, context.timestamp);
        let evaluate = || async {
            let rows = tokio::time::timeout(TIMEOUT, self.evaluate_key(program, &key.2, context, source)).await;
            let rows = rows.ok().and_then(Result::ok);
            let outcome = if rows.is_some() { "answered" } else { "failed" };
            metrics::counter!("tidemark_view_recomputations_total", "outcome" => outcome).increment(1);
            if rows.is_none() {
                insert_bounded(&mut self.failures.lock(), key.clone(), Instant::now());
            }
            if rows.as_ref().is_some_and(|rows| rows.get_byte_size() > MAX_CACHED_RESULT_BYTES)
                && let Some(results) = self.results.lock().get_mut(&context.timestamp)
            {
                results.remove(&key);
            }
            rows
        };
        cell.get_or_init(evaluate).await.clone()
    }

    fn find_shared_result(&self, key: &ViewKey, timestamp: Timestamp) -> SharedResult {
        let mut timestamps = self.results.lock();
        let results = timestamps.entry(timestamp).or_default();
        let cell = results.get(key).cloned().unwrap_or_else(|| {
            let cell = SharedResult::default();
            insert_bounded(results, key.clone(), cell.clone());
            cell
        });
        if timestamps.len() > MAX_CACHED_TIMESTAMP_COUNT {
            timestamps.pop_first();
        }
        cell
    }

    async fn evaluate_key(
        &self,
        program: &Arc<Program>,
        key: &Row,
        context: &StatementContext<'_>,
        source: &impl ReadSource,
    ) -> SqlResult<RowBatch> {
        let _permit = self.permits.acquire().await;
        let timestamp = context.timestamp;
        let values = |value: &ContextValue| match value {
            ContextValue::MzNow => Ok(Row::pack([Datum::Int(timestamp as i64)])),
            _ => Err(SqlError::internal(format!("a materialized view reads {value:?}"))),
        };
        let context = StatementContext {
            parameters: &key.unpack(),
            values: &values,
            memory_limit_bytes: MEMORY_LIMIT_BYTES,
            wait_report: &WaitReport::default(),
            ..*context
        };
        let rows = execute_program(program, &Transaction::new(true), &context, source).await?;
        Ok(rows.iter().map(|row| (&**row, 1)).collect())
    }
}

/// Does what the view's worker would do with the selected `rows`, except that a limit is ignored.
fn apply_plan(plan: &PeekPlan, rows: &RowBatch) -> SqlResult<RowBatch> {
    let mut evaluator = MfpEvaluator::new(plan.mfp.clone());
    // The rows are not in the order of a range, so they cannot be cut off.
    let mut reducer = Reducer::new(match &plan.reduction {
        Reduction::Limit(_) => Reduction::None,
        other => other.clone(),
    });
    for (row, diff) in rows {
        if let Some(row) = evaluator.evaluate(row)? {
            reducer.push_row(row, diff)?;
        }
    }
    reducer.finish()
}
