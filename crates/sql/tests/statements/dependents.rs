//! After any DDL, the stored plan of each materialized view is its text, bound now.

use tidemark_catalog::{CatalogOp, ItemKind};
use tidemark_expr::RelationExpr;
use tidemark_repr::{ScalarType, TimeZone};
use tidemark_sql::{Plan, list_upgrade_operations};

use crate::Session;

fn list_operations(session: &Session, statement: &str) -> Vec<CatalogOp> {
    let Plan::Ddl(ddl) = session.bind_statement(statement).plan else { panic!("{statement} is not DDL") };
    ddl.operations
}

fn has_barrier(session: &Session, name: &str) -> bool {
    let mut has_barrier = false;
    let plan = &session.get_item(name).as_materialized_view().unwrap().plan;
    plan.visit(&mut |operator| has_barrier |= matches!(operator, RelationExpr::Barrier { .. }));
    has_barrier
}

/// An upgrade binds every view again, and changes those whose plan, key or column types then differ.
#[test]
fn every_pair_of_changes_keeps_all_views_equal_to_their_queries() {
    let setup = "CREATE ROLE other SUPERUSER; CREATE SCHEMA tenant;
        CREATE TABLE loads (id int, dock int NOT NULL, weight int, rate real, note text);
        CREATE VIEW heavy AS SELECT id, dock, weight FROM loads WHERE rate >= '0.7';
        CREATE MATERIALIZED VIEW totals AS SELECT dock, sum(weight) AS total, array_agg(weight) FROM heavy GROUP BY 1;
        CREATE MATERIALIZED VIEW idle AS SELECT id FROM carriers WHERE id NOT IN (SELECT dock FROM loads);
        CREATE MATERIALIZED VIEW documents AS SELECT to_jsonb(l), l.gate FROM loads l (id, gate);
        CREATE MATERIALIZED VIEW docks AS SELECT DISTINCT dock, 'tenant'::regnamespace::oid FROM totals JOIN heavy USING (dock)";
    let changes = [
        "ALTER TABLE loads ALTER dock DROP NOT NULL",
        "ALTER TABLE loads ALTER dock DROP NOT NULL, ALTER dock SET NOT NULL",
        "ALTER TABLE loads ALTER weight TYPE bigint, ALTER dock TYPE bigint",
        "ALTER TABLE loads ALTER rate TYPE double precision",
        "ALTER TABLE loads ADD gate int",
        "ALTER TABLE loads DROP note",
        "ALTER TABLE loads RENAME id TO number",
        "ALTER TABLE loads ADD PRIMARY KEY (dock)",
        "ALTER SCHEMA tenant RENAME TO customer",
        "ALTER VIEW heavy OWNER TO other",
        "ALTER MATERIALIZED VIEW totals OWNER TO other",
        "ALTER MATERIALIZED VIEW totals RENAME total TO load",
        "CREATE OR REPLACE VIEW heavy AS SELECT 1 AS id, dock, weight, rate FROM loads",
    ];
    let mut initial = Session::new();
    initial.execute(setup).unwrap();
    for (first, second) in changes.iter().flat_map(|first| changes.map(|second| (*first, second))) {
        // A column of the primary key stays `NOT NULL`.
        if first == second || (first.contains("PRIMARY KEY") && second.contains("DROP NOT NULL")) {
            continue;
        }
        let mut session = Session { catalog: initial.catalog.clone(), context: initial.context.clone() };
        for change in [first, second] {
            session.execute(change).unwrap_or_else(|error| panic!("{first}; {second}: {error}"));
            assert_eq!(list_upgrade_operations(&session.catalog, true), [], "{first}; {second}");
        }
    }
}

#[test]
fn a_wider_input_is_refused_unless_each_stored_column_holds_its_result() {
    for (expression, is_accepted) in [
        ("sum(carrier)", true),
        ("coalesce(sum(carrier * 2), 0) - count(*) + length(min(id::text))", true),
        ("CASE WHEN count(*) > 1 THEN abs(sum(carrier)) % 7 ELSE (SELECT max(id) FROM carriers) END", true),
        ("sum(sum(carrier)::int) OVER ()", true),
        ("(sum(carrier) / count(*))::bigint", true),
        ("sum(carrier) / count(*)", false),
        ("1 + sum(carrier) / 2", false),
        ("(ARRAY[sum(carrier)])[1]", true),
        ("ARRAY[sum(carrier) / 2]", false),
    ] {
        for input in ["shipments", "nested"] {
            let mut session = Session::new();
            let setup = format!(
                "CREATE VIEW nested AS TABLE shipments; CREATE MATERIALIZED VIEW v AS SELECT {expression} FROM {input}"
            );
            session.execute(&setup).unwrap();
            let change = "ALTER TABLE shipments ALTER carrier TYPE bigint";
            if is_accepted {
                session.execute(change).unwrap();
                assert_eq!(session.get_item("v").get_columns()[0].scalar_type, ScalarType::Int8, "{expression}");
            } else {
                session.assert_error(change, "0A000", "materialized view public.v");
            }
        }
    }
}

