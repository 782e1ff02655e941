//! Upstreams whose encoding or locale gives a value another text.

use super::*;
use crate::common::query_error;

/// Creates a database with `encoding`, runs `script` there, and points the connection `tms` to it. Also returns a session of it.
async fn connect_to_encoding(encoding: &str, script: &str) -> (Fixture, Client) {
    let creation = format!("CREATE DATABASE legacy ENCODING '{encoding}' TEMPLATE template0");
    let fixture = Fixture::connect_systems(TestCluster::start_small(), Upstream::start(""), &[&creation]).await;
    let options = format!(
        "HOST '127.0.0.1', PORT {}, USER 'postgres', DATABASE 'legacy', SSL MODE 'disable'",
        fixture.upstream.port
    );
    query_rows(&fixture.client, &format!("ALTER CONNECTION tms TO POSTGRES ({options})")).await;
    let session = fixture.upstream.connect_to_database("legacy").await;
    query_rows(&session, &format!("{script}; {PUBLISH_ALL}")).await;
    (fixture, session)
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn keys_that_are_equal_only_in_utf8_stop_the_source() {
    let (fixture, session) =
        connect_to_encoding("EUC_JP", "CREATE TABLE signs (name text PRIMARY KEY, number int)").await;
    fixture.create_source().await;
    // Both are codes of U+2252.
    query_rows(&session, r"INSERT INTO signs VALUES (E'\xa2\xe2', 1)").await;
    assert_eq!(query_rows(&fixture.client, "TABLE signs").await, ["\u{2252}|1"]);
    query_rows(&session, r"INSERT INTO signs VALUES (E'\xad\xf0', 2)").await;
    assert_eq!(query_error(&fixture.client, "TABLE signs").await.0, "55000");
    fixture.wait_for_error("stopped", &["equal in UTF-8", "REFRESH"]).await;
    assert_eq!(query_rows(&fixture.cluster.connect(0).await, "SELECT number FROM signs").await, ["1"]);
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn overloaded_functions_in_a_key_stay_distinct_rows() {
    let table = "CREATE TABLE calls (callee regproc PRIMARY KEY, count int); ALTER TABLE calls REPLICA IDENTITY FULL";
    let fixture = Fixture::start(&[table, PUBLISH_ALL]).await;
    fixture
        .check_change(
            "INSERT INTO calls VALUES ('abs(int4)'::regprocedure, 1), ('abs(int8)'::regprocedure, 2)",
            "TABLE calls",
        )
        .await;
    fixture.check_change("DELETE FROM calls WHERE count = 2", "TABLE calls").await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn names_that_grow_in_utf8_are_truncated_like_identifiers() {
    let (short_name, long_name) = ("д".repeat(31), "д".repeat(40));
    let (fixture, session) =
        connect_to_encoding("WIN1251", &format!("CREATE TABLE {long_name} ({long_name} int PRIMARY KEY)")).await;
    fixture.create_source().await;
    query_rows(&session, &format!("INSERT INTO {long_name} VALUES (1)")).await;
    assert_eq!(query_rows(&fixture.client, &format!("SELECT {long_name} FROM {long_name}")).await, ["1"]);
    query_rows(&session, &format!("ALTER TABLE {long_name} ADD {short_name} int")).await;
    fixture.wait_for_error("stopped", &["truncated", "RESUME"]).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_byte_that_is_not_utf8_stops_the_stream_and_the_snapshot() {
    let (fixture, session) = connect_to_encoding("SQL_ASCII", "CREATE TABLE depots (city text PRIMARY KEY)").await;
    fixture.create_source().await;
    query_rows(&session, r"INSERT INTO depots VALUES (E'K\366ln')").await;
    for _ in ["stream", "snapshot"] {
        fixture.wait_for_error("stopped", &["0xf6", "REFRESH"]).await;
        query_rows(&fixture.client, "ALTER SOURCE tms REFRESH").await;
    }
    fixture.wait_for_error("stopped", &[]).await;
    query_rows(&session, "TRUNCATE depots; INSERT INTO depots VALUES ('Cologne')").await;
    query_rows(&fixture.client, "ALTER SOURCE tms REFRESH").await;
    assert_eq!(query_rows(&fixture.client, "TABLE depots").await, ["Cologne"]);
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn money_has_the_currency_of_the_upstream() {
    let upstream = Upstream::start("");
    let definition = "LC_MONETARY\nint_curr_symbol \"JPY \"\ncurrency_symbol \"Y\"\nmon_decimal_point \".\"\nmon_thousands_sep \",\"\n\
        mon_grouping 3\npositive_sign \"\"\nnegative_sign \"-\"\nint_frac_digits 0\nfrac_digits 0\np_cs_precedes 1\np_sep_by_space 0\n\
        n_cs_precedes 1\nn_sep_by_space 0\np_sign_posn 1\nn_sign_posn 1\nEND LC_MONETARY\n";
    upstream.write_file("yen.definition", definition);
    // It exits with 1, because the other categories are missing.
    let mut compiler = std::process::Command::new("localedef");
    compiler
        .args(["--force", "--inputfile=yen.definition", "./yen"])
        .current_dir(upstream.get_data_directory())
        .output()
        .unwrap();
    let mut control = upstream.build_command("pg_ctl");
    assert!(
        control
            .env("LOCPATH", upstream.get_data_directory())
            .args(["--wait", "--log=log", "restart"])
            .output()
            .unwrap()
            .status
            .success()
    );
    let table =
        "CREATE TABLE fares (amount money); ALTER TABLE fares REPLICA IDENTITY FULL; INSERT INTO fares VALUES (1500)";
    let scripts = ["ALTER DATABASE postgres SET lc_monetary = yen", table, PUBLISH_ALL];
    let fixture = Fixture::connect_systems(TestCluster::start_small(), upstream, &scripts).await;
    fixture.create_source().await;
    fixture.upstream.query_rows("INSERT INTO fares VALUES (2500)").await;
    assert_eq!(query_rows(&fixture.client, "TABLE fares ORDER BY 1").await, ["Y1,500", "Y2,500"]);
    fixture
        .commit_during_outage(&[
            "ALTER DATABASE postgres RESET lc_monetary",
            "DELETE FROM fares WHERE amount = 1500::money",
        ])
        .await;
    fixture.check_change("", "TABLE fares").await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn snapshots_commit_while_every_transaction_needs_another() {
    let (fixture, session) = connect_to_encoding("EUC_JP", "CREATE TABLE signs (name text PRIMARY KEY)").await;
    fixture.create_source().await;
    let endless_inserts = r"DO $$ BEGIN LOOP
        INSERT INTO signs VALUES (E'\xa2\xe2' || pg_current_xact_id()); PERFORM pg_sleep(0.005); COMMIT; END LOOP; END $$";
    let client = fixture.cluster.connect(0).await;
    tokio::select! {
        result = session.batch_execute(endless_inserts) => panic!("the inserts have ended with {result:?}"),
        () = wait_until_rows(&client, "SELECT count(*) > 100 FROM signs", &["t"]) => {}
    }
}
