CREATE TABLE edges (source int, target int);
-- views: on
TABLE edges;
INSERT INTO edges VALUES (1, 2), (2, 3), (3, 4), (4, 5), (1, 3);
-- views: off
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL (WITH p AS (TABLE r) SELECT target FROM p JOIN edges ON source = n)) TABLE r;
WITH RECURSIVE r (n) AS (SELECT 1 UNION (WITH p AS (TABLE r), q AS (SELECT n * 2 m FROM p) SELECT m FROM q WHERE m < 9)) TABLE r;
WITH RECURSIVE r AS (TABLE edges UNION (WITH p AS (TABLE r) SELECT a.source, b.target FROM p a JOIN p b ON a.target = b.source)) TABLE r;
WITH RECURSIVE r (n) AS (VALUES (1), (2) UNION ALL (WITH p AS (TABLE r) SELECT sum(n)::int + 1 FROM p HAVING sum(n) < 6)) TABLE r;
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL (WITH p AS (TABLE r) SELECT target FROM edges WHERE source IN (TABLE p) AND EXISTS (TABLE p))) TABLE r;
WITH RECURSIVE r (n) AS (VALUES (1), (2) UNION (WITH p AS (TABLE r) SELECT (TABLE p))) TABLE r;
WITH RECURSIVE r (n) AS (SELECT 1 UNION (WITH p AS (TABLE r) SELECT target FROM edges LEFT JOIN p ON n = source WHERE n IS NULL EXCEPT TABLE p)) TABLE r;
SELECT source, (WITH RECURSIVE r (n) AS (SELECT o.source UNION ALL (WITH p AS (TABLE r) SELECT a.n + b.n FROM p a, p b WHERE a.n < 5)) SELECT sum(n) FROM r) FROM edges o;
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL (WITH p AS (TABLE r) SELECT n + 1 FROM p)) SELECT n FROM r LIMIT 4;
WITH RECURSIVE r (n) AS (SELECT 1 UNION (WITH p AS (TABLE r) SELECT p.n FROM p, r)) TABLE r;
