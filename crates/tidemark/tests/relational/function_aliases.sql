CREATE TABLE orders (id int PRIMARY KEY, lines jsonb);
INSERT INTO orders VALUES (1, '[{"sku": "b"}, {"sku": "a"}]'), (2, '[]');
-- views: on
SELECT jsonb_agg(e) FROM jsonb_array_elements('[1,2]') e;
SELECT id, e->>'sku', e.value, to_jsonb(e) FROM orders, jsonb_array_elements(lines) e;
SELECT id, to_jsonb(e), e IS NULL FROM orders LEFT JOIN LATERAL jsonb_array_elements(lines) e ON true;
SELECT g + x, to_jsonb(g), to_jsonb(g.*) FROM generate_series(1, 2) g(x);
SELECT to_jsonb(g.*) FROM generate_series(1, 2) g;
SELECT jsonb_array_elements_text FROM jsonb_array_elements_text('["a"]');
SELECT to_jsonb(e) FROM jsonb_array_elements('[1,2]') WITH ORDINALITY e;
SELECT jsonb_agg(e) FROM jsonb_each('{"a": 1}') e;
SELECT (SELECT jsonb_agg(id) FROM jsonb_array_elements(lines) id) FROM orders;
INSERT INTO orders VALUES (3, '[{"sku": "c"}]');
