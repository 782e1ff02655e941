SELECT * FROM site.scans ORDER BY id;
SELECT dock, load FROM site.busy;
SELECT * FROM site.all_notes ORDER BY body;
SELECT * FROM "Notes" ORDER BY body;
SELECT relname, relkind, pg_get_userbyid(relowner), reloptions, coalesce(array_to_string(relacl, ',') LIKE '%clerk=ar/%', false)
FROM pg_class WHERE relnamespace IN ('site'::regnamespace, 'public'::regnamespace) ORDER BY relname;
SELECT conname, contype FROM pg_constraint WHERE conrelid = 'site.scans'::regclass ORDER BY conname;
SELECT col_description('site.scans'::regclass, 3), obj_description('site'::regnamespace, 'pg_namespace');
INSERT INTO site.audits (id) VALUES (3);
SELECT id, origin::text, inputs::text[], home::text, relation FROM site.audits JOIN site.audit_ids USING (id) ORDER BY id;
DELETE FROM site.audits WHERE id = 3;
SELECT count(*) FROM pg_constraint WHERE conrelid = 'site.audits'::regclass;
