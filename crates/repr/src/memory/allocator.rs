//! The global allocator: mimalloc, with the index of an account after each allocation.
//!
//! A thread sums the charges to its current account locally, so the common allocation touches no shared memory.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ffi::c_long;
use std::marker::PhantomData;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicIsize, Ordering};

use super::block_cache::{CachingAllocator, MAX_CLASS_BYTES, find_class};

/// The position of an account's balance in [`BALANCES`].
pub(super) type AccountIndex = u32;

/// The bytes that the allocator adds to each allocation. A page that is this much smaller than a power of two wastes none.
pub const ALLOCATION_TAG_BYTES: usize = size_of::<AccountIndex>();
/// The account of a thread that has entered none.
pub(super) const DEFAULT_ACCOUNT_INDEX: AccountIndex = 0;
/// A view has five accounts, so memory runs out long before them. Unused balances are never resident.
pub(super) const MAX_ACCOUNT_COUNT: usize = 1 << 22;
/// A thread updates the shared balance once its own sum reaches this size.
const MAX_PENDING_BYTES: usize = 64 << 10;

#[global_allocator]
static ALLOCATOR: AccountingAllocator = AccountingAllocator;
static BALANCES: [AtomicIsize; MAX_ACCOUNT_COUNT] = [const { AtomicIsize::new(0) }; MAX_ACCOUNT_COUNT];
/// The sum of all balances, except for less than [`MAX_PENDING_BYTES`] per thread.
static ALLOCATED_BYTES: AtomicIsize = AtomicIsize::new(0);

struct ThreadState {
    account_index: Cell<AccountIndex>,
    /// The charges to `account_index` that are not in its balance yet.
    pending_bytes: Cell<isize>,
    /// Zero unless [`EXIT_HANDLER`] is going to flush `pending_bytes`.
    max_pending_bytes: Cell<usize>,
    /// The sum of all that this thread has added to balances. It wraps.
    flushed_bytes: Cell<isize>,
    /// The part of `flushed_bytes` that is in [`ALLOCATED_BYTES`].
    published_bytes: Cell<isize>,
}

struct ExitHandler;

thread_local! {
    static THREAD: ThreadState = const {
        ThreadState {
            account_index: Cell::new(DEFAULT_ACCOUNT_INDEX),
            pending_bytes: Cell::new(0),
            max_pending_bytes: Cell::new(0),
            flushed_bytes: Cell::new(0),
            published_bytes: Cell::new(0),
        }
    };
    static EXIT_HANDLER: ExitHandler = const { ExitHandler };
}

impl Drop for ExitHandler {
    fn drop(&mut self) {
        THREAD.with(|thread| {
            thread.max_pending_bytes.set(0);
            thread.flush_pending_bytes();
            thread.publish_flushed_bytes();
        });
    }
}

impl ThreadState {
    #[inline(always)]
    fn charge_bytes(&self, account_index: AccountIndex, byte_count: isize) {
        if account_index != self.account_index.get() {
            return self.flush_bytes(account_index, byte_count);
        }
        let pending_bytes = self.pending_bytes.get().wrapping_add(byte_count);
        self.pending_bytes.set(pending_bytes);
        if pending_bytes.unsigned_abs() >= self.max_pending_bytes.get() {
            self.flush_and_register_exit_handler();
        }
    }

    #[cold]
    fn flush_and_register_exit_handler(&self) {
        self.flush_pending_bytes();
        if EXIT_HANDLER.try_with(|_| ()).is_ok() {
            self.max_pending_bytes.set(MAX_PENDING_BYTES);
        }
    }

    #[inline]
    fn flush_pending_bytes(&self) {
        let pending_bytes = self.pending_bytes.replace(0);
        if pending_bytes != 0 {
            self.flush_bytes(self.account_index.get(), pending_bytes);
        }
    }

    #[inline]
    fn flush_bytes(&self, account_index: AccountIndex, byte_count: isize) {
        self.flushed_bytes.set(self.flushed_bytes.get().wrapping_add(byte_count));
        add_to_balance(account_index, byte_count);
        self.publish_flushed_bytes();
    }

