//! Hashes, equality and partitions of keys.

use std::collections::BTreeSet;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use tidemark_columnar::{ColumnBatch, KeyColumns, KeyHasher, Selection};
use tidemark_repr::{Datum, Key, KeyPacker, compute_partition, hash_key};

use crate::generators::{generate_kinds, generate_typed_rows, select_rows};

proptest! {
    #[test]
    fn keys_agree_with_those_of_rows(
        rows in generate_kinds(3).prop_flat_map(|kinds| generate_typed_rows(&kinds)),
        column_pairs in vec((0..3usize, 0..3usize), 0..3),
        choices in vec(any::<Index>(), 0..30),
        partition_count in 1..70u32,
    ) {
        let (mut batch, mut hasher, mut entries) = (ColumnBatch::default(), KeyHasher::default(), Vec::new());
        batch.decode_rows(&rows, &[true; 3]);
        let (indexes, selected) = select_rows(&rows, &choices);
        let (left_columns, right_columns): (Vec<_>, Vec<_>) = column_pairs.into_iter().unzip();
        let (mut hashes, mut range_hashes, mut partitions) = (Vec::new(), Vec::new(), Vec::new());
        for columns in [&left_columns, &right_columns] {
            let (keys, selection) = (KeyColumns::new(&batch, columns), Selection::Indexes(&indexes));
            keys.compute_hashes(selection, &mut hasher, &mut hashes);
            keys.compute_range_hashes(selection, &mut KeyPacker::new(), &mut range_hashes);
            keys.compute_partitions(selection, partition_count, &mut partitions);
            for (position, (row, _)) in selected.iter().enumerate() {
                let (key, datums) = (Key::from_columns(row, columns), columns.iter().map(|index| row.get_datum(*index)));
                prop_assert_eq!(hashes[position], hasher.hash_datums(datums.clone()));
                prop_assert_eq!(range_hashes[position], hash_key(&key));
                prop_assert_eq!(partitions[position], compute_partition(datums, partition_count));
                entries.push((key, hashes[position], keys, indexes[position] as usize));
            }
        }
        for (key, hash, keys, row) in &entries {
            for (other_key, other_hash, other_keys, other_row) in &entries {
                prop_assert_eq!(keys.is_key_equal(*row, *other_keys, *other_row), key == other_key);
                prop_assert!(key != other_key || hash == other_hash);
            }
        }
    }
}

#[test]
fn hashes_depend_on_each_column_and_on_the_seed() {
    let mut hashes = BTreeSet::new();
    for mut hasher in [KeyHasher::default(), KeyHasher::default()] {
        for (left, right) in (0..2500i64).map(|index| (index / 50, index % 50)) {
            hashes.insert(hasher.hash_datums([left, right].map(Datum::Int)));
            hashes.insert(hasher.hash_datums([Datum::Text(&left.to_string()), Datum::Text(&right.to_string())]));
        }
    }
    assert_eq!(hashes.len(), 4 * 2500);
}
