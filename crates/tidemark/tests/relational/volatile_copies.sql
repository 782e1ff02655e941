CREATE TABLE t (id int PRIMARY KEY, k int);
CREATE VIEW tokens AS SELECT id, gen_random_uuid() AS token FROM t;
-- views: on
SELECT k FROM t;
INSERT INTO t SELECT g, 1 FROM generate_series(1, 60) g;
-- views: off
SELECT count(*) FROM t o WHERE EXISTS (SELECT random() FROM t i WHERE i.id = o.id INTERSECT ALL SELECT 2);
SELECT count(*) FROM t o WHERE EXISTS (SELECT token FROM tokens i WHERE i.id = o.id INTERSECT SELECT NULL);
SELECT count(*) FROM t o, LATERAL (SELECT id FROM t i WHERE i.id <= o.id AND random() < 2 INTERSECT SELECT 3) s;
SELECT count(DISTINCT u) FROM (SELECT gen_random_uuid() u FROM t GROUP BY u, ROLLUP (k)) s;
SELECT count(DISTINCT u) FROM t o, LATERAL (SELECT u FROM (SELECT gen_random_uuid() u, k FROM t i WHERE i.id = o.id) r GROUP BY u, ROLLUP (k)) s;
SELECT count(DISTINCT u) FROM (SELECT max(gen_random_uuid()::text || 1 / (id - 1)) FILTER (WHERE id > 1) u FROM t GROUP BY ROLLUP (k)) s;
SELECT count(*) FROM (SELECT gen_random_uuid() a, gen_random_uuid() b FROM t GROUP BY a, b) s WHERE a = b;
SELECT count(*) FROM t o WHERE id NOT IN (SELECT CASE WHEN random() < 0.5 THEN i.id END FROM t i WHERE i.id = o.id);
SELECT count(*) FILTER (WHERE NOT is_member) FROM (SELECT id IN (SELECT CASE WHEN random() < 0.5 THEN o.id END) is_member FROM t o) s;
SELECT count(a.id), count(DISTINCT a.id), count(b.id), count(DISTINCT b.id) FROM t a FULL JOIN t b ON a.id = b.id AND random() < 0.5;
SELECT count(*) FROM t o WHERE id NOT IN (SELECT i.id + 1 FROM t i WHERE i.id = o.id AND random() < 2);
