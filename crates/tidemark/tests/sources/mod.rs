//! Sources. The tests that need PostgreSQL are ignored by default, and `tests/clients/run` runs them.

mod access;
mod certificates;
mod connections;
mod encodings;
mod fault_schedules;
mod faults;
mod ownership;
mod partial_transactions;
mod random_changes;
mod read_waits;
mod reverted_changes;
mod rows;
mod schema_changes;
mod snapshots;
mod upstream;

use tokio_postgres::Client;

use self::upstream::Upstream;
use crate::common::{TestCluster, query_rows, wait_until, wait_until_rows};

const CREATE_SOURCE: &str = "CREATE SOURCE tms FROM POSTGRES CONNECTION tms (PUBLICATION 'feed') FOR ALL TABLES";
const LIST_SLOTS: &str = "SELECT slot_name FROM pg_replication_slots";
const PUBLISH_ALL: &str = "CREATE PUBLICATION feed FOR ALL TABLES";
const DOCKS: &str =
    "CREATE TABLE docks (id int PRIMARY KEY, load int NOT NULL); INSERT INTO docks VALUES (1, 10), (2, 20)";

/// A deployment with the connection `tms` to an upstream.
struct Fixture {
    cluster: TestCluster,
    upstream: Upstream,
    /// It has `real_time_recency`.
    client: Client,
}

async fn connect_with_recency(cluster: &TestCluster) -> Client {
    let client = cluster.connect(0).await;
    query_rows(&client, "SET real_time_recency = on; SET statement_timeout = '100s'").await;
    client
}

impl Fixture {
    /// Runs each of `scripts` in a new upstream, and creates the source `tms` of its publication `feed`.
    async fn start(scripts: &[&str]) -> Self {
        let fixture = Self::connect_systems(TestCluster::start_small(), Upstream::start(""), scripts).await;
        fixture.create_source().await;
        fixture
    }

    async fn connect_systems(cluster: TestCluster, upstream: Upstream, scripts: &[&str]) -> Self {
        for script in scripts {
            upstream.query_rows(script).await;
        }
        let (client, port) = (connect_with_recency(&cluster).await, &upstream.port);
        let options =
            format!("HOST '127.0.0.1', PORT {port}, USER 'postgres', DATABASE 'postgres', SSL MODE 'disable'");
        query_rows(&client, &format!("CREATE CONNECTION tms TO POSTGRES ({options})")).await;
        Self { cluster, upstream, client }
    }

    async fn create_source(&self) {
        query_rows(&self.client, CREATE_SOURCE).await;
        wait_until_rows(&self.client, "SELECT status, error FROM tidemark.sources", &["running|NULL"]).await;
    }

    /// Runs `change` upstream, and checks that `query` then has the same rows on both sides.
    async fn check_change(&self, change: &str, query: &str) {
        self.upstream.query_rows(change).await;
        let result = self.client.simple_query(query).await;
        let status = query_rows(&self.client, "TABLE tidemark.sources").await;
        let messages = result.unwrap_or_else(|error| panic!("after {change}: {error:?} with {status:?}"));
        let mut results = [crate::common::format_rows(&messages), self.upstream.query_rows(query).await];
        results.iter_mut().for_each(|rows| rows.sort());
        assert_eq!(results[0], results[1], "{query} after {change}");
    }

    /// Waits until the source has `status`, and an error that contains each of `fragments`.
    async fn wait_for_error(&self, status: &str, fragments: &[&str]) {
        wait_until(async || {
            let row = query_rows(&self.client, "SELECT status, error FROM tidemark.sources").await.remove(0);
            (row.starts_with(status) && fragments.iter().all(|fragment| row.contains(fragment)))
                .then_some(())
                .ok_or(row)
        })
        .await;
    }

    async fn count_table_snapshots(&self) -> f64 {
        self.cluster.get_node("frontend-0").fetch_metric("tidemark_source_table_snapshots_total{source=\"tms\"}").await
    }

    async fn count_failures(&self) -> f64 {
        self.cluster.get_node("frontend-0").fetch_metric("tidemark_source_failures_total{source=\"tms\"}").await
    }

    /// Commits each of `statements` upstream while the source is down, so that no check of the catalog falls between them.
    async fn commit_during_outage(&self, statements: &[&str]) {
        let session = self.upstream.connect().await;
        self.run_while_paused(async {
            for statement in statements {
                query_rows(&session, statement).await;
            }
        })
        .await;
    }

    /// Runs `work` while the only frontend is paused and its upstream sessions are closed.
    async fn run_while_paused(&self, work: impl Future<Output = impl Sized>) {
        let frontend = self.cluster.get_node("frontend-0");
        frontend.send_signal(libc::SIGSTOP);
        let sql = "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE application_name = 'tidemark'";
        self.upstream.query_rows(sql).await;
        work.await;
        frontend.send_signal(libc::SIGCONT);
    }
}
