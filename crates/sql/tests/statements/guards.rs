//! The commit of DDL fails if concurrent DDL has changed what the statement would do.

use tidemark_sql::parse;

use crate::Session;

/// Returns the SQLSTATE with which `statement`, bound after `setup`, commits after `concurrent`.
fn commit_after(setup: &str, statement: &str, concurrent: &str) -> Option<String> {
    let mut session = Session::new();
    session.context.search_path = ["public", "archive"].map(str::to_owned).into();
    session.execute(&format!("CREATE SCHEMA archive; CREATE ROLE other SUPERUSER; {setup}")).unwrap();
    let operations = session.collect_operations(&session.catalog, &parse(statement).unwrap()[0]).unwrap();
    session.execute(concurrent).unwrap();
    session.catalog.apply_all(&operations, 1_000_000).err().map(|error| error.state.to_string())
}

#[track_caller]
fn assert_conflict(setup: &str, statement: &str, concurrent: &str) {
    assert_eq!(commit_after(setup, statement, concurrent).as_deref(), Some("40001"), "{statement} after {concurrent}");
    assert_eq!(commit_after(setup, statement, "CREATE VIEW unrelated AS SELECT 1"), None, "{statement}");
}

#[test]
fn a_change_conflicts_with_the_replacement_of_any_view_above_it() {
    let setup = "CREATE VIEW heavy AS SELECT id, carrier FROM shipments WHERE weight > 1;
        CREATE MATERIALIZED VIEW middle AS SELECT id FROM heavy; CREATE MATERIALIZED VIEW report AS SELECT id FROM middle";
    for (statement, query) in [
        ("CREATE OR REPLACE VIEW heavy AS SELECT id, carrier FROM shipments WHERE weight > 2", "heavy"),
        (
            "ALTER TABLE shipments ALTER carrier DROP NOT NULL",
            "shipments WHERE id NOT IN (SELECT carrier FROM shipments)",
        ),
        ("ALTER TABLE shipments DROP sent_at", "shipments WHERE sent_at IS NULL"),
        ("ALTER VIEW heavy OWNER TO other", "heavy"),
    ] {
        assert_conflict(
            setup,
            statement,
            &format!("CREATE OR REPLACE MATERIALIZED VIEW report AS SELECT id FROM {query}"),
        );
    }
    assert_conflict(setup, "CREATE MATERIALIZED VIEW later AS TABLE heavy", "ALTER VIEW heavy OWNER TO other");
}

#[test]
fn a_statement_without_an_effect_conflicts_with_a_change_that_gives_it_one() {
    let view = "CREATE OR REPLACE MATERIALIZED VIEW v WITH (RETAIN HISTORY FOR '1d', PARTITIONS = 2) AS SELECT * FROM carriers";
    for (statement, concurrent) in [
        (view, "ALTER MATERIALIZED VIEW v RESET (RETAIN HISTORY)"),
        (view, "ALTER MATERIALIZED VIEW v RESET (PARTITIONS)"),
        (view, "ALTER TABLE carriers ADD fleet int"),
        ("ALTER MATERIALIZED VIEW v SET CLUSTER first", "ALTER MATERIALIZED VIEW v SET CLUSTER second"),
        ("ALTER TABLE notes ADD COLUMN IF NOT EXISTS note text", "ALTER TABLE notes DROP note"),
        ("ALTER TABLE notes DROP COLUMN IF EXISTS memo", "ALTER TABLE notes ADD memo text"),
        ("ALTER TABLE notes DROP CONSTRAINT IF EXISTS short", "ALTER TABLE notes ADD CONSTRAINT short CHECK (true)"),
        ("ALTER SCHEMA archive OWNER TO postgres", "ALTER SCHEMA archive OWNER TO other"),
    ] {
        assert_conflict(view, statement, concurrent);
    }
}

#[test]
fn ddl_conflicts_with_a_move_of_its_relation_within_the_search_path() {
    for statement in ["CREATE INDEX by_note ON notes (note)", "ALTER TABLE notes RENAME TO memos"] {
        assert_conflict("", statement, "ALTER TABLE notes SET SCHEMA archive");
        assert_conflict("", statement, "ALTER SCHEMA public SWAP WITH archive");
    }
}

#[test]
fn a_move_that_gives_two_indexes_one_name_is_refused() {
    let mut session = Session::new();
    session.execute("CREATE SCHEMA a; CREATE SCHEMA b; CREATE INDEX by_note ON notes (note)").unwrap();
    let tidemark_sql::Plan::Ddl(unguarded) = session.bind_statement("CREATE INDEX by_note ON notes (shipment)").plan
    else {
        panic!("CREATE INDEX is not DDL")
    };
    session.execute("ALTER TABLE notes SET SCHEMA a").unwrap();
    session.catalog.apply_all(&unguarded.operations, 1_000_000).unwrap();
    session.assert_error("ALTER TABLE a.notes SET SCHEMA b", "42P07", "by_note");
}

#[test]
fn a_new_primary_key_keeps_or_conflicts_with_concurrent_ddl_on_its_table() {
    let (setup, statement) = (
        "GRANT SELECT ON notes TO other; CREATE INDEX by_note ON notes (note)",
        "ALTER TABLE notes ADD PRIMARY KEY (shipment)",
    );
    for concurrent in [
        "CREATE INDEX by_shipment ON notes (shipment)",
        "ALTER INDEX by_note RENAME TO by_text",
        "CREATE VIEW texts AS SELECT note FROM notes",
        "ALTER TABLE notes SET (RETAIN HISTORY FOR '1d')",
        "ALTER TABLE notes ADD author text",
    ] {
        assert_conflict(setup, statement, concurrent);
    }
    let mut session = Session::new();
    session.execute(&format!("CREATE ROLE other; {setup}")).unwrap();
    let operations = session.collect_operations(&session.catalog, &parse(statement).unwrap()[0]).unwrap();
    session.execute("REVOKE SELECT ON notes FROM other; COMMENT ON INDEX by_note IS 'kept'").unwrap();
    session.catalog.apply_all(&operations, 1_000_000).unwrap();
    assert_eq!(session.get_item("notes").get_key_columns(), [0]);
    assert!(session.get_item("notes").grants.is_empty());
    assert_eq!(session.get_item("by_note").comments[&None], "kept");
}
