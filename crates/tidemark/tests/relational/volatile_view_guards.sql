CREATE TABLE docks (id int PRIMARY KEY, width int);
CREATE TABLE notes (id int PRIMARY KEY, is_dock bool, body text, divisor int);
CREATE VIEW tokens AS SELECT *, gen_random_uuid()::text AS token FROM docks;
INSERT INTO docks VALUES (2, 20), (3, 30);
-- views: on
SELECT body FROM notes;
INSERT INTO notes VALUES (1, true, '2', 3), (2, false, 'none', 0), (3, NULL, '', 0), (4, true, '3', 2);
-- views: off
SELECT id, (SELECT width FROM tokens WHERE n.is_dock AND id = n.body::int) FROM notes n;
SELECT id, (SELECT width + length(token) FROM tokens WHERE n.is_dock AND id = n.body::int) FROM notes n;
SELECT id, (SELECT count(token) FROM tokens WHERE id = 6 / n.divisor AND n.divisor <> 0) FROM notes n;
SELECT id, (SELECT count(token) FROM tokens WHERE n.is_dock AND n.body::int = 2 AND id = n.body::int) FROM notes n;
SELECT id, (SELECT count(token) FROM (SELECT * FROM tokens WHERE n.is_dock) t WHERE id = n.body::int) FROM notes n;
SELECT id, (SELECT count(token) FROM (SELECT * FROM tokens WHERE id = n.body::int) t WHERE n.is_dock) FROM notes n;
SELECT id, (SELECT count(token) FROM tokens t JOIN docks d ON n.is_dock AND d.id = t.id WHERE t.id = n.body::int) FROM notes n;
SELECT id, (SELECT sum((SELECT count(token) FROM tokens WHERE id = n.body::int AND width <> d.width)) FROM docks d WHERE id = n.divisor) FROM notes n;
SELECT id, CASE WHEN is_dock THEN (SELECT count(token) FROM tokens WHERE id = n.body::int) END FROM notes n;
SELECT id, (SELECT count(token) FROM tokens WHERE n.id > 0 AND id = n.body::int) FROM notes n;
SELECT id, (WITH w AS (SELECT width FROM tokens WHERE id >= n.id) SELECT sum(a.width) FROM w a, w b) FROM notes n;
SELECT id, (WITH w AS (SELECT * FROM tokens WHERE id >= n.id) SELECT sum(a.width) FROM w a, w b) FROM notes n;
SELECT id, (WITH w AS MATERIALIZED (SELECT * FROM tokens WHERE id >= n.id) SELECT count(*) FROM w a JOIN w b USING (id), w c) FROM notes n;
SELECT id, (WITH w AS (SELECT * FROM tokens WHERE id >= n.id) SELECT sum(length(token)) FROM w WHERE width > (SELECT min(width) FROM w)) FROM notes n;
SELECT id, (WITH w AS (SELECT * FROM tokens WHERE id >= n.id ORDER BY id) SELECT array_agg(width) FROM w WHERE EXISTS (SELECT * FROM w WHERE id = 2)) FROM notes n;
