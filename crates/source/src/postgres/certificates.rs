//! Verifies an upstream's certificate by the rules of libpq with OpenSSL.
//!
//! The Web PKI profile of `rustls` differs from those in both directions. It refuses the certificates of PostgreSQL's manual: version 1,
//! self-signed with `CA:TRUE`, or with the host only in the common name. And it ignores the validity and the constraints of a root.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use tokio_rustls::rustls::{CertificateError, OtherError};
use x509_cert::TbsCertificate;
use x509_cert::certificate::Version;
use x509_cert::der::asn1::{AnyRef, BitStringRef};
use x509_cert::der::oid::db::{rfc4519, rfc5280};
use x509_cert::der::oid::{AssociatedOid, ObjectIdentifier};
use x509_cert::der::{Decode, Reader, SliceReader};
use x509_cert::ext::pkix::constraints::name::GeneralSubtrees;
use x509_cert::ext::pkix::name::GeneralName;
use x509_cert::ext::pkix::{BasicConstraints, ExtendedKeyUsage, KeyUsage, NameConstraints, SubjectAltName};
use x509_cert::spki::SubjectPublicKeyInfoOwned;

use super::signatures::{is_same_identifier, is_valid_signature, list_algorithms};

/// The search for a chain verifies at most this many signatures, which also bounds its length.
const MAX_SIGNATURE_COUNT: usize = 64;
const NETSCAPE_CERTIFICATE_TYPE: ObjectIdentifier = ObjectIdentifier::new_unwrap("2.16.840.1.113730.1.1");
/// In the first byte of that extension.
const NETSCAPE_SERVER_BIT: u8 = 0x40;
/// The extensions that may be critical. Like OpenSSL by default, nothing here requires a policy or reads a revocation list.
const KNOWN_EXTENSIONS: [ObjectIdentifier; 11] = [
    NETSCAPE_CERTIFICATE_TYPE,
    rfc5280::ID_CE_BASIC_CONSTRAINTS,
    rfc5280::ID_CE_KEY_USAGE,
    rfc5280::ID_CE_EXT_KEY_USAGE,
    rfc5280::ID_CE_SUBJECT_ALT_NAME,
    rfc5280::ID_CE_NAME_CONSTRAINTS,
    rfc5280::ID_CE_CERTIFICATE_POLICIES,
    rfc5280::ID_CE_POLICY_CONSTRAINTS,
    rfc5280::ID_CE_POLICY_MAPPINGS,
    rfc5280::ID_CE_INHIBIT_ANY_POLICY,
    rfc5280::ID_CE_CRL_DISTRIBUTION_POINTS,
];

type CertificateResult<T> = Result<T, CertificateError>;

fn build_certificate_error(message: String) -> CertificateError {
    CertificateError::Other(OtherError(Arc::new(std::io::Error::other(message))))
}

#[derive(Debug, PartialEq)]
pub struct Certificate {
    parsed: x509_cert::Certificate,
    /// The original encoding of what the issuer has signed.
    signed_bytes: Vec<u8>,
}

impl Certificate {
    pub fn parse_bytes(bytes: &[u8]) -> CertificateResult<Self> {
        let parse = || {
            let signed_bytes = SliceReader::new(AnyRef::from_der(bytes)?.value())?.tlv_bytes()?.to_vec();
            Ok(Self { parsed: x509_cert::Certificate::from_der(bytes)?, signed_bytes })
        };
        parse().map_err(|_: x509_cert::der::Error| CertificateError::BadEncoding)
    }

    fn get_fields(&self) -> &TbsCertificate {
        &self.parsed.tbs_certificate
    }

    pub fn get_public_key(&self) -> &SubjectPublicKeyInfoOwned {
        &self.get_fields().subject_public_key_info
    }

    /// Fails if the extension is malformed or repeated.
    fn find_extension<'a, T: Decode<'a> + AssociatedOid>(&'a self) -> CertificateResult<Option<T>> {
        let extension = self.get_fields().get::<T>().map_err(|_| CertificateError::BadEncoding)?;
        Ok(extension.map(|(_is_critical, value)| value))
    }

    pub fn has_name_constraints(&self) -> bool {
        self.get_fields()
            .extensions
            .iter()
            .flatten()
            .any(|extension| extension.extn_id == rfc5280::ID_CE_NAME_CONSTRAINTS)
    }

    fn is_self_issued(&self) -> bool {
        self.get_fields().subject == self.get_fields().issuer
    }

