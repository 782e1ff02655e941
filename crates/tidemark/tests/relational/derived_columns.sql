CREATE TABLE parcels (id int PRIMARY KEY, zone text, mass int, fee numeric(5, 2));
CREATE TABLE tariffs (zone text PRIMARY KEY, id numeric, fee numeric);
INSERT INTO parcels VALUES (1, 'east', 9, 1.5), (2, 'east', 4, 2), (3, 'west', 7, 1.5), (4, 'east', NULL, 3);
INSERT INTO tariffs VALUES ('east', 2.000, 1.5), ('west', 1.0, 2.0000);
-- views: on
SELECT array_agg(id ORDER BY zone > 'f'), array_agg(mass ORDER BY zone > 'f') FROM parcels;
SELECT array_agg(id ORDER BY (SELECT fee FROM tariffs WHERE zone = p.zone)), json_agg(mass ORDER BY (SELECT fee FROM tariffs WHERE zone = p.zone))::text FROM parcels p;
SELECT to_json(s)::text, to_jsonb(s)::text FROM (SELECT max(id), max(mass) FROM parcels) s;
SELECT jsonb_agg(DISTINCT s)::text, json_agg(DISTINCT s)::text FROM (SELECT zone, -fee fee FROM parcels, generate_series(1, 2)) s;
SELECT id, zone, mass + 1, (SELECT fee), count(*) FROM parcels GROUP BY id, CUBE (zone);
SELECT mass FROM parcels GROUP BY ROLLUP (id, zone);
SELECT id::text FROM parcels JOIN tariffs USING (id);
SELECT id::text FROM parcels LEFT JOIN tariffs USING (id);
SELECT fee::text, count(*) FROM parcels JOIN tariffs USING (fee) GROUP BY fee;
INSERT INTO parcels VALUES (5, 'west', 1, 2);
