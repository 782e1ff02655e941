//! The row that is chosen among ties does not depend on which of its columns are read.

use crate::common::{TestCluster, query_rows};

#[tokio::test]
async fn all_readers_of_a_subquery_see_the_same_tied_row() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    let schema = "CREATE TABLE bids (lot int, price int, bidder int, id int PRIMARY KEY, fee int);
        INSERT INTO bids VALUES (1, 5, 3, 1, 20), (1, 5, 2, 2, 10), (1, 5, 1, 3, 30), (1, 9, 0, 4, 0)";
    query_rows(&client, schema).await;
    for template in [
        "SELECT bidder, fee FROM bids WHERE lot = LOT ORDER BY price LIMIT 1",
        "SELECT bidder * 2 AS bidder, fee FROM bids WHERE lot = LOT ORDER BY price LIMIT 1 OFFSET 1",
        "SELECT (SELECT b.id FROM bids b WHERE b.bidder = bids.bidder) AS bidder, fee FROM bids WHERE lot = LOT
            ORDER BY price LIMIT 1",
        "SELECT DISTINCT ON (lot) bidder, fee FROM bids WHERE lot = LOT ORDER BY lot, price",
        "SELECT bidder, fee FROM (SELECT *, row_number() OVER (ORDER BY price) n FROM bids WHERE lot = LOT) b WHERE n = 1",
        "SELECT first_value(bidder) OVER w AS bidder, first_value(fee) OVER w AS fee FROM bids WHERE lot = LOT
            WINDOW w AS (ORDER BY price)",
    ] {
        query_rows(&client, &format!("CREATE VIEW best AS {}", template.replace("LOT", "1"))).await;
        let expected = query_rows(&client, "SELECT DISTINCT * FROM best").await;
        let read_separately = "SELECT (SELECT max(bidder) FROM best) AS bidder, (SELECT max(fee) FROM best) AS fee";
        let correlated = template.replace("LOT", "o.id");
        for query in [
            read_separately.to_owned(),
            format!("SELECT l.* FROM bids o, LATERAL (WITH best AS ({correlated}) {read_separately}) l WHERE o.id = 1"),
            format!(
                "SELECT max(l.bidder) AS bidder, max(l.fee) AS fee FROM bids o,
                    LATERAL (SELECT bidder, fee FROM ({correlated}) best GROUP BY GROUPING SETS (bidder, fee)) l"
            ),
        ] {
            assert_eq!(query_rows(&client, &query).await, expected, "{query}");
            query_rows(&client, &format!("CREATE MATERIALIZED VIEW stored AS {query}")).await;
            assert_eq!(query_rows(&client, "TABLE stored").await, expected, "{query}");
            query_rows(&client, "DROP MATERIALIZED VIEW stored").await;
        }
        query_rows(&client, "DROP VIEW best").await;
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
    ] {
        for query in [
            format!("SELECT name FROM (SELECT * FROM ({input}) i ORDER BY priority LIMIT 1) f"),
            format!("SELECT DISTINCT first_value(name) OVER (ORDER BY priority) FROM ({input}) i"),
        ] {
            assert_eq!(query_rows(&client, &query).await, ["a"], "{query}");
        }
    }
}
