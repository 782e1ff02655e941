//! Row order, guarded errors and name resolution, compared with PostgreSQL in queries and in materialized views.

#[path = "../common/mod.rs"]
mod common;

use std::path::Path;

use common::TestCluster;
use tidemark_conformance::{Endpoints, ScratchPostgres, scripts};

async fn compare_script(file_name: &str) {
    let (cluster, postgres) = (TestCluster::start_small(), ScratchPostgres::start().unwrap());
    let endpoints = Endpoints { tidemark: cluster.get_url(0), postgres: postgres.get_url() };
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/relational").join(file_name);
    let report = scripts::run_suite(&endpoints, &scripts::Config { path, mutation_count: 0, seed: 0 }).await.unwrap();
    assert!(report.differences.is_empty() && report.view_read_count > 0, "{report}");
}

#[tokio::test]
async fn predicates_raise_no_error_for_rows_that_a_barrier_removes() {
    compare_script("barriers.sql").await;
}
