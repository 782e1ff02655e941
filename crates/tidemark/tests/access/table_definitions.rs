//! The text of `SHOW CREATE TABLE` in sessions of other time zones.

use crate::common::{TestCluster, query_error, query_rows};

#[tokio::test]
async fn show_create_table_keeps_the_instants_of_literals() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    for sql in [
        "SET TimeZone = 'Asia/Tokyo'",
        "CREATE TABLE shifts (
            start_at timestamptz DEFAULT '2031-07-01 09:00' CHECK (start_at >= '2031-07-01 09:00'),
            breaks timestamptz[] DEFAULT '{\"2031-07-01 12:00\"}',
            label text DEFAULT '2031-07-01 09:00', local_start timestamp DEFAULT '2031-07-01 09:00')",
        "SET TimeZone = 'Europe/Berlin'",
        "ALTER TABLE shifts ADD end_at timestamptz DEFAULT timestamptz '2031-07-01 09:00'",
        "SET TimeZone = 'UTC'",
    ] {
        query_rows(&client, sql).await;
    }
    let create_sql: String = client.query_one("SHOW CREATE TABLE shifts", &[]).await.unwrap().get(1);
    query_rows(&client, &format!("DROP TABLE shifts; {create_sql}")).await;
    let expected = "2031-07-01 00:00:00+00|{\"2031-07-01 03:00:00+00\"}|2031-07-01 09:00|2031-07-01 09:00:00|2031-07-01 07:00:00+00";
    assert_eq!(query_rows(&client, "INSERT INTO shifts DEFAULT VALUES RETURNING *").await, [expected], "{create_sql}");
    assert_eq!(query_error(&client, "INSERT INTO shifts VALUES ('2031-06-30 23:59')").await.0, "23514");
}
