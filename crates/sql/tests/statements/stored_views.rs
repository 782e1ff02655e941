//! A view that an earlier release stored stays valid, even if this build refuses to create it.

use tidemark_catalog::{CatalogOp, ItemKind};
use tidemark_expr::RelationExpr;
use tidemark_sql::Plan;

use crate::Session;
use crate::load_errors::replace_text;

/// Returns the plan of a read of a view that has the columns and the inputs of `valid_query`, and the text `stored_query`.
fn bind_stored_view(valid_query: &str, stored_query: &str) -> RelationExpr {
    let mut session = Session::new();
    let Plan::Ddl(mut ddl) = session.bind_statement(&format!("CREATE VIEW v AS {valid_query}")).plan else {
        panic!("CREATE VIEW has no DDL plan")
    };
    let [CatalogOp::CreateItem { kind, .. }] = &mut ddl.operations[..] else { panic!("expected one CreateItem") };
    let ItemKind::View(view) = &mut **kind else { panic!("v is not a view") };
    view.query_sql = stored_query.to_owned();
    session.catalog.apply_all(&ddl.operations, session.catalog.get_version() + 1000).unwrap();
    let Plan::Select(select) = session.bind_statement("TABLE v").plan else { panic!("TABLE has no SELECT plan") };
    select.relation
}

/// Asserts that `template` with `legacy_key` for `{}` gives `state` in a new view, and in a stored one means the same as
/// with `equivalent_key`.
fn assert_legacy_key(template: &str, legacy_key: &str, equivalent_key: &str, state: &str) {
    let [legacy, equivalent] = [legacy_key, equivalent_key].map(|key| template.replace("{}", key));
    Session::new().assert_error(&format!("CREATE VIEW v AS {legacy}"), state, "");
    assert_eq!(bind_stored_view(&equivalent, &legacy), bind_stored_view(&equivalent, &equivalent), "{legacy}");
}

#[test]
fn a_stored_view_reads_the_fields_of_a_row_key() {
    for (template, fields, state) in [
        ("SELECT note, count(*) FROM notes GROUP BY {}", "(note, shipment)", "42803"),
        ("SELECT note, count(*) FROM notes GROUP BY ROLLUP ({})", "(note, shipment)", "42803"),
        ("SELECT GROUPING(note) FROM notes GROUP BY CUBE ({}, shipment)", "(note, shipment)", "42803"),
        ("SELECT count(*) FROM notes GROUP BY GROUPING SETS ({}, ()) HAVING note > ''", "(note, shipment)", "42803"),
        ("SELECT note, shipment FROM notes GROUP BY {}", "(1, 2)", "42803"),
        ("SELECT lower(note) AS label FROM notes GROUP BY {}", "(label, shipment)", "42703"),
        (
            "SELECT id FROM carriers WHERE name IN (SELECT note FROM notes GROUP BY CUBE ({}))",
            "(note, shipment)",
            "42803",
        ),
    ] {
        assert_legacy_key(template, &format!("ROW{fields}"), fields, state);
    }
}

#[test]
fn a_stored_view_sorts_by_a_collated_output_column() {
    for (template, name, state) in [
        ("SELECT note AS label FROM notes ORDER BY {} LIMIT 1", "label", "42703"),
        ("SELECT DISTINCT lower(note) AS note FROM notes ORDER BY {} LIMIT 1", "note", "42P10"),
        ("SELECT max(note) AS note FROM notes GROUP BY shipment ORDER BY {} LIMIT 1", "note", "42803"),
        ("SELECT shipment::text AS shipment FROM notes ORDER BY {} LIMIT 1", "shipment", "42804"),
        ("SELECT a.note FROM notes a, notes b ORDER BY {} LIMIT 1", "note", "42702"),
        ("SELECT DISTINCT ON ({}) lower(note) AS note FROM notes ORDER BY note", "note", "42P10"),
        ("SELECT DISTINCT ON (note) lower(note) AS note FROM notes ORDER BY {}", "note", "42P10"),
    ] {
        assert_legacy_key(template, &format!("{name} COLLATE \"C\""), name, state);
    }
}

#[test]
fn a_stored_view_that_is_valid_has_no_legacy_keys() {
    for (template, key, legacy_meaning) in [
        ("SELECT lower(note) AS note FROM notes ORDER BY {} LIMIT 1", "note COLLATE \"C\"", "note"),
        ("SELECT ROW(note, shipment)::text FROM notes GROUP BY ROLLUP ({})", "ROW(note, shipment)", "(note, shipment)"),
    ] {
        let [query, other] = [key, legacy_meaning].map(|key| template.replace("{}", key));
        assert_ne!(bind_stored_view(&query, &query), bind_stored_view(&query, &other), "{query}");
    }
}

#[test]
fn a_stored_view_reads_a_correlated_volatile_with_query_twice() {
    let subquery = "(SELECT x FROM (VALUES (random()), (2)) v (x) WHERE x < c.id)";
    let stored = format!("SELECT (WITH w AS {subquery} SELECT count(*) FROM w a, w b) AS total FROM carriers c");
    let equivalent = format!("SELECT (SELECT count(*) FROM {subquery} a, {subquery} b) AS total FROM carriers c");
    Session::new().assert_error(&format!("CREATE VIEW v AS {stored}"), "0A000", "volatile");
    assert_eq!(bind_stored_view(&equivalent, &stored), bind_stored_view(&equivalent, &equivalent));
}

#[test]
fn a_stored_materialized_view_keeps_its_legacy_keys() {
    let mut session = Session::new();
    session.execute("CREATE MATERIALIZED VIEW v AS SELECT note FROM notes GROUP BY ALL(note, shipment)").unwrap();
    assert_eq!(tidemark_sql::list_upgrade_operations(&replace_text(&session.catalog, "BY ALL", "BY ROW"), true), []);
}
