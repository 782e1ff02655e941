//! `SET ROLE`, the settings and default privileges of roles, and the functions that query privileges.

use tidemark_conformance::ScratchPostgres;

use super::{assert_denied, assert_same_results, connect_as, connect_to};
use crate::common::{TestCluster, query_rows};

/// Runs the lines of `script` on Tidemark and PostgreSQL. A line `as ROLE` starts a new session.
async fn compare_script(script: &str) {
    let postgres = ScratchPostgres::start().unwrap();
    let cluster = TestCluster::start_small();
    for session in format!("postgres{script}").split("\n        as ") {
        let lines = Vec::from_iter(session.lines().map(str::trim));
        let expected = connect_to(&format!("{} user={}", postgres.get_url(), lines[0])).await;
        assert_same_results(&connect_as(&cluster, lines[0]).await, &expected, &lines[1..]).await;
    }
}

#[tokio::test]
async fn set_role_matches_postgres() {
    compare_script("
        CREATE USER web; CREATE ROLE tenant; CREATE ROLE admin SUPERUSER; GRANT tenant TO web; CREATE TABLE t (id int)
        PREPARE scan AS TABLE t
        SET ROLE tenant; SELECT current_user, session_user, current_setting('is_superuser'), current_setting('role')
        TABLE t -- fails
        EXECUTE scan -- fails
        INSERT INTO t VALUES (1) -- fails
        RESET ALL; SELECT current_user
        BEGIN; SET ROLE NONE; EXECUTE scan; ROLLBACK; SELECT current_user
        DISCARD ALL
        SHOW role; SHOW is_superuser
        BEGIN; SET LOCAL ROLE 'web'; SAVEPOINT s; SET role = tenant; ROLLBACK TO s; SELECT user; COMMIT; SELECT user
        SET ROLE missing -- fails
        SET ROLE admin; CREATE TABLE owned (id int); RESET ROLE; SELECT tableowner FROM pg_tables WHERE tablename = 'owned'
        as web
        SET ROLE admin -- fails
        SELECT set_config('ROLE', 'postgres', false) -- fails
        BEGIN; SELECT set_config('role', 'tenant', true); SELECT current_user; COMMIT; SELECT current_user
        ALTER ROLE web SET role = 'admin'
        as web
        SELECT current_user
        ALTER ROLE tenant SET timezone = 'Asia/Tokyo' -- fails
        ALTER ROLE web SET timezone = 'Nowhere' -- fails
        ALTER ROLE web SET is_superuser = on -- fails
        ALTER ROLE web SET no_setting = 1 -- fails
        ALTER ROLE web SET TIME ZONE 'Asia/Tokyo'; ALTER ROLE web SET search_path = a, \"B\"; ALTER ROLE web SET ROLE tenant
        as web
        SHOW timezone; SET search_path = c; RESET search_path; SHOW search_path; SELECT current_user
        SET ROLE NONE; SELECT current_user; ALTER ROLE web RESET timezone; RESET ROLE; SELECT current_user
        as web
        SELECT current_setting('timezone') = 'Asia/Tokyo'; SHOW search_path; SET ROLE web; ALTER ROLE web RESET ALL
        as web
        SHOW search_path; SELECT current_user; SELECT rolconfig FROM pg_roles WHERE rolname = 'web'").await;
}

#[tokio::test]
async fn default_privileges_and_privilege_functions_match_postgres() {
    compare_script("
        CREATE USER builder; CREATE ROLE readers; CREATE USER analyst IN ROLE readers; CREATE ROLE audit IN ROLE pg_read_all_data
        as builder
        CREATE SCHEMA marts -- fails
        GRANT CREATE ON DATABASE other TO builder -- fails
        as postgres
        GRANT CONNECT, CREATE ON DATABASE postgres TO builder; CREATE SCHEMA AUTHORIZATION analyst
        as builder
        SELECT has_database_privilege('postgres', 'create')
        CREATE SCHEMA other AUTHORIZATION analyst -- fails
        ALTER DEFAULT PRIVILEGES FOR ROLE postgres GRANT SELECT ON TABLES TO builder -- fails
        ALTER DEFAULT PRIVILEGES GRANT USAGE ON TABLES TO readers -- fails
        ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO missing -- fails
        ALTER DEFAULT PRIVILEGES IN SCHEMA missing GRANT SELECT ON TABLES TO readers -- fails
        ALTER DEFAULT PRIVILEGES GRANT USAGE ON SCHEMAS TO readers; CREATE SCHEMA marts; CREATE TABLE marts.early (id int)
        ALTER DEFAULT PRIVILEGES IN SCHEMA marts GRANT SELECT ON TABLES TO readers
        ALTER DEFAULT PRIVILEGES GRANT INSERT ON TABLES TO PUBLIC; CREATE SCHEMA staging; CREATE TABLE staging.t (id int)
        CREATE TABLE marts.t (id int); CREATE VIEW marts.v AS TABLE marts.t; CREATE MATERIALIZED VIEW marts.m AS TABLE marts.t
        SELECT defaclobjtype, defaclacl FROM pg_default_acl WHERE defaclnamespace <> 0 OR defaclobjtype = 'n' ORDER BY 1
        ALTER DEFAULT PRIVILEGES REVOKE ALL ON TABLES FROM PUBLIC; CREATE TABLE marts.late (id int)
        as analyst
        TABLE marts.m; TABLE marts.v; TABLE marts.late; INSERT INTO staging.t VALUES (1)
        TABLE marts.early -- fails
        TABLE staging.t -- fails
        SELECT has_database_privilege('postgres', 'create')
        SELECT rolname, nspname, relname, p, has_table_privilege(r.oid, c.oid, p) FROM pg_roles r, pg_class c, pg_namespace n, \
          unnest('{select,INSERT,\"update, select\"}'::text[]) p WHERE n.oid = relnamespace AND nspname IN ('marts', 'staging') \
          AND rolname !~ '^pg_' ORDER BY 1, 2, 3, lower(p)
        SELECT rolname, nspname, has_schema_privilege(rolname, nspname, 'usage'), has_schema_privilege(rolname, n.oid, 'create') \
          FROM pg_roles, pg_namespace n WHERE rolname !~ '^pg_' AND nspname !~ 'toast|tidemark' ORDER BY 1, 2
        SELECT has_table_privilege('marts.t', 'select'), has_table_privilege('public', 'marts.t', 'insert'), \
          has_table_privilege('pg_class', 'select'), has_table_privilege(7::oid, 'select'), has_table_privilege('marts.t', NULL)
        SELECT has_table_privilege('missing', 'select') -- fails
        SELECT has_table_privilege('missing', 'marts.t', 'select') -- fails
        SELECT has_table_privilege('marts.t', 'usage') -- fails
        SELECT has_schema_privilege('missing', 'usage') -- fails
        as postgres
        DROP SCHEMA marts CASCADE; SELECT count(*) FROM pg_default_acl; REVOKE CREATE ON DATABASE postgres FROM builder
        as builder
        CREATE SCHEMA marts -- fails").await;
}

#[tokio::test]
async fn a_revoked_membership_ends_an_assumed_role() {
    let cluster = TestCluster::start_small();
    let admin = cluster.connect(0).await;
    query_rows(&admin, "CREATE USER web; CREATE ROLE tenant; CREATE TABLE t (id int); GRANT ALL ON t TO tenant").await;
    query_rows(&admin, "GRANT CREATE ON SCHEMA public TO tenant").await;
    for role in ["tenant", "postgres"] {
        for (before, after) in [
            ("TABLE t", "TABLE t"),
            ("INSERT INTO t VALUES (1)", "INSERT INTO t VALUES (1)"),
            ("BEGIN; TABLE t", "TABLE t"),
            ("BEGIN; CREATE TABLE u (id int); SET ROLE NONE", "COMMIT"),
            ("BEGIN; DECLARE c CURSOR FOR SUBSCRIBE t; FETCH ALL c", "FETCH 1 c"),
        ] {
            query_rows(&admin, &format!("GRANT {role} TO web")).await;
            let web = connect_as(&cluster, "web").await;
            query_rows(&web, &format!("SET ROLE {role}")).await;
            query_rows(&web, before).await;
            query_rows(&admin, &format!("REVOKE {role} FROM web")).await;
            assert_denied(&web, &[after]).await;
            assert_eq!(query_rows(&web, "ROLLBACK; SET ROLE NONE; SELECT current_user").await, ["web"]);
        }
    }
    let url = format!("{}?options=-c%20role%3Dtenant", cluster.get_url(0).replace("postgres@", "web@"));
    let error = tokio_postgres::connect(&url, tokio_postgres::NoTls).await.err().unwrap();
    assert_eq!(error.code().unwrap().code(), "42501");
}

#[tokio::test]
async fn a_default_grant_does_not_pass_to_a_later_role_of_that_name() {
    let mut cluster = TestCluster::start_small();
    let sql = "CREATE USER kept; CREATE USER dropped; ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO kept, dropped;
               DROP ROLE dropped; CREATE USER dropped";
    query_rows(&cluster.connect(0).await, sql).await;
    cluster.crash_and_restart();
    query_rows(&cluster.connect(0).await, "CREATE VIEW v AS SELECT 1").await;
    assert_eq!(query_rows(&connect_as(&cluster, "kept").await, "TABLE v").await, ["1"]);
    assert_denied(&connect_as(&cluster, "dropped").await, &["TABLE v"]).await;
}

#[tokio::test]
async fn each_subscriber_of_a_view_on_current_user_gets_its_own_rows() {
    let cluster = TestCluster::start_small();
    let admin = cluster.connect(0).await;
    let sql = "CREATE USER east; CREATE USER west; CREATE TABLE t (id int, tenant text); INSERT INTO t VALUES (0, 'east'), (1, 'west');
               CREATE VIEW own AS SELECT id FROM t WHERE tenant = current_user; GRANT SELECT ON own TO PUBLIC";
    query_rows(&admin, sql).await;
    let clients = [connect_as(&cluster, "east").await, cluster.connect(0).await];
    query_rows(&clients[1], "SET ROLE west").await;
    for client in &clients {
        query_rows(client, "BEGIN; DECLARE c CURSOR FOR SUBSCRIBE own").await;
    }
    for first_id in [0, 2] {
        for (index, client) in clients.iter().enumerate() {
            let rows = query_rows(client, "FETCH ALL c").await;
            assert!(rows.len() == 1 && rows[0].ends_with(&format!("|1|{}", first_id + index)), "{rows:?}");
        }
        query_rows(&admin, "INSERT INTO t VALUES (2, 'east'), (3, 'west')").await;
    }
}
