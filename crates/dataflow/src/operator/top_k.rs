//! `ORDER BY` with `LIMIT` and `OFFSET`, per group.
//!
//! A group's rows are split into three ordered tiers: those that the offset skips, those that are
//! selected, and the rest. Invariant: no row of a tier follows a row of a later tier, and a tier is
//! full unless all later ones are empty. An update moves only as many rows across each boundary as
//! its diff, so it costs `O(log n)` whatever the limit and the offset are. The output is the
//! change of the middle tier.
//!
//! Most groups have a few rows. Such a group is one sorted list, and its selected rows follow from their positions.

use std::cmp::Ordering;

use tidemark_columnar::PackedRows;
use tidemark_expr::{ColumnOrder, Mfp, ScalarExpr};
use tidemark_repr::hash::HashMap;
use tidemark_repr::short_bytes::compare_bytes;
use tidemark_repr::work::charge_rows;
use tidemark_repr::{Arena, Diff, Row, RowBatchBuilder, RowRef, SqlError, SqlResult, SqlState, prefetch_value};

use super::keyed::{KeyedOperator, Table};
use super::operands::Updates;
use crate::consolidation::take_consolidated;
use crate::graph::Output;
use crate::state::{OrderedMultiset, PackedEntries, PackedEntry, SortEntry, SortEntryPacker, split_sort_entry};

/// Adding a row to a tier, which is an ordered tree, costs about this many hash operators.
const TIER_COST_FACTOR: usize = 4;

/// Fewer bytes of changes are consolidated only when their step ends, which spares ordinary steps a second pass.
const MIN_CONSOLIDATED_BYTES: usize = 256 << 10;

const SELECTED: usize = 1;
const REST: usize = 2;

type Tiers = [OrderedMultiset; 3];

/// The sort entries of one group. Every multiplicity is positive.
pub(crate) enum GroupRows {
    Sorted(PackedEntries),
    Tiered(Box<Tiers>),
}

impl Default for GroupRows {
    fn default() -> Self {
        Self::Sorted(PackedEntries::default())
    }
}

/// The tiers of one group during an update.
struct Group<'a> {
    tiers: &'a mut Tiers,
    /// The offset and the limit.
    capacities: [Diff; 2],
    keeps_rest: bool,
    changes: &'a mut RowBatchBuilder,
}

impl Group<'_> {
    fn add_to_tier(&mut self, tier: usize, entry: &SortEntry, count: Diff) {
        charge_rows(TIER_COST_FACTOR);
        if tier == SELECTED {
            self.changes.push(entry.get_row(), count);
        }
        if tier != REST || self.keeps_rest {
            self.tiers[tier].insert_copies(entry, count);
        }
    }

    fn remove_from_tier(&mut self, tier: usize, entry: &SortEntry, count: Diff) -> Diff {
        let removed_count = self.tiers[tier].remove_copies(entry, count);
        if tier == SELECTED && removed_count > 0 {
            self.changes.push(entry.get_row(), -removed_count);
        }
        removed_count
    }

    fn move_copies(&mut self, source: usize, target: usize, entry: SortEntry, count: Diff) {
        self.remove_from_tier(source, &entry, count);
        self.add_to_tier(target, &entry, count);
    }

    /// Returns by how many rows `tier` exceeds its capacity.
    fn get_excess(&self, tier: usize) -> Diff {
        self.tiers[tier].get_total() - self.capacities[tier]
    }

    fn insert_copies(&mut self, entry: &SortEntry, count: Diff) {
        let accepts_entry = |tier: &usize| {
            let last = self.tiers[*tier].get_last();
            self.get_excess(*tier) < 0 || last.is_some_and(|(last, _)| entry < last)
        };
        let first_tier = (0..REST).find(accepts_entry).unwrap_or(REST);
        self.add_to_tier(first_tier, entry, count);
        for tier in first_tier..REST {
            while let excess @ 1.. = self.get_excess(tier)
                && let Some((last, count)) = self.tiers[tier].get_last()
            {
                self.move_copies(tier, tier + 1, last.clone(), count.min(excess));
            }
        }
    }

    /// Returns how many of the `count` copies were not present.
    fn remove_copies(&mut self, entry: &SortEntry, mut count: Diff) -> Diff {
        for tier in (0..=REST).rev() {
            if count > 0 {
                count -= self.remove_from_tier(tier, entry, count);
            }
        }
        for tier in 0..REST {
            for source in tier + 1..=REST {
                while let excess @ ..0 = self.get_excess(tier)
                    && let Some((first, count)) = self.tiers[source].get_first()
                {
                    self.move_copies(source, tier, first.clone(), count.min(-excess));
                }
            }
        }
        count
    }

    fn is_empty(&self) -> bool {
        self.tiers.iter().all(|tier| tier.get_total() == 0)
    }
}

