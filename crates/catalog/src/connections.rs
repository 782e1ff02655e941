//! The addresses and credentials of the upstreams of [sources](crate::Source).

use std::fmt;

use serde::{Deserialize, Serialize};

/// A value that no message, log or system relation shows.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Secret(String);

impl Secret {
    /// Wraps `value`.
    pub fn new(value: String) -> Self {
        Self(value)
    }

    /// Returns the value, which may go only to the upstream.
    pub fn expose_value(&self) -> &str {
        &self.0
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("<secret>")
    }
}

/// How much of TLS a connection requires, as in libpq.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SslMode {
    /// No TLS.
    Disable,
    /// Any certificate, unless the connection names an authority.
    Require,
    /// A certificate from a trusted authority.
    VerifyCa,
    /// Such a certificate for the host.
    VerifyFull,
}

/// The way to a PostgreSQL database.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PostgresConnection {
    /// A DNS name or an IP address.
    pub host: String,
    /// The TCP port.
    pub port: u16,
    /// The upstream role.
    pub user: String,
    /// The name of the secret with its password.
    pub password_secret: Option<String>,
    /// The upstream database.
    pub database: String,
    /// The use of TLS.
    pub ssl_mode: SslMode,
    /// The trusted certificates in PEM format, instead of those of the operating system.
    pub certificate_authority: Option<String>,
}

/// The way to a Kafka cluster.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KafkaConnection {
    /// The bootstrap brokers, as `host:port` separated by commas.
    pub brokers: String,
    /// Whether each broker must present a trusted certificate for its host.
    pub uses_tls: bool,
    /// The trusted certificates in PEM format, instead of those of the operating system.
    pub certificate_authority: Option<String>,
    /// The authentication of the client.
    pub sasl: Option<SaslOptions>,
}

/// Authentication with a password.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SaslOptions {
    /// `PLAIN`, `SCRAM-SHA-256` or `SCRAM-SHA-512`.
    pub mechanism: String,
    /// The upstream user.
    pub user: String,
    /// The name of the secret with its password.
    pub password_secret: String,
}

/// The way to an upstream.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Connection {
    /// `TO POSTGRES`.
    Postgres(PostgresConnection),
    /// `TO KAFKA`.
    Kafka(KafkaConnection),
}

impl Connection {
    /// Returns the name of the secret with the password.
    pub fn get_password_secret(&self) -> Option<&str> {
        match self {
            Self::Postgres(connection) => connection.password_secret.as_deref(),
            Self::Kafka(connection) => connection.sasl.as_ref().map(|sasl| sasl.password_secret.as_str()),
        }
    }
}

/// A connection with the value of its secret.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Credentials<Options = PostgresConnection> {
    /// The connection.
    pub connection: Options,
    /// Its password.
    pub password: Option<Secret>,
}
