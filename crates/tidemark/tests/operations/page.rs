//! The web page in Chromium.

use std::process::Command;

use crate::common::{TestCluster, query_rows, wait_until_rows};
use crate::operations::{SMALL_CLUSTER, expect_success, wait_until};

/// A legal name that a careless page would parse as an element.
const MARKUP_NAME: &str = "<i>a & b</i>";
const ESCAPED_NAME: &str = "&lt;i&gt;a &amp; b&lt;/i&gt;";
const VIEW_COUNT: usize = 450;

/// Returns the document at `url` after its scripts have run. `CHROMIUM` names the browser.
fn render_document(url: &str) -> String {
    let profile = tempfile::tempdir().unwrap();
    let mut command = Command::new(std::env::var("CHROMIUM").unwrap_or_else(|_| "chromium".into()));
    command.args(["--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync"]);
    command.args(["--disable-background-networking", "--disable-component-update", "--window-size=1400,1000"]);
    // SAFETY: `geteuid` has no preconditions. Chromium refuses to run as root with its sandbox.
    command.args((unsafe { libc::geteuid() } == 0).then_some("--no-sandbox"));
    command.arg(format!("--user-data-dir={}", profile.path().display()));
    expect_success(
        command.args(["--virtual-time-budget=1500", "--dump-dom", url]).output().expect("cannot run chromium"),
    )
}

#[tokio::test]
#[ignore = "needs Chromium"]
async fn the_page_shows_450_views_and_keeps_names_as_text() {
    let cluster = TestCluster::start(&[&SMALL_CLUSTER[..3], &["--workers-per-cluster=1"]].concat());
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE t (a int PRIMARY KEY)").await;
    query_rows(&client, &format!("CREATE MATERIALIZED VIEW \"{MARKUP_NAME}\" IN CLUSTER cluster_0 AS SELECT a FROM t"))
        .await;
    for index in 1..VIEW_COUNT {
        let input = if index <= 3 { MARKUP_NAME } else { "t" };
        query_rows(
            &client,
            &format!("CREATE MATERIALIZED VIEW v{index} IN CLUSTER cluster_1 AS SELECT a FROM \"{input}\""),
        )
        .await;
    }
    wait_until_rows(&client, "SELECT bool_and(is_hydrated) FROM tidemark.placements", &["t"]).await;
    let holder = cluster.connect(0).await;
    query_rows(&holder, "SET idle_in_transaction_session_timeout = 0; BEGIN READ ONLY; SELECT * FROM t").await;
    query_rows(&client, "CREATE ROLE \"<i>viewer\" LOGIN PASSWORD 'secret'; ALTER ROLE postgres PASSWORD 'other'")
        .await;
    cluster.get_node("compute-0").send_signal(libc::SIGSTOP);

    // The fragment selects the second item.
    let url = format!("http://%3Ci%3Eviewer:secret@{}/#2", cluster.get_node("frontend-0").http_address);
    let restricted_document = wait_until(async || {
        let document = render_document(&url);
        if document.contains("the cause is shown to roles") { Ok(document) } else { Err(document) }
    })
    .await;
    assert!(!restricted_document.contains("of postgres on frontend-0"), "{restricted_document}");
    query_rows(&client, "GRANT pg_read_all_data TO \"<i>viewer\"").await;
    let expected_parts = [
        "compute-0 is down".to_owned(),
        "of postgres on frontend-0".into(),
        format!("<b>{ESCAPED_NAME}</b>"),
        "Readers (3)".into(),
        "4 of 5".into(),
    ];
    let document = wait_until(async || {
        let document = render_document(&url);
        match expected_parts.iter().find(|part| !document.contains(*part)) {
            Some(part) => Err(format!("{part:?} is not in {document}")),
            None => Ok(document),
        }
    })
    .await;
    // Each collection has a bar and a square.
    assert_eq!(document.matches("<g class=").count(), 2 * (VIEW_COUNT + 1));
    assert_eq!(document.matches("<g class=\"waiting\"").count(), 2 * 3);
    assert_eq!(document.matches("<path ").count(), 1 + 3);
    assert!(!document.contains("<i>"), "{document}");
}
