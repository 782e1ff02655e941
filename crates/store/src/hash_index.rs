//! A hash index of 32-bit values, at six to ten bytes per value, that is resized in bounded steps.
//!
//! A group of twelve values fills one cache line, so a lookup has one miss, at an address that can be prefetched. The index
//! keeps one byte of each hash. Its owner therefore compares the candidates, and lists the hashes again for a resize.
//!
//! During a resize, the values below its position are in the new table and the others in the old one.

use tidemark_repr::prefetch_value;

const GROUP_VALUE_COUNT: usize = 12;
/// The table is resized above this many values per group.
const MAX_GROUP_LOAD: usize = 10;
/// The table is resized below this many values per group.
const MIN_GROUP_LOAD: usize = 4;
/// The values that one step of a resize moves. With a step per insertion, the old table cannot fill up.
const RESIZE_STEP_VALUE_COUNT: usize = 32;
/// The tag of an unused position.
const EMPTY_TAG: u8 = 0;

#[repr(C, align(64))]
struct Group {
    tags: [u8; GROUP_VALUE_COUNT],
    /// By the low bits of their tags, the values that passed this group because it was full. A saturated count stays.
    overflow_counts: [u8; 4],
    values: [u32; GROUP_VALUE_COUNT],
}

impl Group {
    /// Returns a mask of the positions that have `tag`.
    #[cfg(target_arch = "x86_64")]
    #[inline(always)]
    fn match_tag(&self, tag: u8) -> u32 {
        use std::arch::x86_64::{_mm_cmpeq_epi8, _mm_load_si128, _mm_movemask_epi8, _mm_set1_epi8};
        // SAFETY: x86-64 always has SSE2, and a group is aligned and starts with 16 initialized bytes.
        let mask = unsafe {
            let bytes = _mm_load_si128(std::ptr::from_ref(self).cast());
            _mm_movemask_epi8(_mm_cmpeq_epi8(bytes, _mm_set1_epi8(tag.cast_signed())))
        };
        mask.cast_unsigned() % (1 << GROUP_VALUE_COUNT)
    }

    #[cfg(not(target_arch = "x86_64"))]
    #[inline(always)]
    fn match_tag(&self, tag: u8) -> u32 {
        (0..GROUP_VALUE_COUNT).fold(0, |mask, position| mask | u32::from(self.tags[position] == tag) << position)
    }
}

/// Makes both ends of the result depend on all `bits`. The index takes a group from one end and a tag from the other.
#[inline(always)]
pub(crate) fn spread_bits(bits: u64) -> u64 {
    let product = bits.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    product ^ (product >> 32)
}

#[inline(always)]
fn compute_tag(hash: u64) -> u8 {
    (hash as u8).max(EMPTY_TAG + 1)
}

#[inline(always)]
fn get_overflow_index(tag: u8) -> usize {
    usize::from(tag % 4)
}

#[derive(Default)]
struct GroupTable(Box<[Group]>);

impl GroupTable {
    fn new(group_count: usize) -> Self {
        // SAFETY: a group consists of integers, for which zero bytes are valid. A large table is zeroed on first use.
        Self(unsafe { Box::new_zeroed_slice(group_count).assume_init() })
    }

    #[inline(always)]
    fn get_home_index(&self, hash: u64) -> usize {
        (((hash >> 32) * self.0.len() as u64) >> 32) as usize
    }

    #[inline(always)]
    fn get_next_index(&self, group_index: usize) -> usize {
        if group_index + 1 == self.0.len() { 0 } else { group_index + 1 }
    }

    #[inline(always)]
    fn prefetch_group(&self, hash: u64) {
        if let Some(group) = self.0.get(self.get_home_index(hash)) {
            prefetch_value(&group.tags[0]);
        }
    }

