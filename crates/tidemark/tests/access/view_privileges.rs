//! What a view lets its readers learn about its inputs.

use tokio_postgres::Client;

use crate::access::{assert_denied, connect_as, fetch_result};
use crate::common::{TestCluster, query_rows, wait_until_rows};

/// The role `customer` gets views of its own invoices. The memo of another customer's is not a number.
const INVOICES: &str = "CREATE USER customer;
    CREATE TABLE invoices (id int PRIMARY KEY, account int, memo text);
    CREATE TABLE accounts (id int PRIMARY KEY, role_name text);
    INSERT INTO accounts VALUES (1, 'customer'), (2, 'other');
    INSERT INTO invoices VALUES (1, 1, '10'), (2, 2, 'confidential')";

#[tokio::test]
async fn a_view_needs_the_privileges_of_its_owner_at_each_use() {
    let cluster = TestCluster::start_small();
    let superuser = cluster.connect(0).await;
    let schema = "CREATE USER analyst; CREATE USER guest; GRANT CREATE ON SCHEMA public TO analyst, guest;
        CREATE TABLE rates (id int); INSERT INTO rates VALUES (1); GRANT SELECT ON rates TO analyst";
    query_rows(&superuser, schema).await;
    let (analyst, guest) = (connect_as(&cluster, "analyst").await, connect_as(&cluster, "guest").await);
    for kind in ["VIEW", "MATERIALIZED VIEW"] {
        query_rows(&analyst, &format!("CREATE {kind} copied AS TABLE rates; GRANT SELECT ON copied TO guest")).await;
        query_rows(&guest, &format!("CREATE {kind} nested AS TABLE copied")).await;
        let prepared = guest.prepare("TABLE nested").await.unwrap();
        assert_eq!(guest.query(&prepared, &[]).await.unwrap().len(), 1);
        let subscriber = connect_as(&cluster, "guest").await;
        query_rows(&subscriber, "BEGIN; DECLARE changes CURSOR FOR SUBSCRIBE nested; FETCH 1 changes").await;

        query_rows(&superuser, "REVOKE SELECT ON rates FROM analyst; UPDATE rates SET id = id + 1").await;
        assert_denied(&analyst, &["TABLE copied", "CREATE MATERIALIZED VIEW other AS TABLE copied"]).await;
        assert_eq!(guest.query(&prepared, &[]).await.unwrap_err().code().unwrap().code(), "42501", "{kind}");
        assert_denied(&subscriber, &["FETCH 1 changes"]).await;

        query_rows(&superuser, "GRANT SELECT ON rates TO analyst").await;
        assert_eq!(query_rows(&guest, "TABLE nested").await, query_rows(&superuser, "TABLE rates").await);
        query_rows(&superuser, &format!("DROP {kind} copied CASCADE")).await;
    }
}

/// Runs `sql`, which must fail with 22P02, and returns all fields of the error as text.
async fn fetch_cast_error(client: &Client, sql: &str) -> String {
    let error = client.simple_query(sql).await.err().unwrap_or_else(|| panic!("{sql} succeeded"));
    assert_eq!(error.code().unwrap().code(), "22P02", "{sql}: {error:?}");
    query_rows(client, "ROLLBACK").await;
    format!("{error:?}")
}

#[tokio::test]
async fn the_error_of_a_view_quotes_values_only_to_roles_that_may_read_its_tables() {
    let cluster = TestCluster::start_small();
    let superuser = cluster.connect(0).await;
    query_rows(&superuser, INVOICES).await;
    let views = "CREATE MATERIALIZED VIEW amounts AS SELECT id, account, memo::int AS amount FROM invoices;
        CREATE VIEW own_amounts AS SELECT id, amount FROM amounts WHERE account = 1;
        CREATE VIEW total AS SELECT sum(memo::int) FROM invoices;
        CREATE TABLE notes (id int, amount int);
        GRANT ALL ON own_amounts, total, notes TO customer";
    query_rows(&superuser, views).await;
    let customer = connect_as(&cluster, "customer").await;
    let statements = [
        "TABLE own_amounts",
        "TABLE total",
        "SELECT amount FROM own_amounts WHERE id = 1",
        "SELECT amount FROM own_amounts, pg_database",
        "INSERT INTO notes TABLE own_amounts",
        "BEGIN; DECLARE rows CURSOR FOR TABLE own_amounts",
        "BEGIN; DECLARE changes CURSOR FOR SUBSCRIBE own_amounts; FETCH 1 changes",
        "SUBSCRIBE total",
    ];
    for sql in statements {
        let error = fetch_cast_error(&customer, sql).await;
        assert!(!error.contains("confidential"), "{sql}: {error}");
    }
    query_rows(&superuser, "GRANT SELECT ON invoices TO customer").await;
    for sql in statements {
        let error = fetch_cast_error(&customer, sql).await;
        assert!(error.contains("confidential"), "{sql}: {error}");
    }
}

