//! Every progress row but the first is a position from which a subscriber can resume.

use crate::common::proxied_frontend::ProxiedFrontend;
use crate::history::*;

#[tokio::test]
async fn a_resume_needs_no_history_of_an_input_that_the_optimizer_has_removed() {
    let (_cluster, client) = start_cluster(1, &[]).await;
    query_rows(&client, "CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE returns (id int PRIMARY KEY)").await;
    let query = "WITH unused AS (SELECT * FROM returns) SELECT id FROM orders";
    let rows = query_rows(&client, &format!("SUBSCRIBE ({query}) WITH (PROGRESS) UP TO mz_now() + 300")).await;
    let position: i64 = rows.last().unwrap().split('|').next().unwrap().parse().unwrap();
    query_rows(&client, "INSERT INTO orders VALUES (8)").await;
    let timestamp = query_integer(&client, "SHOW last_commit_timestamp").await;
    wait_until_compacted(&client, "returns", timestamp).await;
    let resume = format!("SUBSCRIBE ({query}) WITH (SNAPSHOT = false) AS OF {position} - 1 UP TO {timestamp} + 1");
    assert_eq!(query_rows(&client, &resume).await, [format!("{timestamp}|1|8")]);
    assert_eq!(query_rows(&client, &format!("{query} AS OF {timestamp}")).await, ["8"]);
}

#[tokio::test]
async fn the_leader_has_the_hold_before_a_subscriber_has_a_position() {
    let (_cluster, client) = start_cluster(1, &[]).await;
    for index in 0..8 {
        query_rows(&client, &format!("CREATE TABLE events_{index} (id int PRIMARY KEY)")).await;
        query_rows(&client, &format!("SUBSCRIBE events_{index} WITH (PROGRESS) UP TO mz_now() + 5")).await;
        let hold_count =
            query_integer(&client, "SELECT count(*) FROM tidemark.holds WHERE kind = 'subscription'").await;
        assert_eq!(hold_count, index + 1);
    }
}

#[tokio::test]
async fn a_frontend_that_lacks_the_feed_of_a_new_leader_sends_no_position_inside_the_election() {
    let flags =
        ["--frontends=1", "--ingest-workers=1", "--clusters=1", "--workers-per-cluster=1", "--restart-delay=300ms"];
    let cluster = TestCluster::start(&flags);
    let (client, frontend) = (connect_client(&cluster).await, ProxiedFrontend::start(&cluster).await);
    let schema = "CREATE TABLE timers (due_ms bigint PRIMARY KEY);
        CREATE MATERIALIZED VIEW expired AS SELECT count(*) FROM timers WHERE mz_now() >= due_ms";
    query_rows(&client, schema).await;
    query_rows(&client, "INSERT INTO timers SELECT mz_now() + 50 * step FROM generate_series(1, 5000) step").await;
    let connect_proxied = async || {
        let (client, connection) = tokio_postgres::connect(&frontend.url, tokio_postgres::NoTls).await.unwrap();
        tokio::spawn(connection);
        client
    };
    let (subscriber, reader) = (connect_proxied().await, connect_proxied().await);
    let declaration = "BEGIN; DECLARE changes CURSOR FOR SUBSCRIBE expired WITH (PROGRESS); FETCH ALL changes";
    query_rows(&subscriber, declaration).await;
    let coordinators = [0, 1, 2].map(|index| cluster.get_node(&format!("coordinator-{index}")));
    let find_leader = async |excluded_index| {
        for index in (0..3).filter(|index| Some(*index) != excluded_index) {
            if coordinators[index].fetch_metric("tidemark_coordinator_is_leader").await > 0.0 {
                return Ok(index);
            }
        }
        Err("no coordinator leads".to_owned())
    };
    let old_leader = wait_until(async || find_leader(None).await).await;
    (0..3).for_each(|index| frontend.set_link_blocked(index, true));
    coordinators[old_leader].send_signal(libc::SIGSTOP);
    let new_leader = wait_until(async || find_leader(Some(old_leader)).await).await;
    coordinators[old_leader].send_signal(libc::SIGCONT);
    query_rows(&client, "INSERT INTO timers VALUES (0)").await;
    let last_timestamp = query_integer(&client, "SHOW last_commit_timestamp").await;
    (0..3).for_each(|index| frontend.set_link_blocked(index, index == new_leader));
    // The followers answer the oracle round. The statement waits longer if the metadata has changed too.
    reader.batch_execute("SET statement_timeout = '3s'").await.unwrap();
    reader.batch_execute("SELECT mz_now()").await.ok();
    let mut positions: Vec<i64> = Vec::new();
    for fetch_count in 0.. {
        if fetch_count == 20 {
            (0..3).for_each(|index| frontend.set_link_blocked(index, false));
        }
        let rows = query_rows(&subscriber, "FETCH ALL changes WITH (timeout = '50ms')").await;
        positions.extend(rows.iter().filter_map(|row| row.split_once("|t|")?.0.parse::<i64>().ok()));
        if positions.last() > Some(&last_timestamp) {
            break;
        }
    }
    for position in positions {
        query_rows(
            &client,
            &format!("SUBSCRIBE expired WITH (SNAPSHOT = false) AS OF {position} - 1 UP TO {position}"),
        )
        .await;
    }
}
