//! A small PostgreSQL client with full control over pipelining.

use std::fmt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, bail};
use bytes::{BufMut, Bytes, BytesMut};
use fallible_iterator::FallibleIterator;
use postgres_protocol::IsNull;
use postgres_protocol::authentication::sasl::{ChannelBinding, SCRAM_SHA_256, ScramSha256};
use postgres_protocol::message::backend::{DataRowBody, Message};
use postgres_protocol::message::frontend;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::client::Resumption;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName};
use tokio_rustls::rustls::{ClientConfig, NamedGroup, RootCertStore};
use tokio_util::either::Either;

/// The frontends that receive the load.
#[derive(Clone, Debug)]
pub struct Target {
    /// Their SQL addresses.
    pub addresses: Vec<String>,
    /// The password of the user `postgres`, if the frontends ask for one.
    pub password: Option<String>,
    /// Set for frontends that use TLS.
    pub tls: Option<Arc<ClientConfig>>,
}

impl Target {
    /// Enables TLS, and trusts the authority in the PEM file `root_certificate`.
    pub fn enable_tls(&mut self, root_certificate: &Path) -> anyhow::Result<()> {
        let certificate = CertificateDer::from_pem_file(root_certificate);
        let mut roots = RootCertStore::empty();
        roots.add(certificate.with_context(|| format!("cannot read {}", root_certificate.display()))?)?;
        #[expect(deprecated, reason = "ring lacks post-quantum key exchange, but builds with a C compiler alone")]
        let mut provider = tokio_rustls::rustls::crypto::ring::default_provider();
        // Like libpq, every connection offers X25519 first and performs a full handshake.
        provider.kx_groups.sort_by_key(|group| group.name() != NamedGroup::X25519);
        let builder = ClientConfig::builder_with_provider(Arc::new(provider)).with_safe_default_protocol_versions()?;
        let mut config = builder.with_root_certificates(roots).with_no_client_auth();
        config.resumption = Resumption::disabled();
        self.tls = Some(Arc::new(config));
        Ok(())
    }

    /// Connects to the frontend `index`, or to the next one that accepts.
    pub async fn connect(&self, index: usize) -> anyhow::Result<Connection> {
        self.connect_with_options(index, "").await
    }

    /// Connects with settings in the form `-c name=value`.
    pub(crate) async fn connect_with_options(&self, index: usize, options: &str) -> anyhow::Result<Connection> {
        // No error is created in advance: under RUST_BACKTRACE that takes a process-wide lock.
        let mut last_error = None;
        for offset in 0..self.addresses.len() {
            let address = &self.addresses[(index + offset) % self.addresses.len()];
            let attempt =
                tokio::time::timeout(crate::driver::REQUEST_TIMEOUT, Connection::open(self, address, options));
            match attempt.await.unwrap_or_else(|error| Err(error.into())) {
                Ok(connection) => return Ok(connection),
                Err(error) => last_error = Some(error.context(format!("cannot connect to {address}"))),
            }
        }
        Err(last_error.unwrap_or_else(|| anyhow::anyhow!("no frontend address is given")))
    }
}

/// An error response of the server.
#[derive(Debug)]
pub(crate) struct ServerError {
    pub(crate) state: String,
    pub(crate) message: String,
}

impl fmt::Display for ServerError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}: {}", self.state, self.message)
    }
}

impl std::error::Error for ServerError {}

/// A row in text format.
pub struct TextRow(DataRowBody);

impl TextRow {
    /// Lists the values, with NULL spelled as in `COPY`.
    pub fn list_values(&self) -> impl Iterator<Item = &[u8]> {
        let ranges = self.0.ranges().iterator().map_while(Result::ok);
        ranges.map(|range| range.map_or(&b"\\N"[..], |range| &self.0.buffer()[range]))
    }
}

/// Parses a number in text format.
pub(crate) fn parse_number<T: std::str::FromStr>(value: Option<&[u8]>) -> anyhow::Result<T> {
    let number = value.and_then(|value| std::str::from_utf8(value).ok()?.parse().ok());
    number.with_context(|| format!("expected a number, not {:?}", value.map(String::from_utf8_lossy)))
}

/// After any error the connection is in an unknown state and must be dropped.
pub struct Connection {
    stream: Either<TcpStream, Box<tokio_rustls::client::TlsStream<TcpStream>>>,
    input: BytesMut,
    output: BytesMut,
}

