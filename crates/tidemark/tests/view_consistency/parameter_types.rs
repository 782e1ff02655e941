//! Literals and parameters that take their type from a column which is widened later.

use crate::common::{query_error, query_rows};
use crate::view_consistency::{commit_write, start_with_statements};

const SCHEMA: &str = "CREATE TABLE rates (id int PRIMARY KEY, rate real) WITH (RETAIN HISTORY FOR '1h')";
const INSERT: &str = "INSERT INTO rates VALUES (7, 0.1)";
const WIDENING: &str = "ALTER TABLE rates ALTER id TYPE bigint, ALTER rate TYPE double precision";

#[tokio::test]
async fn a_past_read_has_the_types_of_its_time_or_is_refused() {
    let (_cluster, client) = start_with_statements(&[SCHEMA]).await;
    let timestamp = commit_write(&client, INSERT).await;
    let build_query = |condition: &str| format!("SELECT count(*) FROM rates WHERE {condition} AS OF {timestamp}");
    query_rows(&client, &format!("PREPARE earlier AS {}", build_query("rate = $1"))).await;
    query_rows(&client, WIDENING).await;
    assert_eq!(query_rows(&client, &build_query("id = '7' AND rate = '0.1'")).await, ["1"]);
    assert_eq!(query_rows(&client, "EXECUTE earlier ('0.1')").await, ["1"]);
    query_rows(&client, &format!("PREPARE typed AS {}", build_query("id = $1 AND rate = $2::real"))).await;
    assert_eq!(query_rows(&client, "EXECUTE typed ('7', '0.1')").await, ["1"]);
    query_rows(&client, &format!("PREPARE untyped AS {}", build_query("rate = $1"))).await;
    assert_eq!(query_error(&client, "EXECUTE untyped ('0.1')").await.0, "72000");
}

#[tokio::test]
async fn a_subscription_does_not_pass_another_value_of_its_parameter() {
    let (cluster, client) = start_with_statements(&[SCHEMA]).await;
    let (timestamp, migrator) = (commit_write(&client, INSERT).await, cluster.connect(0).await);
    query_rows(&client, "BEGIN").await;
    let declare =
        |name, column| format!("DECLARE {name} CURSOR FOR SUBSCRIBE (SELECT 1 FROM rates WHERE {column} = $1)");
    client.execute(&declare("by_id", "id"), &[&7i32]).await.unwrap();
    client.execute(&declare("by_rate", "rate"), &[&0.1f32]).await.unwrap();
    query_rows(&client, "FETCH 1 by_id; FETCH 1 by_rate").await;
    query_rows(&migrator, WIDENING).await;
    let deleted_at = commit_write(&migrator, "DELETE FROM rates").await;
    assert_eq!(query_rows(&client, "FETCH 1 by_id").await, [format!("{deleted_at}|-1|1")]);
    assert_eq!(query_error(&client, "FETCH 1 by_rate").await.0, "72000");

    let resume = format!(
        "SUBSCRIBE (SELECT 1 FROM rates WHERE rate = $1) WITH (SNAPSHOT = false) AS OF {timestamp} UP TO {deleted_at} + 1"
    );
    assert_eq!(migrator.query(&resume, &[&0.1f64]).await.unwrap_err().code().unwrap().code(), "72000");
}
