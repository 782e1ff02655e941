-- No row divides by zero. The value of a subquery that an earlier conjunct skips must not either.
CREATE TABLE loads (id int PRIMARY KEY, dock int);
CREATE TABLE rates (dock int, amount int);
CREATE TABLE parameters (value text);
INSERT INTO loads VALUES (1, 1), (2, 2);
INSERT INTO rates VALUES (1, 10), (3, 30);
INSERT INTO parameters VALUES ('10');
-- views: on
SELECT id, amount FROM loads l LEFT JOIN rates r ON r.dock = l.dock AND r.amount = 100 / coalesce((SELECT max(value::int) FROM parameters), 0);
SELECT id, amount FROM loads l LEFT JOIN rates r ON r.dock = l.dock AND r.amount = 10 / (SELECT count(*) FROM parameters WHERE value::int > 1);
SELECT id, amount FROM rates r RIGHT JOIN loads l ON NOT (r.dock <> l.dock OR r.amount <> 10 / (SELECT count(*) FROM parameters WHERE value::int > 1));
SELECT id FROM loads l WHERE EXISTS (SELECT FROM rates r WHERE r.dock = l.dock AND r.amount = 10 / (SELECT count(*) FROM parameters WHERE value::int > 1));
INSERT INTO rates VALUES (2, 10);
DELETE FROM rates WHERE dock = 1;
-- views: off
SELECT count(*) FROM loads l LEFT JOIN rates r ON r.dock = l.dock AND r.amount = (SELECT 'pg_class'::text)::regclass::oid::int;
