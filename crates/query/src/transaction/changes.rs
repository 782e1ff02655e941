//! `COPY ... WITH (CHANGES)`.
//!
//! An upsert that omits columns keeps their values in an existing row, and gives a new row their defaults. It carries the
//! defaults, and the log merges it with the row that it replaces, so it stays a blind write.
//!
//! The log checks no constraint, and needs no check if the row with the defaults passes and no `CHECK` reads both a
//! listed and an omitted column: each constraint then sees only values of that row, or only values of the old row.
//! The limit on a row's size needs no check if all listed values are small. An old row that predates an omitted column
//! gets the upsert's default, which must therefore be that column's padding. Otherwise the statement reads the old rows
//! and writes whole ones.

use tidemark_catalog::{Check, Item, Table};
use tidemark_expr::ScalarExpr;
use tidemark_protocol::write::{DELETE, PartitionWrites};
use tidemark_repr::hash::HashSet;
use tidemark_repr::{Arena, Datum, Key, Row, RowBatch, RowPacker, RowRef, SqlResult, SqlState};
use tidemark_sql::plan::CopyFromPlan;

use super::Transaction;
use super::copy::RowCompleter;
use super::table_writer::{SMALL_VALUE_BYTES, TableWriter, get_table, list_value_sizes};
use crate::{ReadSource, StatementContext};

impl Transaction {
    /// Returns the writes for `rows`, each of which has the columns of `plan` and the diff `UPSERT` or `DELETE`.
    pub(super) async fn build_change_writes(
        &self,
        plan: &CopyFromPlan,
        rows: &RowBatch,
        context: &StatementContext<'_>,
        source: &impl ReadSource,
    ) -> SqlResult<Vec<PartitionWrites>> {
        let table = get_table(&plan.table)?;
        let kept_columns: Vec<usize> =
            (0..table.columns.len()).filter(|column| !plan.columns.contains(column)).collect();
        let may_exceed_row_limit = !kept_columns.is_empty() && has_large_value(rows);
        if !may_exceed_row_limit
            && are_defaults_padding(table, &kept_columns, context)
            && !table.checks.iter().any(|check| needs_old_row(check, &kept_columns))
        {
            let result = build_blind_writes(plan, rows, &kept_columns, context);
            // A default that fails or violates a constraint is an error only for a new row.
            if kept_columns.is_empty() || !result.as_ref().is_err_and(|error| error.state != SqlState::OUT_OF_MEMORY) {
                return result;
            }
        }
        Box::pin(self.build_merged_writes(plan, rows, &kept_columns, context, source)).await
    }

    async fn build_merged_writes(
        &self,
        plan: &CopyFromPlan,
        rows: &RowBatch,
        kept_columns: &[usize],
        context: &StatementContext<'_>,
        source: &impl ReadSource,
    ) -> SqlResult<Vec<PartitionWrites>> {
        let mut writer = TableWriter::new(&plan.table, context)?;
        let mut completer = RowCompleter::new(writer.table, &plan.columns, context);
        completer.skips_defaults = vec![true; rows.len()];
        let completed = completer.complete_rows(rows)?;
        let mut current_rows = self.look_up_keys(&plan.table, &list_upserts([&completed]), context, source).await?.rows;
        // Only a new row needs the defaults, which can fail.
        let mut existing_keys: HashSet<Key> = current_rows.keys().cloned().collect();
        for ((row, kind), skips_defaults) in completed.iter().zip(&mut completer.skips_defaults) {
            let key = Key::from_columns(row, &writer.table.key_columns);
            if kind == DELETE {
                existing_keys.remove(&key);
            } else {
                *skips_defaults = !existing_keys.insert(key);
            }
        }
        let mut packer = RowPacker::new();
        let write = |row: &RowRef, datums: &[Datum<'_>], kind| {
            let key = Key::from_columns(row, &writer.table.key_columns);
            let old_row = current_rows.remove(&key);
            let old_row = old_row.map(|row| Row::pack(writer.table.unpack_padded_row(&row))).unwrap_or_default();
            if kind == DELETE {
                return writer.delete_row(datums);
            }
            let new_row = packer.merge_upsert(row, &old_row, kept_columns);
            writer.upsert_row(new_row, &new_row.unpack())?;
            current_rows.insert(key, new_row.to_row());
            Ok(())
        };
        completer.process_rows(rows, write)?;
        Ok(writer.into_partition_writes())
    }

