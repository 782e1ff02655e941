//! The buckets of a table under linear hashing, which adds or removes one at a time and so never pauses.

use std::ops::{Index, IndexMut};

use smallvec::{SmallVec, smallvec};

use super::bucket::Bucket;

/// The buckets of one allocation. With the allocator's tag and alignment they fit in 1 MiB.
const SEGMENT_LENGTH: usize = (1 << 20) / size_of::<Bucket>() - 1;

pub(super) struct BucketArray {
    length: usize,
    segments: SmallVec<[Vec<Bucket>; 1]>,
}

impl BucketArray {
    pub fn new() -> Self {
        Self { length: 1, segments: smallvec![vec![Bucket::default()]] }
    }

    #[inline(always)]
    pub fn get_length(&self) -> usize {
        self.length
    }

    /// Returns the index of the bucket of `hash`.
    #[inline(always)]
    pub fn find_index(&self, hash: u32) -> usize {
        let mask = usize::MAX >> self.length.leading_zeros();
        let index = hash as usize & mask;
        if index < self.length { index } else { index & mask >> 1 }
    }

    /// Returns the index of the bucket that has the hashes of `index` while the array is too short for that.
    pub fn find_parent(index: usize) -> usize {
        index - (1 << index.ilog2())
    }

    pub fn push_bucket(&mut self, bucket: Bucket) {
        if self.length.is_multiple_of(SEGMENT_LENGTH) {
            self.segments.push(Vec::new());
        }
        let segment = self.segments.last_mut().expect("the array is not empty");
        if segment.len() == segment.capacity() {
            segment.reserve_exact((self.length / 4 + 1).min(SEGMENT_LENGTH - segment.len()));
        }
        segment.push(bucket);
        self.length += 1;
    }

    /// Removes the last bucket, which must not be the only one.
    pub fn pop_bucket(&mut self) {
        self.length -= 1;
        let segment = &mut self.segments[self.length / SEGMENT_LENGTH];
        segment.pop();
        if segment.is_empty() {
            self.segments.pop();
        } else if segment.len() < segment.capacity() / 2 {
            segment.shrink_to_fit();
        }
    }
}

impl Index<usize> for BucketArray {
    type Output = Bucket;

    #[inline(always)]
    fn index(&self, index: usize) -> &Bucket {
        &self.segments[index / SEGMENT_LENGTH][index % SEGMENT_LENGTH]
    }
}

impl IndexMut<usize> for BucketArray {
    #[inline(always)]
    fn index_mut(&mut self, index: usize) -> &mut Bucket {
        &mut self.segments[index / SEGMENT_LENGTH][index % SEGMENT_LENGTH]
    }
}
