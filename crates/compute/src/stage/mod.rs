//! What one partition of a view computes, and which partitions it reads.

use std::sync::Arc;

use tidemark_catalog::{Catalog, PhysicalPlan, StagePlan, Table};
use tidemark_dataflow::Source;
use tidemark_expr::{HashTest, Mfp, RelationExpr};
use tidemark_protocol::stream::StreamSource;
use tidemark_repr::{Datum, HashRange, PartitionId, Row, SqlError, SqlResult, Stage};

use crate::view::View;

impl View {
    fn get_stage_plan(&self) -> Option<&StagePlan> {
        self.generation.as_ref()?.plan.as_ref()?.get_stage(self.get_partition_id().stage)
    }

    /// Returns the range of the partition within its stage, or `None` for a serving copy.
    pub fn get_range(&self) -> Option<HashRange> {
        Some(self.generation.as_ref()?.get_range(self.get_partition_id()))
    }

    /// Returns the optimized plan of the partition.
    pub fn build_plan(&self) -> SqlResult<RelationExpr> {
        if let Some((stage, range)) = self.get_stage_plan().zip(self.get_range()) {
            return Ok(stage.bind_range(range));
        }
        let definition = (self.item.as_materialized_view())
            .ok_or_else(|| SqlError::internal(format!("{} is not a materialized view", self.item.name)))?;
        Ok(tidemark_sql::optimizer::optimize_dataflow(definition.plan.clone(), &self.catalog))
    }

    /// Returns the primary key of the partition's store.
    pub fn list_key_columns(&self) -> Vec<usize> {
        match (self.get_partition_id().stage, self.get_stage_plan().map(|stage| &stage.relation)) {
            (Stage::Exchange(_), Some(RelationExpr::Reduce { group_key, .. })) => (0..group_key.len()).collect(),
            (Stage::Exchange(_), _) => Vec::new(),
            _ => self.item.get_key_columns().to_vec(),
        }
    }

    /// Lists the streams whose union is `source`, or returns `None` if `catalog` lacks its collection.
    pub fn list_streams(&self, source: &Source, catalog: &Catalog) -> Option<Vec<StreamSource>> {
        let mfp = (!source.mfp.is_identity()).then(|| Arc::new(source.mfp.clone()));
        if let Some((generation, stage)) = self.generation.as_ref().zip(PhysicalPlan::find_exchange(source.collection))
        {
            // A partition whose rows are all in other ranges can still have errors.
            let partitions = generation.list_stage(self.item.id, stage);
            return Some(partitions.map(|partition| StreamSource { partition, mfp: mfp.clone() }).collect());
        }
        // The rows of a collection can gain columns that the plan does not expect, so they are always transformed.
        let input = catalog.get_item(source.collection)?;
        if let Some(view) = input.as_materialized_view() {
            let added_columns = view.columns.len() - view.column_timestamps.len()..source.mfp.input_arity;
            let mfp = source.mfp.clone().with_padding(Row::pack(added_columns.map(|_| Datum::Null)));
            return Some(vec![StreamSource { partition: PartitionId::new(input.id, 0), mfp: Some(Arc::new(mfp)) }]);
        }
        let table = input.as_table()?;
        let build_stream = |index| {
            let mfp = restrict_to_partition(&source.mfp, table, index)?;
            Some(StreamSource { partition: PartitionId::new(input.id, index), mfp: Some(Arc::new(mfp)) })
        };
        Some((0..input.get_partition_count()).filter_map(build_stream).collect())
    }
}

/// Returns `mfp` without a test of the range that all rows pass in the partition of `table` at `index`, or `None` if no
/// row can pass.
fn restrict_to_partition(mfp: &Mfp, table: &Table, index: u32) -> Option<Mfp> {
    let mut restricted = mfp.clone();
    let Some((count, (_, leading_columns))) = table.partition_count.zip(table.partition_columns.split_last()) else {
        return Some(restricted);
    };
    let has_same_hash = leading_columns.iter().all(|column| table.columns[*column].scalar_type.is_integer());
    let aligned_test = mfp.list_hash_tests().find_map(|(position, columns, test)| match test {
        HashTest::InRange(range, _) if has_same_hash && columns == table.partition_columns => Some((position, range)),
        _ => None,
    });
    let Some((position, range)) = aligned_test else { return Some(restricted) };
    let stored_range = HashRange::cover_table_partition(index, count);
    if range.start <= stored_range.start && stored_range.end <= range.end {
        restricted.predicates.remove(position);
    }
    range.overlaps(stored_range).then_some(restricted)
}

#[cfg(test)]
mod tests;
