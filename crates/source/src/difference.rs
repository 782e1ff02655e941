//! Reduces a snapshot to its difference from the stored rows, so that the logs need no memory for a second copy of unchanged rows.
//!
//! Rows are compared by a digest of their bytes. The digests of both sides are partitioned into buckets in a temporary file, and only
//! one bucket is in memory at a time.
//!
//! # Invariant
//!
//! The difference has the same effect on the stored rows as the snapshot, which clears each table and inserts all its rows. It first
//! deletes each stored row that the snapshot lacks, and then inserts each row that is not stored.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidemark_catalog::{Item, Table};
use tidemark_protocol::peek::Peek;
use tidemark_protocol::write::{CLEAR, DELETE, Extent, SpillFile, get_write_buffer_bytes};
use tidemark_repr::hash::HashMap;
use tidemark_repr::memory::MemoryReservation;
use tidemark_repr::work::charge_rows;
use tidemark_repr::{Datum, Diff, PartitionId, RowBatch, RowBatchBuilder, RowPacker, RowRef, SqlResult};
use tidemark_runtime::pool::yield_if_quota_used;
use tidemark_store::Selection;

use crate::Clients;
use crate::changes::Changes;

/// The average number of the snapshot's rows in one bucket.
const BUCKET_ROW_COUNT: usize = 100_000;
const PAGE_BYTES: usize = 1 << 20;
/// The last bytes of a hidden key, which number the copies of a row.
const COPY_NUMBER_BYTES: usize = size_of::<u32>();

type Digest = [u8; 16];

/// The complete new content of some tables.
pub struct TableSnapshots {
    /// Their definitions in the batch that has the snapshot.
    pub tables: Vec<Arc<Item>>,
    /// For each table, a `CLEAR` and then one `UPSERT` or `ADD_COPY` per row, with all columns.
    pub changes: Changes,
}

impl TableSnapshots {
    /// Returns changes with the same effect. The caller must be the only writer of the tables, and its writes must be published.
    pub async fn reduce_changes(mut self, clients: Arc<Clients>) -> SqlResult<Changes> {
        let catalog = clients.control.get_metadata().catalog.clone();
        let tables = catalog.get_sources().list_sources().flat_map(|source| &source.tables);
        // A table is empty until its first snapshot.
        let loaded_ids = BTreeSet::from_iter(tables.filter(|table| table.loaded_at.is_some()).map(|table| table.id));
        for item in self.tables.iter().filter(|item| loaded_ids.contains(&item.id)) {
            let rows = self.changes.take_table(item.id);
            let difference = compare_with_stored_rows(&clients, item, &rows).await.unwrap_or_else(|error| {
                tracing::warn!(table = %item.name, %error, "cannot compare a snapshot with the stored rows, so it replaces all");
                None
            });
            self.changes.append_changes(difference.unwrap_or(rows))?;
        }
        Ok(self.changes)
    }
}

async fn compare_with_stored_rows(clients: &Clients, item: &Item, rows: &Changes) -> SqlResult<Option<Changes>> {
    let snapshot = clients.reads.acquire_read_snapshot().await;
    let partition = PartitionId::new(item.id, 0);
    let peek = Peek {
        partition,
        unchanged_since: None,
        selection: Selection::All,
        plan: None,
        max_bytes: usize::MAX,
        max_state_bytes: None,
    };
    let mut scan = clients.peeks.start_paged_scan(snapshot.timestamp, vec![peek], Vec::new());
    let mut comparison = Comparison::new(item, rows, BUCKET_ROW_COUNT)?;
    while let Some(page) = scan.receive_rows(PAGE_BYTES).await? {
        comparison.add_stored_rows(&page).await?;
    }
    drop((scan, snapshot));
    comparison.compute_difference().await
}

/// Entries of a digest with further columns and a number, partitioned by the digest.
struct Buckets {
    file: SpillFile,
    /// The spilled batches of each bucket with their lengths, and its later entries.
    buckets: Vec<(Vec<(usize, Extent)>, RowBatchBuilder)>,
    buffered_bytes: usize,
    entry_count: usize,
    packer: RowPacker,
}

impl Buckets {
    fn new(bucket_count: usize) -> Self {
        let (file, buckets) = (SpillFile::default(), vec![Default::default(); bucket_count]);
        Self { file, buckets, buffered_bytes: 0, entry_count: 0, packer: RowPacker::new() }
    }

