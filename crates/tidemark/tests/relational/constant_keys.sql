CREATE TABLE t (a int, b text);
INSERT INTO t VALUES (1, 'x'), (2, NULL);
-- views: on
SELECT coalesce(5, a) IS NULL AS x, count(*) FROM t GROUP BY ROLLUP (coalesce(5, a));
SELECT 2 * 3 AS x, 2 * 3 + 1 AS y, GROUPING(2 * 3), a FROM t GROUP BY CUBE (2 * 3, a);
SELECT lower('Q') AS x, lower('Q') AS y FROM t GROUP BY ROLLUP (lower('Q'));
SELECT lower('Q') AS x, lower('Q') AS y FROM t GROUP BY ROLLUP (2);
SELECT coalesce(5, t.a) AS x FROM t GROUP BY ROLLUP (coalesce(5, a)) HAVING coalesce(5, a) = 5;
SELECT coalesce(CASE WHEN 1 = 1 THEN 'all' ELSE b END, 'total') FROM t GROUP BY ROLLUP (CASE WHEN 1 = 1 THEN 'all' ELSE b END);
SELECT coalesce(CASE WHEN 1 = 2 THEN 'all' ELSE b END, 'total') FROM t GROUP BY ROLLUP (CASE WHEN 1 = 2 THEN 'all' ELSE b END);
SELECT (false AND a > 1) IS NULL AS x FROM t GROUP BY ROLLUP (false AND a > 1);
SELECT coalesce(5, a) AS x, coalesce(5, -a) AS y, GROUPING(coalesce(5, a), coalesce(5, -a)) FROM t GROUP BY CUBE (1, 2);
SELECT count(*) OVER (PARTITION BY 2 * 3) AS x, count(2 * 3) OVER () AS y, count(*) OVER (PARTITION BY 2 * 3 + 1) AS z FROM t GROUP BY ROLLUP (2 * 3);
SELECT 3 - 1 IN (SELECT a FROM t) AS x, generate_series(1, 3 - 1) FROM t GROUP BY ROLLUP (3 - 1);
SELECT concat('q') IS NULL AS x FROM t GROUP BY ROLLUP (concat('q'));
INSERT INTO t VALUES (3, 'y');
-- views: off
SELECT coalesce(current_user, b) IS NULL FROM t GROUP BY ROLLUP (coalesce(current_user, b));
