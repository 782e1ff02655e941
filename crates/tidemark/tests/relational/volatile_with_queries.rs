//! Two references to a correlated `WITH` query never see different results of a volatile call.

use crate::common::{TestCluster, query_error, query_rows};

#[tokio::test]
async fn a_second_reference_fails_if_it_depends_on_a_volatile_call() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    let setup = "CREATE TABLE docks (id int PRIMARY KEY); INSERT INTO docks VALUES (1), (2);
        CREATE VIEW tagged AS SELECT random() AS tag, id FROM docks";
    query_rows(&client, setup).await;
    for (clauses, body) in [
        ("", "SELECT count(*) FROM w a JOIN w b USING (tag)"),
        ("", "SELECT sum(a.tag - b.tag) FROM w a, w b"),
        ("", "SELECT id FROM w WHERE tag = (SELECT max(tag) FROM w)"),
        ("", "SELECT count(*) FROM w WHERE tag IN (SELECT tag FROM w)"),
        ("", "SELECT count(*) FROM w a, w b WHERE a.tag < 2 AND b.tag < 2"),
        ("", "SELECT count(*) FROM (TABLE w UNION TABLE w) u"),
        ("AND tag < 0.5", "SELECT count(*) FROM w a, w b"),
        ("ORDER BY tag", "SELECT ARRAY(SELECT id FROM w) = ARRAY(SELECT id FROM w)"),
        ("LIMIT 1", "SELECT a.id - b.id FROM w a, w b"),
    ] {
        let sql = format!("SELECT (WITH w AS (SELECT * FROM tagged WHERE id >= d.id {clauses}) {body}) FROM docks d");
        assert_eq!(query_error(&client, &sql).await.0, "0A000", "{sql}");
    }
}
