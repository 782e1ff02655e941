//! Who may read what on the HTTP port.
//!
//! `/readyz` is open. With certificates, the port speaks only HTTPS and `/metrics` requires the
//! deployment's token, which can be checked while no coordinator runs. The web page accepts the roles
//! and passwords of the SQL listener. Nothing else is open, except on loopback without certificates.

use std::net::{IpAddr, SocketAddr};
use std::path::Path;

use anyhow::{Context, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use hyper::header::{AUTHORIZATION, HOST, HeaderMap};
use hyper::http::uri::Authority;
use subtle::ConstantTimeEq;
use tidemark_catalog::{DEFAULT_ROLE, RoleIdentity};
use tidemark_frontend::FrontendHandle;
use tokio_rustls::TlsAcceptor;

use crate::certificates::{METRICS_TOKEN_FILE, SERVER_CERTIFICATE_FILE, SERVER_KEY_FILE};

/// The credentials of the HTTP port.
pub struct AccessPolicy {
    /// Present if the port speaks HTTPS.
    pub tls_acceptor: Option<TlsAcceptor>,
    metrics_token: Option<String>,
}

impl AccessPolicy {
    /// Loads the credentials, and refuses an `address` off loopback without them.
    pub fn load(address: SocketAddr, certificates_directory: Option<&Path>) -> anyhow::Result<Self> {
        let Some(directory) = certificates_directory else {
            ensure!(
                address.ip().is_loopback(),
                "--http-listen {address} is off loopback and requires --certificates-dir; see `tidemark certificates`"
            );
            return Ok(Self { tls_acceptor: None, metrics_token: None });
        };
        let path = directory.join(METRICS_TOKEN_FILE);
        let token =
            tidemark_runtime::fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))?;
        ensure!(!token.trim().is_empty(), "the token file {} is empty", path.display());
        let (certificate, key) = (directory.join(SERVER_CERTIFICATE_FILE), directory.join(SERVER_KEY_FILE));
        let tls_acceptor = tidemark_frontend::load_acceptor(&certificate, &key)?;
        Ok(Self { tls_acceptor: Some(tls_acceptor), metrics_token: Some(token.trim().into()) })
    }

    /// Returns whether a request with `headers` may read `/metrics`.
    pub fn may_read_metrics(&self, headers: &HeaderMap) -> bool {
        match &self.metrics_token {
            None => has_loopback_host(headers),
            Some(expected) => find_credentials(headers, "Bearer")
                .is_some_and(|token| token.as_bytes().ct_eq(expected.as_bytes()).into()),
        }
    }

    /// Returns the role as which a request with `headers` may read the web page.
    pub async fn authenticate_user(&self, frontend: &FrontendHandle, headers: &HeaderMap) -> Option<RoleIdentity> {
        if self.tls_acceptor.is_none() && has_loopback_host(headers) && !frontend.requires_password(DEFAULT_ROLE) {
            return Some(RoleIdentity::new_superuser());
        }
        let credentials = String::from_utf8(BASE64_STANDARD.decode(find_credentials(headers, "Basic")?).ok()?).ok()?;
        let (user, password) = credentials.split_once(':')?;
        frontend.verify_password(user, password).await
    }
}

fn find_credentials<'a>(headers: &'a HeaderMap, expected_scheme: &str) -> Option<&'a str> {
    let (scheme, credentials) = headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case(expected_scheme).then_some(credentials.trim())
}

/// A browser sends another site's name when that name resolves to this machine.
fn has_loopback_host(headers: &HeaderMap) -> bool {
    let authority = headers.get(HOST).and_then(|host| Authority::try_from(host.as_bytes()).ok());
    authority.is_some_and(|authority| {
        let host = authority.host().trim_matches(['[', ']']);
        host.eq_ignore_ascii_case("localhost") || host.parse().is_ok_and(|address: IpAddr| address.is_loopback())
    })
}
