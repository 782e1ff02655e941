//! The scope of settings: savepoints, transactions, sessions and pooled clients.

use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

use tidemark_conformance::ScratchPostgres;
use tokio_postgres::Client;

use crate::access::{assert_same_results, connect_to};
use crate::common::{TestCluster, query_error, query_integer, query_rows, wait_until};

const SHOW_ISOLATION: &str = "SHOW transaction_isolation";

#[tokio::test]
async fn settings_end_where_they_do_in_postgresql() {
    let (cluster, postgres) = (TestCluster::start_small(), ScratchPostgres::start().unwrap());
    let statements = [
        "CREATE TABLE docks (id int)",
        "BEGIN; SAVEPOINT s; SET TRANSACTION READ ONLY; ROLLBACK TO s; INSERT INTO docks VALUES (1); COMMIT",
        "BEGIN; SAVEPOINT s; SET TRANSACTION READ ONLY; RELEASE s; INSERT INTO docks VALUES (2); COMMIT",
        "BEGIN; SAVEPOINT s; SELECT set_config('Transaction_Read_Only', 'on', false)",
        "INSERT INTO docks VALUES (3) -- fails",
        "ROLLBACK TO s; INSERT INTO docks VALUES (4); COMMIT",
        "BEGIN READ ONLY; SAVEPOINT s; SET TRANSACTION READ WRITE -- fails",
        "ROLLBACK; BEGIN; SAVEPOINT s; SET transaction_isolation = 'serializable' -- fails",
        "ROLLBACK; SET default_transaction_read_only = on; INSERT INTO docks VALUES (5)",
        "RESET ALL; INSERT INTO docks VALUES (6) -- fails",
        "SELECT id FROM docks ORDER BY id",
        "SELECT current_setting('app.tenant', true)",
        "BEGIN; SET LOCAL app.tenant = 'a'; COMMIT; SELECT current_setting('app.tenant')",
        "BEGIN; SET app.site = 'a'; ROLLBACK; SELECT current_setting('app.site', true)",
        "BEGIN; SET app.site = 'b'; SAVEPOINT s; SET LOCAL app.site = 'c'; RELEASE s; SHOW app.site",
        "SAVEPOINT s; SET app.site = 'd'; ROLLBACK TO s; SHOW app.site; COMMIT; SHOW app.site",
        "RESET ALL; SHOW app.site",
    ];
    assert_same_results(&cluster.connect(0).await, &connect_to(&postgres.get_url()).await, &statements).await;
}

#[tokio::test]
async fn an_isolation_that_is_set_in_a_block_ends_with_it() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    for (sql, expected) in [
        ("BEGIN; SET transaction_isolation = 'serializable'", "serializable"),
        ("COMMIT", "strict serializable"),
        ("BEGIN; SELECT set_config('Transaction_Isolation', 'serializable', false); COMMIT", "strict serializable"),
        ("SET transaction_isolation = 'serializable'", "serializable"),
        ("BEGIN ISOLATION LEVEL STRICT SERIALIZABLE", "strict serializable"),
        ("COMMIT; BEGIN; SELECT mz_now(); RESET ALL", "serializable"),
        ("COMMIT", "strict serializable"),
    ] {
        query_rows(&client, sql).await;
        assert_eq!(query_rows(&client, SHOW_ISOLATION).await, [expected], "{sql}");
    }
    query_rows(&client, "BEGIN; SET transaction_isolation = 'serializable'; SELECT mz_now()").await;
    assert_eq!(query_error(&client, "SET transaction_isolation = 'bounded staleness 1s'").await.0, "25001");
}

/// pgbouncer in transaction mode, with one session for all its clients.
struct Pooler {
    process: Child,
    directory: tempfile::TempDir,
}

