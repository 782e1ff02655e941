//! Routes rows to the partitions of views and copies.
//!
//! Each of those selects its rows by the hash of some columns. The bounds of all ranges over the same columns divide the
//! hashes into segments, so a row costs one hash and one binary search, however many partitions there are.

use std::collections::BTreeMap;

use tidemark_expr::{HashTest, Mfp};

/// The filters that test the hash of one key.
pub(super) struct RangeIndex {
    pub columns: Vec<usize>,
    /// The first hash of each segment, ascending from 0.
    starts: Vec<u16>,
    /// The filters that accept each segment.
    segments: Vec<Vec<u32>>,
}

/// Removes the tests of one key from `mfp`, and returns the key with them. A test for hot keys is the most selective.
fn extract_tests(mfp: &mut Mfp) -> Option<(Vec<usize>, Vec<HashTest>)> {
    let tests: Vec<_> = mfp.list_hash_tests().collect();
    let key = tests.iter().min_by_key(|(.., test)| !matches!(test, HashTest::OneOf(_)))?.1.clone();
    let (positions, tests): (Vec<_>, _) =
        tests.into_iter().filter(|(_, columns, _)| *columns == key).map(|(position, _, test)| (position, test)).unzip();
    positions.into_iter().rev().for_each(|position| drop(mfp.predicates.remove(position)));
    Some((key, tests))
}

impl RangeIndex {
    /// Indexes those of `filters` that test a hash, and removes from them the predicates that the indexes decide. Also
    /// returns the positions of the other filters.
    pub fn build_all(filters: &mut [Mfp]) -> (Vec<Self>, Vec<u32>) {
        let (mut by_key, mut others) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for (filter, mfp) in (0..).zip(filters) {
            match extract_tests(mfp) {
                Some((key, tests)) => by_key.entry(key).or_default().push((filter, tests)),
                None => others.push(filter),
            }
        }
        (by_key.into_iter().map(|(columns, filters)| Self::new(columns, &filters)).collect(), others)
    }

    fn new(columns: Vec<usize>, filters: &[(u32, Vec<HashTest>)]) -> Self {
        let mut starts = vec![0];
        for test in filters.iter().flat_map(|(_, tests)| tests) {
            match test {
                HashTest::InRange(range, _) => starts.extend([range.start, range.end]),
                HashTest::OneOf(hashes) | HashTest::NoneOf(hashes) => {
                    starts.extend(hashes.iter().flat_map(|hash| [*hash, hash + 1]));
                }
            }
        }
        starts.sort_unstable();
        starts.dedup();
        let list_accepting = |start: &u16| {
            let accepting = filters.iter().filter(|(_, tests)| tests.iter().all(|test| test.accepts(*start)));
            accepting.map(|(filter, _)| *filter).collect()
        };
        Self { columns, segments: starts.iter().map(list_accepting).collect(), starts }
    }

    /// Returns the filters whose tests accept `hash`.
    #[inline]
    pub fn find_filters(&self, hash: u16) -> &[u32] {
        &self.segments[self.starts.partition_point(|start| *start <= hash) - 1]
    }
}
