//! Checks the constraints of written rows and routes the rows to their partitions.

use std::borrow::Cow;

use tidemark_catalog::{Item, Table};
use tidemark_expr::ScalarExpr;
use tidemark_protocol::write::{DELETE, PartitionWrites, UPSERT};
use tidemark_repr::memory::MemoryReservation;
use tidemark_repr::{
    Arena, Datum, Diff, PartitionId, RowBatchBuilder, RowPacker, RowRef, SqlError, SqlResult, SqlState,
    compute_partition,
};

use crate::StatementContext;

/// The largest size of a row, in which each value counts as at least [`SMALL_VALUE_BYTES`].
const MAX_ROW_BYTES: usize = 16 << 20;
/// The size that every row reserves for each value, so that an upsert of such values keeps it within the limit whatever
/// the other columns hold. It covers the usual values of a feed, and a fifth of the limit in the widest table.
pub(super) const SMALL_VALUE_BYTES: usize = 2 << 10;
/// A statement may hold this many bytes of writes in memory, even if the limit of a query is lower.
const MIN_STATEMENT_LIMIT_BYTES: usize = 200 << 20;
/// Values in error details are cut to this many characters.
const MAX_DETAIL_VALUE_LENGTH: usize = 64;

/// The writes of one statement to one table.
pub(super) struct TableWriter<'a> {
    item: &'a Item,
    pub(super) table: &'a Table,
    checks: Vec<Cow<'a, ScalarExpr>>,
    partitions: Vec<RowBatchBuilder>,
    packer: RowPacker,
    /// The size of the upserted rows, which can be far larger than the statement's input.
    upserted_bytes: usize,
    max_upserted_bytes: usize,
    memory: MemoryReservation,
}

impl<'a> TableWriter<'a> {
    pub(super) fn new(item: &'a Item, context: &StatementContext<'_>) -> SqlResult<Self> {
        let table = get_table(item)?;
        Ok(Self {
            item,
            table,
            checks: table.checks.iter().map(|check| context.bind_expression(&check.predicate.expression)).collect(),
            partitions: vec![RowBatchBuilder::new(); item.get_partition_count() as usize],
            packer: RowPacker::new(),
            upserted_bytes: 0,
            max_upserted_bytes: context.memory_limit_bytes.max(MIN_STATEMENT_LIMIT_BYTES),
            memory: MemoryReservation::default(),
        })
    }