    #[inline]
    fn publish_flushed_bytes(&self) {
        let unpublished_bytes = self.flushed_bytes.get().wrapping_sub(self.published_bytes.get());
        if unpublished_bytes.unsigned_abs() >= self.max_pending_bytes.get() {
            self.published_bytes.set(self.flushed_bytes.get());
            ALLOCATED_BYTES.fetch_add(unpublished_bytes, Ordering::Relaxed);
        }
    }
}

/// Returns the size of all live allocations of the process.
#[inline]
pub(super) fn get_allocated_bytes() -> usize {
    ALLOCATED_BYTES.load(Ordering::Relaxed).max(0).cast_unsigned()
}

#[inline]
pub(super) fn add_to_balance(account_index: AccountIndex, byte_count: isize) {
    BALANCES[account_index as usize % MAX_ACCOUNT_COUNT].fetch_add(byte_count, Ordering::Relaxed);
}

/// Returns the bytes of an account. They are negative while frees have overtaken the pending charges of another thread.
#[inline]
pub(super) fn get_balance(account_index: AccountIndex) -> isize {
    let is_current = THREAD.with(|thread| thread.account_index.get() == account_index);
    let pending_bytes = if is_current { THREAD.with(|thread| thread.pending_bytes.get()) } else { 0 };
    BALANCES[account_index as usize].load(Ordering::Relaxed) + pending_bytes
}

/// Charges the allocations of this thread to one account until it is dropped. Scopes must end in reverse order.
#[must_use = "the account is charged only while the scope exists"]
pub struct AccountScope<'a> {
    outer_account_index: AccountIndex,
    outer_pending_bytes: isize,
    /// Borrows the account, and keeps the scope on its thread.
    lifetime: PhantomData<&'a *const ()>,
}

impl AccountScope<'_> {
    #[inline]
    pub(super) fn enter(account_index: AccountIndex) -> Self {
        THREAD.with(|thread| Self {
            outer_account_index: thread.account_index.replace(account_index),
            outer_pending_bytes: thread.pending_bytes.replace(0),
            lifetime: PhantomData,
        })
    }
}

impl Drop for AccountScope<'_> {
    #[inline]
    fn drop(&mut self) {
        THREAD.with(|thread| {
            thread.flush_pending_bytes();
            thread.account_index.set(self.outer_account_index);
            thread.pending_bytes.set(self.outer_pending_bytes);
        });
    }
}

/// Returns the bytes that this thread has allocated minus those that it has freed. It wraps.
#[inline]
pub(super) fn get_net_thread_bytes() -> isize {
    THREAD.with(|thread| thread.flushed_bytes.get().wrapping_add(thread.pending_bytes.get()))
}

/// Returns the result of `create_value`, and the bytes that it allocated on this thread minus those that it freed.
pub fn measure_retained_bytes<T>(create_value: impl FnOnce() -> T) -> (T, usize) {
    let start_bytes = get_net_thread_bytes();
    let value = create_value();
    (value, get_net_thread_bytes().wrapping_sub(start_bytes).max(0).cast_unsigned())
}

/// Returns the pages that have been free for a few seconds to the operating system. The allocator does that by itself
/// only while it is in use. It can block for as long as the system takes to unmap them.
///
/// If `is_urgent`, it returns all free pages, and until a call without that, each further one as it becomes free.
pub fn release_free_memory(is_urgent: bool) {
    use mimalloc::sys::mi_option_purge_delay;
    static DEFAULT_DELAY_MS: LazyLock<c_long> = LazyLock::new(|| mimalloc::option_get(mi_option_purge_delay));
    let default_delay_ms = *DEFAULT_DELAY_MS;
    mimalloc::option_set(mi_option_purge_delay, if is_urgent { 0 } else { default_delay_ms });
    mimalloc::collect(is_urgent);
}

struct AccountingAllocator;

/// Returns the size of the block that holds an allocation of `size` bytes and its tag.
#[inline(always)]
fn compute_block_bytes(size: usize) -> isize {
    match size + ALLOCATION_TAG_BYTES {
        tagged_size @ ..=MAX_CLASS_BYTES => find_class(tagged_size).1.cast_signed(),
        tagged_size => mimalloc::good_size(tagged_size).cast_signed(),
    }
}

