//! A connection to an upstream, for simple queries and for replication. `tokio-postgres` lacks the latter, so this uses the codec
//! and the authentication underneath it.

use std::fmt::Display;
use std::net::Ipv4Addr;
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use fallible_iterator::FallibleIterator;
use postgres_protocol::authentication::md5_hash;
use postgres_protocol::authentication::sasl::{ChannelBinding, SCRAM_SHA_256, ScramSha256};
use postgres_protocol::message::backend::{DataRowBody, ErrorResponseBody, Header, Message};
use postgres_protocol::message::frontend;
use tidemark_catalog::{Credentials, PostgresConnection, SslMode};
use tidemark_repr::{SqlError, SqlResult, SqlState};
use tidemark_runtime::net::TcpStream;
use tidemark_runtime::timing::LONG_CALL_TIMEOUT;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::time::timeout;

use super::tls::build_connector;

/// They override the upstream's defaults, so that every connection prints a value exactly and alike, sees all rows or fails, and may
/// take as long as a snapshot needs.
const SETTINGS: [(&str, &str); 14] = [
    ("application_name", "tidemark"),
    ("client_encoding", "UTF8"),
    ("DateStyle", "ISO, MDY"),
    ("IntervalStyle", "postgres"),
    ("TimeZone", "UTC"),
    ("extra_float_digits", "3"),
    ("bytea_output", "hex"),
    ("lc_monetary", "C"),
    ("search_path", "pg_catalog"),
    ("row_security", "off"),
    ("jit", "off"),
    ("statement_timeout", "0"),
    ("idle_in_transaction_session_timeout", "0"),
    // One connection of a snapshot can queue behind DDL that waits for another.
    ("lock_timeout", "10s"),
];
const READ_BUFFER_BYTES: usize = 64 << 10;
const COPY_BOTH_RESPONSE_TAG: u8 = b'W';
/// A host that has vanished is noticed after about ten times this.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(3);

trait Transport: AsyncRead + AsyncWrite + Send + Sync + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Sync + Unpin> Transport for T {}

/// A row of a query in text format. NULL is the empty string.
pub type TextRow = Vec<String>;

pub fn build_connection_error(cause: impl Display) -> SqlError {
    // Class 08 would tell a driver that its own connection is broken.
    SqlError::new(SqlState(*b"HV00N"), format!("the connection to the upstream has failed: {cause:#}"))
}

fn convert_error(body: &ErrorResponseBody) -> SqlError {
    let find_field = |tag| {
        let field = body.fields().find(|field| Ok(field.type_() == tag)).ok()??;
        Some(String::from_utf8_lossy(field.value_bytes()).into_owned())
    };
    let message = find_field(b'M').unwrap_or_default();
    match find_field(b'C').and_then(|code| <[u8; 5]>::try_from(code.as_bytes()).ok()) {
        Some(code) if !matches!(&code[..2], b"08" | b"57") => {
            SqlError::new(SqlState(code), format!("the upstream reports: {message}"))
        }
        _ => build_connection_error(message),
    }
}

/// The receiving half of a [`Client`].
pub struct Receiver {
    stream: ReadHalf<Box<dyn Transport>>,
    buffer: BytesMut,
}

impl Receiver {
    /// Returns the tag and the length of the next message, if all of it has arrived.
    fn find_buffered_message(&self) -> Option<(u8, usize)> {
        let header = Header::parse(&self.buffer).ok()??;
        Some((header.tag(), header.len() as usize + 1)).filter(|(_, length)| *length <= self.buffer.len())
    }

    /// Returns whether the next receive does not wait.
    pub fn has_buffered_message(&self) -> bool {
        self.find_buffered_message().is_some()
    }