/// The rows at a range of positions within each group.
pub(crate) struct TopK {
    arity: usize,
    group_key: Vec<usize>,
    capacities: [Diff; 2],
    /// Without retractions, a row that is not selected never will be.
    is_monotonic: bool,
    entry_packer: SortEntryPacker,
    /// Retractions that arrived before their insertions.
    early_retractions: HashMap<Row, Diff>,
    changes: RowBatchBuilder,
    /// The size of `changes` after their last consolidation in this step.
    consolidated_bytes: usize,
}

impl TopK {
    pub fn new(
        arity: usize,
        group_key: &[usize],
        order: &[ColumnOrder],
        limit: &Option<ScalarExpr>,
        offset: &Option<ScalarExpr>,
        is_monotonic: bool,
    ) -> SqlResult<Self> {
        let offset = evaluate_row_count(offset, "OFFSET", SqlState(*b"2201X"))?;
        let limit = evaluate_row_count(limit, "LIMIT", SqlState(*b"2201W"))?;
        Ok(Self {
            arity,
            group_key: group_key.to_vec(),
            capacities: [offset.unwrap_or(0), limit.unwrap_or(Diff::MAX)],
            is_monotonic,
            entry_packer: SortEntryPacker::new(order),
            early_retractions: HashMap::default(),
            changes: RowBatchBuilder::new(),
            consolidated_bytes: 0,
        })
    }

    /// Adds `diff` copies of the sort `entry` to `rows`. Returns how many retracted copies were not present.
    fn update_group(&mut self, rows: &mut GroupRows, entry: &[u8], diff: Diff) -> Diff {
        let (capacities, keeps_rest) = (self.capacities, !self.is_monotonic);
        match rows {
            GroupRows::Sorted(entries) if diff < 0 || !entries.is_too_long() => self.update_list(entries, entry, diff),
            GroupRows::Sorted(entries) => {
                let mut tiers = Box::<Tiers>::default();
                let mut group =
                    Group { tiers: &mut tiers, capacities, keeps_rest, changes: &mut RowBatchBuilder::new() };
                entries
                    .iter()
                    .for_each(|(_, stored)| group.insert_copies(&SortEntry::new(stored.bytes), stored.multiplicity));
                *rows = GroupRows::Tiered(tiers);
                self.update_group(rows, entry, diff)
            }
            GroupRows::Tiered(tiers) => {
                let mut group = Group { tiers, capacities, keeps_rest, changes: &mut self.changes };
                if diff > 0 {
                    group.insert_copies(&SortEntry::new(entry), diff);
                    return 0;
                }
                let missing_count = group.remove_copies(&SortEntry::new(entry), -diff);
                if group.is_empty() {
                    *rows = GroupRows::default();
                }
                missing_count
            }
        }
    }

    fn update_list(&mut self, entries: &mut PackedEntries, bytes: &[u8], diff: Diff) -> Diff {
        let (start, end) = (self.capacities[0], self.capacities[0].saturating_add(self.capacities[SELECTED]));
        let count_selected =
            |position: Diff, count: Diff| (position + count).clamp(start, end) - position.clamp(start, end);
        let (mut position, mut range, mut old_count) = (0, entries.get_end(), 0);
        for (stored_range, stored) in entries.iter() {
            match compare_bytes(stored.bytes, bytes) {
                Ordering::Less => {
                    position += stored.multiplicity;
                    continue;
                }
                Ordering::Equal => (range, old_count) = (stored_range, stored.multiplicity),
                Ordering::Greater => range = stored_range.start..stored_range.start,
            }
            break;
        }
        if self.is_monotonic && position >= end {
            return 0;
        }
        let multiplicity = (old_count + diff).max(0);
        let offset = entries.replace_entry(range, PackedEntry { bytes, multiplicity, match_count: 0 });
        let mut record_change =
            |bytes, diff| self.changes.extend((diff != 0).then(|| (split_sort_entry(bytes).1, diff)));
        record_change(bytes, count_selected(position, multiplicity) - count_selected(position, old_count));
        let mut unselected_range = None;
        for (range, later) in entries.iter_from(offset) {
            if !self.is_monotonic && position + old_count.min(multiplicity) >= end {
                break;
            }
            let [before, after] =
                [old_count, multiplicity].map(|count| count_selected(position + count, later.multiplicity));
            record_change(later.bytes, after - before);
            unselected_range = (position + multiplicity >= end).then_some(range);
            position += later.multiplicity;
        }
        if let Some(range) = unselected_range.filter(|_| self.is_monotonic) {
            entries.replace_entry(range, PackedEntry { bytes, multiplicity: 0, match_count: 0 });
        }
        multiplicity - old_count - diff
    }

