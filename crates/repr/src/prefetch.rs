//! Cache prefetching, which lets several misses overlap.

const CACHE_LINE_BYTES: usize = 64;
const MAX_PREFETCHED_BYTES: usize = 4 * CACHE_LINE_BYTES;

/// Starts loading `value`, or the beginning of a large one, into the cache.
#[inline]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<i8>();
    let last_offset = size_of_val(value).min(MAX_PREFETCHED_BYTES).saturating_sub(1);
    for offset in (0..last_offset).step_by(CACHE_LINE_BYTES).chain([last_offset]) {
        let _address = start.wrapping_add(offset);
        // SAFETY: a prefetch has no effect on the program, whatever the address.
        #[cfg(target_arch = "x86_64")]
        unsafe {
            std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(_address);
        }
    }
}
