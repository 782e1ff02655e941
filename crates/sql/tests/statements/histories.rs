//! The catalog at earlier timestamps, before and after its versions are evicted.

use proptest::prelude::*;
use tidemark_catalog::{Catalog, CatalogOp, MAX_HISTORY_BYTES};
use tidemark_repr::{SqlResult, Timestamp};
use tidemark_sql::{BindContext, bind, build_system_rows, parse};

use super::Session;

/// `@` stands for a schema, and `#` for a number that no other statement has.
const STATEMENTS: [&str; 18] = [
    "CREATE SCHEMA @",
    "DROP SCHEMA @ CASCADE",
    "CREATE TABLE @.loads (id int); GRANT SELECT ON @.loads TO PUBLIC",
    "CREATE OR REPLACE VIEW @.loads AS SELECT *, # AS id FROM notes; GRANT SELECT ON @.loads TO PUBLIC",
    "CREATE MATERIALIZED VIEW @.totals AS SELECT count(*) FROM @.loads",
    "CREATE INDEX ON @.loads (id)",
    "DROP TABLE @.loads CASCADE",
    "DROP VIEW @.loads CASCADE",
    "ALTER TABLE @.loads ADD column_# int DEFAULT #",
    "ALTER MATERIALIZED VIEW @.totals SET (RETAIN HISTORY FOR '#s')",
    "GRANT USAGE ON SCHEMA @ TO clerk",
    "REVOKE USAGE ON SCHEMA @ FROM clerk",
    "CREATE ROLE @_team; GRANT USAGE ON SCHEMA @ TO @_team; GRANT ALL ON notes TO @_team",
    "GRANT @_team TO clerk",
    "REVOKE @_team FROM clerk",
    "DROP ROLE @_team",
    "CREATE CLUSTER @",
    "DROP CLUSTER @",
];

/// Returns the rows of the system relations that together show every object.
fn format_objects(catalog: &Catalog) -> String {
    let relations = ["pg_class", "pg_attribute", "pg_namespace", "pg_roles", "pg_auth_members", "pg_index"];
    let names = relations.map(|name| format!("pg_catalog.{name}"));
    let names = names.iter().map(String::as_str).chain(["tidemark.objects", "tidemark.clusters"]);
    let rows = Vec::from_iter(names.map(|name| build_system_rows(catalog, name, "postgres").unwrap()));
    format!("{rows:?}")
}

/// Returns the plan of `query` for the role `clerk`. It must be known to hold at `checked_timestamp`.
fn format_plan(catalog: &Catalog, query: &str, checked_timestamp: Option<Timestamp>) -> SqlResult<String> {
    let search_path = ["front", "back"].map(String::from).to_vec();
    let context = BindContext { user: catalog.identify_role("clerk").unwrap(), search_path, ..BindContext::default() };
    let bound = bind(catalog, &context, &parse(query)?[0], &[])?;
    checked_timestamp.map_or(Ok(()), |timestamp| catalog.check_recorded(&bound.read_set, timestamp))?;
    Ok(format!("{:?}", bound.plan))
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 24, failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn a_rewound_catalog_is_that_of_its_time_or_refuses_the_query(
        steps in prop::collection::vec((0..STATEMENTS.len(), prop::sample::select(&["front", "back"][..])), 60),
        evicted_count in 0..60_usize,
    ) {
        let mut session = Session::new();
        session.execute("CREATE ROLE clerk; CREATE SCHEMA front; CREATE SCHEMA back; GRANT USAGE ON SCHEMA back TO clerk").unwrap();
        let mut catalogs = Vec::new();
        for (number, (index, schema)) in steps.into_iter().enumerate() {
            session.execute(&STATEMENTS[index].replace('@', schema).replace('#', &(number + 1).to_string())).ok();
            catalogs.push(session.catalog.clone());
        }
        let (current, mut compacted) = (&session.catalog, session.catalog.clone());
        let since = catalogs[evicted_count].get_change_timestamp();
        compacted.apply(&CatalogOp::CompactHistory { since }, 0).unwrap();
        catalogs.dedup_by_key(|catalog| catalog.get_change_timestamp());
        for expected in catalogs {
            let timestamp = expected.get_change_timestamp();
            prop_assert_eq!(format_objects(&current.rewind_to(timestamp)), format_objects(&expected));
            let (expected, rewound) = (expected.with_privileges_of(current), compacted.rewind_to(timestamp));
            for query in ["TABLE loads", "TABLE back.loads", "SELECT current_schemas(false)", "SELECT 'back'::regnamespace::oid"] {
                let plan = format_plan(&rewound, query, Some(timestamp)).ok();
                if plan.is_some() || timestamp >= since {
                    prop_assert_eq!(plan, format_plan(&expected, query, None).ok(), "{} at {}", query, timestamp);
                }
            }
        }
    }
}