    /// Receives the next message that is not informational. `None` is `CopyBothResponse`, which the codec does not know. Cancel safe.
    async fn receive_message(&mut self) -> SqlResult<Option<Message>> {
        loop {
            if let Some((COPY_BOTH_RESPONSE_TAG, length)) = self.find_buffered_message() {
                self.buffer.advance(length);
                return Ok(None);
            }
            match Message::parse(&mut self.buffer).map_err(build_connection_error)? {
                Some(Message::ErrorResponse(body)) => return Err(convert_error(&body)),
                Some(Message::NoticeResponse(_) | Message::ParameterStatus(_) | Message::BackendKeyData(_)) => {}
                Some(message) => return Ok(Some(message)),
                None => {
                    tidemark_runtime::pool::yield_if_quota_used().await;
                    self.buffer.reserve(READ_BUFFER_BYTES);
                    if self.stream.read_buf(&mut self.buffer).await.map_err(build_connection_error)? == 0 {
                        return Err(build_connection_error("the upstream has closed it"));
                    }
                }
            }
        }
    }

    /// Receives the next row of a query, or `None` at its end.
    pub async fn receive_row(&mut self) -> SqlResult<Option<DataRowBody>> {
        loop {
            match self.receive_message().await? {
                Some(Message::DataRow(row)) => return Ok(Some(row)),
                Some(Message::ReadyForQuery(_)) | None => return Ok(None),
                Some(_) => {}
            }
        }
    }

    /// Receives the next message of a replication stream. Cancel safe.
    pub async fn receive_copy_data(&mut self) -> SqlResult<Bytes> {
        match self.receive_message().await? {
            Some(Message::CopyData(body)) => Ok(body.into_bytes()),
            _ => Err(build_connection_error("the upstream has ended the replication stream")),
        }
    }
}

/// The sending half of a [`Client`].
pub struct Sender(WriteHalf<Box<dyn Transport>>);

impl Sender {
    pub async fn send_message(&mut self, encode: impl FnOnce(&mut BytesMut) -> std::io::Result<()>) -> SqlResult<()> {
        let mut buffer = BytesMut::new();
        encode(&mut buffer).map_err(build_connection_error)?;
        self.0.write_all(&buffer).await.map_err(build_connection_error)?;
        self.0.flush().await.map_err(build_connection_error)
    }
}

/// A session. It is unusable after any error, and after a call that was cancelled.
pub struct Client {
    pub receiver: Receiver,
    pub sender: Sender,
}

async fn open_transport(
    options: &PostgresConnection,
) -> Result<Box<dyn Transport>, Box<dyn std::error::Error + Send + Sync>> {
    let PostgresConnection { host, port, .. } = options;
    let address = if host.contains(':') { format!("[{host}]:{port}") } else { format!("{host}:{port}") };
    let mut stream = TcpStream::connect(&address, Ipv4Addr::UNSPECIFIED.into()).await?;
    if let Some(descriptor) = stream.get_descriptor() {
        let keepalive = socket2::TcpKeepalive::new().with_time(KEEPALIVE_INTERVAL).with_interval(KEEPALIVE_INTERVAL);
        socket2::SockRef::from(&descriptor).set_tcp_keepalive(&keepalive)?;
    }
    if options.ssl_mode == SslMode::Disable {
        return Ok(Box::new(stream));
    }
    let mut request = BytesMut::new();
    frontend::ssl_request(&mut request);
    stream.write_all(&request).await?;
    if stream.read_u8().await? != b'S' {
        return Err("it does not offer TLS; enable that, or use SSL MODE 'disable'".into());
    }
    let (connector, name) = (build_connector(options)?, host.clone().try_into()?);
    Ok(Box::new(connector.connect(name, stream).await?))
}

impl Client {
    /// Opens an ordinary session.
    pub async fn connect(credentials: &Credentials) -> SqlResult<Self> {
        Self::connect_in_mode(credentials, "false").await
    }

    /// Opens a session that also accepts the commands of logical replication.
    pub async fn connect_for_replication(credentials: &Credentials) -> SqlResult<Self> {
        Self::connect_in_mode(credentials, "database").await
    }

