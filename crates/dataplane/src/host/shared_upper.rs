//! An upper that any number of idle replicas follow, so that a cut visits none of them.
//!
//! **Invariant:** a follower has no update between its own upper and the shared one. Its writer must therefore stop following
//! before it appends, and before the shared upper passes a time at which its inputs change.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tidemark_repr::{PartitionId, Timestamp};
use tidemark_runtime::batch_writes;

use super::{HostedPartition, PartitionHost, Replica};
use crate::stream::{IdleSets, StreamCursor};

#[derive(Default)]
struct Dependents {
    /// The streams of all followers.
    idle_sets: IdleSets,
    /// The followers at which a reader waits for a later time.
    awaited_replicas: BTreeMap<PartitionId, Weak<Replica>>,
}

pub(crate) struct SharedUpper {
    /// It changes only under the lock of `dependents`.
    pub(super) upper: Arc<AtomicU64>,
    dependents: Mutex<Dependents>,
}

impl SharedUpper {
    /// Advances the stream of `cursor`, which has all updates of a follower, with this upper.
    pub(super) fn add_stream(&self, cursor: &mut StreamCursor) {
        let mut dependents = self.dependents.lock();
        dependents.idle_sets.add_stream(cursor, self.upper.load(Ordering::Acquire));
    }

    /// Makes the next advance call [`Replica::wake_waiters`].
    pub(super) fn add_awaited_replica(&self, replica: &Arc<Replica>) {
        self.dependents.lock().awaited_replicas.insert(replica.id, Arc::downgrade(replica));
    }
}

impl PartitionHost {
    /// Declares the times below `upper` complete in all partitions that follow the shared upper `id`.
    pub fn advance_shared_upper(&self, id: u64, upper: Timestamp) {
        let Some(shared) = self.state.shared_uppers.lock().get(&id).cloned() else { return };
        let awaited_replicas = batch_writes(|| {
            let mut dependents = shared.dependents.lock();
            let lower = shared.upper.swap(upper, Ordering::AcqRel);
            assert!(lower < upper, "a shared upper moves from {lower} to {upper}");
            dependents.idle_sets.advance_upper(upper);
            std::mem::take(&mut dependents.awaited_replicas)
        });
        awaited_replicas.values().filter_map(Weak::upgrade).for_each(|replica| replica.wake_waiters());
    }
}

impl HostedPartition {
    /// Makes the partition follow the shared upper `id`, which is at `upper`. That must be at least its own upper. The caller
    /// must serialize this, [`Self::leave_shared_upper`] and [`PartitionHost::advance_shared_upper`] for each `id`.
    pub fn follow_shared_upper(&self, id: u64, upper: Timestamp) {
        let create_upper = || Arc::new(SharedUpper { upper: Arc::new(upper.into()), dependents: Mutex::default() });
        let shared = self.host.shared_uppers.lock().entry(id).or_insert_with(create_upper).clone();
        batch_writes(|| self.replica.set_shared_upper(Some(shared)));
        self.replica.wake_waiters();
    }

    /// Keeps the present value of the shared upper `id` as the partition's own. It must precede the next write.
    pub fn leave_shared_upper(&self, id: u64) {
        batch_writes(|| self.replica.set_shared_upper(None));
        let mut shared_uppers = self.host.shared_uppers.lock();
        if shared_uppers.get(&id).is_some_and(|shared| Arc::strong_count(shared) == 1) {
            shared_uppers.remove(&id);
        }
    }
}
