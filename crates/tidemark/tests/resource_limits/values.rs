//! A short statement cannot build a value or a row without a bound.

use crate::common::{TestCluster, format_rows, query_error, query_rows, wait_until, wait_until_rows};
use crate::resource_limits::build_flags;

/// Returns `value` inside `level_count` row constructors.
fn nest_rows(value: &str, level_count: usize) -> String {
    format!("{}{value}{}", "ROW(".repeat(level_count), ")".repeat(level_count))
}

#[tokio::test]
async fn the_text_of_a_nested_record_is_limited_wherever_it_is_built() {
    let cluster = TestCluster::start(&build_flags(&["--ingest-workers=1"]));
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE labels (id int PRIMARY KEY, name text); INSERT INTO labels VALUES (1, 'x,y')")
        .await;
    assert_eq!(
        query_rows(&client, "SELECT ROW(ROW(name), ARRAY[name]) FROM labels").await,
        [r#"("(""x,y"")","{""x,y""}")"#]
    );
    let record = nest_rows("name", 27);
    for sql in [
        format!("SELECT id FROM labels WHERE length({record}::text) > 0"),
        format!("SELECT id, {record} FROM labels"),
        format!("COPY (SELECT {record} FROM labels) TO STDOUT"),
    ] {
        let state = match sql.starts_with("COPY") {
            true => {
                let stream = client.copy_out(&sql).await.unwrap();
                let parts: Result<Vec<_>, _> = futures::TryStreamExt::try_collect(stream).await;
                parts.map(drop).unwrap_err().code().unwrap().code().to_owned()
            }
            false => query_error(&client, &sql).await.0,
        };
        assert_eq!(state, "54000", "{sql}");
    }

    // The retraction of the row cancels the view's error.
    query_rows(&client, "INSERT INTO labels VALUES (2, NULL)").await;
    let length = format!("CASE WHEN name IS NOT NULL THEN length({record}::text) END");
    query_rows(&client, &format!("CREATE MATERIALIZED VIEW lengths AS SELECT id, {length} FROM labels")).await;
    assert_eq!(query_error(&client, "TABLE lengths").await.0, "54000");
    query_rows(&client, "DELETE FROM labels WHERE id = 1").await;
    wait_until_rows(&client, "TABLE lengths", &["2|NULL"]).await;
}

#[tokio::test]
async fn values_are_limited_in_depth_and_in_their_total_per_row() {
    let cluster = TestCluster::start(&build_flags(&["--ingest-workers=1"]));
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE sizes (size int); INSERT INTO sizes VALUES (40000000)").await;
    let build_chain = |step_count| {
        format!(
            "WITH RECURSIVE chain (step, link) AS (SELECT 0, ROW(true) UNION ALL
                SELECT step + 1, {} FROM chain WHERE step < {step_count}) SELECT count(link) FROM chain",
            nest_rows("link", 50)
        )
    };
    assert_eq!(query_rows(&client, &build_chain(5)).await, ["6"]);
    assert_eq!(query_error(&client, &build_chain(25)).await.0, "54001");

    let sum_lengths = |count| {
        let lengths = Vec::from_iter((0..count).map(|index| format!("octet_length(repeat('z', size + {index}))")));
        format!("SELECT {} FROM sizes", lengths.join(" + "))
    };
    assert_eq!(query_rows(&client, &sum_lengths(3)).await, ["120000003"]);
    for sql in [
        &sum_lengths(9),
        "SELECT cardinality(ARRAY[body, body]) FROM (SELECT repeat('z', size) AS body FROM sizes) bodies",
        "SELECT ('[' || repeat('1e1999,', 40000) || '1]')::jsonb IS NULL",
    ] {
        assert_eq!(query_error(&client, sql).await.0, "54000", "{sql}");
    }

    // The total is that of one row, also where an operator keeps the values of many.
    let bodies = "repeat('z', 20000000 + number)";
    for sql in [
        format!("SELECT count({bodies}) FROM sizes JOIN generate_series(1, 16) number ON number < size"),
        format!(
            "SELECT max(total) FROM (SELECT count({bodies}) OVER () AS total FROM generate_series(1, 16) number) totals"
        ),
    ] {
        assert_eq!(query_rows(&client, &sql).await, ["16"], "{sql}");
    }
}

#[tokio::test]
async fn no_sum_of_multiplicities_wraps() {
    let cluster = TestCluster::start(&build_flags(&["--ingest-workers=1"]));
    let client = cluster.connect(0).await;
    let schema = "CREATE TABLE seeds (digit int); INSERT INTO seeds SELECT 7 FROM generate_series(1, 1024);
        CREATE TABLE sizes (size int); INSERT INTO sizes VALUES (2);
        CREATE MATERIALIZED VIEW sevens AS SELECT digit FROM seeds;
        CREATE MATERIALIZED VIEW copies AS SELECT a.digit FROM sevens a, sevens b, sevens c, sevens d, sevens e";
    query_rows(&client, schema).await;
    let source = "copies, sizes, generate_series(1, size + digit - 7)";
    let count = format!("SELECT count(*) FROM {source}");
    query_rows(&client, &format!("CREATE MATERIALIZED VIEW total AS {count}")).await;
    let expected = (1u64 << 51).to_string();
    assert_eq!(query_rows(&client, "TABLE total").await, [expected.as_str()]);

    // 2^14 rows of 2^50 copies sum to 2^64, which wraps to zero.
    query_rows(&client, "UPDATE sizes SET size = 16384").await;
    for sql in [
        count,
        format!("SELECT DISTINCT digit FROM {source}"),
        format!("SELECT digit FROM {source} EXCEPT ALL SELECT size FROM sizes"),
        "TABLE total".to_owned(),
    ] {
        assert_eq!(query_error(&client, &sql).await.0, "54000", "{sql}");
    }
    query_rows(&client, "UPDATE sizes SET size = 2").await;
    crate::resource_limits::wait_until(async || {
        match client.simple_query("TABLE total").await.map(|messages| format_rows(&messages)) {
            Ok(rows) if rows == [expected.as_str()] => Ok(()),
            other => Err(format!("{other:?}")),
        }
    })
    .await;
}

