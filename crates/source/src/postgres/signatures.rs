//! The signatures of an upstream's certificates and handshakes.

use p521::ecdsa::signature::hazmat::PrehashVerifier;
use ring::digest;
use tidemark_runtime::create_crypto_provider;
use tokio_rustls::rustls::SignatureScheme;
use tokio_rustls::rustls::pki_types::{AlgorithmIdentifier, InvalidSignature, SignatureVerificationAlgorithm, alg_id};
use x509_cert::der::{Decode, Encode, asn1::AnyRef};
use x509_cert::spki::{AlgorithmIdentifierOwned, SubjectPublicKeyInfoOwned};

pub type Algorithm = &'static dyn SignatureVerificationAlgorithm;

/// A curve and a hash of ECDSA that `ring` lacks together.
#[derive(Debug)]
struct EcdsaAlgorithm(AlgorithmIdentifier, &'static digest::Algorithm, AlgorithmIdentifier);

static ECDSA_ALGORITHMS: [EcdsaAlgorithm; 5] = [
    EcdsaAlgorithm(alg_id::ECDSA_P521, &digest::SHA512, alg_id::ECDSA_SHA512),
    EcdsaAlgorithm(alg_id::ECDSA_P521, &digest::SHA384, alg_id::ECDSA_SHA384),
    EcdsaAlgorithm(alg_id::ECDSA_P521, &digest::SHA256, alg_id::ECDSA_SHA256),
    EcdsaAlgorithm(alg_id::ECDSA_P384, &digest::SHA512, alg_id::ECDSA_SHA512),
    EcdsaAlgorithm(alg_id::ECDSA_P256, &digest::SHA512, alg_id::ECDSA_SHA512),
];

impl SignatureVerificationAlgorithm for EcdsaAlgorithm {
    fn verify_signature(&self, public_key: &[u8], message: &[u8], signature: &[u8]) -> Result<(), InvalidSignature> {
        // The crates pad only a hash of at least half the size of the field. The smaller curves have only SHA-512.
        let (hash, mut padded_hash) = (digest::digest(self.1, message), [0; digest::SHA512_OUTPUT_LEN]);
        padded_hash[digest::SHA512_OUTPUT_LEN - hash.as_ref().len()..].copy_from_slice(hash.as_ref());
        macro_rules! verify_on_curve {
            ($curve:ident) => {
                $curve::ecdsa::VerifyingKey::from_sec1_bytes(public_key)
                    .and_then(|key| key.verify_prehash(&padded_hash, &$curve::ecdsa::Signature::from_der(signature)?))
            };
        }
        let result = match self.0 {
            curve if curve == alg_id::ECDSA_P256 => verify_on_curve!(p256),
            curve if curve == alg_id::ECDSA_P384 => verify_on_curve!(p384),
            _ => verify_on_curve!(p521),
        };
        result.map_err(|_| InvalidSignature)
    }

    fn public_key_alg_id(&self) -> AlgorithmIdentifier {
        self.0
    }

    fn signature_alg_id(&self) -> AlgorithmIdentifier {
        self.2
    }
}

/// Lists the schemes of a handshake, each with the algorithms that it means in TLS 1.2. In TLS 1.3, it means only the first.
pub fn list_schemes() -> Vec<(SignatureScheme, Vec<Algorithm>)> {
    let mapping = create_crypto_provider().signature_verification_algorithms.mapping;
    let mut schemes = Vec::from_iter(mapping.iter().map(|(scheme, algorithms)| (*scheme, algorithms.to_vec())));
    schemes.push((SignatureScheme::ECDSA_NISTP521_SHA512, vec![&ECDSA_ALGORITHMS[0]]));
    for (_, algorithms) in &mut schemes {
        let identifier = algorithms[0].signature_alg_id();
        algorithms
            .extend(ECDSA_ALGORITHMS.iter().filter(|other| other.2 == identifier).map(|other| other as Algorithm));
    }
    schemes
}

/// Lists the algorithms with which a certificate may be signed.
pub fn list_algorithms() -> Vec<Algorithm> {
    let own_algorithms = ECDSA_ALGORITHMS.iter().map(|algorithm| algorithm as Algorithm);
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
