//! The signatures of an upstream's certificates and handshakes.

use p521::ecdsa::signature::hazmat::PrehashVerifier;
use ring::digest;
use tidemark_runtime::create_crypto_provider;
use tokio_rustls::rustls::SignatureScheme;
use tokio_rustls::rustls::pki_types::{AlgorithmIdentifier, InvalidSignature, SignatureVerificationAlgorithm, alg_id};
use x509_cert::der::{Decode, Encode, asn1::AnyRef};
use x509_cert::spki::{AlgorithmIdentifierOwned, SubjectPublicKeyInfoOwned};

pub type Algorithm = &'static dyn SignatureVerificationAlgorithm;

/// ECDSA on P-521, which `ring` lacks.
#[derive(Debug)]
struct P521Algorithm(&'static digest::Algorithm, AlgorithmIdentifier);

static P521_ALGORITHMS: [P521Algorithm; 3] = [
    P521Algorithm(&digest::SHA512, alg_id::ECDSA_SHA512),
    P521Algorithm(&digest::SHA384, alg_id::ECDSA_SHA384),
    P521Algorithm(&digest::SHA256, alg_id::ECDSA_SHA256),
];

impl SignatureVerificationAlgorithm for P521Algorithm {
    fn verify_signature(&self, public_key: &[u8], message: &[u8], signature: &[u8]) -> Result<(), InvalidSignature> {
        let key = p521::ecdsa::VerifyingKey::from_sec1_bytes(public_key).map_err(|_| InvalidSignature)?;
        let signature = p521::ecdsa::Signature::from_der(signature).map_err(|_| InvalidSignature)?;
        // The crate pads only a hash of at least half the size of the field.
        let (hash, mut padded_hash) = (digest::digest(self.0, message), [0; digest::SHA512_OUTPUT_LEN]);
        padded_hash[digest::SHA512_OUTPUT_LEN - hash.as_ref().len()..].copy_from_slice(hash.as_ref());
        key.verify_prehash(&padded_hash, &signature).map_err(|_| InvalidSignature)
    }

    fn public_key_alg_id(&self) -> AlgorithmIdentifier {
        alg_id::ECDSA_P521
    }

    fn signature_alg_id(&self) -> AlgorithmIdentifier {
        self.1
    }
}

/// Lists the schemes of a handshake, each with the algorithms that it means in TLS 1.2. In TLS 1.3, it means only the first.
pub fn list_schemes() -> Vec<(SignatureScheme, Vec<Algorithm>)> {
    let mapping = create_crypto_provider().signature_verification_algorithms.mapping;
    let mut schemes = Vec::from_iter(mapping.iter().map(|(scheme, algorithms)| (*scheme, algorithms.to_vec())));
    schemes.push((SignatureScheme::ECDSA_NISTP521_SHA512, vec![&P521_ALGORITHMS[0]]));
    for (_, algorithms) in &mut schemes {
        let identifier = algorithms[0].signature_alg_id();
        algorithms.extend(P521_ALGORITHMS.iter().filter(|other| other.1 == identifier).map(|other| other as Algorithm));
    }
    schemes
}

/// Lists the algorithms with which a certificate may be signed.
pub fn list_algorithms() -> Vec<Algorithm> {
    let own_algorithms = P521_ALGORITHMS.iter().map(|algorithm| algorithm as Algorithm);
    create_crypto_provider().signature_verification_algorithms.all.iter().copied().chain(own_algorithms).collect()
}

/// Returns whether `parsed` is `identifier`, which is encoded without its header.
pub fn is_same_identifier(parsed: &AlgorithmIdentifierOwned, identifier: AlgorithmIdentifier) -> bool {
    parsed
        .to_der()
        .is_ok_and(|bytes| AnyRef::from_der(&bytes).is_ok_and(|sequence| sequence.value() == identifier.as_ref()))
}

/// Returns whether `key` has made `signature` of `message` with one of `algorithms`.
pub fn is_valid_signature(
    algorithms: &[Algorithm],
    key: &SubjectPublicKeyInfoOwned,
    message: &[u8],
    signature: &[u8],
) -> bool {
    let mut candidates =
        algorithms.iter().filter(|algorithm| is_same_identifier(&key.algorithm, algorithm.public_key_alg_id()));
    key.subject_public_key
        .as_bytes()
        .is_some_and(|key| candidates.any(|algorithm| algorithm.verify_signature(key, message, signature).is_ok()))
}
