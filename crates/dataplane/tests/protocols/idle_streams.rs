//! Idle sets, readers that sleep, and partitions that follow a shared upper.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use tidemark_client::{IdleReader, StreamClient};
use tidemark_dataplane::{HostedPartition, PartitionHost};
use tidemark_expr::{Comparison, Mfp, ScalarExpr};
use tidemark_protocol::stream::{StreamSource, StreamStart};
use tidemark_repr::{Datum, Timestamp};
use tokio::task::JoinSet;

use crate::fixture::*;

/// A view that has the rows of its sources.
struct Mirror {
    host: PartitionHost,
    partition: HostedPartition,
    may_sleep: AtomicBool,
    is_asleep: AtomicBool,
    /// The number of advances of any kind.
    call_count: AtomicUsize,
}

impl IdleReader for Mirror {
    fn may_sleep(&self) -> bool {
        self.may_sleep.load(Ordering::SeqCst)
    }

    fn follow_shared_upper(&self, id: u64, upper: Timestamp) {
        self.partition.follow_shared_upper(id, upper);
        self.is_asleep.store(true, Ordering::SeqCst);
    }

    fn advance_shared_upper(&self, id: u64, upper: Timestamp) {
        self.call_count.fetch_add(1, Ordering::SeqCst);
        self.host.advance_shared_upper(id, upper);
    }

    fn leave_shared_upper(&self, id: u64, upper: Timestamp) {
        self.is_asleep.store(false, Ordering::SeqCst);
        self.partition.leave_shared_upper(id);
        assert_eq!(self.get_upper(), upper);
    }
}

impl Mirror {
    fn get_upper(&self) -> Timestamp {
        self.partition.get_store().get_upper()
    }

    fn list_change_times(&self) -> Vec<Timestamp> {
        let changes = self.partition.get_store().get_changes(AS_OF, usize::MAX).unwrap();
        changes.batches.iter().map(|batch| batch.timestamp).collect()
    }
}

/// Two inputs with two replicas each, and for each key a mirror of that key in both inputs, and a mirror of that mirror.
struct Mirrors {
    client: StreamClient,
    /// The replicas of each input.
    inputs: [Vec<HostedPartition>; 2],
    mirrors: Vec<Arc<Mirror>>,
    upper: Timestamp,
    _resources: (JoinSet<()>, [Worker; 2], Deployment),
}

impl Mirrors {
    async fn start(key_count: i64) -> Self {
        let deployment = Deployment::start().await;
        let workers = [deployment.start_worker(1).await, deployment.start_worker(2).await];
        let input_ids = ["left", "right"].map(|name| deployment.create_view(name, &[1, 2]));
        let inputs = input_ids.map(|id| workers.iter().map(|worker| load_partition(worker, id, 0)).collect());
        let client = StreamClient::new(deployment.client_view.clone());
        let (mut mirrors, mut tasks) = (Vec::new(), JoinSet::new());
        for key in 0..key_count {
            let literal = ScalarExpr::new_literal(Datum::Int(key));
            let mfp = Mfp::new(2).filter([ScalarExpr::new_comparison(Comparison::Eq, ScalarExpr::Column(0), literal)]);
            let mut sources =
                input_ids.map(|partition| StreamSource { partition, mfp: Some(mfp.clone().into()) }).into();
            for (node, worker) in (1..).zip(&workers) {
                let id = deployment.create_view(&format!("mirror_{key}_{node}"), &[node]);
                let mirror = Arc::new(Mirror {
                    host: worker.host.clone(),
                    partition: load_partition(worker, id, 0),
                    may_sleep: true.into(),
                    is_asleep: false.into(),
                    call_count: 0.into(),
                });
                let mut stream = client.open(sources, StreamStart::After { time: AS_OF });
                stream.set_idle_reader(mirror.clone());
                mirrors.push(mirror.clone());
                sources = vec![StreamSource { partition: id, mfp: None }];
                tasks.spawn(async move {
                    loop {
                        let advance = stream.recv_unhandled(Timestamp::MAX).await.unwrap();
                        advance.updates.into_iter().for_each(|update| mirror.partition.append(update.batch));
                        mirror.call_count.fetch_add(1, Ordering::SeqCst);
                        mirror.partition.advance_upper(advance.upper);
                    }
                });
            }
        }
        let mut mirrors = Self { client, inputs, mirrors, upper: AS_OF + 1, _resources: (tasks, workers, deployment) };
        mirrors.advance_until_asleep().await;
        mirrors
    }

