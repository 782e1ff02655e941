//! The views of a compute worker share a memory limit.

use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

use crate::common::{TestCluster, query_error, query_integer, query_rows, wait_until, wait_until_rows};
use crate::resource_limits::{assert_peak_within_cap, build_flags, restart_node};

const LIMIT_FLAG: &str = "--set=compute.total-view-memory-limit-bytes=30000000";

async fn wait_until_stopped(client: &Client, view: &str) {
    wait_until(async || {
        let error = client.simple_query(&format!("SELECT count(*) FROM {view}")).await.err().ok_or("it serves")?;
        let error = error.as_db_error().unwrap();
        assert_eq!(error.code(), &SqlState::OUT_OF_MEMORY);
        assert!(error.message().contains(view) && error.message().contains("limit-bytes=30000000"), "{error}");
        Ok(())
    })
    .await;
}

async fn wait_for_row_count(client: &Client, view: &str, expected: i64) {
    let sql = format!("SELECT count(*) FROM {view}");
    let row = wait_until(async || client.query_one(&sql, &[]).await.map_err(|error| format!("{error:?}"))).await;
    assert_eq!(row.get::<_, i64>(0), expected);
}

#[tokio::test]
async fn a_view_past_the_total_limit_stops_while_the_others_serve() {
    let flags = [LIMIT_FLAG, "--set=compute.rebuild-lookback=0s"];
    let cluster = TestCluster::start(&build_flags(&flags));
    let client = cluster.connect(0).await;
    let create_view = async |name: &str, row_bytes: usize| {
        let query = format!("SELECT id, repeat(id::text, {}) FROM pages", row_bytes / 4);
        query_rows(&client, &format!("CREATE MATERIALIZED VIEW {name} AS {query}")).await;
    };
    query_rows(&client, "CREATE TABLE pages (id int PRIMARY KEY); INSERT INTO pages VALUES (1000)").await;
    for (name, row_bytes) in [("small", 4_000), ("large", 20_000), ("medium", 12_000)] {
        create_view(name, row_bytes).await;
        wait_for_row_count(&client, name, 1).await;
    }
    query_rows(&client, "INSERT INTO pages SELECT generate_series(1001, 1999)").await;
    wait_until_stopped(&client, "large").await;
    create_view("late", 16_000).await;
    wait_until_stopped(&client, "late").await;
    query_rows(&client, "INSERT INTO pages VALUES (2000)").await;
    assert_eq!(query_integer(&client, "SELECT count(*) FROM small JOIN medium USING (id)").await, 1001);

    query_rows(&client, "DELETE FROM pages WHERE id >= 1300").await;
    wait_for_row_count(&client, "large", 300).await;
    wait_for_row_count(&client, "late", 300).await;
    // A view can use the bytes of dropped ones.
    query_rows(&client, "DROP MATERIALIZED VIEW small, medium, late").await;
    query_rows(&client, "DELETE FROM pages").await;
    query_rows(&client, "INSERT INTO pages SELECT generate_series(1000, 2099)").await;
    assert_eq!(query_integer(&client, "SELECT count(*) FROM large").await, 1100);
    query_rows(&client, "DELETE FROM pages").await;
    wait_for_row_count(&client, "large", 0).await;
    // The grant of its build, at most twice the total limit, does not limit a later step. It would fail this one of 62 MB
    // with the error of a single evaluation, which does not name the total limit.
    query_rows(&client, "INSERT INTO pages SELECT generate_series(3000, 6099)").await;
    wait_until_stopped(&client, "large").await;
}

#[tokio::test]
async fn a_top_k_view_above_half_of_the_total_limit_returns_after_a_restart() {
    let cluster = TestCluster::start(&build_flags(&[
        LIMIT_FLAG,
        "--set=compute.rebuild-lookback=0s",
        "--set=compute.snapshot-threads=0",
    ]));
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE bids (id int PRIMARY KEY, lot int, note text)").await;
    // The later chunks of a snapshot are processed first, so each displaces the rows of the previous one.
    query_rows(&client, "CREATE MATERIALIZED VIEW openers AS SELECT DISTINCT ON (lot) * FROM bids ORDER BY lot, id")
        .await;
    for start in (0..20_000).step_by(1_000) {
        let rows = format!("SELECT id, id % 500, repeat('n', 900) FROM generate_series({start}, {start} + 999) id");
        query_rows(&client, &format!("INSERT INTO bids {rows}")).await;
    }
    wait_for_row_count(&client, "openers", 500).await;
    restart_node(&cluster, "compute-0").await;
    wait_for_row_count(&client, "openers", 500).await;
}

