# Backup and restore

## Problem

A backup must have the catalog and all tables at one timestamp while writes continue. Collections keep only 10 s of
history by default, so a copy that takes longer needs a hold. A restore must give the same views and must not let
timestamps go backward, also on a machine whose clock is behind.

## Options

Only the last one was built; the others were rejected by reading the code.

| Option | Why not, or why |
|---|---|
| Copy the data directories | Each log is checkpointed at another cut, and the files name the deployment and its node ids. |
| Dump SQL text: `create_sql` and `COPY` in one transaction | Portable between format versions. But `create_sql` does not reproduce a view: `SELECT *` over a table that later got `ADD COLUMN` binds to more columns, and names depend on the search path at the time. |
| Open an update stream per partition | A stream starts only at or above the since, so all would have to be opened at once, and the client buffers each whole snapshot. |
| Peek each partition under a snapshot hold, and store bound plans | Exact, and bounded in memory. Tied to the row encoding and to the plan's serde names, like the data directory. |

Only frontends have leases. Instead of a second kind of lease holder, the command registers as a frontend and drains
itself at once, so the coordinator removes it when it falls silent, however it ends. The cost is a row in
`tidemark.nodes` that calls itself a frontend.

## Whole partitions or pages

Pages by key range need an ordered index on the primary key, which the worker builds on first use and keeps. With 2
million rows in 4 partitions (182 MB), release build, load average about 60:

| Read | Wall time |
|---|---|
| One peek per partition | 2.10, 0.62, 0.76 s |
| Pages of at most 4 MB | 3.12 s (one run) |

So the command tries one peek and pages only after 53200. Restores took 0.93, 0.88 and 0.82 s. After a restore the sorted
dumps of five tables and one view had the source's checksum, and the load driver continued its change stream on the
restored cluster with no wrong answer.

## Identifiers

Plans name collections by id. Keeping the ids would need a catalog operation that replaces the catalog, or placeholder
items for the dropped ones. The restore instead applies its operations to a local copy of the target's catalog, reads the
ids that result, and guards them with `RequireVersion`. That needed no change to the catalog.

## Timestamps

`--min-timestamp` on the coordinators would work, but an operator would have to copy a number and restart three nodes.
`AdvanceTimeline` sets the same floor in the leader and answers once a later cut is published. The floor is volatile, but
that cut is replicated and every later term starts from it. The test restores from a clock one year ahead and then kills
every process.
