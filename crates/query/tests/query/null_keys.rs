//! Joins of inputs in which many keys are NULL.

use crate::database::Database;

/// A comparison of all pairs of NULL keys would take hours.
#[tokio::test]
async fn rows_with_a_null_key_are_not_compared_with_each_other() {
    let insert = "INSERT INTO n SELECT g, CASE WHEN g <= 10 THEN g END FROM generate_series(1, 200000) AS g";
    let mut database = Database::new(&format!("CREATE TABLE n (id int, k int); {insert}")).await;
    let outer_join = "SELECT count(*), count(b.id) FROM n AS a LEFT JOIN n AS b ON a.k = b.k";
    assert_eq!(database.run_statement(outer_join).await, ["200000|10"]);
    let null_safe_join =
        "SELECT count(*) FROM n AS a JOIN n AS b ON a.k IS NOT DISTINCT FROM b.k WHERE a.id <= 20 AND b.id <= 20";
    assert_eq!(database.run_statement(null_safe_join).await, ["110"]);
}
