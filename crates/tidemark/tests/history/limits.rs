//! History above the memory budget moves to disk, and no limit removes a retained time.

use tokio_postgres::Client;

use crate::history::*;

const BUDGET_BYTES: f64 = 1e6;
const BUDGET_FLAGS: [&str; 2] =
    ["--set=ingest.history-budget-bytes=1000000", "--set=compute.history-budget-bytes=1000000"];

/// Gives the ten rows of `notes` the `versions` in turn. Each adds 400 kB of changes, and deletes or inserts a row.
async fn write_versions(client: &Client, versions: std::ops::Range<usize>, reads: &mut RecordedReads) {
    for version in versions {
        let sql = format!(
            "INSERT INTO notes SELECT id, rpad('{version}', 20000, 'x') FROM generate_series(0, 10) id
                ON CONFLICT (id) DO UPDATE SET body = excluded.body;
            DELETE FROM notes WHERE id = {version} % 10"
        );
        query_rows(client, &sql).await;
        reads.record_results(client).await;
    }
}

#[tokio::test]
async fn held_changes_above_the_budget_are_read_from_disk() {
    let (mut cluster, client) =
        start_cluster(1, &[&BUDGET_FLAGS[..], &["--set=coordinator.resume-history=1h"]].concat()).await;
    let schema = "CREATE TABLE notes (id int PRIMARY KEY, body text);
        CREATE MATERIALIZED VIEW pages AS SELECT id, -id AS rank, body FROM notes; CREATE INDEX ON pages (rank)";
    query_rows(&client, schema).await;
    let subscriber = connect_client(&cluster).await;
    query_rows(&subscriber, "BEGIN; DECLARE changes CURSOR FOR SUBSCRIBE pages WITH (PROGRESS); FETCH 1 changes").await;
    wait_until_true(&client, "SELECT count(*) > 0 FROM tidemark.holds WHERE kind = 'subscription'").await;
    query_rows(&subscriber, "COMMIT").await;
    let mut reads = RecordedReads::new(&[
        "SELECT id, md5(body) FROM notes ORDER BY id",
        "SELECT md5(body) FROM pages WHERE id = 3",
        "SELECT id FROM pages WHERE rank < 0 ORDER BY rank LIMIT 6",
    ]);
    write_versions(&client, 0..40, &mut reads).await;
    for node in cluster.list_nodes().iter().filter(|node| ["ingest", "compute"].contains(&node.role.as_str())) {
        wait_for_metric(&cluster, &node.name, "tidemark_history_file_bytes", |bytes| bytes > 10.0 * BUDGET_BYTES).await;
        wait_for_metric(&cluster, &node.name, "tidemark_history_bytes", |bytes| bytes <= BUDGET_BYTES).await;
    }
    reads.assert_retained(&client).await;
    let (first_timestamp, last_timestamp) = (reads.results[0].0, reads.results[39].0);
    let subscription = format!(
        "SUBSCRIBE (SELECT rtrim(body, 'x') FROM pages WHERE id = 10) AS OF {first_timestamp} UP TO {last_timestamp}"
    );
    let changes = query_rows(&client, &subscription).await;
    let insertions = changes.iter().filter_map(|change| change.split_once("|1|")?.1.parse::<usize>().ok());
    assert!(insertions.eq(0..40), "{changes:?}");

    // The rebuilt view replays the table's files into files of its own.
    wait_until_true(&client, &format!("SELECT mz_now() > {last_timestamp} + 6000")).await;
    cluster.crash_and_restart();
    reads.assert_retained(&connect_client(&cluster).await).await;
}

#[tokio::test]
async fn a_full_archive_refuses_the_writes_to_its_inputs_until_its_retention_is_shortened() {
    let (_cluster, client) = start_cluster(1, &["--set=ingest.history-quota-bytes=12000000"]).await;
    let schema = "CREATE TABLE notes (version int); INSERT INTO notes VALUES (0); CREATE TABLE drafts (id int);
        CREATE MATERIALIZED VIEW pages WITH (RETAIN HISTORY FOR '1h') AS
            SELECT version, rpad(version::text, 400000, 'x') FROM notes";
    query_rows(&client, schema).await;
    let mut reads = RecordedReads::new(&["SELECT version FROM pages"]);
    let update = "UPDATE notes SET version = least(version + 1, 20)";
    let error = wait_until(async || {
        reads.record_results(&client).await;
        client.batch_execute(update).await.err().ok_or("the update is accepted".into())
    })
    .await;
    let error = error.as_db_error().unwrap();
    assert!(error.code().code() == "53100" && error.hint().unwrap().contains("shorten RETAIN HISTORY"), "{error:?}");
    // Only a snapshot, of 400 kB, may exceed the quota.
    let archives = "SELECT is_full, gap_count, file_bytes < 12500000 FROM tidemark.archives";
    assert_eq!(query_rows(&client, archives).await, ["t|0|t"]);
    query_rows(&client, "INSERT INTO drafts VALUES (1)").await;
    reads.results.dedup_by_key(|(_, results)| results.clone());
    reads.assert_retained(&client).await;
    query_rows(&client, "ALTER MATERIALIZED VIEW pages SET (RETAIN HISTORY FOR '1s')").await;
    wait_until(async || client.batch_execute(update).await.map_err(|error| error.to_string())).await;
}

