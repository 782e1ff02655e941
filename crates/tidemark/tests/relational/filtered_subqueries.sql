CREATE TABLE scans (id int PRIMARY KEY, is_valid bool, code text);
CREATE TABLE docks (id int PRIMARY KEY, width int);
INSERT INTO docks VALUES (7, 3), (8, 4);
INSERT INTO scans VALUES (1, true, '7'), (2, false, 'x'), (3, NULL, 'y');
CREATE TABLE lanes (id int PRIMARY KEY, terms jsonb);
INSERT INTO lanes VALUES (1, '{"dock": 7, "rate": 1.0}'), (2, '{"dock": 7, "rate": 1.00}'), (4, '{}'), (9, '{"dock": "x"}');
-- views: on
SELECT id, w FROM (SELECT id, (SELECT (terms -> 'rate')::text FROM docks WHERE id = (terms ->> 'dock')::int) w FROM lanes) l JOIN scans USING (id);
SELECT id, w FROM scans JOIN (SELECT id, (SELECT count(*) FROM docks WHERE id > (terms -> 'dock')::int) || (terms ->> 'rate') w FROM lanes) l USING (id);
SELECT max((SELECT width FROM docks WHERE id = code::int)) FILTER (WHERE is_valid), count(*) FROM scans;
SELECT bool_and(code::int IN (SELECT id FROM docks)) FILTER (WHERE code IN (SELECT id::text FROM docks)) FROM scans;
SELECT id, sum((SELECT count(*) FROM docks WHERE id >= code::int)) FILTER (WHERE is_valid) OVER (ORDER BY id) FROM scans;
SELECT array_agg(id ORDER BY (SELECT -width FROM docks WHERE id = code::int)) FILTER (WHERE is_valid) FROM scans GROUP BY ROLLUP (is_valid);
SELECT id, (SELECT width FROM docks WHERE id = code::int) FROM scans ORDER BY code LIMIT 1;
SELECT (SELECT count(*) FROM docks WHERE id >= code::int) + 1 n, code::int IN (SELECT id FROM docks) i FROM scans ORDER BY id LIMIT 1;
SELECT CASE WHEN id > 0 THEN coalesce((SELECT width FROM docks WHERE id = code::int), (SELECT count(*) FROM docks WHERE id >= code::int)) END w FROM scans ORDER BY id LIMIT 1;
SELECT w FROM (SELECT id, (SELECT width FROM docks WHERE id = code::int) w FROM scans) s JOIN docks d ON d.id = s.id + 6 WHERE width = 3;
SELECT sum(w) FROM docks d, (SELECT code, (SELECT count(*) FROM docks WHERE id >= code::int) w FROM scans) s WHERE d.id::text = code;
SELECT w FROM (SELECT code, (SELECT width FROM docks WHERE id = code::int) w FROM scans) s WHERE code IN (SELECT id::text FROM docks);
SELECT d.id, w FROM docks d, LATERAL (SELECT (SELECT width FROM docks WHERE id = code::int) w FROM scans WHERE code >= left(d.id::text, 0) ORDER BY code LIMIT 1) s;
SELECT d.id, w FROM docks d LEFT JOIN (SELECT id, (SELECT count(*) FROM docks WHERE id >= code::int) w FROM scans WHERE is_valid) s ON d.id = s.id + 6;
SELECT (SELECT width FROM docks WHERE id = code::int) w, (SELECT count(*) FROM docks WHERE id >= code::int) FROM scans WHERE is_valid ORDER BY w DESC LIMIT 1;
INSERT INTO scans VALUES (4, true, '8'), (5, false, 'z');
-- views: off
SELECT (SELECT width FROM docks WHERE id = code::int) FROM scans ORDER BY id LIMIT 2;
WITH RECURSIVE r (n) AS (SELECT 7 UNION ALL SELECT n + 1 FROM r) SELECT (SELECT width FROM docks WHERE id = n::text::int) FROM r LIMIT 3;