impl Pooler {
    async fn start(cluster: &TestCluster) -> Self {
        const NOBODY_ID: u32 = 65_534;
        let directory = tempfile::tempdir().unwrap();
        std::fs::set_permissions(directory.path(), PermissionsExt::from_mode(0o777)).unwrap();
        let address: std::net::SocketAddr = cluster.get_node("frontend-0").sql_address.unwrap().parse().unwrap();
        let (host, port, path) = (address.ip(), address.port(), directory.path().display());
        let configuration = format!(
            "[databases]\npostgres = host={host} port={port} user=postgres\n[pgbouncer]\n\
             unix_socket_dir = {path}\nlisten_port = 5432\nauth_type = any\npool_mode = transaction\ndefault_pool_size = 1\n"
        );
        std::fs::write(directory.path().join("pgbouncer.ini"), configuration).unwrap();
        let mut command = Command::new("/usr/sbin/pgbouncer");
        // SAFETY: `geteuid` has no preconditions.
        if unsafe { libc::geteuid() } == 0 {
            // pgbouncer refuses to run as root.
            command.uid(NOBODY_ID).gid(NOBODY_ID);
        }
        let process = command.arg("pgbouncer.ini").current_dir(directory.path()).stderr(Stdio::null()).spawn().unwrap();
        let pooler = Self { process, directory };
        let socket_path = pooler.directory.path().join(".s.PGSQL.5432");
        wait_until(async || std::os::unix::net::UnixStream::connect(&socket_path).map_err(|error| error.to_string()))
            .await;
        pooler
    }

    async fn connect(&self) -> Client {
        connect_to(&format!("host={} user=postgres", self.directory.path().display())).await
    }

    /// Ends the pooled session through `admin`, and waits until the pool has another one.
    async fn replace_session(&self, admin: &Client) {
        let query_pid = async || {
            let messages = self.connect().await.simple_query("SELECT pg_backend_pid()").await;
            let pid = messages.map_err(|error| error.to_string())?.into_iter().find_map(|message| match message {
                tokio_postgres::SimpleQueryMessage::Row(row) => row.get(0).map(str::to_owned),
                _ => None,
            });
            Ok::<_, String>(pid.unwrap())
        };
        let former_pid = query_pid().await.unwrap();
        query_rows(admin, &format!("SELECT pg_terminate_backend({former_pid})")).await;
        wait_until(
            async || if query_pid().await? == former_pid { Err("the session remains".to_owned()) } else { Ok(()) },
        )
        .await;
    }
}

impl Drop for Pooler {
    fn drop(&mut self) {
        self.process.kill().ok();
        self.process.wait().ok();
    }
}

#[tokio::test]
#[ignore = "needs tests/clients/run"]
async fn each_client_of_pgbouncer_keeps_its_own_isolation() {
    let cluster = TestCluster::start_small();
    let pooler = Pooler::start(&cluster).await;
    let (client, other) = (pooler.connect().await, pooler.connect().await);
    let pid_sql = "SELECT pg_backend_pid()";
    assert_eq!(query_rows(&client, pid_sql).await, query_rows(&other, pid_sql).await);
    for (sql, expected) in [
        ("BEGIN; SET transaction_isolation = 'serializable'; COMMIT", "strict serializable"),
        ("SET transaction_isolation = 'serializable'", "serializable"),
        ("SET transaction_isolation = 'bounded staleness 5s'; SELECT mz_now()", "bounded staleness 5s"),
        ("RESET transaction_isolation", "strict serializable"),
    ] {
        query_rows(&client, sql).await;
        assert_eq!(query_rows(&other, SHOW_ISOLATION).await, ["strict serializable"], "{sql}");
        assert_eq!(query_rows(&client, SHOW_ISOLATION).await, [expected], "{sql}");
        assert_eq!(query_rows(&pooler.connect().await, SHOW_ISOLATION).await, ["strict serializable"], "{sql}");
    }
}

