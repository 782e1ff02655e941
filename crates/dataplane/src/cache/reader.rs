//! Answers peeks from copies, within limits that keep each short enough for a session thread.

use std::sync::Arc;

use parking_lot::Mutex;
use smallvec::SmallVec;
use tidemark_expr::ScalarExpr;
use tidemark_protocol::peek::{Peek, PeekPlan, Reduction};
use tidemark_repr::work::{INLINE_QUOTA, try_within_quota};
use tidemark_repr::{RowBatch, RowBatchBuilder, Timestamp, prefetch_whole_value};
use tidemark_store::{CopyIndex, CopyMiss, KeyLookup, KeyRange, PartitionCopy, RangeCursor, Selection};
use tokio::sync::Notify;

use crate::peek::{PlanEvaluator, apply_plan};

/// A peek with more keys, or a higher limit, goes to a worker.
const MAX_ROW_COUNT: usize = 128;
/// The same for the stored rows of a range or a list. A top-k rejects most rows at a glance, and may read more.
const MAX_STORED_ROW_COUNT: usize = 1024;
const MAX_TOP_K_ROW_COUNT: usize = 8192;
/// A step of a range counts as at least this many rows, because its keys may have none at the timestamp.
const MIN_STEP_ROW_COUNT: usize = 16;
/// The expected size of the rows of a lookup.
const TYPICAL_LOOKUP_BYTES: usize = 128;

/// The copy of one partition.
pub(super) struct Entry {
    pub store: Arc<PartitionCopy>,
    /// Notified when the writer has advanced the upper of `store`.
    pub has_advanced: Arc<Notify>,
    /// An index that a read of the collection has lacked since the controller's last round.
    pub missing_index: Arc<Mutex<Option<CopyIndex>>>,
}

/// Returns whether a copy answers peeks with the shape of `peek`.
#[inline]
pub(super) fn is_cacheable(peek: &Peek) -> bool {
    match (&peek.selection, peek.plan.as_deref()) {
        (Selection::Keys { keys, .. }, _) => keys.len() <= MAX_ROW_COUNT,
        (Selection::Range(_), Some(PeekPlan { reduction: Reduction::Limit(..=MAX_ROW_COUNT), .. })) => true,
        (selection, Some(PeekPlan { reduction: Reduction::TopK { limit: ..=MAX_ROW_COUNT, .. }, mfp })) => {
            let is_trivial = |scalar: &ScalarExpr| matches!(scalar, ScalarExpr::Column(_) | ScalarExpr::Literal(..));
            peek.is_ordered() || (*selection == Selection::All && mfp.list_scalars().all(is_trivial))
        }
        _ => false,
    }
}

/// Answers `peeks` at `timestamp`, each from the element of `entries` with its index.
pub(super) fn answer_peeks(timestamp: Timestamp, peeks: &[Peek], entries: &[Option<&Entry>]) -> Vec<Option<RowBatch>> {
    if let ([peek], [entry]) = (peeks, entries) {
        return vec![entry.and_then(|entry| entry.answer_peek(timestamp, peek))];
    }
    entries.iter().flatten().for_each(|entry| prefetch_whole_value(&*entry.store));
    let mut lookups = SmallVec::<[_; 32]>::new();
    for (peek, entry) in peeks.iter().zip(entries) {
        lookups.push(entry.and_then(|entry| entry.start_lookup(timestamp, peek, false).ok()));
    }
    lookups.iter().flatten().for_each(KeyLookup::prefetch_rows);
    // The stored rows of all lookups share one allocation.
    let mut rows = RowBatchBuilder::with_capacity(peeks.len() * TYPICAL_LOOKUP_BYTES);
    let mut outcomes = SmallVec::<[_; 32]>::new();
    for lookup in lookups.drain(..) {
        let (row_count, byte_size) = (rows.len(), rows.get_byte_size());
        let is_hit = lookup.is_some_and(|lookup| lookup.read_rows(MAX_STORED_ROW_COUNT, &mut rows).is_ok());
        outcomes.push((is_hit, rows.len() - row_count, rows.get_byte_size() - byte_size));
    }
    let (_, mut bytes) = rows.finish().into_parts();
    let finish_peek = |((peek, entry), &(is_hit, row_count, byte_size)): ((&Peek, &Option<&Entry>), &(_, _, _))| {
        let stored_rows = RowBatch::from_parts((row_count, bytes.split_to(byte_size)));
        if is_hit { apply_plan(stored_rows, peek) } else { entry.as_ref()?.answer_peek(timestamp, peek) }
    };
    peeks.iter().zip(entries).zip(&outcomes).map(finish_peek).collect()
}

