//! Measures the row counts and the distinct counts from which the optimizer orders joins.
//!
//! A measurement scans one partition twice on its worker: for the count, and then for a sample. It evaluates no expression
//! of the statement, and it skips collections with rows that the role may not read, so a plan reveals nothing of those.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use parking_lot::Mutex;
use tidemark_catalog::{CollectionStatistics, Item, Statistics};
use tidemark_expr::{AggregateExpr, AggregateKind, Function, Mfp, RelationExpr, ScalarExpr};
use tidemark_protocol::peek::{Peek, PeekPlan, Reduction};
use tidemark_repr::{CollectionId, HashRange, RowBatch};
use tidemark_store::Selection;
use tokio::time::Instant;

use super::ClusterSource;

/// The sample has about 400 repeats in a column of 20,000 values, and 8 in one of a million.
const SAMPLE_ROW_COUNT: u64 = 4096;
const MAX_SAMPLED_COLUMN_COUNT: usize = 48;
const MAX_SAMPLE_BYTES: usize = 16 << 20;
const MAX_CONCURRENT_MEASUREMENT_COUNT: usize = 8;
/// For all collections of one plan. A lagging or unavailable input counts as unknown.
const MEASUREMENT_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_CACHE_ENTRY_COUNT: usize = 4096;
/// A measurement is kept for as long as a feed of this rate needs to double the collection.
const ASSUMED_ROWS_PER_SECOND: u64 = 10_000;
const MAX_CACHE_SECONDS: u64 = 300;

/// Recent measurements, each with its expiry.
#[derive(Default)]
pub(super) struct StatisticsCache(Mutex<BTreeMap<CollectionId, (Instant, CollectionStatistics)>>);

impl StatisticsCache {
    fn find_entry(&self, id: CollectionId) -> Option<CollectionStatistics> {
        let entries = self.0.lock();
        entries.get(&id).filter(|(expiry, _)| Instant::now() < *expiry).map(|(_, statistics)| statistics.clone())
    }

    fn insert_entry(&self, id: CollectionId, statistics: &CollectionStatistics) {
        let (mut entries, now) = (self.0.lock(), Instant::now());
        entries.retain(|_, (expiry, _)| now < *expiry);
        if entries.len() < MAX_CACHE_ENTRY_COUNT {
            let seconds = (statistics.row_count / ASSUMED_ROWS_PER_SECOND).min(MAX_CACHE_SECONDS);
            entries.insert(id, (now + Duration::from_secs(seconds), statistics.clone()));
        }
    }
}

impl ClusterSource {
    /// Returns the statistics with which the role `user` optimizes `plan`. An empty collection has none, because it is
    /// usually about to be filled.
    pub async fn measure_inputs(&self, plan: &RelationExpr, user: &str) -> Statistics {
        let catalog = self.state.control.get_metadata().catalog.clone();
        let mut items = Vec::from_iter(plan.list_collections().into_iter().filter_map(|id| catalog.get_item(id)));
        items.retain(|item| catalog.list_hidden_tables(user, item.id).is_empty());
        let measurements = Vec::from_iter(items.into_iter().map(|item| self.load_statistics(item)));
        futures::stream::iter(measurements)
            .buffer_unordered(MAX_CONCURRENT_MEASUREMENT_COUNT)
            .take_until(tokio::time::sleep(MEASUREMENT_TIMEOUT))
            .filter_map(std::future::ready)
            .collect()
            .await
    }

    async fn load_statistics(&self, item: &Item) -> Option<(CollectionId, CollectionStatistics)> {
        if let Some(statistics) = self.state.statistics.find_entry(item.id) {
            return Some((item.id, statistics));
        }
        let statistics = self.measure_collection(item).await?;
        self.state.statistics.insert_entry(item.id, &statistics);
        Some((item.id, statistics))
    }

