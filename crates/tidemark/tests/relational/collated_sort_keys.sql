CREATE TABLE docks (id int PRIMARY KEY, code text);
INSERT INTO docks VALUES (1, 'az'), (2, 'by'), (3, 'cy');
CREATE VIEW first_dock AS SELECT reverse(code) AS code FROM docks GROUP BY id ORDER BY code COLLATE "C" LIMIT 1;
-- views: on
TABLE first_dock;
SELECT reverse(code) AS code FROM docks ORDER BY code COLLATE "POSIX" LIMIT 2;
SELECT DISTINCT ON (code COLLATE "C") right(code, 1) AS code FROM docks;
INSERT INTO docks VALUES (4, 'ay');
-- views: off
SELECT reverse(code) AS code FROM docks GROUP BY code ORDER BY (code COLLATE "default") DESC;
SELECT DISTINCT code COLLATE "C" FROM docks ORDER BY code COLLATE "C";
SELECT code AS label FROM docks ORDER BY label COLLATE "C";
SELECT code, count(*) FROM docks GROUP BY ROLLUP (code) ORDER BY code COLLATE "C";
SELECT string_agg(DISTINCT code COLLATE "C", ',' ORDER BY code COLLATE "C") FROM docks;
SELECT id, rank() OVER (ORDER BY code COLLATE "C") FROM docks;
