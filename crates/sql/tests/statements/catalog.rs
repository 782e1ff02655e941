//! The catalog as a replicated state machine.

use tidemark_catalog::{Catalog, CatalogOp, ItemKind};
use tidemark_repr::{Row, SqlState};
use tidemark_sql::{Plan, build_system_rows, get_system_columns};

use crate::Session;

const VIEWS: &str = "
    CREATE VIEW heavy AS SELECT * FROM shipments WHERE weight > 10 AND carrier NOT IN (SELECT shipment FROM notes);
    CREATE MATERIALIZED VIEW loads AS SELECT carrier, sum(weight), rank() OVER (ORDER BY count(*)) FROM heavy GROUP BY 1;
    CREATE INDEX ON loads (sum);
    ALTER TABLE notes ADD COLUMN is_open bool DEFAULT true;
    CREATE ROLE reader IN ROLE pg_read_all_data";

fn bind_operations(session: &Session, text: &str) -> Vec<CatalogOp> {
    let Plan::Ddl(ddl) = session.bind_statement(text).plan else { panic!("{text} is not DDL") };
    ddl.operations
}

#[test]
fn the_catalog_survives_both_encodings() {
    let mut session = Session::new();
    session.execute(VIEWS).unwrap();
    let catalog = session.catalog;
    assert_eq!(postcard::from_bytes::<Catalog>(&postcard::to_stdvec(&catalog).unwrap()).unwrap(), catalog);
    assert_eq!(rmp_serde::from_slice::<Catalog>(&rmp_serde::to_vec_named(&catalog).unwrap()).unwrap(), catalog);
}

#[test]
fn a_cascade_follows_plain_views_and_removes_indexes() {
    let mut session = Session::new();
    session.execute(VIEWS).unwrap();
    let [loads, shipments, notes] = ["loads", "shipments", "notes"].map(|name| session.get_item(name).id);
    assert_eq!(session.catalog.list_base_tables(loads), [shipments, notes].into());
    assert_eq!(session.catalog.list_indexes(loads).count(), 1);
    let error = session.assert_error("DROP TABLE notes", "2BP01", "table notes");
    assert_eq!(error.detail.as_deref(), Some("view heavy depends on table notes"));
    session.assert_error("DROP CLUSTER first", "2BP01", "cluster first");
    session.execute("DROP TABLE notes CASCADE; CREATE TABLE loads (a int)").unwrap();
    let names: Vec<_> = session.catalog.list_items().map(|item| item.name.item.as_str()).collect();
    assert_eq!(names, ["shipments", "carriers", "loads"]);
    assert_eq!(session.catalog.list_indexes(loads).count(), 0);
    assert!(session.get_item("loads").id > loads);
}

#[test]
fn an_operation_is_validated_again_after_a_concurrent_change() {
    for (text, concurrent, state) in [
        ("CREATE VIEW v AS TABLE notes", "DROP TABLE notes; CREATE TABLE notes (a int)", SqlState::UNDEFINED_TABLE),
        ("CREATE VIEW v AS TABLE notes", "CREATE TABLE v (a int)", SqlState::DUPLICATE_TABLE),
        ("CREATE MATERIALIZED VIEW v IN CLUSTER second AS SELECT 1", "DROP CLUSTER second", SqlState::UNDEFINED_OBJECT),
        ("DROP TABLE carriers, notes", "CREATE VIEW v AS TABLE notes", SqlState::DEPENDENT_OBJECTS_STILL_EXIST),
        ("ALTER TABLE notes ADD a int, ADD b int", "ALTER TABLE notes ADD b text", SqlState::DUPLICATE_COLUMN),
    ] {
        let mut session = Session::new();
        let operations = bind_operations(&session, text);
        session.execute(concurrent).unwrap();
        let before = session.catalog.clone();
        assert_eq!(session.catalog.apply_all(&operations, 1).unwrap_err().state, state, "{text}");
        assert_eq!(session.catalog, before, "{text}");
    }
}

#[test]
fn a_version_requirement_fails_after_any_change() {
    let mut session = Session::new();
    let requirement = CatalogOp::RequireVersion(session.catalog.get_version());
    session.catalog.apply(&requirement, 1).unwrap();
    session.execute("CREATE SCHEMA other").unwrap();
    assert_eq!(session.catalog.apply(&requirement, 1).unwrap_err().state, SqlState::SERIALIZATION_FAILURE);
}

#[test]
fn every_system_relation_has_rows_of_its_own_arity() {
    let mut session = Session::new();
    session.execute(VIEWS).unwrap();
    let mut relation_count = 0;
    for class in build_system_rows(&session.catalog, "pg_catalog.pg_class", "postgres").unwrap() {
        for schema in ["pg_catalog", "information_schema", "tidemark"] {
            let name = format!("{schema}.{}", class.get_datum(1).as_text().unwrap());
            let Some(columns) = get_system_columns(&name) else { continue };
            relation_count += 1;
            for row in build_system_rows(&session.catalog, &name, "postgres").unwrap_or_default() {
                assert_eq!(row.count_columns(), columns.len(), "{name}");
            }
        }
    }
    assert!(relation_count > 40);
}

