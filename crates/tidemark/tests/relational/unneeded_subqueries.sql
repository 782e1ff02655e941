CREATE TABLE trips (id int PRIMARY KEY, stops int);
CREATE TABLE crates (id int PRIMARY KEY, trip int, mass int, pieces int, code text);
INSERT INTO crates VALUES (1, 1, 60, 2, '1'), (2, 1, 2000000000, 0, 'none'), (3, 2, 4, 1, '2');
CREATE VIEW shares AS SELECT id, (SELECT max(mass / pieces) FROM crates) share FROM trips;
-- views: on
SELECT id, (SELECT max(mass / pieces) FROM crates) FROM trips;
SELECT id FROM trips WHERE stops < (SELECT sum(mass + mass) FROM crates);
SELECT id FROM trips WHERE stops NOT IN (SELECT code::int FROM crates);
SELECT id, stops IN (SELECT mass % pieces FROM crates) FROM trips;
SELECT id, ARRAY(SELECT code::int FROM crates ORDER BY id) FROM trips;
SELECT id, (SELECT max(mass - stops) FROM crates WHERE code::int > 0) FROM trips;
SELECT id, (SELECT sum(mass * 3) FROM crates WHERE mass - 1 > 5) FROM trips;
SELECT id, (SELECT count(*) FROM crates a JOIN crates b ON a.code::int = b.trip) FROM trips;
SELECT id, (SELECT count(*) FROM crates a JOIN crates b ON a.trip = b.trip AND a.mass / b.pieces > 1) FROM trips;
SELECT id, (SELECT count(*) FROM crates, generate_series(1, code::int)) FROM trips;
SELECT id, (SELECT max(id + 1) FROM crates WHERE mass > (SELECT min(mass / pieces) FROM crates)) FROM trips;
SELECT id, CASE WHEN stops > 5 THEN (SELECT sum(mass * 3) FROM crates) END FROM trips;
WITH ratios AS (SELECT mass / pieces r FROM crates) SELECT (SELECT min(r) FROM ratios), (SELECT max(r) FROM ratios) FROM trips;
SELECT count(share) FROM shares;
SELECT n FROM (SELECT code::int n, pieces FROM crates) s WHERE pieces IN (SELECT id + 1 FROM trips);
WITH s AS (SELECT code::int n, pieces, (SELECT max(id + 1) FROM trips) m FROM crates) SELECT n, m FROM s JOIN trips ON id = pieces;
SELECT id, CASE WHEN 8 / stops > 0 THEN (SELECT max(mass / pieces) FROM crates) END FROM trips;
SELECT id, (SELECT sum(r) FROM (SELECT mass / pieces r, pieces FROM crates) s WHERE abs(pieces) > 0) FROM trips;
SELECT id, (SELECT sum(n + 1) FROM (SELECT code::int n, pieces FROM crates) s JOIN crates c ON c.id = s.pieces WHERE c.trip + 1 > 0) FROM trips;
SELECT id, (SELECT sum(n + 1) FILTER (WHERE pieces > 0) FROM (SELECT code::int n, pieces FROM crates) s) FROM trips;
SELECT id, (SELECT sum(r) FROM (SELECT mass / pieces r, pieces FROM crates UNION ALL SELECT 1, 1) s WHERE abs(pieces) > 0) FROM trips;
SELECT id FROM crates WHERE 2 < 1 AND 7 % 0 > id;
SELECT id FROM crates WHERE (2 < 1 AND id = 7 % 0) OR id = 3;
SELECT a.id FROM crates a JOIN crates b ON a.trip = b.id WHERE 2 < 1 AND b.mass / b.pieces > 1;
INSERT INTO trips VALUES (1, 3);
UPDATE trips SET stops = 9;
DELETE FROM trips;
INSERT INTO crates VALUES (4, 1, 1999999999, 0, 'lost');
INSERT INTO trips VALUES (1, 2), (2, 8);
DELETE FROM crates WHERE pieces = 0;
-- views: off
-- PostgreSQL reads the matching row first, because it is the older one.
CREATE TABLE pallets (trip int, mass int, pieces int);
INSERT INTO pallets VALUES (1, 90, 3);
DELETE FROM trips WHERE id = 2;
-- views: on
SELECT id FROM trips t WHERE EXISTS (SELECT FROM pallets WHERE trip >= t.id AND mass / pieces > stops);
SELECT id FROM trips t WHERE NOT EXISTS (SELECT FROM pallets WHERE trip >= t.id AND mass / pieces > stops);
INSERT INTO pallets VALUES (1, 90, 0);
UPDATE trips SET stops = 31;
UPDATE trips SET stops = 29;
DELETE FROM pallets WHERE pieces = 3;
DELETE FROM pallets;
-- views: off
