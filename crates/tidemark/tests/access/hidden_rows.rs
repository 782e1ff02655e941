//! The timeouts, conflicts and errors of a role do not depend on whether a hidden row passes its predicates.

use std::time::Duration;

use tokio_postgres::Client;

use crate::access::{connect_as, fetch_result};
use crate::common::{TestCluster, query_integer, query_rows};

/// Queries for the first invoice. The second one is hidden.
const DEFINITIONS: [&str; 4] = [
    "SELECT i.id, amount, memo FROM invoices i JOIN accounts a ON a.id = account WHERE role_name = 'customer'",
    "SELECT id, amount, memo FROM invoices WHERE account IN (SELECT id FROM accounts WHERE role_name = 'customer')",
    "SELECT id, amount, memo FROM invoices GROUP BY id, amount, memo HAVING max(account) = 1",
    "SELECT id, amount, memo FROM invoices WHERE due < mz_now()",
];
const FILTER_DEFINITION: &str = "SELECT id, amount, memo FROM invoices WHERE account = 1";
/// It takes minutes for the hidden row.
const SLOW_EXPRESSION: &str = "ltrim(CASE WHEN amount = 700 THEN repeat('ü', 900000) END, repeat('ö', 900000) || 'ü')";

/// Returns a cluster with the connections of a superuser and of `customer`.
async fn start_cluster() -> (TestCluster, Client, Client) {
    let cluster = TestCluster::start_small();
    let superuser = cluster.connect(0).await;
    let schema = "CREATE USER customer;
        CREATE TABLE invoices (id int PRIMARY KEY, account int, amount int, memo text, due bigint)
            PARTITION BY HASH (id) PARTITIONS 2;
        CREATE TABLE accounts (id int PRIMARY KEY, role_name text);
        CREATE TABLE guesses (amount int PRIMARY KEY); CREATE TABLE receipts (id int);
        INSERT INTO accounts VALUES (1, 'customer'), (2, 'other'); INSERT INTO guesses VALUES (700);
        INSERT INTO invoices VALUES (1, 1, 10, '', 0), (2, 2, 700, '', 9000000000000);
        GRANT ALL ON guesses, receipts TO customer";
    query_rows(&superuser, schema).await;
    let customer = connect_as(&cluster, "customer").await;
    (cluster, superuser, customer)
}

async fn define_view(superuser: &Client, definition: &str) {
    query_rows(superuser, &format!("CREATE OR REPLACE VIEW own AS {definition}; GRANT SELECT ON own TO customer"))
        .await;
}

#[tokio::test]
async fn a_slow_predicate_sees_no_hidden_row() {
    let (_cluster, superuser, customer) = start_cluster().await;
    query_rows(&customer, "SET statement_timeout = '10s'").await;
    for definition in DEFINITIONS.into_iter().chain([FILTER_DEFINITION]) {
        define_view(&superuser, definition).await;
        for query in [
            format!("SELECT count(*) FROM own WHERE {SLOW_EXPRESSION} = 'x'"),
            format!(
                "SELECT count(id) FROM (VALUES ('x'), ('y')) t (x) LEFT JOIN own ON id = 2 AND {SLOW_EXPRESSION} = x"
            ),
        ] {
            let sql = format!("INSERT INTO receipts VALUES (1); {query}");
            assert_eq!(fetch_result(&customer, &sql).await, Ok(vec!["0".into()]), "{query} over {definition}");
        }
        for predicate in
            [format!("{SLOW_EXPRESSION} IS NULL"), format!("coalesce(length({SLOW_EXPRESSION}), 0) < mz_now()")]
        {
            let subscribe = format!("SUBSCRIBE (SELECT id FROM own WHERE {predicate})");
            let rows =
                query_rows(&customer, &format!("BEGIN; DECLARE c CURSOR FOR {subscribe}; FETCH 1 c; ROLLBACK")).await;
            assert!(rows[0].ends_with("|1|1"), "{rows:?} over {definition}");
        }
        let plan = query_rows(&customer, "EXPLAIN SELECT memo FROM own WHERE id = 1").await.join("\n");
        assert!(plan.contains("public.invoices lookup by (id)"), "{plan}");
    }
}

