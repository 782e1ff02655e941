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
    SELECT root, inhrelid FROM tree JOIN pg_inherits ON inhparent = member JOIN pg_class ON oid = inhrelid
    WHERE relispartition AND NOT inhdetachpending
), ancestry (root, member) AS (
    SELECT oid, oid FROM published
    UNION ALL
    SELECT root, inhparent FROM ancestry JOIN pg_inherits ON inhrelid = member
), domains (domain_oid, base_oid, base_modifier, depth) AS (
    SELECT oid, typbasetype, typtypmod, 0 FROM pg_type WHERE typtype = 'd'
    UNION ALL
    SELECT domain_oid, typbasetype, typtypmod, depth + 1 FROM domains JOIN pg_type ON oid = base_oid WHERE typtype = 'd'
), keys AS (
    SELECT DISTINCT ON (indrelid) indrelid, indexrelid, CASE WHEN indisreplident THEN indexrelid || ':' || xmin END AS identity_version, ARRAY(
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
        count(DISTINCT (relreplident, names)) FILTER (WHERE relkind = 'r' OR oid = root) > 1 AS has_mixed_identities,
        md5(string_agg(identity_version, ',' ORDER BY oid) FILTER (WHERE oid <> root)) AS identity_version,
        min(relname::text) FILTER (WHERE relkind = 'f' OR (relkind = 'r' AND relpersistence <> 'p')) AS unlogged_member
    FROM tree JOIN pg_class ON oid = member LEFT JOIN keys ON indrelid = member
    GROUP BY root
), attachments AS (
    -- A partition that is detached and attached again has a new row.
    SELECT root, md5(string_agg(member || ':' || pg_inherits.xmin, ',' ORDER BY member)) AS version
    FROM (TABLE tree UNION TABLE ancestry) AS relatives
    JOIN pg_inherits ON inhrelid = member JOIN pg_class ON oid = member AND relispartition
    GROUP BY root
), filter_keys AS (
    -- Attaching a table gives all its columns new rows.
    SELECT root,
        array_agg(member::int8 ORDER BY member) FILTER (WHERE pubviaroot OR member = root) AS relation_oids,
        array_agg(member::int8 ORDER BY member) FILTER (WHERE pubviaroot AND NOT relispartition) AS attachable_oids,
        string_agg((
            SELECT min(xmin::text::int8) FROM pg_attribute WHERE attrelid = member AND attnum > 0 AND NOT attisdropped
        )::text, ',' ORDER BY member) FILTER (WHERE pubviaroot AND NOT relispartition) AS column_version
    FROM ancestry JOIN pg_class ON oid = member, publication
    WHERE NOT puballtables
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
    -- The text of a value of these types is the current name of an object. An xmin also shows a rename that was reverted.
    SELECT 'regclass', oid || oid::regclass::text || coalesce((SELECT xmin::text FROM pg_type WHERE oid = reltype), '')
    FROM pg_class WHERE oid >= 16384 AND relpersistence <> 't' AND relnamespace <> 'pg_toast'::regnamespace
    UNION ALL SELECT 'regtype', oid || oid::regtype::text || xmin FROM pg_type WHERE oid >= 16384
    UNION ALL SELECT 'regproc', oid || oid::regprocedure::text || xmin FROM pg_proc WHERE oid >= 16384
    UNION ALL SELECT 'regoper', oid || oid::regoperator::text || xmin FROM pg_operator WHERE oid >= 16384
    UNION ALL SELECT 'regcollation', oid || oid::regcollation::text || xmin FROM pg_collation WHERE oid >= 16384
    UNION ALL SELECT 'regconfig', oid || oid::regconfig::text || xmin FROM pg_ts_config
    UNION ALL SELECT 'regdictionary', oid || oid::regdictionary::text || xmin FROM pg_ts_dict
    UNION ALL SELECT 'regnamespace', oid || nspname::text || xmin FROM pg_namespace
    UNION ALL SELECT unnest(ARRAY['regrole', 'aclitem']), oid || rolname::text FROM pg_roles
), type_parts (root, part) AS (
    -- The type of each published column, and all types that its values contain.
    SELECT DISTINCT atttypid, atttypid FROM published JOIN pg_attribute ON attrelid = published.oid AND attname = ANY (attnames)
    UNION
    SELECT root, contained FROM type_parts JOIN pg_type ON oid = part, LATERAL (
        VALUES (typelem), (typbasetype)
        UNION ALL SELECT rngsubtype FROM pg_range WHERE part IN (rngtypid, rngmultitypid)
        UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0
    ) AS parts (contained)
    WHERE contained <> 0
), part_versions AS MATERIALIZED (
    -- Everything outside a value that decides its text.
    SELECT oid AS part, CASE
        WHEN typtype = 'e' THEN ARRAY(SELECT pg_enum.oid || ':' || xmin FROM pg_enum WHERE enumtypid = pg_type.oid ORDER BY 1)::text
        WHEN typtype = 'c' THEN ARRAY(SELECT attisdropped FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0 ORDER BY attnum)::text
        WHEN oid = 'money'::regtype THEN current_setting('lc_monetary')
        WHEN oid < 16384 AND typname ~ '^(reg|aclitem)' THEN
            (SELECT coalesce(sum(hashtext(name)), 0) FROM object_names WHERE starts_with(typname::text, type_name))::text
    END AS version, oid < 16384 AND typname ~ '^(reg|aclitem)' AS is_object_name
    FROM pg_type WHERE oid IN (SELECT part FROM type_parts)
), type_versions AS MATERIALIZED (
    SELECT root, md5(string_agg(version, ',' ORDER BY part)) AS version,
        bool_or(is_object_name) AS has_object_names, bool_or(part IN ('regproc'::regtype, 'regoper'::regtype)) AS has_overloaded_names
    FROM type_parts JOIN part_versions USING (part)
    WHERE version IS NOT NULL
    GROUP BY root
)
SELECT json_build_object(
    'oid', publication.oid::int8,
    'publishes_all_changes', pubinsert AND pubupdate AND pubdelete AND pubtruncate,
    'tables', ARRAY(
        SELECT json_build_object(
            'format', 1,
            'name', json_build_object('schema', schemaname, 'item', relname),
            'oid', published.oid::int8,
            'is_partitioned', relkind = 'p',
            'row_filter', rowfilter,
            'memberships', publication.xmin::text::int8 || entries,
            'attachment_version', attachments.version,
            'identity_version', (
                SELECT storage.identity_version FROM pg_publication_rel
                WHERE prpubid = publication.oid AND prrelid = published.oid AND prattrs IS NOT NULL
            ),
            'filter_version', (
                SELECT pg_depend.xmin::text FROM pg_depend
                WHERE classid = 'pg_class'::regclass AND objid = published.oid AND refclassid = 'pg_namespace'::regclass
                    AND rowfilter IS NOT NULL
                LIMIT 1
            ),
            'filter_traces', json_build_object(
                'namespace_oid', CASE WHEN rowfilter IS NOT NULL THEN relnamespace::int8 END,
                'relation_oids', coalesce(CASE WHEN relispartition THEN relation_oids END, '{}'),
                'attachable_oids', coalesce(attachable_oids, '{}'),
                'column_version', column_version
            ),
            'unlogged_member', unlogged_member,
            'encoding', current_setting('server_encoding'),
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
                    'version', pg_attribute.xmin::text::int8,
                    'type_version', type_versions.version,
                    'object_name_type', CASE WHEN has_object_names THEN format_type(atttypid, NULL) END,
                    'has_overloaded_names', coalesce(has_overloaded_names, false),
                    'missing_value', CASE WHEN atthasmissing THEN array_to_string(attmissingval, '') END
                )
                FROM pg_attribute LEFT JOIN type_versions ON type_versions.root = atttypid
                WHERE attrelid = published.oid AND attnum > 0 AND attname = ANY (attnames)
                    -- Earlier versions list generated columns, but do not send them.
                    AND (attgenerated = '' OR current_setting('server_version_num')::int >= 180000)
                ORDER BY attnum
            )
        )
        FROM published
        JOIN storage ON storage.root = published.oid
        LEFT JOIN memberships ON memberships.root = published.oid
        LEFT JOIN attachments ON attachments.root = published.oid
        LEFT JOIN filter_keys ON filter_keys.root = published.oid
        LEFT JOIN keys ON indrelid = published.oid
    )
)
FROM publication
