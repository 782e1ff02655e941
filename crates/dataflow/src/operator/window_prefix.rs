//! The summary of the first rows of a window partition, from which ranks and running totals continue.
//!
//! **Invariant:** a [`Prefix`] describes the current copies of all entries through its last one. It is shortened before one of
//! those changes. A step then evaluates only the rows from its first change on, and moving the end of the prefix costs no
//! more than this step and the previous one do anyway.

use std::collections::BTreeMap;
use std::ops::Bound;

use tidemark_expr::{Accumulator, AggregateExpr, AggregateKind, FloatSequence, FrameBound, WindowExpr, WindowFrame};
use tidemark_repr::{Arena, Diff, Key, SqlResult};

use super::window::Copies;
use super::window_function::{WindowFunctions, append_arguments, find_reach};
use crate::graph::charge_row;
use crate::state::split_sort_entry;

type Rows = BTreeMap<Key, Copies>;

/// Returns the aggregate of `function` and the end of its frame, if that starts with the partition.
fn as_running_aggregate(function: &WindowExpr) -> Option<(&AggregateExpr, FrameBound)> {
    match function {
        WindowExpr::Aggregate(aggregate, WindowFrame { start: FrameBound::Unbounded, end }) => Some((aggregate, *end)),
        _ => None,
    }
}

/// Like [`find_reach`], apart from the peers of the current row and from what a [`Prefix`] provides.
pub(super) fn find_reach_after_prefix(function: &WindowExpr) -> Option<usize> {
    use AggregateKind::*;
    let Some((aggregate, end)) = as_running_aggregate(function) else {
        let is_rank =
            matches!(function, WindowExpr::RowNumber | WindowExpr::Position | WindowExpr::Rank | WindowExpr::DenseRank);
        return if is_rank { Some(0) } else { find_reach(function) };
    };
    let has_small_state = matches!(
        aggregate.function.kind,
        Count | Sum(_) | Avg(_) | Dispersion { .. } | Sequential(_) | Min | Max | BoolAnd | BoolOr | BitAnd | BitOr
    );
    match end {
        FrameBound::Peers if has_small_state => Some(0),
        FrameBound::Rows(offset) if has_small_state => u16::try_from(offset.unsigned_abs()).ok().map(usize::from),
        _ => None,
    }
}

/// What one function keeps of the prefix.
enum RunningState {
    None,
    Accumulator(Accumulator),
    /// A float aggregate accepts no retraction, so this has its state before the first row and after each one.
    Floats(Vec<FloatSequence>),
}

/// The state of one function after a prefix. Its size does not depend on the number of rows.
pub(super) struct InitialState {
    pub rank_offset: i64,
    pub accumulator: Option<Accumulator>,
    pub sequence: Option<FloatSequence>,
}

/// The rows before those that are evaluated.
#[derive(Default)]
pub(super) struct Prefix {
    last_entry: Option<Key>,
    pub row_count: Diff,
    pub peer_group_count: Diff,
    /// One for each function, or none in the default value.
    states: Vec<RunningState>,
}

fn list_entries_before<'a>(rows: &'a Rows, entry: &Key) -> impl Iterator<Item = &'a Key> + use<'a> {
    rows.range::<Key, _>(..entry).rev().filter(|(_, copies)| copies.count > 0).map(|(entry, _)| entry)
}

fn are_peers(first: &Key, second: &Key, window: &WindowFunctions) -> bool {
    let [first, second] = [first, second].map(|entry| split_sort_entry(entry.as_bytes()).1);
    charge_row(first);
    window.order.iter().all(|item| first.get_datum(item.column) == second.get_datum(item.column))
}

impl Prefix {
    /// Creates the prefix without rows.
    pub fn new(window: &WindowFunctions) -> Self {
        let create_state = |function| match as_running_aggregate(function) {
            None => RunningState::None,
            Some((aggregate, _)) => match aggregate.function.kind {
                AggregateKind::Sequential(statistic) => RunningState::Floats(vec![FloatSequence::new(statistic)]),
                _ => RunningState::Accumulator(Accumulator::new(&aggregate.function, aggregate.is_distinct)),
            },
        };
        Self { states: window.functions.iter().map(create_state).collect(), ..Self::default() }
    }