    async fn connect_in_mode(credentials: &Credentials, replication: &str) -> SqlResult<Self> {
        let options = &credentials.connection;
        let handshake = async {
            let (reader, writer) = tokio::io::split(open_transport(options).await.map_err(build_connection_error)?);
            let mut client =
                Self { receiver: Receiver { stream: reader, buffer: BytesMut::new() }, sender: Sender(writer) };
            let identity = [("user", &*options.user), ("database", &options.database), ("replication", replication)];
            let parameters = [&identity[..], &SETTINGS].concat();
            client.sender.send_message(|buffer| frontend::startup_message(parameters, buffer)).await?;
            client.authenticate(credentials).await.map(|()| client)
        };
        timeout(LONG_CALL_TIMEOUT, Box::pin(handshake))
            .await
            .map_err(|_| build_connection_error(format_args!("no answer within {LONG_CALL_TIMEOUT:?}")))?
    }

    async fn authenticate(&mut self, Credentials { connection, password }: &Credentials) -> SqlResult<()> {
        let get_password = || {
            let password = password.as_ref().map(|secret| secret.expose_value().as_bytes());
            password.ok_or_else(|| {
                build_connection_error("it requires a password, and the connection has no PASSWORD SECRET")
            })
        };
        let (Self { receiver, sender }, mut exchange) = (self, None);
        loop {
            match (receiver.receive_message().await?, &mut exchange) {
                (Some(Message::ReadyForQuery(_)), None) => return Ok(()),
                (Some(Message::AuthenticationOk), None) => {}
                (Some(Message::AuthenticationCleartextPassword), None) => {
                    let password = get_password()?;
                    sender.send_message(|buffer| frontend::password_message(password, buffer)).await?;
                }
                (Some(Message::AuthenticationMd5Password(body)), None) => {
                    let hash = md5_hash(connection.user.as_bytes(), get_password()?, body.salt());
                    sender.send_message(|buffer| frontend::password_message(hash.as_bytes(), buffer)).await?;
                }
                (Some(Message::AuthenticationSasl(_)), None) => {
                    let scram = exchange.insert(ScramSha256::new(get_password()?, ChannelBinding::unsupported()));
                    sender
                        .send_message(|buffer| frontend::sasl_initial_response(SCRAM_SHA_256, scram.message(), buffer))
                        .await?;
                }
                (Some(Message::AuthenticationSaslContinue(body)), Some(scram)) => {
                    scram.update(body.data()).map_err(build_connection_error)?;
                    sender.send_message(|buffer| frontend::sasl_response(scram.message(), buffer)).await?;
                }
                (Some(Message::AuthenticationSaslFinal(body)), Some(scram)) => {
                    scram.finish(body.data()).map_err(build_connection_error)?;
                    exchange = None;
                }
                _ => return Err(build_connection_error("it requires an unsupported authentication method")),
            }
        }
    }

    /// Sends `sql`, whose rows the caller must receive.
    pub async fn send_query(&mut self, sql: &str) -> SqlResult<()> {
        self.sender.send_message(|buffer| frontend::query(sql, buffer)).await
    }

    /// Runs `sql`, and returns the rows of all its statements.
    pub async fn query_rows(&mut self, sql: &str) -> SqlResult<Vec<TextRow>> {
        self.send_query(sql).await?;
        let mut rows = Vec::new();
        while let Some(row) = self.receiver.receive_row().await? {
            let values = row
                .ranges()
                .map(|range| Ok(String::from_utf8_lossy(&row.buffer()[range.unwrap_or(0..0)]).into_owned()));
            rows.push(values.collect().map_err(build_connection_error)?);
        }
        Ok(rows)
    }

    /// Runs `sql`, and returns the first `N` values of its first row, if it has one.
    pub async fn query_optional_row<const N: usize>(&mut self, sql: &str) -> SqlResult<Option<[String; N]>> {
        Ok(self.query_rows(sql).await?.first().and_then(|row| row.first_chunk().cloned()))
    }

    /// Like [`Self::query_optional_row`], for a statement that always returns a row.
    pub async fn query_row<const N: usize>(&mut self, sql: &str) -> SqlResult<[String; N]> {
        self.query_optional_row(sql).await?.ok_or_else(|| build_connection_error("a query has returned no row"))
    }
}
