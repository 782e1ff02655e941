//! The identity of a role, and what it sees of other roles.

use futures::SinkExt;
use tidemark_conformance::ScratchPostgres;

use crate::access::{assert_denied, assert_same_results, connect_as, connect_to};
use crate::common::{TestCluster, query_error, query_integer, query_rows};

#[tokio::test]
async fn a_session_of_a_dropped_role_does_not_act_as_a_later_role_of_its_name() {
    let cluster = TestCluster::start_small();
    let superuser = cluster.connect(0).await;
    let create_role = "CREATE USER carrier; GRANT ALL ON rates TO carrier";
    query_rows(&superuser, &format!("CREATE TABLE rates (id int PRIMARY KEY); {create_role}")).await;
    let dropped = connect_as(&cluster, "carrier").await;
    let dropped_pid = query_integer(&dropped, "SELECT pg_backend_pid()").await;
    let prepared = dropped.prepare("SELECT id FROM rates").await.unwrap();

    query_rows(&superuser, &format!("DROP ROLE carrier; {create_role}; INSERT INTO rates VALUES (1)")).await;
    let successor = connect_as(&cluster, "carrier").await;
    // This also puts a plan of the same text and role name into the shared cache.
    assert_eq!(successor.query("SELECT id FROM rates", &[]).await.unwrap().len(), 1);
    let successor_pid = query_integer(&successor, "SELECT pg_backend_pid()").await;

    assert_eq!(dropped.query(&prepared, &[]).await.unwrap_err().code().unwrap().code(), "42501");
    let statements = [
        "SELECT id FROM rates",
        "DELETE FROM rates",
        "ALTER ROLE carrier PASSWORD 'changed'",
        "SELECT query FROM pg_stat_activity",
        &format!("SELECT pg_terminate_backend({successor_pid})"),
        "BEGIN; DECLARE changes CURSOR FOR SUBSCRIBE rates",
    ];
    assert_denied(&dropped, &statements).await;
    query_rows(&dropped, "ROLLBACK").await;

    assert_denied(&successor, &[&format!("SELECT pg_cancel_backend({dropped_pid})")]).await;
    let sql = format!("SELECT usename, query FROM pg_stat_activity WHERE pid = {dropped_pid}");
    assert_eq!(query_rows(&successor, &sql).await, ["NULL|<insufficient privilege>"]);
}

#[tokio::test]
async fn a_revocation_applies_to_the_next_statement_of_an_open_transaction() {
    let cluster = TestCluster::start_small();
    let superuser = cluster.connect(0).await;
    query_rows(&superuser, "CREATE TABLE rates (id int)").await;
    let cancel = format!("SELECT pg_cancel_backend({})", query_integer(&superuser, "SELECT pg_backend_pid()").await);
    let cases = [
        ("GRANT ALL ON rates TO $u", "REVOKE INSERT ON rates FROM $u", "INSERT INTO rates VALUES (1)"),
        ("GRANT ALL ON rates TO $u", "REVOKE SELECT ON rates FROM $u", "EXECUTE scan"),
        ("GRANT ALL ON rates TO $u", "DROP ROLE $u; CREATE ROLE $u SUPERUSER", "DELETE FROM rates"),
        ("ALTER ROLE $u SUPERUSER", "ALTER ROLE $u NOSUPERUSER", &cancel),
    ];
    for (index, (grant, revoke, statement)) in cases.into_iter().enumerate() {
        let user = format!("user{index}");
        query_rows(&superuser, &format!("CREATE USER $u; {grant}").replace("$u", &user)).await;
        let client = connect_as(&cluster, &user).await;
        query_rows(&client, "PREPARE scan AS TABLE rates; BEGIN; TABLE rates").await;
        query_rows(&superuser, &format!("CREATE TABLE unrelated{index} (id int)")).await;
        query_rows(&client, "EXECUTE scan").await;
        query_rows(&superuser, &revoke.replace("$u", &user)).await;
        assert_denied(&client, &[statement]).await;
    }
}

#[tokio::test]
async fn a_role_sees_the_activity_only_of_roles_whose_privileges_it_has() {
    let cluster = TestCluster::start_small();
    let superuser = cluster.connect(0).await;
    query_rows(&superuser, "CREATE USER feed; CREATE USER guest").await;
    let (_feed, guest) = (connect_as(&cluster, "feed").await, connect_as(&cluster, "guest").await);
    let sql = "SELECT client_addr, state, client_port IS NULL, backend_start IS NULL, state_change IS NULL
        FROM pg_stat_activity WHERE usename = 'feed'";
    assert_eq!(query_rows(&guest, sql).await, ["NULL|NULL|t|t|t"]);
    query_rows(&superuser, "GRANT feed TO guest").await;
    assert_eq!(query_rows(&guest, sql).await, ["127.0.0.1|idle|f|f|f"]);
}

