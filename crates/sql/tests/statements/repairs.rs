//! An upgrade repairs the views that the DDL of 86331099 has damaged, or fails them.

use tidemark_catalog::{CatalogOp, Item, is_failing_plan};
use tidemark_sql::Plan;

use crate::Session;
use crate::load_errors::upgrade_catalog;

const VIEW_KINDS: [&str; 2] = ["VIEW", "MATERIALIZED VIEW"];

pub fn remove_schema_oids(view: &mut Item) {
    view.get_view_source_mut().unwrap().1.as_mut().unwrap().schema_oids.clear();
}

fn remove_identifiers(view: &mut Item) {
    view.list_inputs_mut().iter_mut().for_each(|input| input.item = None);
}

/// Returns the stored plan of the materialized view `v`, or the plan of a read of the plain one.
fn format_plan(session: &Session) -> String {
    match session.get_item("v").as_materialized_view() {
        Some(view) => format!("{:?}", view.plan),
        None => format!("{:?}", session.bind_statement("TABLE v").plan),
    }
}

/// Runs `statement` as 86331099 could: the views above its relation get only new revisions.
pub fn execute_without_dependents(session: &mut Session, statement: &str) {
    let mut without_view = Session { catalog: session.catalog.clone(), context: session.context.clone() };
    let id = session.get_item("v").id;
    without_view.catalog.apply(&CatalogOp::DropItems { ids: vec![id], if_exists: false, cascade: true }, 0).unwrap();
    let Plan::Ddl(ddl) = without_view.bind_statement(statement).plan else { panic!("{statement} is not DDL") };
    let view = session.get_item("v").clone();
    let replacement = CatalogOp::ReplaceDefinition {
        id,
        create_sql: view.create_sql,
        dependencies: view.dependencies,
        kind: view.kind.into(),
    };
    session.catalog.apply_all(&[&[replacement], &ddl.operations[..]].concat(), 4000).unwrap();
}

#[test]
fn a_view_of_format_2_keeps_the_renamed_column_of_another_view() {
    for (input_kind, kind) in VIEW_KINDS.into_iter().flat_map(|input_kind| VIEW_KINDS.map(|kind| (input_kind, kind))) {
        for is_renamed_first in [false, true] {
            let mut session = Session::new();
            let setup = format!(
                "CREATE {input_kind} held AS SELECT id FROM shipments WHERE carrier = 1;
                CREATE {kind} v AS SELECT id FROM shipments WHERE id IN (SELECT id FROM held)"
            );
            session.execute(&setup).unwrap();
            let (expected, rename) = (format_plan(&session), format!("ALTER {input_kind} held RENAME id TO shipment"));
            session.change_view("v", remove_identifiers);
            if is_renamed_first {
                session.execute(&rename).unwrap();
                assert_ne!(format_plan(&session), expected);
            }
            session.catalog = upgrade_catalog(session.catalog);
            if !is_renamed_first {
                session.execute(&rename).unwrap();
            }
            assert_eq!(format_plan(&session), expected, "{setup}");
        }
    }
}

#[test]
fn a_view_that_has_lost_the_identifier_of_a_renamed_table_finds_it_among_its_dependencies() {
    let mut session = Session::new();
    session.execute("CREATE MATERIALIZED VIEW v AS SELECT id FROM carriers").unwrap();
    let expected = session.get_item("v").kind.clone();
    session.execute("ALTER TABLE carriers RENAME TO former; ALTER TABLE shipments RENAME TO carriers").unwrap();
    session.change_view("v", remove_identifiers);
    assert_eq!(upgrade_catalog(session.catalog).find_item("public", "v").unwrap().kind, expected);
}

#[test]
fn a_view_gets_the_identifier_of_its_renamed_schema_and_the_present_query_of_its_input() {
    for kind in VIEW_KINDS {
        let setup = format!(
            "CREATE SCHEMA tenant; CREATE VIEW named AS SELECT id FROM carriers WHERE name = 'a';
            CREATE {kind} v AS SELECT id, 'tenant'::regnamespace::oid FROM named; ALTER SCHEMA tenant RENAME TO customer"
        );
        let replacement = "CREATE OR REPLACE VIEW named AS SELECT id FROM carriers WHERE name = 'b'";
        let [mut session, mut expected] = [Session::new(), Session::new()];
        expected.execute(&format!("{setup}; {replacement}")).unwrap();
        session.execute(&setup).unwrap();
        session.change_view("v", remove_schema_oids);
        execute_without_dependents(&mut session, replacement);
        session.catalog = upgrade_catalog(session.catalog);
        assert_eq!(format_plan(&session), format_plan(&expected));
    }
}

#[test]
fn a_view_that_has_missed_a_change_of_its_table_follows_it() {
    for (query, action) in [
        ("SELECT carrier, array_agg(carrier), sum(carrier) FROM shipments GROUP BY 1", "ALTER carrier TYPE bigint"),
        (
            "SELECT mode() WITHIN GROUP (ORDER BY total), array_agg(total) AS totals, (ARRAY[max(total), 1])[1] AS first
             FROM (SELECT sum(carrier) AS total FROM shipments GROUP BY id) AS totals",
            "ALTER carrier TYPE bigint",
        ),
        ("SELECT id FROM shipments WHERE id NOT IN (SELECT carrier FROM shipments)", "ALTER carrier DROP NOT NULL"),
        ("SELECT to_jsonb(shipments) FROM shipments", "ADD dock int"),
    ] {
        let (setup, change) =
            (format!("CREATE MATERIALIZED VIEW v AS {query}"), format!("ALTER TABLE shipments {action}"));
        let [mut session, mut expected] = [Session::new(), Session::new()];
        expected.execute(&format!("{setup}; {change}")).unwrap();
        session.execute(&setup).unwrap();
        execute_without_dependents(&mut session, &change);
        session.catalog = upgrade_catalog(session.catalog);
        assert_eq!(session.get_item("v").kind, expected.get_item("v").kind, "{change}");
    }
}

#[test]
fn a_view_that_rounds_its_result_or_reads_a_dropped_column_fails() {
    for (query, action, cause) in [
        (
            "SELECT sum(carrier) / count(*) AS mean FROM shipments",
            "ALTER carrier TYPE bigint",
            "cannot hold its result",
        ),
        ("SELECT weight FROM shipments", "DROP weight", "uses a column that was dropped"),
    ] {
        let mut session = Session::new();
        session.execute(&format!("CREATE MATERIALIZED VIEW v AS {query}")).unwrap();
        execute_without_dependents(&mut session, &format!("ALTER TABLE shipments {action}"));
        session.catalog = upgrade_catalog(session.catalog);
        assert!(is_failing_plan(&session.get_item("v").as_materialized_view().unwrap().plan), "{action}");
        assert!(format_plan(&session).contains(cause), "{}", format_plan(&session));
    }
}

#[test]
fn a_whole_row_check_gets_the_present_name_of_its_table() {
    let mut session = Session::new();
    session.execute("CREATE TABLE events (id int, CHECK (to_jsonb(events) ? 'id'))").unwrap();
    let Item { id, name, .. } = session.get_item("events").clone();
    let name = tidemark_catalog::QualifiedName { item: "logs".to_owned(), ..name };
    session.catalog.apply(&CatalogOp::RenameItem { id, name }, 4000).unwrap();
    session.assert_error("INSERT INTO logs VALUES (1)", "42703", "events");
    session.catalog = upgrade_catalog(session.catalog);
    session.execute("INSERT INTO logs VALUES (1)").unwrap();
}
