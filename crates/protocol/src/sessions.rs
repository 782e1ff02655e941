//! The messages between frontends, which list and interrupt each other's sessions.

use std::net::SocketAddr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_catalog::RoleIdentity;
use tidemark_repr::{SqlResult, Timestamp};

/// An interruption of a session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Signal {
    /// Ends the running statement.
    Cancel = 1,
    /// Ends the session.
    Terminate = 2,
    /// Ends the session once that interrupts no transaction other than a subscription.
    Drain = 4,
}

/// What entitles the sender of a signal.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SignalAuthority {
    /// The key that the target session gave its client.
    SecretKey(i32),
    /// A role, which may signal its own sessions.
    Role(RoleIdentity),
    /// A superuser.
    Superuser,
}

/// The `state` column of `pg_stat_activity`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum SessionState {
    /// It waits for a statement outside a transaction.
    #[default]
    Idle,
    /// It executes a statement.
    Active,
    /// It waits for a statement inside a transaction.
    IdleInTransaction,
    /// It waits for the end of a failed transaction.
    IdleInFailedTransaction,
}

/// What a session is doing. Times are microseconds since the Unix epoch.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Activity {
    /// Whether it executes a statement.
    pub state: SessionState,
    /// The setting of that name.
    pub application_name: String,
    /// The running or the latest statement.
    pub query: Option<Arc<str>>,
    /// When `query` started.
    pub query_start_us: Option<i64>,
    /// When the open transaction started.
    pub transaction_start_us: Option<i64>,
    /// When `state` last changed.
    pub state_change_us: i64,
    /// The timestamp of the transaction's snapshot hold.
    pub held_timestamp: Option<Timestamp>,
}

/// One row of `pg_stat_activity`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SessionDescription {
    /// The name of the session's node.
    pub frontend: String,
    /// The session, among those of all frontends.
    pub process_id: i32,
    /// The authenticated role.
    pub user: RoleIdentity,
    /// The client's end of the connection.
    pub client_address: SocketAddr,
    /// When the session started, in microseconds since the Unix epoch.
    pub start_us: i64,
    /// What it is doing.
    pub activity: Activity,
}

/// A request to another frontend.
#[derive(Clone, Serialize, Deserialize)]
pub enum PeerRequest {
    /// Returns all its sessions.
    ListSessions,
    /// Interrupts one of its sessions.
    Signal {
        /// The session, among those of all frontends.
        process_id: i32,
        /// The interruption.
        signal: Signal,
        /// What entitles the sender.
        authority: SignalAuthority,
    },
}

/// The answer to a [`PeerRequest`].
#[derive(Serialize, Deserialize)]
pub enum PeerResponse {
    /// The sessions.
    Sessions(Vec<SessionDescription>),
    /// Whether the session was signaled.
    Signaled(SqlResult<bool>),
}
