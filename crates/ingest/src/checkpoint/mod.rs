//! The checkpoint file: a replica's state after one cut, with each table's history that is in no file.
//!
//! The file is the format version followed by length-prefixed frames: the header, the chunks of its stages if it has any, each
//! table's rows, and each table's since and history, in partition order. The consensus layer adds the
//! checksum and the deployment identifier.

mod stored;
#[cfg(test)]
mod tests;

use std::io::{BufReader, Read, Write};

use anyhow::{Context, ensure};
use tidemark_consensus::Error as ConsensusError;
use tidemark_consensus::disk::{Format, Stored, encode_value};
use tidemark_dataplane::ChangeSpill;
use tidemark_repr::{PartitionId, RowBatch, SqlResult, Timestamp, UpdateBatch};
use tidemark_store::{ChangeReader, Partition, Scan, Selection};
use tidemark_timeline::{Compaction, HoldKind};

use self::stored::{HistoryHeader, StoredChanges, StoredHeader, StoredRows, TableHeader};
use crate::protocol::{LogState, StoredChunk};
use crate::tables::{Table, Tables};

/// Everything in a checkpoint but the tables.
#[derive(Clone, Debug, Default)]
pub struct CheckpointHeader {
    /// Tables that are dropped in this metadata version may be missing. A replica with older
    /// metadata would take them for empty.
    pub metadata_version: u64,
    /// The protocol state.
    pub state: LogState,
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

    /// Writes the file. Each list in it is a run of `Some` frames that ends with a `None` frame. It omits the
    /// changes that `compaction` leaves to archives, and the oldest ones beyond `history_limit_bytes` unless an
    /// `archive` hold needs them.
    pub fn write_to(self, output: impl Write, compaction: &Compaction, history_limit_bytes: u64) -> anyhow::Result<()> {
        let as_of = self.header.state.get_upper() - 1;
        let mut writer = FrameWriter { output, buffer: Vec::new() };
        writer.output.write_all(&(Format::CURRENT as u32).to_le_bytes())?;
        let CheckpointHeader { metadata_version, ref state } = self.header;
        writer.write_frame(&StoredHeader { metadata_version, state: state.into() })?;
        if state.stages.list_stages().next().is_some() {
            writer.write_list(StoredChunk::list_chunks(state))?;
        }
        // All rows precede all history, because a pin slows compaction until its scan ends.
        let (mut stores, mut archive_holds) = (Vec::new(), Vec::new());
        for (partition, Table { store, key_columns, last_write, .. }, scan) in self.tables {
            writer.write_frame(&Some(TableHeader { partition: partition.into(), key_columns, last_write }))?;
            writer
                .write_list(scan.filter(|rows| !rows.is_empty()).map(|rows| StoredRows { rows: rows.into_parts() }))?;
            stores.push((store, compaction.get_partition_since(partition)));
            // Before the leader's holds are known, any change may be under an `archive` hold.
            let default_hold = if compaction.get_index_since() == 0 { 0 } else { Timestamp::MAX };
            archive_holds.push(compaction.find_hold(HoldKind::Archive, partition.collection).unwrap_or(default_hold));
        }
        writer.write_frame(&None::<TableHeader>)?;
        let histories = Vec::from_iter(stores.iter().map(|(store, since)| store.read_remaining_changes(*since, as_of)));
        let sinces = choose_sinces(&histories, &archive_holds, history_limit_bytes);
        for ((_, changes), since) in histories.into_iter().zip(sinces) {
            writer.write_frame(&HistoryHeader { since })?;
            writer.write_list(changes.filter(|batch| batch.timestamp > since).map(StoredChanges::from))?;
        }
        Ok(writer.output.flush()?)
    }
}

/// The since of a history, and the timestamp and the size of each of its batches.
type HistorySizes = (Timestamp, Vec<(Timestamp, u64)>);

