//! Many short faults on several nodes, none of which waits for the recovery from another.

use std::ops::Range;
use std::time::Duration;

use futures::future::try_join_all;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use tokio::time::{Instant, sleep};

use super::Injector;
use crate::harness::schedule::FaultKind::{self, *};
use crate::harness::topology::MIN_REDUNDANT_COUNT;

const KINDS: [FaultKind; 12] = [
    Kill,
    PowerLoss,
    Pause,
    Partition,
    InboundPartition,
    OutboundPartition,
    PartialPartition,
    Delay,
    ConnectionReset,
    PacketLoss,
    Overload,
    FullDisk,
];
/// A burst lasts this much longer than the duration of its fault, so that each node has several faults.
const MIN_BURST_DURATION: Duration = Duration::from_secs(4);
/// The base-2 logarithms of durations in milliseconds: from a few round trips to more than the node timeout.
const DURATION_EXPONENTS: Range<f64> = 3.0..11.5;
const MAX_OTHER_NODE_COUNT: usize = 4;

impl Injector<'_> {
    /// Hits the nodes with the role of this one, and a few others. Only this one can lose its data.
    pub(super) async fn inject_burst(&mut self) -> anyhow::Result<()> {
        let (topology, random) = (self.topology, &mut self.random);
        let role = topology.get_role(self.node).0;
        let (mut nodes, others): (Vec<_>, Vec<_>) =
            topology.list_nodes().partition(|node| topology.get_role(*node).0 == role);
        let may_lose_data = nodes.len() >= MIN_REDUNDANT_COUNT && random.random();
        let [other_count, kind_count] =
            [0..=MAX_OTHER_NODE_COUNT, 1..=KINDS.len() / 2].map(|range| random.random_range(range));
        nodes.extend(others.into_iter().sample(random, other_count));
        let kinds = KINDS.into_iter().sample(random, kind_count);
        let deadline = Instant::now() + MIN_BURST_DURATION + self.duration;
        let injections = nodes.into_iter().map(|node| {
            let data_losses = if may_lose_data && node == self.node { &[EmptyDisk, RolledBackDisk][..] } else { &[] };
            let injector = Injector { node, random: StdRng::from_rng(&mut self.random), ..*self };
            injector.repeat_faults([&kinds, data_losses].concat(), deadline)
        });
        try_join_all(injections).await.map(drop)
    }

    async fn repeat_faults(mut self, kinds: Vec<FaultKind>, deadline: Instant) -> anyhow::Result<()> {
        while Instant::now() < deadline {
            sleep(self.choose_duration()).await;
            let (kind, duration) = (kinds[self.random.random_range(0..kinds.len())], self.choose_duration());
            self.cluster
                .log_event(&format!("{kind:?} on {} for {duration:?}", self.topology.get_node_name(self.node)))?;
            let injector = Injector { duration, random: StdRng::from_rng(&mut self.random), ..self };
            Box::pin(injector.inject_fault(kind)).await?;
        }
        Ok(())
    }

    fn choose_duration(&mut self) -> Duration {
        Duration::from_millis(self.random.random_range(DURATION_EXPONENTS).exp2() as u64)
    }
}
