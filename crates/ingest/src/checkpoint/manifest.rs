//! The manifest of a table partition, which names the attachments of a checkpoint that have its rows.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_consensus::Attachment;
use tidemark_store::{Run, SortedFile};

use crate::table_files::open_table_file;

/// A stored type. [`tidemark_consensus::disk`] has the rules for changing it.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TableManifest {
    pub row_count: usize,
    pub max_column_count: usize,
    /// The newest first.
    runs: Vec<StoredRun>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct StoredRun {
    rows: u64,
    indexes: Vec<(Vec<usize>, u64)>,
}

impl TableManifest {
    pub fn new(row_count: usize, max_column_count: usize, runs: &[Run]) -> Self {
        let get_id = |file: &SortedFile| file.get_file().get_id();
        let store_run = |run: &Run| StoredRun {
            rows: get_id(&run.rows),
            indexes: run.indexes.iter().map(|(columns, file)| (columns.clone(), get_id(file))).collect(),
        };
        Self { row_count, max_column_count, runs: runs.iter().map(store_run).collect() }
    }

    /// Opens the files, which are among `attachments`. Blocks.
    pub fn open_runs(&self, attachments: &BTreeMap<u64, Arc<Attachment>>) -> io::Result<Vec<Run>> {
        let open_file = |id: &u64| match attachments.get(id) {
            Some(attachment) => open_table_file(attachment.clone()),
            None => Err(io::Error::other(format!("the checkpoint lacks the table file {id:016x}"))),
        };
        let open_run = |run: &StoredRun| {
            let indexes = run.indexes.iter().map(|(columns, id)| Ok((columns.clone(), open_file(id)?)));
            Ok(Run { rows: open_file(&run.rows)?, indexes: indexes.collect::<io::Result<_>>()? })
        };
        self.runs.iter().map(open_run).collect()
    }
}
