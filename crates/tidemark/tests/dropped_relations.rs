//! A transaction does not commit after the drop of a relation that it used.

use crate::common::proxied_frontend::ProxiedFrontend;
use crate::common::{TestCluster, query_error, query_integer, query_rows, wait_until};

#[tokio::test]
async fn a_commit_fails_after_a_view_that_it_read_was_replaced() {
    let cluster = TestCluster::start_small();
    let (bidder, operator) = (cluster.connect(0).await, cluster.connect(0).await);
    query_rows(&operator, "CREATE TABLE bids (id int)").await;
    for kind in ["VIEW", "MATERIALIZED VIEW"] {
        for statements in [
            "SELECT is_open FROM settings; INSERT INTO bids VALUES (1)",
            "INSERT INTO bids SELECT 1 FROM settings WHERE is_open",
        ] {
            query_rows(&operator, &format!("CREATE {kind} settings AS SELECT true AS is_open")).await;
            query_rows(&bidder, &format!("BEGIN; {statements}")).await;
            query_rows(&operator, &format!("CREATE OR REPLACE {kind} settings AS SELECT false AS is_open")).await;
            assert_eq!(query_error(&bidder, "COMMIT").await.0, "40001", "{kind}: {statements}");
            assert_eq!(query_integer(&operator, "SELECT count(*) FROM bids").await, 0);
            query_rows(&operator, &format!("DROP {kind} settings")).await;
        }
    }
}

#[tokio::test]
async fn a_frontend_that_has_not_seen_a_drop_cannot_commit() {
    let cluster = TestCluster::start_small();
    let (operator, frontend) = (cluster.connect(0).await, ProxiedFrontend::start(&cluster).await);
    let (writer, connection) = tokio_postgres::connect(&frontend.url, tokio_postgres::NoTls).await.unwrap();
    tokio::spawn(connection);
    let fetch_log_bytes = async || cluster.get_node("ingest-0").fetch_metric("tidemark_wal_written_bytes_total").await;
    for partitioning in ["", "PARTITION BY HASH (id) PARTITIONS 1"] {
        query_rows(&operator, &format!("CREATE TABLE loads (id int PRIMARY KEY) {partitioning}")).await;
        query_rows(&operator, "INSERT INTO loads VALUES (1)").await;
        // Without a key, an insert reads nothing that the log could validate.
        query_rows(&operator, "CREATE TABLE archive (id int)").await;
        query_rows(&writer, "BEGIN; INSERT INTO archive TABLE loads; DELETE FROM loads").await;
        frontend.set_link_blocked(0, true);
        query_rows(&operator, "DROP TABLE archive").await;
        let initial_bytes = fetch_log_bytes().await;
        let unblock_after_append = async {
            wait_until(async || {
                (fetch_log_bytes().await > initial_bytes).then_some(()).ok_or("no log has grown".into())
            })
            .await;
            frontend.set_link_blocked(0, false);
        };
        let ((state, _), ()) = tokio::join!(query_error(&writer, "COMMIT"), unblock_after_append);
        assert_eq!(state, "42P01");
        assert_eq!(query_rows(&operator, "TABLE loads").await, ["1"]);
        query_rows(&operator, "DROP TABLE loads").await;
    }
}

#[tokio::test]
async fn drops_of_other_relations_fail_and_repeat_no_write() {
    let cluster = TestCluster::start_small();
    let (writer, operator) = (cluster.connect(0).await, cluster.connect(0).await);
    query_rows(&writer, "CREATE TABLE counter (id int PRIMARY KEY, value int)").await;
    query_rows(&writer, "INSERT INTO counter VALUES (1, 0)").await;
    let increment_counter = async {
        for expected in 1..=100 {
            assert_eq!(
                query_integer(&writer, "BEGIN; UPDATE counter SET value = value + 1 RETURNING value; COMMIT").await,
                expected
            );
        }
    };
    let replace_view = async {
        for number in 0.. {
            query_rows(&operator, &format!("CREATE OR REPLACE VIEW other AS SELECT {number}")).await;
        }
    };
    tokio::select! {
        () = increment_counter => {}
        () = replace_view => unreachable!(),
    }
}

