CREATE TABLE ports (code char(4) PRIMARY KEY, country char(3), label bpchar, name text, alias varchar(9));
INSERT INTO ports VALUES ('ab', 'de', 'ab ', 'ab ', 'ab '), ('wxyz', 'é', 'x', 'wxyz', 'x'), ('', NULL, '  ', '', ' ');
SELECT 'ab'::char(4) LIKE 'ab', 'ab '::bpchar, 'ab '::bpchar::text, 'ab '::bpchar::char(5), '{"a  "}'::bpchar[];
SELECT '1'::char(3)::int, '1'::char(3)::json, 'ab'::char(3)::bytea, 'ab'::char(3)::name, 'ab'::char(3)::varchar(5);
-- views: on
SELECT code LIKE 'ab', code LIKE 'ab__', code NOT ILIKE '%B', code ~ 'b$', code !~* 'B ', code SIMILAR TO 'ab +',
    name LIKE code, label LIKE 'ab_', code LIKE ANY (ARRAY['ab', 'w%']), regexp_replace(code, '$', '.') FROM ports;
SELECT concat(code, label), concat_ws('|', code, country), format('%s|%L|%I', code, label, code), code || label,
    quote_literal(code), octet_length(code), octet_length(country), length(label), bit_length(code), upper(label) FROM ports;
SELECT to_json(code), jsonb_build_object(code, label), row_to_json(ports), ROW(code, label)::text FROM ports;
SELECT ARRAY[code], ARRAY[code, country], (ARRAY[code])[1], array_to_string(ARRAY[code] || country, '|'),
    ARRAY[code]::text[], array_position(ARRAY[label], code), ARRAY[code] = ARRAY[label] FROM ports;
SELECT coalesce(country, code), CASE WHEN name > 'b' THEN 'z ' ELSE code END, nullif(code, 'wxyz'), greatest(code, country),
    code::bpchar, coalesce(country, 'x') LIKE 'de', coalesce(country, name) FROM ports;
SELECT min(country), max(label), array_agg(code ORDER BY code), json_agg(code ORDER BY code),
    jsonb_object_agg(code, country), string_agg(code, '|' ORDER BY code), ARRAY(SELECT code FROM ports ORDER BY 1) FROM ports;
SELECT code FROM ports UNION ALL SELECT country FROM ports;
SELECT lag(code) OVER (ORDER BY code), lead(code, 1, country) OVER (ORDER BY code), max(country) OVER () FROM ports;
SELECT code, code = label, code = name, code = alias, label = name, code IN ('ab ', 'c'), code = ANY ('{"ab   "}') FROM ports;
SELECT code, label FROM ports WHERE code = 'ab      ' AND label = 'ab';
SELECT a.code, b.label FROM ports a JOIN ports b ON a.code = b.label;
SELECT code, (SELECT octet_length(p.label) FROM ports WHERE code = 'wxyz') FROM ports p;
INSERT INTO ports VALUES ('cd', 'fr', 'ab     ', 'cd', 'cd');
INSERT INTO ports (code) VALUES ('cd ');
UPDATE ports SET label = code WHERE code = 'ab';
