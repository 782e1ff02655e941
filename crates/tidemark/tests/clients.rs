//! Real PostgreSQL clients and the example programs. `tests/clients/run` installs and runs them.

use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use crate::common::{TestCluster, query_rows, wait_until_rows};

fn get_repository_path(relative_path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(relative_path)
}

/// Runs `command`, which must succeed, and returns its output.
fn run_command(command: &mut Command) -> String {
    let output = command.output().unwrap_or_else(|error| panic!("cannot run {command:?}: {error}"));
    assert!(output.status.success(), "{command:?} failed: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

fn run_psql(cluster: &TestCluster, arguments: &[&str]) -> String {
    run_command(Command::new("psql").args([&cluster.get_url(0), "-XAq", "-v", "ON_ERROR_STOP=1"]).args(arguments))
}

fn start_with_schema() -> TestCluster {
    let cluster = TestCluster::start_small();
    run_psql(&cluster, &["-f", get_repository_path("tests/clients/schema.sql").to_str().unwrap()]);
    cluster
}

/// Runs a program of `tests/clients`, which checks its own results.
fn run_client(interpreter: &mut Command, file_name: &str) {
    let cluster = start_with_schema();
    run_command(interpreter.arg(get_repository_path("tests/clients").join(file_name)).arg(cluster.get_url(0)));
}

#[test]
#[ignore = "needs tests/clients/run"]
fn psycopg_reads_writes_and_subscribes() {
    run_client(&mut Command::new("python3"), "psycopg_client.py");
}

#[test]
#[ignore = "needs tests/clients/run"]
fn asyncpg_pool_reads_writes_and_subscribes() {
    run_client(&mut Command::new("python3"), "asyncpg_client.py");
}

#[test]
#[ignore = "needs tests/clients/run"]
fn adbc_reads_typed_columns_and_ingests() {
    run_client(&mut Command::new("python3"), "adbc_client.py");
}

#[test]
#[ignore = "needs tests/clients/run"]
fn sqlalchemy_reflects_reads_and_subscribes() {
    run_client(&mut Command::new("python3"), "sqlalchemy_client.py");
}

#[test]
#[ignore = "needs tests/clients/run"]
fn node_postgres_reads_and_subscribes() {
    run_client(&mut Command::new("node"), "node_client.js");
}

#[test]
#[ignore = "needs tests/clients/run"]
fn jdbc_lists_metadata_reads_and_subscribes() {
    let driver_path = std::env::var("JDBC_DRIVER").unwrap();
    run_client(Command::new("java").args(["-cp", &driver_path]), "JdbcClient.java");
}

#[test]
#[ignore = "needs tests/clients/run"]
fn psql_describes_copies_reads_and_subscribes() {
    let cluster = start_with_schema();
    let csv_path = cluster.get_directory().join("docks.csv");
    std::fs::write(&csv_path, "\u{feff}id;site\r\n7;\"south\r\ngate\"\r\n").unwrap();
    let copy = format!("\\copy docks (id, site) FROM '{}' (FORMAT csv, HEADER, DELIMITER ';')", csv_path.display());
    run_psql(&cluster, &["-c", &copy]);
    let cases = [
        ("\\d", "public|busy_sites|view|postgres"),
        ("\\dt", "public|docks|table|postgres"),
        ("\\dm", "public|site_load|materialized view|postgres"),
        ("\\di", "public|docks_site|index|postgres|docks"),
        ("\\d docks", "site|character varying(20)||not null|"),
        ("\\d+ site_load", "pallets|bigint|"),
        ("\\d docks_site", "site|character varying(20)|yes|site"),
        ("\\dn", "public|postgres"),
        ("\\du", "postgres|Superuser"),
        ("\\l", "postgres|postgres|UTF8|C|C"),
        ("\\copy (SELECT site FROM docks WHERE id = 7) TO STDOUT", "south\\r\\ngate\n"),
        ("BEGIN READ ONLY; SELECT pallets FROM site_load WHERE site = 'north'; COMMIT", "pallets\n7\n"),
        ("BEGIN; DECLARE changes CURSOR FOR SUBSCRIBE site_load; FETCH ALL changes", "|1|north|7"),
    ];
    for (command, expected) in cases {
        let output = run_psql(&cluster, &["-c", command]);
        assert!(output.contains(expected), "{command} printed {output}");
    }
}

#[test]
#[ignore = "needs tests/clients/run"]
fn pgbench_runs_pipelines_in_every_protocol() {
    let cluster = start_with_schema();
    let statements = "BEGIN;\nSELECT site FROM docks WHERE id = :id;\nSELECT * FROM site_load;\nCOMMIT;\n\
        UPDATE docks SET pallets = pallets + 1 WHERE id = :id;\n";
    let pipeline = format!("\\startpipeline\n{statements}\\endpipeline\n");
    for (protocol, body) in [("simple", statements), ("extended", &pipeline), ("prepared", &pipeline)] {
        let script_path = cluster.get_directory().join("script.sql");
        std::fs::write(&script_path, format!("\\set id random(1, 2)\n{body}")).unwrap();
        let arguments = [&cluster.get_url(0), "-n", "-c", "2", "-t", "5", "-M", protocol, "-f"];
        run_command(Command::new("pgbench").args(arguments).arg(script_path));
    }
    assert_eq!(run_psql(&cluster, &["-tc", "SELECT pallets FROM site_load"]), "37\n");
}

/// An example program that is killed when this is dropped.
struct ExampleProcess(Child);

impl ExampleProcess {
    fn start(file_name: &str, arguments: &[&str]) -> Self {
        let mut command = Command::new("python3");
        command.arg(get_repository_path("examples").join(file_name)).args(arguments).stdout(Stdio::null());
        Self(command.spawn().unwrap())
    }
}

impl Drop for ExampleProcess {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}

#[tokio::test]
#[ignore = "needs tests/clients/run"]
async fn feed_loader_stores_each_row_once_despite_crashes_and_a_second_loader() {
    let cluster = TestCluster::start(&["--coordinators=1", "--ingest-workers=1", "--clusters=1"]);
    let observer = cluster.connect(1).await;
    let lines: String = (0..3000).map(|id| format!("{id},north,2024-01-02 03:04:05\n")).collect();
    let csv_path = cluster.get_directory().join("scans.csv");
    std::fs::write(&csv_path, format!("shipment_id,site,scanned_at\n{lines}")).unwrap();
    let url = cluster.get_url(0);
    let start_loader =
        || ExampleProcess::start("feed_loader.py", &[&url, csv_path.to_str().unwrap(), "--batch-size=10"]);

    let killed_loader = start_loader();
    wait_until_rows(&observer, "SELECT relname FROM pg_class WHERE relname = 'scans'", &["scans"]).await;
    wait_until_rows(&observer, "SELECT count(*) >= 100 FROM scans", &["t"]).await;
    drop(killed_loader);
    let mut loaders = [start_loader(), start_loader()];
    wait_until_rows(&observer, "SELECT count(*) >= 1000 FROM scans", &["t"]).await;
    cluster.get_node("frontend-0").send_signal(libc::SIGKILL);
    assert!(loaders.iter_mut().all(|loader| loader.0.wait().unwrap().success()));
    assert_eq!(query_rows(&observer, "SELECT count(*), count(DISTINCT shipment_id) FROM scans").await, ["3000|3000"]);
}

#[tokio::test]
#[ignore = "needs tests/clients/run"]
async fn feed_loader_follows_the_header_and_the_dates_and_refuses_another_file() {
    let cluster = TestCluster::start_small();
    let path = cluster.get_directory().join("scans.csv");
    let is_loaded = |text: &str| {
        std::fs::write(&path, text).unwrap();
        let arguments = [&cluster.get_url(0), path.to_str().unwrap(), "--batch-size=1"];
        ExampleProcess::start("feed_loader.py", &arguments).0.wait().unwrap().success()
    };
    let first_file = "Site,scanned_at,shipment_id\n7,02/03/2024,1\n8,02/28/2024,2\n";
    assert!(is_loaded(first_file));
    assert!(!is_loaded("site,scanned_at,shipment_id\n7,2024-05-01,3\n7,2024-05-01,4\n7,2024-05-01,5\n"));
    for incomplete_row in ["9,03/01/2024,", "9,03/01/2024,5", "9,03/01/2024,\"5\n"] {
        assert!(!is_loaded(&format!("{first_file}{incomplete_row}")), "{incomplete_row}");
    }
    assert!(is_loaded(&format!("{first_file}9,03/01/2024,6\n")));
    let sql = "SELECT shipment_id, site, scanned_at::date FROM scans ORDER BY 1";
    assert_eq!(
        query_rows(&cluster.connect(0).await, sql).await,
        ["1|7|2024-02-03", "2|8|2024-02-28", "6|9|2024-03-01"]
    );
}

#[tokio::test]
#[ignore = "needs tests/clients/run"]
async fn alerting_job_records_each_alert_once_across_restarts() {
    let cluster = TestCluster::start_small();
    let (client, url) = (cluster.connect(0).await, cluster.get_url(0));
    let mut job = ExampleProcess::start("alerting_job.py", &[&url]);
    wait_until_rows(&client, "SELECT relname FROM pg_class WHERE relname = 'alerts'", &["alerts"]).await;
    // One shipment becomes late every 4 ms, whether or not the job runs.
    let sql =
        "INSERT INTO shipments SELECT id, now() + id * INTERVAL '4 ms', id % 5 = 0 FROM generate_series(1, 1000) AS id";
    query_rows(&client, sql).await;
    for lifetime_ms in [500, 700, 400, 900, 600] {
        tokio::time::sleep(Duration::from_millis(lifetime_ms)).await;
        drop(job);
        job = ExampleProcess::start("alerting_job.py", &[&url]);
    }
    wait_until_rows(&client, "SELECT max(shipment_id) FROM alerts", &["999"]).await;
    assert_eq!(query_rows(&client, "SELECT count(*), count(DISTINCT shipment_id) FROM alerts").await, ["800|800"]);
}

#[test]
#[ignore = "needs tests/clients/run"]
fn alembic_migrates_a_table_under_a_view() {
    run_client(&mut Command::new("python3"), "alembic_client.py");
}

#[test]
#[ignore = "needs tests/clients/run"]
fn dbt_builds_a_project_and_replaces_views_in_place() {
    run_client(&mut Command::new("python3"), "dbt_client.py");
}

#[test]
#[ignore = "needs tests/clients/run"]
fn the_output_of_pg_dump_loads_into_postgres_and_tidemark() {
    let (source, target) = (TestCluster::start_small(), TestCluster::start_small());
    let postgres = tidemark_conformance::ScratchPostgres::start().unwrap();
    let run_script = |url: &str, arguments: &[&str]| {
        run_command(Command::new("psql").args([url, "-XAtq", "-v", "ON_ERROR_STOP=1"]).args(arguments))
    };
    let [schema, queries] = ["dump_schema.sql", "dump_queries.sql"]
        .map(|name| get_repository_path("tests/clients").join(name).display().to_string());
    let dump = source.get_directory().join("dump.sql").display().to_string();
    let load_and_query = |url: &str, path: &str| {
        run_script(url, &["-c", "CREATE ROLE clerk", "-f", path]);
        run_script(url, &["-f", &queries])
    };
    let expected = load_and_query(&source.get_url(0), &schema);
    assert!(expected.contains("north|30"), "{expected}");
    run_command(Command::new("pg_dump").args([&source.get_url(0), "-f", &dump]));
    for url in [postgres.get_url(), target.get_url(0)] {
        assert_eq!(load_and_query(&url, &dump), expected, "{url}");
    }
}
