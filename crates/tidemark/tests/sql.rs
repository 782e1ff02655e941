//! The scripts in `tests/sql`: compared with PostgreSQL, and mutated to fuzz the parser, binder and optimizer.

use std::path::{Path, PathBuf};

use crate::common::TestCluster;
use tidemark_catalog::Catalog;
use tidemark_conformance::mutation::Mutator;
use tidemark_conformance::{Endpoints, ScratchPostgres, scripts};
use tidemark_expr::RelationExpr;
use tidemark_repr::{SqlResult, SqlState};
use tidemark_sql::{BindContext, Plan, bind, parse};

/// Statements with Tidemark's own syntax, which the scripts cannot contain.
const EXTENSIONS: &str = "
CREATE TABLE p (a int, b timestamptz, PRIMARY KEY (a, b)) PARTITION BY HASH (a) PARTITIONS 2;
CREATE MATERIALIZED VIEW m IN CLUSTER main WITH (RETAIN HISTORY FOR '1s') AS SELECT a FROM p WHERE mz_now() < b;
COPY (SUBSCRIBE TO (SELECT a, b FROM p) ENVELOPE UPSERT (KEY (a)) WITH (SNAPSHOT = false, PROGRESS) AS OF $1 UP TO 9) TO STDOUT;
COPY p (a, b) FROM STDIN WITH (CHANGES, FORMAT csv, DELIMITER '|', HEADER match, FORCE_NULL (b));
DECLARE c NO SCROLL CURSOR FOR SELECT * FROM m AS OF 5;
FETCH FORWARD 3 FROM c WITH (timeout = '1s');
EXPLAIN TIMESTAMP FOR TABLE m;
PREPARE q (int) AS DELETE FROM p WHERE a = $1 RETURNING *;
EXECUTE q (1, 'p'::regclass);
BEGIN ISOLATION LEVEL SERIALIZABLE, READ ONLY;
SET LOCAL search_path = a, 'b';
SHOW CREATE MATERIALIZED VIEW m;
SHOW COLUMNS FROM p;
SHOW TABLES FROM public;
ALTER CLUSTER main SET (REPLICATION FACTOR 2);
CREATE ROLE r LOGIN PASSWORD 'x' IN ROLE postgres;
GRANT SELECT, INSERT ON ALL TABLES IN SCHEMA public TO r, PUBLIC;
REVOKE postgres FROM r;
";

fn get_script_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/sql")
}

#[tokio::test]
async fn valid_clauses_outside_the_subset_are_no_syntax_errors() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    for sql in [
        "CREATE TABLE loads (weight int); ALTER TABLE loads ADD CHECK (weight < 9) NOT VALID",
        "SELECT * FROM jsonb_to_recordset('[]') AS x(id int)",
        "SELECT * FROM jsonb_to_recordset('[]') AS (id int)",
    ] {
        assert_eq!(crate::common::query_error(&client, sql).await.0, "0A000", "{sql}");
    }
}

#[tokio::test]
async fn scripts_give_the_answers_of_postgres() {
    let (cluster, postgres) = (TestCluster::start_small(), ScratchPostgres::start().unwrap());
    let endpoints = Endpoints { tidemark: cluster.get_url(0), postgres: postgres.get_url() };
    let report =
        scripts::run_suite(&endpoints, &scripts::Config { path: get_script_directory(), mutation_count: 0, seed: 0 })
            .await
            .unwrap();
    assert!(report.differences.is_empty() && report.view_read_count > 500, "{report}");
}

/// Asserts that every operator of `plan` reads only columns that its input has.
fn assert_columns_exist(plan: &RelationExpr) {
    plan.visit(&mut |operator| {
        let input_arity: usize = operator.list_inputs().iter().map(|input| input.get_arity()).sum();
        let arity = if let RelationExpr::Map { .. } = operator { operator.get_arity() } else { input_arity };
        assert!(
            operator.list_scalars().iter().all(|scalar| scalar.list_columns().last() < Some(&arity)),
            "{operator:?}"
        );
    });
}

/// Binds `text`, optimizes it if it is a query, and applies it to `catalog` if it is DDL.
fn compile_statement(catalog: &mut Catalog, text: &str) -> SqlResult<()> {
    for statement in parse(text)? {
        match bind(catalog, &BindContext::default(), &statement, &[])?.plan {
            Plan::Ddl(ddl) => catalog.apply_all(&ddl.operations, 1)?,
            Plan::Select(select) => {
                assert_columns_exist(&select.relation);
                tidemark_query::PreparedQuery::new(
                    select.relation,
                    select.finishing,
                    catalog,
                    tidemark_catalog::DEFAULT_ROLE,
                )?;
            }
            _ => {}
        }
    }
    Ok(())
}

/// `TIDEMARK_FUZZ_COUNT` sets the number of statements for each script, and `TIDEMARK_FUZZ_SEED` the seed.
#[test]
fn mutated_statements_cause_no_panic_and_no_internal_error() {
    let read_variable = |name, default| std::env::var(name).map_or(default, |value| value.parse::<u64>().unwrap());
    let (statement_count, seed) =
        (read_variable("TIDEMARK_FUZZ_COUNT", 20_000), read_variable("TIDEMARK_FUZZ_SEED", 1));
    let files =
        get_script_directory().read_dir().unwrap().map(|entry| std::fs::read_to_string(entry.unwrap().path()).unwrap());
    for script in files.chain([EXTENSIONS.to_owned()]) {
        let (statements, mut catalog) = (scripts::split_statements(&script), Catalog::default());
        compile_statement(&mut catalog, "CREATE CLUSTER main").unwrap();
        // Some of the statements are meant to fail.
        statements
            .iter()
            .filter(|text| text.starts_with("CREATE"))
            .for_each(|text| drop(compile_statement(&mut catalog, text)));
        let (mut mutator, mut valid_count) = (Mutator::new(statements.iter().map(String::as_str), seed), 0);
        for _ in 0..statement_count {
            let text = mutator.generate_statement();
            match std::panic::catch_unwind(|| compile_statement(&mut catalog.clone(), &text)) {
                Ok(Ok(())) => valid_count += 1,
                Ok(Err(error)) => assert_ne!(error.state, SqlState::INTERNAL_ERROR, "{text}: {error}"),
                Err(_) => panic!("{text} caused a panic"),
            }
        }
        println!("{valid_count} of {statement_count} statements were valid");
        assert!(valid_count > statement_count / 100);
    }
}
