//! `CREATE TEMPORARY`.

use tidemark_catalog::{TEMPORARY_SCHEMA_ALIAS, is_temporary_schema};
use tidemark_repr::{SqlError, SqlResult, SqlState};

use super::Parser;
use crate::ast::Ddl;

impl Parser<'_> {
    /// Parses `[LOCAL | GLOBAL] TEMPORARY`, and returns whether it is present.
    pub(super) fn accept_temporary(&mut self) -> bool {
        if matches!(self.peek_at(1), "temp" | "temporary") {
            self.accept_any(&["local", "global"]);
        }
        self.accept_any(&["temp", "temporary"])
    }

    /// Parses `[ON COMMIT PRESERVE ROWS | DROP]`, and returns whether the table is dropped.
    pub(super) fn parse_on_commit(&mut self) -> SqlResult<bool> {
        if !self.accept_all(&["on", "commit"]) || self.accept_all(&["preserve", "rows"]) {
            return Ok(false);
        }
        if self.is_at(&["delete", "rows"]) {
            return Err(SqlError::unsupported("ON COMMIT DELETE ROWS"));
        }
        self.expect("drop").map(|()| true)
    }
}

impl Ddl {
    /// Wraps the creation of a table in [`Ddl::DropOnCommit`] if `is_dropped`.
    pub(super) fn with_drop_on_commit(self, is_dropped: bool) -> Self {
        if is_dropped { Self::DropOnCommit(Box::new(self)) } else { self }
    }

    /// Moves the relation that this statement creates to the session's schema if `is_temporary`.
    pub(super) fn with_persistence(mut self, is_temporary: bool) -> SqlResult<Self> {
        let build_error = |message| SqlError::new(SqlState::INVALID_TABLE_DEFINITION, message);
        let name = match &mut self {
            Self::DropOnCommit(creation) => {
                let creation = creation.clone().with_persistence(is_temporary)?;
                let creation = Some(creation).filter(Self::creates_temporary_relation);
                let creation = creation.ok_or_else(|| build_error("ON COMMIT can only be used on temporary tables"))?;
                return Ok(creation.with_drop_on_commit(true));
            }
            _ if !is_temporary => return Ok(self),
            Self::CreateTable(table) => &mut table.name,
            Self::CreateTableAs(table) => &mut table.name,
            Self::CreateView(view) if !view.is_materialized => &mut view.name,
            _ => return Err(SqlError::new(SqlState::SYNTAX_ERROR, "TEMPORARY applies only to tables and plain views")),
        };
        if name.schema.as_ref().is_some_and(|schema| schema != TEMPORARY_SCHEMA_ALIAS && !is_temporary_schema(schema)) {
            return Err(build_error("cannot create temporary relation in non-temporary schema"));
        }
        name.schema.get_or_insert_with(|| TEMPORARY_SCHEMA_ALIAS.to_owned());
        Ok(self)
    }

    /// Returns whether the statement creates a relation in [`TEMPORARY_SCHEMA_ALIAS`].
    pub(crate) fn creates_temporary_relation(&self) -> bool {
        let name = match self {
            Self::DropOnCommit(_) => return true,
            Self::CreateTable(table) => &table.name,
            Self::CreateTableAs(table) => &table.name,
            Self::CreateView(view) => &view.name,
            _ => return false,
        };
        name.schema.as_deref() == Some(TEMPORARY_SCHEMA_ALIAS)
    }
}
