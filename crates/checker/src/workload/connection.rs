//! Connections to frontends, with client-side timeouts.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures::future::BoxFuture;
use futures::{SinkExt, TryStreamExt};
use rustls::pki_types::{CertificateDer, pem::PemObject};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::task::AbortHandle;
use tokio_postgres::config::SslMode;
use tokio_postgres::{Client, SimpleQueryMessage, Statement};
use tokio_postgres_rustls::MakeRustlsConnect;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// How much longer than `statement_timeout` the client waits before it drops the connection.
const RESPONSE_MARGIN: Duration = Duration::from_secs(3);

/// Where a failed statement stood in its transaction. It decides whether the server could have chosen another timestamp.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadScope {
    /// The statement was its own transaction.
    Autocommit,
    /// The statement was the first of its transaction to need a timestamp.
    FirstRead,
    /// An earlier statement of the transaction had returned a result.
    OpenTransaction,
}

impl ReadScope {
    /// All scopes.
    pub const ALL: [Self; 3] = [Self::Autocommit, Self::FirstRead, Self::OpenTransaction];

    /// Returns the scope of the read `read_index` of an explicit transaction.
    pub fn from_read_index(read_index: usize) -> Self {
        if read_index == 0 { Self::FirstRead } else { Self::OpenTransaction }
    }

    /// Returns the name under which a report counts the error 72000 in this scope.
    pub fn get_count_name(self) -> &'static str {
        match self {
            Self::Autocommit => "72000 in autocommit",
            Self::FirstRead => "72000 in first reads",
            Self::OpenTransaction => "72000 in open transactions",
        }
    }
}

/// A statement that did not succeed.
#[derive(Clone, Debug)]
pub struct Failure {
    /// The SQLSTATE, or [`Self::NO_RESPONSE`].
    pub code: String,
    /// The server's or the driver's message.
    pub message: String,
    /// `None` for statements that choose their own timestamp or read no collection.
    pub scope: Option<ReadScope>,
}

impl Failure {
    /// The code for a lost connection or a client-side timeout.
    pub const NO_RESPONSE: &str = "no response";
    /// The code of a response that no state of the data explains.
    pub const MALFORMED: &str = "malformed";

    /// Creates a failure without a scope.
    pub fn new(code: impl Into<String>, message: impl Into<String>) -> Self {
        Self { code: code.into(), message: message.into(), scope: None }
    }

    /// Sets the scope of the failed statement.
    pub fn with_scope(self, scope: ReadScope) -> Self {
        Self { scope: Some(scope), ..self }
    }

    /// Returns whether a commit that failed in this way may have taken effect.
    pub fn is_outcome_unknown(&self) -> bool {
        self.code == "40003" || self.code == Self::NO_RESPONSE
    }

    /// Returns whether a fault can cause this: the classes of connections, rollbacks, resources, operators and I/O.
    pub fn is_transient(&self) -> bool {
        ["08", "40", "53", "57", "58", Self::NO_RESPONSE].iter().any(|prefix| self.code.starts_with(prefix))
    }

    /// Reports a response that does not have the requested shape.
    pub fn from_malformed(response: impl std::fmt::Debug) -> Self {
        Self::new(Self::MALFORMED, format!("{response:?}"))
    }
}

impl std::fmt::Display for Failure {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "{}: {}", self.code, self.message)
    }
}

impl std::error::Error for Failure {}

async fn await_response<T>(
    timeout: Duration,
    request: impl Future<Output = Result<T, tokio_postgres::Error>>,
) -> Result<T, Failure> {
    let (code, message) = match tokio::time::timeout(timeout, request).await {
        Ok(Ok(response)) => return Ok(response),
        Ok(Err(error)) => match error.as_db_error() {
            Some(error) => (error.code().code().to_owned(), error.message().to_owned()),
            None => (Failure::NO_RESPONSE.into(), format!("{:#}", anyhow::Error::from(error))),
        },
        Err(_) => (Failure::NO_RESPONSE.into(), format!("timeout after {timeout:?}")),
    };
    Err(Failure::new(code, message))
}

