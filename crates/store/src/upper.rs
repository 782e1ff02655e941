//! The upper of a partition, which can follow one that many idle partitions share.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use parking_lot::RwLock;
use tidemark_repr::Timestamp;

/// Never decreases, and never reflects an advance of a shared upper that it has left.
pub(crate) struct Upper {
    own: AtomicU64,
    /// Saves the readers of a busy partition the lock.
    is_following: AtomicBool,
    shared: RwLock<Option<Arc<AtomicU64>>>,
}

impl Upper {
    pub fn new(upper: Timestamp) -> Self {
        Self { own: AtomicU64::new(upper), is_following: AtomicBool::new(false), shared: RwLock::default() }
    }

    #[inline]
    pub fn get_timestamp(&self) -> Timestamp {
        let read_shared = || self.shared.read().as_ref().map_or(0, |shared| shared.load(Ordering::Acquire));
        // The own upper is read last, because leaving raises it first.
        let shared = if self.is_following.load(Ordering::Acquire) { read_shared() } else { 0 };
        shared.max(self.own.load(Ordering::Acquire))
    }

    pub fn advance_to(&self, upper: Timestamp) {
        self.own.fetch_max(upper, Ordering::AcqRel);
    }

    pub fn set_shared(&self, next: Option<Arc<AtomicU64>>) {
        let mut shared = self.shared.write();
        shared.iter().for_each(|previous| self.advance_to(previous.load(Ordering::Acquire)));
        self.is_following.store(next.is_some(), Ordering::Release);
        *shared = next;
    }
}
