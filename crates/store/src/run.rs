//! The files of a table partition.
//!
//! A partition's rows at one time are a list of runs, the newest first. Each key has the entry of the first run that has it.

use std::io;
use std::sync::Arc;

use tidemark_repr::{KeyPacker, RowRef, planted};

use crate::sorted_file::{FileCursor, FileFactory, FileWriter, SortedFile, Sorter};

/// The rows and the deletions of some interval of time. Runs are equal if they have the same file of rows.
#[derive(Clone)]
pub struct Run {
    /// Maps primary keys to rows.
    pub rows: Arc<SortedFile>,
    /// The columns and the file of each ordered index of `rows`. A key there consists of those columns and the primary key,
    /// and its value is the primary key. An item is outdated if a newer run has its primary key, so no write reads an index.
    pub indexes: Vec<(Vec<usize>, Arc<SortedFile>)>,
}

impl PartialEq for Run {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.rows, &other.rows)
    }
}

impl Run {
    /// Writes one run without indexes that can replace the adjacent `runs`. If they include the oldest one, it needs no
    /// tombstones. Blocks.
    pub fn merge_runs(runs: &[Run], includes_oldest: bool, factory: &dyn FileFactory) -> io::Result<Run> {
        let mut writer = FileWriter::create(factory, true)?;
        let keeps_tombstones = !includes_oldest && !planted::is_active("merge-drops-tombstones");
        writer.push_merged_files(list_row_files(runs), keeps_tombstones)?;
        Ok(Run { rows: writer.finish_file()?, indexes: Vec::new() })
    }

    /// Returns the run with exactly the indexes on `column_lists`, and writes those that it lacks. Blocks.
    pub fn build_indexes(&self, column_lists: &[Vec<usize>], factory: &dyn FileFactory) -> io::Result<Run> {
        let ensure_index = |columns: &Vec<usize>| match self.find_index(columns) {
            Some(file) => Ok((columns.clone(), file.clone())),
            None => Ok((columns.clone(), self.write_index(columns, factory)?)),
        };
        Ok(Run { rows: self.rows.clone(), indexes: column_lists.iter().map(ensure_index).collect::<io::Result<_>>()? })
    }

    fn write_index(&self, columns: &[usize], factory: &dyn FileFactory) -> io::Result<Arc<SortedFile>> {
        let (mut cursor, mut sorter) = (FileCursor::new(self.rows.clone()), Sorter::new(factory, false));
        let mut packer = KeyPacker::new();
        cursor.seek_bound(&[], false)?;
        while let Some((primary_key, row)) = cursor.get_entry() {
            if let Some(row) = row {
                packer.pack_columns(RowRef::from_bytes(row), columns);
                packer.push_bytes(primary_key);
                sorter.push_entry((packer.as_bytes(), Some(primary_key)))?;
            }
            cursor.skip_entry(false)?;
        }
        sorter.finish_file()
    }

    /// Returns the file of the index on exactly `columns`.
    pub fn find_index(&self, columns: &[usize]) -> Option<&Arc<SortedFile>> {
        self.indexes.iter().find(|(index_columns, _)| index_columns == columns).map(|(_, file)| file)
    }

    /// Lists the file of the rows, and then those of the indexes.
    pub fn list_files(&self) -> impl Iterator<Item = &Arc<SortedFile>> {
        std::iter::once(&self.rows).chain(self.indexes.iter().map(|(_, file)| file))
    }

    /// Returns the size of all files.
    pub fn sum_file_bytes(&self) -> u64 {
        self.list_files().map(|file| file.get_file().get_length()).sum()
    }

    /// Returns the number of rows and tombstones.
    pub fn get_entry_count(&self) -> u64 {
        self.rows.entry_count
    }
}

pub(crate) fn list_row_files(runs: &[Run]) -> Vec<Arc<SortedFile>> {
    runs.iter().map(|run| run.rows.clone()).collect()
}

/// Looks up rows by their primary keys. Ascending keys share their reads.
pub(crate) struct RowFinder(Vec<FileCursor>);

impl RowFinder {
    pub fn new(runs: &[Run]) -> Self {
        Self(runs.iter().map(|run| FileCursor::new(run.rows.clone())).collect())
    }

    /// Returns the row of `key`, and the index of its run. Blocks.
    pub fn find_row(&mut self, key: &[u8]) -> io::Result<Option<(usize, &RowRef)>> {
        for (run_index, cursor) in self.0.iter_mut().enumerate() {
            if cursor.seek_key(key)? {
                return Ok(cursor.get_entry().and_then(|(_, row)| Some((run_index, RowRef::from_bytes(row?)))));
            }
        }
        Ok(None)
    }
}
