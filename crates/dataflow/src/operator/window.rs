//! Window functions.
//!
//! Each window partition keeps its rows in order, with the output that each copy last produced.
//! After a change the functions are evaluated again and only the differences are emitted.
//!
//! If every function reads only rows within a fixed distance (`lag`, `lead`, `ROWS` frames), only
//! the neighbourhood of each change is evaluated. Otherwise one change can alter every row of its
//! window partition, as for `rank`, and the whole window partition is evaluated once per step.

use std::collections::BTreeMap;
use std::ops::{Bound, Range};

use smallvec::SmallVec;
use tidemark_columnar::PackedRows;
use tidemark_expr::{ColumnOrder, Mfp, WindowExpr};
use tidemark_repr::work::charge_rows;
use tidemark_repr::{Diff, Key, Row, SqlResult};

use super::keyed::{KeyedOperator, Table};
use super::operands::Updates;
use super::window_function::{WindowFunctions, find_reach};
use crate::graph::{Output, RowEmitter};
use crate::state::{EntryId, SortEntryPacker};

#[derive(Default)]
struct Copies {
    count: Diff,
    emitted: SmallVec<[SqlResult<Row>; 1]>,
}

#[derive(Default)]
pub(crate) struct WindowPartition {
    rows: BTreeMap<Key, Copies>,
    changed_entries: Vec<Key>,
}

/// Appends one column per window function.
pub(crate) struct Window {
    input_arity: usize,
    partition_key: Vec<usize>,
    functions: WindowFunctions,
    /// The greatest distance at which a row affects another's output, if there is one.
    reach: Option<usize>,
    entry_packer: SortEntryPacker,
    changed_partitions: Vec<EntryId>,
    /// What the rows will take once each copy has its output. It refuses a huge multiplicity before that is allocated.
    row_bytes: usize,
}

/// Each copy holds the entry and an output row of about the same size.
fn measure_copies(entry: &[u8], count: Diff) -> usize {
    (count.unsigned_abs() as usize).saturating_mul(2 * (entry.len() + size_of::<(Key, Row)>()))
}

impl Window {
    pub fn new(
        input_arity: usize,
        partition_key: &[usize],
        order: &[ColumnOrder],
        peer_order: &[ColumnOrder],
        functions: &[WindowExpr],
    ) -> Self {
        let mut reaches = functions.iter().map(find_reach);
        Self {
            input_arity,
            partition_key: partition_key.to_vec(),
            functions: WindowFunctions { functions: functions.to_vec(), order: order.to_vec() },
            reach: reaches.try_fold(0, |greatest, reach| Some(reach?.max(greatest))),
            entry_packer: SortEntryPacker::new(&[order, peer_order].concat()),
            changed_partitions: Vec::new(),
            row_bytes: 0,
        }
    }

    fn flush_partition(
        &self,
        partitions: &mut Table<Self>,
        partition_id: EntryId,
        emitter: &mut RowEmitter,
        output: &mut Output,
    ) -> SqlResult<()> {
        let partition = &mut partitions.get_slot_mut(partition_id).value;
        let changed_entries = std::mem::take(&mut partition.changed_entries);
        for entry in &changed_entries {
            partition.retract_if_absent(entry, emitter, output)?;
        }
        let row_count = partition.rows.len();
        let is_cheaper = |reach: &usize| changed_entries.len() * (4 * reach + 1) < row_count;
        if let Some(reach) = self.reach.filter(is_cheaper) {
            for entry in &changed_entries {
                partition.update_neighbours(entry, reach, &self.functions, emitter, output)?;
            }
        } else {
            charge_rows(row_count);
            let mut rows: Vec<_> = partition.rows.iter_mut().filter(is_present).collect();
            let all_rows = 0..rows.len();
            update_outputs(&mut rows, all_rows, &self.functions, emitter, output)?;
        }
        if row_count == 0 {
            partitions.remove_entry(partition_id);
        }
        Ok(())
    }
}

fn is_present((_, copies): &(&Key, &mut Copies)) -> bool {
    copies.count > 0
}

impl WindowPartition {
    fn retract_if_absent(&mut self, entry: &Key, emitter: &mut RowEmitter, output: &mut Output) -> SqlResult<()> {
        let Some(copies) = self.rows.get_mut(entry).filter(|copies| copies.count <= 0) else {
            return Ok(());
        };
        for result in copies.emitted.drain(..) {
            emitter.emit_result(&result, -1, output)?;
        }
        if copies.count == 0 {
            self.rows.remove(entry);
        }
        Ok(())
    }

