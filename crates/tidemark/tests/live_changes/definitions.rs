//! Stored definitions keep their meaning under DDL, and DDL does what it says.

use crate::common::*;

#[tokio::test]
async fn create_table_as_stores_the_rows_of_its_query() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    let setup = "CREATE SCHEMA archive; CREATE TABLE orders (id int); CREATE TABLE archive.orders (id int); \
                 INSERT INTO orders VALUES (1), (2), (3); INSERT INTO archive.orders VALUES (2)";
    query_rows(&client, setup).await;
    for query in [
        "SELECT id FROM public.orders WHERE id IN (SELECT orders.id FROM archive.orders)",
        "WITH orders AS (SELECT 2 AS id) SELECT id FROM public.orders \
         WHERE EXISTS (SELECT 1 FROM orders WHERE orders.id = public.orders.id)",
        "SELECT * FROM\"orders\"ORDER BY id OFFSET 1 LIMIT 1",
        "VALUES (2)",
    ] {
        assert_eq!(
            query_rows(&client, &format!("CREATE TABLE copied AS {query}; TABLE copied; DROP TABLE copied")).await,
            ["2"]
        );
    }
    // The new table hides the input in the search path.
    let hiding = "CREATE SCHEMA first; SET search_path = first, archive; CREATE TABLE orders AS TABLE orders; TABLE first.orders";
    assert_eq!(query_rows(&client, hiding).await, ["2"]);
}

#[tokio::test]
async fn the_literals_of_a_widened_column_keep_their_values() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    let setup = "CREATE TABLE fees (id int PRIMARY KEY, rate real DEFAULT '0.1' CHECK (rate <= '0.1' OR rate IN (0.7, -0.3))); \
                 INSERT INTO fees VALUES (1, DEFAULT), (2, 0.7), (3, -0.3); \
                 CREATE VIEW listed AS SELECT id, rate FROM fees WHERE rate = ANY ('{0.1,0.7}') OR rate IN (-0.3, 5); \
                 CREATE MATERIALIZED VIEW classes AS SELECT rate >= '0.7', count(*) FROM listed WHERE rate < 0.7 \
                 GROUP BY rate >= '0.7'; \
                 CREATE VIEW rates AS SELECT rate FROM fees UNION SELECT 0.1 UNION VALUES (0.7); \
                 CREATE MATERIALIZED VIEW arrays AS SELECT array_agg(rate) FROM fees WHERE id = 1";
    query_rows(&client, setup).await;
    let classes = "TABLE classes ORDER BY 1";
    assert_eq!(query_rows(&client, classes).await, ["f|2", "t|1"]);
    query_rows(&client, "ALTER TABLE fees ALTER rate TYPE double precision").await;
    assert_eq!(query_rows(&client, classes).await, ["f|2", "t|1"]);
    assert_eq!(query_rows(&client, "SELECT count(*) FROM rates").await, ["3"]);
    assert_eq!(query_rows(&client, "TABLE arrays").await, ["{0.10000000149011612}"]);
    let writes =
        "UPDATE fees SET rate = rate; INSERT INTO fees VALUES (4, DEFAULT); SELECT count(DISTINCT rate) FROM fees";
    assert_eq!(query_rows(&client, writes).await, ["3"]);

    query_rows(&client, "CREATE TABLE prices (price real CHECK (price::numeric = round(price::numeric, 2)))").await;
    query_rows(&client, "INSERT INTO prices VALUES (0.1)").await;
    assert_eq!(query_error(&client, "ALTER TABLE prices ALTER price TYPE double precision").await.0, "23514");
}

