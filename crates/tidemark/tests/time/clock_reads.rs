//! A commit validates the comparisons with `mz_now()` that its transaction has read.

use tokio_postgres::Client;

use crate::common::{TestCluster, query_error, query_integer, query_rows};

const SCHEMA: &str = "
    CREATE TABLE auctions (id int PRIMARY KEY, closes_at bigint);
    CREATE TABLE bids (id int PRIMARY KEY) PARTITION BY HASH (id) PARTITIONS 2;
    CREATE TABLE notes (id bigint);
    CREATE MATERIALIZED VIEW open_auctions AS SELECT id FROM auctions WHERE mz_now() < closes_at;
    CREATE MATERIALIZED VIEW open_counts AS SELECT id, count(*) FROM open_auctions GROUP BY id;
    CREATE VIEW closed_auctions AS SELECT id FROM auctions WHERE mz_now() - 1 >= closes_at";

/// Each reads whether the auction `ID` is open.
const READS: [&str; 12] = [
    "INSERT INTO notes SELECT closes_at FROM auctions WHERE id = ID RETURNING mz_now() < id",
    "INSERT INTO auctions VALUES (ID, 0) ON CONFLICT (id) DO UPDATE SET closes_at = 0
        WHERE mz_now() > auctions.closes_at + least(0, pg_backend_pid())",
    "SELECT * FROM open_auctions WHERE id = ID",
    "SELECT * FROM open_counts WHERE id = ID",
    "SELECT * FROM closed_auctions WHERE id = ID",
    "SELECT * FROM auctions WHERE id = ID AND mz_now() < closes_at",
    "SELECT mz_now() <= closes_at FROM auctions WHERE id = ID",
    "SELECT count(*) FILTER (WHERE closes_at > mz_now()) FROM auctions WHERE id = ID",
    "SELECT * FROM auctions a LEFT JOIN auctions b ON a.id = b.id AND mz_now() < least(a.closes_at, b.closes_at) WHERE a.id = ID",
    "INSERT INTO notes SELECT id FROM open_auctions WHERE id = ID",
    "INSERT INTO notes VALUES (0); SELECT * FROM open_auctions WHERE id = ID",
    "INSERT INTO auctions VALUES (ID, 0) ON CONFLICT (id) DO UPDATE SET closes_at = 0 WHERE mz_now() > auctions.closes_at",
];

async fn start_cluster() -> (TestCluster, Client) {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    query_rows(&client, SCHEMA).await;
    (cluster, client)
}

/// Opens `count` transactions in which auction 1 is about to close and auction 2 is not. Returns once 1 has closed.
async fn begin_before_closing(cluster: &TestCluster, client: &Client, count: usize) -> Vec<Client> {
    // A slow machine needs a later closing time.
    for margin_ms in [1_000, 4_000, 16_000, 50_000] {
        let closes_at = query_integer(client, "SELECT mz_now()").await + margin_ms;
        query_rows(
            client,
            &format!("DELETE FROM auctions; INSERT INTO auctions VALUES (1, {closes_at}), (2, 2 * {closes_at})"),
        )
        .await;
        let (mut bidders, mut timestamp) = (Vec::new(), 0);
        for _ in 0..count {
            let bidder = cluster.connect(0).await;
            timestamp = query_integer(&bidder, "BEGIN; SELECT mz_now()").await;
            bidders.push(bidder);
        }
        if timestamp < closes_at {
            assert_eq!(
                query_rows(client, &format!("SELECT * FROM open_auctions AS OF {}", closes_at + 1)).await,
                ["2"]
            );
            return bidders;
        }
    }
    panic!("the transactions did not begin before the closing time");
}

