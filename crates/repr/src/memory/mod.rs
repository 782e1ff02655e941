//! The memory of a node: who owns each byte, and how much more each kind of work may allocate.
//!
//! This module installs the global allocator. Each allocation is charged to the [`MemoryAccount`] that its thread has
//! entered, or else to the buffers of the node. It is credited to the same account when any thread frees it.
//!
//! # Invariant
//!
//! The accounts of a [`NodeMemory`] sum to the size of its live allocations, except for less than 64 KiB per open scope
//! and per thread. No error accumulates, because an allocation carries the index of its account.
//!
//! # Example
//!
//! ```
//! use tidemark_repr::memory::{MemoryAccount, MemoryKind};
//!
//! let account = MemoryAccount::new(MemoryKind::ViewState);
//! let state = account.charge_allocations(|| vec![0u8; 1000]);
//! assert!(account.get_bytes() >= 1000);
//! std::thread::spawn(move || drop(state)).join().unwrap();
//! assert_eq!(account.get_bytes(), 0);
//! ```

mod account;
mod allocator;
mod block_cache;
pub(crate) mod guard;
mod pool;
mod reservation;

pub use account::{MemoryAccount, MemoryKind, MemoryUsage, NodeMemory, NodeScope};
pub use allocator::{ALLOCATION_TAG_BYTES, AccountScope, measure_retained_bytes, release_free_memory};
pub use block_cache::{BlockCacheScope, enable_block_cache};
pub use guard::{check_copy_growth, check_growth, run_within_memory};
pub use pool::{MemoryClass, MemoryPart, MemoryPool, OverdraftPermit};
pub use reservation::{MemoryReservation, SMALL_RESERVATION_BYTES};
