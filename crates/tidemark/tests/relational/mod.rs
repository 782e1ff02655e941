//! Row order, guarded errors and name resolution, compared with PostgreSQL in queries and in materialized views.

mod gated_views;
mod plan_dependent_results;
mod template_comparison;
mod tied_rows;
mod volatile_with_queries;

use std::path::Path;

use crate::common::TestCluster;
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
async fn views_raise_no_error_in_subqueries_that_no_row_needs() {
    compare_script("unneeded_subqueries.sql").await;
}

#[tokio::test]
async fn a_join_condition_does_not_fail_on_the_value_of_a_skipped_subquery() {
    compare_script("skipped_subqueries.sql").await;
}

#[tokio::test]
async fn ordered_float_aggregates_round_after_each_row() {
    compare_script("ordered_floats.sql").await;
}

#[tokio::test]
async fn whole_rows_merged_columns_and_sort_keys_match_postgresql() {
    compare_script("derived_columns.sql").await;
}

#[tokio::test]
async fn a_shifted_clock_compares_with_a_timestamp() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    let query = "SELECT id FROM visits WHERE seen_at BETWEEN mz_now() - 7200000 AND mz_now() + 1000 - 3600000";
    let setup = "CREATE TABLE visits (id int, seen_at timestamptz);
        INSERT INTO visits SELECT g, now() - g * INTERVAL '90 minutes' FROM generate_series(0, 2) g";
    crate::common::query_rows(&client, setup).await;
    crate::common::query_rows(&client, &format!("CREATE MATERIALIZED VIEW earlier_visits AS {query}")).await;
    for sql in [query, "TABLE earlier_visits"] {
        assert_eq!(crate::common::query_rows(&client, sql).await, ["1"], "{sql}");
    }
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
async fn a_constant_rollup_key_keeps_its_value_inside_an_expression() {
    compare_script("constant_group_keys.sql").await;
}

#[tokio::test]
async fn a_subquery_in_several_grouping_sets_is_one_key() {
    compare_script("repeated_subquery_keys.sql").await;
}

#[tokio::test]
async fn a_constant_rollup_key_is_refused_where_its_folding_is_unknown() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    let key = "coalesce('a', current_database())";
    let query = format!("SELECT {key} GROUP BY ROLLUP ({key}) ORDER BY GROUPING({key})");
    assert_eq!(crate::common::query_rows(&client, &query).await, ["a", "NULL"]);
    let query = format!("SELECT {key} IS NULL GROUP BY ROLLUP ({key})");
    assert_eq!(crate::common::query_error(&client, &query).await.0, "0A000");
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

#[tokio::test]
async fn group_keys_match_whole_expressions_of_one_type() {
    compare_script("group_key_identity.sql").await;
}

#[tokio::test]
async fn constants_of_an_in_list_have_a_common_type() {
    compare_script("in_list_types.sql").await;
}

#[tokio::test]
async fn a_query_without_columns_is_not_a_gate() {
    compare_script("queries_without_columns.sql").await;
}

#[tokio::test]
async fn volatile_functions_are_called_once_for_each_row() {
    compare_script("volatile_copies.sql").await;
}

#[tokio::test]
async fn equal_values_that_differ_get_their_own_results() {
    compare_script("equal_values.sql").await;
}

#[tokio::test]
async fn a_collated_sort_key_is_an_input_column() {
    compare_script("collated_sort_keys.sql").await;
}

#[tokio::test]
async fn a_correlated_subquery_evaluates_a_volatile_view_for_each_row() {
    compare_script("volatile_views.sql").await;
}

#[tokio::test]
async fn outer_conditions_guard_the_keys_of_a_volatile_view() {
    compare_script("volatile_view_guards.sql").await;
}

#[tokio::test]
async fn parameters_subqueries_and_rows_are_group_keys() {
    compare_script("group_key_forms.sql").await;
}

#[tokio::test]
async fn a_limit_stops_the_join_of_a_finite_recursion() {
    compare_script("limited_finite_recursions.sql").await;
}

