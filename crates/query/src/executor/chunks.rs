//! Executes a [`StreamPlan`] a chunk at a time, so that its memory does not depend on the size of its scan.

use std::sync::Arc;

use tidemark_catalog::Catalog;
use tidemark_client::concatenate_batches;
use tidemark_expr::{ColumnOrder, ContextValue, Mfp, ScalarExpr};
use tidemark_protocol::peek::{PeekPlan, Reduction};
use tidemark_repr::memory::MemoryReservation;
use tidemark_repr::{Datum, Key, Row, RowBatch, RowRef, SqlError, SqlResult, SqlState, Timestamp};

use super::deferred_mfp::{apply_mfp, split_mfp};
use super::execution::{ContextCache, Execution, unpack_parameters};
use super::finishing::RowWindow;
use super::linearity::StreamPlan;
use super::rounds::complete_execution;
use crate::cluster::ClusterScan;
use crate::prepared::is_data_error;
use crate::{ClusterSource, StatementContext, Transaction, WaitReport};

/// The first page is this fraction of the largest, so that a cursor that is never fetched costs little.
const FIRST_PAGE_DIVISOR: usize = 64;
/// Chunks shrink while an execution needs more than this multiple of their target size, as one with a large fan-out does.
const MAX_EXPANSION_FACTOR: usize = 16;

/// What an execution for one chunk has besides its slots.
pub(super) struct ChunkState {
    /// Whether each slot has its rows already.
    pub(super) is_filled: Vec<bool>,
    /// What the earlier chunks have left of `OFFSET` and `LIMIT`.
    pub(super) window: RowWindow,
}

/// Removes and returns the first rows of `input` that reach `chunk_bytes`, and those that tie with the last in `order`.
fn split_chunk(input: &mut RowBatch, chunk_bytes: usize, order: &[ColumnOrder]) -> RowBatch {
    let mut parts = vec![input.split_prefix(chunk_bytes)];
    let pack_key = |(row, _): (&RowRef, _)| Key::pack(order.iter().map(|item| row.get_datum(item.column)));
    if !order.is_empty() {
        let last_key = parts[0].iter().last().map(pack_key);
        let tie_count = input.iter().take_while(|entry| Some(pack_key(*entry)) == last_key).count();
        parts.extend((0..tie_count).map(|_| input.split_prefix(1)));
    }
    concatenate_batches(parts.into_iter())
}

/// The rows of one query, computed as they are asked for. It borrows nothing from its statement or its transaction.
pub struct QueryStream {
    plan: Arc<StreamPlan>,
    source: ClusterSource,
    catalog: Arc<Catalog>,
    timestamp: Timestamp,
    scan: ClusterScan,
    /// What the frontend evaluates instead of the workers.
    deferred_mfp: Option<Mfp>,
    /// The columns of the rows of `scan` by which they are sorted.
    order: Vec<ColumnOrder>,
    /// Has no writes, and shares the read set of the statement's transaction.
    reader: Transaction,
    /// Has the parameters, and after the first chunk the constant slots.
    template: Execution,
    /// The size of the constant slots, once they are filled.
    constant_bytes: Option<usize>,
    window: RowWindow,
    /// The rows of the scan that no chunk has had.
    input: RowBatch,
    chunk_bytes: usize,
    max_page_bytes: usize,
    memory: MemoryReservation,
}

impl QueryStream {
    /// Records the scan in `reader` at once, and the other fetches when a chunk sends them.
    pub(crate) fn new(
        plan: &Arc<StreamPlan>,
        context: &StatementContext<'_>,
        (source, catalog): (&ClusterSource, &Arc<Catalog>),
        max_page_bytes: usize,
        reader: Transaction,
    ) -> SqlResult<Self> {
        let template =
            Execution::new(&plan.program, context.parameters.iter().copied(), context, &mut ContextCache::default())?;
        let (parameters, finishing) = (unpack_parameters(&template.parameters), &plan.program.finishing);
        let window = RowWindow::evaluate(&finishing.limit, &finishing.offset, &parameters)?;
        let (scan, mut peeks, mut order) = (plan.get_scan(), Vec::new(), plan.order.clone());
        scan.build_peeks(&parameters, &[], context.memory_limit_bytes, &mut peeks)?;
        if reader.begin_reads() {
            reader.record_fetch(scan, &parameters, &[], &peeks, context.timestamp);
        }
        let mut deferred_mfp = None;
        // All peeks of a fetch have the same plan.
        if let Some(mut mfp) = peeks.first().and_then(|peek| Some(peek.plan.as_ref()?.mfp.clone())) {
            if window.has_limit() && mfp.list_scalars().any(ScalarExpr::can_fail) {
                order.iter_mut().for_each(|item| item.column = mfp.projection[item.column]);
                let (pushed, deferred) = split_mfp(&mfp);
                (mfp, deferred_mfp) = (pushed, Some(deferred));
            }
            let plan = Arc::new(PeekPlan { mfp, reduction: Reduction::None });
            peeks.iter_mut().for_each(|peek| peek.plan = Some(plan.clone()));
        }
        drop(parameters);
        Ok(Self {
            plan: plan.clone(),
            source: source.clone(),
            catalog: catalog.clone(),
            timestamp: context.timestamp,
            scan: ClusterScan::new(source, catalog, context.timestamp, peeks, order.clone()),
            deferred_mfp,
            order,
            reader,
            template,
            constant_bytes: None,
            window,
            input: RowBatch::default(),
            chunk_bytes: max_page_bytes.div_ceil(FIRST_PAGE_DIVISOR),
            max_page_bytes,
            memory: MemoryReservation::default(),
        })
    }

