//! The checkpoint file: a replica's state after one cut, with each table's retained history.
//!
//! The file is the format version followed by length-prefixed `postcard` frames: the header, each
//! table's rows, and each table's since and history, in partition order. The consensus layer adds the
//! checksum and the deployment identifier.

use std::io::{BufReader, Read, Write};
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidemark_repr::{PartitionId, RowBatch, Timestamp, UpdateBatch};
use tidemark_store::{Change, Partition, Scan, Selection};

use crate::protocol::LogState;
use crate::tables::{Table, Tables};

/// The version of the checkpoint layout and of the log records that follow a checkpoint.
pub const FORMAT_VERSION: u32 = 1;

/// Everything in a checkpoint but the tables.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CheckpointHeader {
    /// Tables that are dropped in this metadata version may be missing. A replica with older
    /// metadata would take them for empty.
    pub metadata_version: u64,
    /// The protocol state.
    pub state: LogState,
}

#[derive(Serialize, Deserialize)]
struct TableHeader {
    partition: PartitionId,
    key_columns: Vec<usize>,
    last_write: Timestamp,
}

/// A checkpoint that can be written on another thread while the replica applies later cuts.
pub struct PinnedCheckpoint {
    /// The state at the pinned cut.
    pub header: CheckpointHeader,
    tables: Vec<(PartitionId, Table, Scan)>,
}

impl PinnedCheckpoint {
    /// Pins the current rows of `tables`. The cost does not depend on their number.
    pub fn new(header: CheckpointHeader, tables: &Tables) -> anyhow::Result<Self> {
        let as_of = header.state.get_upper() - 1;
        let pin_table = |(partition, table): (PartitionId, &Table)| {
            let scan = table.store.scan(as_of, Selection::All)?;
            anyhow::Ok((partition, table.clone(), scan))
        };
        let tables = tables.iter().map(pin_table).collect::<Result<_, _>>()?;
        Ok(Self { header, tables })
    }

    /// Writes the file. Each list in it is a run of `Some` frames that ends with a `None` frame.
    pub fn write_to(self, output: impl Write) -> anyhow::Result<()> {
        let as_of = self.header.state.get_upper() - 1;
        let mut writer = FrameWriter { output, buffer: Vec::new() };
        writer.output.write_all(&FORMAT_VERSION.to_le_bytes())?;
        writer.write_frame(&self.header)?;
        // All rows precede all history, because a pin slows compaction until its scan ends.
        let mut stores = Vec::new();
        for (partition, Table { store, key_columns, last_write, .. }, scan) in self.tables {
            writer.write_frame(&Some(TableHeader { partition, key_columns, last_write }))?;
            writer.write_list(scan.filter(|rows| !rows.is_empty()))?;
            stores.push(store);
        }
        writer.write_frame(&None::<TableHeader>)?;
        for store in stores {
            let (since, history) = read_history(&store, as_of);
            writer.write_frame(&since)?;
            writer.write_list(history)?;
        }
        Ok(writer.output.flush()?)
    }
}

/// Returns the since of `store`, at most `as_of`, and the updates after it through `as_of`.
fn read_history(store: &Partition, as_of: Timestamp) -> (Timestamp, Vec<UpdateBatch>) {
    let mut since = store.get_since();
    // Each retry follows a compaction, so `since` increases.
    while since < as_of {
        match store.get_changes(since, usize::MAX) {
            Ok(mut changes) => {
                changes.batches.retain(|batch| batch.timestamp <= as_of);
                return (since, changes.batches);
            }
            Err(_) => since = store.get_since(),
        }
    }
    (as_of, Vec::new())
}

/// Reads a checkpoint file. The tables can be skipped once the header is known.
pub struct CheckpointReader<Input> {
    /// The state at the checkpoint's cut.
    pub header: CheckpointHeader,
    frames: FrameReader<Input>,
}

impl<Input: Read> CheckpointReader<Input> {
    /// Reads the header.
    pub fn open(input: Input) -> anyhow::Result<Self> {
        let mut frames = FrameReader { input: BufReader::new(input), buffer: Vec::new() };
        let version = frames.read_u32()?;
        if version != FORMAT_VERSION {
            bail!("the checkpoint has format version {version}, but this binary reads version {FORMAT_VERSION}");
        }
        Ok(Self { header: frames.read_frame()?, frames })
    }

    /// Loads the tables.
    pub fn load_tables(mut self) -> anyhow::Result<(CheckpointHeader, Tables)> {
        let upper = self.header.state.get_upper();
        let mut tables = Tables::default();
        while let Some(header) = self.frames.read_frame::<Option<TableHeader>>()? {
            let TableHeader { partition, key_columns, last_write } = header;
            let store = Partition::new(key_columns.clone(), upper - 1);
            let mut max_column_count = 0;
            while let Some(rows) = self.frames.read_frame::<Option<RowBatch>>()? {
                max_column_count = rows.iter().map(|(row, _)| row.count_columns()).fold(max_column_count, Ord::max);
                store.apply_upserts(upper - 1, rows.iter().map(|(row, _)| Change::Upsert(row)));
            }
            tables.insert_table(partition, Table { store: Arc::new(store), key_columns, last_write, max_column_count });
        }
        for (_, table) in tables.iter() {
            let (since, mut history) = (self.frames.read_frame()?, Vec::new());
            while let Some(batch) = self.frames.read_frame()? {
                history.push(batch);
            }
            table.store.restore_history(since, history);
        }
        tables.advance_upper(upper);
        Ok((self.header, tables))
    }
}

struct FrameWriter<Output> {
    output: Output,
    buffer: Vec<u8>,
}

impl<Output: Write> FrameWriter<Output> {
    fn write_frame(&mut self, value: &impl Serialize) -> anyhow::Result<()> {
        self.buffer.clear();
        self.buffer = postcard::to_extend(value, std::mem::take(&mut self.buffer))?;
        let length = u32::try_from(self.buffer.len()).context("a checkpoint frame exceeds 4 GiB")?;
        self.output.write_all(&length.to_le_bytes())?;
        Ok(self.output.write_all(&self.buffer)?)
    }

    fn write_list<Item: Serialize>(&mut self, items: impl IntoIterator<Item = Item>) -> anyhow::Result<()> {
        for item in items {
            self.write_frame(&Some(item))?;
        }
        self.write_frame(&None::<Item>)
    }
}

struct FrameReader<Input> {
    input: BufReader<Input>,
    buffer: Vec<u8>,
}

impl<Input: Read> FrameReader<Input> {
    fn read_u32(&mut self) -> anyhow::Result<u32> {
        let mut bytes = [0; 4];
        self.input.read_exact(&mut bytes).context("the checkpoint is truncated")?;
        Ok(u32::from_le_bytes(bytes))
    }

    fn read_frame<Value: DeserializeOwned>(&mut self) -> anyhow::Result<Value> {
        let length = self.read_u32()?;
        self.buffer.clear();
        let read_bytes = (&mut self.input).take(length.into()).read_to_end(&mut self.buffer)?;
        ensure!(read_bytes == length as usize, "the checkpoint ends inside a frame of {length} bytes");
        postcard::from_bytes(&self.buffer).context("the checkpoint has a malformed frame")
    }
}
