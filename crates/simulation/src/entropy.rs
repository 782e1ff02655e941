//! Replaces the C library's `getrandom`.
//!
//! `rand`, Tokio's `select!`, `openraft` and every hash map take their seeds from that function. Replacing it therefore
//! also covers the libraries that have no way to pass a seed.

use std::cell::RefCell;
use std::ffi::c_uint;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

thread_local! {
    /// It has no destructor, so it is usable while a thread exits.
    static GENERATOR: RefCell<Xoshiro256PlusPlus> = RefCell::new(Xoshiro256PlusPlus::seed_from_u64(0));
}

/// Fixes the random bytes of the calling thread. Call it before the thread uses any.
pub fn set_seed(seed: u64) {
    GENERATOR.set(Xoshiro256PlusPlus::seed_from_u64(seed));
}

/// # Safety
///
/// `buffer` must be valid for writes of `length` bytes.
#[unsafe(no_mangle)]
unsafe extern "C" fn getrandom(buffer: *mut u8, length: usize, _flags: c_uint) -> isize {
    for index in 0..length {
        // SAFETY: `index` is below `length`.
        unsafe { buffer.add(index).write(GENERATOR.with_borrow_mut(RngExt::random)) };
    }
    length as isize
}