#[tokio::test]
async fn a_first_statement_uses_the_replacement_of_a_view_that_it_waited_for() {
    let cluster = TestCluster::start_small();
    let (operator, worker) = (cluster.connect(0).await, cluster.get_node("compute-0"));
    let format_views = |rate| {
        format!(
            "DROP MATERIALIZED VIEW IF EXISTS tariff; DROP VIEW IF EXISTS surcharge;
             CREATE MATERIALIZED VIEW tariff AS SELECT count(*) + {rate} AS rate FROM lanes;
             CREATE VIEW surcharge AS SELECT {rate} AS amount"
        )
    };
    query_rows(&operator, "CREATE TABLE lanes (id int); CREATE TABLE quotes (amount int)").await;
    query_rows(&operator, "CREATE MATERIALIZED VIEW lane_count AS SELECT count(*) FROM lanes").await;
    query_rows(&operator, &format_views(10)).await;
    worker.send_signal(libc::SIGSTOP);
    query_rows(&operator, "INSERT INTO lanes VALUES (1)").await;
    let cases = [
        ("", "SELECT rate FROM tariff", 21),
        ("BEGIN; SAVEPOINT s", "INSERT INTO quotes SELECT -rate FROM tariff RETURNING amount", -21),
        ("BEGIN; SAVEPOINT s", "SELECT rate + 1 FROM tariff", 22),
        ("", "INSERT INTO quotes SELECT amount + count FROM surcharge, lane_count RETURNING amount", 21),
    ];
    let statements = cases.map(async |(start, sql, expected)| {
        let client = cluster.connect(0).await;
        query_rows(&client, start).await;
        assert_eq!(query_integer(&client, sql).await, expected, "{sql}");
        if !start.is_empty() {
            query_rows(&client, "ROLLBACK TO s; COMMIT").await;
        }
    });
    let replace_views = async {
        let count_waiting = "SELECT count(*) FROM pg_stat_activity WHERE state = 'active' AND pid <> pg_backend_pid()";
        crate::common::wait_until_rows(&operator, count_waiting, &["4"]).await;
        query_rows(&operator, &format_views(20)).await;
        // A worker that resumed could still answer from the old view, which is correct too.
        worker.send_signal(libc::SIGKILL);
    };
    tokio::join!(futures::future::join_all(statements), replace_views);
    assert_eq!(query_rows(&operator, "TABLE quotes").await, ["21"]);
}

#[tokio::test]
async fn a_repeated_first_read_keeps_the_access_mode_of_its_savepoint() {
    let cluster = TestCluster::start_small();
    let (operator, worker) = (cluster.connect(0).await, cluster.get_node("compute-0"));
    let format_view = |base| {
        format!(
            "DROP MATERIALIZED VIEW IF EXISTS stock;
             CREATE MATERIALIZED VIEW stock AS SELECT count(*) + {base} FROM bins"
        )
    };
    query_rows(&operator, "CREATE TABLE bins (id int); CREATE TABLE orders (id int)").await;
    query_rows(&operator, &format_view(100)).await;
    worker.send_signal(libc::SIGSTOP);
    query_rows(&operator, "INSERT INTO bins VALUES (1)").await;
    let transactions = ["RELEASE outer_block", "ROLLBACK TO outer_block"].map(async |restoration| {
        let client = cluster.connect(0).await;
        query_rows(&client, "BEGIN; SAVEPOINT outer_block; SET TRANSACTION READ ONLY; SAVEPOINT inner_block").await;
        assert_eq!(query_integer(&client, "TABLE stock").await, 201);
        assert_eq!(query_error(&client, "INSERT INTO orders VALUES (0)").await.0, "25006");
        query_rows(&client, "ROLLBACK TO inner_block").await;
        assert_eq!(query_rows(&client, "SHOW transaction_read_only").await, ["on"]);
        query_rows(&client, &format!("{restoration}; INSERT INTO orders VALUES (1); COMMIT")).await;
    });
    let replace_view = async {
        let count_waiting = "SELECT count(*) FROM pg_stat_activity WHERE state = 'active' AND query = 'TABLE stock'";
        crate::common::wait_until_rows(&operator, count_waiting, &["2"]).await;
        query_rows(&operator, &format_view(200)).await;
        worker.send_signal(libc::SIGKILL);
    };
    tokio::join!(futures::future::join_all(transactions), replace_view);
    assert_eq!(query_rows(&operator, "TABLE orders").await, ["1", "1"]);
}

