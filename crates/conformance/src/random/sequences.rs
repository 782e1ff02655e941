//! Random queries that depend on the order of their input.
//!
//! A sequence is a query with an integer `c0` and a text `c1` whose order PostgreSQL determines, whatever plan it
//! chooses. Each template has `#` for the sequence that it reads.

use super::Generator;
use super::expression::Scope;
use super::query::Query;
use super::schema::{Relation, Type};

const TYPES: [Type; 2] = [Type::Integer, Type::Text];

const CONSTANT_SEQUENCES: [&str; 4] = [
    "SELECT * FROM (VALUES ({i}, {t}), ({i}, {t}), ({i}, {t})) AS v (c0, c1)",
    "SELECT unnest(ARRAY[{i}, {i}, {i}]) AS c0, unnest(ARRAY[{t}, {t}]) AS c1",
    "SELECT c0, {t} AS c1 FROM generate_series(6, {c}, -1) AS c0",
    "SELECT {i} AS c0, {t} AS c1 UNION ALL SELECT {i}, {t} UNION ALL SELECT {i}, {t}",
];

const TRANSFORMATIONS: [&str; 15] = [
    "SELECT {i} AS c0, {t} AS c1 FROM (#) AS s",
    "SELECT * FROM (#) AS s WHERE {p}",
    "SELECT * FROM (#) AS s LIMIT 5",
    "SELECT * FROM (#) AS s OFFSET 2",
    "SELECT * FROM (WITH s AS (#) SELECT * FROM s WHERE {p}) AS s",
    "SELECT * FROM (WITH s AS MATERIALIZED (#) TABLE s UNION ALL SELECT {i}, c1 FROM s) AS s",
    "SELECT 9 AS c0, 'z' AS c1 UNION ALL (#)",
    "SELECT unnest(ARRAY[{i}, {i}]) AS c0, c1 FROM (#) AS s",
    "SELECT generate_series(c0 % 3, 0, -1) AS c0, unnest(ARRAY[{t}, c1]) AS c1 FROM (#) AS s",
    // `OFFSET` keeps PostgreSQL from inlining a constant `c0`, after which it may swap the loops.
    "SELECT e AS c0, c1 FROM (SELECT * FROM (#) AS s OFFSET 0) AS s, generate_series(c0 % 3, 0, -1) AS e",
    "SELECT e AS c0, c1 FROM (#) AS s LEFT JOIN LATERAL generate_series(c0 % 3, 1, -1) AS e ON true",
    "SELECT row_number() OVER () AS c0, lag(c1) OVER () AS c1 FROM (#) AS s",
    "SELECT max(c0) OVER w AS c0, string_agg(c1, '-') OVER w AS c1 FROM (#) AS s WINDOW w AS (ROWS 2 PRECEDING)",
    "SELECT (SELECT count(*) FROM loads WHERE a = c0) AS c0, c1 FROM (#) AS s",
    "SELECT DISTINCT ON (c0, c1) c0, c1 FROM (#) AS s",
];

const CONSUMERS: [&str; 7] = [
    "SELECT * FROM (#) AS s",
    "SELECT * FROM (#) AS s",
    "SELECT count(*) AS c0, string_agg(c1, c0::text) || array_agg({i})::text AS c1 FROM (#) AS s",
    "SELECT 1 AS c0, (jsonb_agg(s) FILTER (WHERE {p}))::text AS c1 FROM (#) AS s",
    "SELECT 1 AS c0, jsonb_object_agg(coalesce(c1, ''), c0)::text AS c1 FROM (#) AS s",
    "SELECT o.id AS c0, ARRAY(SELECT c1 FROM (#) AS s WHERE c0 <= o.a)::text AS c1 FROM loads AS o ORDER BY 1",
    "SELECT o.id AS c0, (SELECT c1 FROM (#) AS s WHERE c0 >= o.a LIMIT 1) AS c1 FROM loads AS o ORDER BY 1",
];

impl Generator {
    pub(super) fn generate_sequence_query(&mut self) -> Query {
        let mut sql = self.generate_sequence();
        for _ in 0..self.draw_below(4) {
            sql = self.wrap_sequence(&TRANSFORMATIONS, &sql);
        }
        Query { sql: self.wrap_sequence(&CONSUMERS, &sql), types: TYPES.to_vec(), row_count: 100, is_ordered: true }
    }

    fn generate_sequence(&mut self) -> String {
        let scope = Scope { columns: &[], query_depth: 0 };
        if self.draw_chance(30) {
            let template = self.choose_item(&CONSTANT_SEQUENCES);
            return self.fill_template(template, scope, Type::Integer, 0);
        }
        // The first sort column is not selected, so the order differs from that of the values.
        let types = vec![Type::Integer, Type::Text, self.choose_type()];
        let input = self.generate_query(scope, types).sql;
        let order = self.generate_order(["c2", "c1", "c0"].into_iter().map(str::to_owned));
        format!("SELECT c0, c1 FROM ({input}) AS s ORDER BY {order}")
    }

    fn wrap_sequence(&mut self, templates: &[&str], sequence: &str) -> String {
        let columns = Relation::new_derived(String::new(), &TYPES, 0).columns;
        let template = self.choose_item(templates);
        self.fill_template(template, Scope { columns: &columns, query_depth: 0 }, Type::Integer, 1)
            .replace('#', sequence)
    }
}
