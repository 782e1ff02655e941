//! A materialized view reflects the writes of the transaction that reads it.

use futures::SinkExt;
use tokio_postgres::Client;

use crate::common::{TestCluster, format_rows, query_error, query_rows};
use crate::view_consistency::{query_sorted_rows, run_statements, start_with_statements};

const SCANS: &str = "CREATE TABLE scans (id int PRIMARY KEY, dock int, weight int) PARTITION BY HASH (id) PARTITIONS 2";

#[tokio::test]
async fn a_view_follows_writes_and_savepoints_and_hides_them_from_other_sessions() {
    let (cluster, client) = start_with_statements(&[
        SCANS,
        "INSERT INTO scans SELECT n, 1, 1 FROM generate_series(1, 22) n",
        "CREATE MATERIALIZED VIEW scan_count AS SELECT count(*) FROM scans",
    ])
    .await;
    let sql = "SELECT (SELECT count(*) FROM scans), count FROM scan_count";
    query_rows(&client, "BEGIN; INSERT INTO scans VALUES (23, 1, 1); SAVEPOINT s").await;
    assert_eq!(query_rows(&client, sql).await, ["23|23"]);
    assert_eq!(query_rows(&cluster.connect(0).await, sql).await, ["22|22"]);
    assert_eq!(query_rows(&client, "INSERT INTO scans SELECT count + 1 FROM scan_count RETURNING id").await, ["24"]);
    assert_eq!(query_rows(&client, sql).await, ["24|24"]);
    query_rows(&client, "ROLLBACK TO s").await;
    assert_eq!(query_rows(&client, sql).await, ["23|23"]);
    query_rows(&client, "ROLLBACK").await;
    assert_eq!(query_rows(&client, sql).await, ["22|22"]);
}

/// The definition of the view `v{index}`, which has the columns `k` and `v`.
const DEFINITIONS: [&str; 9] = [
    "SELECT dock, sum(weight) FROM scans GROUP BY dock",
    "SELECT k, v * 2 FROM v0 WHERE v > 20",
    "SELECT v0.k, v0.v + v1.v FROM v0 LEFT JOIN v1 USING (k)",
    "SELECT DISTINCT ON (dock) dock, id FROM scans ORDER BY dock, weight % 2",
    "SELECT d.id, count(s.id) FROM docks d LEFT JOIN scans s ON s.dock = d.id GROUP BY d.id",
    "SELECT dock, weight FROM scans UNION ALL SELECT id, 0 FROM docks",
    "SELECT dock, id FROM scans ORDER BY weight DESC LIMIT 4",
    "SELECT dock, count(*) FROM scans WHERE mz_now() < weight * 1e12::bigint GROUP BY dock",
    "SELECT id, id + 1 FROM docks",
];

const READS: [&str; 10] = [
    "SELECT * FROM {view}",
    "SELECT v FROM {view} WHERE k = 2",
    "SELECT * FROM {view} WHERE k IN (0, 1, 7, 8)",
    "SELECT * FROM {view} WHERE k > 1 AND k <= 7",
    "SELECT * FROM {view} WHERE k IS NULL",
    "SELECT k FROM {view} ORDER BY k DESC LIMIT 2",
    "SELECT * FROM {view} ORDER BY v, k LIMIT 3",
    "SELECT count(*), max(v) FROM {view} WHERE v > 3",
    "SELECT * FROM scans s JOIN {view} ON k = s.dock WHERE s.id IN (1, 2, 50)",
    "SELECT * FROM scans s JOIN {view} ON k IS NOT DISTINCT FROM s.dock WHERE s.id IN (2, 51)",
];

#[tokio::test]
async fn every_read_before_the_commit_equals_the_same_read_after_it() {
    let (_cluster, client) = start_with_statements(&[
        SCANS,
        "CREATE TABLE docks (id int PRIMARY KEY)",
        "INSERT INTO docks SELECT generate_series(0, 7)",
        "INSERT INTO scans SELECT n, n % 5, n % 7 FROM generate_series(1, 40) n",
    ])
    .await;
    let mut reads = Vec::new();
    for (index, definition) in DEFINITIONS.iter().enumerate() {
        query_rows(&client, &format!("CREATE MATERIALIZED VIEW v{index} (k, v) AS {definition}")).await;
        reads.extend(READS.map(|read| read.replace("{view}", &format!("v{index}"))));
    }
    for write in [
        "INSERT INTO scans VALUES (50, 7, 30), (51, NULL, 40)",
        "UPDATE scans SET dock = 2, weight = 6 WHERE dock = 1",
        "DELETE FROM docks WHERE id = 2",
        "DELETE FROM scans WHERE id % 3 = 0; INSERT INTO docks VALUES (8)",
        "TRUNCATE scans",
    ] {
        run_statements(&client, &["BEGIN", write]).await;
        let mut uncommitted_results = Vec::new();
        for sql in &reads {
            uncommitted_results.push(query_sorted_rows(&client, sql).await);
        }
        query_rows(&client, "COMMIT").await;
        for (sql, actual) in reads.iter().zip(uncommitted_results) {
            assert_eq!(actual, query_sorted_rows(&client, sql).await, "{sql} after {write}");
        }
    }
}

