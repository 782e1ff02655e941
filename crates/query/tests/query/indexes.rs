//! Indexes are used, and change no result.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tidemark_query::Transaction;
use tidemark_repr::{Datum, SqlState};

use crate::database::Database;

const SCHEMA: &str = "
    CREATE TABLE t (id int PRIMARY KEY, a int, b int, c int, code text) PARTITION BY HASH (id) PARTITIONS 2;
    CREATE TABLE u (id int PRIMARY KEY, x int, y int);
    CREATE INDEX ON t (a, b); CREATE INDEX ON t (c); CREATE INDEX ON t (code); CREATE INDEX ON u (x);
    INSERT INTO t SELECT n, nullif(n % 7, 6), nullif(n % 11, 9), nullif(n % 13, 4),
        (ARRAY['a', 'ab', 'a%', 'b', 'é', chr(55295), chr(1114111), '', NULL])[n % 9 + 1] || n % 4 FROM generate_series(1, 400) n;
    INSERT INTO u SELECT n * 2, nullif(n % 5, 3), n % 9 FROM generate_series(1, 30) n";

#[tokio::test]
async fn common_conditions_and_orders_need_no_scan() {
    let database = Database::new(SCHEMA).await;
    let long_list = Vec::from_iter((0..100).map(|value| format!("({value}, {})", value + 1))).join(", ");
    for sql in [
        "SELECT max(id), min(c) FROM t",
        "SELECT * FROM t ORDER BY c DESC, id DESC LIMIT 100",
        "SELECT * FROM u JOIN t ON u.id = t.a ORDER BY c DESC LIMIT 20",
        "SELECT * FROM u v, u, t WHERE v.id = u.y AND u.id = t.a ORDER BY c LIMIT $1",
        "SELECT * FROM t WHERE (a, b) > (1, 2)",
        &format!("SELECT * FROM t WHERE (a, b) IN ({long_list})"),
        "SELECT count(*) FROM t WHERE a = 1 OR c = 2",
        "SELECT * FROM t WHERE code LIKE 'ab%'",
        "SELECT * FROM t WHERE code LIKE $1",
        "SELECT * FROM t WHERE id < 5 OR id BETWEEN 20 AND 30",
        "SELECT * FROM t, u, LATERAL (VALUES (t.a)) s (x) WHERE u.id = s.x AND t.id = 2",
    ] {
        let plan = database.explain_query(sql).join("\n");
        assert!(!plan.contains(" scan"), "{sql}\n{plan}");
    }
}

const PATTERNS: [&str; 10] = ["a%", "ab_", "a\\%%", "%1", "é%", "\u{d7ff}%", "\u{10ffff}%", "", "b2", "_b%"];

fn generate_condition(random: &mut StdRng, depth: u32) -> String {
    let column = *["t.id", "a", "b", "c"].choose(random).unwrap();
    let operator = *["=", "=", "<", "<=", ">", ">=", "<>"].choose(random).unwrap();
    let pattern = *PATTERNS.choose(random).unwrap();
    let [first, second, third] = [(); 3].map(|()| format!("nullif({}, 8)", random.random_range(0..12)));
    let combine = |random: &mut StdRng, keyword| {
        format!("({} {keyword} {})", generate_condition(random, depth - 1), generate_condition(random, depth - 1))
    };
    match random.random_range(0..if depth == 0 { 9 } else { 18 }) {
        0 | 1 => format!("{column} {operator} {first}"),
        2 => format!("{column} IN ({first}, {second})"),
        3 => format!("(a, b) {operator} ({first}, {second})"),
        4 => format!("(a, {column}) IN (({first}, {second}), ({second}, {third}), ({first}, {second}))"),
        5 => format!("code LIKE '{pattern}'"),
        6 => "code LIKE $1".to_owned(),
        7 => format!("starts_with(code, '{}')", pattern.trim_end_matches(['%', '_'])),
        8 => format!("{column} IS NOT NULL"),
        9..=11 => combine(random, "AND"),
        _ => combine(random, "OR"),
    }
}

/// Returns a query whose result has only one correct order.
fn generate_query(random: &mut StdRng) -> String {
    let condition = generate_condition(random, 2);
    let column = *["t.id", "a", "b", "c", "code"].choose(random).unwrap();
    let direction = *["", "DESC", "NULLS FIRST", "DESC NULLS LAST"].choose(random).unwrap();
    let limit = *["0", "1", "2", "3 OFFSET 2", "30", "NULL OFFSET 1", "9223372036854775807"].choose(random).unwrap();
    let tables = [
        "t",
        "t",
        "u JOIN t ON u.id = t.id",
        "u JOIN t ON x = a AND y > b",
        "u v JOIN u ON v.id = u.y JOIN t ON u.id = c",
        "(SELECT * FROM t WHERE NOT EXISTS (SELECT FROM u WHERE x = a)) t",
    ];
    let from = format!("FROM {} WHERE {condition}", tables.choose(random).unwrap());
    match random.random_range(0..5) {
        0 => format!("SELECT min({column}), max({column}) {from}"),
        1 => format!("SELECT a, count(*), sum(b) {from} GROUP BY a ORDER BY a"),
        2 => format!("SELECT {column} {from} ORDER BY 1 {direction} LIMIT {limit}"),
        _ => format!("SELECT {column}, b, t.id {from} ORDER BY 1 {direction}, 2, 3 LIMIT {limit}"),
    }
}

