//! Access paths: how a selection is read from a table, resumably.

use std::ops::Bound;

use tidemark_repr::{Diff, RowRef, Timestamp};

use crate::entry::Slot;
use crate::ordered_index::{IndexHandle, IndexItem, LIVE, OrderedIndex};
use crate::selection::{KeyRange, ScanOrder, Selection, extract_key, has_prefix};
use crate::table::Table;

/// How many slots ahead a sequential scan loads rows.
const PREFETCH_DISTANCE: Slot = 8;

/// A position in the rows of one selection. It stays valid across writes and compaction as long as the
/// timestamp is pinned, because an entry with a visible version keeps its slot and its index keys.
pub(crate) enum Cursor {
    /// Lookups in the primary hash index.
    Primary { key_position: usize },
    /// One range of an ordered index, or one range per key.
    Ordered { index: IndexHandle, key_position: usize, last_visited: Option<IndexItem> },
    /// A filtered scan of all entries. The selection's keys must be sorted.
    Sequential { next_slot: Slot },
}

/// The parameters of one bounded step of a cursor.
pub(crate) struct ReadStep<'a, Visit> {
    pub table: &'a Table,
    pub timestamp: Timestamp,
    /// The number of entries that the step may still examine.
    pub entry_budget: usize,
    pub visit: Visit,
}

impl Cursor {
    pub fn new(table: &Table, selection: &Selection) -> Self {
        let columns = selection.get_columns();
        if columns.is_empty() {
            return Self::Sequential { next_slot: 0 };
        }
        if matches!(selection, Selection::Keys { .. }) && *columns == *table.key_columns {
            return Self::Primary { key_position: 0 };
        }
        let is_usable = |index: &&OrderedIndex| index.is_complete() && index.columns.starts_with(columns);
        match table.indexes.iter().find(is_usable) {
            Some(index) => Self::Ordered { index: index.columns.clone(), key_position: 0, last_visited: None },
            None => Self::Sequential { next_slot: 0 },
        }
    }

    pub fn is_sequential(&self) -> bool {
        matches!(self, Self::Sequential { .. })
    }

    /// Visits the next rows, and returns whether the selection is exhausted.
    pub fn advance(&mut self, selection: &Selection, step: &mut ReadStep<'_, impl FnMut(&RowRef, Diff)>) -> bool {
        match (self, selection) {
            (Self::Primary { key_position }, Selection::Keys { keys, .. }) => {
                for key in keys[*key_position..].iter().take(step.entry_budget) {
                    *key_position += 1;
                    for slot in step.table.iter_slots(key) {
                        step.visit_entry(slot, |_| true);
                    }
                }
                *key_position == keys.len()
            }
            (Self::Ordered { index, key_position, last_visited }, Selection::Keys { keys, .. }) => {
                let index = step.find_index(index);
                while let Some(key) = keys.get(*key_position) {
                    let start = last_visited.take().map_or_else(|| Bound::Included((key.clone(), 0)), Bound::Excluded);
                    let items = index.tree.range((start, Bound::Unbounded));
                    *last_visited = step.visit_items(index, items.take_while(|(item, _)| has_prefix(&item.0, key)));
                    if last_visited.is_some() {
                        return false;
                    }
                    *key_position += 1;
                    step.entry_budget = step.entry_budget.saturating_sub(1);
                    if step.entry_budget == 0 {
                        break;
                    }
                }
                *key_position == keys.len()
            }
            (Self::Ordered { index, last_visited, .. }, Selection::Range(range)) => {
                *last_visited = step.visit_range(step.find_index(index), range, last_visited.take());
                last_visited.is_none()
            }
            (Self::Sequential { next_slot }, _) => {
                let slot_count = step.table.entries.get_slot_count();
                for slot in (*next_slot..slot_count).take(step.entry_budget) {
                    step.table.entries[(slot + PREFETCH_DISTANCE).min(slot_count - 1)].prefetch_row();
                    step.visit_entry(slot, |row| selection.matches_row(row));
                    *next_slot += 1;
                }
                *next_slot == slot_count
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

    fn visit_entry(&mut self, slot: Slot, is_selected: impl Fn(&RowRef) -> bool) {
        if let Some((row, count)) = self.table.find_version(slot, self.timestamp)
            && is_selected(row)
        {
            (self.visit)(row, count);
        }
    }

    /// Visits `items` until the budget ends, and in that case returns the last one visited.
    fn visit_items(
        &mut self,
        index: &OrderedIndex,
        items: impl Iterator<Item = (&'a IndexItem, &'a Timestamp)>,
    ) -> Option<IndexItem> {
        for (item @ (key, slot), end) in items {
            let is_current = *end == LIVE && self.table.entries[*slot].begin <= self.timestamp;
            self.visit_entry(*slot, |row| is_current || extract_key(row, &index.columns) == *key);
            self.entry_budget = self.entry_budget.saturating_sub(1);
            if self.entry_budget == 0 {
                return Some(item.clone());
            }
        }
        None
    }

    fn visit_range(
        &mut self,
        index: &'a OrderedIndex,
        range: &KeyRange,
        last_visited: Option<IndexItem>,
    ) -> Option<IndexItem> {
        if range.order == ScanOrder::Descending {
            let end = last_visited.or_else(|| match &range.upper {
                Bound::Unbounded => None,
                Bound::Included(upper) => Some((upper.to_prefix_end(), 0)),
                Bound::Excluded(upper) => Some((upper.clone(), 0)),
            });
            let items = index.tree.range((Bound::Unbounded, end.map_or(Bound::Unbounded, Bound::Excluded)));
            return self.visit_items(index, items.rev().take_while(|(item, _)| range.is_above_lower(&item.0)));
        }
        let start = match (last_visited, &range.lower) {
            (Some(last_visited), _) => Bound::Excluded(last_visited),
            (None, Bound::Unbounded) => Bound::Unbounded,
            (None, Bound::Included(lower)) => Bound::Included((lower.clone(), 0)),
            (None, Bound::Excluded(lower)) => Bound::Included((lower.to_prefix_end(), 0)),
        };
        let items = index.tree.range((start, Bound::Unbounded));
        self.visit_items(index, items.take_while(|(item, _)| range.is_below_upper(&item.0)))
    }
}
