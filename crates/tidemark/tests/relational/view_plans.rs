//! The state of views whose obvious plan is quadratic, and the plan that a view stores.

use tokio_postgres::Client;

use crate::common::{TestCluster, query_rows, wait_until};

/// Creates a view of `query`, and returns the size of its operators' state.
async fn measure_state_bytes(client: &Client, name: &str, query: &str) -> i64 {
    let statement = format!("CREATE MATERIALIZED VIEW {name} WITH (PARTITIONS = 1) AS {query}");
    client.batch_execute(&statement).await.unwrap();
    let [actual, expected] =
        [format!("TABLE {name}"), query.to_owned()].map(|sql| format!("SELECT count(*) FROM ({sql}) q"));
    assert_eq!(query_rows(client, &actual).await, query_rows(client, &expected).await, "{query}");
    let sql = format!("SELECT state_bytes FROM tidemark.view_statistics WHERE name = '{name}' AND state_bytes > 0");
    wait_until(async || query_rows(client, &sql).await.pop().ok_or(sql.clone())).await.parse().unwrap()
}

async fn explain_view(client: &Client, name: &str) -> Vec<String> {
    query_rows(client, &format!("EXPLAIN MATERIALIZED VIEW {name}")).await
}

/// No table has a key, so only statistics show that `nation` is a bad column to join by first.
const SALES_TABLES: &str = "
    CREATE TABLE customers AS SELECT i AS id, i % 3 AS nation FROM generate_series(0, 2999) i;
    CREATE TABLE suppliers AS SELECT i AS id, i % 3 AS nation FROM generate_series(0, 499) i;
    CREATE TABLE sales AS SELECT i % 3000 AS customer, i % 499 AS supplier FROM generate_series(1, 6000) i";

fn format_sales_query(tables: &str) -> String {
    format!("SELECT count(*) FROM {tables} WHERE c.id = customer AND s.id = supplier AND c.nation = s.nation")
}

#[tokio::test]
async fn order_of_from_does_not_change_the_state_of_a_view() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    client.batch_execute(SALES_TABLES).await.unwrap();
    let first = measure_state_bytes(&client, "first", &format_sales_query("customers c, suppliers s, sales")).await;
    let second = measure_state_bytes(&client, "second", &format_sales_query("sales, suppliers s, customers c")).await;
    assert!(first < 2 * second && second < 2 * first, "{first} and {second} bytes");
}

#[tokio::test]
async fn view_keeps_its_plan_and_ignores_the_statistics_of_hidden_tables() {
    let mut cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    let query = format_sales_query("customers c, suppliers s, sales");
    client.batch_execute(SALES_TABLES).await.unwrap();
    for statement in [
        &format!("CREATE VIEW total AS {query}"),
        "CREATE ROLE analyst; GRANT SELECT ON total TO analyst; GRANT CREATE ON SCHEMA public TO analyst",
        "SET ROLE analyst",
        "CREATE MATERIALIZED VIEW hidden AS TABLE total",
        "RESET ROLE",
        "CREATE MATERIALIZED VIEW measured AS TABLE total",
        "DELETE FROM sales; DELETE FROM customers; DELETE FROM suppliers",
        "CREATE MATERIALIZED VIEW unmeasured AS TABLE total",
    ] {
        client.batch_execute(statement).await.unwrap();
    }
    let (measured, unmeasured) = (explain_view(&client, "measured").await, explain_view(&client, "unmeasured").await);
    assert_ne!(measured, unmeasured);
    assert_eq!(explain_view(&client, "hidden").await, unmeasured);
    cluster.crash_and_restart();
    assert_eq!(explain_view(&cluster.connect(0).await, "measured").await, measured);
}

#[tokio::test]
async fn aggregate_of_a_large_join_starts_with_the_input_that_statistics_show_to_be_small() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    let tables = "CREATE TABLE orders AS SELECT i % 1000 AS part, i % 2 AS status FROM generate_series(1, 12000) i;
        CREATE TABLE parts AS SELECT i AS id, i % 99 AS brand FROM generate_series(0, 999) i";
    client.batch_execute(tables).await.unwrap();
    let query = "SELECT count(*) FROM orders JOIN parts ON id = part WHERE status = 1 AND brand = 7";
    assert_eq!(query_rows(&client, query).await, ["72"]);
    let plan = query_rows(&client, &format!("EXPLAIN {query}")).await.join("\n");
    assert!(plan.contains("Round 2: public.orders scan for keys of (part)"), "{plan}");
}