    /// Checks the `NOT NULL` and `CHECK` constraints of a row with all stored columns.
    pub(super) fn check_row(&self, datums: &[Datum<'_>]) -> SqlResult<()> {
        let report = |state, message: String| {
            let visible = self.item.list_visible_columns().map(|(index, _)| datums[index]);
            SqlError::new(state, message).with_detail(format!("Failing row contains ({}).", describe_values(visible)))
        };
        let relation = &self.item.name.item;
        if let Some((column, _)) =
            self.table.columns.iter().zip(datums).find(|(column, datum)| datum.is_null() && !column.nullable)
        {
            let name = &column.name;
            let message =
                format!("null value in column \"{name}\" of relation \"{relation}\" violates not-null constraint");
            return Err(report(SqlState::NOT_NULL_VIOLATION, message));
        }
        for (predicate, check) in self.checks.iter().zip(&self.table.checks) {
            if predicate.evaluate(datums, &Arena::new())? == Datum::Bool(false) {
                let message =
                    format!("new row for relation \"{relation}\" violates check constraint \"{}\"", check.name);
                return Err(report(SqlState::CHECK_VIOLATION, message));
            }
        }
        Ok(())
    }

    /// Checks and writes `row`, which decodes to `datums`.
    pub(super) fn upsert_row(&mut self, row: &RowRef, datums: &[Datum<'_>]) -> SqlResult<()> {
        self.check_row(datums)?;
        check_row_size(row, datums.len())?;
        self.upserted_bytes += row.as_bytes().len();
        if self.upserted_bytes > self.max_upserted_bytes {
            let message = format!("the writes of the statement exceed the limit of {} bytes", self.max_upserted_bytes);
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
                .with_hint("Split it into several statements, which can share a transaction."));
        }
        self.memory.grow_to(self.upserted_bytes)?;
        push_change(&mut self.partitions, self.table, datums, row, UPSERT);
        Ok(())
    }

    /// Deletes the row with the key of `datums`, which has all stored columns.
    pub(super) fn delete_row(&mut self, datums: &[Datum<'_>]) -> SqlResult<()> {
        let key = self.table.key_columns.iter().map(|column| datums[*column]);
        if let Some(index) = key.clone().position(|datum| datum.is_null()) {
            let name = &self.table.columns[self.table.key_columns[index]].name;
            let message = format!(
                "a delete from relation \"{}\" has no value for the key column \"{name}\"",
                self.item.name.item
            );
            return Err(SqlError::new(SqlState::NOT_NULL_VIOLATION, message));
        }
        push_change(&mut self.partitions, self.table, datums, self.packer.pack(key), DELETE);
        Ok(())
    }

    /// Returns the error for a row whose key exists.
    pub(super) fn report_duplicate(&self, datums: &[Datum<'_>]) -> SqlError {
        let key = &self.table.key_columns;
        let names: Vec<&str> = key.iter().map(|column| self.table.columns[*column].name.as_str()).collect();
        let values = describe_values(key.iter().map(|column| datums[*column]));
        let message = format!("duplicate key value violates unique constraint \"{}\"", self.table.key_name);
        SqlError::new(SqlState::UNIQUE_VIOLATION, message)
            .with_detail(format!("Key ({})=({values}) already exists.", names.join(", ")))
    }

    pub(super) fn into_partition_writes(self) -> Vec<PartitionWrites> {
        let written = (0..).zip(self.partitions).filter(|(_, changes)| !changes.is_empty());
        let build = |(index, mut changes): (u32, RowBatchBuilder)| PartitionWrites {
            partition: PartitionId::new(self.item.id, index),
            key_columns: self.table.key_columns.clone(),
            changes: changes.finish(),
            kept_columns: Vec::new(),
        };
        written.map(build).collect()
    }
}

#[inline]
fn check_row_size(row: &RowRef, column_count: usize) -> SqlResult<()> {
    if row.as_bytes().len() + column_count * SMALL_VALUE_BYTES <= MAX_ROW_BYTES {
        return Ok(());
    }
    let byte_size: usize = list_value_sizes(row).map(|size| size.max(SMALL_VALUE_BYTES)).sum();
    if byte_size <= MAX_ROW_BYTES {
        return Ok(());
    }
    let message = format!("a row of {byte_size} bytes exceeds the limit of {MAX_ROW_BYTES} bytes");
    Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
        .with_detail(format!("Each value counts as at least {SMALL_VALUE_BYTES} bytes.")))
}

/// Returns the encoded size of each value of `row`.
pub(super) fn list_value_sizes(row: &RowRef) -> impl Iterator<Item = usize> {
    let mut values = row.iter();
    std::iter::from_fn(move || values.next_encoded()).map(|value| value.as_bytes().len())
}

#[inline]
fn push_change(partitions: &mut [RowBatchBuilder], table: &Table, datums: &[Datum<'_>], row: &RowRef, kind: Diff) {
    let index =
        compute_partition(table.partition_columns.iter().map(|column| datums[*column]), partitions.len() as u32);
    partitions[index as usize].push(row, kind);
}

pub(super) fn get_table(item: &Item) -> SqlResult<&Table> {
    item.as_table()
        .ok_or_else(|| SqlError::new(SqlState::WRONG_OBJECT_TYPE, format!("\"{}\" is not a table", item.name.item)))
}

/// Returns a new value for the hidden key of a table without a primary key.
pub(super) fn generate_hidden_key() -> Datum<'static> {
    Datum::Uuid(rand::random())
}

fn describe_values<'a>(datums: impl Iterator<Item = Datum<'a>>) -> String {
    let describe = |datum: Datum<'_>| match datum {
        Datum::Null => "null".to_owned(),
        _ => datum.to_string().chars().take(MAX_DETAIL_VALUE_LENGTH).collect(),
    };
    datums.map(describe).collect::<Vec<String>>().join(", ")
}
