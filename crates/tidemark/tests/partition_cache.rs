//! The frontends' partition cache. One frontend writes, and the other reads. Every answer is checked, and the
//! reader's metrics show which ones came from a copy.

use crate::common::{Node, TestCluster, query_error, query_integer, query_rows, wait_until, wait_until_rows};
use tokio_postgres::Client;

const HIT_COUNT: &str = "tidemark_cache_lookups_total{outcome=\"hit\"}";
const MISS_COUNT: &str = "tidemark_cache_lookups_total{outcome=\"miss\"}";
const PARTITION_COUNT: &str = "tidemark_cache_partitions";
/// Several times what the cache needs to admit a popular partition, or to consider an evicted one again.
const ADMISSION_WINDOW_MS: i64 = 4000;

/// Every collection has the key `id`.
const SCHEMA: [&str; 4] = [
    "CREATE TABLE scans (id int PRIMARY KEY, dock int, weight int) PARTITION BY HASH (id) PARTITIONS 2",
    "CREATE INDEX ON scans (dock)",
    "INSERT INTO scans SELECT n, n % 4, n FROM generate_series(1, 100) AS n",
    "CREATE MATERIALIZED VIEW dock_load AS SELECT dock AS id, sum(weight) AS total FROM scans GROUP BY dock",
];
const LOOKUP_SQL: &str = "SELECT total FROM dock_load WHERE id = 2";
const TOP_K_SQL: &str = "SELECT * FROM dock_load ORDER BY total DESC LIMIT 1";

struct Fixture {
    cluster: TestCluster,
    /// The frontend of `reader`.
    frontend: Node,
    reader: Client,
    writer: Client,
}

impl Fixture {
    async fn start(flags: &[&str]) -> Self {
        let topology =
            ["--coordinators=1", "--frontends=2", "--ingest-workers=1", "--clusters=1", "--workers-per-cluster=1"];
        let cluster = TestCluster::start(&[&topology, flags].concat());
        let (frontend, reader, writer) =
            (cluster.get_node("frontend-0"), cluster.connect(0).await, cluster.connect(1).await);
        query_rows(&reader, "SET statement_timeout = '60s'").await;
        let fixture = Self { cluster, frontend, reader, writer };
        for sql in SCHEMA {
            fixture.execute_write(sql).await;
        }
        fixture
    }

    async fn execute_write(&self, sql: &str) {
        query_rows(&self.writer, sql).await;
    }

    /// Makes all partitions of `collection` popular for a moment.
    async fn look_up_keys(&self, collection: &str) {
        for _ in 0..30 {
            query_rows(&self.reader, &format!("SELECT * FROM {collection} WHERE id IN (1, 2, 3, 4, 5, 6, 7, 8)")).await;
        }
    }

    /// Repeats `sql`, which reads `collection`, until copies alone answer it. Every answer must be `expected`.
    async fn check_cached_read(&self, collection: &str, sql: &str, expected: &[&str]) {
        let fetch_counts =
            async || (self.frontend.fetch_metric(HIT_COUNT).await, self.frontend.fetch_metric(MISS_COUNT).await);
        assert_eq!(query_rows(&self.reader, sql).await, expected, "{sql}");
        wait_until(async || {
            self.look_up_keys(collection).await;
            let before = fetch_counts().await;
            assert_eq!(query_rows(&self.reader, sql).await, expected, "{sql}");
            let after = fetch_counts().await;
            (after.0 > before.0 && after.1 == before.1).then_some(()).ok_or_else(|| format!("no copy answers {sql}"))
        })
        .await;
    }

    /// Checks that no copy answers lookups in `collection`, although it is popular for [`ADMISSION_WINDOW_MS`].
    async fn check_uncached(&self, collection: &str) {
        let hit_count = self.frontend.fetch_metric(HIT_COUNT).await;
        let end = query_integer(&self.reader, "SELECT mz_now()").await + ADMISSION_WINDOW_MS;
        while query_integer(&self.reader, "SELECT mz_now()").await < end {
            self.look_up_keys(collection).await;
        }
        assert_eq!(self.frontend.fetch_metric(HIT_COUNT).await, hit_count);
        assert_eq!(self.frontend.fetch_metric(PARTITION_COUNT).await, 0.0);
    }