#[test]
fn the_limit_of_the_history_leaves_live_relations_readable() {
    let mut session = Session::new();
    session.execute("CREATE ROLE clerk SUPERUSER; CREATE SCHEMA back; CREATE TABLE back.loads (id int)").unwrap();
    let (timestamp, expected) =
        (session.catalog.get_change_timestamp(), format_plan(&session.catalog, "TABLE loads", None));
    session.execute("ALTER TABLE back.loads ADD weight int").unwrap();
    let padding = "x".repeat(2000);
    for index in 0..7000 {
        session.execute(&format!("CREATE VIEW back.v{index} AS SELECT '{padding}'; DROP VIEW back.v{index}")).unwrap();
        assert!(session.catalog.count_history_bytes() <= MAX_HISTORY_BYTES);
    }
    assert!(tidemark_catalog::count_message_bytes(&session.catalog) as u64 <= MAX_HISTORY_BYTES);
    let rewound = session.catalog.rewind_to(timestamp);
    assert_eq!(format_plan(&rewound, "TABLE loads", Some(timestamp)), expected);
    assert_eq!(format_plan(&rewound, "TABLE pg_class", Some(timestamp)).unwrap_err().state.to_string(), "72000");
}

#[test]
fn the_history_keeps_no_former_password() {
    let mut session = Session::new();
    session.execute("CREATE ROLE clerk PASSWORD 'obsolete'; ALTER ROLE clerk PASSWORD 'present'").unwrap();
    let contents = format!("{:?}", session.catalog);
    assert!(contents.contains("present") && !contents.contains("obsolete"));
}

#[test]
fn a_later_grant_to_a_view_owner_does_not_cover_a_replaced_input() {
    for is_revoked in [false, true] {
        let mut session = Session::new();
        let mut execute_as = |user: &str, text: &str| {
            session.context.user = session.catalog.identify_role(user).unwrap();
            session.execute(text).unwrap();
            session.catalog.get_change_timestamp()
        };
        let schema = "CREATE ROLE clerk; CREATE SCHEMA back; GRANT ALL ON SCHEMA back TO clerk;
            CREATE TABLE back.rates (price int); CREATE VIEW back.quotes AS TABLE back.rates";
        let grant = "GRANT SELECT ON back.quotes TO clerk";
        execute_as("postgres", &format!("{schema}; {grant}"));
        let mut timestamp = execute_as("clerk", "CREATE VIEW back.report AS TABLE back.quotes");
        if is_revoked {
            timestamp = execute_as("postgres", "REVOKE SELECT ON back.quotes FROM clerk");
        }
        execute_as("clerk", "CREATE OR REPLACE VIEW back.report AS SELECT 0 AS price");
        execute_as("postgres", &format!("CREATE OR REPLACE VIEW back.quotes AS SELECT 0 AS price; {grant}"));
        for query in ["TABLE quotes", "TABLE report"] {
            let result = format_plan(&session.catalog.rewind_to(timestamp), query, Some(timestamp));
            let state = result.err().map(|error| error.state.to_string());
            assert_eq!(state.as_deref(), is_revoked.then_some("42501"), "{query}");
        }
    }
}

#[test]
fn the_former_input_of_an_old_nested_view_is_a_new_input() {
    let mut session = Session::new();
    session.execute("CREATE VIEW staging AS SELECT id FROM carriers; CREATE VIEW report AS SELECT 0 AS id").unwrap();
    let after = session.catalog.get_change_timestamp();
    session.execute("ALTER VIEW staging OWNER TO postgres; COMMENT ON VIEW staging IS 'unchanged'").unwrap();
    assert_eq!(session.catalog.list_new_inputs(after).count(), 0);
    session.execute("CREATE OR REPLACE VIEW report AS TABLE staging").unwrap();
    session.execute("CREATE OR REPLACE VIEW staging AS SELECT carrier AS id FROM shipments").unwrap();
    let inputs = Vec::from_iter(session.catalog.list_new_inputs(after).map(|(id, _)| id));
    for name in ["carriers", "shipments"] {
        assert!(inputs.contains(&session.get_item(name).id), "{name} has no hold");
    }
}

