CREATE TABLE docs (id int, version int, tags text[], PRIMARY KEY (id, version));
INSERT INTO docs VALUES (1, 1, '{old}'), (1, 2, '{z,a,m}'), (2, 1, '{b,a}'), (3, 1, '{c}'), (3, 2, '{}');
-- views: on
SELECT DISTINCT ON (id) id, unnest(tags) FROM docs ORDER BY id, version DESC;
SELECT DISTINCT ON (id) version, upper(unnest(tags)), generate_series(1, 2) FROM docs ORDER BY id, version DESC;
SELECT DISTINCT ON (id) id, unnest(tags) FROM docs ORDER BY id, version DESC LIMIT 2;
SELECT DISTINCT ON (id) id, unnest(tags) t FROM docs ORDER BY id, t;
SELECT DISTINCT ON (id) id, unnest(tags) FROM docs WHERE id = 2;
SELECT DISTINCT ON (id) id, unnest(array_agg(version)) FROM docs GROUP BY id, version ORDER BY id, version;
INSERT INTO docs VALUES (2, 2, '{y,x}');
