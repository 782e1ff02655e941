//! Tests of the parser, the binder and the catalog that need no execution. The results of queries are compared
//! with PostgreSQL's in `crates/tidemark/tests/sql`.

mod catalog;
mod environments;
mod extensions;
mod histories;
mod limits;
mod load_errors;
mod optimizer_growth;
mod plans;
mod postponed_subqueries;
mod privileges;
mod read_sets;
mod replanning;
mod search_paths;
mod stored_guards;
mod stored_views;
mod volatile_views;

use tidemark_catalog::{Catalog, Item};
use tidemark_repr::{SqlError, SqlResult};
use tidemark_sql::{BindContext, BoundStatement, Plan, bind, parse};

const SCHEMA: &str = "
    CREATE CLUSTER first;
    CREATE CLUSTER second (REPLICATION FACTOR 2);
    CREATE TABLE shipments (id bigint PRIMARY KEY, carrier int NOT NULL, weight numeric, sent_at timestamptz);
    CREATE TABLE carriers (id int PRIMARY KEY, name text);
    CREATE TABLE notes (shipment bigint, note text)";

/// A catalog and a session.
struct Session {
    catalog: Catalog,
    context: BindContext,
}

impl Session {
    fn new() -> Self {
        let mut session = Self { catalog: Catalog::default(), context: BindContext::default() };
        session.execute(SCHEMA).unwrap();
        session
    }

    /// Binds every statement of `text` and applies those that change the catalog.
    fn execute(&mut self, text: &str) -> SqlResult<()> {
        for statement in parse(text)? {
            if let Plan::Ddl(ddl) = bind(&self.catalog, &self.context, &statement, &[])?.plan {
                self.catalog.apply_all(&ddl.operations, self.catalog.get_version() + 1000)?;
            }
        }
        Ok(())
    }

    fn bind_statement(&self, text: &str) -> BoundStatement {
        bind(&self.catalog, &self.context, &parse(text).unwrap()[0], &[])
            .unwrap_or_else(|error| panic!("{text}: {error}"))
    }

    fn get_item(&self, name: &str) -> &Item {
        self.catalog.find_item("public", name).unwrap()
    }

    /// Asserts that `text` fails with `state` and a message that contains `fragment`.
    #[track_caller]
    fn assert_error(&mut self, text: &str, state: &str, fragment: &str) -> SqlError {
        let summary = &text[..text.len().min(200)];
        let Err(error) = self.execute(text) else { panic!("{summary} succeeded") };
        assert!(error.state.to_string() == state && error.message.contains(fragment), "{summary}: {error}");
        error
    }
}
