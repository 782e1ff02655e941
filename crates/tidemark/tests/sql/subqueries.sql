CREATE TABLE a (id int PRIMARY KEY, x int, y int NOT NULL);
CREATE TABLE b (id int PRIMARY KEY, x int, y int NOT NULL, t text);
CREATE TABLE c (x int, n numeric);
INSERT INTO a VALUES (1, 1, 10), (2, 2, 20), (3, NULL, 30), (4, 2, 40), (5, 9, 0);
INSERT INTO b VALUES (1, 1, 10, 'p'), (2, 2, 25, 'q'), (3, 2, 20, NULL), (4, NULL, 5, 'r'), (6, 7, 0, 's');
INSERT INTO c VALUES (1, 1.5), (1, 1.5), (2, NULL), (NULL, 3);
-- Errors and evaluation order.
SELECT (SELECT x FROM b);
SELECT (SELECT x, y FROM b);
SELECT id, (SELECT y FROM b WHERE b.x = a.x) FROM a;
SELECT id, CASE WHEN x <> 2 THEN (SELECT y FROM b WHERE b.x = a.x) END FROM a;
SELECT id, (SELECT 100 / b.y FROM b WHERE b.id = a.id) FROM a;
SELECT id FROM a WHERE EXISTS (SELECT 1 / b.y FROM b WHERE b.x = 7);
SELECT id FROM a WHERE x IN (SELECT x, y FROM b);
SELECT id FROM a WHERE (x, y) IN (SELECT x FROM b);
SELECT id FROM a WHERE x IN (SELECT t FROM b);
SELECT x, (SELECT a.y) FROM a GROUP BY x;
SELECT * FROM a, (SELECT a.x) s;
SELECT * FROM a RIGHT JOIN LATERAL (SELECT a.x) s ON true;
-- views: on
SELECT id FROM a WHERE EXISTS (SELECT 1 FROM b WHERE b.x = a.x);
SELECT id FROM a WHERE NOT EXISTS (SELECT 1 FROM b WHERE b.x = a.x AND b.y > a.y);
SELECT id FROM a WHERE NOT NOT EXISTS (SELECT FROM b WHERE y > 20);
SELECT id FROM a WHERE x IN (SELECT x FROM b);
SELECT id FROM a WHERE x NOT IN (SELECT x FROM b);
SELECT id FROM a WHERE x NOT IN (SELECT x FROM b WHERE x IS NOT NULL);
SELECT id FROM a WHERE x NOT IN (SELECT x FROM b WHERE false);
SELECT id FROM a WHERE y NOT IN (SELECT y FROM b);
SELECT id FROM a WHERE x NOT IN (SELECT x FROM b WHERE b.y >= a.y);
SELECT a.id FROM a LEFT JOIN b USING (id) WHERE b.y NOT IN (SELECT id FROM a);
SELECT id FROM a WHERE y NOT IN (SELECT b.y FROM a LEFT JOIN b USING (id));
SELECT id FROM a WHERE (x, y) NOT IN (SELECT x, y FROM b);
SELECT id, (x, y) IN (SELECT x, y FROM b), x IN (SELECT x FROM b), x NOT IN (SELECT x FROM b WHERE b.id < a.id) FROM a;
SELECT id, x > ALL (SELECT x FROM b WHERE b.id < a.id), y <= ANY (SELECT n * 10 FROM c), x <> ALL (SELECT y FROM b) FROM a;
SELECT id FROM a WHERE y > ALL (SELECT y FROM b) OR x = ANY (SELECT x FROM c);
SELECT id FROM a WHERE NOT (y >= ALL (SELECT y FROM b));
SELECT id, 'p' LIKE ALL (SELECT t FROM b WHERE b.id <= a.id) FROM a;
SELECT id, EXISTS (SELECT 1 FROM b WHERE b.x IS NOT DISTINCT FROM a.x) FROM a;
SELECT id, (SELECT count(*) FROM b WHERE b.x = a.x), (SELECT count(t) + 1 FROM b WHERE b.y < a.y) FROM a;
SELECT x, (SELECT coalesce(max(y), a.x) + count(*) FROM b WHERE b.x = a.x), (SELECT 'k' FROM b WHERE b.x = a.x GROUP BY ()) FROM a GROUP BY x;
SELECT id, (SELECT count(*) FROM b WHERE b.x = a.x GROUP BY true::bool), 0 NOT IN (SELECT (SELECT min(y) FROM b WHERE b.x = a.x)) FROM a;
SELECT id, (SELECT sum(y) FROM b WHERE b.x = a.x HAVING count(*) < 2) FROM a;
SELECT id, (SELECT count(*) FROM b WHERE b.x = a.x GROUP BY b.x) FROM a;
SELECT id, (SELECT coalesce(t, 'none') FROM b WHERE b.id = a.id), (SELECT 1 FROM b WHERE b.id = a.x) FROM a;
SELECT id, (SELECT y FROM b WHERE b.x = a.x ORDER BY y DESC LIMIT 1), (SELECT a.x + 1) FROM a;
SELECT id, (SELECT sum(b.y + a.y) FROM b), ARRAY(SELECT y FROM b WHERE b.x = a.x ORDER BY id DESC) FROM a;
SELECT id FROM a WHERE y > (SELECT avg(y) FROM b) AND (x, y) <> (SELECT x, y FROM b WHERE id = 2);
SELECT id FROM a WHERE EXISTS (SELECT 1 FROM b WHERE b.x = a.x AND EXISTS (SELECT 1 FROM c WHERE c.x = a.id));
SELECT id FROM a WHERE EXISTS (SELECT 1 FROM b JOIN c ON c.x = b.x AND c.x = a.x LEFT JOIN a z ON z.id = b.y);
SELECT id FROM a WHERE EXISTS (SELECT 1 FROM b LEFT JOIN c ON c.x = a.x WHERE c.n IS NULL AND b.id = a.id);
SELECT id FROM a WHERE EXISTS (SELECT x FROM b WHERE b.id = a.id INTERSECT SELECT x FROM c);
SELECT id FROM a WHERE EXISTS (SELECT count(*) FROM b WHERE b.x = a.x);
SELECT id, (SELECT count(*) FROM (SELECT x FROM b WHERE y <= a.y) l FULL JOIN (SELECT x FROM c WHERE x <> a.x) r USING (x)) FROM a;
SELECT id, (SELECT count(*) FROM (SELECT a.x UNION SELECT x FROM b EXCEPT ALL SELECT a.id) u) FROM a;
SELECT id, (WITH w AS (SELECT y FROM b WHERE b.x = a.x) SELECT sum(p.y * q.y) FROM w p, w q) FROM a;
SELECT x, sum(y), (SELECT count(*) FROM b WHERE b.x = a.x) FROM a GROUP BY x HAVING sum(y) > (SELECT min(y) FROM b WHERE b.x <= a.x);
SELECT x, sum((SELECT max(y) FROM b WHERE b.id <= a.id)), sum(y) IN (SELECT y FROM b) FROM a GROUP BY x;
SELECT (SELECT count(*) FROM b WHERE b.x = a.x) AS k, count(*) FROM a GROUP BY 1;
SELECT a.id, l.y FROM a, LATERAL (SELECT y FROM b WHERE b.y <= a.y ORDER BY y DESC, id LIMIT 2 OFFSET 1) l;
SELECT a.id, l.* FROM a LEFT JOIN LATERAL (SELECT b.id AS b_id, 1 AS one FROM b WHERE b.x = a.x) l ON l.b_id > 1;
SELECT a.id, l.* FROM a LEFT JOIN LATERAL (SELECT a.x + 1 AS z WHERE a.y > 10) l ON true;
SELECT a.id, l.* FROM a CROSS JOIN LATERAL (SELECT DISTINCT x, rank() OVER (ORDER BY x) FROM b WHERE b.y < a.y) l;
SELECT a.id, l.* FROM a, LATERAL (VALUES (a.x), (a.y), ((SELECT max(x) FROM c))) l(v);
SELECT a.id, g, n FROM a, generate_series(1, a.x) WITH ORDINALITY s(g, n);
SELECT a.id, g FROM a LEFT JOIN generate_series(2, a.x) g ON g < 4;
SELECT a.id, b.id FROM a LEFT JOIN b ON b.y = (SELECT max(y) FROM b z WHERE z.x = a.x);
SELECT a.id, b.id FROM a LEFT JOIN b ON EXISTS (SELECT 1 FROM c WHERE c.x = a.x AND c.x = b.x);
SELECT a.id, b.id FROM a FULL JOIN b ON a.id = b.id AND b.x IN (SELECT x FROM c);
SELECT a.id, b.id FROM a JOIN b ON a.id = b.id AND a.x + b.x IN (SELECT x FROM c);
SELECT n, (SELECT c.n + count(*) FROM b), (SELECT (SELECT c.n::text FROM b LIMIT 1) FROM a LIMIT 1) FROM c;
WITH w0 AS (SELECT id, y FROM a), w1 AS (SELECT p.id, q.y FROM w0 p LEFT JOIN w0 q ON q.id = p.id % 5 + 1)
  , w2 AS (SELECT p.id, q.y FROM w1 p LEFT JOIN w1 q ON q.id = p.id % 5 + 1)
  , w3 AS (SELECT p.id, q.y FROM w2 p LEFT JOIN w2 q ON q.id = p.id % 5 + 1)
  , w4 AS (SELECT p.id, q.y FROM w3 p LEFT JOIN w3 q ON q.id = p.id % 5 + 1)
  , w5 AS (SELECT p.id, q.y FROM w4 p LEFT JOIN w4 q ON q.id = p.id % 5 + 1)
  , w6 AS (SELECT p.id, q.y FROM w5 p LEFT JOIN w5 q ON q.id = p.id % 5 + 1)
  , w7 AS (SELECT p.id, q.y FROM w6 p LEFT JOIN w6 q ON q.id = p.id % 5 + 1)
  , w8 AS (SELECT p.id, q.y FROM w7 p LEFT JOIN w7 q ON q.id = p.id % 5 + 1)
  TABLE w8;
INSERT INTO c VALUES (3, 1.50), (3, 3.000);
DELETE FROM b WHERE x IS NULL;
UPDATE a SET x = 1 WHERE id IN (3, 4);
INSERT INTO c VALUES (7, 0.5), (9, 9);
DELETE FROM c WHERE x = 1;
DELETE FROM b;
INSERT INTO b SELECT id, x + 1, y, 'p' FROM a;
