//! Hashes, equality and partitions of keys.
//!
//! **Invariant:** rows with equal [`Key`](tidemark_repr::Key)s have equal hashes, in columns of any type. Each value is
//! hashed in a canonical form: a numeric without trailing fractional zeros, text without padding, and a value of a rare
//! type as its key. The typed loops call the same functions as the general one.

use std::hash::{BuildHasher, Hasher};

use tidemark_repr::hash::RandomState;
use tidemark_repr::{Arena, Datum, KeyPacker, Numeric, compute_partition, hash_key};

use crate::{Column, ColumnBatch, ColumnType, Selection};

/// Stands for NULL in a hash. It is arbitrary, but unlike zero it is not a frequent value.
const NULL_WORD: i64 = 0x5bd1_e995_9e37_79b9;

/// A randomly seeded hash function for the keys of one hash table. A clone computes the same hashes.
#[derive(Clone, Debug, Default)]
pub struct KeyHasher {
    state: RandomState,
    packer: KeyPacker,
}

impl KeyHasher {
    /// Returns the hash that [`KeyColumns::compute_hashes`] gives a key of `datums`.
    pub fn hash_datums<'a>(&mut self, datums: impl IntoIterator<Item = Datum<'a>>) -> u64 {
        datums.into_iter().fold(0, |hash, datum| self.mix_datum(hash, datum))
    }

    /// Returns that hash for each of the `row_count` rows of `columns`.
    pub fn hash_columns(&mut self, columns: &[&Column], row_count: usize) -> Vec<u64> {
        let mut hashes = vec![0; row_count];
        columns.iter().for_each(|column| self.mix_column(column, (0..row_count).into(), &mut hashes));
        hashes
    }

    #[inline(always)]
    fn mix_word(&self, hash: u64, word: i64) -> u64 {
        self.state.hash_one((word, hash))
    }

    #[inline(always)]
    fn mix_bytes(&self, hash: u64, bytes: &[u8]) -> u64 {
        let mut hasher = self.state.build_hasher();
        hasher.write(bytes);
        hasher.write_u64(hash);
        hasher.write_usize(bytes.len());
        hasher.finish()
    }

    #[inline(always)]
    fn mix_decimal(&self, hash: u64, mut coefficient: i64, mut scale: u8) -> u64 {
        while scale > 0 && coefficient % 10 == 0 {
            (coefficient, scale) = (coefficient / 10, scale - 1);
        }
        self.mix_word(hash ^ u64::from(scale), coefficient)
    }

    fn mix_numeric(&self, hash: u64, value: Numeric<'_>) -> u64 {
        let Some((mut coefficient, mut scale)) = value.to_finite_parts() else {
            return self.mix_numeric_text(hash, &value.to_string());
        };
        while i64::try_from(coefficient).is_err() {
            if scale == 0 || coefficient % 10 != 0 {
                return self.mix_bytes(hash ^ u64::from(scale), &coefficient.to_le_bytes());
            }
            (coefficient, scale) = (coefficient / 10, scale - 1);
        }
        self.mix_decimal(hash, coefficient as i64, scale)
    }

    /// Hashes NaN or a wide numeric. Without its trailing zeros, a wide one can be narrow.
    #[cold]
    fn mix_numeric_text(&self, hash: u64, text: &str) -> u64 {
        let text = if text.contains('.') { text.trim_end_matches('0').trim_end_matches('.') } else { text };
        match Numeric::parse(text, &Arena::new()) {
            Ok(value) if value.to_finite_parts().is_some() => self.mix_numeric(hash, value),
            _ => self.mix_bytes(hash, text.as_bytes()),
        }
    }

    #[inline(always)]
    fn mix_datum(&mut self, hash: u64, datum: Datum<'_>) -> u64 {
        if let Some(text) = datum.as_text() {
            return self.mix_bytes(hash, text.as_bytes());
        }
        match datum {
            Datum::Null => self.mix_word(hash, NULL_WORD),
            Datum::Numeric(value) => self.mix_numeric(hash, value),
            Datum::Bytes(bytes) => self.mix_bytes(hash, bytes),
            Datum::Uuid(bytes) => self.mix_bytes(hash, &bytes),
            _ => match ColumnType::split_datum(datum) {
                (column_type, bits) if column_type.has_integer_order() => self.mix_word(hash, bits as i64),
                _ => {
                    self.packer.pack([datum]);
                    self.mix_bytes(hash, self.packer.as_bytes())
                }
            },
        }
    }

    fn mix_column(&mut self, column: &Column, selection: Selection<'_>, hashes: &mut [u64]) {
        let entries = hashes.iter_mut().zip(selection.iter());
        let (words, nulls) = (&column.words[..], &column.nulls);
        match column.get_type() {
            ColumnType::Numeric64(scale) => entries.for_each(|(hash, row)| {
                let (word, scale) = if nulls.contains(row) { (NULL_WORD, 0) } else { (words[row], scale) };
                *hash = self.mix_decimal(*hash, word, scale);
            }),
            column_type if column_type.has_integer_order() => entries.for_each(|(hash, row)| {
                *hash = self.mix_word(*hash, if nulls.contains(row) { NULL_WORD } else { words[row] });
            }),
            _ => entries.for_each(|(hash, row)| *hash = self.mix_datum(*hash, column.get_datum(row))),
        }
    }
}

