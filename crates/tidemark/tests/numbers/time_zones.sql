SELECT make_timestamptz(2024, 6, 1, 12, 0, 0, '+02');
SELECT timestamptz '2013-06-01 12:00 MSK';
SELECT make_timestamptz(2024, 6, 1, 12, 0, 0, '2');
CREATE TABLE readings (id int PRIMARY KEY, year int, zone text);
-- views: on
SELECT id, make_timestamptz(year, 6, 1, 12, 0, 0, zone) FROM readings;
SELECT id, make_timestamp(year, 6, 1, 12, 0, 0) AT TIME ZONE zone FROM readings;
SELECT id, make_timestamptz(year, 6, 1, 12, 0, 0) AT TIME ZONE zone FROM readings;
SELECT id, date_trunc('day', make_timestamptz(year, 6, 1, 22, 0, 0), zone) FROM readings;
SELECT id, (year || '-06-01 12:00 ' || zone)::timestamptz FROM readings;
INSERT INTO readings VALUES (1, 2024, '+02'), (2, 2024, '-05:30'), (3, 2024, 'UTC+2'), (4, 2013, 'MSK'), (5, 2009, 'MSK'), (6, 2020, 'MSK');
INSERT INTO readings VALUES (7, 1975, 'SGT'), (8, 2010, 'VET'), (9, 2024, 'CET'), (10, 2024, 'MET'), (11, 12345, 'Europe/Berlin'), (12, 1800, 'Asia/Tokyo');
-- views: off
SET TimeZone = 'GMT-03:00';
SELECT to_char(timestamptz '2024-06-01 12:00Z', 'HH24:MI TZ OF');
SET TimeZone = '+02:00';
SELECT to_char(timestamptz '2024-06-01 12:00Z', 'HH24:MI TZ OF'), current_setting('TimeZone');
SET TimeZone = 0;
SELECT to_char(timestamptz '2024-06-01 12:00Z', 'HH24:MI TZ OF');
SELECT current_setting('TimeZone');
SET TimeZone = 'utc+2';
SELECT current_setting('TimeZone');
SET TimeZone = 'UTC+02';
SELECT current_setting('TimeZone');