/// Parses a `row` of `N` integers. NULL and false are 0, and true is 1.
pub fn parse_integers<const N: usize>(row: &[String]) -> Option<[i64; N]> {
    let parse_value = |text: &String| match text.as_str() {
        "" | "f" => Some(0),
        "t" => Some(1),
        text => text.parse().ok(),
    };
    row.iter().map(parse_value).collect::<Option<Vec<_>>>()?.try_into().ok()
}

/// A connected byte stream.
pub trait Socket: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Socket for T {}

/// Opens TCP connections.
pub trait Dialer: Send + Sync {
    /// Connects to `address`.
    fn dial_address(&self, address: SocketAddr) -> BoxFuture<'_, std::io::Result<Box<dyn Socket>>>;
}

/// The frontends of a deployment.
#[derive(Clone)]
pub struct Frontends {
    configs: Vec<tokio_postgres::Config>,
    addresses: Vec<String>,
    tls: MakeRustlsConnect,
    dialer: Option<Arc<dyn Dialer>>,
}

impl Frontends {
    /// Connects as `postgres` to `addresses`, with TLS if there is a `root_certificate` file.
    pub fn new(addresses: &[String], password: Option<&str>, root_certificate: Option<&Path>) -> anyhow::Result<Self> {
        anyhow::ensure!(!addresses.is_empty(), "no frontend address was given");
        let mut roots = rustls::RootCertStore::empty();
        if let Some(path) = root_certificate {
            let certificates = CertificateDer::pem_file_iter(path).with_context(|| format!("cannot read {path:?}"))?;
            roots.add_parsable_certificates(certificates.flatten());
        }
        #[expect(deprecated, reason = "ring lacks post-quantum key exchange, but builds with a C compiler alone")]
        let tls = rustls::ClientConfig::builder_with_provider(rustls::crypto::ring::default_provider().into());
        let tls = tls.with_safe_default_protocol_versions()?.with_root_certificates(roots).with_no_client_auth();
        let ssl_mode = if root_certificate.is_some() { SslMode::Require } else { SslMode::Disable };
        let configs = addresses.iter().map(|address| {
            let mut config: tokio_postgres::Config = format!("postgres://postgres@{address}/postgres").parse()?;
            config.ssl_mode(ssl_mode).password(password.unwrap_or_default());
            anyhow::Ok(config)
        });
        Ok(Self {
            configs: configs.collect::<Result<_, _>>()?,
            addresses: addresses.into(),
            tls: MakeRustlsConnect::new(tls),
            dialer: None,
        })
    }

    /// Connects through `dialer` and without TLS. The addresses must not have host names.
    pub fn with_dialer(self, dialer: Arc<dyn Dialer>) -> Self {
        Self { dialer: Some(dialer), ..self }
    }

    /// Creates `role` through `connection`, and returns the frontends for it. It gets a random password if `postgres`
    /// has one.
    pub async fn create_login_role(&self, connection: &Connection, role: &str) -> Result<Self, Failure> {
        let needs_password = self.configs[0].get_password().is_some_and(|password| !password.is_empty());
        let password = if needs_password { format!("{:032x}", rand::random::<u128>()) } else { String::new() };
        let clause = if needs_password { format!(" PASSWORD '{password}'") } else { String::new() };
        connection.execute_sql(&format!("CREATE ROLE {role} LOGIN{clause}")).await?;
        let mut frontends = self.clone();
        for config in &mut frontends.configs {
            config.user(role).password(&password);
        }
        Ok(frontends)
    }

