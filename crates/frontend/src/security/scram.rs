//! The server side of SCRAM-SHA-256 (RFC 5802 and RFC 7677), without channel binding.
//!
//! The catalog stores a [`Verifier`] in PostgreSQL's text format, never a password.

use std::fmt;
use std::num::NonZeroU32;

use base64::prelude::{BASE64_STANDARD, Engine};
use ring::{digest, hmac, pbkdf2};
use subtle::ConstantTimeEq;
use tidemark_repr::{SqlError, SqlResult};

use super::saslprep::normalize_password;
use crate::protocol::build_violation;

/// The SASL mechanism's name.
pub const MECHANISM: &str = "SCRAM-SHA-256";
const ITERATION_COUNT: NonZeroU32 = NonZeroU32::new(4096).unwrap();
/// Bounds the cost of [`Verifier::accepts_password`] for a verifier that a client supplied.
const MAX_ITERATION_COUNT: NonZeroU32 = NonZeroU32::new(1_000_000).unwrap();

type Digest = [u8; 32];

/// What the server needs to check a password.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verifier {
    iteration_count: NonZeroU32,
    salt: Vec<u8>,
    stored_key: Digest,
    server_key: Digest,
}

impl Verifier {
    /// Hashes `password` with a random salt. A password that is already a verifier, as psql's
    /// `\password` sends, is kept.
    pub fn from_password(password: &str) -> Self {
        Self::parse(password).unwrap_or_else(|| Self::derive(password, &rand::random::<[u8; 16]>(), ITERATION_COUNT))
    }

    /// Returns a verifier that accepts no password. Its salt depends only on `secret` and `user`,
    /// so repeated attempts do not reveal whether the role exists.
    pub fn build_decoy(secret: &[u8], user: &str) -> Self {
        Self {
            iteration_count: ITERATION_COUNT,
            salt: compute_hmac(secret, user.as_bytes())[..16].to_vec(),
            stored_key: rand::random(),
            server_key: rand::random(),
        }
    }

    /// Parses `SCRAM-SHA-256$iterations:salt$stored_key:server_key`.
    pub fn parse(text: &str) -> Option<Self> {
        let fields = text.strip_prefix(MECHANISM)?.strip_prefix('$')?;
        let (hashing, keys) = fields.split_once('$')?;
        let (iteration_count, salt) = hashing.split_once(':')?;
        let (stored_key, server_key) = keys.split_once(':')?;
        Some(Self {
            iteration_count: iteration_count.parse().ok().filter(|&count| count <= MAX_ITERATION_COUNT)?,
            salt: BASE64_STANDARD.decode(salt).ok()?,
            stored_key: decode_digest(stored_key)?,
            server_key: decode_digest(server_key)?,
        })
    }

    /// Returns whether [`Self::accepts_password`] takes longer than for a verifier that the server has derived.
    pub fn is_expensive(&self) -> bool {
        self.iteration_count > ITERATION_COUNT
    }

    /// Returns whether the verifier was derived from `password`.
    pub fn accepts_password(&self, password: &str) -> bool {
        Self::derive(password, &self.salt, self.iteration_count).stored_key.ct_eq(&self.stored_key).into()
    }

    fn derive(password: &str, salt: &[u8], iteration_count: NonZeroU32) -> Self {
        let password = normalize_password(password);
        let mut salted_password = Digest::default();
        pbkdf2::derive(pbkdf2::PBKDF2_HMAC_SHA256, iteration_count, salt, password.as_bytes(), &mut salted_password);
        Self {
            iteration_count,
            salt: salt.to_vec(),
            stored_key: compute_hash(&compute_hmac(&salted_password, b"Client Key")),
            server_key: compute_hmac(&salted_password, b"Server Key"),
        }
    }
}

impl fmt::Display for Verifier {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{MECHANISM}${}:{}${}:{}",
            self.iteration_count,
            BASE64_STANDARD.encode(&self.salt),
            BASE64_STANDARD.encode(self.stored_key),
            BASE64_STANDARD.encode(self.server_key)
        )
    }
}

/// An exchange that awaits the client's proof.
pub struct Exchange {
    verifier: Verifier,
    /// The client's final message up to its proof.
    expected_prefix: String,
    client_first_bare: String,
    server_first: String,
}

