//! Materialized views and subscribers of a deployment that was upgraded from format 1.

use tidemark_conformance::ScratchPostgres;
use tokio_postgres::NoTls;

use crate::common::{TestCluster, format_rows, query_error, query_integer, query_rows};
use crate::disk_format::format_1::{TOPOLOGY, extract_archive_directory, extract_directory};

async fn compare_corrected_views(cluster: &TestCluster) {
    let (client, reference) = (cluster.connect(0).await, ScratchPostgres::start().unwrap());
    let (postgres, connection) = tokio_postgres::connect(&reference.get_url(), NoTls).await.unwrap();
    tokio::spawn(connection);
    query_rows(&postgres, include_str!("../fixtures/format-1/corrected.sql")).await;
    // PostgreSQL does not maintain this view, whose table has changed.
    query_rows(&postgres, "REFRESH MATERIALIZED VIEW whole_row").await;
    let names = query_rows(&postgres, "SET TimeZone = 'UTC'; SELECT matviewname FROM pg_matviews").await;
    assert_eq!(names.len(), 15);
    let mut mismatches = Vec::new();
    for name in names {
        let expected = query_rows(&postgres, &format!("TABLE {name}")).await;
        let result = client.simple_query(&format!("TABLE {name}")).await;
        let mut results = [result.map_or_else(|error| vec![format!("{error:?}")], |rows| format_rows(&rows)), expected];
        results.iter_mut().for_each(|rows| rows.sort());
        if results[0] != results[1] {
            mismatches.push(format!("{name} returned {:?}, expected {:?}", results[0], results[1]));
        }
    }
    assert!(mismatches.is_empty(), "{}", mismatches.join("\n"));
}

#[tokio::test]
async fn the_views_of_a_data_directory_get_the_answers_of_postgres() {
    let mut cluster = TestCluster::start_in(extract_archive_directory("corrected.tar.gz", "data"), &TOPOLOGY);
    compare_corrected_views(&cluster).await;
    cluster.crash_and_restart();
    compare_corrected_views(&cluster).await;
}

#[tokio::test]
async fn the_views_of_a_backup_get_the_answers_of_postgres() {
    let backup_directory = extract_archive_directory("corrected.tar.gz", "backup");
    let cluster = TestCluster::start(&TOPOLOGY);
    let output = cluster.run_tool(&["restore", backup_directory.path().to_str().unwrap()]);
    assert!(output.status.success(), "{output:?}");
    compare_corrected_views(&cluster).await;
}

#[tokio::test]
async fn only_stored_rows_are_resumed_from_before_the_upgrade() {
    let mut cluster = TestCluster::start_in(extract_directory("data"), &TOPOLOGY);
    cluster.crash_and_restart();
    let client = cluster.connect(0).await;
    let position = query_integer(&client, "SELECT max(created_at) FROM tidemark.objects").await;
    query_rows(&client, "INSERT INTO billing.invoices VALUES (2)").await;
    let time = query_integer(&client, "SHOW last_commit_timestamp").await;
    let format_resume = |column, position| {
        format!(
            "SUBSCRIBE (SELECT {column} FROM billing.invoices) WITH (SNAPSHOT = false) AS OF {position} UP TO {time} + 1"
        )
    };
    assert_eq!(query_rows(&client, &format_resume("id", position)).await, [format!("{time}|1|2")]);
    assert_eq!(query_error(&client, &format_resume("to_json(id)", position)).await.0, "72000");
    assert_eq!(query_rows(&client, &format_resume("to_json(id)", time - 1)).await, [format!("{time}|1|2")]);
}
