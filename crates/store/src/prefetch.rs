//! Cache prefetching, which lets the misses of several keys overlap.

/// Starts loading the first and the last cache line of `value`. It has no observable effect.
#[inline(always)]
pub(crate) fn prefetch_value<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<i8>();
    for address in [start, start.wrapping_add(size_of_val(value).saturating_sub(1))] {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: a prefetch never faults, and SSE is part of every x86-64 processor.
        unsafe {
            std::arch::x86_64::_mm_prefetch(address, std::arch::x86_64::_MM_HINT_T0)
        };
        #[cfg(not(target_arch = "x86_64"))]
        let _ = address;
    }
}
