//! A thread's stacks of freed blocks, in front of mimalloc.
//!
//! mimalloc reuses a block only after all other free blocks of its page. A thread that allocates a few blocks of many
//! sizes per request therefore cycles through megabytes, and each allocation misses the processor's cache. The block that
//! was freed last is still there.
//!
//! # Invariant
//!
//! Every thread allocates a small block with the layout of its size class, so all blocks of a class are interchangeable.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;

use mimalloc::MiMalloc;

/// The alignment of all classes, and the least distance between two.
const CLASS_STEP_BYTES: usize = 16;
pub(super) const MAX_CLASS_BYTES: usize = 16 << 10;
const CLASS_COUNT: usize = find_class(MAX_CLASS_BYTES).0 + 1;
/// A stack has at most this size and [`MAX_STACK_LENGTH`] blocks, because each block keeps its page resident.
const MAX_STACK_BYTES: usize = 32 << 10;
const MAX_STACK_LENGTH: usize = 128;

/// Returns the index and the size of the class of `size` bytes. Like mimalloc's, the classes above 128 bytes divide each
/// doubling into four, so the rounding wastes no further memory.
#[inline(always)]
pub(super) const fn find_class(size: usize) -> (usize, usize) {
    let last_step = size.saturating_sub(1) / CLASS_STEP_BYTES;
    let shift = (last_step | 4).ilog2() as usize - 2;
    (4 * shift + (last_step >> shift), (((last_step >> shift) + 1) << shift) * CLASS_STEP_BYTES)
}

/// Returns the class of `layout` if it has one, and the layout of its block.
#[inline(always)]
fn round_layout(layout: Layout) -> (Option<usize>, Layout) {
    if layout.size() > MAX_CLASS_BYTES || layout.align() > CLASS_STEP_BYTES {
        return (None, layout);
    }
    let (class, size) = find_class(layout.size());
    // SAFETY: the alignment is a power of two, and the size is small.
    (Some(class), unsafe { Layout::from_size_align_unchecked(size, CLASS_STEP_BYTES) })
}

/// Free blocks of one class. Each starts with the address of the next.
struct BlockStack {
    top: Cell<*mut u8>,
    /// The number of further blocks that it may take.
    spare_length: Cell<usize>,
}

thread_local! {
    static STACKS: [BlockStack; CLASS_COUNT] =
        const { [const { BlockStack { top: Cell::new(std::ptr::null_mut()), spare_length: Cell::new(0) } }; CLASS_COUNT] };
    static IS_ENABLED: Cell<bool> = const { Cell::new(false) };
    /// The blocks that full stacks have refused in the current [`BlockCacheScope`].
    static OVERFLOW_COUNT: Cell<usize> = const { Cell::new(0) };
    static EXIT_HANDLER: ExitHandler = ExitHandler::open_stacks();
}

impl BlockStack {
    #[inline(always)]
    fn pop_block(&self) -> Option<*mut u8> {
        let block = Some(self.top.get()).filter(|block| !block.is_null())?;
        // SAFETY: the stack owns the block, and `try_push_block` has written this address.
        self.top.set(unsafe { block.cast::<*mut u8>().read() });
        self.spare_length.set(self.spare_length.get() + 1);
        Some(block)
    }

    /// # Safety
    ///
    /// The caller must own `block`, which must have the stack's class.
    #[inline(always)]
    unsafe fn try_push_block(&self, block: *mut u8) -> bool {
        let Some(spare_length) = self.spare_length.get().checked_sub(1) else { return false };
        self.spare_length.set(spare_length);
        // SAFETY: the size and the alignment of every class suffice for an address.
        unsafe { block.cast::<*mut u8>().write(self.top.replace(block)) };
        true
    }
}

/// Frees the blocks of a thread when it ends.
struct ExitHandler;

impl ExitHandler {
    fn visit_stacks(visit: impl Fn(&BlockStack, Layout)) {
        let sizes = (CLASS_STEP_BYTES..=MAX_CLASS_BYTES).step_by(CLASS_STEP_BYTES);
        for size in sizes.filter(|size| find_class(*size).1 == *size) {
            let layout = Layout::from_size_align(size, CLASS_STEP_BYTES).expect("a class has a layout");
            STACKS.with(|stacks| visit(&stacks[find_class(size).0], layout));
        }
    }

    fn open_stacks() -> Self {
        Self::visit_stacks(|stack, layout| {
            stack.spare_length.set(MAX_STACK_LENGTH.min(MAX_STACK_BYTES / layout.size()))
        });
        Self
    }

    fn free_blocks() {
        Self::visit_stacks(|stack, layout| {
            // SAFETY: mimalloc has allocated each block of the stack with `layout`.
            std::iter::from_fn(|| stack.pop_block()).for_each(|block| unsafe { MiMalloc.dealloc(block, layout) });
        });
    }
}

