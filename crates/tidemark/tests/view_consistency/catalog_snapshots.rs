//! A transaction's reads of the catalog use the timestamp of its rows, from its first statement on.

use crate::common::{TestCluster, query_rows};

#[tokio::test]
async fn a_first_read_of_the_catalog_fixes_the_timestamp_of_its_transaction() {
    let cluster = TestCluster::start_small();
    let (reader, writer) = (cluster.connect(0).await, cluster.connect(0).await);
    let queries = [
        "SELECT count(*) FROM pg_class WHERE relname = 'archive'",
        "SELECT count(*) FROM information_schema.tables WHERE table_name = 'archive'",
        "SELECT count(*) FROM pg_namespace WHERE nspname = 'site'",
        "SELECT to_regclass('archive') IS NULL",
        "SHOW TABLES",
    ];
    for isolation in ["strict serializable", "serializable", "bounded staleness 1h"] {
        query_rows(&reader, &format!("SET transaction_isolation = '{isolation}'")).await;
        for query in queries {
            query_rows(&writer, "CREATE TABLE scans (id int PRIMARY KEY); INSERT INTO scans VALUES (1), (2)").await;
            query_rows(&reader, "BEGIN READ ONLY").await;
            let first_result = query_rows(&reader, query).await;
            let archive = "CREATE SCHEMA site; CREATE TABLE archive AS SELECT * FROM scans; DELETE FROM scans";
            query_rows(&writer, archive).await;
            assert_eq!(query_rows(&reader, query).await, first_result, "{isolation}: {query}");
            assert_eq!(query_rows(&reader, "SELECT count(*) FROM scans").await, ["2"], "{isolation}: {query}");
            query_rows(&reader, "COMMIT").await;
            query_rows(&writer, "DROP TABLE scans, archive; DROP SCHEMA site").await;
        }
    }
}
