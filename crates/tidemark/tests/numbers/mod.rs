//! Numbers, intervals, time zones and format templates, compared with PostgreSQL.

use std::path::Path;

use crate::common::{TestCluster, query_rows};
use futures::{SinkExt, TryStreamExt};
use tidemark_conformance::{Endpoints, ScratchPostgres, scripts};
use tokio_postgres::{Client, NoTls};

async fn assert_script_matches_postgres(file_name: &str) {
    let (cluster, postgres) = (TestCluster::start_small(), ScratchPostgres::start().unwrap());
    let endpoints = Endpoints { tidemark: cluster.get_url(0), postgres: postgres.get_url() };
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/numbers").join(file_name);
    let report = scripts::run_suite(&endpoints, &scripts::Config { path, mutation_count: 0, seed: 0 }).await.unwrap();
    assert!(report.differences.is_empty() && report.view_read_count > 0, "{report}");
}

#[tokio::test]
async fn interval_qualifiers_match_postgres() {
    assert_script_matches_postgres("interval_qualifiers.sql").await;
}

#[tokio::test]
async fn time_zones_match_postgres() {
    assert_script_matches_postgres("time_zones.sql").await;
}

#[tokio::test]
async fn format_templates_match_postgres() {
    assert_script_matches_postgres("format_templates.sql").await;
}

#[tokio::test]
async fn wide_numerics_match_postgres() {
    assert_script_matches_postgres("wide_numerics.sql").await;
}

#[tokio::test]
async fn reals_match_postgres() {
    assert_script_matches_postgres("reals.sql").await;
}

/// British Columbia stays at UTC-7 from March 2026 on. The reference server's zone database can be older than that.
#[tokio::test]
async fn zone_rules_of_2026_apply() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    let statements = "CREATE TABLE scans (id int PRIMARY KEY, at timestamptz);
        CREATE MATERIALIZED VIEW local_scans AS SELECT id, at AT TIME ZONE 'America/Vancouver' AS at FROM scans";
    client.batch_execute(statements).await.unwrap();
    client.batch_execute("INSERT INTO scans VALUES (1, '2025-01-08 07:30Z'), (2, '2027-01-08 07:30Z')").await.unwrap();
    let rows = query_rows(&client, "SELECT at FROM local_scans ORDER BY id").await;
    assert_eq!(rows, ["2025-01-07 23:30:00", "2027-01-08 00:30:00"]);
}

async fn copy_in(client: &Client, format: &str, data: &[u8]) {
    let mut sink = Box::pin(client.copy_in(&format!("COPY t FROM STDIN (FORMAT {format})")).await.unwrap());
    sink.send(bytes::Bytes::copy_from_slice(data)).await.unwrap();
    sink.as_mut().finish().await.unwrap();
}

async fn copy_out_binary(client: &Client, query: &str) -> Vec<u8> {
    let stream = client.copy_out(&format!("COPY ({query}) TO STDOUT (FORMAT binary)")).await.unwrap();
    stream.try_collect::<Vec<_>>().await.unwrap().concat()
}

#[tokio::test]
async fn copy_keeps_wide_numerics_and_applies_interval_qualifiers() {
    let (cluster, reference) = (TestCluster::start_small(), ScratchPostgres::start().unwrap());
    let (postgres, connection) = tokio_postgres::connect(&reference.get_url(), NoTls).await.unwrap();
    tokio::spawn(connection);
    let source =
        "SELECT n, interval '1 day 02:03' FROM unnest(ARRAY[1e131071 + 1e-16383, -1e40 - 0.5, 0e-300, 1e60]) n";
    let binary_rows = copy_out_binary(&postgres, source).await;
    let mut exports = Vec::new();
    for client in [&cluster.connect(0).await, &postgres] {
        client.batch_execute("CREATE TABLE t (n numeric PRIMARY KEY, duration interval day to hour)").await.unwrap();
        copy_in(client, "csv", b"1e-250,5\n0.1234567890123456789012345678901234567890123,1 2\n").await;
        copy_in(client, "binary", &binary_rows).await;
        exports.push(copy_out_binary(client, "SELECT *, n::text FROM t ORDER BY 1").await);
    }
    assert!(exports[0] == exports[1], "the binary exports differ");
}

/// The GNU C library rounds these results to a neighbouring value.
#[tokio::test]
async fn float_functions_do_not_depend_on_the_c_library() {
    let cluster = TestCluster::start_small();
    let rows =
        crate::common::query_rows(&cluster.connect(0).await, "VALUES (exp(5.66::float8)), (log(0.17::float8))").await;
    assert_eq!(rows, ["287.1486425560543", "-0.769551078621726"]);
}
