//! Access paths: how a selection is read from a table, resumably.

use std::ops::{Bound, ControlFlow};

use smallvec::SmallVec;
use tidemark_repr::{Diff, Key, RowRef};

use crate::cell_heap::CellAddress;
use crate::item_tree::{ItemRange, Lifetime, Position};
use crate::ordered_index::{IndexHandle, OrderedIndex};
use crate::selection::{KeyRange, ScanOrder, Selection, inspect_key};
use crate::table::Table;
use crate::version::{Sequence, Slot, Version};

/// A scan starts loading this many cells before it reads the first.
const PREFETCHED_CELL_COUNT: usize = 32;
/// A step ends after rows of this size, so that large rows hold the lock no longer than small ones.
pub(crate) const STEP_BYTES: usize = 256 << 10;

/// A position in the rows of one selection. It stays valid across writes and compaction as long as the
/// timestamp is pinned, because a row with a visible version keeps its slot and its index items.
pub(crate) enum Cursor {
    /// Lookups in the primary hash index, each followed by the key's duplicates.
    Primary { key_position: usize, next_item: Option<Position<Key>> },
    /// One range of an ordered index, or one range per key.
    Ordered { index: IndexHandle, key_position: usize, next_item: Option<Position<Key>> },
    /// A filtered scan of all slots. The selection's keys must be sorted.
    Sequential { next_slot: Slot },
}

/// The parameters of one bounded step of a cursor.
pub(crate) struct ReadStep<'a, Visit> {
    pub table: &'a Table,
    pub horizon: Sequence,
    /// The number of entries that the step may still examine.
    pub entry_budget: usize,
    /// The size of the rows that it may still visit. The last one can exceed it.
    pub byte_budget: usize,
    pub visit: Visit,
}

impl Cursor {
    pub fn new(table: &Table, selection: &Selection) -> Self {
        let columns = selection.get_columns();
        if columns.is_empty() {
            return Self::Sequential { next_slot: 0 };
        }
        if matches!(selection, Selection::Keys { .. }) && *columns == *table.rows.key.columns {
            return Self::Primary { key_position: 0, next_item: None };
        }
        let is_usable = |index: &&OrderedIndex| index.is_complete() && index.columns.starts_with(columns);
        match table.indexes.iter().find(is_usable) {
            Some(index) => Self::Ordered { index: index.columns.clone(), key_position: 0, next_item: None },
            None => Self::Sequential { next_slot: 0 },
        }
    }

    pub fn is_sequential(&self) -> bool {
        matches!(self, Self::Sequential { .. })
    }

    /// Visits the next rows, and returns whether the selection is exhausted.
    pub fn advance(&mut self, selection: &Selection, step: &mut ReadStep<'_, impl FnMut(&RowRef, Diff)>) -> bool {
        match (self, selection) {
            (Self::Primary { key_position, next_item }, Selection::Keys { keys, .. }) => {
                while let Some(key) = keys.get(*key_position).filter(|_| step.entry_budget > 0) {
                    if next_item.is_none() {
                        step.visit_first_row(key);
                    }
                    let start = next_item.take();
                    if step.table.has_duplicates() {
                        *next_item = step.visit_key_items(&step.table.duplicates, key, start);
                    }
                    *key_position += usize::from(next_item.is_none());
                }
                *key_position == keys.len()
            }
            (Self::Ordered { index, key_position, next_item }, Selection::Keys { keys, .. }) => {
                let index = step.find_index(index);
                while let Some(key) = keys.get(*key_position).filter(|_| step.entry_budget > 0) {
                    *next_item = step.visit_key_items(index, key, next_item.take());
                    *key_position += usize::from(next_item.is_none());
                    step.entry_budget = step.entry_budget.saturating_sub(1);
                }
                *key_position == keys.len()
            }
            (Self::Ordered { index, next_item, .. }, Selection::Range(range)) => {
                *next_item = step.visit_range(step.find_index(index), range, next_item.take());
                next_item.is_none()
            }
            (Self::Sequential { next_slot }, _) => {
                while step.entry_budget > 0 {
                    let Some(slot) = step.visit_slots(*next_slot, selection) else { return true };
                    *next_slot = slot;
                }
                false
            }
            _ => unreachable!("a cursor is used with the selection that it was created for"),
        }
    }
}