impl Entry {
    #[inline]
    fn start_lookup<'a>(
        &'a self,
        timestamp: Timestamp,
        peek: &'a Peek,
        may_wait: bool,
    ) -> Result<KeyLookup<'a>, CopyMiss> {
        match &peek.selection {
            Selection::Keys { columns, keys } if keys.len() <= MAX_ROW_COUNT => {
                self.store.start_lookup(timestamp, (columns, keys), may_wait)
            }
            _ => Err(CopyMiss::Unavailable),
        }
    }

    pub fn answer_peek(&self, timestamp: Timestamp, peek: &Peek) -> Option<RowBatch> {
        let result = self.evaluate_peek(timestamp, peek);
        if matches!(result, Err(CopyMiss::Unindexed))
            && let Some(mut missing_index) = self.missing_index.try_lock()
        {
            let is_ordered = matches!(peek.selection, Selection::Range(_));
            *missing_index = Some(CopyIndex { columns: peek.selection.get_columns().into(), is_ordered });
        }
        result.ok()
    }

    fn evaluate_peek(&self, timestamp: Timestamp, peek: &Peek) -> Result<RowBatch, CopyMiss> {
        let mut rows = RowBatchBuilder::with_capacity(TYPICAL_LOOKUP_BYTES);
        match (&peek.selection, peek.plan.as_deref()) {
            _ if !is_cacheable(peek) => return Err(CopyMiss::Unavailable),
            (Selection::Range(range), Some(plan)) => return self.evaluate_range(timestamp, peek, range, plan),
            (Selection::All, Some(plan)) => {
                self.store.read_all(timestamp, MAX_TOP_K_ROW_COUNT, &mut rows)?;
                let mut evaluator = PlanEvaluator::new(Some(plan.clone()), peek.max_bytes);
                let result = evaluator.push_rows(&rows.finish()).and_then(|()| evaluator.finish());
                return result.map_err(|_| CopyMiss::Unavailable);
            }
            _ => self.start_lookup(timestamp, peek, true)?.read_rows(MAX_STORED_ROW_COUNT, &mut rows)?,
        }
        apply_plan(rows.finish(), peek).ok_or(CopyMiss::Unavailable)
    }

    /// Applies `plan` to the first rows of `range`, until it has enough.
    fn evaluate_range(
        &self,
        timestamp: Timestamp,
        peek: &Peek,
        range: &KeyRange,
        plan: &PeekPlan,
    ) -> Result<RowBatch, CopyMiss> {
        let evaluate_plan = || {
            let mut evaluator =
                PlanEvaluator::new(Some(plan.clone()), peek.max_bytes).with_ordered_input(peek.is_ordered());
            let (mut cursor, mut rows, mut row_count) = (RangeCursor::new(range), RowBatchBuilder::new(), 0);
            while let key_limit @ 1.. = evaluator.get_remaining_count().unwrap_or(usize::MAX)
                && !cursor.is_exhausted()
            {
                self.store.read_range(timestamp, &mut cursor, key_limit.max(MIN_STEP_ROW_COUNT), &mut rows)?;
                row_count += rows.len().max(MIN_STEP_ROW_COUNT);
                if row_count > MAX_STORED_ROW_COUNT || evaluator.push_rows(&rows.finish()).is_err() {
                    return Err(CopyMiss::Unavailable);
                }
            }
            evaluator.finish().map_err(|_| CopyMiss::Unavailable)
        };
        try_within_quota(INLINE_QUOTA, evaluate_plan).unwrap_or(Err(CopyMiss::Unavailable))
    }
}
