//! DDL that follows reads in one transaction block.

use crate::common::{TestCluster, query_error, query_rows};

#[tokio::test]
async fn a_block_that_saw_a_table_empty_does_not_drop_it_with_a_later_row() {
    let cluster = TestCluster::start_small();
    let (client, writer) = (cluster.connect(0).await, cluster.connect(0).await);
    query_rows(&writer, "CREATE TABLE events (id int)").await;
    for read in [
        "SELECT count(*) FROM events",
        "DECLARE scan CURSOR FOR TABLE events; FETCH ALL scan; CLOSE scan",
        "SAVEPOINT s; TABLE events; ROLLBACK TO s",
        "SAVEPOINT s; DELETE FROM events RETURNING id; ROLLBACK TO s",
    ] {
        query_rows(&client, &format!("BEGIN; {read}")).await;
        query_rows(&writer, "INSERT INTO events VALUES (1)").await;
        assert_eq!(query_error(&client, "DROP TABLE events; COMMIT").await.0, "25001", "{read}");
        assert_eq!(query_rows(&client, "ROLLBACK; DELETE FROM events RETURNING id").await, ["1"]);
    }
    let lookup = "SELECT relname FROM pg_class WHERE oid = 'events'::regclass";
    assert_eq!(query_rows(&client, &format!("BEGIN; {lookup}; DROP TABLE events; COMMIT")).await, ["events"]);
    assert_eq!(query_error(&writer, "TABLE events").await.0, "42P01");
}
