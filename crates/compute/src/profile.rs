//! Measures the operators of running views, for `EXPLAIN ANALYZE`. Only a view's task can reach its dataflow, so it answers
//! between two steps.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use futures::future::join_all;
use parking_lot::Mutex;
use tidemark_dataflow::CpuClock;
use tidemark_protocol::load::{PROFILE_DURATION, PROFILE_TIMEOUT, PartitionProfile};
use tidemark_repr::profile::OperatorProfile;
use tidemark_repr::{CollectionId, PartitionId};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout};

const MAX_QUEUED_REQUEST_COUNT: usize = 4;

/// Asks a view to time its operators while the clock has an owner, and to describe them now.
pub(crate) type SampleRequest = (Weak<CpuClock>, oneshot::Sender<Vec<OperatorProfile>>);

#[derive(Default)]
pub(crate) struct Profiler {
    partitions: Mutex<BTreeMap<PartitionId, mpsc::Sender<SampleRequest>>>,
    /// Concurrent profiles share it, so that none ends the timing of another.
    clock: Mutex<Weak<CpuClock>>,
}

impl Profiler {
    /// Returns the requests for the latest build of `partition`.
    pub fn register_partition(&self, partition: PartitionId) -> mpsc::Receiver<SampleRequest> {
        let (sender, receiver) = mpsc::channel(MAX_QUEUED_REQUEST_COUNT);
        self.partitions.lock().insert(partition, sender);
        receiver
    }

    pub fn remove_partition(&self, partition: PartitionId) {
        self.partitions.lock().remove(&partition);
    }

    /// Returns the profiles of those partitions of `view` that are hydrated here, and not in a long step.
    pub async fn profile_view(self: Arc<Self>, view: CollectionId) -> Vec<PartitionProfile> {
        let clock = {
            let mut shared = self.clock.lock();
            let clock = shared.upgrade().unwrap_or_else(|| Arc::new(tidemark_runtime::thread::get_cpu_time));
            *shared = Arc::downgrade(&clock);
            clock
        };
        let mut profiles = Vec::new();
        for (id, requests) in self.partitions.lock().iter().filter(|(id, _)| id.collection == view && !id.is_copy()) {
            profiles.push(timeout(PROFILE_TIMEOUT, profile_partition(*id, requests.clone(), &clock)));
        }
        join_all(profiles).await.into_iter().flatten().flatten().collect()
    }
}

async fn profile_partition(
    partition: PartitionId,
    requests: mpsc::Sender<SampleRequest>,
    clock: &Arc<CpuClock>,
) -> Option<PartitionProfile> {
    let (initial, start) = (take_sample(&requests, clock).await?, Instant::now());
    sleep(PROFILE_DURATION).await;
    let mut operators = take_sample(&requests, clock).await?;
    for (operator, initial) in operators.iter_mut().zip(initial) {
        operator.cpu_ns = operator.cpu_ns.saturating_sub(initial.cpu_ns);
    }
    Some(PartitionProfile { partition, duration: start.elapsed(), operators })
}

async fn take_sample(requests: &mpsc::Sender<SampleRequest>, clock: &Arc<CpuClock>) -> Option<Vec<OperatorProfile>> {
    let (sender, receiver) = oneshot::channel();
    requests.send((Arc::downgrade(clock), sender)).await.ok()?;
    receiver.await.ok()
}
