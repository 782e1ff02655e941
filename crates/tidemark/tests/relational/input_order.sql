CREATE TABLE stops (seq int PRIMARY KEY, route int, city text, tags text[]);
INSERT INTO stops VALUES (1, 1, 'Porto', '{z,a}'), (2, 1, 'Lyon', '{m,b,m}'), (3, 2, 'Zug', NULL), (4, 2, 'Bonn', '{y,x}');
CREATE VIEW reversed AS SELECT route, city FROM stops ORDER BY seq DESC;
CREATE VIEW reversed_again AS SELECT upper(city) city FROM reversed;
-- order: on
-- views: on
SELECT ARRAY(SELECT unnest(ARRAY[3, 1, 2])), ARRAY(VALUES (3), (1), (2)), ARRAY(SELECT 3 UNION ALL SELECT 1 UNION ALL SELECT 2);
SELECT jsonb_agg(s) FROM (SELECT city FROM stops ORDER BY seq) s;
WITH s AS (SELECT city FROM stops ORDER BY seq DESC) SELECT jsonb_agg(city), ARRAY(TABLE s) FROM s;
WITH s AS MATERIALIZED (SELECT city FROM stops ORDER BY seq) SELECT * FROM s LIMIT 2;
SELECT * FROM (SELECT city FROM stops ORDER BY seq DESC) s WHERE city <> 'Zug' LIMIT 2 OFFSET 1;
SELECT * FROM (SELECT city FROM stops ORDER BY seq DESC LIMIT 3) s;
TABLE reversed_again;
SELECT * FROM reversed LIMIT 2;
SELECT route, string_agg(city, '>') FROM (SELECT * FROM stops ORDER BY route, seq) s GROUP BY route ORDER BY route;
SELECT string_agg(city, '>'), array_agg(DISTINCT city) FROM reversed_again;
SELECT DISTINCT ON (route) route, city FROM (SELECT * FROM stops ORDER BY route, seq) s;
SELECT DISTINCT ON (route) route, city FROM (SELECT * FROM stops ORDER BY route DESC, seq) s ORDER BY route DESC;
SELECT city FROM (SELECT * FROM stops ORDER BY route, seq) s ORDER BY route LIMIT 3;
SELECT seq, ARRAY(SELECT upper(t) FROM unnest(tags) t WHERE t <> 'b'), (SELECT t FROM unnest(tags) t LIMIT 1) FROM stops ORDER BY seq;
SELECT seq, string_agg(t, '') FROM stops, unnest(tags) t GROUP BY seq ORDER BY seq;
SELECT seq, unnest(tags) FROM stops ORDER BY seq DESC;
SELECT unnest(tags), generate_series(9, 1, -1) FROM stops WHERE seq = 1;
SELECT string_agg(w, ' ') FROM regexp_split_to_table('to be or not', ' ') w;
SELECT jsonb_agg(i) FROM jsonb_array_elements('[[9, 3], [], [7, 1]]') o, jsonb_array_elements(o) i;
SELECT array_agg(city) FROM ((SELECT city FROM stops ORDER BY seq) UNION ALL SELECT 'Aa' UNION ALL (SELECT city FROM reversed)) s;
(SELECT city FROM stops ORDER BY seq DESC) UNION ALL (SELECT city FROM stops ORDER BY seq LIMIT 2);
SELECT r, city FROM (VALUES (2), (1)) v(r), LATERAL (SELECT city FROM stops WHERE route = r ORDER BY seq) s;
SELECT k, (SELECT city FROM stops WHERE seq = k) FROM unnest(ARRAY[4, 9, 1]) k;
SELECT ARRAY(SELECT city FROM reversed WHERE route = r) FROM (VALUES (2), (1)) v(r);
SELECT array_agg(x) FROM (SELECT x FROM (VALUES (5), (2), (9), (1)) v(x) OFFSET 1) s;
INSERT INTO stops VALUES (0, 1, 'Wien', '{q,c}'), (5, 2, 'Graz', '{}');
DELETE FROM stops WHERE seq = 2;
-- views: off
WITH RECURSIVE t(n) AS (SELECT 5 UNION ALL SELECT n - 1 FROM t WHERE n > 1) SELECT array_agg(n) FROM t;
WITH RECURSIVE t(n) AS (SELECT 5 UNION ALL SELECT n - 1 FROM t) SELECT array_agg(n) FROM (SELECT n FROM t LIMIT 4) s;
SELECT array_agg(n) FROM (SELECT generate_series(1000000000000, 1, -1) n LIMIT 3) s;
SELECT generate_series(1000000000000, 1, -1) LIMIT 3;