/// Calls `allocate_block` for `size` bytes and a tag, and charges the block to `account_index`.
///
/// # Safety
///
/// `align` must be that of a [`Layout`], and `allocate_block` must return null or a block of the layout that it receives.
#[inline(always)]
unsafe fn allocate_tagged(
    (size, align): (usize, usize),
    account_index: AccountIndex,
    allocate_block: impl FnOnce(Layout) -> *mut u8,
) -> *mut u8 {
    if (size | align) > isize::MAX.cast_unsigned() / 4 {
        return std::ptr::null_mut();
    }
    // SAFETY: the check above leaves room for the tag and for rounding up to `align`.
    let pointer = allocate_block(unsafe { Layout::from_size_align_unchecked(size + ALLOCATION_TAG_BYTES, align) });
    if !pointer.is_null() {
        // SAFETY: the block has room for the tag after `size` bytes.
        unsafe { pointer.add(size).cast::<AccountIndex>().write_unaligned(account_index) };
        THREAD.with(|thread| thread.charge_bytes(account_index, compute_block_bytes(size)));
    }
    pointer
}

/// Returns `pointer` as one to its whole block.
///
/// The compiler knows the size that the caller of the global allocator has requested. Where it inlines the release of
/// an allocation and not its creation, it treats an access to the tag as out of bounds, and deletes the code around it.
#[inline(always)]
fn widen_to_block(mut pointer: *mut u8) -> *mut u8 {
    // SAFETY: the template has no instruction.
    unsafe { std::arch::asm!("/* {} */", inout(reg) pointer, options(nostack, preserves_flags)) };
    pointer
}

/// Returns the account of an allocation and the layout of its block.
///
/// # Safety
///
/// `pointer` must be a live result of [`allocate_tagged`] for `layout`.
#[inline(always)]
unsafe fn read_tag(pointer: *mut u8, layout: Layout) -> (AccountIndex, Layout) {
    // SAFETY: `allocate_tagged` has written this tag and built this layout.
    unsafe {
        let account_index = pointer.add(layout.size()).cast::<AccountIndex>().read_unaligned();
        (account_index, Layout::from_size_align_unchecked(layout.size() + ALLOCATION_TAG_BYTES, layout.align()))
    }
}

#[inline(always)]
fn get_current_index() -> AccountIndex {
    THREAD.with(|thread| thread.account_index.get())
}

#[inline(always)]
fn credit_allocation(account_index: AccountIndex, size: usize) {
    THREAD.with(|thread| thread.charge_bytes(account_index, -compute_block_bytes(size)));
}

// SAFETY: `CachingAllocator` receives the same enlarged layout when a block is allocated, resized and freed, and callers use only
// the bytes before the tag. The standard library's thread-local storage never calls the global allocator.
unsafe impl GlobalAlloc for AccountingAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe {
            allocate_tagged((layout.size(), layout.align()), get_current_index(), |block| CachingAllocator.alloc(block))
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        let allocate_block = |block| unsafe { CachingAllocator.alloc_zeroed(block) };
        unsafe { allocate_tagged((layout.size(), layout.align()), get_current_index(), allocate_block) }
    }

    /// A buffer keeps its account when it is resized.
    #[inline]
    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        let pointer = widen_to_block(pointer);
        let (account_index, old_block) = unsafe { read_tag(pointer, layout) };
        let resize_block = |block: Layout| unsafe { CachingAllocator.realloc(pointer, old_block, block.size()) };
        let new_pointer = unsafe { allocate_tagged((new_size, layout.align()), account_index, resize_block) };
        if !new_pointer.is_null() {
            credit_allocation(account_index, layout.size());
        }
        new_pointer
    }

    #[inline]
    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        let pointer = widen_to_block(pointer);
        let (account_index, block) = unsafe { read_tag(pointer, layout) };
        credit_allocation(account_index, layout.size());
        unsafe { CachingAllocator.dealloc(pointer, block) }
    }
}