#[tokio::test]
#[ignore = "needs tests/clients/run"]
async fn clients_of_pgbouncer_keep_their_isolation_if_their_role_has_a_stale_default() {
    let cluster = TestCluster::start_small();
    query_rows(&cluster.connect(0).await, "ALTER ROLE postgres SET transaction_isolation = 'bounded staleness 5s'")
        .await;
    let pooler = Pooler::start(&cluster).await;
    let (strict, stale, other) = (pooler.connect().await, pooler.connect().await, pooler.connect().await);
    query_rows(&strict, "SET transaction_isolation = 'strict serializable'").await;
    query_rows(&strict, "SET DateStyle = ISO").await;
    query_rows(&stale, "SET transaction_isolation = 'serializable'").await;
    for (client, expected) in
        [(strict, "strict serializable"), (stale, "serializable"), (other, "bounded staleness 5s")]
    {
        assert_eq!(query_rows(&client, SHOW_ISOLATION).await, [expected]);
    }
}

#[tokio::test]
#[ignore = "needs tests/clients/run"]
async fn a_strict_client_of_pgbouncer_stays_strict_in_a_session_with_a_later_default() {
    let cluster = TestCluster::start_small();
    let (admin, pooler) = (cluster.connect(0).await, Pooler::start(&cluster).await);
    let client = pooler.connect().await;
    let pid =
        query_integer(&client, "SET transaction_isolation = 'strict serializable'; SELECT pg_backend_pid()").await;
    query_rows(&admin, "ALTER ROLE postgres SET transaction_isolation = 'serializable'").await;
    query_rows(&admin, &format!("SELECT pg_terminate_backend({pid})")).await;
    // Another client meets the end of the first pooled session, if the pooler has not noticed it.
    wait_until(async || pooler.connect().await.simple_query("SELECT 1").await.map_err(|error| error.to_string())).await;
    assert_eq!(query_rows(&client, SHOW_ISOLATION).await, ["strict serializable"]);
}

#[tokio::test]
#[ignore = "needs tests/clients/run"]
async fn a_new_client_of_pgbouncer_gets_the_present_default_of_its_role() {
    let cluster = TestCluster::start_small();
    let admin = cluster.connect(0).await;
    query_rows(&admin, "ALTER ROLE postgres SET transaction_isolation = 'serializable'").await;
    let pooler = Pooler::start(&cluster).await;
    assert_eq!(query_rows(&pooler.connect().await, SHOW_ISOLATION).await, ["serializable"]);
    for isolation in ["bounded staleness 5s", "strict serializable"] {
        query_rows(&admin, &format!("ALTER ROLE postgres SET transaction_isolation = '{isolation}'")).await;
        pooler.replace_session(&admin).await;
        assert_eq!(query_rows(&pooler.connect().await, SHOW_ISOLATION).await, [isolation]);
    }
}

#[tokio::test]
#[ignore = "needs tests/clients/run"]
async fn a_client_of_pgbouncer_keeps_a_mode_that_its_session_already_had() {
    let cluster = TestCluster::start_small();
    let (admin, pooler) = (cluster.connect(0).await, Pooler::start(&cluster).await);
    let clients = [pooler.connect().await, pooler.connect().await];
    for client in &clients {
        query_rows(client, "SET transaction_isolation = 'strict serializable'").await;
    }
    query_rows(&admin, "ALTER ROLE postgres SET transaction_isolation = 'serializable'").await;
    pooler.replace_session(&admin).await;
    for client in clients.iter().rev() {
        assert_eq!(query_rows(client, SHOW_ISOLATION).await, ["strict serializable"]);
    }
}

