//! The inner join by one inequality, as in `amount > (SELECT avg(amount) ...)`.
//!
//! The rows of each key and side are sorted by their bound. A row matches all partners after its own bound, where the
//! partners of the higher side are sorted in descending order. So if a row is replaced by one with another bound and the same
//! needed columns, their pairs cancel except for the partners between the two bounds. Only those are visited.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use serde::{Deserialize, Serialize};
use tidemark_columnar::PackedRows;
use tidemark_expr::{JoinKey, Mfp, RangeCondition};
use tidemark_repr::{Arena, Datum, Diff, Key, KeyPacker, RowPacker, RowRef, SqlError, SqlResult};

use super::join::multiply_diffs;
use super::join_keys::JoinKeys;
use super::keyed::{KeyedOperator, Table};
use super::operands::Updates;
use crate::graph::{Output, RowEmitter, charge_row, list_needed_columns};
use crate::state::{EntryId, finish_sort_entry, split_sort_entry};

/// The rows of both sides that have one key.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct KeyRows {
    /// The sort entries of the rows that have a bound: the side, the bound, and the needed columns.
    entries: BTreeMap<Key, Diff>,
    /// For each side, the total multiplicity of the rows whose bound does not fail.
    row_counts: [Diff; 2],
    /// The multiplicities of the others, by their side and their error.
    errors: BTreeMap<(usize, SqlError), Diff>,
}

fn add_count<K: Ord>(counts: &mut BTreeMap<K, Diff>, key: K, diff: Diff) {
    match counts.entry(key) {
        Entry::Occupied(entry) if *entry.get() == -diff => _ = entry.remove(),
        entry => *entry.or_default() += diff,
    }
}

impl KeyRows {
    /// Counts `diff` rows of `side` whose bound has `error`, or none. A pair fails with its left error, or else its right one.
    fn count_rows(&mut self, side: usize, error: Option<&SqlError>, diff: Diff, output: &mut Output) -> SqlResult<()> {
        for ((_, partner_error), count) in self.errors.iter().filter(|((other_side, _), _)| *other_side != side) {
            let error = error.filter(|_| side == 0).unwrap_or(partner_error);
            output.emit_error(error.clone(), multiply_diffs(diff, *count)?)?;
        }
        let Some(error) = error else {
            self.row_counts[side] += diff;
            return Ok(());
        };
        add_count(&mut self.errors, (side, error.clone()), diff);
        output.emit_error(error.clone(), multiply_diffs(diff, self.row_counts[1 - side])?)
    }
}

/// An update that has a bound. The derived order makes those adjacent whose pairs can cancel.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Probe<'a> {
    key: EntryId,
    /// The needed columns.
    row: &'a [u8],
    /// Its partners are the entries of the other side from here on.
    first_partner: Key,
    diff: Diff,
}

/// An inner join of two inputs by their keys and one comparison. Port 0 is the left input.
pub(crate) struct InequalityJoin {
    arities: [usize; 2],
    keys: JoinKeys,
    /// Each of its bounds reads the `bound_columns` of its side.
    condition: RangeCondition,
    bound_columns: [Vec<usize>; 2],
    /// For each side and column, whether a consumer reads it.
    is_needed: [Vec<bool>; 2],
}

impl InequalityJoin {
    pub fn new(arities: [usize; 2], keys: &[JoinKey], mut condition: RangeCondition) -> Self {
        assert_eq!(condition.accepts_null, [false; 2]);
        let bound_columns = condition.bounds.each_mut().map(|bound| {
            let columns = Vec::from_iter(bound.list_columns());
            bound.map_columns(|column| columns.partition_point(|read| *read < column));
            columns
        });
        Self { arities, keys: JoinKeys::new(keys), condition, bound_columns, is_needed: Default::default() }
    }

    /// Packs the sort key that `bound` has among the entries of `side`, or with `is_after` one that follows those entries.
    fn pack_bound(&self, side: usize, bound: Datum<'_>, is_after: bool, packer: &mut KeyPacker) {
        packer.clear();
        packer.push_bytes(&[side as u8]);
        packer.push_ordered(bound, side == self.condition.low_side, false);
        packer.push_bytes(&[is_after.into()]);
    }

