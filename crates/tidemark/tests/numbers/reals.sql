SELECT @ (-1.1::real);
SELECT 16777217 IN (16777216::real, 1::real);
CREATE TABLE weights (id int PRIMARY KEY, weight real);
-- views: on
SELECT id, @ weight FROM weights;
SELECT id, id IN (16777216::real, 1::real) AS a, id NOT IN (16777216::real, 1::real) AS b, weight IN (-1.1, 2) AS c, weight IN (-1.1) AS d FROM weights;
SELECT id, sum(weight), avg(weight) FROM weights GROUP BY id;
INSERT INTO weights VALUES (1, -1.1), (16777216, '-0'), (16777217, 0.3);