    /// Waits until the reader's frontend has `expected` copies, while `collection` stays popular.
    async fn wait_for_partition_count(&self, collection: &str, expected: u32) {
        wait_until(async || {
            self.look_up_keys(collection).await;
            let count = self.frontend.fetch_metric(PARTITION_COUNT).await;
            (count == f64::from(expected)).then_some(()).ok_or_else(|| format!("{count} copies, expected {expected}"))
        })
        .await;
    }
}

#[tokio::test]
async fn cached_reads_of_a_table_see_every_acknowledged_write() {
    let fixture = Fixture::start(&[]).await;
    fixture.wait_for_partition_count("scans", 2).await;
    let lookup_sql = "SELECT weight FROM scans WHERE id = 50";
    let range_sql = "SELECT id, weight FROM scans WHERE id >= 50 ORDER BY id LIMIT 2";
    let top_k_sql = "SELECT id, weight FROM scans ORDER BY weight DESC LIMIT 2";
    for round in 1..=10 {
        let (weight, next_id) = (1000 + round, 51 + round);
        let (updated, next) = (format!("50|{weight}"), format!("{next_id}|{next_id}"));
        fixture.execute_write(&format!("UPDATE scans SET weight = {weight} WHERE id = 50")).await;
        fixture.check_cached_read("scans", lookup_sql, &[&weight.to_string()]).await;
        fixture.execute_write(&format!("DELETE FROM scans WHERE id = {next_id} - 1")).await;
        fixture.check_cached_read("scans", range_sql, &[&updated, &next]).await;
        fixture.execute_write(&format!("INSERT INTO scans VALUES (100 + {round}, 0, 100 + {round})")).await;
        fixture.check_cached_read("scans", top_k_sql, &[&updated, &format!("{0}|{0}", 100 + round)]).await;
    }
    fixture.execute_write("TRUNCATE scans").await;
    for sql in [lookup_sql, range_sql, top_k_sql] {
        fixture.check_cached_read("scans", sql, &[]).await;
    }
}

#[tokio::test]
async fn cached_reads_of_a_view_see_every_acknowledged_write() {
    let fixture = Fixture::start(&[]).await;
    fixture.wait_for_partition_count("dock_load", 1).await;
    let range_sql = "SELECT * FROM dock_load WHERE id < 3 ORDER BY id DESC LIMIT 2";
    let mut total = 1250;
    for sql in [LOOKUP_SQL, range_sql, TOP_K_SQL].repeat(10) {
        fixture.execute_write("UPDATE scans SET weight = weight + 100 WHERE id = 2").await;
        total += 100;
        let (value, row) = (total.to_string(), format!("2|{total}"));
        let expected = match sql {
            LOOKUP_SQL => vec![&*value],
            TOP_K_SQL => vec![&*row],
            _ => vec![&*row, "1|1225"],
        };
        fixture.check_cached_read("dock_load", sql, &expected).await;
    }
}

#[tokio::test]
async fn a_copy_finds_numeric_keys_of_any_scale_and_keeps_null_keys() {
    let fixture = Fixture::start(&[]).await;
    fixture.execute_write("CREATE TABLE prices (id int PRIMARY KEY, amount numeric)").await;
    fixture.execute_write("INSERT INTO prices VALUES (1, 1.50), (2, NULL)").await;
    fixture
        .execute_write("CREATE MATERIALIZED VIEW counts AS SELECT amount AS id, count(*) FROM prices GROUP BY 1")
        .await;
    let (lookup_sql, top_k_sql) =
        ("SELECT * FROM counts WHERE id = 1.500", "SELECT * FROM counts ORDER BY count DESC LIMIT 2");
    fixture.check_cached_read("counts", lookup_sql, &["1.50|1"]).await;
    fixture.execute_write("UPDATE prices SET amount = 1.5 WHERE id = 1; INSERT INTO prices VALUES (3, NULL)").await;
    fixture.check_cached_read("counts", lookup_sql, &["1.5|1"]).await;
    fixture.check_cached_read("counts", "SELECT * FROM counts WHERE id > 1 ORDER BY id LIMIT 5", &["1.5|1"]).await;
    fixture.check_cached_read("counts", top_k_sql, &["NULL|2", "1.5|1"]).await;
}

