//! Recognizes updates in a batch of diffs: a retraction followed by an insertion with the same key.
//!
//! Aggregates emit nearly all their changes that way, and a pair needs one probe of the index instead of two.

use tidemark_repr::{Diff, RowBatch, RowRef};

use crate::row_key::have_equal_prefixes;

/// A diff of `row`. With a `replacement`, that row has the same key and the opposite diff.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct PairedDiff<'a> {
    pub row: &'a RowRef,
    pub diff: Diff,
    pub replacement: Option<&'a RowRef>,
}

/// Iterates over `rows`. It pairs diffs only if the key is the leading columns and its bytes are equal.
pub(crate) fn pair_diffs<'a>(rows: &'a RowBatch, key_columns: &[usize]) -> impl Iterator<Item = PairedDiff<'a>> {
    let key_count = key_columns.len();
    let is_key_leading = key_count > 0 && key_columns.iter().all(|column| *column < key_count);
    let mut rows = rows.iter().peekable();
    std::iter::from_fn(move || {
        let (row, diff) = rows.next()?;
        let is_replacement = |(next_row, next_diff): &(&RowRef, Diff)| {
            *next_diff == -diff && have_equal_prefixes(row, next_row, key_count)
        };
        let replacement = if is_key_leading && diff < 0 { rows.next_if(is_replacement) } else { None };
        Some(PairedDiff { row, diff, replacement: replacement.map(|(row, _)| row) })
    })
}

#[cfg(test)]
mod tests {
    use tidemark_repr::{Datum, Row};

    use super::*;

    #[test]
    fn only_adjacent_opposite_diffs_of_one_leading_key_are_paired() {
        let updates = [(1, 10, -1), (1, 11, 1), (2, 20, -1), (3, 20, 1), (4, 40, -2), (4, 41, 1)];
        let rows: RowBatch =
            updates.into_iter().map(|(key, value, diff)| (Row::pack([key, value].map(Datum::Int)), diff)).collect();
        let list_pairings =
            |key_columns| Vec::from_iter(pair_diffs(&rows, key_columns).map(|update| update.replacement.is_some()));
        assert_eq!(list_pairings(&[0]), [true, false, false, false, false]);
        assert_eq!(list_pairings(&[1]), [false; 6]);
        assert_eq!(list_pairings(&[]), [false; 6]);
    }
}
