-- Describes the publication $1 as one JSON value. It takes no lock on a table, except to print its row filter.
WITH RECURSIVE publication AS (
    SELECT xmin, * FROM pg_publication WHERE pubname = $1
), published AS (
    SELECT class.xmin, class.*, listed.schemaname, listed.attnames, listed.rowfilter
    FROM pg_publication_tables AS listed
    JOIN pg_namespace AS namespace ON nspname = schemaname
    JOIN pg_class AS class ON relnamespace = namespace.oid AND relname = tablename
    WHERE pubname = $1
), tree (root, member) AS (
    SELECT oid, oid FROM published
    UNION ALL
    SELECT root, inhrelid FROM tree JOIN pg_inherits ON inhparent = member JOIN pg_class ON oid = inhrelid WHERE relispartition
), ancestry (root, member) AS (
    SELECT oid, oid FROM published
    UNION ALL
    SELECT root, inhparent FROM ancestry JOIN pg_inherits ON inhrelid = member
), domains (domain_oid, base_oid, base_modifier, depth) AS (
    SELECT oid, typbasetype, typtypmod, 0 FROM pg_type WHERE typtype = 'd'
    UNION ALL
    SELECT domain_oid, typbasetype, typtypmod, depth + 1 FROM domains JOIN pg_type ON oid = base_oid WHERE typtype = 'd'
), keys AS (
    SELECT DISTINCT ON (indrelid) indrelid, indexrelid, ARRAY(
        SELECT attname FROM unnest(indkey) WITH ORDINALITY AS part (number, position)
        JOIN pg_attribute ON attrelid = indrelid AND attnum = number
        WHERE position <= indnkeyatts ORDER BY position
    ) AS names
    FROM pg_index
    WHERE (indisprimary OR indisreplident) AND indimmediate AND indisvalid AND indrelid IN (SELECT member FROM tree)
    ORDER BY indrelid, indisreplident DESC
), storage AS (
    SELECT root,
        json_object_agg(oid, relfilenode::int8) FILTER (WHERE relkind = 'r') AS files,
        count(DISTINCT (relreplident, names)) FILTER (WHERE relkind = 'r' OR oid = root) > 1 AS has_mixed_identities
    FROM tree JOIN pg_class ON oid = member LEFT JOIN keys ON indrelid = member
    GROUP BY root
), memberships AS (
    SELECT root, array_agg(entry ORDER BY entry) AS entries
    FROM ancestry JOIN pg_class ON oid = member, publication, LATERAL (
        SELECT oid::int8 FROM pg_publication_rel WHERE prpubid = publication.oid AND prrelid = member
        UNION ALL
        SELECT oid::int8 FROM pg_publication_namespace WHERE pnpubid = publication.oid AND pnnspid = relnamespace
        UNION ALL
        -- This row changes when a table moves to another schema and back.
        SELECT pg_depend.xmin::text::int8 FROM pg_depend, pg_publication_namespace
        WHERE classid = 'pg_class'::regclass AND objid = member AND refclassid = 'pg_namespace'::regclass
            AND pnpubid = publication.oid AND pnnspid = refobjid
    ) AS membership (entry)
    GROUP BY root
), object_names (type_name, name) AS NOT MATERIALIZED (
    -- The text of a value of these types is the current name of an object.
    SELECT 'regclass', oid || oid::regclass::text FROM pg_class WHERE oid >= 16384 AND relpersistence <> 't' AND relnamespace <> 'pg_toast'::regnamespace
    UNION ALL SELECT 'regtype', oid || oid::regtype::text FROM pg_type WHERE oid >= 16384
    UNION ALL SELECT 'regproc', oid || oid::regprocedure::text FROM pg_proc WHERE oid >= 16384
    UNION ALL SELECT 'regoper', oid || oid::regoperator::text FROM pg_operator WHERE oid >= 16384
    UNION ALL SELECT 'regcollation', oid || oid::regcollation::text FROM pg_collation WHERE oid >= 16384
    UNION ALL SELECT 'regconfig', oid || oid::regconfig::text FROM pg_ts_config
    UNION ALL SELECT 'regdictionary', oid || oid::regdictionary::text FROM pg_ts_dict
    UNION ALL SELECT 'regnamespace', oid || nspname::text FROM pg_namespace
    UNION ALL SELECT unnest(ARRAY['regrole', 'aclitem']), oid || rolname::text FROM pg_roles
), name_columns AS MATERIALIZED (
    SELECT DISTINCT attrelid, ltrim(typname, '_') AS column_type
    FROM published JOIN pg_attribute ON attrelid = published.oid AND attname = ANY (attnames)
    LEFT JOIN domains ON domain_oid = atttypid
    JOIN pg_type ON pg_type.oid = coalesce(base_oid, atttypid)
    WHERE typname ~ '^_?(reg|aclitem)' AND pg_type.oid < 16384
), name_hashes AS (
    SELECT attrelid, (SELECT sum(hashtext(name)) FROM object_names WHERE starts_with(column_type, type_name)) AS hash FROM name_columns
), used_types AS (
    SELECT atttypid AS oid FROM pg_attribute WHERE atttypid >= 16384
    UNION
    SELECT base_oid FROM domains
), type_definitions (oid, definition) AS (
    SELECT oid, enumlabel::text FROM pg_enum
    UNION ALL
    SELECT oid, ARRAY(SELECT attnum FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0 AND NOT attisdropped ORDER BY 1)::text
    FROM pg_type WHERE typtype = 'c' AND (oid IN (TABLE used_types) OR typarray IN (TABLE used_types))
)
SELECT json_build_object(
    'publishes_all_changes', pubinsert AND pubupdate AND pubdelete AND pubtruncate,
    'type_definitions', (SELECT coalesce(json_object_agg(oid, definition), '{}') FROM type_definitions),
    'tables', ARRAY(
        SELECT json_build_object(
            'name', json_build_object('schema', schemaname, 'item', relname),
            'oid', published.oid::int8,
            'is_partitioned', relkind = 'p',
            'row_filter', rowfilter,
            'memberships', publication.xmin::text::int8 || entries,
            'object_name_hash', (SELECT sum(hash) FROM name_hashes WHERE attrelid = published.oid),
            'files', coalesce(files, '{}'),
            'last_transaction_id', (
                -- A table that a publication names cannot become unlogged.
                SELECT published.xmin::text::int8 FROM pg_publication_rel
                WHERE prpubid = publication.oid AND prrelid = published.oid
                    AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = published.oid AND pg_attribute.xmin = published.xmin)
            ),
            'has_mixed_identities', has_mixed_identities,
            'key_index', indexrelid::int8,
            'key_names', coalesce(names, '{}'),
            'attribute_count', relnatts,
            'columns', ARRAY(
                SELECT json_build_object(
                    'number', attnum,
                    'name', attname,
                    'declared_type', json_build_array(atttypid::int8, atttypmod),
                    'base_type', coalesce(
                        (SELECT json_build_array(base_oid::int8, base_modifier) FROM domains WHERE domain_oid = atttypid ORDER BY depth DESC LIMIT 1),
                        json_build_array(atttypid::int8, atttypmod)
                    ),
                    'missing_value', CASE WHEN atthasmissing THEN array_to_string(attmissingval, '') END
                )
                FROM pg_attribute
                WHERE attrelid = published.oid AND attnum > 0 AND attname = ANY (attnames)
                    -- Earlier versions list generated columns, but do not send them.
                    AND (attgenerated = '' OR current_setting('server_version_num')::int >= 180000)
                ORDER BY attnum
            )
        )
        FROM published
        JOIN storage ON storage.root = published.oid
        LEFT JOIN memberships ON memberships.root = published.oid
        LEFT JOIN keys ON indrelid = published.oid
    )
)
FROM publication
