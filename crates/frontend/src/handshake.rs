//! From an accepted stream to a session: TLS, authentication and connection options.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tidemark_catalog::DATABASE_NAME;
use tidemark_protocol::sessions::{Signal, SignalAuthority};
use tidemark_repr::memory::{MemoryClass, MemoryPool};
use tidemark_repr::{SqlError, SqlResult, SqlState, Timestamp, decode_utf8};
use tidemark_runtime::net::TcpStream;
use tidemark_runtime::timing::{LONG_CALL_TIMEOUT, OPERATION_TIMEOUT};
use tokio::time::timeout;

use crate::activity::Registration;
use crate::connection::Connection;
use crate::protocol::{AuthenticationStep, Output, Reader, Severity, Socket, StartupRequest, build_violation};
use crate::security::scram::{Exchange, MECHANISM, Verifier};
use crate::server::Frontend;
use crate::session::Session;
use crate::settings::Values;
use crate::threads::SessionThread;

const DEFAULT_MAX_MESSAGE_BYTES: usize = 256 << 20;
/// The sessions that superusers may open beyond `max_connections`.
const RESERVED_CONNECTION_COUNT: usize = 8;
/// The prefix of protocol extensions among the startup parameters.
const EXTENSION_PREFIX: &str = "_pq_.";
/// A listener at its limit closes a connection whose first message takes longer. Clients send it as soon as they connect.
const FIRST_MESSAGE_GRACE_PERIOD: Duration = Duration::from_secs(2);
/// The same for each later step, for which a busy client may first have to hash the passwords of a whole pool.
const RESPONSE_GRACE_PERIOD: Duration = Duration::from_secs(5);

/// Performs the handshake. Returns `None` after a cancel request or a refusal.
pub async fn open_session(
    frontend: Arc<Frontend>,
    thread: Arc<SessionThread>,
    stream: TcpStream,
    peer: SocketAddr,
) -> Option<Box<Session>> {
    let negotiation = timeout(OPERATION_TIMEOUT, negotiate_encryption(&frontend, Socket::new(stream))).await;
    let (socket, is_encrypted, request) = negotiation.ok()?.ok()?;
    let mut handshake = Handshake { frontend: &frontend, socket, output: Output::default(), peer, is_encrypted };
    let result = match request {
        Ok(StartupRequest::Cancel { process_id, secret_key }) => {
            let authority = SignalAuthority::SecretKey(secret_key);
            // The protocol has no answer to a cancel request.
            let _ = frontend.sessions.send_signal(process_id, Signal::Cancel, authority).await;
            handshake.socket.close().await;
            return None;
        }
        Ok(StartupRequest::Session { minor_version, parameters }) => {
            timeout(OPERATION_TIMEOUT, handshake.admit_client(minor_version, &parameters)).await.ok()?
        }
        Ok(StartupRequest::Tls | StartupRequest::Gss) => Err(build_violation("repeated encryption request")),
        Err(error) => Err(error),
    };
    let Handshake { mut socket, mut output, .. } = handshake;
    match result {
        Ok((registration, values, floor)) => {
            let max_message_bytes = frontend.config.max_copy_bytes.unwrap_or(DEFAULT_MAX_MESSAGE_BYTES);
            socket.set_max_frame_bytes(max_message_bytes.max(frontend.config.max_statement_bytes));
            Some(Box::new(Session::new(frontend, thread, Connection::new(socket, output, registration), values, floor)))
        }
        Err(error) => {
            if error.state != SqlState::CONNECTION_FAILURE {
                // The error quotes the client, so it is logged as a string, whose control characters are escaped.
                tracing::info!(%peer, error = error.to_string(), "refused a SQL connection");
            }
            output.write_error(Severity::Fatal, &error);
            let _ = timeout(OPERATION_TIMEOUT, socket.send(output.as_bytes())).await;
            socket.close().await;
            None
        }
    }
}

/// Answers up to two encryption requests. Returns the stream, whether it is encrypted, and the next request.
async fn negotiate_encryption(
    frontend: &Frontend,
    mut socket: Socket,
) -> SqlResult<(Socket, bool, SqlResult<StartupRequest>)> {
    let mut request = wait_for_client(frontend, FIRST_MESSAGE_GRACE_PERIOD, socket.read_startup()).await;
    for _ in 0..2 {
        match (&request, &frontend.security.tls_acceptor) {
            (Ok(StartupRequest::Tls), Some(acceptor)) => {
                socket.send(b"S").await?;
                let mut socket =
                    wait_for_client(frontend, RESPONSE_GRACE_PERIOD, Box::pin(socket.accept_tls(acceptor))).await?;
                let request = wait_for_client(frontend, RESPONSE_GRACE_PERIOD, socket.read_startup()).await;
                return Ok((socket, true, request));
            }
            (Ok(StartupRequest::Tls | StartupRequest::Gss), _) => socket.send(b"N").await?,
            _ => break,
        }
        request = wait_for_client(frontend, RESPONSE_GRACE_PERIOD, socket.read_startup()).await;
    }
    Ok((socket, false, request))
}

/// Waits for the client's part of `step`. After `grace_period` it fails if the listener needs the connection's permit.
async fn wait_for_client<T>(
    frontend: &Frontend,
    grace_period: Duration,
    step: impl Future<Output = SqlResult<T>>,
) -> SqlResult<T> {
    frontend.eviction.run_evictable(grace_period, step).await.unwrap_or_else(|| {
        let message = format!("the handshake stalled for {grace_period:?} while the listener was at its limit");
        Err(SqlError::new(SqlState::CONNECTION_FAILURE, message))
    })
}