#[test]
fn the_create_statement_of_an_altered_item_recreates_it() {
    let mut session = Session::new();
    let text =
        "CREATE TABLE \"Scans\" (id int, \"order\" numeric(5,2), at timestamptz DEFAULT now() CHECK (at IS NOT NULL),
            PRIMARY KEY (id, at)) PARTITION BY HASH (id) PARTITIONS 2;
        ALTER TABLE \"Scans\" ADD note varchar(9) NOT NULL DEFAULT 'a' || 'b', SET (RETAIN HISTORY FOR '1500ms');
        CREATE MATERIALIZED VIEW names (label) IN CLUSTER second AS SELECT name FROM carriers;
        ALTER MATERIALIZED VIEW names SET (RETAIN HISTORY FOR '24h')";
    session.execute(text).unwrap();
    for name in ["Scans", "names"] {
        let (mut altered, mut copy) = (session.get_item(name).clone(), Session::new());
        let objects = build_system_rows(&session.catalog, "tidemark.objects", "postgres").unwrap();
        let object = objects.iter().find(|row| row.get_datum(3).as_text().unwrap() == name).unwrap();
        let create_sql = object.get_datum(10).as_text().unwrap();
        copy.execute(create_sql).unwrap();
        if let ItemKind::Table(table) = &mut altered.kind {
            table.padding = Row::default();
            table.column_timestamps.clear();
        }
        assert_eq!(copy.get_item(name).kind, altered.kind);
    }
}

#[test]
fn the_guards_of_a_statement_fail_once_it_would_have_another_effect() {
    let setup = "CREATE ROLE team; CREATE ROLE ada IN ROLE team; CREATE ROLE chief SUPERUSER; CREATE SCHEMA lab;
        GRANT CREATE ON SCHEMA public TO team; GRANT SELECT ON notes TO ada";
    for (user, statement, concurrent_ddl, expected_state) in [
        ("chief", "ALTER ROLE chief SUPERUSER", "ALTER ROLE chief NOSUPERUSER", "42501"),
        ("chief", "DROP SCHEMA lab", "ALTER ROLE chief NOSUPERUSER", "42501"),
        ("chief", "GRANT ALL ON notes TO team", "ALTER ROLE chief NOSUPERUSER", "42501"),
        ("ada", "CREATE TABLE t (id int)", "REVOKE team FROM ada", "42501"),
        ("ada", "CREATE VIEW v AS TABLE notes", "REVOKE SELECT ON notes FROM ada", "42501"),
        ("chief", "CREATE VIEW v AS TABLE notes", "ALTER TABLE notes ADD author text", "40001"),
        ("chief", "CREATE TABLE IF NOT EXISTS notes (id int)", "DROP TABLE notes", "40001"),
        ("chief", "DROP TABLE IF EXISTS notes", "DROP TABLE notes; CREATE TABLE notes (id int)", "40001"),
        ("chief", "DROP VIEW IF EXISTS v", "CREATE VIEW v AS SELECT 1", "40001"),
        ("chief", "DROP CLUSTER IF EXISTS spare", "CREATE CLUSTER spare", "40001"),
        ("chief", "DROP ROLE IF EXISTS intern", "CREATE ROLE intern", "40001"),
        ("chief", "CREATE SCHEMA IF NOT EXISTS lab", "DROP SCHEMA lab", "40001"),
        ("chief", "REVOKE ALL ON ALL TABLES IN SCHEMA lab FROM ada", "CREATE TABLE lab.t (id int)", "40001"),
        ("chief", "DROP TABLE notes CASCADE", "CREATE VIEW v AS TABLE notes", "40001"),
    ] {
        let mut session = Session::new();
        session.execute(setup).unwrap();
        let operator = std::mem::replace(&mut session.context.user, session.catalog.identify_role(user).unwrap());
        let Plan::Ddl(plan) = session.bind_statement(statement).plan else { panic!("{statement} is no DDL") };
        let guards = plan.operations.iter().flat_map(|operation| session.catalog.list_guards(operation));
        let guards = Vec::from_iter(plan.conditions.into_iter().map(CatalogOp::Require).chain(guards));
        session.context.user = operator;
        session.execute("CREATE TABLE unrelated (id int); GRANT ALL ON unrelated TO ada").unwrap();
        session.catalog.apply_all(&guards, 0).unwrap();
        session.execute(concurrent_ddl).unwrap();
        let error = session.catalog.apply_all(&guards, 0).expect_err(statement);
        assert_eq!(error.state.to_string(), expected_state, "{statement}");
    }
}
