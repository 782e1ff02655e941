CREATE TABLE keys (columns int2vector);
INSERT INTO keys VALUES ('4 5 6'), (NULL);
SELECT (columns::int2[])[1], array_position(columns::int2[], 5::int2), array_upper(columns::int2[], 1) FROM keys;
SELECT 5 = ANY (columns::int2[]), array_to_string(columns::int2[], ','), (columns::int2[])[0:1] FROM keys;
SELECT unnest(columns::int2[]), generate_subscripts(columns::int2[], 1) FROM keys;
