//! ECDH on P-521, which `ring` lacks. In TLS 1.2, a server uses a certificate only if the client offers its curve as a key exchange.

use p521::elliptic_curve::point::AffineCoordinates;
use p521::elliptic_curve::sec1::ToEncodedPoint;
use p521::{FieldBytes, PublicKey, SecretKey};
use ring::rand::{SecureRandom, SystemRandom};
use tokio_rustls::rustls::crypto::{ActiveKeyExchange, SharedSecret, SupportedKxGroup};
use tokio_rustls::rustls::{Error, NamedGroup, PeerMisbehaved};

#[derive(Debug)]
pub struct P521Group;

struct P521Exchange {
    secret_key: SecretKey,
    /// An uncompressed point.
    public_key: Vec<u8>,
}

impl SupportedKxGroup for P521Group {
    fn start(&self) -> Result<Box<dyn ActiveKeyExchange>, Error> {
        let mut bytes = FieldBytes::default();
        SystemRandom::new().fill(&mut bytes).map_err(|_| Error::FailedToGetRandomBytes)?;
        // This leaves 521 bits, which exceed the order of the group with a probability below 2^-260.
        bytes[0] &= 1;
        let secret_key = SecretKey::from_bytes(&bytes).map_err(|_| Error::FailedToGetRandomBytes)?;
        let public_key = secret_key.public_key().to_encoded_point(false).as_bytes().to_vec();
        Ok(Box::new(P521Exchange { secret_key, public_key }))
    }

    fn name(&self) -> NamedGroup {
        NamedGroup::secp521r1
    }
}

impl ActiveKeyExchange for P521Exchange {
    fn complete(self: Box<Self>, peer_public_key: &[u8]) -> Result<SharedSecret, Error> {
        // The parser refuses the identity and any point that is not on the curve.
        let peer = PublicKey::from_sec1_bytes(peer_public_key).map_err(|_| PeerMisbehaved::InvalidKeyShare)?;
        let product = peer.to_projective() * *self.secret_key.to_nonzero_scalar();
        Ok(SharedSecret::from(&product.to_affine().x()[..]))
    }

    fn pub_key(&self) -> &[u8] {
        &self.public_key
    }

    fn group(&self) -> NamedGroup {
        NamedGroup::secp521r1
    }
}