#[tokio::test]
async fn a_stopped_view_moves_to_a_worker_with_free_memory() {
    let topology =
        ["--coordinators=1", "--frontends=1", "--ingest-workers=1", "--clusters=1", "--workers-per-cluster=2"];
    let cluster = TestCluster::start(&[&topology[..], &["--replication-factor=1", LIMIT_FLAG]].concat());
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE pages (id int PRIMARY KEY)").await;
    query_rows(&client, "INSERT INTO pages SELECT generate_series(1000, 1799)").await;
    let names = ["drafts", "proofs"];
    for name in names {
        let query = "SELECT id, repeat(id::text, 5000) FROM pages";
        query_rows(&client, &format!("CREATE MATERIALIZED VIEW {name} WITH (PARTITIONS = 1) AS {query}")).await;
        wait_for_row_count(&client, name, 800).await;
    }
    let worker = cluster.get_node("compute-1");
    worker.send_signal(libc::SIGSTOP);
    wait_until(async || match client.simple_query("SELECT count(*) FROM drafts JOIN proofs USING (id)").await {
        Err(error) if error.code() == Some(&SqlState::OUT_OF_MEMORY) => Ok(()),
        result => Err(format!("expected 53200, got {result:?}")),
    })
    .await;
    worker.send_signal(libc::SIGCONT);
    wait_for_row_count(&client, "drafts JOIN proofs USING (id)", 800).await;
}

#[tokio::test]
async fn a_transaction_cannot_compute_a_view_of_many_times_the_total_limit() {
    let cluster = TestCluster::start(&build_flags(&[
        "--set=compute.total-view-memory-limit-bytes=2000000",
        "--set=compute.rebuild-lookback=0s",
        "--set=coordinator.default-history=1s",
        "--set=frontend.cache-bytes=0",
    ]));
    let (client, transaction) = (cluster.connect(0).await, cluster.connect(0).await);
    query_rows(&client, "CREATE TABLE pages (id int PRIMARY KEY)").await;
    query_rows(&client, "CREATE MATERIALIZED VIEW texts AS SELECT id, repeat(id::text, 2500) FROM pages").await;
    query_rows(&client, "INSERT INTO pages SELECT generate_series(1000, 1999)").await;
    query_rows(&transaction, "SET idle_in_transaction_session_timeout = 0").await;
    assert_eq!(query_rows(&transaction, "BEGIN; SELECT count(*) FROM pages").await, ["1000"]);
    query_rows(&client, "DELETE FROM pages WHERE id >= 1010").await;
    // Once the changes after the transaction's time have expired, no replay of history reaches it.
    let sql = format!(
        "SELECT since > {} FROM tidemark.frontiers WHERE name = 'pages'",
        query_integer(&client, "SELECT mz_now()").await
    );
    wait_until_rows(&client, &sql, &["t"]).await;
    restart_node(&cluster, "compute-0").await;
    wait_for_row_count(&client, "texts", 10).await;
    assert_eq!(query_error(&transaction, "SELECT count(*) FROM texts").await.0, "72000");
}

#[tokio::test]
async fn the_indexes_of_a_view_yield_to_a_large_change_and_to_a_rebuild() {
    const LIMIT_MIB: u64 = 256;
    let limit_flag = format!("--set=compute.memory-limit-bytes={}", LIMIT_MIB << 20);
    let cluster = TestCluster::start(&build_flags(&[&limit_flag, "--set=compute.rebuild-lookback=0s"]));
    let client = cluster.connect(0).await;
    let columns = Vec::from_iter((0..12).map(|index| format!("c{index} int DEFAULT {index}"))).join(", ");
    let indexes = String::from_iter((0..12).map(|index| format!("CREATE INDEX ON search (address, c{index});")));
    let schema = format!(
        "CREATE TABLE shipments (id int PRIMARY KEY, address text, {columns});
        CREATE MATERIALIZED VIEW search AS TABLE shipments; {indexes}"
    );
    query_rows(&client, &schema).await;
    wait_for_row_count(&client, "search", 0).await;
    query_rows(&client, "INSERT INTO shipments SELECT id, repeat(md5(id::text), 60) FROM generate_series(1, 15000) id")
        .await;
    for is_rebuilt in [false, true] {
        if is_rebuilt {
            restart_node(&cluster, "compute-0").await;
        }
        wait_for_row_count(&client, "search", 15_000).await;
        assert_eq!(query_integer(&client, "SELECT id::int8 FROM search WHERE address = repeat(md5('7'), 60)").await, 7);
        assert_peak_within_cap(&cluster, "compute-0", LIMIT_MIB);
    }
}

#[tokio::test]
async fn a_replacement_whose_switch_does_not_fit_is_refused() {
    const LIMIT_MIB: u64 = 330;
    let limit_flag = format!("--set=compute.memory-limit-bytes={}", LIMIT_MIB << 20);
    let cluster = TestCluster::start(&build_flags(&["--ingest-workers=1", &limit_flag]));
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE pages AS SELECT generate_series(1, 1000) AS id").await;
    let define_view = |row_bytes: usize| {
        let query = format!("SELECT id, repeat(md5(id::text), {}) AS body FROM pages", row_bytes / 32);
        format!("CREATE OR REPLACE MATERIALIZED VIEW bodies WITH (PARTITIONS = 1) AS {query}")
    };
    let lookup = "SELECT length(body) FROM bodies WHERE id = 5";
    query_rows(&client, &define_view(25_600)).await;
    assert_eq!(query_integer(&client, lookup).await, 25_600);
    // The new rows fit beside the old ones, but not their copies at the switch.
    assert_eq!(query_error(&client, &define_view(102_400)).await.0, "53200");
    assert_eq!(query_integer(&client, lookup).await, 25_600);
    query_rows(&client, &define_view(12_800)).await;
    assert_eq!(query_integer(&client, lookup).await, 12_800);
    assert_peak_within_cap(&cluster, "compute-0", LIMIT_MIB);
}
