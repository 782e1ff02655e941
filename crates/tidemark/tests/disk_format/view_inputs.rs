//! Views of format 1 keep their inputs and the columns of those.
//!
//! The backup is from a4d2dbe. Its views use an added column and also read an older plain view of that table, or name
//! one of two equally named tables both with and without its schema. `SHOW CREATE` has their queries.

use crate::common::{TestCluster, query_rows};

#[tokio::test]
async fn restored_views_of_format_1_keep_their_rows() {
    let cluster = TestCluster::start_small();
    let output =
        cluster.run_tool(&["restore", concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/format-1-view-inputs")]);
    assert!(output.status.success(), "{output:?}");
    let client = cluster.connect(0).await;
    for (name, expected) in [
        ("added_column", &["2|5", "3|6"][..]),
        ("star", &["2|20|5", "3|30|6"]),
        ("natural_join", &["2"]),
        ("idle_docks", &["7"]),
        ("rate_share", &["2|3"]),
    ] {
        for prefix in ["control_plain", "control_materialized", "trigger_plain", "trigger_materialized"] {
            let sql = format!("SELECT * FROM {prefix}_{name} ORDER BY 1");
            assert_eq!(query_rows(&client, &sql).await, expected, "{sql}");
        }
    }
}