    /// Fails if no algorithm of [`list_algorithms`] could tell.
    fn is_signed_by(&self, issuer: &Self) -> CertificateResult<bool> {
        let (identifier, key, mut algorithms) =
            (&self.parsed.signature_algorithm, issuer.get_public_key(), list_algorithms());
        let is_key_known =
            algorithms.iter().any(|algorithm| is_same_identifier(&key.algorithm, algorithm.public_key_alg_id()));
        algorithms.retain(|algorithm| is_same_identifier(identifier, algorithm.signature_alg_id()));
        if algorithms.is_empty() || !is_key_known {
            let (signature, key) = (identifier.oid, key.algorithm.oid);
            let message = format!(
                "the signature algorithm {signature} with the key algorithm {key} and their parameters is not supported"
            );
            return Err(build_certificate_error(message));
        }
        let is_valid = |signature| is_valid_signature(&algorithms, key, &self.signed_bytes, signature);
        Ok(*identifier == self.get_fields().signature && self.parsed.signature.as_bytes().is_some_and(is_valid))
    }

    fn has_other_type_than_server(&self) -> bool {
        let extensions = self.get_fields().extensions.iter().flatten();
        extensions.filter(|extension| extension.extn_id == NETSCAPE_CERTIFICATE_TYPE).any(|extension| {
            let bits = BitStringRef::from_der(extension.extn_value.as_bytes());
            !bits.is_ok_and(|bits| bits.raw_bytes().first().is_some_and(|byte| byte & NETSCAPE_SERVER_BIT != 0))
        })
    }

    fn list_common_names(&self) -> impl Iterator<Item = &[u8]> {
        let attributes = self.get_fields().subject.0.iter().flat_map(|name| name.0.iter());
        attributes.filter(|attribute| attribute.oid == rfc4519::COMMON_NAME).map(|attribute| attribute.value.value())
    }

    /// Checks that its constraints on DNS names allow the common names of `server`. They apply only to a name that can be that of a
    /// host, in a certificate without an alternative DNS name.
    fn check_common_names(&self, server: &Self) -> CertificateResult<()> {
        let Some(constraints) = self.find_extension::<NameConstraints>()? else { return Ok(()) };
        let mut names = server.find_extension::<SubjectAltName>()?.into_iter().flat_map(|names| names.0);
        if names.any(|name| matches!(name, GeneralName::DnsName(_))) {
            return Ok(());
        }
        let list_domains = |subtrees: Option<GeneralSubtrees>| {
            Vec::from_iter(subtrees.into_iter().flatten().filter_map(|subtree| match subtree.base {
                GeneralName::DnsName(domain) => Some(domain.to_string()),
                _ => None,
            }))
        };
        let [permitted, excluded] = [constraints.permitted_subtrees, constraints.excluded_subtrees].map(list_domains);
        for name in server.list_common_names().map(String::from_utf8_lossy).filter(|name| is_qualified_host_name(name))
        {
            let is_in_any = |domains: &[String]| domains.iter().any(|domain| is_in_domain(&name, domain));
            if is_in_any(&excluded) || !(permitted.is_empty() || is_in_any(&permitted)) {
                return Err(build_certificate_error(format!("the common name {name} violates a name constraint")));
            }
        }
        Ok(())
    }

    /// Checks what every certificate of a chain needs. `now` counts from 1970.
    fn check_validity(&self, now: Duration) -> CertificateResult<()> {
        let TbsCertificate { validity, extensions, .. } = self.get_fields();
        if now < validity.not_before.to_unix_duration() {
            Err(CertificateError::NotValidYet)
        } else if now > validity.not_after.to_unix_duration() {
            Err(CertificateError::Expired)
        } else if extensions
            .iter()
            .flatten()
            .any(|extension| extension.critical && !KNOWN_EXTENSIONS.contains(&extension.extn_id))
        {
            Err(CertificateError::UnhandledCriticalExtension)
        } else if self
            .find_extension::<ExtendedKeyUsage>()?
            .is_some_and(|usages| !usages.0.contains(&rfc5280::ID_KP_SERVER_AUTH))
        {
            Err(CertificateError::InvalidPurpose)
        } else {
            Ok(())
        }
    }

    /// Checks that it may sign the last certificate of `chain`, which starts with that of the server.
    fn check_authority(&self, chain: &[&Self], is_root: bool) -> CertificateResult<()> {
        let usage = self.find_extension::<KeyUsage>()?;
        let intermediate_count = chain[1..].iter().filter(|certificate| !certificate.is_self_issued()).count();
        let is_authority = match self.find_extension::<BasicConstraints>()? {
            Some(BasicConstraints { ca, path_len_constraint }) => {
                ca && path_len_constraint.is_none_or(|max_count| intermediate_count <= max_count.into())
            }
            None => is_root && (self.get_fields().version == Version::V1 || usage.is_some()),
        };
        (is_authority && usage.is_none_or(|usage| usage.key_cert_sign()))
            .then_some(())
            .ok_or(CertificateError::InvalidPurpose)?;
        self.check_common_names(chain[0])
    }

