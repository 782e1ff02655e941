//! Cache prefetching, which lets several misses overlap.

const CACHE_LINE_BYTES: usize = 64;
const MAX_PREFETCHED_BYTES: usize = 4 * CACHE_LINE_BYTES;
/// A job with little input uses only the beginning of a buffer.
const MAX_BUFFER_BYTES: usize = 2 * CACHE_LINE_BYTES;
/// A [`WorkingSet`] is listed again after this many prefetches, because buffers move when they grow.
const LISTING_INTERVAL: u32 = 64;
/// The most cache lines of a [`WorkingSet`]: half of a small first-level cache.
const MAX_LINE_COUNT: usize = 256;

#[inline]
fn prefetch_address(_address: usize) {
    // SAFETY: a prefetch has no effect on the program, whatever the address.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(std::ptr::without_provenance(_address));
    }
}

/// Iterates over the addresses of the cache lines of `byte_count` bytes at `start`.
#[inline]
fn iter_lines(start: usize, byte_count: usize) -> impl Iterator<Item = usize> {
    let first_line = if byte_count == 0 { start } else { start - start % CACHE_LINE_BYTES };
    (first_line..start + byte_count).step_by(CACHE_LINE_BYTES)
}

/// Starts loading `byte_count` bytes at `start`. The number of prefetches does not depend on the alignment, so the loop
/// is predictable or unrolled.
#[inline(always)]
pub(crate) fn prefetch_range(start: usize, byte_count: usize) {
    for line in 0..byte_count.div_ceil(CACHE_LINE_BYTES) {
        prefetch_address(start.wrapping_add(line * CACHE_LINE_BYTES));
    }
    // A word is usually aligned, and so within one line.
    if byte_count > size_of::<u64>() {
        prefetch_address(start.wrapping_add(byte_count - 1));
    }
}

/// Starts loading `value`, or the beginning of a large one, into the cache.
#[inline(always)]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    prefetch_range(std::ptr::from_ref(value).addr(), size_of_val(value).min(MAX_PREFETCHED_BYTES));
}

/// Starts loading all of `value`, without what it points to.
#[inline(always)]
pub fn prefetch_whole_value<T>(value: &T) {
    prefetch_range(std::ptr::from_ref(value).addr(), size_of::<T>());
}

/// Starts loading the memory that the next elements of `buffer` are written to.
#[inline]
pub fn prefetch_end<T>(buffer: &[T]) {
    iter_lines(buffer.as_ptr_range().end.addr(), MAX_BUFFER_BYTES).for_each(prefetch_address);
}

/// The addresses of the memory that a recurring job reads every time.
///
/// A job that runs once per cut finds its structures outside the cache, and would miss once per
/// pointer that it follows. With their addresses in one list, the misses overlap. The addresses are
/// never dereferenced, so an outdated one costs only time.
#[derive(Debug, Default)]
pub struct WorkingSet {
    lines: Vec<usize>,
    prefetch_count: u32,
}

impl WorkingSet {
    /// Starts loading the memory. From time to time it first calls `list_memory`, which adds all of it.
    #[inline]
    pub fn prefetch_memory(&mut self, list_memory: impl FnOnce(&mut Self)) {
        // The first runs of a job allocate its buffers.
        if self.prefetch_count < 2 || self.prefetch_count.is_multiple_of(LISTING_INTERVAL) {
            self.lines.clear();
            list_memory(self);
        }
        self.prefetch_count = self.prefetch_count.wrapping_add(1);
        self.lines.iter().copied().for_each(prefetch_address);
    }

    /// Starts loading the memory of `working_sets` as they were last listed, after the lists themselves.
    #[inline]
    pub fn prefetch_all<'a>(working_sets: impl Iterator<Item = &'a Self> + Clone) {
        working_sets.clone().for_each(|working_set| prefetch_value(&*working_set.lines));
        working_sets.flat_map(|working_set| &working_set.lines).copied().for_each(prefetch_address);
    }

    fn add_range(&mut self, start: usize, byte_count: usize) {
        for line in iter_lines(start, byte_count) {
            if self.lines.len() == MAX_LINE_COUNT {
                return;
            } else if self.lines.last() != Some(&line) {
                self.lines.push(line);
            }
        }
    }

    /// Adds `value`, without what it points to.
    pub fn add_value<T: ?Sized>(&mut self, value: &T) {
        self.add_range(std::ptr::from_ref(value).addr(), size_of_val(value));
    }

    /// Adds the beginning of the allocation of `buffer`, even if it is empty at present.
    pub fn add_buffer<T>(&mut self, buffer: &Vec<T>) {
        self.add_range(buffer.as_ptr().addr(), (buffer.capacity() * size_of::<T>()).min(MAX_BUFFER_BYTES));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_range_covers_each_of_its_lines_once() {
        let list_lines = |start, byte_count| Vec::from_iter(iter_lines(start, byte_count));
        assert_eq!(list_lines(64, 64), [64]);
        assert_eq!(list_lines(100, 100), [64, 128, 192]);
        assert_eq!(list_lines(100, 0), [0; 0]);
    }

    #[test]
    fn a_working_set_is_bounded_and_listed_again_periodically() {
        let (mut working_set, mut listing_count) = (WorkingSet::default(), 0);
        let large_value = vec![0u8; 1 << 20];
        for _ in 0..=2 * LISTING_INTERVAL {
            working_set.prefetch_memory(|working_set| {
                listing_count += 1;
                working_set.add_value(&large_value[..]);
            });
        }
        assert_eq!((working_set.lines.len(), listing_count), (MAX_LINE_COUNT, 4));
    }
}
