//! `INSERT`, `UPDATE` and `DELETE`.
//!
//! Uniqueness is checked by reading the key, which puts it in the read set: a concurrent insert of the
//! same key then fails validation at commit. An upsert of all columns reads nothing.

use std::borrow::Cow;
use std::ops::Deref;
use std::sync::Arc;

use tidemark_catalog::{Catalog, Item};
use tidemark_client::concatenate_batches;
use tidemark_expr::{Finishing, RelationExpr, ScalarExpr};
use tidemark_protocol::peek::Peek;
use tidemark_repr::hash::{HashMap, HashSet};
use tidemark_repr::work::{charge_rows, sort_with_charges};
use tidemark_repr::{
    Arena, Datum, DatumBuffer, Key, KeyPacker, PartitionId, Row, RowRef, SqlError, SqlResult, SqlState,
    compute_partition,
};
use tidemark_sql::plan::{DeletePlan, InsertPlan, OnConflict, UpdatePlan};
use tidemark_store::Selection;

use super::Transaction;
use super::clock_reads::RowComparisons;
use super::copy::BulkInsert;
use super::streamed_mutation::SelectedRows;
use super::table_writer::{TableWriter, generate_hidden_key, get_table};
use crate::executor::{MAX_KEYS_PER_PEEK, QueryStream};
use crate::hidden_rows::ReadScope;
use crate::{PreparedQuery, ReadSource, StatementContext};

/// Checking and encoding a written row costs about this many operators.
pub(super) const WRITE_COST_FACTOR: usize = 2;

/// A planned `INSERT`, `UPDATE` or `DELETE`. It is valid while its table and its query are unchanged.
#[derive(Debug)]
pub struct PreparedMutation {
    table: Arc<Item>,
    kind: MutationKind,
    query: PreparedQuery,
    returning: Vec<ScalarExpr>,
    /// Whether `returning` reads every column, so that a further column can change the result.
    returns_all_columns: bool,
}

#[derive(Debug)]
enum MutationKind {
    Insert(OnConflict),
    Update,
    Delete,
}

/// The outcome of a [`PreparedMutation`].
#[derive(Debug, Default)]
pub struct MutationResult {
    /// The number of rows inserted, updated or deleted.
    pub row_count: u64,
    /// The rows of the `RETURNING` clause. Empty without one.
    pub returning: Vec<Row>,
}

impl PreparedMutation {
    /// Plans an `INSERT`.
    pub fn new_insert(plan: InsertPlan, catalog: &Catalog, user: &str) -> SqlResult<Self> {
        Self::new(
            plan.table,
            MutationKind::Insert(plan.on_conflict),
            plan.source,
            plan.finishing,
            plan.returning,
            catalog,
            user,
        )
    }

    /// Plans an `UPDATE`.
    pub fn new_update(plan: UpdatePlan, catalog: &Catalog, user: &str) -> SqlResult<Self> {
        let finishing = Finishing::new_identity(plan.selection.get_arity());
        Self::new(plan.table, MutationKind::Update, plan.selection, finishing, plan.returning, catalog, user)
    }

    /// Plans a `DELETE`.
    pub fn new_delete(plan: DeletePlan, catalog: &Catalog, user: &str) -> SqlResult<Self> {
        let finishing = Finishing::new_identity(plan.selection.get_arity());
        Self::new(plan.table, MutationKind::Delete, plan.selection, finishing, plan.returning, catalog, user)
    }

    fn new(
        table: Arc<Item>,
        kind: MutationKind,
        rows: RelationExpr,
        finishing: Finishing,
        returning: Vec<ScalarExpr>,
        catalog: &Catalog,
        user: &str,
    ) -> SqlResult<Self> {
        let returned_columns: HashSet<usize> = returning.iter().flat_map(ScalarExpr::list_columns).collect();
        let returns_all_columns = table.list_visible_columns().all(|(index, _)| returned_columns.contains(&index));
        let query = PreparedQuery::new(rows, finishing, catalog, user)?;
        Ok(Self { table, kind, query, returning, returns_all_columns })
    }

    /// See [`PreparedQuery::set_named_relations`].
    pub fn set_named_relations(&mut self, relations: impl Iterator<Item = tidemark_repr::CollectionId>) {
        self.query.set_named_relations(relations.filter(|id| *id != self.table.id));
    }

