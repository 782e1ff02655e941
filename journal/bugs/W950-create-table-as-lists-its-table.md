# W950: `CREATE TABLE AS` lists its own table in the system relations

**Found by** a comparison with PostgreSQL 15, after the suspicion that `to_regclass` finds the new table.

**How it showed.** `CREATE TABLE inventory AS SELECT table_name FROM information_schema.tables` had a row for `inventory`.

**A wrong guess.** `to_regclass('inventory')` finds the table in PostgreSQL too: functions use the present catalog, and scans the snapshot of their query.

**Cause.** The insert is a later step of the statement, and built its system rows from the transaction's catalog.

**Fix.** It builds them from the catalog before the statement. Functions such as `to_regclass` expand to reads of system relations, so the binder marks those, and they keep the present catalog.

**Cost.** None.

**Test.** `create_table_as_does_not_list_its_own_table`, beside PostgreSQL.

**A related suspicion that is no bug.** `RENAME COLUMN`, `ADD COLUMN` and `DROP COLUMN` can leave rows that violate a `CHECK` on `to_jsonb(table)`. PostgreSQL 15 accepts the same statements and then refuses the same writes.
