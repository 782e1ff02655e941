CREATE TABLE depots (id int, region text);
CREATE TABLE loads (depot int, kind int);
INSERT INTO depots VALUES (1, 'north'), (2, 'south');
INSERT INTO loads VALUES (1, 7), (1, 7), (2, 7), (3, 8);
-- views: on
SELECT (SELECT region FROM depots WHERE id = depot), kind, count(*) FROM loads GROUP BY GROUPING SETS (((SELECT region FROM depots WHERE id = depot), kind), ((SELECT region FROM depots WHERE id = depot)));
SELECT (SELECT region FROM depots WHERE id = depot) r, kind, count(*) FROM loads GROUP BY GROUPING SETS ((1, kind), (r), ((SELECT region FROM depots WHERE id = depot)), ());
SELECT (SELECT region FROM depots WHERE id = depot) a, (SELECT region FROM depots WHERE id = depot) b, count(*) FROM loads GROUP BY GROUPING SETS ((a), (b), (a, kind));
SELECT grouping((SELECT max(id) FROM depots)), kind, sum(count(*)) OVER (PARTITION BY (SELECT max(id) FROM depots)) FROM loads GROUP BY GROUPING SETS (((SELECT max(id) FROM depots), kind), ((SELECT max(id) FROM depots)), ());
SELECT (SELECT depot) + 1 AS next_depot, count(*) FROM loads GROUP BY GROUPING SETS (((SELECT depot) + 1, kind), ((SELECT depot) + 1));
INSERT INTO depots VALUES (3, 'north');
