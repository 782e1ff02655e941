//! Secrets, connections and sources. Like roles, they belong to no schema and have no history.
//!
//! # Invariant
//!
//! Each secret of a connection, each connection of a source and each table of a source exists. Only its source changes the columns
//! of such a table. A dropped source stays listed until its upstream has released what it kept for it.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_repr::{CollectionId, SqlError, SqlResult, SqlState, Timestamp};

use crate::QualifiedName;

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

impl PostgresConnection {
    /// Returns whether `other` has the same host and port.
    pub fn is_same_server(&self, other: &Self) -> bool {
        (&self.host, self.port) == (&other.host, other.port)
    }
}

/// A connection with the value of its secret.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Credentials {
    /// The connection.
    pub connection: PostgresConnection,
    /// Its password.
    pub password: Option<Secret>,
}

/// What a source follows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Upstream {
    /// A publication of a PostgreSQL database.
    Postgres {
        /// The name of the connection.
        connection: String,
        /// The name of the publication.
        publication: String,
    },
    /// `LOAD GENERATOR COUNTER`.
    Counter,
}

impl Upstream {
    /// Returns the name of the connection, if it needs one.
    pub fn get_connection(&self) -> Option<&str> {
        match self {
            Self::Postgres { connection, .. } => Some(connection),
            Self::Counter => None,
        }
    }
}

/// Read-only tables that follow an upstream.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Source {
    /// The name.
    pub name: String,
    /// What it follows.
    pub upstream: Upstream,
    /// A random number, which names what the upstream keeps for the source.
    pub token: u64,
    /// Whether another deployment may use `token`, as after a restore or in a copy. The slots of such a source are never dropped.
    pub is_restored: bool,
    /// The catalog version of the last change that restarts the source.
    pub version: u64,
    /// The table with its offset.
    pub progress_table: CollectionId,
    /// The other tables.
    pub tables: Vec<SourceTable>,
    /// The connector's description of the upstream. `None` makes it start over.
    pub state: Option<String>,
    /// Why the source has stopped, with the remedy.
    pub error: Option<String>,
}

/// A table that follows one of the upstream.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SourceTable {
    /// The table.
    pub id: CollectionId,
    /// The name in the upstream.
    pub upstream_name: QualifiedName,
    /// The timestamp at which its first snapshot was committed.
    pub loaded_at: Option<Timestamp>,
}

impl Source {
    /// Returns whether some table waits for a snapshot that a statement has asked for.
    pub fn needs_snapshot(&self) -> bool {
        self.state.is_none() || self.tables.iter().any(|table| table.loaded_at.is_none())
    }

    /// Fails with 55000 if the source has stopped.
    pub fn check_not_stopped(&self) -> SqlResult<()> {
        let error = || {
            SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, format!("source \"{}\" has stopped", self.name))
        };
        self.error.as_ref().map_or(Ok(()), |_| Err(error().with_hint("tidemark.sources has the cause and the remedy.")))
    }

    /// Stops a source whose slot belongs to another deployment. `origin` completes the sentence "the source was".
    pub(crate) fn stop_as_copy(&mut self, origin: &str) {
        self.is_restored = true;
        self.error = Some(format!(
            "the source was {origin}. Run ALTER SOURCE ... REFRESH for a new slot and snapshot, or ALTER SOURCE ... RESUME to take \
             over the slot of the original."
        ));
    }

    /// Lists all its tables, the progress table included.
    pub fn list_table_ids(&self) -> impl Iterator<Item = CollectionId> {
        self.tables.iter().map(|table| table.id).chain([self.progress_table])
    }
}

