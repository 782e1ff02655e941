//! SQL parser, catalog and binder.

pub mod catalog;
pub mod plan;

pub use catalog::{Catalog, CatalogOp, Item, ItemKind};
pub use plan::{BindContext, BoundStatement, Plan};
use tidemark_repr::{Row, ScalarType, SqlResult};

/// A parsed statement.
#[derive(Clone, Debug)]
pub struct Statement {}

impl Statement {
    /// Returns the text of the statement.
    pub fn get_text(&self) -> &str {
        todo!()
    }

    /// Returns the command if the statement concerns only the session, so that it can run without a catalog.
    pub fn as_session_command(&self) -> Option<&plan::SessionCommand> {
        todo!()
    }
}

/// Parses statements that are separated by semicolons. Empty statements are skipped.
pub fn parse(_text: &str) -> SqlResult<Vec<Statement>> {
    todo!()
}

/// Resolves the names and types of `statement` and checks the privileges of the context's user.
pub fn bind(
    _catalog: &Catalog,
    _context: &BindContext,
    _statement: &Statement,
    _parameter_hints: &[Option<ScalarType>],
) -> SqlResult<BoundStatement> {
    todo!()
}

/// Returns the rows of the system relation `name`, or `None` if the frontend supplies them.
pub fn build_system_rows(_catalog: &Catalog, _name: &str) -> Option<Vec<Row>> {
    todo!()
}