impl<'a, Visit: FnMut(&RowRef, Diff)> ReadStep<'a, Visit> {
    fn find_index(&self, handle: &IndexHandle) -> &'a OrderedIndex {
        let mut indexes = self.table.indexes.iter();
        indexes.find(|index| index.columns == *handle).expect("an index in use is not dropped")
    }

    #[inline]
    fn visit_version(&mut self, version: &Version<'_>) {
        (self.visit)(version.row, version.count);
        self.byte_budget = self.byte_budget.saturating_sub(version.row.as_bytes().len());
        if self.byte_budget == 0 {
            self.entry_budget = 0;
        }
    }

    #[inline]
    fn visit_first_row(&mut self, key: &Key) {
        let rows = &self.table.rows;
        self.entry_budget -= 1;
        if let Some((_, current)) = rows.find_by_key(rows.key.hash_bytes(key), key)
            && let Some(version) = self.table.find_visible_version(current, self.horizon)
        {
            self.visit_version(&version);
        }
    }

    /// Visits one group of slots from `start` on, and returns the slot after it unless that is the end.
    fn visit_slots(&mut self, start: Slot, selection: &Selection) -> Option<Slot> {
        let rows = &self.table.rows;
        let mut addresses = SmallVec::<[CellAddress; PREFETCHED_CELL_COUNT]>::new();
        let mut group_budget = self.entry_budget.min(PREFETCHED_CELL_COUNT);
        self.entry_budget -= group_budget;
        let next_slot = rows.get_slots().visit_slots(start, self.horizon, &mut group_budget, |address| {
            rows.prefetch_cell(address);
            addresses.push(address);
        });
        for address in addresses {
            let current = rows.get_version(address);
            if self.byte_budget == 0 {
                return Some(current.slot);
            }
            let version = self.table.find_visible_version(current, self.horizon);
            if let Some(version) = version.filter(|version| selection.matches_row(version.row)) {
                self.visit_version(&version);
            }
        }
        next_slot
    }

    /// Visits the items of `range` until the budget ends, and in that case returns the first one that is left.
    fn visit_items(&mut self, index: &OrderedIndex, range: &ItemRange<'_>) -> Option<Position<Key>> {
        let mut items = SmallVec::<[_; PREFETCHED_CELL_COUNT]>::new();
        let result = index.tree.visit_items(range, |position, lifetime| {
            if self.entry_budget == 0 {
                return ControlFlow::Break(position.into_owned());
            }
            self.entry_budget -= 1;
            self.table.rows.get_slots().prefetch_address(position.slot);
            items.push((position, lifetime));
            if items.len() == PREFETCHED_CELL_COUNT {
                self.visit_item_group(index, &std::mem::take(&mut items))?;
            }
            ControlFlow::Continue(())
        });
        self.visit_item_group(index, &items).break_value().or(result.break_value())
    }

    fn visit_item_group(
        &mut self,
        index: &OrderedIndex,
        items: &[(Position<&[u8]>, Lifetime)],
    ) -> ControlFlow<Position<Key>> {
        let rows = &self.table.rows;
        let cells = items.iter().filter_map(|item| Some((item, rows.get_slots().find_address(item.0.slot)?)));
        cells.clone().for_each(|(_, address)| rows.prefetch_cell(address));
        for ((position, lifetime), address) in cells {
            if self.byte_budget == 0 {
                return ControlFlow::Break(position.into_owned());
            }
            let current = rows.get_version(address);
            let Some(version) = self.table.find_visible_version(current, self.horizon) else { continue };
            let is_current = lifetime.get_end() == Lifetime::NO_END && current.begin < self.horizon;
            let is_item_key = |key: &[u8]| Position::new(key, position.slot).compare(*position).is_eq();
            if is_current || inspect_key(version.row, &index.columns, is_item_key) {
                self.visit_version(&version);
            }
        }
        ControlFlow::Continue(())
    }

    /// Visits the items whose leading columns are `key`, from `next_item` on if there is one.
    fn visit_key_items(
        &mut self,
        index: &OrderedIndex,
        key: &Key,
        next_item: Option<Position<Key>>,
    ) -> Option<Position<Key>> {
        let end = key.to_prefix_end();
        let lower = next_item.as_ref().map_or_else(|| Position::new(key, 0), Position::as_ref);
        let range = ItemRange { lower, upper: Position::new(&end, 0), horizon: self.horizon, is_descending: false };
        self.visit_items(index, &range)
    }

    fn visit_range(
        &mut self,
        index: &OrderedIndex,
        keys: &KeyRange,
        next_item: Option<Position<Key>>,
    ) -> Option<Position<Key>> {
        let lower = match &keys.lower {
            Bound::Unbounded => Key::EMPTY,
            Bound::Included(lower) => lower.clone(),
            Bound::Excluded(lower) => lower.to_prefix_end(),
        };
        let upper = match &keys.upper {
            Bound::Unbounded => Key::EMPTY.to_prefix_end(),
            Bound::Included(upper) => upper.to_prefix_end(),
            Bound::Excluded(upper) => upper.clone(),
        };
        let mut range = ItemRange {
            lower: Position::new(&lower, 0),
            upper: Position::new(&upper, 0),
            horizon: self.horizon,
            is_descending: keys.order == ScanOrder::Descending,
        };
        match next_item.as_ref().map(Position::as_ref) {
            Some(position) if range.is_descending => {
                range.upper = position;
                range.upper.slot += 1;
            }
            Some(position) => range.lower = position,
            None => {}
        }
        self.visit_items(index, &range)
    }
}
