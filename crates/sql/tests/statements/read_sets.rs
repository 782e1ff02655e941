//! Which DDL invalidates a plan.

use super::Session;

const SETUP: &str = "
    CREATE MATERIALIZED VIEW loads AS SELECT carrier, count(*) FROM shipments GROUP BY carrier;
    CREATE VIEW names AS SELECT name FROM carriers;
    CREATE VIEW short_names AS SELECT name FROM names WHERE length(name) < 3;
    CREATE INDEX by_name ON carriers (name);
    CREATE ROLE readers; CREATE ROLE analyst; GRANT readers TO analyst;
    GRANT SELECT ON loads, short_names, carriers TO readers; GRANT INSERT ON notes TO analyst";

/// Returns whether the plan that the role `analyst` has for `query` survives `ddl`.
fn is_plan_kept(query: &str, ddl: &str) -> bool {
    let mut session = Session::new();
    session.execute(SETUP).unwrap();
    session.context.search_path.insert(0, "$user".to_owned());
    let owner = std::mem::replace(&mut session.context.user, session.catalog.identify_role("analyst").unwrap());
    let (read_set, context) = (session.bind_statement(query).read_set, session.context.clone());
    session.context.user = owner;
    session.execute(ddl).unwrap();
    session.catalog.contains_role(&context.user) && read_set.is_unchanged(&session.catalog)
}

#[test]
fn unrelated_ddl_keeps_a_plan() {
    for query in ["TABLE loads", "TABLE short_names", "INSERT INTO notes VALUES (1, 'a')", "SELECT 1", "BEGIN"] {
        for ddl in [
            "CREATE MATERIALIZED VIEW other AS SELECT count(*) FROM loads, carriers, notes",
            "CREATE INDEX ON shipments (carrier)",
            "ALTER TABLE shipments ADD COLUMN extra int",
            "CREATE SCHEMA analyst; CREATE SCHEMA other; CREATE TABLE other.loads (id int)",
            "CREATE ROLE other; GRANT SELECT ON shipments TO analyst",
        ] {
            assert!(is_plan_kept(query, ddl), "{query} after {ddl}");
        }
    }
}

#[test]
fn ddl_that_can_change_a_plan_or_its_privileges_invalidates_it() {
    for (query, ddl) in [
        ("TABLE loads", "DROP MATERIALIZED VIEW loads"),
        (
            "TABLE loads",
            "DROP MATERIALIZED VIEW loads; CREATE VIEW loads AS SELECT 1; GRANT SELECT ON loads TO readers",
        ),
        ("TABLE loads", "CREATE INDEX ON loads (count)"),
        ("TABLE loads", "REVOKE SELECT ON loads FROM readers"),
        ("TABLE loads", "REVOKE readers FROM analyst"),
        ("TABLE loads", "DROP ROLE analyst"),
        ("TABLE loads", "REVOKE USAGE ON SCHEMA public FROM public"),
        (
            "TABLE loads",
            "CREATE SCHEMA analyst; GRANT USAGE ON SCHEMA analyst TO readers; CREATE TABLE analyst.loads (id int)",
        ),
        ("SELECT (SELECT max(count) FROM loads)", "CREATE INDEX ON loads (count)"),
        ("COPY (TABLE loads) TO STDOUT", "REVOKE readers FROM analyst"),
        ("SUBSCRIBE loads", "REVOKE readers FROM analyst"),
        ("TABLE carriers", "ALTER TABLE carriers ADD COLUMN extra int"),
        ("TABLE short_names", "DROP INDEX by_name"),
        ("TABLE short_names", "ALTER TABLE carriers ADD COLUMN extra int"),
        ("INSERT INTO notes VALUES (1, 'a')", "ALTER TABLE notes ADD COLUMN extra int DEFAULT 1"),
        ("INSERT INTO notes VALUES (1, 'a')", "REVOKE INSERT ON notes FROM analyst"),
        ("SELECT 'notes'::regclass", "DROP TABLE notes; CREATE TABLE notes (id int)"),
        ("SELECT current_schema()", "CREATE SCHEMA analyst; GRANT USAGE ON SCHEMA analyst TO readers"),
        ("EXPLAIN MATERIALIZED VIEW loads", "ALTER TABLE shipments ADD COLUMN extra int"),
    ] {
        assert!(!is_plan_kept(query, ddl), "{query} after {ddl}");
    }
}

#[test]
fn only_a_query_that_no_ddl_changes_is_a_lookup_of_types() {
    let session = Session::new();
    let is_lookup = |query| session.bind_statement(query).read_set.system_reads == tidemark_catalog::SystemReads::Types;
    for query in [
        "SELECT typname, nspname FROM pg_type t LEFT JOIN pg_range r ON r.rngtypid = t.oid
            JOIN pg_namespace n ON t.typnamespace = n.oid WHERE t.oid = $1",
        "SELECT typname FROM pg_namespace n, pg_type WHERE n.oid = typnamespace AND nspname = ANY (current_schemas(true))",
        "SELECT t.oid FROM pg_type t LEFT JOIN (SELECT ns.oid AS nspoid, r.r FROM pg_namespace ns JOIN (
            SELECT s.r, (current_schemas(false))[s.r] AS nspname FROM generate_series(1, 9) s (r)) r USING (nspname)) sp
            ON sp.nspoid = typnamespace WHERE typname = $1 ORDER BY sp.r LIMIT 1",
        "SELECT typelem::regtype::text, (SELECT array_agg(attname ORDER BY attnum) FROM pg_attribute a
            JOIN pg_class c ON a.attrelid = c.oid WHERE attnum > 0 AND c.reltype = t.oid) FROM pg_type t",
    ] {
        assert!(is_lookup(query), "{query}");
    }
    for query in [
        "SELECT nspname, count(typname) FROM pg_namespace n LEFT JOIN pg_type ON typnamespace = n.oid GROUP BY 1",
        "SELECT (SELECT count(*) FROM (SELECT n.oid) o JOIN pg_type ON typnamespace = o.oid) FROM pg_namespace n",
        "SELECT nspname FROM pg_namespace n WHERE NOT EXISTS (SELECT FROM pg_type WHERE typnamespace = n.oid)",
        "SELECT typname FROM pg_type JOIN (SELECT oid FROM pg_namespace ORDER BY nspname LIMIT 1) n ON typnamespace = n.oid",
        "SELECT attname, typname FROM pg_class c JOIN pg_attribute ON attrelid = c.oid JOIN pg_type t ON t.oid = atttypid
            LEFT JOIN pg_range ON rngtypid = t.oid",
    ] {
        assert!(!is_lookup(query), "{query}");
    }
}