#[test]
fn a_replaced_input_is_refused_if_a_kept_integer_column_would_round() {
    let mut session = Session::new();
    let setup = "CREATE VIEW total AS SELECT sum(carrier) FROM shipments; CREATE MATERIALIZED VIEW v AS TABLE total;
        ALTER TABLE shipments ALTER carrier TYPE bigint";
    session.execute(setup).unwrap();
    session.assert_error(
        "CREATE OR REPLACE VIEW total AS SELECT avg(carrier) AS sum FROM shipments",
        "0A000",
        "cannot hold",
    );
}

#[test]
fn a_view_with_the_sum_of_a_widened_column_is_replaced_in_place() {
    let mut session = Session::new();
    let definition = "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT sum(carrier) FROM shipments";
    session.execute(&format!("{definition}; ALTER TABLE shipments ALTER carrier TYPE bigint")).unwrap();
    assert_eq!(list_operations(&session, definition), []);
    let operations = list_operations(&session, &definition.replace(" FROM", ", count(*) FROM"));
    assert!(matches!(operations[..], [CatalogOp::ReplaceDefinition { .. }]), "{operations:?}");
}

#[test]
fn an_unchanged_definition_hydrates_nothing_after_changes_to_unused_columns() {
    for kind in ["VIEW", "MATERIALIZED VIEW"] {
        for action in ["DROP weight", "RENAME weight TO mass"] {
            let mut session = Session::new();
            let definition = format!("CREATE OR REPLACE {kind} v AS SELECT id FROM shipments");
            session
                .execute(&format!("{definition}; ALTER TABLE shipments {action}; ALTER TABLE shipments ADD dock int"))
                .unwrap();
            let revision = session.get_item("v").revision;
            session.execute(&definition).unwrap();
            assert_eq!(session.get_item("v").revision.changed_at, revision.changed_at, "{definition}; {action}");
            assert_eq!(list_operations(&session, &definition), []);
        }
    }
}

#[test]
fn a_replacement_keeps_the_options_that_it_omits() {
    let mut session = Session::new();
    let setup = "CREATE MATERIALIZED VIEW v IN CLUSTER second WITH (TIME ZONE 'America/Chicago') AS SELECT 1 AS a;
        CREATE VIEW plain WITH (security_barrier) AS SELECT 1 AS a";
    session.execute(setup).unwrap();
    session.context.cluster = Some("first".to_owned());
    session
        .execute(
            "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT 2 AS a; CREATE OR REPLACE VIEW plain AS SELECT 2 AS a",
        )
        .unwrap();
    let view = session.get_item("v").as_materialized_view().unwrap();
    assert_eq!(view.environment.as_ref().unwrap().time_zone, TimeZone::parse("America/Chicago").unwrap());
    assert_eq!(view.cluster, session.catalog.find_cluster("second").unwrap().id);
    let is_barrier =
        |session: &Session| matches!(&session.get_item("plain").kind, ItemKind::View(view) if view.is_security_barrier);
    assert!(is_barrier(&session));
    session.execute("CREATE OR REPLACE VIEW plain WITH (security_barrier = false) AS SELECT 2 AS a").unwrap();
    assert!(!is_barrier(&session));
}

#[test]
fn a_stored_plan_has_the_barriers_of_its_owner() {
    let definition = "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT note FROM visible WHERE note::int > 0";
    for statements in [
        "ALTER VIEW visible OWNER TO author".to_owned(),
        "ALTER MATERIALIZED VIEW v OWNER TO author".to_owned(),
        "ALTER MATERIALIZED VIEW v OWNER TO author; ALTER TABLE notes ADD PRIMARY KEY (shipment)".to_owned(),
        format!("ALTER MATERIALIZED VIEW v OWNER TO author; {definition}"),
        format!("ALTER MATERIALIZED VIEW v OWNER TO author; {definition} AND note <> ''"),
    ] {
        let mut session = Session::new();
        session.execute(&format!("CREATE USER author; CREATE VIEW visible AS TABLE notes; {definition}")).unwrap();
        assert!(!has_barrier(&session, "v"));
        session.execute(&statements).unwrap();
        assert!(has_barrier(&session, "v"), "{statements}");
    }
}

#[test]
fn only_the_literals_that_were_real_get_a_cast_when_their_column_is_widened() {
    for expected in [
        "SELECT id FROM fees WHERE rate IN (0.1::real, 0.5, -0.7::real) AND rate < 0.3 AND note <> '0.1'",
        "SELECT coalesce(rate, 0.1::real), round(id / 3.1, 2) FROM fees WHERE rate = ANY ('{0.1}'::real[]) ORDER BY 1",
        "SELECT rate FROM fees UNION SELECT 0.1::real UNION VALUES (0.7::real), (0.3::real)",
        "SELECT rate FROM fees EXCEPT SELECT 0.1::real FROM carriers WHERE id > 0.3",
        "SELECT rate >= '0.7'::real FROM fees GROUP BY rate >= '0.7'::real ORDER BY rate >= '0.7'::real",
    ] {
        let (mut session, query) = (Session::new(), expected.replace("::real[]", "").replace("::real", ""));
        let setup = format!("CREATE TABLE fees (id int, rate real, note text); CREATE VIEW v AS {query}");
        session.execute(&format!("{setup}; ALTER TABLE fees ALTER rate TYPE float8")).unwrap();
        assert_eq!(session.get_item("v").get_view_parts().unwrap().0, expected);
    }
}