impl Exchange {
    /// Starts an exchange from the client's first message.
    pub fn start(verifier: Verifier, client_first: &str) -> SqlResult<Self> {
        let server_nonce = BASE64_STANDARD.encode(rand::random::<[u8; 18]>());
        Self::start_with_nonce(verifier, client_first, &server_nonce)
    }

    fn start_with_nonce(verifier: Verifier, client_first: &str, server_nonce: &str) -> SqlResult<Self> {
        let (header, client_first_bare) = client_first
            .split_at_checked(3)
            .filter(|(header, _)| matches!(*header, "n,," | "y,,"))
            .ok_or_else(|| SqlError::unsupported("SCRAM with channel binding or an authorization identity"))?;
        let client_nonce = client_first_bare
            .strip_prefix("n=")
            .and_then(|fields| fields.split(',').nth(1)?.strip_prefix("r="))
            .ok_or_else(|| build_violation("SCRAM message lacks a user name or a nonce"))?;
        let nonce = format!("{client_nonce}{server_nonce}");
        Ok(Self {
            expected_prefix: format!("c={},r={nonce}", BASE64_STANDARD.encode(header)),
            client_first_bare: client_first_bare.to_owned(),
            server_first: format!(
                "r={nonce},s={},i={}",
                BASE64_STANDARD.encode(&verifier.salt),
                verifier.iteration_count
            ),
            verifier,
        })
    }

    /// Returns the server's first message.
    pub fn get_challenge(&self) -> &str {
        &self.server_first
    }

    /// Returns the server's final message if `client_final` proves the password.
    pub fn verify_proof(self, client_final: &str) -> Option<String> {
        let proof = client_final.strip_prefix(&self.expected_prefix)?;
        let proof = decode_digest(proof.strip_prefix(",p=")?)?;
        let transcript = [self.client_first_bare, self.server_first, self.expected_prefix].join(",");
        let client_signature = compute_hmac(&self.verifier.stored_key, transcript.as_bytes());
        let client_key: Digest = std::array::from_fn(|index| proof[index] ^ client_signature[index]);
        let is_valid = compute_hash(&client_key).ct_eq(&self.verifier.stored_key);
        let server_signature = compute_hmac(&self.verifier.server_key, transcript.as_bytes());
        bool::from(is_valid).then(|| format!("v={}", BASE64_STANDARD.encode(server_signature)))
    }
}

fn decode_digest(text: &str) -> Option<Digest> {
    BASE64_STANDARD.decode(text).ok()?.try_into().ok()
}

fn compute_hmac(key: &[u8], message: &[u8]) -> Digest {
    let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), message);
    std::array::from_fn(|index| tag.as_ref()[index])
}

fn compute_hash(message: &[u8]) -> Digest {
    let hash = digest::digest(&digest::SHA256, message);
    std::array::from_fn(|index| hash.as_ref()[index])
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs the example exchange of RFC 7677, whose client uses the password "pencil".
    fn run_example_exchange(password: &str) -> Option<String> {
        let salt = BASE64_STANDARD.decode("W22ZaJ0SNY7soEsUEjb6gQ==").unwrap();
        let verifier = Verifier::derive(password, &salt, ITERATION_COUNT);
        let (client_first, server_nonce) = ("n,,n=user,r=rOprNGfwEbeRWgbNEkqO", "%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0");
        let exchange = Exchange::start_with_nonce(verifier, client_first, server_nonce).unwrap();
        exchange.verify_proof(&format!(
            "c=biws,r=rOprNGfwEbeRWgbNEkqO{server_nonce},\
             p=dHzbZapWIk4jUhN+Ute9ytag9zjfMHgsqmmiz7AndVQ="
        ))
    }

    #[test]
    fn accepts_only_the_right_password() {
        assert_eq!(run_example_exchange("pencil").as_deref(), Some("v=6rriTRBi23WpRR/wtup+mMhUZUn/dB5nLTJRsjl95G4="));
        assert_eq!(run_example_exchange("pen"), None);
    }

    #[test]
    fn keeps_a_password_that_is_already_a_verifier() {
        let verifier = Verifier::from_password("pencil");
        assert_eq!(Verifier::from_password(&verifier.to_string()), verifier);
        assert!(verifier.accepts_password("pencil") && !verifier.accepts_password("pen"));
    }
}
