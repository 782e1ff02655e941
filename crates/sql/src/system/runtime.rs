//! The system relations whose rows the frontend supplies, by column name.

use super::Definition;

const fn declare_relation(name: &'static str, columns: &'static str) -> Definition {
    Definition { name, columns, build_rows: None }
}

pub(super) const DEFINITIONS: &[Definition] = &[
    declare_relation(
        "tidemark.nodes",
        "name text, role text, cluster text, status text, is_leader bool, memory_bytes int8, address text, zone text, \
         protocol_version int4",
    ),
    declare_relation(
        "tidemark.frontiers",
        "name text, since int8, upper int8, lag_ms int8, is_lagging bool, history_bytes int8, schema text",
    ),
    declare_relation(
        "tidemark.placements",
        "name text, partition int4, replica int4, node text, is_hydrated bool, schema text",
    ),
    declare_relation(
        "tidemark.view_statistics",
        "name text, partitions int4, row_count int8, state_bytes int8, cpu_seconds float8, input_changes int8, \
         paced_ms int8, error text, schema text",
    ),
    declare_relation(
        "tidemark.operations",
        "kind text, reason text, name text, schema text, log int4, targets text, lane int4, state text, \
         waits_for text, waits_on text, cpu_seconds float8, transfer_bytes int8, memory_bytes int8",
    ),
    declare_relation(
        "tidemark.throttles",
        "name text, schema text, view_name text, view_schema text, rows_per_second float8, backlog_rows int8, duration_ms int8",
    ),
    declare_relation(
        "tidemark.sources",
        "name text, status text, error text, offset text, lag_ms int8, connection text",
    ),
    declare_relation(
        "tidemark.connections",
        "name text, host text, port int4, database text, user_name text, password_secret text",
    ),
    declare_relation("tidemark.secrets", "name text"),
    declare_relation("tidemark.holds", "owner text, kind text, collection text, timestamp int8, age_ms int8, pid int4"),
    declare_relation("tidemark.memory", "node text, kind text, name text, schema text, bytes int8"),
    declare_relation(
        "pg_catalog.pg_settings",
        "name text, setting text, unit text, category text, short_desc text, context text, vartype text, source text, \
         boot_val text, reset_val text",
    ),
    declare_relation(
        "pg_catalog.pg_stat_activity",
        "datid oid, datname name, pid int4, usesysid oid, usename name, application_name text, client_addr text, \
         client_port int4, backend_start timestamptz, xact_start timestamptz, query_start timestamptz, \
         state_change timestamptz, wait_event_type text, wait_event text, state text, query text, backend_type text, node text",
    ),
    declare_relation(
        "tidemark.archives",
        "name text, schema text, partition int4, node text, since int8, upper int8, gap_count int8, file_bytes int8, \
         is_truncated bool, is_full bool",
    ),
    declare_relation(
        "pg_catalog.pg_cursors",
        "name text, statement text, is_holdable bool, is_binary bool, is_scrollable bool, creation_time timestamptz",
    ),
];
