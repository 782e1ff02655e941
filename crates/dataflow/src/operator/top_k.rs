//! `ORDER BY` with `LIMIT` and `OFFSET`, per group.
//!
//! A group's rows are split into three ordered tiers: those that the offset skips, those that are
//! selected, and the rest. Invariant: no row of a tier follows a row of a later tier, and a tier is
//! full unless all later ones are empty. An update moves only as many rows across each boundary as
//! its diff, so it costs `O(log n)` whatever the limit and the offset are. The output is the
//! change of the middle tier.

use tidemark_expr::{ColumnOrder, ScalarExpr};
use tidemark_repr::hash::HashMap;
use tidemark_repr::work::charge_rows;
use tidemark_repr::{Arena, Diff, KeyPacker, Row, RowBatchBuilder, RowRef, SqlError, SqlResult, SqlState};

use super::keyed::{KeyedOperator, Update};
use crate::consolidation::take_consolidated;
use crate::graph::Output;
use crate::state::{KeyTable, OrderedMultiset, SlotIndex, SortEntry, SortEntryPacker};

/// Adding a row to a tier, which is an ordered tree, costs about this many hash operators.
const TIER_COST_FACTOR: usize = 4;

/// Fewer bytes of changes are consolidated only when their step ends, which spares ordinary steps a second pass.
const MIN_CONSOLIDATED_BYTES: usize = 256 << 10;

const SELECTED: usize = 1;
const REST: usize = 2;

type Tiers = [OrderedMultiset; 3];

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
        group_key: &[usize],
        order: &[ColumnOrder],
        limit: &Option<ScalarExpr>,
        offset: &Option<ScalarExpr>,
        is_monotonic: bool,
    ) -> SqlResult<Self> {
        let offset = evaluate_row_count(offset, "OFFSET", SqlState(*b"2201X"))?;
        let limit = evaluate_row_count(limit, "LIMIT", SqlState(*b"2201W"))?;
        Ok(Self {
            group_key: group_key.to_vec(),
            capacities: [offset.unwrap_or(0), limit.unwrap_or(Diff::MAX)],
            is_monotonic,
            entry_packer: SortEntryPacker::new(order),
            early_retractions: HashMap::default(),
            changes: RowBatchBuilder::new(),
            consolidated_bytes: 0,
        })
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
    type State = Tiers;

    fn encode_key(&mut self, update: Update, key: &mut KeyPacker, _: &mut Output) -> SqlResult<bool> {
        key.pack_columns(update.row, &self.group_key);
        Ok(true)
    }

    fn prefetch_state(&self, tiers: &Tiers, update: Update) {
        tiers.iter().for_each(|tier| tier.prefetch_row(update.row));
    }

    fn apply_update(
        &mut self,
        update: Update,
        groups: &mut KeyTable<Self::State>,
        slot_index: SlotIndex,
        _: &mut Output,
    ) -> SqlResult<()> {
        let Update { row, mut diff, .. } = update;
        if diff > 0 && !self.early_retractions.is_empty() {
            diff = self.cancel_early_retractions(row, diff);
        }
        let entry = &SortEntry::new(self.entry_packer.pack_entry(row));
        let previous_change_count = self.changes.len();
        let mut group = Group {
            tiers: groups.get_value(slot_index),
            capacities: self.capacities,
            keeps_rest: !self.is_monotonic,
            changes: &mut self.changes,
        };
        if diff > 0 {
            group.insert_copies(entry, diff);
        } else if let missing_count @ 1.. = group.remove_copies(entry, -diff) {
            *self.early_retractions.entry(row.to_row()).or_default() += missing_count;
        }
        if group.is_empty() {
            groups.remove_entry(slot_index);
        }
        // Only an update that displaces a row has several changes.
        if self.changes.len() > previous_change_count + 1 {
            self.consolidate_large_changes();
        }
        Ok(())
    }

    fn flush_step(&mut self, _: &mut KeyTable<Self::State>, output: &mut Output) -> SqlResult<()> {
        if !self.changes.is_empty() {
            for (row, diff) in &take_consolidated(&mut self.changes) {
                output.emit_row(row, diff)?;
            }
        }
        self.consolidated_bytes = 0;
        self.early_retractions.shrink_to_fit();
        Ok(())
    }

    fn merge_shard(&mut self, shard: Self) {
        self.early_retractions.extend(shard.early_retractions);
    }
}
