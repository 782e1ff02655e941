//! Conversion, gathering, concatenation, splitting and memory sizes.

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use tidemark_columnar::{Column, ColumnBatch, ColumnType, Selection};
use tidemark_repr::{Datum, Row, RowBatch, RowBatchBuilder, SqlError};

use crate::generators::{generate_kinds, generate_rows, generate_typed_rows, pack_numeric, select_rows};

/// Checks the rows of `batch`, and that its bitmaps agree with them.
pub fn assert_rows_equal(batch: &ColumnBatch, expected: &RowBatch) {
    assert_eq!(&batch.to_rows(), expected);
    for (row_index, (row, _)) in expected.iter().enumerate() {
        for (index, column) in batch.get_columns().iter().enumerate() {
            assert_eq!(column.is_null(row_index), row.get_datum(index).is_null());
            assert_eq!(column.get_missing_rows().contains(row_index), index >= row.count_columns());
        }
    }
}

fn generate_parts() -> impl Strategy<Value = Vec<RowBatch>> {
    prop_oneof![vec(generate_rows(), 3), generate_kinds(3).prop_flat_map(|kinds| vec(generate_typed_rows(&kinds), 3))]
}

proptest! {
    #[test]
    fn conversion_preserves_bytes(rows in generate_rows()) {
        assert_rows_equal(&ColumnBatch::from_rows(&rows), &rows);
    }

    #[test]
    fn only_needed_columns_are_decoded(old_rows in generate_rows(), rows in generate_rows(), is_needed: [bool; 5]) {
        let mut batch = ColumnBatch::from_rows(&old_rows);
        batch.clear();
        batch.decode_rows(&rows, &is_needed);
        for (index, column) in batch.get_columns().iter().enumerate() {
            prop_assert!(is_needed[index] || column.get_type() == ColumnType::Null);
            for (row_index, (row, _)) in rows.iter().enumerate().filter(|_| is_needed[index]) {
                prop_assert_eq!(Row::pack([column.get_datum(row_index)]), Row::pack([row.get_datum(index)]));
            }
        }
    }

    #[test]
    fn gathering_and_concatenation_preserve_bytes(parts in generate_parts(), choices: Vec<Index>, start: Index) {
        let (mut batch, mut expected) = (ColumnBatch::default(), RowBatchBuilder::new());
        for rows in &parts {
            let (source, (indexes, selected)) = (ColumnBatch::from_rows(rows), select_rows(rows, &choices));
            let start = start.index(rows.len() + 1);
            batch.extend_from(&source, Selection::Indexes(&indexes));
            batch.extend_from(&source, (start..rows.len()).into());
            batch.push_batch(&source);
            expected.extend(selected.iter().chain(rows.iter().skip(start)).chain(rows));
        }
        assert_rows_equal(&batch, &expected.finish());
    }

    #[test]
    fn parts_are_the_longest_within_the_limit(rows in generate_rows(), choices: Vec<Index>, max_bytes in 0..4000usize) {
        let (batch, (indexes, _)) = (ColumnBatch::from_rows(&rows), select_rows(&rows, &choices));
        let measure_value = |column: &Column, row| match column.get_type() {
            ColumnType::Null => 0,
            ColumnType::Encoded => 8 + Row::pack([column.get_datum(row)]).as_bytes().len(),
            _ => column.as_fixed64().map_or(16, |_| 8),
        };
        let measure_row = |row| batch.get_columns().iter().fold(8, |sum, column| sum + measure_value(column, row));
        for selection in [batch.select_all(), Selection::Indexes(&indexes)] {
            let parts = Vec::from_iter(batch.split_by_bytes(selection, max_bytes));
            prop_assert!(parts.iter().flat_map(|part| part.iter()).eq(selection.iter()));
            for (index, part) in parts.iter().enumerate() {
                let part_bytes: usize = part.iter().map(measure_row).sum();
                let next_row_bytes = parts.get(index + 1).map(|next| measure_row(next.get_row(0)));
                prop_assert!(part_bytes <= max_bytes || part.len() == 1);
                prop_assert!(next_row_bytes.is_none_or(|row_bytes| part_bytes + row_bytes > max_bytes));
            }
        }
    }
}

#[test]
fn numerics_use_the_narrowest_exact_type() {
    for (texts, expected) in [
        (["1.00", "-2.50"], ColumnType::Numeric64(2)),
        (["1.00", "92233720368547758.08"], ColumnType::Numeric128(2)),
        (["1.00", "1.0"], ColumnType::Encoded),
        (["1.00", "NaN"], ColumnType::Encoded),
    ] {
        let rows = texts.map(pack_numeric);
        let datums = [Datum::Null].into_iter().chain(rows.iter().map(|row| row.get_datum(0)));
        assert_eq!(Column::from_iter(datums).get_type(), expected);
    }
}

#[test]
fn heap_size_counts_values_and_errors_and_clear_frees_large_buffers() {
    let row = Row::pack([Datum::Int(1), Datum::Text(&"a".repeat(63))]);
    let mut batch = ColumnBatch::from_rows(&std::iter::repeat_n((&*row, 1), 60_000).collect());
    let heap_size = batch.get_heap_size();
    assert!((60_000 * (3 * 8 + 64)..60_000 * (6 * 8 + 64)).contains(&heap_size), "{heap_size}");
    batch.push_error(SqlError::internal("a".repeat(1000)), 1);
    assert!(batch.get_heap_size() > heap_size + 1000);
    batch.clear();
    assert!(batch.is_empty() && batch.get_heap_size() == 0);
}
