CREATE TABLE staging (id int, version int);
CREATE TABLE latest (id int PRIMARY KEY, version int);
INSERT INTO staging VALUES (1, 1), (1, 3), (1, 2), (2, 8), (2, 9), (3, 5);
-- order: on
-- views: on
SELECT * FROM latest ORDER BY id;
INSERT INTO latest SELECT * FROM staging ORDER BY version DESC ON CONFLICT DO NOTHING RETURNING *;
INSERT INTO latest SELECT id + 10, version FROM (SELECT * FROM staging ORDER BY -version) s ON CONFLICT DO NOTHING RETURNING *;
WITH s AS (SELECT * FROM staging ORDER BY version DESC LIMIT 5) INSERT INTO latest SELECT id + 20, version FROM s ON CONFLICT DO NOTHING RETURNING *;
INSERT INTO latest SELECT unnest(ARRAY[33, 31, 33, 32, 31, 36]), generate_series(6, 1, -1) ON CONFLICT DO NOTHING RETURNING *;
INSERT INTO latest VALUES (42, (SELECT max(version) FROM staging)), (41, 1), (42, 0) ON CONFLICT DO NOTHING RETURNING *;
INSERT INTO latest SELECT version, id FROM staging ORDER BY version DESC ON CONFLICT (id) DO UPDATE SET version = excluded.version RETURNING *;