    /// Returns the query that selects the rows to write.
    pub fn get_query(&self) -> &PreparedQuery {
        &self.query
    }

    /// Returns whether this is an `INSERT` whose source reads no relation, and which is not meant to skip rows.
    pub fn is_insert_of_values(&self) -> bool {
        matches!(&self.kind, MutationKind::Insert(on_conflict) if *on_conflict != OnConflict::DoNothing)
            && !self.query.needs_timestamp()
            && self.query.get_system_relations().is_empty()
    }

    /// Returns whether the statement can write the rows of its query a batch at a time.
    pub(super) fn accepts_batches(&self) -> bool {
        self.returning.is_empty() && matches!(self.kind, MutationKind::Insert(OnConflict::Fail) | MutationKind::Delete)
    }

    /// Returns the table that the statement writes.
    pub fn get_table(&self) -> &Arc<Item> {
        &self.table
    }

    /// Returns the first word of the statement, such as `INSERT`.
    pub fn get_command(&self) -> &'static str {
        match self.kind {
            MutationKind::Insert(_) => "INSERT",
            MutationKind::Update => "UPDATE",
            MutationKind::Delete => "DELETE",
        }
    }
}

/// The rows that exist for the keys that a statement may write, as the statement changes them.
#[derive(Default)]
struct KeyStates {
    rows: HashMap<Key, Row>,
    /// The keys that the statement has written.
    written: HashSet<Key>,
}

/// The result of looking up the keys of some rows.
#[derive(Default)]
pub(super) struct KeyLookup {
    /// The rows that exist, own writes included.
    pub(super) rows: HashMap<Key, Row>,
    /// Whether one key was looked up for several rows.
    has_repeated_key: bool,
}

/// The progress of one statement.
struct MutationWriter<'a> {
    writer: TableWriter<'a>,
    returning: Vec<Cow<'a, ScalarExpr>>,
    returning_comparisons: RowComparisons,
    keys: KeyStates,
    result: MutationResult,
}

impl Transaction {
    /// Executes `mutation` and buffers its writes. On an error, or if the future is dropped, it has no effect,
    /// unless it was too large for memory. The caller must then roll it back.
    pub async fn execute_mutation(
        &mut self,
        mutation: &PreparedMutation,
        context: &StatementContext<'_>,
        source: &impl ReadSource,
    ) -> SqlResult<MutationResult> {
        self.check_writable(mutation.get_command())?;
        let rows = self.select_rows(mutation, context, source).await?;
        self.resolve_clock_reads(context, source).await?;
        let item = &*mutation.table;
        if mutation.returns_all_columns {
            self.reads.lock().returned_tables.insert(item.id);
        }
        // The statement may write no row, and `ROLLBACK TO` may discard its writes.
        self.reads.lock().target_tables.insert(item.id);
        match rows {
            SelectedRows::Whole(rows) => self.write_rows(mutation, rows, context, source).await,
            SelectedRows::Streamed(mut stream) => {
                Box::pin(self.write_stream(mutation, &mut stream, context, source)).await
            }
        }
    }

    async fn write_stream(
        &mut self,
        mutation: &PreparedMutation,
        stream: &mut QueryStream,
        context: &StatementContext<'_>,
        source: &impl ReadSource,
    ) -> SqlResult<MutationResult> {
        let (item, mut insert, mut row_count) = (&*mutation.table, BulkInsert::new(), 0);
        while let Some(rows) = stream.produce_rows(context.wait_report).await? {
            row_count += rows.len() as u64;
            if let MutationKind::Insert(_) = mutation.kind {
                let rows = fill_hidden_keys(item, rows);
                self.extend_bulk_insert(
                    &mut insert,
                    item,
                    &Vec::from_iter(rows.iter().map(Deref::deref)),
                    context,
                    source,
                )
                .await?;
            } else {
                self.write_rows(mutation, rows, context, source).await?;
            }
        }
        self.finish_bulk_insert(insert, item, context)?;
        Ok(MutationResult { row_count, returning: Vec::new() })
    }