    fn push_entry<'a>(&mut self, digest: Digest, key: impl Iterator<Item = Datum<'a>>, number: usize) -> SqlResult<()> {
        let index = (u128::from_le_bytes(digest) % self.buckets.len() as u128) as usize;
        let entry = self.packer.pack([Datum::Uuid(digest)].into_iter().chain(key));
        self.buckets[index].1.push(entry, number as Diff);
        self.buffered_bytes += entry.as_bytes().len() + size_of::<u32>();
        self.entry_count += 1;
        if self.buffered_bytes > get_write_buffer_bytes() / 4 {
            for (extents, entries) in self.buckets.iter_mut().filter(|(_, entries)| !entries.is_empty()) {
                let (length, bytes) = std::mem::take(entries).finish().into_parts();
                extents.push((length, self.file.append_bytes(&bytes)?));
            }
            self.buffered_bytes = 0;
        }
        Ok(())
    }

    /// Calls `visit` with the digest, the key and the number of each entry in the bucket `index`.
    async fn visit_entries(
        &self,
        index: usize,
        mut visit: impl FnMut(Digest, &RowRef, usize) -> SqlResult<()>,
    ) -> SqlResult<()> {
        let (extents, entries) = &self.buckets[index];
        for position in 0..=extents.len() {
            let batch = match extents.get(position) {
                Some((length, extent)) => RowBatch::from_parts((*length, extent.read_bytes()?.into())),
                None => entries.to_batch(),
            };
            for (entry, number) in &batch {
                let Datum::Uuid(digest) = entry.get_datum(0) else { unreachable!("an entry starts with its digest") };
                visit(digest, entry.split_at(1).1, number as usize)?;
                charge_rows(1);
                yield_if_quota_used().await;
            }
        }
        Ok(())
    }
}

/// Returns the digest of `row` of `table` without the number of its copy, and that number.
fn compute_digest(table: &Table, row: &RowRef, packer: &mut RowPacker) -> (Digest, usize) {
    let (mut datums, mut copy_number) = (row.unpack(), 0);
    // The upstream may have rewritten the default of an added column as a TOAST value, which its updates then omit. A row without
    // that column could not supply it, so it must differ.
    let has_fixed_length = |datum: &Datum<'_>| {
        use Datum::*;
        matches!(
            datum,
            Null | Bool(_) | Int(_) | Float(_) | Date(_) | Time(_) | Timestamp(_) | TimestampTz(_) | Uuid(_)
        )
    };
    let missing_count = table.columns.len().saturating_sub(datums.len());
    let padding = table.padding.iter().skip(table.padding.count_columns().saturating_sub(missing_count));
    datums.extend(padding.take_while(has_fixed_length));
    if let Some(Datum::Uuid(key)) = table.hidden_key.and_then(|index| datums.get_mut(index)) {
        let number = key.last_chunk_mut::<COPY_NUMBER_BYTES>().expect("a uuid has 16 bytes");
        copy_number = u32::from_be_bytes(std::mem::take(number)) as usize;
    }
    charge_rows(datums.len() + row.as_bytes().len() / 64);
    let digest = ring::digest::digest(&ring::digest::SHA256, packer.pack(datums).as_bytes());
    (*digest.as_ref().first_chunk().expect("SHA-256 has 32 bytes"), copy_number)
}

/// The rows with one digest. Only a table without a key has several.
#[derive(Default)]
struct Copies {
    new_count: usize,
    kept_count: usize,
    /// One more than the greatest number of a kept copy.
    end_number: usize,
}

/// The comparison of one table.
struct Comparison<'a> {
    item: &'a Item,
    table: &'a Table,
    new_rows: &'a Changes,
    /// The key and the copy number of each stored row.
    stored_entries: Buckets,
    packer: RowPacker,
    _memory: MemoryReservation,
}

impl<'a> Comparison<'a> {
    fn new(item: &'a Item, new_rows: &'a Changes, bucket_row_count: usize) -> SqlResult<Self> {
        let row_count = new_rows.count_changes();
        // A hash table can be half empty, and has its previous allocation while it grows.
        let bucket_bytes = 4 * row_count.min(bucket_row_count) * size_of::<(Digest, Copies)>();
        Ok(Self {
            item,
            table: item.as_table().expect("a source has only tables"),
            new_rows,
            stored_entries: Buckets::new(row_count / bucket_row_count + 1),
            packer: RowPacker::new(),
            _memory: MemoryReservation::reserve_bytes(bucket_bytes + row_count / 8)?,
        })
    }

    async fn add_stored_rows(&mut self, rows: &RowBatch) -> SqlResult<()> {
        for (row, _) in rows {
            let (digest, copy_number) = compute_digest(self.table, row, &mut self.packer);
            let key = self.table.key_columns.iter().map(|index| row.get_datum(*index));
            self.stored_entries.push_entry(digest, key, copy_number)?;
            yield_if_quota_used().await;
        }
        Ok(())
    }

