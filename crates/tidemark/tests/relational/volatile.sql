CREATE TABLE t (id int PRIMARY KEY, k int);
-- views: on
SELECT k FROM t;
INSERT INTO t SELECT g, 1 FROM generate_series(1, 20) g;
-- views: off
SELECT count(DISTINCT u) FROM (SELECT (SELECT gen_random_uuid() WHERE k = 1) u FROM t) s;
SELECT count(DISTINCT u) FROM t, LATERAL (SELECT gen_random_uuid() u FROM t i WHERE i.k = t.k LIMIT 2) s;
SELECT count(DISTINCT u) FROM (SELECT gen_random_uuid() u FROM (SELECT k FROM t EXCEPT ALL SELECT 1) e) s;
SELECT count(DISTINCT gen_random_uuid()) FROM (SELECT k FROM t LIMIT 9) e;
SELECT count(DISTINCT u) FROM (SELECT gen_random_uuid() u, generate_series(1, 3) FROM t) s;
SELECT count(DISTINCT u) FROM (SELECT (SELECT gen_random_uuid()) u FROM t) s;
SELECT max(gen_random_uuid()::text) = max(gen_random_uuid()::text) FROM t;
SELECT bool_and((random() < 0.5)::int IN (SELECT generate_series(0, 1))) FROM generate_series(1, 1000);
SELECT count(*) IN (0, 1000) FROM generate_series(1, 1000) WHERE (random() < 0.5)::int IN (SELECT k FROM t);
