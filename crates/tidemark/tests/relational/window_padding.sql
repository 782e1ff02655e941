CREATE TABLE gates (id int PRIMARY KEY, code char(3));
INSERT INTO gates VALUES (1, 'A'), (2, 'BB');
-- views: on
SELECT first_value(code) OVER w, last_value(code) OVER w, lead(code) OVER w, max(code) OVER w FROM gates WINDOW w AS (ORDER BY id);
SELECT octet_length(c), c LIKE 'A__' FROM (SELECT last_value(code) OVER (ORDER BY id) c FROM gates) s;
INSERT INTO gates VALUES (0, '');