#[tokio::test]
async fn a_slow_expression_of_a_materialized_view_sees_no_hidden_row() {
    let (_cluster, superuser, customer) = start_cluster().await;
    query_rows(&superuser, "CREATE SCHEMA lab; GRANT ALL ON SCHEMA lab TO customer").await;
    query_rows(&customer, "SET statement_timeout = '10s'").await;
    let computed_filter = "SELECT id, amount, memo FROM invoices WHERE account::text::int = 1";
    let partial_bound = "SELECT id, amount, memo FROM invoices WHERE due / account < mz_now()";
    for definition in DEFINITIONS.into_iter().chain([FILTER_DEFINITION, computed_filter, partial_bound]) {
        define_view(&superuser, definition).await;
        for (query, partition_count) in [
            (format!("SELECT id FROM own WHERE {SLOW_EXPRESSION} IS NULL"), 1),
            (format!("SELECT id FROM own WHERE {SLOW_EXPRESSION} IS NULL"), 3),
            (format!("SELECT rank() OVER (PARTITION BY {SLOW_EXPRESSION}) FROM own"), 3),
        ] {
            let view = format!("CREATE MATERIALIZED VIEW lab.probe WITH (PARTITIONS = {partition_count}) AS {query}");
            query_rows(&customer, &view).await;
            let result = fetch_result(&customer, "TABLE lab.probe").await;
            assert_eq!(result, Ok(vec!["1".into()]), "{view} over {definition}");
            query_rows(&customer, "DROP MATERIALIZED VIEW lab.probe").await;
        }
    }
}

#[tokio::test]
async fn a_disjunction_of_comparisons_passes_a_barrier() {
    let (_cluster, superuser, customer) = start_cluster().await;
    define_view(&superuser, DEFINITIONS[0]).await;
    query_rows(&superuser, "CREATE INDEX ON invoices (memo)").await;
    let long_list = format!("'{{{}1}}'", "3,".repeat(300));
    for predicate in
        [format!("memo = 'x' OR id = ANY({long_list})"), "id = 1 OR memo = current_setting('app.memo')".into()]
    {
        let query = format!("SELECT id FROM own WHERE {predicate}");
        assert_eq!(query_rows(&customer, &format!("SET app.memo = 'x'; {query}")).await, ["1"]);
        let plan = query_rows(&customer, &format!("EXPLAIN {query}")).await.join("\n");
        assert!(plan.contains("public.invoices") && !plan.contains("public.invoices scan"), "{plan}");
        assert!(plan.contains("(memo)"), "{plan}");
    }
}

/// Returns the result of the commit of a transaction that reads `own` by `predicate` before `write` commits.
async fn commit_after_write(customer: &Client, predicate: &str, superuser: &Client, write: &str) -> Result<(), String> {
    query_rows(customer, &format!("BEGIN; SELECT id FROM own WHERE {predicate}; INSERT INTO receipts VALUES (1)"))
        .await;
    query_rows(superuser, write).await;
    fetch_result(customer, "COMMIT").await.map(drop)
}

#[tokio::test]
async fn a_conflict_does_not_depend_on_a_hidden_value() {
    let (_cluster, superuser, customer) = start_cluster().await;
    let update_invoice = |id| format!("UPDATE invoices SET memo = memo || 'x' WHERE id = {id}");
    for definition in DEFINITIONS.into_iter().chain([FILTER_DEFINITION]) {
        define_view(&superuser, definition).await;
        for write in [&update_invoice(2), "UPDATE accounts SET role_name = role_name || 'x' WHERE id = 2"] {
            for prefix in ["amount =", "id = 2 AND amount ="] {
                assert_eq!(
                    commit_after_write(&customer, &format!("{prefix} 700"), &superuser, write).await,
                    commit_after_write(&customer, &format!("{prefix} 701"), &superuser, write).await,
                    "{prefix}, {write}, {definition}"
                );
            }
        }
        for predicate in ["id = 1", "amount = 10"] {
            let result = commit_after_write(&customer, predicate, &superuser, &update_invoice(1)).await;
            assert_eq!(result, Err("40001".into()), "{predicate}, {definition}");
        }
        assert_eq!(
            commit_after_write(&customer, "id = 1", &superuser, &update_invoice(2)).await,
            Ok(()),
            "{definition}"
        );
    }
    assert_eq!(commit_after_write(&customer, "amount > 0", &superuser, &update_invoice(2)).await, Ok(()));
}

#[tokio::test]
async fn a_conflict_does_not_distinguish_a_hidden_key_from_an_absent_one() {
    let (_cluster, superuser, customer) = start_cluster().await;
    query_rows(&superuser, "INSERT INTO invoices VALUES (4, 1, 10, '', 0)").await;
    let update = "UPDATE invoices SET memo = memo || 'x' WHERE id = 2";
    for definition in DEFINITIONS.into_iter().chain([FILTER_DEFINITION]) {
        define_view(&superuser, definition).await;
        let expected = if definition == FILTER_DEFINITION { Ok(()) } else { Err("40001".into()) };
        for template in [
            "id = KEY",
            "id IN (1, KEY)",
            "id = KEY UNION ALL SELECT 1",
            "id = KEY; SELECT id FROM own WHERE id = 1",
            "id = 1 AND NOT EXISTS (SELECT FROM own WHERE id = KEY)",
            "id = 1; SELECT count(*) FROM own WHERE id = KEY",
            "id = 1; SELECT generate_series(1, 2) FROM own WHERE id IN (1, KEY)",
        ] {
            for predicate in ["2", "3"].map(|key| template.replace("KEY", key)) {
                let result = commit_after_write(&customer, &predicate, &superuser, update).await;
                assert_eq!(result, expected, "{predicate}, {definition}");
            }
        }
        let insert = "INSERT INTO invoices VALUES (3, 1, 10, '', 0)";
        assert_eq!(
            commit_after_write(&customer, "id = 3", &superuser, insert).await,
            Err("40001".into()),
            "{definition}"
        );
        query_rows(&superuser, "DELETE FROM invoices WHERE id = 3").await;
        if !definition.contains("mz_now") {
            assert_eq!(commit_after_write(&customer, "id IN (1, 4)", &superuser, update).await, Ok(()), "{definition}");
        }
    }
}

