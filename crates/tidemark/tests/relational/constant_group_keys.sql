CREATE TABLE t (n int, x text);
INSERT INTO t VALUES (1, 'q');
-- views: on
SELECT upper('a') IS NULL, GROUPING(upper('a')) FROM t GROUP BY ROLLUP (upper('a'));
SELECT upper('a')::varchar a, upper('a') b, upper('a') c, coalesce(upper('a'), 'total') d FROM t GROUP BY ROLLUP (upper('a'));
SELECT coalesce('', x) a, coalesce('', x) IS NULL b FROM t GROUP BY ROLLUP (1);
SELECT 1 + 1 a, 1 + 1 b, (1 + 1) * 2 c FROM t GROUP BY ROLLUP (b);
SELECT 1 + 1 a, 1 + 1 b, (1 + 1) * 2 c FROM t GROUP BY CUBE (a, b);
SELECT n, count(*) FROM t GROUP BY n, ROLLUP (1 + 1) HAVING 1 + 1 IS NOT NULL;
SELECT CASE WHEN true THEN 'a' ELSE x END || x FROM t GROUP BY x, ROLLUP (CASE WHEN true THEN 'a' ELSE x END);
SELECT upper('a') || x a, upper('a') b FROM t GROUP BY ROLLUP (upper('a'), upper('a') || x);
SELECT count(*) OVER (PARTITION BY 1 + 1) a, count(1 + 1) OVER () b FROM t GROUP BY ROLLUP (1 + 1);
SELECT count(*) OVER (PARTITION BY 'a'::text) FROM t GROUP BY ROLLUP ('a'::text);
SELECT 1 a, 1 b, count(*) OVER (PARTITION BY 1) c FROM t GROUP BY ROLLUP (b);
SELECT ('a' || 1) IS NULL FROM t GROUP BY ROLLUP ('a' || 1);
SELECT CASE WHEN 'a' = 'b' THEN upper(t.x) ELSE 'all' END, count(*) FROM t GROUP BY ROLLUP (CASE WHEN 'a' = 'b' THEN upper(x) ELSE 'all' END);
SELECT coalesce('a', to_char(n, '9')) IS NULL FROM t GROUP BY ROLLUP (coalesce('a', to_char(n, '9')));
SELECT count(*), sum(count(*)) OVER (PARTITION BY (SELECT min(x) FROM t)) FROM t GROUP BY ROLLUP ((SELECT min(x) FROM t));
SELECT count(*), rank() OVER (ORDER BY (SELECT x FROM t WHERE n = o.n)) FROM t o GROUP BY ROLLUP ((SELECT x FROM t WHERE n = o.n));
SELECT (SELECT x FROM t WHERE n = o.n) IS NULL, x FROM t o GROUP BY (SELECT x FROM t WHERE n = o.n), ROLLUP (x);
SELECT x, count((SELECT x FROM t WHERE n = o.n)) OVER () FROM t o GROUP BY (SELECT x FROM t WHERE n = o.n), ROLLUP (x);
SELECT (SELECT x FROM t WHERE n = o.n) IS NULL, n FROM t o GROUP BY (SELECT x FROM t WHERE n = o.n), ROLLUP (n);
-- PostgreSQL does not fold these keys.
SELECT concat('a') IS NULL FROM t GROUP BY ROLLUP (concat('a'));
SELECT convert_to('a', 'UTF8') IS NULL FROM t GROUP BY ROLLUP (convert_to('a', 'UTF8'));
SELECT ('a' || date '2020-01-01') IS NULL FROM t GROUP BY ROLLUP ('a' || date '2020-01-01');
SELECT coalesce(date '2020-01-01'::text, 'total') FROM t GROUP BY ROLLUP (date '2020-01-01'::text);
INSERT INTO t VALUES (2, 'r');
-- views: off
SELECT current_database() IS NULL FROM t GROUP BY ROLLUP (current_database());
SELECT coalesce('t'::regclass::text, 'total') FROM t GROUP BY ROLLUP ('t'::regclass::text);
