//! A minimal HTTP client.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use base64::prelude::{BASE64_STANDARD, Engine};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio_rustls::rustls::crypto::CryptoProvider;
use tokio_rustls::rustls::pki_types::{CertificateDer, pem::PemObject};
use tokio_rustls::rustls::{ClientConfig, RootCertStore};

use super::wait_until;

/// The HTTP port of a node, and how to address it.
#[derive(Clone)]
pub struct HttpClient {
    address: String,
    pub host: String,
    pub method: &'static str,
    pub authorization: Option<String>,
    pub root_certificate: Option<PathBuf>,
}

impl HttpClient {
    pub fn new(address: &str) -> Self {
        Self {
            address: address.into(),
            host: address.into(),
            method: "GET",
            authorization: None,
            root_certificate: None,
        }
    }

    pub fn with_password(&self, user: &str, password: &str) -> Self {
        self.with_authorization(format!("Basic {}", BASE64_STANDARD.encode(format!("{user}:{password}"))))
    }

    /// Returns the value of `series`, or 0 if it is absent.
    pub async fn fetch_metric(&self, series: &str) -> f64 {
        let metrics = self.wait_for_response("/metrics", 200, "").await;
        let value = metrics.lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' '));
        value.map_or(0.0, |value| value.parse().unwrap())
    }

    pub fn with_authorization(&self, authorization: String) -> Self {
        Self { authorization: Some(authorization), ..self.clone() }
    }

    /// Returns the status and the body. The status is 0 if there is no HTTP response.
    pub async fn fetch_path(&self, path: &str) -> (u16, String) {
        self.send_request(path).await.unwrap_or_else(|error| (0, format!("{error:#}")))
    }

    /// Waits until `path` has `expected_status` and a body that contains `expected_text`, and returns the body.
    pub async fn wait_for_response(&self, path: &str, expected_status: u16, expected_text: &str) -> String {
        wait_until(async || match self.fetch_path(path).await {
            (status, body) if status == expected_status && body.contains(expected_text) => Ok(body),
            (status, body) => Err(format!("{path} returned {status}, expected {expected_text:?} in {body}")),
        })
        .await
    }

    async fn send_request(&self, path: &str) -> anyhow::Result<(u16, String)> {
        let Self { method, host, .. } = self;
        let authorization: String =
            self.authorization.iter().map(|value| format!("Authorization: {value}\r\n")).collect();
        let request = format!("{method} {path} HTTP/1.1\r\nHost: {host}\r\nConnection: close\r\n{authorization}\r\n");
        let stream = tokio::net::TcpStream::connect(&self.address).await?;
        let response = match &self.root_certificate {
            None => exchange_bytes(stream, &request).await?,
            Some(path) => {
                let connector = create_connector(path, tidemark_runtime::create_crypto_provider())?;
                exchange_bytes(connector.connect("localhost".try_into()?, stream).await?, &request).await?
            }
        };
        let (head, body) =
            response.split_once("\r\n\r\n").ok_or_else(|| anyhow::anyhow!("no header in {response:?}"))?;
        Ok((head.split(' ').nth(1).unwrap_or_default().parse()?, body.into()))
    }
}

pub fn create_connector(
    root_certificate: &Path,
    provider: Arc<CryptoProvider>,
) -> anyhow::Result<tokio_rustls::TlsConnector> {
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(root_certificate)?)?;
    let builder = ClientConfig::builder_with_provider(provider);
    Ok(Arc::new(builder.with_safe_default_protocol_versions()?.with_root_certificates(roots).with_no_client_auth())
        .into())
}

async fn exchange_bytes(mut stream: impl AsyncRead + AsyncWrite + Unpin, request: &str) -> std::io::Result<String> {
    stream.write_all(request.as_bytes()).await?;
    let mut response = String::new();
    stream.read_to_string(&mut response).await.map(|_| response)
}