#[tokio::test]
async fn a_commit_fails_only_if_a_comparison_that_it_read_has_changed() {
    let (cluster, client) = start_cluster().await;
    // The first write commits across logs, and the second in one.
    for table in ["bids", "notes"] {
        let bidders = begin_before_closing(&cluster, &client, 2 * READS.len()).await;
        for (index, (read, bidders)) in READS.iter().zip(bidders.chunks(2)).enumerate() {
            let format_sql = |id| format!("{}; INSERT INTO {table} VALUES ({index}); COMMIT", read.replace("ID", id));
            let (state, message) = query_error(&bidders[0], &format_sql("1")).await;
            assert!(state == "40001" && message.contains("mz_now()"), "{read}: {state} {message}");
            query_rows(&bidders[1], &format_sql("2")).await;
        }
    }
    assert_eq!(query_integer(&client, "SELECT count(*) FROM bids").await, READS.len() as i64);
}

#[tokio::test]
async fn a_read_is_validated_although_the_transaction_later_changes_its_row() {
    let (cluster, client) = start_cluster().await;
    let bidders = begin_before_closing(&cluster, &client, 1).await;
    let sql = "SELECT * FROM open_auctions; UPDATE auctions SET closes_at = 2 * closes_at; COMMIT";
    assert_eq!(query_error(&bidders[0], sql).await.0, "40001");
}

#[tokio::test]
async fn a_query_that_fails_only_while_an_auction_is_open_is_a_read_of_the_clock() {
    let (cluster, client) = start_cluster().await;
    let bidders = begin_before_closing(&cluster, &client, 3).await;
    let failing_reads = [
        "SELECT 1 / (id - 1) FROM open_auctions WHERE id = 1",
        "SELECT 1 / (id - 2) FROM open_auctions WHERE id = 2",
        "SELECT id FROM auctions WHERE mz_now() < closes_at / (id - id)",
    ];
    let mut outcomes = Vec::new();
    for (bidder, read) in bidders.iter().zip(failing_reads) {
        assert_eq!(query_error(bidder, &format!("SAVEPOINT s; {read}")).await.0, "22012");
        let result = bidder.simple_query("ROLLBACK TO s; INSERT INTO notes VALUES (1); COMMIT").await;
        outcomes.push(result.map_or_else(|error| error.code().unwrap().code().to_owned(), |_| "committed".into()));
    }
    assert_eq!(outcomes, ["40001", "committed", "committed"]);
}

#[tokio::test]
async fn a_clock_read_outlives_the_relations_that_a_savepoint_removes() {
    let (cluster, client) = start_cluster().await;
    let bidders = begin_before_closing(&cluster, &client, 2).await;
    let format_sql = |definition: &str| {
        format!(
            "SAVEPOINT s; CREATE {definition}; SELECT * FROM draft WHERE mz_now() < closes_at; ROLLBACK TO s;
             INSERT INTO notes VALUES (1); COMMIT"
        )
    };
    query_rows(&bidders[0], &format_sql("TABLE draft (closes_at bigint)")).await;
    let (state, message) = query_error(&bidders[1], &format_sql("MATERIALIZED VIEW draft AS TABLE auctions")).await;
    assert!(state == "40001" && message.contains("mz_now()"), "{state} {message}");
}

#[tokio::test]
async fn the_clock_outside_a_query_follows_every_acknowledged_write() {
    let cluster =
        TestCluster::start(&["--ingest-workers=1", "--clusters=1", "--workers-per-cluster=1", "--frontends=2"]);
    let (writer, reader) = (cluster.connect(0).await, cluster.connect(1).await);
    query_rows(&writer, "CREATE TABLE counter (n int); INSERT INTO counter VALUES (0)").await;
    query_rows(&reader, "PREPARE echo (bigint) AS SELECT $1").await;
    let historical_read = reader.prepare("SELECT n FROM counter AS OF mz_now()").await.unwrap();
    let argument_read = reader.prepare("EXECUTE echo (mz_now())").await.unwrap();
    for expected in 1..=200 {
        let sql = "UPDATE counter SET n = n + 1; COMMIT; SHOW last_commit_timestamp";
        let committed_at = query_integer(&writer, sql).await;
        if expected % 2 == 0 {
            assert_eq!(reader.query_one(&historical_read, &[]).await.unwrap().get::<_, i32>(0), expected);
        } else {
            assert!(reader.query_one(&argument_read, &[]).await.unwrap().get::<_, i64>(0) >= committed_at);
        }
    }
}

