CREATE TABLE t (a int, b int);
INSERT INTO t VALUES (1, 5), (2, 5), (3, NULL);
-- views: on
SELECT count(*) FROM t o GROUP BY (SELECT min(a) FROM t WHERE b = o.b) HAVING (SELECT min(a) FROM t WHERE b = o.b) < 3;
SELECT 1 + (SELECT min(a) FROM t WHERE b = o.b) x, sum((SELECT min(a) FROM t WHERE b = o.b)) FROM t o GROUP BY (SELECT min(a) FROM t WHERE b = o.b);
SELECT 1 + (SELECT o.a) x, GROUPING((SELECT o.a)), rank() OVER (ORDER BY (SELECT o.a)) FROM t o GROUP BY (SELECT o.a);
SELECT 1 + (SELECT o.a) x FROM t o GROUP BY a, ROLLUP ((SELECT o.a));
SELECT (SELECT o.b) x, GROUPING((SELECT o.b), a), count(*) FROM t o GROUP BY CUBE ((SELECT o.b), a);
SELECT EXISTS (SELECT FROM t WHERE a > o.a), count(*) FROM t o GROUP BY 1 HAVING NOT EXISTS (SELECT FROM t WHERE a > o.a);
SELECT ROW(a, b)::text, count(*) FROM t GROUP BY CUBE (ROW(a, b));
SELECT ROW(a, b)::text, count(*) FROM t GROUP BY GROUPING SETS ((ROW(a, b)), (ROW(a, b), a), ());
SELECT ROW(a, b)::text, count(*) FROM t GROUP BY ROLLUP ((a, b));
SELECT ROW(1, b)::text, count(*) FROM t GROUP BY ROW(1, b);
INSERT INTO t VALUES (4, 6);
-- views: off
PREPARE frames (int8) AS SELECT $1 + 1, a, count(*) OVER (ORDER BY a ROWS BETWEEN CURRENT ROW AND $1 + 1 FOLLOWING) FROM t GROUP BY 1, 2;
EXECUTE frames (1);
