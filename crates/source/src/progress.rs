//! The progress table of a source. It is an ordinary table with one row, so cuts, checkpoints and backups keep it consistent with
//! the other tables.

use tidemark_client::PeekClient;
use tidemark_protocol::peek::Peek;
use tidemark_repr::{CollectionId, Column, Datum, PartitionId, Row, RowRef, ScalarType, SqlResult, Timestamp};
use tidemark_store::Selection;

/// The row of a progress table.
#[derive(Clone, Debug, Default)]
pub struct Progress {
    /// The number of times that a frontend has started the source.
    pub epoch: i64,
    /// The tables have exactly the upstream's changes through this offset.
    pub offset: Option<String>,
    /// The upstream's clock at `offset`, as the value of a `timestamptz`.
    pub upstream_time_us: Option<i64>,
    /// Why the last attempt to continue has failed.
    pub error: Option<String>,
    /// Identifies the last transaction before `offset`, in the connector's notation.
    pub(crate) last_transaction: Option<String>,
    /// The table of a source that an earlier release has created lacks the last column until its next snapshot.
    pub(crate) lacks_last_column: bool,
}

impl Progress {
    /// Lists the columns. The first is the key.
    pub(crate) fn list_columns() -> Vec<Column> {
        use ScalarType::*;
        let columns = [
            ("shard", Int4),
            ("epoch", Int8),
            ("offset", Text),
            ("upstream_time", TimestampTz),
            ("error", Text),
            ("last_transaction", Text),
        ];
        columns.map(|(name, scalar_type)| Column::new(name, scalar_type)).into()
    }

    pub(crate) fn pack_row(&self) -> Row {
        let upstream_time = self.upstream_time_us.map_or(Datum::Null, Datum::TimestampTz);
        let datums = [
            Datum::Int(0),
            Datum::Int(self.epoch),
            self.offset.as_deref().into(),
            upstream_time,
            self.error.as_deref().into(),
            self.last_transaction.as_deref().into(),
        ];
        Row::pack(datums.into_iter().take(datums.len() - usize::from(self.lacks_last_column)))
    }

    fn unpack_row(row: &RowRef) -> Self {
        let get_text = |column| row.get_datum(column).as_text().map(str::to_owned);
        let get_number = |column| match row.get_datum(column) {
            Datum::Int(number) | Datum::TimestampTz(number) => Some(number),
            _ => None,
        };
        Self {
            epoch: get_number(1).unwrap_or(0),
            offset: get_text(2),
            upstream_time_us: get_number(3),
            error: get_text(4),
            last_transaction: get_text(5),
            lacks_last_column: false,
        }
    }

    /// Reads `table` at `timestamp`, which the caller holds.
    pub(crate) async fn read_table(peeks: &PeekClient, table: CollectionId, timestamp: Timestamp) -> SqlResult<Self> {
        let partition = PartitionId::new(table, 0);
        let peek = Peek {
            partition,
            unchanged_since: None,
            selection: Selection::All,
            plan: None,
            max_bytes: 1 << 20,
            max_state_bytes: None,
        };
        let batches = peeks.peek_all(timestamp, vec![peek]).wait().await?;
        Ok(batches.iter().flatten().next().map(|(row, _)| Self::unpack_row(row)).unwrap_or_default())
    }
}
