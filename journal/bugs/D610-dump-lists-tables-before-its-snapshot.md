# D610: `pg_dump` lists tables at one timestamp and reads rows at a later one

**Found by** a test of drivers and tools.

**How it showed.** A job moved rows to a new table in one transaction. 14 of 337 successful dumps had the deletion but not the new table.

**Cause.** A query of system relations alone selected no timestamp, also in a transaction block. The first one was selected by `LOCK TABLE`, after the list of tables.

**Fix.** Every read of the catalog selects its transaction's timestamp: system relations, `SHOW` and constants such as `to_regclass`. In a stale mode it first raises the
session floor to the DDL that it shows, as before. A driver's lookup of types stays exempt (C81), and so do the relations of running nodes, which have no timestamp.

**Cost.** A block that has only read the catalog now holds a snapshot, and is subject to the idle timeout. In a stale mode, a first read of the catalog selects the
timestamp without knowing the views that follow, unless the session's last transaction predicts them, so a later read can wait for a lagging view.

**Test.** `a_first_read_of_the_catalog_fixes_the_timestamp_of_its_transaction` (view_consistency). It fails on 86331099, and the script passes.