    async fn measure_collection(&self, item: &Item) -> Option<CollectionStatistics> {
        let (arity, partition_count) = (item.get_columns().len(), u64::from(item.get_partition_count()));
        let rows = Mfp::new(arity).with_padding(item.as_table().map(|table| table.padding.clone()).unwrap_or_default());
        let count = AggregateExpr {
            function: AggregateKind::Count.into(),
            arguments: Vec::new(),
            is_distinct: false,
            filter: None,
        };
        let reduction = Reduction::Aggregate { group_key: Vec::new(), aggregates: vec![count] };
        let counts = self.scan_first_partition(item, rows.clone().project([]), reduction).await?;
        let row_count = counts.iter().filter_map(|(row, _)| row.get_datum(0).as_int()).sum::<i64>() as u64;

        // The literal makes the hash independent of the one that chose the partition.
        let hash_count = (SAMPLE_ROW_COUNT * u64::from(HashRange::SIZE)).checked_div(row_count)?;
        let range = HashRange { start: 0, end: hash_count.clamp(1, HashRange::SIZE.into()) as u16 };
        let key =
            (0..arity).filter(|column| item.get_key_columns().is_empty() || item.get_key_columns().contains(column));
        let arguments = key.map(ScalarExpr::Column).chain([ScalarExpr::new_literal(1_i64)]).collect();
        let column_count = arity.min(MAX_SAMPLED_COLUMN_COUNT);
        let abbreviate_column =
            |column| ScalarExpr::new_call(Function::AbbreviatedKey, vec![ScalarExpr::Column(column)]);
        let sampling = rows
            .filter([ScalarExpr::new_call(Function::IsInRange(range, None), arguments)])
            .map((0..column_count).map(abbreviate_column))
            .project(arity..arity + column_count);
        let sample = self.scan_first_partition(item, sampling, Reduction::Limit(2 * SAMPLE_ROW_COUNT as usize)).await?;

        let mut frequencies = vec![tidemark_repr::hash::HashMap::<&[u8], u64>::default(); column_count];
        for (mut row, multiplicity) in &sample {
            for column_frequencies in &mut frequencies {
                let (value, rest) = row.split_at(1);
                *column_frequencies.entry(value.as_bytes()).or_default() += multiplicity.unsigned_abs();
                row = rest;
            }
        }
        let partition_columns = item.as_table().map_or(&[][..], |table| &table.partition_columns);
        let distinct_counts = frequencies.into_iter().enumerate().map(|(column, frequencies)| {
            let count = estimate_distinct_count(&Vec::from_iter(frequencies.into_values()), row_count);
            // Other partitions repeat the values of a column that has few.
            let is_disjoint = partition_columns == [column] || count > row_count / 10;
            if is_disjoint { count * partition_count } else { count }
        });
        Some(CollectionStatistics {
            row_count: row_count * partition_count,
            distinct_counts: distinct_counts.collect(),
        })
    }

    async fn scan_first_partition(&self, item: &Item, mfp: Mfp, reduction: Reduction) -> Option<RowBatch> {
        let peek = Peek {
            partition: item.get_partition(0),
            unchanged_since: None,
            selection: Selection::All,
            plan: Some(Arc::new(PeekPlan { mfp, reduction })),
            max_bytes: MAX_SAMPLE_BYTES,
        };
        self.peeks.peek_all(self.state.control.get_published().timestamp, vec![peek]).wait().await.ok()?.pop()
    }
}

/// Estimates the distinct values among `row_count` rows from their `frequencies` in a uniform sample. It is the estimator
/// of Haas and Stokes, which PostgreSQL also uses: only values that occur once indicate unseen ones.
fn estimate_distinct_count(frequencies: &[u64], row_count: u64) -> u64 {
    let sample_count = frequencies.iter().sum::<u64>() as f64;
    let single_count = frequencies.iter().filter(|frequency| **frequency == 1).count() as f64;
    let divisor = sample_count - single_count + single_count * sample_count / row_count as f64;
    ((sample_count * frequencies.len() as f64 / divisor).round() as u64).clamp(1, row_count)
}

#[cfg(test)]
mod tests {
    use super::estimate_distinct_count;

    #[test]
    fn only_single_occurrences_are_extrapolated() {
        assert_eq!(estimate_distinct_count(&[1; 100], 50_000), 50_000);
        assert_eq!(estimate_distinct_count(&[20; 5], 50_000), 5);
        assert_eq!(estimate_distinct_count(&[1, 1, 2], 4), 3);
        assert_eq!(estimate_distinct_count(&[], 4), 1);
    }
}
