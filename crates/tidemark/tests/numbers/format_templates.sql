SELECT to_char(date '2024-03-25', '"week \"W\" of" YYYY');
SELECT to_char(0.1::float8, '0.99999999999999999999');
CREATE TABLE invoices (id int PRIMARY KEY, day date, amount numeric, ratio real, source text);
-- views: on
SELECT id, to_char(day, 'FMDDth "of" FMMonth, Y,YYY B.C. \"RM\"') FROM invoices;
SELECT to_char(amount, '$9,999.00') AS a, to_char(amount, 'FM9990.99PR') AS b, to_char(amount, '9999S') AS c FROM invoices;
SELECT id, to_char(ratio, 'FM990.99999999%') FROM invoices;
SELECT id, to_timestamp(source, 'YYYY-DDD HH24:MI TZH:TZM') FROM invoices;
INSERT INTO invoices VALUES (1, '2024-03-22', 1234.565, 1.1, '2024-060 10:30 +05:30'), (2, '0044-03-13 BC', -0.5, 0.3, '2023-365 23:00 -08:00');