    /// Consolidates the changes whenever they have doubled. Each input row can displace a selected one, so those of a
    /// snapshot would otherwise be twice as large as the state.
    fn consolidate_large_changes(&mut self) {
        if self.changes.get_byte_size() >= MIN_CONSOLIDATED_BYTES.max(2 * self.consolidated_bytes) {
            for (row, diff) in &take_consolidated(&mut self.changes) {
                self.changes.push(row, diff);
            }
            self.consolidated_bytes = self.changes.get_byte_size();
        }
    }

    /// Returns the part of the positive `diff` that no early retraction cancels.
    fn cancel_early_retractions(&mut self, row: &RowRef, diff: Diff) -> Diff {
        let Some(retracted_count) = self.early_retractions.remove(row) else {
            return diff;
        };
        if retracted_count > diff {
            (self.early_retractions).insert(row.to_row(), retracted_count - diff);
        }
        (diff - retracted_count).max(0)
    }
}

fn evaluate_row_count(expression: &Option<ScalarExpr>, clause: &str, state: SqlState) -> SqlResult<Option<Diff>> {
    let Some(expression) = expression else {
        return Ok(None);
    };
    match expression.evaluate(&[], &Arena::new())?.as_int() {
        Some(..0) => Err(SqlError::new(state, format!("{clause} must not be negative"))),
        row_count => Ok(row_count),
    }
}

impl KeyedOperator for TopK {
    type State = GroupRows;
    type Cell = ();

    fn get_key_arity(&self) -> usize {
        self.group_key.len()
    }

    fn project_operands(&self, _: usize, input: Mfp) -> Mfp {
        input.project(self.group_key.iter().copied().chain(0..self.arity))
    }

    fn apply_updates(&mut self, _: usize, updates: Updates, groups: &mut Table<Self>, _: &mut Output) -> SqlResult<()> {
        let (key_columns, columns) = updates.columns.split_at(self.get_key_arity());
        let group_ids = groups.find_or_insert_keys(key_columns, updates.diffs.len()).entries;
        for group_id in &group_ids {
            match &groups.get_slot(*group_id).value {
                GroupRows::Sorted(entries) => entries.prefetch_entries(),
                GroupRows::Tiered(tiers) => prefetch_value(&**tiers),
            }
        }
        let rows = PackedRows::pack_columns(columns, updates.diffs.len());
        let mut entries = PackedRows::with_capacity(group_ids.len(), 2 * rows.get_byte_size());
        for (index, (row, group_id)) in rows.iter().zip(&group_ids).enumerate() {
            entries.push_concatenation(RowRef::from_bytes(self.entry_packer.pack_entry(row, columns, index)), None);
            if let GroupRows::Tiered(tiers) = &groups.get_slot(*group_id).value {
                tiers.iter().for_each(|tier| tier.prefetch_row(row));
            }
        }
        for (index, (entry, &(mut diff))) in entries.iter().zip(updates.diffs).enumerate() {
            if diff > 0 && !self.early_retractions.is_empty() {
                diff = self.cancel_early_retractions(rows.get_row(index), diff);
            }
            let (previous_change_count, group) = (self.changes.len(), &mut groups.get_slot_mut(group_ids[index]).value);
            if diff != 0
                && let missing_count @ 1.. = self.update_group(group, entry.as_bytes(), diff)
            {
                *self.early_retractions.entry(rows.get_row(index).to_row()).or_default() += missing_count;
            }
            // Only an update that displaces a row has several changes.
            if self.changes.len() > previous_change_count + 1 {
                self.consolidate_large_changes();
            }
        }
        groups.remove_unused(
            &group_ids,
            |rows| matches!(rows, GroupRows::Sorted(entries) if entries.get_entry_count() == 0),
        );
        Ok(())
    }

    fn flush_step(&mut self, _: &mut Table<Self>, output: &mut Output) -> SqlResult<()> {
        if !self.changes.is_empty() {
            let changes = take_consolidated(&mut std::mem::take(&mut self.changes));
            output.emit_rows(&changes)?;
        }
        self.consolidated_bytes = 0;
        self.early_retractions.shrink_to_fit();
        Ok(())
    }

    fn merge_shard(&mut self, shard: Self) {
        self.early_retractions.extend(shard.early_retractions);
    }
}
