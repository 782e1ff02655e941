# DDL among other statements outside a block

[ddl-with-rows.md](ddl-with-rows.md) has since replaced this design.

## Problem

Each DDL statement committed everything before it. `DELETE FROM t; CREATE TABLE t (...)` failed and still deleted the rows.
Rows and the catalog have no common commit, and rows can be written only to a table whose creation has committed.

## Options

| Option | Result |
|---|---|
| Refuse every string with both rows and DDL | Breaks every script that creates tables and fills them |
| Refuse DDL after any write | Breaks `CREATE a; INSERT a; CREATE b`, and leaves `DROP a; DROP missing` half done |
| Drop the created items after an error | Another session can already have written to them, and a `DROP` cannot be undone |
| One commit for rows and catalog | The real fix. It needs reads and writes of tables that no log knows yet |
| **Commit as late as possible** | Chosen |

DDL is buffered as in a block, and commits at the end or before the next statement that is not DDL or `SET`. So a string of only
DDL is atomic, and writes followed by DDL commit only after all of it has been checked. An early commit that would include rows
of an older table is refused. Any other is reported by a later error or `ROLLBACK`.

Buffered DDL needs an unchanged catalog version. Without a retry, concurrent scripts would have begun to fail with 40001, so an
implicit transaction binds its statements again, each with the settings that it had. A single statement takes the old path.