#[tokio::test]
async fn random_queries_have_the_rows_of_a_plan_without_indexes() {
    let database = Database::new(SCHEMA).await;
    let mut random = StdRng::seed_from_u64(0);
    let mut nonempty_count = 0;
    for _ in 0..2000 {
        let (sql, parameters) = (generate_query(&mut random), [Datum::Text(PATTERNS.choose(&mut random).unwrap())]);
        let run_query =
            async |sql: &str| database.execute_statement(&mut Transaction::new(true), sql, &parameters).await.unwrap();
        // No condition or order passes a limit.
        let expected = run_query(&format!("WITH t AS (TABLE t LIMIT 999), u AS (TABLE u LIMIT 999) {sql}")).await;
        assert_eq!(
            run_query(&sql).await,
            expected,
            "{sql} with {parameters:?}\n{}",
            database.explain_query(&sql).join("\n")
        );
        nonempty_count += usize::from(!expected.is_empty());
    }
    assert!(nonempty_count > 1000, "{nonempty_count}");
}

/// Returns the rows or the SQLSTATE of `sql`, after asserting that a plan without indexes has the same.
async fn compare_without_indexes(database: &Database, sql: &str) -> Result<Vec<String>, SqlState> {
    let run_query = async |sql: &str| {
        database.execute_statement(&mut Transaction::new(true), sql, &[]).await.map_err(|error| error.state)
    };
    let expected = run_query(&format!("WITH t AS (TABLE t LIMIT 999) {sql}")).await;
    assert_eq!(run_query(sql).await, expected, "{sql}\n{}", database.explain_query(sql).join("\n"));
    expected
}

#[tokio::test]
async fn a_sort_column_that_an_equality_fixes_changes_no_result() {
    let database = Database::new(SCHEMA).await;
    for (fixed, indexed) in [("b", "c"), ("b", "a"), ("a", "c"), ("a", "b"), ("b", "code")] {
        for (first, second) in [("", ""), ("DESC", ""), ("", "DESC"), ("NULLS FIRST", "DESC")] {
            for limit in [1, 2, 7] {
                let order = format!("{fixed} {first}, {indexed} {second}, id DESC");
                let sql = format!("SELECT id FROM t WHERE {fixed} = 3 ORDER BY {order} LIMIT {limit}");
                assert_eq!(compare_without_indexes(&database, &sql).await.unwrap().len(), limit);
            }
        }
    }
}

#[tokio::test]
async fn a_true_operand_of_or_suppresses_the_error_of_an_indexed_one() {
    let database = Database::new(SCHEMA).await;
    let sql = "SELECT count(*) FROM t WHERE (a = 2 AND 100 / c > 20) OR c = 0";
    assert!(compare_without_indexes(&database, sql).await.is_ok());
    let sql = "SELECT id FROM t WHERE (a = 2 AND 100 / c > 20) OR c = 1 ORDER BY id";
    assert_eq!(compare_without_indexes(&database, sql).await, Err(SqlState::DIVISION_BY_ZERO));
}

#[tokio::test]
async fn own_writes_are_found_by_every_index() {
    let mut database = Database::new(SCHEMA).await;
    let mut random = StdRng::seed_from_u64(1);
    for _ in 0..20 {
        let queries = Vec::from_iter((0..10).map(|_| generate_query(&mut random).replace("$1", "'b%'")));
        let mut transaction = Transaction::new(false);
        let mut own_results = Vec::new();
        // The first round builds the indexes, and the second changes them.
        for _ in 0..2 {
            let condition = generate_condition(&mut random, 1).replace("$1", "'a%'");
            let update = format!("UPDATE t SET a = b, b = c, c = a, code = reverse(code) WHERE {condition}");
            database.execute_statement(&mut transaction, &update, &[]).await.unwrap();
            own_results.clear();
            for sql in &queries {
                own_results.push(database.execute_statement(&mut transaction, sql, &[]).await.unwrap());
            }
        }
        if let Some(request) = transaction.into_commit_request(&database.catalog, &database.catalog) {
            database.apply_commit(request);
        }
        for (sql, own_rows) in queries.iter().zip(own_results) {
            assert_eq!(own_rows, database.run_statement(sql).await, "{sql}");
        }
    }
}
