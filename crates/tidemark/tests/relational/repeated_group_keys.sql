CREATE TABLE t (n int);
INSERT INTO t VALUES (1);
-- views: on
SELECT n a, n b FROM t GROUP BY a, ROLLUP (b);
SELECT n a, n b, n c, n + 0, grouping(n) FROM t GROUP BY b, ROLLUP (a);
SELECT n + 1 a, n + 1 b, count(*) FROM t GROUP BY CUBE (1, 2);
SELECT n a, n b FROM t GROUP BY n, ROLLUP (b);
SELECT n a, n b FROM t GROUP BY ROLLUP (b);
SELECT a, b FROM (SELECT n a, n b FROM t) s GROUP BY a, ROLLUP (b);
SELECT 1 x, 1 y, 1 + count(*), (SELECT 1) FROM t GROUP BY ROLLUP (x);
SELECT 'a'::text, count(*) FROM t GROUP BY ROLLUP ('a'::text);
SELECT (SELECT t.n + 1) FROM t GROUP BY ROLLUP (n + 1, n);
SELECT 'a' x, count(*) FROM t GROUP BY ROLLUP (x);
INSERT INTO t VALUES (2);