    async fn write_rows(
        &mut self,
        mutation: &PreparedMutation,
        rows: Vec<Row>,
        context: &StatementContext<'_>,
        source: &impl ReadSource,
    ) -> SqlResult<MutationResult> {
        let item = &*mutation.table;
        match &mutation.kind {
            MutationKind::Insert(on_conflict) => {
                let rows = fill_hidden_keys(item, rows);
                self.insert_rows(item, &rows, on_conflict, &mutation.returning, context, source).await
            }
            MutationKind::Update => self.update_rows(mutation, &rows, context, source).await,
            MutationKind::Delete => {
                let mut writer = MutationWriter::new(self, item, &mutation.returning, context)?;
                process_rows(&rows, |row| {
                    let datums = row.unpack();
                    writer.writer.delete_row(&datums)?;
                    writer.count_row(&datums)
                })?;
                self.finish_statement(writer)
            }
        }
    }

    /// Inserts `rows`, which have all stored columns.
    pub(super) async fn insert_rows(
        &mut self,
        item: &Item,
        rows: &[impl Deref<Target = RowRef> + Sync],
        on_conflict: &OnConflict,
        returning: &[ScalarExpr],
        context: &StatementContext<'_>,
        source: &impl ReadSource,
    ) -> SqlResult<MutationResult> {
        let mut writer = MutationWriter::new(self, item, returning, context)?;
        let mut on_conflict = on_conflict.clone();
        let mut comparisons = None;
        if let OnConflict::DoUpdate { new_row, filter } = &mut on_conflict {
            comparisons = Some(self.find_row_comparisons(new_row.iter().chain(&*filter), context)?);
            new_row.iter_mut().chain(filter).for_each(|expression| expression.bind(context.parameters, context.values));
        }
        let has_conflict = match on_conflict {
            _ if writer.writer.table.hidden_key.is_some() => false,
            // Without a lookup, only `insert_row` finds a repeated key.
            OnConflict::Replace => true,
            _ => {
                let lookup = self.look_up_keys(item, rows, context, source).await?;
                writer.keys.rows = lookup.rows;
                lookup.has_repeated_key || !writer.keys.rows.is_empty()
            }
        };
        if !has_conflict {
            let mut buffer = DatumBuffer::default();
            process_rows(rows, |row| {
                let mut datums = buffer.take();
                datums.extend(row);
                writer.write_row(row, &datums).map(|()| buffer.restore(datums))
            })?;
            return self.finish_statement(writer);
        }
        if let OnConflict::DoUpdate { new_row, filter } = &on_conflict {
            if let Some(comparisons) = comparisons.filter(|comparisons| !comparisons.is_empty()) {
                let conflicts = rows.iter().filter_map(|row| writer.find_conflict_datums(row));
                conflicts.for_each(|datums| comparisons.record_row(&datums));
            }
            let moved_rows = writer.list_moved_rows(rows, new_row, filter.as_ref())?;
            writer.keys.rows.extend(self.look_up_keys(item, &moved_rows, context, source).await?.rows);
        }
        process_rows(rows, |row| writer.insert_row(row, &on_conflict))?;
        self.finish_statement(writer)
    }

    /// Applies `rows`, each an old row followed by its new row. Uniqueness is checked for the statement as
    /// a whole, so `SET id = id + 1` succeeds.
    async fn update_rows(
        &mut self,
        mutation: &PreparedMutation,
        rows: &[Row],
        context: &StatementContext<'_>,
        source: &impl ReadSource,
    ) -> SqlResult<MutationResult> {
        let mut writer = MutationWriter::new(self, &mutation.table, &mutation.returning, context)?;
        let table = writer.writer.table;
        let (mut vacated_keys, mut moved_rows) = (Vec::new(), Vec::new());
        process_rows(rows, |row| {
            let (old_row, new_row) = row.split_at(table.columns.len());
            let old_key = Key::from_columns(old_row, &table.key_columns);
            if old_key == Key::from_columns(new_row, &table.key_columns) {
                return writer.write_row(new_row, &new_row.unpack());
            }
            vacated_keys.push(old_key);
            moved_rows.push(new_row.to_row());
            writer.writer.delete_row(&old_row.unpack())
        })?;
        writer.keys.rows = self.look_up_keys(&mutation.table, &moved_rows, context, source).await?.rows;
        vacated_keys.iter().for_each(|key| drop(writer.keys.rows.remove(key)));
        process_rows(&moved_rows, |row| writer.insert_row(row, &OnConflict::Fail))?;
        self.finish_statement(writer)
    }