    /// Updates the rows within `reach` of `entry`. They read rows within twice that distance.
    fn update_neighbours(
        &mut self,
        entry: &Key,
        reach: usize,
        functions: &WindowFunctions,
        emitter: &mut RowEmitter,
        output: &mut Output,
    ) -> SqlResult<()> {
        let preceding = self.rows.range_mut::<Key, _>(..entry).rev();
        let (preceding_count, first) =
            (preceding.filter(is_present).take(2 * reach)).fold((0, entry), |(count, _), (key, _)| (count + 1, key));
        let bounds = (Bound::Included(first.clone()), Bound::Unbounded);
        let mut rows: Vec<_> =
            (self.rows.range_mut(bounds).filter(is_present)).take(preceding_count + 2 * reach + 1).collect();
        let end = rows.len().min(preceding_count + reach + 1);
        let updated = preceding_count.saturating_sub(reach)..end;
        update_outputs(&mut rows, updated, functions, emitter, output)
    }
}

/// Evaluates `functions` as if `rows` were a whole window partition, and emits the changes of the
/// rows at the indexes `updated`.
fn update_outputs(
    rows: &mut [(&Key, &mut Copies)],
    updated: Range<usize>,
    functions: &WindowFunctions,
    emitter: &mut RowEmitter,
    output: &mut Output,
) -> SqlResult<()> {
    let entries: Vec<&[u8]> = (rows.iter())
        .flat_map(|(entry, copies)| std::iter::repeat_n(entry.as_bytes(), copies.count as usize))
        .collect();
    let mut results = functions.evaluate_rows(&entries, output)?.into_iter();
    for (index, (_, copies)) in rows.iter_mut().enumerate() {
        charge_rows(1);
        let current: SmallVec<_> = results.by_ref().take(copies.count as usize).collect();
        if !updated.contains(&index) || current == copies.emitted {
            continue;
        }
        for previous in &copies.emitted {
            emitter.emit_result(previous, -1, output)?;
        }
        for result in &current {
            emitter.emit_result(result, 1, output)?;
        }
        copies.emitted = current;
    }
    Ok(())
}

impl KeyedOperator for Window {
    type State = WindowPartition;
    type Cell = ();

    fn get_key_arity(&self) -> usize {
        self.partition_key.len()
    }

    fn project_operands(&self, _: usize, input: Mfp) -> Mfp {
        input.project(self.partition_key.iter().copied().chain(0..self.input_arity))
    }

    fn apply_updates(
        &mut self,
        _: usize,
        updates: Updates,
        partitions: &mut Table<Self>,
        output: &mut Output,
    ) -> SqlResult<()> {
        let (key_columns, columns) = updates.columns.split_at(self.get_key_arity());
        let partition_ids = partitions.find_or_insert_keys(key_columns, updates.diffs.len()).entries;
        for (index, row) in PackedRows::pack_columns(columns, updates.diffs.len()).iter().enumerate() {
            let partition = &mut partitions.get_slot_mut(partition_ids[index]).value;
            if partition.changed_entries.is_empty() {
                self.changed_partitions.push(partition_ids[index]);
            }
            let entry = Key::from_bytes(self.entry_packer.pack_entry(row, columns, index));
            let copies = partition.rows.entry(entry.clone()).or_default();
            self.row_bytes -= measure_copies(&entry, copies.count);
            copies.count += updates.diffs[index];
            self.row_bytes = (self.row_bytes).saturating_add(measure_copies(&entry, copies.count));
            partition.changed_entries.push(entry);
            // One update may stand for many copies, each of which gets its own output.
            output.check_limits(self.row_bytes)?;
        }
        Ok(())
    }

    fn flush_step(&mut self, partitions: &mut Table<Self>, output: &mut Output) -> SqlResult<()> {
        let mut emitter = RowEmitter::default();
        for partition_id in std::mem::take(&mut self.changed_partitions).into_iter().rev() {
            self.flush_partition(partitions, partition_id, &mut emitter, output)?;
        }
        emitter.flush_rows(output)
    }

    fn merge_shard(&mut self, shard: Self) {
        self.row_bytes += shard.row_bytes;
    }
}
