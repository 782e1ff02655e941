# Temporary tables

## Problem

dbt's incremental models and snapshots start with `CREATE TEMPORARY TABLE ... AS`, and so does the usual upsert through `COPY`.

## Options

| Option | Verdict |
|---|---|
| Rows in the session's memory, under a private overlay of the catalog | Not built. It needs no cut, but every read, write, index and system relation would get a second path, and the rows a limit of their own. |
| Ordinary tables in a schema that belongs to the session | Chosen. It costs a cut per statement and three replicas, and adds no stored type. |

The schema's name has the frontend, its incarnation and a random number. Earlier releases reserved no schema name, and a schema that looks temporary is dropped,
so PostgreSQL's short form `pg_temp_3` could have deleted a user's tables.

| Who drops the schema of a dead frontend | Verdict |
|---|---|
| The coordinator, once the frontend is down | Not built. A frontend that is cut off for seconds keeps its sessions. |
| Its next process, or any frontend after its removal | Chosen. It uses no timeout. |

The schema is part of the bind context, which keys the shared plans. So a session gets one only at its first `CREATE TEMPORARY`, and all others still share plans.

## Not done

`ON COMMIT DELETE ROWS`, writes in read-only transactions, and `pg_temp` at the start of `search_path` before the first temporary relation. The simulator's
workloads create no temporary table.
