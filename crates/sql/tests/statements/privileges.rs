//! Roles, ownership and privileges.

use tidemark_catalog::{CatalogOp, RoleOptions};

use crate::Session;

impl Session {
    fn execute_as(&mut self, user: &str, text: &str) {
        self.context.user = self.catalog.identify_role(user).unwrap();
        self.execute(text).unwrap_or_else(|error| panic!("{text}: {error}"));
    }

    #[track_caller]
    fn assert_denied(&mut self, user: &str, texts: &[&str]) {
        self.context.user = self.catalog.identify_role(user).unwrap();
        for text in texts {
            self.assert_error(text, "42501", "");
        }
    }
}

#[test]
fn a_reader_reads_only_what_is_granted() {
    let mut session = Session::new();
    session.execute_as(
        "postgres",
        "CREATE USER ada; CREATE VIEW names AS SELECT name FROM carriers; GRANT SELECT ON names, notes TO ada",
    );
    session.execute_as(
        "ada",
        "TABLE names; SUBSCRIBE notes; COPY notes TO STDOUT; TABLE pg_class; ALTER ROLE ada PASSWORD 'new'",
    );
    session.assert_denied(
        "ada",
        &[
            "TABLE carriers",
            "SELECT (SELECT 1 FROM shipments) FROM notes",
            "WITH unused AS (TABLE carriers) SELECT 1",
            "SUBSCRIBE carriers",
            "COPY carriers TO STDOUT",
            "EXPLAIN TABLE carriers",
            "DECLARE c CURSOR FOR TABLE carriers",
            "INSERT INTO notes DEFAULT VALUES",
            "UPDATE notes SET note = ''",
            "DELETE FROM notes",
            "COPY notes FROM STDIN",
            "CREATE TABLE mine (a int)",
            "CREATE INDEX ON notes (note)",
            "ALTER TABLE notes ADD a int",
            "DROP VIEW names",
            "DROP SCHEMA public CASCADE",
            "GRANT SELECT ON carriers TO ada",
            "GRANT postgres TO ada",
            "ALTER ROLE ada SUPERUSER",
            "ALTER ROLE postgres PASSWORD 'new'",
            "CREATE ROLE other",
            "CREATE CLUSTER other",
            "DROP CLUSTER IF EXISTS first",
        ],
    );
    session.execute_as("postgres", "REVOKE ALL ON ALL TABLES IN SCHEMA public FROM ada");
    session.assert_denied("ada", &["TABLE names"]);
}

#[test]
fn a_write_that_reads_old_rows_needs_select() {
    let mut session = Session::new();
    session.execute_as(
        "postgres",
        "CREATE ROLE writer; CREATE USER feed IN ROLE writer; GRANT INSERT ON carriers TO writer",
    );
    session.execute_as("feed", "INSERT INTO carriers VALUES (1) ON CONFLICT DO NOTHING; COPY carriers FROM STDIN");
    session.assert_denied(
        "feed",
        &["COPY carriers FROM STDIN WITH (CHANGES)", "INSERT INTO carriers VALUES (1) RETURNING id"],
    );
    session.execute_as("postgres", "GRANT pg_write_all_data TO writer");
    session.execute_as("feed", "COPY carriers FROM STDIN WITH (CHANGES); DELETE FROM notes");
    session.assert_denied(
        "feed",
        &["DELETE FROM notes WHERE note = ''", "UPDATE notes SET note = note", "INSERT INTO notes TABLE notes"],
    );
    session.execute_as("postgres", "DROP ROLE writer; CREATE ROLE writer; GRANT writer TO feed");
    session.assert_denied("feed", &["INSERT INTO carriers VALUES (1)"]);
}

#[test]
fn schemas_need_usage_and_create() {
    let mut session = Session::new();
    session.execute_as(
        "postgres",
        "CREATE USER ada; CREATE SCHEMA own; CREATE TABLE own.t (a int); GRANT SELECT ON own.t TO PUBLIC",
    );
    session.assert_denied("ada", &["TABLE own.t"]);
    session.execute_as("postgres", "GRANT ALL ON SCHEMA own TO ada");
    session.execute_as("ada", "CREATE MATERIALIZED VIEW own.v AS TABLE own.t; CREATE INDEX ON own.v (a)");
    session.assert_denied("ada", &["CREATE VIEW own.w AS TABLE carriers", "CREATE TABLE pg_catalog.t (a int)"]);
    session.assert_denied("postgres", &["DELETE FROM pg_class", "ALTER ROLE postgres NOSUPERUSER"]);
    session.assert_error("DROP ROLE ada", "2BP01", "ada");
    session.assert_error("CREATE ROLE team ; GRANT team TO ada; GRANT ada TO team", "0LP01", "is a member");
}

#[test]
fn ddl_that_a_dropped_role_bound_does_not_apply_to_a_later_role_of_its_name() {
    let mut session = Session::new();
    session.execute_as("postgres", "CREATE USER ada");
    let dropped = session.catalog.identify_role("ada").unwrap();
    session.execute_as("postgres", "DROP ROLE ada; CREATE USER ada");
    let options = RoleOptions { removes_password: true, ..RoleOptions::default() };
    let operations = [CatalogOp::RequireRole(dropped), CatalogOp::AlterRole { name: "ada".to_owned(), options }];
    assert_eq!(session.catalog.apply_all(&operations, 1).unwrap_err().state.to_string(), "42501");
}

#[test]
fn a_view_needs_no_privilege_on_a_relation_that_it_only_names() {
    let mut session = Session::new();
    session.execute_as("postgres", "CREATE USER ada; GRANT CREATE ON SCHEMA public TO ada");
    session.execute_as("ada", "CREATE VIEW named AS SELECT 'carriers'::regclass::oid; TABLE named");
}