impl Connection {
    async fn open(target: &Target, address: &str, options: &str) -> anyhow::Result<Self> {
        let mut stream = TcpStream::connect(address).await?;
        stream.set_nodelay(true)?;
        let stream = match &target.tls {
            None => Either::Left(stream),
            Some(config) => {
                let mut request = BytesMut::new();
                frontend::ssl_request(&mut request);
                stream.write_all(&request).await?;
                anyhow::ensure!(stream.read_u8().await? == b'S', "the frontend refuses TLS");
                let host = ServerName::try_from(address.rsplit_once(':').map_or(address, |(host, _)| host).to_owned())?;
                Either::Right(Box::new(TlsConnector::from(config.clone()).connect(host, stream).await?))
            }
        };
        let password = target.password.as_deref();
        let mut connection = Self { stream, input: BytesMut::new(), output: BytesMut::new() };
        frontend::startup_message(
            [("user", "postgres"), ("database", "postgres"), ("options", options)],
            &mut connection.output,
        )?;
        let mut scram = ScramSha256::new(password.unwrap_or_default().as_bytes(), ChannelBinding::unsupported());
        loop {
            connection.flush().await?;
            match connection.receive().await? {
                Message::AuthenticationSasl(_) => {
                    frontend::sasl_initial_response(SCRAM_SHA_256, scram.message(), &mut connection.output)?;
                }
                Message::AuthenticationSaslContinue(body) => {
                    scram.update(body.data())?;
                    frontend::sasl_response(scram.message(), &mut connection.output)?;
                }
                Message::AuthenticationSaslFinal(body) => scram.finish(body.data())?,
                Message::ReadyForQuery(_) => return Ok(connection),
                _ => {}
            }
        }
    }

    pub(crate) fn queue_query(&mut self, sql: &str) -> anyhow::Result<()> {
        Ok(frontend::query(sql, &mut self.output)?)
    }

    /// Queues the `COPY FROM STDIN` statement `sql` with all its `data`.
    pub fn queue_copy(&mut self, sql: &str, data: &[u8]) -> anyhow::Result<()> {
        self.queue_query(sql)?;
        frontend::CopyData::new(data)?.write(&mut self.output);
        frontend::copy_done(&mut self.output);
        Ok(())
    }

    /// Queues the preparation of `sql` as the statement `name`.
    pub fn queue_prepare(&mut self, name: &str, sql: &str) -> anyhow::Result<()> {
        Ok(frontend::parse(name, sql, [], &mut self.output)?)
    }

    /// Queues the execution of the prepared statement `name`.
    pub fn queue_execute(&mut self, name: &str, parameters: impl IntoIterator<Item = u64>) -> anyhow::Result<()> {
        let write_value = |value: u64, output: &mut BytesMut| {
            output.put_slice(itoa::Buffer::new().format(value).as_bytes());
            Ok(IsNull::No)
        };
        if frontend::bind("", name, [], parameters, write_value, [], &mut self.output).is_err() {
            bail!("cannot encode the parameters of statement {name}");
        }
        Ok(frontend::execute("", 0, &mut self.output)?)
    }

    /// Queues `sql` as the unnamed statement, which unlike a simple query can be part of a pipeline.
    pub fn queue_unprepared(&mut self, sql: &str) -> anyhow::Result<()> {
        self.queue_prepare("", sql)?;
        self.queue_execute("", [])
    }

    pub(crate) fn copy_queued_messages(&self) -> Bytes {
        Bytes::copy_from_slice(&self.output)
    }

    pub(crate) fn queue_messages(&mut self, messages: &[u8]) {
        self.output.put_slice(messages);
    }

    /// Queues the end of a pipeline.
    pub fn queue_sync(&mut self) {
        frontend::sync(&mut self.output);
    }

    pub(crate) async fn flush(&mut self) -> anyhow::Result<()> {
        self.stream.write_all_buf(&mut self.output).await?;
        Ok(self.stream.flush().await?)
    }

    /// Returns the next message; an error response becomes a [`ServerError`]. Cancel safe.
    pub(crate) async fn receive(&mut self) -> anyhow::Result<Message> {
        loop {
            match Message::parse(&mut self.input)? {
                Some(Message::ErrorResponse(body)) => {
                    let find_field = |kind: u8| {
                        let field = body.fields().find(|field| Ok(field.type_() == kind)).ok().flatten();
                        field.map(|field| String::from_utf8_lossy(field.value_bytes()).into_owned()).unwrap_or_default()
                    };
                    bail!(ServerError { state: find_field(b'C'), message: find_field(b'M') });
                }
                Some(message) => return Ok(message),
                None => self.input.reserve(8192),
            }
            if self.stream.read_buf(&mut self.input).await? == 0 {
                bail!("the server closed the connection");
            }
        }
    }

    /// Flushes and reads up to the next `ReadyForQuery`. Each row comes with the number of statements
    /// that completed before it.
    pub async fn read_response(
        &mut self,
        mut handle_row: impl FnMut(usize, TextRow) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        self.flush().await?;
        let mut statement_index = 0;
        loop {
            match self.receive().await? {
                Message::DataRow(body) => handle_row(statement_index, TextRow(body))?,
                Message::CommandComplete(_) => statement_index += 1,
                Message::ReadyForQuery(_) => return Ok(()),
                _ => {}
            }
        }
    }

    /// Runs `sql` and returns its rows.
    pub async fn query_rows(&mut self, sql: &str) -> anyhow::Result<Vec<Vec<String>>> {
        let mut rows = Vec::new();
        self.queue_query(sql)?;
        let collect_row = |_, row: TextRow| {
            rows.push(row.list_values().map(|value| String::from_utf8_lossy(value).into_owned()).collect());
            Ok(())
        };
        self.read_response(collect_row).await.with_context(|| sql.to_owned())?;
        Ok(rows)
    }
}
