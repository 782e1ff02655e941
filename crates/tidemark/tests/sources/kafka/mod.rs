//! Kafka sources.

mod access;
mod broker;
mod formats;
mod losses;
mod tansu;

use self::broker::{Broker, EntryKind};
use super::{Client, connect_with_recency, wait_for_source_error};
use crate::common::{TestCluster, query_error, query_rows, wait_until, wait_until_rows};

const COLUMNS: &str = "id int PRIMARY KEY, dock int";
const LIST_SCANS: &str = "TABLE scans ORDER BY 1";
const GET_OFFSETS: &str = "SELECT \"offset\" FROM tidemark.sources";

fn format_create_connection(address: &str) -> String {
    format!("CREATE CONNECTION events TO KAFKA (BROKER '{address}', SECURITY PROTOCOL 'PLAINTEXT')")
}

fn format_create_source(name: &str, columns: &str, envelope: &str) -> String {
    format!(
        "CREATE SOURCE {name} ({columns}) FROM KAFKA CONNECTION events (TOPIC 'scans') FORMAT JSON ENVELOPE {envelope}"
    )
}

/// A deployment with the connection `events` to a scripted broker.
struct Fixture {
    cluster: TestCluster,
    broker: Broker,
    /// It has `real_time_recency`.
    client: Client,
}

impl Fixture {
    async fn start(partition_count: usize) -> Self {
        let (cluster, broker) = (TestCluster::start_small(), Broker::start(partition_count, None).await);
        let client = connect_with_recency(&cluster).await;
        query_rows(&client, &format_create_connection(&format!("127.0.0.1:{}", broker.port))).await;
        Self { cluster, broker, client }
    }

    /// Creates the source `scans`, and waits for its snapshot.
    async fn create_source(&self, columns: &str, envelope: &str) {
        query_rows(&self.client, &format_create_source("scans", columns, envelope)).await;
        query_rows(&self.client, LIST_SCANS).await;
    }

    fn append_scan(&self, partition: usize, id: i32, dock: i32) {
        self.broker.append_record(partition, &id.to_string(), &format!(r#"{{"id": {id}, "dock": {dock}}}"#));
    }

    /// Waits until the source has had time to apply whatever it can.
    async fn wait_for_rounds(&self) {
        let count_requests = || self.broker.topic.lock().metadata_request_count;
        let expected = count_requests() + 5;
        wait_until(async || (count_requests() >= expected).then_some(()).ok_or("the source is idle".into())).await;
    }

    /// Runs `sql` without `real_time_recency`.
    async fn query_current_rows(&self, sql: &str) -> Vec<String> {
        query_rows(&self.cluster.connect(0).await, sql).await
    }

    /// Checks that the source stops with `cause` and the rows `stopped_rows`, and has `refreshed_rows` after the named remedy.
    async fn check_stop_and_refresh(&self, cause: &str, stopped_rows: &[&str], refreshed_rows: &[&str]) {
        wait_for_source_error(&self.client, "stopped", &[cause, "ALTER SOURCE ... REFRESH"]).await;
        assert_eq!(self.query_current_rows(LIST_SCANS).await, stopped_rows);
        assert_eq!(query_error(&self.client, LIST_SCANS).await.0, "55000");
        query_rows(&self.client, "ALTER SOURCE scans REFRESH").await;
        assert_eq!(query_rows(&self.client, LIST_SCANS).await, refreshed_rows);
    }
}
