//! Row order, guarded errors and name resolution, compared with PostgreSQL in queries and in materialized views.

#[path = "../common/mod.rs"]
mod common;
mod template_comparison;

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

#[tokio::test]
async fn windows_read_rows_in_order() {
    compare_script("window_order.sql").await;
}

#[tokio::test]
async fn order_of_an_input_carries_outward() {
    compare_script("input_order.sql").await;
}

#[tokio::test]
async fn sibling_aggregates_collect_rows_in_one_order() {
    compare_script("sibling_aggregates.sql").await;
}

#[tokio::test]
async fn table_functions_expand_after_distinct_on() {
    compare_script("distinct_on_expansion.sql").await;
}

#[tokio::test]
async fn insert_follows_the_order_of_its_query() {
    compare_script("insert_order.sql").await;
}

#[tokio::test]
async fn subqueries_raise_no_error_for_rows_that_skip_them() {
    compare_script("guards.sql").await;
}

#[tokio::test]
async fn alias_of_a_scalar_function_is_its_value() {
    compare_script("function_aliases.sql").await;
}

#[tokio::test]
async fn aggregate_belongs_to_the_query_whose_columns_it_reads() {
    compare_script("outer_aggregates.sql").await;
}

#[tokio::test]
async fn null_tests_of_a_row_read_its_fields() {
    compare_script("row_null_tests.sql").await;
}

#[tokio::test]
async fn grouping_sets_keep_equal_targets_separate() {
    compare_script("repeated_group_keys.sql").await;
}

#[tokio::test]
async fn volatile_functions_are_called_for_each_row() {
    compare_script("volatile.sql").await;
}

#[tokio::test]
async fn literal_templates_keep_equal_expressions_equal() {
    compare_script("literal_templates.sql").await;
}

#[tokio::test]
async fn a_shared_parameter_has_the_type_of_postgresql() {
    compare_script("shared_parameters.sql").await;
}
