SELECT format('%*s|%-*s|%1$*3$s|%*5$L', 4, 'a', 3, 'b', -5, 'c'), true::name, nullif('a'::name, 'b'::text);
SELECT format_type(1042, -1), format_type(1015, 14), format_type(1114, 3), pg_encoding_to_char(8);
SELECT format('%1-2s', 'a');
SELECT decode('\x61', 'escape');
SELECT to_regtype('23');
SELECT initcap('a1b_c'), substring('abc', '2', '1'), substring('foobar' FROM '%#"o_b#"%' FOR '#');
CREATE TABLE "Dock.s" (id int);
SELECT name, to_regclass(name)::text FROM (VALUES (' Script . "Dock.s"'), ('"Dock".s'), ('dock-7')) AS names (name);
SELECT 'char'::regtype::text, '"char"[]'::regtype::text, 'float(3)'::regtype::text, ((ARRAY[1, 2, 3])[2:3])[1];
