//! The containers that hold operator state.
//!
//! Keys are skewed, so most containers hold one or two elements and a few hold a large share of a
//! collection. Each container therefore has a compact form and a scalable form.

mod equal_rows;
mod key_table;
mod ordered_multiset;
mod paged_vec;
mod row_multiset;
mod sort_entry;

pub(crate) use equal_rows::EqualRows;
pub(crate) use key_table::{KeyTable, SlotIndex};
pub(crate) use ordered_multiset::OrderedMultiset;
pub(crate) use row_multiset::RowMultiset;
pub(crate) use sort_entry::{SortEntryPacker, split_sort_entry};

/// The approximate cost of one element of a container, beyond the element's own bytes.
pub(crate) const ELEMENT_OVERHEAD_BYTES: usize = 48;

const CACHE_LINE_BYTES: usize = 64;
const MAX_PREFETCHED_BYTES: usize = 4 * CACHE_LINE_BYTES;

/// Starts loading `value`, or the beginning of a large one, into the cache.
#[inline]
pub(crate) fn prefetch_value<T: ?Sized>(value: &T) {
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