    /// Emits the pairs of `probes`, which are sorted and have one key and one row, with the other side of `rows`.
    fn emit_pairs(
        &self,
        side: usize,
        probes: &[Probe],
        rows: &KeyRows,
        emitter: &mut RowEmitter,
        output: &mut Output,
    ) -> SqlResult<()> {
        let (side_end, mut packer, mut diff) = (Key::from_bytes(&[2 - side as u8]), RowPacker::new(), 0);
        for (index, probe) in probes.iter().enumerate() {
            diff += probe.diff;
            let end = probes.get(index + 1).map_or(&side_end, |next| &next.first_partner);
            for (entry, count) in rows.entries.range::<Key, _>(&probe.first_partner..end).take_while(|_| diff != 0) {
                let mut pair = [RowRef::from_bytes(probe.row), split_sort_entry(entry.as_bytes()).1];
                pair.swap(0, side);
                packer.clear();
                for (mut values, is_needed) in pair.map(RowRef::iter).into_iter().zip(&self.is_needed) {
                    packer.extend(
                        is_needed
                            .iter()
                            .map(|is_needed| is_needed.then(|| values.next()).flatten().unwrap_or_default()),
                    );
                }
                charge_row(packer.as_row());
                match packer.check_size() {
                    Ok(()) => emitter.emit_row(packer.as_row(), multiply_diffs(diff, *count)?, output)?,
                    Err(error) => output.emit_error(error, multiply_diffs(diff, *count)?)?,
                }
            }
        }
        Ok(())
    }
}

impl KeyedOperator for InequalityJoin {
    type State = KeyRows;
    type Cell = ();

    const HAS_REDUNDANT_OUTPUT: bool = true;

    fn get_key_arity(&self) -> usize {
        self.keys.get_arity()
    }

    fn set_needed_columns(&mut self, is_needed: &[bool]) {
        let (left, right) = is_needed.split_at(self.arities[0]);
        self.is_needed = [left.to_vec(), right.to_vec()];
    }

    fn project_operands(&self, side: usize, input: Mfp) -> Mfp {
        let columns = self.bound_columns[side].iter().copied().chain(list_needed_columns(&self.is_needed[side]));
        self.keys.project_operands(side, input, columns)
    }

    fn apply_updates(
        &mut self,
        side: usize,
        updates: Updates,
        table: &mut Table<Self>,
        output: &mut Output,
    ) -> SqlResult<()> {
        let (key_columns, columns) = updates.columns.split_at(self.get_key_arity());
        let (bound_columns, columns) = columns.split_at(self.bound_columns[side].len());
        let entries = table.find_or_insert_keys(key_columns, updates.diffs.len()).entries;
        let rows = PackedRows::pack_columns(columns, updates.diffs.len());
        let (mut probes, mut packer) = (Vec::with_capacity(entries.len()), KeyPacker::new());
        for (index, row) in rows.iter().enumerate().filter(|(index, _)| self.keys.can_match(key_columns, *index)) {
            charge_row(row);
            let (state, diff, arena) =
                (&mut table.get_slot_mut(entries[index]).value, updates.diffs[index], Arena::new());
            let values = Vec::from_iter(bound_columns.iter().map(|column| column.get_datum(index)));
            let bound = self.condition.bounds[side].evaluate(&values, &arena);
            state.count_rows(side, bound.as_ref().err(), diff, output)?;
            let Some(bound) = bound.ok().filter(|bound| !bound.is_null()) else { continue };
            self.pack_bound(side, bound, false, &mut packer);
            add_count(&mut state.entries, Key::from_bytes(finish_sort_entry(&mut packer, row)), diff);
            self.pack_bound(1 - side, bound, self.condition.is_strict, &mut packer);
            probes.push(Probe { key: entries[index], row: row.as_bytes(), first_partner: packer.finish(), diff });
        }
        probes.sort_unstable();
        let mut emitter = RowEmitter::default();
        for run in probes.chunk_by(|first, second| (first.key, first.row) == (second.key, second.row)) {
            self.emit_pairs(side, run, &table.get_slot(run[0].key).value, &mut emitter, output)?;
        }
        table.remove_unused(&entries, |rows| {
            rows.entries.is_empty() && rows.row_counts == [0; 2] && rows.errors.is_empty()
        });
        emitter.flush_rows(output)
    }

    fn flush_step(&mut self, _: &mut Table<Self>, _: &mut Output) -> SqlResult<()> {
        Ok(())
    }
}
