//! A statement that nobody has prepared returns the columns of the catalog in which it runs.

use tokio_postgres::SimpleQueryMessage;

use crate::common::{query_error, query_rows};
use crate::view_consistency::start_with_statements;

#[tokio::test]
async fn a_subscription_in_an_older_transaction_has_the_current_columns() {
    let (cluster, client) = start_with_statements(&["CREATE TABLE bays (id int); INSERT INTO bays VALUES (3)"]).await;
    query_rows(&client, "BEGIN; TABLE bays; PREPARE listing AS TABLE bays").await;
    query_rows(&cluster.connect(0).await, "ALTER TABLE bays ADD label text DEFAULT 'east'").await;
    let rows = query_rows(&client, "DECLARE changes CURSOR FOR SUBSCRIBE bays; FETCH 1 changes").await;
    assert!(rows[0].ends_with("|1|3|east"), "{rows:?}");
    assert_eq!(query_error(&client, "COMMIT; EXECUTE listing").await.0, "0A000");
}

#[tokio::test]
async fn a_statement_that_waits_across_an_added_column_returns_it() {
    let (cluster, migrator) = start_with_statements(&["CREATE TABLE bays (id int); INSERT INTO bays VALUES (3)"]).await;
    let client = cluster.connect(0).await;
    let mut column_count = 1;
    for sql in ["SELECT * FROM bays WHERE id > 0", "UPDATE bays SET id = id + 1 RETURNING *"] {
        // The statement gets its first plan at once, and its snapshot a second later.
        let rows = query_rows(&client, "SELECT mz_now()::bigint + 1000").await;
        query_rows(&client, &format!("SET min_timestamp = {}", rows[0])).await;
        let mut statement = std::pin::pin!(client.simple_query(sql));
        let messages = loop {
            if let std::task::Poll::Ready(result) = futures::poll!(&mut statement) {
                break result.unwrap();
            }
            query_rows(&migrator, &format!("ALTER TABLE bays ADD c{column_count} int DEFAULT {column_count}")).await;
            column_count += 1;
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        };
        let [SimpleQueryMessage::RowDescription(columns), SimpleQueryMessage::Row(row), _] = &messages[..] else {
            panic!("{sql}: {messages:?}");
        };
        assert_eq!(columns.len(), row.len());
        for (index, column) in columns.iter().enumerate().skip(1) {
            assert_eq!(column.name().strip_prefix('c'), row.get(index));
        }
    }
}
