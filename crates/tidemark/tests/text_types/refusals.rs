//! Rare forms that fail with 0A000, because their result would not be PostgreSQL's.

use crate::common::{TestCluster, query_error, query_rows};

async fn assert_unsupported(statements: &[&str]) {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    let setup = "CREATE TABLE audit (relation regclass, identifier name); INSERT INTO audit VALUES ('audit', 'été')";
    query_rows(&client, setup).await;
    for sql in statements {
        assert_eq!(query_error(&client, sql).await.0, "0A000", "{sql}");
    }
}

#[tokio::test]
async fn an_object_name_is_not_printed_as_its_identifier() {
    assert_unsupported(&["DELETE FROM audit RETURNING relation", "SET statement_timeout = '100s'; SUBSCRIBE audit"])
        .await;
}

#[tokio::test]
async fn the_collation_c_is_not_ignored() {
    assert_unsupported(&[
        r#"CREATE TABLE codes (code text COLLATE "C")"#,
        r#"CREATE VIEW codes AS SELECT 'é' COLLATE "C" AS code"#,
        r#"SELECT upper(code) FROM (VALUES ('é' COLLATE "C")) AS codes (code)"#,
        r#"SELECT upper(identifier COLLATE "default") FROM audit"#,
        "SELECT upper(identifier || 'x') FROM audit",
        "SELECT upper(code) FROM (SELECT identifier || 'x' AS code FROM audit) AS codes",
        "SELECT upper(max(identifier::text)) FROM audit",
        "SELECT upper((SELECT identifier::text FROM audit))",
        "SELECT upper('é'::name::text)",
        "WITH codes AS MATERIALIZED (SELECT identifier::text AS code FROM audit UNION SELECT 'a') SELECT upper(code) FROM codes",
        "CREATE VIEW codes AS SELECT identifier::text AS code FROM audit; SELECT upper(code) FROM codes",
        r"SELECT substring(identifier FROM '\w+') FROM audit",
        r"SELECT identifier ~ '^\w' FROM audit",
    ])
    .await;
}

#[tokio::test]
async fn records_with_different_field_types_are_not_combined() {
    assert_unsupported(&[
        "SELECT a = b FROM (SELECT ROW(1) AS a, ROW(1.0) AS b) AS records",
        "SELECT ROW(ROW(1), 2) = ROW(ROW(1.0), 2)",
        "SELECT ROW(1) UNION SELECT ROW(1::int8)",
    ])
    .await;
}

#[tokio::test]
async fn an_array_loses_neither_its_lower_bound_nor_its_element_length() {
    assert_unsupported(&[
        "SELECT '{ab}'::char[]",
        "SELECT '1 2'::int2vector::int2[]",
        "SELECT '1 2'::int2vector || 3::int2",
        "SELECT coalesce(NULL::int2[], '1 2'::int2vector)",
    ])
    .await;
}

#[tokio::test]
async fn a_missing_built_in_type_is_not_formatted_as_undefined() {
    assert_unsupported(&[
        "SELECT format_type(30, NULL)",
        "SELECT 30::regtype",
        "SELECT '30'::regtype",
        "SELECT 30::oid::regtype",
    ])
    .await;
}
