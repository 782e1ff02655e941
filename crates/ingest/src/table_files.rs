//! Stores the sorted files of tables as attachments of their log's snapshots.

use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Weak};

use tidemark_catalog::Catalog;
use tidemark_consensus::{Attachment, Group, SnapshotWriter};
use tidemark_repr::CollectionId;
use tidemark_repr::memory::MemoryPool;
use tidemark_store::{FileFactory, NewFile, Partition, SortedFile, StoredFile};

/// A larger buffer would rarely save a pass.
const MAX_SORT_BUFFER_BYTES: usize = 64 << 20;

struct TableFile(Arc<Attachment>);

impl StoredFile for TableFile {
    fn get_id(&self) -> u64 {
        self.0.get_id()
    }

    fn get_length(&self) -> u64 {
        self.0.get_length()
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.0.as_file().read_exact_at(buffer, offset)
    }

    fn record_corruption(&self, error: io::Error) -> io::Error {
        io::Error::new(io::ErrorKind::InvalidData, self.0.record_corruption(&error))
    }

    fn get_corruption(&self) -> Option<&str> {
        self.0.get_corruption()
    }
}

/// Opens `attachment` as a sorted file. Blocks.
pub fn open_table_file(attachment: Arc<Attachment>) -> io::Result<Arc<SortedFile>> {
    SortedFile::open(Arc::new(TableFile(attachment)))
}

/// Lists the columns of the indexes that the runs of `store` need. A table that stays in memory builds its indexes there,
/// so it gets index files only once its worker `expects_eviction`.
pub fn list_file_indexes(
    catalog: &Catalog,
    table: CollectionId,
    store: &Partition,
    expects_eviction: bool,
) -> Vec<Vec<usize>> {
    let is_needed = expects_eviction || store.list_runs().iter().any(|run| !run.indexes.is_empty());
    let column_lists = catalog.list_maintained_indexes(table);
    let mut column_lists =
        Vec::from_iter(column_lists.filter(|columns| is_needed && !store.get_key_columns().starts_with(columns)));
    column_lists.sort();
    column_lists.dedup();
    column_lists
}

/// Creates the files of one checkpoint or merge.
#[derive(Clone)]
pub struct TableFileFactory {
    /// The log.
    pub group: Group,
    /// See [`SnapshotWriter::set_pause_ratio`]. Files that are written without pauses are about to be read.
    pub pause_ratio: u32,
    /// Writes fail once the owner of the job has dropped this.
    pub owner: Weak<()>,
    /// Counts the bytes.
    pub written_bytes: metrics::Counter,
}

impl FileFactory for TableFileFactory {
    fn create_file(&self) -> io::Result<Box<dyn NewFile>> {
        let mut writer = self.group.create_snapshot_file().map_err(io::Error::other)?;
        match self.pause_ratio {
            0 => writer.keep_page_cache(),
            pause_ratio => writer.set_pause_ratio(pause_ratio),
        }
        Ok(Box::new(NewTableFile { factory: self.clone(), writer }))
    }

    fn get_sort_buffer_bytes(&self) -> usize {
        MAX_SORT_BUFFER_BYTES.min(MemoryPool::get_current().get_limit_bytes() / 128)
    }
}

struct NewTableFile {
    factory: TableFileFactory,
    writer: SnapshotWriter,
}

impl Write for NewTableFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.factory.owner.strong_count() == 0 {
            return Err(io::Error::other("the file is no longer needed"));
        }
        self.writer.write(bytes).inspect(|byte_count| self.factory.written_bytes.increment(*byte_count as u64))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.writer.flush()
    }
}

impl NewFile for NewTableFile {
    fn finish_file(self: Box<Self>) -> io::Result<Arc<dyn StoredFile>> {
        Ok(Arc::new(TableFile(self.factory.group.add_attachment(self.writer)?)))
    }
}
