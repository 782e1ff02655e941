CREATE TABLE t (i int, b bigint, n numeric(6,2), f float8, s text, v varchar(5), ts timestamp, j jsonb, a int[]);
INSERT INTO t VALUES (1, 10, 1.5, 0.5, 'Ab', 'x', '2030-03-04 05:06:07', '{"k": [1, 2]}', '{1,2}'),
  (NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL);
-- Lexical rules.
SELECT 'it''s', E'a\tb\x41\101\u00e9\'', $$a'b$$, $q$x$$y$q$, 'con'
  'tinued' /* nested /* comment */ */ AS "Q""n";
SELECT 1., .5, 1e3, 1.5E-2, 2147483648, -2147483648, 9223372036854775808, - - 1, +1, 2*-3, 1<-1, 1!=2;
SELECT 1 AS from, 2 a, 5 end, 3 "B", 4 AS aaaaaaaaaabbbbbbbbbbccccccccccddddddddddeeeeeeeeeeffffffffffgggggggggg;
SELECT 'unterminated;
SELECT 1x;
SELECT "";
SELECT 1 +;
SELECT 1 FROM;
SELEC 1;
SELECT 1 < 2 < 3;
SELECT E'\xff';
-- Precedence.
SELECT -2 ^ 2, 2 + 3 * 4 ^ 2, 2 ^ 3 ^ 2, 7 - 2 - 1, 'a' || 1 + 2, NOT 1 = 2 AND false OR true, 1 = 1 IS TRUE, -1::text IS NULL;
SELECT -2 ^ 2, 2 + 3 * 4 ^ 2, 2 ^ 3 ^ 2, 7 - 2 - 1, 'a' || 1 + 2, NOT 1 = 2 AND false OR true, 1 = 1 IS TRUE, ~1 + 1, @ -2;
SELECT 2 BETWEEN 1 AND 3 AND false, 2 NOT BETWEEN SYMMETRIC 3 AND 1, 1 IN (1) = true, NOT NULL IS NULL, 1 ISNULL, 1 NOTNULL;
SELECT ((SELECT 1) + 2), ((SELECT 1) UNION (SELECT 1)), 1 IN ((SELECT 1), 2), 1 IN ((SELECT 1)) FROM ((SELECT 1) a CROSS JOIN ((SELECT 2)) b);
-- Result column names.
SELECT i::text, 1::int, '1'::numeric(4,1), CAST(1 AS double precision), true, abs(i), CASE WHEN true THEN 1 END, CASE WHEN true THEN 1 ELSE i END,
  coalesce(i, 0), nullif(i, 1), greatest(i, b), ARRAY[i], a[1], EXISTS (SELECT), (SELECT 1 AS one), (SELECT max(i) FROM t), DATE '2030-01-01' FROM t;
SELECT extract(year FROM ts), substring(s FROM 2), substring(s FOR 1), substring(s, 1, 1), position('b' IN s), trim(s), trim(LEADING 'A' FROM s),
  trim(TRAILING FROM s), overlay(s PLACING 'x' FROM 1 FOR 1), ts AT TIME ZONE 'America/New_York', date(ts), pg_catalog.lower(s) FROM t;
-- Types.
SELECT 1::smallint, 1::int8, 1::float(10), 1::float, 1::real, 1.55::decimal(3,1), 'abc'::char, 'abc'::character(2), 'abc'::character varying(2),
  'a'::"char", 't'::boolean, '2030-01-01'::timestamp with time zone, '2030-01-01'::timestamp(6) without time zone, '{1}'::int ARRAY, '{a}'::pg_catalog.text[];
