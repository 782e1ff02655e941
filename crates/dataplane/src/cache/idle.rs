//! Lets the copies of unchanged collections [sleep](tidemark_client::IdleReader), so that a cut does not visit them.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use tidemark_client::IdleReader;
use tidemark_repr::Timestamp;
use tidemark_repr::hash::HashMap;
use tidemark_store::Partition;

/// The shared uppers that copies follow, by their ids.
pub(super) type SharedUppers = Arc<Mutex<HashMap<u64, Arc<AtomicU64>>>>;

pub(super) struct IdleCopy {
    pub store: Arc<Partition>,
    pub shared_uppers: SharedUppers,
}

impl IdleReader for IdleCopy {
    /// Only advances compact a copy, so it stays awake while it has history.
    fn may_sleep(&self) -> bool {
        self.store.get_written_timestamp() < self.store.get_since()
    }

    fn follow_shared_upper(&self, id: u64, upper: Timestamp) {
        metrics::gauge!("tidemark_cache_idle_partitions").increment(1);
        let shared = self.shared_uppers.lock().entry(id).or_insert_with(|| Arc::new(upper.into())).clone();
        self.store.set_shared_upper(Some(shared));
    }

    fn advance_shared_upper(&self, id: u64, upper: Timestamp) {
        self.shared_uppers.lock().get(&id).inspect(|shared| shared.store(upper, Ordering::Release));
    }

    fn leave_shared_upper(&self, id: u64, _upper: Timestamp) {
        metrics::gauge!("tidemark_cache_idle_partitions").decrement(1);
        self.store.set_shared_upper(None);
        let mut shared_uppers = self.shared_uppers.lock();
        if shared_uppers.get(&id).is_some_and(|shared| Arc::strong_count(shared) == 1) {
            shared_uppers.remove(&id);
        }
    }
}
