CREATE TABLE readings (id int PRIMARY KEY, sensor int, level float8, coarse real);
INSERT INTO readings SELECT g, g % 3, 1e6 / (g * 7 % 41 + 3) - 4e4, 0.1 * g FROM generate_series(1, 40) g;
INSERT INTO readings VALUES (41, 0, NULL, NULL), (42, 3, '-0', '-0'), (43, 4, 'Infinity', 1), (44, 4, 1, 'NaN'), (45, 4, '-Infinity', 1);
-- views: on
SELECT id, (sum(level) OVER w)::text, (sum(coarse) OVER w)::text FROM readings WINDOW w AS (PARTITION BY sensor ORDER BY id);
SELECT id, (avg(level) OVER w)::text, (stddev(level) OVER w)::text, (var_pop(coarse) OVER w)::text FROM readings WINDOW w AS (ORDER BY id ROWS 3 PRECEDING);
SELECT id, (sum(level) FILTER (WHERE id % 5 > 0) OVER (PARTITION BY sensor ORDER BY id ROWS BETWEEN 2 FOLLOWING AND UNBOUNDED FOLLOWING))::text FROM readings;
SELECT id, (sum(level) OVER w)::text, (sum(coarse) OVER w)::text, (avg(level) FILTER (WHERE id % 7 > 0) OVER w)::text, (stddev(level) OVER w)::text FROM readings WHERE id < 43 WINDOW w AS (ORDER BY id ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING);
SELECT id, (sum(level) OVER w)::text, (avg(coarse) OVER w)::text FROM readings WINDOW w AS (PARTITION BY id < 43 ORDER BY id DESC ROWS BETWEEN 20 PRECEDING AND 2 FOLLOWING);
SELECT sensor, sum(level ORDER BY id DESC)::text, sum(coarse ORDER BY id)::text, avg(level ORDER BY id)::text, variance(level ORDER BY level)::text FROM readings GROUP BY sensor;
SELECT sum(DISTINCT coarse ORDER BY coarse DESC)::text FROM readings WHERE id < 41;
UPDATE readings SET level = 1e17, coarse = 16777216 WHERE id = 20;
DELETE FROM readings WHERE id = 7;
UPDATE readings SET level = 1e308 WHERE id IN (1, 4);
DELETE FROM readings WHERE id < 5;
