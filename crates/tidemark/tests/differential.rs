//! Random queries and TPC-H against a real PostgreSQL. Run them with `--ignored` where one is installed.

use crate::common::TestCluster;
use tidemark_conformance::{Endpoints, ScratchPostgres, random, tpch};

fn start_servers() -> (TestCluster, ScratchPostgres, Endpoints) {
    let (cluster, postgres) = (TestCluster::start_small(), ScratchPostgres::start().unwrap());
    let endpoints = Endpoints { tidemark: cluster.get_url(0), postgres: postgres.get_url() };
    (cluster, postgres, endpoints)
}

#[tokio::test]
#[ignore = "needs PostgreSQL's initdb and postgres programs"]
async fn random_queries_and_changes_match_postgres() {
    let (_cluster, _postgres, endpoints) = start_servers();
    let config = random::Config { first_seed: 0, seed_count: 12, concurrency: 2, partition_views: false };
    let report = random::run_suite(&endpoints, &config).await.unwrap();
    assert!(report.differences.is_empty(), "{report}");
    assert!(report.nonempty_count > 1000 && report.view_read_count > 1000, "{report}");
}

#[tokio::test]
#[ignore = "needs PostgreSQL's initdb and postgres programs"]
async fn random_partitioned_views_match_postgres_and_unpartitioned_views() {
    let (_cluster, _postgres, endpoints) = start_servers();
    let config = random::Config { first_seed: 100, seed_count: 4, concurrency: 2, partition_views: true };
    let report = random::run_suite(&endpoints, &config).await.unwrap();
    assert!(report.differences.is_empty() && report.view_read_count > 300, "{report}");
}

#[tokio::test]
#[ignore = "needs PostgreSQL's initdb and postgres programs"]
async fn tpch_views_match_postgres() {
    let (_cluster, _postgres, endpoints) = start_servers();
    let report = tpch::run_suite(&endpoints, &tpch::Config { scale_factor: 0.01, step_count: 2 }).await.unwrap();
    assert!(report.differences.is_empty(), "{report}");
    assert_eq!((report.view_count, report.nonempty_count), (22, report.query_count), "{report}");
}