/// The columns of a batch that form a key. Equality is that of `GROUP BY`: NULL equals NULL, and `1.0` equals `1.00`.
///
/// ```
/// use tidemark_columnar::{ColumnBatch, KeyColumns, KeyHasher};
/// use tidemark_repr::{Numeric, Row};
///
/// let values = [Numeric::from_parts(10, 1), Numeric::from_parts(100, 2)];
/// let batch = ColumnBatch::from_rows(&values.iter().map(|value| (Row::pack([(*value).into()]), 1)).collect());
/// let (keys, mut hashes) = (KeyColumns::new(&batch, &[0]), Vec::new());
/// keys.compute_hashes(batch.select_all(), &mut KeyHasher::default(), &mut hashes);
/// assert!(hashes[0] == hashes[1] && keys.is_key_equal(0, keys, 1));
/// ```
#[derive(Clone, Copy, Debug)]
pub struct KeyColumns<'a> {
    columns: &'a [Column],
    indexes: &'a [usize],
}

impl<'a> KeyColumns<'a> {
    /// Selects the columns of `batch` at `indexes`.
    #[inline]
    pub fn new(batch: &'a ColumnBatch, indexes: &'a [usize]) -> Self {
        Self { columns: batch.get_columns(), indexes }
    }

    #[inline]
    fn list_columns(self) -> impl Iterator<Item = &'a Column> {
        self.indexes.iter().map(move |index| &self.columns[*index])
    }

    fn has_only_integers(self) -> bool {
        self.list_columns().all(|column| column.get_type() == ColumnType::Int && column.nulls.is_empty())
    }

    #[inline(always)]
    fn list_integers(self, row: usize) -> impl Iterator<Item = Datum<'a>> {
        self.list_columns().map(move |column| Datum::Int(column.words[row]))
    }

    /// Returns the values of the key of `row`.
    #[inline]
    pub fn list_datums(self, row: usize) -> impl Iterator<Item = Datum<'a>> {
        self.list_columns().map(move |column| column.get_datum(row))
    }

    /// Returns whether the key of `row` equals that of `other_row` in `other`.
    #[inline]
    pub fn is_key_equal(self, row: usize, other: KeyColumns<'a>, other_row: usize) -> bool {
        self.list_datums(row).eq(other.list_datums(other_row))
    }

    /// Replaces `hashes` with the seeded hash of each selected key. These hashes must not leave the process.
    pub fn compute_hashes(self, selection: Selection<'_>, hasher: &mut KeyHasher, hashes: &mut Vec<u64>) {
        hashes.clear();
        hashes.resize(selection.len(), 0);
        // A batch without rows may have no columns.
        if !selection.is_empty() {
            self.list_columns().for_each(|column| hasher.mix_column(column, selection, hashes));
        }
    }

    /// Replaces `hashes` with the [`hash_key`] of each selected key, by which stored plans partition views.
    pub fn compute_range_hashes(self, selection: Selection<'_>, packer: &mut KeyPacker, hashes: &mut Vec<u16>) {
        hashes.clear();
        if !selection.is_empty() && self.has_only_integers() {
            // For integers, `hash_key` is defined as the reversed low bits of the hash of `compute_partition`.
            let low_bits =
                selection.iter().map(|row| compute_partition(self.list_integers(row), 1 << u16::BITS) as u16);
            return hashes.extend(low_bits.map(|bits| bits.reverse_bits() >> 1));
        }
        hashes.extend(selection.iter().map(|row| {
            packer.clear();
            for column in self.list_columns() {
                packer.push(column.get_datum(row));
            }
            hash_key(packer.as_bytes())
        }));
    }

    /// Replaces `partitions` with the [`compute_partition`] of each selected key, by which tables are partitioned.
    pub fn compute_partitions(self, selection: Selection<'_>, partition_count: u32, partitions: &mut Vec<u32>) {
        partitions.clear();
        partitions.extend(selection.iter().map(|row| compute_partition(self.list_datums(row), partition_count)));
    }
}
