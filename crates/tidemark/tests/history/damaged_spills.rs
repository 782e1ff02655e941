//! A view replays the times of a damaged spill before its archive passes them.

use crate::history::*;

#[tokio::test]
async fn damaged_spills_of_a_view_and_of_its_input_leave_no_gap() {
    let (mut cluster, client) = start_cluster(1, &["--set=compute.history-budget-bytes=1"]).await;
    // Until the archiver can write, only the spills have the changes of the views.
    let archive_directory = cluster.get_node("ingest-0").data_dir.join("history");
    std::fs::remove_dir(&archive_directory).unwrap();
    let schema = "CREATE TABLE notes (id int PRIMARY KEY, body text);
        CREATE MATERIALIZED VIEW pages WITH (PARTITIONS = 1) AS SELECT id, max(body) AS body FROM notes GROUP BY id;
        CREATE MATERIALIZED VIEW titles WITH (RETAIN HISTORY FOR '1h') AS SELECT id, upper(body) FROM pages";
    query_rows(&client, schema).await;
    let (mut reads, mut last_timestamp) = (RecordedReads::new(&["SELECT count(*), sum(id) FROM titles"]), 0);
    for id in 0..20 {
        query_rows(&client, &format!("INSERT INTO notes VALUES ({id}, repeat('x', 10000))")).await;
        last_timestamp = reads.record_results(&client).await;
    }
    wait_for_metric(&cluster, "compute-0", "tidemark_history_file_bytes", |byte_count| byte_count > 4e5).await;
    wait_for_metric(&cluster, "compute-0", "tidemark_history_bytes", |byte_count| byte_count < 1e4).await;
    for path in list_history_files(&cluster, "compute-0") {
        std::fs::write(path, "damaged").unwrap();
    }
    std::fs::create_dir(&archive_directory).unwrap();
    wait_until_archived(&client, "titles", last_timestamp, 1).await;
    assert!(cluster.get_node("compute-0").fetch_metric("tidemark_history_corrupt_files_total").await > 0.0);
    reads.assert_retained(&client).await;
    wait_until_compacted(&client, "notes", last_timestamp).await;
    cluster.crash_and_restart();
    reads.assert_retained(&connect_client(&cluster).await).await;
}
