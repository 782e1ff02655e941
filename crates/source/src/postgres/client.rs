//! A connection to an upstream, for simple queries and for replication. `tokio-postgres` lacks the latter, so this uses the codec
//! underneath it.

use std::fmt::Display;
use std::net::Ipv4Addr;
use std::time::Duration;

use bytes::BytesMut;
use fallible_iterator::FallibleIterator;
use postgres_protocol::authentication::md5_hash;
use postgres_protocol::message::backend::{DataRowBody, ErrorResponseBody, Message};
use postgres_protocol::message::frontend;
use tidemark_catalog::{Credentials, PostgresConnection, SslMode};
use tidemark_repr::{SqlError, SqlResult, SqlState};
use tidemark_runtime::net::TcpStream;
use tidemark_runtime::timing::{CALL_TIMEOUT, LONG_CALL_TIMEOUT};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, WriteHalf};
use tokio::time::timeout;

use super::receiver::Receiver;
use super::scram::{Exchange, MECHANISM};
use super::tls::build_connector;

/// They override the upstream's defaults, so that every connection prints a value exactly and alike, sees all rows or fails, and may
/// take as long as a snapshot needs. `lc_monetary` stays, because it decides what a stored `money` means.
const SETTINGS: [(&str, &str); 15] = [
    ("application_name", "tidemark"),
    ("client_encoding", "UTF8"),
    ("DateStyle", "ISO, MDY"),
    ("IntervalStyle", "postgres"),
    ("TimeZone", "UTC"),
    ("extra_float_digits", "3"),
    ("bytea_output", "hex"),
    ("search_path", "pg_catalog"),
    ("row_security", "off"),
    ("jit", "off"),
    ("statement_timeout", "0"),
    ("idle_in_transaction_session_timeout", "0"),
    ("idle_session_timeout", "0"),
    // An upstream that is decoding a large transaction of other tables answers only after half of this.
    ("wal_sender_timeout", "60s"),
    // A query can queue behind DDL that waits for another connection of this source.
    ("lock_timeout", "10s"),
];
/// Versions before 17 refuse this setting at the start of a connection.
const DISABLE_TRANSACTION_TIMEOUT: &str =
    "SELECT set_config('transaction_timeout', '0', false) WHERE current_setting('transaction_timeout', true) <> '0'";
/// The longest wait for the next byte of the stream or of an ordinary query.
pub const SILENCE_TIMEOUT: Duration = Duration::from_secs(60);
/// After each such silence of a slow query, another connection checks that the upstream is still working on it.
const PROBE_INTERVAL: Duration = Duration::from_secs(20);
/// A slow query may compute without a result for an hour. Its waits for locks do not count.
const MAX_PROBE_COUNT: usize = 180;
/// A host that has vanished is noticed after about ten times this.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(3);

pub(super) trait Transport: AsyncRead + AsyncWrite + Send + Sync + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Sync + Unpin> Transport for T {}

/// A row of a query in text format. NULL is the empty string.
pub type TextRow = Vec<String>;

pub fn build_connection_error(cause: impl Display) -> SqlError {
    // Class 08 would tell a driver that its own connection is broken.
    SqlError::new(SqlState(*b"HV00N"), format!("the connection to the upstream has failed: {cause:#}"))
}

pub fn build_timeout_error(duration: Duration) -> SqlError {
    build_connection_error(format_args!("no answer within {duration:?}"))
}

pub(super) fn convert_error(body: &ErrorResponseBody) -> SqlError {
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

/// The sending half of a [`Client`].
pub struct Sender(WriteHalf<Box<dyn Transport>>);

impl Sender {
    pub async fn send_message(&mut self, encode: impl FnOnce(&mut BytesMut) -> std::io::Result<()>) -> SqlResult<()> {
        let mut buffer = BytesMut::new();
        encode(&mut buffer).map_err(build_connection_error)?;
        let write = async {
            self.0.write_all(&buffer).await?;
            self.0.flush().await
        };
        timeout(SILENCE_TIMEOUT, write)
            .await
            .map_err(|_| build_timeout_error(SILENCE_TIMEOUT))?
            .map_err(build_connection_error)
    }
}

/// A session. It is unusable after a call that was cancelled, and after any error until [`Client::roll_back_failed_query`].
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
    // TLS can send only some of the names that resolve. The verifier compares the host itself.
    let name = host.clone().try_into().unwrap_or_else(|_| Ipv4Addr::UNSPECIFIED.into());
    Ok(Box::new(build_connector(options)?.connect(name, stream).await?))
}

fn convert_row(row: &DataRowBody) -> SqlResult<TextRow> {
    let values =
        row.ranges().map(|range| Ok(String::from_utf8_lossy(&row.buffer()[range.unwrap_or(0..0)]).into_owned()));
    values.collect().map_err(build_connection_error)
}

