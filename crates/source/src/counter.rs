//! `LOAD GENERATOR COUNTER`: an upstream that needs no other system. Its transaction `n` inserts `n` and deletes `n - 100`, and ends at
//! the offset `n`. The table has no key, so a transaction that is lost or repeated leaves a wrong row forever.

use std::convert::Infallible;
use std::time::Duration;

use tidemark_protocol::write::{ADD_COPY, REMOVE_COPY};
use tidemark_repr::{Column, Datum, Row, ScalarType};

use crate::batch::Batch;
use crate::changes::compute_hidden_key;
use crate::definition::TableLayout;
use crate::error::SourceResult;
use crate::supervisor::{Epoch, read_clock_us};

const ROW_COUNT: i64 = 100;
const TRANSACTION_INTERVAL: Duration = Duration::from_millis(100);

pub const TABLE_NAME: &str = "counter";

pub fn build_layout() -> TableLayout {
    TableLayout { columns: vec![Column::new("value", ScalarType::Int8)], key_columns: Vec::new() }
}

pub async fn produce_batches(epoch: &Epoch<'_>) -> SourceResult<Infallible> {
    let mut number: i64 = epoch.progress.offset.as_ref().and_then(|offset| offset.parse().ok()).unwrap_or(0);
    let mut needs_snapshot = epoch.source.needs_snapshot();
    loop {
        number += 1;
        let state = needs_snapshot.then(String::new);
        let mut batch =
            Batch { offset: number.to_string(), upstream_time_us: read_clock_us(), state, ..Batch::default() };
        for table in &epoch.source.tables {
            let item = epoch.catalog.require_item(table.id)?;
            let mut changes = vec![(number, ADD_COPY), (number - ROW_COUNT, REMOVE_COPY)];
            if needs_snapshot {
                batch.changes.clear_table(item)?;
                changes = (0..ROW_COUNT).map(|age| (number - age, ADD_COPY)).collect();
            }
            for (value, kind) in changes.into_iter().filter(|(value, _)| *value > 0) {
                let key = compute_hidden_key([Some(&value.to_le_bytes()[..])].into_iter());
                batch.changes.push_change(item, &Row::pack([Datum::Int(value), key]), kind, &[])?;
            }
        }
        needs_snapshot = false;
        epoch.queue.push_batch(batch).await?;
        tokio::time::sleep(TRANSACTION_INTERVAL).await;
    }
}
