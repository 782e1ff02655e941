CREATE TABLE docks (id int);
SELECT to_jsonb('docks'::regclass), to_json('pg_catalog'::regnamespace), json_build_object('docks'::regclass, 'array_in'::regproc);
SELECT concat('docks'::regclass), format('%s', 'docks'::regclass), 'a' || 'docks'::regclass, quote_literal('docks'::regclass);
SELECT to_json(names), names::text[], array_to_string(names, ','), array_to_json(names), ROW(names[1])::text
    FROM (SELECT ARRAY['pg_type'::regclass, NULL, 'docks'::regclass]) AS lists (names);
SELECT jsonb_agg(oid::regclass), count(oid::regclass) FROM pg_class WHERE oid = 'docks'::regclass;
SELECT row_to_json(relations) FROM (SELECT 'docks'::regclass AS name) AS relations;
CREATE TABLE aisles (id int);
SELECT array_agg(ROW(name) ORDER BY ROW(name))::text FROM (VALUES ('aisles'::regclass), ('docks'), (NULL)) AS names (name);
SELECT to_jsonb(ROW('docks'::regclass, ARRAY['aisles'::regclass]));
