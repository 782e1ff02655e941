//! The choice among tied rows when only some of their columns are read.

use crate::common::{TestCluster, query_rows};

/// Two tied rows, of which the first has the lower gate and the second the lower lane.
const DOCKS: &str = "CREATE TABLE docks (site int, gate int, lane int); INSERT INTO docks VALUES (1, 1, 8), (1, 2, 7)";

#[tokio::test]
async fn all_readers_of_a_subquery_see_the_same_tied_row() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    let schema = "CREATE TABLE bids (lot int, price int, bidder int, id int PRIMARY KEY, fee int);
        INSERT INTO bids VALUES (1, 5, 3, 1, 20), (1, 5, 2, 2, 10), (1, 5, 1, 3, 30), (1, 9, 0, 4, 0)";
    query_rows(&client, schema).await;
    for template in [
        "SELECT bidder, fee FROM bids WHERE lot = LOT ORDER BY price LIMIT 1",
        "SELECT bidder * lot AS bidder, fee FROM bids WHERE lot = LOT ORDER BY price LIMIT 1 OFFSET 1",
        "SELECT (SELECT b.bidder FROM bids b WHERE b.id = bids.id) AS bidder, fee FROM bids WHERE lot = LOT
            ORDER BY price LIMIT 1",
        "SELECT DISTINCT ON (lot) bidder, fee FROM bids WHERE lot = LOT ORDER BY lot, price",
        "SELECT bidder, fee FROM (SELECT *, row_number() OVER (ORDER BY price) n FROM bids WHERE lot = LOT) b WHERE n = 1",
        "SELECT first_value(bidder) OVER w AS bidder, first_value(fee) OVER w AS fee FROM bids WHERE lot = LOT
            WINDOW w AS (ORDER BY price)",
        "SELECT (SELECT b.bidder FROM bids b WHERE b.fee = bids.fee) AS bidder,
            (SELECT b.fee FROM bids b WHERE b.bidder = bids.bidder) AS fee FROM bids WHERE lot = LOT ORDER BY price LIMIT 1",
        "SELECT sum(bidder / lot) AS bidder, sum(fee / lot) AS fee FROM bids WHERE lot = LOT
            GROUP BY id ORDER BY min(price) LIMIT 1",
        "SELECT bidder, fee FROM (SELECT price, bidder / lot AS bidder, fee / lot AS fee FROM bids WHERE lot = LOT
            UNION ALL VALUES (7, 0, 0) ORDER BY price LIMIT 2) b ORDER BY price LIMIT 1",
        "WITH b AS (SELECT bidder, fee FROM bids ORDER BY price LIMIT 1) SELECT * FROM b WHERE LOT = 1",
        "SELECT * FROM (SELECT b.bidder, a.fee FROM (SELECT fee, id, price FROM bids) a
            LEFT JOIN bids b USING (id) ORDER BY a.price LIMIT 1) f WHERE bidder >= LOT",
    ] {
        let correlated = template.replace("LOT", "o.id");
        let read_separately = "SELECT (SELECT max(bidder) FROM best) AS bidder, (SELECT max(fee) FROM best) AS fee";
        for query in [
            format!("SELECT l.* FROM bids o, LATERAL (WITH best AS ({correlated}) {read_separately}) l WHERE o.id = 1"),
            format!(
                "SELECT max(l.bidder) AS bidder, max(l.fee) AS fee FROM bids o,
                    LATERAL (SELECT bidder, fee FROM ({correlated}) best GROUP BY GROUPING SETS (bidder, fee)) l
                    WHERE o.id = 1"
            ),
        ] {
            query_rows(&client, &format!("CREATE MATERIALIZED VIEW stored AS {query}")).await;
            let (queried, stored) = (query_rows(&client, &query).await, query_rows(&client, "TABLE stored").await);
            for rows in [&queried, &stored] {
                assert!(["3|20", "2|10", "1|30"].iter().any(|bid| *rows == [*bid]), "{rows:?} for {query}");
            }
            // Only a query applies a limit before a left join, where the joined columns cannot break its ties.
            if !template.contains("LEFT JOIN") {
                assert_eq!(stored, queried, "{query}");
            }
            query_rows(&client, "DROP MATERIALIZED VIEW stored").await;
        }
    }
}

#[tokio::test]
async fn a_reference_outside_the_parentheses_sees_the_same_tied_row() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    query_rows(&client, DOCKS).await;
    let inner = "WITH free AS (SELECT gate, lane FROM docks WHERE site = s.id ORDER BY site LIMIT 1)
        SELECT gate, n FROM free, generate_series(7, 8) n";
    let order = "ORDER BY n <> (SELECT lane FROM free)";
    for query in [format!("({inner}) {order} LIMIT 1"), format!("((({inner})) {order}) LIMIT 1")] {
        let sql = format!("SELECT l.* FROM (VALUES (1)) s (id), LATERAL ({query}) l");
        assert_eq!(query_rows(&client, &sql).await, ["1|8"], "{query}");
    }
}

