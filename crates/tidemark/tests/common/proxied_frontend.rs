//! An additional frontend whose links to the coordinators can be blocked.

use std::process::Stdio;

use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::watch;

use super::http::HttpClient;
use super::{TestCluster, get_binary_path, reserve_address};

/// Dropping it kills the frontend.
pub struct ProxiedFrontend {
    pub url: String,
    pub http: HttpClient,
    /// Whether the link to each coordinator is blocked.
    blocked_links: Vec<watch::Sender<bool>>,
    _process: tokio::process::Child,
    _reserved_ports: [TcpSocket; 2],
}

impl ProxiedFrontend {
    /// Starts the node `proxied` and waits until it is ready.
    pub async fn start(cluster: &TestCluster) -> Self {
        let deployment = std::fs::read(cluster.get_directory().join("deployment.json")).unwrap();
        let deployment: serde_json::Value = serde_json::from_slice(&deployment).unwrap();
        let (mut addresses, mut blocked_links) = (Vec::new(), Vec::new());
        for target in deployment["coordinator_addresses"].as_array().unwrap() {
            let (listener, is_blocked) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), watch::Sender::new(false));
            addresses.push(listener.local_addr().unwrap().to_string());
            tokio::spawn(forward_connections(listener, target.as_str().unwrap().into(), is_blocked.subscribe()));
            blocked_links.push(is_blocked);
        }
        let ((sql_address, sql_port), (http_address, http_port)) = (reserve_address(), reserve_address());
        let mut command = tokio::process::Command::new(get_binary_path());
        command.args(["node", "--role=frontend", "--name=proxied", "--threads=1", "--data-dir=proxied"]);
        command.args(["--deployment-id", deployment["deployment_id"].as_str().unwrap()]);
        command.args(["--coordinators", &addresses.join(",")]);
        command.args(["--sql-listen", &sql_address, "--http-listen", &http_address]);
        let process =
            command.current_dir(cluster.get_directory()).stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap();
        let http = HttpClient::new(&http_address);
        http.wait_for_response("/readyz", 200, "").await;
        let url = format!("postgres://postgres@{sql_address}/postgres");
        Self { url, http, blocked_links, _process: process, _reserved_ports: [sql_port, http_port] }
    }

    /// A blocked link keeps its connections and delays their bytes.
    pub fn set_link_blocked(&self, coordinator_index: usize, is_blocked: bool) {
        self.blocked_links[coordinator_index].send_replace(is_blocked);
    }
}

async fn forward_connections(listener: TcpListener, target: String, is_blocked: watch::Receiver<bool>) {
    while let Ok((client, _)) = listener.accept().await {
        tokio::spawn(forward_bytes(client, target.clone(), is_blocked.clone()));
    }
}

async fn forward_bytes(
    mut client: TcpStream,
    target: String,
    mut is_blocked: watch::Receiver<bool>,
) -> anyhow::Result<()> {
    let mut server = TcpStream::connect(target).await?;
    client.set_nodelay(true).and(server.set_nodelay(true))?;
    let mut copy = std::pin::pin!(tokio::io::copy_bidirectional(&mut client, &mut server));
    loop {
        is_blocked.wait_for(|is_blocked| !is_blocked).await?;
        tokio::select! {
            biased;
            result = is_blocked.changed() => result?,
            result = &mut copy => return Ok(result.map(drop)?),
        }
    }
}