    /// Connects to the frontend `index`, modulo their count.
    pub async fn connect(&self, index: usize, search_path: &str, timeout: Duration) -> Result<Connection, Failure> {
        let mut config = self.configs[index % self.configs.len()].clone();
        config.options(format!("-c search_path={search_path} -c statement_timeout={}", timeout.as_millis()));
        let timeout = timeout + RESPONSE_MARGIN;
        let Some(dialer) = &self.dialer else {
            let (client, driver) = await_response(CONNECT_TIMEOUT, config.connect(self.tls.clone())).await?;
            return Ok(Connection { client, driver: tokio::spawn(driver).abort_handle(), timeout });
        };
        let dial = async {
            let address = self.addresses[index % self.addresses.len()].parse()?;
            anyhow::Ok(tokio::time::timeout(CONNECT_TIMEOUT, dialer.dial_address(address)).await??)
        };
        let socket =
            dial.await.map_err(|error| Failure::new(Failure::NO_RESPONSE, format!("cannot connect: {error}")))?;
        let (client, driver) =
            await_response(CONNECT_TIMEOUT, config.connect_raw(socket, tokio_postgres::NoTls)).await?;
        Ok(Connection { client, driver: tokio::spawn(driver).abort_handle(), timeout })
    }
}

/// A connection. Dropping it closes the socket without a termination message.
pub struct Connection {
    client: Client,
    driver: AbortHandle,
    timeout: Duration,
}

impl Connection {
    /// Runs `sql` and returns its rows as text. NULL is the empty string.
    pub async fn query_text(&self, sql: &str) -> Result<Vec<Vec<String>>, Failure> {
        let messages = await_response(self.timeout, self.client.simple_query(sql)).await?;
        let rows = messages.iter().filter_map(|message| match message {
            SimpleQueryMessage::Row(row) => Some(row),
            _ => None,
        });
        Ok(rows.map(|row| (0..row.len()).map(|index| row.get(index).unwrap_or("").into()).collect()).collect())
    }

    /// Runs `sql` and returns its rows of `N` integers. NULL and false are 0, and true is 1.
    pub async fn query_integers<const N: usize>(&self, sql: &str) -> Result<Vec<[i64; N]>, Failure> {
        let rows = self.query_text(sql).await?;
        rows.iter().map(|row| parse_integers(row).ok_or_else(|| Failure::from_malformed((sql, row)))).collect()
    }

    /// Runs `sql`, which returns one integer.
    pub async fn query_integer(&self, sql: &str) -> Result<i64, Failure> {
        match self.query_integers(sql).await?[..] {
            [[value]] => Ok(value),
            ref rows => Err(Failure::from_malformed((sql, rows))),
        }
    }

    /// Runs `sql` and discards its rows.
    pub async fn execute_sql(&self, sql: &str) -> Result<(), Failure> {
        await_response(self.timeout, self.client.batch_execute(sql)).await
    }

    /// Prepares `sql` in the extended protocol.
    pub async fn prepare_sql(&self, sql: &str) -> Result<Statement, Failure> {
        await_response(self.timeout, self.client.prepare(sql)).await
    }

    /// Runs `statement`, which returns `N` columns of `bigint`. Concurrent calls form a pipeline.
    pub async fn query_prepared<const N: usize>(
        &self,
        statement: &Statement,
        parameters: &[i64],
    ) -> Result<Vec<[i64; N]>, Failure> {
        let request = async { self.client.query_raw(statement, parameters).await?.try_collect::<Vec<_>>().await };
        let rows = await_response(self.timeout, request).await?;
        Ok(rows.iter().map(|row| std::array::from_fn(|index| row.get(index))).collect())
    }

    /// Runs a `COPY TO STDOUT` statement. `output` also receives the data that precedes an error.
    pub async fn copy_output(&self, sql: &str, output: &mut Vec<u8>) -> Result<(), Failure> {
        let request = async {
            let mut messages = std::pin::pin!(self.client.copy_out(sql).await?);
            while let Some(message) = messages.try_next().await? {
                output.extend_from_slice(&message);
            }
            Ok(())
        };
        await_response(self.timeout, request).await
    }

    /// Runs a `COPY FROM STDIN` statement with `input`.
    pub async fn copy_text(&self, sql: &str, input: String) -> Result<(), Failure> {
        let request = async {
            let mut sink = std::pin::pin!(self.client.copy_in(sql).await?);
            sink.send(bytes::Bytes::from(input)).await?;
            sink.finish().await.map(drop)
        };
        await_response(self.timeout, request).await
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.driver.abort();
    }
}
