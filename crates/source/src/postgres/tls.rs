//! TLS to an upstream, with the meanings of libpq's `sslmode`.

use std::sync::Arc;
use std::time::Duration;

use tidemark_catalog::{PostgresConnection, SslMode};
use tidemark_runtime::create_crypto_provider;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use tokio_rustls::rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use tokio_rustls::rustls::crypto::ring::kx_group;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use tokio_rustls::rustls::server::ParsedCertificate;
use tokio_rustls::rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, Error, OtherError, RootCertStore, SignatureScheme,
};

use super::certificates::Certificate;
use super::key_exchange::P521Group;
use super::signatures::{is_valid_signature, list_algorithms, list_schemes};

#[derive(Debug)]
struct Verifier {
    /// `None` accepts any certificate.
    authorities: Option<Vec<CertificateDer<'static>>>,
    /// `None` accepts any name.
    host: Option<String>,
}

fn parse_certificates(certificates: &[CertificateDer<'_>]) -> Vec<Certificate> {
    certificates.iter().filter_map(|bytes| Certificate::parse_bytes(bytes).ok()).collect()
}

fn verify_handshake(
    message: &[u8],
    certificate: &[u8],
    signature: &DigitallySignedStruct,
    is_tls13: bool,
) -> Result<HandshakeSignatureValid, Error> {
    use SignatureScheme::{RSA_PKCS1_SHA256, RSA_PKCS1_SHA384, RSA_PKCS1_SHA512};
    let mut algorithms = list_schemes()
        .into_iter()
        .find(|(scheme, _)| *scheme == signature.scheme)
        .map_or(Vec::new(), |(_, algorithms)| algorithms);
    if is_tls13 {
        algorithms
            .truncate(usize::from(!matches!(signature.scheme, RSA_PKCS1_SHA256 | RSA_PKCS1_SHA384 | RSA_PKCS1_SHA512)));
    }
    match is_valid_signature(
        &algorithms,
        Certificate::parse_bytes(certificate)?.get_public_key(),
        message,
        signature.signature(),
    ) {
        true => Ok(HandshakeSignatureValid::assertion()),
        false => Err(CertificateError::BadSignature.into()),
    }
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        bytes: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        _ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let Some(authorities) = &self.authorities else { return Ok(ServerCertVerified::assertion()) };
        let (certificate, sent, trusted) =
            (Certificate::parse_bytes(bytes)?, parse_certificates(intermediates), parse_certificates(authorities));
        let chain = certificate.build_chain(&sent, &trusted, Duration::from_secs(now.as_secs()))?;
        if let Some(host) = &self.host
            && !certificate.matches_host(host)?
        {
            return Err(Error::Other(OtherError(Arc::new(std::io::Error::other(format!(
                "the certificate is not valid for name \"{host}\""
            ))))));
        }
        // Only `rustls` evaluates name constraints, so such a chain must also pass its rules.
        if chain[1..].iter().any(|authority| authority.has_name_constraints()) {
            let is_member = |other: &&CertificateDer<'_>| {
                Certificate::parse_bytes(other).is_ok_and(|other| chain[1..].contains(&&other))
            };
            let is_root =
                |other: &&CertificateDer<'_>| Certificate::parse_bytes(other).ok().as_ref() == chain.last().copied();
            let members = Vec::from_iter(intermediates.iter().chain(authorities).filter(is_member).cloned());
            let (certificate, mut roots) = (ParsedCertificate::try_from(bytes)?, RootCertStore::empty());
            roots.add_parsable_certificates(authorities.iter().filter(is_root).cloned());
            verify_server_cert_signed_by_trust_anchor(&certificate, &roots, &members, now, &list_algorithms())?;
            self.host.as_ref().map_or(Ok(()), |_| verify_server_name(&certificate, name))?;
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_handshake(message, certificate, signature, false)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_handshake(message, certificate, signature, true)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        list_schemes().into_iter().map(|(scheme, _)| scheme).collect()
    }
}

pub fn build_connector(options: &PostgresConnection) -> Result<TlsConnector, Error> {
    let authorities = match (&options.certificate_authority, options.ssl_mode) {
        (Some(pem), _) => Some(CertificateDer::pem_slice_iter(pem.as_bytes()).flatten().collect()),
        (None, SslMode::Disable | SslMode::Require) => None,
        (None, SslMode::VerifyCa | SslMode::VerifyFull) => Some(rustls_native_certs::load_native_certs().certs),
    };
    let verifier = Arc::new(Verifier {
        authorities,
        host: (options.ssl_mode == SslMode::VerifyFull).then(|| options.host.clone()),
    });
    let mut provider = Arc::unwrap_or_clone(create_crypto_provider());
    // Each can be an upstream's only `ssl_ecdh_curve`, or the curve of its certificate.
    provider.kx_groups.extend([kx_group::SECP384R1, &P521Group]);
    let builder = ClientConfig::builder_with_provider(provider.into()).with_safe_default_protocol_versions()?;
    Ok(Arc::new(builder.dangerous().with_custom_certificate_verifier(verifier).with_no_client_auth()).into())
}
