//! Measures the reads of `EXPLAIN ANALYZE`.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use tidemark_protocol::peek::Peek;
use tidemark_repr::{RowBatch, SqlResult};
use tokio::time::Instant;

use super::ClusterSource;
use crate::source::{ReadMeasurement, RebuildPeeks, StatementContext};

impl ClusterSource {
    /// Answers `peeks` with one concurrent call per collection, and adds each to the wait report.
    pub(super) async fn peek_and_measure(
        &self,
        context: &StatementContext<'_>,
        peeks: &[Peek],
        rebuild_peeks: RebuildPeeks<'_>,
    ) -> SqlResult<Vec<RowBatch>> {
        let mut groups = BTreeMap::<_, Vec<usize>>::new();
        (peeks.iter().enumerate())
            .for_each(|(index, peek)| groups.entry(peek.partition.collection).or_default().push(index));
        let mut calls = Vec::new();
        for (collection, indexes) in groups {
            calls.push(async move {
                let (start, peeks) = (Instant::now(), select_items(peeks, &indexes));
                let cached = self.state.cache.answer_peeks(context.timestamp, &peeks).await;
                let is_cached = cached.iter().all(Option::is_some);
                let rebuild_group = || Some(select_items(&rebuild_peeks()?, &indexes));
                let batches = self.fetch_missing_answers(context, peeks, cached, &rebuild_group).await?;
                context.wait_report.measurements.lock().push(ReadMeasurement {
                    collection,
                    duration: start.elapsed(),
                    row_count: batches.iter().map(RowBatch::len).sum(),
                    byte_count: batches.iter().map(RowBatch::get_byte_size).sum(),
                    is_cached,
                });
                SqlResult::Ok(indexes.into_iter().zip(batches))
            });
        }
        Ok(BTreeMap::from_iter(try_join_all(calls).await?.into_iter().flatten()).into_values().collect())
    }
}

fn select_items<T: Clone>(items: &[T], indexes: &[usize]) -> Vec<T> {
    indexes.iter().map(|index| items[*index].clone()).collect()
}