    /// Returns a chain from this certificate of a server to a self-signed one among `trusted`, through those and `intermediates`.
    pub fn build_chain<'a>(
        &'a self,
        intermediates: &'a [Self],
        trusted: &'a [Self],
        now: Duration,
    ) -> CertificateResult<Vec<&'a Self>> {
        self.check_validity(now)?;
        let may_serve =
            |usage: KeyUsage| usage.digital_signature() || usage.key_encipherment() || usage.key_agreement();
        if !self.find_extension()?.is_none_or(may_serve) || self.has_other_type_than_server() {
            return Err(CertificateError::InvalidPurpose);
        }
        let mut search = ChainSearch { intermediates, trusted, now, chain: vec![self], signature_count: 0 };
        search.complete_chain().map(|()| search.chain)
    }

    /// Returns whether it is for `host`. The common name counts only without an alternative name of the host's kind.
    pub fn matches_host(&self, host: &str) -> CertificateResult<bool> {
        let address = host.parse().ok().map(|address| match address {
            IpAddr::V4(address) => address.octets().to_vec(),
            IpAddr::V6(address) => address.octets().to_vec(),
        });
        let mut has_name_of_kind = false;
        for name in self.find_extension::<SubjectAltName>()?.into_iter().flat_map(|names| names.0) {
            match name {
                GeneralName::DnsName(pattern) if matches_pattern(pattern.as_bytes(), host) => return Ok(true),
                GeneralName::IpAddress(bytes) if address.as_deref() == Some(bytes.as_bytes()) => return Ok(true),
                GeneralName::DnsName(_) => has_name_of_kind |= address.is_none(),
                GeneralName::IpAddress(_) => has_name_of_kind |= address.is_some(),
                _ => {}
            }
        }
        Ok(!has_name_of_kind && self.list_common_names().next().is_some_and(|name| matches_pattern(name, host)))
    }
}

/// Returns whether `name` has at least two labels, and all are valid.
fn is_qualified_host_name(name: &str) -> bool {
    let is_label = |label: &str| {
        let has_valid_ends = !label.is_empty() && !label.starts_with('-') && !label.ends_with('-');
        has_valid_ends && label.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte))
    };
    name.contains('.') && name.split('.').all(is_label)
}

/// A `domain` with a leading dot has only its subdomains, and an empty one all names.
fn is_in_domain(name: &str, domain: &str) -> bool {
    name.to_ascii_lowercase().strip_suffix(&domain.to_ascii_lowercase()).is_some_and(|prefix| {
        prefix.is_empty() || prefix.ends_with('.') || domain.is_empty() || domain.starts_with('.')
    })
}

/// A leading `*` in `pattern` stands for exactly one label.
fn matches_pattern(pattern: &[u8], host: &str) -> bool {
    let matches_parent = |(label, parent): (&str, &str)| {
        !label.is_empty()
            && !parent.is_empty()
            && pattern.strip_prefix(b"*.").is_some_and(|suffix| suffix.eq_ignore_ascii_case(parent.as_bytes()))
    };
    pattern.eq_ignore_ascii_case(host.as_bytes()) || host.split_once('.').is_some_and(matches_parent)
}

struct ChainSearch<'a> {
    intermediates: &'a [Certificate],
    trusted: &'a [Certificate],
    now: Duration,
    /// Each certificate is valid, and has signed the previous one.
    chain: Vec<&'a Certificate>,
    signature_count: usize,
}

impl ChainSearch<'_> {
    fn is_root(&self, certificate: &Certificate) -> bool {
        certificate.is_self_issued() && self.trusted.contains(certificate)
    }

    fn complete_chain(&mut self) -> CertificateResult<()> {
        let (last, mut result) =
            (*self.chain.last().expect("it starts with the server"), Err(CertificateError::UnknownIssuer));
        if self.is_root(last) {
            return Ok(());
        }
        for issuer in self.trusted.iter().chain(self.intermediates) {
            if issuer.get_fields().subject != last.get_fields().issuer
                || self.chain.contains(&issuer)
                || self.signature_count == MAX_SIGNATURE_COUNT
            {
                continue;
            }
            self.signature_count += 1;
            let is_signed = last.is_signed_by(issuer);
            if matches!(is_signed, Ok(false)) {
                continue;
            }
            result = is_signed
                .and_then(|_| issuer.check_validity(self.now))
                .and_then(|()| issuer.check_authority(&self.chain, self.is_root(issuer)));
            if result.is_ok() {
                self.chain.push(issuer);
                result = self.complete_chain();
                if result.is_ok() {
                    break;
                }
                self.chain.pop();
            }
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wildcard_stands_for_one_whole_label() {
        for (pattern, host, expected) in [
            ("DB.example", "db.EXAMPLE", true),
            ("*.example", "db.example", true),
            ("*.example", "a.db.example", false),
            ("*.example", "example", false),
            ("*.example", ".example", false),
            ("d*.example", "db.example", false),
            ("db.example\0.other", "db.example", false),
            ("*.", "db.", false),
        ] {
            assert_eq!(matches_pattern(pattern.as_bytes(), host), expected, "{pattern} for {host}");
        }
    }
}
