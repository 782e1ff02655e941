CREATE TABLE stops (seq int PRIMARY KEY, route int, city text, km int);
INSERT INTO stops VALUES (1, 1, 'Porto', 900), (2, 1, 'Lyon', 100), (3, 2, 'Zug', NULL), (4, 2, 'Bonn', 500);
-- order: on
-- views: on
SELECT seq, string_agg(city, '>') OVER (ORDER BY seq) FROM stops;
SELECT array_agg(km) OVER w, jsonb_agg(city) OVER w, jsonb_object_agg(route, city) OVER w FROM stops WINDOW w AS (ORDER BY seq);
SELECT array_agg(city) FILTER (WHERE km > 100) OVER (ORDER BY seq DESC ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING) FROM stops;
SELECT route, string_agg(city, seq::text) OVER (PARTITION BY route ORDER BY -seq ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) FROM stops;
SELECT city, row_number() OVER (), lag(city) OVER (), array_agg(city) OVER (), rank() OVER () FROM (SELECT city FROM stops ORDER BY seq DESC) s;
SELECT x, row_number() OVER (), ntile(2) OVER (), sum(x) OVER (ROWS 1 PRECEDING), first_value(x) OVER () FROM unnest(ARRAY[3, 1, 2, 1]) x;
SELECT city, row_number() OVER (), rank() OVER (ORDER BY seq DESC) FROM stops;
SELECT seq, rank() OVER (ORDER BY city), rank() OVER (ORDER BY seq DESC) FROM stops;
SELECT * FROM (SELECT city, row_number() OVER () n FROM (SELECT * FROM stops ORDER BY seq DESC) s) t WHERE n <= 2;
SELECT city, row_number() OVER (PARTITION BY route) FROM (SELECT * FROM stops ORDER BY route, seq) s;
INSERT INTO stops VALUES (0, 1, 'Wien', 300), (5, 2, 'Graz', 200);
DELETE FROM stops WHERE seq = 2;
