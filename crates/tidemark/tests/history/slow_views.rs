//! A view that is slow or down returns, and keeps what it needs for that.

use crate::history::*;

const RESUME_FLAG: &str = "--set=coordinator.resume-history=6s";

#[tokio::test]
async fn an_overloaded_view_abandons_its_backlog() {
    let (cluster, client) = start_cluster(1, &["--set=coordinator.resume-history=2s"]).await;
    let schema = "CREATE TABLE jobs (id int PRIMARY KEY, size int); INSERT INTO jobs VALUES (1, 1);
        CREATE MATERIALIZED VIEW work WITH (PARTITIONS = 1) AS
            SELECT count(*) FROM jobs, generate_series(1, size) step WHERE md5(repeat(step::text, 1000)) <> ''";
    query_rows(&client, schema).await;
    assert_eq!(query_rows(&client, "TABLE work").await, ["1"]);
    // The lag bound follows the only view, so pacing would otherwise slow the updates until no backlog forms.
    cluster.get_node("compute-0").send_signal(libc::SIGSTOP);
    for size in 20_000..20_150 {
        query_rows(&client, &format!("UPDATE jobs SET size = {size}")).await;
    }
    query_rows(&client, "UPDATE jobs SET size = 7").await;
    cluster.get_node("compute-0").send_signal(libc::SIGCONT);
    wait_for_metric(&cluster, "compute-0", "tidemark_view_rebuilds_total", |count| count > 0.0).await;
    assert_eq!(query_rows(&client, "TABLE work").await, ["7"]);
}

#[tokio::test]
async fn a_subscriber_outlives_an_outage_of_its_view_that_exceeds_the_resume_history() {
    let flags = [RESUME_FLAG, "--set=compute.rebuild-lookback=100ms", "--restart-delay=10s"];
    let (cluster, client) = start_cluster(1, &flags).await;
    let schema = "CREATE TABLE visits (id int PRIMARY KEY, site int);
        CREATE MATERIALIZED VIEW sites WITH (PARTITIONS = 2) AS SELECT site, count(*) FROM visits GROUP BY site;
        CREATE MATERIALIZED VIEW busiest AS SELECT coalesce(max(count), 0) FROM sites";
    query_rows(&client, schema).await;
    let subscriber = connect_client(&cluster).await;
    query_rows(&subscriber, "BEGIN; DECLARE changes CURSOR FOR SUBSCRIBE busiest; FETCH 1 changes").await;
    wait_until_true(&client, "SELECT count(*) > 0 FROM tidemark.holds WHERE kind = 'subscription'").await;
    cluster.get_node("compute-0").send_signal(libc::SIGKILL);
    query_rows(&client, "INSERT INTO visits VALUES (1, 4), (2, 4)").await;
    let timestamp = query_integer(&client, "SHOW last_commit_timestamp").await;
    let mut changes = query_rows(&subscriber, "FETCH 2 changes").await;
    changes.sort_unstable();
    assert_eq!(changes, [format!("{timestamp}|-1|0"), format!("{timestamp}|1|2")]);
}

#[tokio::test]
async fn a_view_that_keeps_up_with_a_lagging_input_keeps_its_subscriber() {
    let flags = ["--set=coordinator.resume-history=2s", "--set=coordinator.node-timeout=120s"];
    let (cluster, client) = start_cluster(1, &flags).await;
    let schema = "CREATE TABLE jobs (id int PRIMARY KEY, size int); INSERT INTO jobs VALUES (1, 2);
        CREATE MATERIALIZED VIEW work WITH (PARTITIONS = 1, RETAIN HISTORY FOR '1h') AS
            SELECT count(*)::int AS size FROM jobs, generate_series(1, size) step WHERE md5(repeat(step::text, 1000)) <> '';
        CREATE MATERIALIZED VIEW half WITH (PARTITIONS = 1) AS
            SELECT count(*) FROM work, generate_series(1, size / 2) step WHERE md5(repeat(step::text, 1000)) <> ''";
    query_rows(&client, schema).await;
    let subscriber = connect_client(&cluster).await;
    query_rows(&subscriber, "BEGIN; DECLARE changes CURSOR FOR SUBSCRIBE half; FETCH 1 changes").await;
    let (counts, worker) = (10_000..10_030, cluster.get_node("compute-0"));
    worker.send_signal(libc::SIGSTOP);
    let first_timestamp = query_integer(&client, "SELECT mz_now()").await;
    for count in counts.clone() {
        query_rows(&client, &format!("UPDATE jobs SET size = 2 * {count}")).await;
    }
    // If `work` caught up, `half` could be left with a backlog of its own, which it may abandon. So `work` never finishes
    // this step, and it starts so late that it always has over half the lag of `half`, whichever gets more CPU time.
    query_rows(&client, "UPDATE jobs SET size = 50000000").await;
    let last_timestamp = query_integer(&client, "SHOW last_commit_timestamp").await;
    wait_until_true(&client, &format!("SELECT mz_now() > {}", 2 * last_timestamp - first_timestamp)).await;
    worker.send_signal(libc::SIGCONT);
    for count in counts {
        let changes = query_rows(&subscriber, "FETCH 2 changes").await;
        assert!(changes.iter().any(|change| change.ends_with(&format!("|1|{count}"))), "{count}: {changes:?}");
    }
}