/// Returns the kind of event for which the session `process_id` waits, or `None` if it has ended or waits for its client.
async fn probe_session(credentials: &Credentials, process_id: i32) -> SqlResult<Option<[String; 1]>> {
    let sql = format!(
        "SELECT wait_event_type FROM pg_stat_activity
         WHERE pid = {process_id} AND coalesce(wait_event, '') NOT IN ('ClientRead', 'ClientWrite', 'WalSenderWriteData')"
    );
    Client::connect(credentials).await?.query_optional_row(&sql).await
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
            let mut client = Self { receiver: Receiver::new(reader), sender: Sender(writer) };
            let identity = [("user", &*options.user), ("database", &options.database), ("replication", replication)];
            let parameters = [&identity[..], &SETTINGS].concat();
            client.sender.send_message(|buffer| frontend::startup_message(parameters, buffer)).await?;
            client.authenticate(credentials).await?;
            client.query_rows(DISABLE_TRANSACTION_TIMEOUT).await.map(|_| client)
        };
        timeout(LONG_CALL_TIMEOUT, Box::pin(handshake)).await.map_err(|_| build_timeout_error(LONG_CALL_TIMEOUT))?
    }

    async fn authenticate(&mut self, Credentials { connection, password }: &Credentials) -> SqlResult<()> {
        let get_password = || {
            let password = password.as_ref().map(|secret| secret.expose_value());
            password.ok_or_else(|| {
                build_connection_error("it requires a password, and the connection has no PASSWORD SECRET")
            })
        };
        let (Self { receiver, sender }, mut exchange) = (self, None);
        loop {
            match (receiver.receive_message(LONG_CALL_TIMEOUT).await?, &mut exchange) {
                (Some(Message::ReadyForQuery(_)), None) => return Ok(()),
                (Some(Message::AuthenticationOk), None) => {}
                (Some(Message::AuthenticationCleartextPassword), None) => {
                    let password = get_password()?.as_bytes();
                    sender.send_message(|buffer| frontend::password_message(password, buffer)).await?;
                }
                (Some(Message::AuthenticationMd5Password(body)), None) => {
                    let hash = md5_hash(connection.user.as_bytes(), get_password()?.as_bytes(), body.salt());
                    sender.send_message(|buffer| frontend::password_message(hash.as_bytes(), buffer)).await?;
                }
                (Some(Message::AuthenticationSasl(_)), None) => {
                    let message = exchange.insert(Exchange::new(get_password()?)).format_first_message();
                    sender
                        .send_message(|buffer| frontend::sasl_initial_response(MECHANISM, message.as_bytes(), buffer))
                        .await?;
                }
                (Some(Message::AuthenticationSaslContinue(body)), Some(scram)) => {
                    let message = scram.compute_proof(body.data()).await?;
                    sender.send_message(|buffer| frontend::sasl_response(message.as_bytes(), buffer)).await?;
                }
                (Some(Message::AuthenticationSaslFinal(body)), Some(scram)) => {
                    scram.verify_server(body.data())?;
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
        while let Some(row) = self.receiver.receive_row(SILENCE_TIMEOUT).await? {
            rows.push(convert_row(&row)?);
        }
        Ok(rows)
    }

    /// Makes the session usable after the upstream has reported an error for its last query, and ends its transaction.
    pub async fn roll_back_failed_query(&mut self) -> SqlResult<()> {
        if self.receiver.receive_row(SILENCE_TIMEOUT).await?.is_some() {
            return Err(build_connection_error("a failed query has returned a row"));
        }
        self.query_rows("ROLLBACK").await.map(drop)
    }

    /// Like [`Self::query_rows`], for a statement that can be silent for long. `credentials` must be those of this session.
    pub async fn query_slow_rows(&mut self, sql: &str, credentials: &Credentials) -> SqlResult<Vec<TextRow>> {
        self.send_query(sql).await?;
        let mut rows = Vec::new();
        while let Some(row) = self.receive_slow_row(credentials).await? {
            rows.push(convert_row(&row)?);
        }
        Ok(rows)
    }

    /// Receives the next row of a statement that can be silent for long, or `None` at its end.
    pub async fn receive_slow_row(&mut self, credentials: &Credentials) -> SqlResult<Option<DataRowBody>> {
        let mut probe_count = 0;
        loop {
            let result = self.receiver.receive_row(PROBE_INTERVAL).await;
            if !self.receiver.has_timed_out() || probe_count == MAX_PROBE_COUNT {
                return result;
            }
            match Box::pin(probe_session(credentials, self.receiver.get_process_id())).await {
                Ok(Some([wait_type])) => probe_count += usize::from(wait_type != "Lock"),
                Err(error) if error.state == SqlState::TOO_MANY_CONNECTIONS => probe_count += 1,
                // The answer may have been sent during the probe.
                _ => return self.receiver.receive_row(CALL_TIMEOUT).await,
            }
        }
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
