//! Access paths and round trips. Each case checks the answer and the number of rows that the workers send.

use tidemark_query::Transaction;
use tidemark_repr::Datum;

use crate::database::Database;

const SCHEMA: &str = "
    CREATE TABLE shipments (id int PRIMARY KEY, carrier int, weight int) PARTITION BY HASH (id) PARTITIONS 4;
    CREATE TABLE carriers (id int PRIMARY KEY, name text);
    CREATE TABLE scans (shipment int, position int, dock int, PRIMARY KEY (shipment, position));
    CREATE INDEX ON scans (dock);
    INSERT INTO shipments SELECT n, n % 10, n * 2 FROM generate_series(1, 1000) AS n;
    INSERT INTO carriers SELECT n, 'carrier ' || n FROM generate_series(0, 9) AS n;
    INSERT INTO scans SELECT n / 3, n % 3, nullif(n, 30) FROM generate_series(3, 302) AS n";

/// A query with `$1 = 7`, its rows, and the peeks and returned rows of each round trip.
type Case = (&'static str, &'static [&'static str], &'static [(usize, usize)]);

const CASES: &[Case] = &[
    ("SELECT weight FROM shipments WHERE id = $1", &["14"], &[(1, 1)]),
    ("SELECT weight FROM shipments WHERE id = $1 AND id = 8", &[], &[(1, 1)]),
    ("SELECT weight FROM shipments WHERE id = nullif($1, 7)", &[], &[]),
    ("SELECT name FROM carriers WHERE id IN (1, $1, 7, NULL) ORDER BY 1", &["carrier 1", "carrier 7"], &[(1, 2)]),
    ("SELECT id FROM carriers WHERE id = 2 OR id = $1 ORDER BY 1", &["2", "7"], &[(1, 2)]),
    ("SELECT dock FROM scans WHERE shipment = $1 AND position > 0 ORDER BY 1", &["22", "23"], &[(1, 2)]),
    ("SELECT dock FROM scans WHERE dock >= $1 ORDER BY dock DESC LIMIT 2", &["302", "301"], &[(1, 2)]),
    ("SELECT dock FROM scans ORDER BY dock DESC LIMIT 2", &["null", "302"], &[(1, 2)]),
    ("SELECT dock FROM scans ORDER BY dock DESC NULLS LAST LIMIT 1 OFFSET 1", &["301"], &[(1, 2)]),
    ("SELECT id FROM shipments ORDER BY weight DESC LIMIT 2", &["1000", "999"], &[(4, 8)]),
    ("SELECT count(*), sum(weight), max(id) FROM shipments WHERE carrier = $1", &["100|100400|997"], &[(4, 4)]),
    ("SELECT count(*), min(dock) FROM scans WHERE shipment = nullif($1, 7)", &["0|null"], &[]),
    ("SELECT EXISTS (SELECT FROM scans)", &["t"], &[(1, 1)]),
    ("SELECT max(id) FROM shipments", &["1000"], &[(4, 4)]),
    ("SELECT min(dock), max(dock), max(shipment) FROM scans", &["3|302|100"], &[(3, 3)]),
    ("SELECT dock FROM scans WHERE (shipment, position) > ($1, 1) ORDER BY shipment, position LIMIT 2", &["23", "24"], &[(2, 3)]),
    ("SELECT dock FROM scans WHERE shipment = $1 OR dock IN (22, 50) ORDER BY 1", &["21", "22", "23", "50"], &[(2, 4)]),
    // A join reads a prefix of its sorted input, and a longer one if too few rows have a match.
    (
        "SELECT dock, weight FROM shipments JOIN scans ON shipment = id ORDER BY dock LIMIT 2",
        &["3|2", "4|2"],
        &[(1, 4), (2, 2)],
    ),
    (
        "SELECT dock FROM scans JOIN carriers ON id = shipment - 20 ORDER BY dock LIMIT 1",
        &["60"],
        &[(1, 2), (1, 0), (1, 64), (1, 3)],
    ),
    // The parameter reaches every input, also through outer joins, so one round trip suffices.
    (
        "SELECT s.weight, c.name, x.dock FROM shipments s LEFT JOIN carriers c ON c.id = s.id
         LEFT JOIN scans x ON x.shipment = c.id AND x.position = 1 WHERE s.id = $1",
        &["14|carrier 7|22"],
        &[(3, 3)],
    ),
    (
        "SELECT weight, name FROM (SELECT $1::int AS id) AS k LEFT JOIN shipments USING (id) LEFT JOIN carriers USING (id)",
        &["14|carrier 7"],
        &[(2, 2)],
    ),
    ("SELECT weight, name FROM shipments FULL JOIN carriers USING (id) WHERE id = $1", &["14|carrier 7"], &[(2, 2)]),
    (
        "SELECT (SELECT weight FROM shipments WHERE id = $1), (SELECT name FROM carriers WHERE id = $1)",
        &["14|carrier 7"],
        &[(2, 2)],
    ),
    // Barriers, guards and carried orders keep the indexes.
    (
        "WITH s AS MATERIALIZED (SELECT s.id, name FROM shipments s JOIN carriers c ON c.id = s.carrier)
         SELECT name FROM s WHERE id = $1 + 10 AND right(name, 1)::int > 0",
        &["carrier 7"],
        &[(1, 1), (1, 1)],
    ),
    (
        "SELECT CASE WHEN carrier > 0 THEN (SELECT sum(dock / carrier) FROM scans WHERE shipment = s.id) END
         FROM shipments s WHERE id = $1",
        &["9"],
        &[(2, 4)],
    ),
    ("SELECT name FROM carriers WHERE id = (SELECT weight / carrier FROM shipments WHERE id = $1)", &["carrier 2"], &[(1, 1), (1, 1)]),
    ("SELECT shipment FROM (SELECT * FROM scans ORDER BY dock) s LIMIT 1", &["1"], &[(1, 1)]),
    ("SELECT dock / shipment FROM scans ORDER BY dock LIMIT 2", &["3", "4"], &[(1, 2)]),
    // A key that comes from another input costs one more round trip.
    ("SELECT name FROM carriers c JOIN shipments s ON s.carrier = c.id WHERE s.id = $1 + 10", &["carrier 7"], &[(1, 1), (1, 1)]),
    ("SELECT name FROM shipments s JOIN carriers c ON c.id = s.carrier + 1 WHERE s.id = $1", &["carrier 8"], &[(1, 1), (1, 1)]),
    (
        "SELECT total FROM shipments s JOIN (SELECT shipment, sum(dock) AS total FROM scans GROUP BY 1) AS x
         ON x.shipment = s.weight WHERE s.id = $1",
        &["129"],
        &[(1, 1), (1, 1)],
    ),
    (
        "SELECT x.dock FROM shipments s, LATERAL (SELECT dock FROM scans WHERE shipment = s.id ORDER BY position DESC LIMIT 1) x
         WHERE s.id = $1",
        &["23"],
        &[(2, 4)],
    ),
    (
        "WITH RECURSIVE chain (id) AS (SELECT $1::int UNION SELECT weight % 30 FROM chain JOIN shipments USING (id))
         SELECT * FROM chain ORDER BY 1",
        &["7", "14", "22", "26", "28"],
        &[(4, 1000)],
    ),
];

#[tokio::test]
async fn queries_fetch_only_the_rows_that_they_need() {
    let database = Database::new(SCHEMA).await;
    let mut failures = Vec::new();
    for (sql, expected_rows, expected_rounds) in CASES {
        let rows = database.execute_statement(&mut Transaction::new(true), sql, &[Datum::Int(7)]).await.unwrap();
        let rounds = database.rounds.lock().clone();
        if rows != *expected_rows || rounds != *expected_rounds {
            failures.push(format!("{sql}\n{rows:?} {rounds:?}\n{}", database.explain_query(sql).join("\n")));
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n\n"));
}

#[tokio::test]
async fn a_join_of_64_tables_in_scrambled_order_has_no_cross_product() {
    let database = Database::new(
        "CREATE TABLE t (a int PRIMARY KEY, b int); INSERT INTO t SELECT n, n % 50 + 1 FROM generate_series(1, 50) n",
    )
    .await;
    let tables: Vec<String> = (0..64).map(|index| format!("t AS t{}", index * 37 % 64)).collect();
    let keys: Vec<String> = (1..64).map(|index| format!("t{}.b = t{index}.a", index - 1)).collect();
    let sql = format!("SELECT count(*), max(t63.a - t0.a) FROM {} WHERE {}", tables.join(", "), keys.join(" AND "));
    assert!(!database.explain_query(&sql).iter().any(|line| line.trim() == "InnerJoin"));
    assert_eq!(database.execute_statement(&mut Transaction::new(true), &sql, &[]).await.unwrap(), ["50|13"]);
}

#[tokio::test]
async fn a_bound_on_row_number_becomes_a_top_k() {
    let mut database = Database::new(SCHEMA).await;
    let sql = "SELECT id FROM (SELECT id, carrier, row_number() OVER (PARTITION BY carrier ORDER BY weight DESC) AS n FROM shipments) s
               WHERE n <= 2 AND carrier = 3 ORDER BY 1";
    let plan = database.explain_query(sql).join("\n");
    assert!(plan.contains("TopK") && !plan.contains("Window"), "{plan}");
    assert_eq!(database.run_statement(sql).await, ["983", "993"]);
}

#[tokio::test]
async fn a_guard_protects_a_predicate_that_moves_next_to_it() {
    let mut database = Database::new(SCHEMA).await;
    let sql = "SELECT count(*) FROM (SELECT 10 / carrier AS ratio FROM shipments WHERE carrier <> 0) s WHERE ratio > 4";
    assert_eq!(database.run_statement(sql).await, ["200"]);
}

#[tokio::test]
async fn an_index_on_an_added_column_does_not_hide_older_rows() {
    let script = "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1);
                  ALTER TABLE t ADD COLUMN a int DEFAULT 5; ALTER TABLE t ADD COLUMN b int;
                  CREATE INDEX ON t (a); INSERT INTO t VALUES (2, 5, 6);
                  INSERT INTO t VALUES (1, 0, 0) ON CONFLICT (id) DO UPDATE SET b = t.a + 1 WHERE t.b IS NOT NULL";
    let mut database = Database::new(script).await;
    assert_eq!(database.run_statement("SELECT * FROM t WHERE a = 5 ORDER BY id").await, ["1|5|null", "2|5|6"]);
    assert_eq!(database.run_statement("SELECT * FROM t WHERE id = 1").await, ["1|5|null"]);
    let upsert = "INSERT INTO t VALUES (1, 0, 0) ON CONFLICT (id) DO UPDATE SET b = t.a + 1 RETURNING *";
    assert_eq!(database.run_statement(upsert).await, ["1|5|6"]);
}

#[tokio::test]
async fn a_view_does_not_see_columns_that_were_added_later() {
    let script = "CREATE TABLE t (id int PRIMARY KEY, a int); CREATE VIEW v AS SELECT * FROM t;
                  ALTER TABLE t ADD COLUMN b int; INSERT INTO t VALUES (3, 30, 300)";
    let mut database = Database::new(script).await;
    assert_eq!(database.run_statement("SELECT *, row_number() OVER (ORDER BY id) FROM v").await, ["3|30|1"]);
    assert_eq!(database.run_statement("SELECT * FROM v INTERSECT SELECT 3, 30").await, ["3|30"]);
    assert_eq!(database.run_statement("SELECT * FROM v UNION SELECT 3, 30").await, ["3|30"]);
}

#[tokio::test]
async fn the_queries_of_a_pipeline_share_their_round_trips() {
    let database = Database::new(SCHEMA).await;
    let lookup = "SELECT name FROM carriers WHERE id = $1";
    let join = "SELECT name FROM shipments s JOIN carriers c ON c.id = s.weight WHERE s.id = $1";
    let results = database.execute_pipeline(&[lookup, "SELECT $1::int", join, lookup]).await;
    let rows: Vec<String> = results.into_iter().flat_map(Result::unwrap).collect();
    assert_eq!(rows, ["carrier 0", "1", "carrier 4", "carrier 3"]);
    assert_eq!(*database.rounds.lock(), [(3, 3), (1, 1)]);
}

#[tokio::test]
async fn a_pipeline_ends_at_its_first_failing_query() {
    let database = Database::new(SCHEMA).await;
    let lookup = "SELECT name FROM carriers WHERE id = $1";
    // The first fails on a worker, and the second on the frontend after the round trip.
    for failing in ["SELECT 1 / id FROM carriers", "SELECT 1 / (id - 1) FROM carriers WHERE id = $1"] {
        let results = database.execute_pipeline(&[lookup, failing, lookup, "SELECT sqrt(-$1::float8)"]).await;
        let outcomes: Vec<_> =
            results.into_iter().map(|result| result.map_err(|error| error.state.to_string())).collect();
        assert_eq!(outcomes, [Ok(vec!["carrier 0".to_owned()]), Err("22012".to_owned())]);
    }
}