#[tokio::test]
async fn cached_rows_get_the_default_of_an_added_column() {
    let fixture = Fixture::start(&[]).await;
    fixture.check_cached_read("scans", "SELECT * FROM scans WHERE id = 5", &["5|1|5"]).await;
    fixture.execute_write("ALTER TABLE scans ADD COLUMN priority int DEFAULT 7").await;
    fixture.execute_write("UPDATE scans SET priority = 9 WHERE id = 6").await;
    for sql in
        ["SELECT * FROM scans WHERE id IN (5, 6) ORDER BY id", "SELECT * FROM scans WHERE id >= 5 ORDER BY id LIMIT 2"]
    {
        fixture.check_cached_read("scans", sql, &["5|1|5|7", "6|2|6|9"]).await;
    }
    let top_k_sql = "SELECT * FROM scans ORDER BY priority DESC, id LIMIT 2";
    fixture.check_cached_read("scans", top_k_sql, &["6|2|6|9", "1|1|1|7"]).await;
}

#[tokio::test]
async fn a_transaction_that_read_a_copy_sees_its_own_writes_and_is_validated() {
    let fixture = Fixture::start(&[]).await;
    let (reader, sql) = (&fixture.reader, "SELECT weight FROM scans WHERE id IN (1, 2) ORDER BY id");
    fixture.check_cached_read("scans", sql, &["1", "2"]).await;
    assert_eq!(query_rows(reader, &format!("BEGIN; {sql}")).await, ["1", "2"]);
    fixture.execute_write("UPDATE scans SET weight = 20 WHERE id = 2").await;
    query_rows(reader, "UPDATE scans SET weight = 10 WHERE id = 1").await;
    assert_eq!(query_rows(reader, sql).await, ["10", "2"]);
    assert_eq!(query_error(reader, "COMMIT").await.0, "40001");
    fixture.check_cached_read("scans", sql, &["1", "20"]).await;
}

#[tokio::test]
async fn an_evaluation_error_fails_cached_reads_until_it_is_retracted() {
    let fixture = Fixture::start(&[]).await;
    fixture.execute_write("CREATE MATERIALIZED VIEW ratios AS SELECT id, 1000 / weight AS ratio FROM scans").await;
    let queries = [
        "SELECT * FROM ratios WHERE id = 1",
        "SELECT * FROM ratios WHERE id > 0 ORDER BY id LIMIT 1",
        "SELECT * FROM ratios ORDER BY ratio DESC LIMIT 1",
    ];
    for sql in queries {
        fixture.check_cached_read("ratios", sql, &["1|1000"]).await;
    }
    fixture.execute_write("UPDATE scans SET weight = 0 WHERE id = 1").await;
    for sql in queries.repeat(100) {
        assert_eq!(query_error(&fixture.reader, sql).await.0, "22012", "{sql}");
    }
    fixture.execute_write("UPDATE scans SET weight = 1 WHERE id = 1").await;
    for sql in queries {
        fixture.check_cached_read("ratios", sql, &["1|1000"]).await;
    }
}

#[tokio::test]
async fn a_dropped_view_loses_its_copy_and_its_successor_gets_another() {
    let fixture = Fixture::start(&[]).await;
    fixture.check_cached_read("dock_load", LOOKUP_SQL, &["1250"]).await;
    let replacement =
        "CREATE OR REPLACE MATERIALIZED VIEW dock_load AS SELECT dock AS id, count(*) AS total FROM scans GROUP BY 1";
    fixture.execute_write(replacement).await;
    fixture.check_cached_read("dock_load", LOOKUP_SQL, &["25"]).await;
    assert_eq!(fixture.frontend.fetch_metric(PARTITION_COUNT).await, 1.0);
    fixture.execute_write("DROP MATERIALIZED VIEW dock_load").await;
    assert_eq!(query_error(&fixture.reader, LOOKUP_SQL).await.0, "42P01");
    fixture.wait_for_partition_count("scans", 2).await;
}

#[tokio::test]
async fn copies_follow_their_partitions_across_a_killed_worker() {
    let fixture = Fixture::start(&[]).await;
    let table_sql = "SELECT weight FROM scans WHERE id = 2";
    for (round, worker) in (1..).zip(["compute-0", "ingest-0"]) {
        for is_killed in [false, true] {
            if is_killed {
                fixture.cluster.get_node(worker).send_signal(libc::SIGKILL);
            }
            let weight = 10 * round + i32::from(is_killed);
            fixture.execute_write(&format!("UPDATE scans SET weight = {weight} WHERE id = 2")).await;
            fixture.check_cached_read("dock_load", LOOKUP_SQL, &[&(1248 + weight).to_string()]).await;
            fixture.check_cached_read("scans", table_sql, &[&weight.to_string()]).await;
        }
    }
}