    /// Calls `check` with the group, the position and the value of each candidate, until it returns a result.
    #[inline(always)]
    fn probe<T>(&self, hash: u64, mut check: impl FnMut(usize, usize, u32) -> Option<T>) -> Option<T> {
        let (tag, mut group_index) = (compute_tag(hash), self.get_home_index(hash));
        for _ in 0..self.0.len() {
            let group = &self.0[group_index];
            let mut matches = group.match_tag(tag);
            while matches != 0 {
                let position = matches.trailing_zeros() as usize;
                if let Some(result) = check(group_index, position, group.values[position]) {
                    return Some(result);
                }
                matches &= matches - 1;
            }
            if group.overflow_counts[get_overflow_index(tag)] == 0 {
                break;
            }
            group_index = self.get_next_index(group_index);
        }
        None
    }

    fn insert_value(&mut self, hash: u64, value: u32) {
        let (tag, mut group_index) = (compute_tag(hash), self.get_home_index(hash));
        for _ in 0..self.0.len() {
            let group = &mut self.0[group_index];
            let position = group.match_tag(EMPTY_TAG).trailing_zeros() as usize;
            if position < GROUP_VALUE_COUNT {
                (group.tags[position], group.values[position]) = (tag, value);
                return;
            }
            let overflow_count = &mut group.overflow_counts[get_overflow_index(tag)];
            *overflow_count = overflow_count.saturating_add(1);
            group_index = self.get_next_index(group_index);
        }
        unreachable!("a hash table of {} groups is full", self.0.len());
    }

    /// Returns the group and the position of `value`.
    #[inline(always)]
    fn locate_value(&self, hash: u64, value: u32) -> (usize, usize) {
        let location =
            self.probe(hash, |group_index, position, other| (other == value).then_some((group_index, position)));
        location.expect("the value is in the hash index")
    }

    fn remove_value(&mut self, hash: u64, value: u32) {
        let (last_index, position) = self.locate_value(hash, value);
        self.0[last_index].tags[position] = EMPTY_TAG;
        let mut group_index = self.get_home_index(hash);
        while group_index != last_index {
            let overflow_count = &mut self.0[group_index].overflow_counts[get_overflow_index(compute_tag(hash))];
            *overflow_count -= u8::from(*overflow_count != u8::MAX);
            group_index = self.get_next_index(group_index);
        }
    }
}

struct Resize {
    old_table: GroupTable,
    position: u32,
}

/// The owner must call [`HashIndex::advance_resize`] after each insertion that leaves [`HashIndex::needs_resize`] true.
pub(crate) struct HashIndex {
    table: GroupTable,
    resize: Option<Box<Resize>>,
    value_count: usize,
}

/// Returns the size of the table after a resize with `value_count` values.
fn count_groups(value_count: usize) -> usize {
    (value_count * 3 / 2).div_ceil(MAX_GROUP_LOAD).max(1)
}

impl Default for HashIndex {
    fn default() -> Self {
        Self { table: GroupTable::new(1), resize: None, value_count: 0 }
    }
}

impl HashIndex {
    pub fn get_value_count(&self) -> usize {
        self.value_count
    }

    #[inline]
    pub fn prefetch_group(&self, hash: u64) {
        self.table.prefetch_group(hash);
        if let Some(resize) = &self.resize {
            resize.old_table.prefetch_group(hash);
        }
    }

    /// Calls `check` with each value that may have `hash`, until it returns a result.
    #[inline(always)]
    pub fn find_value<T>(&self, hash: u64, mut check: impl FnMut(u32) -> Option<T>) -> Option<T> {
        let (mut table, mut min_value, mut resize) = (&self.table, 0, self.resize.as_deref());
        loop {
            let result = table.probe(
                hash,
                #[inline(always)]
                |_, _, value| if value >= min_value { check(value) } else { None },
            );
            if result.is_some() {
                return result;
            }
            let Resize { old_table, position } = resize.take()?;
            (table, min_value) = (old_table, *position);
        }
    }

    fn get_table_mut(&mut self, value: u32) -> &mut GroupTable {
        match &mut self.resize {
            Some(resize) if value >= resize.position => &mut resize.old_table,
            _ => &mut self.table,
        }
    }