#[tokio::test]
async fn an_expression_of_a_reader_sees_no_row_that_a_view_hides() {
    let cluster = TestCluster::start_small();
    let superuser = cluster.connect(0).await;
    query_rows(&superuser, &format!("{INVOICES}; GRANT CREATE ON SCHEMA public TO customer")).await;
    let customer = connect_as(&cluster, "customer").await;
    let definitions = [
        "AS SELECT id, memo FROM invoices WHERE account = 1",
        "AS SELECT i.id, memo FROM invoices i JOIN accounts a ON a.id = account WHERE role_name = 'customer'",
        "AS SELECT id, memo FROM invoices WHERE account IN (SELECT id FROM accounts WHERE role_name = 'customer')",
        "AS SELECT id, memo FROM invoices WHERE account NOT IN (SELECT id FROM accounts WHERE role_name = 'other')",
        "AS SELECT id, memo FROM invoices GROUP BY id, memo HAVING max(account) = 1",
        "AS SELECT id, memo FROM invoices WHERE mz_now() > (account - 1) * 9000000000000",
        "WITH (security_barrier = true) AS SELECT id, memo FROM invoices WHERE account = 1",
    ];
    let queries = [
        "SELECT id FROM own WHERE memo::int > 0",
        "SELECT id FROM own JOIN (VALUES (10), (20)) AS amounts (amount) ON amount = memo::int",
        "SELECT 1 WHERE EXISTS (SELECT FROM own WHERE 1 / (length(memo) - 12) = 0)",
        "SELECT id FROM own, generate_series(10, memo::int)",
    ];
    for definition in definitions {
        query_rows(&superuser, &format!("CREATE VIEW own {definition}; GRANT SELECT ON own TO customer")).await;
        for query in queries {
            assert_eq!(fetch_result(&customer, query).await, Ok(vec!["1".to_owned()]), "{query} over {definition}");
            let sql = format!("CREATE OR REPLACE MATERIALIZED VIEW stored AS {query}; TABLE stored");
            assert_eq!(fetch_result(&customer, &sql).await, Ok(vec!["1".to_owned()]), "{sql} over {definition}");
        }
        query_rows(&superuser, "DROP VIEW own CASCADE").await;
    }
}

#[tokio::test]
async fn a_replaced_view_keeps_its_owner_grants_and_object_identifier() {
    let cluster = TestCluster::start_small();
    let superuser = cluster.connect(0).await;
    query_rows(
        &superuser,
        "CREATE USER author; CREATE USER reader; GRANT CREATE ON SCHEMA public TO author; CREATE TABLE secrets (n int)",
    )
    .await;
    let (author, reader) = (connect_as(&cluster, "author").await, connect_as(&cluster, "reader").await);
    query_rows(&author, "CREATE VIEW report AS SELECT 1 AS n; GRANT SELECT ON report TO reader").await;
    let lookup = "SELECT oid, pg_get_userbyid(relowner) FROM pg_class WHERE relname = 'report'";
    let expected = query_rows(&superuser, lookup).await;
    for value in ["2", "3"] {
        query_rows(&superuser, &format!("CREATE OR REPLACE VIEW report AS SELECT {value} AS n")).await;
        assert_eq!(query_rows(&reader, "TABLE report").await, [value]);
        assert_eq!(query_rows(&superuser, lookup).await, expected);
    }
    query_rows(&superuser, "CREATE OR REPLACE VIEW report AS TABLE secrets").await;
    assert_denied(&reader, &["TABLE report"]).await;
}