    /// Calls `visit` with the index, the row and the kind of each insertion of the snapshot.
    async fn visit_new_rows(&self, mut visit: impl FnMut(usize, &RowRef, Diff) -> SqlResult<()>) -> SqlResult<()> {
        let mut index = 0;
        for batches in self.new_rows.read_batches() {
            for batch in batches? {
                for (row, kind) in &batch {
                    if kind != CLEAR {
                        visit(index, row, kind)?;
                        index += 1;
                    }
                    charge_rows(1);
                    yield_if_quota_used().await;
                }
            }
        }
        Ok(())
    }

    /// Returns the changes that turn the stored rows into the new ones, or `None` if the snapshot itself must do that.
    async fn compute_difference(self) -> SqlResult<Option<Changes>> {
        if self.stored_entries.entry_count == 0 {
            return Ok(None);
        }
        let bucket_count = self.stored_entries.buckets.len();
        let (mut new_entries, mut packer) = (Buckets::new(bucket_count), RowPacker::new());
        self.visit_new_rows(|index, row, _| {
            new_entries.push_entry(compute_digest(self.table, row, &mut packer).0, std::iter::empty(), index)
        })
        .await?;
        let (mut changes, mut kept_bits) = (Changes::default(), vec![0_u8; new_entries.entry_count.div_ceil(8)]);
        for index in 0..bucket_count {
            if !self.compare_bucket(index, &new_entries, &mut changes, &mut kept_bits).await? {
                return Ok(None);
            }
        }
        if kept_bits.iter().all(|bits| *bits == 0) {
            return Ok(None);
        }
        drop(new_entries);
        self.visit_new_rows(|index, row, kind| match kept_bits[index / 8] >> (index % 8) & 1 {
            0 => changes.push_change(self.item, row, kind, &[]),
            _ => Ok(()),
        })
        .await?;
        Ok(Some(changes).filter(|changes| changes.get_byte_size() < self.new_rows.get_byte_size()))
    }

    /// Appends the deletions of the bucket `index` to `changes`, and sets the bit of each new row that is stored. Returns false if the
    /// kept copies of a row do not have the lowest numbers, which `ADD_COPY` and `REMOVE_COPY` require.
    async fn compare_bucket(
        &self,
        index: usize,
        new_entries: &Buckets,
        changes: &mut Changes,
        kept_bits: &mut [u8],
    ) -> SqlResult<bool> {
        let mut copies = HashMap::<Digest, Copies>::default();
        let count_new_row = |digest, _: &RowRef, _| {
            copies.entry(digest).or_default().new_count += 1;
            Ok(())
        };
        new_entries.visit_entries(index, count_new_row).await?;
        let keep_or_delete = |digest, key: &RowRef, copy_number| {
            let Some(copies) = copies.get_mut(&digest).filter(|copies| copy_number < copies.new_count) else {
                return changes.push_change(self.item, key, DELETE, &[]);
            };
            (copies.kept_count, copies.end_number) = (copies.kept_count + 1, copies.end_number.max(copy_number + 1));
            Ok(())
        };
        self.stored_entries.visit_entries(index, keep_or_delete).await?;
        if copies.values().any(|copies| copies.kept_count != copies.end_number) {
            return Ok(false);
        }
        let mark_kept_row = |digest, _: &RowRef, row_index: usize| {
            if let Some(copies) = copies.get_mut(&digest).filter(|copies| copies.kept_count > 0) {
                copies.kept_count -= 1;
                kept_bits[row_index / 8] |= 1 << (row_index % 8);
            }
            Ok(())
        };
        new_entries.visit_entries(index, mark_kept_row).await.map(|()| true)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};
    use tidemark_catalog::{Catalog, CatalogOp, DEFAULT_SCHEMA, QualifiedName, build_source_table};
    use tidemark_protocol::write::{ADD_COPY, UPSERT, enable_spills};
    use tidemark_repr::{Column, Row, ScalarType};

    use super::*;

