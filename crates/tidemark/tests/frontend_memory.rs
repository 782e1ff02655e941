//! The limit on the memory of all statements of a frontend.

use crate::common::{TestCluster, query_error, query_rows};
use bytes::Bytes;
use futures::SinkExt;
use tokio_postgres::Client;

/// Each of these holds about 20 MB until its transaction ends. The cursors have queries that are not streamed.
const HOLDERS: [&str; 3] = [
    "DECLARE held CURSOR FOR SELECT * FROM pages ORDER BY -id; FETCH 1 held",
    "DECLARE held CURSOR FOR SUBSCRIBE (SELECT -id, body FROM pages); FETCH 1 held",
    "INSERT INTO drafts SELECT id, rpad('', 10000, 'x') FROM generate_series(1, 2000) id",
];
const MAX_HOLDER_COUNT: usize = 5;

fn check_refusal(error: &tokio_postgres::Error) {
    let error = error.as_db_error().unwrap_or_else(|| panic!("{error:?}"));
    assert_eq!(error.code().code(), "53200", "{error}");
    assert!(error.message().contains("memory limit of 100000000 bytes"), "{error}");
}

/// Opens transactions that run `sql` until one is refused, and returns the others.
async fn exhaust_memory(cluster: &TestCluster, sql: &str) -> Vec<Client> {
    let mut holders = Vec::new();
    loop {
        let client = cluster.connect(0).await;
        if let Err(error) = client.simple_query(&format!("BEGIN; {sql}")).await {
            check_refusal(&error);
            query_rows(&client, "ROLLBACK").await;
            return holders;
        }
        holders.push(client);
        assert!(holders.len() <= MAX_HOLDER_COUNT, "{sql} is never refused");
    }
}

async fn copy_drafts(client: &Client) -> Result<u64, tokio_postgres::Error> {
    let mut sink = std::pin::pin!(client.copy_in("COPY drafts FROM STDIN").await?);
    for id in 0..8000 {
        sink.send(Bytes::from(format!("{id}\t{}\n", "x".repeat(10_000)))).await?;
    }
    sink.finish().await
}

#[tokio::test]
async fn large_statements_are_refused_while_others_hold_the_memory() {
    let flags = ["--coordinators=1", "--frontends=1", "--ingest-workers=1", "--clusters=1", "--workers-per-cluster=1"];
    let cluster = TestCluster::start(&[&flags[..], &["--set=frontend.max-memory-bytes=100000000"]].concat());
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE pages (id int PRIMARY KEY, body text)").await;
    query_rows(&client, "CREATE TABLE drafts (id int PRIMARY KEY, body text)").await;
    query_rows(&client, "INSERT INTO pages SELECT id, rpad('', 10000, 'x') FROM generate_series(1, 2000) id").await;
    // The rows and their sort keys take 70 MB.
    let sort = "SELECT id FROM (SELECT id, rpad(id::text, 10000, 'x') AS body FROM generate_series(1, 3500) id) padded \
        ORDER BY body OFFSET 3499";

    for sql in HOLDERS {
        let holders = exhaust_memory(&cluster, sql).await;
        assert!(!holders.is_empty(), "{sql} is refused although nothing else holds memory");
        assert_eq!(query_error(&client, sort).await.0, "53200");
        check_refusal(&copy_drafts(&client).await.unwrap_err());
        assert_eq!(query_rows(&client, "SELECT body FROM pages WHERE id <= 20").await.len(), 20);
        query_rows(&client, "UPDATE pages SET body = rpad('', 10000, 'y') WHERE id = 1").await;

        for holder in holders {
            query_rows(&holder, "ROLLBACK").await;
        }
        assert_eq!(query_rows(&client, sort).await, ["9"], "after {sql}");
    }
}
