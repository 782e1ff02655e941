//! Tests of the parser, the binder and the catalog that need no execution. The results of queries are compared
//! with PostgreSQL's in `crates/tidemark/tests/sql`.

mod catalog;
mod dependents;
mod environments;
mod expected_failures;
mod extensions;
mod guards;
mod histories;
mod limits;
mod load_errors;
mod optimizer_growth;
mod plans;
mod postponed_subqueries;
mod printed_names;
mod printed_queries;
mod privileges;
mod read_sets;
mod repairs;
mod replanning;
mod search_paths;
mod stored_guards;
mod stored_views;
mod volatile_views;

use tidemark_catalog::{Catalog, CatalogOp, Item, ItemKind};
use tidemark_repr::{SqlError, SqlResult};
use tidemark_sql::plan::DdlStep;
use tidemark_sql::{BindContext, BoundStatement, Plan, Statement, bind, parse};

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
            let operations = self.collect_operations(&self.catalog, &statement)?;
            self.catalog.apply_all(&operations, self.catalog.get_version() + 1000)?;
        }
        Ok(())
    }

    /// Returns what the commit of `statement` applies, with the guards and the DDL among its steps.
    fn collect_operations(&self, catalog: &Catalog, statement: &Statement) -> SqlResult<Vec<CatalogOp>> {
        let Plan::Ddl(ddl) = bind(catalog, &self.context, statement, &[])?.plan else { return Ok(Vec::new()) };
        let (mut catalog, mut operations) =
            (catalog.clone(), Vec::from_iter(ddl.conditions.into_iter().map(CatalogOp::Require)));
        for operation in ddl.operations {
            operations.extend(catalog.list_guards(&operation));
            // Later steps name the new table, so concurrent DDL must not take its identifier.
            let operation = match operation {
                CatalogOp::SupersedeTable { id, .. } => operation.with_reserved_id(id.0 + 1000),
                _ => operation,
            };
            catalog.apply(&operation, 0)?;
            operations.push(operation);
        }
        for step in &ddl.steps {
            if let DdlStep::Ddl(statement) = step {
                let step_operations = self.collect_operations(&catalog, &statement.0)?;
                catalog.apply_all(&step_operations, 0)?;
                operations.extend(step_operations);
            }
        }
        Ok(operations)
    }

    /// Applies `change` to the stored view `name`, as an earlier release can have left it.
    fn change_view(&mut self, name: &str, change: impl FnOnce(&mut Item)) {
        let mut item = self.get_item(name).clone();
        change(&mut item);
        let operation = match item.kind {
            ItemKind::MaterializedView(view) => CatalogOp::RebindView { id: item.id, view: Box::new(view) },
            ItemKind::View(view) => CatalogOp::RebindPlainView { id: item.id, view: Box::new(view) },
            _ => panic!("{name} is not a view"),
        };
        self.catalog.apply(&operation, 0).unwrap();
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
