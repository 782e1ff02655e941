CREATE TABLE s (k int, w int);
INSERT INTO s VALUES (1, 10), (1, 20), (2, 5);
-- views: on
SELECT (SELECT sum((SELECT s.w))) FROM (VALUES (10), (20)) s(w);
SELECT k, (SELECT sum(s.w)), (SELECT (SELECT max(s.w) + count(*)) FROM s t WHERE t.k = 2) FROM s GROUP BY k;
SELECT k FROM s GROUP BY k HAVING EXISTS (SELECT FROM s t WHERE t.w > sum(s.w));
SELECT (SELECT sum(t.w + max(s.w)) FROM s t) FROM s;
SELECT (SELECT count(*) FILTER (WHERE s.w > 5)) FROM s;
SELECT (SELECT sum((SELECT s.w + t.w)) FROM s t) FROM s;
SELECT (SELECT array_agg(v.x)) FROM (VALUES (2), (1)) v(x);
SELECT (SELECT sum(1 ORDER BY s.w)), (SELECT max((SELECT 1 WHERE EXISTS (SELECT s.w)))) FROM s;
SELECT k, (SELECT grouping(s.k)), (SELECT grouping(s.k) FROM s t GROUP BY s.k) FROM s GROUP BY ROLLUP (k);
INSERT INTO s VALUES (3, 1);
-- views: off
SELECT w, (SELECT sum(s.w)) FROM s;
SELECT * FROM s WHERE (SELECT sum((SELECT s.w))) > 1;
SELECT sum((SELECT sum(s.w))) FROM s;
SELECT (SELECT sum(sum(s.w))) FROM s;
SELECT * FROM s, LATERAL (SELECT sum(s.w)) t;