#[tokio::test]
async fn the_value_of_the_clock_may_be_stored_but_not_hidden_in_a_condition() {
    let (_cluster, client) = start_cluster().await;
    query_rows(&client, "BEGIN; SELECT mz_now(); INSERT INTO notes VALUES (mz_now() / 1000); COMMIT").await;
    query_rows(&client, "PREPARE add_note (bool) AS INSERT INTO notes SELECT 1 WHERE $1").await;
    assert_eq!(query_error(&client, "EXECUTE add_note (mz_now() > 5)").await.0, "0A000");
    for condition in ["mz_now() % 1000 < id", "id < (SELECT max(mz_now() + id) FROM notes)"] {
        query_rows(&client, &format!("SELECT * FROM notes WHERE {condition}")).await;
        assert_eq!(query_error(&client, &format!("DELETE FROM notes WHERE {condition}")).await.0, "0A000");
    }
}

#[tokio::test]
async fn an_order_by_the_clock_is_refused_and_a_guarded_bound_raises_no_error() {
    let (_cluster, client) = start_cluster().await;
    query_rows(&client, "INSERT INTO auctions VALUES (0, 0)").await;
    let format_transaction =
        |read| format!("BEGIN; SELECT id FROM auctions {read}; INSERT INTO notes VALUES (1); COMMIT");
    for guarded in
        ["WHERE CASE WHEN id <> 0 THEN mz_now() < closes_at / id END", "WHERE id = 0 OR mz_now() < closes_at / id"]
    {
        query_rows(&client, &format_transaction(guarded)).await;
    }
    for opaque in [
        "ORDER BY abs(closes_at - mz_now()::bigint) LIMIT 1",
        "LIMIT (mz_now() > 5)::int",
        "EXCEPT ALL SELECT sign(mz_now()::bigint - closes_at) FROM auctions",
    ] {
        assert_eq!(query_error(&client, &format_transaction(opaque)).await.0, "0A000");
        query_rows(&client, "ROLLBACK").await;
    }
}

#[tokio::test]
async fn a_commit_validates_a_view_whose_temporal_input_has_gained_a_column() {
    let (cluster, client) = start_cluster().await;
    let define_leases = |columns: &str| {
        format!(
            "CREATE OR REPLACE MATERIALIZED VIEW live_leases AS SELECT {columns} FROM leases WHERE mz_now() < ends_at"
        )
    };
    let tables = "CREATE TABLE leases (id int, ends_at bigint); INSERT INTO leases VALUES (1, 9e15), (2, 9e15)";
    let dependents = "CREATE MATERIALIZED VIEW leased_auctions AS
            SELECT a.id FROM live_leases l JOIN auctions a ON l.id = a.id WHERE mz_now() < a.closes_at;
        CREATE MATERIALIZED VIEW all_ids AS SELECT id FROM live_leases UNION ALL SELECT id FROM open_auctions";
    for sql in [tables, &define_leases("id"), dependents, &define_leases("id, ends_at")] {
        query_rows(&client, sql).await;
    }
    let bidders = begin_before_closing(&cluster, &client, 4).await;
    for (view, bidders) in ["leased_auctions", "all_ids"].iter().zip(bidders.chunks(2)) {
        let format_sql = |id| format!("SELECT * FROM {view} WHERE id = {id}; INSERT INTO notes VALUES (0); COMMIT");
        let (state, message) = query_error(&bidders[0], &format_sql(1)).await;
        assert!(state == "40001" && message.contains("mz_now()"), "{view}: {state} {message}");
        query_rows(&bidders[1], &format_sql(2)).await;
    }
}
