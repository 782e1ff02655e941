//! The shapes of plans that performance depends on, and the keys of views.

use tidemark_expr::{JoinKind, RelationExpr};
use tidemark_sql::Plan;
use tidemark_sql::plan::OnConflict;

use crate::Session;

/// Returns the kind and key count of each binary join of `query`, and whether its plan has a `Let`.
fn describe_joins(query: &str) -> (Vec<(JoinKind, usize)>, bool) {
    let Plan::Select(plan) = Session::new().bind_statement(query).plan else { panic!("not a query") };
    let (mut joins, mut has_let) = (Vec::new(), false);
    plan.relation.visit(&mut |operator| match operator {
        RelationExpr::BinaryJoin { kind, keys, .. } => joins.push((*kind, keys.len())),
        RelationExpr::Let { .. } => has_let = true,
        _ => {}
    });
    (joins, has_let)
}

#[test]
fn subqueries_with_correlated_filters_are_single_keyed_joins() {
    for (query, kind) in [
        (
            "SELECT id FROM carriers c WHERE EXISTS (SELECT FROM shipments WHERE carrier = c.id AND weight > 1)",
            JoinKind::Semi,
        ),
        (
            "SELECT id FROM carriers c WHERE NOT EXISTS (SELECT FROM shipments s WHERE carrier = c.id AND s.id > c.id)",
            JoinKind::Anti,
        ),
        ("SELECT id FROM carriers WHERE id IN (SELECT shipment FROM notes)", JoinKind::Semi),
        ("SELECT id FROM carriers WHERE id NOT IN (SELECT carrier FROM shipments)", JoinKind::Anti),
        ("SELECT (SELECT name FROM carriers WHERE id = carrier) FROM shipments", JoinKind::Left),
    ] {
        assert_eq!(describe_joins(query), (vec![(kind, 1)], false), "{query}");
    }
}

#[test]
fn a_correlated_aggregate_needs_one_outer_join() {
    let (joins, _) =
        describe_joins("SELECT (SELECT count(*) + max(id) FROM shipments WHERE carrier = c.id) FROM carriers c");
    assert_eq!(joins, [(JoinKind::Left, 1)]);
}

#[test]
fn not_in_over_a_nullable_column_keeps_its_join_key() {
    let (joins, _) = describe_joins("SELECT id FROM carriers WHERE id NOT IN (SELECT shipment FROM notes)");
    assert_eq!(joins, [(JoinKind::Anti, 1), (JoinKind::Anti, 0)]);
}

#[test]
fn views_get_a_key_only_if_it_is_unique() {
    let cases: &[(&str, &[usize])] = &[
        ("SELECT weight, id FROM shipments WHERE weight > 0", &[1]),
        ("SELECT count(*), sent_at, carrier FROM shipments GROUP BY carrier, sent_at", &[2, 1]),
        ("SELECT name, c.id AS carrier, s.id FROM carriers c JOIN shipments s ON s.carrier = c.id", &[2]),
        ("SELECT s.id, name FROM shipments s LEFT JOIN carriers c ON s.carrier = c.id", &[0]),
        ("SELECT c.id, s.id AS shipment FROM carriers c LEFT JOIN shipments s ON s.carrier = c.id", &[0, 1]),
        (
            "SELECT n, id FROM carriers LEFT JOIN (SELECT carrier, count(*) n FROM shipments GROUP BY 1) z ON carrier = id",
            &[1],
        ),
        ("SELECT id, (SELECT sum(weight) FROM shipments WHERE carrier = c.id) FROM carriers c", &[0]),
        ("SELECT DISTINCT ON (carrier) weight, carrier FROM shipments ORDER BY carrier, sent_at", &[1]),
        ("WITH w AS (SELECT DISTINCT note FROM notes) TABLE w", &[0]),
        ("SELECT shipment, note, row_number() OVER (PARTITION BY shipment) FROM notes", &[0, 2]),
        ("TABLE notes", &[]),
        ("SELECT id % 2 FROM shipments", &[]),
        ("SELECT c.id FROM carriers c JOIN shipments s ON s.carrier = c.id", &[]),
        ("SELECT c.id FROM shipments s LEFT JOIN carriers c ON s.id = c.id", &[]),
        ("SELECT s.id FROM shipments s FULL JOIN carriers c ON s.id = c.id", &[]),
        ("SELECT z.n FROM carriers c, LATERAL (SELECT count(*) n FROM shipments WHERE carrier = c.id) z", &[]),
        ("SELECT id FROM carriers, generate_series(1, 2)", &[]),
        ("SELECT id FROM carriers UNION ALL SELECT id FROM carriers", &[]),
        ("SELECT weight FROM shipments GROUP BY ROLLUP (weight)", &[]),
        ("SELECT weight FROM shipments GROUP BY weight, weight::text", &[]),
    ];
    for (query, expected) in cases {
        let mut session = Session::new();
        session.execute(&format!("CREATE MATERIALIZED VIEW v AS {query}")).unwrap();
        assert_eq!(session.get_item("v").get_key_columns(), *expected, "{query}");
    }
}

#[test]
fn only_an_upsert_of_every_column_is_a_blind_write() {
    let session = Session::new();
    let is_blind = |clause: &str| {
        let text = format!("INSERT INTO carriers VALUES (1, 'a') ON CONFLICT (id) DO UPDATE SET {clause}");
        matches!(session.bind_statement(&text).plan, Plan::Insert(plan) if plan.on_conflict == OnConflict::Replace)
    };
    assert!(is_blind("name = excluded.name") && is_blind("id = excluded.id, name = excluded.name"));
    assert!(!is_blind("id = excluded.id") && !is_blind("name = excluded.name WHERE carriers.name IS NULL"));
}