#[tokio::test]
async fn no_limit_constraint_or_statistic_quotes_a_hidden_value() {
    let cluster = TestCluster::start_small();
    let superuser = cluster.connect(0).await;
    let schema = "CREATE VIEW padded AS SELECT length(repeat('x', id * 987654321)) FROM invoices WHERE id = 2;
        CREATE MATERIALIZED VIEW amounts AS SELECT sum(memo::int) FROM invoices;
        CREATE TABLE locks (is_open bool, pin text, CHECK (NOT is_open OR pin::int > 0));
        INSERT INTO locks VALUES (false, 'confidential');
        GRANT SELECT ON padded, amounts TO customer; GRANT UPDATE ON locks TO customer";
    query_rows(&superuser, &format!("{INVOICES}; {schema}")).await;
    let customer = connect_as(&cluster, "customer").await;
    for (sql, hidden_value) in [("TABLE padded", "1975308642"), ("UPDATE locks SET is_open = true", "confidential")] {
        for (client, may_read) in [(&superuser, true), (&customer, false)] {
            let error = format!("{:?}", client.simple_query(sql).await.unwrap_err());
            assert_eq!(error.contains(hidden_value), may_read, "{error}");
        }
    }
    let sql = "SELECT error LIKE '%confidential%' FROM tidemark.view_statistics";
    wait_until_rows(&superuser, sql, &["t"]).await;
    assert_eq!(query_rows(&customer, sql).await, ["f"]);
}

#[tokio::test]
async fn statistics_follow_the_privilege_to_read_the_rows_behind_them() {
    let cluster = TestCluster::start_small();
    let superuser = cluster.connect(0).await;
    let grants = "GRANT SELECT ON invoices TO customer; GRANT CREATE ON SCHEMA public TO customer;
        CREATE MATERIALIZED VIEW shared AS SELECT count(*) FROM invoices; GRANT SELECT ON shared TO customer";
    query_rows(&superuser, &format!("{INVOICES}; {grants}")).await;
    let customer = connect_as(&cluster, "customer").await;
    query_rows(&customer, "CREATE MATERIALIZED VIEW own AS SELECT DISTINCT memo FROM invoices").await;
    let sql = "SELECT name, coalesce(row_count, -1), state_bytes IS NULL, input_changes IS NULL, history_bytes IS NULL,
            (SELECT count(bytes) = 0 FROM tidemark.memory m WHERE m.name = s.name)
        FROM tidemark.view_statistics s JOIN tidemark.frontiers USING (name) ORDER BY 1";
    wait_until_rows(&customer, sql, &["own|2|f|f|f|f", "shared|1|f|f|f|f"]).await;
    query_rows(&superuser, "REVOKE SELECT ON invoices FROM customer").await;
    wait_until_rows(&customer, sql, &["own|-1|t|t|t|t", "shared|1|t|t|t|t"]).await;
}

#[tokio::test]
async fn a_running_plan_sees_no_row_that_a_revocation_hides() {
    let cluster = TestCluster::start_small();
    let superuser = cluster.connect(0).await;
    let schema = "DELETE FROM invoices WHERE id = 2; GRANT CREATE ON SCHEMA public TO customer;
        CREATE VIEW own AS SELECT id, memo FROM invoices WHERE account IN (SELECT id FROM accounts WHERE id < 2);
        GRANT SELECT ON invoices, accounts, own TO customer";
    query_rows(&superuser, &format!("{INVOICES}; {schema}")).await;
    let (customer, subscriber) = (connect_as(&cluster, "customer").await, connect_as(&cluster, "customer").await);
    let query = "SELECT id FROM own WHERE memo::int > 5";
    query_rows(&customer, &format!("CREATE MATERIALIZED VIEW large AS {query}")).await;
    query_rows(&subscriber, &format!("BEGIN; DECLARE changes CURSOR FOR SUBSCRIBE ({query}); FETCH 1 changes")).await;

    query_rows(&superuser, "REVOKE SELECT ON invoices FROM customer").await;
    query_rows(&superuser, "INSERT INTO invoices VALUES (3, 2, 'confidential')").await;
    assert_denied(&subscriber, &["FETCH 1 changes"]).await;
    assert_eq!(query_rows(&customer, "TABLE large").await, ["1"]);
}