    /// Returns at least one further row, or `None` at the end. It is not cancel safe, and must not be called after an error.
    ///
    /// While the scan waits, `wait_report` has the cause.
    pub async fn produce_rows(&mut self, wait_report: &WaitReport) -> SqlResult<Option<Vec<Row>>> {
        while !self.window.is_exhausted() {
            self.fill_input(wait_report).await?;
            if self.input.is_empty() {
                break;
            }
            let mut later_input = self.input.clone();
            let chunk = split_chunk(&mut later_input, self.chunk_bytes, &self.order);
            let (row_count, half_bytes) = (chunk.len(), self.chunk_bytes.min(chunk.get_byte_size()).div_ceil(2));
            let can_shrink = || split_chunk(&mut self.input.clone(), 1, &self.order).len() < row_count;
            // The limit may end the result before the failing row.
            let may_avoid = |error: &SqlError| {
                error.state == SqlState::OUT_OF_MEMORY || (self.window.has_limit() && is_data_error(error))
            };
            let execution = match self.execute_chunk(chunk, wait_report).await {
                Err(error) if may_avoid(&error) && can_shrink() => {
                    self.chunk_bytes = half_bytes;
                    continue;
                }
                result => result?,
            };
            self.input = later_input;
            self.window.skip_rows(&execution.slots[self.plan.program.output]);
            // Each execution hashes the constant inputs of its joins again, which a chunk of their size amortizes.
            let target_bytes = self.keep_constant_slots(&execution).max(self.max_page_bytes);
            self.chunk_bytes = match execution.get_used_bytes() / MAX_EXPANSION_FACTOR > target_bytes {
                true => half_bytes,
                false => target_bytes.min(4 * self.chunk_bytes),
            };
            if !execution.result.is_empty() {
                self.memory.resize(self.constant_bytes.unwrap_or(0) + self.input.get_byte_size())?;
                return Ok(Some(execution.result));
            }
        }
        Ok(None)
    }

    /// Reads one chunk if no input is left. The input stays empty only at the end of the scan.
    async fn fill_input(&mut self, wait_report: &WaitReport) -> SqlResult<()> {
        let (mut pages, mut input_bytes) = (Vec::new(), 0);
        if !self.input.is_empty() {
            return Ok(());
        }
        while 2 * input_bytes < self.chunk_bytes
            && let Some(page) = self.scan.receive_rows(self.chunk_bytes.min(self.max_page_bytes), wait_report).await?
        {
            input_bytes += page.get_byte_size();
            self.memory.resize(self.constant_bytes.unwrap_or(0) + input_bytes)?;
            pages.push(page);
        }
        self.input = concatenate_batches(pages.into_iter());
        Ok(())
    }

    async fn execute_chunk(&self, mut chunk: RowBatch, wait_report: &WaitReport) -> SqlResult<Execution> {
        if let Some(mfp) = &self.deferred_mfp {
            chunk = apply_mfp(mfp.clone(), chunk, self.template.limit_bytes).await?;
        }
        let (slot, has_constants) = (self.plan.get_scan().output, self.constant_bytes.is_some());
        let mut is_filled: Vec<_> =
            self.plan.is_constant.iter().map(|is_constant| *is_constant && has_constants).collect();
        is_filled[slot] = true;
        let mut execution = self.template.copy_for_chunk(ChunkState { is_filled, window: self.window });
        execution.charge_bytes(self.constant_bytes.unwrap_or(0) + chunk.get_byte_size())?;
        execution.slots[slot] = chunk;
        // The template has the statement's values. Only the recomputation of a lagging view reads further ones.
        let values = |value: &ContextValue| match value {
            ContextValue::MzNow => Ok(Row::pack([Datum::Int(self.timestamp as i64)])),
            _ => Err(SqlError::internal(format!("a view reads {value:?}"))),
        };
        let context = StatementContext {
            catalog: &self.catalog,
            timestamp: self.timestamp,
            parameters: &[],
            values: &values,
            system_rows: &[],
            memory_limit_bytes: execution.limit_bytes,
            wait_report,
        };
        complete_execution(&self.plan.program, execution, &self.reader, &context, &self.source).await
    }

    /// Keeps the constant slots of the first `execution` for the later ones, and returns their size.
    fn keep_constant_slots(&mut self, execution: &Execution) -> usize {
        *self.constant_bytes.get_or_insert_with(|| {
            let slots = (0..execution.slots.len()).filter(|slot| self.plan.is_constant[*slot]);
            slots.clone().for_each(|slot| self.template.slots[slot] = execution.slots[slot].clone());
            slots.map(|slot| execution.slots[slot].get_byte_size()).sum()
        })
    }
}
