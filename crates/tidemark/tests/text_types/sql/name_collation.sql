CREATE TABLE labels (identifier name, label text);
INSERT INTO labels VALUES ('Été', 'Été'), ('Plain', 'Öl');
-- views: on
SELECT upper(identifier), lower(identifier::text) FROM labels;
SELECT identifier ILIKE 'éT%' AS a, identifier NOT ILIKE 'ÉT%' AS b, identifier ~ '^É' AS c FROM labels;
SELECT initcap(identifier), identifier ~* '^p\w+$' FROM labels WHERE identifier = 'Plain';
SELECT string_agg(label, ' ' ORDER BY label COLLATE "C") FROM labels;