    /// Returns a table with the columns `id` and `load`, and one further column for each of `defaults`.
    fn create_table(key_columns: Vec<usize>, defaults: &[(ScalarType, Datum<'_>)]) -> Arc<Item> {
        enable_spills(std::env::temp_dir(), 1 << 20);
        let (name, mut catalog) =
            (QualifiedName { schema: DEFAULT_SCHEMA.into(), item: "docks".into() }, Catalog::default());
        let columns = vec![Column::new("id", ScalarType::Int8), Column::new("load", ScalarType::Int8)];
        catalog.apply(&build_source_table(&name, "postgres", columns, key_columns).unwrap(), 0).unwrap();
        let table = catalog.find_item(DEFAULT_SCHEMA, "docks").unwrap().id;
        for (index, (scalar_type, value)) in defaults.iter().enumerate() {
            let (column, existing_value) = (Column::new(format!("added_{index}"), *scalar_type), Row::pack([*value]));
            catalog.apply(&CatalogOp::AddColumn { table, column, default: None, existing_value }, 0).unwrap();
        }
        catalog.require_item(table).unwrap().clone()
    }

    async fn list_difference(item: &Item, stored_rows: &[Row], new_rows: &[Row]) -> Option<Vec<(Row, Diff)>> {
        let kind = item.as_table().unwrap().hidden_key.map_or(UPSERT, |_| ADD_COPY);
        let mut snapshot = Changes::default();
        snapshot.clear_table(item).unwrap();
        new_rows.iter().for_each(|row| snapshot.push_change(item, row, kind, &[]).unwrap());
        let mut comparison = Comparison::new(item, &snapshot, 1000).unwrap();
        comparison.add_stored_rows(&stored_rows.iter().map(|row| (&**row, 1)).collect()).await.unwrap();
        let batches =
            Vec::from_iter(comparison.compute_difference().await.unwrap()?.read_batches().flatten().flatten());
        Some(batches.iter().flatten().map(|(row, kind)| (row.to_row(), kind)).collect())
    }

    fn pack_integers(values: &[i64]) -> Row {
        values.iter().map(|value| Datum::Int(*value)).collect()
    }

    /// The hash depends only on `id`.
    fn pack_copy(id: u8, load: i64, number: u32) -> Row {
        let mut key = [id; 16];
        key[12..].copy_from_slice(&number.to_be_bytes());
        Row::pack([Datum::Int(id.into()), Datum::Int(load), Datum::Uuid(key)])
    }

    #[tokio::test]
    async fn the_difference_of_spilled_rows_has_exactly_those_that_differ() {
        let (item, mut random) = (create_table(vec![0], &[]), StdRng::seed_from_u64(1));
        let mut generate_rows = || {
            let loads = (0..150_000).map(|id| (id, (random.random_range(0..40) - 37).max(0)));
            BTreeMap::from_iter(loads.filter(|(_, load)| *load != 2))
        };
        let (mut stored, expected) = (generate_rows(), generate_rows());
        let pack_rows =
            |rows: &BTreeMap<i64, i64>| Vec::from_iter(rows.iter().map(|(id, load)| pack_integers(&[*id, *load])));
        let count_missing = |left: &BTreeMap<i64, i64>, right: &BTreeMap<i64, i64>| {
            left.iter().filter(|(id, load)| right.get(id) != Some(load)).count()
        };
        let difference = list_difference(&item, &pack_rows(&stored), &pack_rows(&expected)).await.unwrap();
        assert_eq!(difference.len(), count_missing(&stored, &expected) + count_missing(&expected, &stored));
        for (row, kind) in difference {
            let id = row.get_datum(0).as_int().unwrap();
            match kind {
                DELETE => stored.remove(&id),
                _ => stored.insert(id, row.get_datum(1).as_int().unwrap()),
            };
        }
        assert!(stored == expected);
    }

    #[tokio::test]
    async fn the_copies_of_a_row_keep_consecutive_numbers() {
        let item = create_table(Vec::new(), &[]);
        let unchanged = Vec::from_iter((0..100).map(|number| pack_copy(9, 0, number)));
        let compare_rows = async |stored: &[Row], new: &[Row]| {
            list_difference(&item, &[stored, &unchanged].concat(), &[new, &unchanged].concat()).await
        };
        let stored = [pack_copy(1, 0, 1), pack_copy(1, 0, 0), pack_copy(2, 0, 0)];
        let expected = [(Row::pack([stored[0].get_datum(2)]), DELETE), (pack_copy(2, 0, 77), ADD_COPY)];
        let new = [pack_copy(1, 0, 77), pack_copy(2, 0, 77), pack_copy(2, 0, 77)];
        assert_eq!(compare_rows(&stored, &new).await.unwrap(), expected);
        let stored = [pack_copy(1, 5, 0), pack_copy(1, 0, 1)];
        assert_eq!(compare_rows(&stored, &[pack_copy(1, 0, 77), pack_copy(1, 0, 77)]).await, None);
    }

    #[tokio::test]
    async fn a_row_that_predates_a_column_is_kept_only_with_a_default_of_fixed_length() {
        let stored = Vec::from_iter((0..100).map(|id| pack_integers(&[id, 0])));
        for (scalar_type, default, value, expected) in [
            (ScalarType::Int8, Datum::Int(7), Datum::Int(7), Some(Vec::new())),
            (ScalarType::Int8, Datum::Int(7), Datum::Int(8), None),
            (ScalarType::Text, Datum::Text("note"), Datum::Text("note"), None),
        ] {
            let new = Vec::from_iter(stored.iter().map(|row| Row::pack(row.iter().chain([value]))));
            assert_eq!(
                list_difference(&create_table(vec![0], &[(scalar_type, default)]), &stored, &new).await,
                expected
            );
        }
    }
}
