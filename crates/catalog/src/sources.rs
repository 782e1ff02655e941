//! Secrets, connections and sources. Like roles, they belong to no schema and have no history.
//!
//! # Invariant
//!
//! Each secret of a connection, each connection of a source and each table of a source exists. Only its source changes the columns
//! of such a table. A dropped source stays listed until its upstream has released what it kept for it.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_repr::{CollectionId, SqlError, SqlResult, SqlState, Timestamp};

use crate::{Connection, Credentials, KafkaConnection, QualifiedName, Secret};

/// How the records of a topic change its table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Envelope {
    /// Each record is a further row.
    None,
    /// Each record replaces the row with its key, and one without a value deletes that.
    Upsert,
    /// Each record is a change event of Debezium.
    Debezium,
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
    /// A Kafka topic with JSON records.
    Kafka {
        /// The name of the connection.
        connection: String,
        /// The name of the topic.
        topic: String,
        /// The meaning of its records.
        envelope: Envelope,
    },
    /// `LOAD GENERATOR KEY VALUE`.
    KeyValue,
}

impl Upstream {
    /// Returns the name of the connection, if it needs one.
    pub fn get_connection(&self) -> Option<&str> {
        match self {
            Self::Postgres { connection, .. } | Self::Kafka { connection, .. } => Some(connection),
            Self::Counter | Self::KeyValue => None,
        }
    }

    /// Returns whether it is a topic. Its source then has exactly two tables: the rows, and the undecodable records.
    pub fn is_topic(&self) -> bool {
        matches!(self, Self::Kafka { .. } | Self::KeyValue)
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
    /// Whether `token` came with a backup, and so may still be in use by another deployment.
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

    /// Returns whether the source cannot exist without the table `id`.
    pub(crate) fn requires_table(&self, id: CollectionId) -> bool {
        id == self.progress_table || (self.upstream.is_topic() && self.tables.iter().any(|table| table.id == id))
    }

    /// Returns the table with the undecodable records, if the upstream is a topic.
    pub fn get_error_table(&self) -> Option<CollectionId> {
        self.tables.get(1).filter(|_| self.upstream.is_topic()).map(|table| table.id)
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
    pub(crate) connections: BTreeMap<String, Connection>,
    pub(crate) sources: BTreeMap<String, Arc<Source>>,
    /// By the token of the source.
    pub(crate) dropped_sources: BTreeMap<u64, Credentials>,
}

pub(crate) fn build_undefined_error(kind: &str, name: &str) -> SqlError {
    SqlError::new(SqlState::UNDEFINED_OBJECT, format!("{kind} \"{name}\" does not exist"))
}

pub(crate) fn build_connection_type_error(name: &str) -> SqlError {
    SqlError::new(SqlState::WRONG_OBJECT_TYPE, format!("connection \"{name}\" is to another type of system"))
}

impl SourceCatalog {
    /// Lists the names of the secrets.
    pub fn list_secret_names(&self) -> impl Iterator<Item = &str> {
        self.secrets.keys().map(String::as_str)
    }

    /// Lists the connections with their names.
    pub fn list_connections(&self) -> impl Iterator<Item = (&str, &Connection)> {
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
    pub fn resolve_connection(&self, name: &str) -> SqlResult<Credentials<Connection>> {
        let connection = self.connections.get(name).ok_or_else(|| build_undefined_error("connection", name))?.clone();
        let resolve_secret =
            |name: &str| self.secrets.get(name).cloned().ok_or_else(|| build_undefined_error("secret", name));
        Ok(Credentials { password: connection.get_password_secret().map(resolve_secret).transpose()?, connection })
    }

    /// Like [`Self::resolve_connection`], but fails with 42809 unless the connection is to PostgreSQL.
    pub fn resolve_postgres_connection(&self, name: &str) -> SqlResult<Credentials> {
        match self.resolve_connection(name)? {
            Credentials { connection: Connection::Postgres(connection), password } => {
                Ok(Credentials { connection, password })
            }
            _ => Err(build_connection_type_error(name)),
        }
    }

    /// The same for Kafka.
    pub fn resolve_kafka_connection(&self, name: &str) -> SqlResult<Credentials<KafkaConnection>> {
        match self.resolve_connection(name)? {
            Credentials { connection: Connection::Kafka(connection), password } => {
                Ok(Credentials { connection, password })
            }
            _ => Err(build_connection_type_error(name)),
        }
    }

    /// Returns the result of a restore of `backup` that adds `id_offset` to all identifiers. It leaves the upstreams alone.
    pub(crate) fn adopt_backup(&self, backup: &Self, id_offset: u32) -> Self {
        let mut copy = Self { dropped_sources: self.dropped_sources.clone(), ..backup.clone() };
        for source in copy.sources.values_mut().map(Arc::make_mut) {
            source.progress_table.0 += id_offset;
            for table in &mut source.tables {
                (table.id.0, table.loaded_at) = (table.id.0 + id_offset, table.loaded_at.and(Some(0)));
            }
            source.is_restored = true;
            let remedy = match source.upstream {
                Upstream::Postgres { .. } => {
                    "Run ALTER SOURCE ... REFRESH for a new slot and snapshot, or ALTER SOURCE ... RESUME to take over \
                     the slot of the original."
                }
                _ => "Run ALTER SOURCE ... RESUME to continue from its offset.",
            };
            source.error = Some(format!("the source was restored from a backup. {remedy}"));
        }
        copy
    }
}
