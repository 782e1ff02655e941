//! A replicated state machine under seeded faults.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tidemark_consensus::{ReplicatedMachine, StateMachine};
use tidemark_repr::LogPosition;

use crate::cluster::{Cluster, run_with_timeout, sleep_briefly, wait_until};

/// Appends each command to a list and outputs its offset.
#[derive(Clone, Default)]
struct List(Arc<Mutex<Vec<u64>>>);

impl StateMachine for List {
    type Output = usize;

    fn apply_command(&mut self, _: LogPosition, command: &[u8]) -> usize {
        let mut values = self.0.lock();
        values.push(u64::from_le_bytes(command.try_into().unwrap()));
        values.len() - 1
    }

    fn save_snapshot(&mut self) -> Vec<u8> {
        postcard::to_stdvec(&*self.0.lock()).unwrap()
    }

    fn restore_snapshot(&mut self, snapshot: &[u8]) -> anyhow::Result<()> {
        *self.0.lock() = postcard::from_bytes(snapshot)?;
        Ok(())
    }
}

type Machines = Arc<Mutex<BTreeMap<u32, (ReplicatedMachine<usize>, List)>>>;
/// The offset and the value of each acknowledged command.
type Acknowledged = Arc<Mutex<Vec<(usize, u64)>>>;

async fn start_machine(cluster: &mut Cluster, machines: &Machines, node: u32) {
    let (group, list) = (cluster.start_node(node).await.unwrap(), List::default());
    let machine = ReplicatedMachine::start(group, list.clone(), 100).await.unwrap();
    machines.lock().insert(node, (machine, list));
}

/// Proposes random values to `node` whenever it believes that it leads.
async fn propose_values(machines: Machines, node: u32, acknowledged: Acknowledged) {
    loop {
        let machine = machines.lock()[&node].0.clone();
        let leadership = *machine.watch_leadership().borrow();
        let value: u64 = rand::random();
        if let Some(term) = leadership.leading_term
            && let Ok(offset) = machine.propose(term, value.to_le_bytes().to_vec().into()).await
        {
            acknowledged.lock().push((offset, value));
        } else {
            sleep_briefly().await;
        }
    }
}

async fn assert_acknowledged_values(machines: &Machines, acknowledged: &Acknowledged) {
    let expected = acknowledged.lock().clone();
    let machines = machines.lock().clone();
    for (node, (machine, list)) in machines {
        run_with_timeout("a current machine", machine.wait_until_current()).await.unwrap();
        let values = list.0.lock();
        for (offset, value) in &expected {
            assert_eq!(values.get(*offset), Some(value), "node {node}, offset {offset}");
        }
    }
}

async fn inject_fault(cluster: &mut Cluster, machines: &Machines, random: &mut StdRng) {
    let node = random.random_range(1..=3);
    let duration = Duration::from_millis(random.random_range(0..900));
    match random.random_range(0..6) {
        0 => cluster.isolate_node(node),
        1 => cluster.block_requests(node, node % 3 + 1),
        2 => cluster.stop_all().await,
        3 => {
            cluster.stop_node(node).await;
            cluster.back_up_disk(node);
        }
        _ => {
            cluster.stop_node(node).await;
            cluster.roll_back_disk(node);
        }
    }
    tokio::time::sleep(duration).await;
    cluster.unblock_requests();
    for node in 1..=3 {
        if !cluster.groups.contains_key(&node) {
            start_machine(cluster, machines, node).await;
        }
    }
}

async fn run_fault_schedule(seed: u64) {
    let mut random = StdRng::seed_from_u64(seed);
    let mut cluster = Cluster::new(3);
    let (machines, acknowledged) = (Machines::default(), Acknowledged::default());
    let mut proposers = tokio::task::JoinSet::new();
    for node in 1..=3 {
        start_machine(&mut cluster, &machines, node).await;
        for _ in 0..2 {
            proposers.spawn(propose_values(machines.clone(), node, acknowledged.clone()));
        }
    }
    for round in 0..=8 {
        if round > 0 {
            inject_fault(&mut cluster, &machines, &mut random).await;
        }
        let required_count = acknowledged.lock().len() + 50;
        let description = format!("commits with seed {seed} in round {round}");
        wait_until(&description, || acknowledged.lock().len() >= required_count).await;
        assert_acknowledged_values(&machines, &acknowledged).await;
    }
    proposers.shutdown().await;
    cluster.stop_all().await;
}

/// `TIDEMARK_SEED_COUNT` lengthens the run.
#[tokio::test]
async fn acknowledged_commands_survive_seeded_faults() {
    let seed_count = std::env::var("TIDEMARK_SEED_COUNT").map_or(2, |count| count.parse().unwrap());
    let schedules = futures::stream::iter(0..seed_count);
    futures::StreamExt::for_each_concurrent(schedules, 4, run_fault_schedule).await;
}
