//! Expected failures: each test asserts the symptom of an open bug of `tests/known_issues/issues.toml`, and fails once that is fixed.
//!
//! These bugs need the catalog of an earlier release, which the scripts of that directory cannot write.

use tidemark_catalog::{CatalogOp, is_failing_plan};
use tidemark_sql::{bind, parse};

use crate::Session;
use crate::load_errors::upgrade_catalog;
use crate::repairs::{execute_without_dependents, remove_schema_oids};

/// C210. The view should get the plan of its query.
#[test]
fn an_upgrade_fails_a_changed_view_with_constants_of_two_schemas() {
    for (second_schema, has_failed) in [("east", false), ("west", true)] {
        let mut session = Session::new();
        let setup = format!(
            "CREATE SCHEMA east; CREATE SCHEMA west; CREATE VIEW named AS SELECT id FROM carriers WHERE name = 'a';
            CREATE MATERIALIZED VIEW v AS
            SELECT id, 'east'::regnamespace::oid AS a, '{second_schema}'::regnamespace::oid AS b FROM named"
        );
        session.execute(&setup).unwrap();
        session.change_view("v", remove_schema_oids);
        execute_without_dependents(
            &mut session,
            "CREATE OR REPLACE VIEW named AS SELECT id FROM carriers WHERE name = 'b'",
        );
        session.catalog = upgrade_catalog(session.catalog);
        assert_eq!(is_failing_plan(&session.get_item("v").as_materialized_view().unwrap().plan), has_failed);
    }
}

/// W644. The query should have the plan of its timestamp, or give 72000.
#[test]
fn a_rename_that_was_evicted_before_the_upgrade_changes_an_earlier_read() {
    // Like 86331099, this session stores no summaries of definitions.
    let mut session = Session::new();
    session.execute("CREATE MATERIALIZED VIEW v AS SELECT id AS a, carrier AS b FROM shipments").unwrap();
    let (query, timestamp) = ("SELECT a FROM public.v", session.catalog.get_change_timestamp());
    let expected = format!("{:?}", session.bind_statement(query).plan);
    session.execute("ALTER TABLE v RENAME a TO c; ALTER TABLE v RENAME b TO a; ALTER TABLE v RENAME c TO b").unwrap();
    let present = format!("{:?}", session.bind_statement(query).plan);
    let since = session.catalog.get_change_timestamp();
    session.catalog.apply(&CatalogOp::CompactHistory { since }, since).unwrap();
    session.catalog.apply_all(&session.catalog.plan_summary_upgrade(), since).unwrap();
    let rewound = session.catalog.rewind_to(timestamp);
    let bound = bind(&rewound, &session.context, &parse(query).unwrap()[0], &[]).unwrap();
    rewound.check_recorded(&bound.read_set, timestamp).unwrap();
    assert_eq!(format!("{:?}", bound.plan), present);
    assert_ne!(present, expected);
}
