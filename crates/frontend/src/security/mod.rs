//! Who may connect, and how they prove it. The binder checks privileges, and [`access`] repeats
//! that check while a subscription runs.
//!
//! A role with a password always authenticates with SCRAM. A role without one may connect only to a
//! loopback listener that has no superuser password. A listener off loopback requires TLS.

pub mod access;
pub mod redaction;
mod saslprep;
pub mod scram;
pub mod tls;

use std::sync::Arc;

use anyhow::{Context, ensure};
use scram::Verifier;
use tidemark_catalog::{Catalog, CatalogOp, DEFAULT_ROLE};
use tidemark_repr::{SqlError, SqlResult};
use tidemark_runtime::DeploymentIdentity;
use tokio::sync::Mutex;
use tokio_rustls::TlsAcceptor;

use crate::Config;

/// The authentication rules of a listener.
pub struct Security {
    /// Present if the listener offers TLS.
    pub tls_acceptor: Option<TlsAcceptor>,
    /// Whether clients must use TLS.
    pub requires_tls: bool,
    /// The verifier of `--superuser-password-file`.
    superuser_verifier: Option<Verifier>,
    /// Like the salt of a real role, that of a decoy must be the same on every frontend and after a restart.
    decoy_secret: [u8; 8],
    /// Clear-text passwords are hashed one at a time. Expensive verifiers use the second lock, so they delay no other role.
    hashing_locks: [Arc<Mutex<()>>; 2],
}

impl Security {
    /// Loads the credentials of `config`, and refuses a public listener without them.
    pub fn load(config: &Config, catalog: &Catalog, deployment: DeploymentIdentity) -> anyhow::Result<Self> {
        let tls_paths = config.sql_tls_certificate.as_ref().zip(config.sql_tls_key.as_ref());
        let tls_acceptor = tls_paths.map(|(certificate, key)| tls::load_acceptor(certificate, key)).transpose()?;
        let superuser_verifier = config.superuser_password_file.as_deref().map(load_verifier).transpose()?;
        let address = config.sql_listen;
        let requires_tls = !address.ip().is_loopback();
        // A removed password admits nobody, and must not keep the frontend from serving the other roles.
        let has_password = superuser_verifier.is_some()
            || catalog
                .get_role(DEFAULT_ROLE)
                .is_some_and(|role| role.password_verifier.is_some() || role.is_password_removed);
        ensure!(
            !requires_tls || (tls_acceptor.is_some() && has_password),
            "--sql-listen {address} is not a loopback address, so it requires --sql-tls-certificate, \
             --sql-tls-key and --superuser-password-file"
        );
        Ok(Self {
            tls_acceptor,
            requires_tls,
            superuser_verifier,
            decoy_secret: deployment.0.to_be_bytes(),
            hashing_locks: Default::default(),
        })
    }

    /// Returns whether `verifier` accepts the clear-text `password`. It hashes on a thread that serves no connection.
    pub async fn check_password(&self, verifier: Verifier, password: String) -> bool {
        let guard = self.hashing_locks[usize::from(verifier.is_expensive())].clone().lock_owned().await;
        let hashing = tidemark_runtime::task::spawn_blocking(move || {
            // The hashing continues if its caller disconnects.
            let _guard = guard;
            verifier.accepts_password(&password)
        });
        // The task is cancelled only when the runtime stops.
        hashing.await.unwrap_or(false)
    }

    /// Returns the verifier that `user` must satisfy, or `None` if it needs no password.
    pub fn find_verifier(&self, catalog: &Catalog, user: &str) -> Option<Verifier> {
        let role = catalog.get_role(user);
        let verifier = match role.and_then(|role| role.password_verifier.as_deref()) {
            Some(_) if role.is_some_and(|role| role.is_password_suspended) => None,
            Some(text) => Verifier::parse(text),
            None if !self.requires_tls && self.superuser_verifier.is_none() => return None,
            None if role.is_some_and(|role| role.is_password_removed) => None,
            None => self.superuser_verifier.clone().filter(|_| user == DEFAULT_ROLE),
        };
        Some(verifier.unwrap_or_else(|| Verifier::build_decoy(&self.decoy_secret, user)))
    }
}

fn load_verifier(path: &std::path::Path) -> anyhow::Result<Verifier> {
    let text = tidemark_runtime::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    let password = text.trim_end_matches(['\r', '\n']);
    ensure!(!password.is_empty(), "the password file {} is empty", path.display());
    Ok(Verifier::from_password(password))
}

/// Replaces the passwords that the binder left in `operations` with verifiers. Returns whether there was one.
pub fn hash_passwords(operations: &mut [CatalogOp]) -> SqlResult<bool> {
    let mut has_password = false;
    for operation in operations {
        if let CatalogOp::CreateRole { options, .. } | CatalogOp::AlterRole { options, .. } = operation
            && let Some(password) = &mut options.password_verifier
        {
            if is_md5_hash(password) {
                let hint = "Give the password itself, or a SCRAM-SHA-256 verifier.";
                return Err(SqlError::unsupported("a password that is an MD5 hash").with_hint(hint));
            }
            *password = Verifier::from_password(password).to_string();
            has_password = true;
        }
    }
    Ok(has_password)
}

/// Returns whether PostgreSQL would take `password` as the hash of another password.
fn is_md5_hash(password: &str) -> bool {
    let is_digest = |text: &str| text.len() == 32 && text.bytes().all(|byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f'));
    password.strip_prefix("md5").is_some_and(is_digest)
}

#[cfg(test)]
mod tests {
    use clap::{Args, FromArgMatches};

    use super::*;

    fn load_security(arguments: &[&str]) -> anyhow::Result<Security> {
        let command = Config::augment_args(clap::Command::new("frontend").no_binary_name(true));
        Security::load(
            &Config::from_arg_matches(&command.try_get_matches_from(arguments)?)?,
            &Catalog::default(),
            DeploymentIdentity(1),
        )
    }

    #[test]
    fn only_a_loopback_listener_starts_without_credentials() {
        assert!(load_security(&[]).unwrap().find_verifier(&Catalog::default(), DEFAULT_ROLE).is_none());
        let error = load_security(&["--sql-listen=0.0.0.0:6875"]).err().unwrap();
        assert!(error.to_string().contains("requires --sql-tls-certificate"), "{error}");
    }
}