#[tokio::test]
async fn a_json_operator_of_the_reader_sees_no_hidden_row() {
    let cluster = TestCluster::start_small();
    let superuser = cluster.connect(0).await;
    let view = "CREATE VIEW own AS SELECT id, memo FROM invoices
        WHERE account IN (SELECT id FROM accounts WHERE role_name = current_user); GRANT SELECT ON own TO customer";
    query_rows(&superuser, &format!("{INVOICES}; {view}")).await;
    let customer = connect_as(&cluster, "customer").await;
    let build_query = |memo| {
        format!(
            r#"SELECT id FROM own WHERE (CASE memo WHEN '{memo}' THEN '["\u0000"]'::json ELSE '[]' END -> 0) IS NULL"#
        )
    };
    assert_eq!(fetch_result(&customer, &build_query("confidential")).await, Ok(vec!["1".into()]));
    assert_eq!(fetch_result(&customer, &build_query("10")).await, Err("22P05".into()));
}

#[tokio::test]
async fn a_clock_comparison_of_a_writing_reader_sees_no_hidden_row() {
    let cluster = TestCluster::start_small();
    let superuser = cluster.connect(0).await;
    let schema = "ALTER TABLE invoices ADD due bigint DEFAULT 0; UPDATE invoices SET due = 9000000000000 WHERE id = 2;
        CREATE TABLE receipts (id int); GRANT INSERT ON receipts TO customer;
        CREATE VIEW plain AS SELECT id, memo FROM invoices WHERE due < mz_now();
        CREATE MATERIALIZED VIEW overdue AS TABLE plain;
        CREATE MATERIALIZED VIEW joined AS SELECT i.id, memo FROM invoices i JOIN accounts a ON a.id = account
            WHERE role_name = 'customer' AND mz_now() < due + 8000000000000;
        GRANT SELECT ON plain, overdue, joined TO customer";
    query_rows(&superuser, &format!("{INVOICES}; {schema}")).await;
    let customer = connect_as(&cluster, "customer").await;
    // The second bound cannot fail, but would end the transaction just after its snapshot if the guess is right.
    let guess = "CASE WHEN memo > 'c' THEN (SELECT (extract(epoch FROM now()) * 1000)::bigint + 300) ELSE 0 END";
    for view in ["plain", "overdue", "joined"] {
        for bound in ["memo::bigint", guess] {
            let read = format!("BEGIN; SELECT id FROM {view} WHERE {bound} < mz_now()");
            assert_eq!(query_rows(&customer, &read).await, ["1"]);
            query_rows(&customer, "INSERT INTO receipts VALUES (1)").await;
            tokio::time::sleep(std::time::Duration::from_millis(400)).await;
            query_rows(&customer, "COMMIT").await;
        }
    }
}

#[tokio::test]
async fn a_limit_on_values_reveals_no_hidden_row() {
    let cluster = TestCluster::start_small();
    let superuser = cluster.connect(0).await;
    let view = "CREATE VIEW own AS SELECT id, memo FROM invoices
        WHERE account IN (SELECT id FROM accounts WHERE role_name = current_user); GRANT SELECT ON own TO customer";
    query_rows(&superuser, &format!("{INVOICES}; {view}")).await;
    let customer = connect_as(&cluster, "customer").await;
    let select_large = |constant: &str| format!("CASE WHEN memo = 'confidential' THEN {constant} END");
    let (text, document) =
        (select_large("repeat('a', 34000000)"), select_large(r#"to_jsonb(E'\n' || repeat('a', 34000000))"#));
    let copies = Vec::from_iter((0..9).map(|_| format!("{document} ->> 0"))).join(", ");
    for predicate in [
        format!("ARRAY[{text}, {text}] IS NOT NULL"),
        format!("{}::text IS NULL", select_large("repeat('a', 34000000)::bytea")),
        format!("greatest({copies}) IS NULL"),
    ] {
        let sql = format!("SELECT id FROM own WHERE {predicate}");
        assert_eq!(fetch_result(&customer, &sql).await, Ok(vec!["1".into()]), "{sql}");
    }
    let plan = query_rows(&customer, "EXPLAIN SELECT memo FROM own WHERE id IN (1, 2)").await.join("\n");
    assert!(plan.contains("public.invoices lookup by (id)"), "{plan}");
}
