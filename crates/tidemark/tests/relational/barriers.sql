CREATE TABLE r (id int PRIMARY KEY, kind int, weight text);
CREATE TABLE kinds (kind int PRIMARY KEY, is_numeric bool);
INSERT INTO r VALUES (1, 1, '5'), (2, 2, 'n/a'), (3, 1, '1'), (4, 1, '5');
INSERT INTO kinds VALUES (1, true), (2, false);
-- views: on
SELECT * FROM (SELECT weight FROM r EXCEPT SELECT 'n/a') s WHERE weight::int > 1;
SELECT * FROM (SELECT weight FROM r EXCEPT ALL SELECT weight FROM r WHERE kind = 2) s WHERE weight::int > 1;
SELECT * FROM (SELECT weight::int w FROM (SELECT weight FROM r EXCEPT SELECT 'n/a') s) t WHERE w > 1;
SELECT * FROM (SELECT weight FROM r EXCEPT SELECT 'n/a') s JOIN kinds k ON k.kind = weight::int WHERE k.kind = 1;
WITH s AS MATERIALIZED (SELECT id, weight FROM r JOIN kinds USING (kind) WHERE is_numeric)
SELECT * FROM s WHERE weight::int > 1 AND id < 10;
WITH s AS MATERIALIZED (SELECT id, weight::int w FROM r JOIN kinds USING (kind) WHERE is_numeric)
SELECT * FROM s WHERE w > 1;
WITH s AS MATERIALIZED (SELECT weight::int w, count(*) FROM r JOIN kinds USING (kind) WHERE is_numeric GROUP BY 1)
SELECT * FROM s WHERE w > 1;
WITH s AS MATERIALIZED (SELECT id, weight FROM r WHERE kind IN (SELECT kind FROM kinds WHERE is_numeric))
SELECT * FROM kinds k LEFT JOIN s ON s.id = k.kind AND weight::int > 1;
WITH s AS (SELECT id, weight FROM r JOIN kinds USING (kind) WHERE is_numeric)
SELECT * FROM s WHERE weight::int > 1 UNION ALL SELECT * FROM s WHERE weight::int = 1;
SELECT k.kind, r.id FROM kinds k LEFT JOIN r ON r.weight::int = k.kind AND r.id = 2 AND r.kind = 1;
SELECT * FROM (SELECT id * 1.0 n FROM r EXCEPT SELECT 1.00) s WHERE n::text = '1.0';
INSERT INTO r VALUES (5, 2, 'n/a'), (6, 1, '7');
DELETE FROM r WHERE id = 1;
-- views: off
SELECT * FROM (SELECT weight FROM r EXCEPT SELECT '5') s WHERE weight::int > 1;
WITH s AS MATERIALIZED (SELECT id, weight FROM r JOIN kinds USING (kind) WHERE is_numeric)
SELECT * FROM s WHERE weight = 'absent' AND id > 1 / 0;
