//! Random queries that would divide by zero but for a guard that PostgreSQL respects in every plan, and aggregates
//! that belong to an outer query.

use super::Generator;
use super::expression::Scope;
use super::query::Query;
use super::schema::{Relation, Type};

/// Each fails if `o.c0` is zero.
const SUBQUERIES: [&str; 9] = [
    "(SELECT 10 / o.c0)",
    "(SELECT count(*) / o.c0 FROM stops)",
    "(SELECT max(a / o.c0) FROM stops WHERE id = o.c1)",
    "(SELECT min(9 / a) FROM stops WHERE a = o.c0)",
    "(SELECT count(*) FROM stops WHERE a = o.c0 AND 9 / a > 1)",
    "(SELECT id FROM loads ORDER BY a % o.c0, id LIMIT 1)",
    "(SELECT count(*) FROM generate_series(1, 5, o.c0))",
    "(EXISTS (SELECT FROM loads WHERE id = 12 / o.c0))::int",
    "(o.c1 IN (SELECT a / o.c0 FROM events))::int",
];

/// `?` stands for one of [`SUBQUERIES`], and `#` for a query of two integers.
const QUERIES: [&str; 14] = [
    "SELECT c0, CASE WHEN c0 = 0 THEN {i} ELSE ? END AS c1 FROM (#) AS o",
    "SELECT c0, CASE WHEN {p} THEN 1 WHEN c0 <> 0 THEN CASE WHEN ? > 1 THEN ? END END AS c1 FROM (#) AS o",
    "SELECT c0, coalesce(CASE c0 WHEN 0 THEN 7 END, ?, ?) AS c1 FROM (#) AS o",
    "SELECT c0, (c0 IS DISTINCT FROM 0 AND ? > 1)::int AS c1 FROM (#) AS o",
    "SELECT * FROM (#) AS o WHERE c0 = 0 OR ? > 1",
    "SELECT c0, max(CASE WHEN c0 <> 0 THEN ? END) AS c1 FROM (#) AS o GROUP BY c0",
    "SELECT c0, CASE WHEN min(c0) <> 0 THEN ? END AS c1 FROM (#) AS o GROUP BY c0, o.c1",
    "SELECT * FROM (WITH s AS (#) TABLE s EXCEPT SELECT 0, c1 FROM s) AS o WHERE 10 / c0 > 1 AND {p}",
    "WITH o AS MATERIALIZED (SELECT c0, c1 FROM (#) AS s, loads WHERE id = c0 AND id + 0 > 0) \
     SELECT c0, ? AS c1 FROM o WHERE 10 / c0 > 1 AND {p}",
    "SELECT id AS c0, c1 FROM loads LEFT JOIN (SELECT c0, c1 / c0 AS c1 FROM (#) AS o) AS s ON c0 = id + 1",
    "SELECT c0, (SELECT count(*) FROM stops WHERE a < max(o.c1)) AS c1 FROM (#) AS o GROUP BY c0",
    "SELECT (SELECT min((SELECT o.c0))) AS c0, (SELECT max(a + count(o.c1)) FROM stops) AS c1 FROM (#) AS o",
    "SELECT c0, 1 AS c1 FROM (#) AS o GROUP BY c0 HAVING EXISTS (SELECT FROM loads WHERE id = sum(o.c1))",
    // Without `OFFSET`, PostgreSQL 15 takes `c0` for a unique key, and loses rows in a join with this query.
    "SELECT * FROM (SELECT DISTINCT ON (c0) c0, generate_series(0, o.c1 % 3) AS c1 FROM (#) AS o \
     ORDER BY c0, o.c1 DESC) AS s OFFSET 0",
];

impl Generator {
    pub(super) fn generate_guarded_query(&mut self) -> Query {
        let types = vec![Type::Integer; 2];
        let input = self.generate_query(Scope { columns: &[], query_depth: 0 }, types.clone());
        let columns = Relation::new_derived(String::new(), &types, 0).qualify_columns("o");
        let template = self.choose_item(&QUERIES);
        let mut sql = self.fill_template(template, Scope { columns: &columns, query_depth: 0 }, Type::Integer, 1);
        while sql.contains('?') {
            sql = sql.replacen('?', self.choose_item(&SUBQUERIES), 1);
        }
        Query { sql: sql.replace('#', &input.sql), is_ordered: false, ..input }
    }
}
