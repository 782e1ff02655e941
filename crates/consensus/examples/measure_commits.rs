//! Measures commit latency, throughput and failover time of three replicas in one process, over
//! loopback sockets and with files in the temporary directory.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_consensus::{Group, GroupConfig, GroupId, GroupOptions, HostConfig, IncarnationSource, RaftHost, Term};
use tidemark_repr::NodeId;
use tidemark_runtime::{Network, NetworkConfig};

const RUN_DURATION: Duration = Duration::from_secs(2);

async fn start_groups(directory: &std::path::Path) -> anyhow::Result<Vec<Group>> {
    let addresses = Arc::new(Mutex::new(BTreeMap::new()));
    let members = [0, 1, 2].map(NodeId);
    let mut groups = Vec::new();
    for node_id in members {
        let network = Network::bind(NetworkConfig::for_loopback("node", "example")).await?;
        addresses.lock().insert(node_id, network.get_address().to_owned());
        let addresses = addresses.clone();
        let resolve_address = Arc::new(move |peer| addresses.lock().get(&peer).cloned());
        let host = RaftHost::start(HostConfig {
            node_id,
            incarnations: IncarnationSource::Negotiated,
            deployment_id: "example".into(),
            network,
            resolve_address,
        })?;
        let config = GroupConfig {
            id: GroupId::Coordinator,
            directory: directory.join(node_id.to_string()),
            members: members.to_vec(),
            former_members: Vec::new(),
            may_initialize: true,
            is_founder: false,
            known_committed: None,
            options: GroupOptions::default(),
        };
        groups.push(host.open_group(config).await?);
    }
    Ok(groups)
}

async fn wait_for_leader(groups: &[Group]) -> (&Group, Term) {
    loop {
        if let Some(term) = groups.iter().filter_map(|group| group.get_status().leading_term).max() {
            return (&groups[term.leader.0 as usize], term);
        }
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
}

async fn measure_commits(leader: &Group, term: Term, entry_bytes: usize, writer_count: usize) -> anyhow::Result<()> {
    let payload = Bytes::from(vec![7; entry_bytes]);
    let start_time = Instant::now();
    let writers = (0..writer_count).map(|_| async {
        let mut latencies = Vec::new();
        while start_time.elapsed() < RUN_DURATION {
            let append_time = Instant::now();
            leader.append(term, payload.clone()).await?;
            latencies.push(append_time.elapsed());
        }
        anyhow::Ok(latencies)
    });
    let mut latencies = futures::future::try_join_all(writers).await?.concat();
    latencies.sort();
    let commit_rate = latencies.len() as f64 / start_time.elapsed().as_secs_f64();
    print!(
        "{entry_bytes:>6} B x {writer_count:>2} writers: {commit_rate:>6.0} commits/s, {:>5.1} MB/s, p50 {:.2?}, p99 {:.2?}",
        commit_rate * entry_bytes as f64 / 1e6,
        latencies[latencies.len() / 2],
        latencies[latencies.len() * 99 / 100],
    );
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    for (entry_bytes, writer_count) in [(256, 1), (256, 40), (65_536, 1), (65_536, 8)] {
        let directory = tempfile::tempdir()?;
        let groups = start_groups(directory.path()).await?;
        let (leader, term) = wait_for_leader(&groups).await;
        measure_commits(leader, term, entry_bytes, writer_count).await?;
        let close_time = Instant::now();
        leader.close().await;
        wait_for_leader(&groups).await;
        println!(", failover {:.0?}", close_time.elapsed());
    }
    Ok(())
}