#[tokio::test]
async fn a_statement_that_waits_across_a_replacement_commits_nothing_of_the_old_definitions() {
    const QUERY: &str = "SELECT rate + amount + count FROM tariff, surcharge, lane_count";
    let flags = ["--coordinators=1", "--frontends=1", "--ingest-workers=1", "--clusters=2", "--workers-per-cluster=1"];
    let cluster = TestCluster::start(&flags);
    let (operator, worker) = (cluster.connect(0).await, cluster.get_node("compute-0"));
    // A replacement needs the view's old rows, so the statements wait for another view, on the other worker.
    let format_views = |rate| {
        format!(
            "CREATE OR REPLACE MATERIALIZED VIEW tariff IN CLUSTER cluster_1 AS SELECT count(*) + {rate} AS rate FROM lanes;
             CREATE OR REPLACE VIEW surcharge AS SELECT {rate} AS amount"
        )
    };
    query_rows(&operator, "CREATE TABLE lanes (id int); CREATE TABLE quotes (price int)").await;
    query_rows(&operator, "CREATE MATERIALIZED VIEW lane_count IN CLUSTER cluster_0 AS SELECT count(*) FROM lanes")
        .await;
    query_rows(&operator, &format_views(10)).await;
    assert_eq!(query_integer(&operator, QUERY).await, 20);
    worker.send_signal(libc::SIGSTOP);
    query_rows(&operator, "INSERT INTO lanes VALUES (1)").await;
    let write_price = async {
        let sql = format!("INSERT INTO quotes {QUERY} RETURNING price");
        assert_eq!(query_integer(&cluster.connect(0).await, &sql).await, 42);
    };
    let read_and_write_price = async {
        let client = cluster.connect(0).await;
        query_rows(&client, "BEGIN; SAVEPOINT outer_block; SET TRANSACTION READ ONLY; SAVEPOINT inner_block").await;
        let price = query_integer(&client, QUERY).await;
        assert_eq!(query_error(&client, "INSERT INTO quotes VALUES (0)").await.0, "25006");
        query_rows(&client, "ROLLBACK TO inner_block").await;
        assert_eq!(query_rows(&client, "SHOW transaction_read_only").await, ["on"]);
        // The read may keep its timestamp, at which the old definitions are right. Its transaction then cannot write.
        let sql = format!("ROLLBACK TO outer_block; INSERT INTO quotes VALUES ({price}); COMMIT");
        let state = client.batch_execute(&sql).await.err().map(|error| error.code().unwrap().code().to_owned());
        assert!(matches!((price, state.as_deref()), (22, Some("40001")) | (42, None)), "{price}, {state:?}");
        price
    };
    let replace_views = async {
        let count_waiting = "SELECT count(*) FROM pg_stat_activity WHERE state = 'active' AND pid <> pg_backend_pid()";
        crate::common::wait_until_rows(&operator, count_waiting, &["2"]).await;
        query_rows(&operator, &format_views(20)).await;
        worker.send_signal(libc::SIGCONT);
    };
    let ((), price, ()) = tokio::join!(write_price, read_and_write_price, replace_views);
    assert_eq!(query_rows(&operator, "TABLE quotes").await, vec!["42"; 1 + usize::from(price == 42)]);
}
