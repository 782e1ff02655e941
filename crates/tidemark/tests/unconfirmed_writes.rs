//! Writes that skip the oracle, on a frontend that has not heard of an acknowledged change.

use crate::common::proxied_frontend::ProxiedFrontend;
use crate::common::{TestCluster, query_integer, query_rows, wait_until};
use futures::SinkExt;
use tokio_postgres::Client;

const SCHEMA: &str = "CREATE SCHEMA front; CREATE ROLE feed LOGIN; GRANT USAGE ON SCHEMA front TO feed;
    CREATE TABLE loads (id int PRIMARY KEY, marker bigint DEFAULT 1); GRANT ALL ON loads TO feed;
    INSERT INTO loads VALUES (0)";
const INSERT: &str = "INSERT INTO loads VALUES (1) RETURNING marker";

struct Fixture {
    operator: Client,
    /// A session of the role `feed` on `frontend`.
    writer: Client,
    frontend: ProxiedFrontend,
    _cluster: TestCluster,
}

impl Fixture {
    async fn start() -> Self {
        // The frontend skips the oracle for ten ticks after its last answer.
        let flags = ["--coordinators=1", "--frontends=1", "--ingest-workers=1", "--set=coordinator.tick=500ms"];
        let cluster = TestCluster::start(&flags);
        let (operator, frontend) = (cluster.connect(0).await, ProxiedFrontend::start(&cluster).await);
        query_rows(&operator, SCHEMA).await;
        let url = frontend.url.replace("postgres@", "feed@");
        let (writer, connection) = tokio_postgres::connect(&url, tokio_postgres::NoTls).await.unwrap();
        tokio::spawn(connection);
        query_rows(&writer, "SET search_path = front, public").await;
        Self { operator, writer, frontend, _cluster: cluster }
    }

    /// Prepares `write`, and starts it after `change` is acknowledged and before the frontend hears of that. Returns its
    /// value or its SQLSTATE.
    async fn write_after_change(&self, change: &str, write: &str) -> Result<i64, String> {
        let statement = self.writer.prepare(write).await.unwrap();
        let initial_count = self.count_started_writes().await;
        self.frontend.set_link_blocked(0, true);
        query_rows(&self.operator, change).await;
        let unblock_after_start = async {
            wait_until(async || {
                (self.count_started_writes().await > initial_count).then_some(()).ok_or("no write has started".into())
            })
            .await;
            self.frontend.set_link_blocked(0, false);
        };
        let (result, ()) = tokio::join!(self.writer.query_one(&statement, &[]), unblock_after_start);
        result
            .map(|row| row.get(0))
            .map_err(|error| error.code().expect("the write returns a row or fails").code().into())
    }

    async fn count_started_writes(&self) -> u64 {
        let metrics = self.frontend.http.wait_for_response("/metrics", 200, "").await;
        let count = metrics.lines().find_map(|line| line.strip_prefix("tidemark_sql_unconfirmed_writes_total "));
        count.map_or(0, |count| count.parse().unwrap())
    }
}

#[tokio::test]
async fn a_write_follows_acknowledged_ddl() {
    let create = "(id int PRIMARY KEY, marker bigint DEFAULT 2)";
    for (change, expected) in [
        (format!("DROP TABLE loads; CREATE TABLE loads {create}; GRANT ALL ON loads TO feed"), Ok(2)),
        (format!("CREATE TABLE front.loads {create}"), Err("42501".into())),
        ("REVOKE INSERT ON loads FROM feed".into(), Err("42501".into())),
        ("DROP TABLE loads".into(), Err("42P01".into())),
        ("CREATE ROLE unrelated".into(), Ok(1)),
    ] {
        assert_eq!(Fixture::start().await.write_after_change(&change, INSERT).await, expected, "{change}");
    }
}

#[tokio::test]
async fn a_write_follows_acknowledged_writes() {
    let fixture = Fixture::start().await;
    assert_eq!(fixture.write_after_change("INSERT INTO loads VALUES (1)", INSERT).await, Err("23505".into()));
    assert_eq!(fixture.write_after_change("DELETE FROM loads WHERE id = 1", INSERT).await, Ok(1));
    let upsert = "INSERT INTO loads VALUES (0) ON CONFLICT (id) DO UPDATE SET marker = loads.marker + 1 \
        WHERE loads.marker > 1 RETURNING marker";
    assert_eq!(fixture.write_after_change("UPDATE loads SET marker = 10", upsert).await, Ok(11));
    assert_eq!(fixture.write_after_change("UPDATE loads SET marker = 20", upsert).await, Ok(21));
}

#[tokio::test]
async fn a_write_returns_no_outdated_timestamp() {
    let fixture = Fixture::start().await;
    let write = "INSERT INTO loads VALUES (1) RETURNING mz_now()::bigint";
    let timestamp = fixture.write_after_change("INSERT INTO loads VALUES (2)", write).await.unwrap();
    assert!(timestamp >= query_integer(&fixture.operator, "SHOW last_commit_timestamp").await);
}

#[tokio::test]
async fn a_copy_commits_without_an_answer_of_the_oracle() {
    let fixture = Fixture::start().await;
    query_rows(&fixture.writer, "TABLE loads").await;
    fixture.frontend.set_link_blocked(0, true);
    let copy = async {
        let mut sink = std::pin::pin!(fixture.writer.copy_in("COPY loads FROM STDIN").await?);
        sink.send(&b"1\t5\n"[..]).await?;
        sink.finish().await
    };
    let unblock_after_commit = async {
        crate::common::wait_until_rows(&fixture.operator, "SELECT marker FROM loads WHERE id = 1", &["5"]).await;
        fixture.frontend.set_link_blocked(0, false);
    };
    assert_eq!(tokio::join!(copy, unblock_after_commit).0.unwrap(), 1);
}
