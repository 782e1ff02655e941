//! A cluster whose nodes reach each other through delaying proxies. Clients reach the frontends directly.

use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::ensure;
use tidemark_bench::Target;
use tidemark_checker::harness::network::{Condition, NODE_PORT, PROXY_PORT, ProxyNetwork, SQL_PORT};
use tidemark_checker::harness::platform::Network;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::process::{Child, Command};

use crate::{Options, compute_quantile_ms};

/// The compute workers alternate between these clusters, so each has two workers per lane.
pub const CLUSTERS: [&str; 2] = ["cluster_0", "cluster_1"];
const COORDINATOR_COUNT: usize = 3;
const NODE_COUNTS: [(&str, usize); 4] =
    [("coordinator", COORDINATOR_COUNT), ("ingest", 3), ("compute", 8), ("frontend", 2)];
const STARTUP_TIMEOUT: Duration = Duration::from_secs(60);

/// Dropping it kills every node.
pub struct Cluster {
    pub target: Target,
    /// A connection through a proxy to an echo server.
    probe: TcpStream,
    network: ProxyNetwork,
    processes: Vec<Child>,
    _directory: tempfile::TempDir,
}

impl Cluster {
    /// Starts the nodes, waits until they are up, and delays all links between them.
    pub async fn start(options: &Options, round_trip: Duration) -> anyhow::Result<Self> {
        let roles: Vec<_> = NODE_COUNTS.iter().flat_map(|(role, count)| std::iter::repeat_n(*role, *count)).collect();
        let (network, directory) = (ProxyNetwork::start(roles.len() + 1).await?, tempfile::tempdir()?);
        let coordinators: Vec<_> =
            (0..COORDINATOR_COUNT).map(|node| network.get_address(node, PROXY_PORT).to_string()).collect();
        let mut target = Target { addresses: Vec::new(), password: None, tls: None };
        let mut processes = Vec::new();
        for (node, &role) in roles.iter().enumerate() {
            let name = format!("{role}-{node}");
            let [listen, advertise, sql_listen] =
                [NODE_PORT, PROXY_PORT, SQL_PORT].map(|port| network.get_address(node, port).to_string());
            let mut command = Command::new(options.find_binary()?);
            command.args(["node", "--exit-with-stdin", "--role", role, "--name", &name]);
            command.args(["--listen", &listen, "--advertise", &advertise, "--coordinators", &coordinators.join(",")]);
            command.arg("--data-dir").arg(directory.path().join(&name));
            match role {
                "coordinator" => command.arg("--initialize"),
                "compute" => command.args(["--cluster", CLUSTERS[node % CLUSTERS.len()]]),
                "frontend" => command.args(["--sql-listen", &sql_listen]).args(&options.frontend_flag),
                _ => &mut command,
            };
            target.addresses.extend((role == "frontend").then_some(sql_listen));
            command.env("RUST_LOG", std::env::var("RUST_LOG").unwrap_or_else(|_| "error".into()));
            processes.push(command.stdin(Stdio::piped()).stdout(Stdio::null()).kill_on_drop(true).spawn()?);
        }
        let probe = connect_probe(&network, roles.len()).await?;
        let mut cluster = Self { target, probe, network, processes, _directory: directory };
        let up_count = "SELECT count(*) FROM tidemark.nodes WHERE status = 'up'";
        cluster.wait_until_value(up_count, &roles.len().to_string()).await?;
        cluster.calibrate_delay(round_trip).await?;
        Ok(cluster)
    }

    /// Sets the delay of all links to what yields `round_trip` together with the proxies' own latency.
    async fn calibrate_delay(&mut self, round_trip: Duration) -> anyhow::Result<()> {
        let nodes = 0..=self.processes.len();
        let pairs = nodes.clone().flat_map(|node| nodes.clone().map(move |peer| (node, peer)));
        // A node reaches itself through its proxy too.
        let links: Vec<_> = pairs.filter(|(node, peer)| node != peer).collect();
        self.network.set_condition(&links, Some(Condition::Delayed(round_trip / 2)));
        let measured_ms = compute_quantile_ms(self.measure_round_trips(Duration::from_millis(500)).await?, 0.5);
        let excess = Duration::from_secs_f64(measured_ms / 1000.0).saturating_sub(round_trip);
        self.network.set_condition(&links, Some(Condition::Delayed(round_trip.saturating_sub(excess) / 2)));
        Ok(())
    }

    /// Sends one byte at a time through a proxy and back, for `duration`.
    pub async fn measure_round_trips(&mut self, duration: Duration) -> anyhow::Result<Vec<Duration>> {
        let (started_at, mut round_trips) = (Instant::now(), Vec::new());
        while started_at.elapsed() < duration {
            let sent_at = Instant::now();
            self.probe.write_u8(0).await?;
            self.probe.read_u8().await?;
            round_trips.push(sent_at.elapsed());
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        Ok(round_trips)
    }

    /// Runs `statements` and waits until the views that they create are healthy.
    pub async fn install_schema(&self, statements: &[String]) -> anyhow::Result<()> {
        let mut connection = self.target.connect(0).await?;
        for sql in statements {
            connection.query_rows(sql).await?;
        }
        self.wait_until_value("SELECT count(*) FROM tidemark.frontiers WHERE is_lagging", "0").await
    }

    async fn wait_until_value(&self, sql: &str, expected: &str) -> anyhow::Result<()> {
        let started_at = Instant::now();
        loop {
            let rows = async { self.target.connect(0).await?.query_rows(sql).await }.await;
            if rows.as_ref().is_ok_and(|rows| rows.concat() == [expected]) {
                return Ok(());
            }
            ensure!(started_at.elapsed() < STARTUP_TIMEOUT, "{sql} returned {rows:?}, expected {expected}");
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }
}

/// Starts an echo server at the address of `node`, and connects to it from that of the first node.
async fn connect_probe(network: &ProxyNetwork, node: usize) -> anyhow::Result<TcpStream> {
    let listener = TcpListener::bind(network.get_address(node, NODE_PORT)).await?;
    tokio::spawn(async move {
        let (mut stream, _) = listener.accept().await?;
        stream.set_nodelay(true)?;
        let (mut reader, mut writer) = stream.split();
        tokio::io::copy(&mut reader, &mut writer).await
    });
    let socket = TcpSocket::new_v4()?;
    socket.bind(network.get_address(0, 0))?;
    let stream = socket.connect(network.get_address(node, PROXY_PORT)).await?;
    stream.set_nodelay(true)?;
    Ok(stream)
}