impl Drop for ExitHandler {
    fn drop(&mut self) {
        Self::free_blocks();
        Self::visit_stacks(|stack, _| stack.spare_length.set(0));
    }
}

/// Lets the calling thread keep about 700 KiB of freed blocks, which no account includes. That suits a thread whose
/// allocations are short-lived. On one that frees long-lived state, the blocks would keep many pages resident.
/// `journal/decisions/cost-per-read.md` has the gain.
pub fn enable_block_cache() {
    IS_ENABLED.set(EXIT_HANDLER.try_with(|_| ()).is_ok());
}

/// Like [`enable_block_cache`] until it is dropped, for a thread that also frees long-lived state. A scope that has freed
/// many more blocks than the stacks take empties them. Scopes must end in reverse order, on their own thread.
#[must_use = "blocks are cached only while the scope exists"]
pub struct BlockCacheScope {
    was_enabled: bool,
}

impl BlockCacheScope {
    /// Starts a scope.
    #[inline]
    pub fn enter() -> Self {
        let was_enabled = IS_ENABLED.get();
        enable_block_cache();
        Self { was_enabled }
    }
}

impl Drop for BlockCacheScope {
    #[inline]
    fn drop(&mut self) {
        IS_ENABLED.set(self.was_enabled);
        if !self.was_enabled && OVERFLOW_COUNT.replace(0) > 4 * MAX_STACK_LENGTH {
            ExitHandler::free_blocks();
        }
    }
}

/// mimalloc behind the stacks of the calling thread.
pub(super) struct CachingAllocator;

// SAFETY: mimalloc receives the rounded layout in all calls for a block, and a block on a stack has no other owner.
unsafe impl GlobalAlloc for CachingAllocator {
    #[inline(always)]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let (class, layout) = round_layout(layout);
        let block =
            class.filter(|_| IS_ENABLED.get()).and_then(|class| STACKS.with(|stacks| stacks[class].pop_block()));
        block.unwrap_or_else(|| unsafe { MiMalloc.alloc(layout) })
    }

    #[inline(always)]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { MiMalloc.alloc_zeroed(round_layout(layout).1) }
    }

    #[inline(always)]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        let new_layout = unsafe { Layout::from_size_align_unchecked(new_size, layout.align()) };
        match (round_layout(layout).0, round_layout(new_layout).0) {
            (None, None) => unsafe { MiMalloc.realloc(block, layout, new_size) },
            (class, new_class) if class == new_class => block,
            _ => unsafe {
                let new_block = self.alloc(new_layout);
                if !new_block.is_null() {
                    new_block.copy_from_nonoverlapping(block, new_size.min(layout.size()));
                    self.dealloc(block, layout);
                }
                new_block
            },
        }
    }

    #[inline(always)]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let (class, layout) = round_layout(layout);
        let class = class.filter(|_| IS_ENABLED.get());
        if !class.is_some_and(|class| STACKS.with(|stacks| unsafe { stacks[class].try_push_block(block) })) {
            OVERFLOW_COUNT.set(OVERFLOW_COUNT.get().wrapping_add(class.is_some().into()));
            unsafe { MiMalloc.dealloc(block, layout) }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_classes_are_consecutive_and_those_of_mimalloc() {
        let mut previous = find_class(1);
        for size in CLASS_STEP_BYTES..=MAX_CLASS_BYTES {
            let expected_size = mimalloc::good_size(size).next_multiple_of(CLASS_STEP_BYTES);
            assert_eq!(find_class(size), (previous.0 + usize::from(size > previous.1), expected_size), "{size} bytes");
            previous = find_class(size);
        }
    }

    #[test]
    fn a_thread_reuses_its_last_freed_block_and_keeps_a_bounded_number() {
        let foreign_blocks = vec![vec![1_u8; 40]; 2 * MAX_STACK_LENGTH];
        let test_thread = move || {
            enable_block_cache();
            let addresses = [1000, 990].map(|size| {
                let block = std::hint::black_box(vec![1_u8; size]);
                block.as_ptr().addr()
            });
            assert_eq!(addresses[0], addresses[1]);
            drop(foreign_blocks);
            assert_eq!(STACKS.with(|stacks| stacks[find_class(48).0].spare_length.get()), 0);
            let mut values = Vec::new();
            for value in 0..MAX_CLASS_BYTES {
                values.reserve_exact(1);
                values.push(value);
            }
            values.truncate(100);
            values.shrink_to_fit();
            assert!(values.into_iter().eq(0..100));
        };
        std::thread::scope(|scope| scope.spawn(test_thread).join().unwrap());
    }
}