    /// Returns the state from which `function`, which is at `index` in its window, continues.
    pub fn resume_function(&self, index: usize, function: &WindowExpr) -> SqlResult<InitialState> {
        use AggregateKind::{BitAnd, BitOr, Max, Min};
        let rank_offset = if *function == WindowExpr::DenseRank { self.peer_group_count } else { self.row_count };
        let mut state = InitialState { rank_offset, accumulator: None, sequence: None };
        match (self.states.get(index), as_running_aggregate(function)) {
            // These store all inputs, for which their result can stand.
            (Some(RunningState::Accumulator(accumulator)), Some((AggregateExpr { function, .. }, _)))
                if matches!(function.kind, Min | Max | BitAnd | BitOr) =>
            {
                let resumed = state.accumulator.insert(Accumulator::new(function, false));
                resumed.update(&[accumulator.finish(function, &Arena::new())?], 1);
            }
            (Some(RunningState::Accumulator(accumulator)), _) => state.accumulator = Some(accumulator.clone()),
            (Some(RunningState::Floats(sequences)), _) => state.sequence = sequences.last().copied(),
            _ => {}
        }
        Ok(state)
    }

    /// Appends `diff` copies of `entry` to the rows through `self.last_entry`, or reverses that for a negative `diff`.
    fn update_summary(&mut self, entry: &Key, diff: Diff, window: &WindowFunctions) {
        self.row_count += diff;
        if !self.last_entry.as_ref().is_some_and(|previous| are_peers(entry, previous, window)) {
            self.peer_group_count += diff.signum();
        }
        for (function, state) in window.functions.iter().zip(&mut self.states) {
            let Some((aggregate, _)) = as_running_aggregate(function) else { continue };
            let arena = Arena::new();
            let mut columns = split_sort_entry(entry.as_bytes()).1.unpack();
            let Ok(Some(arguments)) = append_arguments(aggregate, &mut columns, &arena) else { continue };
            match state {
                RunningState::None => {}
                RunningState::Accumulator(accumulator) => accumulator.update(&columns[arguments], diff),
                RunningState::Floats(sequences) => {
                    let mut sequence = *sequences.last().expect("the state of no rows stays");
                    sequences.resize_with(sequences.len().saturating_add_signed(diff as isize), || {
                        sequence.push_value(columns[arguments.start]);
                        sequence
                    });
                }
            }
        }
    }

    /// Removes the rows from `entry` on.
    pub fn truncate_at(&mut self, entry: &Key, rows: &Rows, window: &WindowFunctions) {
        while let Some(removed) = self.last_entry.take_if(|last| &*last >= entry) {
            self.last_entry = list_entries_before(rows, &removed).next().cloned();
            self.update_summary(&removed, -rows[&removed].count, window);
        }
    }

    /// Ends the prefix between two groups of peers, and at least `margin` rows before the peers of `changed_entry` unless
    /// it is then empty. Returns the lower bound of the remaining entries.
    pub fn move_before(&mut self, changed_entry: &Key, margin: usize, rows: &Rows, window: &WindowFunctions) -> Key {
        let find_first_peer = |entry| {
            list_entries_before(rows, entry).take_while(|other| are_peers(other, entry, window)).last().unwrap_or(entry)
        };
        let first_peer = find_first_peer(changed_entry);
        let start = find_first_peer(list_entries_before(rows, first_peer).take(margin).last().unwrap_or(first_peer));
        self.truncate_at(start, rows, window);
        let added = (self.last_entry.clone().map_or(Bound::Unbounded, Bound::Excluded), Bound::Excluded(start.clone()));
        for (entry, copies) in rows.range(added).filter(|(_, copies)| copies.count > 0) {
            self.update_summary(entry, copies.count, window);
            self.last_entry = Some(entry.clone());
        }
        start.clone()
    }
}