#[tokio::test]
async fn keys_and_rows_that_repeat_a_large_value_are_limited() {
    let cluster = TestCluster::start(&build_flags(&["--ingest-workers=1"]));
    let client = cluster.connect(0).await;
    query_rows(
        &client,
        "CREATE TABLE pages (id int PRIMARY KEY, body text); INSERT INTO pages VALUES (1, repeat('b', 15000000))",
    )
    .await;
    // No suffix is copied until it becomes part of a key or a row.
    let suffixes = Vec::from_iter((1..=40).map(|start| format!("substr(body, {start})"))).join(", ");
    let grouping = format!("SELECT count(*) FROM pages GROUP BY {suffixes}");
    query_rows(&client, &format!("CREATE MATERIALIZED VIEW counts AS {grouping}")).await;
    for sql in [grouping, "TABLE counts".to_owned(), format!("DELETE FROM pages RETURNING {suffixes}")] {
        let (state, message) = query_error(&client, &sql).await;
        assert!(state == "54000" && message.contains("row of"), "{sql}: {state} {message}");
    }
    query_rows(&client, "UPDATE pages SET body = 'short'").await;
    wait_until_rows(&client, "TABLE counts", &["1"]).await;
}

#[tokio::test]
async fn the_keys_of_a_window_are_limited() {
    let cluster = TestCluster::start(&build_flags(&["--ingest-workers=1"]));
    let client = cluster.connect(0).await;
    let build_query = |clause, key_count| {
        let keys = Vec::from_iter((0..key_count).map(|index| format!("number - {index}"))).join(", ");
        format!("SELECT row_number() OVER ({clause} {keys}) FROM generate_series(1, 1) number")
    };
    for clause in ["PARTITION BY", "ORDER BY"] {
        assert_eq!(query_rows(&client, &build_query(clause, 1600)).await, ["1"]);
        assert_eq!(query_error(&client, &build_query(clause, 1601)).await.0, "54000");
    }
}

#[tokio::test]
async fn a_view_advances_past_a_row_that_takes_longer_than_the_stall_timeout() {
    let cluster = TestCluster::start(&build_flags(&["--ingest-workers=3"]));
    let client = cluster.connect(0).await;
    let lengths =
        ["upper", "lower", "initcap"].map(|function| format!("length({function}(repeat(word, 8000000)))")).join(" + ");
    let view = format!("CREATE MATERIALIZED VIEW long_words AS SELECT word FROM words WHERE {lengths} > 0");
    query_rows(&client, &format!("CREATE TABLE words (word text); {view}")).await;
    assert!(query_rows(&client, "TABLE long_words").await.is_empty());
    query_rows(&client, "INSERT INTO words VALUES ('tide'); SET statement_timeout = '60s'").await;
    assert_eq!(query_rows(&client, "TABLE long_words").await, ["tide"]);
}

#[tokio::test]
async fn a_write_whose_returned_row_exceeds_the_output_limit_does_not_commit() {
    let cluster = TestCluster::start(&build_flags(&["--ingest-workers=1"]));
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE sites (name text); INSERT INTO sites VALUES ('north gate')").await;
    for write in ["DELETE FROM sites", "INSERT INTO sites VALUES ('south gate')"] {
        assert_eq!(query_error(&client, &format!("{write} RETURNING {}", nest_rows("name", 30))).await.0, "54000");
        assert_eq!(query_rows(&client, "TABLE sites").await, ["north gate"]);
    }
}

#[tokio::test]
async fn a_snapshot_that_every_replica_refuses_after_its_first_chunk_fails() {
    let cluster = TestCluster::start(&build_flags(&["--ingest-workers=3", "--set=compute.rebuild-lookback=0s"]));
    let client = cluster.connect(0).await;
    query_rows(&client, "SET statement_timeout = '60s'").await;
    query_rows(&client, "CREATE TABLE rulers (id int PRIMARY KEY, width int)").await;
    query_rows(&client, "INSERT INTO rulers SELECT generate_series(1, 1536), 300").await;
    query_rows(&client, "INSERT INTO rulers SELECT generate_series(2001, 2100), 1000000").await;
    let query = "SELECT id, repeat('-+', width) FROM rulers";
    assert_eq!(query_error(&client, &format!("SUBSCRIBE ({query})")).await.0, "54000");
    query_rows(&client, &format!("CREATE MATERIALIZED VIEW drawings AS {query}")).await;
    let sql = "SELECT count(*) FROM drawings";
    assert_eq!(query_error(&client, sql).await.0, "54000");
    query_rows(&client, "DELETE FROM rulers WHERE id > 2000").await;
    let messages = wait_until(async || client.simple_query(sql).await.map_err(|error| format!("{error:?}"))).await;
    assert_eq!(format_rows(&messages), ["1536"]);
}