#[tokio::test]
async fn a_widened_column_keeps_the_constants_of_a_view_or_is_refused() {
    const PRESERVED_QUERIES: [&str; 9] = [
        "SELECT count(*) FROM tariffs HAVING array_agg(rate) @> '{0.1}'",
        "SELECT id FROM tariffs WHERE array_position(ARRAY[rate], '0.1') = 1",
        "SELECT id FROM tariffs WHERE array_remove(ARRAY[rate], 0.7) = '{}' OR ARRAY[rate] && '{0.1}'",
        "SELECT count(*) FROM (SELECT rate FROM tariffs INTERSECT VALUES (0.1), (0.7)) AS rates",
        "SELECT id FROM tariffs WHERE rate IN (SELECT coalesce(nullif(rate, rate), CASE id WHEN 1 THEN 0.1 ELSE 0.7 END) FROM tariffs)",
        "SELECT count(*) FROM (SELECT rate FROM tariffs EXCEPT (SELECT 0.5 UNION SELECT 2.0)) AS rates",
        "SELECT id FROM tariffs WHERE rate IN (0.1, 0.7) AND rate < 0.7 AND rate <> 0.1::numeric",
        "SELECT id FROM tariffs WHERE rate IN (1 / 2.0, 0.25::numeric, 0.7::real)",
        "SELECT id FROM tariffs WHERE coalesce(rate, id * 0.1) * 1.1 > 0.3",
    ];
    const REFUSED_QUERIES: [&str; 6] = [
        "SELECT id FROM tariffs WHERE rate IN (0.1::numeric, 0.7::numeric)",
        "SELECT id FROM tariffs WHERE rate IN (1 / 10.0, 0.7)",
        "SELECT rate FROM tariffs EXCEPT TABLE standard_rate",
        "SELECT rate FROM tariffs EXCEPT (SELECT 0.1 UNION SELECT 0.7)",
        "SELECT rate FROM tariffs EXCEPT SELECT unnest(ARRAY[0.1, 0.7])",
        "SELECT rate FROM tariffs EXCEPT SELECT CASE id WHEN 1 THEN 0.1 ELSE 0.7 END FROM tariffs GROUP BY 1",
    ];
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    let setup = "CREATE TABLE tariffs (id int PRIMARY KEY, rate real); CREATE VIEW standard_rate AS SELECT 0.1; \
                 INSERT INTO tariffs VALUES (1, 0.1), (2, 0.7), (3, 0.5)";
    query_rows(&client, setup).await;
    let widening = "ALTER TABLE tariffs ALTER rate TYPE double precision";
    let check = "ALTER TABLE tariffs ADD CONSTRAINT report CHECK (rate NOT IN (3 / 10.0, 0.9))".to_owned();
    for statement in REFUSED_QUERIES.map(|query| format!("CREATE VIEW report AS {query}")).into_iter().chain([check]) {
        let (state, message) = query_error(&client, &format!("{statement}; {widening}")).await;
        assert!(state == "0A000" && message.contains("report"), "{statement}: {state} {message}");
    }
    let mut reads = Vec::new();
    for (index, query) in PRESERVED_QUERIES.iter().enumerate() {
        let views = format!("CREATE VIEW plain_{index} AS {query}; CREATE MATERIALIZED VIEW stored_{index} AS {query}");
        query_rows(&client, &views).await;
        let read = format!("TABLE plain_{index} UNION ALL TABLE stored_{index} ORDER BY 1");
        reads.push((query, query_rows(&client, &read).await, read));
    }
    query_rows(&client, widening).await;
    for (query, expected, read) in reads {
        assert_eq!(query_rows(&client, &read).await, expected, "{query}");
    }
}

#[tokio::test]
async fn one_alter_table_runs_its_drops_first_and_its_constraints_last() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    let statements = "CREATE TABLE loads (id int PRIMARY KEY, weight int, dock int); INSERT INTO loads VALUES (1, 5, 1); \
        ALTER TABLE loads ADD CONSTRAINT light CHECK (weight < 10 AND priority > 0), DROP CONSTRAINT IF EXISTS light, \
        ADD priority int DEFAULT 3, DROP COLUMN IF EXISTS priority, ALTER dock SET NOT NULL, ALTER dock DROP NOT NULL, \
        ALTER weight SET DEFAULT 7, ALTER weight DROP DEFAULT; \
        INSERT INTO loads (id, dock) VALUES (2, 1); TABLE loads ORDER BY 1";
    assert_eq!(query_rows(&client, statements).await, ["1|5|1|3", "2|7|1|3"]);
    assert_eq!(query_error(&client, "INSERT INTO loads VALUES (3, 50, 1)").await.0, "23514");
    assert_eq!(query_error(&client, "INSERT INTO loads VALUES (3, 5, NULL)").await.0, "23502");
}

#[tokio::test]
async fn checks_and_defaults_keep_their_meaning_under_new_names() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    let setup = "CREATE TABLE scans (id int); \
        CREATE TABLE events (\"Id\" int CHECK (NOT\"Id\"IS NULL), origin oid DEFAULT 'scans'::regclass, is_open bool, \
        CHECK (to_jsonb(events) ? 'origin')); ALTER TABLE events ALTER is_open SET DEFAULT 1 < 2 AND true";
    query_rows(&client, setup).await;
    for (change, table) in [
        ("ALTER TABLE events RENAME \"Id\" TO id", "events"),
        ("ALTER TABLE events ADD events int", "events"),
        ("ALTER TABLE events RENAME TO logs", "logs"),
        ("ALTER TABLE scans RENAME TO old_scans; CREATE TABLE scans (id int)", "logs"),
    ] {
        query_rows(&client, &format!("{change}; INSERT INTO {table} VALUES (1)")).await;
    }
    query_rows(&client, "CREATE TABLE rows (id int, CHECK (to_jsonb(rows) ? 'id')); ALTER TABLE rows ADD rows int")
        .await;
    assert_eq!(query_rows(&client, "INSERT INTO rows VALUES (1, 2) RETURNING id").await, ["1"]);
    let definition = query_rows(&client, "SELECT create_sql FROM tidemark.objects WHERE name = 'logs'").await.remove(0);
    let insert = "INSERT INTO logs VALUES (1); SELECT origin::regclass::text, is_open FROM logs";
    assert_eq!(query_rows(&client, &format!("DROP TABLE logs; {definition}; {insert}")).await, ["old_scans|t"]);
}

