-- Renames under views.
CREATE TABLE parcels (id int PRIMARY KEY, depot varchar(4), weight int2 CHECK (parcels.weight > 0), note text);
INSERT INTO parcels VALUES (1, 'ams', 10, 'a'), (2, 'ams', 20, NULL), (3, 'ber', 5, 'c');
CREATE INDEX parcels_by_note ON parcels (note);
CREATE VIEW heavy AS SELECT id, parcels.weight FROM parcels WHERE weight > 5;
CREATE VIEW as_json AS SELECT to_jsonb(p) AS document FROM parcels p;
CREATE VIEW shadowing AS WITH parcels AS (SELECT id, depot FROM parcels) SELECT * FROM parcels NATURAL JOIN heavy;
ALTER TABLE parcels RENAME TO packages;
SELECT * FROM parcels;
CREATE TABLE parcels (id int, weight int);
ALTER TABLE packages RENAME TO parcels;
ALTER TABLE packages RENAME COLUMN weight TO grams;
ALTER TABLE packages RENAME grams TO id;
ALTER TABLE packages RENAME absent TO other;
ALTER TABLE IF EXISTS absent RENAME TO other;
ALTER TABLE packages ADD COLUMN weight text DEFAULT 'new';
SELECT * FROM heavy;
SELECT * FROM as_json;
SELECT * FROM shadowing;
INSERT INTO packages VALUES (4, 'cph', 0);
INSERT INTO packages VALUES (4, 'cph', 40) RETURNING *;
ALTER VIEW heavy RENAME COLUMN weight TO mass;
ALTER TABLE heavy RENAME TO massive;
ALTER VIEW packages RENAME TO other;
ALTER INDEX parcels_by_note RENAME TO packages_by_note;
SELECT * FROM massive;
SELECT * FROM shadowing;

-- Replacing a view that others read.
CREATE TABLE limits (min_grams int);
INSERT INTO limits VALUES (15);
CREATE OR REPLACE VIEW massive AS SELECT id, grams AS mass, depot FROM packages, limits WHERE grams > min_grams;
SELECT * FROM shadowing;
CREATE OR REPLACE VIEW massive AS SELECT id FROM packages;
CREATE OR REPLACE VIEW massive AS SELECT id, grams, depot FROM packages;
CREATE OR REPLACE VIEW massive AS SELECT id, 1.5 AS mass, depot FROM packages;
DROP TABLE limits;

-- Defaults and constraints.
ALTER TABLE packages ALTER note SET NOT NULL;
UPDATE packages SET note = 'none' WHERE note IS NULL;
ALTER TABLE packages ALTER note SET NOT NULL, ALTER COLUMN grams SET DEFAULT 6 * 7;
INSERT INTO packages (id) VALUES (5);
INSERT INTO packages (id, note) VALUES (5, 'e') RETURNING *;
ALTER TABLE packages ALTER note DROP NOT NULL, ALTER grams DROP DEFAULT;
INSERT INTO packages (id) VALUES (6) RETURNING *;
SELECT count(note), count(*) FROM packages;
ALTER TABLE packages ALTER id DROP NOT NULL;
ALTER TABLE packages ALTER grams SET DEFAULT 'heavy';
ALTER TABLE packages ADD CONSTRAINT light CHECK (grams < 41);
ALTER TABLE packages ADD CONSTRAINT light CHECK (grams < 100);
ALTER TABLE packages ADD CONSTRAINT light CHECK (grams < 200);
UPDATE packages SET grams = 100 WHERE id = 1;
ALTER TABLE packages RENAME CONSTRAINT light TO portable;
ALTER TABLE packages DROP CONSTRAINT light;
ALTER TABLE packages DROP CONSTRAINT IF EXISTS light, DROP CONSTRAINT portable;
UPDATE packages SET grams = 100 WHERE id = 1;
ALTER TABLE packages ADD COLUMN rank int DEFAULT 0 CHECK (rank > 0);
ALTER TABLE packages ADD COLUMN rank int DEFAULT 1 CHECK (rank > 0);
ALTER TABLE packages ADD COLUMN required int NOT NULL;
ALTER TABLE parcels ADD COLUMN required int NOT NULL;
INSERT INTO parcels VALUES (1, 1);