#[tokio::test]
async fn only_calls_on_fixed_width_values_and_comparisons_pass_a_barrier() {
    let (_cluster, superuser, customer) = start_cluster().await;
    let cases = [
        ("memo ILIKE '%xy%'", false),
        ("memo LIKE 'x%y'", false),
        ("length(memo) = 3", false),
        ("is_marked", false),
        ("CASE WHEN amount = 700 THEN memo ILIKE '%xy%' END", false),
        ("coalesce(memo, 'x') < memo", false),
        ("greatest(memo, memo, 'x') = 'y'", false),
        ("nullif(coalesce(memo, 'x'), memo) = 'y'", false),
        ("coalesce(memo, 'x') NOT IN (memo, 'y')", false),
        ("memo = 'x'", true),
        ("memo IN ('x', 'y')", true),
        ("memo LIKE 'x%'", true),
        ("amount::bigint > 3", true),
    ];
    for definition in &DEFINITIONS[..3] {
        define_view(&superuser, &definition.replacen("memo", "memo, memo ILIKE '%x%' AS is_marked", 1)).await;
        for (predicate, expected) in cases {
            let plan = query_rows(&customer, &format!("EXPLAIN SELECT id FROM own WHERE {predicate}")).await;
            let is_pushed = plan.iter().any(|line| line.contains("public.invoices") && line.contains("filter"));
            assert_eq!(is_pushed, expected, "{predicate} over {definition}: {plan:#?}");
        }
    }
}

#[tokio::test]
async fn a_join_looks_up_no_key_of_a_hidden_row() {
    let (_cluster, superuser, customer) = start_cluster().await;
    let sql =
        "SELECT id FROM own LEFT JOIN guesses g ON g.amount = own.amount AND 1 / (g.amount - 700) = 0 WHERE id = 2";
    for definition in DEFINITIONS.into_iter().chain([FILTER_DEFINITION]) {
        define_view(&superuser, definition).await;
        assert_eq!(fetch_result(&customer, sql).await, Ok(Vec::new()), "{definition}");
    }
}

#[tokio::test]
async fn a_deadline_does_not_depend_on_a_hidden_value() {
    check_equal_deadlines("MATERIALIZED VIEW", ["amount = 700", "amount = 701"]).await;
}

#[tokio::test]
async fn a_deadline_does_not_distinguish_a_hidden_key_from_an_absent_one() {
    let checks = ["VIEW", "MATERIALIZED VIEW"].map(|view_kind| check_equal_deadlines(view_kind, ["id = 2", "id = 3"]));
    futures::future::join_all(checks).await;
}

/// Asserts that the bound of the hidden invoice ends a transaction that has read `own` by either of `predicates`.
async fn check_equal_deadlines(view_kind: &str, predicates: [&str; 2]) {
    let (cluster, superuser, customer) = start_cluster().await;
    let view = format!("CREATE {view_kind} own AS {} AND due < mz_now()", DEFINITIONS[0]);
    query_rows(&superuser, &format!("{view}; GRANT SELECT ON own TO customer")).await;
    let sessions = [(customer, predicates[0]), (connect_as(&cluster, "customer").await, predicates[1])];
    let due = query_integer(&superuser, "SELECT mz_now() FROM own").await + 4000;
    query_rows(&superuser, &format!("UPDATE invoices SET due = {due} WHERE id = 2")).await;
    let mut precedes_due = Vec::new();
    for (session, predicate) in &sessions {
        query_rows(session, &format!("BEGIN; SELECT id FROM own WHERE {predicate}")).await;
        precedes_due.push(query_integer(session, "SELECT mz_now()").await <= due);
        query_rows(session, "INSERT INTO receipts VALUES (1)").await;
    }
    while query_integer(&superuser, "SELECT mz_now() FROM own").await <= due {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    for ((session, predicate), precedes_due) in sessions.iter().zip(precedes_due) {
        assert_eq!(
            fetch_result(session, "COMMIT").await.err(),
            precedes_due.then(|| "40001".into()),
            "{predicate} on a {view_kind}"
        );
    }
}
