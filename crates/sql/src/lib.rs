//! SQL parser, binder and optimizer.
//!
//! [`parse`] turns text into [`Statement`]s, and [`bind`] turns a statement into a [`Plan`] for one version of the
//! catalog. [`optimizer::optimize`] rewrites a bound plan, for a dataflow or for a query. None of them does any I/O.
//!
//! ```
//! use tidemark_catalog::Catalog;
//! use tidemark_sql::{BindContext, Plan, bind, parse};
//!
//! let (mut catalog, context) = (Catalog::default(), BindContext::default());
//! let statements = parse("CREATE TABLE docks (id int PRIMARY KEY, name text); SELECT name FROM docks WHERE id = $1")?;
//! let Plan::Ddl(ddl) = bind(&catalog, &context, &statements[0], &[])?.plan else { unreachable!() };
//! catalog.apply_all(&ddl.operations, 1)?;
//! let query = bind(&catalog, &context, &statements[1], &[])?;
//! assert_eq!(query.parameter_types, [tidemark_repr::ScalarType::Int4]);
//! # Ok::<(), tidemark_repr::SqlError>(())
//! ```

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod ast;
mod binder;
mod definition;
pub mod limits;
mod logical;
mod object_names;
pub mod optimizer;
mod parser;
pub mod plan;
mod system;

pub use binder::{
    append_view_changes, bind, bind_as_of, collect_read_set, is_widening, is_wider_type, list_upgrade_operations,
};
pub use logical::gate::gate_subqueries;
pub use object_names::resolve_object_name;
pub use parser::parse;
pub use plan::{BindContext, BoundStatement, Plan};
pub use system::{LOOKUP_SUFFIX, build_system_rows, get_system_columns, resolve_key_name};

/// The PostgreSQL release whose dialect and catalog Tidemark follows.
pub const SERVER_VERSION: &str = "15.0";

/// A parsed statement.
#[derive(Clone, Debug)]
pub struct Statement {
    kind: ast::StatementKind,
    text: Box<str>,
    /// The indexes of the parameters that occur more than once.
    repeated_parameters: Box<[usize]>,
}

impl Statement {
    /// Returns whether the statement is, or wraps, a `SUBSCRIBE` with `RESUME AFTER`.
    pub fn has_resume_token(&self) -> bool {
        matches!(self.kind.get_row_source(), ast::StatementKind::Subscribe(subscribe) if subscribe.resume_after.is_some())
    }

    /// Returns the text of the statement.
    pub fn get_text(&self) -> &str {
        &self.text
    }

    /// If the statement is a query with `AS OF`, returns a query with the same clause that names no object.
    pub fn extract_as_of_query(&self) -> Option<Self> {
        let ast::StatementKind::Query { as_of: as_of @ Some(_), .. } = self.kind.get_row_source() else { return None };
        let mut statement = parse("SELECT 1").ok()?.pop()?;
        let ast::StatementKind::Query { query, .. } = statement.kind else { return None };
        statement.kind = ast::StatementKind::Query { query, as_of: as_of.clone() };
        Some(statement)
    }

    /// Returns the command if the statement concerns only the session, so that it can run without a catalog.
    pub fn as_session_command(&self) -> Option<&plan::SessionCommand> {
        match &self.kind {
            ast::StatementKind::Session(command) => Some(command),
            _ => None,
        }
    }
}