    fn finish_statement(&mut self, writer: MutationWriter<'_>) -> SqlResult<MutationResult> {
        self.writes.append_writes(writer.writer.into_partition_writes())?;
        Ok(writer.result)
    }

    /// Adds the keys of `rows` to the read set. Returns their peeks and the number of distinct keys.
    pub(super) fn record_key_peeks(
        &self,
        item: &Item,
        rows: &[impl Deref<Target = RowRef>],
        context: &StatementContext<'_>,
    ) -> SqlResult<(Vec<Peek>, usize)> {
        let (peeks, key_count) = build_key_peeks(item, rows, context.memory_limit_bytes)?;
        self.reads.lock().add_peeks(item, &peeks, ReadScope::KeysOrFilter, context.timestamp, || None);
        Ok((peeks, key_count))
    }

    /// Reads the rows that have the same key as one of `rows`.
    pub(super) async fn look_up_keys(
        &self,
        item: &Item,
        rows: &[impl Deref<Target = RowRef> + Sync],
        context: &StatementContext<'_>,
        source: &impl ReadSource,
    ) -> SqlResult<KeyLookup> {
        if rows.is_empty() {
            return Ok(KeyLookup::default());
        }
        self.resolve_kept_columns(item, context, source).await?;
        let (peeks, key_count) = self.record_key_peeks(item, rows, context)?;
        let own_rows = self.writes.list_own_rows(item, &peeks);
        let mut found = concatenate_batches(self.fetch_committed_rows(peeks, context, source).await?.into_iter());
        if let Some(own_rows) = own_rows {
            found = self.writes.overlay_rows(item, &found, own_rows);
        }
        let found = found.iter().map(|(row, _)| (Key::from_columns(row, item.get_key_columns()), row.to_row()));
        Ok(KeyLookup { rows: found.collect(), has_repeated_key: key_count < rows.len() })
    }
}

/// Calls `process` on each row, and charges for it.
fn process_rows(
    rows: &[impl Deref<Target = RowRef>],
    mut process: impl FnMut(&RowRef) -> SqlResult<()>,
) -> SqlResult<()> {
    rows.iter().inspect(|_| charge_rows(WRITE_COST_FACTOR)).try_for_each(|row| process(row))
}

fn fill_hidden_keys(item: &Item, rows: Vec<Row>) -> Vec<Row> {
    let Some(hidden_key) = item.as_table().and_then(|table| table.hidden_key) else { return rows };
    let fill = |(column, datum)| if column == hidden_key { generate_hidden_key() } else { datum };
    rows.iter().map(|row| row.iter().enumerate().map(fill).collect()).collect()
}

/// Returns the peeks for the keys of `rows`, and the number of distinct keys.
fn build_key_peeks(
    item: &Item,
    rows: &[impl Deref<Target = RowRef>],
    max_bytes: usize,
) -> SqlResult<(Vec<Peek>, usize)> {
    let table = get_table(item)?;
    let partition_count = item.get_partition_count();
    let mut partitions = vec![Vec::new(); partition_count as usize];
    let mut packer = KeyPacker::new();
    for row in rows {
        charge_rows(1);
        let index =
            compute_partition(table.partition_columns.iter().map(|column| row.get_datum(*column)), partition_count);
        partitions[index as usize].push(Key::from_bytes(packer.pack_columns(row, &table.key_columns)));
    }
    let (mut peeks, mut key_count) = (Vec::new(), 0);
    for (index, mut keys) in (0..).zip(partitions) {
        sort_with_charges(&mut keys);
        keys.dedup();
        key_count += keys.len();
        peeks.extend(keys.chunks(MAX_KEYS_PER_PEEK).map(|keys| Peek {
            partition: PartitionId::new(item.id, index),
            unchanged_since: None,
            selection: Selection::Keys { columns: table.key_columns.as_slice().into(), keys: keys.into() },
            plan: None,
            max_bytes,
            max_state_bytes: None,
        }));
    }
    Ok((peeks, key_count))
}

impl<'a> MutationWriter<'a> {
    fn new(
        transaction: &Transaction,
        item: &'a Item,
        returning: &'a [ScalarExpr],
        context: &StatementContext<'_>,
    ) -> SqlResult<Self> {
        Ok(Self {
            writer: TableWriter::new(item, context)?,
            returning: returning.iter().map(|expression| context.bind_expression(expression)).collect(),
            returning_comparisons: transaction.find_row_comparisons(returning.iter(), context)?,
            keys: KeyStates::default(),
            result: MutationResult::default(),
        })
    }