#[tokio::test]
async fn the_information_schema_lists_only_objects_with_a_privilege() {
    let cluster = TestCluster::start_small();
    let superuser = cluster.connect(0).await;
    let schema = "CREATE USER guest; CREATE SCHEMA billing; CREATE TABLE billing.rates (id int PRIMARY KEY, price int);
        CREATE VIEW billing.prices AS SELECT price FROM billing.rates";
    query_rows(&superuser, schema).await;
    let guest = connect_as(&cluster, "guest").await;
    query_rows(&guest, "SET search_path = information_schema").await;
    let sql = "SELECT (SELECT count(*) FROM schemata WHERE schema_name = 'billing'),
        (SELECT count(*) FROM tables WHERE table_schema = 'billing'),
        (SELECT count(*) FROM columns WHERE table_schema = 'billing'),
        (SELECT count(*) FROM key_column_usage WHERE table_schema = 'billing'),
        (SELECT count(*) FROM table_constraints WHERE table_schema = 'billing'),
        (SELECT count(*) || '/' || count(view_definition) FROM views WHERE table_schema = 'billing')";
    assert_eq!(query_rows(&guest, sql).await, ["0|0|0|0|0|0/0"]);
    for (grant, expected) in [
        ("GRANT SELECT ON billing.rates, billing.prices TO guest", "0|2|3|1|0|1/0"),
        ("GRANT INSERT ON billing.rates TO guest; GRANT USAGE ON SCHEMA billing TO guest", "1|2|3|1|1|1/0"),
        ("GRANT postgres TO guest", "1|2|3|1|1|1/1"),
    ] {
        query_rows(&superuser, grant).await;
        assert_eq!(query_rows(&guest, sql).await, [expected], "{grant}");
    }
}

#[tokio::test]
async fn access_lists_show_the_grants() {
    let cluster = TestCluster::start_small();
    let superuser = cluster.connect(0).await;
    query_rows(&superuser, r#"CREATE ROLE "night shift"; CREATE TABLE rates (id int)"#).await;
    assert_eq!(query_rows(&superuser, "SELECT relacl FROM pg_class WHERE relname = 'rates'").await, ["NULL"]);
    query_rows(&superuser, r#"GRANT UPDATE, INSERT ON rates TO "night shift"; GRANT SELECT ON rates TO PUBLIC"#).await;
    let sql = "SELECT array_to_string(relacl, ', ') FROM pg_class WHERE relname = 'rates';
        SELECT nspacl FROM pg_namespace WHERE nspname = 'public'";
    let expected =
        [r#"postgres=arwd/postgres, "night shift"=aw/postgres, =r/postgres"#, "{postgres=UC/postgres,=U/postgres}"];
    assert_eq!(query_rows(&superuser, sql).await, expected);
}

#[tokio::test]
async fn the_search_path_skips_schemas_without_usage() {
    let (cluster, postgres) = (TestCluster::start_small(), ScratchPostgres::start().unwrap());
    let schema = "CREATE USER guest; CREATE SCHEMA private; CREATE TABLE private.rates (id int);
        CREATE VIEW rates AS SELECT 1; CREATE VIEW public.pg_am AS SELECT 2; GRANT SELECT ON rates, public.pg_am TO guest";
    assert_same_results(&cluster.connect(0).await, &connect_to(&postgres.get_url()).await, &[schema]).await;
    let statements = [
        "SET search_path = private, public, pg_catalog, public; SELECT current_schema, current_schemas(true)",
        "TABLE rates; TABLE pg_am",
        "SELECT oid::regclass::text, pg_table_is_visible(oid) FROM pg_class WHERE relname IN ('rates', 'pg_am') ORDER BY 1",
    ];
    let reference = connect_to(&postgres.get_url().replace("user=postgres", "user=guest")).await;
    assert_same_results(&connect_as(&cluster, "guest").await, &reference, &statements).await;
}

#[tokio::test]
async fn a_revoke_from_the_owner_is_refused_instead_of_ignored() {
    let cluster = TestCluster::start_small();
    let superuser = cluster.connect(0).await;
    query_rows(&superuser, "CREATE USER feed; GRANT CREATE ON SCHEMA public TO feed").await;
    query_rows(&connect_as(&cluster, "feed").await, "CREATE TABLE rates (id int)").await;
    assert_eq!(query_error(&superuser, "REVOKE DELETE ON rates FROM feed").await.0, "0A000");
    query_rows(&superuser, "REVOKE ALL ON SCHEMA public FROM postgres").await;
}

#[tokio::test]
async fn a_constraint_violation_shows_the_row_only_to_roles_that_may_read_the_table() {
    let cluster = TestCluster::start_small();
    let superuser = cluster.connect(0).await;
    let schema = "CREATE USER feed; CREATE TABLE rates (id int PRIMARY KEY, price int CHECK (price > 0), memo text);
        INSERT INTO rates VALUES (1, 1, 'confidential')";
    query_rows(&superuser, schema).await;
    let feed = connect_as(&cluster, "feed").await;
    for (privileges, is_row_expected) in [("INSERT, UPDATE, DELETE", false), ("SELECT", true)] {
        query_rows(&superuser, &format!("GRANT {privileges} ON rates TO feed")).await;
        let mut sink = Box::pin(feed.copy_in("COPY rates (id, price) FROM STDIN WITH (CHANGES)").await.unwrap());
        sink.send(&b"U\t1\t0\n"[..]).await.unwrap();
        let error = sink.as_mut().finish().await.unwrap_err();
        assert_eq!(error.code().unwrap().code(), "23514");
        assert_eq!(format!("{error:?}").contains("confidential"), is_row_expected, "{error:?}");
    }
}
