CREATE TABLE events (id int PRIMARY KEY, zone text, payload json, weight real);
INSERT INTO events VALUES (1, 'north', ' {"zone" :1,  "id":[1e2, 2.50 ,null], "zone": {"b":"\u00e9\/", "a":null}} ', 1.1),
    (2, 'north', '{"id":[],"zone":1}', 1e10), (3, 'south', '{"zone":1, "id":[]}', NULL), (4, 'south', NULL, 'NaN');
SELECT json_build_object('zone', 1, 'id', 2, 'zone', 3), json_build_object(), json_build_array(1, ARRAY[1, 2], ROW(1, 'a'));
SELECT '"\u0000"'::json, '"\ud800"'::json, '1e99999'::json, json_array_length('["\u0000"]');
SELECT '{"a": 1, "b": "\u0000"}'::json -> 'a';
SELECT '"\u0000"'::json::jsonb;
SELECT json_build_object(NULL, 1);
SELECT json_object_agg(NULL::text, 1);
-- views: on
SELECT id, payload, payload::text, payload::jsonb, payload::jsonb::json, to_json(payload), to_jsonb(payload) FROM events;
SELECT payload -> 'zone', payload ->> 'id', payload #> '{id,0}', payload #>> '{zone,b}', payload #> '{}' FROM events;
SELECT json_strip_nulls(payload), json_typeof(payload), json_array_length(payload -> 'id'), ARRAY[payload] FROM events;
SELECT row_to_json(events), to_json(events.*), to_jsonb(events), row_to_json(ROW(zone, payload, weight)) FROM events;
SELECT json_agg(events ORDER BY id), json_agg(payload ORDER BY id), json_agg(ARRAY[id] ORDER BY id) FROM events GROUP BY zone;
SELECT json_object_agg(zone, payload ORDER BY id DESC), jsonb_object_agg(zone, payload ORDER BY id DESC) FROM events;
SELECT json_object_agg(weight, id ORDER BY id), jsonb_object_agg(weight, id) FROM events WHERE weight > 0;
SELECT id, member.* FROM events, json_each(payload) WITH ORDINALITY AS member;
SELECT id, member.* FROM events, json_each_text(payload) AS member;
SELECT id, json_object_keys(payload), json_array_elements(payload -> 'id'), json_array_elements_text(payload -> 'id') FROM events;
SELECT id, (SELECT e.payload::text FROM events WHERE id = 1) FROM events e;
SELECT payload::jsonb, count(*) FROM events GROUP BY 1;
UPDATE events SET payload = '{"zone":1,"id":[ ]}' WHERE id = 2;
INSERT INTO events VALUES (5, 'north', jsonb_build_object('zone', 1, 'id', ARRAY[7]), 0.5);
DELETE FROM events WHERE id = 3;
