//! The client side of SCRAM-SHA-256 (RFC 5802 and RFC 7677), without channel binding.
//!
//! `postgres-protocol` refuses more than 100,000 iterations, because it cannot interrupt them. This derivation yields instead, so the
//! timeout of the connection bounds it.

use base64::prelude::{BASE64_STANDARD, Engine};
use ring::{digest, hmac};
use tidemark_repr::SqlResult;
use tidemark_repr::work::charge_rows;
use tidemark_runtime::pool::yield_if_quota_used;

use super::client::build_connection_error;

pub const MECHANISM: &str = "SCRAM-SHA-256";
/// No channel binding and no authorization identity.
const HEADER: &str = "n,,";
/// One iteration takes about as long as the processing of this many rows.
const ROWS_PER_ITERATION: usize = 8;

pub struct Exchange {
    /// It has the normalized password.
    password_key: hmac::Key,
    nonce: String,
    /// The server's key and the transcript that it must sign, once the client has sent its proof.
    expected_signature: Option<(hmac::Key, String)>,
}

fn build_key(bytes: impl AsRef<[u8]>) -> hmac::Key {
    hmac::Key::new(hmac::HMAC_SHA256, bytes.as_ref())
}

fn apply_mask(bytes: &mut [u8], mask: hmac::Tag) {
    bytes.iter_mut().zip(mask.as_ref()).for_each(|(byte, mask)| *byte ^= mask);
}

impl Exchange {
    pub fn new(password: &str) -> Self {
        // PostgreSQL uses a password that cannot be normalized as it is.
        let password_key = build_key(&*stringprep::saslprep(password).unwrap_or(password.into()));
        Self { password_key, nonce: BASE64_STANDARD.encode(rand::random::<[u8; 18]>()), expected_signature: None }
    }

    /// PostgreSQL takes the user name from the startup message.
    pub fn format_first_message(&self) -> String {
        format!("{HEADER}n=,r={}", self.nonce)
    }

    /// Returns the nonce, the salt and the iteration count of `challenge`.
    fn parse_challenge<'a>(&self, challenge: &'a str) -> Option<(&'a str, Vec<u8>, u32)> {
        let mut fields = challenge.split(',');
        let nonce = fields.next()?.strip_prefix("r=").filter(|nonce| nonce.starts_with(&self.nonce))?;
        let salt = BASE64_STANDARD.decode(fields.next()?.strip_prefix("s=")?).ok()?;
        Some((nonce, salt, fields.next()?.strip_prefix("i=")?.parse().ok().filter(|count| *count > 0)?))
    }

    /// Computes the only block of PBKDF2.
    async fn derive_key(&self, salt: &[u8], iteration_count: u32) -> hmac::Key {
        let mut tag = hmac::sign(&self.password_key, &[salt, &1_u32.to_be_bytes()].concat());
        let mut salted_password = tag.as_ref().to_vec();
        for _ in 1..iteration_count {
            tag = hmac::sign(&self.password_key, tag.as_ref());
            apply_mask(&mut salted_password, tag);
            charge_rows(ROWS_PER_ITERATION);
            yield_if_quota_used().await;
        }
        build_key(salted_password)
    }

    /// Returns the final message of the client for `challenge`, the first one of the server.
    pub async fn compute_proof(&mut self, challenge: &[u8]) -> SqlResult<String> {
        let challenge = String::from_utf8_lossy(challenge);
        let (nonce, salt, iteration_count) = self
            .parse_challenge(&challenge)
            .ok_or_else(|| build_connection_error("its SCRAM challenge is malformed"))?;
        let salted_key = self.derive_key(&salt, iteration_count).await;
        let prefix = format!("c={},r={nonce}", BASE64_STANDARD.encode(HEADER));
        let transcript = format!("{},{challenge},{prefix}", &self.format_first_message()[HEADER.len()..]);
        let mut proof = hmac::sign(&salted_key, b"Client Key").as_ref().to_vec();
        let stored_key = build_key(digest::digest(&digest::SHA256, &proof));
        apply_mask(&mut proof, hmac::sign(&stored_key, transcript.as_bytes()));
        self.expected_signature = Some((build_key(hmac::sign(&salted_key, b"Server Key")), transcript));
        Ok(format!("{prefix},p={}", BASE64_STANDARD.encode(proof)))
    }

    /// Fails unless `message`, the final one of the server, proves that it has the verifier of the password.
    pub fn verify_server(&self, message: &[u8]) -> SqlResult<()> {
        let signature = message.strip_prefix(b"v=").and_then(|text| BASE64_STANDARD.decode(text).ok());
        match (&self.expected_signature, signature) {
            (Some((key, transcript)), Some(signature))
                if hmac::verify(key, transcript.as_bytes(), &signature).is_ok() =>
            {
                Ok(())
            }
            _ => Err(build_connection_error("its SCRAM signature does not match the password")),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_server_without_the_verifier_or_with_another_nonce_is_refused() {
        let mut exchange = Exchange::new("pencil");
        let forged_signature = format!("v={}", BASE64_STANDARD.encode([0; 32]));
        assert!(exchange.verify_server(forged_signature.as_bytes()).is_err());
        assert!(exchange.compute_proof(b"r=other,s=c2FsdA==,i=2").await.is_err());
        let challenge = format!("r={}server,s=c2FsdA==,i=2", exchange.nonce);
        exchange.compute_proof(challenge.as_bytes()).await.unwrap();
        assert!(exchange.verify_server(forged_signature.as_bytes()).is_err());
    }
}