/// The secrets, connections and sources of a catalog, by name.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SourceCatalog {
    pub(crate) secrets: BTreeMap<String, Secret>,
    pub(crate) connections: BTreeMap<String, PostgresConnection>,
    pub(crate) sources: BTreeMap<String, Arc<Source>>,
    /// By the token of the source.
    pub(crate) dropped_sources: BTreeMap<u64, Credentials>,
    /// Where the deployment that owns the slots runs. A copy of its directories shares none of these. Empty until the first connection.
    #[serde(default)]
    pub(crate) locations: Vec<String>,
    /// By the token of a source, the servers that its connection has named before, which may still have its slot.
    #[serde(default)]
    pub(crate) former_upstreams: BTreeMap<u64, Vec<Credentials>>,
}

pub(crate) fn build_undefined_error(kind: &str, name: &str) -> SqlError {
    SqlError::new(SqlState::UNDEFINED_OBJECT, format!("{kind} \"{name}\" does not exist"))
}

impl SourceCatalog {
    /// Lists the names of the secrets.
    pub fn list_secret_names(&self) -> impl Iterator<Item = &str> {
        self.secrets.keys().map(String::as_str)
    }

    /// Lists the connections with their names.
    pub fn list_connections(&self) -> impl Iterator<Item = (&str, &PostgresConnection)> {
        self.connections.iter().map(|(name, connection)| (name.as_str(), connection))
    }

    /// Lists the sources.
    pub fn list_sources(&self) -> impl Iterator<Item = &Arc<Source>> {
        self.sources.values()
    }

    /// Lists the tokens whose replication slots must be dropped, with the way to their upstreams.
    pub fn list_dropped_sources(&self) -> impl Iterator<Item = (u64, &Credentials)> {
        self.dropped_sources.iter().map(|(token, credentials)| (*token, credentials))
    }

    /// Returns the ways to the servers that the connection of the source with `token` has named before.
    pub fn get_former_upstreams(&self, token: u64) -> &[Credentials] {
        self.former_upstreams.get(&token).map_or(&[], Vec::as_slice)
    }

    /// Returns the locations of the last [`SourceOp::RecordLocations`](crate::SourceOp::RecordLocations).
    pub fn get_locations(&self) -> &[String] {
        &self.locations
    }

    /// Returns the source `name`, or the error that it does not exist.
    pub fn require_source(&self, name: &str) -> SqlResult<&Arc<Source>> {
        self.sources.get(name).ok_or_else(|| build_undefined_error("source", name))
    }

    /// Like [`Self::require_source`], but fails with 40001 unless the source has `version`.
    pub fn require_version(&self, name: &str, version: u64) -> SqlResult<&Arc<Source>> {
        let source = Some(self.require_source(name)?).filter(|source| source.version == version);
        source.ok_or_else(|| crate::build_concurrent_ddl_error(format_args!("source \"{name}\" changed")))
    }

    /// Returns the source that writes `table`.
    pub fn find_writer(&self, table: CollectionId) -> Option<&Arc<Source>> {
        self.list_sources().find(|source| source.list_table_ids().any(|id| id == table))
    }

    /// Returns the connection `name` with its secret, or the error that it does not exist.
    pub fn resolve_connection(&self, name: &str) -> SqlResult<Credentials> {
        let connection = self.connections.get(name).ok_or_else(|| build_undefined_error("connection", name))?.clone();
        let resolve_secret =
            |name: &String| self.secrets.get(name).cloned().ok_or_else(|| build_undefined_error("secret", name));
        Ok(Credentials { password: connection.password_secret.as_ref().map(resolve_secret).transpose()?, connection })
    }

    /// Returns the result of a restore of `backup` that adds `id_offset` to all identifiers. It leaves the upstreams alone.
    pub(crate) fn adopt_backup(&self, backup: &Self, id_offset: u32) -> Self {
        let mut copy = Self {
            dropped_sources: self.dropped_sources.clone(),
            locations: self.locations.clone(),
            former_upstreams: self.former_upstreams.clone(),
            ..backup.clone()
        };
        for source in copy.sources.values_mut().map(Arc::make_mut) {
            source.progress_table.0 += id_offset;
            source.tables.iter_mut().for_each(|table| table.id.0 += id_offset);
            source.stop_as_copy("restored from a backup");
        }
        copy
    }
}
