//! The second dataflow of a lagging view. It is exact only at the times at which its steps end.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_client::{SourceUpdate, StreamAdvance};
use tidemark_dataplane::{SkipResult, SkipStore};
use tidemark_repr::work::{charge_rows, charge_sort};
use tidemark_repr::{Diff, RowBatchBuilder, SqlError, Timestamp, UpdateBatch, consolidate, planted};

use crate::hydration::append_batch;
use crate::pipeline::{Pipeline, PipelineError};
use crate::view::View;

/// Fewer changes of one source are consolidated only at the end of a step.
const MIN_CONSOLIDATED_ROW_COUNT: usize = 16_384;

/// The sum of the changes of one source. It is consolidated whenever it doubles, so two snapshots bound its size.
#[derive(Default)]
struct NetChanges {
    rows: RowBatchBuilder,
    errors: Vec<(SqlError, Diff)>,
    consolidated_row_count: usize,
}

impl NetChanges {
    fn push_batch(&mut self, batch: UpdateBatch) {
        self.rows.push_batch(&batch.rows);
        self.errors.extend(batch.errors);
        consolidate(&mut self.errors);
        if self.rows.len() > MIN_CONSOLIDATED_ROW_COUNT.max(2 * self.consolidated_row_count) {
            charge_sort(self.rows.len());
            let rows = self.rows.finish_consolidated();
            self.rows.push_batch(&rows);
            self.consolidated_row_count = rows.len();
        }
    }

    /// Returns the sum as one batch at `timestamp`. As in a table's changes, no key has two rows at any point of it.
    fn finish_batch(mut self, timestamp: Timestamp) -> UpdateBatch {
        charge_sort(self.rows.len());
        let rows = self.rows.finish_consolidated();
        self.rows.extend(rows.iter().filter(|(_, diff)| *diff < 0).chain(rows.iter().filter(|(_, diff)| *diff > 0)));
        UpdateBatch { timestamp, rows: self.rows.finish(), errors: self.errors }
    }
}

fn count_rows(advance: &StreamAdvance, row_counts: &mut BTreeMap<usize, Diff>) {
    for update in &advance.updates {
        charge_rows(update.batch.rows.len());
        let row_count = row_counts.entry(update.source).or_default();
        *row_count = update.batch.rows.iter().fold(*row_count, |count, (_, diff)| count.saturating_add(diff));
    }
}

pub(super) struct SkippingDataflow {
    pub pipeline: Pipeline,
    output: SkipStore,
    /// The end of the last step.
    pub timestamp: Timestamp,
    /// The number of rows of each source at that time.
    row_counts: BTreeMap<usize, Diff>,
}

impl SkippingDataflow {
    /// Computes `view` at `timestamp`, with one step of `previous` if that is cheaper, and otherwise from a snapshot.
    pub async fn compute_result(
        view: Arc<View>,
        mut previous: Option<Box<Self>>,
        timestamp: Timestamp,
    ) -> Result<(Box<Self>, SkipResult), PipelineError> {
        if let Some(dataflow) = &mut previous
            && !dataflow.step_over_backlog(timestamp).await?
        {
            previous = None;
        }
        let mut dataflow = match previous {
            Some(dataflow) => dataflow,
            None => Box::new(Self::load_snapshot(&view, timestamp).await?),
        };
        let result = dataflow.output.complete_step(timestamp, &view.worker.control.get_metadata().catalog);
        Ok((dataflow, result))
    }

    async fn load_snapshot(view: &View, timestamp: Timestamp) -> Result<Self, PipelineError> {
        let mut pipeline = Pipeline::open_for_transaction(view, timestamp)?;
        let mut advance = pipeline.receive_advance().await?;
        pipeline.split_advance(&mut advance, timestamp + 1);
        let output = SkipStore::new(view.get_partition_id(), view.list_key_columns(), timestamp);
        let mut row_counts = BTreeMap::new();
        count_rows(&advance, &mut row_counts);
        pipeline.load_snapshot(&mut advance, Some(output.get_store())).await?;
        Ok(Self { pipeline, output, timestamp, row_counts })
    }

    /// Returns whether its last result came from a step.
    pub fn has_stepped(&self) -> bool {
        self.output.get_store().get_as_of() < self.timestamp
    }

    /// Returns false, and is unusable, if a source has more net changes than rows. Otherwise the step costs at most about
    /// a recomputation, whichever source is the expensive one.
    async fn step_over_backlog(&mut self, timestamp: Timestamp) -> Result<bool, PipelineError> {
        assert!(timestamp > self.timestamp, "a step from {} ends at {timestamp}", self.timestamp);
        // The sources change at a replacement. Each change of a temporal filter needs a step of its own.
        let has_wakeup = self.pipeline.get_next_wakeup().is_some_and(|wakeup| wakeup < timestamp);
        if self.pipeline.has_earlier_definition() || has_wakeup {
            return Ok(false);
        }
        let mut sources = BTreeMap::<usize, NetChanges>::new();
        while self.timestamp < timestamp {
            let mut advance = self.pipeline.receive_advance().await?;
            self.pipeline.split_advance(&mut advance, timestamp + 1);
            self.timestamp = advance.upper - 1;
            let lost_count = usize::from(planted::is_active("skip-loses-change"));
            for SourceUpdate { source, batch } in advance.updates.into_iter().skip(lost_count) {
                sources.entry(source).or_default().push_batch(batch);
            }
        }
        let updates = sources
            .into_iter()
            .map(|(source, changes)| SourceUpdate { source, batch: changes.finish_batch(timestamp) });
        let advance = StreamAdvance { updates: updates.collect(), upper: timestamp + 1 };
        count_rows(&advance, &mut self.row_counts);
        if advance.updates.iter().any(|update| update.batch.rows.len() as Diff > self.row_counts[&update.source]) {
            return Ok(false);
        }
        self.pipeline.apply_advance(advance, |batch| append_batch(self.output.get_store(), batch))?;
        Ok(true)
    }
}