struct Handshake<'a> {
    frontend: &'a Frontend,
    socket: Socket,
    output: Output,
    peer: SocketAddr,
    is_encrypted: bool,
}

impl Handshake<'_> {
    /// Authenticates the client. Returns its registration, its settings and the current read timestamp.
    async fn admit_client(
        &mut self,
        minor_version: u16,
        parameters: &[(String, String)],
    ) -> SqlResult<(Registration, Values, Timestamp)> {
        let names = parameters.iter().map(|(name, _)| name.as_str());
        let extensions: Vec<&str> = names.filter(|name| name.starts_with(EXTENSION_PREFIX)).collect();
        if minor_version > 0 || !extensions.is_empty() {
            self.output.write_protocol_negotiation(&extensions);
        }
        if self.frontend.security.requires_tls && !self.is_encrypted {
            return Err(build_refusal("this listener requires TLS").with_hint("Connect with sslmode=verify-full."));
        }
        let user =
            find_parameter(parameters, "user").ok_or_else(|| build_refusal("the startup message names no user"))?;
        let snapshot = timeout(LONG_CALL_TIMEOUT, self.frontend.reads.acquire_read_snapshot()).await.map_err(|_| {
            let message = format!("no majority of the coordinators answered within {LONG_CALL_TIMEOUT:?}");
            SqlError::new(SqlState::CANNOT_CONNECT_NOW, message)
        })?;
        if let Some(verifier) = self.frontend.security.find_verifier(&snapshot.catalog, user) {
            self.check_password(user, verifier).await?;
        }
        let role =
            snapshot.catalog.get_role(user).ok_or_else(|| build_refusal(format!("role \"{user}\" does not exist")))?;
        if !role.can_login {
            return Err(build_refusal(format!("role \"{user}\" is not permitted to log in")));
        }
        self.output.write_authentication(AuthenticationStep::Ok, "");
        let user = &snapshot.catalog.identify_role(user).expect("the role exists in this catalog");
        let mut values = apply_parameters(Values::new_for_role(&snapshot.catalog, &user.name)?, parameters)?;
        values.assume_role(&snapshot.catalog)?;
        let reserved_count = if role.is_superuser { RESERVED_CONNECTION_COUNT } else { 0 };
        // A superuser can still connect to end other sessions.
        let memory_class = if role.is_superuser { MemoryClass::Cut } else { MemoryClass::Serving };
        MemoryPool::get_current().check_allocation(memory_class, 0)?;
        let max_connections = self.frontend.config.max_connections;
        let registration = self.frontend.sessions.register(user, self.peer, max_connections + reserved_count);
        let registration = registration.ok_or_else(|| {
            let message = format!("too many connections: this frontend's max_connections is {max_connections}");
            SqlError::new(SqlState::TOO_MANY_CONNECTIONS, message)
        })?;
        self.output.write_backend_key(registration.process_id, registration.secret_key);
        Ok((registration, values, snapshot.timestamp))
    }

    async fn check_password(&mut self, user: &str, verifier: Verifier) -> SqlResult<()> {
        let initial_response =
            self.request_response(AuthenticationStep::SaslStart, &format!("{MECHANISM}\0\0")).await?;
        let mut reader = Reader::new(&initial_response);
        if reader.read_string()? != MECHANISM {
            return Err(build_violation(format!("the only SASL mechanism is {MECHANISM}")));
        }
        let exchange = Exchange::start(verifier, decode_utf8(reader.read_value()?.unwrap_or_default())?)?;
        let response = self.request_response(AuthenticationStep::SaslContinue, exchange.get_challenge()).await?;
        let outcome = exchange.verify_proof(decode_utf8(&response)?).ok_or_else(|| {
            SqlError::new(SqlState::INVALID_PASSWORD, format!("password authentication failed for user \"{user}\""))
        })?;
        self.output.write_authentication(AuthenticationStep::SaslFinal, &outcome);
        Ok(())
    }

    async fn request_response(&mut self, step: AuthenticationStep, payload: &str) -> SqlResult<bytes::Bytes> {
        self.output.write_authentication(step, payload);
        self.socket.send(self.output.as_bytes()).await?;
        self.output.clear();
        let frame = wait_for_client(self.frontend, RESPONSE_GRACE_PERIOD, self.socket.read_frame()).await?;
        match frame.tag {
            b'p' => Ok(frame.body),
            tag => Err(build_violation(format!("expected a SASL response, got message type {tag}"))),
        }
    }
}

fn find_parameter<'a>(parameters: &'a [(String, String)], name: &str) -> Option<&'a str> {
    parameters.iter().find(|parameter| parameter.0 == name).map(|parameter| parameter.1.as_str())
}

fn apply_parameters(mut values: Values, parameters: &[(String, String)]) -> SqlResult<Values> {
    values.apply_options(find_parameter(parameters, "options").unwrap_or_default())?;
    for (name, value) in parameters {
        match name.as_str() {
            "database" if !value.is_empty() && value != DATABASE_NAME => {
                let error =
                    SqlError::new(SqlState::INVALID_CATALOG_NAME, format!("database \"{value}\" does not exist"));
                return Err(error.with_hint(format!("The only database is \"{DATABASE_NAME}\".")));
            }
            "user" | "database" | "options" => {}
            _ if name.starts_with(EXTENSION_PREFIX) => {}
            _ => values.set_text(name, value)?,
        }
    }
    Ok(values)
}

fn build_refusal(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::INVALID_AUTHORIZATION_SPECIFICATION, message)
}