#[tokio::test]
async fn a_failing_view_fails_until_the_transaction_corrects_it() {
    let (_cluster, client) = start_with_statements(&[
        SCANS,
        "INSERT INTO scans VALUES (1, 1, 5), (2, 2, 0)",
        "CREATE MATERIALIZED VIEW rates AS SELECT id, 100 / weight AS rate FROM scans",
    ])
    .await;
    let lookup = "SELECT rate FROM rates WHERE id = 1";
    query_rows(&client, "BEGIN; UPDATE scans SET weight = 4 WHERE id = 1; SAVEPOINT s").await;
    assert_eq!(query_error(&client, lookup).await.0, "22012");
    query_rows(&client, "ROLLBACK TO s; DELETE FROM scans WHERE id = 2").await;
    assert_eq!(query_rows(&client, lookup).await, ["25"]);
    query_rows(&client, "COMMIT; BEGIN; INSERT INTO scans VALUES (3, 3, 0)").await;
    assert_eq!(query_error(&client, "SELECT count(*) FROM rates").await.0, "22012");
}

#[tokio::test]
async fn a_write_that_fails_one_key_fails_the_lookups_of_other_keys() {
    let (_cluster, client) = start_with_statements(&[
        SCANS,
        "CREATE TABLE docks (id int PRIMARY KEY)",
        "INSERT INTO docks VALUES (1), (2)",
        "INSERT INTO scans VALUES (1, 1, 5), (2, 2, 5), (3, 2, 0)",
        "CREATE MATERIALIZED VIEW loads AS SELECT dock, sum(weight) AS total FROM scans GROUP BY dock",
        "CREATE MATERIALIZED VIEW rates AS SELECT dock, 100 / total AS rate FROM loads",
        "CREATE MATERIALIZED VIEW stacked_rates AS SELECT * FROM rates",
        "CREATE MATERIALIZED VIEW rollup_rates AS SELECT dock, 100 / sum(weight) FROM scans GROUP BY ROLLUP (dock)",
        "CREATE MATERIALIZED VIEW padded_rates AS
            SELECT dock, 100 / coalesce(total, 0) FROM docks LEFT JOIN loads ON dock = id",
    ])
    .await;
    for (write, views) in [
        ("INSERT INTO scans VALUES (4, 3, 0)", &["rates", "stacked_rates"][..]),
        ("INSERT INTO scans VALUES (4, NULL, 0)", &["rates", "stacked_rates"]),
        ("DELETE FROM scans WHERE id = 2", &["rates", "stacked_rates"]),
        ("UPDATE scans SET dock = 1 WHERE id = 2", &["rates", "stacked_rates"]),
        ("INSERT INTO scans VALUES (4, 3, -10)", &["rollup_rates"]),
        ("DELETE FROM scans WHERE dock = 2", &["padded_rates"]),
    ] {
        for view in views {
            let lookup = format!("SELECT * FROM {view} WHERE dock = 1");
            assert_eq!(query_rows(&client, &lookup).await, ["1|20"]);
            assert_eq!(query_error(&client, &format!("BEGIN; {write}; {lookup}")).await.0, "22012");
            query_rows(&client, "ROLLBACK").await;
        }
    }
}

#[tokio::test]
async fn a_lookup_reflects_an_upsert_that_omits_the_key_of_the_view() {
    let (_cluster, client) = start_with_statements(&[
        SCANS,
        "INSERT INTO scans VALUES (1, 7, 5)",
        "CREATE MATERIALIZED VIEW rates AS SELECT dock, 100 / sum(weight) AS rate FROM scans GROUP BY dock",
        "BEGIN",
    ])
    .await;
    let mut sink = std::pin::pin!(client.copy_in("COPY scans (id, weight) FROM STDIN WITH (CHANGES)").await.unwrap());
    sink.send(&b"U\t1\t4\n"[..]).await.unwrap();
    sink.finish().await.unwrap();
    assert_eq!(query_rows(&client, "SELECT rate FROM rates WHERE dock = 7").await, ["25"]);
}

