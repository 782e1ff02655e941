//! Measures the heap memory of a value by the allocations that create it.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;

thread_local! {
    /// The bytes that this thread has allocated minus those that it has freed. It wraps.
    static NET_BYTES: Cell<usize> = const { Cell::new(0) };
}

/// Wraps an allocator and counts the bytes of each thread. A program that runs a frontend must install it as its
/// global allocator, because the statement cache weighs plans by these counts.
pub struct CountingAllocator<Inner>(pub Inner);

#[inline(always)]
fn record_resize(old_bytes: usize, new_bytes: usize) {
    NET_BYTES.with(|net_bytes| net_bytes.set(net_bytes.get().wrapping_add(new_bytes).wrapping_sub(old_bytes)));
}

// SAFETY: every call is forwarded unchanged. `NET_BYTES` has a constant initializer and no destructor, so accessing
// it neither allocates nor panics.
unsafe impl<Inner: GlobalAlloc> GlobalAlloc for CountingAllocator<Inner> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        record_resize(0, layout.size());
        unsafe { self.0.alloc(layout) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        record_resize(0, layout.size());
        unsafe { self.0.alloc_zeroed(layout) }
    }

    #[inline]
    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        record_resize(layout.size(), new_size);
        unsafe { self.0.realloc(pointer, layout, new_size) }
    }

    #[inline]
    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        record_resize(layout.size(), 0);
        unsafe { self.0.dealloc(pointer, layout) }
    }
}

/// Returns the result of `create_value`, and the bytes that it allocated on this thread and did not free.
pub fn measure_retained_bytes<T>(create_value: impl FnOnce() -> T) -> (T, usize) {
    let start_bytes = NET_BYTES.get();
    let value = create_value();
    let difference = NET_BYTES.get().wrapping_sub(start_bytes).cast_signed();
    (value, difference.max(0).cast_unsigned())
}
