//! A dataflow together with the stream of its inputs.

use std::sync::Arc;

use tidemark_dataflow::{Dataflow, Limits};
use tidemark_dataplane::{StreamAdvance, StreamError, StreamSource, StreamStart, UpdateStream};
use tidemark_repr::{PartitionId, SqlError, SqlResult, Timestamp, UpdateBatch};

use crate::view::View;

/// One advance covers at most this much time after the next change of a temporal filter. Such changes
/// need no input, so the stream's credit does not bound them.
const MAX_TEMPORAL_ADVANCE_MS: u64 = 250;

/// Why a [`Pipeline`] cannot continue.
#[derive(Debug, thiserror::Error)]
pub(crate) enum PipelineError {
    /// An input is compacted or dropped.
    #[error(transparent)]
    Input(#[from] StreamError),
    /// The dataflow was cancelled or exceeded a limit.
    #[error(transparent)]
    Evaluation(#[from] SqlError),
}

/// Computes a view's contents at `as_of`, and then its changes.
pub(crate) struct Pipeline {
    dataflow: Dataflow,
    stream: UpdateStream,
    /// For each source of the stream, which is one partition, the source of the dataflow.
    source_indexes: Vec<usize>,
    /// The time of the snapshot, until it has been stepped.
    pending_as_of: Option<Timestamp>,
    /// The later part of an advance that was split.
    remainder: Option<StreamAdvance>,
}

impl Pipeline {
    /// Plans `view` and opens its inputs. An error depends only on the view's definition.
    pub fn open(view: &View, as_of: Timestamp) -> SqlResult<Self> {
        let definition = (view.item.as_materialized_view())
            .ok_or_else(|| SqlError::internal(format!("{} is not a materialized view", view.item.name)))?;
        let plan = tidemark_query::optimize(definition.plan.clone(), &view.catalog);
        let dataflow = Dataflow::new(&plan)?.with_limits(Limits {
            memory_limit_bytes: view.worker.config.view_memory_limit_bytes,
            is_cancelled: view.is_cancelled.clone(),
        });
        let (mut sources, mut source_indexes) = (Vec::new(), Vec::new());
        for (source_index, source) in dataflow.get_sources().iter().enumerate() {
            // The catalog of the placement has every input, even one that is dropped by now.
            let input = (view.catalog.get_item(source.collection))
                .ok_or_else(|| SqlError::internal(format!("collection {} is unknown", source.collection)))?;
            // Only the rows of a table can have more columns than the plan expects.
            let is_unchanged = source.mfp.is_identity() && input.as_table().is_none();
            let mfp = (!is_unchanged).then(|| Arc::new(source.mfp.clone()));
            for index in 0..input.get_partition_count() {
                let partition = PartitionId { collection: source.collection, index };
                sources.push(StreamSource { partition, mfp: mfp.clone() });
                source_indexes.push(source_index);
            }
        }
        let stream = view.worker.streams.open(sources, StreamStart::Snapshot { as_of });
        Ok(Self { dataflow, stream, source_indexes, pending_as_of: Some(as_of), remainder: None })
    }

    /// Waits for the next complete timestamps of all inputs. Cancel safe.
    pub async fn receive_advance(&mut self) -> Result<StreamAdvance, StreamError> {
        let mut advance = match self.remainder.take() {
            Some(advance) => advance,
            None => self.stream.recv().await?,
        };
        let limit = self.dataflow.get_next_wakeup().map(|wakeup| wakeup.saturating_add(MAX_TEMPORAL_ADVANCE_MS));
        if let Some(limit) = limit.filter(|limit| *limit < advance.upper) {
            let update_count = advance.updates.partition_point(|update| update.batch.timestamp < limit);
            let updates = advance.updates.split_off(update_count);
            self.remainder = Some(StreamAdvance { updates, upper: std::mem::replace(&mut advance.upper, limit) });
        }
        Ok(advance)
    }

    /// Steps through `advance` and calls `emit` with each output, which completes its timestamp.
    /// The first output is the snapshot.
    pub fn apply_advance(&mut self, advance: StreamAdvance, mut emit: impl FnMut(UpdateBatch)) -> SqlResult<()> {
        let StreamAdvance { mut updates, upper } = advance;
        if let Some(as_of) = self.pending_as_of.take() {
            let chunk_count = updates.partition_point(|update| update.batch.timestamp <= as_of);
            // Later sources are the right inputs of joins. With those first, an outer join pads no
            // row that it would retract later. Each chunk is freed as soon as it is processed.
            for update in updates.drain(..chunk_count).rev() {
                self.dataflow.push(self.source_indexes[update.source], &update.batch)?;
            }
            emit(self.dataflow.step(as_of)?);
        }
        let updates = updates.iter().map(|update| (self.source_indexes[update.source], &update.batch));
        self.dataflow.advance_to(upper, updates, emit)
    }
}
