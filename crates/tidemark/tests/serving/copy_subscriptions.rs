//! Subscriptions that follow serving copies.

use std::collections::BTreeMap;

use tokio_postgres::Client;

use crate::common::{TestCluster, query_error, query_integer, query_rows, wait_until};
use crate::serving::copies::{check_lookups, start_cluster, wait_until_served};

/// A subscription with the sum of its changes.
struct Subscriber {
    client: Client,
    query: &'static str,
    counts: BTreeMap<String, i64>,
    progress: i64,
}

impl Subscriber {
    async fn start(cluster: &TestCluster, query: &'static str) -> Self {
        let client = cluster.connect(0).await;
        query_rows(&client, &format!("BEGIN; DECLARE changes CURSOR FOR SUBSCRIBE ({query}) WITH (PROGRESS)")).await;
        Self { client, query, counts: BTreeMap::new(), progress: 0 }
    }

    /// Receives all acknowledged writes, and checks that their sum is the result of the query on `reader`.
    async fn check_contents(&mut self, reader: &Client) {
        let now = query_integer(reader, "SELECT mz_now()").await;
        while self.progress <= now {
            for row in query_rows(&self.client, "FETCH ALL changes").await {
                match row.splitn(4, '|').collect::<Vec<_>>()[..] {
                    [timestamp, "t", ..] => self.progress = timestamp.parse().unwrap(),
                    [_, _, diff, values] => {
                        *self.counts.entry(values.into()).or_default() += diff.parse::<i64>().unwrap()
                    }
                    _ => panic!("unexpected row {row}"),
                }
            }
        }
        self.counts.retain(|_, count| *count != 0);
        let expected = query_rows(reader, self.query).await.into_iter().map(|row| (row, 1)).collect();
        assert_eq!(self.counts, expected, "{}", self.query);
    }
}

/// Changes every row and checks all `subscribers`, until `expected_count` of them follow copies before and after that.
async fn write_until_routed(
    cluster: &TestCluster,
    writer: &Client,
    subscribers: &mut [Subscriber],
    expected_count: usize,
) {
    let frontend = cluster.get_node("frontend-0");
    let fetch_count = async || frontend.fetch_metric("tidemark_sql_subscriptions_on_copies").await as usize;
    wait_until(async || {
        let earlier_count = fetch_count().await;
        query_rows(writer, "UPDATE scans SET weight = weight % 5 + 1").await;
        futures::future::join_all(subscribers.iter_mut().map(|subscriber| subscriber.check_contents(writer))).await;
        let counts = [earlier_count, fetch_count().await];
        (counts == [expected_count; 2]).then_some(()).ok_or(format!("{counts:?} subscriptions follow copies"))
    })
    .await;
}

#[tokio::test]
async fn subscriptions_get_every_change_once_while_they_move_between_copies_and_views() {
    let (cluster, client, workers) = start_cluster().await;
    let statement = client.prepare("SELECT total FROM dock_load WHERE dock = $1").await.unwrap();
    wait_until_served(&cluster, &workers, 2, async || check_lookups(&client, &statement, 1000).await).await;
    let mut subscribers = Vec::new();
    // The last one spans ranges and can fail, so it stays with the view.
    for query in [
        "SELECT * FROM dock_load",
        "SELECT 1000 / total FROM dock_load WHERE dock = 3",
        "SELECT total, id FROM dock_load JOIN scans USING (dock) WHERE dock = 5",
        "SELECT dock, 1000 / total FROM dock_load",
    ] {
        subscribers.push(Subscriber::start(&cluster, query).await);
    }
    for (paused_count, expected_count) in [(0, 3), (4, 0), (3, 3), (0, 3)] {
        workers[..paused_count].iter().for_each(|worker| worker.send_signal(libc::SIGSTOP));
        workers[paused_count..].iter().for_each(|worker| worker.send_signal(libc::SIGCONT));
        write_until_routed(&cluster, &client, &mut subscribers, expected_count).await;
    }

    query_rows(&client, "UPDATE scans SET weight = 0 WHERE id = 0").await;
    for subscriber in subscribers {
        // Progress rows may precede the error.
        assert_eq!(query_error(&subscriber.client, &"FETCH ALL changes;".repeat(500)).await.0, "22012");
    }
}

#[tokio::test]
async fn subscribers_of_an_added_column_do_not_join_an_older_stream() {
    let (cluster, client, _) = start_cluster().await;
    let (frontend, mut subscribers) = (cluster.get_node("frontend-0"), Vec::new());
    for (query, stream_count) in [("SELECT id FROM scans", 1.0), ("SELECT id, note_1 FROM scans", 2.0)] {
        for _ in 0..2 {
            subscribers.push(Subscriber::start(&cluster, query).await);
        }
        wait_until(async || {
            futures::future::join_all(subscribers.iter_mut().map(|subscriber| subscriber.check_contents(&client)))
                .await;
            let count = frontend.fetch_metric("tidemark_sql_shared_streams").await;
            (count == stream_count).then_some(()).ok_or(format!("{count} shared streams"))
        })
        .await;
        query_rows(&client, &format!("ALTER TABLE scans ADD COLUMN note_{stream_count} text")).await;
    }
}