    #[inline]
    pub fn insert_value(&mut self, hash: u64, value: u32) {
        self.get_table_mut(value).insert_value(hash, value);
        self.value_count += 1;
    }

    #[inline]
    pub fn remove_value(&mut self, hash: u64, value: u32) {
        self.get_table_mut(value).remove_value(hash, value);
        self.value_count -= 1;
    }

    /// Counts as an insertion.
    #[inline]
    pub fn replace_value(&mut self, hash: u64, old_value: u32, new_value: u32) {
        if self.resize.is_some() {
            self.remove_value(hash, old_value);
            return self.insert_value(hash, new_value);
        }
        let (group_index, position) = self.table.locate_value(hash, old_value);
        self.table.0[group_index].values[position] = new_value;
    }

    #[inline]
    pub fn needs_resize(&self) -> bool {
        self.resize.is_some() || self.value_count > self.table.0.len() * MAX_GROUP_LOAD
    }

    /// Returns the size of the table that the insertion of `added_count` values allocates in one piece, or 0 if they fit.
    pub fn estimate_resize_bytes(&self, added_count: usize) -> usize {
        let value_count = self.value_count + added_count;
        let is_due = value_count > self.table.0.len() * MAX_GROUP_LOAD;
        if is_due { count_groups(value_count) * size_of::<Group>() } else { 0 }
    }

    /// Returns whether a resize would free much of the table.
    pub fn is_sparse(&self) -> bool {
        self.value_count < (self.table.0.len() - 1) * MIN_GROUP_LOAD
    }

    /// Starts a resize unless one is in progress, and does one step of it. `list_values` receives a value, and returns all
    /// values from that one on in ascending order, each with its hash.
    pub fn advance_resize<Values: Iterator<Item = (u32, u64)>>(&mut self, list_values: impl FnOnce(u32) -> Values) {
        let Self { table, resize, value_count } = self;
        let progress = resize.get_or_insert_with(|| {
            let group_count = count_groups(*value_count);
            Box::new(Resize { old_table: std::mem::replace(table, GroupTable::new(group_count)), position: 0 })
        });
        let (mut values, mut count) = ([(0, 0); RESIZE_STEP_VALUE_COUNT], 0);
        list_values(progress.position).take(RESIZE_STEP_VALUE_COUNT).for_each(|(value, hash)| {
            table.prefetch_group(hash);
            values[count] = (value, hash);
            count += 1;
        });
        for &(value, hash) in &values[..count] {
            table.insert_value(hash, value);
            progress.position = value + 1;
        }
        if count < RESIZE_STEP_VALUE_COUNT {
            *resize = None;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// Half of the hashes have their home in the last group, so probes wrap and overflow counts saturate.
    #[test]
    fn lookups_match_a_set_under_collisions_and_resizes() {
        let compute_hash = |value: u32| match value % 2 {
            0 => u64::MAX - u64::from(value % 3),
            _ => u64::from(value).wrapping_mul(0x9e37_79b9_7f4a_7c15),
        };
        let mut random = StdRng::seed_from_u64(0);
        let (mut index, mut expected) = (HashIndex::default(), BTreeSet::new());
        for removal_probability in [0.1, 0.9, 0.3, 1.0] {
            for _ in 0..30_000 {
                let value = random.random_range(0..2000);
                let mut match_count = 0;
                index.find_value(compute_hash(value), |candidate| {
                    match_count += usize::from(candidate == value);
                    None::<()>
                });
                assert_eq!(match_count, usize::from(expected.contains(&value)));
                let is_removal = random.random_bool(removal_probability);
                if is_removal && match_count == 1 {
                    expected.remove(&value);
                    index.remove_value(compute_hash(value), value);
                } else if !is_removal && match_count == 0 {
                    expected.insert(value);
                    index.insert_value(compute_hash(value), value);
                }
                if index.needs_resize() || index.is_sparse() {
                    index.advance_resize(|start| expected.range(start..).map(|value| (*value, compute_hash(*value))));
                }
            }
        }
        assert_eq!((index.get_value_count(), index.table.0.len()), (0, 1));
    }
}
