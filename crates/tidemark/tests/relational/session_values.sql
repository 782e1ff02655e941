CREATE TABLE events (id int PRIMARY KEY, seen_at timestamptz);
-- views: on
SELECT id FROM events;
INSERT INTO events VALUES (1, '2024-06-01 02:00Z'), (2, '2024-06-01 12:00Z');
-- views: off
PREPARE convert (bigint, float8, numeric, text, date, varchar) AS SELECT $1, $2, $3, $4, $5, $6;
EXECUTE convert (7.5, 0.7::real, 2 / 3::float8, true, timestamp '2024-06-01 23:00', 'a '::char(3));
EXECUTE convert ('7', NULL, 1, 2, '2024-06-01', NULL);
EXECUTE convert ('7'::text, 0, 0, '', NULL, '');
EXECUTE convert (true, 0, 0, '', NULL, '');
EXECUTE convert ('x', 0, 0, '', NULL, '');
SET statement_timeout = 90000.4;
SHOW statement_timeout;
SET statement_timeout = '1e5';
SHOW statement_timeout;
SELECT set_config('app.depot', '7', false), current_setting('app.depot'), current_setting('App.Depot')::int + 1;
SELECT current_setting('app.depot'), set_config('app.' || 'depot', '8', false), (SELECT current_setting('app.depot', true)), current_setting('app.other', true);
SELECT set_config('app.depot', id::text, false), current_setting('app.depot'), set_config('app.depot', 'z', false), current_setting('app.depot') FROM events;
SET TimeZone = 'Asia/Tokyo';
PREPARE early AS SELECT id, seen_at::date, timestamptz '2024-06-01 12:00' FROM events WHERE seen_at < '2024-06-01 12:00';
SET TimeZone = 'America/Denver';
EXECUTE early;
SELECT id, seen_at::date, timestamptz '2024-06-01 12:00' FROM events WHERE seen_at < '2024-06-01 12:00';
