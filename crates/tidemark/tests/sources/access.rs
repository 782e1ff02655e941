//! Privileges, secrets, TLS and the DDL of sources.

use super::*;
use crate::common::{get_binary_path, query_error};

const PASSWORD: &str = "correct-horse";

fn read_logs(directory: &std::path::Path) -> String {
    let paths = std::fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path());
    let read_path = |path: std::path::PathBuf| match path.extension() {
        Some(extension) if extension == "log" => std::fs::read_to_string(path).unwrap_or_default(),
        _ => read_logs(&path),
    };
    paths.map(read_path).collect()
}

#[tokio::test]
async fn only_superusers_define_sources_and_nobody_writes_their_tables() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE SCHEMA feed; CREATE USER clerk; CREATE SECRET key AS 'k'").await;
    query_rows(&client, "CREATE SOURCE ticks FROM LOAD GENERATOR COUNTER FOR TABLES (counter AS feed.ticks)").await;
    assert_eq!(query_rows(&client, "SELECT count(*) > 0 FROM feed.ticks").await, ["t"]);
    query_rows(&client, "CREATE VIEW latest AS SELECT max(value) FROM feed.ticks").await;
    for (sql, expected) in [
        ("INSERT INTO feed.ticks VALUES (1)", "42809"),
        ("TRUNCATE ticks_progress", "42809"),
        ("ALTER TABLE feed.ticks ADD note text", "42809"),
        ("DROP TABLE ticks_progress", "42809"),
        ("DROP SOURCE ticks", "2BP01"),
        ("CREATE SECRET key AS 'other'", "42710"),
        ("ALTER SOURCE ticks ADD TABLES (counter)", "42710"),
        ("ALTER SOURCE ticks ADD TABLES (absent)", "42P01"),
        ("CREATE SOURCE other FROM LOAD GENERATOR COUNTER FOR ALL TABLES; TABLE counter", "25001"),
        (CREATE_SOURCE, "42704"),
    ] {
        assert_eq!(query_error(&client, sql).await.0, expected, "{sql}");
    }
    let url = cluster.get_url(0).replace("postgres@", "clerk@");
    let (clerk, connection) = tokio_postgres::connect(&url, tokio_postgres::NoTls).await.unwrap();
    tokio::spawn(connection);
    for sql in [
        "CREATE CONNECTION c TO POSTGRES (HOST 'h', USER 'u', DATABASE 'd')",
        "DROP SECRET key",
        "ALTER SOURCE ticks REFRESH",
    ] {
        assert_eq!(query_error(&clerk, sql).await.0, "42501", "{sql}");
    }
    assert_eq!(query_rows(&clerk, "SELECT count(*) FROM tidemark.secrets").await, ["0"]);
    query_rows(&client, "DROP SCHEMA public CASCADE").await;
    assert_eq!(query_rows(&client, "SELECT count(*) FROM tidemark.sources").await, ["0"]);
    assert_eq!(query_error(&client, "TABLE feed.ticks").await.0, "42P01");
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn tls_is_verified_and_the_password_is_shown_nowhere() {
    let (directory, upstream) = (tempfile::tempdir().unwrap(), Upstream::start(""));
    let mut command = std::process::Command::new(get_binary_path());
    assert!(
        command.arg("certificates").arg(directory.path()).arg("--hosts=127.0.0.1").output().unwrap().status.success()
    );
    let read_file = |name: &str| std::fs::read_to_string(directory.path().join(name)).unwrap();
    ["server.crt", "server.key"].into_iter().for_each(|name| upstream.write_file(name, &read_file(name)));
    upstream.write_file("pg_hba.conf", "host all postgres all trust\nhostssl all replicator all scram-sha-256\n");
    upstream.write_file("postgresql.auto.conf", "ssl = on\n");
    upstream.run_control(&["restart"]);
    let role = format!("CREATE USER replicator REPLICATION PASSWORD '{PASSWORD}'; GRANT SELECT ON docks TO replicator");
    let scripts = [DOCKS, &role, "ALTER TABLE docks ENABLE ROW LEVEL SECURITY", PUBLISH_ALL];
    let fixture = Fixture::connect_systems(TestCluster::start_small(), upstream, &scripts).await;
    let (client, observer) = (&fixture.client, fixture.cluster.connect(0).await);
    let alter_connection = async |options: &str| {
        let common =
            format!("PORT {}, USER 'replicator', DATABASE 'postgres', PASSWORD SECRET password", fixture.upstream.port);
        query_rows(client, &format!("ALTER CONNECTION tms TO POSTGRES ({common}, {options})")).await;
    };
    query_rows(client, "CREATE SECRET password AS 'wrong'").await;
    let authority = format!("SSL CERTIFICATE AUTHORITY '{}'", read_file("ca.crt"));
    for (options, cause) in [
        ("HOST '127.0.0.1'".to_owned(), "UnknownIssuer"),
        (format!("HOST 'localhost', {authority}"), "not valid for name"),
        (format!("HOST 'localhost', SSL MODE 'verify-ca', {authority}"), "password authentication failed"),
        ("HOST '127.0.0.1', SSL MODE 'require'".to_owned(), "password authentication failed"),
        (format!("HOST '127.0.0.1', {authority}"), "password authentication failed"),
    ] {
        alter_connection(&options).await;
        let (_, message) = query_error(client, CREATE_SOURCE).await;
        assert!(message.contains(cause), "{options}: {message}");
    }
    let mut shown = query_error(client, &format!("ALTER SECRET password '{PASSWORD}'")).await.1;
    query_rows(client, &format!("ALTER SECRET password AS '{PASSWORD}'")).await;
    shown += &query_rows(&observer, "TABLE pg_stat_activity; TABLE tidemark.secrets; TABLE tidemark.connections")
        .await
        .concat();
    query_rows(client, CREATE_SOURCE).await;
    // The policy would filter the snapshot, but not the stream.
    fixture.wait_for_error("stalled", &["row-level security"]).await;
    fixture.check_change("ALTER ROLE replicator BYPASSRLS", "TABLE docks").await;
    fixture.check_change("DELETE FROM docks WHERE id = 1", "TABLE docks").await;
    assert_eq!(query_error(client, "DROP SECRET password").await.0, "2BP01");
    shown += &read_logs(fixture.cluster.get_directory());
    assert!(
        shown.contains("ALTER SECRET") && shown.contains("started a source") && !shown.contains(PASSWORD),
        "{shown}"
    );
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn the_statements_of_the_tutorial_give_a_live_query() {
    let (cluster, upstream) = (TestCluster::start_small(), Upstream::start(""));
    let blocks = include_str!("../../../../docs/guide/tutorial.md").split("```");
    let scripts = Vec::from_iter(blocks.filter_map(|block| block.strip_prefix("postgresql")));
    upstream
        .query_rows(
            "CREATE TABLE shipments (id int PRIMARY KEY, status text); INSERT INTO shipments VALUES (1, 'open')",
        )
        .await;
    upstream.query_rows(scripts[0]).await;
    let client = cluster.connect(0).await;
    let mut rows = Vec::new();
    for statement in scripts[1].replace("5432", &upstream.port).lines() {
        rows.extend(query_rows(&client, statement).await);
    }
    assert_eq!(rows, ["open|1"]);
    upstream.query_rows("UPDATE shipments SET status = 'delivered'").await;
    wait_until_rows(&client, "TABLE shipments_by_status", &["delivered|1"]).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_verifier_may_have_more_than_100000_iterations() {
    // PostgreSQL 15 cannot derive it.
    let role = "CREATE USER replicator SUPERUSER PASSWORD 'SCRAM-SHA-256$100001:MDEyMzQ1Njc4OWFiY2RlZg==$qbriDqgb/nvbhY6QzRtOw1saniMnvdXIUvzU+Rv+RtE=:GKdA86gwv0q5fNkq9SOmMcY+T6kOILyP5qgORa5eYQA='";
    let fixture =
        Fixture::connect_systems(TestCluster::start_small(), Upstream::start(""), &[DOCKS, role, PUBLISH_ALL]).await;
    fixture.upstream.write_file("pg_hba.conf", "host all postgres all trust\nhost all replicator all scram-sha-256\n");
    fixture.upstream.run_control(&["restart"]);
    let options = format!(
        "HOST '127.0.0.1', PORT {}, USER 'replicator', DATABASE 'postgres', SSL MODE 'disable'",
        fixture.upstream.port
    );
    query_rows(&fixture.client, &format!("CREATE SECRET password AS '{PASSWORD}'")).await;
    query_rows(&fixture.client, &format!("ALTER CONNECTION tms TO POSTGRES ({options}, PASSWORD SECRET password)"))
        .await;
    query_rows(&fixture.client, CREATE_SOURCE).await;
    fixture.check_change("", "TABLE docks").await;
}
