//! DDL of secrets, connections and sources.

use tidemark_catalog::{SourceOp, Upstream};

use super::ObjectName;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SourceObject {
    Secret,
    Connection,
    Source,
}

/// Upstream tables, each with its alias.
pub(crate) type TableList = Vec<(ObjectName, Option<ObjectName>)>;

#[derive(Clone, Debug)]
pub(crate) struct SourceDdl {
    pub tag: &'static str,
    pub object: SourceObject,
    pub name: String,
    /// `Some(true)` for `IF NOT EXISTS`, and `Some(false)` for `IF EXISTS`.
    pub skip_if_exists: Option<bool>,
    pub action: SourceAction,
}

#[derive(Clone, Debug)]
pub(crate) enum SourceAction {
    /// It names no relation.
    Apply(SourceOp),
    Create {
        upstream: Upstream,
        tables: Option<TableList>,
    },
    AddTables(TableList),
}

impl From<SourceOp> for SourceAction {
    fn from(operation: SourceOp) -> Self {
        Self::Apply(operation)
    }
}