#[tokio::test]
async fn a_limit_below_a_fallible_select_list_ends_a_joined_recursion() {
    compare_script("limited_recursions.sql").await;
}

#[tokio::test]
async fn filters_joins_and_limits_guard_the_subqueries_of_a_select_list() {
    compare_script("filtered_subqueries.sql").await;
}

#[tokio::test]
async fn a_column_probe_does_not_run_its_query() {
    compare_script("column_probes.sql").await;
}

#[tokio::test]
async fn a_recursive_term_reads_its_table_through_a_nested_with() {
    compare_script("nested_recursive_references.sql").await;
}

#[tokio::test]
async fn window_values_keep_their_padding() {
    compare_script("window_padding.sql").await;
}

#[tokio::test]
async fn execute_and_settings_convert_values_as_postgresql_does() {
    compare_script("session_values.sql").await;
}

#[tokio::test]
async fn less_common_query_forms_give_the_rows_of_postgresql() {
    compare_script("query_forms.sql").await;
}

#[tokio::test]
async fn a_materialized_view_cannot_depend_on_the_search_path() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    crate::common::query_rows(&client, "CREATE VIEW paths AS SELECT current_schemas(false)::text").await;
    for query in ["TABLE paths", "SELECT 1 WHERE current_schema() = 'public'"] {
        let error = crate::common::query_error(&client, &format!("CREATE MATERIALIZED VIEW stored AS {query}")).await;
        assert_eq!(error.0, "0A000", "{query}");
    }
}

#[tokio::test]
async fn volatile_functions_are_called_for_each_equal_row_of_a_view() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    let setup = "CREATE TABLE t (id int PRIMARY KEY, k int); INSERT INTO t SELECT g, 1 FROM generate_series(1, 60) g";
    crate::common::query_rows(&client, setup).await;
    crate::common::query_rows(&client, "CREATE MATERIALIZED VIEW copies AS SELECT k FROM t").await;
    // A fair sample has all or none of 60 rows with the probability 2^-59.
    let on = "ON t.id = c.k AND random() * t.id < 0.5 * c.k";
    for sql in [
        "SELECT count(DISTINCT gen_random_uuid()) = 60 FROM copies",
        "SELECT count(DISTINCT u) = 60 FROM (SELECT lag(gen_random_uuid(), 0) OVER () u FROM copies) s",
        "SELECT count(*) = 60 FROM (SELECT gen_random_uuid() FROM copies GROUP BY 1) s",
        "SELECT count(*) FILTER (WHERE random() < 0.5) BETWEEN 1 AND 59 FROM copies",
        &format!("SELECT count(t.id) BETWEEN 1 AND 59 FROM copies c LEFT JOIN t {on}"),
        &format!("SELECT count(*) BETWEEN 1 AND 59 FROM t JOIN copies c {on}"),
        &format!("SELECT count(c.k) BETWEEN 1 AND 59 FROM t LEFT JOIN copies c {on}"),
    ] {
        assert_eq!(crate::common::query_rows(&client, sql).await, ["t"], "{sql}");
    }
}

#[tokio::test]
async fn a_recursive_term_runs_once_after_an_empty_first_term() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    let sum = |condition: &str, term: &str| {
        format!("WITH RECURSIVE r (n) AS (SELECT 1 WHERE {condition} UNION ({term})) SELECT coalesce(sum(n), 0) FROM r")
    };
    let union = "SELECT n + 1 FROM r WHERE n BETWEEN 5 AND 6 UNION ALL SELECT 5";
    assert_eq!(crate::common::query_rows(&client, &sum("false", union)).await, ["18"]);
    assert_eq!(
        crate::common::query_rows(&client, &sum("false", "SELECT n / z FROM r, (VALUES (0), (1)) d (z)")).await,
        ["0"]
    );
    let correlated = format!("SELECT ({}) FROM (VALUES (0), (1)) t (v) ORDER BY v", sum("v > 0", union));
    assert_eq!(crate::common::query_rows(&client, &correlated).await, ["18", "19"]);
}
