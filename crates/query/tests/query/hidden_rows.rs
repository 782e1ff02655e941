//! The memory limit of a query that fetches hidden rows.

use tidemark_query::Transaction;

use crate::database::Database;

#[tokio::test]
async fn one_hidden_row_does_not_decide_whether_the_memory_limit_is_exceeded() {
    let schema = "CREATE TABLE invoices (id int PRIMARY KEY, account int, amount int);
        CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO invoices VALUES (1, 2, 700);
        CREATE VIEW own WITH (security_barrier) AS SELECT amount FROM invoices WHERE account IN (TABLE accounts)";
    let mut database = Database::new(schema).await;
    database.user = "customer";
    let mut is_within_limit = async |amount, limit_bytes| {
        database.memory_limit_bytes = limit_bytes;
        let sql = format!("SELECT amount FROM own WHERE amount = {amount} UNION ALL SELECT generate_series(1, 1000)");
        database.execute_statement(&mut Transaction::new(true), &sql, &[]).await.is_ok()
    };
    let (mut too_small, mut sufficient) = (0, 1 << 20);
    assert!(!is_within_limit(701, too_small).await && is_within_limit(701, sufficient).await);
    while sufficient - too_small > 1 {
        let middle = usize::midpoint(too_small, sufficient);
        if is_within_limit(701, middle).await { sufficient = middle } else { too_small = middle }
    }
    let mut equal_count = 0;
    for _ in 0..20 {
        equal_count += usize::from(is_within_limit(700, sufficient).await == is_within_limit(701, sufficient).await);
    }
    assert!(equal_count > 0);
}
