//! `INSERT ... SELECT`, `UPDATE` and `DELETE` of more rows than fit in memory.
//!
//! The query first runs whole, with a small memory limit. If it exceeds that, it runs again as a stream at the same timestamp. The
//! stream does not see the transaction, so it does not read what the statement writes.

use tidemark_catalog::Item;
use tidemark_protocol::write::get_write_buffer_bytes;
use tidemark_repr::work::charge_rows;
use tidemark_repr::{Key, Row, SqlResult, SqlState};

use super::copy::BulkInsert;
use super::mutation::WRITE_COST_FACTOR;
use super::table_writer::TableWriter;
use super::{PreparedMutation, Streamability, Transaction};
use crate::executor::QueryStream;
use crate::{ReadSource, StatementContext};

/// The memory limit of the first attempt, in write buffers.
const BUFFER_COUNT: usize = 4;
const MAX_PAGE_BYTES: usize = 4 << 20;

/// The rows that the query of a mutation selects.
pub(super) enum SelectedRows {
    Whole(Vec<Row>),
    Streamed(Box<QueryStream>),
}

impl Transaction {
    /// Runs or starts the query of `mutation`.
    pub(super) async fn select_rows(
        &self,
        mutation: &PreparedMutation,
        context: &StatementContext<'_>,
        source: &impl ReadSource,
    ) -> SqlResult<SelectedRows> {
        let (query, streamability) =
            (mutation.get_query(), self.get_streamability_in(mutation.get_query(), context.catalog));
        let cluster =
            source.as_cluster().filter(|_| streamability != Streamability::None && mutation.accepts_batches());
        let memory_limit_bytes = match cluster.is_some() && streamability == Streamability::Cheap {
            true => context.memory_limit_bytes.min(get_write_buffer_bytes().saturating_mul(BUFFER_COUNT)),
            false => context.memory_limit_bytes,
        };
        match (self.execute_query(query, &StatementContext { memory_limit_bytes, ..*context }, source).await, cluster) {
            (Err(error), Some(cluster)) if error.state == SqlState::OUT_OF_MEMORY => {
                let (catalog, page_bytes) =
                    (context.catalog.clone().into(), MAX_PAGE_BYTES.min(memory_limit_bytes / 16));
                Ok(SelectedRows::Streamed(
                    self.stream_query(query, context, (cluster, &catalog), page_bytes.max(1))?.into(),
                ))
            }
            (rows, _) => rows.map(SelectedRows::Whole),
        }
    }

    /// Applies the rows of `stream`, each an old row followed by its new row, and returns their number.
    ///
    /// A row with a new key is written after all old keys are deleted. That key is unique if the number of rows that get it, plus those
    /// that had it before the statement, minus those that lose it, is one.
    pub(super) async fn update_streamed_rows(
        &mut self,
        item: &Item,
        stream: &mut QueryStream,
        context: &StatementContext<'_>,
        source: &impl ReadSource,
    ) -> SqlResult<u64> {
        let (key_columns, mut insert, mut moved_writes, mut row_count) =
            (item.get_key_columns(), BulkInsert::new(), Vec::new(), 0);
        while let Some(rows) = stream.produce_rows().await? {
            let (mut writer, mut moved_writer) = (TableWriter::new(item, context)?, TableWriter::new(item, context)?);
            let (mut vacating_rows, mut moved_rows) = (Vec::new(), Vec::new());
            for (old_row, new_row) in rows.iter().map(|row| row.split_at(item.get_columns().len())) {
                charge_rows(WRITE_COST_FACTOR);
                if Key::from_columns(old_row, key_columns) == Key::from_columns(new_row, key_columns) {
                    writer.upsert_row(new_row, &new_row.unpack())?;
                } else {
                    writer.delete_row(&old_row.unpack())?;
                    moved_writer.upsert_row(new_row, &new_row.unpack())?;
                    vacating_rows.push(old_row);
                    moved_rows.push(new_row);
                }
            }
            let existing_rows = self.look_up_keys(item, &moved_rows, context, source).await?.rows;
            for (rows, count) in
                [(existing_rows.values().map(|row| &**row).collect(), 1), (moved_rows, 1), (vacating_rows, -1)]
            {
                insert.keys.add_rows(&rows, count, key_columns, &mut insert.file)?;
            }
            self.reads.get_mut().spill_keys(item.id, &mut insert.file)?;
            for (writer, entries) in [(writer, &mut insert.writes), (moved_writer, &mut moved_writes)] {
                let length = self.writes.get_length();
                self.writes.append_writes(writer.into_partition_writes())?;
                entries.extend(self.writes.detach_entries(length)?);
            }
            row_count += rows.len() as u64;
        }
        insert.writes.extend(moved_writes);
        self.finish_bulk_insert(insert, item, context).map(|()| row_count)
    }
}