    async fn wait_for_upper(&self, upper: Timestamp) {
        wait_until(|| self.mirrors.iter().all(|mirror| mirror.get_upper() == upper)).await;
    }

    async fn advance_inputs(&mut self) {
        self.upper += 1;
        self.inputs.iter().flatten().for_each(|replica| replica.advance_upper(self.upper));
        self.wait_for_upper(self.upper).await;
    }

    /// A stream can still move to another set shortly after its reader has fallen asleep.
    async fn advance_until_asleep(&mut self) {
        run_with_timeout(async {
            let mut sleeping_cut_count = 0;
            while sleeping_cut_count < 2 {
                let is_asleep = self.mirrors.iter().all(|mirror| mirror.is_asleep.load(Ordering::SeqCst));
                sleeping_cut_count = if is_asleep { sleeping_cut_count + 1 } else { 0 };
                self.advance_inputs().await;
            }
        })
        .await;
    }

    /// Returns the time of the row.
    fn insert_row(&self, input_index: usize, key: i64) -> Timestamp {
        self.inputs[input_index].iter().for_each(|replica| replica.append(build_batch(self.upper, &[(key, 0, 1)])));
        self.upper
    }

    fn take_call_count(&self) -> usize {
        self.mirrors.iter().map(|mirror| mirror.call_count.swap(0, Ordering::SeqCst)).sum()
    }
}

#[tokio::test]
async fn a_cut_visits_no_idle_view_and_a_change_reaches_only_its_views() {
    let mut views = Mirrors::start(30).await;
    views.take_call_count();
    views.advance_inputs().await;
    assert_eq!(views.take_call_count(), 2, "one call for each level of views");
    let mut expected = Vec::new();
    for input_index in [0, 1] {
        expected.push(views.insert_row(input_index, 0));
        views.advance_until_asleep().await;
    }
    for (index, mirror) in views.mirrors.iter().enumerate() {
        assert_eq!(mirror.list_change_times(), if index < 2 { &expected[..] } else { &[] });
    }
}

#[tokio::test]
async fn sleeping_views_wait_for_their_slowest_input_and_survive_its_failover() {
    for lost_index in [0, 1] {
        let mut views = Mirrors::start(2).await;
        views.inputs[0].iter().for_each(|replica| replica.advance_upper(views.upper + 5));
        assert_pending(wait_until(|| views.mirrors.iter().any(|mirror| mirror.get_upper() > views.upper))).await;
        views.inputs[1].remove(lost_index);
        let timestamp = views.insert_row(1, 1);
        views.advance_until_asleep().await;
        assert_eq!(views.mirrors[3].list_change_times(), [timestamp]);
    }
}

#[tokio::test]
async fn no_sleeping_view_passes_the_limit_and_a_new_version_wakes_those_that_must_not_sleep() {
    let views = Mirrors::start(2).await;
    views.client.set_idle_limit(views.upper + 2, 1);
    views.inputs.iter().flatten().for_each(|replica| replica.advance_upper(views.upper + 5));
    views.wait_for_upper(views.upper + 2).await;
    views.mirrors[0].may_sleep.store(false, Ordering::SeqCst);
    views.client.set_idle_limit(views.upper + 3, 2);
    wait_until(|| views.mirrors[0].get_upper() == views.upper + 5).await;
    assert_eq!(views.mirrors[2].get_upper(), views.upper + 3);
}