    fn extract_key(&self, row: &RowRef) -> Key {
        Key::from_columns(row, &self.writer.table.key_columns)
    }

    fn count_row(&mut self, datums: &[Datum<'_>]) -> SqlResult<()> {
        self.result.row_count += 1;
        if !self.returning.is_empty() {
            self.returning_comparisons.record_row(datums);
            let arena = Arena::new();
            let values = self.returning.iter().map(|expression| expression.evaluate(datums, &arena));
            self.result.returning.push(Row::try_pack(values)?);
        }
        Ok(())
    }

    fn write_row(&mut self, row: &RowRef, datums: &[Datum<'_>]) -> SqlResult<()> {
        self.writer.upsert_row(row, datums)?;
        self.count_row(datums)
    }

    fn insert_row(&mut self, row: &RowRef, on_conflict: &OnConflict) -> SqlResult<()> {
        let (key, datums) = (self.extract_key(row), row.unpack());
        let is_written = self.keys.written.contains(&key);
        if !is_written && !self.keys.rows.contains_key(&key) {
            self.keys.written.insert(key);
            return self.write_row(row, &datums);
        }
        self.writer.check_row(&datums)?;
        match on_conflict {
            OnConflict::Fail => Err(self.writer.report_duplicate(&datums)),
            OnConflict::DoNothing => Ok(()),
            OnConflict::DoUpdate { new_row, filter } if !is_written => {
                let Some(updated) = self.evaluate_update(row, new_row, filter.as_ref())? else { return Ok(()) };
                self.keys.rows.remove(&key);
                if self.extract_key(&updated) != key {
                    self.writer.delete_row(&datums)?;
                }
                self.insert_row(&updated, &OnConflict::Fail)
            }
            OnConflict::DoUpdate { .. } | OnConflict::Replace => {
                let message = "ON CONFLICT DO UPDATE command cannot affect row a second time";
                Err(SqlError::new(SqlState::CARDINALITY_VIOLATION, message)
                    .with_hint("Ensure that no rows proposed for insertion within the same command have duplicate constrained values."))
            }
        }
    }

    /// Returns the row that conflicts with `excluded`, followed by `excluded`, if there is one.
    fn find_conflict_datums<'r>(&'r self, excluded: &'r RowRef) -> Option<Vec<Datum<'r>>> {
        let existing = self.keys.rows.get(&self.extract_key(excluded))?;
        let mut datums = self.writer.table.unpack_padded_row(existing);
        datums.extend(excluded);
        Some(datums)
    }

    /// Returns what `DO UPDATE` makes of the row that conflicts with `excluded`, if there is one and it
    /// passes `filter`.
    fn evaluate_update(
        &self,
        excluded: &RowRef,
        new_row: &[ScalarExpr],
        filter: Option<&ScalarExpr>,
    ) -> SqlResult<Option<Row>> {
        let Some(datums) = self.find_conflict_datums(excluded) else { return Ok(None) };
        let arena = Arena::new();
        if let Some(filter) = filter
            && !filter.evaluate(&datums, &arena)?.is_true()
        {
            return Ok(None);
        }
        Row::try_pack(new_row.iter().map(|expression| expression.evaluate(&datums, &arena))).map(Some)
    }

    /// Returns the rows that `DO UPDATE` would write if it assigns a key column, so that their keys can be read.
    fn list_moved_rows(
        &self,
        rows: &[impl Deref<Target = RowRef>],
        new_row: &[ScalarExpr],
        filter: Option<&ScalarExpr>,
    ) -> SqlResult<Vec<Row>> {
        let table = self.writer.table;
        let keeps_value =
            |column: &usize| new_row[*column].as_column().is_some_and(|source| source % table.columns.len() == *column);
        if table.key_columns.iter().all(keeps_value) {
            return Ok(Vec::new());
        }
        if table.key_columns.iter().map(|column| &new_row[*column]).chain(filter).any(ScalarExpr::is_volatile) {
            return Err(SqlError::unsupported("a volatile function that changes the key in ON CONFLICT DO UPDATE"));
        }
        rows.iter().filter_map(|row| self.evaluate_update(row, new_row, filter).transpose()).collect()
    }
}
