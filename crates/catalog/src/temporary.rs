//! The schemas that hold the temporary relations of one session each.
//!
//! # Invariant
//!
//! No other relation depends on a temporary one, and none is materialized or retained. So dropping such a schema always
//! succeeds, and affects only its session. The name identifies that session's frontend process, which lets any frontend
//! decide from the metadata alone whether the session has ended.

use tidemark_repr::{NodeId, SqlError, SqlResult};

use crate::{Catalog, CatalogOp, Item};

/// The name by which a session refers to its own temporary schema.
pub const TEMPORARY_SCHEMA_ALIAS: &str = "pg_temp";

/// The parts of the name of a temporary schema.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TemporarySchema {
    /// The frontend of the session.
    pub node: NodeId,
    /// The incarnation of that frontend.
    pub incarnation: u64,
    /// A random number that identifies the session.
    pub nonce: u64,
}

impl std::fmt::Display for TemporarySchema {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "pg_temp_{}_{}_{:016x}", self.node.0, self.incarnation, self.nonce)
    }
}

impl TemporarySchema {
    /// Returns the parts of the schema `name`, if it is temporary.
    pub fn parse_name(name: &str) -> Option<Self> {
        let mut parts = name.strip_prefix("pg_temp_")?.split('_');
        let (node, incarnation) = (NodeId(parts.next()?.parse().ok()?), parts.next()?.parse().ok()?);
        let schema = Self { node, incarnation, nonce: u64::from_str_radix(parts.next()?, 16).ok()? };
        (schema.to_string() == name).then_some(schema)
    }

    /// Returns the operation that drops the schema with its relations.
    pub fn build_drop_operation(self) -> CatalogOp {
        CatalogOp::DropSchema { name: self.to_string(), cascade: true }
    }
}

/// Returns whether the schema `name` belongs to a session.
pub fn is_temporary_schema(name: &str) -> bool {
    TemporarySchema::parse_name(name).is_some()
}

impl Catalog {
    /// Lists the temporary schemas of all sessions.
    pub fn list_temporary_schemas(&self) -> impl Iterator<Item = TemporarySchema> {
        let names = self.schemas.range(TEMPORARY_SCHEMA_ALIAS.to_owned()..).map(|(name, _)| name);
        names
            .take_while(|name| name.starts_with(TEMPORARY_SCHEMA_ALIAS))
            .filter_map(|name| TemporarySchema::parse_name(name))
    }

    /// Returns a copy in which all temporary schemas were dropped at `timestamp`.
    pub fn without_temporary_schemas(&self, timestamp: tidemark_repr::Timestamp) -> SqlResult<Self> {
        let operations = Vec::from_iter(self.list_temporary_schemas().map(TemporarySchema::build_drop_operation));
        let mut catalog = self.clone();
        catalog.apply_all(&operations, timestamp).map(|()| catalog)
    }

    /// Fails if the definition `item` would break the invariant of temporary schemas.
    pub(crate) fn check_persistence(&self, item: &Item) -> SqlResult<()> {
        let mut inputs = item.dependencies.iter().filter_map(|id| self.get_item(*id));
        let construct = match is_temporary_schema(&item.name.schema) {
            true if item.as_materialized_view().is_some() => "a temporary materialized view".to_owned(),
            true if item.get_retain_history_ms() > 0 => "RETAIN HISTORY for a temporary table".to_owned(),
            false if let Some(input) = inputs.find(|input| is_temporary_schema(&input.name.schema)) => {
                format!("the temporary relation \"{}\" in a permanent {}", input.name.item, item.kind.get_type())
            }
            _ => return Ok(()),
        };
        Err(SqlError::unsupported(construct))
    }
}
