//! The scripts in `sql`, each compared with PostgreSQL.

use std::path::Path;

use tidemark_conformance::{Endpoints, ScratchPostgres, scripts};

use crate::common::TestCluster;

async fn compare_script(file_name: &str) {
    let (cluster, postgres) = (TestCluster::start_small(), ScratchPostgres::start().unwrap());
    let endpoints = Endpoints { tidemark: cluster.get_url(0), postgres: postgres.get_url() };
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/text_types/sql").join(file_name);
    let report = scripts::run_suite(&endpoints, &scripts::Config { path, mutation_count: 0, seed: 0 }).await.unwrap();
    assert!(report.differences.is_empty() && report.query_count > 0, "{report}");
}

#[tokio::test]
async fn json_keeps_its_text() {
    compare_script("json.sql").await;
}

#[tokio::test]
async fn character_padding_is_visible_where_postgres_shows_it() {
    compare_script("character.sql").await;
}

#[tokio::test]
async fn record_fields_are_printed_by_their_types() {
    compare_script("records.sql").await;
}

#[tokio::test]
async fn object_identifiers_are_printed_as_names() {
    compare_script("object_names.sql").await;
}

#[tokio::test]
async fn patterns_match_by_the_rules_of_postgres() {
    compare_script("patterns.sql").await;
}

#[tokio::test]
async fn string_functions_give_the_answers_of_postgres() {
    compare_script("strings.sql").await;
}

#[tokio::test]
async fn only_ascii_characters_of_a_name_are_letters() {
    compare_script("name_collation.sql").await;
}

#[tokio::test]
async fn an_int2vector_keeps_its_lower_bound_in_a_cast() {
    compare_script("int2vector.sql").await;
}
