CREATE TABLE legs (route int, stop text, km int);
INSERT INTO legs VALUES (1, 'Bonn', 900), (1, 'Lyon', 100), (2, 'Zug', 5), (2, 'Graz', 70), (2, 'Graz', NULL);
-- views: on
SELECT unnest(stops), unnest(kms) FROM (SELECT array_agg(stop) stops, array_agg(km) kms FROM legs) s;
SELECT string_to_table(stops, ','), jsonb_array_elements(kms) FROM (SELECT string_agg(stop, ',') stops, jsonb_agg(km) kms FROM legs GROUP BY route) s;
SELECT unnest(stops), unnest(kms) FROM (SELECT array_agg(stop ORDER BY route) stops, array_agg(km ORDER BY route) kms FROM legs) s;
SELECT unnest(stops), unnest(shares) FROM (SELECT array_agg(stop) FILTER (WHERE km <> 0) stops, array_agg(-9000 / km) FILTER (WHERE km <> 0) shares FROM legs) s;
INSERT INTO legs VALUES (1, 'Aalen', 950), (1, 'Wien', 0);
DELETE FROM legs WHERE stop = 'Bonn';