#[tokio::test]
async fn lookups_and_unaffected_views_do_not_evaluate_a_whole_definition() {
    let flags = ["--coordinators=1", "--frontends=1", "--clusters=1", "--set=frontend.max-result-bytes=100000"];
    let cluster = TestCluster::start(&flags);
    let client = cluster.connect(0).await;
    run_statements(&client, &[SCANS, "CREATE INDEX ON scans (dock)", "CREATE TABLE notes (id int)"]).await;
    for start in (0..30_000).step_by(1000) {
        let sql = format!("INSERT INTO scans SELECT n, n / 2, 1 FROM generate_series({start}, {start} + 999) n");
        query_rows(&client, &sql).await;
    }
    let statements = [
        "CREATE MATERIALIZED VIEW loads AS SELECT dock, sum(weight * 2) AS total FROM scans GROUP BY dock",
        "CREATE MATERIALIZED VIEW halves AS SELECT dock, total / 2 AS half FROM loads",
        "CREATE MATERIALIZED VIEW codes AS SELECT id::text AS code, weight FROM scans",
        "BEGIN; INSERT INTO notes VALUES (1)",
    ];
    run_statements(&client, &statements).await;
    assert_eq!(query_rows(&client, "SELECT sum(half) FROM halves").await, ["30000"]);
    query_rows(&client, "INSERT INTO scans VALUES (-1, 7, 10)").await;
    assert_eq!(query_rows(&client, "SELECT half FROM halves WHERE dock = 7").await, ["12"]);
    assert_eq!(query_rows(&client, "SELECT sum(half) FROM halves WHERE dock BETWEEN 6 AND 8").await, ["16"]);
    let join = "SELECT sum(half) FROM generate_series(1, 200) n JOIN halves ON dock = n";
    assert_eq!(query_rows(&client, join).await, ["410"]);
    assert_eq!(query_rows(&client, "SELECT weight FROM codes WHERE code = '-1'").await, ["10"]);
    // The whole definition exceeds the memory limit, so no earlier read has evaluated it.
    assert_eq!(query_error(&client, "SELECT sum(half) FROM halves").await.0, "53200");
}

#[tokio::test]
async fn a_view_with_exponentially_many_paths_to_a_table_is_evaluated_once() {
    let (_cluster, client) =
        start_with_statements(&[SCANS, "CREATE MATERIALIZED VIEW v0 AS SELECT count(*) AS n FROM scans"]).await;
    for index in 0..30 {
        let definition = format!("SELECT a.n + b.n AS n FROM v{index} a, v{index} b");
        query_rows(&client, &format!("CREATE MATERIALIZED VIEW v{} AS {definition}", index + 1)).await;
    }
    query_rows(&client, "BEGIN; INSERT INTO scans VALUES (1, 1, 1)").await;
    assert_eq!(query_rows(&client, "TABLE v30").await, [(1 << 30).to_string()]);
}

/// Returns the sorted rows or the SQLSTATE of each of `queries` after `write`, which must be the same before its commit.
async fn compare_with_commit(client: &Client, write: &str, queries: &[&str]) -> Vec<String> {
    let mut outcomes = [Vec::new(), Vec::new()];
    query_rows(client, &format!("BEGIN; {write}; SAVEPOINT written")).await;
    for outcomes in &mut outcomes {
        for sql in queries {
            let result = client.simple_query(sql).await.map_err(|error| error.code().unwrap().code().to_owned());
            let mut rows = result.map_or_else(|state| vec![state], |messages| format_rows(&messages));
            rows.sort();
            outcomes.push(rows.join(" "));
            query_rows(client, "ROLLBACK TO written").await;
        }
        query_rows(client, "COMMIT; BEGIN; SAVEPOINT written").await;
    }
    query_rows(client, "COMMIT").await;
    let [before_commit, after_commit] = outcomes;
    assert_eq!(before_commit, after_commit, "{write}");
    after_commit
}

