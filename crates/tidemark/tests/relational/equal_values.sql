CREATE TABLE t (id int PRIMARY KEY, span interval, amount numeric, ratio float8, document jsonb);
CREATE TABLE labels (label text PRIMARY KEY);
INSERT INTO labels VALUES ('1 day'), ('2.5'), ('0'), ('{2.5}'), ('{"a": 2.5}');
INSERT INTO t VALUES (1, '1 day', 2.5, 0, '{"a": 2.5}'), (2, '24 hours', 2.500, '-0', '{"a": 2.50}');
-- views: on
SELECT id, span::text IN (TABLE labels) a, amount::text IN (TABLE labels) b, ratio::text NOT IN (TABLE labels) c FROM t;
SELECT id FROM t WHERE document::text = ANY (TABLE labels) OR id > 9;
SELECT id, (last_value(span) OVER (PARTITION BY id))::text IN (TABLE labels) a FROM t;
SELECT id, (SELECT amount FROM t WHERE id = o.id)::text IN (TABLE labels) a FROM t o;
SELECT id, (SELECT amount FROM t WHERE id + 1 = o.id + 1)::text IN (TABLE labels) a FROM t o;
SELECT id, (SELECT sum(amount) FROM t WHERE id = o.id)::text IN (TABLE labels) a FROM t o;
SELECT id, ARRAY(SELECT amount FROM t WHERE id = o.id)::text IN (TABLE labels) a FROM t o;
SELECT id, sum(amount)::text IN (TABLE labels) a FROM t GROUP BY id;
SELECT id, amount::text IN (TABLE labels) a FROM t GROUP BY id;
SELECT id, (amount + 0)::text IN (TABLE labels) a FROM t GROUP BY id, amount + 0;
SELECT id, (amount + 0)::text IN (TABLE labels) a FROM t GROUP BY id, ROLLUP (amount + 0);
SELECT id, unnest(ARRAY[span]) a, unnest(ARRAY[amount, amount]) b FROM t;
SELECT id, a, b FROM t, unnest(ARRAY[span], ARRAY[ratio]) u (a, b);
INSERT INTO t VALUES (3, '24 hours', 2.50, '-0', '{"a": 2.500}');
DELETE FROM t WHERE id = 2;
-- views: off
SELECT id, value::text IN (TABLE labels) FROM t, jsonb_each(document);
WITH RECURSIVE r (n, span) AS (SELECT 0, span FROM t UNION ALL SELECT n + 1, span FROM r JOIN labels ON n::text = label) TABLE r;
UPDATE t SET ratio = (span::text IN (TABLE labels))::int RETURNING id, ratio;
DELETE FROM t WHERE amount::text NOT IN (TABLE labels) OR id > 9 RETURNING id;