#[test]
fn a_replaced_definition_needs_the_privileges_of_an_evicted_time() {
    const GRANT: &str = "GRANT SELECT ON back.report TO clerk";
    // The statements before and after the read's timestamp, and whether `clerk` had access at that timestamp.
    let cases = [
        (GRANT, "GRANT SELECT ON back.report TO team, PUBLIC; GRANT INSERT ON back.report TO clerk", true),
        (GRANT, "ALTER ROLE clerk PASSWORD 'rotated'", true),
        ("GRANT SELECT ON back.report TO PUBLIC", "ALTER ROLE clerk PASSWORD 'rotated'", true),
        ("GRANT SELECT ON back.report TO team; GRANT team TO clerk", GRANT, true),
        ("SELECT 1", GRANT, false),
        (&format!("{GRANT}; REVOKE SELECT ON back.report FROM clerk"), GRANT, false),
        ("GRANT SELECT ON back.report TO team", "GRANT team TO clerk", false),
        ("GRANT SELECT ON back.report TO PUBLIC; DROP ROLE clerk", "CREATE ROLE clerk", false),
        (&format!("{GRANT}; REVOKE USAGE ON SCHEMA back FROM PUBLIC"), "GRANT USAGE ON SCHEMA back TO clerk", false),
        (
            &format!("{GRANT}; ALTER VIEW back.report OWNER TO author; REVOKE SELECT ON back.staging FROM author"),
            "GRANT SELECT ON back.staging TO author",
            false,
        ),
    ];
    for (index, (before, after, had_access)) in cases.into_iter().enumerate() {
        let mut session = Session::new();
        let schema = "CREATE ROLE clerk; CREATE ROLE team; CREATE ROLE author; CREATE SCHEMA back;
            GRANT ALL ON SCHEMA back TO author; GRANT USAGE ON SCHEMA back TO PUBLIC;
            CREATE VIEW back.staging AS SELECT 'secret' AS note; CREATE VIEW back.report AS TABLE back.staging;
            GRANT SELECT ON back.staging TO author";
        session.execute(&format!("{schema}; {before}")).unwrap();
        let timestamp = session.catalog.get_change_timestamp();
        session.execute(after).unwrap();
        session.execute(GRANT).unwrap();
        let since = session.catalog.get_change_timestamp();
        session.catalog.apply(&CatalogOp::CompactHistory { since }, 0).unwrap();
        let read = |catalog: &Catalog| format_plan(&catalog.rewind_to(timestamp), "TABLE back.report", Some(timestamp));
        assert!(read(&session.catalog).is_ok(), "case {index}: a grant covers the history of an unchanged view");
        session.execute("CREATE OR REPLACE VIEW back.staging AS SELECT 'masked' AS note").unwrap();
        let state = read(&session.catalog).err().map(|error| error.state.to_string());
        assert_eq!(state.as_deref(), (!had_access).then_some("72000"), "case {index}");
    }
}

#[test]
fn a_rename_by_dbt_does_not_discard_retained_history() {
    let mut session = Session::new();
    let views = "CREATE VIEW staging AS SELECT id FROM carriers; CREATE VIEW leaf AS TABLE staging;
        CREATE MATERIALIZED VIEW mart WITH (RETAIN HISTORY FOR '1h') AS TABLE staging";
    session.execute(views).unwrap();
    for name in ["carriers", "staging", "mart"] {
        let error = session.execute(&format!("ALTER TABLE {name} RENAME TO {name}__dbt_backup")).unwrap_err();
        assert_eq!(error.state.to_string(), "55000", "{name}");
    }
    session.execute("ALTER TABLE leaf RENAME TO leaf__dbt_backup; ALTER TABLE staging RENAME TO former").unwrap();
    session.execute("ALTER MATERIALIZED VIEW mart RESET (RETAIN HISTORY)").unwrap();
    session.execute("ALTER TABLE former RENAME TO former__dbt_backup").unwrap();
}

#[test]
fn a_renamed_relation_stays_readable_unless_another_one_had_its_name() {
    for has_namesake in [false, true] {
        let mut session = Session::new();
        let namesake = if has_namesake { "loads" } else { "other" };
        let tables = format!("CREATE TABLE back.staged (id int); CREATE TABLE back.{namesake} (id int)");
        session.execute(&format!("CREATE ROLE clerk SUPERUSER; CREATE SCHEMA back; {tables}")).unwrap();
        let timestamp = session.catalog.get_change_timestamp();
        session.execute(&format!("DROP TABLE back.{namesake}; ALTER TABLE back.staged RENAME TO loads")).unwrap();
        session.execute("ALTER TABLE back.loads ADD weight int, SET (RETAIN HISTORY FOR '1h')").unwrap();
        let since = session.catalog.get_change_timestamp();
        session.catalog.apply(&CatalogOp::CompactHistory { since }, 0).unwrap();
        let result = format_plan(&session.catalog.rewind_to(timestamp), "TABLE loads", Some(timestamp));
        assert_eq!(result.err().map(|error| error.state.to_string()).as_deref(), has_namesake.then_some("72000"));
    }
}