#[tokio::test]
async fn a_comparison_of_a_computed_column_stays_above_the_groups_and_joins_of_a_view() {
    let (_cluster, client) = start_with_statements(&[
        "CREATE TABLE legs (id int PRIMARY KEY, route int, duration interval, stops int); CREATE INDEX ON legs (route)",
        "CREATE TABLE planned (id int PRIMARY KEY)",
        "INSERT INTO legs VALUES (1, 1, '1 day', 2), (2, 1, '24 hours', 4), (3, 1, '24 hours', 0)",
        "INSERT INTO planned VALUES (1), (2)",
        "CREATE MATERIALIZED VIEW grouped AS SELECT route, duration::text AS label, count(*) FROM legs GROUP BY route, duration",
        "CREATE MATERIALIZED VIEW ranked AS SELECT route, duration::text AS label, n
            FROM (SELECT *, row_number() OVER (PARTITION BY route, duration ORDER BY id) AS n FROM legs) numbered",
        "CREATE MATERIALIZED VIEW paces AS SELECT id, route, 100 / stops AS pace FROM legs JOIN planned USING (id)",
        "CREATE TABLE labels (label text PRIMARY KEY); INSERT INTO labels VALUES ('1 day'), ('24:00:00')",
        "CREATE VIEW counts AS SELECT duration, count(*) FROM legs GROUP BY duration",
        "CREATE MATERIALIZED VIEW joined AS SELECT label, count FROM labels JOIN counts ON label = duration::text",
        "CREATE MATERIALIZED VIEW padded AS SELECT label, count FROM labels LEFT JOIN counts ON label = duration::text",
    ])
    .await;
    let queries = [
        "SELECT count FROM grouped WHERE route = 1 AND label = '1 day'",
        "SELECT count FROM grouped WHERE route = 1 AND label = '24:00:00'",
        "SELECT n FROM ranked WHERE route = 1 AND label = '24:00:00'",
        "SELECT id FROM paces WHERE route = 1 AND pace > 30",
        "SELECT count FROM joined WHERE label = '1 day'",
        "SELECT count FROM joined WHERE label = '24:00:00'",
        "SELECT coalesce(count, 0) FROM padded WHERE label = '1 day'",
        "SELECT coalesce(count, 0) FROM padded WHERE label = '24:00:00'",
    ];
    let outcomes = compare_with_commit(&client, "INSERT INTO legs VALUES (4, 2, '1 hour', 1)", &queries).await;
    assert_eq!([&outcomes[..2].concat(), &outcomes[2], &outcomes[3]], ["3", "2 3", "1"]);
    assert_eq!(outcomes[4..6].concat(), "3");
}

#[tokio::test]
async fn only_the_rows_that_a_transaction_sees_raise_errors() {
    let (_cluster, client) = start_with_statements(&[
        "CREATE TABLE meters (id int PRIMARY KEY, site int, reading text)",
        "CREATE TABLE audits (meter int PRIMARY KEY)",
        "INSERT INTO meters VALUES (1, 1, '5'), (2, 1, 'broken'), (3, 2, '?')",
        "CREATE MATERIALIZED VIEW numbers AS SELECT id, site, reading::int FROM meters WHERE reading::int > 0",
        "CREATE MATERIALIZED VIEW copied AS TABLE numbers",
        "CREATE MATERIALIZED VIEW audited AS SELECT meter, reading FROM audits JOIN copied ON id = meter",
    ])
    .await;
    let queries = [
        "SELECT id FROM meters WHERE reading::int > 4",
        "SELECT id FROM meters WHERE id = 2 AND reading::int > 4",
        "SELECT reading FROM numbers WHERE site = 1",
        "TABLE audited",
        "SELECT * FROM audited WHERE meter = 9",
    ];
    let correction = "UPDATE meters SET reading = '7' WHERE id = 2; DELETE FROM meters WHERE id = 3";
    assert_eq!(compare_with_commit(&client, correction, &queries).await, ["1 2", "2", "5 7", "", ""]);
    let outcomes = compare_with_commit(&client, "INSERT INTO meters VALUES (4, 3, 'unread')", &queries).await;
    assert_eq!(outcomes, ["22P02", "2", "22P02", "22P02", "22P02"]);
    assert_eq!(compare_with_commit(&client, "INSERT INTO audits VALUES (8)", &queries[3..]).await, ["22P02", "22P02"]);
}

#[tokio::test]
async fn a_rollback_closes_a_cursor_that_reuses_an_earlier_name() {
    let (_cluster, client) = start_with_statements(&[SCANS]).await;
    let script =
        "BEGIN; DECLARE kept CURSOR FOR SELECT 7; DECLARE reused CURSOR FOR TABLE scans; SAVEPOINT s; CLOSE reused;
        INSERT INTO scans VALUES (1, 1, 1); DECLARE reused CURSOR FOR TABLE scans; ROLLBACK TO s; FETCH kept";
    assert_eq!(query_rows(&client, script).await, ["7"]);
    assert_eq!(query_error(&client, "FETCH reused").await.0, "34000");
}
