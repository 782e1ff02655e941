//! Changes to views, tables, names and roles while they are in use.

mod concurrent_tools;
mod definitions;
mod dumped_objects;
mod primary_keys;
mod renames;
mod replacements;
mod result_copy;
mod stalled_views;
mod subscriber_plans;
mod subscriber_privileges;

use tokio_postgres::Client;

use crate::common::{TestCluster, query_integer, query_rows};

/// Commits `sql`, and returns its timestamp.
async fn commit_sql(client: &Client, sql: &str) -> i64 {
    query_rows(client, sql).await;
    query_integer(client, "SHOW last_commit_timestamp").await
}

/// A cursor on a subscription with progress rows.
struct Subscriber(Client);

impl Subscriber {
    /// Subscribes to `target`, and skips the snapshot.
    async fn start(cluster: &TestCluster, target: &str) -> Self {
        let client = cluster.connect(0).await;
        let declaration = format!("DECLARE changes CURSOR FOR SUBSCRIBE {target} WITH (PROGRESS, SNAPSHOT = false)");
        query_rows(&client, &format!("BEGIN; {declaration}; FETCH 1 changes")).await;
        Self(client)
    }

    /// Returns the sorted changes through `timestamp`, which must all be at that time, without their first two columns.
    async fn fetch_changes(&self, timestamp: i64) -> Vec<String> {
        let mut changes = Vec::new();
        loop {
            let row = query_rows(&self.0, "FETCH 1 changes").await.remove(0);
            let [time, is_progress, change] = Vec::from_iter(row.splitn(3, '|'))[..] else { panic!("{row}") };
            let time: i64 = time.parse().unwrap();
            if is_progress == "f" {
                assert_eq!(time, timestamp, "{row}");
                changes.push(change.to_owned());
            } else if time > timestamp {
                changes.sort();
                return changes;
            }
        }
    }
}