/// Returns the since with which each of `histories` is written. See [`limit_histories`].
fn choose_sinces(
    histories: &[(Timestamp, ChangeReader)],
    archive_holds: &[Timestamp],
    limit_bytes: u64,
) -> Vec<Timestamp> {
    if histories.iter().map(|(_, changes)| changes.count_batch_bytes() as u64).sum::<u64>() <= limit_bytes {
        return histories.iter().map(|(since, _)| *since).collect();
    }
    let measure_batch = |batch: UpdateBatch| (batch.timestamp, batch.rows.get_byte_size() as u64);
    let sizes = histories.iter().map(|(since, changes)| (*since, changes.clone().map(measure_batch).collect()));
    let mut sizes: Vec<HistorySizes> = sizes.collect();
    let omitted_bytes = limit_histories(&mut sizes, archive_holds, limit_bytes);
    if omitted_bytes > 0 {
        metrics::counter!("tidemark_history_write_failures_total").increment(1);
        tracing::warn!(omitted_bytes, "the disk is nearly full, so a checkpoint omits history; a restart loses it");
    }
    sizes.into_iter().map(|(since, _)| since).collect()
}

/// Removes the oldest changes of the largest `histories`, until all fit in `limit_bytes`. Returns their size.
/// The changes of each history after its time in `archive_holds` stay: once the log is truncated, they have no other copy.
fn limit_histories(histories: &mut [HistorySizes], archive_holds: &[Timestamp], mut limit_bytes: u64) -> u64 {
    let count_bytes = |batches: &[(Timestamp, u64)]| batches.iter().map(|(_, byte_count)| byte_count).sum::<u64>();
    let mut remaining = Vec::from_iter(histories.iter_mut().zip(archive_holds));
    remaining.sort_by_cached_key(|((_, batches), _)| std::cmp::Reverse(count_bytes(batches)));
    let mut omitted_bytes = 0;
    while let Some(((since, batches), archive_hold)) = remaining.pop() {
        let share_bytes = limit_bytes / (remaining.len() as u64 + 1);
        let mut kept_bytes = count_bytes(batches);
        for changes in batches.chunk_by(|left, right| left.0 == right.0) {
            if kept_bytes <= share_bytes || changes[0].0 > *archive_hold {
                break;
            }
            kept_bytes -= count_bytes(changes);
            omitted_bytes += count_bytes(changes);
            *since = changes[0].0;
        }
        batches.retain(|(timestamp, _)| timestamp > since);
        limit_bytes = limit_bytes.saturating_sub(kept_bytes);
    }
    omitted_bytes
}

/// Decides what a [`CheckpointReader`] keeps in memory.
pub trait LoadPolicy {
    /// Returns whether `rows`, or changes, of `partition` are loaded.
    fn admit_rows(&mut self, partition: PartitionId, rows: &RowBatch) -> bool;

    /// Keeps admitted `rows` of `partition`, by default in its `table`.
    fn store_rows(&mut self, _: PartitionId, table: &mut Table, rows: &RowBatch) -> anyhow::Result<()> {
        table.insert_initial_rows(rows);
        Ok(())
    }

    /// Blocks until more may be loaded, or fails with 53200.
    fn wait_for_memory(&self) -> SqlResult<()>;

    /// Returns a spill for the changes of `partition` after `since`, if they must not stay in memory.
    fn try_start_spill(&mut self, partition: PartitionId, since: Timestamp) -> Option<ChangeSpill>;
}

/// Loads everything.
#[cfg(test)]
pub struct UnboundedLoader;

#[cfg(test)]
impl LoadPolicy for UnboundedLoader {
    fn admit_rows(&mut self, _: PartitionId, _: &RowBatch) -> bool {
        true
    }

    fn wait_for_memory(&self) -> SqlResult<()> {
        Ok(())
    }