#[tokio::test]
#[ignore = "needs tests/clients/run"]
async fn a_terminated_client_of_pgbouncer_commits_in_no_other_session() {
    let cluster = TestCluster::start_small();
    let (admin, pooler) = (cluster.connect(0).await, Pooler::start(&cluster).await);
    let (writer, other) = (pooler.connect().await, pooler.connect().await);
    let stored_pid = query_integer(&writer, "CREATE TABLE ledger (id int); SELECT pg_backend_pid()").await;
    query_rows(&writer, "SET DateStyle TO 'ISO'; RESET ALL").await;
    // The pool replaces its session, as it does after `server_lifetime`.
    other.batch_execute("SET idle_in_transaction_session_timeout = 1; BEGIN; TABLE ledger").await.ok();
    wait_until(async || if other.is_closed() { Ok(()) } else { Err("the session remains".to_owned()) }).await;
    query_rows(&writer, "INSERT INTO ledger VALUES (1)").await;
    let other = pooler.connect().await;
    let other_pid = query_integer(&other, "SELECT pg_backend_pid()").await;
    assert_ne!(other_pid, stored_pid);

    assert_eq!(query_rows(&admin, &format!("SELECT pg_terminate_backend({stored_pid})")).await, ["f"]);
    query_rows(&other, "INSERT INTO ledger VALUES (2)").await;
    query_rows(&pooler.connect().await, "INSERT INTO ledger VALUES (3)").await;
    writer.batch_execute("INSERT INTO ledger VALUES (4)").await.unwrap_err();
    assert_eq!(query_rows(&admin, "SELECT id FROM ledger ORDER BY id").await, ["1", "2", "3"]);
}

#[tokio::test]
async fn a_termination_under_set_role_applies_to_the_clients_of_the_session_user() {
    let cluster = TestCluster::start_small();
    let checker = cluster.connect(0).await;
    query_rows(
        &checker,
        "CREATE TABLE ledger (id int); CREATE ROLE ledger_owner; CREATE ROLE app LOGIN; GRANT ALL ON ledger TO app",
    )
    .await;
    let writer = connect_to(&cluster.get_url(0).replace("postgres@", "app@")).await;
    // As pgbouncer does for a client that has read the identifier 7 in a session that has ended.
    let timestamp = query_integer(&checker, "SELECT mz_now()").await;
    query_rows(&writer, &format!("SET DateStyle='ISO, MDY, backend_pid=7/7@{timestamp}';")).await;
    query_rows(&writer, "INSERT INTO ledger VALUES (1)").await;
    assert_eq!(query_rows(&checker, "SET ROLE ledger_owner; SELECT pg_terminate_backend(7)").await, ["f"]);
    writer.batch_execute("INSERT INTO ledger VALUES (2)").await.unwrap_err();
    assert_eq!(query_rows(&checker, "RESET ROLE; TABLE ledger").await, ["1"]);
}

#[tokio::test]
async fn a_time_zone_may_be_an_interval() {
    let (cluster, postgres) = (TestCluster::start_small(), ScratchPostgres::start().unwrap());
    let show = "SELECT current_setting('TimeZone'), timestamptz '2024-03-01 12:00Z'";
    let statements = [
        "SET TIME ZONE INTERVAL '+05:20' HOUR TO MINUTE",
        show,
        "BEGIN; SET LOCAL TIME ZONE INTERVAL '-8 hours'",
        show,
        "COMMIT",
        show,
        "SET TIME ZONE INTERVAL '-00:00' HOUR TO MINUTE",
        show,
        "SET TIME ZONE INTERVAL '1 day' -- fails",
        "SET TIME ZONE INTERVAL '300:00' -- fails",
        "SET TIME ZONE INTERVAL '-203:30' HOUR TO MINUTE -- fails",
        "SET TIME ZONE INTERVAL '45' HOUR TO MINUTE",
        show,
        "SET TIME ZONE INTERVAL '-2:10:30' HOUR TO MINUTE",
        show,
        "SET TIME ZONE INTERVAL '7' HOUR",
        show,
    ];
    assert_same_results(&cluster.connect(0).await, &connect_to(&postgres.get_url()).await, &statements).await;
}