SELECT TIMESTAMP WITH TIME ZONE '2030-01-01 00:00+02', DOUBLE PRECISION '1.5', INTERVAL '90' DAY, INTERVAL '1 day 2 hours', INTERVAL '-3' MONTH, 1e300::float8;
SELECT 1::missing;
SELECT 'x'::int;
SELECT 1::numeric(0);
SELECT true::date;
SELECT ARRAY[];
SELECT ARRAY[]::text[], ARRAY['1', '2']::int[], ARRAY[1, 2.5], ARRAY[NULL];
SELECT missing(1);
SELECT i + s FROM t;
SELECT CASE WHEN true THEN i ELSE s END FROM t;
SELECT CASE WHEN i THEN 1 END FROM t;
SELECT i = ANY (i) FROM t;
SELECT (1, 2) = (1, 2, 3);
SELECT pg_typeof(i + b), pg_typeof(n * f), pg_typeof(coalesce(v, s)), pg_typeof(NULL), pg_typeof(CASE WHEN true THEN v ELSE v END) FROM t;
-- Volatile expressions are evaluated once for each row.
SELECT count(z), count(DISTINCT z) FROM (SELECT CASE floor(random() * 2) WHEN 0 THEN 'a' WHEN 1 THEN 'b' END z FROM generate_series(1, 200)) s;
SELECT count(*), count(DISTINCT r) FROM (SELECT random() r FROM generate_series(1, 200)) s WHERE r = r;
SELECT count(DISTINCT r), count(DISTINCT (SELECT random())) FROM (SELECT generate_series(1, 200), random() r) s;
WITH w AS (SELECT random() r FROM generate_series(1, 200)) SELECT count(*) FROM w JOIN w z USING (r);
SELECT count(DISTINCT r) FROM generate_series(1, 200) g, LATERAL (SELECT g + random() r) z;
SELECT count(*) BETWEEN 1 AND 199 FROM generate_series(1, 200), (SELECT 1) z WHERE random() < 0.5;
-- Parameter types.
SELECT i FROM t WHERE i = $1 AND s = $2 AND n > $3 AND b = ANY ($4) AND ts BETWEEN $5 AND $6 AND v = $7 LIMIT $8 OFFSET $9;
SELECT $1, $2::int + $3, coalesce($4, f), i IN ($5, $6), s LIKE $7, CASE WHEN $8 THEN $9 ELSE n END, ts + $10 FROM t;
SELECT $1 UNION SELECT b FROM t;
SELECT i FROM t WHERE $1::text IS NULL OR s = $1;
INSERT INTO t (i, n, v, j) VALUES ($1, $2, $3, $4), ($5, DEFAULT, 'x', NULL) RETURNING i, v;
INSERT INTO t (b, ts) SELECT $1, $2;
UPDATE t SET f = $2, i = i + $3 WHERE b = $1;
-- views: on
SELECT i IN (1, 2), i IN (2, NULL), i NOT IN (b, 2), s IN ('Ab', 'c'), v IN ('x', 'y'), n IN (1, 1.5), i IN (1.5, 1), (i, s) IN ((1, 'Ab'), (2, 'c')) FROM t;
SELECT i = ANY (a), i < ALL (a), i = ANY ('{1,5}'), s LIKE ANY (ARRAY['A%', 'z']), n = ANY (a), i <> ALL (ARRAY[]::int[]), s NOT ILIKE ALL ('{a%}') FROM t;
SELECT (i, b) = (1, 10), (i, b) <> (1, 11), (i, b) < (1, 11), (1, b) >= (0, 11), (i, 2) < (1, 1), (i, b) IS NULL, (i, 1) IS NULL, (i, 1) IS NOT NULL FROM t;
SELECT i IS DISTINCT FROM b, i IS NOT DISTINCT FROM NULL, (i, s) IS DISTINCT FROM (1.0, 'Ab'), (i = 1) IS NOT FALSE, (i = 1) IS UNKNOWN FROM t;
SELECT CASE i WHEN 1 THEN 'one' WHEN 1.5 THEN 'other' END, CASE WHEN i = 1 THEN b WHEN i / (i - 1) > 0 THEN n ELSE 0 END, CASE s WHEN 'Ab' THEN 1 END FROM t;
SELECT s LIKE 'A_', s NOT LIKE 'A#_' ESCAPE '#', s ILIKE 'ab', s ~ '^A', s OPERATOR(pg_catalog.!~) 'b' COLLATE "C", j -> 'k' ->> 0, j @> '{}' FROM t;
SELECT s SIMILAR TO '(A|B)%', s NOT SIMILAR TO 'A#_' ESCAPE '#', a[2:], a[:1], a[1:b], a[b - 8], make_interval(days => i, secs => f), make_interval(1, i) FROM t;
UPDATE t SET i = 2, s = 'c' WHERE i IS NULL;
