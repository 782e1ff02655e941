//! What sessions leak gives 53200 before it takes their frontend above its cap.

use futures::future::join_all;

use crate::common::{TestCluster, query_integer, query_rows};
use crate::resource_limits::{assert_peak_within_cap, build_flags, try_statement};

const LIMIT_MIB: u64 = 128;

/// Lets each of `session_count` transactions run `build_statement` until it is refused, or has reached the limit per session.
async fn check_leak(session_count: usize, build_statement: impl Fn(usize, usize) -> String) {
    let limit_flag = format!("--set=frontend.memory-limit-bytes={}", LIMIT_MIB << 20);
    let cluster = TestCluster::start(&build_flags(&["--ingest-workers=1", &limit_flag]));
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE loads (id int PRIMARY KEY, dock int, weight int)").await;
    let sessions = join_all((0..session_count).map(|_| cluster.connect(0))).await;
    let leak_objects = async |(session_index, session)| {
        query_rows(session, "SET idle_in_transaction_session_timeout = 0; BEGIN").await;
        for first_index in (0..9_000).step_by(10) {
            let statements = (first_index..first_index + 10).map(|index| build_statement(session_index, index));
            if !try_statement(session, &Vec::from_iter(statements).join(";")).await {
                return true;
            }
        }
        false
    };
    assert!(join_all(sessions.iter().enumerate().map(leak_objects)).await.contains(&true), "nothing was refused");
    assert_eq!(query_integer(&client, "SELECT count(*) FROM loads").await, 0);
    assert_peak_within_cap(&cluster, "frontend-0", LIMIT_MIB);
}

#[tokio::test]
async fn leaked_prepared_statements_are_refused() {
    check_leak(2, |session_index, index| {
        let query = format!(
            "SELECT a.id AS c{session_index}_{index}, sum(b.weight) FROM loads a JOIN loads b ON a.dock = b.dock"
        );
        format!("PREPARE p{index} AS {query} WHERE a.weight > $1 GROUP BY a.id ORDER BY 2")
    })
    .await;
}

#[tokio::test]
async fn leaked_savepoints_are_refused() {
    check_leak(16, |_, index| format!("SAVEPOINT s{index}; SET application_name = 'a{index}'")).await;
}
