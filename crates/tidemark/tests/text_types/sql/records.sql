CREATE TABLE readings (id int, weight real, source oid);
INSERT INTO readings VALUES (1, 1.1, 7), (2, 2e6, NULL), (3, NULL, 8);
-- views: on
SELECT ROW(id, weight, ARRAY[weight], 'int'::regtype)::text, to_jsonb(ROW(weight, source)) FROM readings;
SELECT ROW(id, ROW(weight, 'a b'))::text, to_json(ROW(ARRAY[ROW(id, weight)], ROW(true, 23, 'a'))) FROM readings;
SELECT array_agg(ROW(weight, id) ORDER BY ROW(weight, id))::text FROM readings;
UPDATE readings SET weight = 0.3 WHERE id = 3;
