CREATE TABLE t (id int PRIMARY KEY, divisor int);
INSERT INTO t VALUES (1, 0);
-- views: on
SELECT * FROM (SELECT max(id / divisor) FROM t) s WHERE 0=1;
SELECT * FROM (SELECT max(id / divisor) FROM t) s WHERE max > 3 AND ('a' = 'b');
SELECT * FROM (SELECT max(id / divisor) FROM t) s LIMIT 0;
SELECT count(*) FROM (SELECT id FROM t ORDER BY id / divisor LIMIT 0) s;
SELECT id, (SELECT count(*) FROM t WHERE id = o.id LIMIT 0), EXISTS (SELECT FROM t LIMIT 0) FROM t o;
INSERT INTO t VALUES (2, 0);
-- views: off
PREPARE probe (int) AS SELECT * FROM (SELECT max(id / divisor) FROM t) s WHERE $1 = 1;
EXECUTE probe (0);
EXECUTE probe (NULL);
PREPARE joined_probe (int) AS SELECT id, total FROM t LEFT JOIN (SELECT count(*) total FROM t HAVING $1 = 1) s ON true;
EXECUTE joined_probe (0);
EXECUTE joined_probe (1);
