//! No system relation and no part of the web page shows a statistic of rows that the role may not read.

use serde_json::Value;

use crate::access::connect_as;
use crate::common::http::HttpClient;
use crate::common::{TestCluster, query_rows, wait_until, wait_until_rows};

/// Relations with a condition that selects their statistics of `salaries` and `payroll`.
const STATISTICS: [&str; 8] = [
    "tidemark.archives WHERE name = 'salaries'",
    "tidemark.holds WHERE collection = 'salaries'",
    "tidemark.holds WHERE owner LIKE '% of postgres %'",
    "tidemark.memory WHERE name = 'salaries'",
    "tidemark.memory WHERE name IS NULL",
    "tidemark.nodes WHERE memory_bytes > 0",
    "tidemark.placements WHERE name = 'payroll'",
    "tidemark.view_statistics WHERE partitions > 0",
];

#[tokio::test]
async fn statistics_of_hidden_rows_need_the_privilege_to_read_them() {
    let cluster = TestCluster::start_small();
    let (superuser, holder) = (cluster.connect(0).await, cluster.connect(0).await);
    let schema = "CREATE USER intern; CREATE TABLE salaries (amount int) WITH (RETAIN HISTORY FOR '1h');
        INSERT INTO salaries VALUES (5); CREATE MATERIALIZED VIEW payroll AS SELECT max(amount) FROM salaries;
        GRANT SELECT ON payroll TO intern";
    query_rows(&superuser, schema).await;
    query_rows(&holder, "BEGIN; TABLE salaries").await;
    let intern = connect_as(&cluster, "intern").await;
    query_rows(&superuser, "ALTER ROLE intern PASSWORD 'i'; ALTER ROLE postgres PASSWORD 'p'").await;
    let page = HttpClient::new(&cluster.get_node("frontend-0").http_address).with_password("intern", "i");
    let list_shown_parts = async || {
        let overview: Value = serde_json::from_str(&page.fetch_path("/overview.json").await.1).unwrap();
        let has_value = |list: &str, pointer| {
            let mut records = overview[list].as_array().unwrap().iter();
            records.any(|record| record.pointer(pointer).is_some_and(|value| !value.is_null()))
        };
        [("nodes", "/memory_bytes"), ("nodes", "/replica_count"), ("collections", "/nodes/0"), ("holds", "/owner")]
            .map(|(list, pointer)| has_value(list, pointer))
    };
    let queries = STATISTICS.map(|source| format!("SELECT count(*) > 0 FROM {source}"));
    for sql in &queries {
        wait_until_rows(&superuser, sql, &["t"]).await;
        assert_eq!(query_rows(&intern, sql).await, ["f"], "{sql}");
    }
    assert_eq!(list_shown_parts().await, [false; 4]);
    let own_hold = "BEGIN; TABLE payroll; SELECT kind FROM tidemark.holds WHERE pid = pg_backend_pid(); COMMIT";
    assert_eq!(query_rows(&intern, own_hold).await, ["5", "snapshot"]);

    query_rows(&superuser, "GRANT pg_read_all_data TO intern").await;
    for sql in &queries {
        wait_until_rows(&intern, sql, &["t"]).await;
    }
    wait_until(async || match list_shown_parts().await {
        [true, true, true, true] => Ok(()),
        parts => Err(format!("{parts:?}")),
    })
    .await;
}
