//! Divides the rows of a scan by their hash, so that several scans each correct a part of them.

use std::hash::BuildHasher;

use foldhash::fast::FixedState;
use tidemark_repr::RowRef;

const SPLIT_FACTOR: u32 = 4;
/// Each class reads all changes again, so a failure of one this small has another cause than its size.
const MAX_CLASS_COUNT: u32 = 1024;

/// The rows whose hash has one remainder.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RowClass {
    modulus: u32,
    remainder: u32,
}

impl RowClass {
    /// Has every row.
    pub const ALL: Self = Self { modulus: 1, remainder: 0 };

    /// Returns disjoint classes that together have the same rows, unless this one is too small.
    pub fn split_class(self) -> Option<impl Iterator<Item = Self>> {
        let modulus = Some(self.modulus * SPLIT_FACTOR).filter(|modulus| *modulus <= MAX_CLASS_COUNT)?;
        Some((0..SPLIT_FACTOR).map(move |index| Self { modulus, remainder: self.remainder + index * self.modulus }))
    }

    #[inline]
    pub(crate) fn has_row(self, row: &RowRef) -> bool {
        self.modulus == 1
            || (FixedState::default().hash_one(row.as_bytes()) >> 32) as u32 % self.modulus == self.remainder
    }
}
