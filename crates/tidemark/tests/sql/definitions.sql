-- A view and a default use the time zone of the statement, not that of their creation.
SET TIME ZONE 'Pacific/Kiritimati';
CREATE TABLE events (id int PRIMARY KEY, at timestamptz, zone_offset float8 DEFAULT extract(timezone FROM now()));
CREATE VIEW days AS SELECT id, at::date AS day, at::text AS text, at AT TIME ZONE 'Asia/Tokyo' AS tokyo FROM events;
CREATE VIEW documents AS SELECT jsonb_agg(at ORDER BY id)::text AS document FROM events;
INSERT INTO events VALUES (1, '2030-01-01 20:00+00');
SET TIME ZONE 'America/Chicago';
INSERT INTO events VALUES (2, '2030-01-02 03:00+00');
TABLE events;
TABLE days;
TABLE documents;
SET TIME ZONE 'UTC';
TABLE days;

-- TRUNCATE is transactional.
BEGIN;
TRUNCATE events;
SELECT count(*) FROM days;
ROLLBACK;
SELECT count(*) FROM days;
TRUNCATE TABLE ONLY events RESTART IDENTITY CASCADE;
SELECT count(*) FROM days;
TRUNCATE days;
TRUNCATE missing;

-- A view keeps its columns when its table gets more.
CREATE TABLE widened (k int PRIMARY KEY, b int);
INSERT INTO widened VALUES (1, 10);
CREATE VIEW first_shape AS SELECT * FROM widened;
ALTER TABLE widened ADD COLUMN c int DEFAULT 7;
CREATE VIEW second_shape AS SELECT * FROM widened;
INSERT INTO widened VALUES (2, 20, 200);
ALTER TABLE widened ADD COLUMN d int;
-- views: on
INSERT INTO widened VALUES (3, 30, 300, 3000);
SELECT *, row_number() OVER (ORDER BY k) FROM first_shape;
SELECT *, row_number() OVER (ORDER BY k) FROM second_shape;
SELECT * FROM first_shape INTERSECT SELECT 3, 30;
SELECT * FROM first_shape UNION SELECT k, b FROM widened;
SELECT * FROM second_shape EXCEPT ALL SELECT k, b, c FROM widened;
SELECT * FROM first_shape JOIN second_shape USING (k) JOIN widened USING (k);
UPDATE widened SET d = k;
