//! Mutual TLS between nodes.

use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use tokio_rustls::rustls::crypto::ring::kx_group;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::server::WebPkiClientVerifier;
use tokio_rustls::rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector};

/// Returns the cryptography of all TLS connections, those of SQL clients included.
#[expect(deprecated, reason = "ring lacks post-quantum key exchange, but builds with a C compiler alone")]
pub fn create_crypto_provider() -> Arc<tokio_rustls::rustls::crypto::CryptoProvider> {
    let mut provider = tokio_rustls::rustls::crypto::ring::default_provider();
    // P-384 is slow enough that the handshakes of a thousand nodes overload a coordinator. A rustls
    // server that supports it selects it whatever the order, even if that takes another round trip.
    provider.kx_groups = vec![kx_group::X25519, kx_group::SECP256R1];
    Arc::new(provider)
}

/// The certificate with which a node proves that it belongs to a deployment, and the authority that
/// it requires of its peers.
#[derive(Clone)]
pub struct NodeCredentials {
    pub(super) acceptor: TlsAcceptor,
    pub(super) connector: TlsConnector,
}

impl NodeCredentials {
    /// The DNS name in every node certificate. The authority, not the name, identifies the deployment.
    pub const SERVER_NAME: &str = "node.tidemark.internal";

    /// Reads `ca.crt`, `node.crt` and `node.key` from `directory`.
    pub fn load(directory: &Path) -> anyhow::Result<Self> {
        let read_certificate = |name: &str| {
            let path = directory.join(name);
            CertificateDer::from_pem_file(&path)
                .with_context(|| format!("cannot read the certificate {}", path.display()))
        };
        let key_path = directory.join("node.key");
        let key = PrivateKeyDer::from_pem_file(&key_path)
            .with_context(|| format!("cannot read the private key {}", key_path.display()))?;
        let chain = vec![read_certificate("node.crt")?];
        let mut roots = RootCertStore::empty();
        roots.add(read_certificate("ca.crt")?)?;
        let roots = Arc::new(roots);
        let provider = create_crypto_provider();
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone());
        let server = ServerConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()?
            .with_client_cert_verifier(verifier.build()?)
            .with_single_cert(chain.clone(), key.clone_key())?;
        let client = ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_client_auth_cert(chain, key)?;
        Ok(Self { acceptor: Arc::new(server).into(), connector: Arc::new(client).into() })
    }
}
