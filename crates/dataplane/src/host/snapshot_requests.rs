//! The times before the start of a view at which open transactions read it. Its worker computes each of them once.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tidemark_repr::Timestamp;
use tidemark_timeline::Compaction;
use tokio::sync::Notify;

#[derive(Default)]
struct RequestState {
    /// Only times before this one are computed. It is 0 if the owner of the partition computes none.
    as_of: Timestamp,
    /// Whether each request has ended, with or without success. The open transactions bound their number.
    requests: BTreeMap<Timestamp, bool>,
}

/// The requests for the earlier snapshots of one partition.
#[derive(Default)]
pub struct SnapshotRequests {
    state: Mutex<RequestState>,
    has_request: Notify,
}

impl SnapshotRequests {
    /// Accepts requests for the times before `as_of`.
    pub(crate) fn enable_requests(&self, as_of: Timestamp) {
        self.state.lock().as_of = as_of;
    }

    /// Requests the contents at `timestamp` if a transaction depends on them, and returns whether it does.
    pub(crate) fn request_snapshot(&self, timestamp: Timestamp, compaction: &Compaction) -> bool {
        let mut state = self.state.lock();
        let is_accepted = timestamp < state.as_of && compaction.has_transaction_at(timestamp);
        if is_accepted && !state.requests.contains_key(&timestamp) {
            state.requests.retain(|timestamp, _| compaction.has_transaction_at(*timestamp));
            state.requests.insert(timestamp, false);
            self.has_request.notify_one();
        }
        is_accepted
    }

    pub(crate) fn has_request_ended(&self, timestamp: Timestamp) -> bool {
        self.state.lock().requests.get(&timestamp) == Some(&true)
    }

    /// Forgets the times whose transactions have ended, and returns the earliest of the others.
    pub(crate) fn expire_requests(&self, compaction: &Compaction) -> Option<Timestamp> {
        let requests = &mut self.state.lock().requests;
        requests.retain(|timestamp, _| compaction.has_transaction_at(*timestamp));
        requests.keys().next().copied()
    }

    /// Waits until transactions read times before the start of this partition, and lists those, ascending. Their reads
    /// wait until [`Self::end_request`].
    pub async fn wait_for_requests(&self) -> Vec<Timestamp> {
        let SnapshotRequests { state, has_request } = self;
        loop {
            let pending = Vec::from_iter(
                state.lock().requests.iter().filter(|(_, has_ended)| !**has_ended).map(|(time, _)| *time),
            );
            if !pending.is_empty() {
                return pending;
            }
            has_request.notified().await;
        }
    }

    /// Lets the reads at `timestamp` fail, unless [`spill_snapshot`](super::PartitionHost::spill_snapshot) has stored it.
    pub fn end_request(&self, timestamp: Timestamp) {
        self.state.lock().requests.entry(timestamp).and_modify(|has_ended| *has_ended = true);
    }
}
