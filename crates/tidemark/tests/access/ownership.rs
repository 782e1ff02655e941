//! Ownership and privileges, compared with PostgreSQL.

use tidemark_conformance::ScratchPostgres;

use crate::access::{assert_same_results, connect_as, connect_to};
use crate::common::TestCluster;

/// Runs each statement as its role on both servers. `builder` is a member of `keeper`, which owns `yard.gates`.
async fn compare_statements(statements: &[(&str, &str)]) {
    let (cluster, postgres) = (TestCluster::start_small(), ScratchPostgres::start().unwrap());
    let reference = connect_to(&postgres.get_url()).await;
    let setup = [
        ("postgres", "CREATE USER keeper; CREATE USER builder IN ROLE keeper; CREATE SCHEMA yard"),
        ("postgres", "GRANT ALL ON SCHEMA yard TO keeper"),
        ("keeper", "CREATE TABLE yard.gates (id int, name text)"),
    ];
    for (user, sql) in setup.iter().chain(statements) {
        reference.batch_execute(&format!("SET ROLE {user}")).await.unwrap();
        assert_same_results(&connect_as(&cluster, user).await, &reference, &[sql]).await;
    }
}

#[tokio::test]
async fn an_index_belongs_to_the_owner_of_its_table() {
    compare_statements(&[
        ("builder", "CREATE INDEX by_id ON yard.gates (id)"),
        ("postgres", "CREATE INDEX by_name ON yard.gates (name)"),
        ("postgres", "GRANT USAGE ON SCHEMA yard TO PUBLIC; REVOKE keeper FROM builder"),
        ("builder", "DROP INDEX yard.by_id -- fails"),
        ("postgres", "DROP ROLE builder"),
        ("keeper", "DROP INDEX yard.by_id, yard.by_name"),
    ])
    .await;
}

#[tokio::test]
async fn an_owner_needs_privileges_on_the_schema() {
    compare_statements(&[
        ("keeper", "CREATE INDEX by_id ON yard.gates (id)"),
        ("postgres", "REVOKE CREATE ON SCHEMA yard FROM keeper"),
        ("keeper", "CREATE INDEX ON yard.gates (name) -- fails"),
        ("keeper", "ALTER TABLE yard.gates ADD width int"),
        ("postgres", "GRANT CREATE ON SCHEMA yard TO keeper; REVOKE USAGE ON SCHEMA yard FROM keeper"),
        ("keeper", "CREATE INDEX ON yard.gates (name) -- fails"),
        ("keeper", "CREATE TABLE yard.lanes (id int PRIMARY KEY) -- fails"),
        ("keeper", "CREATE TABLE yard.lanes (id int)"),
        ("keeper", "CREATE VIEW yard.limits AS SELECT 1 AS width"),
        ("keeper", "CREATE OR REPLACE VIEW yard.limits AS SELECT 2 AS width"),
        ("keeper", "ALTER TABLE yard.gates ADD height int -- fails"),
        ("keeper", "GRANT SELECT ON yard.gates TO PUBLIC -- fails"),
        ("keeper", "DROP INDEX yard.by_id -- fails"),
        ("keeper", "DROP TABLE yard.gates -- fails"),
    ])
    .await;
}

#[tokio::test]
async fn the_delete_privilege_lists_a_table_without_its_columns() {
    let list_columns = "SELECT column_name FROM information_schema.columns WHERE table_schema = 'yard' ORDER BY 1";
    compare_statements(&[
        ("postgres", "REVOKE keeper FROM builder; GRANT DELETE ON yard.gates TO builder"),
        ("builder", "SELECT table_name FROM information_schema.tables WHERE table_schema = 'yard'"),
        ("builder", list_columns),
        ("postgres", "GRANT UPDATE ON yard.gates TO builder"),
        ("builder", list_columns),
    ])
    .await;
}