#[tokio::test]
async fn current_setting_takes_expressions_and_fails_only_where_it_is_evaluated() {
    let (cluster, postgres) = (TestCluster::start_small(), ScratchPostgres::start().unwrap());
    let statements = [
        r#"CREATE TABLE names (name text, is_optional bool); SET depot.site = 'north "\ é'; SET statement_timeout = '90s'"#,
        "INSERT INTO names VALUES ('Depot.Site', false), ('depot.dock', true), ('statement_timeout', true), (NULL, false)",
        "SELECT current_setting(name, is_optional), current_setting(name, NULL) FROM names ORDER BY lower(name)",
        "SELECT current_setting(name) FROM names -- fails",
        "INSERT INTO names VALUES (current_setting('depot.' || 'site', true)) RETURNING name",
        "SELECT coalesce(current_setting('depot.site'), current_setting('depot.dock'))",
        "SELECT count(*) FROM names WHERE CASE WHEN current_user = 'postgres' THEN true ELSE name = current_setting('depot.dock') END",
        "SELECT CASE WHEN is_optional THEN current_setting('depot.dock') END FROM names -- fails",
    ];
    assert_same_results(&cluster.connect(0).await, &connect_to(&postgres.get_url()).await, &statements).await;
}

#[tokio::test]
async fn a_cursor_reads_the_settings_of_its_first_fetch() {
    let (cluster, postgres) = (TestCluster::start_small(), ScratchPostgres::start().unwrap());
    let declare = "DECLARE docks CURSOR FOR SELECT id, current_setting('depot.site') FROM docks WHERE site = current_setting('depot.site')";
    let statements = [
        "CREATE TABLE docks (id int, site text); INSERT INTO docks VALUES (1, 'north'), (2, 'south'); SET depot.site = north",
        "BEGIN; INSERT INTO docks VALUES (3, 'south'); DELETE FROM docks WHERE id = 2",
        declare,
        "SET depot.site = south; SET search_path = ''",
        "FETCH ALL docks",
        "ROLLBACK; BEGIN",
        declare,
        "DELETE FROM docks; SET depot.dock = 7",
        "FETCH ALL docks",
        "ROLLBACK",
    ];
    let client = cluster.connect(0).await;
    assert_same_results(&client, &connect_to(&postgres.get_url()).await, &statements).await;
    let late_fetch = format!("BEGIN; {declare}; DELETE FROM docks; SET depot.site = south; FETCH ALL docks");
    assert_eq!(query_error(&client, &late_fetch).await.0, "0A000");
}

#[tokio::test]
async fn date_style_cannot_tighten_the_mode_after_a_stale_read() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE docks (id int)").await;
    query_rows(&client, "SET transaction_isolation = 'bounded staleness 9s'").await;
    for change in [
        "SET DateStyle = ISO",
        "SELECT set_config('datestyle', 'ISO, transaction_isolation=bounded staleness 1s', false)",
    ] {
        assert_eq!(query_error(&client, &format!("TABLE docks; {change}; TABLE docks")).await.0, "25001");
        assert_eq!(query_rows(&client, SHOW_ISOLATION).await, ["bounded staleness 9s"]);
    }
}

#[tokio::test]
async fn pg_cursors_lists_the_open_cursors_of_the_session() {
    let (cluster, postgres) = (TestCluster::start_small(), ScratchPostgres::start().unwrap());
    let list = "SELECT name, statement, is_holdable, is_binary, is_scrollable, creation_time >= now() FROM pg_cursors ORDER BY 1";
    let statements = [
        "BEGIN",
        list,
        "DECLARE docks NO SCROLL CURSOR FOR SELECT 1",
        "DECLARE sites NO SCROLL CURSOR FOR SELECT 2",
        list,
        "CLOSE docks",
        list,
        "COMMIT",
        list,
    ];
    assert_same_results(&cluster.connect(0).await, &connect_to(&postgres.get_url()).await, &statements).await;
}

#[tokio::test]
async fn reset_all_under_a_savepoint_keeps_the_mode_of_the_transaction() {
    let cluster = TestCluster::start_small();
    let client = connect_to(&format!("{}?options=--transaction_isolation%3Dserializable", cluster.get_url(0))).await;
    query_rows(&client, "BEGIN ISOLATION LEVEL STRICT SERIALIZABLE; SAVEPOINT s; RESET ALL").await;
    assert_eq!(query_rows(&client, SHOW_ISOLATION).await, ["strict serializable"]);
    assert_eq!(query_rows(&client, &format!("COMMIT; {SHOW_ISOLATION}")).await, ["serializable"]);
}
