//! A read needs no version of the catalog that its frontend has skipped or discarded.

use std::cell::Cell;

use crate::common::{TestCluster, query_integer, query_rows};

/// More than the versions that a frontend keeps.
const CHANGES_PER_PAUSE: i64 = 40;
const PAUSE_COUNT: i64 = 5;

#[tokio::test]
async fn reads_continue_after_their_frontend_has_missed_many_versions() {
    let flags = ["--coordinators=1", "--frontends=2", "--ingest-workers=1", "--clusters=1", "--workers-per-cluster=1"];
    let cluster = TestCluster::start(&flags);
    let (writer, reader) = (cluster.connect(0).await, cluster.connect(1).await);
    query_rows(&reader, "SET statement_timeout = '100s'").await;
    let (frontend, schema_count) = (cluster.get_node("frontend-1"), Cell::new(0));
    let create_schemas = async {
        for _ in 0..PAUSE_COUNT {
            // The changes continue while the frontend catches up.
            for signal in [libc::SIGSTOP, libc::SIGCONT] {
                frontend.send_signal(signal);
                for _ in 0..CHANGES_PER_PAUSE {
                    query_rows(&writer, &format!("CREATE SCHEMA tenant_{}", schema_count.get())).await;
                    schema_count.set(schema_count.get() + 1);
                }
            }
        }
    };
    let read_schemas = async {
        let mut actual_count = 0;
        while actual_count < 2 * PAUSE_COUNT * CHANGES_PER_PAUSE {
            let min_count = schema_count.get();
            actual_count =
                query_integer(&reader, "SELECT count(*) FROM pg_namespace WHERE nspname LIKE 'tenant%'").await;
            assert!(actual_count >= min_count, "{actual_count} of {min_count} schemas");
        }
    };
    tokio::join!(create_schemas, read_schemas);
}