#[tokio::test]
async fn an_unread_clock_column_is_no_tie_breaker_of_a_dataflow() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    query_rows(&client, &format!("{DOCKS}; CREATE VIEW aged AS SELECT *, mz_now() - gate AS age FROM docks")).await;
    for input in [
        "mz_now(), gate, lane FROM docks WHERE site = s.id",
        "age + 1, gate, lane FROM aged WHERE site = s.id",
        "age, gate, lane FROM (WITH a AS (TABLE aged) TABLE a UNION ALL TABLE a) u WHERE site = s.id",
        "max(age), min(gate) AS gate, min(lane) AS lane FROM aged WHERE site = s.id GROUP BY site, gate",
        "lag(age) OVER (ORDER BY gate), gate, lane FROM aged WHERE site = s.id",
        "mz_now() > gate, gate, lane FROM docks WHERE site = s.id AND lane < mz_now()",
    ] {
        let query = format!(
            "SELECT l.* FROM (VALUES (1)) s (id), LATERAL (WITH free AS (SELECT {input} ORDER BY site LIMIT 1)
                SELECT (SELECT gate FROM free), (SELECT lane FROM free)) l"
        );
        query_rows(&client, &format!("CREATE OR REPLACE MATERIALIZED VIEW stored AS {query}")).await;
        assert_eq!(query_rows(&client, "TABLE stored").await, ["1|8"], "{input}");
        let subscribe = format!("BEGIN; DECLARE c CURSOR FOR SUBSCRIBE ({query}); FETCH 1 c; ROLLBACK");
        assert!(query_rows(&client, &subscribe).await[0].ends_with("|1|1|8"), "{input}");
    }
}

/// The stored stages of a view break ties in this way, and its later plans must have the same rows.
#[tokio::test]
async fn a_single_reader_breaks_ties_only_by_the_columns_that_it_reads() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    let schema = "CREATE TABLE bids (id int, lot int, fee int); INSERT INTO bids VALUES (1, 1, 20), (2, 1, 10)";
    query_rows(&client, schema).await;
    for query in [
        "SELECT fee FROM (SELECT DISTINCT ON (lot) * FROM bids) b",
        "SELECT l.* FROM bids o, LATERAL (WITH b AS (SELECT * FROM bids WHERE lot = o.id LIMIT 1) SELECT fee FROM b) l",
    ] {
        query_rows(&client, &format!("CREATE MATERIALIZED VIEW stored WITH (PARTITIONS = 2) AS {query}")).await;
        assert_eq!(query_rows(&client, "TABLE stored").await, ["10"], "{query}");
        query_rows(&client, "DROP MATERIALIZED VIEW stored").await;
    }
}

#[tokio::test]
async fn an_unread_column_raises_no_error_as_a_tie_breaker() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    let schema = "CREATE TABLE fields (name text, value text, priority int);
        INSERT INTO fields VALUES ('A', '1', 0), ('B', 'none', 0);
        CREATE VIEW typed AS SELECT value::int, lower(name) AS name, priority FROM fields";
    query_rows(&client, schema).await;
    for input in [
        "TABLE typed",
        "TABLE typed UNION ALL TABLE typed",
        "WITH shared AS (TABLE typed) TABLE shared UNION ALL TABLE shared",
        "SELECT (SELECT value FROM fields), lower(name) AS name, priority FROM fields",
        "SELECT sum(value::int), min(lower(name)) AS name, min(priority) AS priority FROM fields GROUP BY value",
        "SELECT 2147483647 + length(name), lower(name) AS name, priority FROM fields",
        "SELECT jsonb_object_agg(nullif(name, name), 1), min(lower(name)) AS name, min(priority) AS priority
            FROM fields GROUP BY value",
        "SELECT mz_now(), lower(name) AS name, priority FROM fields",
    ] {
        for query in [
            format!("SELECT name FROM (SELECT * FROM ({input}) i ORDER BY priority LIMIT 1) f"),
            format!("SELECT DISTINCT first_value(name) OVER (ORDER BY priority) FROM ({input}) i"),
        ] {
            assert_eq!(query_rows(&client, &query).await, ["a"], "{query}");
            query_rows(&client, &format!("CREATE MATERIALIZED VIEW stored AS {query}")).await;
            assert_eq!(query_rows(&client, "TABLE stored").await, ["a"], "{query}");
            query_rows(&client, "DROP MATERIALIZED VIEW stored").await;
        }
    }
}
