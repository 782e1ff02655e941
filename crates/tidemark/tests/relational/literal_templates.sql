CREATE TABLE parcels (id int PRIMARY KEY, zone text, mass int, day date, seen_at timestamp);
INSERT INTO parcels VALUES (1, 'north', 3, '2024-05-06', '2024-05-06 09:00'), (2, 'north', 30, '2024-05-06', '2024-05-06 11:00'), (3, 'south', 8, NULL, NULL);
-- views: on
SELECT mass >= 8, mass, count(*) FROM parcels GROUP BY CUBE (mass >= 8, mass);
SELECT zone, count(*) FROM parcels GROUP BY rollup(zone = 'north', zone) HAVING zone = 'north';
SELECT id, true = '2024-05-06 10:00' BETWEEN day AND seen_at FROM parcels;
SELECT id, true = '2024-05-06 10:00' NOT IN (day, seen_at) FROM parcels;
INSERT INTO parcels VALUES (4, NULL, 9);
-- views: off
SELECT count(DISTINCT (g % 100, is_low)) FROM (SELECT g % 100 g, random() * 2 < 1 AS is_low FROM generate_series(1, 10000) g GROUP BY g % 100, random() * 2 < 1) s;
