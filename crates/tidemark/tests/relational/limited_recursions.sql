CREATE TABLE docks (id int PRIMARY KEY, code text);
CREATE TABLE slots (n int, code int);
INSERT INTO docks VALUES (1, 'n/a'), (2, '3'), (3, '2');
-- views: on
SELECT n, code FROM slots;
INSERT INTO slots VALUES (0, 0);
-- views: off
SET statement_timeout = '60s';
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT code::int FROM r JOIN docks ON id = least(n + 1, 2) LIMIT 3;
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT n, code::int FROM docks JOIN r ON id = 2 + n % 2 LIMIT 2 OFFSET 3;
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT n, code::int FROM r JOIN docks ON id = 2 AND n > id * 200 LIMIT 3;
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT 12 / (4 - n) FROM r JOIN docks ON id = least(n, 3) LIMIT 3;
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT code::int FROM r JOIN docks ON id = least(n, 1) LIMIT 3;
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT (SELECT code FROM docks WHERE id = d.code::int) FROM r JOIN docks d ON id = 3 AND n > id * 9 LIMIT 2;
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT 60 / n FROM r WHERE n NOT IN (SELECT id FROM docks) LIMIT 2;
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT count(*) FROM (SELECT code FROM r JOIN docks ON id = least(n - 50, 3) LIMIT 7) s;
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 900) SELECT 9000 / n FROM r JOIN docks ON n = id * 290 LIMIT 5;
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT 60 / n FROM (SELECT n FROM r JOIN docks ON id = least(n - 50, 3) LIMIT 3) s LIMIT 1000;
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT 600 / n FROM (SELECT n FROM r JOIN docks ON id = least(n - 50, 3) LIMIT 5) s ORDER BY n DESC LIMIT 2;
PREPARE first_codes (int) AS WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT code::int FROM r JOIN docks ON id = 2 AND n > id * 9 LIMIT $1;
EXECUTE first_codes (2);
EXECUTE first_codes (0);
BEGIN;
INSERT INTO docks VALUES (4, '8');
INSERT INTO slots WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT n, code::int FROM r JOIN docks ON id = 4 AND n > id * 9 LIMIT 2;
COMMIT;
TABLE slots;