    /// Reads the rows whose columns the transaction's blind upserts of `item` keep, and its spilled writes. It must precede
    /// each use of the transaction's own rows of `item`.
    pub(crate) async fn resolve_kept_columns(
        &self,
        item: &Item,
        context: &StatementContext<'_>,
        source: &impl ReadSource,
    ) -> SqlResult<()> {
        if !self.writes.has_table(item.id) {
            return Ok(());
        }
        let (batches, mut stored_rows) = (self.writes.list_unresolved_changes(item.id)?, Vec::new());
        if !batches.is_empty() {
            let (peeks, _) = self.record_key_peeks(item, &list_upserts(&batches), context)?;
            stored_rows = Box::pin(self.fetch_committed_rows(peeks, context, source)).await?;
        }
        self.writes.resolve_changes(item, &stored_rows)
    }
}

fn build_blind_writes(
    plan: &CopyFromPlan,
    rows: &RowBatch,
    kept_columns: &[usize],
    context: &StatementContext<'_>,
) -> SqlResult<Vec<PartitionWrites>> {
    let mut writer = TableWriter::new(&plan.table, context)?;
    let mut completer = RowCompleter::new(writer.table, &plan.columns, context);
    let write = |row: &RowRef, datums: &[Datum<'_>], kind| match kind {
        DELETE => writer.delete_row(datums),
        _ => writer.upsert_row(row, datums),
    };
    completer.process_rows(rows, write)?;
    let writes = writer.into_partition_writes().into_iter();
    Ok(writes.map(|writes| PartitionWrites { kept_columns: kept_columns.to_vec(), ..writes }).collect())
}

/// Returns whether each added column among `kept_columns` has, in this session, the default that older rows show.
fn are_defaults_padding(table: &Table, kept_columns: &[usize], context: &StatementContext<'_>) -> bool {
    let added_columns = (table.columns.len() - table.padding.count_columns()..).zip(table.padding.iter());
    added_columns.filter(|(column, _)| kept_columns.contains(column) && table.is_visible(*column)).all(
        |(column, padding)| {
            let Some(default) = &table.defaults[column] else { return padding.is_null() };
            let (expression, arena) = (context.bind_expression(&default.expression), Arena::new());
            let is_padding = |value| Row::pack([value]).as_bytes() == Row::pack([padding]).as_bytes();
            !expression.is_volatile() && expression.evaluate(&[], &arena).is_ok_and(is_padding)
        },
    )
}

fn has_large_value(rows: &RowBatch) -> bool {
    let mut large_rows = rows.iter().filter(|(row, _)| row.as_bytes().len() > SMALL_VALUE_BYTES);
    large_rows.any(|(row, _)| list_value_sizes(row).any(|size| size > SMALL_VALUE_BYTES))
}

/// Returns whether `check` can fail for a merged row although the old row passed it when it was written.
fn needs_old_row(check: &Check, kept_columns: &[usize]) -> bool {
    let predicate = &check.predicate.expression;
    let (kept, listed): (Vec<_>, Vec<_>) =
        predicate.list_columns().into_iter().partition(|column| kept_columns.contains(column));
    let can_change = predicate.is_volatile() || predicate.contains(|node| matches!(node, ScalarExpr::Context(_)));
    !kept.is_empty() && (can_change || !listed.is_empty())
}

fn list_upserts<'a>(batches: impl IntoIterator<Item = &'a RowBatch>) -> Vec<&'a RowRef> {
    batches.into_iter().flatten().filter(|(_, kind)| *kind != DELETE).map(|(row, _)| row).collect()
}
