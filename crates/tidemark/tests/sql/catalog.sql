CREATE TABLE t (id int, name varchar(20) NOT NULL, "Amount" numeric(8,2) DEFAULT 0, tags text[], PRIMARY KEY (name, id), CHECK (id > 0));
CREATE TABLE h (a bigint);
ALTER TABLE h ADD COLUMN b timestamptz;
CREATE INDEX h_index ON h (b, a);
CREATE VIEW v AS SELECT id FROM t;
CREATE MATERIALIZED VIEW m AS SELECT name, count(*) FROM t GROUP BY name;
SELECT relname, relkind, relnatts, relchecks, relhasindex, pg_table_is_visible(c.oid), pg_get_userbyid(relowner), amname
  FROM pg_class c LEFT JOIN pg_am ON pg_am.oid = relam WHERE relnamespace = 'script'::regnamespace;
SELECT attrelid::regclass, attname, attnum, format_type(atttypid, atttypmod), atttypid::regtype, attnotnull, pg_get_expr(adbin, adrelid)
  FROM pg_attribute LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
  WHERE attrelid IN ('t'::regclass, 'script.h'::regclass, 'm'::regclass) AND attnum > 0;
SELECT indexrelid::regclass::text, indkey, indkey[0], indisprimary, pg_get_indexdef(indexrelid), pg_get_indexdef(indexrelid, 1, true)
  FROM pg_index WHERE indrelid IN (to_regclass('t'), to_regclass('H'));
SELECT conname, contype, conkey, pg_get_constraintdef(oid, true) FROM pg_constraint WHERE conrelid = 't'::regclass;
SELECT attname, ord FROM (SELECT indrelid, unnest(indkey) AS number, generate_subscripts(indkey, 1) AS ord FROM pg_index) i
  JOIN pg_attribute ON attrelid = indrelid AND attnum = number WHERE indrelid = 't'::regclass ORDER BY ord;
SELECT typname, typlen, typtype, typcategory, typelem, typarray, typinput = 'array_in'::regproc FROM pg_type WHERE oid IN (23, 1007, 1043, 3802);
SELECT table_name::text, column_name::text, ordinal_position::int, is_nullable::text, data_type::text, character_maximum_length::int,
  numeric_precision::int, numeric_scale::int, udt_name::text FROM information_schema.columns WHERE table_schema = 'script';
SELECT table_name::text, table_type::text FROM information_schema.tables WHERE table_schema = current_schema;
SELECT tablename, indexname, indexdef FROM pg_indexes WHERE schemaname = 'script';
SELECT current_schema(), current_schemas(true), current_schemas(false), current_database(), current_user, to_regclass('missing'), 'pg_class'::regclass;
SELECT (name || '')::regclass FROM (VALUES ('t'), (NULL)) z(name);
SELECT 'missing'::regclass;
SELECT 'missing'::text::regnamespace;
SELECT set_config('application_name', 'script', false), 1;
SELECT current_setting(name), current_setting(name || '.x', true) FROM (VALUES ('DateStyle'), (NULL)) z(name);
SELECT current_setting(name) FROM (VALUES ('missing')) z(name);
SELECT current_setting('application_name'), current_setting('missing.setting', true);
