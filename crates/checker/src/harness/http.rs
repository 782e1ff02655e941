//! Requests to the HTTP port of a node.

use std::net::SocketAddr;

use anyhow::ensure;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::workload::{Dialer, RECOVERY_TIMEOUT};

/// Returns the response for `path`. It fails unless the status is 200.
pub async fn fetch_page(dialer: &dyn Dialer, address: SocketAddr, path: &str) -> anyhow::Result<String> {
    let (mut stream, mut response) = (dialer.dial_address(address).await?, String::new());
    stream.write_all(format!("GET {path} HTTP/1.0\r\nHost: {address}\r\n\r\n").as_bytes()).await?;
    tokio::time::timeout(RECOVERY_TIMEOUT, stream.read_to_string(&mut response)).await??;
    let body = response.split_once("\r\n\r\n").map_or("", |(_, body)| body.trim_end());
    ensure!(response.split(' ').nth(1) == Some("200"), "the response is {response:.12}: {body:.200}");
    Ok(response)
}
