# DDL and rows in one commit

## Problem

`DROP TABLE t; SELECT 1 / 0` in one string dropped the table, and a block with DDL and rows gave 25001, which stops migration tools.
Commits also ignored a concurrent `ADD COLUMN`, so `INSERT INTO archive SELECT to_jsonb(t) FROM t` could commit after a column that it lacked.

## The commit

A cut already carries both metadata changes and the decisions of prepared transactions, and a replica has a cut's metadata before it
applies that cut. So the decision now carries the catalog operations, and the logs needed no change: a prepare may name a table that
does not exist yet. Each decision is checked against the catalog that the earlier decisions of its cut leave. With the catalog from before the
cut, a transaction could have followed the rows of another but preceded its `DROP`.

A partitioned table can need logs that do not exist. They are requested at the commit, because logs are never removed and a rolled-back
`CREATE TABLE` with 64 partitions would cost about one core for good.

## Identifiers

| Option | Verdict |
|---|---|
| Take the next identifiers, and require an unchanged catalog version | The old rule. Any two concurrent migrations conflict, and a string with results cannot run again. |
| Provisional identifiers, translated at the commit | An OID that the client has stored in a row cannot be translated, and caches are keyed by identifier. |
| Reserve by compare-and-swap on the counter | One winner per cut, so a session can starve beside many that create objects. |
| **Reserve in a cut, and find the range by a token in the catalog** | Chosen. It costs one cut for the first 8 objects, and one more each time their number doubles. |

The last statement of an implicit transaction reserves nothing, so autocommit DDL still takes one cut. No option was timed.

If the catalog has changed, the commit binds each statement again and requires the same operations, which also repeats the privilege checks.
Two guards close the remaining race with the coordinator where `apply` cannot see a conflict; both concern `ADD COLUMN`.

## Which reads are validated

My first rule validated the reads of every transaction with DDL. Then `CREATE MATERIALIZED VIEW v ...; SELECT * FROM v` over a table with a feed
could never commit. Reads are validated only if the transaction writes rows or changes a relation that existed before it.

## The row limit under partial upserts

Two blind upserts of different columns could build a row above 16 MiB. A check in the log would need a lookup for each partial upsert. Instead the
limit counts only values above 16 MiB divided by the number of columns. A batch without such a value cannot raise that sum and stays blind; any other
reads its rows. A row is then below 32 MiB.