    fn try_start_spill(&mut self, _: PartitionId, _: Timestamp) -> Option<ChangeSpill> {
        None
    }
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
        let mut input = BufReader::new(input);
        let format = Format::from_version(read_u32(&mut input)?)?;
        let mut frames = FrameReader { input, format, buffer: Vec::new() };
        let StoredHeader { metadata_version, state } = frames.read_frame()?;
        Ok(Self { header: CheckpointHeader { metadata_version, state: state.into() }, frames })
    }

    /// Loads the tables, as far as `policy` admits them.
    pub fn load_tables(mut self, policy: &mut impl LoadPolicy) -> anyhow::Result<(CheckpointHeader, Tables)> {
        let upper = self.header.state.get_upper();
        let has_stages = self.header.state.stages.list_stages().next().is_some();
        while has_stages && let Some(chunk) = self.frames.read_frame::<Option<StoredChunk>>()? {
            chunk.restore_chunk(&mut self.header.state);
            policy.wait_for_memory()?;
        }
        let mut tables = Tables::default();
        while let Some(header) = self.frames.read_frame::<Option<TableHeader>>()? {
            let TableHeader { partition, key_columns, last_write } = header;
            let partition = PartitionId::from(partition);
            let mut table = Table::new(key_columns, upper - 1, last_write);
            while let Some(StoredRows { rows }) = self.frames.read_frame()? {
                let rows = RowBatch::from_parts(rows);
                if policy.admit_rows(partition, &rows) {
                    policy.wait_for_memory()?;
                    policy.store_rows(partition, &mut table, &rows)?;
                }
            }
            tables.insert_table(partition, table);
        }
        for (partition, table) in tables.iter() {
            self.load_history(partition, &table.store, policy)?;
        }
        tables.advance_upper(upper);
        Ok((self.header, tables))
    }

    /// Reads the next history into `store`, or into files once it does not fit.
    fn load_history(
        &mut self,
        partition: PartitionId,
        store: &Partition,
        policy: &mut impl LoadPolicy,
    ) -> anyhow::Result<()> {
        let (HistoryHeader { since }, mut history, mut spill) = (self.frames.read_frame()?, Vec::new(), None);
        while let Some(StoredChanges { timestamp, rows }) = self.frames.read_frame()? {
            let rows = RowBatch::from_parts(rows);
            if policy.admit_rows(partition, &rows) {
                history.push(UpdateBatch::new(timestamp, rows));
                spill = spill.or_else(|| policy.try_start_spill(partition, since));
            }
            if let Some(spill) = &mut spill {
                history.drain(..).try_for_each(|batch| spill.write_batch(batch)).map_err(ConsensusError::Storage)?;
            }
        }
        match spill {
            Some(mut spill) => spill.finish_file(store.get_as_of()).map_err(ConsensusError::Storage)?,
            None => store.restore_history(since, history),
        }
        Ok(())
    }
}

struct FrameWriter<Output> {
    output: Output,
    buffer: Vec<u8>,
}

impl<Output: Write> FrameWriter<Output> {
    fn write_frame(&mut self, value: &impl Stored) -> anyhow::Result<()> {
        self.buffer.clear();
        encode_value(value, &mut self.buffer)?;
        let length = u32::try_from(self.buffer.len()).context("a checkpoint frame exceeds 4 GiB")?;
        self.output.write_all(&length.to_le_bytes())?;
        Ok(self.output.write_all(&self.buffer)?)
    }

    fn write_list<Item: Stored>(&mut self, items: impl IntoIterator<Item = Item>) -> anyhow::Result<()> {
        for item in items {
            self.write_frame(&Some(item))?;
        }
        self.write_frame(&None::<Item>)
    }
}

struct FrameReader<Input> {
    input: BufReader<Input>,
    format: Format,
    buffer: Vec<u8>,
}

impl<Input: Read> FrameReader<Input> {
    fn read_frame<Value: Stored>(&mut self) -> anyhow::Result<Value> {
        let length = read_u32(&mut self.input)?;
        self.buffer.clear();
        let read_bytes = (&mut self.input).take(length.into()).read_to_end(&mut self.buffer)?;
        ensure!(read_bytes == length as usize, "the checkpoint ends inside a frame of {length} bytes");
        self.format.decode_value(&self.buffer).context("the checkpoint has a malformed frame")
    }
}

fn read_u32(input: &mut impl Read) -> anyhow::Result<u32> {
    let mut bytes = [0; 4];
    input.read_exact(&mut bytes).context("the checkpoint is truncated")?;
    Ok(u32::from_le_bytes(bytes))
}