#[tokio::test]
async fn an_outage_that_exceeds_the_quota_loses_no_time() {
    check_outage_above_quota("--set=ingest.history-quota-bytes=10000000", 50).await;
}

#[tokio::test]
async fn an_outage_whose_changes_fit_the_memory_but_no_file_loses_no_time() {
    check_outage_above_quota("--set=ingest.history-quota-bytes=100000", 20).await;
}

/// Writes `version_count` versions while a retained view is down.
async fn check_outage_above_quota(quota_flag: &str, version_count: usize) {
    let flags = [quota_flag, "--set=coordinator.resume-history=2s"];
    let (mut cluster, client) = start_cluster(1, &[BUDGET_FLAGS, flags].concat()).await;
    let schema = "CREATE TABLE notes (id int PRIMARY KEY, body text); CREATE TABLE drafts (id int);
        CREATE MATERIALIZED VIEW summary WITH (RETAIN HISTORY FOR '1h') AS SELECT sum(id) FROM notes";
    query_rows(&client, schema).await;
    let mut reads = RecordedReads::new(&["SELECT sum(id) FROM notes"]);
    write_versions(&client, 0..1, &mut reads).await;
    wait_until_archived(&client, "summary", reads.results[0].0, 1).await;

    let worker = cluster.get_node("compute-0");
    worker.send_signal(libc::SIGSTOP);
    write_versions(&client, 1..version_count, &mut reads).await;
    wait_for_metric(&cluster, "ingest-0", "tidemark_history_write_failures_total", |count| count > 0.0).await;
    wait_until_compacted(&client, "drafts", reads.results[version_count - 1].0).await;
    worker.send_signal(libc::SIGKILL);
    write_versions(&client, version_count..version_count + 1, &mut reads).await;
    wait_until_archived(&client, "summary", reads.results[version_count].0, 1).await;

    assert_eq!(query_rows(&client, "SELECT gap_count FROM tidemark.archives").await, ["0"]);
    cluster.crash_and_restart();
    reads.queries = &["SELECT * FROM summary"];
    reads.assert_retained(&connect_client(&cluster).await).await;
}

#[tokio::test]
async fn writes_are_refused_before_retained_changes_that_fit_no_file_are_dropped() {
    let flags = ["--set=ingest.history-quota-bytes=100000", "--set=ingest.checkpoint-bytes=10000000000"];
    let (_cluster, client) = start_cluster(1, &[BUDGET_FLAGS, flags].concat()).await;
    let schema = "CREATE TABLE pages (id int PRIMARY KEY, version int, body text) WITH (RETAIN HISTORY FOR '1h');
        CREATE TABLE drafts (id int PRIMARY KEY); INSERT INTO pages VALUES (1, 0, '')";
    query_rows(&client, schema).await;
    let (update, mut timestamps) = ("UPDATE pages SET version = version + 1, body = repeat('x', 4 << 20)", Vec::new());
    let error = loop {
        match client.batch_execute(update).await {
            Ok(()) => timestamps.push(query_integer(&client, "SHOW last_commit_timestamp").await),
            Err(error) => break error,
        }
        assert!(timestamps.len() < 120, "960 MiB of changes were accepted");
    };
    assert_eq!(error.code().map(|state| state.code()), Some("53100"), "{error:?}");
    query_rows(&client, "INSERT INTO drafts VALUES (1)").await;
    assert_eq!(query_integer(&client, "SELECT version FROM pages").await, timestamps.len() as i64);
    assert_eq!(
        query_integer(&client, &format!("SELECT version FROM pages WHERE id = 1 AS OF {}", timestamps[0])).await,
        1
    );
    query_rows(&client, "ALTER TABLE pages RESET (RETAIN HISTORY)").await;
    wait_until(async || client.batch_execute(update).await.map_err(|error| error.to_string())).await;
}
