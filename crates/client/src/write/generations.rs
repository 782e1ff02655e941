//! Sends a transaction's writes to the generations that their tables have at its commit.

use std::collections::BTreeSet;

use tidemark_catalog::{Catalog, CatalogCondition, Table, TableGeneration};
use tidemark_protocol::write::{CommitError, CommitRequest, DELETE, DELETE_IF_EQUAL, PartitionWrites, SpillFile};
use tidemark_repr::{PartitionId, RowBatchBuilder, SqlError, SqlResult, compute_partition};
use tidemark_runtime::task::spawn_blocking;

/// Divides `writes`, which are upserts and deletes of `table`, among the partitions of `target`. Those of a key keep their order.
pub fn repartition_writes(writes: &PartitionWrites, table: &Table, target: TableGeneration) -> Vec<PartitionWrites> {
    let columns = table.get_hashed_columns();
    let key_positions =
        Vec::from_iter(columns.iter().filter_map(|column| table.key_columns.iter().position(|key| key == column)));
    let mut builders = vec![RowBatchBuilder::new(); target.partition_count as usize];
    for (row, kind) in &writes.changes {
        let positions = if matches!(kind, DELETE | DELETE_IF_EQUAL) { &key_positions } else { columns };
        let index =
            compute_partition(positions.iter().map(|position| row.get_datum(*position)), target.partition_count);
        builders[index as usize].push(row, kind);
    }
    let parts =
        target.list_partitions(writes.partition.collection).zip(builders).filter(|(_, changes)| !changes.is_empty());
    parts
        .map(|(partition, mut changes)| PartitionWrites { partition, changes: changes.finish(), ..writes.clone() })
        .collect()
}

fn is_outdated(catalog: &Catalog, partition: PartitionId) -> bool {
    !catalog.is_written_generation(partition.collection, partition.generation)
}

fn redirect_writes(mut request: CommitRequest, catalog: &Catalog) -> SqlResult<CommitRequest> {
    let redirect_part = |writes: PartitionWrites| {
        let item = catalog.get_item(writes.partition.collection).filter(|_| is_outdated(catalog, writes.partition));
        match item.and_then(|item| item.as_table()) {
            Some(table) => repartition_writes(&writes, table, table.get_generation()),
            None => vec![writes],
        }
    };
    let mut file = SpillFile::default();
    for spilled in std::mem::take(&mut request.spilled_writes) {
        for writes in redirect_part(spilled.read_writes()?) {
            request.spilled_writes.push(file.append_writes(writes)?);
        }
    }
    request.writes = std::mem::take(&mut request.writes).into_iter().flat_map(redirect_part).collect();
    Ok(request)
}

/// Returns `request` for the generations of `catalog`, with the conditions that those still accept writes at its commit.
/// No log can validate a read from before the move of its table, so that is a conflict.
pub(super) async fn bind_generations(
    mut request: CommitRequest,
    catalog: &Catalog,
) -> Result<CommitRequest, CommitError> {
    let is_stale = |partition: PartitionId| {
        is_outdated(catalog, partition)
            || request.read_timestamp + 1 < catalog.get_last_move_timestamp(partition.collection)
    };
    if request.reads.iter().any(|reads| is_stale(reads.partition)) {
        return Err(CommitError::Conflict);
    }
    if request.list_change_counts().any(|(partition, _)| is_outdated(catalog, partition)) {
        let catalog = catalog.clone();
        let result = spawn_blocking(move || redirect_writes(request, &catalog)).await;
        request =
            result.unwrap_or_else(|error| Err(SqlError::internal(error.to_string()))).map_err(CommitError::Refused)?;
    }
    let written = request.list_change_counts().map(|(partition, _)| partition);
    let partitions = written.chain(request.reads.iter().map(|reads| reads.partition));
    let generations = BTreeSet::from_iter(partitions.map(|partition| (partition.collection, partition.generation)));
    let conditions =
        generations.into_iter().map(|(table, generation)| CatalogCondition::TableGeneration { table, generation });
    request.dependencies.conditions.extend(conditions);
    Ok(request)
}

#[cfg(test)]
mod tests {
    use tidemark_catalog::{CatalogOp, ItemKind, QualifiedName, build_source_table};
    use tidemark_protocol::write::UPSERT;
    use tidemark_repr::{CollectionId, Column, Datum, Row, ScalarType};

    use super::*;

    #[test]
    fn all_changes_of_a_key_reach_one_partition() {
        let columns = ["value", "id"].map(|name| Column::new(name, ScalarType::Int8));
        let name = QualifiedName { schema: "public".into(), item: "scans".into() };
        let Ok(CatalogOp::CreateItem { kind, .. }) = build_source_table(&name, "owner", columns.into(), vec![1]) else {
            panic!()
        };
        let ItemKind::Table(table) = *kind else { panic!() };
        let (partition, target) =
            (PartitionId::new(CollectionId(1), 0), TableGeneration { partition_count: 8, ..table.get_generation() });
        for id in 0..20 {
            let entries = [(vec![7, id], UPSERT), (vec![id], DELETE), (vec![id, 7, 0, 0], DELETE_IF_EQUAL)];
            let changes = entries
                .into_iter()
                .map(|(values, kind)| (Row::pack(values.into_iter().map(Datum::Int)), kind))
                .collect();
            let writes = PartitionWrites { partition, key_columns: vec![1], changes, kept_columns: Vec::new() };
            assert_eq!(repartition_writes(&writes, &table, target).len(), 1, "key {id}");
        }
    }
}