#[tokio::test]
async fn a_view_reads_the_columns_that_its_last_statement_named() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    let definitions = "CREATE OR REPLACE VIEW plain AS SELECT sum(price) FROM prices; \
                       CREATE OR REPLACE MATERIALIZED VIEW stored AS SELECT sum(price) FROM prices";
    for statement in [
        "CREATE TABLE items (id int PRIMARY KEY, price int); INSERT INTO items VALUES (1, 10)",
        "CREATE VIEW prices AS SELECT id, price FROM items",
        definitions,
        "CREATE OR REPLACE VIEW prices AS SELECT id, price, price AS next_price FROM items",
        "ALTER VIEW prices RENAME price TO list_price; ALTER VIEW prices RENAME next_price TO price",
        definitions,
        "CREATE OR REPLACE VIEW prices AS SELECT id, price AS list_price, price - 3 AS price FROM items",
    ] {
        query_rows(&client, statement).await;
    }
    assert_eq!(query_rows(&client, "TABLE plain UNION ALL TABLE stored").await, ["7", "7"]);
}

#[tokio::test]
async fn neither_an_added_nor_a_dropped_column_takes_the_name_of_another_one() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    for statement in [
        "CREATE TABLE trips (id int PRIMARY KEY, secret text, distance int); INSERT INTO trips VALUES (1, 'hidden', 40)",
        "CREATE VIEW lengths AS SELECT t.km, to_jsonb(t) FROM trips AS t (id, note, km)",
        "ALTER TABLE trips ADD km int; ALTER TABLE trips DROP secret, ADD secret text DEFAULT 'masked'",
        "CREATE MATERIALIZED VIEW secrets WITH (INPUT public.trips (id, secret)) AS SELECT value FROM trips t (id, value)",
    ] {
        query_rows(&client, statement).await;
    }
    let expected = r#"40|{"id": 1, "km": null, "secret": "masked", "distance": 40}"#;
    assert_eq!(query_rows(&client, "TABLE lengths").await, [expected]);
    assert_eq!(query_rows(&client, "TABLE secrets").await, ["masked"]);
}

/// The string waits for a stopped compute worker, while another session gives its first statement something to do.
#[tokio::test]
async fn a_string_that_runs_again_runs_the_steps_that_it_has_gained() {
    let cluster = TestCluster::start_small();
    let (first, second) = (cluster.connect(0).await, cluster.connect(0).await);
    let setup = "CREATE TABLE loads (id int PRIMARY KEY, dock int NOT NULL); INSERT INTO loads VALUES (1, 1); \
                 CREATE TABLE copied AS TABLE loads; CREATE TABLE other (id int); CREATE MATERIALIZED VIEW v AS SELECT id FROM other";
    query_rows(&first, setup).await;
    let workers = Vec::from_iter(cluster.list_nodes().into_iter().filter(|node| node.name.starts_with("compute")));
    let cases = [
        ("CREATE TABLE IF NOT EXISTS copied AS TABLE loads", "DROP TABLE copied", None),
        (
            "ALTER TABLE loads ALTER dock SET NOT NULL",
            "ALTER TABLE loads ALTER dock DROP NOT NULL; INSERT INTO loads VALUES (2, NULL)",
            Some("23502"),
        ),
    ];
    for (index, (statement, concurrent, expected_state)) in cases.into_iter().enumerate() {
        query_rows(&first, "TABLE v").await;
        workers.iter().for_each(|worker| worker.send_signal(libc::SIGSTOP));
        let string =
            format!("{statement}; CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT id + {index} AS id FROM other");
        let run_concurrently = async {
            let is_waiting =
                "SELECT count(*) FROM pg_stat_activity WHERE state = 'active' AND query LIKE 'CREATE OR REPLACE%'";
            wait_until_rows(&second, is_waiting, &["1"]).await;
            query_rows(&second, concurrent).await;
            workers.iter().for_each(|worker| worker.send_signal(libc::SIGCONT));
        };
        let (result, ()) = tokio::join!(first.batch_execute(&string), run_concurrently);
        assert_eq!(result.err().map(|error| error.code().unwrap().code().to_owned()).as_deref(), expected_state);
    }
    assert_eq!(query_rows(&first, "TABLE copied").await, ["1|1"]);
}

#[tokio::test]
async fn the_check_of_stored_views_ignores_an_unused_time_zone() {
    let topology =
        ["--coordinators=1", "--frontends=1", "--ingest-workers=1", "--clusters=1", "--workers-per-cluster=1"];
    let cluster = TestCluster::start(&[&topology[..], &["--set=coordinator.check-stored-views"]].concat());
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE docks (name text); SET statement_timeout = '20s'").await;
    for zone in ["UTC", "Asia/Tokyo"] {
        let view = format!("MATERIALIZED VIEW names WITH (TIME ZONE '{zone}') AS SELECT upper(name) FROM docks");
        query_rows(&client, &format!("CREATE OR REPLACE {view}")).await;
    }
    query_rows(&client, "INSERT INTO docks VALUES ('north')").await;
    assert_eq!(query_rows(&client, "TABLE names").await, ["NORTH"]);
}