#[tokio::test]
async fn the_copy_of_a_paused_view_answers_only_stale_reads() {
    let fixture = Fixture::start(&[]).await;
    let stale_reader = fixture.cluster.connect(0).await;
    query_rows(&stale_reader, "SET transaction_isolation = 'serializable'; SET statement_timeout = '60s'").await;
    fixture.check_cached_read("dock_load", TOP_K_SQL, &["0|1300"]).await;
    let worker = fixture.cluster.get_node("compute-0");
    worker.send_signal(libc::SIGSTOP);
    fixture.execute_write("UPDATE scans SET weight = 102 WHERE id = 2").await;
    // These lookups also keep the view popular.
    wait_until(async || {
        for _ in 0..10 {
            assert_eq!(query_rows(&fixture.reader, LOOKUP_SQL).await, ["1350"]);
        }
        let rows = query_rows(&fixture.reader, "SELECT name FROM tidemark.frontiers WHERE is_lagging").await;
        rows.contains(&"dock_load".into()).then_some(()).ok_or_else(|| format!("only {rows:?} lag"))
    })
    .await;
    assert_eq!(query_rows(&stale_reader, TOP_K_SQL).await, ["0|1300"]);
    query_rows(&fixture.reader, "SET statement_timeout = '200ms'").await;
    assert_eq!(query_error(&fixture.reader, TOP_K_SQL).await.0, "57014");

    query_rows(&fixture.reader, "SET statement_timeout = '60s'").await;
    worker.send_signal(libc::SIGCONT);
    fixture.check_cached_read("dock_load", TOP_K_SQL, &["2|1350"]).await;
    wait_until_rows(&stale_reader, TOP_K_SQL, &["2|1350"]).await;
}

#[tokio::test]
async fn a_partition_is_evicted_while_it_exceeds_its_share() {
    // One partition may have 100 kB.
    let fixture = Fixture::start(&["--set=frontend.cache-bytes=800000"]).await;
    fixture
        .execute_write("CREATE TABLE notes (id int PRIMARY KEY, body text); INSERT INTO notes VALUES (1, 'first')")
        .await;
    let sql = "SELECT body FROM notes WHERE id = 1";
    fixture.check_cached_read("notes", sql, &["first"]).await;
    // The rows arrive slowly, so that neither their history nor their rate causes the eviction.
    for id in 10..35 {
        fixture.execute_write(&format!("INSERT INTO notes VALUES ({id}, rpad('', 5000, 'x'))")).await;
        fixture.look_up_keys("notes").await;
    }
    fixture.wait_for_partition_count("notes", 0).await;
    fixture.look_up_keys("notes").await;
    fixture.check_uncached("notes").await;
    fixture.execute_write("DELETE FROM notes WHERE id > 1; UPDATE notes SET body = 'second'").await;
    fixture.check_cached_read("notes", sql, &["second"]).await;
}

#[tokio::test]
async fn a_cache_of_zero_bytes_has_no_copies() {
    let fixture = Fixture::start(&["--set=frontend.cache-bytes=0"]).await;
    // Even an empty partition is not cached.
    fixture.execute_write("CREATE TABLE notes (id int PRIMARY KEY)").await;
    fixture.check_uncached("notes").await;
    assert!(fixture.frontend.fetch_metric(MISS_COUNT).await > 0.0);
    assert_eq!(query_rows(&fixture.reader, LOOKUP_SQL).await, ["1250"]);
}

#[tokio::test]
async fn an_idle_copy_sleeps_and_wakes_for_its_next_change() {
    let fixture = Fixture::start(&[]).await;
    for total in 1250..1253 {
        fixture.check_cached_read("dock_load", LOOKUP_SQL, &[&total.to_string()]).await;
        wait_until(async || match fixture.frontend.fetch_metric("tidemark_cache_idle_partitions").await {
            1.0 => Ok(()),
            partition_count => Err(format!("{partition_count} copies sleep")),
        })
        .await;
        fixture.check_cached_read("dock_load", LOOKUP_SQL, &[&total.to_string()]).await;
        fixture.execute_write("UPDATE scans SET weight = weight + 1 WHERE id = 2").await;
    }
}
