//! The peers and the frame of each row of a window partition.

use std::cmp::Ordering;
use std::ops::Range;

use tidemark_expr::{ColumnOrder, FrameBound, RangeLimits, WindowFrame};
use tidemark_repr::work::charge_rows;
use tidemark_repr::{Arena, Datum, SqlError, SqlResult};

use crate::graph::charge_row;
use crate::state::split_sort_entry;

pub(super) struct InputRow<'a> {
    pub columns: Vec<Datum<'a>>,
    /// The indexes of the rows with the same sort key.
    pub peers: Range<usize>,
    pub dense_rank: usize,
}

pub(super) fn decode_rows<'a>(entries: &[&'a [u8]], order: &[ColumnOrder]) -> Vec<InputRow<'a>> {
    let decode_row = |entry: &&'a [u8]| {
        let row = split_sort_entry(entry).1;
        charge_row(row);
        InputRow { columns: row.unpack(), peers: 0..0, dense_rank: 0 }
    };
    let are_peers = |left: &InputRow, right: &InputRow| {
        order.iter().all(|item| left.columns[item.column] == right.columns[item.column])
    };
    let mut rows: Vec<_> = entries.iter().map(decode_row).collect();
    let mut peers = 0..0;
    for (group_index, peer_rows) in rows.chunk_by_mut(are_peers).enumerate() {
        peers = peers.end..peers.end + peer_rows.len();
        for row in peer_rows {
            row.peers = peers.clone();
            row.dense_rank = group_index + 1;
        }
    }
    rows
}

/// Returns the indexes of the `frame` of each row. Both ends never decrease.
pub(super) fn list_frames(
    frame: &WindowFrame,
    limits: Option<&RangeLimits>,
    rows: &[InputRow],
) -> SqlResult<Vec<Range<usize>>> {
    let (starts, ends) = (list_bounds(frame.start, false, limits, rows)?, list_bounds(frame.end, true, limits, rows)?);
    Ok(starts.into_iter().zip(ends).map(|(start, end)| start..end.max(start)).collect())
}

/// Returns the first index of each row's frame, or with `is_end` the index after its last.
fn list_bounds(
    bound: FrameBound,
    is_end: bool,
    limits: Option<&RangeLimits>,
    rows: &[InputRow],
) -> SqlResult<Vec<usize>> {
    let add_offset = |index: usize, offset: i64| (index + usize::from(is_end)).saturating_add_signed(offset as isize);
    Ok(match bound {
        FrameBound::Unbounded => vec![if is_end { rows.len() } else { 0 }; rows.len()],
        FrameBound::Peers => rows.iter().map(|row| get_peer_bound(row, is_end)).collect(),
        FrameBound::Rows(offset) => (0..rows.len()).map(|index| add_offset(index, offset).min(rows.len())).collect(),
        FrameBound::Groups(offset) => {
            let mut group_starts = Vec::from_iter(rows.iter().map(|row| row.peers.start));
            group_starts.dedup();
            let find_start = |row: &InputRow| group_starts.get(add_offset(row.dense_rank - 1, offset)).copied();
            rows.iter().map(|row| find_start(row).unwrap_or(rows.len())).collect()
        }
        FrameBound::Range { .. } => {
            list_range_bounds(limits.ok_or_else(|| SqlError::internal("a RANGE frame has no limits"))?, is_end, rows)?
        }
    })
}

fn get_peer_bound(row: &InputRow, is_end: bool) -> usize {
    if is_end { row.peers.end } else { row.peers.start }
}

/// As in PostgreSQL, a bound only moves forward, although subtracting a month from a later time can give an earlier one.
fn list_range_bounds(limits: &RangeLimits, is_end: bool, rows: &[InputRow]) -> SqlResult<Vec<usize>> {
    let (mut bounds, mut bound, mut arena) = (Vec::with_capacity(rows.len()), 0, Arena::new());
    for (index, row) in rows.iter().enumerate() {
        charge_rows(1);
        arena.reset();
        let limit = limits.limits[usize::from(is_end)].evaluate(&row.columns, &arena)?;
        if limit.is_null() {
            bound = get_peer_bound(row, is_end);
        }
        while let Some(candidate) = rows.get(bound).filter(|_| !limit.is_null()) {
            arena.start_row();
            let ordering = match limits.key.evaluate(&candidate.columns, &arena)? {
                Datum::Null => bound.cmp(&index),
                key if limits.is_descending => limit.cmp(&key),
                key => key.cmp(&limit),
            };
            if ordering == Ordering::Greater || (ordering == Ordering::Equal && !is_end) {
                break;
            }
            bound += 1;
        }
        bounds.push(bound);
    }
    Ok(bounds)
}