-- Dropped columns.
ALTER TABLE packages DROP COLUMN grams;
ALTER TABLE packages DROP COLUMN note, DROP rank, DROP COLUMN IF EXISTS absent;
DROP INDEX packages_by_note;
SELECT note FROM packages;
ALTER TABLE packages ADD COLUMN note int DEFAULT 9;
INSERT INTO packages VALUES (7, 'dub', 70, 'x', -1) ON CONFLICT (id) DO UPDATE SET note = excluded.note RETURNING *;
SELECT * FROM packages;
SELECT * FROM packages p (a, b, c, d, e);
SELECT * FROM as_json;
ALTER TABLE packages DROP COLUMN grams CASCADE;
SELECT * FROM shadowing;
INSERT INTO packages VALUES (8, 'edi', 'y') RETURNING *;

-- Wider types.
CREATE TABLE readings (id int2 PRIMARY KEY, code varchar(2) DEFAULT 'zz', amount numeric(4, 1), ratio real, CHECK (id * 2 > 0));
INSERT INTO readings VALUES (1, 'ab', 1.5, 0.1);
ALTER TABLE readings ALTER id TYPE bigint USING id::bigint, ALTER code TYPE text, ALTER amount SET DATA TYPE numeric(9, 1), ALTER ratio TYPE float8;
INSERT INTO readings VALUES (5000000000, 'longer', 123456.78, 0.1);
INSERT INTO readings VALUES (1);
SELECT * FROM readings;

-- CREATE TABLE AS.
CREATE TABLE copied AS SELECT id, depot, 'text' AS constant, NULL AS nothing FROM packages ORDER BY id LIMIT 3;
SELECT * FROM copied;
CREATE TABLE copied AS SELECT 1;
CREATE TABLE IF NOT EXISTS copied AS SELECT 1;
CREATE TABLE renamed (a, b) AS (WITH source AS (TABLE readings) SELECT id, id, amount FROM source);
SELECT * FROM renamed;
CREATE TABLE unfilled AS VALUES (1, 'a') WITH NO DATA;
SELECT * FROM unfilled;
CREATE TABLE failing AS SELECT 1 / (id - 1) AS quotient FROM readings;
SELECT * FROM failing;
CREATE TABLE duplicated AS SELECT 1 AS a, 2 AS a;

-- Comments.
COMMENT ON TABLE copied IS 'it''s a copy';
COMMENT ON COLUMN copied.depot IS $$a code$$;
COMMENT ON COLUMN copied.absent IS 'none';
COMMENT ON VIEW copied IS 'no view';
COMMENT ON COLUMN copied.id IS 'removed';
COMMENT ON COLUMN copied.id IS NULL;

-- A new primary key.
CREATE VIEW copied_ids AS SELECT id FROM copied;
CREATE INDEX copied_by_depot ON copied (depot);
ALTER TABLE copied ADD PRIMARY KEY (depot);
ALTER TABLE copied ADD PRIMARY KEY (nothing);
ALTER TABLE copied ADD PRIMARY KEY (absent);
ALTER TABLE copied ADD CONSTRAINT copied_key PRIMARY KEY (id);
ALTER TABLE copied ADD PRIMARY KEY (id);
INSERT INTO copied VALUES (1);
INSERT INTO copied VALUES (1), (9) ON CONFLICT ON CONSTRAINT copied_key DO NOTHING;
SELECT * FROM copied_ids;
DROP INDEX copied_by_depot;
SELECT obj_description('copied'::regclass, 'pg_class'), col_description('copied'::regclass, 1), col_description('copied'::regclass, 2);

-- Timestamps with a precision.
CREATE TABLE stamps (at timestamp(0) PRIMARY KEY, instant timestamp(3) with time zone);
INSERT INTO stamps VALUES ('2024-01-01 10:00:00.5', '2024-01-01 10:00:00.1235+02'), ('1999-01-01 10:00:00.5', '1960-01-01 10:00:00.9995Z'), ('infinity', DATE '2024-05-01');
INSERT INTO stamps VALUES (TIMESTAMPTZ '2024-01-01 10:00:00.7Z');
SELECT *, at + INTERVAL '1.5 s', instant::timestamp(1), instant::date, at::text, to_jsonb(instant), coalesce(at, at), coalesce(at, instant) FROM stamps;
SELECT min(at), max(instant), array_agg(at ORDER BY at) FROM stamps WHERE at <> '2024-01-01 10:00:00.7' AND instant < at;
SELECT count(*) FROM stamps WHERE at = '2024-01-01 10:00:00.7' OR at IN ('2024-01-01 10:00:00.8', '2024-01-01 10:00:00.9');
SELECT date_trunc('hour', instant), extract(epoch FROM instant), greatest(at, '2030-01-01 00:00:00.4') FROM stamps;
SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'stamps'::regclass AND attnum > 0;
ALTER TABLE stamps ALTER instant TYPE timestamptz;
